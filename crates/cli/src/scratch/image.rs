//! A FUSE file system with one file, the image, which holds the blocks.

use std::ffi::OsStr;
use std::fs::File;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use fuser::{
    Config, Errno, FallocateFlags, FileAttr, FileHandle, FileType, Filesystem, FopenFlags,
    Generation, INodeNo, InitFlags, IoctlFlags, KernelConfig, LockOwner, OpenFlags, ReplyAttr,
    ReplyData, ReplyEmpty, ReplyEntry, ReplyIoctl, ReplyOpen, ReplyWrite, ReplyXattr, Request,
    Session, SessionACL, WriteFlags,
};
use keelring::PAGE_SIZE;

use super::blocks::Blocks;

const IMAGE: INodeNo = INodeNo(2);
const THREADS: usize = 4;
/// Names and attributes never change.
const CACHE_TIME: Duration = Duration::from_secs(86_400);

/// The image's name. `mount` would reuse the loop device of an earlier image with the same path.
pub fn name() -> String {
    format!("image-{}", UNIX_EPOCH.elapsed().unwrap_or_default().as_nanos())
}

/// The kernel ends a connection whose request has timed out, so a long wait for the pool would cost
/// every file. It reads its `settings` only as the connection begins. An older kernel has none.
pub fn expect_no_timeout(settings: &Path) -> Result<()> {
    for name in ["default_request_timeout", "max_request_timeout"] {
        let seconds = std::fs::read_to_string(settings.join(name));
        ensure!(
            !seconds.is_ok_and(|seconds| seconds.trim() != "0"),
            "FUSE has a timeout, under which a long wait for the pool would cost every file; \
             run `sysctl fs.fuse.{name}=0` first"
        );
    }
    Ok(())
}

/// Answers the kernel's requests on threads of its own. `fuse` must be mounted already.
pub fn serve(blocks: Arc<Blocks>, fuse: File) -> Result<()> {
    let mut config = Config::default();
    config.n_threads = Some(THREADS);
    let session = Session::from_fd(Image(blocks), fuse.into(), SessionACL::All, config)
        .context("cannot start FUSE")?;
    std::thread::Builder::new().spawn(|| session.run())?;
    Ok(())
}

struct Image(Arc<Blocks>);

impl Image {
    fn attributes(&self, ino: INodeNo) -> FileAttr {
        let (kind, perm, size) = match ino {
            IMAGE => (FileType::RegularFile, 0o600, self.0.size()),
            _ => (FileType::Directory, 0o700, 0),
        };
        FileAttr {
            ino,
            size,
            blocks: 0,
            atime: UNIX_EPOCH,
            mtime: UNIX_EPOCH,
            ctime: UNIX_EPOCH,
            crtime: UNIX_EPOCH,
            kind,
            perm,
            nlink: 1,
            uid: 0,
            gid: 0,
            rdev: 0,
            blksize: PAGE_SIZE as u32,
            flags: 0,
        }
    }
}

impl Filesystem for Image {
    fn init(&mut self, _: &Request, config: &mut KernelConfig) -> std::io::Result<()> {
        // An older kernel does without this. Requests get no timeout, which would cost every file.
        _ = config.add_capabilities(InitFlags::FUSE_ASYNC_DIO);
        Ok(())
    }

    fn lookup(&self, _: &Request, _: INodeNo, name: &OsStr, reply: ReplyEntry) {
        if name.as_encoded_bytes().starts_with(b"image-") {
            reply.entry(&CACHE_TIME, &self.attributes(IMAGE), Generation(0));
        } else {
            reply.error(Errno::ENOENT);
        }
    }

    fn getattr(&self, _: &Request, ino: INodeNo, _: Option<FileHandle>, reply: ReplyAttr) {
        reply.attr(&CACHE_TIME, &self.attributes(ino));
    }

    fn open(&self, _: &Request, _: INodeNo, _: OpenFlags, _: bool, reply: ReplyOpen) {
        // ext4 has a cache of its own.
        reply.opened(FileHandle(0), FopenFlags::FOPEN_DIRECT_IO);
    }

    fn read(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        offset: u64,
        len: u32,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyData,
    ) {
        let len = self.0.size().saturating_sub(offset).min(len.into());
        match self.0.read(offset.min(self.0.size()), len as usize) {
            Ok(bytes) => reply.data(&bytes),
            Err(_) => reply.error(Errno::EIO),
        }
    }

    fn write(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        offset: u64,
        bytes: &[u8],
        _: WriteFlags,
        _: OpenFlags,
        _: Option<LockOwner>,
        reply: ReplyWrite,
    ) {
        match self.0.write(offset, bytes) {
            Ok(()) => reply.written(bytes.len() as u32),
            Err(_) => reply.error(Errno::EIO),
        }
    }

    fn fallocate(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        offset: u64,
        len: u64,
        mode: FallocateFlags,
        reply: ReplyEmpty,
    ) {
        let zeroing = FallocateFlags::FALLOC_FL_PUNCH_HOLE | FallocateFlags::FALLOC_FL_ZERO_RANGE;
        if !mode.intersects(zeroing) {
            return reply.error(Errno::EOPNOTSUPP);
        }
        match self.0.discard(offset, len as usize) {
            Ok(()) => reply.ok(),
            Err(_) => reply.error(Errno::EIO),
        }
    }

    // The defaults of the next three would log a warning.
    fn ioctl(
        &self,
        _: &Request,
        _: INodeNo,
        _: FileHandle,
        _: IoctlFlags,
        _: u32,
        _: &[u8],
        _: u32,
        reply: ReplyIoctl,
    ) {
        reply.error(Errno::ENOTTY);
    }

    fn getxattr(&self, _: &Request, _: INodeNo, _: &OsStr, _: u32, reply: ReplyXattr) {
        reply.error(Errno::ENOSYS);
    }

    fn flush(&self, _: &Request, _: INodeNo, _: FileHandle, _: LockOwner, reply: ReplyEmpty) {
        reply.ok();
    }

    /// A write is in the pool before it is answered, so there is nothing to wait for.
    fn fsync(&self, _: &Request, _: INodeNo, _: FileHandle, _: bool, reply: ReplyEmpty) {
        match self.0.failure() {
            None => reply.ok(),
            Some(_) => reply.error(Errno::EIO),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn either_timeout_of_the_kernel_is_refused() {
        let settings = tempfile::tempdir().unwrap();
        expect_no_timeout(settings.path()).unwrap();
        for name in ["default_request_timeout", "max_request_timeout"] {
            std::fs::write(settings.path().join(name), "30\n").unwrap();
            let refusal = expect_no_timeout(settings.path()).unwrap_err().to_string();
            assert!(refusal.contains(&format!("fs.fuse.{name}=0")), "{refusal}");
            std::fs::write(settings.path().join(name), "0\n").unwrap();
            expect_no_timeout(settings.path()).unwrap();
        }
    }
}
