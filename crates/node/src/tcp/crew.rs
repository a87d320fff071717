//! Which of the workers that serve one kind of connection have the connections.
//!
//! A crowd of clients that each call seldom wakes a sleeping thread for nearly every request, and waking costs
//! as much as serving. One thread that has them all is often awake already, and its caches are warm. So while a
//! *crew* has little work, its workers lend their connections to the first, who gives them back when it gets busy.
//! See `journal/572-a-quiet-node-works-on-one-thread.md`.

use std::os::fd::OwnedFd;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock, Weak, mpsc};

use crate::tcp::peer::Peer;

/// A worker keeps so many connections. A few clients cost little, and each may need a thread of its own at any moment.
pub(super) const KEPT: usize = 8;

/// Connections are lent after a second in which the whole crew has worked for under this percentage of it.
const QUIET: u64 = 55;

/// The first worker gives them back after a second in which it has worked for over this percentage,
const BUSY: u64 = 70;

/// or after so many nanoseconds in which it has hardly slept.
const SWAMPED_NS: u64 = 20_000_000;
const SWAMPED: u64 = 90;

/// A connection on its way to a worker, and the place in the crew of the worker that it belongs to.
pub(super) type Arrival = (Box<dyn Peer>, usize);

/// The way to a worker, which does not keep that worker running.
#[derive(Clone)]
pub(super) struct Inbox {
    pub arrivals: Weak<mpsc::Sender<Arrival>>,
    pub wake_up: Arc<OwnedFd>,
}

impl Inbox {
    pub fn hand(&self, arrival: Arrival) {
        _ = self.arrivals.upgrade().map(|sender| sender.send(arrival));
        self.ring();
    }

    pub fn ring(&self) {
        _ = rustix::io::write(&self.wake_up, &1u64.to_ne_bytes());
    }
}

/// What a crew shares of each of its workers.
#[derive(Default)]
pub(super) struct Mate {
    pub inbox: OnceLock<Inbox>,
    /// The percentage of its last second in which the worker was awake, and when that second ended.
    load: [AtomicU64; 2],
}

/// What a worker should do with its connections.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Move {
    Lend,
    GiveBack,
}

/// One worker's place in its crew.
pub(super) struct Crew {
    pub mates: Arc<[Mate]>,
    pub place: usize,
    /// For the current second and the current moment: when it began, and for how long the worker has slept in it.
    spans: [(u64, u64); 2],
}

impl Crew {
    pub fn new(mates: Arc<[Mate]>, place: usize, now: u64) -> Crew {
        Crew { mates, place, spans: [(now, 0); 2] }
    }

    pub fn hand(&self, to: usize, arrival: Arrival) {
        self.mates[to].inbox.get().expect("a crew is whole before it serves").hand(arrival);
    }

    /// Hears that the worker has slept for so long, and has then served a round.
    pub fn review(&mut self, slept: u64, now: u64) -> Option<Move> {
        const SECOND: u64 = 1_000_000_000;
        let [second, moment] = [(0, SECOND), (1, SWAMPED_NS)].map(|(at, len)| {
            let (began, asleep) = (self.spans[at].0, self.spans[at].1 + slept);
            let is_over = now >= began + len;
            self.spans[at] = if is_over { (now, 0) } else { (began, asleep) };
            is_over.then(|| 100u64.saturating_sub(100 * asleep / (now - began)))
        });
        if let Some(load) = second {
            self.mates[self.place]
                .load
                .iter()
                .zip([load, now])
                .for_each(|(to, it)| to.store(it, Relaxed));
        }
        if self.place == 0 {
            return (second > Some(BUSY) || moment > Some(SWAMPED)).then_some(Move::GiveBack);
        }
        // A worker without connections sleeps for good, and its last figure says nothing.
        let loads = self.mates.iter().map(|mate| mate.load.each_ref().map(|it| it.load(Relaxed)));
        let loads = loads.filter(|[_, at]| now < at + 3 * SECOND).map(|[load, _]| load);
        (second.is_some() && loads.sum::<u64>() < QUIET).then_some(Move::Lend)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// When, in milliseconds, each of two workers that have these loads is first told to move connections.
    fn first_moves(loads: [u64; 2]) -> [Option<(u64, Move)>; 2] {
        let mates: Arc<[Mate]> = [Mate::default(), Mate::default()].into();
        [0, 1].map(|place| {
            let mut crew = Crew::new(mates.clone(), place, 0);
            let round =
                |ms| Some((ms, crew.review((100 - loads[place]) * 10_000, ms * 1_000_000)?));
            Vec::from_iter((1..=2_000).filter_map(round)).first().copied()
        })
    }

    #[test]
    fn a_quiet_crew_lends_and_a_busy_first_worker_gives_back() {
        assert_eq!(first_moves([20, 20]), [None, Some((1_000, Move::Lend))]);
        assert_eq!(first_moves([40, 20]), [None, None]);
        assert_eq!(first_moves([80, 0]), [Some((1_000, Move::GiveBack)), None]);
        assert_eq!(first_moves([99, 0]), [Some((20, Move::GiveBack)), None]);
    }
}
