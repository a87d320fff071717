//! Reading another client's ledger back from the server.

use std::collections::BTreeMap;

use keelring_verbs::{Step, WorkList};

use super::fragment::{self, Fragment, Segment};
use super::record::Record;
use super::{Ledger, Used};
use crate::connection::{CHUNK, steps};
use crate::layout::{FRAGMENT_ALIGN, Layout, OwnerTag};
use crate::ring::SlotRef;
use crate::{Connection, Fault, Instant};

/// Reads the owner words, and lists each seat's segments.
pub(crate) async fn segments_by_seat(
    conn: &Connection,
    step: impl Into<Step> + Copy,
    wanted: impl Fn(u16) -> bool,
) -> Result<BTreeMap<u16, Vec<Segment>>, Fault> {
    let words = conn.read_words(step, conn.layout.owner(0), conn.layout.segments).await?;
    let mut by_seat = BTreeMap::<u16, Vec<Segment>>::new();
    for (index, word) in (0..).zip(words) {
        if let Some(owner) = OwnerTag::from_owner(word).filter(|owner| wanted(owner.seat)) {
            by_seat.entry(owner.seat).or_default().push(Segment { index, owner });
        }
    }
    Ok(by_seat)
}

/// Some segments and their bytes, by their indices.
type Contents = BTreeMap<u32, (Segment, Vec<u8>)>;

/// A ledger that was read back.
pub(crate) struct Recovered {
    pub ledger: Ledger,
    /// The claims that the ledger's newest record names. A seat finishes one record's moves before
    /// it commits the next, so these are the only committed moves that can still be tagged.
    pub moves: Vec<SlotRef>,
}

impl Recovered {
    /// Reads a seat's segments, unless its ledger is empty. They count only if the lease word still
    /// names `log_tail` afterwards, since the segments may have been reused meanwhile.
    pub async fn fetch(
        conn: &Connection,
        log_tail: u32,
        segments: &[Segment],
    ) -> Result<Contents, Fault> {
        let (layout, mut contents) = (&conn.layout, Contents::new());
        let len = layout.geometry.segment_len as usize;
        for segments in segments.chunks((CHUNK / len).min(1024)).take_while(|_| log_tail != 0) {
            let mut work = WorkList::new();
            work.label(steps::ADOPT_READ);
            let reads: Vec<_> =
                segments.iter().map(|at| work.read(layout.segment(at.index), len)).collect();
            let replies = conn.post(work).await?;
            for (&segment, read) in segments.iter().zip(reads) {
                contents.insert(segment.index, (segment, replies.bytes(read).to_vec()));
            }
        }
        Ok(contents)
    }

    /// Rebuilds the ledger that ends at `log_tail`, or gives `None` if the ledger fails a check.
    /// `renew_or_yield` runs between the steps of that long work.
    pub async fn rebuild(
        layout: &Layout,
        log_tail: u32,
        contents: Contents,
        mut renew_or_yield: impl AsyncFnMut() -> Result<(), Fault>,
    ) -> Result<Option<Recovered>, Fault> {
        let mut ledger = Ledger::new();
        let mut walk = Walk {
            next: log_tail,
            steps_left: contents.len() * (layout.geometry.segment_len as usize / FRAGMENT_ALIGN),
            contents,
            chain: Vec::new(),
            later_generation: None,
        };

        // Walk backwards, until the records have restated every row or the ledger begins.
        let (mut records, mut newest) = (Vec::new(), None);
        while walk.next != 0 {
            let Some(bytes) = walk.record(layout) else { return Ok(None) };
            let Some(Record { checkpoint, .. }) = Record::decode(&bytes) else { return Ok(None) };
            records.push((bytes, walk.chain.len()));
            if newest.get_or_insert(checkpoint.to).has_lapped(checkpoint.from) {
                break;
            }
            renew_or_yield().await?;
        }

        ledger.chain = walk.chain.into_iter().rev().collect();
        let mut moves = Vec::new();
        for (bytes, from_end) in records.into_iter().rev() {
            let record = Record::decode(&bytes).expect("it was decoded before");
            let replayed = record.replay(&mut ledger.table, layout.geometry.pages);
            let Some(newer) = replayed.and_then(|()| record.moves(layout)) else { return Ok(None) };
            ledger.push_entry(&record, (ledger.chain.len() - from_end) as u64);
            moves = newer;
            renew_or_yield().await?;
        }
        Ok((ledger.table.positions.len() == ledger.held).then_some(Recovered { ledger, moves }))
    }
}

