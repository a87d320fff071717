//! How large a pool this machine has room for.
//!
//! The ring lends every page in turn, so a small program that keeps running writes to all of them.
//! A pool on one machine must therefore fit as a whole.

use std::fs::read_to_string;
use std::path::{Path, PathBuf};

use crate::region::memory::is_on_a_disk;

/// With less room than this in `/dev/shm`, as in a container, the temporary directory may be better.
const AMPLE: u64 = 1 << 30;

/// A directory for regions, and the bytes that they can take there.
#[derive(Clone, Debug)]
pub struct Room {
    /// `/dev/shm`, or else the temporary directory, where a region may need [a link](crate::link_to_memory).
    pub directory: PathBuf,
    /// The memory that this process may use, or the free space of a tmpfs if that is less.
    pub bytes: u64,
}

impl Room {
    /// Looks at the machine as it is now.
    pub fn find() -> Room {
        let memory = available_memory(Path::new("/"));
        let [shared, temporary] = ["/dev/shm".into(), std::env::temp_dir()].map(|directory| {
            let free = rustix::fs::statvfs::<&PathBuf>(&directory).map_or(0, |system| {
                // A tmpfs without a size limit reports no blocks at all.
                let is_unlimited = system.f_blocks == 0 || is_on_a_disk(&directory);
                if is_unlimited { u64::MAX } else { system.f_bavail * system.f_frsize }
            });
            Room { directory, bytes: free.min(memory) }
        });
        if shared.bytes >= temporary.bytes.min(AMPLE) { shared } else { temporary }
    }

    /// The most that a pool takes unless it is told otherwise. The rest is for its clients.
    pub fn share(&self) -> u64 {
        self.bytes / 2
    }

    /// What to tell somebody who has asked for regions of so many bytes, if they do not fit.
    pub fn warning(&self, bytes: u64) -> Option<String> {
        (bytes > self.bytes).then(|| {
            format!(
                "the pool needs {} MiB, but {} has room for {} MiB. Pages are lent in turn, so \
                 writes will fail in the end however few pages are held; choose a smaller pool",
                bytes >> 20,
                self.directory.display(),
                self.bytes >> 20
            )
        })
    }
}

/// The machine's available memory, or the lowest limit of our control groups if that is less.
fn available_memory(root: &Path) -> u64 {
    let read = |path: &Path| read_to_string(root.join(path)).unwrap_or_default();
    let kib =
        |line: &str| line.strip_prefix("MemAvailable:")?.trim_end_matches("kB").trim().parse().ok();
    let kib: Option<u64> = read("proc/meminfo".as_ref()).lines().find_map(kib);
    let mut least = kib.map_or(u64::MAX, |kib| kib << 10);
    for line in read("proc/self/cgroup".as_ref()).lines() {
        let (mount, file, group) = match line.splitn(3, ':').collect::<Vec<_>>()[..] {
            [_, "", group] => ("sys/fs/cgroup", "memory.max", group),
            [_, "memory", group] => ("sys/fs/cgroup/memory", "memory.limit_in_bytes", group),
            _ => continue,
        };
        for group in Path::new(group.trim_start_matches('/')).ancestors() {
            let limit = read(&Path::new(mount).join(group).join(file));
            least = least.min(limit.trim().parse().unwrap_or(u64::MAX));
        }
    }
    least
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_lowest_limit_above_our_control_group_counts() {
        let root = tempfile::tempdir().unwrap();
        let after_writing = |path, text| {
            let path = root.path().join::<&str>(path);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write::<_, &str>(path, text).unwrap();
            available_memory(root.path())
        };
        assert_eq!(after_writing("proc/self/cgroup", "4:memory:/old\n0::/pod/job\n"), u64::MAX);
        assert_eq!(after_writing("proc/meminfo", "MemFree: 1 kB\nMemAvailable:   8 kB\n"), 8192);
        assert_eq!(after_writing("sys/fs/cgroup/pod/job/memory.max", "max\n"), 8192);
        assert_eq!(after_writing("sys/fs/cgroup/pod/memory.max", "5000\n"), 5000);
        assert_eq!(after_writing("sys/fs/cgroup/memory/memory.limit_in_bytes", "300\n"), 300);
    }
}
