//! The name of a page inside a client.

/// The most servers in a pool.
pub const SERVERS_MAX: usize = 32;

/// A page's name, without its ownership.
///
/// The high half is the id of the lease under which the client holds the page, and the low half is
/// the page's index on its server. Bits 21..17 of a lease id are the server's number. The
/// [`Platform`](super::Platform) chooses the other bits.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[repr(transparent)]
pub struct Handle(pub u64);

impl Handle {
    /// The lowest bit of the server's number in a lease id.
    pub const SERVER_SHIFT: u32 = 17;

    /// The name of a page that is held under `lease`.
    #[inline]
    pub fn new(lease: u32, index: u32) -> Handle {
        Handle(u64::from(lease) << 32 | u64::from(index))
    }

    /// The id of the page's lease.
    #[inline]
    pub fn lease(self) -> u32 {
        (self.0 >> 32) as u32
    }

    /// The page's index on its server.
    #[inline]
    pub fn index(self) -> u32 {
        self.0 as u32
    }

    /// The number of the page's server.
    #[inline]
    pub fn server(self) -> usize {
        Handle::server_of(self.lease())
    }

    /// The number of the server that a lease id names.
    #[inline]
    pub fn server_of(lease: u32) -> usize {
        (lease >> Handle::SERVER_SHIFT) as usize % SERVERS_MAX
    }
}
