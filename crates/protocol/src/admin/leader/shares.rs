//! What the leader does for the groups on one server: it reads the seats, surveys the shares after a cold
//! start, and frees the parts of groups that have ended.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{select, try_join};
use keelring_verbs::{WORK_LIST_VERBS_MAX, WorkList};

use super::Leader;
use super::presence::PERIOD;
use crate::base::notify::Notify;
use crate::base::timing::{RECONNECT, TICK};
use crate::client::parcels::{Ender, Place, Progress, read_labels, read_places, write_label};
use crate::connection::steps;
use crate::council::Deposed;
use crate::layout::{GroupId, GroupState};
use crate::map::groups::{Change, Found, Groups};
use crate::{Connection, Fault, Instant, planted};

/// How often the leader checks the labels, which a deposed leader's late WRITE can spoil.
const LABEL_PERIOD: Duration = Duration::from_secs(10);

/// A session with a server that has the format which the map records.
pub(super) struct Post {
    pub conn: Rc<Connection>,
    /// Is notified when a group has ended.
    pub work: Notify,
    /// The ended groups that have nothing left here but what a close need not wait for.
    pub emptied: RefCell<BTreeSet<GroupId>>,
    /// The places, as last read. They are read only while a limit is set.
    pub places: RefCell<Vec<Place>>,
}

/// Takes a post off the leader's list when its session ends.
struct Posted<'a>(&'a Leader, &'a Rc<Post>);

impl Drop for Posted<'_> {
    fn drop(&mut self) {
        // The server's number may be another machine's by now.
        self.0.posts.borrow_mut().retain(|_, post| !Rc::ptr_eq(post, self.1));
    }
}

impl From<Deposed> for Fault {
    fn from(deposed: Deposed) -> Fault {
        Fault::Unreachable(deposed.to_string())
    }
}

impl Leader {
    /// Runs until the session fails. It posts nothing while the pool has no group and no team.
    pub(super) async fn serve_groups(&self, conn: &Rc<Connection>) -> Result<Infallible, Fault> {
        while self.expect_current(conn).is_err() || !conn.has_caught_up() {
            conn.sleep(RECONNECT).await;
        }
        let (work, emptied, places) = Default::default();
        let post = Rc::new(Post { conn: conn.clone(), work, emptied, places });
        self.posts.borrow_mut().insert(conn.server, post.clone());
        let _posted = Posted(self, &post);
        try_join(self.scan(&post), self.collect(&post)).await.map(|(never, _)| never)
    }

    /// Fails unless the places that the wardens have on record are those of this very region.
    pub(super) fn expect_current(&self, conn: &Connection) -> Result<(), Fault> {
        let state = self.leadership.state();
        let format_id = state.map().latest_format_id(conn.server);
        match state.map().lists(conn.server) && format_id == Some(conn.layout.format_id) {
            true => Ok(()),
            false => Err(Fault::Unreachable("the map has another format for it".into())),
        }
    }

    async fn scan(&self, post: &Post) -> Result<Infallible, Fault> {
        let (conn, mut mended, mut is_first) = (&post.conn, (0, Instant::default()), true);
        loop {
            self.expect_current(conn)?;
            let has_teams = self.map().teams().next().is_some();
            let has_limits = has_teams || self.map().limits().next().is_some();
            let is_counted =
                has_limits && self.leadership.state().groups().has_shares_on(conn.server);
            let places = if is_counted { read_places(conn).await? } else { Vec::new() };
            post.places.replace(places);
            if self.has_groups() || has_teams {
                let words = conn.read_lease_words(steps::PRESENCE).await?;
                let holders = conn.read_holders(steps::PRESENCE, words.len()).await?;
                let seats = words.iter().copied().zip(holders).collect();
                self.presence.borrow_mut().see(
                    (conn, std::mem::take(&mut is_first)),
                    seats,
                    self.leadership.state().groups(),
                    self.now(),
                );
                if has_teams {
                    self.count_teams(post, &words).await?;
                }
            }
            let relabelled = self.leadership.state().groups().relabelled();
            if relabelled != mended.0 || self.now() >= mended.1 {
                mended = (relabelled, self.now() + LABEL_PERIOD);
                self.mend_labels(conn).await?;
            }
            self.sleep(PERIOD).await;
        }
    }

    /// Writes the labels that are spoiled, or whose keep times have grown.
    async fn mend_labels(&self, conn: &Connection) -> Result<(), Fault> {
        // What a survey has yet to read may be newer than what we have.
        let is_ours =
            |it: &Groups| it.has_shares_on(conn.server) && !it.unsurveyed().contains(&conn.server);
        if !is_ours(self.leadership.state().groups()) || planted!("spoiled-label-stays") {
            return Ok(());
        }
        let mut places = read_places(conn).await?;
        places.retain(|at| at.word.state == GroupState::Live);
        let mut found = Vec::from_iter(places.iter().zip(read_labels(conn, &places).await?));
        let due =
            |at: &Place| Some(self.leadership.state().groups().get(at.word.group)?.label.clone());
        found.retain(|(at, label)| due(at).is_some_and(|due| Some(due) != *label));
        for found in found.chunks(WORK_LIST_VERBS_MAX - 1) {
            // A deposed leader's places may be other groups' by now.
            self.leadership.confirm().await?;
            let mut work = WorkList::labelled("share.label");
            for (at, label) in found.iter().filter_map(|(at, _)| Some((at, due(at)?))) {
                write_label(conn, &mut work, (at.word.group, at.number), &label);
            }
            conn.post_and_read_counters(work).await?;
        }
        Ok(())
    }

    async fn collect(&self, Post { conn, work, emptied, .. }: &Post) -> Result<Infallible, Fault> {
        let (server, mut ender) = (conn.server, Ender::default());
        loop {
            if self.leadership.state().groups().unsurveyed().contains(&server) {
                self.survey(conn).await?;
            }
            self.expect_current(conn)?;
            let ended = Vec::from_iter(self.leadership.state().groups().ended_on(server));
            let mut pause = PERIOD;
            if !ended.is_empty() {
                let progress = ender.round(conn, &ended).await?;
                let reached = |least| {
                    let shares = ended.iter().zip(&progress);
                    shares.filter(move |(_, it)| **it >= least).map(|((group, _), _)| *group)
                };
                emptied.replace(reached(Progress::Emptied).collect());
                if progress.contains(&Progress::Begun) {
                    pause = TICK;
                }
                // A crash here leaves free places that the next leader finds so.
                let groups = Vec::from_iter(reached(Progress::Done));
                if !groups.is_empty() {
                    self.change_groups(Change::Collected { server, groups }).await?;
                }
            }
            select(work.notified(), std::pin::pin!(self.sleep(pause))).await;
        }
    }

    /// No share of this server is opened or collected until this is committed, so the words stay true.
    async fn survey(&self, conn: &Connection) -> Result<(), Fault> {
        let (server, format_id) = (conn.server, conn.layout.format_id);
        let places = read_places(conn).await?;
        let found = places.iter().zip(read_labels(conn, &places).await?);
        let found = found.map(|(at, label)| Found { place: at.number, word: at.word, label });
        let found =
            found.filter(|it| self.leadership.state().groups().is_news(server, it)).collect();
        Ok(self.change_groups(Change::Survey { server, format_id, found }).await?)
    }
}
