//! The leader's answers about groups, and its count of their keep times.

mod keep_times;

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::try_join;
use keelring_verbs::WorkList;

use super::Leader;
use super::presence::PERIOD;
use super::shares::Post;
use crate::state::State;
use crate::state::groups::{Group, Groups};
use keelring_protocol::base::timing::{PAUSE, RECONNECT, TICK};
use keelring_protocol::client::parcels::{read_place, write_label};
use keelring_protocol::council::Deposed;
use keelring_protocol::layout::{Copies, GroupId, GroupState};
use keelring_protocol::map::groups::{
    Attendance, Attended, Change, Entered, GROUPS_MAX, GroupRecord, Records, Share, Stay, Tick,
};
use keelring_protocol::map::{Command, Order};
use keelring_protocol::{Branch, Connection, Event, Fault, planted};
pub(super) use keep_times::Stopgaps;

/// For how long one answer waits for a server's work. Its caller then asks again.
pub(super) const PATIENCE: Duration = TICK.saturating_mul(2);

/// Raises a server's count of used places, which was last seen at `count`, until it includes this place.
pub(super) async fn count_place(
    conn: &Connection,
    place: u16,
    mut count: u64,
) -> Result<(), Fault> {
    while count <= place.into() {
        let (mut work, raised) = (WorkList::labelled("share.open"), u64::from(place) + 1);
        let found = work.cas(conn.layout.groups_used(), count, raised);
        work.fence();
        let found = conn.post_and_read_counters(work).await?.word(found);
        count = if found == count { raised } else { found };
    }
    Ok(())
}

impl Leader {
    pub(super) fn has_groups(&self) -> bool {
        self.read_groups(|groups| groups.living().len() > 0)
    }

    pub(super) fn read_groups<T>(&self, read: impl FnOnce(&Groups) -> T) -> T {
        read(self.leadership.state().groups())
    }

    pub(super) async fn change_groups(&self, change: Change) -> Result<(), Deposed> {
        self.commit(Order { nonce: 0, command: Command::Groups(change) }).await.map(drop)
    }

    pub(super) fn post(&self, server: usize) -> Option<Rc<Post>> {
        self.posts.borrow().get(&server).filter(|it| self.expect_current(&it.conn).is_ok()).cloned()
    }

    /// Waits until `is_done`, or for as long as `patience`.
    pub(super) async fn wait(&self, patience: Duration, is_done: impl Fn() -> bool) {
        let (until, mut pause) = (self.now() + patience, Duration::from_micros(200));
        while !is_done() && self.now() < until {
            self.around.runtime.sleep_until(self.now() + pause).await;
            pause = (RECONNECT / 5).min(pause * 3 / 2);
        }
    }

    /// Gives the servers that answer the time to show their shares.
    pub(super) async fn await_surveys(&self) {
        let patience = self.current_since.get() + PAUSE - self.now();
        self.wait(patience, || self.read_groups(|groups| groups.unsurveyed().is_empty())).await;
    }

    /// The same, but fails while the wardens may have forgotten any group.
    pub(super) async fn await_rebuilding(&self) -> Result<(), Deposed> {
        self.await_surveys().await;
        if self.read_groups(Groups::is_rebuilding) { Err(Deposed) } else { Ok(()) }
    }

    /// The unsurveyed servers for which a list or a close of a group must wait.
    ///
    /// A group that was made since the cold start has no share there, so new jobs run while a server stays away. Such a
    /// server can have a forgotten namesake only if it is ahead. They wait once any server is known to be.
    /// A proven log has every share of the earlier groups too, so those need only their own servers.
    pub(super) fn unsurveyed_for(&self, born: Option<u64>) -> BTreeSet<usize> {
        let state = self.leadership.state();
        let is_new = born.is_some_and(|it| state.groups().is_of_this_era(it))
            && (!state.may_be_old() || planted!("new-group-ignores-a-server-ahead"));
        let is_known = state.groups().is_proven()
            && !state.may_be_old()
            && !planted!("proven-list-awaits-every-server");
        if is_new || is_known { BTreeSet::new() } else { state.groups().unsurveyed().clone() }
    }

