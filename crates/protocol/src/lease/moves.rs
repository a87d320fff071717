//! Moving batches between the ring and the ledger. Each move has four steps:
//!
//! | step      | take                                 | give |
//! |-----------|--------------------------------------|------|
//! | 1. draw   | a ticket from a head                 | a ticket from a tail |
//! | 2. claim  | FULL to TAKING; READ the body        | EMPTY to FILLING |
//! | 3. commit | WRITE the record; CAS the lease word | WRITE the body first |
//! | 4. finish | TAKING to EMPTY                      | FILLING to FULL |
//!
//! Workers may have a taken page after step 2. A return is confirmed after step 4.
//!
//! The steps overlap. A *round* is two round trips: the first commits the claims that are open and draws
//! tickets, and the second finishes those claims and makes new ones. A move so takes two rounds. At a
//! [deep ring](super::pace) the second of those is the next visit, and otherwise it follows at once.

use keelring_verbs::WorkList;

use super::commit::batch_lens;
use super::seat::Seat;
use crate::base::turns::Turn;
use crate::layout::{LeaseWord, MOVES_MAX};
use crate::ring::{SlotRef, WantedSlots};
use crate::{Branch, Connection, Fault, Instant, planted};

/// The most CASes of step 4 that go along with a renewal.
const CARRIED_MAX: usize = 4 * MOVES_MAX;

/// The most pages that a client moves each way while the ledger space is tight. Their record takes about
/// three segments.
const PAGES_WHEN_TIGHT: usize = 4096;

/// A visit whose first round has ended.
#[must_use]
pub struct Visit {
    /// Whether anything was claimed or committed.
    pub(super) has_moved: bool,
    _turn: Option<Turn>,
}

impl Seat {
    /// The first round of a visit. It takes the `wanted` batches, whose pages are then in `arrived`.
    /// It gives what it can of `leaving`. [`settle`](Self::settle) comes next.
    pub async fn visit(
        &mut self,
        conn: &Connection,
        mut wanted: WantedSlots<'_>,
    ) -> Result<Visit, Fault> {
        let has_waited = conn.link.turns().is_some() && !planted!("visit-waits-for-two-turns");
        let (turn, mut has_moved) = (self.turn_on_link(conn).await?, false);
        self.pace.begin_visit(conn.now(), self.leaving.len());
        // Short batches in deep lanes would fill the ring.
        if self.is_short(conn, self.leaving.len()) && !self.transaction.room.fits_short() {
            if conn.has_shallow_lane() {
                self.transaction.let_go_of_room(&conn.layout, Instant::NEVER);
            } else {
                has_moved = self.merge(conn).await?;
                if wanted.batches() == 0 {
                    return Ok(Visit { has_moved, _turn: turn });
                }
            }
        }
        let allowed = self.batches_allowed(conn);
        wanted.takes = wanted.takes.min(allowed);
        // A commit would keep a waiting grab for longer, so it is put off if one record has room for all.
        let open = self.transaction.claims.handed_over.len();
        wanted.is_urgent &= (1..=allowed.saturating_sub(open)).contains(&wanted.batches())
            && !planted!("waiting-grab-waits-for-a-commit");
        has_moved |= self.round(conn, wanted, true).await?;
        // A new client learns only from its first claims that its link crawls.
        let turn =
            if turn.is_some() || has_waited { turn } else { self.turn_on_link(conn).await? };
        Ok(Visit { has_moved, _turn: turn })
    }

    /// The second round of a visit, unless the open claims can wait for the next visit.
    /// [`finish`](Self::finish) comes next.
    pub async fn settle(&mut self, conn: &Connection, _visit: Visit) -> Result<(), Fault> {
        let can_give = !self.leaving.is_empty() && !self.transaction.room.is_empty();
        if can_give || self.has_open_takes() && conn.now() >= self.settle_at(conn) {
            self.round(conn, WantedSlots::default(), self.pace.is_ahead(conn)).await?;
        } else if !self.is_settled() {
            conn.took(Branch::ClaimsLeftOpen);
        }
        Ok(())
    }

