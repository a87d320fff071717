//! Whether a file system has stayed mounted. Its block device cannot be restored while it is.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::fs::{AtFlags, CWD, StatxFlags, statfs, statx};

/// Asks for a mount's id that is never used again. Before Linux 6.8, the answer is the plain id.
const MNT_ID_UNIQUE: StatxFlags = StatxFlags::from_bits_retain(0x4000);

/// A number that changes when the file system of this path is mounted anew.
pub(super) fn mounting(path: &Path) -> io::Result<u64> {
    let in_memory = [libc::TMPFS_MAGIC, libc::HUGETLBFS_MAGIC].map(|magic| magic as u32);
    if in_memory.contains(&(statfs(path)?.f_type as u32)) {
        return Ok(0);
    }
    let file = statx(CWD, path, AtFlags::empty(), MNT_ID_UNIQUE)?;
    // A container gets a new mount at each start. These drivers keep a folder until the last mount goes.
    let folder = || {
        let link = format!("/sys/dev/block/{}:{}", file.stx_dev_major, file.stx_dev_minor);
        let device = std::fs::read_link(link).ok()?;
        let of = |kind| Path::new("/sys/fs").join(kind).join(device.file_name()?).metadata().ok();
        ["ext4", "xfs", "f2fs"].into_iter().find_map(of)
    };
    Ok(folder().map_or(!file.stx_mnt_id, |folder| folder.ino()))
}
