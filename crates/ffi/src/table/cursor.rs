//! Where grabs take their slots from.

use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU32, AtomicU64};

use super::word::SLOTS;

/// Threads are spread over this many cursors, so that they seldom contend for one.
const STRIPES: usize = 8;

/// Consecutive slots of one word, which a grab has for itself.
#[derive(Clone, Copy)]
pub(crate) struct Run {
    /// The first slot's number in its table: its word's number times `SLOTS`, plus its position.
    pub entry: u32,
    pub generation: u32,
    pub len: u32,
}

/// The rest of a word. Bits 63..34 are its generation, 33..32 are unused, and 31..0 are the next
/// slot's entry number. No slot is left if that is the first of a word.
#[derive(Default)]
#[repr(align(64))]
pub(super) struct Cursor(AtomicU64);

/// What a cursor was when it was found used up.
pub(super) struct UsedUp(u64);

#[derive(Default)]
pub(super) struct Cursors([Cursor; STRIPES]);

impl Cursors {
    /// The calling thread's cursor, which is found without a thread-local variable.
    #[inline(always)]
    pub fn own(&self) -> &Cursor {
        &self.0[keelring::parts::thread_hint() % STRIPES]
    }

    /// Uses up every cursor. Each gets a new value, so that a `replace` that is under way fails.
    pub fn reset(&self) {
        // No word has generation zero, so these values are the reset's own.
        static NEXT: AtomicU32 = AtomicU32::new(SLOTS);
        let used_up = NEXT.fetch_add(SLOTS, Relaxed).into();
        for Cursor(cursor) in &self.0 {
            // Pairs with `take`: whoever sees this also sees the words that were cleared before.
            cursor.store(used_up, Release);
        }
    }
}

impl Cursor {
    /// Takes from one to `most` slots.
    #[inline]
    pub fn take(&self, most: u32) -> Result<Run, UsedUp> {
        let len = |cursor: u64| most.min((cursor as u32).wrapping_neg() % SLOTS);
        let advance = |cursor| (len(cursor) > 0).then(|| cursor + u64::from(len(cursor)));
        // Pairs with `replace`: the word's slots are held before a handle names one of them.
        let cursor = self.0.fetch_update(Acquire, Acquire, advance).map_err(UsedUp)?;
        Ok(Run { entry: cursor as u32, generation: (cursor >> 34) as u32, len: len(cursor) })
    }

    /// Offers the slots that follow `run` in its word. It fails if the cursor has changed meanwhile.
    #[inline]
    pub fn replace(&self, UsedUp(old): UsedUp, run: Run) -> bool {
        let rest = u64::from(run.generation) << 34 | u64::from(run.entry + run.len);
        self.0.compare_exchange(old, rest, Release, Relaxed).is_ok()
    }
}
