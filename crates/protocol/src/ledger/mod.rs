//! A seat's ledger: the log, in the server's memory, of the pages that it holds.
//!
//! Each page of a ledger has a *position*. Each commit appends one record, which names the slots that
//! it moved, the pages that it took with their positions, and the positions that it gave. So nothing
//! is ever looked up by a page's id. A record is stored as one *fragment* in each *segment* that it
//! touches.
//!
//! Each record also has a *checkpoint*: it restates all the pages of the next few rows of positions.
//! Once the checkpoints have covered every row, older records say nothing new, and their segments are
//! reused. So there is no pause for compaction. A ledger stays at about 7 bytes for each page held,
//! however its positions are scattered: a little over 4 in a checkpoint, and the rest in moves.
//!
//! A seat that gives everything back does so in the order of the checkpoints. A record then lists
//! hardly anything: it restates the rows that it gives as empty.

mod checkpoint;
mod fragment;
mod positions;
mod read;
mod record;
mod segments;
mod table;
#[cfg(test)]
mod tests;
mod vacancies;

use std::collections::{BTreeSet, VecDeque};

use keelring_verbs::WorkList;

use checkpoint::{Budget, Checkpoint, Cursor};
use fragment::Fragment;
pub(crate) use fragment::Segment;
pub use positions::Positions;
use positions::Run;
pub(crate) use read::{Recovered, segments_by_seat};
use record::{Encoder, Record};
pub(crate) use segments::SegmentCache;
use table::Table;

use crate::layout::{FRAGMENT_ALIGN, Layout};
use crate::ring::SlotRef;
use crate::{HeldPage, Instant, planted};

/// The pages that a record restates when it is written only to shorten the ledger.
const RESTATED_WHEN_COMPACTING: usize = 8 << 10;

/// How many pages a record may restate for each that it takes, so that the cursor keeps up with the takes.
const RESTATED_PER_TAKE: usize = 5;

/// The most pages that a record restates, so that its commit fits a work list.
const RESTATED_MAX: usize = 128 << 10;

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
    /// Where its checkpoint ends.
    end: Cursor,
    /// How many segments the ledger had ever begun before the one in which this record starts.
    first_segment: u64,
}

/// A record that is not committed yet.
pub(crate) struct Draft {
    bytes: Vec<u8>,
    /// The rows at the start of its checkpoint that the record gives whole.
    emptied: Checkpoint,
    /// How many of the ledger's `placed` runs the record takes.
    runs: usize,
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

/// The writer's copy of a ledger.
#[derive(Default)]
pub(crate) struct Ledger {
    /// The committed pages, and those that were placed since.
    table: Table,
    /// The positions of the latter.
    placed: Vec<Run>,
    /// How many of those runs workers may be using.
    kept: usize,
    held: usize,
    /// Where the next checkpoint begins.
    cursor: Cursor,
    entries: VecDeque<CommittedRecord>,
    chain: VecDeque<Used>,
    /// How many segments have left the front of `chain`.
    dropped: u64,
    /// Where the next fragment goes in the last segment, if more may be written there.
    offset: Option<usize>,
    /// The most pages that the link allows in a record, just to shorten the ledger.
    pub compacting_max: usize,
    /// The memory of the last record, for the next.
    buffer: Vec<u8>,
}

impl Ledger {
    pub fn new() -> Ledger {
        Ledger { compacting_max: usize::MAX, ..Ledger::default() }
    }

    /// How many pages the seat holds.
    pub fn held(&self) -> usize {
        self.held
    }

    /// Gives these pages positions, and appends them to `out`. The next draft takes them.
    pub fn place(&mut self, indices: &[u32], out: &mut Vec<HeldPage>) {
        self.table.place(indices, out, &mut self.placed);
    }

    /// Keeps the pages that are placed by now until a record takes them.
    pub fn keep_placed(&mut self) {
        self.kept = self.placed.len();
    }

    /// Forgets the other pages that are not committed. No staged record may be committed after this.
    pub fn unplace(&mut self) {
        for run in self.placed.drain(self.kept..).filter(|_| !planted!("withdrawn-take-stays")) {
            self.table.positions.clear(run);
        }
    }

    /// Replaces `out` by at least `count` of the seat's pages, or by all of them, in the order in
    /// which giving them is cheapest.
    pub fn list_next(&self, count: usize, out: &mut Vec<HeldPage>) {
        out.clear();
        let (first, end) = (self.cursor.row(), self.table.positions.rows());
        for row in (first..end).chain(0..first.min(end)) {
            if out.len() >= count {
                break;
            }
            self.table.list(row, out);
        }
    }

