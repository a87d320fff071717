//! Which parts of a stopped server stay, and which pages those have. Every other page becomes free.

use std::collections::{BTreeMap, BTreeSet};

use keelring_protocol::planted;
use keelring_verbs::InDoubt;

use super::bytes::short_format;
use super::part::Part;
use super::region::{PART_LEN, Region};
use super::table::{PLACE_MASK, Slot, SlotState};
use super::types::{Link, Spot};

/// A repair of format 7 raised the stamp of a part that it discarded by so much, so that this passed for no free.
const DISCARD: u32 = 1 << 26;

/// So many parts are in memory at once.
const AT_ONCE: usize = 4096;

/// A part, and where it lies.
#[derive(Clone)]
pub struct Located {
    pub part: Part,
    pub spot: Spot,
    /// Its slot, counted from the table's first.
    pub index: usize,
    /// The address of its body.
    pub address: u64,
    /// The page that has its body, if its slot lies in an extension.
    pub page: Option<u32>,
}

impl Region {
    /// Reads the part in each of these slots, which are given by index. One that is not whole is `None`.
    pub async fn parts(&self, slots: &[(usize, u32)]) -> Result<Vec<Option<Located>>, InDoubt> {
        let (header, pages) = (&self.header, self.header.geometry.pages);
        let pointers = Vec::from_iter(slots.iter().filter_map(|it| self.pointer(it.0)));
        let pointers = self.read_each(&pointers, 8).await?;
        let mut pointed =
            pointers.as_chunks().0.iter().map(|word| u64::from_le_bytes(*word) as u32 % (1 << 29));
        let (addresses, in_pages): (Vec<_>, Vec<_>) = slots
            .iter()
            .map(|&(index, _)| {
                let page =
                    self.pointer(index).and_then(|_| pointed.next()).map(|it| it.min(pages - 1));
                (page.map_or_else(|| self.body(index), |page| self.at.page(page)), page)
            })
            .unzip();
        let bodies = self.read_each(&addresses, PART_LEN).await?;
        let decode = |(at, body)| {
            let (index, stamp): (usize, u32) = slots[at];
            let link = Link {
                server: header.server as u16,
                slot: self.at.table.start + index as u32,
                stamp,
            };
            let part =
                Part::decode(body, [header.format_id, link.slot.into(), stamp.into()], pages)?;
            let spot = Spot { link, format: short_format(header.format_id) };
            Some(Located { part, spot, index, address: addresses[at], page: in_pages[at] })
        };
        Ok(bodies.chunks(PART_LEN).enumerate().map(decode).collect())
    }
}

/// What stays of a table.
#[derive(Default)]
pub struct Kept {
    /// Each slot is empty or full.
    pub table: Vec<Slot>,
    /// The pages of each place that has a part.
    pub pages: BTreeMap<u16, u64>,
    /// The places that lose a part, because it or its sealer's ledger fails a checksum.
    pub damaged: BTreeSet<u16>,
    /// A page that two parts have.
    pub doubled: Option<u32>,
    sealed: Vec<u64>,
}

impl Kept {
    /// Reads the parts of a settled table, and shows each that stays to `see`.
    ///
    /// A free of format 7 began with the leaf at the end of the root's first links, on the root's own server. Today's
    /// clients know no such sign. So that root goes too, and they free the other parts as orphans.
    pub async fn read(
        region: &Region,
        mut table: Vec<Slot>,
        mut see: impl FnMut(Located),
    ) -> Result<Kept, InDoubt> {
        for word in
            table.iter_mut().filter(|it| matches!(it.state(), SlotState::Taking | SlotState::Empty))
        {
            *word = word.becoming(SlotState::Empty);
        }
        let used = (0..).zip(&table).filter(|it| it.1.state() != SlotState::Empty);
        let used = Vec::from_iter(used.map(|(index, word)| (index, word.stamp())));
        let sealed = vec![0; region.header.geometry.pages.div_ceil(64) as usize];
        let mut kept = Kept { table, sealed, ..Kept::default() };
        let (mut roots, mut half_freed) = (Vec::new(), BTreeSet::new());
        for slots in used.chunks(AT_ONCE) {
            for (&(index, stamp), found) in slots.iter().zip(region.parts(slots).await?) {
                let word = kept.table[index];
                let Some(found) = found.filter(|_| word.state() == SlotState::Full) else {
                    kept.damaged.insert(word.place());
                    kept.table[index] = Slot::new(stamp.wrapping_add(DISCARD), SlotState::Empty);
                    continue;
                };
                let first = found.part.links.first().filter(|_| region.header.version == 7);
                half_freed.extend(
                    first.filter(|it| kept.was_freed(region, it)).map(|_| found.part.nonce),
                );
                match found.part.is_root && first.is_some() {
                    true => roots.push(found),
                    false => see(kept.add(found)),
                }
            }
        }
        for root in roots {
            match half_freed.contains(&root.part.nonce)
                && !planted!("upgrade-keeps-a-half-freed-root")
            {
                true => kept.table[root.index] = kept.table[root.index].becoming(SlotState::Empty),
                false => see(kept.add(root)),
            }
        }
        Ok(kept)
    }

    fn was_freed(&self, region: &Region, link: &Link) -> bool {
        let now = self.table.get(link.slot.wrapping_sub(region.at.table.start) as usize);
        now.filter(|_| u32::from(link.server) == region.header.server).is_some_and(|now| {
            let rise = (now.stamp() | PLACE_MASK).wrapping_sub(link.stamp | PLACE_MASK);
            (now.stamp() != link.stamp || now.state() == SlotState::Empty) && rise < DISCARD
        })
    }

    fn add(&mut self, found: Located) -> Located {
        let count = self.pages.entry(self.table[found.index].place()).or_default();
        for &page in found.part.pages.iter().chain(&found.page) {
            let (word, bit) = (&mut self.sealed[page as usize / 64], 1 << (page % 64));
            self.doubled = self.doubled.or((*word & bit != 0).then_some(page));
            (*word, *count) = (*word | bit, *count + 1);
        }
        found
    }

    pub fn is_sealed(&self, page: u32) -> bool {
        self.sealed[page as usize / 64] >> (page % 64) & 1 == 1
    }
}
