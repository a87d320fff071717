//! The rules for bursts. The model has infinitely fast processors, so it cannot show their worth.

use std::time::Duration;

use super::{Demand, Planner};
use crate::Instant;
use crate::layout::{Geometry, MOVES_MAX};
use crate::policy::{Policy, RingView, Stock, Work};
use crate::timing::RENEWAL;

const BATCH: usize = 1024;

/// A time in milliseconds after a tick.
fn at(ms: u64) -> Instant {
    Instant(0) + 10 * RENEWAL + Duration::from_millis(ms)
}

/// One of 640 idle clients just after a tick, at a ring of this depth.
fn planner(depth: usize) -> Planner {
    let mut planner = Planner::new(Policy::default(), 0, 0);
    let geometry = Geometry::new(1 << 28);
    planner.observe(0, at(0), RingView { geometry, depth, drawn_ahead: 0, clients: 640, taken: 0 });
    review(&mut planner, 0, 8 * BATCH, 0);
    planner
}

/// The work for a reserve and an outbox of these sizes. The outbox's pages date from the last tick.
fn review(planner: &mut Planner, ms: u64, reserved: usize, outbox: usize) -> Work {
    let (pushed, outbox_since) = (reserved as u64, at(1));
    let source = planner.source(0).unwrap();
    source.stock = Stock { pushed, outbox, outbox_since, is_answering: true, ..Stock::default() };
    source.work = Work::default();
    let demand = Demand { allowance: usize::MAX, ..Demand::default() };
    planner.review(at(ms), demand, |_, _| unreachable!("an idle client reuses nothing"));
    planner.source(0).unwrap().work
}

#[test]
fn a_large_outbox_waits_for_its_turn_unless_it_is_huge_or_the_ring_is_dry() {
    let gives =
        |depth, ms, batches| review(&mut planner(depth), ms, 8 * BATCH, batches * BATCH).gives;
    assert!(!gives(40_000, 10, 16));
    assert!(gives(40_000, 450, 16));
    assert!(gives(40_000, 10, 2 * MOVES_MAX + 1));
    assert!(gives(0, 10, 16));
}

#[test]
fn only_the_second_early_refill_of_a_tick_is_doubled() {
    let mut planner = planner(40_000);
    let [first, second, at_tick] = [10, 20, 450].map(|ms| review(&mut planner, ms, 0, 0).quota);
    assert!(first > 0 && second >= 2 * first - 1, "{first}, and then {second}");
    assert_eq!(at_tick, first);
}
