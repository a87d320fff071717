//! A client's session, and the one task that drives it.
//!
//! # A node whose process has stopped
//!
//! The node's CPU ends overdue sessions, but its device executes verbs without it. If both went
//! their own ways, one client could adopt another's seat while that one's queue pair still took
//! WRITEs. So with the keep-alive on, the node answers an echo only after it has ended every
//! overdue session, and a client posts verbs only for [`VOUCHED`] after sending an echo that was
//! answered. A seat is adopted a whole lease after its last renewal, which is more than
//! [`keelring_verbs::KEEP_ALIVE`] and [`VOUCHED`] together: the old holder's session is gone before
//! the adopter's CAS can leave. To its clients, a stopped node is then simply unreachable.

use std::cell::{Cell, RefCell};
use std::convert::Infallible;
use std::io;
use std::os::fd::OwnedFd;
use std::rc::Rc;
use std::time::Duration;

use keelring_verbs::tcp::wire::check;
use keelring_verbs::{
    Batch, Challenge, Greeting, InDoubt, Pending, Queue, Replies, SILENCE_MAX, Session, keep_alive,
};
use tokio::io::unix::AsyncFd;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::sync::Notify;
use tokio::task::{AbortHandle, spawn_local};
use tokio::time::{Instant, sleep, timeout_at};

use super::requester::Requester;
use super::wire::Window;
use crate::Error;

/// How long an answered echo lets a client post. With the reach on top, a stopped node's pages are
/// refused within a second.
const VOUCHED: Duration = Duration::from_millis(400);

/// How often the node is asked for a challenge, and the queues for progress.
const TICK: Duration = Duration::from_millis(100);

pub struct RdmaSession {
    greeting: Greeting,
    shared: Rc<Shared>,
    task: AbortHandle,
}

struct Shared {
    /// The queue pairs, or why they are gone.
    requester: RefCell<Result<Requester, InDoubt>>,
    challenge: Cell<Challenge>,
    echo: Cell<Challenge>,
    echo_changed: Notify,
    /// On [`keep_alive::now`], which counts suspended time.
    vouched_until: Cell<u64>,
    /// For each queue, the ticks for which it has had verbs outstanding and no progress.
    silent_ticks: [Cell<u32>; 2],
}

impl RdmaSession {
    /// Takes over queue pairs that are connected, and the stream over which that was done.
    pub fn start(
        requester: Requester,
        mut stream: TcpStream,
        greeting: Greeting,
        challenge: Challenge,
    ) -> io::Result<Self> {
        let events = requester.events()?;
        let shared = Rc::new(Shared {
            requester: RefCell::new(Ok(requester)),
            challenge: Cell::new(challenge),
            echo: Cell::default(),
            echo_changed: Notify::new(),
            vouched_until: Cell::new(if greeting.keep_alive { 0 } else { u64::MAX }),
            silent_ticks: Default::default(),
        });
        let driven = shared.clone();
        let task = spawn_local(async move {
            let Err(why) = tokio::select! {
                why = driven.follow_completions(events) => why,
                why = driven.follow_node(&mut stream, greeting.keep_alive) => why.map_err(hung_up),
                why = driven.watch_silence() => why,
            };
            driven.end(why);
        });
        Ok(Self { greeting, shared, task: task.abort_handle() })
    }

    /// Chooses the memory that later verbs go to.
    pub fn aim(&self, window: Window) {
        if let Ok(requester) = &mut *self.shared.requester.borrow_mut() {
            requester.window = window;
        }
    }

    fn end_because(&self, why: InDoubt) {
        self.shared.end(why);
        self.task.abort();
    }
}

impl Shared {
    /// Runs `action` on the queue pairs, unless the session has ended.
    fn with<T>(
        &self,
        action: impl FnOnce(&mut Requester) -> Result<T, Error>,
    ) -> Result<T, InDoubt> {
        let mut requester = self.requester.borrow_mut();
        let requester = requester.as_mut().map_err(|why| why.clone())?;
        action(requester).map_err(|error| InDoubt(error.to_string()))
    }

