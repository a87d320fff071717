//! The traces by which a cold start knows that the wardens' disks are old.
//!
//! A server's *mark* names a decision, and the server has the map of that time or a later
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
use keelring_protocol::map::{self, Command, Order, Revision};
use keelring_protocol::{Fault, planted};

/// For how long one answer waits for the marks.
const MARKING_MAX: Duration = PAUSE.saturating_mul(2);

impl Leader {
    /// The index of the latest decision that must outlast the wardens' disks.
    pub(super) fn last_decision(&self) -> u64 {
        self.leadership.state().index()
    }

    /// Whether a server has answered with a region that can never show an earlier mark.
    pub(super) fn has_lost_its_mark(&self, server: usize) -> bool {
        self.told.borrow().get(&server) == Some(&Revision(u64::MAX))
    }

    /// The servers that lack a mark, if they are more than half. Each that answers is given it.
    pub(super) fn unmarked(&self, due: u64) -> Vec<usize> {
        let (map, marks, posts) = (self.map(), self.marks.borrow(), self.posts.borrow());
        let lacks = |at: &usize| marks.get(at) < Some(&due) && !self.has_lost_its_mark(*at);
        let lacking = Vec::from_iter(map.members().filter(lacks));
        lacking.iter().filter_map(|at| posts.get(at)).for_each(|post| post.unmarked.notify());
        let are_most = 2 * lacking.len() > map.members().count();
        if are_most && !planted!("decision-leaves-no-trace") { lacking } else { Vec::new() }
    }

    /// Waits a while until half of the servers have this mark.
    pub(super) async fn await_marks(&self, due: u64) -> Result<(), Deposed> {
        self.wait(MARKING_MAX, || self.unmarked(due).is_empty()).await;
        self.unmarked(due).is_empty().then_some(()).ok_or(Deposed)
    }

    /// Waits a while until a decision would outlast the wardens' disks.
    pub(super) async fn secure(&self, due: u64) -> Result<(), Deposed> {
        self.await_marks(due).await?;
        // A cold start may have read the marks before ours landed.
        self.leadership.confirm().await
    }

    /// The same for every decision so far, for as long as it takes.
    pub(super) async fn secure_all(&self) -> Result<(), Deposed> {
        let due = self.last_decision();
        while self.secure(due).await.is_err() {
            self.leadership.confirm().await?;
        }
        Ok(())
    }

    /// Commits a change on which the leader itself will act.
    pub(super) async fn decide(&self, order: Order) -> Result<Result<(), String>, Deposed> {
        let outcome = self.commit(order).await?;
        self.secure_all().await.map(|()| outcome)
    }

    /// Commits a change that somebody has asked for.
    pub(super) async fn obey(&self, order: Order) -> Result<Result<(), String>, Deposed> {
        if let Command::Evict { client } = order.command {
            // This needs no mark. Its author fences the seats that it reaches, and fails for each server that lacks the ban.
            return self.evict(ClientId(client), order).await;
        }
        let needs_marks = match order.command {
            // The region itself shows this, and after a power cut no other could.
            Command::Formatted { .. } => false,
            // A mark needs a stamped node, and the stamp waits for this.
            Command::Supersede { .. } => false,
            // Every member gets the reservation, and a cold start that finds one waits for them all.
            Command::Reserve { .. } | Command::Add { .. } => false,
            // This precedes a dead server's removal, after which fewer marks are needed.
            Command::Drain { server, is_draining: true, .. } => self.post(server).is_some(),
            _ => true,
        };
        let outcome = self.commit(order).await?;
        if needs_marks && outcome.is_ok() {
            self.secure(self.last_decision()).await?;
        }
        Ok(outcome)
    }

    /// Waits a while until this very session has left a mark. A share is opened only then, since all other servers may
    /// lose their marks while this one is silent.
    pub(super) async fn await_own_mark(&self, server: usize, due: u64) -> Result<(), Deposed> {
        let is_marked = || self.post(server).is_some_and(|it| it.mark.get() >= due);
        self.post(server).filter(|_| !is_marked()).inspect(|post| post.unmarked.notify());
        self.wait(MARKING_MAX, is_marked).await;
        is_marked().then_some(()).ok_or(Deposed)
    }

    /// Has a region tended that was just formatted, and waits a while for its first mark.
    pub(super) async fn greet(&self, server: usize) {
        self.greetings.borrow().get(&server).inspect(|it| it.notify());
        self.wait(PAUSE, || self.post(server).is_some_and(|it| it.mark.get() > 0)).await;
    }

    /// Raises one server's mark, at first and whenever somebody waits for that.
    pub(super) async fn keep_mark(&self, post: &Post) -> Result<Infallible, Fault> {
        let (conn, mut word, mut published) = (&post.conn, 0, None);
        let told = || self.told.borrow().get(&conn.server).copied();
        // The tender compares the server with the log first.
        while told().is_none() || self.has_lost_its_mark(conn.server) {
            conn.sleep(RECONNECT / 5).await;
        }
        loop {
            self.expect_current(conn)?;
            let (index, mark, map) =
                (self.last_decision(), self.leadership.state().mark(), self.map());
            if told().max(published) < Some(map.revision()) && !planted!("mark-outruns-its-map") {
                published = Some(map::publish(conn, &map).await?.map.revision());
            }
            // A crash here leaves a decision that is not confirmed, and that the next leader marks.
            while word != mark {
                let mut work = WorkList::labelled("close.note");
                let found = work.cas(Layout::MARK_WORD, word, mark);
                let found = conn.post(work).await?.word(found);
                if found != word && !self.leadership.state().contains(found) {
                    self.expect_not_ahead(conn).await?;
                }
                word = if found == word { mark } else { found };
            }
            post.mark.set(index);
            self.marks.borrow_mut().insert(conn.server, index);
            post.unmarked.notified().await;
        }
    }
}
