//! What the kernel knows about this process.

use std::fs::{read_dir, read_to_string};
use std::path::{Path, PathBuf};

use rustix::time::{ClockId, clock_gettime};

use super::Counters;
use crate::record::Usage;

pub(super) struct Meter {
    /// The `schedstat` files of the allocator's threads.
    background: Vec<PathBuf>,
    last: Usage,
}

impl Meter {
    /// Every thread but the main one is taken to be the allocator's, so start no worker before this.
    pub(super) fn new() -> Self {
        let main = std::process::id().to_string();
        let tasks = read_dir("/proc/self/task").into_iter().flatten().flatten();
        let others = tasks.filter(|task| task.file_name() != *main);
        Self {
            background: others.map(|task| task.path().join("schedstat")).collect(),
            last: Usage::default(),
        }
    }

    /// What has been used since the last reading.
    pub(super) fn read(
        &mut self,
        Counters { returned, atomics, round_trips, cold_grabs, .. }: Counters,
    ) -> Usage {
        let cpu = clock_gettime(ClockId::ProcessCPUTime);
        let cpu_us = (cpu.tv_sec * 1_000_000 + cpu.tv_nsec / 1000) as u64;
        let background_cpu_us =
            self.background.iter().map(|path| numbers::<1>(path)[0] / 1000).sum();
        let total = Usage { returned, atomics, round_trips, cold_grabs, cpu_us, background_cpu_us };
        total.combine(std::mem::replace(&mut self.last, total), u64::saturating_sub)
    }
}

/// The process's own resident memory: not its code, and not the ownership table.
pub(super) fn rss_bytes() -> u64 {
    let [_, resident, shared] = numbers("/proc/self/statm");
    resident.saturating_sub(shared) * rustix::param::page_size() as u64
}

/// How long the calling thread has been ready to run but without a core, in all its life.
pub(super) fn core_wait_s() -> f64 {
    numbers::<2>("/proc/thread-self/schedstat")[1] as f64 / 1e9
}

/// A file's first numbers, with zeroes for those that this kernel does not have.
fn numbers<const N: usize>(path: impl AsRef<Path>) -> [u64; N] {
    let text = read_to_string(path).unwrap_or_default();
    let mut numbers = text.split_whitespace().flat_map(str::parse);
    std::array::from_fn(|_| numbers.next().unwrap_or(0))
}