    /// Passes the ids of all the seat's pages to `each`, a few at a time.
    pub fn for_all(&self, mut each: impl FnMut(&[u32])) {
        let (mut pages, mut ids) = (Vec::new(), Vec::new());
        for row in 0..self.table.positions.rows() {
            self.table.list(row, &mut pages);
            ids.splice(.., pages.drain(..).map(HeldPage::index));
            each(&ids);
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
        // A page that is alone in its row takes up to 8 bytes.
        let fair = (15 * self.held + self.held.min(self.table.positions.rows() as usize)) / 2;
        let room = layout.geometry.segment_len as usize - FRAGMENT_ALIGN;
        self.chain.len() > fair.div_ceil(room) + 2
    }

    /// Encodes the record of some moves, which take all the placed pages and give `gave`. With no
    /// pages to move, the record only restates rows, which shortens the ledger.
    pub fn draft(&mut self, layout: &Layout, moves: &[SlotRef], gave: &[HeldPage]) -> Draft {
        let positions = &self.table.positions;
        let (taken, rows) = (positions.len() - self.held, positions.rows());
        let mut emptied = Checkpoint::empty(self.cursor);
        let listed = emptied.extend_over_emptied(positions, gave);
        let mut checkpoint = emptied;
        let budget = self.budget(layout, taken, listed.len(), gave.len() - listed.len());
        checkpoint.extend(positions, budget, &self.placed);

        let size = (positions.len().saturating_sub(gave.len()), rows);
        let buffer = std::mem::take(&mut self.buffer);
        let mut record = Encoder::new(buffer, size, checkpoint, moves, listed);
        for row in checkpoint.rows(rows).filter(|&row| !emptied.contains(row)) {
            record.add(&self.table, positions.run(row));
        }
        for &run in self.placed.iter().filter(|run| !checkpoint.contains(run.row)) {
            if !planted!("take-beyond-the-checkpoint-unlisted") {
                record.add(&self.table, run);
            }
        }
        // The next take should lie in the next checkpoint.
        if checkpoint.contains(positions.next) {
            self.table.positions.next = checkpoint.to.row();
        }
        Draft { bytes: record.bytes, emptied, runs: self.placed.len() }
    }

    /// What a record should restate. It lists so many gives, and gives so many more in whole rows.
    fn budget(&self, layout: &Layout, taken: usize, listed: usize, emptied: usize) -> Budget {
        let allowed = self.compacting_max.min(RESTATED_MAX);
        let least = if taken + listed + emptied == 0 {
            RESTATED_WHEN_COMPACTING.min(allowed / 2)
        } else if self.is_bloated(layout) && !planted!("bloated-ledger-stays") {
            (2 * (taken + listed + 16) + 4 * taken.min(listed)).min(allowed).max(listed)
        } else {
            0
        };
        let least = least.saturating_sub(emptied);
        Budget { least, most: (RESTATED_PER_TAKE * taken).min(allowed / 2).max(least) }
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
        let record = Record::decode(&draft.bytes).expect("we have encoded it");
        let positions = &mut self.table.positions;
        // Pages that were placed after the draft stay.
        self.placed.drain(..draft.runs);
        self.kept = self.kept.saturating_sub(draft.runs);
        for row in draft.emptied.rows(positions.rows()).skip(planted!("emptied-row-kept").into()) {
            positions.clear(Run { row, mask: u64::MAX });
        }
        self.placed.iter().for_each(|&run| positions.occupy(run));
        positions.vacate(record.gives());
        let placed: usize = self.placed.iter().map(|run| run.len()).sum();
        assert_eq!(positions.len() - placed, record.held, "a give names a page that is not held");
        self.table.shrink();

        let begun = self.dropped + self.chain.len() as u64;
        self.push_entry(&record, begun - u64::from(self.offset.is_some()));
        self.buffer = draft.bytes;
        self.chain.extend(fresh.into_iter().map(|segment| Used { segment, quiet_at: Instant(0) }));
        self.offset = Some(offset).filter(|&end| end < layout.geometry.segment_len as usize);

        while self.entries.len() > 1 && self.cursor.has_lapped(self.entries[0].end) {
            self.entries.pop_front();
        }
        let unneeded = self.entries[0].first_segment - self.dropped;
        self.dropped += unneeded;
        self.chain.drain(..unneeded as usize).collect()
    }

    fn push_entry(&mut self, record: &Record, first_segment: u64) {
        (self.held, self.cursor) = (record.held, record.checkpoint.to);
        self.entries.push_back(CommittedRecord { end: self.cursor, first_segment });
    }

    /// Stops appending to the last segment, because a WRITE in doubt may hit that segment until
    /// `quiet_at`.
    pub fn close_segment(&mut self, quiet_at: Instant) {
        if let (Some(_), Some(last)) = (self.offset.take(), self.chain.back_mut()) {
            last.quiet_at = quiet_at;
        }
    }

    /// Forgets a ledger that the lease word no longer names, and gives back its segments.
    pub fn discard(&mut self) -> Vec<Used> {
        std::mem::replace(self, Ledger::new()).chain.into()
    }
}
