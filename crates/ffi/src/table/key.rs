//! The secret key that ties a handle's fields together.
//!
//! A word does not record which page it stands for, or it would be thrice as large. Instead a
//! handle's `serial` is a keyed hash of its lease, page and entry, plus its generation times a secret
//! odd number. The hash is multiply-shift on a vector (Dietzfelbinger, 1996), which is strongly
//! universal. A handle that was altered, put together from two others, or brought from another
//! process therefore yields a random generation, which is its word's about once in a billion.
//!
//! This guards against mistakes. It is no defence against code that reads the process's memory.

use std::hash::{BuildHasher, RandomState};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};

/// Every good `serial` has this bit, so none is zero. The arithmetic is on the 31 bits below it.
pub(crate) const SERIAL_BIT: u32 = 1 << 31;

/// A handle's lease, index and entry.
pub(crate) type Fields = [u32; 3];

#[derive(Default)]
pub(crate) struct Key {
    terms: [AtomicU64; 4],
    /// Without this factor, adding one to a stale handle's `serial` would often revive it.
    factor: AtomicU32,
    inverse: AtomicU32,
}

impl Key {
    /// Draws a new key. Workers learn of it along with the first pages of its lease.
    pub(super) fn draw(&self) {
        let random = RandomState::new();
        for (at, term) in self.terms.iter().enumerate() {
            term.store(random.hash_one(at), Relaxed);
        }
        let factor = random.hash_one("factor") as u32 | 1;
        self.factor.store(factor, Relaxed);
        // By Euler's theorem, since there are 2^31 odd numbers below 2^32.
        self.inverse.store(factor.wrapping_pow((1 << 31) - 1), Relaxed);
    }

    #[inline]
    pub fn serial(&self, fields: Fields, generation: u32) -> u32 {
        let scrambled = generation.wrapping_mul(self.factor.load(Relaxed));
        scrambled.wrapping_add(self.hash(fields)) | SERIAL_BIT
    }

    /// Undoes `serial`.
    #[inline]
    pub fn generation(&self, fields: Fields, serial: u32) -> u32 {
        let scrambled = serial.wrapping_sub(self.hash(fields));
        scrambled.wrapping_mul(self.inverse.load(Relaxed)) & !SERIAL_BIT
    }

    #[inline]
    fn hash(&self, [lease, index, entry]: Fields) -> u32 {
        let term = |at: usize, field: u32| self.terms[at].load(Relaxed).wrapping_mul(field.into());
        let sum = term(0, 1).wrapping_add(term(1, lease)).wrapping_add(term(2, index));
        (sum.wrapping_add(term(3, entry)) >> 32) as u32
    }
}
