//! Notices that a file has changed, by what the kernel has cached about it.
//!
//! This asks no disk and no file server, so it cannot hang. It sees nothing where the kernel would have to ask, nor through
//! a path such as `/dev/fd/3`, nor before Linux 5.12.

use std::future::pending;
use std::path::{Path, PathBuf};
use std::time::Duration;

use keelring_verbs::event_loop::sleep;
use rustix::fs::{AtFlags, CWD, Mode, OFlags, ResolveFlags, StatxFlags, openat2, statx};
use rustix::io::{Errno, Result};

const PERIOD: Duration = Duration::from_secs(2);

/// A file's inode, its size, and the time of its last change.
type Stamp = (u64, u64, i64, u32);

pub(super) struct FileWatch {
    /// This is `None` once the kernel has refused to look in this way.
    path: Option<PathBuf>,
    last: Option<Stamp>,
}

impl FileWatch {
    pub fn new(path: Option<PathBuf>) -> FileWatch {
        let mut watch = FileWatch { path, last: None };
        watch.has_changed();
        watch
    }

    pub async fn changed(&mut self) {
        while !self.has_changed() {
            if self.path.is_some() { sleep(PERIOD).await } else { pending().await }
        }
    }

    fn has_changed(&mut self) -> bool {
        match self.path.as_deref().map(stamp) {
            Some(Ok(now)) => return self.last.replace(now) != Some(now),
            Some(Err(Errno::NOSYS | Errno::PERM | Errno::INVAL)) => self.path = None,
            _ => {}
        }
        false
    }
}

fn stamp(path: &Path) -> Result<Stamp> {
    let from_memory = ResolveFlags::CACHED | ResolveFlags::NO_MAGICLINKS;
    let file = openat2(CWD, path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty(), from_memory)?;
    let as_cached = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
    let it = statx(&file, c"", as_cached, StatxFlags::BASIC_STATS)?;
    Ok((it.stx_ino, it.stx_size, it.stx_ctime.tv_sec, it.stx_ctime.tv_nsec))
}
