//! What clients tell the wardens about their seats, and what wardens ask each other before they fence one.
//!
//! A client keeps one connection to each warden, on which only the client speaks. It says [`Hello`] once, and sends a
//! [`Plea`] whenever its renewals are late. The end of that connection is the only other thing that a warden learns there.

use std::collections::BTreeSet;
use std::net::SocketAddr;
use std::rc::Rc;
use std::time::Duration;

use keelring_verbs::Pending;
use serde::{Deserialize, Serialize};

use super::WardenList;

/// One seat of a pool.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct SeatId {
    /// The server's number.
    pub server: usize,
    /// The seat's number there.
    pub seat: u16,
}

/// Names a client's connection to a warden.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hello {
    /// The client's id, as far as a seat shows it.
    pub client: u64,
    /// Rises with each connection that the client makes.
    pub serial: u64,
}

/// A connection's two addresses, with the client's first. Both ends see the same unless a relay or a NAT is between them.
pub type Ends = [SocketAddr; 2];

/// The seats that a client still wants.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Plea(pub Vec<SeatId>);

/// A client's way to make its connections.
pub trait PleaDialer {
    /// The wardens in the client's pool file.
    fn listed(&self) -> WardenList {
        WardenList::default()
    }

    /// Hears that the client reaches no warden and renews no lease. Only its pool file could now name a new warden.
    fn note_isolation(&self) {}

    /// Whether the client may leave notes for the wardens in its seats. Tests that drop its pleas say no.
    fn may_leave_notes(&self) -> bool {
        true
    }

    /// Connects to the warden at `host:port`, and says hello. This gives a silent warden up. Only the transport can
    /// tell that from our own lateness, so the caller sets no limit.
    fn dial<'a>(&'a self, address: &'a str, hello: Hello) -> Pending<'a, Option<Rc<dyn PleaLine>>>;

    /// Asks that warden for the voters' addresses, on another connection. This may never end.
    fn voters<'a>(&'a self, address: &'a str) -> Pending<'a, Option<BTreeSet<String>>>;
}

/// A client's end of one connection. Dropping it resets the connection, which tells the warden nothing.
pub trait PleaLine {
    /// Sends a plea, and waits for nothing. If that fails, the connection is broken.
    fn send(&self, plea: &Plea);

    /// Waits until the connection is broken.
    fn broken(&self) -> Pending<'_, ()>;

    /// Tells the warden that the client has ended, as the end of its process would.
    fn finish(&self);
}

/// Asks a warden what it has heard from a client.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Query {
    /// The client, unless its seat does not name it yet.
    pub client: Option<u64>,
    /// Only pleas for this seat count. Without one, every plea does.
    pub seat: Option<SeatId>,
    /// How far back the warden should look.
    pub span: Duration,
}

/// A warden's answer to one [`Query`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Vote {
    /// For how much of the span, after the last plea, the warden could have heard another.
    pub silence: Duration,
    /// How long ago the warden saw the client's end, unless the client has shown since that it runs.
    pub ended: Option<Duration>,
}

/// A warden's answer to a poll.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Votes {
    /// A random number of the warden's process. One that answers at two addresses still has one vote.
    pub voter: u64,
    /// One for each query.
    pub votes: Vec<Vote>,
}

/// A seat that is kept only by its client's pleas.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[non_exhaustive]
pub struct PleadedSeat {
    /// The seat.
    pub seat: SeatId,
    /// For how long the warden has read the server, and seen no renewal.
    pub unrenewed: Duration,
}
