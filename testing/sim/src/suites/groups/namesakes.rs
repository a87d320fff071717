//! Which close reports a namesake.

use std::ops::Range;
use std::rc::Rc;

use keelring_protocol::base::timing::LEASE;
use keelring_protocol::client::parcels::{Failure, ParcelError};

use super::identity::{KEEP, start_two, wipe, wipe_two_unmarked};
use super::{HOUR, start_wardens};
use crate::Outcome;
use crate::base::scenario::Scenario;
use crate::world::World;
use crate::world::injection::Kind;

/// The seeds of these scripts.
pub(super) const SEEDS: Range<u64> =
    super::far_members::FURTHER.end..super::far_members::FURTHER.end + 4;

pub(super) fn run(seed: u64, traced: bool) -> Outcome {
    let mut scenario = Scenario { checked: false, ..Scenario::calm(seed, 64, 2, 1, 16) };
    scenario.geometry.parcel_slots = 24;
    World::run_pool(vec![scenario; 3], traced, async move |pool| match seed % 2 {
        0 => repeat_a_close_beside_a_remnant(pool).await,
        _ => close_long_after_the_end(pool).await,
    })
}

/// The server with an earlier run's remnant is silent for all of the next run, and for its first close.
async fn repeat_a_close_beside_a_remnant(pool: &[Rc<World>]) {
    let (world, (first, second)) = (&pool[0], start_two(pool).await);
    first.seal(&*first.join("job", HOUR).await, 2, 1).await;
    second.suffer(2, Kind::CutBoth, KEEP);
    wipe_two_unmarked(pool).await;
    world.sleep(LEASE).await;
    let member = second.join("job", HOUR).await;
    second.close(&member).await.expect_err("a server is silent");
    world.sleep(KEEP).await;
    let outcome = second.close(&member).await;
    if !matches!(outcome, Err(Failure::Parcel(ParcelError::PartlyLost { .. }))) {
        world.fail("parcel_gone", format!("the name is taken, but a close gives {outcome:?}"));
    }
    second.close(&member).await.expect("every server answers");
}

/// A member sleeps through the end of its group. The next run's group is no earlier one, even if it has lost an entry.
async fn close_long_after_the_end(pool: &[Rc<World>]) {
    let (world, (first, second)) = (&pool[0], start_two(pool).await);
    let old = first.join("job", KEEP).await;
    start_wardens(pool);
    let wakes_at = world.now() + 3 * KEEP;
    first.suffer(0, Kind::Pause, 3 * KEEP);
    world.sleep(2 * KEEP).await;
    let member = second.join("job", HOUR).await;
    let parcels = [second.seal(&member, 1, 1).await];
    wipe(pool, 0).await;
    world.executor.sleep_until(wakes_at).await;
    let mut outcome = first.close(&old).await;
    for _ in 0..10 {
        if let Err(Failure::Refused(_)) = outcome {
            outcome = first.close(&old).await;
        }
    }
    if outcome.is_err() {
        world.fail("parcel_gone", format!("beside a later group, a close gives {outcome:?}"));
    }
    second.expect_loss(&member, &parcels).await;
}
