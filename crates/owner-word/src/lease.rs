//! Leases, with the library's periods, and the warden that ends them.

use std::time::{Duration, Instant};

use futures_util::future::{join, join_all};
use keelring::Pool;
use keelring_verbs::Batch;

use crate::group::GroupTable;
use crate::latched::LatchedTable;
use crate::page::PageTable;
use crate::remote::{Remote, SEATS, words_of};
use crate::{Scheme, Table};

const RENEWAL: Duration = Duration::from_millis(150);
pub(crate) const REACH: Duration = Duration::from_millis(500);
const LEASE: Duration = Duration::from_secs(4);
const WATCH: Duration = Duration::from_millis(300);

/// A root is a count of renewals, or this.
const FENCED: u64 = u64::MAX;

/// Takes a seat.
pub(crate) async fn sit(remote: &mut Remote) {
    let mut batch = Batch::new();
    let count = batch.faa(remote.roots, 1);
    remote.seat = remote.post(batch).await.word(count) + 1;
    assert!(remote.seat < SEATS);
}

/// Renews for ever, and tells when each renewal was posted.
pub(crate) async fn renew(remote: &Remote, renewed: impl Fn(Instant)) {
    for beat in 0.. {
        let (mut batch, posted) = (Batch::new(), Instant::now());
        let challenge = remote.session.challenge();
        let root = batch.cas(remote.roots + 8 * remote.seat, beat, beat + 1);
        assert_eq!(remote.post(batch).await.word(root), beat, "the lease was lost");
        remote.session.echo(challenge);
        renewed(posted);
        tokio::time::sleep_until((posted + RENEWAL).into()).await;
    }
}

pub(crate) fn block_on(work: impl Future<Output = ()> + 'static) {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    let tasks = tokio::task::LocalSet::new();
    tasks.block_on(&runtime.expect("an event loop"), tasks.spawn_local(work)).expect("no panic");
}

/// Reclaims dead clients' pages for as long as the process runs.
pub fn watch(pool: Pool, pages: u32, scheme: Scheme) {
    block_on(async move {
        let watch = async |server| match scheme {
            Scheme::Page => watch_one::<PageTable>(&pool, server, pages).await,
            Scheme::Group => watch_one::<GroupTable>(&pool, server, pages).await,
            Scheme::Latched => watch_one::<LatchedTable>(&pool, server, pages).await,
        };
        join_all((0..pool.servers.len()).map(watch)).await;
    });
}

async fn watch_one<T: Table>(pool: &Pool, server: usize, pages: u32) {
    let mut remote = Remote::open(pool, server, pages, T::len(pages)).await;
    sit(&mut remote).await;
    let mut seen = vec![(0, Instant::now()); SEATS as usize];
    let watching = async {
        loop {
            tokio::time::sleep(WATCH).await;
            let dead = fence_the_silent(&remote, &mut seen).await;
            if dead.contains(&true) {
                let began = Instant::now();
                let freed = T::reclaim(&remote, &|seat| dead[seat as usize]).await;
                eprintln!("server {server}: {freed} pages reclaimed in {:.2?}", began.elapsed());
            }
        }
    };
    join(renew(&remote, drop), watching).await;
}

/// Says for each seat whether it has just been fenced.
async fn fence_the_silent(remote: &Remote, seen: &mut [(u64, Instant)]) -> Vec<bool> {
    let mut batch = Batch::new();
    let count = batch.read_word(remote.roots);
    let (count, mut batch) = (remote.post(batch).await.word(count), Batch::new());
    batch.read(remote.roots + 8, 8 * count as usize);
    let (roots, mut dead) = (remote.post(batch).await.0, vec![false; SEATS as usize]);
    for (seat, root) in (1..).zip(words_of(&roots)) {
        if root != seen[seat].0 || root == 0 {
            seen[seat] = (root, Instant::now());
        } else if root != FENCED && seen[seat].1.elapsed() > LEASE {
            let mut batch = Batch::new();
            let old = batch.cas(remote.roots + 8 * seat as u64, root, FENCED);
            dead[seat] = remote.post(batch).await.word(old) == root;
        }
    }
    dead
}
