//! The node's side of the device: registered memory, and queue pairs that lead to it.

use std::fs::File;
use std::io::{self, Write};
use std::net::IpAddr;
use std::ptr::NonNull;
use std::sync::Arc;

use keelring_node::{Config, Region};
use memmap2::MmapRaw;
use rustix::fs::{MemfdFlags, memfd_create};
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
    _probe: (File, MmapRaw),
}

impl Responder {
    /// Opens the device, and only then the region, which it pins.
    pub fn open(config: &Config, device: &Device, address: IpAddr) -> Result<Self, Error> {
        let nic = Nic::open(device, address)?;
        nic.gid()?;
        let region = Region::open(&config.region_path, config.region_len)?;
        let probe = map_probe().map_err(failed)?;
        let register = |start: *mut u8, len: u64| {
            let start = NonNull::new(start).expect("mapped memory is not at address zero");
            let memory = NonNull::slice_from_raw_parts(start, len as usize);
            // SAFETY: both outlive their registrations, and are only ever seen as atomic words.
            unsafe { nic.register(memory, AccessFlags::LocalWrite | remote_access()) }
        };
        let region_registration = register(region.as_ptr(), region.len())?;
        let probe_registration = register(probe.1.as_mut_ptr(), 8)?;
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

/// The probe gets a page of its own, so that registering it pins nothing else.
fn map_probe() -> io::Result<(File, MmapRaw)> {
    let mut file = File::from(memfd_create("keelring-probe", MemfdFlags::CLOEXEC)?);
    file.write_all(&PROBE_START.to_le_bytes())?;
    let map = MmapRaw::map_raw(&file)?;
    Ok((file, map))
}

/// Without relaxed ordering, which would let one WRITE overtake another.
fn remote_access() -> AccessFlags {
    AccessFlags::RemoteRead | AccessFlags::RemoteWrite | AccessFlags::RemoteAtomic
}
