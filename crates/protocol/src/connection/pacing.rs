//! The bound on the READs that a renewal can find ahead of it.
//!
//! A session answers its work lists in order. Any number of calls, and several reclaims, may each
//! want to read megabytes. So their READs share one *window*: the bytes that the link has been seen
//! to carry in [`WINDOW_TIME`]. The rest waits here, where a renewal passes it, and where a call that
//! is dropped leaves no work behind. The window also bounds the replies that the thread must work
//! through at one time.

use std::cell::Cell;
use std::collections::VecDeque;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{Either, select};
use keelring_verbs::{InDoubt, Op, Pending, Priority, Replies, Verb, WorkList};

use super::link::{GROWTH_MAX, VERB_LEN};
use super::{CHUNK, Connection, probe};
use crate::base::turns::Turns;
use crate::{Fault, Instant, planted};

/// For how long a full window keeps the link busy.
const WINDOW_TIME: Duration = Duration::from_millis(50);

/// The window while nothing is known against the link. At 1 Mbit/s it takes a quarter of a second.
const WINDOW_FIRST: usize = 32 << 10;
const WINDOW_MIN: usize = 4 << 10;
/// A whole [`CHUNK`] fits in this, with its verbs.
const WINDOW_MAX: usize = CHUNK + CHUNK / 8;
/// The most once it is [widened](Connection::widen_window). That fills a link of 400 MiB/s whose round trips take 20 ms.
const WIDE_WINDOW_MAX: usize = 8 * WINDOW_MAX;

/// After this long, a measurement says nothing about the link.
const MEASUREMENT_AGE_MAX: Duration = Duration::from_secs(3);

/// The rank with which a work list waits for the window, if it must. Recovery has a deadline, so it
/// goes before the callers. A seat's own steps do not wait: a seat takes one step at a time. But on a
/// narrow link even one scan or sweep is too long, so there all READs wait.
pub(super) fn rank(work: &WorkList, is_narrow: bool) -> Option<u8> {
    let rank = match work.priority() {
        Priority::Recovery => 0,
        Priority::Own if is_narrow && work.reply_len() > WINDOW_MIN / 4 => 0,
        Priority::Scan if is_narrow => 1,
        // The scans take half of a narrow link, and a searcher that went first could take the rest.
        Priority::Search if is_narrow && !planted!("searcher-starves-calls") => 2,
        Priority::Upkeep | Priority::Search => 1,
        Priority::Call => 2,
        Priority::Immediate | Priority::Own | Priority::Scan => return None,
    };
    work.verbs().iter().all(|verb| matches!(verb.op, Op::Read { .. })).then_some(rank)
}

/// One session's window.
pub(super) struct Window {
    /// Whoever has the turn may post.
    turns: Rc<Turns>,
    len: Cell<usize>,
    len_max: Cell<usize>,
    measured_at: Cell<Option<Instant>>,
    /// The bytes that have been posted and are not known to have arrived.
    in_flight: Cell<usize>,
    /// Since when some have been in flight, and how many have been posted since then.
    busy: Cell<(Instant, usize)>,
    /// How often all that was in flight has been waited for.
    drains: Cell<u64>,
}

impl Window {
    pub fn new() -> Window {
        let (measured_at, in_flight, busy, drains) = Default::default();
        let (turns, len, len_max) = (Turns::new(1), WINDOW_FIRST.into(), WINDOW_MAX.into());
        Window { turns, len, len_max, measured_at, in_flight, busy, drains }
    }
}

impl Connection {
    /// Lets the window grow further, for a thread that reads in bulk and serves no grabs. `WINDOW_TIME` still bounds it.
    pub fn widen_window(&self) {
        self.window.len_max.set(WIDE_WINDOW_MAX);
    }

