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

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use super::sync::AtomicU64;
use crate::planted;

const HOME: u64 = 0;
const ARMED: u64 = 1;
const OUT: u64 = 2;
const CLAIMING: u64 = 3;
const CANCELLED: u64 = 4;
const WON: u64 = 5;
const BACK: u64 = 6;
const STATE: u64 = 7;

/// The background thread has looked while the worker was out, and must be woken again.
const WATCHED: u64 = 8;

/// Above those bits, the word counts the pages that workers have ever kept.
const KEPT_SHIFT: u32 = 4;

#[derive(Default)]
pub struct ErrandCell {
    word: AtomicU64,
    /// The ticket of the slot that the worker claims.
    ticket: AtomicU64,
}

/// What a driver finds when it wants its kit.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Recalled {
    /// The driver has the kit, and no worker has any page from it.
    Home,
    /// The driver has the kit, and must adopt its claim.
    Won,
    /// A worker has the kit, and will get no page. If it has just been stopped on its way to a claim, which
    /// it may still post, this is the ticket.
    Away(Option<u64>),
}

fn with(word: u64, state: u64) -> u64 {
    word & !STATE | state
}

/// The calls of the background thread.
impl ErrandCell {
    /// Lends the kit, which the driver has, to whoever enters first.
    pub fn arm(&self) {
        // Pairs with `enter`. No worker changes a word that says HOME.
        self.word.store(with(self.word.load(Relaxed) & !WATCHED, ARMED), Release);
    }

    /// Takes the kit back, or else makes sure that its worker gets no page.
    pub fn recall(&self) -> Recalled {
        let recall = |word: u64| match word & STATE {
            HOME | CANCELLED => None,
            OUT | CLAIMING => Some(with(word, CANCELLED)),
            _ => Some(with(word, HOME)),
        };
        // Pairs with `publish`, `confirm` and `leave`.
        let (Ok(before) | Err(before)) = self.word.fetch_update(Acquire, Relaxed, recall);
        match before & STATE {
            WON => Recalled::Won,
            CLAIMING => Recalled::Away(Some(self.ticket.load(Relaxed))),
            OUT | CANCELLED => Recalled::Away(None),
            _ => Recalled::Home,
        }
    }

    /// Whether a worker has brought the kit back. If one is out, it will wake this thread when it has.
    #[inline]
    pub fn watch(&self) -> bool {
        let watch = |word: u64| matches!(word & STATE, OUT | CLAIMING).then_some(word | WATCHED);
        let (Ok(before) | Err(before)) = self.word.fetch_update(Relaxed, Relaxed, watch);
        matches!(before & STATE, WON | BACK)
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

    /// Gives the kit back with a claim that has won, and keeps so many of its pages, unless the driver has
    /// cancelled the errand. Says whether the background thread must be woken again.
    pub fn confirm(&self, kept: usize) -> Option<bool> {
        let confirm = |word: u64| {
            (word & STATE == CLAIMING || planted!("cancelled-errand-keeps-its-pages"))
                .then_some(with(word, WON) + ((kept as u64) << KEPT_SHIFT))
        };
        self.word.fetch_update(Release, Relaxed, confirm).ok().map(|word| word & WATCHED != 0)
    }

    /// Gives the kit back without pages. The caller then wakes the background thread.
    pub fn leave(&self) {
        _ = self.word.fetch_update(Release, Relaxed, |word| Some(with(word, BACK)));
    }
}
