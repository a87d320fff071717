//! Moving batches between the ring and the ledger. Takes and gives share four round trips:
//!
//! | step      | take                                 | give |
//! |-----------|--------------------------------------|------|
//! | 1. draw   | a ticket from a head                 | a ticket from a tail |
//! | 2. claim  | FULL to TAKING; READ the body        | EMPTY to FILLING |
//! | 3. commit | WRITE the record; CAS the lease word | WRITE the body first |
//! | 4. finish | TAKING to EMPTY                      | FILLING to FULL |
//!
//! Workers may have a taken page after step 3. A return is confirmed after step 4.
//!
//! In a series of transactions, step 4 goes along with the next draw or renewal. A distant seat that
//! gives everything back needs only two round trips for each, since step 1 goes along with the previous claim.

use std::ops::Range;
use std::time::Duration;

use keelring_verbs::WorkList;

use super::seat::Seat;
use crate::base::turns::Turn;
use crate::layout::{ClientInfo, Layout, LeaseWord, MOVES_MAX, SeatState};
use crate::ledger::{Draft, Ledger};
use crate::ring::{Claims, SlotRef, WantedSlots};
use crate::{Branch, Connection, Fault, HeldPage, planted};

/// The most CASes of step 4 that go along with a transaction or a renewal.
const CARRIED_MAX: usize = 4 * MOVES_MAX;

/// The most pages that a client moves each way while the ledger space is tight. Their record takes about
/// three segments.
const PAGES_WHEN_TIGHT: usize = 4096;

/// Between these round trips, a seat that gives everything back draws its tickets a transaction ahead.
/// Nearer seats gain little, and a sweep would close the slots of further ones before they came.
const DRAWS_AHEAD: Range<Duration> = Duration::from_millis(5)..Duration::from_millis(110);

/// A [crumb](crate::ring::Waiting::wants_crumb) has one of so many pages of the batch that it is cut from.
const CRUMBS_PER_BATCH: usize = 16;

/// The ledger's record of one commit, and how many pages that moves each way.
pub(super) struct Commit {
    draft: Draft,
    taken: Vec<HeldPage>,
    given: usize,
}

impl Commit {
    /// The commit that takes the claimed pages and those `found`, and gives `gave`.
    pub fn new(
        layout: &Layout,
        ledger: &mut Ledger,
        claims: &Claims,
        found: &[u32],
        gave: &[HeldPage],
    ) -> Commit {
        let mut taken = Vec::new();
        claims.taken().chain([found]).for_each(|ids| ledger.place(ids, &mut taken));
        let draft = ledger.draft(layout, &Vec::from_iter(claims.moves()), gave);
        Commit { draft, taken, given: gave.len() }
    }
}

impl Seat {
    /// Steps 1 to 3: takes up to `takes` batches by ticket, and the `skipped_batches`, and gives
    /// what it can of `leaving`. Says whether anything moved. [`finish`](Self::finish) comes next.
    pub async fn transact(
        &mut self,
        conn: &Connection,
        takes: usize,
        skipped_batches: Vec<SlotRef>,
        is_called_off: Option<&dyn Fn() -> bool>,
    ) -> Result<bool, Fault> {
        let (geometry, turn) = (&conn.layout.geometry, self.turn_on_link(conn).await?);
        let short = |leaving: &[HeldPage]| !leaving.is_empty() && geometry.is_short(leaving.len());
        // Short batches in deep lanes would fill the ring.
        let mut has_merged = false;
        if short(&self.leaving) && !conn.has_shallow_lane() {
            has_merged = self.merge(conn).await?;
            if takes == 0 && skipped_batches.is_empty() {
                return Ok(has_merged);
            }
            self.finish(conn).await?;
        }
        let gives = batch_lens(self.leaving.len(), geometry.batch as usize);
        let most = self.batches_allowed(conn);
        let gives_max = conn.layout.gives_max().min(self.quarantine.gives_max());
        let gives = gives.take(gives_max.min(most)).count();
        let waiting = self.wait_list.view(conn);
        let splits = (2..=geometry.batch as usize).contains(&self.leaving.len())
            && gives_max.min(most) > 1
            && waiting.wants_crumb(conn)
            && !planted!("no-crumb-for-distant-waiters");
        let draws_ahead =
            self.is_emptying && DRAWS_AHEAD.contains(&conn.round_trips.get().shortest());
        let left = (self.held() / geometry.batch as usize).saturating_sub(gives);
        let request = WantedSlots {
            next_gives: if draws_ahead { left.min(gives_max).min(2 * gives) } else { 0 },
            takes: takes.min(most),
            is_called_off,
            waiting,
            skipped_batches,
            gives: gives + usize::from(splits),
            short: short(&self.leaving) || splits,
            ..WantedSlots::default()
        };
        self.claim_by_ticket(conn, request).await?;
        // A new client learns only from its first claims that its link crawls.
        let _turn = if turn.is_some() { turn } else { self.turn_on_link(conn).await? };
        Ok(self.transaction.has_claims() && self.commit(conn, &[]).await? || has_merged)
    }

