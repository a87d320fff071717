//! Moving batches between the ring and the ledger. Takes and gives share four round trips:
//!
//! | step      | take                              | give |
//! |-----------|-----------------------------------|------|
//! | 1. draw   | a ticket from a head              | a ticket from a tail |
//! | 2. claim  | FULL to TAKING; READ the body     | EMPTY to FILLING |
//! | 3. commit | WRITE the record; CAS the root    | WRITE the body first |
//! | 4. finish | TAKING to EMPTY                   | FILLING to FULL |
//!
//! Workers may have a taken page after step 3. A return is confirmed after step 4.
//!
//! While the ring is deep, one trade after another needs only two: step 1 goes along with the
//! commit before, and step 4 with the next claim or renewal.

use std::time::Duration;

use keelring_verbs::Batch;

use super::Seat;
use crate::layout::{MOVES_MAX, Nameplate, Root, SeatState};
use crate::ledger::{Staged, Used};
use crate::ring::{Claims, Place, Request};
use crate::timing::{ADOPTER_LEASE, BROKEN_COMMITS_FREE};
use crate::{Branch, Event, Fault, Instant, Remote};

/// We claim no memory and post no WRITE on a lease that was confirmed longer ago than this. Only a
/// process that freezes between that check and the post can then outlast the quarantine.
const WRITE_AGE_MAX: Duration = Duration::from_secs(2);

impl Seat {
    /// Steps 1 to 3: takes up to `takes` batches by ticket, and the `stragglers`, and gives what
    /// it can of `leaving`. Says whether anything moved. [`finish`](Self::finish) comes next.
    pub async fn trade(
        &mut self,
        remote: &Remote,
        takes: usize,
        stragglers: Vec<Place>,
    ) -> Result<bool, Fault> {
        let geometry = &remote.layout.geometry;
        let short = |leaving: &[u32]| !leaving.is_empty() && geometry.is_short(leaving.len());
        // Short batches in deep lanes would fill the ring. So we take one first: the pages then
        // make batches that are half full, or one that replaces a shorter one.
        if short(&self.leaving) && !remote.has_shallow_lane() {
            if self.claim_and_commit(remote, Request { takes: 1, ..Request::default() }).await? {
                remote.took(Branch::Merged);
            }
            self.leaving.append(&mut self.arrived);
            self.finish(remote).await?;
        }
        let gives = batch_lens(self.leaving.len(), geometry.batch as usize);
        let gives = gives.take(remote.layout.gives_max()).count();
        let request =
            Request { takes, stragglers, gives, short: short(&self.leaving), ..Request::default() };
        self.claim_and_commit(remote, request).await
    }

    async fn claim_and_commit(&mut self, remote: &Remote, request: Request) -> Result<bool, Fault> {
        if self.has_set_aside_its_share(remote) {
            return Ok(false);
        }
        let mark = self.mark();
        let request = Request { until: self.claims_until(), ..request };
        self.claims.acquire(remote, mark, request, (&mut self.tickets, &mut self.due)).await?;
        while let Some(&place) = self.claims.unreadable.last() {
            // If the claim was still ours, nobody was writing the body, and it really is bad.
            if remote.swap_all(&[place.undo(&remote.layout)]).await? == 1 {
                remote.host.report(Event::SpoiledBatch { slot: place.slot });
                self.spoiled.push(Place { word: place.word.undone(), ..place });
            }
            self.claims.unreadable.pop();
        }
        Ok(self.claims.moves().next().is_some() && self.commit(remote, &[]).await?)
    }

