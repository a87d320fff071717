//! The elements of a scatter or gather list.

use std::fmt;
use std::time::Duration;

use keelring_verbs::channel::Direction;

use super::plan::TransferPlan;
use crate::{Page, Result};

/// Bytes of one page, and the buffer that they are read into.
pub struct ReadRange<'a> {
    page: &'a Page,
    offset: usize,
    into: &'a mut [u8],
}

impl<'a> ReadRange<'a> {
    /// As many bytes as fill `into`, from `offset` of the page on.
    pub fn new(page: &'a Page, offset: usize, into: &'a mut [u8]) -> ReadRange<'a> {
        ReadRange { page, offset, into }
    }

    pub(crate) fn plan(ranges: &mut [ReadRange<'_>], deadline: Duration) -> Result<TransferPlan> {
        let mut plan = TransferPlan::new(Direction::Read, deadline);
        for ReadRange { page, offset, into } in ranges {
            plan.add(page, *offset, into.as_mut_ptr(), into.len())?;
        }
        Ok(plan)
    }
}

/// Bytes of one page, and the buffer that they are written from.
///
/// It borrows its page without `mut`, so that one list can name several ranges of a page. Where
/// two writes in flight overlap, each byte ends up with the value from either.
#[derive(Clone, Copy)]
pub struct WriteRange<'a> {
    page: &'a Page,
    offset: usize,
    from: &'a [u8],
}

impl<'a> WriteRange<'a> {
    /// As many bytes as `from` has, from `offset` of the page on.
    pub fn new(page: &'a Page, offset: usize, from: &'a [u8]) -> WriteRange<'a> {
        WriteRange { page, offset, from }
    }

    pub(crate) fn plan(ranges: &[WriteRange<'_>], deadline: Duration) -> Result<TransferPlan> {
        let mut plan = TransferPlan::new(Direction::Write, deadline);
        for WriteRange { page, offset, from } in ranges {
            plan.add(page, *offset, from.as_ptr().cast_mut(), from.len())?;
        }
        Ok(plan)
    }
}

impl fmt::Debug for ReadRange<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "ReadRange({:?}, {} bytes at {})", self.page, self.into.len(), self.offset)
    }
}

impl fmt::Debug for WriteRange<'_> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "WriteRange({:?}, {} bytes at {})", self.page, self.from.len(), self.offset)
    }
}