    /// Waits for a client's transactions, sweeps and scans on other servers, if they may share a link that crawls.
    pub async fn turn_on_link(&mut self, conn: &Connection) -> Result<Option<Turn>, Fault> {
        match conn.link.turns().filter(|_| !self.is_inherited) {
            Some(turns) => {
                let turn = async { Ok(Some(turns.take().await)) };
                Box::pin(self.keep_during(conn, turn)).await
            }
            None => Ok(None),
        }
    }

    /// The most batches that a transaction may move now, each way.
    pub fn batches_allowed(&self, conn: &Connection) -> usize {
        let pages = self.flight.pages_max(conn.now()).min(self.pages_allowed(conn));
        pages.div_ceil(conn.layout.geometry.batch as usize).min(conn.batches_allowed())
    }

    /// The most pages that the link and the ledger space allow in a transaction, each way.
    fn pages_allowed(&self, conn: &Connection) -> usize {
        // The records of a seat that gives everything back list hardly any ids.
        let is_tight = conn.is_ledger_space_tight() && !self.is_emptying;
        conn.pages_allowed().min(if is_tight { PAGES_WHEN_TIGHT } else { usize::MAX })
    }

    /// Gives a short batch together with the pages of a batch from the ring. The result is either two
    /// batches that are at least half full, or a single batch that replaces a shorter batch.
    ///
    /// One commit empties the old slot and fills the new slots, so the ring's pages never enter our
    /// ledger. A crash leaves them in the old slot before that commit, and in the new slots after it.
    async fn merge(&mut self, conn: &Connection) -> Result<bool, Fault> {
        let request =
            |takes| WantedSlots { takes, gives: 1, short: true, ..WantedSlots::default() };
        conn.took(Branch::Merging);
        self.claim_by_ticket(conn, request(1)).await?;
        let claims = &self.transaction.claims;
        if claims.filling.is_empty() {
            conn.took(Branch::NothingToMerge);
            self.withdraw(conn, None);
            return Ok(false);
        }
        let pages = self.leaving.len() + claims.taken().map(<[u32]>::len).sum::<usize>();
        let slots = pages.div_ceil(conn.layout.geometry.batch as usize);
        if slots > 1 {
            self.claim_by_ticket(conn, request(0)).await?;
        }
        // Without a batch or without room for it, our pages go alone.
        if self.transaction.claims.filling.len() < slots {
            self.transaction.let_go_of_batches(conn).await?;
        }
        let claims = &mut self.transaction.claims;
        claims.is_merge = true;
        conn.took(if claims.taking.is_empty() { Branch::NothingToMerge } else { Branch::Merged });
        self.commit(conn, &[]).await
    }

    /// Steps 1 and 2, unless the seat may risk no commit now.
    async fn claim_by_ticket(
        &mut self,
        conn: &Connection,
        request: WantedSlots<'_>,
    ) -> Result<(), Fault> {
        if !self.may_commit(conn).await? {
            return Ok(());
        }
        let request = WantedSlots { until: self.lease.writable_until(), ..request };
        let claims =
            self.transaction.claim(conn, self.lease.owner_tag(), request, &mut self.corrupt);
        let outcome = self.lease.keep_during(conn, claims).await?;
        self.unless_lost(conn, outcome).await
    }

