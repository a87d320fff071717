//! Reading the parcel table, whose [extensions](crate::layout::Extent) cost a READ only while they are in use.
//!
//! Sealers open extensions one by one. Whoever reads the table closes those that are not needed, in two steps:
//!
//! 1. Lower `open`. A sealer reads the extent after its claim, and withdraws from an extension that is not open.
//! 2. At a later reading, lower `used` as far as `open` and the last slot that is not EMPTY allow. That reading
//!    began after step 1, so it saw every claim that may still be committed.
//!
//! Each step is one CAS, which loses if the extent has changed since the reading began. A crash leaves nothing.

use futures_util::future::try_join;
use keelring_verbs::{Step, WorkList};

use super::SlotRef;
use crate::connection::{CHUNK, CasOp};
use crate::layout::{EXTENSION_LEN, Extent, Layout, Part, Slot, SlotState};
use crate::{Branch, Connection, Fault, planted};

/// What was read of the first extensions.
#[derive(Default)]
pub(crate) struct Extensions {
    /// The numbers of those that exist.
    pub marked: Vec<u32>,
    /// The slots that were asked for.
    pub slots: Vec<SlotRef>,
    /// How many slots are in use, wanted or not, and the last of those.
    used: usize,
    last: Option<u32>,
}

impl Connection {
    /// Reads the slots of the parcel table and of its extensions that are not empty.
    pub async fn read_table(&self, step: impl Into<Step> + Copy) -> Result<Vec<SlotRef>, Fault> {
        self.read_table_for(step, |_| true).await
    }

    /// The same, but keeps only the `wanted` ones.
    pub async fn read_table_for(
        &self,
        step: impl Into<Step> + Copy,
        wanted: impl Fn(Slot) -> bool,
    ) -> Result<Vec<SlotRef>, Fault> {
        let is_used = |word: Slot| word.state != SlotState::Empty && wanted(word);
        let table = self.read_slots(step, self.layout.table());
        let (mut slots, extent) = try_join(table, self.read_extent(step)).await?;
        let extensions = self.read_extensions(step, extent.used(&self.layout), is_used).await?;
        self.close_extensions(extent, &extensions).await?;
        slots.retain(|at| is_used(at.word));
        slots.extend(extensions.slots);
        Ok(slots)
    }

    /// Reads the `wanted` slots of the extensions that are in use.
    pub(crate) async fn read_extended(
        &self,
        step: impl Into<Step> + Copy,
        wanted: impl Fn(Slot) -> bool,
    ) -> Result<Vec<SlotRef>, Fault> {
        let used = self.read_extent(step).await?.used(&self.layout);
        Ok(self.read_extensions(step, used, wanted).await?.slots)
    }

    /// Reads the `wanted` slots of so many extensions.
    pub(crate) async fn read_extensions(
        &self,
        step: impl Into<Step> + Copy,
        count: u32,
        wanted: impl Fn(Slot) -> bool,
    ) -> Result<Extensions, Fault> {
        let (layout, mut slots, mut used, mut last) = (&self.layout, Vec::new(), 0, None);
        let marked = self.read_marks(step, count).await?;
        let batch = |extension: u32| extension as usize / (CHUNK / Part::LEN);
        for extensions in marked.chunk_by(|&one, &other| batch(one) == batch(other)) {
            let span = layout.extended_slots(extensions[0]..extensions[extensions.len() - 1] + 1);
            let words = self.read_words(step, layout.slot(span.start), span.len() as u32).await?;
            for slot in extensions
                .iter()
                .flat_map(|&extension| layout.extended_slots(extension..extension + 1))
            {
                let word = Slot::from_word(words[(slot - span.start) as usize]);
                if word.state != SlotState::Empty {
                    used += 1;
                    if !(word.is_filling() && planted!("extension-closes-on-a-claim")) {
                        last = Some(slot);
                    }
                }
                if wanted(word) {
                    slots.push(SlotRef { slot, word });
                }
            }
        }
        Ok(Extensions { marked, slots, used, last })
    }

