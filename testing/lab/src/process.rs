//! Interrupts of this process, and what the kernel knows about other processes.

use std::collections::BTreeSet;
use std::io;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};

use anyhow::{Result, ensure};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

static INTERRUPTED: LazyLock<Arc<AtomicBool>> = LazyLock::new(Arc::default);

/// Makes Ctrl-C and SIGTERM fail the next [`check_interrupt`], so that everything is dropped in
/// order before we exit. A second signal ends the process at once.
pub fn catch_interrupts() -> io::Result<()> {
    for signal in [SIGINT, SIGTERM, SIGHUP] {
        signal_hook::flag::register_conditional_default(signal, INTERRUPTED.clone())?;
        signal_hook::flag::register(signal, INTERRUPTED.clone())?;
    }
    Ok(())
}

/// Fails once a signal has been caught; see [`catch_interrupts`].
pub fn check_interrupt() -> Result<()> {
    ensure!(!INTERRUPTED.load(Ordering::Relaxed), "interrupted");
    Ok(())
}

/// A process's user and system time, or zero if it is gone.
pub(crate) fn cpu_s(process: u32) -> f64 {
    let stat = std::fs::read_to_string(format!("/proc/{process}/stat")).unwrap_or_default();
    let after_name = stat.rsplit(')').next().unwrap_or_default();
    let ticks: u64 =
        after_name.split_whitespace().skip(11).take(2).flat_map(str::parse::<u64>).sum();
    ticks as f64 / rustix::param::clock_ticks_per_second() as f64
}

/// A process's own resident memory: not its code, and not what it shares. Zero if it is gone.
pub(crate) fn private_bytes(process: u32) -> u64 {
    let statm = std::fs::read_to_string(format!("/proc/{process}/statm")).unwrap_or_default();
    let mut pages = statm.split_whitespace().skip(1).flat_map(str::parse::<u64>);
    let (resident, shared) = (pages.next().unwrap_or(0), pages.next().unwrap_or(0));
    resident.saturating_sub(shared) * rustix::param::page_size() as u64
}

/// How many files and sockets a process has open, or zero if it is gone.
pub(crate) fn open_files(process: u32) -> u32 {
    std::fs::read_dir(format!("/proc/{process}/fd")).map_or(0, |files| files.count() as u32)
}

/// How many network connections this process has open. Its standard input is a socket, but not one of those.
pub(crate) fn connections() -> u32 {
    let input = std::fs::read_link("/proc/self/fd/0").unwrap_or_default();
    let files = std::fs::read_dir("/proc/self/fd").into_iter().flatten().flatten();
    let targets = files.filter_map(|file| std::fs::read_link(file.path()).ok());
    let sockets = targets.filter(|it| *it != input && it.to_string_lossy().starts_with("socket:"));
    BTreeSet::from_iter(sockets).len() as u32
}
