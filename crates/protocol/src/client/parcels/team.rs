//! A client's part in the limit of its team.
//!
//! The map says how much room the team had at the leader's last count. Until the next count, each of its
//! clients may have that much more than it had then. So the team can pass its limit for about two seconds.

use std::cell::Cell;
use std::time::Duration;

use crate::base::timing::TICK;
use crate::client::cache::{Cache, Platform};
use crate::layout::PAGE_SIZE;
use crate::map::{Map, Team};
use crate::{Instant, Runtime, planted};

/// Within so long, the map shows what a client has sealed, unless that changes little.
const LAG: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Allowance {
    /// The client's fullest team, and the pages that we had when we heard of that count.
    count: Cell<Option<(Team, u64)>>,
    /// The pages that we have sealed and not freed, since this time.
    sealed: Cell<(u64, Instant)>,
}

impl Allowance {
    /// The most pages that a client may have under this map.
    pub fn limit(&self, map: &Map, name: &str, cache: &Cache<dyn Platform>) -> Option<u64> {
        let teams = map.teams().filter(|(pattern, _)| Team::has(pattern, name));
        let team = teams.map(|(_, team)| team).min_by_key(|team| team.room());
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
        map.limit_of(name).into_iter().chain(by_team).min()
    }

    /// Sealed pages leave room for new grabs. So a client that has sealed all its allowance waits for the next count.
    pub async fn seal(&self, pages: usize, runtime: &dyn Runtime, until: Instant) {
        while let Some((team, had)) = self.count.get() {
            let (now, (sealed, since)) = (runtime.now(), self.sealed.get());
            let (sealed, since) =
                if sealed == 0 || now > since + LAG { (0, now) } else { (sealed, since) };
            let fits = sealed == 0 || sealed + pages as u64 <= had.saturating_add(team.room());
            if fits || now + TICK >= until || planted!("seals-outrun-the-count") {
                return self.sealed.set((sealed + pages as u64, since));
            }
            runtime.sleep_until(now + TICK / 8).await;
        }
    }

    /// Hears that we have freed parcels of these lengths.
    pub fn freed(&self, lens: impl Iterator<Item = u64>) {
        let pages = lens.map(|len| len.div_ceil(PAGE_SIZE as u64)).sum();
        self.sealed.update(|(sealed, since)| (sealed.saturating_sub(pages), since));
    }
}
