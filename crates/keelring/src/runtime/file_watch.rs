//! Notices that a file has changed, by what the kernel has cached about it.
//!
//! This asks no disk and no file server, so it cannot hang. It sees nothing where the kernel would have to ask, nor through
//! a path such as `/dev/fd/3`, nor before Linux 5.12.
//!
//! The kernel refuses to follow a link from memory if the link's access time is due for an update, and on a read-only
//! mount it stays due. So each link, and the file behind it, is also watched by itself: see [`Trail`].

use std::future::pending;
use std::os::fd::OwnedFd;
use std::path::{Path, PathBuf};
use std::time::Duration;

use keelring_verbs::event_loop::sleep;
use rustix::fs::{AtFlags, CWD, Mode, OFlags, ResolveFlags, StatxFlags, openat2, statx};
use rustix::io::{Errno, Result};

const PERIOD: Duration = Duration::from_secs(2);

/// A file's inode, its size, and the time of its last change.
type Stamp = (u64, u64, i64, u32);

/// The most links that Linux follows in one path.
const LINKS_MAX: usize = 40;

/// The links on the way to a file, and then that file. None of these paths leads through a link.
#[derive(Default)]
pub(super) struct Trail(Vec<(PathBuf, Option<Stamp>)>);

impl Trail {
    /// This asks the file system, so it can hang. The trail is empty if the path has no link, or leads through `/proc`.
    pub fn of(path: &Path) -> Trail {
        let step = |at: &Path| (at.to_owned(), stamp(at, OFlags::NOFOLLOW).ok());
        let (mut path, mut steps) = (path.to_owned(), Vec::new());
        while let Some(link) = path.ancestors().filter(|it| it.is_symlink()).last() {
            if link.starts_with("/proc") || steps.len() == LINKS_MAX {
                return Trail::default();
            }
            // The stamp comes first, so that a link which is turned meanwhile counts as changed.
            steps.push(step(link));
            let (Ok(target), Ok(rest)) = (link.read_link(), path.strip_prefix(link)) else { break };
            path = link.with_file_name(target).components().chain(rest.components()).collect();
        }
        if !steps.is_empty() {
            steps.push(step(&path));
        }
        Trail(steps)
    }

    fn has_changed(&mut self) -> bool {
        self.0.iter_mut().any(|(path, last)| {
            stamp(path, OFlags::NOFOLLOW).is_ok_and(|now| last.replace(now) != Some(now))
        })
    }
}

pub(super) struct FileWatch {
    /// This is `None` once the kernel has refused to look in this way.
    path: Option<PathBuf>,
    last: Option<Stamp>,
    pub trail: Trail,
}

impl FileWatch {
    pub fn new(path: Option<PathBuf>) -> FileWatch {
        let mut watch = FileWatch { path, last: None, trail: Trail::default() };
        watch.has_changed();
        watch
    }

    pub fn has_link(&self) -> bool {
        let look = |path| open(path, OFlags::empty(), ResolveFlags::NO_SYMLINKS);
        matches!(self.path.as_deref().map(look), Some(Err(Errno::LOOP)))
    }

    pub async fn changed(&mut self) {
        while !self.has_changed() && !self.trail.has_changed() {
            if self.path.is_some() { sleep(PERIOD).await } else { pending().await }
        }
    }

    fn has_changed(&mut self) -> bool {
        match self.path.as_deref().map(|it| stamp(it, OFlags::empty())) {
            Some(Ok(now)) => return self.last.replace(now) != Some(now),
            Some(Err(Errno::NOSYS | Errno::PERM | Errno::INVAL)) => self.path = None,
            _ => {}
        }
        false
    }
}

fn open(path: &Path, flags: OFlags, links: ResolveFlags) -> Result<OwnedFd> {
    let flags = flags | OFlags::PATH | OFlags::CLOEXEC;
    openat2(CWD, path, flags, Mode::empty(), links | ResolveFlags::CACHED)
}

fn stamp(path: &Path, flags: OFlags) -> Result<Stamp> {
    let file = open(path, flags, ResolveFlags::NO_MAGICLINKS)?;
    let as_cached = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
    let it = statx(&file, c"", as_cached, StatxFlags::BASIC_STATS)?;
    Ok((it.stx_ino, it.stx_size, it.stx_ctime.tv_sec, it.stx_ctime.tv_nsec))
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::os::unix::fs::symlink;

    use super::*;

    #[test]
    fn a_trail_has_each_link_and_then_the_file() {
        let folder = tempfile::tempdir().unwrap();
        let at = |name: &str| folder.path().canonicalize().unwrap().join(name);
        let trail = |path: PathBuf| Vec::from_iter(Trail::of(&path).0.into_iter().map(|it| it.0));
        fs::create_dir(at("v1")).unwrap();
        fs::write(at("v1/pool"), "").unwrap();
        symlink(at("v1"), at("data")).unwrap();
        symlink("data/pool", at("pool")).unwrap();
        symlink("loop", at("loop")).unwrap();

        assert_eq!(trail(at("pool")), ["pool", "data", "v1/pool"].map(at));
        for path in [at("v1/pool"), at("loop"), "/dev/fd/0".into()] {
            assert!(trail(path).is_empty());
        }
    }
}
