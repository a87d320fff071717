//! The ticks by which keep times run. A group expires as a whole, once all its members have left or have been
//! absent for its keep time.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Client, Group, Groups, Left, millis};

/// A client that has been absent for so long is forgotten, unless it is a member.
const FORGET_AFTER: Duration = Duration::from_secs(300);

/// How many such members are remembered. One that is not says where it is a member, if it reaches the wardens.
const LONG_ABSENT_MAX: usize = 1 << 14;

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
    pub format_id: u64,
    pub count: u64,
}

impl Groups {
    /// A group may be older than the wardens' record of a server with this lease.
    fn lengthen_keep_times(&mut self, lease: Duration) {
        for Group { label, .. } in self.living.values_mut() {
            if label.keep < lease {
                label.keep = lease;
                self.relabelled += 1;
            }
        }
    }

    pub fn tick(&mut self, tick: &Tick, lease: Duration) {
        let &Tick { seen, elapsed, ref absent, ref back, ref hidden, ref comebacks } = tick;
        for &(server, count) in comebacks {
            self.comebacks.remove(&server);
            self.comebacks.extend(count.map(|it| (server, it)));
        }
        self.lengthen_keep_times(lease);
        let stands_still = self.inherited.is_some() || self.is_rebuilding();
        let elapsed = if stands_still { Duration::ZERO } else { elapsed };
        let spared = self.grace.min(millis(elapsed));
        self.grace -= spared;
        self.clock += millis(elapsed) - spared;
        let absent = absent.iter().map(|&(id, span)| (id, Some(self.clock - millis(span)), None));
        let hidden = Vec::from_iter(hidden.iter().map(|&id| (id, None, self.absence_of(id))));
        for (id, since, lasted) in
            absent.chain(hidden).chain(back.iter().map(|&id| (id, None, None)))
        {
            // A client that has spoken since the leader looked is present, whatever the leader saw.
            if let Some(client) = self.clients.get_mut(&id)
                && (client.heard_at <= seen)
            {
                (client.absent_since, client.absent_for) = (since, lasted);
            }
        }
        for group in self.living.values_mut() {
            if matches!(group.left, Left::Lately(serial) if serial <= seen) {
                group.left = Left::At(self.clock);
            }
        }
        let is_over = |group: &Group| self.time_left(group) == Some(Duration::ZERO);
        for id in Vec::from_iter(self.living().filter(|it| is_over(it.1)).map(|it| it.0)) {
            self.end(id);
        }
        self.forget_clients();
    }

    /// The time that has counted against a client.
    fn absence_of(&self, client: u64) -> Option<Duration> {
        let client = self.clients.get(&client)?;
        let millis = client.absent_since.map(|at| (self.clock - at).try_into().unwrap_or_default());
        millis.map(Duration::from_millis).or(client.absent_for)
    }

    fn is_long_absent(&self, client: &Client) -> bool {
        client.absent_since.is_some_and(|at| at < self.clock - millis(FORGET_AFTER))
    }

    fn forget_clients(&mut self) {
        let may_stay = |it: &Client| !it.groups.is_empty();
        let absent = self.clients.iter().filter(|(_, it)| self.is_long_absent(it));
        let (mut members, others): (Vec<_>, Vec<_>) = absent.partition(|(_, it)| may_stay(it));
        members.sort_by_key(|(_, it)| it.absent_since);
        members.truncate(members.len().saturating_sub(LONG_ABSENT_MAX));
        for id in Vec::from_iter(members.into_iter().chain(others).map(|(id, _)| *id)) {
            let client = self.clients.remove(&id).expect("it was just listed");
            for group in client.groups {
                let group = self.living.get_mut(&group).expect("a client is in living groups only");
                group.members.remove(&id);
                group.left = match (group.left, client.absent_since.unwrap_or(self.clock)) {
                    (Left::Never, since) => Left::At(since),
                    (Left::At(left), since) => Left::At(left.max(since)),
                    (lately, _) => lately,
                };
            }
        }
    }
}
