//! A seat's ledger: the log, in the server's memory, of the pages that it holds.
//!
//! Each commit appends one record, which names the slots that it moved and lists their page ids. A
//! record is stored as one *fragment* in each *segment* that it touches.
//!
//! The range of page ids is divided into *buckets*. Each record also checkpoints the next few
//! buckets: it lists all the ids that the seat holds in them, about as many ids as the record
//! moved. Once the checkpoints have covered every bucket, older records say nothing new, and their
//! segments are reused. So there is no pause for compaction. A ledger stays at about 6 bytes for
//! each page held: 2 for the page's place in a checkpoint, and 4 for one move.
//!
//! A seat that gives everything back does so in the order of the checkpoints. A record then lists
//! hardly any ids: it checkpoints the buckets that it gives as empty.

mod fragment;
mod id_set;
mod read;
mod record;
mod segments;

use std::collections::{BTreeSet, VecDeque};

use keelring_verbs::WorkList;

use fragment::Fragment;
pub(crate) use fragment::Segment;
use id_set::IdSet;
pub(crate) use read::{Recovered, segments_by_seat};
use record::CheckpointRange;
pub(crate) use segments::SegmentCache;

use crate::Instant;
use crate::layout::{FRAGMENT_ALIGN, Layout};
use crate::planted;
use crate::ring::SlotRef;

/// The ids that each record checkpoints on top of those that it moves. They make up for the space
/// that the record's headers take.
const CHECKPOINT_MIN: usize = 16;

/// The ids that a record checkpoints when it is written only to shorten the ledger.
const CHECKPOINT_WHEN_COMPACTING: usize = 16 << 10;

/// A segment that has committed records.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Used {
    pub segment: Segment,
    /// Until this time, a WRITE of an earlier generation may still land in the segment's unused
    /// part.
    pub quiet_at: Instant,
}

/// What the writer remembers of a committed record.
struct CommittedRecord {
    buckets: u32,
    /// How many segments the ledger had ever begun before the one in which this record starts.
    first_segment: u64,
}

/// A record that is not committed yet.
pub(crate) struct Draft {
    bytes: Vec<u8>,
    checkpoint_range: CheckpointRange,
    /// How many buckets at the start of that range the record gives whole.
    emptied: u32,
    held: usize,
}

impl Draft {
    /// The bytes of the record, without the headers of its fragments.
    pub fn len(&self) -> usize {
        self.bytes.len()
    }
}

/// A draft whose WRITEs have been added to a work list.
pub(crate) struct Staged {
    draft: Draft,
    /// The value that the lease word's `log_tail` must get to commit this record.
    pub log_tail: u32,
    /// The segments of which this record is the first user.
    pub fresh: Vec<Segment>,
    offset: usize,
}

/// The writer's copy of a committed ledger.
pub(crate) struct Ledger {
    set: IdSet,
    held: usize,
    /// The bucket that the next record checkpoints first.
    cursor: u32,
    entries: VecDeque<CommittedRecord>,
    /// How many buckets the records in `entries` have checkpointed, in all.
    covered: u32,
    chain: VecDeque<Used>,
    /// How many segments have left the front of `chain`.
    dropped: u64,
    /// Where the next fragment goes in the last segment, if more may be written there.
    offset: Option<usize>,
    /// The most ids that the link allows in a record, just to shorten the ledger.
    pub compacting_max: usize,
}

impl Ledger {
    pub fn new(layout: &Layout) -> Ledger {
        Ledger {
            set: IdSet::new(layout.geometry.pages),
            held: 0,
            cursor: 0,
            entries: VecDeque::new(),
            covered: 0,
            chain: VecDeque::new(),
            dropped: 0,
            offset: None,
            compacting_max: usize::MAX,
        }
    }

    /// How many pages the seat holds.
    pub fn held(&self) -> usize {
        self.held
    }

    /// The number of buckets into which the page ids are divided.
    pub fn buckets(&self) -> u32 {
        self.set.buckets()
    }

    /// Appends the seat's pages in one bucket to `out`.
    pub fn list(&mut self, bucket: u32, out: &mut Vec<u32>) {
        self.set.list(bucket, out);
    }

