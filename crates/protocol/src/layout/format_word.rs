//! The word that says whether a region may be used, and who is formatting it.
//!
//! ```text
//!   blank --------------------------------------+
//!                                               v
//!   published --> under review --> claimed by one formatter --> published, with a new id
//!       ^              |
//!       +--------------+  a client joins
//! ```
//!
//! Every arrow is a CAS. A forced format skips the review.

use super::parity::is_within_one_bit;
use crate::{Unusable, planted};

/// The value of a region's format word.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct FormatWord(pub u64);

impl FormatWord {
    /// The word of a region that nobody has begun to format.
    pub const BLANK: FormatWord = FormatWord(0);

    /// The word of a server whose memory went back in time.
    pub const POISONED: FormatWord = FormatWord(u64::MAX);

    /// The format ids. The word of a published format is its id.
    pub const IDS: std::ops::Range<u64> = 1 << Self::REVIEW_BITS..1 << 63;

    /// A review changes so many low bits of the id.
    const REVIEW_BITS: u32 = 24;

    /// A claim has a fixed tag, and below the tag a count of so many bits.
    const CLAIM_BITS: u32 = 40;
    const CLAIM_TAG: u64 = 0xf0_4a7d;
    /// The two tags in between were those of upgrades to earlier formats.
    const UPGRADE_TAG: u64 = 0xf0_4a80;

    /// The word while a formatter looks whether the format with this id is in use. The nonce tells
    /// one formatter's review from another's.
    pub fn review(format_id: u64, nonce: u64) -> FormatWord {
        FormatWord(format_id ^ (1 + nonce % ((1 << Self::REVIEW_BITS) - 1)))
    }

    /// The word while a formatter rewrites the region. The formatter raises the count with each
    /// work list, which shows that the formatter is alive.
    pub fn claim(count: u64) -> FormatWord {
        FormatWord(Self::CLAIM_TAG << Self::CLAIM_BITS).with_count(count)
    }

    /// Whether a formatter has claimed the region, and has not finished.
    pub fn is_claim(self) -> bool {
        self.0 >> Self::CLAIM_BITS == Self::CLAIM_TAG
    }

    /// The word while an upgrade rewrites the region. Unlike a formatter's claim, it still has parcels to protect.
    pub fn upgrade(count: u64) -> FormatWord {
        FormatWord(Self::UPGRADE_TAG << Self::CLAIM_BITS).with_count(count)
    }

    /// Whether an upgrade has claimed the region, and has not finished.
    pub fn is_upgrade(self) -> bool {
        self.0 >> Self::CLAIM_BITS == Self::UPGRADE_TAG
    }

    /// The claim of the same kind that has this count.
    pub(crate) fn with_count(self, count: u64) -> FormatWord {
        FormatWord(
            (self.0 >> Self::CLAIM_BITS << Self::CLAIM_BITS) | (count % (1 << Self::CLAIM_BITS)),
        )
    }

    /// Checks that the format with this id may be used. A review does not hinder that.
    ///
    /// Nor does one flipped bit, since ids are random. That passes for a review, which the next joiner calls off.
    pub fn admits(self, format_id: u64) -> Result<(), Unusable> {
        let difference = (self.0 ^ format_id) >> Self::REVIEW_BITS;
        match self {
            Self::POISONED => Err(Unusable::Poisoned),
            _ if self.is_upgrade() => Err(Unusable::Upgrading),
            _ if self == Self::BLANK || self.is_claim() => Err(Unusable::Unfinished),
            _ if difference != 0 && planted!("flip-passes-for-a-format") => {
                Err(Unusable::Reformatted)
            }
            _ if is_within_one_bit(difference, 0) => Ok(()),
            _ => Err(Unusable::Reformatted),
        }
    }
}

/// A hash of a format's id, as a reference and a header store it. It is never zero.
pub fn short_format(format_id: u64) -> u16 {
    (super::checksum([format_id], &[]) % 0xffff + 1) as u16
}
