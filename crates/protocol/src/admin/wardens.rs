//! How a command asks the wardens' leader.

use keelring_verbs::Pending;
use serde::{Deserialize, Serialize};

use crate::council::Unanswered;
use crate::map::{Map, Order};

/// The way to whichever warden leads.
pub trait Wardens {
    /// Gives the [`Leader`](super::Leader)'s answer. The request may arrive more than once, and even
    /// after this call has failed.
    fn call<'a>(&'a self, request: &'a [u8]) -> Pending<'a, Result<Vec<u8>, Unanswered>>;

    /// Whether a warden leads just now. This does not wait for one.
    fn have_a_leader(&self) -> Pending<'_, bool>;
}

/// What the leader is asked.
#[derive(Serialize, Deserialize)]
pub(super) enum Request {
    /// Asks for a [`Reply`] with every change that was confirmed before.
    Read,
    /// Asks for a [`Reply`] with this change too.
    Commit(Box<Order>),
    /// Asks for the bytes with which a format begins a server's roll.
    Roll,
}

/// The map, or why a command was refused.
pub(super) type Reply = Result<Map, String>;
