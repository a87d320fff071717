//! Reads and writes: of one page, of whole pages, of ranges, and through a queue.

use std::marker::PhantomData;
use std::ops::Range;
use std::ptr;
use std::time::Duration;

use keelring::{PAGE_SIZE, Result};

use super::sys::*;
use super::{Client, Page, answer, handles, micros};

#[repr(transparent)]
pub struct ReadRange<'a>(keelring_range, PhantomData<&'a mut [u8]>);

#[repr(transparent)]
pub struct WriteRange<'a>(keelring_range, PhantomData<&'a [u8]>);

/// A submitted transfer that has completed, with the pages and the buffer that it was given.
pub struct Transfer(Result<()>, Vec<Page>, Vec<u8>);

fn range(page: &Page, offset: usize, buffer: *mut u8, len: usize) -> keelring_range {
    keelring_range { page: page.0, offset: offset as u32, buffer: buffer.cast(), len }
}

impl<'a> ReadRange<'a> {
    pub fn new(page: &'a Page, offset: usize, into: &'a mut [u8]) -> Self {
        ReadRange(range(page, offset, into.as_mut_ptr(), into.len()), PhantomData)
    }
}

impl<'a> WriteRange<'a> {
    pub fn new(page: &'a Page, offset: usize, from: &'a [u8]) -> Self {
        WriteRange(range(page, offset, from.as_ptr().cast_mut(), from.len()), PhantomData)
    }
}

impl Page {
    pub fn read(&self, offset: usize, into: &mut [u8]) -> Result<()> {
        let status = unsafe { keelring_read(self.0, offset, into.as_mut_ptr().cast(), into.len()) };
        answer(status, &[self.0])
    }

    pub fn write(&mut self, offset: usize, from: &[u8]) -> Result<()> {
        let status = unsafe { keelring_write(self.0, offset, from.as_ptr().cast(), from.len()) };
        answer(status, &[self.0])
    }
}

impl Client {
    pub fn read_pages(&self, pages: &[Page], into: &mut [u8]) -> Result<()> {
        assert_eq!(into.len(), pages.len() * PAGE_SIZE);
        let (pages, into) = (handles(pages), into.as_mut_ptr().cast());
        answer(unsafe { keelring_read_pages(self.0, pages.as_ptr(), pages.len(), into) }, pages)
    }

    pub fn write_pages(&self, pages: &mut [Page], from: &[u8]) -> Result<()> {
        assert_eq!(from.len(), pages.len() * PAGE_SIZE);
        let (pages, from) = (handles(pages), from.as_ptr().cast());
        answer(unsafe { keelring_write_pages(self.0, pages.as_ptr(), pages.len(), from) }, pages)
    }

    pub fn read_ranges(&self, ranges: &mut [ReadRange], deadline: Duration) -> Result<()> {
        let (first, count) = (ranges.as_ptr().cast(), ranges.len());
        let status = unsafe { keelring_read_ranges(self.0, micros(deadline), first, count) };
        answer(status, &ranges.iter().map(|range| range.0.page).collect::<Vec<_>>())
    }

    pub fn write_ranges(&self, ranges: &[WriteRange], deadline: Duration) -> Result<()> {
        let (first, count) = (ranges.as_ptr().cast(), ranges.len());
        let status = unsafe { keelring_write_ranges(self.0, micros(deadline), first, count) };
        answer(status, &ranges.iter().map(|range| range.0.page).collect::<Vec<_>>())
    }

    pub fn submit_read(&self, pages: Vec<Page>, all: All, to: Vec<u8>, time: Duration) -> Transfer {
        through_a_queue(pages, all, to, |queue, ranges, count| unsafe {
            keelring_submit_read(self.0, queue, micros(time), ranges, count, ptr::null_mut())
        })
    }

    pub fn submit_write(
        &self,
        pages: Vec<Page>,
        all: All,
        of: Vec<u8>,
        time: Duration,
    ) -> Transfer {
        through_a_queue(pages, all, of, |queue, ranges, count| unsafe {
            keelring_submit_write(self.0, queue, micros(time), ranges, count, ptr::null_mut())
        })
    }
}

/// The checkers submit only transfers of every byte of their pages.
type All = [Range<usize>; 1];

fn through_a_queue(
    pages: Vec<Page>,
    all: All,
    mut bytes: Vec<u8>,
    submit: impl FnOnce(*const keelring_queue, *const keelring_range, usize) -> keelring_status,
) -> Transfer {
    assert!(all[0] == (0..bytes.len()) && bytes.len() == pages.len() * PAGE_SIZE);
    let parts = pages.iter().zip(bytes.chunks_mut(PAGE_SIZE));
    let ranges: Vec<_> =
        parts.map(|(page, to)| range(page, 0, to.as_mut_ptr(), to.len())).collect();
    let (mut queue, mut done, mut got) = (ptr::null_mut(), keelring_completion::default(), 0);
    assert_eq!(unsafe { keelring_queue_open(&mut queue) }, KEELRING_OK);
    done.status = submit(queue, ranges.as_ptr(), ranges.len());
    while done.status == KEELRING_OK && got == 0 {
        let status = unsafe { keelring_complete(queue, 1_000_000, &mut done, 1, &mut got) };
        assert_eq!(status, KEELRING_OK);
    }
    let result = answer(done.status, handles(&pages));
    assert_eq!(unsafe { keelring_queue_close(queue) }, KEELRING_OK);
    Transfer(result, pages, bytes)
}

impl Transfer {
    pub fn wait(self) -> (Result<()>, (Vec<Page>, Vec<u8>)) {
        (self.0, (self.1, self.2))
    }
}
