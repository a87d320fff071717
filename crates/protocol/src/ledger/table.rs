//! The page at each position.

use super::positions::{Positions, ROW_LEN, Run};
use crate::HeldPage;

/// The rows that are allocated together, so that growth copies nothing.
const BLOCK_ROWS: usize = 16;

/// A page's index, as a record has it.
pub(super) type Id = [u8; 4];

type Block = [[Id; ROW_LEN]; BLOCK_ROWS];

#[derive(Default)]
pub(super) struct Table {
    pub positions: Positions,
    blocks: Vec<Option<Box<Block>>>,
}

impl Table {
    /// Gives these pages positions, and appends them to `out` and their runs to `runs`.
    pub fn place(&mut self, indices: &[u32], out: &mut Vec<HeldPage>, runs: &mut Vec<Run>) {
        let Table { positions, blocks } = self;
        positions.place_with(indices, out, |run, pages| {
            let ids = provide(blocks, run.row);
            for page in pages {
                ids[page.position() as usize % ROW_LEN] = page.index().to_le_bytes();
            }
            runs.push(run);
        });
    }

    /// Puts one id at each position of a run.
    pub fn set(&mut self, run: Run, ids: &[Id]) {
        self.positions.occupy(run);
        let row = provide(&mut self.blocks, run.row);
        run.columns().zip(ids).for_each(|(column, id)| row[column] = *id);
    }

    /// Appends the ids at a run's positions, which have pages.
    pub fn append_ids(&self, run: Run, out: &mut Vec<u8>) {
        let ids = self.row(run.row);
        if run.mask == u64::MAX {
            return out.extend_from_slice(ids.as_flattened());
        }
        let mut packed = [Id::default(); ROW_LEN];
        packed.iter_mut().zip(run.columns()).for_each(|(id, column)| *id = ids[column]);
        out.extend_from_slice(packed[..run.len()].as_flattened());
    }

    /// Appends a row's pages to `out`.
    pub fn list(&self, row: u32, out: &mut Vec<HeldPage>) {
        let (run, first) = (self.positions.run(row), row * ROW_LEN as u32);
        if run.mask != 0 {
            let ids = self.row(row);
            let page = |at: usize| HeldPage::new(u32::from_le_bytes(ids[at]), first + at as u32);
            out.extend(run.columns().map(page));
        }
    }

    /// Frees the memory of the empty rows at the end, except for those that will soon be used again.
    pub fn shrink(&mut self) {
        self.positions.shrink();
        self.blocks.truncate(2 * (self.positions.rows() as usize / BLOCK_ROWS + 8));
    }

    fn row(&self, row: u32) -> &[Id; ROW_LEN] {
        let block = self.blocks[row as usize / BLOCK_ROWS].as_ref();
        &block.expect("a row that has pages has memory")[row as usize % BLOCK_ROWS]
    }
}

fn provide(blocks: &mut Vec<Option<Box<Block>>>, row: u32) -> &mut [Id; ROW_LEN] {
    let block = row as usize / BLOCK_ROWS;
    if block >= blocks.len() {
        blocks.resize_with(block + 1, || None);
    }
    &mut blocks[block].get_or_insert_with(bytemuck::zeroed_box)[row as usize % BLOCK_ROWS]
}
