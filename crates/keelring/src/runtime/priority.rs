//! Getting the background thread a processor while workers fill every core.
//!
//! A fair scheduler shares a core by weight. Beside 48 runnable workers, a thread of their priority
//! gets a fiftieth of its process's time, but refills take about a quarter. The workers would then
//! be refused, fall behind, and so stay runnable. The thread's work follows from the workers' calls,
//! so a high priority cannot make the thread take more than those calls need.
//!
//! But if many clients share a machine, their threads can fill the cores by themselves, as when they all hunt for a
//! pool's last pages. The priority then gains nothing, and keeps the workers from a core for seconds. So a thread that
//! often waits for a core in spite of its priority *steps down*, to the weight of the rest of its process.
//! See `journal/bug-background-threads-starved-the-workers.md`.

use std::cell::Cell;
use std::os::unix::fs::MetadataExt;
use std::rc::Rc;
use std::time::Duration;

use keelring_protocol::Instant;
use keelring_verbs::event_loop::{sleep, spawn};
use rustix::process::{Resource, getpriority_process, getrlimit, setpriority_process};

use super::thread_times::read_schedstat;
use crate::os::clock;

/// The nice value of the highest priority.
const NICE_MIN: i32 = -20;

/// Each step of the nice value changes a thread's weight by this factor.
const WEIGHT_STEP: f64 = 1.25;

/// A thread that waits for a core for this share of its time is *crowded*.
const CROWDED_SHARE: f64 = 0.1;

/// One that waits so many times as long as it runs is *starved*. Something else outranks it, and it needs its
/// priority to keep its leases. At this ratio, it can still renew on 400 servers in about 10 s.
const STARVED_RATIO: u32 = 200;

/// The least time over which those are measured, and how often a thread that has stepped down measures them.
const SPAN_MIN: Duration = Duration::from_millis(100);
const LOOK: Duration = Duration::from_millis(500);

/// The shortest slice that the kernel allows.
const SLICE_NS: u64 = 100_000;

const ATTRIBUTES: libc::sched_attr = libc::sched_attr {
    size: size_of::<libc::sched_attr>() as u32,
    sched_policy: 0,
    sched_flags: libc::SCHED_FLAG_KEEP_POLICY as u64,
    sched_nice: 0,
    sched_priority: 0,
    sched_runtime: 0,
    sched_deadline: 0,
    sched_period: 0,
};

/// Raises the calling thread's priority as far as the process may, within the fair scheduler.
pub fn outrank_workers() {
    let thread = Some(rustix::thread::gettid());
    let Ok(nice) = getpriority_process(thread) else { return };
    // Without `CAP_SYS_NICE`, this limit says how far the nice value may fall.
    let allowed = 20 - getrlimit(Resource::Nice).current.unwrap_or(40).min(40) as i32;
    if setpriority_process(thread, NICE_MIN).is_err() {
        schedule(nice, SLICE_NS);
        if allowed < nice {
            _ = setpriority_process(thread, allowed);
        }
    }
}

/// The priority of a client's background thread.
pub(super) struct Rank {
    /// Whether the thread has the highest priority, and the kernel has short slices to take its place.
    may_step_down: Cell<bool>,
    /// Gives the thread's time on a core, and its time in the queue for one.
    read: fn() -> Option<[Duration; 2]>,
    /// When those were last read, and what they were.
    last: Cell<(Instant, [Duration; 2])>,
}

impl Rank {
    /// For the calling thread, which has called [`outrank_workers`].
    pub fn new() -> Rc<Rank> {
        Rank::reading(read_schedstat)
    }

    fn reading(read: fn() -> Option<[Duration; 2]>) -> Rc<Rank> {
        let found = attributes();
        let may_step_down = Cell::new(found.sched_nice == NICE_MIN && found.sched_runtime > 0);
        let last = Cell::new((clock::now(), read().unwrap_or_default()));
        Rc::new(Rank { may_step_down, read, last })
    }

    /// Hears that a worker has woken the thread. If the thread is crowded, it steps down for as long as that lasts.
    /// Call this inside the event loop.
    pub fn review(self: &Rc<Rank>) {
        let is_due = self.may_step_down.get() && clock::now() >= self.last.get().0 + SPAN_MIN;
        if !is_due || !self.is_crowded() {
            return;
        }
        // The folder has two links of its own, and one for each thread.
        let Ok(tasks) = std::fs::metadata("/proc/self/task") else { return };
        self.may_step_down.set(false);
        schedule(nice_of(tasks.nlink().saturating_sub(3)), SLICE_NS);
        let rank = self.clone();
        spawn(async move {
            sleep(LOOK).await;
            while rank.is_crowded() {
                sleep(LOOK).await;
            }
            schedule(NICE_MIN, 0);
            rank.may_step_down.set(true);
        });
    }

