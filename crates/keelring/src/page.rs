//! A borrowed page, and the name of the lease that it is held under.

use std::fmt;
use std::mem::ManuallyDrop;

use crate::shared::{self, Shared};
use crate::{Error, Pool, Result, fork};

/// One client's one lease on one server. A process repeats an id only after 131,072 later leases
/// of the same client, or 134 million later clients.
///
/// The client's number in its process is in bits 31..22, the server in 21..17, and a serial number
/// in 16..0.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LeaseId(pub(crate) u32);

impl LeaseId {
    /// The most clients that a process can have open.
    pub const CLIENTS_MAX: usize = 1 << 10;
    pub(crate) const SERIAL_MASK: u32 = (1 << 17) - 1;

    pub(crate) fn new(client: usize, server: usize, serial: u32) -> LeaseId {
        LeaseId((client as u32) << 22 | (server as u32) << 17 | serial & LeaseId::SERIAL_MASK)
    }

    /// The [number](crate::Client::number) of its client.
    #[inline]
    pub fn client(self) -> usize {
        (self.0 >> 22) as usize
    }

    /// The server's place in the pool file.
    pub fn server(self) -> usize {
        (self.0 >> 17) as usize % Pool::SERVERS_MAX
    }

    /// The id as a number, to store or to pass through another language.
    #[inline]
    pub const fn to_raw(self) -> u32 {
        self.0
    }

    /// The id that [`to_raw`](Self::to_raw) turned into this number. Any other number names a lease
    /// too, but perhaps one that no client holds.
    #[inline]
    pub const fn from_raw(raw: u32) -> LeaseId {
        LeaseId(raw)
    }

    /// Checks that the pages of this lease are still held.
    ///
    /// # Errors
    ///
    /// Fails as a read of one of the pages would, with [`Error::LeaseLost`], [`Error::Closed`] or
    /// [`Error::Forked`]. That counts as being told of the loss.
    #[inline]
    pub fn check(self) -> Result<()> {
        fork::check(self.client())?;
        shared::client_of(self).as_ref().map_or(Err(Error::Closed), |shared| shared.check(self))
    }
}

/// A page's name without its ownership: the lease in the high half and the index in the low.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Handle(pub u64);

impl Handle {
    pub fn new(lease: LeaseId, index: u32) -> Handle {
        Handle(u64::from(lease.0) << 32 | u64::from(index))
    }

    pub fn lease(self) -> LeaseId {
        LeaseId((self.0 >> 32) as u32)
    }

    pub fn index(self) -> u32 {
        self.0 as u32
    }
}

/// A 4 KiB page of remote memory that this process holds.
///
/// Any thread may use it. Dropping it is the *deferred* return: that costs no round trip, and the
/// page is in the ring within a second while this process runs and its server answers. See also
/// [`Client::return_confirmed`](crate::Client::return_confirmed).
///
/// A fresh page holds whatever its last holder left there.
#[repr(transparent)]
pub struct Page(pub(crate) Handle);

impl Page {
    /// Its server's place in the pool file.
    #[inline]
    pub fn server(&self) -> usize {
        self.lease().server()
    }

    /// Its number on that server.
    #[inline]
    pub fn index(&self) -> u32 {
        self.0.index()
    }

    /// The lease that it is held under.
    #[inline]
    pub fn lease(&self) -> LeaseId {
        self.0.lease()
    }

    /// Whether its client is open and has not learnt that the lease is lost.
    pub fn is_held(&self) -> bool {
        self.shared().is_ok_and(|shared| shared.holds(self.lease()))
    }

    pub(crate) fn shared(&self) -> Result<std::sync::Arc<Shared>> {
        fork::check(self.lease().client())?;
        shared::client_of(self.lease()).clone().ok_or(Error::Closed)
    }

    /// Turns the page into a number, without returning it. The lease is its high half, and the
    /// index its low half.
    #[inline]
    pub fn into_raw(self) -> u64 {
        ManuallyDrop::new(self).0.0
    }

    /// Turns a number back into its page.
    ///
    /// # Safety
    ///
    /// `raw` must come from [`into_raw`](Self::into_raw) in this process, and at most one of the
    /// pages made from it may be dropped or returned. Otherwise two holders get the same memory.
    #[inline]
    pub unsafe fn from_raw(raw: u64) -> Page {
        Page(Handle(raw))
    }
}

impl Drop for Page {
    #[inline]
    fn drop(&mut self) {
        if !fork::is_inherited(self.lease().client()) {
            shared::with_client_of(self.lease(), |shared| shared.send_back(self.0));
        }
    }
}

impl fmt::Debug for Page {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Page({}:{})", self.server(), self.index())
    }
}
