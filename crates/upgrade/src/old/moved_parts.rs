//! In format 11, only an index said which copies of a moved part count. Since then the parts say that themselves, so that
//! a lost index can be rebuilt. So an upgrade marks the moved parts that the indexes lead to, and the roots that a free
//! has left behind on a silent server.
//!
//! An index is a parcel of buckets:
//!
//! ```text
//! checksum u32, entries u32, and for each entry: nonce u64, piece u32, server u16, format u16, slot u32, stamp u32
//! ```

use std::collections::BTreeMap;

use keelring_verbs::InDoubt;

use super::bytes::{ByteReader, checksum};
use super::part::{ABANDONED, NAMED, Name, read_spot};
use super::parts::{Kept, Located};
use super::region::{PAGE_SIZE, Region};
use super::table::{Slot, SlotState};
use super::types::{IndexCopy, Spot};

const BUCKET_LEN: usize = 2048;

/// Where each moved part is.
pub type Index = BTreeMap<Name, Spot>;

impl Region {
    /// The index of a slot in the `table`, if the part that was sealed there is still there.
    pub fn find(&self, table: &[Slot], spot: Spot) -> Option<usize> {
        let index = spot.link.slot.checked_sub(self.at.table.start)? as usize;
        (*table.get(index)? == Slot::new(spot.link.stamp, SlotState::Full)).then_some(index)
    }

    /// Reads one copy of the index of the parts that were first sealed on `home`. A damaged one is `None`.
    pub async fn index(
        &self,
        table: &[Slot],
        home: usize,
        copy: IndexCopy,
    ) -> Result<Option<Index>, InDoubt> {
        let (mut level, mut bytes, mut len) = (vec![copy.root], Vec::new(), None);
        while !level.is_empty() {
            let slots =
                level.drain(..).filter_map(|it| Some((self.find(table, it)?, it.link.stamp)));
            let parts = self.parts(&Vec::from_iter(slots)).await?.into_iter().flatten();
            for Located { part, spot, .. } in parts.filter(|it| it.part.nonce == copy.nonce) {
                len.get_or_insert(part.len as usize);
                level.extend(part.links.iter().map(|&link| Spot { link, ..spot }));
                let pages = Vec::from_iter(part.pages.iter().map(|&page| self.at.page(page)));
                bytes.append(&mut self.read_each(&pages, PAGE_SIZE).await?);
            }
        }
        let Some(bytes) = len.and_then(|len| bytes.get(..len)) else { return Ok(None) };
        let buckets = (0..).zip(bytes.chunks(BUCKET_LEN)).map(|(number, bytes)| {
            let mut reader = ByteReader(bytes);
            reader.u32().filter(|&sum| sum == checksum([copy.nonce, number], reader.0))?;
            let entries = (0..reader.u32()?).map(|_| {
                Some(((home as u16, reader.u64()?, reader.u32()?), read_spot(&mut reader)?))
            });
            entries.collect::<Option<Vec<_>>>()
        });
        Ok(buckets.collect::<Option<Vec<_>>>().map(|all| all.into_iter().flatten().collect()))
    }
}

/// What the indexes of a pool say.
pub struct Indexes {
    pub places: Index,
    /// The servers whose index cannot be read, and whether each may still have parts that this index had elsewhere.
    pub unread: BTreeMap<usize, bool>,
}

/// The parts of one server that may need a mark.
#[derive(Default)]
pub struct Unmarked {
    /// The moved parts to which an index leads.
    pub indexed: Vec<Located>,
    /// Without its index, nothing tells a moved part from garbage, nor a root from one that was replaced and freed.
    pub doubtful: Vec<Located>,
    /// The roots that still lie where they were sealed, each with the copy that has replaced it.
    pub replaced: Vec<(Located, Spot)>,
}

impl Indexes {
    pub async fn unmarked(&self, region: &Region, table: &[Slot]) -> Result<Unmarked, InDoubt> {
        let mut found = Unmarked::default();
        let see = |it: Located| match (it.part.birth, self.places.get(&it.part.name(it.spot))) {
            (Some(birth), _) if self.unread.contains_key(&birth.server()) => {
                found.doubtful.push(it)
            }
            (Some(_), Some(&place)) if place == it.spot => found.indexed.push(it),
            (None, _) if self.unread.get(&it.spot.server()) == Some(&true) => {
                found.doubtful.push(it)
            }
            (None, Some(&place)) if it.part.is_root => found.replaced.push((it, place)),
            _ => {}
        };
        Kept::read(region, table.to_vec(), see).await?;
        Ok(found)
    }
}

/// Whether a replaced root's parcel has been freed, given the copies that are `gone`, and whether the share of each is
/// damaged. A repair may have discarded such a copy, and a mark would then free its twin.
pub fn is_freed((root, copy): &(Located, Spot), gone: &BTreeMap<Spot, bool>) -> bool {
    gone.get(copy).is_some_and(|is_damaged| root.part.pair.is_none() || !is_damaged)
}

impl Located {
    /// The address and the value of the word that marks this part as indexed, unless it needs none.
    pub fn named(&self) -> Option<(u64, u64)> {
        let is_due = self.part.birth.is_some() && !self.part.is_named;
        is_due.then_some((self.address, self.part.first_word ^ u64::from(NAMED)))
    }

    /// The same for the word that marks this root as freed. A root that is its parcel's only part cannot have that mark.
    pub fn abandoned(&self) -> Option<(u64, u64)> {
        let flip = if self.part.is_abandoned { 0 } else { ABANDONED };
        let has_others = self.part.pair.is_some() || !self.part.links.is_empty();
        has_others.then_some((self.address, self.part.first_word ^ u64::from(flip)))
    }
}
