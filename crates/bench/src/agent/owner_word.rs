//! The owner-word prototype under the same load and checks as the library.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use keelring::{Error, Result};
use keelring_check::PageId;
use keelring_owner_word::{Client, Page, meter};

use super::{Allocator, Counters};

fn no_contents() -> Result<()> {
    Err(Error::Invalid("the prototype has no page contents; set data.token_share = 0".into()))
}

impl Allocator for Arc<Client> {
    type Page = Page;

    fn id(page: &Page) -> PageId {
        PageId { server: page.server(), index: page.index() }
    }

    fn lease(page: &Page) -> u32 {
        page.server()
    }

    fn is_held(_: &Page) -> bool {
        true
    }

    fn grab(&self, count: usize, deadline: Duration, into: &mut Vec<Page>) -> Result<()> {
        Client::grab(self, count, count, deadline, into).map(drop)
    }

    fn grab_up_to(&self, count: usize, deadline: Duration, into: &mut Vec<Page>) -> Result<usize> {
        Client::grab(self, 1, count, deadline, into)
    }

    fn return_deferred(&self, pages: impl Iterator<Item = Page>) {
        self.send_back(pages);
    }

    fn return_confirmed(&self, pages: impl Iterator<Item = Page>, within: Duration) -> Result<()> {
        self.send_back(pages);
        self.flush(within)
    }

    fn flush(&self, deadline: Duration) -> Result<()> {
        Client::flush(self, deadline)
    }

    fn write(&self, _: &mut Page, _: &[u8]) -> Result<()> {
        no_contents()
    }

    fn read(&self, _: &Page, _: &mut [u8]) -> Result<()> {
        no_contents()
    }

    fn write_pages(&self, _: &mut [Page], _: &[u8]) -> Result<()> {
        no_contents()
    }

    fn read_pages(&self, _: &[Page], _: &mut [u8]) -> Result<()> {
        no_contents()
    }

    fn counters(&self) -> Counters {
        Counters {
            returned: self.returned.load(Relaxed),
            atomics: meter::ATOMICS.load(Relaxed),
            cold_grabs: self.cold_grabs.load(Relaxed),
            reserved: self.idle_pages() as u64,
        }
    }

    /// What is still held goes back as after a crash.
    fn close(self) -> Result<()> {
        Ok(())
    }
}
