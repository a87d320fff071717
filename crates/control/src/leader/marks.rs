//! The traces by which a cold start knows that the wardens' disks are old.
//!
//! A server's *mark* names a decision, and the server has the map of that time or a later
//! one. No decision is confirmed or acted on until half of the servers have its mark and its map. So whoever
//! reads more than half of the marks finds it. A server that has lost its memory counts as written. It never
//! counts as read, because its next format leaves it without a mark. `testing/models/marks.pml` checks this.
//!
//! A share is opened only once it is marked. So a log that the marks prove knows what a lost server had.
//!
//! Marks go out in *rounds*. A round asks just over half of the servers, and serves all decisions that were made before
//! it began. So the busier the leader is, the more decisions share one. The other servers get the mark at their next scan.

use std::cell::{Cell, RefCell};
use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::Duration;

use keelring_verbs::WorkList;

use super::Leader;
use super::bell::Bell;
use super::shares::Post;
use keelring_protocol::base::timing::{PAUSE, RECONNECT};
use keelring_protocol::council::{Deposed, within};
use keelring_protocol::layout::{ClientId, Layout, is_within_one_bit};
use keelring_protocol::map::{self, Command, Order, Revision};
use keelring_protocol::{Fault, Instant, planted};

/// For how long one answer waits for the marks.
const MARKING_MAX: Duration = PAUSE.saturating_mul(2);

/// How often a mark is checked while there are groups, and no decision is made.
const CHECK_PERIOD: Duration = Duration::from_secs(60);

/// A round asks so many more servers than it needs, and so waits for none of the slowest.
const SPARE: usize = 8;

/// A round that has lasted for so long is followed by another, which asks all servers.
const ROUND_MAX: Duration = RECONNECT;

/// The marks that one leader has left.
#[derive(Default)]
pub(super) struct Marks {
    /// The index of the last on each server.
    left: RefCell<BTreeMap<usize, u64>>,
    /// A decision that half of the servers were found to have, and the revision of the map that lists those.
    secured: Cell<(u64, Revision)>,
    round: Cell<Round>,
    /// Rings when a round ends, or is replaced.
    ended: Bell,
}

#[derive(Clone, Copy, Default)]
struct Round {
    due: u64,
    /// For how many more marks it waits. That only says when to count them.
    awaited: usize,
    until: Instant,
}

impl Marks {
    fn note(&self, server: usize, index: u64) {
        let (before, round) = (self.left.borrow_mut().insert(server, index), self.round.get());
        if round.awaited > 0 && before < Some(round.due) && round.due <= index {
            self.round.set(Round { awaited: round.awaited - 1, ..round });
            if round.awaited == 1 {
                self.ended.ring();
            }
        }
    }
}

impl Leader {
    /// The index of the latest decision that must outlast the wardens' disks.
    pub(super) fn last_decision(&self) -> u64 {
        self.leadership.state().index()
    }

    /// Whether a server has answered with a region that can never show an earlier mark.
    pub(super) fn has_lost_its_mark(&self, server: usize) -> bool {
        self.told.borrow().get(&server) == Some(&Revision(u64::MAX))
    }

    /// Each member, and the latest decision for which it counts.
    fn count_marks(&self) -> Vec<(usize, u64)> {
        let left = self.marks.left.borrow();
        let counts_for =
            |at| match self.has_lost_its_mark(at) || planted!("decision-leaves-no-trace") {
                true => u64::MAX,
                false => left.get(&at).copied().unwrap_or_default(),
            };
        self.map().members().map(|at| (at, counts_for(at))).collect()
    }

    /// The servers that lack a mark, if they are more than half.
    pub(super) fn unmarked(&self, due: u64) -> Vec<usize> {
        let all = if self.is_marked(due) { Vec::new() } else { self.count_marks() };
        let lacking = Vec::from_iter(all.iter().filter(|it| it.1 < due).map(|it| it.0));
        if 2 * lacking.len() > all.len() { lacking } else { Vec::new() }
    }

    /// Whether half of the servers are known to have this mark. If not, a round is under way afterwards.
    pub(super) fn is_marked(&self, due: u64) -> bool {
        let (revision, round) = (self.leadership.state().map().revision(), self.marks.round.get());
        let (secured, listed_by) = self.marks.secured.get();
        if due <= secured && listed_by == revision {
            return true;
        } else if round.awaited > 0 && self.now() < round.until {
            return false;
        }
        let (mut all, latest) = (self.count_marks(), self.last_decision());
        // The servers with the latest marks are those that have answered promptly.
        all.sort_by_key(|&(_, index)| Reverse(index));
        let half = all.len().div_ceil(2) - usize::from(planted!("less-than-half-is-marked"));
        let secured = all[..half].last().map_or(latest, |it| it.1.min(latest));
        self.marks.secured.set((secured, revision));
        if due > secured {
            let (have, lacking) = all.split_at(all.partition_point(|it| it.1 >= latest));
            let (awaited, posts) = (half - have.len(), self.posts.borrow());
            let is_overdue = round.awaited > 0 && !planted!("round-asks-the-same-servers");
            let asked = if is_overdue { lacking.len() } else { awaited + SPARE };
            let lacking = lacking.iter().filter_map(|(at, _)| posts.get(at));
            lacking.take(asked).for_each(|post| post.unmarked.notify());
            self.marks.round.set(Round { due: latest, awaited, until: self.now() + ROUND_MAX });
            self.marks.ended.ring();
        }
        due <= secured
    }

