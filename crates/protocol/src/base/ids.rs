//! The names of servers and leases. Each has a type of its own, so that no count can pass for one.

use std::fmt;
use std::ops::{Index, IndexMut};

/// The most servers in a pool. They are numbered from zero.
pub const SERVERS_MAX: usize = 1 << 10;

/// A server's number in its pool. It indexes any table that has an entry for each server.
///
/// Operators and callers give plain numbers, which become ids once they are known to be in range.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct ServerId(u16);

impl ServerId {
    /// # Panics
    ///
    /// Panics unless `number` is below [`SERVERS_MAX`].
    #[inline]
    pub const fn new(number: usize) -> ServerId {
        assert!(number < SERVERS_MAX, "no pool has a server with so high a number");
        ServerId(number as u16)
    }

    /// The server's place in the pool file.
    #[inline]
    pub const fn get(self) -> usize {
        // The remainder changes nothing, but spares each lookup its check of the bounds.
        self.0 as usize % SERVERS_MAX
    }

    /// Every id that a server can have.
    pub fn all() -> impl Iterator<Item = ServerId> + Clone {
        (0..SERVERS_MAX).map(ServerId::new)
    }
}

impl fmt::Display for ServerId {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(out)
    }
}

impl<T> Index<ServerId> for [T] {
    type Output = T;

    #[inline]
    fn index(&self, server: ServerId) -> &T {
        &self[server.get()]
    }
}

impl<T> Index<ServerId> for Vec<T> {
    type Output = T;

    fn index(&self, server: ServerId) -> &T {
        &self[server.get()]
    }
}

impl<T> IndexMut<ServerId> for [T] {
    #[inline]
    fn index_mut(&mut self, server: ServerId) -> &mut T {
        &mut self[server.get()]
    }
}

/// One client's one lease on one server. A process repeats an id only after four million later
/// clients, or fewer if those lose leases. A client never repeats one.
///
/// The client's number in its process is in bits 31..22, the server in 21..12, and a serial number
/// in 11..0.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LeaseId(u32);

impl LeaseId {
    /// The most clients that a process can have open.
    pub const CLIENTS_MAX: usize = 1 << 10;
    #[doc(hidden)]
    pub const SERIAL_MASK: u32 = (1 << 12) - 1;

    #[doc(hidden)]
    pub fn new(client: usize, server: ServerId, serial: u32) -> LeaseId {
        LeaseId((client as u32) << 22 | u32::from(server.0) << 12 | serial & LeaseId::SERIAL_MASK)
    }

    /// The client's number in its process. A later client may get it once this one has closed.
    #[inline]
    pub fn client(self) -> usize {
        (self.0 >> 22) as usize
    }

    /// The server's place in the pool file.
    #[inline]
    pub fn server(self) -> usize {
        (self.0 >> 12) as usize % SERVERS_MAX
    }

    #[doc(hidden)]
    #[inline]
    pub fn server_id(self) -> ServerId {
        ServerId::new(self.server())
    }

    #[doc(hidden)]
    #[inline]
    pub fn serial(self) -> u32 {
        self.0 & LeaseId::SERIAL_MASK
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
}
