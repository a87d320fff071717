//! The table in which the clients of one machine record who holds each page.

use std::collections::HashMap;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU32, AtomicU64};

use crate::{Lease, PageId};

/// The low half of an entry is the number of the page's last holder, or zero if it has had none.
/// This bit is set there while the page is held. Otherwise the high half is the tick of the return.
const HELD: u16 = 1 << 15;
/// Ticks wrap at this count.
const TICKS: u16 = 1 << 15;
/// The bit of an entry which says that the page may really be an earlier holder's.
const DOUBTED: u32 = 1 << 31;
/// The bit of a lease's word which says that its client has been told of its loss.
const LOST: u64 = 1 << 63;
const TICKS_PER_S: f64 = 32.0;

/// The table's short name for a [`Lease`]. Each server has names of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Holder {
    server: u16,
    entry: u16,
}

/// What the table said about a page before a claim.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Before {
    /// The page was returned this many ticks ago; see [`Owners::returned_at`].
    Free(u16),
    /// The same, but the page was returned under a lease that is now known to be lost.
    Forfeited(u16, Holder),
    /// The page had not been returned.
    Held(Holder),
    /// The pool has no such page.
    Foreign,
}

/// Four bytes a page, in memory that starts as zeroes and may be shared between processes.
///
/// A worker claims a page after its grab and releases it before its return, so two claims with no
/// release between them overlapped in time. Whether both holders were live is checked later.
#[derive(Clone, Copy)]
pub struct Owners<'a> {
    /// Each server's first word counts its other words, each of which is one holder's lease.
    leases: &'a [AtomicU64],
    entries: &'a [AtomicU32],
    pages_per_server: u32,
}

impl<'a> Owners<'a> {
    /// How many words [`Owners::new`] wants for the leases of each server.
    pub const LEASE_WORDS: usize = HELD as usize;
    /// The table's time of a return is late by less than this many seconds.
    pub const TICK_S: f64 = 1.0 / TICKS_PER_S;

    /// A view of a table with one entry for each page of each server.
    pub fn new(leases: &'a [AtomicU64], entries: &'a [AtomicU32], pages_per_server: u32) -> Self {
        assert_eq!(leases.len(), entries.len() / pages_per_server as usize * Self::LEASE_WORDS);
        Self { leases, entries, pages_per_server }
    }

    /// The table's coarse form of a time. It wraps after 17 minutes, which only shortens ages.
    pub fn tick(time: f64) -> u16 {
        (time * TICKS_PER_S).ceil() as i64 as u16 % TICKS
    }

    /// A time no earlier than the return of a page that a claim at `now` found `age` ticks old.
    pub fn returned_at(age: u16, now: f64) -> f64 {
        ((now * TICKS_PER_S).ceil() - f64::from(age)) / TICKS_PER_S
    }

    /// Names a lease, or returns `None` if the names have run out.
    pub fn enrol(&self, lease: Lease) -> Option<Holder> {
        let leases = self.leases.chunks(Self::LEASE_WORDS).nth(lease.server as usize)?;
        let number = leases[0].fetch_add(1, Relaxed) + 1;
        let word = u64::from(lease.client) << 32 | u64::from(lease.id);
        leases.get(number as usize)?.store(word, Release);
        Some(Holder { server: lease.server as u16, entry: HELD | number as u16 })
    }

    /// The lease that a holder stands for.
    pub fn lease(&self, holder: Holder) -> Lease {
        let word = self.lease_word(holder).load(Acquire) & !LOST;
        Lease { client: (word >> 32) as u32, server: holder.server.into(), id: word as u32 }
    }

    /// Records that a holder has been told of the loss of its lease.
    pub fn mark_lost(&self, holder: Holder) {
        self.lease_word(holder).fetch_or(LOST, Relaxed);
    }

    /// Where a page's entry lies, to be prefetched. Atomics wait for each other, so a run of claims
    /// otherwise takes its cache misses one at a time.
    #[inline]
    pub fn address(&self, page: PageId) -> usize {
        self.entry(page).map_or(0, |entry| entry.as_ptr().addr())
    }

    /// Records that `holder` has been given `page`.
    #[inline]
    pub fn claim(&self, page: PageId, holder: Holder, tick: u16) -> Before {
        let Some(entry) = self.entry(page) else { return Before::Foreign };
        let old = entry.swap(holder.entry.into(), AcqRel);
        let last = Holder { entry: old as u16 | HELD, ..holder };
        if old as u16 & HELD != 0 {
            return Before::Held(last);
        }
        if old & DOUBTED != 0 {
            return Before::Free(0);
        }
        // A tick from just after the claimer read its clock is not 17 minutes old.
        let age = tick.wrapping_sub((old >> 16) as u16) % TICKS;
        let age = if age < TICKS - TICKS / 8 { age } else { 0 };
        // A page that has had no holder leads to the server's count of leases, which is never lost.
        match self.lease_word(last).load(Relaxed) & LOST {
            0 => Before::Free(age),
            _ => Before::Forfeited(age, last),
        }
    }

    /// Records that `holder` was frozen between its grab and its claim, perhaps past its lease. The
    /// claim may then have replaced the true holder's, so its release does not prove the page free.
    pub fn doubt(&self, page: PageId, holder: Holder) {
        let ours = u32::from(holder.entry);
        _ = self.entry(page).map(|it| it.compare_exchange(ours, ours | DOUBTED, AcqRel, Relaxed));
    }

    /// Records that `holder` is about to return `page`, unless another has claimed it since.
    #[inline]
    pub fn release(&self, page: PageId, holder: Holder, tick: u16) {
        if let Some(entry) = self.entry(page) {
            let free = u32::from(tick) << 16 | u32::from(holder.entry & !HELD);
            let ours_or_free = |old: u32| match old as u16 {
                low if low == holder.entry => Some(free | old & DOUBTED),
                low => (low & HELD == 0).then_some(free),
            };
            let _ = entry.fetch_update(AcqRel, Relaxed, ours_or_free);
        }
    }

    /// The index of each held page of one server, with its lease.
    pub fn held_on(self, server: u16) -> impl Iterator<Item = (u32, Lease)> {
        let entries = self.entries.chunks(self.pages_per_server as usize).nth(server.into());
        let entries =
            (0..).zip(entries.unwrap_or_default().iter().map(|it| it.load(Relaxed) as u16));
        let held = entries.filter(|(_, entry)| entry & HELD != 0);
        held.map(move |(index, entry)| (index, self.lease(Holder { server, entry })))
    }

    /// How many pages each lease holds.
    pub fn held_by_lease(&self) -> HashMap<Lease, u64> {
        let mut held_by_lease = HashMap::new();
        for (server, entries) in (0..).zip(self.entries.chunks(self.pages_per_server as usize)) {
            let mut counts = vec![0_u64; 1 << 16];
            for entry in entries {
                counts[usize::from(entry.load(Relaxed) as u16)] += 1;
            }
            let held = (0..=u16::MAX).zip(counts).filter(|&(at, count)| at >= HELD && count > 0);
            held_by_lease
                .extend(held.map(|(entry, count)| (self.lease(Holder { server, entry }), count)));
        }
        held_by_lease
    }

    #[inline]
    fn lease_word(&self, Holder { server, entry }: Holder) -> &AtomicU64 {
        &self.leases[usize::from(server) * Self::LEASE_WORDS + usize::from(entry & !HELD)]
    }

    #[inline]
    fn entry(&self, page: PageId) -> Option<&AtomicU32> {
        let at = page.server as usize * self.pages_per_server as usize + page.index as usize;
        self.entries.get(at).filter(|_| page.index < self.pages_per_server)
    }
}
