//! Files that a node keeps for handshakes, so that it can tell a client from a stranger even when its
//! sessions have taken all other files.

use std::cell::RefCell;
use std::os::fd::OwnedFd;
use std::rc::Rc;

use rustix::event::{EventfdFlags, eventfd};

/// Each of these files is either held here, or used by a connection that is not yet admitted.
pub(crate) struct Reserve {
    size: usize,
    held: RefCell<Vec<OwnedFd>>,
    /// Each connection that is not yet admitted has a clone of this.
    unadmitted: Rc<()>,
}

impl Reserve {
    pub(crate) fn new(size: usize) -> Self {
        let reserve = Self { size, held: RefCell::default(), unadmitted: Rc::default() };
        reserve.hold(size);
        reserve
    }

    /// What a connection keeps until it is admitted or closed.
    pub(crate) fn ticket(&self) -> Rc<()> {
        self.unadmitted.clone()
    }

    /// How many connections have a ticket.
    pub(crate) fn tickets(&self) -> usize {
        Rc::strong_count(&self.unadmitted) - 1
    }

    /// Frees a file, and says whether there was one.
    pub(crate) fn release(&self) -> bool {
        self.held.borrow_mut().pop().is_some()
    }

    /// Whether one of the connections that have a ticket can keep its file for good. The files of
    /// the others count as the reserve's, so strangers never make the answer no.
    pub(crate) fn can_spare_one(&self) -> bool {
        self.hold((self.size + 1).saturating_sub(self.tickets()))
    }

    fn hold(&self, count: usize) -> bool {
        let mut held = self.held.borrow_mut();
        let missing = count.saturating_sub(held.len());
        held.extend((0..missing).map_while(|_| eventfd(0, EventfdFlags::CLOEXEC).ok()));
        held.len() >= count
    }
}
