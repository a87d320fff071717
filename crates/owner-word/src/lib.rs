//! The other side of a trade-off: no ring and no ledger. The server has a table that says who owns
//! what. Clients search it for free pages, and a warden searches it for a dead client's.
//!
//! This is for measuring. It has leases, recovery and the library's own reserve, but it does not
//! reconnect, reuse seats, or read and write pages, and it never tells Empty from Busy. The table
//! sits at the end of the region, where zeroes mean that everything is free.

mod client;
mod group;
mod latched;
mod lease;
pub mod meter;
mod page;
mod remote;
#[allow(dead_code)]
#[path = "../../keelring/src/handoff/reserve.rs"]
mod reserve;
mod sync {
    pub use std::sync::atomic::AtomicU64;
}

pub use client::{Client, Page};
pub use lease::watch;
use remote::Remote;
use serde::{Deserialize, Serialize};

/// What an owner word stands for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Scheme {
    /// One page. It is claimed by CAS and freed by CAS.
    Page,
    /// 64 pages, which stay with their owner until it has them all back.
    Group,
    /// The right to hand out the free ones among 4,096 pages. A page is freed by WRITE.
    Latched,
}

/// One scheme's verbs. A page is its index, with a spare bit on top for the scheme's own use.
trait Table {
    /// The bytes that the table takes.
    fn len(pages: u32) -> u64;
    /// Tries once for about `want` pages.
    async fn take(&self, remote: &Remote, want: usize) -> Vec<u32>;
    /// Frees pages, and says how many became free for other clients.
    async fn give(&self, remote: &Remote, pages: Vec<u32>) -> usize;
    /// Frees everything that the seats own for which `is_dead` holds, and says how many pages.
    async fn reclaim(remote: &Remote, is_dead: &dyn Fn(u64) -> bool) -> usize;
    /// Pages that are neither in use nor in the reserve, and that nobody else can have.
    fn stranded(&self) -> usize {
        0
    }
}
