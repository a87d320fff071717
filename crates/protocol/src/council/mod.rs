//! The wardens as everybody else sees them: how to find their leader and call it, and what they
//! need from the state that they replicate. Raft itself is in the crate `keelring-warden`.

mod caller;
mod change;
mod list;
pub mod pleas;
mod probe;

use std::cell::{Cell, Ref};
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{Either, select};
use keelring_verbs::{ConnectError, Pending};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub use caller::{Caller, Unanswered};
pub use change::{NotChanged, all_lists, change, stored_lists};
pub use keelring_verbs::KeyReport;
pub use list::{WardenList, is_host};
pub use probe::{Probe, SAMPLE_LEN};

use crate::Runtime;

/// The most bytes in a request to an [`Office`].
pub const REQUEST_LEN_MAX: usize = 1 << 20;

/// A warden that has not answered a simple question within this time counts as silent.
pub const PATIENCE: Duration = Duration::from_secs(1);

/// A state of which every warden has a copy. It must have no clock and no randomness.
pub trait Replicated: Default + Serialize + DeserializeOwned + 'static {
    /// A change.
    type Command: Serialize + DeserializeOwned;
    /// What the change gives back.
    type Outcome: Serialize + DeserializeOwned;

    /// Makes the change.
    fn apply(&mut self, command: Self::Command) -> Self::Outcome;

    /// Hears that a cold start begins with this state, although it may lack confirmed commands.
    fn doubt(&mut self) {}
}

/// This warden does not lead, or cannot answer yet. A command that it was committing is in doubt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this warden does not lead")]
pub struct Deposed;

impl From<Deposed> for crate::Fault {
    fn from(deposed: Deposed) -> crate::Fault {
        crate::Fault::Unreachable(deposed.to_string())
    }
}

/// What a warden can do while it leads.
pub trait Leadership<S: Replicated> {
    /// A random number, never zero, which is drawn when the wardens start without any log.
    fn history(&self) -> u64;

    /// A number that each cold start raises. It goes back if all disks do.
    fn era(&self) -> u32;

    /// A random number, never zero, which each cold start draws.
    fn era_id(&self) -> u64;

    /// The state, with every command that [`commit`](Self::commit) has confirmed. Do not hold it
    /// across an `await`.
    fn state(&self) -> Ref<'_, S>;

    /// Stores a command on the disks of most voters, and applies it.
    fn commit(&self, command: S::Command) -> Pending<'_, Result<S::Outcome, Deposed>>;

    /// Waits until the state has everything that any leader had confirmed when this call began.
    fn confirm(&self) -> Pending<'_, Result<(), Deposed>>;

    /// The list of this era's wardens, which the leader publishes in the map.
    fn wardens(&self) -> WardenList;
}

/// The work of one leader. It is dropped, with its futures, when the warden stops leading.
pub trait Office {
    /// The leader's duties. If this ends, the warden opens a new office.
    fn run(&self) -> Pending<'_, Deposed>;

    /// Answers a [`Caller`], which repeats its request after [`Deposed`]. Many run at once.
    fn answer<'a>(&'a self, request: &'a [u8]) -> Pending<'a, Result<Vec<u8>, Deposed>>;

    /// How many bytes it has copied between servers.
    fn copied(&self) -> u64 {
        0
    }
}

/// The way to whichever warden leads.
pub trait Wardens {
    /// Gives the answer of the leader's [`Office`]. The request may arrive more than once, and even after
    /// this call has failed.
    fn call<'a>(&'a self, request: &'a [u8]) -> Pending<'a, Result<Vec<u8>, Unanswered>>;

    /// The same, and keeps in `why` what stands in the way, for a caller that may give up sooner.
    fn call_noting<'a>(
        &'a self,
        request: &'a [u8],
        _why: &'a Cell<Option<Unanswered>>,
    ) -> Pending<'a, Result<Vec<u8>, Unanswered>> {
        self.call(request)
    }

    /// Whether a warden leads just now. This does not wait for one.
    fn have_a_leader(&self) -> Pending<'_, bool>;

    /// The addresses of the wardens that answer, and lack this release's level.
    fn outdated(&self) -> Pending<'_, Vec<String>> {
        Box::pin(async { Vec::new() })
    }
}

/// A process's ways to the servers and to the wardens.
pub trait Reach {
    /// The process's clock and randomness.
    fn runtime(&self) -> &dyn Runtime;

