//! Moving batches between the ring and the ledger. Takes and gives share four round trips:
//!
//! | step      | take                              | give |
//! |-----------|-----------------------------------|------|
//! | 1. draw   | a ticket from a head              | a ticket from a tail |
//! | 2. claim  | FULL to TAKING; READ the body     | EMPTY to FILLING |
//! | 3. commit | WRITE the record; CAS the lease word    | WRITE the body first |
//! | 4. finish | TAKING to EMPTY                   | FILLING to FULL |
//!
//! Workers may have a taken page after step 3. A return is confirmed after step 4.
//!
//! While the ring is deep, one transaction after another needs only two: step 1 goes along with the
//! commit before, and step 4 with the next claim or renewal.

use std::time::Duration;

use keelring_verbs::WorkList;

use super::Seat;
use crate::layout::{ClientInfo, LeaseWord, MOVES_MAX, SeatState};
use crate::ledger::{Staged, Used};
use crate::ring::{Claims, Request, SlotRef};
use crate::timing::{BROKEN_COMMITS_FREE, RECLAIMER_LEASE};
use crate::{Branch, Connection, Event, Fault, Instant};

/// We claim no memory and post no WRITE on a lease that was confirmed longer ago than this. Only a
/// process that freezes between that check and the post can then outlast the quarantine.
const WRITE_AGE_MAX: Duration = Duration::from_secs(2);

impl Seat {
    /// Steps 1 to 3: takes up to `takes` batches by ticket, and the `skipped_batches`, and gives
    /// what it can of `leaving`. Says whether anything moved. [`finish`](Self::finish) comes next.
    pub async fn transact(
        &mut self,
        conn: &Connection,
        takes: usize,
        skipped_batches: Vec<SlotRef>,
    ) -> Result<bool, Fault> {
        let geometry = &conn.layout.geometry;
        let short = |leaving: &[u32]| !leaving.is_empty() && geometry.is_short(leaving.len());
        // Short batches in deep lanes would fill the ring. So we take one first: the pages then
        // make batches that are half full, or one that replaces a shorter one.
        if short(&self.leaving) && !conn.has_shallow_lane() {
            if self.claim_and_commit(conn, Request { takes: 1, ..Request::default() }).await? {
                conn.took(Branch::Merged);
            }
            self.leaving.append(&mut self.arrived);
            self.finish(conn).await?;
        }
        let gives = batch_lens(self.leaving.len(), geometry.batch as usize);
        let gives = gives.take(conn.layout.gives_max()).count();
        let request = Request {
            takes,
            skipped_batches,
            gives,
            short: short(&self.leaving),
            ..Request::default()
        };
        self.claim_and_commit(conn, request).await
    }

    async fn claim_and_commit(
        &mut self,
        conn: &Connection,
        request: Request,
    ) -> Result<bool, Fault> {
        if self.has_quarantined_its_share(conn) {
            return Ok(false);
        }
        let owner_tag = self.owner_tag();
        let request = Request { until: self.claims_until(), ..request };
        self.claims.acquire(conn, owner_tag, request, (&mut self.tickets, &mut self.due)).await?;
        while let Some(&slot_ref) = self.claims.unreadable.last() {
            // If the claim was still ours, nobody was writing the body, and it really is bad.
            if conn.cas_all(&[slot_ref.undo(&conn.layout)]).await? == 1 {
                conn.runtime.report(Event::CorruptBatch { slot: slot_ref.slot });
                self.corrupt.push(SlotRef { word: slot_ref.word.undone(), ..slot_ref });
            }
            self.claims.unreadable.pop();
        }
        Ok(self.claims.moves().next().is_some() && self.commit(conn, &[]).await?)
    }