    /// Step 3: commits the claims, and puts `found` in the ledger as if it had been taken. If no
    /// ledger space is free, it withdraws the claims and says so.
    pub async fn commit(&mut self, remote: &Remote, found: &[u32]) -> Result<bool, Fault> {
        assert!(self.is_finished(), "a record's moves are finished before the next commit");
        let (layout, mark) = (&remote.layout, self.mark());
        let lens = batch_lens(self.leaving.len(), layout.geometry.batch as usize);
        let given = lens.clone().take(self.claims.filling.len()).sum();
        let took = self.claims.taking.iter().map(|(_, ids)| &ids[..]).chain([found]);
        let took = took.collect::<Vec<_>>().concat();
        let moves: Vec<Place> = self.claims.moves().collect();
        let draft = self.ledger.draft(layout, &moves, &took, &self.leaving[..given]);

        let segments = self.ledger.segments_for(layout, &draft);
        let mut has_room = self.spares.ensure(remote, mark, self.claims_until(), segments).await?;
        if !has_room && remote.now() > self.claims_until() {
            // Only once: on a slow link, a search that finds nothing always runs out of time.
            self.renew(remote).await?;
            has_room = self.spares.ensure(remote, mark, self.claims_until(), segments).await?;
        }
        if !has_room {
            self.withdraw(remote, Instant(0));
            return Ok(false);
        }
        while remote.now() - self.renewed_at > self.write_age_max() {
            self.renew(remote).await?;
        }

        // A crash before the CAS leaves bytes that nothing names, in memory that is set aside with
        // the seat. A crash after it leaves committed moves, which our adopter finishes.
        let mut batch = Batch::new();
        let mut rest = &self.leaving[..];
        for (place, len) in self.claims.filling.iter().zip(lens) {
            batch.label("give.commit");
            let ids = rest.split_off(..len).expect("the lengths add up to `leaving`");
            let body = layout.encode_body(place.slot, place.word.stamp, ids);
            batch.write(layout.body(place.slot), &body);
        }
        if !took.is_empty() {
            batch.label("take.commit");
        }
        let fresh = self.spares.take(segments);
        let staged =
            self.ledger.stage(layout, &mut batch, draft, fresh, (self.root.newest, mark.tenure));
        let figures = self.nameplate.after(took.len(), given).encode();
        batch.write(layout.nameplate(self.index), &figures[..Nameplate::FIGURES_LEN]);

        let has_spare = self.has_spare || !took.is_empty();
        let root = Root { has_spare, newest: staged.newest, ..self.root.renewed() };
        self.staged = Some((staged, given));
        // A crash leaves these tickets unused: a few stragglers and holes.
        let (takes, gives) = (self.claims.taking.len(), self.claims.filling.len());
        let draws = (self.draws_ahead && remote.is_leisurely())
            .then(|| self.tickets.draw(remote, &mut batch, takes, gives));
        let replies = self.swing(remote, batch, root).await?;
        if let Some(draws) = draws {
            remote.took(Branch::DrewAhead);
            self.tickets.keep(remote, draws, &replies);
        }
        Ok(true)
    }

    /// An adopter can be fenced sooner than a client, and a WRITE that it posted after that would
    /// not have the whole quarantine to land in.
    fn write_age_max(&self) -> Duration {
        if self.root.state == SeatState::Live { WRITE_AGE_MAX } else { ADOPTER_LEASE }
    }

    fn claims_until(&self) -> Instant {
        self.renewed_at + self.write_age_max()
    }

    /// Books a commit that won, and gives back the segments that the ledger no longer needs.
    pub(super) fn book_commit(
        &mut self,
        remote: &Remote,
        staged: Staged,
        given: usize,
    ) -> Vec<Used> {
        let claims = std::mem::take(&mut self.claims);
        self.finishes = claims.moves().map(|place| place.finish(&remote.layout)).collect();
        self.due.extend(&self.finishes);
        for (_, ids) in &claims.taking {
            self.arrived.extend_from_slice(ids);
        }
        self.leaving.drain(..given);
        let held = self.ledger.held();
        let unneeded = self.ledger.commit(&remote.layout, staged);
        self.nameplate =
            self.nameplate.after((self.ledger.held() + given).saturating_sub(held), given);
        if !unneeded.is_empty() {
            remote.took(Branch::LedgerTrimmed);
        }
        unneeded
    }

    /// Step 4: removes the marks that are due. A crash here leaves the rest to our adopter.
    pub async fn finish(&mut self, remote: &Remote) -> Result<(), Fault> {
        self.note_what_is_due(remote);
        remote.swap_all(&self.due).await?;
        self.due.clear();
        Ok(())
    }

