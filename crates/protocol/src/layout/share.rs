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
/// The state is in bits 63..62, `is_damaged` in 61, what it takes in 60..59, `life` in 55..48, and the group in 47..0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShareWord {
    /// Where the share is in its life.
    pub state: GroupState,
    /// Whether a repair has discarded one of its parts.
    pub is_damaged: bool,
    refuses_singles: bool,
    takes_pairs: bool,
    /// Rises with each change, so that a deposed leader's late CAS finds no word twice.
    life: u8,
    /// The group that has the place, or that had it last.
    pub group: GroupId,
}

impl ShareWord {
    /// The packed word.
    pub fn word(self) -> u64 {
        let flags = (self.state as u64) << 62 | u64::from(self.is_damaged) << 61;
        let kinds = u64::from(self.refuses_singles) << 60 | u64::from(self.takes_pairs) << 59;
        let life = u64::from(self.life) << 48;
        flags | kinds | life | self.group.0 & GroupId::MASK
    }

    /// Unpacks a word. The unused state reads as live, which endangers no page.
    pub fn from_word(word: u64) -> ShareWord {
        use GroupState::*;
        ShareWord {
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
            false => ShareWord { refuses_singles: true, ..self.becoming(group, GroupState::Live) },
        };
        match copies {
            Copies::One => ShareWord { refuses_singles: false, ..live },
            Copies::Two => ShareWord { takes_pairs: true, ..live },
        }
    }

    /// The same word, once a repair has discarded a part.
    pub fn damaged(self) -> ShareWord {
        ShareWord { is_damaged: true, ..self }
    }

    /// The next word of the place.
    pub fn becoming(self, group: GroupId, state: GroupState) -> ShareWord {
        ShareWord { state, life: self.life.wrapping_add(1), group, ..ShareWord::from_word(0) }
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
    fn a_label_is_valid_only_for_its_own_group() {
        let (layout, keep) = (Layout::new(Geometry::new(64), 7), Duration::from_secs(7 * 86_400));
        let label = Label { name: "shuffle".into(), owner: "red-1".into(), keep, born: 9 };
        let bytes = layout.encode_label(GroupId(2), &label);
        assert_eq!(bytes.len(), Label::LEN);
        assert_eq!(layout.decode_label(GroupId(2), &bytes), Some(label));
        assert_eq!(layout.decode_label(GroupId(3), &bytes), None);
    }
}
