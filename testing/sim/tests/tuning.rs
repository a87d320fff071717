//! Each number in the protocol's `tuning.rs` has a test, and most of those are small versions of the
//! model. The test fails without that number, which `scripts/mutants --tuning` shows.
//!
//! The figures are the same on every run. Each limit lies well between the figure with the number and
//! the figure without it. `cargo test --test tuning -- --nocapture` prints them.

use std::sync::LazyLock;
use std::time::Duration;

use keelring_sim::{Figures, Model, Traffic};

/// 640 clients on one server, which runs dry and stays oversubscribed.
static DRY: LazyLock<Figures> = LazyLock::new(|| measure(crowd_at_a_dry_ring()));

/// The same where a packet may be held up for 2 ms, so that takers often catch up with givers.
static DRY_AND_UNEVEN: LazyLock<Figures> =
    LazyLock::new(|| measure(Model { jitter: Duration::from_millis(2), ..crowd_at_a_dry_ring() }));

/// The same with round trips of 3 ms, so that many batches are being given at any moment. Single seeds
/// differ by as much as the numbers gain, so this is the mean of sixteen.
static DRY_AND_FAR_MEGABYTES: LazyLock<f64> = LazyLock::new(|| {
    let (round_trip, length) = (Duration::from_millis(3), Duration::from_secs(3));
    let far = |seed| measure(Model { seed, round_trip, length, ..crowd_at_a_dry_ring() });
    (1..=16).map(|seed| far(seed).bytes_per_s / 1e6).sum::<f64>() / 16.0
});

fn case(name: &str) -> Model {
    Model::case(name).unwrap()
}

/// A standard case with 80 clients.
fn small(name: &str) -> Model {
    case(name).shrunk(8).scaled(8)
}

/// A case with its whole fleet, for a short time.
fn brief(model: Model) -> Model {
    let second = Duration::from_secs(1);
    Model { warm_up: second, length: second, ..model }.scaled(64)
}

fn crowd_at_a_dry_ring() -> Model {
    let (dry, seconds) = (case("dry"), Duration::from_secs);
    let pages_per_s = dry.pages_per_s / dry.servers as f64;
    let (traffic, warm_up, length) = (Traffic::Handover, seconds(1), seconds(5));
    Model { servers: 1, pages_per_s, traffic, warm_up, length, ..dry }.scaled(32)
}

fn measure(model: Model) -> Figures {
    model.measure().unwrap()
}

/// `scripts/mutants` looks for these words.
#[track_caller]
fn expect(what: &str, figure: f64, limit: f64) {
    println!("{what}: {figure:.3}, and the limit is {limit}");
    assert!(
        figure <= limit,
        "a figure is too high: {what} is {figure:.3}, and the limit is {limit}"
    );
}

#[test]
fn the_model_gives_the_same_figures_every_time() {
    let model = case("step").shrunk(64).scaled(16);
    assert_eq!(measure(model), measure(model));
    assert_ne!(measure(model), measure(Model { seed: 2, ..model }));
}

#[test]
fn an_idle_fleet_reserves_little_of_the_pool() {
    expect("the percentage reserved", 100.0 * measure(small("idle")).reserve_share_max, 2.5);
}

#[test]
fn an_idle_fleet_leaves_a_nearly_full_pool_alone() {
    let found = measure(Model { held_share: 0.99, ..small("idle") });
    expect("the pages trimmed a second", found.trimmed_per_s, 10_000.0);
}

#[test]
fn the_first_client_of_a_large_pool_reserves_little() {
    let found = measure(Model { clients: 1, held_share: 0.0, ..case("idle") }.scaled(64));
    expect("the percentage reserved", 100.0 * found.reserve_share_max, 0.1);
}

#[test]
fn reserves_stay_within_four_percent_at_four_times_the_peak() {
    let steady = case("steady").shrunk(16).scaled(16);
    let found = measure(Model { pages_per_s: 4.0 * steady.pages_per_s, ..steady });
    expect("the percentage reserved", 100.0 * found.reserve_share_max, 4.0);
}

#[test]
fn a_large_fleet_in_a_nearly_full_pool_makes_few_round_trips() {
    let found = measure(brief(case("scarce")));
    expect("the round trips a second", found.round_trips_per_s, 25_000.0);
    expect("the percentage missed", 100.0 * found.miss_share, 0.02);
}

#[test]
fn workers_seldom_wake_a_client_whose_load_is_steady() {
    let found = measure(case("scarce").shrunk(16).scaled(4));
    expect("the wake-ups a second", found.wake_ups_per_s, 350.0);
}

