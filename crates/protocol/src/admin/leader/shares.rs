//! What the leader does for the groups on one server: it reads the seats, surveys the shares after a cold
//! start, and frees the parts of groups that have ended.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::convert::Infallible;
use std::rc::Rc;

use futures_util::future::{select, try_join};
use keelring_verbs::{WORK_LIST_VERBS_MAX, WorkList};

use super::Leader;
use super::presence::PERIOD;
use crate::base::notify::Notify;
use crate::base::timing::{RECONNECT, TICK};
use crate::client::parcels::{Ender, Place, Progress, read_labels, read_places, write_label};
use crate::connection::steps;
use crate::council::Deposed;
use crate::layout::GroupId;
use crate::map::groups::{Change, Found};
use crate::{Connection, Fault};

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
struct Posted<'a>(&'a Leader, usize);

impl Drop for Posted<'_> {
    fn drop(&mut self) {
        self.0.posts.borrow_mut().remove(&self.1);
    }
}

impl From<Deposed> for Fault {
    fn from(deposed: Deposed) -> Fault {
        Fault::Unreachable(deposed.to_string())
    }
}

impl Leader {
    /// Runs until the session fails. It posts nothing while the pool has no group.
    pub(super) async fn serve_groups(&self, conn: &Rc<Connection>) -> Result<Infallible, Fault> {
        while self.expect_current(conn).is_err() || !conn.has_caught_up() {
            conn.sleep(RECONNECT).await;
        }
        let (work, emptied, places) = Default::default();
        let post = Rc::new(Post { conn: conn.clone(), work, emptied, places });
        self.posts.borrow_mut().insert(conn.server, post.clone());
        let _posted = Posted(self, conn.server);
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

    async fn scan(&self, Post { conn, places, .. }: &Post) -> Result<Infallible, Fault> {
        let mut labelled = 0;
        loop {
            self.expect_current(conn)?;
            if self.has_groups() {
                let words = conn.read_lease_words(steps::PRESENCE).await?;
                let holders = conn.read_holders(steps::PRESENCE, words.len()).await?;
                let (state, words) =
                    (self.leadership.state(), words.into_iter().zip(holders).collect());
                self.presence.borrow_mut().see(conn.server, words, state.groups(), self.now());
            }
            let has_shares = self.leadership.state().groups().has_shares_on(conn.server);
            let has_limits = self.map().limits().next().is_some();
            places.replace(if has_shares && has_limits {
                read_places(conn).await?
            } else {
                Vec::new()
            });
            labelled = self.relabel(conn, labelled).await?;
            self.sleep(PERIOD).await;
        }
    }

    /// Writes the keep times that have grown since this serial into their labels. Gives the next serial.
    async fn relabel(&self, conn: &Connection, since: u64) -> Result<u64, Fault> {
        self.expect_current(conn)?;
        let (serial, shares) = {
            let state = self.leadership.state();
            let shares = state.groups().relabelled_since(since).filter_map(|(id, group)| {
                Some(((id, *group.shares.get(&conn.server)?), group.label.clone()))
            });
            (state.groups().serial(), Vec::from_iter(shares))
        };
        for shares in shares.chunks(WORK_LIST_VERBS_MAX) {
            // A deposed leader's places may be other groups' by now.
            self.leadership.confirm().await?;
            let mut work = WorkList::labelled("share.label");
            let is_held = |(id, place)| {
                self.leadership.state().groups().holder(conn.server, place) == Some(id)
            };
            for (share, label) in shares.iter().filter(|(share, _)| is_held(*share)) {
                write_label(conn, &mut work, *share, label);
            }
            conn.post_and_read_counters(work).await?;
        }
        Ok(serial)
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
        let mut places = read_places(conn).await?;
        places.retain(|at| self.leadership.state().groups().is_news(server, at.number, at.word));
        let found = places.iter().zip(read_labels(conn, &places).await?);
        let found =
            found.map(|(at, label)| Found { place: at.number, word: at.word, label }).collect();
        Ok(self.change_groups(Change::Survey { server, format_id, found }).await?)
    }
}