    /// Posts what is queued, if the node has vouched for it.
    fn post(&self) -> Result<(), InDoubt> {
        let vouched = keep_alive::now() < self.vouched_until.get();
        if vouched { self.with(Requester::post) } else { Ok(()) }
    }

    /// Retires what has completed, and posts into the room that this makes.
    fn advance(&self) -> Result<(), InDoubt> {
        let progressed = self.with(Requester::collect)?;
        for (ticks, _) in self.silent_ticks.iter().zip(progressed).filter(|(_, moved)| *moved) {
            ticks.set(0);
        }
        self.post()
    }

    async fn follow_completions(&self, events: AsyncFd<OwnedFd>) -> Result<Infallible, InDoubt> {
        loop {
            events.readable().await.map_err(|error| InDoubt(error.to_string()))?.clear_ready();
            self.advance()?;
        }
    }

    /// Trades echoes for challenges. Without the keep-alive the node says nothing more, and need
    /// not even run; the stream then only tells that it has exited.
    async fn follow_node(
        &self,
        stream: &mut TcpStream,
        keep_alive: bool,
    ) -> io::Result<Infallible> {
        if !keep_alive {
            stream.read_u8().await?;
            return Err(io::ErrorKind::InvalidData.into());
        }
        loop {
            let (asked, next) = (keep_alive::now(), Instant::now() + TICK);
            stream.write_u64_le(self.echo.get().0).await?;
            self.challenge.set(Challenge(stream.read_u64_le().await?));
            self.vouched_until.set(asked + VOUCHED.as_nanos() as u64);
            self.post().map_err(|why| io::Error::other(why.0))?;
            let _ = timeout_at(next, self.echo_changed.notified()).await;
        }
    }

    /// Devices round their retry timers up, some by a lot, and verbs that wait for the node to
    /// vouch have no timer at all. Counting ticks leaves out time in which this process stood still.
    async fn watch_silence(&self) -> Result<Infallible, InDoubt> {
        loop {
            sleep(TICK).await;
            self.advance()?;
            let busy = self.with(|requester| Ok(requester.busy()))?;
            for (ticks, busy) in self.silent_ticks.iter().zip(busy) {
                ticks.set(if busy { ticks.get() + 1 } else { 0 });
                if TICK * ticks.get() > SILENCE_MAX {
                    return Err(InDoubt(format!("no answer within {SILENCE_MAX:?}")));
                }
            }
        }
    }

    /// Destroys the queue pairs, which fails every outstanding batch. The first reason stays.
    fn end(&self, why: InDoubt) {
        let mut requester = self.requester.borrow_mut();
        if requester.is_ok() {
            *requester = Err(why);
        }
    }
}

fn hung_up(error: io::Error) -> InDoubt {
    InDoubt(match error.kind() {
        io::ErrorKind::UnexpectedEof => "the memory node hung up".into(),
        _ => error.to_string(),
    })
}

impl Session for RdmaSession {
    fn greeting(&self) -> Greeting {
        self.greeting
    }

    fn post(&self, queue: Queue, batch: Batch) -> Pending<'_, Result<Replies, InDoubt>> {
        // The device would refuse a bad verb too, but only after running those before it.
        let replies = check(&batch, self.greeting.region_len)
            .map_err(|fault| InDoubt(format!("the client posted {fault}")))
            .and_then(|()| self.shared.with(|requester| Ok(requester.push(queue, &batch))))
            .and_then(|replies| self.shared.post().map(|()| replies))
            .inspect_err(|why| self.end_because(why.clone()));
        Box::pin(async move {
            replies?.await.map_err(|_| {
                self.shared.with(|_| Ok(())).expect_err("only an ended session drops a batch")
            })
        })
    }

    fn challenge(&self) -> Challenge {
        self.shared.challenge.get()
    }

    fn echo(&self, challenge: Challenge) {
        if challenge > self.shared.echo.get() {
            self.shared.echo.set(challenge);
            self.shared.echo_changed.notify_one();
        }
    }

    fn end(&self) {
        self.end_because(InDoubt("the client ended the session".into()));
    }
}

impl Drop for RdmaSession {
    fn drop(&mut self) {
        self.end();
    }
}
