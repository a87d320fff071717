//! Getting the background thread a processor while workers fill every core.
//!
//! A fair scheduler shares a core by weight. Beside 48 runnable workers, a thread of their priority
//! gets a fiftieth of its process's time, but refills take about a quarter. The workers would then
//! be refused, fall behind, and so stay runnable. The thread's work follows from the workers' calls,
//! so a high priority cannot make the thread take more than those calls need.

use std::time::Duration;

use rustix::process::{Resource, getpriority_process, getrlimit, setpriority_process};

/// The time slice that the thread asks for: about as long as the work of one tick.
const SLICE: Duration = Duration::from_micros(500);

/// Raises the calling thread's priority as far as the process may, within the fair scheduler.
pub(crate) fn outrank_workers() {
    let thread = Some(rustix::thread::gettid());
    let Ok(nice) = getpriority_process(thread) else { return };
    let env = |name| std::env::var(name).ok().and_then(|text| text.parse::<i32>().ok());
    // Without `CAP_SYS_NICE`, this limit says how far the nice value may fall.
    let allowed = 20 - getrlimit(Resource::Nice).current.unwrap_or(40).min(40) as i32;
    let mut wishes =
        [env("KR_NICE").unwrap_or(-20), allowed].into_iter().filter(|&wish| wish <= nice);
    let granted = wishes.find(|&wish| setpriority_process(thread, wish).is_ok());
    if env("KR_NOSLICE").is_none() {
        shorten_slice(granted.unwrap_or(nice));
    }
}

/// From Linux 6.12 on, a thread with a shorter slice preempts the others when it wakes. That needs
/// no privilege. Older kernels ignore the request.
fn shorten_slice(nice: i32) {
    // SAFETY: neither call has a precondition, and the attributes are as large as they say.
    unsafe {
        if libc::sched_getscheduler(0) == libc::SCHED_OTHER {
            let attributes = libc::sched_attr {
                size: size_of::<libc::sched_attr>() as u32,
                sched_nice: nice,
                sched_runtime: SLICE.as_nanos() as u64,
                ..std::mem::zeroed()
            };
            libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0);
        }
    }
}