    /// Which of the first so many extensions exist.
    pub(crate) async fn read_marks(
        &self,
        step: impl Into<Step> + Copy,
        count: u32,
    ) -> Result<Vec<u32>, Fault> {
        let hosts = self.read_words(step, self.layout.slot(self.layout.host(0)), count).await?;
        Ok((0..count).filter(|&extension| Layout::is_marked(hosts[extension as usize])).collect())
    }

    pub(crate) async fn read_extent(&self, step: impl Into<Step> + Copy) -> Result<Extent, Fault> {
        let count = self.layout.geometry.extensions.min(1);
        Ok(Extent(self.read_words(step, Layout::EXTENT, count).await?.pop().unwrap_or(0)))
    }

    /// Takes both steps at once, each for what the reading before has left. Twice the parts' room stays open.
    async fn close_extensions(&self, extent: Extent, found: &Extensions) -> Result<(), Fault> {
        let (layout, Extensions { marked, used, last, .. }) = (&self.layout, found);
        let (was_open, was_used) = (extent.open(layout), extent.used(layout));
        let needed = marked.get(2 * used / EXTENSION_LEN as usize);
        let open = needed.map_or(was_open, |last| was_open.min(last + 1));
        let last = last.map(|slot| (slot - layout.all_slots()) / EXTENSION_LEN);
        let floor = if planted!("extension-closes-in-one-step") { open } else { was_open };
        let used = last.map_or(0, |last| last + 1).max(floor);
        if (open, used) != (was_open, was_used) || extent.is_garbled() {
            let (from, to) = (extent.0, extent.becoming(open, used).0);
            let close = CasOp { step: "extension.close", address: Layout::EXTENT, from, to };
            if self.cas_all(&[close]).await? == 1 && used < was_used {
                self.took(Branch::ExtensionClosed);
            }
        }
        Ok(())
    }

    /// Reads the pointers of those slots that are extended. That takes no round trip if none is.
    pub(crate) async fn read_pointers(
        &self,
        step: impl Into<Step> + Copy,
        slots: &[SlotRef],
    ) -> Result<Vec<Option<u64>>, Fault> {
        let mut work = WorkList::labelled(step);
        let read = |at: &SlotRef| Some(work.read_word(self.layout.pointer(at.slot)?));
        let reads = Vec::from_iter(slots.iter().map(read));
        if work.is_empty() {
            return Ok(vec![None; slots.len()]);
        }
        let replies = self.post(work).await?;
        Ok(reads.into_iter().map(|read| Some(replies.word(read?))).collect())
    }

    /// Finds the addresses of some parts' bodies. That of a part which has been freed may be in anybody's page.
    pub async fn locate_parts(
        &self,
        step: impl Into<Step> + Copy,
        slots: &[SlotRef],
    ) -> Result<Vec<u64>, Fault> {
        let pointers = slots.iter().zip(self.read_pointers(step, slots).await?);
        Ok(pointers.map(|(at, pointer)| self.layout.part_at(at.slot, pointer)).collect())
    }

    /// Reads the bodies of some parts, in one round trip, or in two if any is extended. A body that was not
    /// written under its slot's stamp is `None`.
    pub async fn read_parts(
        &self,
        step: impl Into<Step> + Copy,
        slots: &[SlotRef],
    ) -> Result<Vec<Option<Part>>, Fault> {
        let (bodies, mut work) = (self.locate_parts(step, slots).await?, WorkList::labelled(step));
        let reads = Vec::from_iter(bodies.into_iter().map(|body| work.read(body, Part::LEN)));
        let replies = self.post(work).await?;
        let decode = |(at, read): (&SlotRef, _)| {
            self.layout.decode_part(at.slot, at.word.stamp, replies.bytes(read))
        };
        Ok(slots.iter().zip(reads).map(decode).collect())
    }
}
