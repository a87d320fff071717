//! The map and the servers, as a mover last saw them.

use std::cell::RefCell;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join_all;

use crate::leader::Leader;
pub(super) use crate::moved_parts::{PARTS_AT_ONCE, fetch, slot_of, spot_of};
use keelring_protocol::layout::{Forwarding, IndexCopy, ServerState, Spot, short_format};
use keelring_protocol::map::{self, Map};
use keelring_protocol::{Connection, Instant, planted};

/// A server's copies are replaced once it has been silent for so long. A node restarts much sooner.
/// A new leader is less patient, or leaders that keep changing would repair nothing.
const SILENCE: Duration = Duration::from_secs(12);

/// A server is slow if its round trips take so much more than twice those of the nearest host.
const SLOWNESS: Duration = Duration::from_millis(20);

/// It is also slow, for the second of these times, if a load's WRITEs have waited for the first. That is under 16 MB/s.
const BACKLOG: Duration = Duration::from_secs(1);
const NARROWNESS: Duration = Duration::from_secs(120);

#[derive(Default)]
pub(super) struct Sight {
    pub map: Rc<Map>,
    /// The servers that answer, and whose shares the wardens know.
    pub conns: BTreeMap<usize, Rc<Connection>>,
    /// When each other member will count as silent.
    silent_at: BTreeMap<usize, Instant>,
    /// Those of them whose copies are to be replaced.
    pub silent: BTreeSet<usize>,
    /// The draining servers on which the last survey found no copy of a pair.
    pub without_pairs: BTreeSet<usize>,
    /// The most stored indexes of one forwarding.
    pub index_copies: usize,
    /// Until when each host with a narrow link counts as slow.
    narrow: RefCell<BTreeMap<usize, Instant>>,
    /// Whether the map's servers have changed since the last look at them.
    is_stale: bool,
}

/// At most so many pages are in a server's ring.
pub(super) fn room(conn: &Connection) -> usize {
    conn.depth() as usize * conn.layout.geometry.batch as usize
}

impl Sight {
    /// Looks again, and says whether any server has changed.
    pub fn update(&mut self, leader: &Leader) -> bool {
        let (map, now) = (leader.map(), leader.now());
        let known =
            map.members().filter(|at| !leader.read_groups(|it| it.unsurveyed().contains(at)));
        let conns =
            BTreeMap::from_iter(known.filter_map(|at| Some((at, leader.post(at)?.conn.clone()))));
        let due = now
            + if self.map.has_servers() || planted!("each-leader-counts-silence-anew") {
                SILENCE
            } else {
                SILENCE / 4
            };
        let missed = map.members().filter(|at| !conns.contains_key(at));
        let silent_at =
            BTreeMap::from_iter(missed.map(|at| (at, *self.silent_at.get(&at).unwrap_or(&due))));
        let silent =
            BTreeSet::from_iter(silent_at.keys().copied().filter(|at| now >= silent_at[at]));
        let is_same = self.has_servers_of(&map)
            && silent == self.silent
            && conns.keys().eq(self.conns.keys());
        let without_pairs = std::mem::take(&mut self.without_pairs);
        let mut narrow = std::mem::take(&mut self.narrow);
        narrow.get_mut().retain(|_, until| now < *until);
        let (index_copies, is_stale) = (map.index_copies(), false);
        *self =
            Sight { map, conns, silent_at, silent, without_pairs, index_copies, narrow, is_stale };
        !is_same
    }

    pub fn see_map(&mut self, map: Rc<Map>) {
        self.is_stale |= !self.has_servers_of(&map);
        self.map = map;
    }

    /// Whether this map's servers are those of the last look.
    pub fn has_servers_of(&self, other: &Map) -> bool {
        let [ours, theirs] = [&*self.map, other].map(|map| {
            map.members()
                .map(move |at| (at, map.server_state(at), map.latest_format_id(at), map.rack(at)))
        });
        ours.eq(theirs) && (!self.is_stale || planted!("old-survey-mends"))
    }

    /// Whether the memory of a place is gone for good.
    pub fn is_lost(&self, spot: Spot) -> bool {
        let server = spot.link.server.into();
        !self.map.lists(server)
            || self.map.latest_format_id(server).map(short_format) != Some(spot.format)
    }

    /// The same for an entry of an index. A rebuilt one has no slot for a moved part that is lost.
    pub fn lacks(&self, moved_part: Spot) -> bool {
        self.is_lost(moved_part) || moved_part.link.slot == Spot::NO_SLOT
    }

