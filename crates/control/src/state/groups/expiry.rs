//! The ticks by which keep times run. A group expires as a whole, once all its members have left or have been
//! absent for its keep time.
//!
//! The leader decides on the thread that sends Raft's heartbeats. So however many groups are due, one decision changes
//! only about [`State::ROWS_AT_ONCE`] rows, and leaves the rest to the next.

use std::collections::BTreeSet;
use std::time::Duration;

use super::{Attendance, Change, Client, Group, GroupId, Groups, Left, Stay, Tick, millis};
use crate::state::State;
use keelring_protocol::map::{Command, Order};
use keelring_protocol::planted;

/// A client that has been absent for so long is forgotten, unless it is a member.
const FORGET_AFTER: Duration = Duration::from_secs(300);

/// The clock lags by less than this.
const CLOCK_LAG_MAX: Duration = Duration::from_secs(2);

/// How many such members are remembered. One that is not says where it is a member, if it reaches the wardens.
const LONG_ABSENT_MAX: usize = 1 << 14;

impl State {
    /// Deciding, writing and applying so many rows takes some tens of milliseconds.
    pub const ROWS_AT_ONCE: usize = 8_192;

    /// Decides a tick, and says whether it has left work for another that has `seen` as much.
    pub fn tick(&mut self, tick: Tick) -> bool {
        let seen = tick.seen;
        _ = self.decide(Order { nonce: 0, command: Command::Groups(Change::Tick(tick)) });
        let (is_upgraded, groups) = (self.has_finished_the_upgrade(), &mut self.groups);
        let is_due = |it: &Group| {
            it.was_left_by(seen) || groups.is_over(it) || is_upgraded && it.awaits_the_upgrade()
        };
        let has_more = groups.living.values().any(is_due);
        if has_more && is_upgraded {
            groups.end_the_upgrade();
        }
        has_more
    }

    /// Takes a client out of as many groups as one decision may, if an attendance leaves those.
    pub fn leave_ahead(&mut self, attendance: &Attendance) {
        self.groups.now.serial += 1;
        for group in self.groups.left_by(attendance) {
            self.groups.set_member((attendance.client, group), false);
            self.groups.note_a_leave(group);
        }
    }
}

impl Group {
    fn was_left_by(&self, seen: u64) -> bool {
        matches!(self.left, Left::Lately(serial) if serial <= seen)
    }
}

/// A member that leaves a group changes two rows.
const LEAVES_AT_ONCE: usize = State::ROWS_AT_ONCE / 2;

impl Groups {
    /// Has a group's keep time begin anew, unless an upgrade has put that off for longer. After a cold start, the
    /// leader itself joins and leaves every group.
    pub(super) fn note_a_leave(&mut self, id: GroupId) {
        let (serial, soon) = (self.now.serial, self.now.clock + millis(CLOCK_LAG_MAX));
        let is_put_off = |it: &Group| {
            it.awaits_the_upgrade() || matches!(it.left, Left::At(start) if start > soon)
        };
        if !self.living.get(&id).is_some_and(is_put_off) || planted!("leave-ends-an-upgrades-grace")
        {
            self.living.update(id, |it| it.left = Left::Lately(serial));
        }
    }

    /// Whether an attendance leaves too many groups for one decision.
    pub fn leaves_many(&self, attendance: &Attendance) -> bool {
        self.left_by(attendance).len() == LEAVES_AT_ONCE && !planted!("client-leaves-all-at-once")
    }

    /// The first groups that an attendance would take its client out of.
    fn left_by(&self, Attendance { client, ticket, stay, .. }: &Attendance) -> Vec<GroupId> {
        let Some(Client { groups, .. }) = self.clients.get(client).filter(|it| it.ticket < *ticket)
        else {
            return Vec::new();
        };
        match stay {
            Stay::Except(leaves) => leaves
                .iter()
                .copied()
                .filter(|it| groups.contains(it))
                .take(LEAVES_AT_ONCE)
                .collect(),
            Stay::Only(stays) => {
                let stays = BTreeSet::from_iter(stays.iter().copied());
                groups.difference(&stays).copied().take(LEAVES_AT_ONCE).collect()
            }
        }
    }

    /// What it costs to end a group or to forget a share, in rows. Each searches the servers for other shares.
    pub fn rows_of_an_end(&self) -> usize {
        3 + self.comebacks.len() / 8
    }