    /// Step 3: commits the claims, and puts `found` in the ledger as if it had been taken. If no
    /// ledger space is free, it withdraws the claims and says so.
    pub async fn commit(&mut self, conn: &Connection, found: &[u32]) -> Result<bool, Fault> {
        assert!(self.is_finished(), "a record's moves are finished before the next commit");
        let (layout, owner_tag) = (&conn.layout, self.owner_tag());
        let lens = batch_lens(self.leaving.len(), layout.geometry.batch as usize);
        let given = lens.clone().take(self.claims.filling.len()).sum();
        let took = self.claims.taking.iter().map(|(_, ids)| &ids[..]).chain([found]);
        let took = took.collect::<Vec<_>>().concat();
        let moves: Vec<SlotRef> = self.claims.moves().collect();
        let draft = self.ledger.draft(layout, &moves, &took, &self.leaving[..given]);

        let segments = self.ledger.segments_for(layout, &draft);
        let mut has_room =
            self.segment_cache.ensure(conn, owner_tag, self.claims_until(), segments).await?;
        if !has_room && conn.now() > self.claims_until() {
            // Only once: on a slow link, a search that finds nothing always runs out of time.
            self.renew(conn).await?;
            has_room =
                self.segment_cache.ensure(conn, owner_tag, self.claims_until(), segments).await?;
        }
        if !has_room {
            self.withdraw(conn, Instant(0));
            return Ok(false);
        }
        while conn.now() - self.renewed_at > self.write_age_max() {
            self.renew(conn).await?;
        }

        // A crash before the CAS leaves bytes that nothing names, in memory that is quarantined
        // with the seat. A crash after it leaves committed moves, which our reclaimer finishes.
        let mut work = WorkList::new();
        let mut rest = &self.leaving[..];
        for (slot_ref, len) in self.claims.filling.iter().zip(lens) {
            work.label("give.commit");
            let ids = rest.split_off(..len).expect("the lengths add up to `leaving`");
            let body = layout.encode_body(slot_ref.slot, slot_ref.word.stamp, ids);
            work.write(layout.body(slot_ref.slot), &body);
        }
        if !took.is_empty() {
            work.label("take.commit");
        }
        let fresh = self.segment_cache.take(segments);
        let staged = self.ledger.stage(
            layout,
            &mut work,
            draft,
            fresh,
            (self.lease_word.log_tail, owner_tag.generation),
        );
        let counters = self.client_info.after(took.len(), given).encode();
        work.write(layout.client_info(self.index), &counters[..ClientInfo::COUNTERS_LEN]);

        let has_spare = self.has_spare || !took.is_empty();
        let lease_word =
            LeaseWord { has_spare, log_tail: staged.log_tail, ..self.lease_word.renewed() };
        self.staged = Some((staged, given));
        // A crash leaves these tickets unused: a few skipped batches and holes.
        let (takes, gives) = (self.claims.taking.len(), self.claims.filling.len());
        let ticket_requests = (self.prefetches_tickets && conn.can_pipeline())
            .then(|| self.tickets.next_tickets(conn, &mut work, takes, gives));
        let replies = self.cas_lease_word(conn, work, lease_word).await?;
        if let Some(ticket_requests) = ticket_requests {
            conn.took(Branch::DrewAhead);
            self.tickets.keep(conn, ticket_requests, &replies);
        }
        Ok(true)
    }

    /// A reclaimer can be fenced sooner than a client, and a WRITE that it posted after that would
    /// not have the whole quarantine to land in.
    fn write_age_max(&self) -> Duration {
        if self.lease_word.state == SeatState::Live { WRITE_AGE_MAX } else { RECLAIMER_LEASE }
    }

    fn claims_until(&self) -> Instant {
        self.renewed_at + self.write_age_max()
    }

    /// Applies a commit that won, and gives back the segments that the ledger no longer needs.
    pub(super) fn apply_commit(
        &mut self,
        conn: &Connection,
        staged: Staged,
        given: usize,
    ) -> Vec<Used> {
        let claims = std::mem::take(&mut self.claims);
        self.finishes = claims.moves().map(|slot_ref| slot_ref.finish(&conn.layout)).collect();
        self.due.extend(&self.finishes);
        for (_, ids) in &claims.taking {
            self.arrived.extend_from_slice(ids);
        }
        self.leaving.drain(..given);
        let held = self.ledger.held();
        let unneeded = self.ledger.commit(&conn.layout, staged);
        self.client_info =
            self.client_info.after((self.ledger.held() + given).saturating_sub(held), given);
        if !unneeded.is_empty() {
            conn.took(Branch::LedgerTrimmed);
        }
        unneeded
    }

    /// Step 4: removes the owner tags that are due. A crash here leaves the rest to our reclaimer.
    pub async fn finish(&mut self, conn: &Connection) -> Result<(), Fault> {
        self.note_what_is_due(conn);
        conn.cas_all(&self.due).await?;
        self.due.clear();
        Ok(())
    }

