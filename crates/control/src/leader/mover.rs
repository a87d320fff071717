//! Emptying the servers that drain, and restoring the copies that are lost or silent. Both are *moves*.
//!
//! | module    | idea |
//! |-----------|------|
//! | `sight`   | the map, and the servers that answer |
//! | `indexes` | where the parts are that have moved |
//! | `survey`  | finding the parts to copy, and the garbage |
//! | `count`   | how many pairs would not outlive a rack |
//! | `jobs`    | sharing those parts among the hosts |
//! | `copier`  | a seat through which moved parts are sealed, and garbage is freed |
//! | `moved_parts`  | copying parts, and checking the copies |
//! | `bookings` | keeping room for the indexes |
//! | `round`   | the steps by which moved parts take their sources' names |
//! | `rebuild` | making an index again from the moved parts' own marks |
//! | `fallback` | doing without a lost index in a full pool |
//! | `scrub`   | finding the damaged copies of pairs |
//! | `missing` | naming the copies that cannot name themselves |
//! | `emptied` | noting which drains are complete |
//!
//! A leader remembers nothing for its successor. It never uses a moved part that another has sealed, so garbage stays
//! garbage, and a deposed leader's late frees harm nothing. The group of the indexes lives while there may be any.

mod bookings;
mod copier;
mod count;
mod emptied;
mod fallback;
mod indexes;
mod jobs;
mod missing;
mod moved_parts;
mod rebuild;
mod round;
mod scrub;
mod sight;
mod survey;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::future::join_all;

use super::Leader;
use crate::state::groups::Group;
use bookings::Bookings;
pub(super) use count::Count;
use indexes::Indexes;
use jobs::Jobs;
use keelring_protocol::base::timing::RENEWAL;
use keelring_protocol::council::Deposed;
use keelring_protocol::layout::{Forwarding, GroupId, ServerState};
use keelring_protocol::map::groups::{Change, INDEXES};
use keelring_protocol::map::{Command, Map};
use keelring_protocol::{Instant, planted};
use sight::Sight;
use survey::{Findings, survey};

/// The pause between surveys while work is left. Otherwise it doubles, up to the second of these.
const PAUSE_MIN: Duration = Duration::from_millis(800);
const PAUSE_MAX: Duration = Duration::from_secs(30);

/// A mover rests for so many times as long as its survey took, and for up to the second of these while no pair lacks anything.
const REST: u32 = 4;
const CALM_REST: u32 = 20;

/// Rounds follow one another for so long, or for so many times as long as their survey took. Then the next step begins.
const STINT: Duration = Duration::from_secs(8);
const STINT_PER_SURVEY: u32 = 10;

/// The pause between two looks for moved parts that have been freed is so long for each moved part.
const PRUNE_PAUSE: Duration = Duration::from_micros(30);

/// One leader's moves.
struct Mover<'a> {
    leader: &'a Leader,
    sight: Sight,
    indexes: Indexes,
    /// The servers that are known to have no garbage.
    swept: BTreeSet<usize>,
    bookings: Bookings,
    /// The log's count of uncoverings at the last look. Each tells of pairs that a survey may have missed.
    uncoverings: u64,
    /// When the next survey is due, the next that includes all pairs, and the next look for moved parts that have been freed.
    survey_at: Instant,
    pairs_at: (Instant, Duration),
    prune_at: Instant,
    /// When an index may next be written for its own sake. Each such change makes some calls begin again.
    rewrite_at: Instant,
    /// The search for damage, when it goes on, and what it has found since the last survey.
    pass: scrub::Pass,
    scrub_at: Instant,
    damaged: scrub::Damaged,
}

impl Leader {
    /// Runs until the warden is deposed. It posts nothing in a pool that has no pairs, forwardings or draining shares.
    pub(super) async fn move_parts(&self) -> Deposed {
        let ((sight, indexes, swept), now) = (Default::default(), self.now());
        let (survey_at, pairs_at, prune_at) = (now, (now, PAUSE_MIN), now);
        let mut mover = Mover {
            leader: self,
            sight,
            indexes,
            swept,
            bookings: Bookings::default(),
            uncoverings: 0,
            survey_at,
            pairs_at,
            prune_at,
            rewrite_at: now,
            pass: Default::default(),
            scrub_at: now,
            damaged: Default::default(),
        };
        loop {
            self.sleep(RENEWAL).await;
            if let Err(deposed) = mover.step().await {
                return deposed;
            }
        }
    }
}