    /// Posts READs as the window allows, in several pieces if need be. They keep their order.
    pub(super) async fn post_paced(&self, work: WorkList, rank: u8) -> Result<Replies, Fault> {
        let (window, position) = (&self.window, self.window.turns.position(rank));
        let (mut rest, mut pieces) = (Rest { work: &work, verb: 0, offset: 0 }, Pieces::default());
        let (turn, last) = loop {
            let turn = pieces.beside(window.turns.wait(position)).await?;
            let room = pieces.beside(self.make_room(rest.len())).await??;
            let piece = rest.split_off(room);
            let len = piece.reply_len() + VERB_LEN * piece.verbs().len();
            window.in_flight.update(|bytes| bytes + len);
            window.busy.update(|(since, bytes)| (since, bytes + len));
            if rest.len() == 0 {
                break (turn, (piece, len));
            }
            self.link.count(&piece, self.now());
            pieces.unanswered.push_back(self.session.post(piece));
        };

        // If we are dropped, our bytes count as in flight until the next drain.
        let ((last, len), drains) = (last, window.drains.get());
        drop(turn);
        let last = pieces.beside(self.post_at_once(last)).await??;
        if window.drains.get() == drains {
            window.in_flight.update(|bytes| bytes - len);
        }
        let Pieces { unanswered, mut bytes } = pieces;
        for piece in unanswered {
            bytes.extend(piece.await?.0);
        }
        if bytes.is_empty() {
            return Ok(last);
        }
        bytes.extend(last.0);
        Ok(Replies(bytes))
    }

    /// Waits until the window has room for so many bytes, or is empty. Says how much room it has.
    async fn make_room(&self, wanted: usize) -> Result<usize, Fault> {
        let window = &self.window;
        if window.in_flight.get() > 0 && window.in_flight.get() + wanted > window.len.get() {
            self.drain().await?;
        }
        if window.in_flight.get() == 0 {
            window.busy.set((self.now(), 0));
            let age = window.measured_at.get().map(|at| self.now() - at);
            if age.is_none_or(|age| age > MEASUREMENT_AGE_MAX) {
                let allowed = self.link.allowance.get().bytes() / 4;
                window.len.set(allowed.clamp(WINDOW_MIN, WINDOW_FIRST));
            }
        }
        Ok(window.len.get() - window.in_flight.get())
    }

    /// Waits for all that is in flight, and sizes the window by how long that took.
    async fn drain(&self) -> Result<(), Fault> {
        let (window, (since, bytes)) = (&self.window, self.window.busy.get());
        self.post_at_once(probe()).await?;
        window.in_flight.set(0);
        window.drains.update(|count| count + 1);
        let (drained_at, mut distance) = (self.now(), self.round_trips.get().least);
        if drained_at - since > distance + WINDOW_TIME {
            // The link may have become longer, and not narrower. An empty round trip tells which.
            self.post_at_once(probe()).await?;
            // That probe may have waited behind a commit.
            distance = (self.now() - drained_at).min(self.link.distance());
        }
        let took = (drained_at - since).saturating_sub(distance).max(Duration::from_nanos(1));
        let carried = (bytes as f64 * WINDOW_TIME.div_duration_f64(took)) as usize;
        let most = window.len_max.get().min(window.len.get().max(GROWTH_MAX * bytes));
        window.len.set(carried.clamp(WINDOW_MIN, most));
        window.measured_at.set(Some(self.now()));
        self.link.has_carried(bytes, took);
        Ok(())
    }
}

/// The pieces of a work list that have been posted ahead of its last.
#[derive(Default)]
struct Pieces<'a> {
    unanswered: VecDeque<Pending<'a, Result<Replies, InDoubt>>>,
    /// The replies to the pieces before those.
    bytes: Vec<u8>,
}

impl Pieces<'_> {
    /// Runs `step`, and takes in the pieces' replies meanwhile. A layer around the session may act only
    /// when a reply is taken, and hold later lists up until then.
    async fn beside<T>(&mut self, step: impl Future<Output = T>) -> Result<T, Fault> {
        let mut step = pin!(step);
        while let Some(oldest) = self.unanswered.front_mut() {
            match select(oldest, &mut step).await {
                Either::Left((replies, _)) => self.bytes.extend(replies?.0),
                Either::Right((outcome, _)) => return Ok(outcome),
            }
            self.unanswered.pop_front();
        }
        Ok(step.await)
    }
}

