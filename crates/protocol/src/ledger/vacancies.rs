//! Positions for pages that a worker takes while the ledger stands still.

use super::Ledger;
use super::positions::{ROW_LEN, Run, rows_for};
use crate::layout::Layout;
use crate::{HeldPage, planted};

impl Ledger {
    /// Replaces `out` by up to so many vacant positions, each with the index zero. They stay vacant until a page is placed.
    pub fn vacancies(&self, layout: &Layout, count: usize, out: &mut Vec<HeldPage>) {
        let positions = &self.table.positions;
        // A reader takes a position for corrupt if not even all of the server's pages would need it.
        let most =
            if planted!("vacancy-beyond-the-last-row") { u32::MAX } else { layout.geometry.pages };
        let end = rows_for((positions.len() + count).min(most as usize));
        let first = positions.next.min(end);
        let vacant = (first..end).chain(0..first).flat_map(|row| {
            let columns = Run { row, mask: !positions.run(row).mask }.columns();
            columns.map(move |column| HeldPage::new(0, row * ROW_LEN as u32 + column as u32))
        });
        out.splice(.., vacant.take(count));
    }

    /// Like [`place`](Self::place), for pages that have the first of those positions already.
    pub fn place_at(&mut self, pages: &[HeldPage]) {
        let row_of = |page: &HeldPage| page.position() / ROW_LEN as u32;
        for pages in pages.chunk_by(|one, next| row_of(one) == row_of(next)) {
            let mask =
                pages.iter().fold(0, |mask, page| mask | 1 << (page.position() as usize % ROW_LEN));
            let run = Run { row: row_of(&pages[0]), mask };
            assert_eq!(
                self.table.positions.run(run.row).mask & mask,
                0,
                "a position has two pages"
            );
            self.table
                .set(run, &Vec::from_iter(pages.iter().map(|page| page.index().to_le_bytes())));
            self.table.positions.next = run.row;
            self.placed.push(run);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::layout::Geometry;

    #[test]
    fn no_vacancy_is_in_a_row_that_a_reader_refuses() {
        let (layout, mut vacant) = (Layout::new(Geometry::new(1024), 0), Vec::new());
        let mut ledger = Ledger::new();
        ledger.place(&Vec::from_iter(0..1_000), &mut Vec::new());
        ledger.vacancies(&layout, 1_000, &mut vacant);
        let last = vacant.iter().map(|page| page.position() / ROW_LEN as u32).max();
        assert_eq!(last, Some(rows_for(1024) - 1));
    }
}
