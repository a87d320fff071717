//! The word by which a driver lends its kit to one worker, and takes it back without waiting.
//!
//! ```text
//!          arm           enter         publish              confirm
//!   HOME -------> ARMED -------> OUT ----------> CLAIMING ----------> WON ---+
//!    ^ ^            |             |                 |                        |
//!    | +-- recall --+             +----- recall ----+--> CANCELLED           |
//!    |                            |                 |        |               |
//!    |                            +------ leave ----+--------+--> BACK       |
//!    +------------------------------- recall ----------------------+---------+
//! ```
//!
//! The worker has the kit from `enter` until `confirm` or `leave`, and the driver has it in HOME. Only that
//! worker ends CANCELLED, so no second worker enters while the first may still take a step.
//!
//! A recall and a confirmation change the same word. So either the driver adopts the claim, or the worker gets no page.
//! While the word says WON, any worker may `take` more of the batch, by changing that word too.

use std::ops::Range;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use super::sync::{AtomicU64, AtomicUsize};
use crate::planted;

const HOME: u64 = 0;
const ARMED: u64 = 1;
const OUT: u64 = 2;
const CLAIMING: u64 = 3;
const CANCELLED: u64 = 4;
const WON: u64 = 5;
const BACK: u64 = 6;
const STATE: u64 = 7;

/// The most pages that workers get of one errand's batch.
pub const ERRAND_BATCH_MAX: usize = 1024;

/// Above the state, the word counts the pages that workers have of this batch, and then of all batches.
const USED_SHIFT: u32 = 3;
const KEPT_SHIFT: u32 = USED_SHIFT + ERRAND_BATCH_MAX.ilog2() + 1;

#[derive(Default)]
pub struct ErrandCell {
    word: AtomicU64,
    /// The ticket of the slot that the worker claims.
    ticket: AtomicU64,
    /// How many pages of the confirmed batch workers may have.
    len: AtomicUsize,
}

/// What a driver finds when it wants its kit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Recalled {
    /// The driver has the kit, and no worker has any page from it.
    Home,
    /// The driver has the kit, and must adopt its claim. Workers have so many of the batch's first pages.
    Won(usize),
    /// A worker has the kit, and will get no page. If it has just been stopped on its way to a claim, which
    /// it may still post, this is the ticket.
    Away(Option<u64>),
}

fn with(word: u64, state: u64) -> u64 {
    word & !STATE | state
}

fn used(word: u64) -> usize {
    (word >> USED_SHIFT) as usize % (2 * ERRAND_BATCH_MAX)
}

fn using(word: u64, pages: usize) -> u64 {
    word + pages as u64 * (1 << USED_SHIFT | 1 << KEPT_SHIFT)
}

/// The calls of the background thread.
impl ErrandCell {
    /// Lends the kit, which the driver has, to whoever enters first.
    pub fn arm(&self) {
        // Pairs with `enter`. No worker changes a word that says HOME.
        self.word.store(self.kept() << KEPT_SHIFT | ARMED, Release);
    }

    /// Takes the kit back, or else makes sure that its worker gets no page.
    pub fn recall(&self) -> Recalled {
        let recall = |word: u64| match word & STATE {
            HOME | CANCELLED => None,
            OUT | CLAIMING => Some(with(word, CANCELLED)),
            _ => Some(with(word, HOME)),
        };
        // Pairs with `publish`, `confirm`, `take` and `leave`.
        let (Ok(before) | Err(before)) = self.word.fetch_update(Acquire, Relaxed, recall);
        match before & STATE {
            WON => Recalled::Won(used(before)),
            CLAIMING => Recalled::Away(Some(self.ticket.load(Relaxed))),
            OUT | CANCELLED => Recalled::Away(None),
            _ => Recalled::Home,
        }
    }

    /// Whether a worker has brought the kit back.
    #[inline]
    pub fn is_back(&self) -> bool {
        matches!(self.word.load(Relaxed) & STATE, WON | BACK)
    }
}

/// The calls of the workers.
impl ErrandCell {
    /// The pages that workers have ever kept of their errands.
    #[inline]
    pub fn kept(&self) -> u64 {
        self.word.load(Relaxed) >> KEPT_SHIFT
    }

    /// Whether the kit is on offer.
    #[inline]
    pub fn is_armed(&self) -> bool {
        self.word.load(Relaxed) & STATE == ARMED
    }

    /// Borrows the kit, if it is on offer. The caller must then get as far as `leave`, or a `confirm` that wins.
    pub fn enter(&self) -> bool {
        let enter = |word: u64| (word & STATE == ARMED).then_some(with(word, OUT));
        self.word.fetch_update(Acquire, Relaxed, enter).is_ok()
    }

    /// Names the slot that the caller is about to claim, and says whether it may.
    pub fn publish(&self, ticket: u64) -> bool {
        self.ticket.store(ticket, Relaxed);
        let publish = |word: u64| (word & STATE == OUT).then_some(with(word, CLAIMING));
        self.word.fetch_update(Release, Relaxed, publish).is_ok()
    }

    /// Gives the kit back with a claim that has won `len` pages, and keeps the first of those. Says no if the driver
    /// has cancelled the errand.
    pub fn confirm(&self, kept: usize, len: usize) -> bool {
        self.len.store(len, Relaxed);
        let confirm = |word: u64| {
            (word & STATE == CLAIMING || planted!("cancelled-errand-keeps-its-pages"))
                .then_some(using(with(word, WON), kept))
        };
        self.word.fetch_update(Release, Relaxed, confirm).is_ok()
    }

    /// The place of the middle page in the last batch that was confirmed.
    pub fn middle(&self) -> usize {
        self.len.load(Relaxed) / 2
    }

    /// About how many pages of a confirmed batch are left to take.
    #[inline]
    pub fn left(&self) -> usize {
        self.left_in(self.word.load(Relaxed))
    }

    #[inline]
    fn left_in(&self, word: u64) -> usize {
        let is_open = word & STATE == WON || planted!("adopted-batch-is-taken-from");
        if is_open { self.len.load(Relaxed).saturating_sub(used(word)) } else { 0 }
    }

    /// Takes up to `most` of those, which `copy` has read by their places in the batch. The count of kept pages only
    /// rises, so the copy of a caller that has stalled is thrown away.
    pub fn take<T>(
        &self,
        most: usize,
        mut copy: impl FnMut(Range<usize>) -> Option<T>,
    ) -> Option<T> {
        let mut copied = None;
        let take = |word: u64| {
            let count = Some(self.left_in(word).min(most)).filter(|&count| count > 0)?;
            copied = Some(copy(used(word)..used(word) + count)?);
            Some(using(word, count))
        };
        self.word.fetch_update(Release, Acquire, take).ok().and(copied)
    }

    /// Gives the kit back without pages. The caller then wakes the background thread.
    pub fn leave(&self) {
        _ = self.word.fetch_update(Release, Relaxed, |word| Some(with(word, BACK)));
    }
}
