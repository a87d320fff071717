//! The pool's groups, as the wardens replicate them: their names, their members, their shares of the
//! servers, and the clock by which their keep times run. No server stores a copy of this.
//!
//! A group ends here and nowhere else, by a close or by a tick. Its shares then stay on record until
//! the leader has freed their parts. So nothing is ever freed because something is missing.

mod change;
mod expiry;
mod exposure;
mod import;
mod joined;
mod names;
mod places;
mod recovery;
mod shortlists;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeFrom;
use std::time::Duration;

use keelring_protocol::map::groups::{
    Attendance, Change, Closing, Comebacks, Found, GROUPS_MAX, INDEXES, KEEP_MAX, Stay, Survey,
    Tick,
};
use serde::{Deserialize, Serialize};

pub use exposure::Exposure;
#[doc(hidden)]
pub use import::{ImportedGroup, ImportedGroups};
pub use joined::Joined;
#[doc(hidden)]
pub(super) use recovery::Trust;

use super::rows::{Row, RowChange, Rows, Table, tables};
use keelring_protocol::council::decode;
use keelring_protocol::layout::{GroupId, Label, OutdatedGroups};

/// The ids of the clients by which the leader keeps groups for members that it may have forgotten. No process has one.
pub const PLACEHOLDERS: RangeFrom<u64> = 1 << 63..;

/// Milliseconds on the wardens' clock, which runs only while they can see who is present.
type Time = i64;

fn millis(span: Duration) -> Time {
    span.min(KEEP_MAX).as_millis() as Time
}

/// All groups, their members, and the places that they have on the servers.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Groups {
    living: Table<GroupId, Group>,
    clients: Table<u64, Client>,
    names: Table<String, GroupId>,
    /// The living groups to which their names do not lead.
    shadowed: Row<BTreeSet<GroupId>>,
    /// The groups that have ended, and still have a share. During a rebuild, also those that may have one.
    remnants: Table<GroupId, Label>,
    outdated_groups: Row<OutdatedGroups>,
    /// The group that has each place of each server, under the format that the map has for that server.
    taken: places::Places,
    /// Those places whose groups have ended.
    ended: Table<(usize, GroupId), u16>,
    /// The servers whose shares nobody has read since the last cold start.
    unsurveyed: Row<BTreeSet<usize>>,
    /// The groups on the wardens' disks of which a rebuild has found no live share yet, and whether a loss could explain that.
    unproven: Table<GroupId, bool>,
    /// What the leaders have last seen on each server.
    comebacks: Table<usize, Comebacks>,
    /// A lost server that may have had all of a forgotten group, and the names that have been closed since.
    forgotten_loss: Row<Option<(usize, BTreeSet<String>)>>,
    /// The servers that a drain has emptied, each with the revision at which that began.
    emptied: Table<usize, keelring_protocol::map::Revision>,
    now: Row<Progress>,
    /// A row for each client in each group, so that a join changes as little however many groups its client is in.
    memberships: Table<(u64, GroupId), ()>,
    /// From level 14, the numbers whose racks have changed since no group's pairs could share a rack. Without a row, any may have.
    moved: Table<usize, ()>,
    shortlists: shortlists::Shortlists,
}

/// The numbers that most changes touch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Progress {
    /// Counts the changes. A cold start takes it past all that the wardens may have forgotten.
    serial: u64,
    /// The serial of the last cold start, and what the servers have shown of the log since.
    started_at: u64,
    /// The groups from before it count as left then.
    restarted: Left,
    trust: Trust,
    /// The serial of the last change that must outlast the disks.
    decided: u64,
    clock: Time,
    /// How much time must pass before the clock runs again.
    grace: Time,
    /// Counts the times that a group has got a longer keep time.
    relabelled: u64,
    /// Counts the times that a server may have got copies which an earlier survey has missed.
    uncoverings: u64,
}

/// A group that lives.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Group {
    /// Its name, its owner and its keep time.
    pub label: Label,
    /// The clients that have joined and not left, whether or not they are present. This follows from the memberships.
    #[serde(skip)]
    pub members: BTreeSet<u64>,
    /// The place of its share on each server that it has entered.
    pub shares: BTreeMap<usize, u16>,
    /// A server on which it may have lost parcels.
    pub lost_on: Option<usize>,
    /// Which further losses it could bear.
    pub exposure: Exposure,
    left: Left,
    /// The keep time with which a join has made it. That is zero if it was found on a server, or imported.
    first_keep: Duration,
}

/// When a member last left a group.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
enum Left {
    #[default]
    Never,
    /// With the change of this serial. The clock is behind, so only a later tick can give the time.
    Lately(u64),
    At(Time),
}

/// A client that is a member, or was one. It stays known, so that its late requests do nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Client {
    #[doc(hidden)]
    pub ticket: u64,
    /// This follows from the memberships.
    #[serde(skip)]
    pub groups: Joined,
    absent_since: Option<Time>,
    /// For how long it had been absent when a silent server began to hide it. It counts as present meanwhile.
    pub absent_for: Option<Duration>,
    /// The lease that it has chosen, which counts even if it has no seat.
    pub lease: Duration,
    /// The serial of its last change.
    heard_at: u64,
}

impl Client {
    #[doc(hidden)]
    pub fn is_absent(&self) -> bool {
        self.absent_since.is_some()
    }
}

/// The rows.
impl Groups {
    tables! {
        living,
        clients,
        names,
        shadowed,
        remnants,
        outdated_groups,
        taken,
        ended,
        unsurveyed,
        unproven,
        comebacks,
        forgotten_loss,
        emptied,
        now,
        memberships,
        moved,
    }

    /// The numbers of the tables from which something follows.
    const LIVING: usize = 0;
    const CLIENTS: usize = 1;
    const MEMBERSHIPS: usize = 14;