#[test]
fn a_large_fleet_with_pages_to_spare_returns_them_to_the_rings() {
    let found = measure(brief(case("hot")));
    expect("the percentage reused", 100.0 * found.reused_per_s / found.pages_per_s, 5.0);
}

#[test]
fn a_slow_server_is_asked_for_the_pages_that_collect_there() {
    expect("the percentage refused", 100.0 * measure(small("slow")).refused_share, 0.3);
}

/// Two round trips for each server in each period are 18 a second. Ledger space and early refills add a few.
#[test]
fn a_busy_client_visits_each_server_about_once_in_a_period() {
    let model = small("steady");
    let trips = measure(model).round_trips_per_s / model.clients as f64;
    expect("a client's round trips a second", trips, 27.0);
}

#[test]
fn a_steady_load_trims_hardly_a_page() {
    let found = measure(case("steady").shrunk(16).scaled(16));
    expect("the percentage trimmed", 100.0 * found.trimmed_per_s / found.pages_per_s, 5.0);
}

#[test]
fn bursts_from_idle_find_pages_at_hand() {
    let far = Model { round_trip: Duration::from_millis(2), ..case("bursts") };
    expect("the percentage missed", 100.0 * measure(far.shrunk(16).scaled(16)).miss_share, 0.1);
}

#[test]
fn large_grabs_are_served_from_the_ring() {
    let found = measure(case("large").shrunk(16).scaled(16));
    expect("the percentage reused", 100.0 * found.reused_per_s / found.pages_per_s, 10.0);
    expect("the percentage missed", 100.0 * found.miss_share, 0.1);
}

#[test]
fn a_lossy_server_gets_no_grab_refused_and_the_rings_carry_most_returns() {
    let found = measure(case("lossy").shrunk(16).scaled(16));
    expect("the percentage reused", 100.0 * found.reused_per_s / found.pages_per_s, 32.0);
    expect("the percentage refused", 100.0 * found.refused_share, 0.005);
}

#[test]
fn a_taker_that_loses_a_race_draws_again() {
    let found =
        measure(Model { jitter: Duration::from_millis(2), ..crowd_at_a_dry_ring() }.shrunk(16));
    expect("the percentage of slow refusals", 100.0 * found.slow_refusal_share, 1.2);
}

#[test]
fn a_silent_server_gets_no_grab_refused() {
    expect("the percentage refused", 100.0 * measure(small("silent")).refused_share, 0.005);
}

#[test]
fn hot_clients_do_not_catch_up_with_unfinished_slots() {
    let found = measure(Model { held_share: 0.95, ..case("hot") }.shrunk(4).scaled(16));
    expect("the percentage refused", 100.0 * found.refused_share, 0.005);
}

#[test]
fn a_taker_that_was_too_early_comes_back_with_its_ticket() {
    expect("the sweeps a second that find a batch", DRY_AND_UNEVEN.skip_finds_per_s, 240.0);
}

#[test]
fn pages_at_a_dry_ring_go_to_workers_and_not_from_reserve_to_reserve() {
    expect("the percentage trimmed", 100.0 * DRY.trimmed_per_s / DRY.pages_per_s, 20.0);
}

#[test]
fn a_crowd_visits_a_dry_ring_in_turn() {
    expect("the round trips a second", DRY.round_trips_per_s, 40_000.0);
}

#[test]
fn few_of_a_crowd_sweep_a_dry_ring() {
    expect("the megabytes a second", DRY.bytes_per_s / 1e6, 27.0);
}

#[test]
fn batches_that_are_still_being_given_do_not_hide_a_dry_ring() {
    expect("the megabytes a second", *DRY_AND_FAR_MEGABYTES, 15.65);
}

#[test]
fn heads_do_not_run_past_the_tails_of_a_dry_ring() {
    expect("the megabytes a second", *DRY_AND_FAR_MEGABYTES, 16.5);
}

#[test]
fn takers_wait_for_the_giver_just_ahead_of_them() {
    // A packet may be held up for 2 ms, so takers often catch up with givers. Single seeds give 12 to 15.4.
    let uneven = |seed| Model { seed, jitter: Duration::from_millis(2), ..crowd_at_a_dry_ring() };
    let mean = (1..=4).map(|seed| measure(uneven(seed)).bytes_per_s).sum::<f64>() / 4.0;
    expect("the megabytes a second, most of them sweeps", mean / 1e6, 14.3);
}

#[test]
fn an_empty_pool_is_not_proved_empty_again_and_again() {
    let found = measure(Model {
        held_share: 0.99,
        length: Duration::from_secs(2),
        warm_up: Duration::from_secs(1),
        ..small("dry")
    });
    expect("the megabytes a second", found.bytes_per_s / 1e6, 16.0);
}