    /// Whether workers may have pages whose take is not committed.
    pub fn has_open_takes(&self) -> bool {
        !self.transaction.claims.handed_over.is_empty()
    }

    /// Whether no slot is claimed.
    pub(super) fn is_settled(&self) -> bool {
        !self.has_open_takes() && self.transaction.room.is_empty() && self.is_finished()
    }

    /// Whether slots are claimed ahead in a ring that one visit of another client could empty up to them.
    pub fn may_block_the_ring(&self, conn: &Connection) -> bool {
        !self.transaction.room.is_empty()
            && conn.depth() <= MOVES_MAX as u64
            && !planted!("idle-giver-blocks-a-small-ring")
    }

    /// When the open claims need a visit of their own. The next renewal is their commit at the latest.
    pub fn settle_at(&self, conn: &Connection) -> Instant {
        let (transaction, horizon) = (&self.transaction, self.pace.horizon(conn));
        let room = transaction.room.claimed_at().map_or(Instant::NEVER, |at| at + 2 * horizon);
        let waits = !horizon.is_zero() && planted!("open-take-waits-for-a-visit");
        if !self.has_open_takes() || waits {
            return room;
        }
        room.min(transaction.taken_at + horizon).min(self.renewal_at(conn))
    }

    /// Commits what is claimed, and claims the `wanted` batches. If it `claims_room`, it also claims slots
    /// for the pages that are still leaving, and for the next visit's. Says whether it did any of that.
    async fn round(
        &mut self,
        conn: &Connection,
        mut wanted: WantedSlots<'_>,
        claims_room: bool,
    ) -> Result<bool, Fault> {
        if !self.may_commit(conn).await? {
            return Ok(false);
        }
        let room = &self.transaction.room;
        let fills = self.slots_for(conn, self.leaving.len(), room.has_crumb).min(room.len());
        let is_full = self.has_open_takes() && conn.is_one_way();
        let fills =
            if is_full || wanted.is_urgent { 0 } else { fills.min(self.gives_allowed(conn)) };
        let mut first = None;
        if fills > 0 || self.has_open_takes() && !wanted.is_urgent {
            if !self.is_finished() {
                self.finish(conn).await?;
            }
            self.transaction.fill_room(fills);
            first = self.stage_moves(conn, &[]).await?;
            // Without ledger space, no further batch is handed over.
            let Some(_) = first else { return Ok(false) };
        }
        wanted.waiting = self.wait_list.view(conn);
        if claims_room {
            self.want_room(conn, &mut wanted, fills);
        }
        let commits = first.is_some();
        let has_draws = wanted.takes + wanted.gives > 0;
        if !commits && has_draws && !wanted.is_urgent && self.pace.is_ahead(conn) {
            // No commit may follow in this visit, so the draws bring the renewal.
            let renewed = LeaseWord { has_spare: self.has_spare, ..self.lease.word().renewed() };
            first = Some((WorkList::labelled("renew"), renewed));
        }
        if let Some((mut work, lease_word)) = first {
            let draws = self.transaction.tickets.draw(conn, &mut work, &wanted);
            let owner_tag = self.lease.owner_tag();
            let top_up = (commits && self.pace.is_ahead(conn) && !self.is_emptying)
                .then(|| self.segment_cache.top_up(conn, &mut work, owner_tag));
            let replies = self.cas_lease_word(conn, work, lease_word).await?;
            top_up.into_iter().for_each(|verbs| self.segment_cache.receive(conn, verbs, &replies));
            self.transaction.tickets.receive(conn, draws, &replies);
        }
        if wanted.batches() + wanted.gives == 0 {
            return Ok(commits);
        }
        let short = wanted.short;
        self.note_what_is_due(conn);
        if commits {
            conn.took(Branch::FinishPostponed);
        }
        self.claim_by_ticket(conn, wanted).await?;
        self.pace.observe(conn);
        let has_claims = self.transaction.has_claims();
        self.transaction.keep_room(conn, short);
        for (claim, ids) in std::mem::take(&mut self.transaction.claims.taking) {
            self.adopt(conn, claim, &ids);
        }
        Ok(commits || has_claims)
    }