    /// Replaces `out` by at least `count` of the seat's pages, or by all of them, in the order in
    /// which giving them is cheapest.
    pub fn list_next(&mut self, count: usize, out: &mut Vec<u32>) {
        out.clear();
        for bucket in (self.cursor..self.buckets()).chain(0..self.cursor) {
            if out.len() < count {
                self.set.list(bucket, out);
            }
        }
    }

    /// Whether the segment has records that still count.
    pub fn lies_in(&self, segment: Segment) -> bool {
        self.chain.iter().any(|used| used.segment == segment)
    }

    /// Those of the segments in which the ledger does not lie.
    pub fn spare_among(&self, segments: &[Segment]) -> impl Iterator<Item = Segment> {
        let used = BTreeSet::from_iter(self.chain.iter().map(|used| used.segment.index));
        segments.iter().copied().filter(move |at| !used.contains(&at.index))
    }

    /// Whether the ledger takes much more space than its pages need, as it does after a bulk
    /// return.
    pub fn is_bloated(&self, layout: &Layout) -> bool {
        let fair = 7 * self.held + 8 * self.held.min(self.buckets() as usize);
        let room = layout.geometry.segment_len as usize - FRAGMENT_ALIGN;
        self.chain.len() > fair.div_ceil(room) + 2
    }

    /// Encodes the record of some moves. With no pages to move, the record only checkpoints
    /// buckets, which shortens the ledger.
    pub fn draft(
        &mut self,
        layout: &Layout,
        moves: &[SlotRef],
        took: &[&[u32]],
        gave: &[u32],
    ) -> Draft {
        let taken: usize = took.iter().map(|ids| ids.len()).sum();
        let held = (self.held + taken).saturating_sub(gave.len());
        let (mut emptied, mut rest) = (0, gave);
        while emptied < self.buckets()
            && let Some(after) = self.set.strip((self.cursor + emptied) % self.buckets(), rest)
        {
            (emptied, rest) = (emptied + 1, after);
        }
        let toggles = [took, &[rest]].concat();
        let budget = match taken + gave.len() {
            0 => CHECKPOINT_WHEN_COMPACTING.min(self.compacting_max),
            _ if self.is_bloated(layout) && taken + rest.len() <= self.compacting_max => {
                2 * (taken + rest.len() + CHECKPOINT_MIN)
            }
            _ => taken + rest.len() + CHECKPOINT_MIN,
        };
        // The ids of the emptied buckets count as checkpointed.
        let budget = budget.saturating_sub(gave.len() - rest.len());
        let empty = CheckpointRange { first: self.cursor, count: emptied };
        let (bytes, checkpoint_range) =
            record::encode(&mut self.set, empty, budget, held, moves, &toggles);
        Draft { bytes, checkpoint_range, emptied, held }
    }

    /// How many fresh segments a draft needs.
    pub fn segments_for(&self, layout: &Layout, draft: &Draft) -> usize {
        let len = layout.geometry.segment_len as usize;
        let room = |offset| len - offset - fragment::HEADER_LEN;
        draft.bytes.len().saturating_sub(self.offset.map_or(0, room)).div_ceil(room(0))
    }

    /// Adds the WRITEs that append a draft to the ledger that ends at `log_tail`.
    pub fn stage(
        &self,
        layout: &Layout,
        work: &mut WorkList,
        draft: Draft,
        fresh: Vec<Segment>,
        (mut log_tail, generation): (u32, u16),
    ) -> Staged {
        let open = self.chain.back().map(|used| used.segment).zip(self.offset);
        let (mut rest, mut end) = (&draft.bytes[..], 0);
        for (segment, offset) in open.into_iter().chain(fresh.iter().map(|&segment| (segment, 0))) {
            let room = layout.geometry.segment_len as usize - offset - fragment::HEADER_LEN;
            let starts_record = rest.len() == draft.bytes.len();
            let (bytes, after) = rest.split_at(room.min(rest.len()));
            let fragment = Fragment { previous: log_tail, generation, starts_record, bytes };
            let address = layout.segment(segment.index) + offset as u64;
            work.write_with(address, |out| fragment.encode(layout, segment, offset, out));
            log_tail = fragment::pointer(layout, segment.index, offset);
            (rest, end) = (after, offset + fragment::HEADER_LEN + bytes.len());
        }
        assert!(rest.is_empty(), "`fresh` has as many segments as `segments_for` asked for");
        Staged { draft, log_tail, fresh, offset: end.next_multiple_of(FRAGMENT_ALIGN) }
    }

