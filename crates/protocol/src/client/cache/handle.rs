//! The name of a page inside a client.

use crate::{LeaseId, ServerId};

/// A page's name, without its ownership.
///
/// The high half is the id of the lease under which the client holds the page, and the low half is
/// the page's index on its server.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[repr(transparent)]
pub struct Handle(pub u64);

impl Handle {
    /// The name of a page that is held under `lease`.
    #[inline]
    pub fn new(lease: LeaseId, index: u32) -> Handle {
        Handle(u64::from(lease.to_raw()) << 32 | u64::from(index))
    }

    /// The id of the page's lease.
    #[inline]
    pub fn lease(self) -> LeaseId {
        LeaseId::from_raw((self.0 >> 32) as u32)
    }

    /// The page's index on its server.
    #[inline]
    pub fn index(self) -> u32 {
        self.0 as u32
    }

    /// The number of the page's server.
    #[inline]
    pub fn server(self) -> ServerId {
        self.lease().server_id()
    }
}