    /// Takes over a claim on a FULL slot that has won under the seat's owner tag, and adds its pages to
    /// `arrived`. Workers may use them at once. The seat never undoes that claim, and its next commit covers it.
    ///
    /// No commit may be in flight. The claim's generation must not have been closed since it was posted, so a
    /// resume must know of the claim before its last step.
    pub fn adopt(&mut self, conn: &Connection, claim: SlotRef, ids: &[u32]) {
        assert!(self.lease.word().state.is_clients(), "only a client has workers");
        assert!(claim.word.owner_tag().is_some_and(|tag| tag.seat == self.index()));
        self.transaction.hand_over(claim, ids.len(), conn.now());
        self.ledger.place(ids, &mut self.arrived);
        self.ledger.keep_placed();
        self.has_spare |= !planted!("renewal-hides-a-take");
    }

    /// Adds the slots for the pages that the commit of `fills` slots leaves, and for the next visit's.
    fn want_room(&mut self, conn: &Connection, wanted: &mut WantedSlots, fills: usize) {
        let pages = self.leaving.len() - self.transaction.staged_gives();
        // The next commit may be twice as large as this one.
        let doubled = (2 * fills).min(self.batches_on_link(conn)).min(self.gives_max(conn));
        let most = self.gives_allowed(conn).max(doubled);
        let has_crumb = most > 1
            && wanted.waiting.wants_crumb(conn)
            && !planted!("no-crumb-for-distant-waiters");
        let needed = self.slots_for(conn, pages, has_crumb).min(most);
        let stock = if self.is_emptying { 0 } else { self.pace.slots_ahead(conn).min(most) };
        let room = &self.transaction.room;
        let kept = if pages > 0 { room.len() } else { room.claimed_since(self.pace.stale(conn)) };
        wanted.gives = (needed + stock).min(self.gives_max(conn)).saturating_sub(kept);
        wanted.short = self.is_short(conn, pages) || needed > self.slots_for(conn, pages, false);
        self.transaction.room.has_crumb = has_crumb && pages > 0;
    }

    /// How many slots so many pages fill. A lone batch may be split, so that it `has_crumb`.
    fn slots_for(&self, conn: &Connection, pages: usize, has_crumb: bool) -> usize {
        let batch = conn.layout.geometry.batch as usize;
        batch_lens(pages, batch).take(MOVES_MAX).count()
            + usize::from(has_crumb && (2..=batch).contains(&pages))
    }

    fn is_short(&self, conn: &Connection, pages: usize) -> bool {
        pages > 0 && conn.layout.geometry.is_short(pages)
    }

    fn gives_max(&self, conn: &Connection) -> usize {
        conn.layout.gives_max().min(self.quarantine.gives_max())
    }

    fn gives_allowed(&self, conn: &Connection) -> usize {
        self.gives_max(conn).min(self.batches_allowed(conn))
    }

    /// Waits for a client's transactions, sweeps and scans on other servers, if they may share a link that crawls.
    pub async fn turn_on_link(&mut self, conn: &Connection) -> Result<Option<Turn>, Fault> {
        match conn.link.turns().filter(|_| !self.is_inherited) {
            Some(_) => {
                let turn = async { Ok(conn.turn_on_link().await) };
                Box::pin(self.keep_during(conn, turn)).await
            }
            None => Ok(None),
        }
    }

    /// The most batches that a transaction may move now, each way.
    pub fn batches_allowed(&self, conn: &Connection) -> usize {
        let batches = |pages: usize| pages.div_ceil(conn.layout.geometry.batch as usize);
        batches(self.flight.pages_max(conn.now())).min(self.batches_on_link(conn))
    }

