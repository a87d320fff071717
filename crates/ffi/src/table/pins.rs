//! Pins, which keep a page from being returned while a transfer uses it.
//!
//! A slot has room for one pin. Further pins of the same page are counted here, under a lock. Only
//! transfers take that lock, and only while two of them use one page. A return never does.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard, PoisonError};

use super::word::{Refusal, SLOTS, Slots, State, Word};

/// For each shared word, by its address and generation: the pins of each slot beyond the first.
type Counts = BTreeMap<(usize, u32), [usize; SLOTS as usize]>;

#[derive(Default)]
pub(crate) struct Pins(Mutex<Counts>);

impl Pins {
    /// Pins one slot.
    pub fn pin(&self, slot: Slots) -> Result<(), Refusal> {
        loop {
            match slot.claim(State::Pinned) {
                Err(Refusal::InUse) => {}
                outcome => return outcome,
            }
            let mut counts = self.lock();
            if slot.share().is_ok() {
                counts.entry(key(slot)).or_default()[position(slot)] += 1;
                return Ok(());
            }
            // The slot is not pinned. Either a return has seized it, or its pin has just ended.
            if slot.are_seized() {
                return Err(Refusal::InUse);
            }
        }
    }

    /// Ends one pin of a slot. Pins are alike, so it does not matter which of them came first.
    pub fn unpin(&self, slot: Slots) {
        if slot.unpin().is_ok() {
            return;
        }
        let mut all = self.lock();
        let counts = all.entry(key(slot)).or_default();
        let further = &mut counts[position(slot)];
        let state = if *further == 0 { State::Held } else { State::Pinned };
        *further = further.saturating_sub(1);
        let stays_shared = counts.iter().any(|&count| count > 0);
        slot.unpin_shared(state, stays_shared);
        if !stays_shared {
            all.remove(&key(slot));
        }
    }

    fn lock(&self) -> MutexGuard<'_, Counts> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn key(slot: Slots) -> (usize, u32) {
    (std::ptr::from_ref::<Word>(slot.word).addr(), slot.generation)
}

fn position(slot: Slots) -> usize {
    slot.mask.trailing_zeros() as usize
}
