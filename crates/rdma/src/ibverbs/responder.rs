//! The node's side of the device: registered memory, and queue pairs that lead to it.

use std::net::IpAddr;
use std::ptr::NonNull;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use keelring_node::{Config, Region};
use sideway::ibverbs::AccessFlags;
use sideway::ibverbs::completion::BasicCompletionQueue;
use sideway::ibverbs::memory_region::MemoryRegion;

use super::nic::{Nic, failed};
use super::pairs::{Endpoint, Pairs};
use super::wire::Offer;
use crate::{Device, Error};

/// The probe's first value. Its bytes differ, so that a swap shows.
pub const PROBE_START: u64 = 0x0102_0304_0506_0708;

/// A device that serves a region. The registrations drop before the memory that they pin.
pub struct Responder {
    nic: Nic,
    /// A queue pair must have one, though nothing is ever posted here.
    completions: Arc<BasicCompletionQueue>,
    region_registration: Arc<MemoryRegion>,
    probe_registration: Arc<MemoryRegion>,
    pub region: Region,
    _probe: Arc<AtomicU64>,
}

impl Responder {
    /// Opens the device, and only then the region, which it pins.
    pub fn open(config: &Config, device: &Device, address: IpAddr) -> Result<Self, Error> {
        let nic = Nic::open(device, address)?;
        nic.gid()?;
        let region = Region::open(&config.region_path, config.region_len)?;
        let probe = Arc::new(AtomicU64::new(PROBE_START.to_le()));
        let register = |start: *mut u8, len: u64| {
            let start = NonNull::new(start).expect("mapped memory is not at address zero");
            let memory = NonNull::slice_from_raw_parts(start, len as usize);
            // SAFETY: both outlive their registrations, and are only ever seen as atomic words.
            unsafe { nic.register(memory, AccessFlags::LocalWrite | remote_access()) }
        };
        let region_registration = register(region.as_ptr(), region.len())?;
        let probe_registration = register(probe.as_ptr().cast(), 8)?;
        let completions = nic.context.create_cq_builder().setup_cqe(1).build().map_err(failed)?;
        Ok(Self {
            nic,
            completions,
            region_registration,
            probe_registration,
            region,
            _probe: probe,
        })
    }

    /// Lets the client at `endpoint` reach the region, until the queue pairs are dropped.
    pub fn connect(&self, endpoint: &Endpoint) -> Result<(Pairs, Offer), Error> {
        let mut pairs = Pairs::new(&self.nic, &self.completions, 1, remote_access())?;
        pairs.connect(endpoint)?;
        let offer = Offer {
            endpoint: pairs.endpoint(),
            region: (&*self.region_registration).into(),
            probe: (&*self.probe_registration).into(),
        };
        Ok((pairs, offer))
    }
}

/// Without relaxed ordering, which would let one WRITE overtake another.
fn remote_access() -> AccessFlags {
    AccessFlags::RemoteRead | AccessFlags::RemoteWrite | AccessFlags::RemoteAtomic
}
