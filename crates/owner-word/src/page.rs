//! An owner word for each page.
//!
//! Freeing takes a CAS. A WRITE or an FAA that landed after its sender was fenced would free the
//! next owner's page.

use crate::Table;
use crate::remote::{Remote, Search};

pub(crate) struct PageTable(pub Search);

impl Table for PageTable {
    fn len(pages: u32) -> u64 {
        8 * u64::from(pages)
    }

    async fn take(&self, remote: &Remote, want: usize) -> Vec<u32> {
        self.0.claim(remote, remote.pages, want).await
    }

    async fn give(&self, remote: &Remote, pages: Vec<u32>) -> usize {
        remote.swap(pages.into_iter().map(|page| (page, remote.seat)).collect(), 0).await.len()
    }

    async fn reclaim(remote: &Remote, is_dead: &dyn Fn(u64) -> bool) -> usize {
        remote.clear_dead(remote.pages, is_dead).await
    }
}