    /// Leaves step 4 to the next transaction or renewal, unless there is too much to carry along.
    pub async fn finish_later(&mut self, conn: &Connection) -> Result<(), Fault> {
        self.note_what_is_due(conn);
        if self.due.len() > 4 * MOVES_MAX {
            return self.finish(conn).await;
        }
        conn.took(Branch::FinishPostponed);
        Ok(())
    }

    /// About how many batches we could take by ticket.
    pub fn batches_in_sight(&self, conn: &Connection) -> usize {
        conn.depth() as usize + self.tickets.due_for_retry(conn.now())
    }

    /// Whether step 4 is done.
    pub fn is_finished(&self) -> bool {
        self.due.is_empty()
    }

    fn note_what_is_due(&mut self, conn: &Connection) {
        let now = conn.now();
        self.due.extend(
            self.quarantined.extract_if(.., |(at, _)| *at <= now).map(|(_, cas_op)| cas_op),
        );
        self.due
            .extend(self.segment_cache.surplus().into_iter().map(|at| at.release(&conn.layout)));
    }

    /// What a seat does when it has nothing to move: shortens its ledger, and makes room for the
    /// next record.
    pub async fn compact(&mut self, conn: &Connection) -> Result<(), Fault> {
        if self.has_quarantined_its_share(conn) {
            return self.finish(conn).await;
        }
        if self.is_finished() {
            if self.ledger.is_bloated(&conn.layout) && self.commit(conn, &[]).await? {
                conn.took(Branch::LedgerCompacted);
            }
            self.finish(conn).await?;
        }
        let owner_tag = self.owner_tag();
        self.segment_cache.replenish(conn, owner_tag, self.claims_until()).await
    }

    /// Gives up the claims and the record that were not committed. Memory that a WRITE in doubt may
    /// still touch is quarantined until `quiet_at`.
    pub(super) fn withdraw(&mut self, conn: &Connection, quiet_at: Instant) {
        let (layout, is_quiet) = (&conn.layout, quiet_at <= conn.now());
        let Claims { taking, filling, unreadable, in_doubt } = std::mem::take(&mut self.claims);
        let takes = taking.into_iter().map(|(slot_ref, _)| slot_ref).chain(unreadable);
        self.due.extend(takes.map(|slot_ref| slot_ref.undo(layout)));

        // Nothing is written behind a claim that was never answered, so it can go now. In case it
        // lands even later, it goes once more.
        let segments = self.segment_cache.in_doubt.drain(..).map(|at| at.release(layout));
        for cas_op in in_doubt.into_iter().map(|slot_ref| slot_ref.undo(layout)).chain(segments) {
            self.due.push(cas_op);
            self.quarantined.extend((!is_quiet).then_some((quiet_at, cas_op)));
        }

        let mut exposed: Vec<_> =
            filling.into_iter().map(|slot_ref| slot_ref.undo(layout)).collect();
        let staged = self.staged.take().map(|(staged, _)| staged);
        exposed.extend(staged.iter().flat_map(|at| &at.fresh).map(|at| at.release(layout)));
        if is_quiet || staged.is_none() {
            self.due.extend(exposed);
        } else {
            conn.took(Branch::Quarantined);
            self.ledger.close_segment(quiet_at);
            self.broken_commits.push((quiet_at, 1 + exposed.len()));
            self.quarantined.extend(exposed.into_iter().map(|cas_op| (quiet_at, cas_op)));
        }
    }

    /// Without the keep-alive, a link that keeps breaking could quarantine the whole ring. So after
    /// the first few broken commits, a seat stops moving once it has used its share of the slack.
    fn has_quarantined_its_share(&mut self, conn: &Connection) -> bool {
        self.broken_commits.retain(|(quiet_at, _)| conn.now() < *quiet_at);
        let slack = (conn.layout.shallow * conn.layout.geometry.lanes) as usize;
        let quarantined: usize = self.broken_commits.iter().map(|(_, count)| count).sum();
        let stops = self.broken_commits.len() > BROKEN_COMMITS_FREE
            && quarantined > slack / conn.clients.get().max(1);
        if stops {
            conn.took(Branch::ShareUsedUp);
        }
        stops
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
