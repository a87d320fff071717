//! The record of one grab.

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use super::sync::AtomicU64;

/// A page that C holds. All zeros is a vacant entry.
///
/// Reads and writes *pin* an entry, and a return *seizes* it. Each refuses the other at once, so
/// nobody waits for a thread that has stalled.
#[derive(Default)]
pub(crate) struct Entry {
    /// The serial number in the high half. In the low half `SEIZED`, or `HELD` plus the pins.
    state: AtomicU64,
    page: AtomicU64,
}

const SEIZED: u32 = 0;
const HELD: u32 = 1;

/// Why an entry could not be pinned or seized.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Refusal {
    Gone,
    InUse,
}

fn state(serial: u32, users: u32) -> u64 {
    u64::from(serial) << 32 | u64::from(users)
}

fn serial_of(state: u64) -> u32 {
    (state >> 32) as u32
}

impl Entry {
    #[inline]
    pub fn is_vacant(&self) -> bool {
        // Pairs with `vacate`: its last page has been read before we fill in another.
        self.state.load(Acquire) == 0
    }

    /// Fills a vacant entry, with a serial number that is not zero and that it has not had before.
    #[inline]
    pub fn fill(&self, serial: u32, page: u64) {
        self.page.store(page, Relaxed);
        // Pairs with the load in `contents`, which then sees this page or a later one.
        self.state.store(state(serial, HELD), Release);
    }

    /// Its serial number and page. They belong together if that number can then still be claimed.
    #[inline]
    pub fn contents(&self) -> Option<(u32, u64)> {
        let serial = serial_of(self.state.load(Acquire));
        (serial != 0).then(|| (serial, self.page.load(Relaxed)))
    }

    pub fn pin(&self, serial: u32) -> Result<(), Refusal> {
        self.claim(serial, |users| users.checked_add(1).filter(|_| users != SEIZED))
    }

    pub fn unpin(&self) {
        // Pairs with `claim`: a transfer is over before its page is returned.
        self.state.fetch_sub(1, Release);
    }

    #[inline]
    pub fn seize(&self, serial: u32) -> Result<(), Refusal> {
        self.claim(serial, |users| (users == HELD).then_some(SEIZED))
    }

    /// Undoes `seize`.
    pub fn restore(&self, serial: u32) {
        self.state.store(state(serial, HELD), Release);
    }

    /// Empties a seized entry.
    #[inline]
    pub fn vacate(&self) {
        self.state.store(0, Release);
    }

    #[inline]
    fn claim(&self, serial: u32, change: impl Fn(u32) -> Option<u32>) -> Result<(), Refusal> {
        let ours = |now: u64| serial_of(now) == serial;
        let next = |now| change(now as u32).filter(|_| ours(now)).map(|users| state(serial, users));
        match self.state.fetch_update(Acquire, Relaxed, next) {
            Ok(_) => Ok(()),
            Err(now) => Err(if ours(now) { Refusal::InUse } else { Refusal::Gone }),
        }
    }
}
