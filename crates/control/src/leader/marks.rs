//! The traces by which a cold start knows that the wardens' disks are old.
//!
//! A server's *mark* is the serial of a decision about groups, and the server has the map of that time or a later
//! one. No decision is confirmed or acted on until half of the servers have its mark and its map. So whoever
//! reads more than half of the marks finds it. A server that has lost its memory counts as written. It never
//! counts as read, because its next format leaves it without a mark. `testing/models/marks.pml` checks this.
//!
//! A share is opened only once it is marked. So a log that the marks prove knows what a lost server had.

use std::convert::Infallible;
use std::time::Duration;

use keelring_verbs::WorkList;

use super::Leader;
use super::shares::Post;
use keelring_protocol::base::timing::{PAUSE, RECONNECT};
use keelring_protocol::council::Deposed;
use keelring_protocol::layout::{ClientId, Layout};
use keelring_protocol::map::groups::Groups;
use keelring_protocol::map::{self, Command, Order, Revision};
use keelring_protocol::{Fault, planted};

/// For how long one answer waits for the marks.
const MARKING_MAX: Duration = PAUSE.saturating_mul(2);

/// How far the wardens have decided.
#[derive(Clone, Copy, Default)]
pub(super) struct Mark {
    serial: u64,
    revision: Revision,
}

impl Leader {
    pub(super) fn mark_of_groups(&self) -> Mark {
        Mark { serial: self.read_groups(Groups::decided), revision: Revision::default() }
    }

    fn latest_mark(&self) -> Mark {
        Mark { revision: self.map().revision(), ..self.mark_of_groups() }
    }

    /// Whether a server has answered with a region that can never show an earlier mark.
    pub(super) fn has_lost_its_mark(&self, server: usize) -> bool {
        self.told.borrow().get(&server) == Some(&Revision(u64::MAX))
    }

    /// The servers that lack a mark, if they are more than half. Each that answers is given it.
    pub(super) fn unmarked(&self, due: Mark) -> Vec<usize> {
        let (map, marks, posts) = (self.map(), self.marks.borrow(), self.posts.borrow());
        let has_it = |it: &Mark| it.serial >= due.serial && it.revision >= due.revision;
        let lacks = |at: &usize| !marks.get(at).is_some_and(has_it) && !self.has_lost_its_mark(*at);
        let lacking = Vec::from_iter(map.members().filter(lacks));
        lacking.iter().filter_map(|at| posts.get(at)).for_each(|post| post.unmarked.notify());
        let are_most = 2 * lacking.len() > map.members().count();
        if are_most && !planted!("decision-leaves-no-trace") { lacking } else { Vec::new() }
    }

    /// Waits a while until half of the servers have this mark.
    pub(super) async fn await_marks(&self, due: Mark) -> Result<(), Deposed> {
        self.wait(MARKING_MAX, || self.unmarked(due).is_empty()).await;
        self.unmarked(due).is_empty().then_some(()).ok_or(Deposed)
    }

    /// Waits a while until a decision would outlast the wardens' disks.
    pub(super) async fn secure(&self, due: Mark) -> Result<(), Deposed> {
        self.await_marks(due).await?;
        // A cold start may have read the marks before ours landed.
        self.leadership.confirm().await
    }

    /// The same for every decision so far, for as long as it takes.
    pub(super) async fn secure_all(&self) -> Result<(), Deposed> {
        let due = self.latest_mark();
        while self.secure(due).await.is_err() {
            self.leadership.confirm().await?;
        }
        Ok(())
    }

    /// Commits a change on which the leader itself will act.
    pub(super) async fn decide(&self, order: Order) -> Result<Result<(), String>, Deposed> {
        let outcome = self.leadership.commit(order).await?;
        self.secure_all().await.map(|()| outcome)
    }

    /// Commits a change that somebody has asked for.
    pub(super) async fn obey(&self, order: Order) -> Result<Result<(), String>, Deposed> {
        if let Command::Evict { client } = order.command {
            // This needs no mark. Its author fences the seats that it reaches, and fails for each server that lacks the ban.
            return self.evict(ClientId(client), order).await;
        } else if self.map().is_provisional() {
            return self.obey_provisionally(order).await;
        }
        let needs_marks = match order.command {
            // The servers themselves show these.
            Command::Adopt { .. } | Command::Annex { .. } | Command::Formatted { .. } => false,
            // A mark needs a stamped node, and the stamp waits for this.
            Command::Supersede { .. } => false,
            // Every member gets the reservation, and a cold start that finds one waits for them all.
            Command::Reserve { .. } | Command::Add { .. } => false,
            // This precedes a dead server's removal, after which fewer marks are needed.
            Command::Drain { server, is_draining: true, .. } => self.post(server).is_some(),
            _ => true,
        };
        let outcome = self.leadership.commit(order).await?;
        if needs_marks && outcome.is_ok() {
            self.secure(self.latest_mark()).await?;
        }
        Ok(outcome)
    }

    /// Raises one server's mark, at first and whenever somebody waits for that.
    pub(super) async fn keep_mark(&self, post: &Post) -> Result<Infallible, Fault> {
        let (conn, mut word) = (&post.conn, 0);
        let told = || self.told.borrow().get(&conn.server).copied();
        // The server's own map may have news, which must be read before it is replaced.
        while told().is_none() || self.has_lost_its_mark(conn.server) {
            conn.sleep(RECONNECT / 5).await;
        }
        loop {
            self.expect_current(conn)?;
            let (mark, map) = (self.latest_mark(), self.map());
            let published = self.marks.borrow().get(&conn.server).map(|it| it.revision);
            if told().max(published.filter(|_| word > 0)) < Some(mark.revision)
                && !planted!("mark-outruns-its-map")
            {
                map::publish(conn, &map).await?;
            }
            // A crash here leaves a decision that is not confirmed, and that the next leader marks.
            while word < mark.serial {
                let mut work = WorkList::labelled("close.note");
                let found = work.cas(Layout::CLOSE_WORD, word, mark.serial);
                let found = conn.post(work).await?.word(found);
                word = if found == word { mark.serial } else { found };
            }
            self.marks.borrow_mut().insert(conn.server, mark);
            post.unmarked.notified().await;
        }
    }
}
