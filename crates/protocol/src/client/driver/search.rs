//! Finding batches to take: by ticket while the counters show any, and otherwise by a sweep.

use crate::base::tuning::{BACKOFF_MAX, TICKET_KEPT_FOR};
use crate::client::cache::{Availability, Plan};
use crate::lease::Seat;
use crate::ring::{Finding, SlotRef, Sweeper};
use crate::{Branch, Connection, Fault, Instant};

/// The batches that the next transaction tries to take.
#[derive(Default)]
pub(super) struct Takes {
    /// How many batches to find by ticket.
    pub by_ticket: usize,
    /// The batches that a sweep has found.
    pub skipped: Vec<SlotRef>,
}

impl Takes {
    pub fn len(&self) -> usize {
        self.by_ticket + self.skipped.len()
    }
}

/// One session's search for batches.
#[derive(Default)]
pub(super) struct Search {
    sweeper: Sweeper,
    /// Whether our last tickets found no batch, although the counters showed some.
    were_tickets_stale: bool,
    /// The skipped batches of the last sweep that we have not tried yet.
    untried: Vec<SlotRef>,
    /// Whether other clients have taken a batch of that list before us.
    is_untried_stale: bool,
    /// When those batches no longer count as being in sight. An idle client would otherwise take a
    /// dry ring for stocked, and keep its reserve for ever.
    untried_until: Instant,
}

impl Search {
    /// Decides how to get the batches of a plan. If a sweep ran, also says what it proved, provided
    /// that this client has no returns of its own on their way.
    pub async fn find(
        &mut self,
        conn: &Connection,
        seat: &mut Seat,
        plan: &Plan,
    ) -> Result<(Takes, Availability), Fault> {
        if self.found(conn.now()) == 0 {
            self.untried.clear();
        }
        if !self.untried.is_empty() {
            if std::mem::take(&mut self.is_untried_stale) || plan.polls {
                let found =
                    seat.keep_during(conn, conn.reread_slots("sweep", &self.untried)).await?;
                let mut found = found.into_iter();
                self.untried.retain(|slot_ref| found.next() == Some(*slot_ref));
            }
            return Ok((self.take_untried(plan), Availability::Unknown));
        }
        let began = conn.now();
        let distrusts_counters = std::mem::take(&mut self.were_tickets_stale) && plan.may_sweep;
        let mut availability = Availability::Unknown;
        if distrusts_counters || plan.may_sweep && (plan.polls || seat.batches_in_sight(conn) == 0)
        {
            self.sweeper.corrupt.append(&mut seat.corrupt);
            match seat.keep_during(conn, self.sweeper.sweep(conn)).await? {
                Finding::SkippedBatches(skipped) => {
                    self.is_untried_stale = false;
                    (self.untried, self.untried_until) = (skipped, conn.now() + TICKET_KEPT_FOR);
                }
                Finding::Unsure => {}
                Finding::Empty => availability = Availability::Empty(began),
                Finding::Corrupt => availability = Availability::Corrupt(began),
            }
        } else if seat.batches_in_sight(conn) == 0 {
            conn.took(Branch::SweepSkipped);
        }
        let mut takes = self.take_untried(plan);
        if takes.skipped.is_empty() && seat.batches_in_sight(conn) > 0 {
            takes.by_ticket = plan.takes;
        }
        Ok((takes, availability))
    }

    fn take_untried(&mut self, plan: &Plan) -> Takes {
        let skipped = self.untried.drain(..plan.takes.min(self.untried.len())).collect();
        Takes { by_ticket: 0, skipped }
    }

    /// How many batches of the last sweep are worth a try.
    pub fn found(&self, now: Instant) -> usize {
        if now < self.untried_until { self.untried.len() } else { 0 }
    }

    /// Whether some of those batches have lain there for as long as a waiter's turn lasts. A newer
    /// batch probably belongs to a waiter that has drawn its ticket and is about to claim it.
    pub fn has_found_unclaimed(&self, now: Instant) -> bool {
        self.found(now) > 0 && self.untried_until - now <= TICKET_KEPT_FOR - 2 * BACKOFF_MAX
    }

    /// Hears that a transaction got none of the batches that it tried for. Says whether the last
    /// sweep found further batches, which are worth a look before the client backs off.
    pub fn failed(&mut self, was_by_ticket: bool) -> bool {
        // Others have been here since our last look at the counters, or since our sweep.
        (self.were_tickets_stale, self.is_untried_stale) = (was_by_ticket, true);
        !self.untried.is_empty()
    }
}
