//! What the leader does for the groups on one server: it reads the seats, surveys the shares after a cold
//! start, and frees the parts of groups that have ended.

mod counts;
mod holders;
mod places;
mod vacating;

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{select, try_join, try_join4};
use keelring_verbs::{WORK_LIST_VERBS_MAX, WorkList};

use super::Leader;
use super::bell::Bell;
use super::presence::PERIOD;
use crate::state::State;
use crate::state::groups::Groups;
use keelring_protocol::base::notify::Notify;
use keelring_protocol::base::timing::{RECONNECT, TICK};
use keelring_protocol::client::parcels::{
    Ender, Place, Progress, read_labels, read_places, write_label,
};
use keelring_protocol::connection::steps;
use keelring_protocol::layout::{GroupId, GroupState, Layout};
use keelring_protocol::map::groups::{Change, Found, Survey};
use keelring_protocol::{Connection, Fault, Instant, planted};
pub(super) use vacating::SHUTTING;

/// How often the leader checks a server's shares. A deposed leader's late WRITE can spoil a label, and
/// memory that has gone back unnoticed can bring a share back.
const CHECK_PERIOD: Duration = Duration::from_secs(10);

/// A session with a server that has the format which the map records.
pub(super) struct Post {
    pub conn: Rc<Connection>,
    /// Is notified when a group has ended.
    pub work: Notify,
    /// The ended groups that have nothing left here but what a close need not wait for.
    pub emptied: RefCell<BTreeSet<GroupId>>,
    /// The places, as last read. They are read only while a limit is set.
    pub places: RefCell<Vec<Place>>,
    /// Is notified whenever those have been read.
    counting: Notify,
    /// The index of the last mark that this session has left.
    pub mark: Cell<u64>,
    /// Is notified when a decision waits for its mark here.
    pub unmarked: Notify,
    /// Rings when the mark has risen, more groups may be emptied, or the session has ended.
    pub progress: Bell,
    pub has_ended: Cell<bool>,
    /// The groups for whose parts the mover has found no place here.
    pub turned_away: RefCell<BTreeSet<GroupId>>,
}

/// Takes a post off the leader's list when its session ends.
struct Posted<'a>(&'a Leader, &'a Rc<Post>);

impl Drop for Posted<'_> {
    fn drop(&mut self) {
        // The server's number may be another machine's by now.
        self.0.posts.borrow_mut().retain(|_, post| !Rc::ptr_eq(post, self.1));
        self.1.has_ended.set(true);
        self.1.progress.ring();
    }
}

impl Leader {
    /// Runs until the session fails. It posts only marks while the pool has no group and no team.
    pub(super) async fn serve_groups(&self, conn: &Rc<Connection>) -> Result<Infallible, Fault> {
        while self.expect_current(conn).is_err() || !conn.has_caught_up() {
            conn.sleep(RECONNECT).await;
        }
        let (work, emptied, places, counting, unmarked, turned_away) = Default::default();
        let post = Rc::new(Post {
            conn: conn.clone(),
            mark: 0.into(),
            progress: Bell::default(),
            has_ended: false.into(),
            work,
            emptied,
            places,
            counting,
            unmarked,
            turned_away,
        });
        self.posts.borrow_mut().insert(conn.server, post.clone());
        let _posted = Posted(self, &post);
        let counting = Box::pin(futures_util::future::try_join(
            self.keep_counts(&post),
            self.follow_the_level(conn),
        ));
        let ender = Ender::default();
        let freeing = Box::pin(ender.free_backlog(conn, &post.work));
        let ending = try_join(self.collect(&post, &ender), freeing);
        try_join4(self.scan(&post), ending, self.keep_mark(&post), counting)
            .await
            .map(|(never, ..)| never)
    }

    /// Fails unless the places that the wardens have on record are those of this very region.
    pub(super) fn expect_current(&self, conn: &Connection) -> Result<(), Fault> {
        let state = self.leadership.state();
        state.map().admit_run(keelring_protocol::map::RegionRun::of(conn))?;
        let format_id = state.map().latest_format_id(conn.server);
        match state.map().lists(conn.server) && format_id == Some(conn.layout.format_id) {
            true => Ok(()),
            false => Err(Fault::Unreachable("the map has another format for it".into())),
        }
    }

    async fn scan(&self, post: &Post) -> Result<Infallible, Fault> {
        let (conn, mut last_evicted, mut known) = (&post.conn, None, holders::Holders::default());
        let mut checked = Vec::new();
        loop {
            self.expect_current(conn)?;
            let has_teams = self.map().teams().next().is_some();
            let is_counted = self.is_counted(conn.server);
            let places = if is_counted { read_places(conn).await? } else { Vec::new() };
            post.places.replace(places);
            if is_counted {
                post.counting.notify();
            }
            if self.has_groups() || has_teams {
                let comebacks = conn.read_words(steps::PRESENCE, Layout::COMEBACKS, 1);
                let (comebacks, words) =
                    try_join(comebacks, conn.read_lease_words(steps::PRESENCE)).await?;
                if !self.is_pool_wide() {
                    known = Default::default();
                }
                let holders = known.follow(conn, &words).await?;
                if self.mend_holders(conn, (&words, holders), &mut checked).await? {
                    (known, checked) = Default::default();
                    continue;
                }
                let seats = words.iter().copied().zip(holders.iter().copied()).collect();
                self.presence.borrow_mut().see(
                    (conn, comebacks[0]),
                    seats,
                    self.leadership.state().groups(),
                    self.now(),
                );
                if has_teams {
                    self.count_teams(post, &words, holders).await?;
                }
            }
            if post.mark.get() < self.last_decision() {
                post.unmarked.notify();
            }
            self.fence_evicted(conn, &mut last_evicted).await?;
            self.sleep(PERIOD).await;
        }
    }