    /// Commits who is present, how much time has passed and what teams hold, until the warden is deposed.
    pub(super) async fn keep_time(&self) -> Deposed {
        let (since, mut unfinished) = (self.now(), None);
        loop {
            // The scans leave at the start of each period.
            let start = self.around.runtime.next_tick(self.now(), PERIOD);
            while let Some(seen) = unfinished.filter(|_| self.now() < start) {
                match self.commit_tick(Tick { seen, ..Tick::default() }).await {
                    Ok(rest) => unfinished = rest,
                    Err(deposed) => return deposed,
                }
            }
            self.around.runtime.sleep_until(start).await;
            self.around.runtime.sleep_until(self.now() + PERIOD / 4).await;
            // A count that lacks the slower servers would let a team have too much.
            if self.now() > since + 2 * PERIOD
                && let Err(deposed) = self.publish_teams().await
            {
                return deposed;
            }
            if let Err(deposed) = self.mind_the_forgotten(since).await {
                return deposed;
            }
            let (map, now) = (self.map(), self.now());
            let tick = self.read_groups(|groups| {
                self.presence.borrow_mut().tick(groups, &map, &self.around.has_ended, since, now)
            });
            let Some(tick) = tick else { continue };
            match self.commit_tick(tick).await {
                Ok(rest) => unfinished = rest,
                Err(deposed) => return deposed,
            }
        }
    }

    /// Gives what the tick has seen, if it has left work for another.
    async fn commit_tick(&self, tick: Tick) -> Result<Option<u64>, Deposed> {
        let (seen, before) = (tick.seen, self.read_groups(|it| it.living().len()));
        let has_more = self.log.decide(|state| state.tick(tick)).await?;
        if self.read_groups(|it| it.living().len() < before) {
            self.around.runtime.report(Event::Took(Branch::GroupExpired));
            self.posts.borrow().values().for_each(|post| post.work.notify());
        }
        Ok(has_more.then_some(seen))
    }

    pub(super) async fn attend_to(&self, attendance: Attendance) -> Result<Attended, Deposed> {
        let id = attendance.client;
        let seen_on = self.presence.borrow_mut().hear((id, attendance.call), self.now());
        self.await_rebuilding().await?;

        // A crash here leaves a client that has left only some groups, and that asks again or becomes absent.
        while self.read_groups(|it| it.leaves_many(&attendance)) {
            self.log.await_room(State::ROWS_AT_ONCE).await;
            self.log.decide(|state| state.leave_ahead(&attendance)).await?;
        }
        let is_new = self
            .read_groups(|it| it.clients().get(&id).is_none_or(|it| it.ticket < attendance.ticket));
        if is_new {
            let (attendance, random) = (attendance.clone(), self.around.runtime.random(u64::MAX));
            self.change_groups(Change::Attend { attendance, random }).await?;
        }
        let due = self.last_decision();
        let is_settled = |(name, keep): &(String, _)| {
            self.read_groups(|it| it.is_settled(name, *keep))
                && !planted!("every-join-awaits-the-marks")
        };
        if !attendance.joins.iter().all(is_settled) && !self.is_marked(due) {
            self.secure(due).await?;
        } else if !is_new {
            self.leadership.confirm().await?;
        }
        self.store_keep_times(&attendance.joins).await?;
        self.read_groups(|groups| {
            let own = &groups.clients().get(&id).ok_or(Deposed)?.groups;
            let joined = |(name, _): &(String, _)| {
                let id = groups.named(name).filter(|id| own.contains(id))?;
                Some((id, groups.get(id)?.label.born))
            };
            let mut ended = match attendance.stay {
                Stay::Only(held) if groups.unsurveyed().is_empty() => held,
                _ => Vec::new(),
            };
            ended.retain(|id| groups.get(*id).is_none());
            let (joined, digest) = (attendance.joins.iter().map(joined).collect(), own.digest);
            Ok(Attended {
                joined,
                history: self.map().history,
                is_full: groups.living().len() >= GROUPS_MAX,
                ended,
                digest,
                seen_on,
            })
        })
    }

