//! The parity bit of slot, lease and owner words.
//!
//! Each such word has an even number of ones. One with an odd number is *garbled*. No CAS expects a garbled word, so
//! it stays as it is, and keeps whatever it stood for out of use until a [repair](crate::admin::repair).

/// These fields, with bit number `at` set if that makes their ones even.
pub(super) fn with_parity(fields: u64, at: u32) -> u64 {
    fields | u64::from(fields.count_ones() % 2) << at
}

/// Whether a word fails its parity check.
pub(crate) fn is_garbled(word: u64) -> bool {
    word.count_ones() % 2 == 1
}
