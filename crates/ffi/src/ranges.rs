//! Scatter and gather, and memory that is registered for it.

use std::ffi::c_void;
use std::time::Duration;

use keelring::{Page, ReadRange, WriteRange};

use crate::handle::{Handle, PinGuard};
use crate::status::{Result, Status, call};
use crate::{Client, args};

/// Bytes of one page, and the local memory that they are read into or written from. One list may
/// name a page many times. The buffers of a read must not overlap.
#[repr(C)]
#[derive(Clone, Copy, Debug)]
pub struct Range {
    /// The page.
    pub page: Handle,
    /// Where the bytes start in the page.
    pub offset: u32,
    /// The local memory. A write only reads it.
    pub buffer: *mut c_void,
    /// How many bytes move.
    pub len: usize,
}

/// A checked list of ranges, whose pages are pinned.
pub(crate) struct Ranges<'a> {
    list: &'a [Range],
    pages: &'a [Page],
}

impl<'a> Ranges<'a> {
    /// # Safety
    ///
    /// `first` follows the header's rules for pointers. The guard outlives the list, though it may
    /// move, and the buffers are valid for as long as what is made of the list is used.
    pub unsafe fn pin(
        client: &keelring::Client,
        first: *const Range,
        count: usize,
    ) -> Result<(Ranges<'a>, PinGuard)> {
        // SAFETY: the caller's promise. The guard's pages are on the heap, and do not move with it.
        unsafe {
            let list = args::array(first, count, "ranges")?.as_ref();
            let handles: Vec<_> = list.iter().map(|range| range.page).collect();
            let mut guard = PinGuard::new(Some(client), &handles)?;
            Ok((Ranges { list, pages: &*std::ptr::from_ref(guard.pages()) }, guard))
        }
    }

    pub fn for_reading(&self) -> Result<Vec<ReadRange<'a>>> {
        // SAFETY: the promise of `pin`'s caller.
        self.map(|page, offset, mut bytes| ReadRange::new(page, offset, unsafe { bytes.as_mut() }))
    }

    pub fn for_writing(&self) -> Result<Vec<WriteRange<'a>>> {
        // SAFETY: the promise of `pin`'s caller.
        self.map(|page, offset, bytes| WriteRange::new(page, offset, unsafe { bytes.as_ref() }))
    }

    fn map<T>(
        &self,
        make: impl Fn(&'a Page, usize, std::ptr::NonNull<[u8]>) -> T,
    ) -> Result<Vec<T>> {
        let convert = |(range, page): (&Range, _)| {
            let bytes = args::array(range.buffer.cast(), range.len, "buffer")?;
            Ok(make(page, range.offset as usize, bytes))
        };
        self.list.iter().zip(self.pages).map(convert).collect()
    }
}

/// Reads any byte ranges of any pages, from all their servers at once. At the deadline it fails
/// with KEELRING_BUSY, or with KEELRING_UNREACHABLE if a server has not answered lately. After a
/// failure the buffers may hold anything, but the library no longer touches them.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_read_ranges(
    client: *const Client,
    deadline_us: u64,
    ranges: *const Range,
    count: usize,
) -> Status {
    // SAFETY: the header's rules for pointers.
    call(|| unsafe {
        let client = Client::open(client)?;
        let (ranges, _guard) = Ranges::pin(client, ranges, count)?;
        Ok(client.read_ranges(&mut ranges.for_reading()?, Duration::from_micros(deadline_us))?)
    })
}

/// Writes any byte ranges of any pages, on all their servers at once. If it fails as
/// keelring_read_ranges() can, any part of the write may have happened. No part of it can land on
/// top of a later write, or after its page has been returned.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_write_ranges(
    client: *const Client,
    deadline_us: u64,
    ranges: *const Range,
    count: usize,
) -> Status {
    // SAFETY: the header's rules for pointers.
    call(|| unsafe {
        let client = Client::open(client)?;
        let (ranges, _guard) = Ranges::pin(client, ranges, count)?;
        Ok(client.write_ranges(&ranges.for_writing()?, Duration::from_micros(deadline_us))?)
    })
}

/// Memory that has been registered for transfers.
pub struct BufferRegistration {
    _registration: keelring::RegisteredMemory,
}

/// Registers memory for the transfers of all clients. Over RDMA, any part of it is then read and
/// written with no copy. Other memory works too, at the cost of one copy. Registering is slow, so
/// register a few large buffers and keep them. The memory must be writable, and must not overlap
/// memory that is registered already.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_register_buffer(
    buffer: *mut c_void,
    len: usize,
    registration: *mut *mut BufferRegistration,
) -> Status {
    // SAFETY: the header's rules for pointers, and for this call.
    call(|| unsafe {
        let out = args::not_null(registration, "registration")?;
        let made = keelring::RegisteredMemory::new(args::array(buffer.cast(), len, "buffer")?)?;
        out.write(Box::into_raw(Box::new(BufferRegistration { _registration: made })));
        Ok(())
    })
}

/// Ends a registration and frees it. Call this when no transfer uses the memory any more, and
/// before the memory is freed.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_unregister_buffer(
    registration: *mut BufferRegistration,
) -> Status {
    call(|| {
        // SAFETY: the header's rules for pointers.
        drop(unsafe { Box::from_raw(args::not_null(registration, "registration")?.as_ptr()) });
        Ok(())
    })
}