    /// Step 3: commits the claims, and puts `found` in the ledger as if it had been taken. If no
    /// ledger space is free, it withdraws the claims and says so.
    pub async fn commit(&mut self, conn: &Connection, found: &[u32]) -> Result<bool, Fault> {
        let (layout, mut work) = (&conn.layout, WorkList::new());
        self.ledger.compacting_max = self.pages_allowed(conn).saturating_mul(2);
        let (claims, merged) = (&self.transaction.claims, self.transaction.claims.merged());
        let filling = &claims.filling;
        let (count, batch) = (merged.len() + self.leaving.len(), layout.geometry.batch as usize);
        let crumb = (count <= batch && filling.len() > 1).then(|| count.div_ceil(CRUMBS_PER_BATCH));
        let lens = batch_lens(count - crumb.unwrap_or(0), batch).chain(crumb).take(filling.len());
        let gave = &self.leaving[..lens.clone().sum::<usize>() - merged.len()];
        let commit = Commit::new(layout, &mut self.ledger, claims, found, gave);
        let mut pages = merged;
        pages.extend(gave.iter().map(|page| page.index()));
        work.reserve((commit.draft.len() + 4 * pages.len()) * 33 / 32 + 256);
        let mut rest = &pages[..];
        for (slot_ref, len) in filling.iter().zip(lens) {
            work.label("give.commit");
            let ids = rest.split_off(..len).expect("the lengths add up to `leaving`");
            let SlotRef { slot, word } = *slot_ref;
            work.write_with(layout.body(slot), |out| {
                layout.append_body(slot, word.stamp, ids, out)
            });
        }
        self.commit_behind(conn, work, commit).await
    }

    /// Posts a commit behind `work`, which writes the bodies of the FILLING slots.
    pub(super) async fn commit_behind(
        &mut self,
        conn: &Connection,
        mut work: WorkList,
        Commit { draft, taken, given }: Commit,
    ) -> Result<bool, Fault> {
        let (layout, state) = (&conn.layout, self.lease.word().state);
        assert!(matches!(state, SeatState::Live | SeatState::Reclaiming), "a commit in {state:?}");
        assert!(self.is_finished(), "a record's moves are finished before the next commit");
        let segments = self.ledger.segments_for(layout, &draft);
        if !self.prepare_to_write(conn, segments).await? {
            self.withdraw(conn, None);
            return Ok(false);
        }

        // A crash before the CAS leaves bytes that nothing names, in memory that is quarantined
        // with the seat. A crash after it leaves committed moves, which our reclaimer finishes.
        if !taken.is_empty() {
            work.label("take.commit");
        }
        let fresh = self.segment_cache.take(segments);
        let log_end = (self.lease.word().log_tail, self.lease.owner_tag().generation);
        let staged = self.ledger.stage(layout, &mut work, draft, fresh, log_end);
        let counters = self.client_info.after(taken.len(), given).encode();
        work.write(layout.client_info(self.index()), &counters[..ClientInfo::COUNTERS_LEN]);

        let has_spare = self.has_spare || !taken.is_empty();
        let lease_word =
            LeaseWord { has_spare, log_tail: staged.log_tail, ..self.lease.word().renewed() };
        self.transaction.stage(staged, taken, given);
        self.cas_lease_word(conn, work, lease_word).await?;
        Ok(true)
    }

    /// Claims so many ledger segments, and renews the lease if it is too old for a WRITE. Says
    /// whether the segments were free.
    async fn prepare_to_write(&mut self, conn: &Connection, count: usize) -> Result<bool, Fault> {
        let until = self.lease.writable_until();
        let mut has_room = self.claim_segments(conn, count).await?;
        if !has_room && conn.now() > until {
            // Only once: on a slow link, a search that finds nothing always runs out of time.
            self.renew_or_yield(conn).await?;
            has_room = self.claim_segments(conn, count).await?;
        }
        while has_room
            && (conn.now() > self.lease.writable_until()
                || self.must_renew_first(conn) && !planted!("commit-behind-a-guess"))
        {
            self.renew(conn).await?;
        }
        Ok(has_room)
    }

