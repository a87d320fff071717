//! Taking places from shares that have no part, while a repair lacks one, or once a stopgap has served. `testing/models/places.pml` checks this.
//!
//! | step | what the leader does | what a crash leaves |
//! |---|---|---|
//! | 1. shut   | CAS the share's word to shut | a share that the next seal has opened again |
//! | 2. vacate | READ the word, then the table, and CAS the word to *vacant* if no slot names the place | a place that nobody can open |
//! | 3. take   | CAS the vacant word to its next life | the same |
//! | 4. commit | strikes the share off the record | the same |
//! | 5. free   | CAS the word to free | |
//!
//! A sealer reads the word after its claim. So either step 2 sees the claim, or the sealer withdraws and looks for its share
//! anew. Steps 1 and 2 rest on the region alone, so a deposed leader may take them too. Step 3 makes its step 5 lose, so
//! no share is opened while it is being struck off. Each survey takes the last three steps for the vacant places that it finds.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::time::Duration;

use keelring_verbs::Level;

use super::{Leader, Post};
use keelring_protocol::client::parcels::{Place, read_places};
use keelring_protocol::connection::steps;
use keelring_protocol::layout::{GroupId, GroupState, ShareWord};
use keelring_protocol::map::groups::INDEXES;
use keelring_protocol::{Connection, Fault, Instant, planted};

/// The level from which sealers heed a shut share.
pub(in crate::leader) const SHUTTING: Level = Level(14);

/// The most places that are given up at once.
const AT_ONCE: usize = 1024;

/// The pause after a search lets the mover use the places. It is also so many times as long as the search.
const PAUSE: Duration = Duration::from_secs(2);
const REST: u32 = 4;

/// No group has this id.
const NOBODY: GroupId = GroupId(0);

pub(super) fn is_vacant(word: ShareWord) -> bool {
    word.is(NOBODY, GroupState::Ending)
}

fn vacant(word: ShareWord) -> ShareWord {
    word.becoming(NOBODY, GroupState::Ending)
}

impl Leader {
    /// Gives up the stopgaps that are leaving, and as many empty shares as repairs lack places. Says when that may next be tried.
    pub(super) async fn vacate_places(&self, post: &Post) -> Result<Instant, Fault> {
        let (conn, began, lacking) = (&post.conn, self.now(), self.places_lacking(post));
        let leaving = self.stopgaps.leaving(conn.server);
        if lacking == 0 && leaving.is_empty()
            || conn.level_in_use() < SHUTTING
            || planted!("empty-share-keeps-its-place")
        {
            return Ok(began);
        }
        let (mut chosen, mut others): (Vec<_>, Vec<_>) =
            self.empty_places(conn).await?.into_iter().partition(|at| {
                let holder = self.read_groups(|it| it.holder(conn.server, at.number));
                holder.is_some_and(|it| leaving.contains(&it))
            });
        // A running job may want its place again at any moment. And only the first places are those that clients could get again.
        self.read_groups(|groups| {
            let is_attended = |id| groups.get(id).is_some_and(|it| groups.present(it) > 0);
            others.sort_by_cached_key(|at| (is_attended(at.word.group), Reverse(at.number)));
        });
        let more = lacking.min(AT_ONCE).saturating_sub(chosen.len());
        chosen.extend(others.into_iter().take(more));
        if !chosen.is_empty() {
            self.vacate(conn, &chosen).await?;
        }
        self.stopgaps.forget(conn.server, &leaving);
        Ok(self.now() + PAUSE.max(REST * (self.now() - began)))
    }

    /// Takes all five steps for those of these places that stay empty.
    async fn vacate(&self, conn: &Connection, chosen: &[Place]) -> Result<(), Fault> {
        let open = chosen.iter().filter(|at| at.word.state == GroupState::Live);
        let shut = |at: &Place| at.change(conn, "share.shut", at.word.shut());
        conn.cas_all(&Vec::from_iter(open.map(shut))).await?;

        let numbers = BTreeSet::from_iter(chosen.iter().map(|at| at.number));
        let mut empty = match planted!("shut-share-is-not-searched") {
            true => read_places(conn).await?,
            false => self.empty_places(conn).await?,
        };
        empty.retain(|at| {
            numbers.contains(&at.number) && (at.word.is_shut || at.word.state == GroupState::Free)
        });
        let vacate = |at: &Place| at.change(conn, "share.vacate", vacant(at.word));
        conn.cas_all(&Vec::from_iter(empty.iter().map(vacate))).await?;
        self.free_vacant_places(conn, &read_places(conn).await?).await
    }

    /// The places of living groups that no slot has named after their words were read. A share stays if it has a repair's
    /// mark, or is one of the indexes, since it then tells something to wardens that have lost their disks.
    async fn empty_places(&self, conn: &Connection) -> Result<Vec<Place>, Fault> {
        let mut places = read_places(conn).await?;
        let table = conn.read_table(steps::GROUP_READ).await?;
        let used = BTreeSet::from_iter(table.iter().map(|at| at.word.stamp.group()));
        let garbled = Vec::from_iter(table.iter().filter(|at| at.word.is_garbled()));
        self.read_groups(|groups| {
            places.retain(|&Place { number, word, .. }| {
                let Some(id) = groups.holder(conn.server, number) else { return false };
                let is_unopened = word.state == GroupState::Free && word.group != id;
                groups.get(id).is_some_and(|it| it.label.name != INDEXES)
                    && (word.is(id, GroupState::Live) && !word.is_damaged || is_unopened)
                    && !word.is_garbled_share_of(id)
                    && !used.contains(&number)
                    && !garbled.iter().any(|at| at.word.may_be_in(number))
            });
        });
        Ok(places)
    }

    /// Steps 3 to 5 for those of these places that are vacant.
    pub(super) async fn free_vacant_places(
        &self,
        conn: &Connection,
        places: &[Place],
    ) -> Result<(), Fault> {
        let places = Vec::from_iter(places.iter().filter(|at| is_vacant(at.word)));
        let take = |at: &&Place| at.change(conn, "share.vacate", vacant(at.word));
        if places.is_empty()
            || conn.cas_all(&Vec::from_iter(places.iter().map(take))).await? < places.len()
        {
            return Ok(());
        }
        let (format, numbers) =
            ((conn.server, conn.layout.format_id), places.iter().map(|at| at.number));
        self.log.decide(|state| state.strike_off(format, numbers)).await?;
        let free = |at: &&Place| {
            let word = vacant(at.word);
            Place { word, ..**at }.change(
                conn,
                "share.vacate",
                word.becoming(NOBODY, GroupState::Free),
            )
        };
        conn.cas_all(&Vec::from_iter(places.iter().map(free))).await.map(drop)
    }
}
