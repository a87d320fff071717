//! The parity bit of slot, lease and owner words, of shares' words and of the extent.
//!
//! Each such word has an even number of ones. One with an odd number is *garbled*. No CAS expects a garbled word, so
//! it stays as it is, and keeps whatever it stood for out of use until a [repair](crate::admin::repair).
//!
//! A [share's word](super::ShareWord) and the [extent](super::Extent) need no repair, since the wardens' log and the table
//! say what they were. Their parity is the highest bit of a count, which a release of level 13 sets as it likes. So there
//! a garbled word may be right, and is only never believed.
//!
//! The other words have no parity. This is what one flipped bit does to each.
//!
//! | Word | Why the flip does no harm |
//! |---|---|
//! | header | Its checksum shows which bit it was. |
//! | format word | It passes for a review, which the next joiner calls off. |
//! | settings word | A wrong length or serial fails the copy's checksum. The leader stores the copy again, and so it does for a wrong state. |
//! | a lane's head and tail | Sweeps find the batches that a head has passed. A lower tail hides batches until the next give to its lane. Givers skip the laps in which the stamps have wrapped. |
//! | count of used places | The leader raises it. Lists and audits do not rely on it, and a higher one costs only READs. |
//! | caught up | It then names no start of the node, until the leader mends it. |
//! | mark | The leader replaces one that is a bit away from the last that it saw. A later leader may ask for a recovery. |
//! | confirmed stop | The node counts as silent until the leader confirms its stop again. |
//! | formatted in, formatted at | They only help to tell a region from a copy or an earlier format, which takes a second fault. |
//! | required level, level in use | Each byte repeats the level, so the word then names the first, until the leader raises it. |
//! | scan starts, labels, bodies, parts, pointers, segments, settings | They fail a checksum. |
//! | wait list, long sweeps, volunteers, comebacks, board and its asks | Any value is safe. |
//! | sequence number | A flip may cost that seat's lease. It shows no restore while the lease word is current. |
//! | write serials | They are scrambled, so a value within one bit counts as right. |
//! | holder word | Its client accepts it, and the leader mends a member's id. A wrong term changes only when a silent client is fenced. |
//! | a seat's level word | It may hold up a rise of the level, until that client leaves. |
//! | client infos, counts of a share's pages | They inform operators and limits, and no page moves by them. |
//! | an extension's mark | A value within one bit counts as the mark. |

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
