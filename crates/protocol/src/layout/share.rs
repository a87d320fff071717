//! A group's *share* of one server: a word, a count of its pages, and a label.
//!
//! ```text
//!   FREE --the group enters--> LIVE --the group has ended--> ENDING --no part is left--> FREE
//! ```
//!
//! Only the wardens' leader makes those changes. A share lies at a *place*, which the stamps of its parts name.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::codec::put_name;
use super::parity::{is_garbled, is_within_one_bit, with_parity};
use super::{ByteReader, Layout, NAME_LEN_MAX, checksum};

/// The bytes of a share's word and count.
pub(super) const WORDS_LEN: usize = 16;

/// Names one group among all that ever have its name. It is random, and has 48 bits that are not all zero.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct GroupId(pub u64);

impl GroupId {
    #[doc(hidden)]
    pub const MASK: u64 = (1 << 48) - 1;
}

/// The groups to which their names never lead again, and whether each has ended.
pub type OutdatedGroups = BTreeMap<GroupId, bool>;

/// Where a group's share of a server is in its life.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum GroupState {
    /// The place has no part.
    Free,
    /// Parcels may be sealed into the group.
    Live,
    /// The group is over, and its parts are being freed.
    Ending,
}

/// How many copies a part has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Copies {
    /// It is a *single*.
    One,
    /// It is one of a *pair*.
    Two,
}

/// The word of a place. All zeros are a place that was never used.
///
/// The state is in bits 63..62, `is_damaged` in 61, what it takes in 60..59, `is_shut` in 58, the parity in 55, `life` in 54..48, and
/// the group in 47..0. The wardens' leader rewrites a garbled word from its log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShareWord {
    /// Where the share is in its life.
    pub state: GroupState,
    /// Whether a repair has discarded one of its parts.
    pub is_damaged: bool,
    refuses_singles: bool,
    takes_pairs: bool,
    /// Whether sealers must have the share opened again, because the leader may be about to give its place away.
    #[serde(skip)]
    pub is_shut: bool,
    /// Rises with each change, so that a deposed leader's late CAS finds no word twice. The highest bit is the parity.
    life: u8,
    /// The bits that only damage sets. They are kept, so that a CAS can expect such a word.
    #[serde(skip)]
    stray: u64,
    /// The group that has the place, or that had it last.
    pub group: GroupId,
}

impl ShareWord {
    const PARITY: u32 = 55;

    /// The packed word.
    pub fn word(self) -> u64 {
        let flags = (self.state as u64) << 62 | u64::from(self.is_damaged) << 61;
        let kinds = u64::from(self.refuses_singles) << 60 | u64::from(self.takes_pairs) << 59;
        let life = u64::from(self.life) << 48;
        flags
            | kinds
            | u64::from(self.is_shut) << 58
            | self.stray
            | life
            | self.group.0 & GroupId::MASK
    }

    /// Unpacks a word. The unused state reads as live, which endangers no page.
    pub fn from_word(word: u64) -> ShareWord {
        use GroupState::*;
        let unused_state = if word >> 62 == 3 { 1 << 63 } else { 0 };
        ShareWord {
            stray: word & 3 << 56 | unused_state,
            is_shut: word >> 58 & 1 == 1,
            state: [Free, Live, Ending, Live][(word >> 62) as usize],
            is_damaged: word >> 61 & 1 == 1,
            refuses_singles: word >> 60 & 1 == 1,
            takes_pairs: word >> 59 & 1 == 1,
            life: (word >> 48) as u8,
            group: GroupId(word & GroupId::MASK),
        }
    }

    /// Whether this is the word of that group's share, in this state.
    pub fn is(self, group: GroupId, state: GroupState) -> bool {
        (self.group, self.state) == (group, state)
    }

    /// Whether the word fails its parity check. A bit has then flipped, or a release of level 13 has written it.
    pub fn is_garbled(self) -> bool {
        is_garbled(self.word()) && !crate::planted!("share-parity-is-unchecked")
    }

    /// Whether the word is garbled, and may be that of this group's share in any state. Ids are random, so it is no other's.
    pub fn is_garbled_share_of(self, group: GroupId) -> bool {
        self.is_garbled() && is_within_one_bit(self.group.0, group.0)
    }

    /// These fields, with the right parity and no stray bit.
    pub fn with_parity(self) -> ShareWord {
        let fields = ShareWord { stray: 0, ..self }.word() & !(1 << Self::PARITY);
        ShareWord::from_word(with_parity(fields, Self::PARITY))
    }

    /// The `changed` word, which is garbled if this one is. So no change hides a flipped bit.
    fn changed_to(self, changed: ShareWord) -> ShareWord {
        let parity = u64::from(is_garbled(self.word() ^ changed.word())) << Self::PARITY;
        ShareWord::from_word(changed.word() ^ parity)
    }

    /// What a garbled word of this living group's share was. It keeps only the kinds of parts that are `allowed`.
    pub fn mended(self, group: GroupId, allowed: impl Fn(Copies) -> bool) -> ShareWord {
        let [singles, pairs] = [Copies::One, Copies::Two].map(|it| self.takes(it) && allowed(it));
        let state = GroupState::Live;
        ShareWord {
            state,
            refuses_singles: !singles,
            takes_pairs: pairs,
            is_shut: false,
            group,
            ..self
        }
        .with_parity()
    }

    /// Whether the wardens know that the share may have parts with so many copies. No other part may be sealed.
    pub fn takes(self, copies: Copies) -> bool {
        match copies {
            Copies::One => !self.refuses_singles,
            Copies::Two => self.takes_pairs,
        }
    }

