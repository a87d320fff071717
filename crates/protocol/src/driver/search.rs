//! Finding batches to take: by ticket while the counters show any, and otherwise by a sweep.

use crate::cache::{Availability, Plan};
use crate::lease::Seat;
use crate::ring::{Finding, SlotRef, Sweeper};
use crate::{Branch, Connection, Fault};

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
    pub were_tickets_stale: bool,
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
        let began = conn.now();
        let distrusts_counters = std::mem::take(&mut self.were_tickets_stale) && plan.may_sweep;
        if seat.batches_in_sight(conn) == 0 {
            conn.read_counters().await?;
        }
        let (mut takes, mut availability) = (Takes::default(), Availability::Unknown);
        if distrusts_counters || seat.batches_in_sight(conn) == 0 && plan.may_sweep {
            self.sweeper.corrupt.append(&mut seat.corrupt);
            match seat.keep_during(conn, self.sweeper.sweep(conn)).await? {
                Finding::SkippedBatches(skipped) => takes.skipped = skipped,
                Finding::Unsure => {}
                Finding::Empty => availability = Availability::Empty(began),
                Finding::Corrupt => availability = Availability::Corrupt(began),
            }
        } else if seat.batches_in_sight(conn) == 0 {
            conn.took(Branch::SweepSkipped);
        }
        takes.skipped.truncate(plan.takes);
        if takes.skipped.is_empty() && seat.batches_in_sight(conn) > 0 {
            takes.by_ticket = plan.takes;
        }
        Ok((takes, availability))
    }
}
