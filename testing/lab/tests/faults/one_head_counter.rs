//! Many clients draw from one head counter, on a NIC that can do only so many atomics.

use keelring_lab::Report;

use crate::fixture::check;

/// The cap on atomics is so low that two busy cores can reach it.
const ATOMICS_PER_S: f64 = 4_000.0;
const PAGES_PER_S: f64 = 4_000.0;

fn run_fleet(name: &str, is_plain: bool) -> Report {
    let ring = if is_plain {
        "pages_per_server = 2_000"
    } else {
        "pages_per_server = 100_000, batch = 256"
    };
    let workload = format!(
        "seconds = 6
        pool = {{ servers = 1, lanes = 1, plain = {is_plain}, atomics_per_s = {ATOMICS_PER_S}, held_share = 0.5, {ring} }}
        clients = {{ count = 32, threads = 2, plain = {is_plain}, deadline_ms = 250 }}
        load = {{ pages_per_s = {PAGES_PER_S}, run = 4, sizes = {{ 1 = 1 }} }}"
    );
    check(name, &workload, &[])
}

fn share_of_cap(report: &Report) -> f64 {
    report.atomics_per_page * report.grabs_per_s / ATOMICS_PER_S
}

#[test]
fn a_page_a_slot_is_held_to_the_cap_and_breaks_no_promise() {
    let report = run_fleet("one-head-plain", true);
    assert!((0.7..1.1).contains(&share_of_cap(&report)), "the cap was not what held it back");
    assert!(report.grabs_per_s < PAGES_PER_S / 2.0);
    assert!(report.series.iter().all(|second| second.grabs > 0), "{:?}", report.series);
}

#[test]
fn batches_serve_the_same_load_well_under_the_cap() {
    let report = run_fleet("one-head-batched", false);
    assert!(report.grabs_per_s > 0.9 * PAGES_PER_S);
    assert!(share_of_cap(&report) < 0.7);
}
