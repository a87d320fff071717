//! The steps of a copy that are under way. Each step READs some pages, and then WRITEs them.
//!
//! A renewal may wait behind the WRITEs, so a *stride* bounds the pages of all those steps. It grows while WRITEs are
//! prompt, and otherwise shrinks. On a narrow link it stays below one step, and nothing overlaps.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::pin;
use std::task::{Context, Poll};
use std::time::Duration;

use futures_util::future::{LocalBoxFuture, maybe_done};
use futures_util::stream::FuturesOrdered;
use futures_util::{FutureExt, StreamExt};
use keelring_verbs::WorkList;

use keelring_protocol::layout::Part;
use keelring_protocol::{Connection, Fault, Instant, planted};

/// A WRITE is prompt if it takes less than this, beyond a round trip.
const STEP_TIME: Duration = Duration::from_millis(50);

/// The most pages of one step, and of all that a copier has under way.
const STEP_MAX: usize = Part::PAGES_MAX;
const STRIDE_MAX: usize = 4 * STEP_MAX;

/// What a copier has learned of its link.
#[derive(Clone, Copy)]
pub(in crate::leader::mover) struct Pace {
    stride: usize,
    /// For how long its WRITEs have waited beyond their round trips.
    pub backlog: Duration,
}

impl Default for Pace {
    fn default() -> Pace {
        Pace { stride: 4, backlog: Duration::ZERO }
    }
}

/// A WRITE, and how things stood when it was posted.
struct Write {
    pages: usize,
    posted_at: Instant,
    stride: usize,
    under_way: usize,
}

pub(super) struct Flight<'a> {
    conn: &'a Connection,
    pace: &'a mut Pace,
    reads: FuturesOrdered<LocalBoxFuture<'a, Option<Vec<u8>>>>,
    writes: FuturesOrdered<LocalBoxFuture<'a, Result<Write, Fault>>>,
    /// What the READs have given, in order.
    pub arrived: VecDeque<Option<Vec<u8>>>,
    /// For how many pages a READ has begun, and how many have been written.
    pub asked: usize,
    pub written: usize,
    written_at: Instant,
}

impl<'a> Flight<'a> {
    pub fn new(conn: &'a Connection, pace: &'a mut Pace) -> Flight<'a> {
        let (reads, writes, arrived, written_at) = Default::default();
        Flight { conn, pace, reads, writes, arrived, asked: 0, written: 0, written_at }
    }

    /// The most pages of the next step, if that can begin now.
    pub fn room(&self) -> Option<usize> {
        let step = self.pace.stride.min(STEP_MAX);
        let most = if planted!("copy-has-one-step-under-way") { step } else { self.pace.stride };
        (self.asked - self.written + step <= most).then_some(step)
    }

    pub fn read(&mut self, pages: usize, read: impl Future<Output = Option<Vec<u8>>> + 'a) {
        self.asked += pages;
        self.reads.push_back(read.boxed_local());
    }

    /// Posts the WRITEs of a step before it returns, while the caller's look at its lease still holds.
    pub fn write(&mut self, work: WorkList) {
        let (conn, stride, under_way) = (self.conn, self.pace.stride, self.asked - self.written);
        let write = Write { pages: work.verbs().len(), posted_at: conn.now(), stride, under_way };
        let mut post = Box::pin(maybe_done(conn.post(work)));
        post.as_mut().now_or_never();
        self.writes.push_back(Box::pin(async move {
            post.as_mut().await;
            post.as_mut().take_output().expect("it has ended").map(|_| write)
        }));
    }

    /// Waits until some step has got further.
    pub async fn advance(&mut self) -> Result<(), Fault> {
        poll_fn(|cx| if self.poll(cx)? { Poll::Ready(Ok(())) } else { Poll::Pending }).await
    }

    /// Keeps the steps going during other work. A READ that stood still would hold up all others of its session.
    pub async fn beside(
        &mut self,
        work: impl Future<Output = Result<(), Fault>>,
    ) -> Result<(), Fault> {
        let mut work = pin!(work);
        poll_fn(|cx| self.poll(cx).map(|_| work.as_mut().poll(cx))?).await
    }

    /// Says whether any step has got further.
    fn poll(&mut self, cx: &mut Context<'_>) -> Result<bool, Fault> {
        let before = (self.arrived.len(), self.written);
        while let Poll::Ready(Some(write)) = self.writes.poll_next_unpin(cx) {
            self.learn(write?);
        }
        while let Poll::Ready(Some(bytes)) = self.reads.poll_next_unpin(cx) {
            self.arrived.push_back(bytes);
        }
        Ok(before != (self.arrived.len(), self.written))
    }

    fn learn(&mut self, write: Write) {
        let (now, round_trip) = (self.conn.now(), self.conn.round_trips.get().least);
        let Pace { stride, backlog } = self.pace;
        // WRITEs that have waited together count once.
        *backlog += now - (write.posted_at + 2 * round_trip).max(self.written_at).min(now);
        *stride = match now - write.posted_at < STEP_TIME + round_trip {
            true => (*stride).max(2 * write.under_way),
            false => (*stride).min(write.stride / 2),
        }
        .clamp(1, STRIDE_MAX);
        (self.written, self.written_at) = (self.written + write.pages, now);
    }
}
