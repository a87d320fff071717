//! The callers' buffers that a grab can put its pages in.

use std::mem::MaybeUninit;

use keelring_protocol::HeldPage;
use keelring_protocol::LeaseId;
use keelring_protocol::client::cache::{Handle, Sink};

use crate::Page;

/// The end of a vector.
pub(crate) struct VecSink<'a>(pub &'a mut Vec<Page>);

impl Sink for VecSink<'_> {
    #[inline]
    fn append(&mut self, lease: LeaseId, pages: &[HeldPage]) {
        self.0.extend(pages.iter().map(|&page| Page(Handle::new(lease, page))));
    }

    fn remove_last(&mut self) -> Handle {
        self.0.pop().expect("a grab removes only what it appended").into_handle()
    }
}

/// A slice, of which the first `len` places have been filled.
pub(crate) struct SliceSink<'a> {
    places: &'a mut [MaybeUninit<Page>],
    len: usize,
}

impl<'a> SliceSink<'a> {
    #[inline]
    pub fn new(places: &'a mut [MaybeUninit<Page>]) -> Self {
        SliceSink { places, len: 0 }
    }
}

impl Sink for SliceSink<'_> {
    #[inline]
    fn append(&mut self, lease: LeaseId, pages: &[HeldPage]) {
        for (place, &page) in self.places[self.len..][..pages.len()].iter_mut().zip(pages) {
            place.write(Page(Handle::new(lease, page)));
        }
        self.len += pages.len();
    }

    fn remove_last(&mut self) -> Handle {
        self.len -= 1;
        // SAFETY: `append` filled this place, and it is not read again until it is filled again.
        unsafe { self.places[self.len].assume_init_read() }.into_handle()
    }
}
