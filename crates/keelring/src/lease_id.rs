//! The name of a lease.

use keelring_protocol::client::cache::Handle;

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
    pub(crate) const SERIAL_MASK: u32 = (1 << Handle::SERVER_SHIFT) - 1;

    pub(crate) fn new(client: usize, server: usize, serial: u32) -> LeaseId {
        let server = (server as u32) << Handle::SERVER_SHIFT;
        LeaseId((client as u32) << 22 | server | serial & LeaseId::SERIAL_MASK)
    }

    /// The client's number in its process. A later client may get it once this one has closed.
    #[inline]
    pub fn client(self) -> usize {
        (self.0 >> 22) as usize
    }

    /// The server's place in the pool file.
    #[inline]
    pub fn server(self) -> usize {
        Handle::server_of(self.0)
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