    async fn claim_segments(&mut self, conn: &Connection, count: usize) -> Result<bool, Fault> {
        let (owner_tag, until) = (self.lease.owner_tag(), self.lease.writable_until());
        let claims = self.segment_cache.ensure(conn, owner_tag, until, count);
        let outcome = self.lease.keep_during(conn, claims).await?;
        self.unless_lost(conn, outcome).await
    }

    /// Step 4: removes the owner tags that are due. A crash here leaves the rest to our reclaimer.
    pub async fn finish(&mut self, conn: &Connection) -> Result<(), Fault> {
        self.note_what_is_due(conn);
        // A client that has just woken may get only this one round trip before its next pause.
        if (1..=CARRIED_MAX).contains(&self.transaction.due.len())
            && self.must_renew_first(conn)
            && !planted!("finish-wastes-a-run")
        {
            return self.renew(conn).await;
        }
        self.transaction.finish(conn).await
    }

    /// Leaves step 4 to the next transaction or renewal, unless there is too much to carry along.
    pub async fn finish_later(&mut self, conn: &Connection) -> Result<(), Fault> {
        self.note_what_is_due(conn);
        if self.transaction.due.len() > CARRIED_MAX {
            return self.finish(conn).await;
        }
        conn.took(Branch::FinishPostponed);
        Ok(())
    }

    /// About how many batches we could take by ticket.
    pub fn batches_in_sight(&self, conn: &Connection) -> usize {
        let tickets = &self.transaction.tickets;
        conn.depth() as usize + tickets.due_for_retry(conn.now())
    }

    fn note_what_is_due(&mut self, conn: &Connection) {
        if conn.is_ledger_space_tight() {
            self.segment_cache.expect_small_records();
        }
        let surplus = self.segment_cache.surplus().into_iter().map(|at| at.release(&conn.layout));
        self.transaction.due.extend(self.quarantine.expired(conn.now()).chain(surplus));
    }

    /// What a seat does when it has nothing to move: shortens its ledger, and makes room for the
    /// next record.
    pub async fn compact(&mut self, conn: &Connection) -> Result<(), Fault> {
        if !planted!("name-not-restored") {
            self.restore_name(conn).await?;
        }
        if !self.may_commit(conn).await? {
            return self.finish(conn).await;
        }
        if self.is_finished() {
            if self.ledger.is_bloated(&conn.layout) && self.commit(conn, &[]).await? {
                conn.took(Branch::LedgerCompacted);
            }
            self.finish(conn).await?;
        }
        let (owner_tag, until) = (self.lease.owner_tag(), self.lease.writable_until());
        let claims = self.segment_cache.replenish(conn, owner_tag, until);
        let outcome = self.lease.keep_during(conn, claims).await?;
        self.unless_lost(conn, outcome).await
    }
}

/// Cuts `pages` into batches. Only a lone batch is ever less than half full.
fn batch_lens(mut pages: usize, batch: usize) -> impl Iterator<Item = usize> + Clone {
    std::iter::from_fn(move || {
        let leaves_a_short_one = pages > batch && 2 * (pages - batch) < batch;
        let len = if leaves_a_short_one { pages / 2 } else { pages.min(batch) };
        pages -= len;
        (len > 0).then_some(len)
    })
}

#[cfg(test)]
mod tests {
    use super::batch_lens;

    #[test]
    fn only_a_lone_batch_is_short() {
        for (batch, pages) in (1..12).flat_map(|batch| (0..40).map(move |pages| (batch, pages))) {
            let lens: Vec<usize> = batch_lens(pages, batch).collect();
            assert_eq!(lens.iter().sum::<usize>(), pages);
            assert!(lens.iter().all(|&len| len <= batch && (2 * len >= batch || lens.len() == 1)));
        }
    }
}
