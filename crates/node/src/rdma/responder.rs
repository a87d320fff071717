//! The memory that the node offers through its device.

use std::ptr::NonNull;
use std::rc::Rc;
use std::sync::Arc;

use keelring_verbs::ibverbs::wire::{DeviceLabel, LABEL_ADDRESS, Offer};
use keelring_verbs::ibverbs::{Access, MemoryRegion, Nic};

use super::board::Board;
use crate::{Error, Region};

/// A device that serves a region. The registrations drop before the memory that they pin.
pub(super) struct Responder {
    pub nic: Arc<Nic>,
    pub offer: Offer,
    _registrations: [MemoryRegion; 2],
    pub region: Rc<Region>,
    pub board: Board,
}

impl Responder {
    pub fn new(nic: Arc<Nic>, region: Rc<Region>, on_demand: bool) -> Result<Self, Error> {
        let board = Board::new()?;
        // SAFETY: the label lies within the scratch memory and needs no alignment. No device has the memory yet.
        unsafe {
            board
                .map
                .as_mut_ptr()
                .add(LABEL_ADDRESS as usize)
                .cast::<DeviceLabel>()
                .write(nic.label())
        };
        let register = |start: *mut u8, len: usize, access| {
            let start = NonNull::new(start).expect("mapped memory is not at address zero");
            // SAFETY: both outlive their registrations, and this process uses only atomics on them.
            unsafe { MemoryRegion::new(&nic, NonNull::slice_from_raw_parts(start, len), access) }
        };
        let access = if on_demand { Access::RemoteOnDemand } else { Access::Remote };
        let registrations = [
            register(region.as_ptr(), region.len() as usize, access)?,
            register(board.map.as_mut_ptr(), board.map.len(), Access::Remote)?,
        ];
        let offer = Offer {
            region: registrations[0].window(),
            scratch: registrations[1].window(),
            page_len: region.page_len().into(),
            ack_address: 0.into(),
        };
        log::info!("serving through {nic}, on pages of {} KiB", offer.page_len.get() >> 10);
        Ok(Self { nic, offer, _registrations: registrations, region, board })
    }
}
