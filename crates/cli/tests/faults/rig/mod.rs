//! What the scenarios share.

mod books;
mod judged;
mod puppet;
mod tap;

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use keelring::{Client, Error, Options, PAGE_SIZE, Page, Policy, Pool, admin};
use keelring_bench::Cluster;
use keelring_bench::workload::PoolSpec;
use keelring_check::{PageId, terms};

pub use books::Books;
pub use judged::{judge, last_recovery, struck};
pub use puppet::{Order, Puppet, Refusal, Trap};
pub use tap::{Moment, tap};

use crate::commands::{self, PATIENCE};

/// The pages of a scripted scenario's server, and of one of its slots.
pub const PAGES: usize = 1024;
pub const BATCH: usize = 64;

/// How long after a crash the pages must be back.
pub const RECOVERY: Duration = Duration::from_secs((terms::LEASE + terms::RECLAIM) as u64);

/// One short lane, so that everybody has to pass whatever is stuck in it.
pub fn spec(servers: usize) -> PoolSpec {
    let (pages_per_server, batch) = (PAGES as u32, Some(BATCH as u32));
    PoolSpec { pages_per_server, batch, lanes: Some(1), ..commands::spec(servers) }
}

/// With the plain policy a client moves pages only when it is told to.
fn plain() -> Options {
    Options { policy: Policy::PLAIN, ..Options::default() }
}

/// A client in the test's own process.
pub fn bystander(pool: &Pool) -> Client {
    Client::connect(pool, plain()).unwrap()
}

/// Repeats a call for as long as it is busy.
#[track_caller]
pub fn patiently<T>(mut call: impl FnMut() -> keelring::Result<T>) -> keelring::Result<T> {
    commands::eventually(|| Some(call()).filter(|outcome| !matches!(outcome, Err(Error::Busy(_)))))
}

/// Grabs `count` pages as they become free.
#[track_caller]
pub fn gather(client: &Client, count: usize) -> Vec<Page> {
    let (mut pages, began) = (Vec::new(), Instant::now());
    while pages.len() < count {
        match client.grab_up_to(count - pages.len(), Duration::from_millis(20), &mut pages) {
            Ok(_) => {}
            Err(Error::Empty | Error::Busy(_)) => std::thread::sleep(Duration::from_millis(2)),
            Err(error) => panic!("{error}"),
        }
        assert!(began.elapsed() < PATIENCE, "only {} of {count} pages turned up", pages.len());
    }
    pages
}

/// Their ids, which must all differ.
#[track_caller]
pub fn ids(pages: &[Page]) -> BTreeSet<PageId> {
    let id = |page: &Page| PageId { server: page.server() as u32, index: page.index() };
    let ids: BTreeSet<_> = pages.iter().map(id).collect();
    assert_eq!(ids.len(), pages.len(), "a page was given twice");
    ids
}

/// The authors of pages' contents.
pub const PUPPET: u8 = 1;
pub const BYSTANDER: u8 = 2;

/// Contents that differ for each page and each author.
fn contents(pages: &[Page], author: u8) -> Vec<u8> {
    let word =
        |page: &Page| [author, page.server() as u8, page.index() as u8, (page.index() >> 8) as u8];
    pages.iter().flat_map(|page| word(page).repeat(PAGE_SIZE / 4)).collect()
}

pub fn write(client: &Client, pages: &mut [Page], author: u8) -> keelring::Result<()> {
    let contents = contents(pages, author);
    client.write_pages(pages, &contents)
}

/// How many of the pages do not have what this author wrote.
pub fn altered(client: &Client, pages: &[Page], author: u8) -> keelring::Result<usize> {
    let (written, mut found) = (contents(pages, author), vec![0; pages.len() * PAGE_SIZE]);
    client.read_pages(pages, &mut found)?;
    Ok(written.chunks(PAGE_SIZE).zip(found.chunks(PAGE_SIZE)).filter(|(a, b)| a != b).count())
}

/// Every page of every server is in exactly one place.
#[track_caller]
pub fn assert_sound(cluster: &Cluster) {
    for server in 0..cluster.pool().servers.len() {
        let audit = || admin::audit(cluster.pool(), server).ok().filter(|audit| audit.quiet);
        let audit = commands::eventually(audit);
        assert!(audit.is_sound(), "server {server}: {audit:?}");
    }
}

pub fn sleep_until(moment: Instant) {
    std::thread::sleep(moment.saturating_duration_since(Instant::now()));
}
