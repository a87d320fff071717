//! A client's part in the limit of its team.
//!
//! The map says how much room the team had at the leader's last count. Until the next count, each of its
//! clients may have that much more than it had then, as far as its [ceiling](super::ceiling) allows.
//! A client that has sealed that much seals more only after a fresh count, and never because time has passed.
//! A count can be older than those seals, so the client also keeps a [tally](super::tally) of its own.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::Duration;

use super::ceiling::{Ceiling, Counted, sum_of};
use super::tally::Tally;
use crate::base::notify::Notify;
use crate::base::timing::TICK;
use crate::client::cache::Refiller;
use crate::layout::PAGE_SIZE;
use crate::map::{Map, Team};
use crate::{Instant, Runtime, ServerSet, planted};

/// Within so long, the map shows what a client has sealed, unless that changes little.
pub(super) const LAG: Duration = Duration::from_secs(2);

/// What a client has counted for a team, since the count in the map stopped changing.
struct OwnCount {
    pattern: String,
    /// The team as the map has it.
    team: Team,
    /// The team's pages on each server, when that last answered.
    servers: BTreeMap<usize, u64>,
    /// The pages of the map's count that may lie on the servers that have never answered.
    unseen: u64,
    /// The servers that did not answer the last count.
    silent: ServerSet,
}

impl OwnCount {
    fn used(&self) -> u64 {
        self.servers.values().fold(self.unseen, |sum, &pages| sum.saturating_add(pages))
    }

    /// The silent servers, if the team would have more room without their pages.
    fn doubts(&self) -> ServerSet {
        let fresh = self.servers.iter().filter(|(at, _)| !self.silent.contains(**at));
        let fresh = fresh.fold(0, |sum, (_, &pages)| pages.saturating_add(sum));
        if fresh < self.used().min(self.team.limit) { self.silent } else { ServerSet::default() }
    }
}

#[derive(Default)]
pub(crate) struct Allowance {
    pub(super) name: String,
    pub(super) ceiling: Ceiling,
    pub(super) tally: Tally,
    own_counts: RefCell<Vec<OwnCount>>,
    /// Is notified when a seal needs a fresh count, and the map has had time to show one.
    pub(super) is_spent: Notify,
    /// Is notified while the client is in a team.
    pub(super) is_bound: Notify,
    /// The client's fullest team, and the pages that we had when we heard of that count.
    count: Cell<Option<(Team, u64)>>,
    /// What our workers held when we heard of the count before that, and of that one. The leader counted in between.
    held: Cell<[u64; 2]>,
    /// The pages that we have sealed and not freed, since this time.
    sealed: Cell<(u64, Instant)>,
}

impl Allowance {
    pub fn new(name: &str) -> Allowance {
        Allowance { name: name.into(), ..Allowance::default() }
    }

    /// The client's teams, each with its pattern.
    pub(super) fn teams(&self, map: &Map) -> Vec<(String, Team)> {
        let teams = map.teams().filter(|(pattern, _)| Team::has(pattern, &self.name));
        teams.map(|(pattern, team)| (pattern.into(), team)).collect()
    }

    /// Sets the most pages that the client may have under this map.
    pub fn impose(&self, map: &Map, refiller: &Refiller) {
        let (cache, own_counts) = (refiller.cache(), self.own_counts.borrow());
        let teams = self.teams(map);
        self.tally.follow(refiller, &teams);
        let teams = teams.into_iter().map(|(pattern, team)| {
            let own = own_counts.iter().find(|it| it.pattern == pattern && it.team == team);
            own.map_or((team, ServerSet::default()), |own| {
                (Team { used: own.used(), ..team }, own.doubts())
            })
        });
        let (team, doubts) = teams.min_by_key(|(team, _)| team.room()).unzip();
        team.inspect(|_| self.is_bound.notify());
        let is_new_count = team != self.count.get().map(|(team, _)| team);
        if is_new_count {
            let had = sum_of(refiller, |it| it.held + it.reserved);
            self.count.set(team.map(|team| (team, had)));
            self.held.update(|[_, before]| [before, sum_of(refiller, |it| it.held)]);
            self.sealed.take();
        }
        let by_team = self.count.get().map(|(team, had)| match team.room() {
            0 => 0,
            room => had.saturating_add(room).min(team.limit),
        });
        let room = team.map(Team::room).filter(|_| !planted!("reserves-fill-a-team"));
        refiller.share_room(room);
        let limit = map.limit_of(&self.name).into_iter().chain(by_team).min();
        let doubts = doubts.filter(|_| limit == by_team && !planted!("uncounted-team-is-full"));
        cache.set_uncounted(doubts.unwrap_or_default());
        let counted = limit.zip(team).map(|(limit, team)| Counted { limit, room: team.room() });
        self.ceiling.follow(refiller, counted, is_new_count);
        if counted.is_none() {
            refiller.set_limit(limit);
        }
    }

