//! How much of a slow call its thread spent waiting for a core.
//!
//! The kernel counts each thread's time on the run queue. Reading that count around every call
//! would cost more than the calls do. So a thread reads it after a slow call, and before a call
//! only if the thread has been awake for some time since the last reading.

use std::io::Read;

use keelring_check::Span;

use crate::clock::Clock;

/// The wait that is found for a call is too short by at most about this much, and never too long.
const ERROR_S: f64 = 0.002;

/// The calling thread's last reading of its time on the run queue.
pub(super) struct RunQueue {
    clock: Clock,
    /// When the reading was made, plus the time for which the thread has chosen to sleep since.
    awake_since: f64,
    /// `None` if the process was out of files.
    queued_s: Option<f64>,
}

impl RunQueue {
    /// For a thread that starts now. For an older thread, the first `begin` must come much later.
    pub(super) fn new(clock: Clock) -> Self {
        Self { clock, awake_since: clock.now(), queued_s: Some(0.0) }
    }

    pub(super) fn sleep_until(&mut self, moment: f64) {
        let span = self.clock.until(moment);
        self.awake_since += span.as_secs_f64();
        std::thread::sleep(span);
    }

    /// Prepares for calls that begin now, and gives the time.
    #[inline]
    pub(super) fn begin(&mut self) -> f64 {
        let now = self.clock.now();
        if now - self.awake_since > ERROR_S { self.read() } else { now }
    }

    /// The thread's wait for a core during a call that has just ended. The thread is taken to have
    /// waited for all the time that it was awake outside the call, so no other wait excuses the call.
    pub(super) fn queued_during(&mut self, call: Span) -> Option<f64> {
        let (since, before) = (self.awake_since, self.queued_s);
        let outside_s = self.read() - since - call.seconds();
        Some((self.queued_s? - before? - outside_s).clamp(0.0, call.seconds()))
    }

    /// The end of a system call is a likely place to lose the core, and then the count is stale.
    #[cold]
    fn read(&mut self) -> f64 {
        for _ in 0..16 {
            let before = self.clock.now();
            (self.queued_s, self.awake_since) = (queued_s(), self.clock.now());
            if self.awake_since - before < ERROR_S {
                break;
            }
        }
        self.awake_since
    }
}

/// The calling thread's time on the run queue in all its life, or zero if the kernel keeps no count.
fn queued_s() -> Option<f64> {
    let mut text = [0; 64];
    let len = match std::fs::File::open("/proc/thread-self/schedstat") {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => return Some(0.0),
        file => file.ok()?.read(&mut text).ok()?,
    };
    Some(str::from_utf8(&text[..len]).ok()?.split(' ').nth(1)?.parse::<u64>().ok()? as f64 / 1e9)
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
    use std::time::Duration;

    use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};

    use super::*;

    #[test]
    fn only_a_wait_inside_the_call_counts() {
        let (clock, is_over, mut core) =
            (Clock::zero_in(0.0), AtomicBool::new(false), CpuSet::new());
        core.set(sched_getcpu());
        sched_setaffinity(None, &core).unwrap();
        let compute = || {
            let end = clock.now() + 0.3;
            while clock.now() < end {}
        };
        let [preempted, blocked] = std::thread::scope(|scope| {
            (0..3).for_each(|_| {
                drop(scope.spawn(|| {
                    while !is_over.load(Relaxed) {
                        std::hint::spin_loop()
                    }
                }))
            });
            let mut run_queue = RunQueue::new(clock);
            let mut unexplained_share = |call: &dyn Fn()| {
                compute();
                let began = run_queue.begin();
                call();
                let call = Span::new(began, clock.now());
                let queued = run_queue.queued_during(call).unwrap_or(f64::NAN);
                (call.seconds() - queued) / 0.3
            };
            let shares =
                [&compute as &dyn Fn(), &|| std::thread::sleep(Duration::from_millis(300))];
            let shares = shares.map(&mut unexplained_share);
            is_over.store(true, Relaxed);
            shares
        });
        assert!(preempted < 0.9 && blocked > 0.98, "{preempted} {blocked}");
    }
}
