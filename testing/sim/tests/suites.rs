//! Every suite, and proof that each reaches what it is meant to.

use std::ops::Range;
use std::time::Duration;

use keelring_protocol::Policy;
use keelring_protocol::layout::Geometry;
use keelring_sim::{Model, PARCEL_STEPS, Report, STEPS, Scene, Suite};

/// The rare paths that a storm seldom reaches, and an ordeal must.
const BY_ORDEAL: [&str; 5] =
    ["HeadOvershot", "TailPulledUp", "ShareUsedUp", "RoomMade", "HeadPulledUp"];

/// Those that only a crowd reaches.
const BY_CROWD: [&str; 1] = ["SweepSkipped"];

/// Those that need a stale client.
const BY_LEASES: [&str; 1] = ["OutOfDate"];

/// Those that need work channels. The scenes of errands must reach them.
const BY_ERRANDS: [&str; 2] = ["ErrandAdopted", "ErrandCancelled"];

/// Those that need a parcel table that grows. The scenes of extensions must reach them.
const BY_EXTENSIONS: [&str; 3] = ["ExtensionClosed", "ExtensionClosedOnSealer", "BodyAwaited"];

/// Those that only an operator brings about.
const BY_OPERATOR: [&str; 2] = ["JoinedTooLate", "FormatCalledOff"];

/// Those that need a second server. The suite of removals must reach them.
const BY_REMOVALS: [&str; 1] = ["CaughtUp"];

/// Those that need groups and parcels.
const BY_PARCELS: [&str; 8] = [
    "QuarantinedSeatBorrowed",
    "GroupExpired",
    "EndWaitedForSeal",
    "SealedTooLate",
    "TableFull",
    "SealRolledBack",
    "FreeWaited",
    "FreeUndone",
];

/// `scripts/mutants` looks for these words.
fn run(scene: &Scene, seeds: Range<u64>) -> Report {
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let report = scene.run_all(seeds, threads, true);
    if let Some((seed, how)) = report.failures.first_key_value() {
        let command = format!("keelring-lab sim --suite {} --trace {seed}", scene.name_at(*seed));
        panic!("a promise was broken: {how}\nsee `{command}`");
    }
    report
}

fn named(name: &str) -> Scene {
    Scene::named(name).unwrap_or_else(|| panic!("no scene is called {name}"))
}

fn passes(name: &str) -> Report {
    let scene = named(name);
    let report = run(&scene, scene.seeds.clone());
    for &what in scene.reaches {
        let count = report.faults.get(what).or(report.branches.get(what));
        assert!(count > Some(&0), "no seed of {name} reached {what}");
    }
    report
}

#[test]
fn declared_scenes_break_no_promise() {
    let scenes = Scene::declared();
    for pair in scenes.windows(2) {
        assert_ne!(pair[0].name, pair[1].name, "two scenes have one name");
    }
    for scene in scenes.iter().filter(|it| it.name != THOUSAND) {
        passes(scene.name);
    }
}

/// This scene keeps two cores busy for minutes, so it runs beside the others.
const THOUSAND: &str = "homes/thousand";

#[test]
fn a_pool_of_a_thousand_servers_finds_its_last_page() {
    passes(THOUSAND);
}

/// Runs only `SCENE`, and of that only `SEED` if there is one. A suite includes its scenes.
#[test]
#[ignore = "a tool for scripts/mutants, and for work on one scene"]
fn chosen() {
    let name = std::env::var("SCENE").expect("SCENE must name a suite or a scene");
    if let Ok(seed) = std::env::var("SEED") {
        let (scene, seed) = (named(&name), seed.parse().expect("SEED must be a number"));
        assert!(scene.seeds.contains(&seed), "the tests do not run seed {seed} of {name}");
        run(&scene, seed..seed + 1);
        return;
    }
    let mut scenes = Scene::declared();
    scenes.retain(|scene| scene.name.starts_with(&format!("{name}/")));
    scenes.extend(Scene::named(&name));
    assert!(!scenes.is_empty(), "no scene is called {name}");
    for scene in &scenes {
        run(scene, scene.seeds.clone());
    }
}

#[test]
fn storms_break_no_promise_and_take_every_rare_path() {
    let report = passes("storms");
    for (branch, count) in &report.branches {
        let is_left =
            [&BY_ORDEAL[..], &BY_CROWD, &BY_LEASES, &BY_PARCELS, &BY_ERRANDS, &BY_EXTENSIONS]
                .concat()
                .contains(&&**branch)
                || BY_OPERATOR.contains(&&**branch)
                || BY_REMOVALS.contains(&&**branch);
        assert!(*count > 0 || is_left, "no seed reached {branch}");
    }
    let rare =
        ["adopter_death", "damage_repaired", "overtaking_verb", "overtaking_read", "torn_verb"];
    for fault in rare.into_iter().chain(["verb_after_session", "server_rollback", "clock_drift"]) {
        assert!(report.faults.contains_key(fault), "no seed had {fault}");
    }
}

