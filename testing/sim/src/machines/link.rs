//! What workers and faults can do to a session.

use std::cell::Cell;
use std::rc::Rc;

use keelring_verbs::{InDoubt, Pending, Replies, WorkList};

use crate::base::executor::Time;

/// The two ways along which a session's verbs travel.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Queue {
    /// The session itself.
    Control,
    /// Its channels.
    Data,
}

/// A session between a process and a memory node, and the network that carries it.
pub(crate) trait Link {
    /// Whether the client's end is open.
    fn is_open(&self) -> bool;

    /// Makes the network deliver nothing that is sent on a queue from now on, until then.
    fn hold(&self, queue: Queue, until: Time);

    /// Sends a list on a channel. All of the session's channels are one queue here, so a delay
    /// holds all of them up.
    fn post_on_channel(
        &self,
        work: WorkList,
        revoked: Rc<Cell<bool>>,
    ) -> Pending<'_, Result<Replies, InDoubt>>;

    /// Closes the client's end. What is in the network may still arrive.
    fn end(&self);

    /// Closes the node's end, because the process has opened a newer session.
    fn supersede(&self);
}
