//! Gives the library its tasks, time and randomness from the [`Host`](crate::Host).

use std::ops::{Add, AddAssign, Sub, SubAssign};
use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use keelring_verbs::Pending;
use openraft::{AsyncRuntime, Instant as _, OptionalSend};
use openraft_rt_tokio::{TokioMpsc, TokioMutex, TokioOneshot};
use rand::SeedableRng;
use rand::rngs::SmallRng;
use tokio::sync::oneshot;

use crate::host;

/// Lets the library subtract from an early instant.
const ORIGIN: Duration = Duration::from_secs(1 << 20);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Instant(Duration);

impl Add<Duration> for Instant {
    type Output = Self;
    fn add(self, span: Duration) -> Self {
        Instant(self.0 + span)
    }
}

impl Sub<Duration> for Instant {
    type Output = Self;
    fn sub(self, span: Duration) -> Self {
        Instant(self.0 - span)
    }
}

impl Sub for Instant {
    type Output = Duration;
    fn sub(self, earlier: Self) -> Duration {
        self.0.saturating_sub(earlier.0)
    }
}

impl AddAssign<Duration> for Instant {
    fn add_assign(&mut self, span: Duration) {
        self.0 += span;
    }
}

impl SubAssign<Duration> for Instant {
    fn sub_assign(&mut self, span: Duration) {
        self.0 -= span;
    }
}

impl openraft::Instant for Instant {
    fn now() -> Self {
        Instant(ORIGIN + Duration::from_nanos(host::now().0))
    }

    fn checked_add(&self, span: Duration) -> Option<Self> {
        self.0.checked_add(span).map(Instant)
    }

    fn checked_sub(&self, span: Duration) -> Option<Self> {
        self.0.checked_sub(span).map(Instant)
    }
}

pub struct Timeout<F>(Pin<Box<F>>, Pending<'static, ()>);

impl<F: Future> Future for Timeout<F> {
    type Output = Result<F::Output, &'static str>;
    fn poll(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Self::Output> {
        match self.0.as_mut().poll(context) {
            Poll::Ready(value) => Poll::Ready(Ok(value)),
            Poll::Pending => self.1.as_mut().poll(context).map(|()| Err("timed out")),
        }
    }
}

#[derive(Debug)]
pub struct Rt;

impl AsyncRuntime for Rt {
    type JoinError = oneshot::error::RecvError;
    type JoinHandle<T: OptionalSend + 'static> = oneshot::Receiver<T>;
    type Sleep = Pending<'static, ()>;
    type Instant = Instant;
    type TimeoutError = &'static str;
    type Timeout<R, T: Future<Output = R> + OptionalSend> = Timeout<T>;
    type ThreadLocalRng = SmallRng;
    type Mpsc = TokioMpsc;
    type Watch = super::watch::InOrder;
    type Oneshot = TokioOneshot;
    type Mutex<T: OptionalSend + 'static> = TokioMutex<T>;

    fn spawn<T: Future<Output: 'static> + 'static>(task: T) -> oneshot::Receiver<T::Output> {
        host::spawn(task)
    }

    fn sleep(span: Duration) -> Self::Sleep {
        Self::sleep_until(Instant::now() + span)
    }

    fn sleep_until(deadline: Instant) -> Self::Sleep {
        Box::pin(host::sleep_until(
            keelring_protocol::Instant(0) + deadline.0.saturating_sub(ORIGIN),
        ))
    }

    fn timeout<R, F: Future<Output = R>>(span: Duration, task: F) -> Timeout<F> {
        Timeout(Box::pin(task), Self::sleep(span))
    }

    fn timeout_at<R, F: Future<Output = R>>(deadline: Instant, task: F) -> Timeout<F> {
        Timeout(Box::pin(task), Self::sleep_until(deadline))
    }

    fn is_panic(_: &Self::JoinError) -> bool {
        false
    }

    fn thread_rng() -> SmallRng {
        SmallRng::seed_from_u64(host::random())
    }

    fn new(_: usize) -> Self {
        Rt
    }

    fn block_on<F: Future<Output = T>, T>(&mut self, _: F) -> T {
        unreachable!("the host runs the tasks")
    }
}
