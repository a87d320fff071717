//! The changes to groups that the wardens commit. Each does nothing if it is repeated, or comes late.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::messages::Attendance;
use crate::layout::{Copies, GroupId, Label, ShareWord};
use crate::map::servers::Revision;

/// A change to the groups. These are sent between releases, so variants are only appended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the fields are explained with their changes")]
pub enum Change {
    /// A client joins and leaves groups. New groups get ids from `random` on.
    Attend { attendance: Attendance, random: u64 },
    /// Gives a group the first free one of the so many `places` that a server's format has, for parts with so many `copies`.
    Enter { group: GroupId, server: usize, format_id: u64, places: u32, copies: Copies },
    /// Ends a group, which frees its name.
    End(GroupId),
    /// Notes that a repair has discarded a part of a group.
    Damaged { group: GroupId, server: usize },
    /// Notes that some ended shares have no part, and that no late CAS can open them.
    Collected { server: usize, groups: Vec<GroupId> },
    /// Takes in what a server's shares say against the wardens' own record.
    Survey(Survey),
    /// Lets time pass.
    Tick(Tick),
    /// Makes the group of the indexes, unless there is one.
    MakeIndexes { random: u64 },
    /// Notes that the pairs of some groups are whole without the `silent` servers, unless the map or
    /// the count of uncoverings has changed since it was `seen`.
    Mended { groups: Vec<GroupId>, silent: BTreeSet<usize>, seen: (Revision, u64) },
    /// Notes that a server may have copies again that nothing replaces.
    Uncover { server: usize },
    /// Ends a group, and takes its name from all earlier ones.
    Close(Closing),
    /// An operator states that no job waits for a group which was both forgotten and lost.
    AcceptLoss,
    /// Notes that a group has a new pair with both copies in one rack.
    SharesRack(GroupId),
    /// Notes that a server has no part, and can get one in the drain that began at `drained` only if its sealer says so,
    /// unless the count of uncoverings has changed since it was `seen`.
    EmptiedSince { server: usize, format_id: u64, drained: Revision, seen: u64 },
    /// Notes that a draining server may have got a part.
    Refilled { server: usize },
}

/// What the leader has seen since its last tick.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tick {
    /// The serial of the state on which this was decided.
    pub seen: u64,
    /// The time that counts.
    pub elapsed: Duration,
    /// The clients that have become absent, and for how long each had already been silent.
    pub absent: Vec<(u64, Duration)>,
    /// The clients that are present again.
    pub back: Vec<u64>,
    /// The absent clients that may have come back on a silent server.
    pub hidden: Vec<u64>,
    /// The servers whose counts have changed, or that have been removed.
    pub comebacks: Vec<(usize, Option<Comebacks>)>,
}

/// How often a member that had no other seat has taken one on a server.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Comebacks {
    #[doc(hidden)]
    pub format_id: u64,
    #[doc(hidden)]
    pub count: u64,
}

impl Tick {
    /// Whether this says more than that time has passed.
    pub fn has_news(&self) -> bool {
        *self != Tick { seen: self.seen, elapsed: self.elapsed, ..Tick::default() }
    }
}

/// A close. It describes its group, because the wardens may have forgotten that.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Closing {
    /// The group.
    pub group: GroupId,
    /// Its name, which is empty if the closer knows only the id.
    pub name: String,
    /// Its [`Label::born`].
    pub born: u64,
    /// The id of the pool's history. Births begin again in a pool that is made anew.
    pub history: u64,
}

/// A place whose word is not what the wardens have on record.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Found {
    /// The place.
    pub place: u16,
    /// Its word.
    pub word: ShareWord,
    /// Its label, if that is whole.
    pub label: Option<Label>,
}

/// What the leader has read on one server.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Survey {
    #[doc(hidden)]
    pub server: usize,
    #[doc(hidden)]
    pub format_id: u64,
    #[doc(hidden)]
    pub found: Vec<Found>,
    /// The groups that have live shares there.
    pub proven: Vec<GroupId>,
}
