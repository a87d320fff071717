//! What the load generator needs from a page allocator, so that it can drive a peer as well.

pub mod redis;

use std::time::Duration;
use std::vec::Drain;

use keelring::{Client, Error, Page, Result, Stats};
use keelring_check::PageId;

/// One process's connection to an allocator. The calls mean what [`Client`]'s do.
pub trait Allocator: Sync {
    /// A page that a worker holds.
    type Page: Send;

    /// Whether its pages exist, so that what workers see of them can be checked.
    const IS_REAL: bool = true;

    /// Which page it is.
    fn id(page: &Self::Page) -> PageId;
    /// The number of the lease under which it is held.
    fn lease(page: &Self::Page) -> u32;
    /// Whether that lease is not known to be lost.
    fn is_held(page: &Self::Page) -> bool;

    /// Grabs `count` pages or none, within the workload's deadline.
    fn grab(&self, count: usize, deadline: Duration, into: &mut Vec<Self::Page>) -> Result<()>;
    /// Grabs at least one page.
    fn grab_up_to(
        &self,
        count: usize,
        deadline: Duration,
        into: &mut Vec<Self::Page>,
    ) -> Result<usize>;
    /// Returns pages without waiting.
    fn return_deferred(&self, pages: Drain<'_, Self::Page>);
    /// Returns pages, and waits until others can grab them.
    fn return_confirmed(
        &self,
        pages: impl Iterator<Item = Self::Page>,
        deadline: Duration,
    ) -> Result<()>;
    /// Waits until all deferred returns are confirmed.
    fn flush(&self, deadline: Duration) -> Result<()>;
    /// A lost lease that the calling thread's last call learned of, and that its result did not name.
    fn next_loss(&self) -> Option<Error> {
        None
    }

    /// Writes the beginning of a page.
    fn write(&self, page: &mut Self::Page, from: &[u8]) -> Result<()>;
    /// Reads the beginning of a page.
    fn read(&self, page: &Self::Page, into: &mut [u8]) -> Result<()>;
    /// Writes whole pages.
    fn write_pages(&self, pages: &mut [Self::Page], from: &[u8]) -> Result<()>;
    /// Reads whole pages.
    fn read_pages(&self, pages: &[Self::Page], into: &mut [u8]) -> Result<()>;

    /// What it has done so far.
    fn counters(&self) -> Counters;
    /// Gives everything back.
    fn close(self) -> Result<()>;
}

/// The figures that only the allocator can know. No promise is checked by them.
#[derive(Clone, Copy, Debug, Default)]
pub struct Counters {
    /// Workers' pages that have reached the servers again.
    pub returned: u64,
    /// Workers' pages that went to their own client's reserve instead.
    pub reused: u64,
    /// Remote atomics.
    pub atomics: u64,
    /// Round trips for the allocator's own work.
    pub round_trips: u64,
    /// Grabs that found the reserve empty.
    pub cold_grabs: u64,
    /// Pages in the reserve now.
    pub reserved: u64,
}

impl From<Stats> for Counters {
    fn from(
        Stats { returned, reused, atomics, round_trips, cold_grabs, reserved, .. }: Stats,
    ) -> Self {
        Self { returned, reused, atomics, round_trips, cold_grabs, reserved }
    }
}

impl Allocator for Client {
    type Page = Page;

    #[inline]
    fn id(page: &Page) -> PageId {
        PageId { server: page.server() as u32, index: page.index() }
    }

    #[inline]
    fn lease(page: &Page) -> u32 {
        page.lease().to_raw()
    }

    fn is_held(page: &Page) -> bool {
        page.is_held()
    }

    #[inline]
    fn grab(&self, count: usize, deadline: Duration, into: &mut Vec<Page>) -> Result<()> {
        match count {
            1 => self.grab_within(deadline).map(|page| into.push(page)),
            _ => self.grab_exact(count, deadline, into),
        }
    }

    fn grab_up_to(&self, count: usize, deadline: Duration, into: &mut Vec<Page>) -> Result<usize> {
        self.grab_up_to(count, deadline, into)
    }

    fn return_deferred(&self, pages: Drain<'_, Page>) {
        pages.for_each(drop);
    }

    fn return_confirmed(
        &self,
        pages: impl Iterator<Item = Page>,
        deadline: Duration,
    ) -> Result<()> {
        self.return_confirmed(pages, deadline)
    }

    fn flush(&self, deadline: Duration) -> Result<()> {
        self.flush(deadline)
    }

    fn write(&self, page: &mut Page, from: &[u8]) -> Result<()> {
        page.write(0, from)
    }

    fn read(&self, page: &Page, into: &mut [u8]) -> Result<()> {
        page.read(0, into)
    }

    fn write_pages(&self, pages: &mut [Page], from: &[u8]) -> Result<()> {
        self.write_pages(pages, from)
    }

    fn read_pages(&self, pages: &[Page], into: &mut [u8]) -> Result<()> {
        self.read_pages(pages, into)
    }

    fn counters(&self) -> Counters {
        self.stats().into()
    }

    fn close(self) -> Result<()> {
        self.close()
    }
}