    /// Whether the thread is known to have been crowded since the last call, and not starved.
    fn is_crowded(&self) -> bool {
        let (since, before) = self.last.get();
        let (after, now) = ((self.read)().unwrap_or(before), clock::now());
        self.last.set((now, after));
        let [ran, queued] = [0, 1].map(|field| after[field].saturating_sub(before[field]));
        queued >= (now - since).mul_f64(CROWDED_SHARE) && queued < STARVED_RATIO * ran
    }
}

/// The nice value at which one thread weighs as much as so many ordinary ones.
fn nice_of(threads: u64) -> i32 {
    (-(threads.max(1) as f64).log(WEIGHT_STEP) as i32).max(NICE_MIN)
}

/// Sets the calling thread's nice value and its slice, of which zero is the usual one.
///
/// A thread with a short slice gets no larger share, but waits less for it. That keeps its leases on
/// an overloaded core, and needs no privilege. Linux before 6.12 ignores it.
fn schedule(nice: i32, slice_ns: u64) {
    let wanted = libc::sched_attr { sched_nice: nice, sched_runtime: slice_ns, ..ATTRIBUTES };
    // SAFETY: The kernel only reads the structure, which states its own size.
    unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const wanted, 0) };
}

/// Those of the calling thread. The slice is zero, unless the kernel gives each thread one.
fn attributes() -> libc::sched_attr {
    let mut found = ATTRIBUTES;
    // SAFETY: The kernel writes no more than the structure's size.
    unsafe { libc::syscall(libc::SYS_sched_getattr, 0, &raw mut found, ATTRIBUTES.size, 0) };
    found
}

#[cfg(test)]
mod tests {
    use rustix::thread::{CapabilitySet, capabilities, set_capabilities};

    use super::*;
    use crate::runtime::OsRuntime;

    #[test]
    #[cfg_attr(miri, ignore)]
    fn a_thread_without_privilege_gets_a_short_slice() {
        let test = || {
            let mut sets = capabilities(None).unwrap();
            sets.effective.remove(CapabilitySet::SYS_NICE);
            set_capabilities(None, sets).unwrap();
            outrank_workers();
            let nice = getpriority_process(Some(rustix::thread::gettid())).unwrap();
            assert!(nice == NICE_MIN || attributes().sched_runtime <= SLICE_NS);
        };
        std::thread::spawn(test).join().unwrap();
    }

    #[test]
    fn a_thread_that_steps_down_still_weighs_as_much_as_the_rest_of_its_process() {
        assert_eq!([0, 1, 2, 8, 48, 1_000].map(nice_of), [0, 0, -3, -9, -17, NICE_MIN]);
    }

    thread_local! {
        /// This thread's made-up times, and by how many days each reading raises them.
        static TIMES: Cell<[Duration; 2]> = Cell::default();
        static DAYS: Cell<[u64; 2]> = Cell::default();
    }

    /// No delay of the test can dilute a wait of days.
    fn made_up_times() -> Option<[Duration; 2]> {
        let raised = |at: usize| TIMES.get()[at] + Duration::from_secs(86_400 * DAYS.get()[at]);
        TIMES.set([0, 1].map(raised));
        Some(TIMES.get())
    }

    #[test]
    #[cfg_attr(miri, ignore)]
    fn a_crowded_thread_steps_down_until_the_crowd_is_gone_or_it_is_starved() {
        let [calm, crowded, starved] = [[1, 0], [1, 20], [1, 1_000]];
        let test = move || {
            outrank_workers();
            let state = || (attributes().sched_nice, attributes().sched_runtime);
            let (rank, usual) = (Rank::reading(made_up_times), state());
            let may_step_down = usual.0 == NICE_MIN && usual.1 > 0;
            let steps_down = async |days| {
                DAYS.set(days);
                sleep(2 * SPAN_MIN).await;
                rank.review();
                state() != usual
            };
            OsRuntime::new().unwrap().block_on(async {
                for later in [calm, starved] {
                    assert!(!steps_down(later).await);
                    assert_eq!(steps_down(crowded).await, may_step_down);
                    sleep(LOOK + SPAN_MIN).await;
                    assert_eq!(state() != usual, may_step_down, "it is still crowded");
                    DAYS.set(later);
                    let until = clock::now() + Duration::from_secs(60);
                    while state() != usual {
                        assert!(clock::now() < until, "it has not stepped up");
                        sleep(SPAN_MIN).await;
                    }
                }
            });
        };
        std::thread::spawn(test).join().unwrap();
    }
}
