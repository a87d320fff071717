//! What one commit adds to a ledger.
//!
//! ```text
//! held u32, the checkpoint's two cursors u64, moves u32, gives u32, the width of a give u8
//! moves      (slot u32, the word that claims it u64) each
//! gives      a position each
//! runs       (a varint, the run's columns, a page id u32 for each) each
//! ```
//!
//! A run's varint has the rows that were skipped since the last run, times eight, plus the number of
//! columns. Each column is then a byte. If that number is zero, the columns are a mask of 64 bits.
//!
//! To replay a record, empty the rows of its checkpoint, put its runs in place, and vacate its gives.

use super::checkpoint::{Checkpoint, Cursor};
use super::positions::{ROW_LEN, Run, rows_for};
use super::table::Table;
use crate::layout::{ByteReader, Layout, Slot};
use crate::ring::SlotRef;
use crate::{HeldPage, planted};

const MOVE_LEN: usize = 12;

/// A skip from a high row to a low one wraps around at this number.
const ROWS: u32 = 1 << 24;

/// Writes a record into a buffer.
pub(super) struct Encoder {
    pub bytes: Vec<u8>,
    next_row: u32,
}

impl Encoder {
    /// Begins a record in `bytes`. No position of `gave` is beyond `rows`.
    pub fn new(
        mut bytes: Vec<u8>,
        (held, rows): (usize, u32),
        checkpoint: Checkpoint,
        moves: &[SlotRef],
        gave: &[HeldPage],
    ) -> Encoder {
        let width = ((rows * ROW_LEN as u32).max(1).ilog2() / 8 + 1) as usize;
        bytes.clear();
        bytes.extend((held as u32).to_le_bytes());
        bytes.extend([checkpoint.from.0, checkpoint.to.0].map(u64::to_le_bytes).as_flattened());
        bytes.extend([moves.len() as u32, gave.len() as u32].map(u32::to_le_bytes).as_flattened());
        bytes.push(width as u8);
        for slot_ref in moves {
            bytes.extend(slot_ref.slot.to_le_bytes());
            bytes.extend(slot_ref.word.word().to_le_bytes());
        }
        // Each position is stored whole, and the next overwrites its zeros.
        let start = bytes.len();
        bytes.resize(start + width * gave.len() + 4, 0);
        let gives = &mut bytes[start..];
        for (at, page) in gave.iter().enumerate() {
            gives[width * at..][..4].copy_from_slice(&page.position().to_le_bytes());
        }
        bytes.truncate(start + width * gave.len());
        Encoder { bytes, next_row: checkpoint.from.row() }
    }

    /// Adds the pages of a run, if it has any.
    pub fn add(&mut self, table: &Table, run: Run) {
        if run.mask == 0 {
            return;
        }
        let listed =
            Some(run.len() as u32).filter(|&len| len < 8 && !planted!("sparse-rows-are-dear"));
        let mut head = (run.row.wrapping_sub(self.next_row) % ROWS) << 3 | listed.unwrap_or(0);
        while head >= 0x80 {
            self.bytes.push(head as u8 | 0x80);
            head >>= 7;
        }
        self.bytes.push(head as u8);
        match listed {
            Some(_) => self.bytes.extend(run.columns().map(|column| column as u8)),
            None => self.bytes.extend(run.mask.to_le_bytes()),
        }
        table.append_ids(run, &mut self.bytes);
        self.next_row = run.row + 1;
    }
}

/// A record whose header and lengths are in order.
pub(super) struct Record<'a> {
    /// The number of pages in the ledger after this record.
    pub held: usize,
    pub checkpoint: Checkpoint,
    moves: &'a [u8],
    gives: usize,
    width: usize,
    /// The gives, and then the runs.
    rest: &'a [u8],
}

impl<'a> Record<'a> {
    pub fn decode(bytes: &'a [u8]) -> Option<Record<'a>> {
        let mut reader = ByteReader(bytes);
        let held = reader.u32()? as usize;
        let checkpoint = Checkpoint { from: Cursor(reader.u64()?), to: Cursor(reader.u64()?) };
        let (moves, gives) = (reader.u32()? as usize, reader.u32()? as usize);
        let width = Some(reader.bytes(1)?[0].into()).filter(|width| (1..=4).contains(width))?;
        let moves = reader.bytes(MOVE_LEN * moves)?;
        (reader.0.len() >= width * gives).then_some(Record {
            held,
            checkpoint,
            moves,
            gives,
            width,
            rest: reader.0,
        })
    }

    /// The claims that the record commits, unless one is impossible.
    pub fn moves(&self, layout: &Layout) -> Option<Vec<SlotRef>> {
        let slot_ref = |bytes| {
            let mut reader = ByteReader(bytes);
            let slot =
                reader.u32().filter(|&slot| slot < layout.slots() || layout.has_part_slot(slot))?;
            let word = Slot::from_word(reader.u64()?);
            word.owner_tag().map(|_| SlotRef { slot, word })
        };
        self.moves.chunks(MOVE_LEN).map(slot_ref).collect()
    }

    /// The positions that the record lists as given.
    pub fn gives(&self) -> impl ExactSizeIterator<Item = u32> {
        let (rest, width) = (self.rest, self.width);
        (0..self.gives).map(move |at| match rest[width * at..].first_chunk() {
            Some(&bytes) => u32::from_le_bytes(bytes) & u32::MAX >> (32 - 8 * width),
            None => {
                rest[width * at..][..width].iter().rfold(0, |sum, &it| sum << 8 | u32::from(it))
            }
        })
    }

    /// Applies the record to `table`, or fails if it names a page or a position that cannot exist.
    pub fn replay(&self, table: &mut Table, pages: u32) -> Option<()> {
        let rows_max = rows_for(pages as usize);
        let checkpoint = Some(self.checkpoint).filter(|it| it.is_valid(rows_max))?;
        for row in checkpoint.rows(table.positions.rows()) {
            table.positions.clear(Run { row, mask: u64::MAX });
        }
        let mut reader = ByteReader(&self.rest[self.width * self.gives..]);
        let mut next_row = checkpoint.from.row();
        while !reader.0.is_empty() {
            let len = reader.0.iter().take(4).position(|byte| byte & 0x80 == 0)? + 1;
            let head =
                reader.bytes(len)?.iter().rfold(0, |sum, it| sum << 7 | u32::from(it & 0x7f));
            let mask = match head as usize % 8 {
                0 => reader.u64()?,
                len => reader.bytes(len)?.iter().fold(0, |mask, column| mask | 1 << (column % 64)),
            };
            let run = Run { row: (next_row + head / 8) % ROWS, mask };
            let ids = reader.bytes(4 * run.len())?.as_chunks().0;
            let highest = ids.iter().fold(0, |highest, id| u32::from_le_bytes(*id).max(highest));
            (run.row < rows_max && highest < pages).then(|| table.set(run, ids))?;
            next_row = run.row + 1;
        }
        table.positions.vacate(self.gives());
        Some(())
    }
}