/// A walk along the fragments, from the newest back.
struct Walk {
    contents: Contents,
    next: u32,
    /// A bound on the walk, since corrupt pointers could lead it in a circle.
    steps_left: usize,
    /// The segments passed so far.
    chain: Vec<Used>,
    later_generation: Option<u16>,
}

impl Walk {
    /// The bytes of the next record, unless a fragment fails its checks.
    fn record(&mut self, layout: &Layout) -> Option<Vec<u8>> {
        let mut parts = Vec::new();
        loop {
            self.steps_left = self.steps_left.checked_sub(1)?;
            let (index, offset) = fragment::follow(layout, self.next)?;
            let (segment, contents) = self.contents.get(&index)?;
            let fragment = Fragment::decode(layout, *segment, offset, contents)?;
            if self.chain.last().is_none_or(|used| used.segment != *segment) {
                self.chain.push(Used { segment: *segment, quiet_at: Instant(0) });
            }
            // A WRITE that a generation left in doubt aims just behind that generation's last
            // committed fragment. So that segment is not reused until the seat's quarantine has
            // ended.
            if self.later_generation.replace(fragment.generation) != Some(fragment.generation) {
                self.chain.last_mut()?.quiet_at = Instant::NEVER;
            }
            self.next = fragment.previous;
            parts.push(fragment.bytes);
            if fragment.starts_record {
                parts.reverse();
                return Some(parts.concat());
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::layout::Geometry;

    const OWNER: OwnerTag = OwnerTag { seat: 1, generation: 1 };

    /// The fragments of a ledger with two records, oldest first. Each record has two fragments, and
    /// each fragment begins a segment.
    fn fragments(layout: &Layout) -> Vec<Vec<u8>> {
        let (mut fragments, mut previous) = (Vec::new(), 0);
        for bytes in [[6; 36], [8; 36]] {
            let (front, back) = bytes.split_at(bytes.len() / 2);
            for (bytes, starts_record) in [(front, true), (back, false)] {
                let segment = Segment { index: fragments.len() as u32, owner: OWNER };
                let fragment = Fragment { previous, generation: 1, starts_record, bytes };
                fragment.encode(layout, segment, 0, fragments.push_mut(Vec::new()));
                previous = fragment::pointer(layout, segment.index, 0);
            }
        }
        fragments
    }

    /// How many records a walk from the last fragment finds, or `None` if the ledger fails a check.
    fn count_records(layout: &Layout, fragments: Vec<Vec<u8>>) -> Option<usize> {
        let segments = (0..).map(|index| (index, Segment { index, owner: OWNER }));
        let mut walk = Walk {
            next: fragment::pointer(layout, fragments.len() as u32 - 1, 0),
            steps_left: fragments.len(),
            contents: segments
                .zip(fragments)
                .map(|((index, at), bytes)| (index, (at, bytes)))
                .collect(),
            chain: Vec::new(),
            later_generation: None,
        };
        let mut records = 0;
        while walk.next != 0 {
            walk.record(layout)?;
            records += 1;
        }
        Some(records)
    }

    /// A flipped bit in a page id names another page and leaves the count of held pages right. Only
    /// the checksum then keeps a reclaimer from freeing a page that another client holds.
    #[test]
    fn a_flipped_bit_is_found_in_every_fragment_and_not_only_in_the_newest() {
        let layout = Layout::new(Geometry::new(4096), 7);
        let sound = fragments(&layout);
        assert_eq!(count_records(&layout, sound.clone()), Some(2));
        for (index, fragment) in sound.iter().enumerate() {
            for bit in 0..8 * fragment.len() {
                let mut damaged = sound.clone();
                damaged[index][bit / 8] ^= 1 << (bit % 8);
                assert_eq!(count_records(&layout, damaged), None, "bit {bit} of fragment {index}");
            }
        }
    }
}