    pub(super) async fn enter(
        &self,
        group: GroupId,
        server: usize,
        copies: Copies,
    ) -> Result<Entered, Deposed> {
        let is_surveyed = || self.read_groups(|it| !it.unsurveyed().contains(&server));
        if self.read_groups(Groups::is_rebuilding) && !planted!("doubtful-group-seals") {
            self.await_rebuilding().await?;
        }
        let share = |it: &Group| self.share(it, server).filter(|it| it.takes(copies));
        let place = || self.read_groups(|it| it.get(group).map(share));
        self.wait(PATIENCE, || self.post(server).is_some() && is_surveyed()).await;
        let post = self.post(server).filter(|_| is_surveyed());
        let places = |post: &Post| self.places_for(post, group, copies);
        match (&post, place()) {
            // Enter 1. A crash after this leaves a place that the next request opens, or that the end frees.
            (Some(post), Some(None)) if let Some(places) = places(post) => {
                let format_id = post.conn.layout.format_id;
                self.change_groups(Change::Enter { group, server, format_id, places, copies })
                    .await?;
            }
            (Some(_), Some(Some(_))) => {}
            _ => self.leadership.confirm().await?,
        }
        let has_room = |post: &Post| places(post).is_some();
        let has_ended_shares = || self.read_groups(|it| it.ended_on(server).next().is_some());
        match (post, place()) {
            (Some(post), Some(Some(share))) => {
                match self.open(&post.conn, (group, share.place), copies).await {
                    Ok(true) => return Ok(Entered::Open(share)),
                    // A deposed leader must not keep its caller from the next.
                    Ok(false) | Err(_) => self.leadership.confirm().await?,
                }
                let unmarked = self.unmarked(self.last_decision());
                if let Some(silent) = unmarked.into_iter().find(|&at| self.post(at).is_none()) {
                    return Ok(Entered::Waits(silent));
                }
            }
            (_, None) => {
                let unsurveyed = self.read_groups(|it| it.unsurveyed().first().copied());
                let Some(server) = unsurveyed else { return Ok(Entered::Ended) };
                self.wait(PATIENCE, || false).await;
                return Ok(Entered::Waits(server));
            }
            // The place may have gone with the server's memory, or others have been collected since our command.
            (Some(post), Some(None))
                if (self.expect_current(&post.conn).is_err() || has_room(&post))
                    && !planted!("replaced-server-is-full") =>
            {
                self.sleep(RECONNECT).await
            }
            (Some(_), Some(None)) if !has_ended_shares() && self.post(server).is_some() => {
                return Ok(Entered::Full);
            }
            (Some(_), Some(None)) => self.wait(PATIENCE, || !has_ended_shares()).await,
            (None, Some(_)) => {}
        }
        Ok(Entered::Waits(server))
    }

    fn share(&self, Group { shares, exposure, .. }: &Group, server: usize) -> Option<Share> {
        Some(Share {
            server,
            format_id: self.map().latest_format_id(server).unwrap_or_default(),
            place: *shares.get(&server)?,
            has_singles: exposure.has(server, Copies::One),
            has_pairs: exposure.has(server, Copies::Two),
        })
    }