    fn is_over(&self, group: &Group) -> bool {
        self.time_left(group) == Some(Duration::ZERO)
    }

    /// The first groups whose keep times begin or end, with whether they end.
    fn due(&self, seen: u64) -> Vec<(GroupId, bool)> {
        let (mut due, mut rows) = (Vec::new(), 0);
        for (id, group) in self.living() {
            if rows >= State::ROWS_AT_ONCE && !planted!("tick-ends-all-at-once") {
                break;
            } else if group.was_left_by(seen) {
                rows += 1;
                due.push((id, false));
            } else if self.is_over(group) {
                rows += self.rows_of_an_end() + group.members.len() + group.shares.len();
                due.push((id, true));
            }
        }
        due
    }

    pub(super) fn tick(&mut self, tick: &Tick) {
        let &Tick { seen, elapsed, ref absent, ref back, ref hidden, ref comebacks } = tick;
        for &(server, count) in comebacks {
            self.comebacks.remove(&server);
            count.into_iter().for_each(|it| _ = self.comebacks.insert(server, it));
        }

        let elapsed = if self.is_rebuilding() { Duration::ZERO } else { elapsed };
        let spared = self.now.grace.min(millis(elapsed));
        self.now.grace -= spared;
        self.now.clock += millis(elapsed) - spared;
        let clock = self.now.clock;
        let absent = absent.iter().map(|&(id, span)| (id, Some(clock - millis(span)), None));
        let hidden = Vec::from_iter(hidden.iter().map(|&id| (id, None, self.absence_of(id))));
        for (id, since, lasted) in
            absent.chain(hidden).chain(back.iter().map(|&id| (id, None, None)))
        {
            // A client that has spoken since the leader looked is present, whatever the leader saw.
            if let Some(client) = self.clients.get_mut(&id)
                && (client.heard_at <= seen || planted!("tick-overrides-a-join"))
            {
                (client.absent_since, client.absent_for) = (since, lasted);
            }
        }
        if matches!(self.now.restarted, Left::Lately(serial) if serial <= seen) {
            self.now.restarted = Left::At(clock);
        }
        for (id, is_over) in self.due(seen) {
            match is_over {
                true => self.end(id),
                false => self.living.update(id, |it| it.left = Left::At(clock)),
            }
        }
        self.forget_clients();
    }

    /// The time that has counted against a client.
    fn absence_of(&self, client: u64) -> Option<Duration> {
        let client = self.clients.get(&client)?;
        let millis =
            client.absent_since.map(|at| (self.now.clock - at).try_into().unwrap_or_default());
        millis.map(Duration::from_millis).or(client.absent_for)
    }

    /// For how long keep times still stand after a cold start.
    pub fn grace(&self) -> Duration {
        Duration::from_millis(self.now.grace.max(0) as u64)
    }

    fn is_long_absent(&self, client: &Client) -> bool {
        client.absent_since.is_some_and(|at| at < self.now.clock - millis(FORGET_AFTER))
    }

    fn forget_clients(&mut self) {
        let may_stay = |it: &Client| !it.groups.is_empty() && !planted!("member-is-forgotten");
        let absent = self.clients.iter().filter(|(_, it)| self.is_long_absent(it));
        let (mut members, others): (Vec<_>, Vec<_>) = absent.partition(|(_, it)| may_stay(it));
        members.sort_by_key(|(_, it)| it.absent_since);
        members.truncate(members.len().saturating_sub(LONG_ABSENT_MAX));
        let mut leaves = LEAVES_AT_ONCE;
        for id in Vec::from_iter(members.into_iter().chain(others).map(|(id, _)| *id)) {
            let client = &self.clients[&id];
            let since = client.absent_since.unwrap_or(self.now.clock);
            let groups = Vec::from_iter(client.groups.iter().copied().take(leaves));
            if groups.len() == client.groups.len() {
                self.clients.remove(&id);
            }
            leaves -= groups.len();
            for group in groups {
                self.set_member((id, group), false);
                let group = self.living.get_mut(&group).expect("a client is in living groups only");
                group.left = match (group.left, since) {
                    (Left::Never, since) => Left::At(since),
                    (Left::At(left), since) => Left::At(left.max(since)),
                    (lately, _) => lately,
                };
            }
        }
    }
}

#[cfg(test)]
mod tests;
