//! Finding and opening a device, and registering memory with it.

use std::io;
use std::net::{IpAddr, Ipv6Addr};
use std::ptr::NonNull;
use std::sync::Arc;

use rustix::io::Errno;
use rustix::process::{Resource, getrlimit};
use sideway::ibverbs::AccessFlags;
use sideway::ibverbs::address::{GidEntry, GidType};
use sideway::ibverbs::device::{DeviceInfo, DeviceList, GetDeviceListErrorKind};
use sideway::ibverbs::device_context::{AtomicCapability, DeviceContext, PortAttr, PortState};
use sideway::ibverbs::memory_region::{MemoryRegion, RegisterMemoryRegionErrorKind};
use sideway::ibverbs::protection_domain::ProtectionDomain;

use crate::{Device, Error};

/// An open device that can do atomics.
pub struct Nic {
    pub context: Arc<DeviceContext>,
    pub domain: Arc<ProtectionDomain>,
    pub port: u8,
    /// How many READs and atomics one queue pair may have outstanding.
    pub reads_max: u8,
    pub gid_index: Option<u8>,
    /// The IP address by which the device and its GID are chosen.
    pub address: IpAddr,
}

impl Nic {
    /// Opens the named device. Without a name it is the one that has `address`, or else the first
    /// whose port is up.
    pub fn open(device: &Device, address: IpAddr) -> Result<Self, Error> {
        let mut candidates = Vec::new();
        let mut first_refusal = None;
        for found in &list(device)? {
            if device.name.as_ref().is_some_and(|name| found.name() != *name) {
                continue;
            }
            match found
                .open()
                .map_err(failed)
                .and_then(|context| Self::new(context, device, address))
            {
                Ok(nic) => candidates.push(nic),
                Err(refusal) => first_refusal = first_refusal.or(Some(refusal)),
            }
        }
        let best = candidates.into_iter().min_by_key(|nic| {
            let elsewhere = !nic.gid().is_ok_and(|gid| nic.has_address(&gid));
            (elsewhere, nic.active_port().is_err())
        });
        best.ok_or_else(|| first_refusal.unwrap_or(Error::NoDevice))
    }

    fn new(context: Arc<DeviceContext>, device: &Device, address: IpAddr) -> Result<Self, Error> {
        let limits = context.query_device().map_err(failed)?;
        if limits.atomic_capability() == AtomicCapability::None {
            return Err(Error::NoAtomics(context.name()));
        }
        if !(1..=limits.phys_port_cnt()).contains(&device.port) {
            return Err(Error::NoSuchPort(context.name(), device.port));
        }
        let reads_max = limits.max_qp_rd_atom().min(limits.max_qp_init_rd_atom());
        Ok(Self {
            domain: context.alloc_pd().map_err(failed)?,
            context,
            port: device.port,
            reads_max: u8::try_from(reads_max).unwrap_or(u8::MAX),
            gid_index: device.gid_index,
            address,
        })
    }

    /// The port's present attributes, if it is up.
    pub fn active_port(&self) -> Result<PortAttr, Error> {
        let port = self.context.query_port(self.port).map_err(failed)?;
        match port.port_state() {
            PortState::Active => Ok(port),
            _ => Err(Error::PortDown(self.context.name(), self.port)),
        }
    }

    /// The GID to send from. It is looked up for each connection, because the table changes when a
    /// link or an address comes and goes.
    pub fn gid(&self) -> Result<GidEntry, Error> {
        let table = self.context.query_gid_table().map_err(failed)?;
        table
            .into_iter()
            .filter(|entry| entry.port_num() == u32::from(self.port))
            .filter(|entry| self.gid_index.is_none_or(|index| entry.gid_index() == index.into()))
            .min_by_key(|entry| {
                let routable = matches!(entry.gid_type(), GidType::RoceV2);
                (!self.has_address(entry), !routable, entry.gid().is_unicast_link_local())
            })
            .ok_or_else(|| Error::NoSuchGid(self.context.name(), self.port))
    }

    fn has_address(&self, entry: &GidEntry) -> bool {
        Ipv6Addr::from(entry.gid()).to_canonical() == self.address.to_canonical()
    }

    /// Pins memory, and lets the device touch it.
    ///
    /// # Safety
    ///
    /// The memory must outlive the registration, and Rust must hold no reference to a part of it
    /// while a verb may change that part.
    pub unsafe fn register(
        &self,
        memory: NonNull<[u8]>,
        access: AccessFlags,
    ) -> Result<Arc<MemoryRegion>, Error> {
        // SAFETY: the caller's.
        let registered = unsafe { self.domain.reg_mr(memory.addr().get(), memory.len(), access) };
        registered.map_err(|error| match (&error.0, getrlimit(Resource::Memlock).current) {
            (RegisterMemoryRegionErrorKind::Ibverbs(cause), Some(limit))
                if matches!(
                    cause.kind(),
                    io::ErrorKind::OutOfMemory | io::ErrorKind::PermissionDenied
                ) =>
            {
                Error::LockedMemory { wanted: memory.len() as u64, limit }
            }
            _ => failed(error),
        })
    }
}

/// This machine's devices, provided that the wanted one is among them. None is opened.
pub fn list(wanted: &Device) -> Result<DeviceList, Error> {
    let list = DeviceList::new().map_err(|error| match error.0 {
        // The binding loads libibverbs when the program starts, and answers so if it could not.
        GetDeviceListErrorKind::Ibverbs(cause)
            if Errno::from_io_error(&cause) == Some(Errno::OPNOTSUPP) =>
        {
            Error::NoLibrary
        }
        _ => Error::NoDevice,
    })?;
    let present: Vec<String> = list.iter().map(|found| found.name()).collect();
    match &wanted.name {
        _ if present.is_empty() => Err(Error::NoDevice),
        Some(name) if !present.contains(name) => {
            Err(Error::NoSuchDevice { name: name.clone(), present })
        }
        _ => Ok(list),
    }
}

/// The binding says what failed, and its source says why.
pub fn failed(error: impl std::error::Error) -> Error {
    Error::Verbs(match error.source() {
        Some(cause) => format!("{error}: {cause}"),
        None => error.to_string(),
    })
}