    /// Waits until half of the servers have this mark, or for as long as `patience`.
    pub(super) async fn await_marks_for(&self, patience: Duration, due: u64) -> bool {
        let until = self.now() + patience;
        while !self.is_marked(due) {
            let round = self.marks.round.get();
            if self.now() >= until {
                return self.unmarked(due).is_empty();
            }
            let ended = self.marks.ended.until(|| self.is_marked(due));
            within(&*self.around.runtime, round.until.min(until) - self.now(), ended).await;
        }
        true
    }

    /// Waits a while until half of the servers have this mark.
    pub(super) async fn await_marks(&self, due: u64) -> Result<(), Deposed> {
        self.await_marks_for(MARKING_MAX, due).await.then_some(()).ok_or(Deposed)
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
        let post = self.post(server).ok_or(Deposed)?;
        if post.mark.get() < due {
            post.unmarked.notify();
            let marked = post.progress.until(|| post.mark.get() >= due || post.has_ended.get());
            within(&*self.around.runtime, MARKING_MAX, marked).await;
        }
        self.post(server).is_some_and(|it| it.mark.get() >= due).then_some(()).ok_or(Deposed)
    }

    /// Has a region tended that was just formatted, and waits a while for its first mark.
    pub(super) async fn greet(&self, server: usize) {
        self.greetings.borrow().get(&server).inspect(|it| it.notify());
        self.wait(PAUSE, || self.post(server).is_some_and(|it| it.mark.get() > 0)).await;
    }

    /// Raises one server's mark, at first and whenever somebody waits for that.
    pub(super) async fn keep_mark(&self, post: &Post) -> Result<Infallible, Fault> {
        let (conn, mut word, mut published) = (&post.conn, 0, None);
        let mut is_check_due = false;
        let told = || self.told.borrow().get(&conn.server).copied();
        // The tender compares the server with the log first.
        while told().is_none() || self.has_lost_its_mark(conn.server) {
            conn.sleep(RECONNECT / 5).await;
        }
        'marking: loop {
            self.expect_current(conn)?;
            let (index, mark, map) =
                (self.last_decision(), self.leadership.state().mark(), self.map());
            if told().max(published) < Some(map.revision()) && !planted!("mark-outruns-its-map") {
                published = Some(map::publish(conn, &map).await?.map.revision());
            }
            // A crash here leaves a decision that is not confirmed, and that the next leader marks.
            while std::mem::take(&mut is_check_due) || word != mark {
                let mut work = WorkList::labelled("close.note");
                let found = work.cas(Layout::MARK_WORD, word, mark);
                let found = conn.post(work).await?.word(found);
                let expected = std::mem::replace(&mut word, found);
                if found != expected {
                    if !self.leadership.state().contains(found)
                        && !self.has_flipped(expected, found).await?
                    {
                        self.expect_not_ahead(conn).await?;
                    }
                    // A deposed leader's log goes on growing, and may have got this very mark from its successor.
                    // Only a mark that is chosen from now on is sure to be no earlier.
                    match planted!("lost-cas-repeats-an-earlier-mark") {
                        true => continue,
                        false => continue 'marking,
                    }
                }
                word = mark;
            }
            post.mark.set(index);
            post.progress.ring();
            self.marks.note(conn.server, index);
            // A later session would take a flipped bit for a forgotten decision, and its recovery would flag every group.
            let (asked, runtime) = (post.unmarked.notified(), &*self.around.runtime);
            match self.has_groups() {
                true => is_check_due = within(runtime, CHECK_PERIOD, asked).await.is_none(),
                false => asked.await,
            }
        }
    }

    /// Whether one bit has flipped in a mark that this session has seen. Nobody else leaves a new mark while we lead.
    async fn has_flipped(&self, seen: u64, found: u64) -> Result<bool, Deposed> {
        let may_have =
            seen != 0 && is_within_one_bit(seen, found) && !planted!("flipped-mark-is-ahead");
        if may_have {
            self.leadership.confirm().await?;
        }
        Ok(may_have)
    }
}