#[test]
fn crash_points_break_no_promise_in_any_step() {
    let report = passes("crash-points");
    // The script's own faults strike some steps in every run, and the others must be struck too.
    for step in STEPS {
        assert!(report.steps_struck.contains_key(step), "the script never takes the step {step}");
    }
    for branch in ["FinishPostponed", "StragglerFound"] {
        assert!(report.branches[branch] >= report.seeds / 2, "the script misses {branch}");
    }
    assert_eq!(report.faults["crash_point"], report.seeds);
}

#[test]
fn coincidences_that_take_millions_of_seeds_break_no_promise() {
    let report = passes("coincidences");
    assert!(report.faults.contains_key("stray_claim"), "no claim outlived its seat");
    assert!(report.branches["ShareUsedUp"] > 0, "no client used up its share of the quarantine");
    assert!(report.faults.contains_key("put_back_at_empty_ring"), "no grab was raced in time");
    assert!(report.faults["grab_beside_dead_reserve"] > 1_000, "the dead server left no reserve");
}

#[test]
fn corners_that_only_lucky_seeds_reach_break_no_promise() {
    let report = passes("corners");
    assert!(report.faults.contains_key("stray_claim"), "no claim outlived its seat");
    assert!(report.faults.contains_key("merge_after_confirmed_return"), "no return was merged");
}

#[test]
fn distances_from_microseconds_to_200_ms_break_no_promise() {
    passes("distances");
}

#[test]
fn preemptions_inside_grabs_give_no_page_of_a_dead_server() {
    let report = passes("preemptions");
    assert!(report.faults["worker_preempted"] >= report.seeds);
}

#[test]
fn ordeals_use_up_no_seats_slots_or_segments() {
    let report = passes("ordeals");
    assert!(report.faults["crash"] >= 2 * 10_000);
    for branch in BY_ORDEAL {
        assert!(report.branches[branch] > 0, "no ordeal reached {branch}");
    }
}

#[test]
fn operations_that_are_killed_and_repeated_break_no_promise() {
    let report = passes("operations");
    assert!(report.branches[BY_OPERATOR[0]] > 0, "no client joined a server as it was removed");
    for fault in [
        "operator_killed",
        "limit_reached",
        "seat_evicted",
        "undrain",
        "server_removed",
        "server_added",
    ] {
        assert!(report.faults.contains_key(fault), "no seed had {fault}");
    }
}

#[test]
fn operators_that_race_each_other_and_joining_clients_break_no_promise() {
    let report = passes("operators");
    assert!(report.branches[BY_OPERATOR[1]] > 0, "no client joined while a format looked for one");
    let formats = ["format_done", "format_refused", "format_taken_over"];
    for fault in formats.into_iter().chain(["server_listed_early", "eviction_forgotten"]) {
        assert!(report.faults.contains_key(fault), "no seed had {fault}");
    }
}

#[test]
fn reboots_are_mended_by_one_warden_and_nothing_else_is() {
    let report = passes("reboots");
    for fault in
        ["server_revived", "revival_interrupted", "revival_refused", "replaced_region_refused"]
    {
        assert!(report.faults.contains_key(fault), "no seed had {fault}");
    }
}

#[test]
fn histories_are_told_apart_and_commands_mean_one_machine() {
    passes("histories");
}

#[test]
fn restores_are_refused_and_no_other_server_is() {
    passes("restores");
}

#[test]
fn additions_never_give_two_machines_one_number() {
    passes("additions");
}

#[test]
fn removals_by_force_bind_the_nodes_that_come_back() {
    let report = passes("removals");
    assert!(report.branches["CaughtUp"] > 0, "no restarted node caught up");
    for fault in ["server_removed_by_force", "forced_removal_refused", "operator_killed"] {
        assert!(report.faults.contains_key(fault), "no seed had {fault}");
    }
}

#[test]
fn crowds_that_take_turns_break_no_promise() {
    let report = passes("crowds");
    for branch in BY_CROWD {
        assert!(report.branches[branch] > 0, "no crowd reached {branch}");
    }
}

#[test]
fn fleets_of_640_starve_nobody_and_recover_in_time() {
    let report = passes("fleets");
    for what in ["hungry_client_served", "crash"] {
        assert!(report.faults.contains_key(what), "no fleet had {what}");
    }
}

