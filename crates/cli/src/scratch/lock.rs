//! Keeps two commands from mounting on one directory.

use std::ffi::c_int;
use std::fs::File;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use nix::fcntl::{FcntlArg, fcntl};

const TURN_WAIT_MAX: Duration = Duration::from_secs(60);

/// A lock on one byte of a directory. Programs `flock` directories, so this is a record lock. On a
/// directory that can only be shared, and whoever then sees another holder lets go.
pub struct Lock {
    pub directory: File,
    byte: u32,
}

impl Lock {
    pub fn on(directory: &Path) -> Result<Lock> {
        Ok(Lock { directory: File::open(directory)?, byte: 0 })
    }

    /// No mount on `path` hides this lock. Each name has its own byte, since a start may wait for the pool.
    pub fn in_parent(path: &Path) -> Result<Lock> {
        let (parent, name) = path.parent().zip(path.file_name()).context("it has no parent")?;
        Ok(Lock { byte: crc32fast::hash(name.as_encoded_bytes()), ..Lock::on(parent)? })
    }

    pub fn wait(&self) -> Result<()> {
        let began = Instant::now();
        while !self.take() {
            ensure!(
                began.elapsed() < TURN_WAIT_MAX,
                "a process keeps the directory's parent locked"
            );
            std::thread::sleep(Duration::from_millis(20));
        }
        Ok(())
    }

    /// Fails if another process has the lock.
    pub fn take(&self) -> bool {
        _ = fcntl(&self.directory, FcntlArg::F_SETLK(&self.request(libc::F_RDLCK)));
        let mut other = self.request(libc::F_WRLCK);
        let is_taken = fcntl(&self.directory, FcntlArg::F_GETLK(&mut other)).is_ok()
            && c_int::from(other.l_type) != libc::F_UNLCK;
        if is_taken {
            self.release();
        }
        !is_taken
    }

    pub fn release(&self) {
        _ = fcntl(&self.directory, FcntlArg::F_SETLK(&self.request(libc::F_UNLCK)));
    }

    fn request(&self, kind: c_int) -> libc::flock {
        let (l_type, l_whence) = (kind as _, libc::SEEK_SET as _);
        libc::flock { l_type, l_whence, l_start: self.byte.into(), l_len: 1, l_pid: 0 }
    }
}
