//! One word of a table, which records one grab.

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use super::sync::AtomicU32;

const STATE: u32 = 3;

/// The page has more than one pin. `pins.rs` has the count.
const SHARED: u32 = 4;

const GENERATION_SHIFT: u32 = 3;

/// Bits 31..3 are the generation, bit 2 is the flag above, and bits 1..0 are the state. All zeros is a
/// vacant word.
#[derive(Default)]
#[repr(transparent)]
pub(crate) struct Word(AtomicU32);

/// The state of a grab.
///
/// A transfer pins a page and a return vacates its word. Each refuses the other at once, so nobody
/// waits for a thread that has stalled.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum State {
    Vacant = 0,
    Held = 1,
    /// A return of several pages has taken the page, and may yet restore it.
    Seized = 2,
    Pinned = 3,
}

/// Why a slot could not be changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Refusal {
    Gone,
    InUse,
}

/// A word in one generation.
#[derive(Clone, Copy)]
pub(crate) struct Slot<'a> {
    pub word: &'a Word,
    pub generation: u32,
}

impl Word {
    /// Begins a generation, as held. This is done ahead of the grab, since no handle can name that generation
    /// until a grab has made its serial number. Only one thread may call this. It gives as much of
    /// the generation as a word has room for.
    #[inline]
    pub fn renew(&self, generation: u32) -> u32 {
        let next = generation << GENERATION_SHIFT | State::Held as u32;
        match self.0.load(Relaxed) {
            word if word & STATE == State::Vacant as u32 => self.0.store(next, Relaxed),
            // A call of a lease that has ended may still be changing the word.
            _ => _ = self.0.fetch_update(Relaxed, Relaxed, |_| Some(next)),
        }
        next >> GENERATION_SHIFT
    }

    /// The generation, if the word is held.
    #[inline(always)]
    pub fn held(&self) -> Option<u32> {
        let word = self.0.load(Relaxed);
        (word & STATE == State::Held as u32).then_some(word >> GENERATION_SHIFT)
    }

    /// Asks for the word's cache line in order to change it. If another core changed the line last, a
    /// load and then a CAS would fetch it twice: first to share it, and then to own it.
    #[inline(always)]
    pub fn prefetch_for_write(&self) {
        // SAFETY: a prefetch changes nothing. An x86-64 that lacks this one treats it as a no-op.
        #[cfg(target_arch = "x86_64")]
        unsafe {
            std::arch::asm!("prefetchw [{}]", in(reg) self, options(nostack, preserves_flags));
        }
    }
}

impl Slot<'_> {
    /// Whether the page has not been returned.
    #[inline]
    pub fn is_occupied(self) -> bool {
        self.is_occupied_in(self.word.0.load(Relaxed))
    }

    /// Whether a return of several pages has the slot at this moment.
    pub fn is_seized(self) -> bool {
        self.is(State::Seized, self.word.0.load(Relaxed))
    }

    /// Vacates the slot, if it is held. This is [`claim`](Self::claim) in the fewest instructions, and
    /// it may fail for no reason but a race.
    #[inline(always)]
    pub fn try_vacate(self) -> bool {
        let word = self.word.0.load(Relaxed);
        // Pairs with `release`: a transfer is over before its page is returned.
        self.is(State::Held, word)
            && self.word.0.compare_exchange(word, word & !STATE, Acquire, Relaxed).is_ok()
    }

    /// Moves a held slot to another state.
    #[inline]
    pub fn claim(self, to: State) -> Result<(), Refusal> {
        let claim = |word| self.is(State::Held, word).then(|| set(word, to));
        // Pairs with `release`: a transfer is over before its page is returned.
        self.outcome(self.word.0.fetch_update(Acquire, Relaxed, claim))
    }

    /// Vacates or restores a slot that the caller has seized.
    #[inline]
    pub fn settle(self, to: State) {
        let settle = |word| self.is(State::Seized, word).then(|| set(word, to));
        // This is refused only if the lease has ended and the word is used again.
        _ = self.word.0.fetch_update(Relaxed, Relaxed, settle);
    }

    /// Ends the one pin of a slot. It is refused if the slot is shared.
    pub fn unpin(self) -> Result<(), Refusal> {
        self.release(|word| (word & SHARED == 0).then(|| set(word, State::Held)))
    }

    /// Marks the slot as shared, provided that it is still pinned.
    pub fn share(self) -> Result<(), Refusal> {
        let share = |word| self.is(State::Pinned, word).then_some(word | SHARED);
        self.outcome(self.word.0.fetch_update(Relaxed, Relaxed, share))
    }

    /// Notes that only one pin is left.
    pub fn unshare(self) {
        _ = self.release(|word| Some(word & !SHARED));
    }

    fn release(self, next: impl Fn(u32) -> Option<u32>) -> Result<(), Refusal> {
        let release = |word| next(word).filter(|_| self.is(State::Pinned, word));
        self.outcome(self.word.0.fetch_update(Release, Relaxed, release))
    }

    #[inline]
    fn outcome(self, update: Result<u32, u32>) -> Result<(), Refusal> {
        match update {
            Ok(_) => Ok(()),
            Err(word) if self.is_occupied_in(word) => Err(Refusal::InUse),
            Err(_) => Err(Refusal::Gone),
        }
    }

    /// Whether `word` has this generation and this state.
    #[inline(always)]
    fn is(self, state: State, word: u32) -> bool {
        word >> GENERATION_SHIFT == self.generation && word & STATE == state as u32
    }

    #[inline]
    fn is_occupied_in(self, word: u32) -> bool {
        word >> GENERATION_SHIFT == self.generation && word & STATE != State::Vacant as u32
    }
}

#[inline]
fn set(word: u32, state: State) -> u32 {
    word & !STATE | state as u32
}
