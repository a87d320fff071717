//! The parity bit of slot, lease and owner words, of shares' words and of the extent.
//!
//! Each such word has an even number of ones. One with an odd number is *garbled*. No CAS expects a garbled word, so
//! it stays as it is, and keeps whatever it stood for out of use until a [repair](crate::admin::repair).
//!
//! A [share's word](super::ShareWord) and the [extent](super::Extent) need no repair, since the wardens' log and the table
//! say what they were. Their parity is the highest bit of a count, which a release of level 13 sets as it likes. So there
//! a garbled word may be right, and is only never believed.

/// These fields, with bit number `at` set if that makes their ones even.
pub(super) fn with_parity(fields: u64, at: u32) -> u64 {
    fields | u64::from(fields.count_ones() % 2) << at
}

/// Whether a word fails its parity check.
pub(crate) fn is_garbled(word: u64) -> bool {
    word.count_ones() % 2 == 1
}

/// Whether two words are equal, or differ in only one bit.
pub fn is_within_one_bit(one: u64, other: u64) -> bool {
    (one ^ other).count_ones() <= 1
}
