//! Whether the pages' contents are as new as the WRITEs that their holder has seen complete.
//!
//! A seat's sequence number shows a rollback only as far as the last renewal, and workers write without
//! renewing. So a list of WRITEs ends with one more, which puts a *write serial* in one of the seat's
//! words. The holder reads those words with each list of page READs, with the next CAS of its lease
//! word, and after every few lists of WRITEs, which would otherwise overwrite the evidence.
//!
//! A word has one list at a time. If its newest list has completed, the word must have that serial. If
//! not, the word may be torn, and shows a rollback only by having a whole serial from before the last
//! completed list. Serials are scrambled, so that a torn word does not pass for one.
//!
//! A serial that the holder has yet to draw shows that it is the holder which was restored, or cloned.

use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};

use keelring_verbs::channel::TRAILER_LEN_MAX;

use crate::layout::{Layout, is_within_one_bit};
use crate::planted;

const PLACES: usize = Layout::WRITE_SERIALS;
const _: () = assert!(SerialCheck::LEN <= TRAILER_LEN_MAX);

/// After so many lists of WRITEs without a check, the next list is posted behind one.
const UNCHECKED_MAX: usize = PLACES / 4;

/// The low bits of a serial say how far its list has got. They are zero if it failed, or if there was none.
const OUTSTANDING: u64 = 1;
const COMPLETED: u64 = 2;
const STEP: u64 = 4;

/// A word has its serial times the first of these. The second undoes that.
const SCRAMBLE: u64 = 0x9e37_79b9_7f4a_7c15;
const UNSCRAMBLE: u64 = 0xf1de_83e1_9937_733d;
const _: () = assert!(SCRAMBLE.wrapping_mul(UNSCRAMBLE) == 1);

/// A word that may be torn is taken for an old serial only this far back. A torn word gets there once in 2^40 times.
const LAG_MAX: u64 = 1 << 24;

/// The serials of one lease. Any thread may draw one.
pub struct WriteSerials {
    address: u64,
    next: AtomicUsize,
    /// What `next` was when a worker last began a check.
    checked: AtomicUsize,
    /// Whether a worker's check has found a WRITE undone.
    was_undone: AtomicBool,
    /// Whether one has found a serial that was never drawn.
    was_overtaken: AtomicBool,
    serials: [AtomicU64; PLACES],
    /// What each place's list writes.
    words: [AtomicU64; PLACES],
    /// The serial of each place's last completed list, or zero.
    completed: [AtomicU64; PLACES],
    /// The place of the list that completed last. No list is drawn there, so some word is never torn.
    newest: AtomicUsize,
}

impl WriteSerials {
    /// The words still have what their earlier holders wrote, so the serials start far from those.
    pub fn new(address: u64, start: u64) -> Arc<WriteSerials> {
        let serials = std::array::from_fn(|_| AtomicU64::new(start.wrapping_mul(STEP)));
        let (next, checked, was_undone, was_overtaken, words, completed) = Default::default();
        let newest = AtomicUsize::new(PLACES);
        Arc::new(WriteSerials {
            address,
            next,
            checked,
            was_undone,
            was_overtaken,
            serials,
            words,
            completed,
            newest,
        })
    }

    /// A serial for a list that is about to be posted, unless every word has an outstanding list. The
    /// words take turns, so that a list which fails leaves the evidence of those before it.
    pub fn draw(self: &Arc<Self>) -> Option<WriteSerial> {
        let advance = |last: u64| {
            (last & OUTSTANDING == 0).then(|| (last & !COMPLETED).wrapping_add(STEP + OUTSTANDING))
        };
        let places = (0..PLACES).map(|_| self.next.fetch_add(1, Relaxed) % PLACES);
        let mut places = places.filter(|&at| at != self.newest.load(Relaxed));
        let place =
            places.find(|&at| self.serials[at].fetch_update(SeqCst, SeqCst, advance).is_ok())?;
        self.words[place].store(self.serials[place].load(SeqCst).wrapping_mul(SCRAMBLE), SeqCst);
        Some(WriteSerial {
            serials: self.clone(),
            place,
            outcome: if planted!("serial-of-failed-list-counts") { COMPLETED } else { 0 },
        })
    }