    /// Writes the labels that are spoiled, or whose keep times have grown.
    async fn mend_labels(&self, conn: &Connection, mut found: Vec<Found>) -> Result<(), Fault> {
        let due =
            |at: &Found| Some(self.leadership.state().groups().get(at.word.group)?.label.clone());
        found.retain(|at| at.word.state == GroupState::Live && !planted!("spoiled-label-stays"));
        found.retain(|at| due(at).is_some_and(|due| Some(due) != at.label));
        for found in found.chunks(WORK_LIST_VERBS_MAX - 1) {
            // A deposed leader's places may be other groups' by now.
            self.leadership.confirm().await?;
            let mut work = WorkList::labelled("share.label");
            for (at, label) in found.iter().filter_map(|at| Some((at, due(at)?))) {
                write_label(conn, &mut work, (at.word.group, at.place), &label);
            }
            conn.post_and_read_counters(work).await?;
        }
        Ok(())
    }

    async fn collect(&self, post: &Post, ender: &Ender) -> Result<Infallible, Fault> {
        let Post { conn, work, emptied, .. } = post;
        let (server, mut checked) = (conn.server, (0, Instant::default()));
        let mut vacate_at = Instant::default();
        loop {
            let relabelled = self.read_groups(Groups::relabelled);
            let is_due =
                conn.groups_used() > 0 && (relabelled != checked.0 || self.now() >= checked.1);
            if is_due || self.read_groups(|groups| groups.unsurveyed().contains(&server)) {
                checked = (relabelled, self.now() + CHECK_PERIOD);
                self.survey(conn).await?;
            }
            self.expect_current(conn)?;
            let ended = Vec::from_iter(self.leadership.state().groups().ended_on(server));
            let mut pause = PERIOD;
            if !ended.is_empty() && self.await_marks_for(PERIOD, self.last_decision()).await {
                let progress = ender.round(conn, &ended).await?;
                let reached = |least| {
                    let shares = ended.iter().zip(&progress);
                    shares.filter(move |(_, it)| **it >= least).map(|((group, _), _)| *group)
                };
                emptied.replace(reached(Progress::Emptied).collect());
                post.progress.ring();
                if progress.contains(&Progress::Begun) {
                    pause = TICK;
                }
                // A crash here leaves free places that the next leader finds so.
                let groups = Vec::from_iter(reached(Progress::Done));
                let rows_each = self.read_groups(Groups::rows_of_an_end);
                for groups in groups.chunks(State::ROWS_AT_ONCE / rows_each).map(Vec::from) {
                    self.log.await_room(rows_each * groups.len()).await;
                    self.change_groups(Change::Collected { server, groups }).await?;
                }
            }
            self.relieve_stopgaps(server).await;
            if self.now() >= vacate_at {
                vacate_at = self.vacate_places(post).await?;
            }
            select(work.notified(), std::pin::pin!(self.sleep(pause))).await;
        }
    }

    /// Compares the shares with the record. A share is on record before it is opened, and only the caller's
    /// task takes it off. So a share that is unknown after these READs was forgotten.
    async fn survey(&self, conn: &Connection) -> Result<(), Fault> {
        let (server, format_id) = (conn.server, conn.layout.format_id);
        let was_unsurveyed = self.read_groups(|groups| groups.unsurveyed().contains(&server));
        if was_unsurveyed && !planted!("free-place-is-not-fenced") {
            // A forgotten leader may be about to open one. Whichever CAS wins, the next READ shows the last word.
            let mut free = read_places(conn).await?;
            free.retain(|at| {
                at.word.state == GroupState::Free && conn.groups_used() > at.number.into()
            });
            let fence = |at: &Place| at.change(conn, "share.open", at.word.fenced());
            conn.cas_all(&Vec::from_iter(free.iter().map(fence))).await?;
        }
        let mut places = read_places(conn).await?;
        self.free_vacant_places(conn, &places).await?;
        places.retain(|at| !vacating::is_vacant(at.word) || planted!("vacant-place-is-a-share"));
        let all = places.iter().zip(read_labels(conn, &places).await?);
        let all =
            Vec::from_iter(all.map(|(at, label)| Found { place: at.number, word: at.word, label }));
        let found = all.iter().filter(|it| self.read_groups(|groups| groups.is_news(server, it)));
        let found = Vec::from_iter(found.cloned());
        if was_unsurveyed || !found.is_empty() && !planted!("stray-share-stays") {
            let live = places.iter().filter(|at| at.word.state == GroupState::Live);
            let proven = live.map(|at| at.word.group).collect();
            let survey = Survey { server, format_id, found, proven };
            self.change_groups(Change::Survey(survey)).await?;
        }
        self.note_repairs(server, &places).await?;
        self.mend_labels(conn, all).await
    }

    /// A repair's mark must outlast its server.
    pub(super) async fn note_repairs(&self, server: usize, places: &[Place]) -> Result<(), Fault> {
        for at in places.iter().filter(|at| at.word.is_damaged && !planted!("loss-hides-a-repair"))
        {
            let group = at.word.group;
            if self.read_groups(|it| it.get(group).is_some_and(|it| it.lost_on.is_none())) {
                self.change_groups(Change::Damaged { group, server }).await?;
            }
        }
        Ok(())
    }
}
