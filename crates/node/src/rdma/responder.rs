//! The memory that the node offers through its device.

use std::fs::File;
use std::io::{self, Write};
use std::ptr::NonNull;
use std::rc::Rc;
use std::sync::Arc;

use keelring_verbs::ibverbs::wire::{Offer, SCRATCH_COUNTER_START, SCRATCH_LEN};
use keelring_verbs::ibverbs::{Access, MemoryRegion, Nic};
use memmap2::MmapRaw;
use rustix::fs::{MemfdFlags, memfd_create};

use crate::{Error, Region};

/// A device that serves a region. The registrations drop before the memory that they pin.
pub(super) struct Responder {
    pub nic: Arc<Nic>,
    pub offer: Offer,
    _registrations: [MemoryRegion; 2],
    pub region: Rc<Region>,
    _scratch: (File, MmapRaw),
}

impl Responder {
    pub fn new(nic: Arc<Nic>, region: Rc<Region>, on_demand: bool) -> Result<Self, Error> {
        let scratch = map_scratch()?;
        let register = |start: *mut u8, len: usize, access| {
            let start = NonNull::new(start).expect("mapped memory is not at address zero");
            // SAFETY: both outlive their registrations, and this process does not look into them.
            unsafe { MemoryRegion::new(&nic, NonNull::slice_from_raw_parts(start, len), access) }
        };
        let access = if on_demand { Access::RemoteOnDemand } else { Access::Remote };
        let registrations = [
            register(region.as_ptr(), region.len() as usize, access)?,
            register(scratch.1.as_mut_ptr(), SCRATCH_LEN, Access::Remote)?,
        ];
        let offer = Offer {
            region: registrations[0].window(),
            scratch: registrations[1].window(),
            page_len: region.page_len().into(),
        };
        log::info!("serving through {nic}, on pages of {} KiB", offer.page_len.get() >> 10);
        Ok(Self { nic, offer, _registrations: registrations, region, _scratch: scratch })
    }
}

/// The scratch memory is a mapping of its own, so that peers reach nothing else of this process.
fn map_scratch() -> io::Result<(File, MmapRaw)> {
    let mut file = File::from(memfd_create("keelring-scratch", MemfdFlags::CLOEXEC)?);
    file.write_all(&SCRATCH_COUNTER_START.to_le_bytes())?;
    file.set_len(SCRATCH_LEN as u64)?;
    let map = MmapRaw::map_raw(&file)?;
    Ok((file, map))
}