    /// Whether so many serials have been drawn since the last check that it is time for another.
    pub fn is_check_due(&self) -> bool {
        self.next.load(Relaxed).wrapping_sub(self.checked.load(Relaxed)) >= UNCHECKED_MAX
    }

    /// A check for a list that is about to be posted, unless no completed WRITE could be missed.
    pub fn begin_check(&self) -> Option<SerialCheck> {
        if self.checked.load(Relaxed) != self.next.load(Relaxed) {
            self.checked.store(self.next.load(Relaxed), Relaxed);
        }
        Some(SerialCheck { address: self.address, expected: self.expect()? })
    }

    /// Says whether the words that a check has read show a restore of either side, and notes that for the driver.
    pub fn fails(&self, check: &SerialCheck, found: &[u8]) -> bool {
        let is_undone = self.is_any_undone(check.expected, found);
        if is_undone {
            self.was_undone.store(true, SeqCst);
        }
        let is_ahead = self.is_any_ahead(check.expected, found);
        if is_ahead {
            self.was_overtaken.store(true, SeqCst);
        }
        is_undone || is_ahead
    }

    /// Whether a check has ever shown that this process is out of date.
    pub(super) fn was_overtaken(&self) -> bool {
        self.was_overtaken.load(SeqCst)
    }

    /// Whether a check has ever shown a rollback.
    pub(super) fn was_undone(&self) -> bool {
        self.was_undone.load(SeqCst)
    }

    /// What to expect of a READ of the words that is posted after this call, if anything.
    pub(super) fn expect(&self) -> Option<[u64; PLACES]> {
        let serials = self.completed.each_ref().map(|serial| serial.load(SeqCst));
        serials.iter().any(|serial| serial & COMPLETED != 0).then_some(serials)
    }

    /// Whether such a READ has found a word without the serial of a list that had completed.
    pub(super) fn is_any_undone(&self, expected: [u64; PLACES], found: &[u8]) -> bool {
        let found = found.as_chunks().0.iter().map(|word| u64::from_ne_bytes(*word));
        (self.serials.iter().zip(expected).zip(found)).any(|((serial, expected), found)| {
            // A later serial shows that it is this process which was restored, and not the server.
            let lead = lead(found, expected);
            let is_undone = match serial.load(SeqCst) == expected {
                true => lead > u32::MAX.into(),
                false => (1..LAG_MAX).contains(&lead.wrapping_neg()),
            };
            expected & COMPLETED != 0 && is_undone
        })
    }

    /// Whether such a READ has found a serial that only a later state of this process can have drawn.
    pub(super) fn is_any_ahead(&self, expected: [u64; PLACES], found: &[u8]) -> bool {
        let found = found.as_chunks().0.iter().map(|word| u64::from_ne_bytes(*word));
        (self.serials.iter().zip(expected).zip(found)).any(|((serial, expected), found)| {
            expected & COMPLETED != 0
                && (1..=u32::MAX.into()).contains(&lead(found, expected))
                && serial.load(SeqCst) == expected
        }) && !planted!("restored-holder-reads-on")
    }
}

/// How far the serial in a word is ahead of a completed one. Serials are scrambled, so a word with one flipped bit is no other's.
fn lead(found: u64, completed: u64) -> u64 {
    let written = completed & !COMPLETED | OUTSTANDING;
    match is_within_one_bit(found, written.wrapping_mul(SCRAMBLE))
        && !planted!("flipped-serial-is-a-rollback")
    {
        true => 0,
        false => found.wrapping_mul(UNSCRAMBLE).wrapping_sub(written),
    }
}

/// A READ of all the serials, which goes with a list of READs.
pub struct SerialCheck {
    address: u64,
    expected: [u64; PLACES],
}

impl SerialCheck {
    /// The bytes that a check adds to its list.
    pub const LEN: usize = WriteSerial::LEN * PLACES;

    /// Where in the region those bytes are.
    pub fn address(&self) -> u64 {
        self.address
    }
}

/// The serial of one list. Keep it until the list has completed, or its channel has been dropped.
pub struct WriteSerial {
    serials: Arc<WriteSerials>,
    place: usize,
    outcome: u64,
}

impl WriteSerial {
    /// The bytes that a serial adds to its list.
    pub const LEN: usize = 8;

    /// Where in the region the list writes the serial.
    pub fn address(&self) -> u64 {
        self.serials.address + (Self::LEN * self.place) as u64
    }