    /// The word of this place once it is the group's live share, and also takes parts with so many copies.
    pub fn opened(self, group: GroupId, copies: Copies) -> ShareWord {
        let live = match self.is(group, GroupState::Live) {
            true => self,
            false => ShareWord { refuses_singles: true, ..self.becoming(group, GroupState::Live) }
                .with_parity(),
        };
        live.changed_to(match copies {
            Copies::One => ShareWord { refuses_singles: false, is_shut: false, ..live },
            Copies::Two => ShareWord { takes_pairs: true, is_shut: false, ..live },
        })
    }

    /// The same live share, shut against sealers.
    pub fn shut(self) -> ShareWord {
        self.changed_to(ShareWord { is_shut: true, life: self.life.wrapping_add(1), ..self })
    }

    /// The same word in its next life, so that a late CAS loses.
    pub fn fenced(self) -> ShareWord {
        self.changed_to(ShareWord { life: self.life.wrapping_add(1), ..self })
    }

    /// Whether the place has been neither shut nor given up between the two words.
    pub fn is_of_one_life_with(self, other: ShareWord) -> bool {
        (self.life ^ other.life) << 1 == 0
    }

    /// The same word, once a repair has discarded a part.
    pub fn damaged(self) -> ShareWord {
        self.changed_to(ShareWord { is_damaged: true, ..self })
    }

    /// The next word of the place.
    pub fn becoming(self, group: GroupId, state: GroupState) -> ShareWord {
        ShareWord { state, life: self.life.wrapping_add(1), group, ..ShareWord::from_word(0) }
            .with_parity()
    }
}

/// What a server knows of a group. Operators read it, and so do wardens that have lost their disks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Label {
    /// The group's name.
    pub name: String,
    /// The name of the client that made the group.
    pub owner: String,
    /// For how long the group lasts without a member.
    pub keep: Duration,
    /// The serial of the change that made the group. It orders the groups of one name.
    pub born: u64,
}

impl Label {
    /// The bytes of a label.
    pub(crate) const LEN: usize = 16 + 2 * NAME_LEN_MAX;
}

impl Layout {
    #[doc(hidden)]
    pub fn encode_label(&self, group: GroupId, label: &Label) -> Vec<u8> {
        let mut body = (label.keep.as_millis() as u32).to_le_bytes().to_vec();
        body.extend(label.born.to_le_bytes());
        put_name(&mut body, &label.name, NAME_LEN_MAX);
        put_name(&mut body, &label.owner, NAME_LEN_MAX);
        [&checksum([self.format_id, group.0], &body).to_le_bytes()[..], &body].concat()
    }

    /// `None` if these bytes were not written whole for that group.
    pub(crate) fn decode_label(&self, group: GroupId, bytes: &[u8]) -> Option<Label> {
        let mut reader = ByteReader(bytes);
        let is_whole = reader.u32()? == checksum([self.format_id, group.0], reader.0);
        let (keep, born) = (Duration::from_millis(reader.u32()?.into()), reader.u64()?);
        let (name, owner) = (reader.name(NAME_LEN_MAX)?, reader.name(NAME_LEN_MAX)?);
        is_whole.then_some(Label { name, owner, keep, born })
    }
}

impl super::Layout {
    /// The address of a count of the seats that were taken by members of groups which had no other. Any value is safe.
    pub const COMEBACKS: u64 = Self::MARK_WORD + 8;

    /// A member adds this to that word while it cannot tell restarted wardens who it is.
    pub const REMINDER: u64 = 1 << 32;
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::layout::Geometry;

    #[test]
    fn a_word_survives_packing_and_differs_in_each_life() {
        let (mut word, group) = (ShareWord::from_word(0), GroupId(GroupId::MASK));
        for state in [GroupState::Live, GroupState::Ending, GroupState::Free, GroupState::Free] {
            let next = word.becoming(group, state).damaged();
            assert!(next != word && next.is(group, state));
            assert_eq!(ShareWord::from_word(next.word()), next);
            word = next;
        }
        let paired = ShareWord::from_word(word.opened(group, Copies::Two).word());
        let mixed = ShareWord::from_word(paired.opened(group, Copies::One).word());
        assert_eq!([paired, mixed].map(|it| it.takes(Copies::One)), [false, true]);
        assert!(paired.takes(Copies::Two) && mixed.takes(Copies::Two) && !word.takes(Copies::Two));
    }

    #[test]
    fn every_flipped_bit_shows_and_is_kept_for_a_cas() {
        let (unused, group) = (ShareWord::from_word(0), GroupId(0x1234_5678_9abc));
        let live = unused.opened(group, Copies::Two);
        let later = [GroupState::Ending, GroupState::Free].map(|it| live.becoming(group, it));
        for word in
            [unused, live, live.opened(group, Copies::One), live.damaged()].iter().chain(&later)
        {
            assert!(!word.is_garbled());
            for flipped in (0..64).map(|bit| word.word() ^ 1 << bit) {
                let found = ShareWord::from_word(flipped);
                assert_eq!(found.word(), flipped);
                assert!(found.is_garbled_share_of(word.group) && found.damaged().is_garbled());
                assert!(found.fenced().is_garbled_share_of(word.group));
                let mended = found.mended(group, |_| true);
                assert!(mended.is(group, GroupState::Live) && !mended.is_garbled());
            }
        }
    }

    #[test]
    fn a_label_is_valid_only_for_its_own_group() {
        let (layout, keep) = (Layout::new(Geometry::new(64), 7), Duration::from_secs(7 * 86_400));
        let label = Label { name: "shuffle".into(), owner: "red-1".into(), keep, born: 9 };
        let bytes = layout.encode_label(GroupId(2), &label);
        assert_eq!(bytes.len(), Label::LEN);
        assert_eq!(layout.decode_label(GroupId(2), &bytes), Some(label));
        assert_eq!(layout.decode_label(GroupId(3), &bytes), None);
    }
}
