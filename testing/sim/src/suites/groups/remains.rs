//! What is left of a damaged parcel, or of an earlier run's group.

use std::ops::Range;

use super::guards::close_beside_a_namesake;
use super::leftovers::{die_at_each_verb_of_such_a_free, die_in_the_free_of_a_damaged_parcel};
use crate::Outcome;
use crate::base::scenario::Scenario;
use crate::world::World;

/// The seeds of these scripts.
pub(super) const SEEDS: Range<u64> =
    super::far_members::SEEDS.end..super::far_members::SEEDS.end + 10;

/// In these seeds, the freer of a damaged parcel dies before its first verb.
pub(super) const UNMARKED: Range<u64> =
    super::namesakes::SEEDS.end..super::namesakes::SEEDS.end + 2;

pub(super) fn run(seed: u64, traced: bool) -> Outcome {
    let case = seed - SEEDS.start;
    let mut scenario = Scenario { checked: false, ..Scenario::calm(seed, 64, 2, 1, 16) };
    (scenario.geometry.parcel_slots, scenario.drift) = (24, case > 0);
    World::run_pool(vec![scenario; 3], traced, async move |pool| match case {
        0 => close_beside_a_namesake(pool, false).await,
        1 => die_in_the_free_of_a_damaged_parcel(pool).await,
        2..10 => die_at_each_verb_of_such_a_free(pool, case as usize).await,
        _ => die_at_each_verb_of_such_a_free(pool, (seed - UNMARKED.start) as usize).await,
    })
}
