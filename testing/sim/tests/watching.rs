//! Watching costs a client no more in a large fleet than in a small one, whatever happens.

use std::time::Duration;

use keelring_sim::{IdleFleet, WatchingCost};

/// What promise 2 leaves for fencing the dead, when reclaimers die too and there is much to give.
const RECOVERY: Duration = Duration::from_millis(5_700);

fn measure(seats: u32, clients: usize, survivors: usize) -> WatchingCost {
    let fleet = IdleFleet { seats, clients, survivors };
    let cost = fleet.measure().unwrap();
    println!("{fleet:?}: {cost:.1?}");
    assert!(cost.reclaimed_after < RECOVERY, "{fleet:?}: {cost:?}");
    cost
}

/// Both fleets fill the same share of their seats, so a flat cost is the same for both.
#[test]
fn a_fleet_that_is_eight_times_as_large_costs_each_client_the_same() {
    let (small, large) = (measure(512, 320, 160), measure(4_096, 2_560, 1_280));
    // A renewal and a scan of some 26 seats in every 450 ms, each with the lanes' counters.
    assert!(small.bytes_per_s < 1_400.0);
    assert!(large.bytes_per_s < 1.2 * small.bytes_per_s);
    assert!(large.bytes_per_s_after_deaths < 1.5 * small.bytes_per_s_after_deaths);
    // Those that join first count more seats for a while, which adds a logarithm.
    assert!(large.bytes_to_join < 2.0 * small.bytes_to_join);
}

#[test]
fn any_number_of_the_dead_is_reclaimed_in_time() {
    for survivors in [1, 3, 20, 64, 639] {
        measure(4_096, 640, survivors);
    }
}

#[test]
#[ignore = "prints figures for the documents"]
fn figures() {
    for (seats, clients) in [(4_096, 16), (4_096, 640), (4_096, 2_560), (16_384, 10_000)] {
        measure(seats, clients, clients / 2);
    }
}
