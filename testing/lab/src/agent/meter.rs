//! What the kernel knows about this process.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{CStr, OsString};
use std::fs::{metadata, read_dir, read_to_string};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::time::{ClockId, clock_gettime};

use super::Counters;
use crate::record::Usage;

/// The name of the worker threads. All other threads, except the main one, are the allocator's.
pub(super) const WORKER_NAME: &CStr = c"keelring-worker";

#[derive(Default)]
pub(super) struct Meter {
    /// The directories of the allocator's threads in /proc, and for how many nanoseconds each
    /// thread has run and has waited for a core.
    background: BTreeMap<PathBuf, [u64; 2]>,
    /// The most that one of those threads waited for a core between the last two readings.
    pub(super) background_wait_s: f64,
    /// The threads that have been told apart, whether they are workers or not.
    known: BTreeSet<OsString>,
    /// The link count of /proc/self/task when it was last listed, which changes with the threads.
    links: u64,
    last: Usage,
}

impl Meter {
    /// What has been used since the last reading.
    pub(super) fn read(
        &mut self,
        Counters { returned, reused, atomics, round_trips, cold_grabs, .. }: Counters,
    ) -> Usage {
        self.find_new_threads();
        let cpu_us = nanos(ClockId::ProcessCPUTime) / 1000;
        self.background_wait_s = 0.0;
        for (thread, last) in &mut self.background {
            // A thread that has ended keeps its last reading.
            let now = numbers::<2>(thread.join("schedstat")).max(*last);
            let [_, waited] = std::mem::replace(last, now);
            self.background_wait_s = self.background_wait_s.max((now[1] - waited) as f64 / 1e9);
        }
        let background_cpu_us = self.background.values().map(|[ran, _]| ran).sum::<u64>() / 1000;
        let total =
            Usage { returned, reused, atomics, round_trips, cold_grabs, cpu_us, background_cpu_us };
        total.combine(std::mem::replace(&mut self.last, total), u64::saturating_sub)
    }

    /// An allocator is billed for a thread whenever it starts one, not only while it connects.
    pub(super) fn find_new_threads(&mut self) {
        let links = metadata("/proc/self/task").map_or(0, |tasks| tasks.nlink());
        if std::mem::replace(&mut self.links, links) == links {
            return;
        }
        let main = std::process::id().to_string();
        let known = std::mem::take(&mut self.known);
        for task in read_dir("/proc/self/task").into_iter().flatten().flatten() {
            self.known.insert(task.file_name());
            if known.contains(&task.file_name()) {
                continue;
            }
            let name = read_to_string(task.path().join("comm"));
            if task.file_name() != *main
                && name.is_ok_and(|name| name.trim().as_bytes() != WORKER_NAME.to_bytes())
            {
                self.background.entry(task.path()).or_default();
            }
        }
    }
}

/// The processor time of the calling thread.
pub(super) fn thread_cpu_ns() -> u64 {
    nanos(ClockId::ThreadCPUTime)
}

fn nanos(clock: ClockId) -> u64 {
    let time = clock_gettime(clock);
    (time.tv_sec * 1_000_000_000 + time.tv_nsec) as u64
}

/// A file's first numbers, with zeroes for those that this kernel does not have.
fn numbers<const N: usize>(path: impl AsRef<Path>) -> [u64; N] {
    let text = read_to_string(path).unwrap_or_default();
    let mut numbers = text.split_whitespace().flat_map(str::parse);
    std::array::from_fn(|_| numbers.next().unwrap_or(0))
}
