//! One word of a table, which records up to 16 grabs.

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use super::sync::AtomicU64;

/// The grabs that one word records. Each of them has a *slot* in the word.
pub(crate) const SLOTS: u32 = 16;

/// Generations run from 1 to this number, and then begin again.
pub(super) const GENERATION_MAX: u32 = (1 << 30) - 1;

/// The word is in the free list.
const LISTED: u64 = 1 << 63;

/// Some slot of the word has more than one pin. `pins.rs` has the counts.
const SHARED: u64 = 1 << 62;

/// Bits 63 and 62 are the flags above, and bits 61..32 are the generation. In a listed word, the
/// low half is the number of the next listed word. In any other, it has two bits for each slot.
///
/// A word is used again, under a new generation, only when all its slots are vacant. All zeros is
/// a vacant word.
#[derive(Default)]
#[repr(transparent)]
pub(crate) struct Word(AtomicU64);

/// The state of a slot. The discriminant has the slot's two bits, as they lie for slot 0.
///
/// A transfer pins a slot and a return vacates it. Each refuses the other at once, so nobody waits
/// for a thread that has stalled.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum State {
    Vacant = 0,
    Held = 1,
    /// A return of several pages has taken the slot, and may yet restore it.
    Seized = 1 << 16,
    Pinned = 1 << 16 | 1,
}

/// Why slots could not be changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Refusal {
    Gone,
    InUse,
}

/// Some slots of one word, in one generation.
#[derive(Clone, Copy)]
pub(crate) struct Slots<'a> {
    pub word: &'a Word,
    /// The generation is below 2^31, so it never matches a word that is on the free list.
    pub generation: u32,
    /// A bit for each slot that is meant.
    pub mask: u16,
}

/// Asks for a cache line in order to change it. If another core changed the line last, a load and
/// then a CAS would fetch it twice: first to share it, and then to own it.
#[inline(always)]
fn prefetch_for_write<T>(_place: &T) {
    // SAFETY: a prefetch changes nothing. An x86-64 that lacks this one treats it as a no-op.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        std::arch::asm!("prefetchw [{}]", in(reg) _place, options(nostack, preserves_flags));
    }
}

impl Word {
    #[inline]
    pub fn is_vacant(&self) -> bool {
        self.0.load(Relaxed) & (LISTED | u64::from(u32::MAX)) == 0
    }

    /// Makes a vacant word a member of the free list, in a generation that it has not had before.
    pub fn list(&self, generation: u32, next: u32) {
        self.0.store(LISTED | u64::from(generation) << 32 | u64::from(next), Relaxed);
    }

    /// The generation and the next word of a listed word. For any other word they mean nothing.
    #[inline]
    pub fn link(&self) -> (u32, u32) {
        let word = self.0.load(Relaxed);
        ((word >> 32) as u32 & GENERATION_MAX, word as u32)
    }

    /// Marks every slot as held, in a word that the caller has taken from the free list. This is
    /// done ahead of the grabs, since no handle can name a slot until a grab has made its serial number.
    #[inline]
    pub fn hold_all(&self, generation: u32) {
        self.0.store(u64::from(generation) << 32 | ((1 << SLOTS) - 1), Relaxed);
    }

    #[inline]
    pub fn prefetch_for_write(&self) {
        prefetch_for_write(self);
    }

    /// Vacates one slot, if it is held in this generation. This is [`Slots::claim`] in the fewest
    /// instructions, and it may fail for no reason but a race.
    #[inline(always)]
    pub fn try_vacate(&self, generation: u32, slot: u32) -> bool {
        let word = self.0.load(Relaxed);
        // Pairs with `release`: a transfer is over before its page is returned.
        (word >> 32) as u32 == generation
            && word as u32 >> slot & State::Pinned as u32 == State::Held as u32
            && self.0.compare_exchange(word, word ^ 1 << slot, Acquire, Relaxed).is_ok()
    }

    /// Vacates every slot, whatever its state. A listed word stays as it is.
    pub fn clear(&self) {
        let clear = |word: u64| (word & LISTED == 0 && word as u32 != 0).then_some(0);
        _ = self.0.fetch_update(Relaxed, Relaxed, clear);
    }
}

impl Slots<'_> {
    /// Whether none of the slots is vacant.
    #[inline]
    pub fn are_occupied(self) -> bool {
        self.are_occupied_in(self.word.0.load(Relaxed))
    }

    /// Whether a return of several pages has the slots at this moment.
    pub fn are_seized(self) -> bool {
        self.are(State::Seized, self.word.0.load(Relaxed))
    }

    /// Moves held slots to another state, all of them or none.
    #[inline]
    pub fn claim(self, to: State) -> Result<(), Refusal> {
        let claim = |word| self.are(State::Held, word).then(|| self.set(word, to));
        // Pairs with `release`: a transfer is over before its page is returned.
        self.outcome(self.word.0.fetch_update(Acquire, Relaxed, claim))
    }

    /// Vacates or restores slots that the caller has seized.
    #[inline]
    pub fn settle(self, to: State) {
        let settle = |word| self.are(State::Seized, word).then(|| self.set(word, to));
        // This is refused only if the lease has ended and the word was cleared.
        _ = self.word.0.fetch_update(Relaxed, Relaxed, settle);
    }

    /// Ends the one pin of a slot. It is refused if the word is shared.
    pub fn unpin(self) -> Result<(), Refusal> {
        self.release(|word| (word & SHARED == 0).then(|| self.set(word, State::Held)))
    }

    /// Marks the word as shared, provided that the slot is still pinned.
    pub fn share(self) -> Result<(), Refusal> {
        let share = |word| self.are(State::Pinned, word).then_some(word | SHARED);
        self.outcome(self.word.0.fetch_update(Relaxed, Relaxed, share))
    }

    /// Ends one pin of a slot in a word that may be shared, and leaves the slot in state `to`.
    pub fn unpin_shared(self, to: State, stays_shared: bool) {
        let flag = if stays_shared { SHARED } else { 0 };
        _ = self.release(|word| Some(self.set(word, to) & !SHARED | flag));
    }

    fn release(self, next: impl Fn(u64) -> Option<u64>) -> Result<(), Refusal> {
        let release = |word| next(word).filter(|_| self.are(State::Pinned, word));
        self.outcome(self.word.0.fetch_update(Release, Relaxed, release))
    }

    #[inline]
    fn outcome(self, update: Result<u64, u64>) -> Result<(), Refusal> {
        match update {
            Ok(_) => Ok(()),
            Err(word) if self.are_occupied_in(word) => Err(Refusal::InUse),
            Err(_) => Err(Refusal::Gone),
        }
    }

    /// Whether `word` has this generation, and has all the slots in one state.
    #[inline]
    fn are(self, state: State, word: u64) -> bool {
        let examined = (u64::MAX << 32 ^ SHARED) | self.bits(State::Pinned);
        word & examined == u64::from(self.generation) << 32 | self.bits(state)
    }

    #[inline]
    fn are_occupied_in(self, word: u64) -> bool {
        let occupied = (word | word >> 16) as u16;
        (word & !SHARED) >> 32 == u64::from(self.generation) && occupied & self.mask == self.mask
    }

    #[inline]
    fn bits(self, state: State) -> u64 {
        u64::from(self.mask) * state as u64
    }

    #[inline]
    fn set(self, word: u64, state: State) -> u64 {
        word & !self.bits(State::Pinned) | self.bits(state)
    }
}