#[test]
fn pools_of_several_servers_break_no_promise_on_any() {
    let report = passes("pools");
    for what in [
        "grab_spanned_servers",
        "served_by_another",
        "server_pause",
        "cut_both",
        "grab_waited_after_race",
    ] {
        assert!(report.faults.contains_key(what), "no pool had {what}");
    }
}

#[test]
fn delays_evict_nobody_that_could_not_renew() {
    let report = passes("delays");
    let slow = ["slow_link", "slow_server", "slow_admission"];
    for fault in slow.into_iter().chain(["retransmission", "server_crash_loop"]) {
        assert!(report.faults.contains_key(fault), "no seed had {fault}");
    }
}

#[test]
fn leases_are_kept_by_the_living_and_taken_from_the_dead() {
    let report = passes("leases");
    for branch in BY_LEASES {
        assert!(report.branches[branch] > 0, "no run reached {branch}");
    }
}

#[test]
fn transfers_of_stalled_workers_touch_no_page_of_another() {
    let report = passes("transfers");
    for fault in ["worker_stall", "revoked_write_arrives"] {
        assert!(report.faults.contains_key(fault), "no seed had {fault}");
    }
}

#[test]
fn links_that_are_slow_full_or_silent_cost_transfers_no_more_than_they_must() {
    assert!(passes("links").faults.contains_key("read_drained"));
}

#[test]
fn hiccups_leave_no_overload_and_raise_no_false_alarm() {
    passes("hiccups");
}

#[test]
fn grabs_starve_nobody_and_wait_for_no_timer() {
    let report = passes("grabs");
    assert!(report.faults["grab_waited_after_race"] >= report.seeds / 3);
}

#[test]
fn turns_come_to_every_waiter_and_reused_pages_go_to_the_ring() {
    assert!(passes("turns").faults.contains_key("idle_page_reused"));
}

#[test]
fn parcels_are_read_exactly_or_refused_under_any_faults() {
    let report = passes("parcels");
    for branch in BY_PARCELS {
        assert!(report.branches[branch] > 0, "no seed reached {branch}");
    }
    for what in ["parcel_read", "parcel_spanned_servers", "server_blank", "mass_crash"] {
        assert!(report.faults.contains_key(what), "no seed had {what}");
    }
}

#[test]
fn stores_wait_for_stored_data_and_move_new_data() {
    let report = passes("stores");
    for what in ["chunk_stored", "chunk_write_failed"] {
        assert!(report.faults[what] >= report.seeds / 4, "few seeds had {what}");
    }
}

#[test]
fn stores_at_the_last_pages_are_refused_in_time() {
    passes("last-pages");
}

#[test]
fn handovers_break_no_promise_in_any_step() {
    let report = passes("handovers");
    for step in PARCEL_STEPS {
        assert!(report.steps_struck.contains_key(step), "the script never takes the step {step}");
    }
    for branch in ["GroupExpired", "SealedTooLate", "FreeWaited"] {
        assert!(report.branches[branch] >= report.seeds / 2, "the script misses {branch}");
    }
    assert_eq!(report.faults["crash_point"], report.seeds);
}

#[test]
fn hazards_of_links_regions_waiters_and_joins_break_no_promise() {
    let report = passes("hazards");
    for fault in ["narrow_link", "stray_region_reached", "join_beside_trouble"] {
        assert!(report.faults.contains_key(fault), "no seed had {fault}");
    }
    assert!(report.steps_struck.contains_key("wait"), "no waiter was struck");
}

#[test]
fn random_plays_lose_no_parcel_and_give_no_wrong_list() {
    passes("groups");
}

#[test]
fn garbage_causes_no_panic_and_no_wrong_page() {
    assert!(passes("garbage").faults["damage_repaired"] > 0);
}

#[test]
fn a_forged_batch_that_names_a_page_twice_causes_no_panic() {
    for seed in [1_100_007_654, 1_100_028_521] {
        assert_eq!(Suite::Garbage.run(seed, false).violation, None);
    }
}

#[test]
fn a_seed_replays_exactly() {
    for seed in 0..20 {
        let traced = Suite::Storms.run(seed, true);
        assert_eq!(traced, Suite::Storms.run(seed, true));
        assert_eq!(traced.counts, Suite::Storms.run(seed, false).counts);
    }
}

#[test]
fn a_cold_grab_takes_at_most_four_round_trips() {
    let geometry = Geometry::new(1 << 20).with_seats(64);
    let policy = Policy::default().with_reserve(Duration::ZERO);
    let model =
        Model { geometry, clients: 10, pages_per_s: 1e5, policy, ..Model::one_rdma_server() };
    let found = model.measure().unwrap();
    assert!(found.cold_grabs > 300, "{found:?}");
    assert!(found.within_four_round_trips > Some(0.99), "{found:?}");
}
