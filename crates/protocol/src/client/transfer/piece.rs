//! The bytes of a job that lie in one of the client's own pages.

use std::ops::Range;

use keelring_verbs::channel::Extent;

use crate::client::cache::{Cache, Cells, Handle, Platform};
use crate::layout::PAGE_SIZE;
use crate::planted;

/// Bytes of a page that the client holds, and the local memory for them.
#[derive(Clone, Copy, Debug)]
pub struct Piece {
    pub(super) page: Handle,
    pub(super) extent: Extent,
}

impl Piece {
    /// The `len` bytes at `offset`, unless they overrun the page.
    #[inline]
    pub fn new(page: Handle, offset: usize, local: *mut u8, len: usize) -> Option<Piece> {
        let end = offset.checked_add(len).filter(|&end| end <= PAGE_SIZE)?;
        Some(Piece { page, extent: extent(page, offset..end, local) })
    }

    /// What must be written before the first `len` bytes of these pages are sealed. Each piece has no
    /// bytes of its own, and lies where its page's share of the parcel ends.
    pub fn before_seal<P: Platform + ?Sized>(
        cache: &Cache<P>,
        pages: impl Iterator<Item = Handle>,
        len: u64,
    ) -> impl Iterator<Item = Piece> {
        pages.zip((0..len).step_by(PAGE_SIZE)).filter_map(move |(page, at)| {
            let end = (len - at).min(PAGE_SIZE as u64) as usize;
            let is_short = cache.cells(page.server()).written(page) < end;
            let piece = Piece { page, extent: extent(page, end..end, std::ptr::null_mut()) };
            (is_short && !planted!("seal-keeps-old-bytes")).then_some(piece)
        })
    }

    /// The page.
    #[inline]
    pub fn page(&self) -> Handle {
        self.page
    }

    /// The piece as a job's extent.
    #[inline]
    pub fn extent(&self) -> Extent {
        self.extent
    }

    /// Whether a write of this piece alone would pad its page.
    pub fn leaves_gap(&self, cells: &Cells) -> bool {
        cells.written(self.page) < self.bytes().start
    }

    #[inline]
    pub(super) fn bytes(&self) -> Range<usize> {
        let start = (self.extent.address - address(self.page)) as usize;
        start..start + self.extent.len
    }
}

#[inline]
pub(super) fn extent(page: Handle, bytes: Range<usize>, local: *mut u8) -> Extent {
    Extent { address: address(page) + bytes.start as u64, local, len: bytes.len() }
}

#[inline]
fn address(page: Handle) -> u64 {
    u64::from(page.index()) * PAGE_SIZE as u64
}