    /// The wardens in the process's pool file.
    fn listed(&self) -> WardenList {
        WardenList::default()
    }

    /// A new probe of each of the pool's servers.
    fn servers(&self) -> Vec<Rc<dyn Probe>> {
        Vec::new()
    }

    /// Sends bytes to the warden at `host:port`, and gives its reply. This may never end.
    fn send<'a>(
        &'a self,
        address: &'a str,
        request: &'a [u8],
    ) -> Pending<'a, Result<Vec<u8>, ConnectError>>;
}

/// What a warden is asked. Each reply is an `Option`, in which `None` is a refusal.
#[derive(Debug, Serialize, Deserialize)]
pub enum Request<'a> {
    /// Asks for a [`Report`].
    Report,
    /// Bytes for the leader's [`Office`].
    Call(&'a [u8]),
    /// Bytes from another warden.
    Peer(&'a [u8]),
    /// Tells the warden of a list, and asks for the latest that it has heard of.
    List(WardenList),
    /// Makes this connection one for [`pleas`], on which the warden never replies. It has the addresses that the client sees.
    Plead(pleas::Hello, pleas::Ends),
    /// Asks for [`Votes`](pleas::Votes).
    Poll(Vec<pleas::Query>),
    /// Asks for the [`PleadedSeat`](pleas::PleadedSeat)s.
    PleadedSeats,
    /// Asks for the addresses of the wardens whose votes decide about a seat.
    Voters,
    /// Asks for some bytes of the log that an earlier release has left in the warden's directory. The reply is empty at
    /// the end of that file, or if there is none.
    EarlierLog {
        /// Where the bytes begin.
        offset: u64,
    },
    /// Asks for the warden's highest [`Level`](keelring_verbs::Level), as a byte.
    Level,
    /// Asks for the addresses of the clients that connected with stale keys. Those that run then connect again.
    StaleKeys,
    /// Asks for a [`KeyReport`]. This is of level 14, and an earlier warden refuses it.
    Keys,
    /// A [`Call`](Self::Call) that a follower passes on to its leader. This is of level 14 too.
    Relay(&'a [u8]),
}

/// What a warden says of itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Report {
    /// It leads these wardens, itself among them.
    Leads(Vec<Standing>),
    /// It has heard from a leader lately, has the log, and has its vote.
    Follows,
    /// It does neither, for this reason.
    Waits(String),
}

/// How the leader sees a warden.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Standing {
    /// Where the warden listens.
    pub address: String,
    /// Whether it answers, has caught up, and votes.
    pub is_up: bool,
}

/// What a warden's failure detectors have found on the servers.
#[derive(Clone, Debug, Default)]
pub struct Sight {
    /// The latest list in any server's map.
    pub wardens: WardenList,
    /// Whether most servers' maps have been read, or every server has been tried.
    pub has_looked: bool,
    /// How many servers answer.
    pub reached: usize,
    /// The longest that any server's last scan took.
    pub slowest: Duration,
}

/// The bytes of a value, as they are sent and stored.
pub fn encode(value: &(impl Serialize + ?Sized)) -> Vec<u8> {
    postcard::to_stdvec(value).expect("plain data has an encoding")
}

/// The value that has these bytes, if there is one.
pub fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Option<T> {
    let (value, rest) = postcard::take_from_bytes(bytes).ok()?;
    rest.is_empty().then_some(value)
}

/// One warden's answer, or `None` if it refuses. A first connection takes three round trips.
async fn question<T: DeserializeOwned>(
    reach: &dyn Reach,
    address: &str,
    request: &Request<'_>,
) -> Result<Option<T>, ConnectError> {
    let request = encode(request);
    let reply = within(reach.runtime(), 3 * PATIENCE, reach.send(address, &request)).await;
    reply.transpose()?.and_then(|reply| decode(&reply)).ok_or_else(no_answer)
}

fn no_answer() -> ConnectError {
    ConnectError::Unreachable("it gives no answer".into())
}

/// The outcome of `task`, unless that takes longer than `patience`.
pub async fn within<T>(
    runtime: &dyn Runtime,
    patience: Duration,
    task: impl Future<Output = T>,
) -> Option<T> {
    match select(pin!(task), runtime.sleep_until(runtime.now() + patience)).await {
        Either::Left((outcome, _)) => Some(outcome),
        Either::Right(_) => None,
    }
}