    /// Whether we go by counts of our own.
    pub(super) fn has_own_counts(&self) -> bool {
        !self.own_counts.borrow().is_empty()
    }

    /// Hears that the counts in the map are current.
    pub(super) fn trust_the_map(&self) {
        self.own_counts.take();
        self.sealed.take();
    }

    /// Hears of our own count. `pages_of` gives a team's pages on each server that has answered.
    pub(super) fn note_count(
        &self,
        (map, refiller): (&Map, &Refiller),
        silent: ServerSet,
        pages_of: impl Fn(&str) -> BTreeMap<usize, u64>,
    ) {
        let (mut earlier, (sealed, _)) = (self.own_counts.take(), self.sealed.take());
        let counts = self.teams(map).into_iter().map(|(pattern, team)| {
            let own = earlier.extract_if(.., |it| it.pattern == pattern && it.team == team).next();
            let mut own = own.unwrap_or_else(|| {
                // What the map has counted of our pages, and we have returned since, lies on no silent server.
                let [before, after] = self.held.get();
                let counted =
                    self.count.get().filter(|it| it.0 == team).map_or(0, |_| before.min(after));
                let returned = counted.saturating_sub(sum_of(refiller, |it| it.held) + sealed);
                let unseen = team.used.saturating_sub(returned);
                OwnCount { pattern, team, servers: BTreeMap::new(), unseen, silent }
            });
            own.servers.retain(|&server, _| map.lists(server));
            for (server, pages) in pages_of(&own.pattern) {
                if own.servers.insert(server, pages).is_none() {
                    own.unseen = own.unseen.saturating_sub(pages);
                }
            }
            if silent.iter().all(|at| own.servers.contains_key(&at))
                || planted!("silent-server-counts-for-no-team")
            {
                own.unseen = 0;
            }
            OwnCount { silent, ..own }
        });
        self.own_counts.replace(counts.collect());
    }

    /// Sealed pages leave room for new grabs. So a client that has sealed all its allowance waits for the next count.
    /// It goes ahead when its deadline is near, since a refusal would use up the writer's bytes.
    pub async fn seal(&self, pages: usize, runtime: &dyn Runtime, until: Instant) {
        self.tally.note_seal(pages as u64);
        while let Some((team, had)) = self.count.get() {
            let (now, (sealed, since)) = (runtime.now(), self.sealed.get());
            let is_renewed =
                sealed == 0 || now > since + LAG && planted!("time-renews-an-allowance");
            let (sealed, since) = if is_renewed { (0, now) } else { (sealed, since) };
            let fits = sealed == 0 || sealed + pages as u64 <= had.saturating_add(team.room());
            if !fits && now > since + LAG {
                self.is_spent.notify();
            }
            if fits || now + TICK >= until || planted!("seals-outrun-the-count") {
                return self.sealed.set((sealed + pages as u64, since));
            }
            runtime.sleep_until(now + TICK / 8).await;
        }
    }

    /// Hears that we have freed parcels of these lengths.
    pub fn freed(&self, refiller: &Refiller, lens: impl Iterator<Item = u64>) {
        let pages = lens.map(|len| len.div_ceil(PAGE_SIZE as u64)).sum();
        self.ceiling.note_free(refiller, pages);
        self.tally.note_free(refiller);
        self.sealed.update(|(sealed, since)| (sealed.saturating_sub(pages), since));
    }
}
