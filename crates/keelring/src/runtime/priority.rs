//! Getting the background thread a processor while workers fill every core.
//!
//! A fair scheduler shares a core by weight. Beside 48 runnable workers, a thread of their priority
//! gets a fiftieth of its process's time, but refills take about a quarter. The workers would then
//! be refused, fall behind, and so stay runnable. The thread's work follows from the workers' calls,
//! so a high priority cannot make the thread take more than those calls need.

use rustix::process::{Resource, getpriority_process, getrlimit, setpriority_process};

/// The nice value of the highest priority.
const NICE_MIN: i32 = -20;

/// Raises the calling thread's priority as far as the process may, within the fair scheduler.
pub fn outrank_workers() {
    let thread = Some(rustix::thread::gettid());
    let Ok(nice) = getpriority_process(thread) else { return };
    // Without `CAP_SYS_NICE`, this limit says how far the nice value may fall.
    let allowed = 20 - getrlimit(Resource::Nice).current.unwrap_or(40).min(40) as i32;
    if setpriority_process(thread, NICE_MIN).is_err() && allowed < nice {
        _ = setpriority_process(thread, allowed);
    }
}
