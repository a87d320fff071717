//! Which pages of a sparse region have memory behind them.
//!
//! A page fault that the file system cannot serve raises SIGBUS, which would kill the node. So the
//! node asks the kernel for each page before it first touches that page, and gets an ordinary error
//! if the file system is full. The request also maps the page, and so takes the place of the fault.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::atomic::Ordering::{Acquire, Release};
use std::sync::{PoisonError, RwLock};

use memmap2::{Advice, MmapOptions, MmapRaw};
use rustix::fs::{FallocateFlags, SeekFrom, fallocate, fstatvfs, seek};
use rustix::io::Errno;

use crate::region::huge_pages::hugetlb_page_len;
use crate::region::identity::words;

/// The most space that is put by for a session's writes. A format gives all metadata its memory, so
/// a little is enough.
const BALLAST_MAX: u64 = 64 << 10;

/// The file system under a region is full.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the region's file system is full")]
pub struct NoSpace;

/// What a range of the region holds, as the kind of connection that writes it shows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RangeUse {
    /// The allocator's state, which a session writes.
    Metadata,
    /// The contents of pages, which a channel writes.
    Pages,
}

pub(crate) struct Space {
    /// The region's file, which stays locked for as long as it is open.
    file: File,
    page_shift: u32,
    /// A bit for each page of the file, set when the page is known to have memory.
    allocated: MmapRaw,
    /// An unnamed file that holds some of the file system's space for metadata. Writes of
    /// pages hold the lock for reading, so that they cannot take what is freed for metadata.
    ballast: RwLock<Option<File>>,
}

impl Space {
    /// For a file of `len` bytes at `path`.
    pub(crate) fn new(file: File, path: &Path, len: usize) -> io::Result<Self> {
        let page_len = rustix::param::page_size();
        let bitmap_len = 8 * len.div_ceil(page_len).div_ceil(64);
        let allocated = MmapOptions::new().len(bitmap_len).no_reserve_swap().map_anon()?.into();
        let available = available(&file)?;
        let ballast_len = (len as u64 / 64).min(BALLAST_MAX).min(available / 2);
        // A node that finds its file system full must start all the same.
        // A hugetlbfs has reserved all of the region already.
        let directory = path.parent().filter(|_| hugetlb_page_len(&file).is_none());
        let ballast = directory.and_then(|directory| tempfile::tempfile_in(directory).ok());
        let ballast =
            ballast.filter(|file| fallocate(file, FallocateFlags::empty(), 0, ballast_len).is_ok());
        Ok(Self { file, page_shift: page_len.ilog2(), allocated, ballast: RwLock::new(ballast) })
    }

    pub(crate) fn file(&self) -> &File {
        &self.file
    }

    pub(crate) fn page_len(&self) -> usize {
        1 << self.page_shift
    }

    /// The bytes that the file has, and those that its file system can still provide.
    pub(crate) fn usage(&self) -> io::Result<(u64, u64)> {
        // Space that is passing from the ballast to metadata is not available.
        let _shared = self.ballast.read().unwrap_or_else(PoisonError::into_inner);
        Ok((self.file.metadata()?.blocks() * 512, available(&self.file)?))
    }

    /// Whether the file system vouches that these bytes of the file were never written.
    pub(crate) fn is_hole(&self, start: u64, len: usize) -> bool {
        let end = start + len as u64;
        match seek(&self.file, SeekFrom::Data(start)) {
            Ok(data) => data >= end,
            Err(Errno::NXIO) => self.file.metadata().is_ok_and(|file| file.len() >= end),
            Err(_) => false,
        }
    }

    /// Makes sure that touching these bytes of the file's mapping raises no signal.
    pub(crate) fn allocate(
        &self,
        map: &MmapRaw,
        bytes: Range<usize>,
        contents: RangeUse,
    ) -> Result<(), NoSpace> {
        let pages = bytes.start >> self.page_shift..bytes.end.div_ceil(self.page_len());
        let bitmap = words(&self.allocated);
        let is_allocated = |page: usize| bitmap[page / 64].load(Acquire) >> (page % 64) & 1 == 1;
        if bytes.is_empty() || pages.clone().all(is_allocated) {
            return Ok(());
        }
        self.provide(map, pages.start << self.page_shift..bytes.end, contents)?;
        pages.for_each(|page| _ = bitmap[page / 64].fetch_or(1 << (page % 64), Release));
        Ok(())
    }

