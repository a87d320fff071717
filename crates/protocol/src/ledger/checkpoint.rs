//! Which rows a record restates.
//!
//! A cursor goes round the rows. New pages get the vacancies just ahead of it, so a record's
//! checkpoint usually lists its takes as well.

use super::positions::{Positions, ROW_LEN, Run};
use crate::{HeldPage, planted};

/// The fewest ids in a checkpoint. They make up for the space that the record's headers take.
const IDS_MIN: usize = 16;

/// A place in the round: the lap in the high half, which may wrap around, and a row in the low half.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct Cursor(pub u64);

impl Cursor {
    const LAP: u64 = 1 << 32;

    pub fn row(self) -> u32 {
        self.0 as u32
    }

    /// Whether every row has been restated since `earlier`.
    pub fn has_lapped(self, earlier: Cursor) -> bool {
        let early = u64::from(planted!("ledger-trimmed-early"));
        self.0.wrapping_sub(earlier.0) >= Cursor::LAP - early
    }
}

/// The rows that a record restates, which are at most one lap. A lap ends beyond the last row.
#[derive(Clone, Copy, Debug)]
pub(super) struct Checkpoint {
    pub from: Cursor,
    pub to: Cursor,
}

/// How many pages that a record does not take it should restate.
pub(super) struct Budget {
    /// So many keep the ledger short.
    pub least: usize,
    /// So many may be worth it, to reach the pages that the record takes.
    pub most: usize,
}

impl Checkpoint {
    pub fn empty(at: Cursor) -> Checkpoint {
        Checkpoint { from: at, to: at }
    }

    pub fn is_valid(self, rows_max: u32) -> bool {
        self.to.0.wrapping_sub(self.from.0) <= Cursor::LAP
            && self.from.row().max(self.to.row()) <= rows_max
    }

    fn wraps(self) -> bool {
        self.from.0 / Cursor::LAP != self.to.0 / Cursor::LAP
    }

    pub fn contains(self, row: u32) -> bool {
        let (is_after, is_before) = (row >= self.from.row(), row < self.to.row());
        if self.wraps() { is_after || is_before } else { is_after && is_before }
    }

    /// The checkpoint's rows that are below `end`, in order.
    pub fn rows(self, end: u32) -> impl Iterator<Item = u32> {
        let (from, to) = (self.from.row(), self.to.row().min(end));
        if self.wraps() { (from..end).chain(0..to) } else { (from..to).chain(0..0) }
    }

    /// The row that would come next, and this checkpoint with that row. There is none after a lap.
    fn grown(self, positions: &Positions) -> Option<(Run, Checkpoint)> {
        let lap = Cursor(self.from.0.wrapping_add(Cursor::LAP));
        let mut at = self.to;
        if at.row() >= positions.rows() && !self.wraps() {
            at = Cursor(lap.0 - u64::from(lap.row()));
        }
        // Once the last row is behind it, nothing lies between the cursor and where it began.
        let to = if at.row() >= positions.rows() { lap } else { Cursor(at.0 + 1) };
        let to = if at == lap { lap } else { to };
        let run = if at == lap { Run { row: at.row(), mask: 0 } } else { positions.run(at.row()) };
        (self.to != lap).then_some((run, Checkpoint { to, ..self }))
    }

    /// Takes in the rows whose pages are the first of `gave`, and gives the rest of those.
    pub fn extend_over_emptied<'a>(
        &mut self,
        positions: &Positions,
        mut gave: &'a [HeldPage],
    ) -> &'a [HeldPage] {
        while !gave.is_empty()
            && let Some((run, grown)) = self.grown(positions)
            && let Some((front, rest)) = gave.split_at_checked(run.len())
        {
            let differs = |page: &HeldPage| (page.position() / ROW_LEN as u32) ^ run.row;
            let is_other = front.iter().fold(0, |any, page| any | differs(page)) != 0;
            if is_other && !planted!("wrong-row-emptied") {
                break;
            }
            (*self, gave) = (grown, rest);
        }
        gave
    }

    /// Takes in further rows, as far as the budget says. The record takes the runs `taken`.
    pub fn extend(&mut self, positions: &Positions, budget: Budget, mut taken: &[Run]) {
        while taken.split_first().is_some_and(|(run, _)| self.contains(run.row)) {
            taken = &taken[1..];
        }
        let (mut old, mut all) = (0, if self.to == self.from { 0 } else { IDS_MIN });
        while (all < IDS_MIN || old < if taken.is_empty() { budget.least } else { budget.most })
            && let Some((run, grown)) = self.grown(positions)
        {
            let mut mask = run.mask;
            while let Some((new, rest)) = taken.split_first().filter(|(new, _)| new.row == run.row)
            {
                (mask, taken) = (mask & !new.mask, rest);
            }
            (*self, old, all) = (grown, old + mask.count_ones() as usize, all + run.len());
        }
    }
}
