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

/// A handle's index and entry.
pub(crate) type Fields = [u32; 2];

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

    /// The key as it is now, for the handles of one lease.
    #[inline(always)]
    pub fn of(&self, lease: u32) -> LeaseKey {
        let term = |at: usize| self.terms[at].load(Relaxed);
        LeaseKey {
            base: term(0).wrapping_add(term(1).wrapping_mul(lease.into())),
            terms: [term(2), term(3)],
            factor: self.factor.load(Relaxed),
            inverse: self.inverse.load(Relaxed),
        }
    }
}

/// A copy of a [`Key`], which a loop can keep in registers.
#[derive(Clone, Copy)]
pub(crate) struct LeaseKey {
    base: u64,
    terms: [u64; 2],
    factor: u32,
    inverse: u32,
}

impl LeaseKey {
    #[inline(always)]
    pub fn serial(self, fields: Fields, generation: u32) -> u32 {
        generation.wrapping_mul(self.factor).wrapping_add(self.hash(fields)) | SERIAL_BIT
    }

    /// Undoes `serial`.
    #[inline(always)]
    pub fn generation(self, fields: Fields, serial: u32) -> u32 {
        serial.wrapping_sub(self.hash(fields)).wrapping_mul(self.inverse) & !SERIAL_BIT
    }

    #[inline(always)]
    fn hash(self, fields: Fields) -> u32 {
        let term = |at: usize| self.terms[at].wrapping_mul(fields[at].into());
        (self.base.wrapping_add(term(0)).wrapping_add(term(1)) >> 32) as u32
    }
}
