//! An owner word for each 4,096 pages, held only while their free ones are handed out.
//!
//! Each page has a `taken` entry of two bytes (a seat and a toggle), and a `freed` entry of one (a
//! toggle). It is free while the toggles agree. Whoever holds the group's word rewrites all its
//! `taken` entries with one WRITE, and a page's holder frees it with a WRITE of one byte.
//!
//! This spends almost no atomics, but a late WRITE would wreck the table. It is correct only as
//! long as the keep-alive ends a session before its lease.

use keelring_verbs::{Batch, Bytes};

use crate::Table;
use crate::remote::{Remote, Search, overlapped};

const GROUP: u32 = 4096;

/// In a page's name, the toggle that frees it.
const TOGGLE_SHIFT: u32 = 31;

pub(crate) struct LatchedTable(pub Search);

fn latch(remote: &Remote, group: u32) -> u64 {
    remote.table + 8 * u64::from(group)
}

fn taken(remote: &Remote, page: u32) -> u64 {
    latch(remote, remote.pages / GROUP) + 2 * u64::from(page)
}

fn freed(remote: &Remote, page: u32) -> u64 {
    taken(remote, remote.pages) + u64::from(page)
}

fn read_entries(remote: &Remote, batch: &mut Batch, first: u32, count: u32) -> (Bytes, Bytes) {
    let taken = batch.read(taken(remote, first), 2 * count as usize);
    (taken, batch.read(freed(remote, first), count as usize))
}

/// Frees pages with one WRITE for each run of neighbours.
async fn free(remote: &Remote, mut pages: Vec<u32>) -> usize {
    let index = |page: &u32| page & !(1 << TOGGLE_SHIFT);
    pages.sort_unstable_by_key(index);
    let runs = pages.chunk_by(|a, b| index(a) + 1 == index(b));
    let runs: Vec<_> = runs.flat_map(|run| run.chunks(256)).collect();
    let write = |batch: &mut Batch, run: &&[u32]| {
        let mut toggles = [0; 256];
        toggles.iter_mut().zip(*run).for_each(|(byte, page)| *byte = (page >> TOGGLE_SHIFT) as u8);
        batch.write(freed(remote, index(&run[0])), &toggles[..run.len()]);
    };
    remote.post_each(&runs, write).await;
    pages.len()
}

impl Table for LatchedTable {
    fn len(pages: u32) -> u64 {
        8 * u64::from(pages / GROUP) + 3 * u64::from(pages)
    }

    async fn take(&self, remote: &Remote, want: usize) -> Vec<u32> {
        let (groups, mut look) = (self.0.next(want, remote.pages / GROUP, 64), Batch::new());
        let mut claim = |&group: &u32| {
            let latch = look.cas(latch(remote, group), 0, remote.seat);
            (group, latch, read_entries(remote, &mut look, group * GROUP, GROUP))
        };
        let claims: Vec<_> = groups.iter().map(&mut claim).collect();
        let replies = remote.post(look).await;

        let (mut pages, mut commit, mut used) = (Vec::new(), Batch::new(), 0);
        for (group, word, (old, toggles)) in claims {
            if replies.word(word) != 0 {
                continue;
            }
            let (had, mut entries) = (pages.len(), replies.bytes(old).to_vec());
            let pairs = entries.as_chunks_mut::<2>().0.iter_mut().zip(replies.bytes(toggles));
            if had < want {
                used += 1;
                for (page, (entry, &toggle)) in (group * GROUP..).zip(pairs) {
                    if entry[0] & 1 == toggle {
                        *entry = ((remote.seat as u16) << 1 | u16::from(toggle ^ 1)).to_le_bytes();
                        pages.push(page | u32::from(toggle ^ 1) << TOGGLE_SHIFT);
                    }
                }
            }
            if pages.len() > had {
                commit.write(taken(remote, group * GROUP), &entries);
            }
            commit.cas(latch(remote, group), remote.seat, 0);
        }
        remote.post(commit).await;
        self.0.learn(pages.len(), used.max(1));
        pages
    }

    async fn give(&self, remote: &Remote, pages: Vec<u32>) -> usize {
        free(remote, pages).await
    }

    async fn reclaim(remote: &Remote, is_dead: &dyn Fn(u64) -> bool) -> usize {
        const STEP: u32 = 1 << 16;
        // `taken` is read last: if it still names a dead seat, the page had not changed hands when
        // `freed` was read.
        let part = async |first: u32| {
            let mut batch = Batch::new();
            let toggles = batch.read(freed(remote, first), STEP as usize);
            let entries = batch.read(taken(remote, first), 2 * STEP as usize);
            let replies = remote.post(batch).await;
            let pairs = replies.bytes(entries).as_chunks().0.iter().zip(replies.bytes(toggles));
            let held = (first..).zip(pairs).filter_map(|(page, (entry, &toggle))| {
                let entry = u16::from_le_bytes(*entry);
                let is_held = is_dead((entry >> 1).into()) && entry & 1 != toggle.into();
                is_held.then_some(page | u32::from(entry & 1) << TOGGLE_SHIFT)
            });
            free(remote, held.collect()).await
        };
        remote.clear_dead(remote.pages / GROUP, is_dead).await;
        overlapped((0..remote.pages).step_by(STEP as usize).map(part)).await
    }
}
