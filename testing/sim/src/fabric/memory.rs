//! The workers' memory, which transfers name by made-up addresses.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;

use keelring_protocol::layout::PAGE_SIZE;
use keelring_verbs::channel::Extent;

use crate::base::executor::Time;
use crate::world::World;

/// The buffers of the transfers that have not ended, by their keys.
#[derive(Default)]
pub(crate) struct Memory {
    buffers: RefCell<BTreeMap<usize, Buffer>>,
    last_key: Cell<usize>,
}

pub(crate) struct Buffer {
    pub bytes: Vec<u8>,
    /// The page that the worker holds, unless the transfer reads a parcel or is mere load.
    pub page: Option<u32>,
    pub step: &'static str,
    pub began: Time,
}

impl Memory {
    /// Where a page of zeros is. No buffer has its key.
    pub const ZEROS: *mut u8 = Memory::address(0, 0);

    pub const fn address(key: usize, offset: usize) -> *mut u8 {
        std::ptr::without_provenance_mut(key << 32 | offset)
    }

    pub fn new_key(&self) -> usize {
        self.last_key.update(|key| key + 1);
        self.last_key.get()
    }

    pub fn insert(&self, key: usize, buffer: Buffer) {
        self.buffers.borrow_mut().insert(key, buffer);
    }

    pub fn remove(&self, key: usize) -> Buffer {
        self.buffers.borrow_mut().remove(&key).expect("a job ends once")
    }

    /// Gives access to an extent's buffer and its offset there, and ends the run if its transfer is over.
    pub fn access(&self, world: &World, extent: &Extent, access: impl FnOnce(&mut Buffer, usize)) {
        let (key, offset) = (extent.local.addr() >> 32, extent.local.addr() as u32 as usize);
        match self.buffers.borrow_mut().get_mut(&key) {
            Some(buffer) => access(buffer, offset),
            None if key == 0 => {
                let (bytes, began) = (vec![0; PAGE_SIZE], world.now());
                access(&mut Buffer { bytes, page: None, step: "page.write", began }, offset);
            }
            None => world.fail("corrupt", "a buffer is touched after its transfer".into()),
        }
    }
}