impl Mover<'_> {
    async fn step(&mut self) -> Result<(), Deposed> {
        let leader = self.leader;
        self.look();
        self.name_the_silent().await?;
        if leader.now() >= self.survey_at {
            if self.indexes.forget_replaced(&self.sight) {
                self.swept.clear();
            }
            self.indexes.load(&self.sight).await;
            self.indexes.name_moved_parts(&self.sight).await;
            self.rebuild_indexes().await?;
            self.survey_and_move().await?;
            self.tidy_forwardings().await?;
            self.note_emptied().await;
        }
        if leader.now() >= self.scrub_at {
            self.scrub_at = self.scrub().await;
        }
        Ok(())
    }

    /// Tells the sealers of pairs which servers may come to count as covered.
    async fn name_the_silent(&mut self) -> Result<(), Deposed> {
        let Sight { map, conns, silent, .. } = &self.sight;
        let mut servers = &map.silent | silent;
        servers.retain(|at| {
            !conns.contains_key(at) && !self.groups(|it| it.exposure.pairs.contains(at)).is_empty()
        });
        if servers != map.silent {
            self.change_map(Command::Silent { servers }).await?;
        }
        Ok(())
    }

    /// Brings the sight up to date. If the servers have changed, it says so, and has everything surveyed again.
    fn look(&mut self) -> bool {
        let (has_changed, now) = (self.sight.update(self.leader), self.leader.now());
        if has_changed {
            (self.survey_at, self.pairs_at) = (now, (now, PAUSE_MIN));
        }
        let uncoverings = self.leader.read_groups(|it| it.uncoverings());
        if std::mem::replace(&mut self.uncoverings, uncoverings) != uncoverings {
            self.pairs_at = (now, PAUSE_MIN);
        }
        if self.sight.map.forwardings().is_empty()
            && self.groups(|it| it.label.name == INDEXES).is_empty()
        {
            self.swept.extend(self.sight.conns.keys());
        }
        has_changed
    }

    /// Looks only among the groups that may have pairs, and at the one that has the indexes.
    fn groups(&self, is_wanted: impl Fn(&Group) -> bool) -> Vec<GroupId> {
        self.leader.read_groups(|it| {
            it.with_copies().filter(|it| is_wanted(it.1)).map(|it| it.0).collect()
        })
    }

    async fn survey_and_move(&mut self) -> Result<(), Deposed> {
        let (leader, began) = (self.leader, self.leader.now());
        let damaged = std::mem::take(&mut self.damaged);
        let has_pairs = began >= self.pairs_at.0 || !damaged.is_empty();
        // Either these surveys see a pair, or its sealer sees this map and reports the silent server or the shared rack.
        let uncoverings = leader.read_groups(|it| it.uncoverings());
        let is_told = !has_pairs
            || self.sight.map.silent.is_empty()
                && self.groups(|it| it.exposure.is_exposed()).is_empty()
            || self.sight.publish().await.len() == self.sight.conns.len();
        let hanging =
            if has_pairs { self.indexes.hanging(&self.sight).await } else { BTreeSet::new() };
        let surveys = self.sight.conns.values().map(async |conn| {
            let sweeps = !self.swept.contains(&conn.server);
            Some((
                conn.server,
                survey(
                    leader,
                    (&self.sight, &self.indexes, &damaged),
                    &hanging,
                    conn,
                    (has_pairs, sweeps),
                )
                .await
                .ok()?,
            ))
        });
        let surveys = BTreeMap::from_iter(join_all(surveys).await.into_iter().flatten());
        // A copy under a format that the sight lacks has passed for a lost one.
        if !self.sight.has_servers_of(&leader.map()) && !planted!("later-format-passes-for-lost") {
            return Ok(());
        }
        let (surveyed, took) = (BTreeSet::from_iter(surveys.keys().copied()), leader.now() - began);
        self.swept
            .extend(surveys.iter().filter(|(_, it)| it.has_all_garbage).map(|(server, _)| server));
        let drains = |at: &usize| self.sight.map.server_state(*at) == ServerState::Draining;
        let without_pairs = surveys.iter().filter(|(at, it)| drains(at) && !it.has_a_pair);
        self.sight.without_pairs = without_pairs.map(|(&at, _)| at).collect();
        let Findings {
            mut jobs, mut garbage, mut unjudged, mut unsettled, hanging, outdated, ..
        } = surveys.into_values().sum();
        if !outdated.is_empty() {
            // What those indexes call garbage may not be, and what they lack is not gone.
            if !planted!("outdated-index-denies") {
                self.hold(&outdated).await?;
            }
            self.indexes.lost.extend(outdated);
            self.pairs_at = (began, PAUSE_MIN);
            self.swept.clear();
            return Ok(());
        }

        garbage.retain(|at| !self.indexes.wrecks.contains(at));
        self.discard(garbage).await;
        // An earlier leader may have died in a round.
        if !planted!("dead-leader-holds-for-ever") {
            self.end_hold().await?;
        }
        unsettled.extend(jobs.unsettled(&self.sight.map).chain(unjudged.iter().copied()));
        let lacking = |jobs: &Jobs, map: &Map| &jobs.lacking(map) | &hanging;
        if has_pairs {
            if is_told {
                self.note_mended(&surveyed, &unsettled, uncoverings).await?;
            }
            let lacking = lacking(&jobs, &self.sight.map);
            let is_calm = lacking.is_empty()
                && unjudged.is_empty()
                && surveyed.len() == self.sight.conns.len();
            unjudged
                .extend(self.groups(|it| !it.exposure.has_all_copies(|at| surveyed.contains(&at))));
            let longest = PAUSE_MAX.max(CALM_REST * took);
            let pause = if is_calm { longest.min(2 * self.pairs_at.1) } else { PAUSE_MIN };
            self.pairs_at = (leader.now() + pause.max(REST * took), pause);
            leader.lacking.replace(Count::new(lacking, unjudged));
        }
        self.survey_at = leader.now() + PAUSE_MIN.max(REST * took);
        let pause_at = leader.now() + STINT.max(STINT_PER_SURVEY * took);
        while !jobs.is_empty() && self.round(&mut jobs).await? {
            self.survey_at = began;
            if has_pairs {
                self.pairs_at.0 = began;
                leader.lacking.borrow_mut().update(lacking(&jobs, &self.sight.map));
            }
            if self.look() {
                return Ok(());
            } else if !jobs.is_empty() && !planted!("rounds-hold-up-all-else") {
                // Only a survey ends a repair, and the indexes must leave the servers that are drained by now.
                if leader.now() >= pause_at {
                    return Ok(());
                }
                self.note_emptied().await;
            }
        }
        if !jobs.is_empty() {
            let advice = "add a server, free some, or close groups; the two copies of a parcel need two racks";
            leader.warn(
                None,
                format!(
                    "some parcels must be moved or copied, and no server can take them; {advice}"
                ),
            );
        }
        Ok(())
    }

    /// Commits which groups have no pair that lacks a copy.
    async fn note_mended(
        &self,
        surveyed: &BTreeSet<usize>,
        unsettled: &BTreeSet<GroupId>,
        uncoverings: u64,
    ) -> Result<(), Deposed> {
        let (leader, Sight { map, silent, .. }) = (self.leader, &self.sight);
        let is_emptied = |at| leader.read_groups(|it| it.is_emptied(at, map));
        let mut groups =
            self.groups(|it| it.exposure.could_be_mended((surveyed, silent), is_emptied, map));
        groups.retain(|it| !unsettled.contains(it) || planted!("mended-before-the-copy"));
        // Only the servers matter, and a team's count changes the map all the time.
        let now = leader.map();
        if groups.is_empty() || !self.sight.has_servers_of(&now) {
            return Ok(());
        }
        // The new copies count against their teams, and so the silent ones do not.
        leader
            .team_counts
            .borrow_mut()
            .retain(|server, _| !silent.contains(server) || planted!("replaced-copies-count"));
        leader
            .change_groups(Change::Mended {
                groups,
                silent: silent.clone(),
                seen: (now.revision(), uncoverings),
            })
            .await
    }

    /// Keeps each index small and on good servers, and leaves no trace once the last moved part has gone.
    async fn tidy_forwardings(&mut self) -> Result<(), Deposed> {
        let (leader, began) = (self.leader, self.leader.now());
        let unswept =
            BTreeSet::from_iter(self.sight.map.members().filter(|it| !self.swept.contains(it)));
        self.change_forwardings(|at, forwarding| {
            let has_strays = forwarding?.has_strays
                && unswept.contains(&at)
                && !planted!("strays-are-forgotten");
            let mut next = Forwarding { has_strays, ..forwarding?.clone() };
            next.stray_kinds.retain(|_| has_strays);
            if next.doubted.is_empty() || leader.read_groups(|it| it.unsurveyed().contains(&at)) {
                return Some(next);
            }
            let holders = leader.read_groups(|it| BTreeSet::from_iter(it.holders(at)));
            next.doubted.retain(|(id, _)| holders.contains(id));
            Some(next)
        })
        .await?;
        // Only its entry shows that a moved part was on a server that is lost.
        if began >= self.prune_at {
            let may_lack_one = |it: &Group| {
                it.exposure.is_exposed() || it.lost_on.is_some() && !it.exposure.pairs.is_empty()
            };
            let keeps_lost =
                !self.groups(may_lack_one).is_empty() && !planted!("lost-moved-part-is-forgotten");
            self.indexes.prune(&self.sight, keeps_lost).await;
            self.prune_at = began + PRUNE_PAUSE * self.indexes.entries() as u32;
        }
        let due = self.indexes.outdated(&self.sight);
        if !due.is_empty() && began >= self.rewrite_at {
            self.replace_indexes(&due, &[]).await?;
            self.fall_back().await?;
            self.rewrite_at =
                began + PAUSE_MAX / 4 * (self.indexes.outdated(&self.sight) == due).into();
        }
        if self.sight.map.forwardings().is_empty()
            && self.sight.map.members().all(|it| self.swept.contains(&it))
        {
            for group in self.groups(|it| it.label.name == INDEXES) {
                leader.change_groups(Change::End(group)).await?;
            }
        }
        Ok(())
    }
}
