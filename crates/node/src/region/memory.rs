//! Keeps regions in memory, which no snapshot of a disk can take back.
//!
//! A restored block device brings a region back together with every file that vouches for it, and the
//! node could not tell. Nor does a disk keep a region through a reboot. So only a tmpfs or a hugetlbfs will do.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

use keelring_verbs::planted;
use rustix::fs::{MemfdFlags, Mode, fchmod, memfd_create, statfs};

use super::logout::is_temporary;
use crate::Error;

/// Whether this path exists, and on neither of those file systems.
pub(super) fn is_on_a_disk(path: &Path) -> bool {
    let in_memory = [libc::TMPFS_MAGIC, libc::HUGETLBFS_MAGIC].map(|magic| magic as u32);
    statfs(path).is_ok_and(|system| !in_memory.contains(&(system.f_type as u32)))
}

/// Refuses a region that is on a disk, or that would be made on one.
pub(super) fn check(region: &Path) -> Result<(), Error> {
    let (exists, directory) = (region.exists(), region.with_file_name("."));
    if !is_on_a_disk(if exists { region } else { &directory }) || planted!("disk-holds-a-region") {
        return Ok(());
    }
    Err(if exists { Error::OnDisk(region.into()) } else { Error::NoTmpfs(region.into()) })
}

/// Lets a [temporary](crate::mark_temporary) region have a path on a disk, as where `/dev/shm` is too small.
///
/// The path becomes a link to unnamed memory, and leads there for as long as the result is open. A path that is
/// not on a disk needs nothing.
///
/// # Errors
///
/// Fails if the path is taken, or if `/proc` is missing.
pub fn link_to_memory(region: &Path) -> io::Result<Option<File>> {
    if !is_on_a_disk(&region.with_file_name(".")) {
        return Ok(None);
    }
    let memory = memfd_create("keelring-region", MemfdFlags::CLOEXEC)?;
    fchmod(&memory, Mode::RUSR | Mode::WUSR)?;
    let process = Path::new("/proc/self").canonicalize()?;
    symlink(process.join(format!("fd/{}", memory.as_raw_fd())), region)?;
    Ok(Some(memory.into()))
}

/// Follows all symbolic links, except one to unnamed memory.
pub(super) fn real_path(region: &Path) -> io::Result<PathBuf> {
    region.canonicalize().or_else(|error| match region.file_name() {
        Some(name) if is_temporary(region) => {
            Ok(region.with_file_name(".").canonicalize()?.join(name))
        }
        _ => Err(error),
    })
}