    /// Applies a record whose commit won, and gives back the segments that are no longer needed.
    pub fn commit(&mut self, layout: &Layout, staged: Staged) -> Vec<Used> {
        let Staged { draft, fresh, offset, .. } = staged;
        for step in planted!("emptied-bucket-kept").into()..draft.emptied {
            self.set.replace((self.cursor + step) % self.buckets(), &[]);
        }
        self.set.toggle(record::toggles(&draft.bytes));
        self.held = draft.held;
        let begun = self.dropped + self.chain.len() as u64;
        self.push_entry(draft.checkpoint_range, begun - u64::from(self.offset.is_some()));
        self.chain.extend(fresh.into_iter().map(|segment| Used { segment, quiet_at: Instant(0) }));
        self.offset = Some(offset).filter(|&end| end < layout.geometry.segment_len as usize);

        while self.covered - self.entries[0].buckets
            + u32::from(planted!("ledger-trimmed-early") && self.entries.len() > 1)
            >= self.buckets()
        {
            self.covered -= self.entries[0].buckets;
            self.entries.pop_front();
        }
        let unneeded = self.entries[0].first_segment - self.dropped;
        self.dropped += unneeded;
        self.chain.drain(..unneeded as usize).collect()
    }

    fn push_entry(&mut self, checkpoint_range: CheckpointRange, first_segment: u64) {
        self.entries.push_back(CommittedRecord { buckets: checkpoint_range.count, first_segment });
        self.covered += checkpoint_range.count;
        self.cursor = (checkpoint_range.first + checkpoint_range.count) % self.buckets();
    }

    /// Stops appending to the last segment, because a WRITE in doubt may hit that segment until
    /// `quiet_at`.
    pub fn close_segment(&mut self, quiet_at: Instant) {
        if let (Some(_), Some(last)) = (self.offset.take(), self.chain.back_mut()) {
            last.quiet_at = quiet_at;
        }
    }

    /// Forgets a ledger that the lease word no longer names, and gives back its segments.
    pub fn discard(&mut self, layout: &Layout) -> Vec<Used> {
        std::mem::replace(self, Ledger::new(layout)).chain.into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::layout::{Geometry, OwnerTag};

    /// Commits a record, replays it on a reader's copy, and gives its length.
    fn commit(layout: &Layout, ledger: &mut Ledger, copy: &mut IdSet, moved: [&[u32]; 2]) -> usize {
        let draft = ledger.draft(layout, &[], &[moved[0]], moved[1]);
        let record = record::Record::decode(layout, ledger.buckets(), &draft.bytes).unwrap();
        record.replay(copy, layout.geometry.pages).unwrap();
        let segment = Segment { index: 0, owner: OwnerTag { seat: 1, generation: 1 } };
        let (len, fresh) = (draft.len(), vec![segment; ledger.segments_for(layout, &draft)]);
        ledger.commit(layout, ledger.stage(layout, &mut WorkList::new(), draft, fresh, (0, 1)));
        len
    }

    #[test]
    fn giving_everything_back_in_order_lists_few_ids_and_a_reader_sees_what_is_left() {
        let layout = Layout::new(Geometry::new(1 << 20), 7);
        let (mut ledger, mut copy) = (Ledger::new(&layout), IdSet::new(1 << 20));
        let mut held = fastrand::Rng::with_seed(1).choose_multiple(0..1 << 20, 100_000);
        for took in held.chunks(3000) {
            commit(&layout, &mut ledger, &mut copy, [took, &[]]);
        }
        let (mut written, mut gave) = (0, Vec::new());
        held.sort_unstable();
        while !held.is_empty() {
            ledger.list_next(4000, &mut gave);
            gave.truncate(4000);
            written += commit(&layout, &mut ledger, &mut copy, [&[], &gave]);
            gave.sort_unstable();
            held.retain(|id| gave.binary_search(id).is_err());
            for set in [&mut ledger.set, &mut copy] {
                let mut left = Vec::new();
                (0..set.buckets()).for_each(|bucket| set.list(bucket, &mut left));
                left.sort_unstable();
                assert!(left == held);
            }
        }
        assert!(written < 10_000, "{written} bytes for 100,000 pages");
    }
}