    /// Frees the space that was put by for metadata.
    pub(crate) fn drop_ballast(&self) {
        self.ballast.write().unwrap_or_else(PoisonError::into_inner).take();
    }

    /// Provides memory for the whole file, with a thread for each core. Gives how many bytes the
    /// file system lacks for that, in which case nothing is done.
    pub(crate) fn allocate_all(&self, map: &MmapRaw) -> io::Result<u64> {
        self.drop_ballast();
        let (allocated, available) = self.usage()?;
        let missing = (map.len() as u64).saturating_sub(allocated.saturating_add(available));
        // A hugetlbfs counts the pages that it has reserved for this file as neither.
        if missing > 0 && hugetlb_page_len(&self.file).is_none() {
            return Ok(missing);
        }
        let threads = std::thread::available_parallelism().map_or(1, usize::from);
        let share = map.len().div_ceil(threads).next_multiple_of(64 << 20);
        std::thread::scope(|scope| {
            let start_thread = |start: usize| {
                let bytes = start..map.len().min(start + share);
                std::thread::Builder::new().spawn_scoped(scope, move || self.populate(map, &bytes))
            };
            let threads: Vec<_> = (0..map.len()).step_by(share).map(start_thread).collect();
            (threads.into_iter())
                .try_for_each(|thread| thread?.join().expect("populating does not panic"))
        })?;
        words(&self.allocated).iter().for_each(|bits| bits.store(u64::MAX, Release));
        Ok(0)
    }

    #[cold]
    fn provide(
        &self,
        map: &MmapRaw,
        bytes: Range<usize>,
        contents: RangeUse,
    ) -> Result<(), NoSpace> {
        let shared = self.ballast.read().unwrap_or_else(PoisonError::into_inner);
        if self.populate(map, &bytes).is_ok() {
            return Ok(());
        }
        drop(shared);
        if contents == RangeUse::Metadata
            && let Some(ballast) = &*self.ballast.write().unwrap_or_else(PoisonError::into_inner)
        {
            // Part of the range may have memory already. We free a page at a time, because the
            // contents of pages would take whatever we freed in excess.
            while let Ok(left @ 1..) = ballast.metadata().map(|metadata| metadata.len()) {
                ballast
                    .set_len(left.saturating_sub(self.page_len() as u64))
                    .map_err(|_| NoSpace)?;
                if self.populate(map, &bytes).is_ok() {
                    return Ok(());
                }
            }
        }
        log::warn!("the region's file system is full, so pages cannot be written; enlarge it");
        Err(NoSpace)
    }

    fn populate(&self, map: &MmapRaw, bytes: &Range<usize>) -> io::Result<()> {
        match map.advise_range(Advice::PopulateWrite, bytes.start, bytes.len()) {
            // Linux has had that advice since 5.14.
            Err(error) if error.kind() == io::ErrorKind::InvalidInput => {
                let (start, len) = (bytes.start as u64, bytes.len() as u64);
                Ok(fallocate(&self.file, FallocateFlags::KEEP_SIZE, start, len)?)
            }
            outcome => outcome,
        }
    }
}

fn available(file: &File) -> io::Result<u64> {
    let system = fstatvfs(file)?;
    // A tmpfs without a size limit reports no blocks at all.
    Ok(if system.f_blocks == 0 { u64::MAX } else { system.f_bavail * system.f_frsize })
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use super::*;

    #[test]
    fn a_hole_is_what_was_never_written() {
        let memory = rustix::fs::memfd_create("region", rustix::fs::MemfdFlags::CLOEXEC);
        let file = File::from(memory.unwrap());
        file.set_len(12 << 20).unwrap();
        file.write_all_at(b"rows", 4 << 20).unwrap();
        let space = Space::new(file, Path::new("/"), 12 << 20).unwrap();
        assert_eq!(
            [0, 4, 8, 12].map(|mib| space.is_hole(mib << 20, 4)),
            [true, false, true, false]
        );
    }
}
