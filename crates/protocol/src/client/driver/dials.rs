//! The queue through which all of a client's dials to servers pass.
//!
//! A dial that is answered costs a handshake and a dozen round trips, on the thread that also renews and pleads. So
//! dials begin in *steps* of a few. Between two steps the queue sleeps briefly, and sees how late it wakes. That
//! lateness is the work of the earlier dials, and of whatever else keeps the thread from its processor.
//! The less a dial matters, the longer its lane then rests.
//!
//! A dial holds no place once it has begun, so servers that are silent or paused hold up no other.
//! The few dials to the wardens do not queue at all. See `journal/one-queue-for-dials.md`.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::rc::Rc;
use std::time::Duration;

use crate::base::notify::Notify;
use crate::{Instant, Runtime, planted};

/// A step has this length, and at first so many dials.
const STEP: Duration = Duration::from_millis(2);
const STEP_DIALS: usize = 8;

/// Each step that ends in time adds as many to the next, up to this. Without a board, a client must open the whole
/// pool before it can say that the pool is empty.
const STEP_DIALS_MAX: usize = 64;

/// An idle machine's timers, and one step's own handshakes, can make the thread this late.
const SLACK: Duration = Duration::from_millis(4);

/// The longest rest. The thread may have been late only because its process was paused.
const REST_MAX: Duration = Duration::from_secs(1);

/// Why a client dials a server. Each reason has a lane of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DialReason {
    /// It has pages there.
    Pages,
    /// The server is a home, has a seat of ours, or is needed by a call.
    Use,
    /// Anything else, such as the search for pages or for a server that answers.
    Chance,
}

impl DialReason {
    /// For how many times its lateness a lane rests.
    fn deference(self) -> u32 {
        match self {
            _ if planted!("dials-ignore-their-lateness") => 0,
            DialReason::Pages => 0,
            DialReason::Use => 1,
            DialReason::Chance => 8,
        }
    }
}

/// Paces one thread's dials.
#[derive(Default)]
pub struct DialQueue([Lane; 3]);

#[derive(Default)]
struct Lane {
    /// When the present step ends, how many dials it has, and how many of those are left.
    ends_at: Cell<Instant>,
    size: Cell<usize>,
    left: Cell<usize>,
    /// Whether the step has been prolonged by a rest.
    rests: Cell<bool>,
    /// The first of these keeps the time for all.
    waiters: RefCell<VecDeque<Rc<Notify>>>,
}

/// A place among a lane's waiters.
struct Place<'a>(&'a Lane, Rc<Notify>);

impl DialQueue {
    /// Waits until a dial may begin. Dropping the future gives up its place.
    pub async fn turn(&self, runtime: &dyn Runtime, reason: DialReason) {
        let reason = if planted!("dials-share-one-lane") { DialReason::Chance } else { reason };
        let lane = &self.0[reason as usize];
        let place = Place::last_in(lane);
        if lane.waiters.borrow().len() > 1 {
            place.1.notified().await;
        } else if runtime.now() >= lane.ends_at.get() {
            lane.begin_step(runtime.now(), STEP_DIALS);
        }
        if lane.left.get() == 0 {
            runtime.sleep_until(lane.ends_at.get()).await;
            let late = (runtime.now() - lane.ends_at.get()).saturating_sub(SLACK);
            let rest = REST_MAX.min(late * reason.deference());
            // The next waiter goes on with this rest, if we give up.
            if !rest.is_zero() && !lane.rests.replace(true) {
                lane.ends_at.set(runtime.now() + rest);
                runtime.sleep_until(lane.ends_at.get()).await;
            }
            let kept = if late.is_zero() && !lane.rests.get() { lane.size.get() } else { 0 };
            lane.begin_step(runtime.now(), STEP_DIALS_MAX.min(kept + STEP_DIALS));
        }
        lane.left.update(|left| left - 1);
    }
}

impl std::fmt::Debug for DialQueue {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        out.debug_struct("DialQueue").finish_non_exhaustive()
    }
}

impl Lane {
    fn begin_step(&self, now: Instant, size: usize) {
        self.ends_at.set(now + STEP);
        self.size.set(size);
        self.left.set(size);
        self.rests.set(false);
    }
}

impl<'a> Place<'a> {
    fn last_in(lane: &'a Lane) -> Self {
        let turn = Rc::<Notify>::default();
        lane.waiters.borrow_mut().push_back(turn.clone());
        Place(lane, turn)
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        let mut waiters = self.0.waiters.borrow_mut();
        let at = waiters.iter().position(|it| Rc::ptr_eq(it, &self.1));
        waiters.remove(at.expect("a place leaves only once"));
        if let Some(next) = waiters.front().filter(|_| at == Some(0)) {
            next.notify();
        }
    }
}
