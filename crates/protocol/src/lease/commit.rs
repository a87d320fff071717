//! Step 3 of a move: one record in the ledger, and one CAS of the lease word that commits it.

use keelring_verbs::WorkList;

use super::seat::Seat;
use crate::layout::{ClientInfo, Layout, LeaseWord, SeatState};
use crate::ledger::{Draft, Ledger};
use crate::ring::{Claims, SlotRef};
use crate::{Branch, Connection, Fault, HeldPage, planted};

/// The WRITEs of a commit, and the lease word that commits them. There is none without ledger space.
pub(super) type Prepared = Option<(WorkList, LeaseWord)>;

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
    /// Step 3: commits the claims, and puts `found` in the ledger as if it had been taken. If no
    /// ledger space is free, it withdraws the claims and says so.
    pub async fn commit(&mut self, conn: &Connection, found: &[u32]) -> Result<bool, Fault> {
        let prepared = self.stage_moves(conn, found).await?;
        self.post_commit(conn, prepared).await
    }

    /// All of that but the round trip.
    pub(super) async fn stage_moves(
        &mut self,
        conn: &Connection,
        found: &[u32],
    ) -> Result<Prepared, Fault> {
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
        self.stage(conn, work, commit).await
    }

    /// Posts a commit behind `work`, which writes the bodies of the FILLING slots.
    pub(super) async fn commit_behind(
        &mut self,
        conn: &Connection,
        work: WorkList,
        commit: Commit,
    ) -> Result<bool, Fault> {
        let prepared = self.stage(conn, work, commit).await?;
        self.post_commit(conn, prepared).await
    }

    async fn post_commit(&mut self, conn: &Connection, commit: Prepared) -> Result<bool, Fault> {
        let Some((work, lease_word)) = commit else { return Ok(false) };
        self.cas_lease_word(conn, work, lease_word).await.map(|_| true)
    }

    /// Adds the record's WRITEs to `work`. The caller must post them without waiting for anything.
    async fn stage(
        &mut self,
        conn: &Connection,
        mut work: WorkList,
        Commit { draft, taken, given }: Commit,
    ) -> Result<Prepared, Fault> {
        let (layout, state) = (&conn.layout, self.lease.word().state);
        assert!(matches!(state, SeatState::Live | SeatState::Reclaiming), "a commit in {state:?}");
        assert!(self.is_finished(), "a record's moves are finished before the next commit");
        let segments = self.ledger.segments_for(layout, &draft);
        if !self.prepare_to_write(conn, segments).await? {
            self.withdraw(conn, None);
            return Ok(None);
        }

        // A crash before the CAS leaves bytes that nothing names, in memory that is quarantined
        // with the seat. A crash after it leaves committed moves, which our reclaimer finishes.
        let took = taken.len() + self.transaction.claims.pages_handed_over;
        if took > 0 {
            work.label("take.commit");
        }
        let fresh = self.segment_cache.take(segments);
        let log_end = (self.lease.word().log_tail, self.lease.owner_tag().generation);
        let staged = self.ledger.stage(layout, &mut work, draft, fresh, log_end);
        let counters = self.client_info.after(took, given).encode();
        work.write(layout.client_info(self.index()), &counters[..ClientInfo::COUNTERS_LEN]);

        let has_spare = self.has_spare || !taken.is_empty();
        let lease_word =
            LeaseWord { has_spare, log_tail: staged.log_tail, ..self.lease.word().renewed() };
        self.transaction.stage(staged, taken, given);
        Ok(Some((work, lease_word)))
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
            // With claims open, a record is due anyway, and that one restates more.
            let is_due = self.is_settled() && self.ledger.is_bloated(&conn.layout);
            if is_due && self.commit(conn, &[]).await? {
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
pub(super) fn batch_lens(mut pages: usize, batch: usize) -> impl Iterator<Item = usize> + Clone {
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
