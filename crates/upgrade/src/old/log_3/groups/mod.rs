//! The pool's groups, as the wardens replicate them: their names, their members, their shares of the
//! servers, and the clock by which their keep times run. No server stores a copy of this.
//!
//! A group ends here and nowhere else, by a close or by a tick. Its shares then stay on record until
//! the leader has freed their parts. So nothing is ever freed because something is missing.

mod change;
mod expiry;
mod exposure;
mod inheritance;
mod messages;
mod names;
mod recovery;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};

pub use change::Change;
pub use expiry::{Comebacks, Tick};
pub use exposure::Exposure;
pub use messages::{Attendance, Stay};
pub use names::Closing;
pub use recovery::Trust;
pub use recovery::{Found, Survey};

use crate::old::types::{GroupId, Label, OutdatedGroups};

/// The longest time for which a group can be kept after its last member has stopped.
pub const KEEP_MAX: Duration = Duration::from_secs(7 * 24 * 3600);

/// The most groups that live at once.
pub const GROUPS_MAX: usize = 1 << 17;

/// The name of the wardens' own group, which holds the indexes of the forwardings. Nobody joins it, and it never expires.
pub const INDEXES: &str = "keelring:indexes";

/// Milliseconds on the wardens' clock, which runs only while they can see who is present.
type Time = i64;

fn millis(span: Duration) -> Time {
    span.min(KEEP_MAX).as_millis() as Time
}

/// All groups, their members, and the places that they have on the servers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Groups {
    living: BTreeMap<GroupId, Group>,
    names: BTreeMap<String, GroupId>,
    /// The living groups to which their names do not lead.
    shadowed: BTreeSet<GroupId>,
    /// The groups that have ended, and still have a share.
    remnants: BTreeMap<GroupId, Label>,
    outdated_groups: OutdatedGroups,
    clients: BTreeMap<u64, Client>,
    pub servers: BTreeMap<usize, Places>,
    /// The servers whose shares nobody has read since the last cold start, and the serial of that.
    unsurveyed: BTreeSet<usize>,
    started_at: u64,
    /// The serial of the last change that must outlast the disks, and what the servers have shown of those.
    decided: u64,
    pub trust: Trust,
    /// The groups on those disks of which no live share has been found yet, and whether a loss could explain that.
    unproven: BTreeMap<GroupId, bool>,
    /// Until an upgraded pool has been surveyed, the groups that were found so far.
    inherited: Option<BTreeSet<GroupId>>,
    /// What the leaders have last seen on each server.
    comebacks: BTreeMap<usize, Comebacks>,
    clock: Time,
    /// How much time must pass before the clock runs again.
    grace: Time,
    /// Counts the changes. A cold start takes it past all that the wardens may have forgotten.
    serial: u64,
    /// Counts the times that a group has got a longer keep time.
    relabelled: u64,
    /// Counts the times that a server may have got copies which an earlier survey has missed.
    pub uncoverings: u64,
    /// A lost server that may have had all of a forgotten group, and the names that have been closed since.
    pub forgotten_loss: Option<(usize, BTreeSet<String>)>,
    /// The servers that a drain has emptied, each with the revision at which that began.
    emptied: BTreeMap<usize, super::Revision>,
}

/// A group that lives.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Group {
    /// Its name, its owner and its keep time.
    pub label: Label,
    /// The clients that have joined and not left, whether or not they are present.
    pub members: BTreeSet<u64>,
    /// The place of its share on each server that it has entered.
    pub shares: BTreeMap<usize, u16>,
    /// A server on which it may have lost parcels.
    pub lost_on: Option<usize>,
    /// Which further losses it could bear.
    pub exposure: Exposure,
    left: Left,
}

/// When a member last left a group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Left {
    Never,
    /// With the change of this serial. The clock is behind, so only a later tick can give the time.
    Lately(u64),
    At(Time),
}

/// A client that is a member, or was one. It stays known, so that its late requests do nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Client {
    pub ticket: u64,
    pub groups: BTreeSet<GroupId>,
    absent_since: Option<Time>,
    /// For how long it had been absent when a silent server began to hide it. It counts as present meanwhile.
    pub absent_for: Option<Duration>,
    /// The serial of its last change.
    heard_at: u64,
}

/// The places of one server, under the format that the map has for it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Places {
    taken: BTreeMap<u16, GroupId>,
    /// Those of them whose groups have ended.
    pub ended: BTreeMap<GroupId, u16>,
}

impl Groups {
    /// A group, if it lives.
    pub fn get(&self, id: GroupId) -> Option<&Group> {
        self.living.get(&id)
    }

    /// The groups that live.
    pub fn living(&self) -> impl ExactSizeIterator<Item = (GroupId, &Group)> {
        self.living.iter().map(|(id, group)| (*id, group))
    }

    /// The shares on a server whose parts are yet to be freed.
    pub fn ended_on(&self, server: usize) -> impl Iterator<Item = (GroupId, u16)> {
        self.servers.get(&server).into_iter().flat_map(|it| &it.ended).map(|(id, at)| (*id, *at))
    }

    /// The servers on which a group that has ended still has a share.
    pub fn remains_of(&self, id: GroupId) -> impl Iterator<Item = usize> {
        self.servers.iter().filter(move |(_, it)| it.ended.contains_key(&id)).map(|(at, _)| *at)
    }

    /// The group that has a place, living or ended.
    pub fn holder(&self, server: usize, place: u16) -> Option<GroupId> {
        self.servers.get(&server)?.taken.get(&place).copied()
    }

    pub fn serial(&self) -> u64 {
        self.serial
    }

    pub fn decided(&self) -> u64 {
        self.decided
    }

    /// For how much longer a group lasts, if no member is present and its keep time has begun.
    pub fn time_left(&self, group: &Group) -> Option<Duration> {
        let end = self.unattended_since(group)?.saturating_add(millis(group.label.keep));
        Some(Duration::from_millis(end.saturating_sub(self.clock).max(0) as u64))
    }

    fn unattended_since(&self, group: &Group) -> Option<Time> {
        let left = match group.left {
            _ if group.label.name == INDEXES => return None,
            Left::Never => Time::MIN,
            Left::Lately(_) => return None,
            Left::At(time) => time,
        };
        let mut absences = group.members.iter().map(|it| self.clients[it].absent_since);
        absences.try_fold(left, |latest, since| Some(latest.max(since?)))
    }
}