    /// Puts or deletes a row, and keeps what follows from the memberships. Their rows come after the groups' and the clients'.
    pub(super) fn put(&mut self, table: usize, row: &RowChange) -> Option<()> {
        match table {
            Self::LIVING => self.living.apply_keeping(row, |it| &mut it.members),
            Self::CLIENTS => self.clients.apply_keeping(row, |it| &mut it.groups),
            Self::MEMBERSHIPS => {
                self.note_member(decode(&row.key)?, row.value.is_some());
                self.memberships.apply(row)
            }
            _ => self.tables_mut().nth(table)?.apply(row),
        }?;
        self.shortlist(table, row);
        Some(())
    }

    /// Makes a known client a member of a living group, or ends that. Says whether anything has changed.
    fn set_member(&mut self, pair: (u64, GroupId), is_member: bool) -> bool {
        self.note_member(pair, is_member);
        match is_member {
            true => self.memberships.insert(pair, ()).is_none(),
            false => self.memberships.remove(&pair).is_some(),
        }
    }

    fn note_member(&mut self, (client, group): (u64, GroupId), is_member: bool) {
        if let Some(Group { members, .. }) = self.living.derived(&group) {
            _ = if is_member { members.insert(client) } else { members.remove(&client) };
        }
        if let Some(Client { groups, .. }) = self.clients.derived(&client) {
            groups.set(group, is_member);
        }
    }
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

    /// The servers that may have shares which the wardens have forgotten.
    pub fn unsurveyed(&self) -> &BTreeSet<usize> {
        &self.unsurveyed
    }

    /// The shares on a server whose parts are yet to be freed.
    pub fn ended_on(&self, server: usize) -> impl Iterator<Item = (GroupId, u16)> {
        self.ended
            .range((server, GroupId(0))..(server + 1, GroupId(0)))
            .map(|(key, at)| (key.1, *at))
    }

    /// The servers on which a group that has ended still has a share.
    pub fn remains_of(&self, id: GroupId) -> impl Iterator<Item = usize> {
        let from = |first| Some(self.ended.range((first, GroupId(0))..).next()?.0.0);
        let servers = std::iter::successors(from(0), move |last| from(last + 1));
        servers.filter(move |&at| self.ended.contains_key(&(at, id)))
    }

    /// The group that has a place, living or ended.
    pub fn holder(&self, server: usize, place: u16) -> Option<GroupId> {
        self.taken.get(&(server, place)).copied()
    }

    #[doc(hidden)]
    pub fn holders(&self, server: usize) -> impl Iterator<Item = GroupId> {
        self.taken.range((server, 0)..(server + 1, 0)).map(|(_, id)| *id)
    }

    /// The highest place of a server that is taken.
    pub fn last_place(&self, server: usize) -> Option<u16> {
        self.taken.range((server, 0)..(server + 1, 0)).next_back().map(|(key, _)| key.1)
    }

    /// How many of a server's places are taken.
    pub fn places_taken(&self, server: usize) -> usize {
        self.taken.count(server)
    }

    #[doc(hidden)]
    pub fn has_shares_on(&self, server: usize) -> bool {
        self.holders(server).next().is_some()
    }

    #[doc(hidden)]
    pub fn clients(&self) -> &BTreeMap<u64, Client> {
        &self.clients
    }

    /// The placeholders that are in any group.
    pub fn placeholders(&self) -> impl Iterator<Item = u64> {
        self.clients.range(PLACEHOLDERS).filter(|it| !it.1.groups.is_empty()).map(|it| *it.0)
    }

    /// Whether a client may have joined this group before the last cold start.
    pub fn may_have_forgotten_members(&self, group: &Group) -> bool {
        group.label.born <= self.now.started_at && group.label.name != INDEXES
    }

    #[doc(hidden)]
    pub fn serial(&self) -> u64 {
        self.now.serial
    }

    #[doc(hidden)]
    pub fn decided(&self) -> u64 {
        self.now.decided
    }

    #[doc(hidden)]
    pub fn comebacks(&self) -> &BTreeMap<usize, Comebacks> {
        &self.comebacks
    }

    #[doc(hidden)]
    pub fn relabelled(&self) -> u64 {
        self.now.relabelled
    }

    /// Counts the times that a server may have got copies which an earlier survey has missed.
    pub fn uncoverings(&self) -> u64 {
        self.now.uncoverings
    }

    /// How many of a group's members are present.
    pub fn present(&self, group: &Group) -> usize {
        group.members.range(..PLACEHOLDERS.start).filter(|it| !self.clients[it].is_absent()).count()
    }

    /// For how much longer a group lasts, if no member is present and its keep time has begun.
    pub fn time_left(&self, group: &Group) -> Option<Duration> {
        let end = self.unattended_since(group)?.saturating_add(millis(group.label.keep));
        Some(Duration::from_millis(end.saturating_sub(self.now.clock).max(0) as u64))
    }

    fn left(&self, group: &Group) -> Left {
        match (group.left, self.now.restarted) {
            (own, _) if group.label.born > self.now.started_at => own,
            (own @ Left::Lately(_), _) | (own, Left::Never) => own,
            (Left::At(own), Left::At(all)) => Left::At(own.max(all)),
            (_, all) => all,
        }
    }

    fn unattended_since(&self, group: &Group) -> Option<Time> {
        let left = match self.left(group) {
            _ if group.label.name == INDEXES => return None,
            Left::Never => Time::MIN,
            Left::Lately(_) => return None,
            Left::At(time) => time,
        };
        let mut absences = group.members.iter().map(|it| self.clients[it].absent_since);
        absences.try_fold(left, |latest, since| Some(latest.max(since?)))
    }
}

#[cfg(test)]
mod tests;