    /// The most batches that the link and the ledger space allow in a transaction, each way.
    fn batches_on_link(&self, conn: &Connection) -> usize {
        let batches = self.pages_allowed(conn).div_ceil(conn.layout.geometry.batch as usize);
        // A seat that gives everything back writes under half of the bytes that a page is reckoned at.
        let is_lean = self.is_emptying && !conn.link.allowance.get().is_narrow();
        batches.min(conn.batches_allowed()).saturating_mul(if is_lean { 2 } else { 1 })
    }

    /// The most pages that the link and the ledger space allow in a transaction, each way.
    pub(super) fn pages_allowed(&self, conn: &Connection) -> usize {
        // The records of a seat that gives everything back list hardly any ids.
        let is_tight = conn.is_ledger_space_tight() && !self.is_emptying;
        conn.pages_allowed().min(if is_tight { PAGES_WHEN_TIGHT } else { usize::MAX })
    }

    /// Steps 1 and 2, unless the seat may risk no commit now.
    pub(super) async fn claim_by_ticket(
        &mut self,
        conn: &Connection,
        request: WantedSlots<'_>,
    ) -> Result<(), Fault> {
        if !self.may_commit(conn).await? {
            self.transaction.tickets.discard();
            return Ok(());
        }
        let request = WantedSlots { until: self.lease.writable_until(), ..request };
        let claims =
            self.transaction.claim(conn, self.lease.owner_tag(), request, &mut self.corrupt);
        let outcome = self.lease.keep_during(conn, claims).await?;
        self.unless_lost(conn, outcome).await
    }

    /// Step 4: removes the owner tags that are due. A crash here leaves the rest to our reclaimer.
    pub async fn finish(&mut self, conn: &Connection) -> Result<(), Fault> {
        self.note_what_is_due(conn);
        if planted!("finish-wastes-a-run") {
            return self.transaction.finish(conn).await;
        }
        // A client that has just woken may get only this one round trip before its next pause.
        if (1..=CARRIED_MAX).contains(&self.transaction.due.len()) && self.must_renew_first(conn) {
            return self.renew(conn).await;
        }
        self.remove_due_tags(conn).await
    }

    /// Step 4, together with a renewal unless there is too much to carry along.
    pub async fn finish_and_renew(&mut self, conn: &Connection) -> Result<(), Fault> {
        self.note_what_is_due(conn);
        if self.transaction.due.len() > CARRIED_MAX {
            self.remove_due_tags(conn).await?;
        }
        self.renew(conn).await
    }

    /// About how many batches we could take by ticket.
    pub fn batches_in_sight(&self, conn: &Connection) -> usize {
        let tickets = &self.transaction.tickets;
        conn.depth() as usize + tickets.due_for_retry(conn.now())
    }

    fn note_what_is_due(&mut self, conn: &Connection) {
        // A slot that has only just become stale is not worth a round trip of its own.
        if !self.is_finished() || conn.now() >= self.settle_at(conn) {
            self.let_go_of_stale_room(conn);
        }
        if conn.is_ledger_space_tight() {
            self.segment_cache.expect_small_records();
        }
        self.transaction.due.extend(self.quarantine.expired(conn.now()));
        // Once for each renewal or commit, so that these CASes go along with that commit's finish.
        if std::mem::replace(&mut self.trimmed_after, self.lease.renewed_at)
            != self.lease.renewed_at
        {
            let surplus = self.segment_cache.surplus().into_iter();
            self.transaction.due.extend(surplus.map(|at| at.release(&conn.layout)));
        }
    }

    /// Gives up the slots that were claimed ahead, if takers could reach them before the next give does.
    pub(super) fn let_go_of_stale_room(&mut self, conn: &Connection) {
        let is_unused = self.leaving.is_empty() && !self.transaction.room.is_empty();
        if is_unused && !planted!("room-is-kept-for-ever") {
            self.transaction.let_go_of_room(&conn.layout, self.pace.stale(conn));
        }
    }
}