    /// The way to a place, unless that is silent or lost.
    pub fn conn(&self, spot: Spot) -> Option<&Connection> {
        self.conns
            .get(&spot.link.server.into())
            .map(|it| &**it)
            .filter(|it| short_format(it.layout.format_id) == spot.format)
    }

    /// The servers that can get moved parts. Those with the most room come first.
    pub fn hosts(&self) -> Vec<usize> {
        let mut hosts = Vec::from_iter(
            self.conns
                .keys()
                .copied()
                .filter(|&at| self.map.server_state(at) == ServerState::Active),
        );
        hosts.sort_by_key(|at| Reverse(room(&self.conns[at])));
        hosts
    }

    /// Hears for how long the WRITEs of a load have waited for a host's link.
    pub fn note_backlog(&self, host: usize, backlog: Duration) {
        if backlog > BACKLOG && !planted!("narrow-host-holds-a-round-up") {
            self.narrow.borrow_mut().insert(host, self.conns[&host].now() + NARROWNESS);
        }
    }

    /// Whether a round that waited for this server would hold up what the other hosts can do.
    pub fn is_slow(&self, server: usize) -> bool {
        let round_trip = |at| self.conns[&at].round_trips.get().shortest();
        let nearest = self.hosts().into_iter().map(round_trip).min();
        let is_far = nearest.is_some_and(|nearest| round_trip(server) > 2 * nearest + SLOWNESS);
        (is_far || self.narrow.borrow().contains_key(&server))
            && !planted!("slow-host-holds-a-round-up")
    }

    /// The servers that can get an index. If the hosts with room share a rack, pairs stay on the draining servers
    /// of other racks, and must be found without the hosts.
    pub fn index_hosts(&self) -> Vec<usize> {
        let hosts = self.hosts();
        let has_room =
            |at: &&usize| room(&self.conns[at]) > 0 || planted!("full-host-counts-as-a-rack");
        let roomy = hosts.iter().take_while(has_room).count();
        let racks = self.spread_of(if roomy > 0 { &hosts[..roomy] } else { &hosts }).0;
        if racks != 1 || planted!("index-leaves-the-pairs-behind") {
            return hosts;
        }
        let keeps_pairs = |&at: &usize| {
            self.map.server_state(at) == ServerState::Draining
                && !self.without_pairs.contains(&at)
                && self.map.are_apart(at, hosts[0])
        };
        hosts.iter().copied().chain(self.conns.keys().copied().filter(keeps_pairs)).collect()
    }

    /// Whether a copy of an index would hold up a drain for nothing, beside these [hosts](Self::index_hosts).
    pub fn must_leave(&self, copy: &IndexCopy, hosts: &[usize]) -> bool {
        let server = copy.root.server();
        self.map.server_state(server) == ServerState::Draining && !hosts.contains(&server)
    }

    /// In how many racks these servers lie, and how many they are. An index needs no more than three and two.
    pub fn spread_of(&self, servers: &[usize]) -> (usize, usize) {
        let is_first = |&(at, &server): &(usize, &usize)| {
            servers[..at].iter().all(|&it| self.map.are_apart(it, server))
        };
        (
            servers.iter().enumerate().filter(is_first).count().min(self.index_copies),
            servers.len().min(2),
        )
    }

    /// Whether an index on these servers leads to a part on `host` after the loss of any other rack.
    pub fn suffice_for(&self, servers: &[usize], host: usize) -> bool {
        servers.iter().any(|&at| !self.map.are_apart(at, host)) || self.spread_of(servers).0 > 1
    }

    /// The [spread](Self::spread_of) of the copies of an index that are neither lost nor silent.
    pub fn spread(&self, forwarding: &Forwarding) -> (usize, usize) {
        let servers = forwarding
            .latest()
            .iter()
            .filter(|it| !self.is_lost(it.root))
            .map(|it| it.root.link.server.into());
        self.spread_of(&Vec::from_iter(servers.filter(|at| !self.silent.contains(at))))
    }

    /// Gives the map to the servers that answer, and says which have it now.
    pub async fn publish(&self) -> BTreeSet<usize> {
        let publish =
            async |conn: &Rc<Connection>| map::publish(conn, &self.map).await.map(|_| conn.server);
        join_all(self.conns.values().map(publish)).await.into_iter().flatten().collect()
    }
}
