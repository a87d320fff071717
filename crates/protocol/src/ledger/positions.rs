//! Which positions have pages, and which a new page gets.
//!
//! Positions come in *rows* of 64. New pages fill the vacancies of one row after another, and begin
//! again at the first row when they reach a third more positions than there are pages. So a
//! refill touches memory in order, and the high positions of a seat that once held much die out.

use std::hint::black_box;

use crate::HeldPage;

/// The rows in a cache line.
const LINE_LEN: usize = 8;

/// The positions in a row.
pub(super) const ROW_LEN: usize = u64::BITS as usize;

/// Some positions of one row.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Run {
    pub row: u32,
    pub mask: u64,
}

impl Run {
    pub fn len(self) -> usize {
        self.mask.count_ones() as usize
    }

    /// The places of the positions within their row, in rising order.
    pub fn columns(mut self) -> impl ExactSizeIterator<Item = usize> {
        (0..self.len()).map(move |_| {
            let column = self.mask.trailing_zeros() as usize % ROW_LEN;
            self.mask &= self.mask.wrapping_sub(1);
            column
        })
    }
}

/// The rows within which so many pages get their positions.
pub(super) fn rows_for(pages: usize) -> u32 {
    ((pages + pages / 3) / ROW_LEN + 1) as u32
}

/// The positions of one holder's pages on one server.
#[derive(Debug, Default)]
pub struct Positions {
    /// For each row, a bit for each position that has a page.
    rows: Vec<u64>,
    len: usize,
    /// The row that is filled next.
    pub(super) next: u32,
}

impl Positions {
    /// Gives each of these pages a position, and appends them to `out`.
    pub fn place(&mut self, indices: &[u32], out: &mut Vec<HeldPage>) {
        self.place_with(indices, out, |_, _| {});
    }

    /// The same, and tells `each` of every run and its pages.
    pub(super) fn place_with(
        &mut self,
        mut indices: &[u32],
        out: &mut Vec<HeldPage>,
        mut each: impl FnMut(Run, &[HeldPage]),
    ) {
        let end = rows_for(self.len + indices.len());
        out.reserve(indices.len());
        while !indices.is_empty() {
            if self.next >= end {
                self.next = 0;
            }
            let (row, start) = (self.next, out.len());
            let mut vacant = !self.run(row).mask;
            if vacant != 0 {
                let (before, count) = (vacant, indices.len().min(vacant.count_ones() as usize));
                out.extend(indices[..count].iter().map(|&index| {
                    let column = vacant.trailing_zeros();
                    vacant &= vacant - 1;
                    HeldPage::new(index, row * ROW_LEN as u32 + column)
                }));
                let run = Run { row, mask: before ^ vacant };
                self.occupy(run);
                each(run, &out[start..]);
                indices = &indices[count..];
            }
            self.next += u32::from(vacant == 0);
        }
    }

    /// Vacates those of these positions that have pages.
    ///
    /// Their rows are seldom in the cache. If they touch most of its lines, those are best loaded in order.
    pub fn vacate(&mut self, positions: impl ExactSizeIterator<Item = u32>) {
        let (rows, mut vacated) = (&mut self.rows[..], 0);
        if positions.len() > rows.len() / LINE_LEN {
            black_box(rows.iter().step_by(LINE_LEN).fold(0, |any, row| any | row));
        }
        for position in positions.map(|position| position as usize) {
            if let Some(row) = rows.get_mut(position / ROW_LEN) {
                vacated += (*row >> (position % ROW_LEN) & 1) as usize;
                *row &= !(1 << (position % ROW_LEN));
            }
        }
        self.len -= vacated;
    }

    pub(super) fn len(&self) -> usize {
        self.len
    }

    /// No later row has a page.
    pub(super) fn rows(&self) -> u32 {
        self.rows.len() as u32
    }

    /// The positions of a row that have pages.
    pub(super) fn run(&self, row: u32) -> Run {
        Run { row, mask: self.rows.get(row as usize).copied().unwrap_or(0) }
    }

    pub(super) fn occupy(&mut self, run: Run) {
        self.rows.resize(self.rows.len().max(run.row as usize + 1), 0);
        let row = &mut self.rows[run.row as usize];
        self.len += (run.mask & !*row).count_ones() as usize;
        *row |= run.mask;
    }

    pub(super) fn clear(&mut self, run: Run) {
        if let Some(row) = self.rows.get_mut(run.row as usize) {
            self.len -= (run.mask & *row).count_ones() as usize;
            *row &= !run.mask;
        }
    }

    /// Forgets the empty rows at the end.
    pub(super) fn shrink(&mut self) {
        while self.rows.pop_if(|row| *row == 0).is_some() {}
    }
}
