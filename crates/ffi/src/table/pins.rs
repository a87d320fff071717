//! Pins, which keep a page from being returned while a transfer uses it.
//!
//! A word has room for one pin. Further pins of the same page are counted here, under a lock. Only
//! transfers take that lock, and only while two of them use one page. A return never does.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::{Mutex, MutexGuard, PoisonError};

use super::word::{Refusal, Slot, State, Word};

/// For each shared slot, by its address and generation: its pins beyond the first.
type Counts = BTreeMap<(usize, u32), usize>;

#[derive(Default)]
pub(crate) struct Pins(Mutex<Counts>);

impl Pins {
    /// Pins one slot.
    pub fn pin(&self, slot: Slot) -> Result<(), Refusal> {
        loop {
            match slot.claim(State::Pinned) {
                Err(Refusal::InUse) => {}
                outcome => return outcome,
            }
            let mut counts = self.lock();
            if slot.share().is_ok() {
                *counts.entry(key(slot)).or_default() += 1;
                return Ok(());
            }
            // The slot is not pinned. Either a return has seized it, or its pin has just ended.
            if slot.is_seized() {
                return Err(Refusal::InUse);
            }
        }
    }

    /// Ends one pin of a slot. Pins are alike, so it does not matter which of them came first.
    pub fn unpin(&self, slot: Slot) {
        if slot.unpin().is_ok() {
            return;
        }
        match self.lock().entry(key(slot)) {
            // The other pin has ended meanwhile, or the lease has.
            Entry::Vacant(_) => _ = slot.unpin(),
            Entry::Occupied(mut further) if *further.get() > 1 => *further.get_mut() -= 1,
            Entry::Occupied(further) => {
                further.remove();
                slot.unshare();
            }
        }
    }

    fn lock(&self) -> MutexGuard<'_, Counts> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn key(slot: Slot) -> (usize, u32) {
    (std::ptr::from_ref::<Word>(slot.word).addr(), slot.generation)
}