    /// Leaves step 4 to the next trade or renewal, unless there is too much to carry along.
    pub async fn finish_later(&mut self, remote: &Remote) -> Result<(), Fault> {
        self.note_what_is_due(remote);
        if self.due.len() > 4 * MOVES_MAX {
            return self.finish(remote).await;
        }
        remote.took(Branch::FinishPostponed);
        Ok(())
    }

    /// About how many batches we could take by ticket.
    pub fn batches_in_sight(&self, remote: &Remote) -> usize {
        remote.depth() as usize + self.tickets.ripe(remote.now())
    }

    /// Whether step 4 is done.
    pub fn is_finished(&self) -> bool {
        self.due.is_empty()
    }

    fn note_what_is_due(&mut self, remote: &Remote) {
        let now = remote.now();
        self.due.extend(self.aside.extract_if(.., |(at, _)| *at <= now).map(|(_, swap)| swap));
        self.due.extend(self.spares.surplus().into_iter().map(|at| at.release(&remote.layout)));
    }

    /// What a seat does when it has nothing to move: shortens its ledger, and makes room for the
    /// next record.
    pub async fn tidy(&mut self, remote: &Remote) -> Result<(), Fault> {
        if self.has_set_aside_its_share(remote) {
            return self.finish(remote).await;
        }
        if self.is_finished() {
            if self.ledger.is_bloated(&remote.layout) && self.commit(remote, &[]).await? {
                remote.took(Branch::LedgerTidied);
            }
            self.finish(remote).await?;
        }
        let mark = self.mark();
        self.spares.replenish(remote, mark, self.claims_until()).await
    }

    /// Gives up the claims and the record that were not committed. Memory that a WRITE in doubt
    /// may still touch is set aside until `quiet_at`.
    pub(super) fn withdraw(&mut self, remote: &Remote, quiet_at: Instant) {
        let (layout, is_quiet) = (&remote.layout, quiet_at <= remote.now());
        let Claims { taking, filling, unreadable, in_doubt } = std::mem::take(&mut self.claims);
        let takes = taking.into_iter().map(|(place, _)| place).chain(unreadable);
        self.due.extend(takes.map(|place| place.undo(layout)));

        // Nothing is written behind a claim that was never answered, so it can go now. In case it
        // lands even later, it goes once more.
        let segments = self.spares.in_doubt.drain(..).map(|at| at.release(layout));
        for swap in in_doubt.into_iter().map(|place| place.undo(layout)).chain(segments) {
            self.due.push(swap);
            self.aside.extend((!is_quiet).then_some((quiet_at, swap)));
        }

        let mut exposed: Vec<_> = filling.into_iter().map(|place| place.undo(layout)).collect();
        let staged = self.staged.take().map(|(staged, _)| staged);
        exposed.extend(staged.iter().flat_map(|at| &at.fresh).map(|at| at.release(layout)));
        if is_quiet || staged.is_none() {
            self.due.extend(exposed);
        } else {
            remote.took(Branch::SetAside);
            self.ledger.close_segment(quiet_at);
            self.broken_commits.push((quiet_at, 1 + exposed.len()));
            self.aside.extend(exposed.into_iter().map(|swap| (quiet_at, swap)));
        }
    }

    /// Without the keep-alive, a link that keeps breaking could set the whole ring aside. So after
    /// the first few broken commits, a seat stops moving once it has used its share of the slack.
    fn has_set_aside_its_share(&mut self, remote: &Remote) -> bool {
        self.broken_commits.retain(|(quiet_at, _)| remote.now() < *quiet_at);
        let slack = (remote.layout.shallow * remote.layout.geometry.lanes) as usize;
        let set_aside: usize = self.broken_commits.iter().map(|(_, count)| count).sum();
        let stops = self.broken_commits.len() > BROKEN_COMMITS_FREE
            && set_aside > slack / remote.clients.get().max(1);
        if stops {
            remote.took(Branch::ShareUsedUp);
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
