//! Memory that a device may touch.

use std::io::ErrorKind;
use std::ptr::NonNull;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use memmap2::{MmapOptions, MmapRaw};
use rdma_mummy_sys::{self as sys, ibv_access_flags as Flags};
use rustix::process::{Resource, getrlimit};

use super::error::{Error, destroyed, failed, object};
use super::nic::Nic;
use super::wire::RemoteMemory;

/// What peers may do. Relaxed ordering is left out, since it lets one WRITE overtake another.
pub(super) const REMOTE_ACCESS: u32 = Flags::IBV_ACCESS_REMOTE_READ.0
    | Flags::IBV_ACCESS_REMOTE_WRITE.0
    | Flags::IBV_ACCESS_REMOTE_ATOMIC.0;

/// Who may use registered memory.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Access {
    /// Only this device's own verbs. The memory is pinned.
    Local,
    /// Peers too. The memory is pinned.
    Remote,
    /// Peers too. The device pages the memory in on demand.
    RemoteOnDemand,
}

/// A memory region, which is deregistered when this is dropped.
pub struct MemoryRegion {
    region: NonNull<sys::ibv_mr>,
    _nic: Arc<Nic>,
}

// SAFETY: a memory region never changes, and any thread may deregister it.
unsafe impl Send for MemoryRegion {}
// SAFETY: as above.
unsafe impl Sync for MemoryRegion {}

impl MemoryRegion {
    /// Lets the device touch `memory`.
    ///
    /// # Errors
    ///
    /// The device refused, most often because the process may not lock that much memory.
    ///
    /// # Safety
    ///
    /// The memory must outlive the registration, and Rust must hold no reference to a part of the
    /// memory while a verb may change that part.
    pub unsafe fn new(
        nic: &Arc<Nic>,
        memory: NonNull<[u8]>,
        access: Access,
    ) -> Result<Self, Error> {
        let flags = Flags::IBV_ACCESS_LOCAL_WRITE.0
            | match access {
                Access::Local => 0,
                Access::Remote => REMOTE_ACCESS,
                Access::RemoteOnDemand => REMOTE_ACCESS | Flags::IBV_ACCESS_ON_DEMAND.0,
            };
        let (start, len) = (memory.as_ptr().cast(), memory.len());
        // SAFETY: the domain is live, and the caller answers for the memory.
        let region = unsafe { sys::ibv_reg_mr(nic.domain.as_ptr(), start, len, flags as i32) };
        let region = object("register memory", region).map_err(|error| {
            let Error::Call { source, .. } = &error else { return error };
            match (source.kind(), getrlimit(Resource::Memlock).current) {
                (ErrorKind::Unsupported | ErrorKind::InvalidInput, _)
                    if access == Access::RemoteOnDemand =>
                {
                    Error::NoOnDemandPaging(nic.name().into())
                }
                (ErrorKind::OutOfMemory | ErrorKind::PermissionDenied, Some(limit)) => {
                    Error::LockedMemory { wanted: len as u64, limit }
                }
                _ => error,
            }
        })?;
        Ok(Self { region, _nic: nic.clone() })
    }

    /// How peers name this memory.
    pub fn window(&self) -> RemoteMemory {
        let region = self.region();
        RemoteMemory { address: (region.addr as u64).into(), key: region.rkey.into() }
    }

    pub(super) fn local_key(&self) -> u32 {
        self.region().lkey
    }

    fn region(&self) -> &sys::ibv_mr {
        // SAFETY: the region is live, and the library does not change it.
        unsafe { self.region.as_ref() }
    }
}

impl Drop for MemoryRegion {
    fn drop(&mut self) {
        // SAFETY: the region is live, and is not used again.
        destroyed("deregister memory", unsafe { sys::ibv_dereg_mr(self.region.as_ptr()) });
    }
}

/// Registered memory of the transport's own, through which it copies the caller's bytes.
///
/// It is a mapping of its own and not a part of the heap. So registering it pins nothing else, and
/// a device that failed to let go of it could not write into the program's data.
pub(super) struct BounceBuffer {
    pub region: MemoryRegion,
    pub memory: MmapRaw,
    total: Arc<AtomicUsize>,
}

impl BounceBuffer {
    /// The buffer's bytes are counted in `total` for as long as it lasts.
    pub fn new(nic: &Arc<Nic>, len: usize, total: Arc<AtomicUsize>) -> Result<Arc<Self>, Error> {
        let memory = MmapOptions::new().len(len).map_anon().map_err(failed("map a buffer"))?;
        let bytes = NonNull::from(&memory[..]);
        // SAFETY: the registration drops first, and the memory is reached only by raw pointers.
        let region = unsafe { MemoryRegion::new(nic, bytes, Access::Local) }?;
        total.fetch_add(len, Relaxed);
        Ok(Arc::new(Self { region, memory: memory.into(), total }))
    }
}

impl Drop for BounceBuffer {
    fn drop(&mut self) {
        self.total.fetch_sub(self.memory.len(), Relaxed);
    }
}
