//! Getting the background thread a processor while workers fill every core.
//!
//! A fair scheduler shares a core by weight. Beside 48 runnable workers, a thread of their priority
//! gets a fiftieth of its process's time, but refills take about a quarter. The workers would then
//! be refused, fall behind, and so stay runnable. The thread's work follows from the workers' calls,
//! so a high priority cannot make the thread take more than those calls need.

use rustix::process::{Resource, getpriority_process, getrlimit, setpriority_process};

/// The nice value of the highest priority.
const NICE_MIN: i32 = -20;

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
        shorten_slice(nice);
        if allowed < nice {
            _ = setpriority_process(thread, allowed);
        }
    }
}

/// A thread with a short slice gets no larger share, but waits less for it. That keeps its leases on
/// an overloaded core, and needs no privilege. Linux before 6.12 ignores it.
fn shorten_slice(nice: i32) {
    let wanted = libc::sched_attr { sched_nice: nice, sched_runtime: SLICE_NS, ..ATTRIBUTES };
    // SAFETY: The kernel only reads the structure, which states its own size.
    unsafe { libc::syscall(libc::SYS_sched_setattr, 0, &raw const wanted, 0) };
}

#[cfg(test)]
mod tests {
    use rustix::thread::{CapabilitySet, capabilities, set_capabilities};

    use super::*;

    /// Zero, unless the kernel gives each thread a slice.
    fn slice() -> u64 {
        let mut found = ATTRIBUTES;
        // SAFETY: The kernel writes no more than the structure's size.
        unsafe { libc::syscall(libc::SYS_sched_getattr, 0, &raw mut found, ATTRIBUTES.size, 0) };
        found.sched_runtime
    }

    #[test]
    #[cfg_attr(miri, ignore)]
    fn a_thread_without_privilege_gets_a_short_slice() {
        let test = || {
            let mut sets = capabilities(None).unwrap();
            sets.effective.remove(CapabilitySet::SYS_NICE);
            set_capabilities(None, sets).unwrap();
            outrank_workers();
            let nice = getpriority_process(Some(rustix::thread::gettid())).unwrap();
            assert!(nice == NICE_MIN || slice() <= SLICE_NS);
        };
        std::thread::spawn(test).join().unwrap();
    }
}