/// The READs of a work list that have yet to be posted.
struct Rest<'a> {
    work: &'a WorkList,
    verb: usize,
    /// How much of that verb has been posted.
    offset: usize,
}

impl Rest<'_> {
    fn len(&self) -> usize {
        let verbs = self.work.verbs()[self.verb..].iter();
        verbs.map(|verb| VERB_LEN + verb.op.reply_len()).sum::<usize>() - self.offset
    }

    /// Takes READs for at most `room` bytes. A READ is cut only between two words, and only if it
    /// does not fit in a piece of its own.
    fn split_off(&mut self, mut room: usize) -> WorkList {
        let mut piece = WorkList::labelled(self.work.labels()[0]);
        while let Some(&Verb { address, op, fenced }) = self.work.verbs().get(self.verb) {
            let (address, left) = (address + self.offset as u64, op.reply_len() - self.offset);
            let fits = VERB_LEN + left <= room;
            if !fits && !piece.is_empty() {
                break;
            } else if fenced {
                piece.fence();
            }
            if !fits {
                let len = ((address + (room - VERB_LEN) as u64) / 8 * 8 - address) as usize;
                piece.read(address, len);
                self.offset += len;
                break;
            }
            piece.read(address, left);
            (self.verb, self.offset, room) = (self.verb + 1, 0, room - VERB_LEN - left);
        }
        piece
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;
    use crate::connection::dying::Dying;
    use crate::connection::steps;

    #[test]
    fn the_outcome_of_a_piece_is_seen_without_waiting_for_later_replies() {
        let conn = Rc::new(Dying::default()).connect();
        let mut work = WorkList::labelled(steps::ADOPT_READ);
        work.read(0, 2 * WINDOW_FIRST);
        assert!(matches!(conn.post(work).now_or_never(), Some(Err(Fault::Unreachable(_)))));
    }

    #[test]
    fn on_a_narrow_link_a_searcher_passes_no_call_that_waits_for_the_window() {
        for is_narrow in [false, true] {
            let turns = Window::new().turns;
            let held = turns.take().now_or_never();
            let [mut call, mut search] = [steps::PARCEL_READ, steps::ORPHANS].map(|step| {
                let mut work = WorkList::labelled(step);
                work.read(0, WINDOW_MIN);
                Box::pin(turns.wait(turns.position(rank(&work, is_narrow).expect("it is paced"))))
            });
            assert!((&mut call).now_or_never().or((&mut search).now_or_never()).is_none());
            drop(held);
            assert_eq!((&mut call).now_or_never().is_some(), is_narrow);
        }
    }

    #[test]
    fn pieces_read_the_same_bytes_in_the_same_order_and_tear_no_word() {
        let bytes = |work: &WorkList| {
            let range = |verb: &Verb| verb.address..verb.address + verb.op.reply_len() as u64;
            Vec::from_iter(work.verbs().iter().flat_map(range))
        };
        let mut work = WorkList::labelled(steps::PARCEL_READ);
        for (address, len) in [(64, 8), (1_003, 20_001), (8, 0), (50_000, 4_000), (16, 9_000)] {
            work.fence();
            work.read(address, len);
        }
        for room in [WINDOW_MIN, WINDOW_MIN + 3, 20_033, WINDOW_MAX] {
            let (mut rest, mut read) = (Rest { work: &work, verb: 0, offset: 0 }, Vec::new());
            while rest.len() > 0 {
                let piece = rest.split_off(room);
                assert!(piece.reply_len() + VERB_LEN * piece.verbs().len() <= room);
                assert!(piece.verbs().iter().all(|verb| verb.fenced));
                read.extend(bytes(&piece));
                assert!(rest.offset == 0 || read.last().unwrap() % 8 == 7);
            }
            assert_eq!(read, bytes(&work));
        }
    }
}
