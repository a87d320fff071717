//! A client's part in the limit of its team.
//!
//! The map says how much room the team had at the leader's last count. Until the next count, each of its
//! clients may have that much more than it had then. So the team can pass its limit for about two seconds.

use std::cell::{Cell, RefCell};
use std::time::Duration;

use crate::base::notify::Notify;
use crate::base::timing::TICK;
use crate::client::cache::Refiller;
use crate::layout::PAGE_SIZE;
use crate::map::{Map, Team};
use crate::{Instant, Runtime, planted};

/// Within so long, the map shows what a client has sealed, unless that changes little.
pub(super) const LAG: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Allowance {
    name: String,
    /// Teams of the map, each with the pages that we have counted for it since, for lack of a leader.
    pub(super) own_counts: RefCell<Vec<(String, Team, u64)>>,
    /// Is notified while the client is in a team.
    pub(super) is_bound: Notify,
    /// The client's fullest team, and the pages that we had when we heard of that count.
    count: Cell<Option<(Team, u64)>>,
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
        let teams = self.teams(map).into_iter().map(|(pattern, team)| {
            let own = own_counts.iter().find(|it| it.0 == pattern && it.1 == team);
            own.map_or(team, |&(.., used)| Team { used, ..team })
        });
        let team = teams.min_by_key(|team| team.room()).inspect(|_| self.is_bound.notify());
        if team != self.count.get().map(|(team, _)| team) {
            let levels = cache.server_numbers().map(|server| cache.levels(server));
            let had = levels.map(|it| it.held + it.reserved).sum();
            self.count.set(team.map(|team| (team, had)));
            self.sealed.take();
        }
        let by_team = self.count.get().map(|(team, had)| match team.room() {
            0 => 0,
            room => had.saturating_add(room).min(team.limit),
        });
        let room = team.map(Team::room).filter(|_| !planted!("reserves-fill-a-team"));
        refiller.share_room(room);
        refiller.set_limit(map.limit_of(&self.name).into_iter().chain(by_team).min());
    }

    /// Sealed pages leave room for new grabs. So a client that has sealed all its allowance waits for the next count.
    /// Says whether the pages fit before the deadline is near.
    pub async fn seal(&self, pages: usize, runtime: &dyn Runtime, until: Instant) -> bool {
        while let Some((team, had)) = self.count.get() {
            let (now, (sealed, since)) = (runtime.now(), self.sealed.get());
            let (sealed, since) =
                if sealed == 0 || now > since + LAG { (0, now) } else { (sealed, since) };
            let fits = sealed == 0 || sealed + pages as u64 <= had.saturating_add(team.room());
            if fits || now + TICK >= until || planted!("seals-outrun-the-count") {
                self.sealed.set((sealed + pages as u64, since));
                return fits || planted!("seals-outrun-the-count");
            }
            runtime.sleep_until(now + TICK / 8).await;
        }
        true
    }

    /// Hears that we have freed parcels of these lengths.
    pub fn freed(&self, lens: impl Iterator<Item = u64>) {
        let pages = lens.map(|len| len.div_ceil(PAGE_SIZE as u64)).sum();
        self.sealed.update(|(sealed, since)| (sealed.saturating_sub(pages), since));
    }
}
