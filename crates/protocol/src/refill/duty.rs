//! When an outbox must be given.

use super::{CacheLevels, Planner};
use crate::Instant;
use crate::layout::MOVES_MAX;
use crate::timing::{TICK, back_off_period};

/// What one server's outbox calls for.
pub(super) struct Duty {
    /// Whether it must be given now,
    pub is_due: bool,
    /// or would be before the next round.
    pub is_due_soon: bool,
    /// When its oldest page, or else one that is returned now, has lingered enough.
    pub due_at: Instant,
    /// The most pages to give at once.
    pub most: usize,
    /// It is due when it has this many pages,
    pub give_at: usize,
    /// or at this time.
    pub review_at: Instant,
}

impl Duty {
    pub fn new(planner: &Planner, server: usize, now: Instant, levels: &CacheLevels) -> Duty {
        let (source, is_low) = (planner.sources.get(server), planner.sources.are_low());
        let (ring, outbox) = (source.ring, levels.outbox);
        let batch = ring.batch();
        let linger = planner.policy.linger;
        let linger = match (is_low, ring.is_low() || source.has_failed_lately(now)) {
            (true, _) => linger.min(planner.sources.haste(ring)),
            (false, true) => linger.min(TICK),
            (false, false) => linger,
        };
        let mut due_at = if outbox > 0 { levels.outbox_since } else { now } + linger;
        if is_low && levels.wanted > 0 {
            // A waiting worker may be waiting for these very pages.
            due_at = due_at.min(source.transacted_at + back_off_period(ring.clients));
        }
        let overdue = levels.flushing || now >= due_at;
        let give_at = (2 * source.share()).max(planner.demand.expected() / 2);
        let give_at = give_at.clamp(2 * batch, MOVES_MAX / 2 * batch);
        let duty = Duty {
            is_due: outbox >= give_at || outbox > 0 && overdue,
            due_at,
            is_due_soon: now + TICK >= due_at,
            most: MOVES_MAX * batch,
            give_at: if linger < TICK && outbox == 0 { 1 } else { give_at },
            review_at: if outbox > 0 { due_at } else { Instant::NEVER },
        };
        // A bulk return is spread over half of its linger, unless the ring would miss it, so that
        // it does not large fleet out other clients' refills.
        if overdue || !(2 * give_at..ring.depth * batch / 32).contains(&outbox) {
            return duty;
        }
        let pause = ((due_at - now) / 2).mul_f64(give_at as f64 / outbox as f64);
        let next_at = source.transacted_at + pause;
        Duty { is_due: now >= next_at, most: give_at, review_at: next_at.max(now), ..duty }
    }
}
