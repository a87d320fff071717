//! What a region's file needs in order to lie on huge pages.
//!
//! A NIC translates every access through a table with one entry for each page, and caches only a
//! small part of that table. 256 GiB are 67 million pages of 4 KiB, but only 131,072 huge pages.
//! The driver uses one page size for a whole registration, so a single small page spoils them all.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use memmap2::{MmapMut, MmapOptions};
use rustix::fs::fstatfs;

/// The size of a transparent huge page.
pub(crate) const HUGE_PAGE_LEN: u64 = 2 << 20;

const HUGETLBFS_MAGIC: u32 = 0x9584_58f6;

/// The size of the file's pages, if the file is on a hugetlbfs.
pub(crate) fn hugetlb_page_len(file: &File) -> Option<u64> {
    let system = fstatfs(file).ok()?;
    (system.f_type as u32 == HUGETLBFS_MAGIC).then_some(system.f_bsize as u64)
}

/// Makes a file at least `len` bytes long, and stores `start` at its beginning.
///
/// The length is set first, because a tmpfs gives a huge page only to a file that fills that page.
/// A hugetlbfs allows only whole pages, and can be written only through a mapping.
pub(crate) fn size_and_label(file: &File, len: u64, start: &[u8]) -> io::Result<()> {
    let Some(page_len) = hugetlb_page_len(file) else {
        file.set_len(len)?;
        return file.write_all_at(start, 0);
    };
    file.set_len(len.next_multiple_of(page_len))?;
    // SAFETY: the caller has locked the file. The mapping reserves the pages, or else it fails.
    let mut map = unsafe { MmapMut::map_mut(file) }.map_err(|error| {
        let pages = len.div_ceil(page_len);
        io::Error::other(format!("{error}, so raise vm.nr_hugepages by {pages} and one more"))
    })?;
    map[..start.len()].copy_from_slice(start);
    Ok(())
}

/// Writes within the length of a file that the caller has locked. On a hugetlbfs, only the pages of that range are reserved.
pub(crate) fn write_at(file: &File, bytes: &[u8], at: u64) -> io::Result<()> {
    let Some(page_len) = hugetlb_page_len(file) else { return file.write_all_at(bytes, at) };
    let skipped = (at % page_len) as usize;
    let len = (skipped + bytes.len()).next_multiple_of(page_len as usize);
    // SAFETY: the caller has locked the file. The mapping reserves the pages, or else it fails.
    let mut map = unsafe { MmapOptions::new().offset(at - at % page_len).len(len).map_mut(file) }?;
    map[skipped..][..bytes.len()].copy_from_slice(bytes);
    Ok(())
}

/// The size of the smallest page behind the mapping that begins at `start`.
#[cfg(any(feature = "ibverbs", test))]
pub(crate) fn page_len_at(start: usize, smaps: &str) -> Option<u64> {
    let heading = format!("{start:08x}-");
    let lines = smaps.lines().skip_while(|line| !line.starts_with(&heading));
    let lines: Vec<&str> = lines.take_while(|line| !line.starts_with("VmFlags")).collect();
    let bytes = |name: &str| {
        let line = lines.iter().find_map(|line| line.strip_prefix(name))?;
        Some(line.trim_end_matches("kB").trim().parse::<u64>().ok()? << 10)
    };
    let is_all_huge = bytes("ShmemPmdMapped:").is_some_and(|huge| Some(huge) == bytes("Size:"));
    if is_all_huge { Some(HUGE_PAGE_LEN) } else { bytes("KernelPageSize:") }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_small_page_makes_a_mapping_count_as_small() {
        let mapping = |start: usize, page_kib: u64, huge_kib: u64| {
            format!(
                "{start:08x}-ffffffff rw-s 00000000 00:01 7 /region\nSize: 8192 kB\n\
                 KernelPageSize: {page_kib} kB\nShmemPmdMapped: {huge_kib} kB\nVmFlags: rd wr\n"
            )
        };
        let smaps = [mapping(1, 4, 8192), mapping(2, 4, 6144), mapping(3, 1 << 20, 0)].concat();
        let found = [1, 2, 3, 4].map(|start| page_len_at(start, &smaps));
        assert_eq!(found, [Some(2 << 20), Some(4096), Some(1 << 30), None]);
    }
}