    /// What it writes there. The word does not change while the serial exists.
    pub fn word(&self) -> &AtomicU64 {
        &self.serials.words[self.place]
    }

    pub(crate) fn complete(mut self) {
        self.outcome = COMPLETED;
    }
}

impl Drop for WriteSerial {
    fn drop(&mut self) {
        let (all, place) = (&self.serials, self.place);
        let serial = all.serials[place].load(Relaxed) - OUTSTANDING + self.outcome;
        if self.outcome == COMPLETED {
            all.completed[place].store(serial, SeqCst);
            all.newest.store(place, Relaxed);
        }
        all.serials[place].store(serial, SeqCst);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn land(serial: &WriteSerial, words: &mut [u8]) {
        let bytes = serial.word().load(SeqCst).to_ne_bytes();
        words[serial.address() as usize..][..8].copy_from_slice(&bytes);
    }

    /// While the machine is down, more lists hang than there are words, and then they all fail.
    #[test]
    fn lists_that_fail_leave_the_evidence_of_those_before_them() {
        for earlier in [0, 2 * PLACES] {
            let (serials, mut words) = (WriteSerials::new(0, 7), [0; 8 * PLACES]);
            let write = |words: &mut [u8]| {
                let serial = serials.draw().unwrap();
                land(&serial, words);
                serial.complete();
            };
            (0..earlier).for_each(|_| write(&mut words));
            // This list lands before the snapshot, but its thread is the last to hear of its list.
            let slow = (earlier > 0).then(|| serials.draw().unwrap());
            slow.iter().for_each(|slow| land(slow, &mut words));
            let snapshot = words;
            write(&mut words);
            slow.into_iter().for_each(WriteSerial::complete);
            for hung in Vec::from_iter(std::iter::from_fn(|| serials.draw())) {
                let (at, bytes) = (hung.address() as usize, hung.word().load(SeqCst).to_ne_bytes());
                words[at..][..at / 8 % 9].copy_from_slice(&bytes[..at / 8 % 9]);
            }
            let expected = serials.expect().unwrap();
            assert!(serials.is_any_undone(expected, &snapshot));
            assert!(!serials.is_any_undone(expected, &words), "torn words show no rollback");
        }
    }

    #[test]
    fn a_holder_that_was_restored_fails_its_check_and_blames_no_server() {
        let [original, restored] = [(); 2].map(|()| WriteSerials::new(0, 7));
        let mut words = [0; 8 * PLACES];
        for round in 0..2 * PLACES {
            let serial = original.draw().unwrap();
            land(&serial, &mut words);
            serial.complete();
            if round < PLACES {
                restored.draw().unwrap().complete();
            }
            assert!(!original.fails(&original.begin_check().unwrap(), &words));
            assert_eq!(restored.fails(&restored.begin_check().unwrap(), &words), round >= PLACES);
        }
        assert!(restored.was_overtaken() && !restored.was_undone());
    }

    #[test]
    fn only_a_list_that_had_completed_can_be_missed() {
        let (serials, mut words) = (WriteSerials::new(0, u64::MAX), [0; 8 * PLACES]);
        let (stalled, failed) = (serials.draw().unwrap(), serials.draw().unwrap());
        drop(failed);
        assert!(serials.expect().is_none());
        for _ in 0..3 * PLACES {
            let (old, serial) = (words, serials.draw().unwrap());
            assert_ne!(serial.address(), stalled.address());
            land(&serial, &mut words);
            serial.complete();
            let expected = serials.expect().unwrap();
            assert!(serials.is_any_undone(expected, &old));
            assert!(!serials.is_any_undone(expected, &words));
        }

        // An earlier state of this process finds later serials.
        let copy = WriteSerials::new(0, u64::MAX);
        drop(copy.draw());
        copy.draw().unwrap().complete();
        assert!(!copy.is_any_undone(copy.expect().unwrap(), &words));

        // Later lists land before the READ runs.
        let expected = serials.expect().unwrap();
        let later = Vec::from_iter(std::iter::from_fn(|| serials.draw()));
        assert_eq!(later.len(), PLACES - 2);
        later.iter().for_each(|serial| land(serial, &mut words));
        later.into_iter().step_by(2).for_each(WriteSerial::complete);
        assert!(!serials.is_any_undone(expected, &words));
    }
}