    /// Enter 2. Says whether the share is live, and takes parts with so many copies.
    ///
    /// The word is read before our majority says that the group lives. Its end comes after that, and changes
    /// the word before it is confirmed. So however late our CAS lands, it opens no share of a closed group.
    /// The marks come before our majority's word too, so no cold start can prove a log that lacks the share.
    async fn open(
        &self,
        conn: &Connection,
        (group, place): (GroupId, u16),
        copies: Copies,
    ) -> Result<bool, Fault> {
        self.expect_current(conn)?;
        let due = self.last_decision();
        // A group that had no pairs at a rack's declaration is not searched for those that share it.
        let map = self.map();
        if copies == Copies::Two && map.members().any(|at| map.rack(at).is_some()) {
            keelring_protocol::map::publish(conn, &map).await?;
        }
        let (layout, seen) = (&conn.layout, read_place(conn, place).await?);
        let opening = seen.change(conn, "share.open", seen.word.opened(group, copies));
        let has_place = |it: &&Group| it.shares.get(&conn.server) == Some(&place);
        let is_live = seen.word.is(group, GroupState::Live);
        if is_live && opening.from == opening.to {
            return Ok(true);
        } else if !planted!("share-leaves-no-trace") {
            let own = async {
                match planted!("share-is-marked-only-elsewhere") {
                    true => Ok(()),
                    false => self.await_own_mark(conn.server, due).await,
                }
            };
            try_join(self.await_marks(due), own).await?;
        }
        if is_live {
            self.leadership.confirm().await?;
            return Ok(conn.cas_all(&[opening]).await? == 1);
        }
        // A cold start fences only the places that are in use.
        count_place(conn, place, conn.groups_used().into()).await?;
        if !planted!("deposed-leader-opens") {
            self.leadership.confirm().await?;
        }
        let label =
            self.read_groups(|it| it.get(group).filter(has_place).map(|it| it.label.clone()));
        let Some(label) = label.filter(|_| seen.word.state == GroupState::Free) else {
            conn.sleep(RECONNECT).await;
            return Ok(false);
        };
        let mut work = WorkList::labelled("share.open");
        write_label(conn, &mut work, (group, place), &label);
        if seen.count != 0 {
            work.cas(layout.group_pages(place), seen.count as u64, 0);
            work.fence();
        }
        let (from, to) = (opening.from, opening.to);
        let found = work.cas(layout.group_word(place), from, to);
        Ok([from, to].contains(&conn.post_and_read_counters(work).await?.word(found)))
    }

    fn time_left(&self, groups: &Groups, id: GroupId, group: &Group) -> Duration {
        let hidden_for = self.presence.borrow().hidden_for(groups, (id, group), self.now());
        groups.time_left(group).unwrap_or(group.label.keep).saturating_sub(hidden_for)
    }

    /// A survey that is yet to come, or has failed, finds nothing. So only the committed state can prove a zero.
    fn count_lacking(&self, id: GroupId, group: &Group) -> Option<u64> {
        let answers = |at| self.post(at).is_some();
        let is_whole = group.exposure.has_all_copies(answers)
            && self.unsurveyed_for(None).is_empty()
            || planted!("uncounted-pairs-are-whole");
        self.lacking.borrow().get(&id).copied().or(is_whole.then_some(0))
    }

    pub(super) async fn describe(&self, id: Option<GroupId>) -> Result<Records, Deposed> {
        self.await_surveys().await;
        self.leadership.confirm().await?;
        let posts = self.posts.borrow();
        let counted = |share: Share| {
            let seen = posts
                .get(&share.server)
                .and_then(|it| it.places.borrow().get(usize::from(share.place)).copied());
            (share, seen.map_or(0, |at| at.pages()))
        };
        Ok(self.read_groups(|groups| {
            let record = |(id, group): (GroupId, &Group)| GroupRecord {
                id,
                label: group.label.clone(),
                members: groups.present(group),
                time_left: self.time_left(groups, id, group),
                shares: group
                    .shares
                    .keys()
                    .filter(|&&at| !groups.is_emptied(at, &self.map()))
                    .filter_map(|&at| self.share(group, at))
                    .map(counted)
                    .collect(),
                lost_on: group.lost_on,
                covered: group.exposure.covered.iter().copied().collect(),
                lacking: self.count_lacking(id, group),
                is_exposed: group.exposure.is_exposed(),
                last_copies_on: group.exposure.last_copies_on(&self.map()),
                may_share_racks: group.exposure.may_share_racks,
            };
            let records = match id {
                Some(id) => Vec::from_iter(groups.get(id).map(|group| record((id, group)))),
                None => groups.living().map(record).collect(),
            };
            let born = id.and_then(|id| Some(groups.get(id)?.label.born));
            let unsurveyed = Vec::from_iter(self.unsurveyed_for(born));
            Records { groups: records, unsurveyed, forwardings: self.map().forwardings().clone() }
        }))
    }
}
