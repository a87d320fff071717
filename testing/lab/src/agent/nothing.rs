//! An allocator that does nothing. Whatever it misses, the machine or the load generator caused.

use std::cell::Cell;
use std::time::Duration;
use std::vec::Drain;

use keelring::Result;
use keelring_check::PageId;

use super::{Allocator, Counters};
use crate::workload::PoolSpec;

/// Makes up ids that are scattered over the pool, so that the ownership table costs the generator
/// as many cache misses as with a real, aged pool. Two workers may well get the same id.
pub(super) struct Nothing {
    servers: u64,
    pages_per_server: u64,
}

impl Nothing {
    pub(super) fn new(pool: &PoolSpec) -> Self {
        Self { servers: pool.servers as u64, pages_per_server: pool.pages_per_server.into() }
    }
}

impl Allocator for Nothing {
    type Page = PageId;

    const IS_REAL: bool = false;

    fn id(page: &PageId) -> PageId {
        *page
    }

    fn lease(_: &PageId) -> u32 {
        0
    }

    fn is_held(_: &PageId) -> bool {
        true
    }

    #[inline]
    fn grab(&self, count: usize, _: Duration, into: &mut Vec<PageId>) -> Result<()> {
        thread_local!(static STATE: Cell<u64> = const { Cell::new(0) });
        // Each thread's vector is at another address, which gives each thread other ids.
        let mut rng = fastrand::Rng::with_seed(STATE.get() ^ into.as_ptr() as u64);
        let server = ((u64::from(rng.u32(..)) * self.servers) >> 32) as u32;
        let index = || ((u64::from(rng.u32(..)) * self.pages_per_server) >> 32) as u32;
        into.extend(
            std::iter::repeat_with(index).take(count).map(|index| PageId { server, index }),
        );
        STATE.set(rng.u64(..));
        Ok(())
    }

    fn grab_up_to(
        &self,
        count: usize,
        deadline: Duration,
        into: &mut Vec<PageId>,
    ) -> Result<usize> {
        self.grab(count, deadline, into).map(|()| count)
    }

    fn return_deferred(&self, _: Drain<'_, PageId>) {}

    fn return_confirmed(&self, _: impl Iterator<Item = PageId>, _: Duration) -> Result<()> {
        Ok(())
    }

    fn flush(&self, _: Duration) -> Result<()> {
        Ok(())
    }

    fn write(&self, _: &mut PageId, _: &[u8]) -> Result<()> {
        Ok(())
    }

    fn read(&self, _: &PageId, _: &mut [u8]) -> Result<()> {
        Ok(())
    }

    fn write_pages(&self, _: &mut [PageId], _: &[u8]) -> Result<()> {
        Ok(())
    }

    fn read_pages(&self, _: &[PageId], _: &mut [u8]) -> Result<()> {
        Ok(())
    }

    fn counters(&self) -> Counters {
        Counters::default()
    }

    fn close(self) -> Result<()> {
        Ok(())
    }
}
