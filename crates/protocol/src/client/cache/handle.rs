//! The name of a page inside a client.
//!
//! A [`Handle`] has three numbers.
//!
//! | Number | Meaning |
//! |---|---|
//! | lease | the client, the server, and which of their leases |
//! | index | the page's number on its server |
//! | position | the page's place in the ledger, and among the server's [`Cells`](super::Cells) |
//!
//! Handles are copied freely. So whatever changes while a page is held is in the page's cell.

use crate::{HeldPage, LeaseId, ServerId};

/// A page's name, without its ownership.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Handle {
    index: u32,
    position: u32,
    lease: LeaseId,
}

impl Handle {
    /// The name of a page that has left the reserve of `lease`.
    #[inline]
    pub fn new(lease: LeaseId, page: HeldPage) -> Handle {
        Handle { index: page.index(), position: page.position(), lease }
    }

    /// The page's name within its lease.
    #[inline]
    pub fn held(self) -> HeldPage {
        HeldPage::new(self.index, self.position)
    }

    /// Undoes [`new`](Self::new). A cold call takes this pair in registers. A whole handle would be put
    /// on the stack even if the call is not made, and reading it back stalls a return for 6 ns.
    #[inline(always)]
    pub fn split(self) -> (LeaseId, HeldPage) {
        (self.lease, self.held())
    }

    /// The id of the page's lease.
    #[inline]
    pub fn lease(self) -> LeaseId {
        self.lease
    }

    /// The page's index on its server.
    #[inline]
    pub fn index(self) -> u32 {
        self.index
    }

    /// The position of the page's cell. No other page of that lease has it while this one is held.
    #[inline]
    pub fn position(self) -> u32 {
        self.position
    }

    /// The number of the page's server.
    #[inline]
    pub fn server(self) -> ServerId {
        self.lease.server_id()
    }
}
