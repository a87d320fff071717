//! Servers and links that are slow or flapping. In each scenario a client is killed meanwhile, and
//! the final drain must find its pages.

use keelring_check::Violation::Corrupt;
use keelring_check::terms::RECLAIM;

use crate::fixture::{check, check_faults, struck};

#[test]
fn a_server_that_is_slow_for_everybody_costs_no_lease() {
    let faults = "
        { kind = 'slow', target = 'server', server = 0, at_s = 1, for_s = 5, round_trip_ms = 550 },
        { kind = 'slow', target = 'server', server = 0, at_s = 6, for_s = 1, round_trip_ms = 1200 },
        { kind = 'slow', target = 'server', server = 0, at_s = 7, for_s = 8, round_trip_ms = 550 },
        { kind = 'slow', target = 'server', server = 1, at_s = 3, for_s = 12, round_trip_ms = 2500 },
        { kind = 'kill', at_s = 4, for_s = 1 }";
    let report = check_faults("slow-server", 16, faults, &[Corrupt]);
    assert_eq!(struck(&report, "server_slow"), 4);
    assert_eq!(report.verdict.excused.evictions, 0);
}

/// The wardens do not hear these clients, so they must keep their leases by renewals alone.
#[test]
fn a_slow_link_of_its_own_costs_a_client_no_lease() {
    let faults = "
        { kind = 'slow', at_s = 1, for_s = 12, round_trip_ms = 200, count = 2, pleads = false },
        { kind = 'slow', at_s = 1, for_s = 12, round_trip_ms = 450, count = 2, pleads = false },
        { kind = 'slow', at_s = 1, for_s = 12, round_trip_ms = 450, count = 2, pleads = false, down_s = 1, up_s = 1 },
        { kind = 'kill', at_s = 4, for_s = 1 }";
    let report = check_faults("slow-link", 14, faults, &[Corrupt]);
    assert_eq!(struck(&report, "client_slow"), 16);
    assert_eq!(report.verdict.excused.evictions, 0);
    // The wardens are near, so the slow clients must not hold the recovery up.
    let emptied_s = report.seats_emptied_s_max.expect("the client died with pages");
    assert!(emptied_s < RECLAIM, "its seat was emptied {emptied_s} s after its lease");
}

/// The wardens do not hear these clients, and cannot tell them from dead ones, so they may lose their leases.
#[test]
fn round_trips_of_seconds_break_no_promise_of_safety() {
    let faults = "
        { kind = 'slow', at_s = 1, for_s = 12, round_trip_ms = 900, count = 2, pleads = false },
        { kind = 'slow', at_s = 1, for_s = 12, round_trip_ms = 2800, count = 2, pleads = false },
        { kind = 'slow', at_s = 1, for_s = 12, round_trip_ms = 9000, count = 2, pleads = false, down_s = 3, up_s = 1 },
        { kind = 'kill', at_s = 4, for_s = 1 }";
    let report = check_faults("very-slow-link", 14, faults, &[Corrupt]);
    assert!(report.verdict.excused.evictions > 0, "no link was slow enough to matter");
}

#[test]
fn flapping_servers_and_links_cost_no_lease() {
    let faults = "
        { kind = 'pause', target = 'server', server = 0, at_s = 1, for_s = 12, down_s = 1.4, up_s = 0.1 },
        { kind = 'cut', server = 1, at_s = 1, for_s = 12, down_s = 1.5, up_s = 0.5, count = 2 },
        { kind = 'cut', server = 1, at_s = 1, for_s = 12, down_s = 0.1, up_s = 0.4, one_way = true },
        { kind = 'kill', at_s = 4, for_s = 1 }";
    let report = check_faults("flapping", 14, faults, &[Corrupt]);
    let kinds = ["server_pause", "client_cut", "client_cut_one_way"];
    assert_eq!(kinds.map(|kind| struck(&report, kind)), [8, 12, 24]);
    assert_eq!(report.verdict.excused.evictions, 0);
}

/// The dead client's ledger has hundreds of buckets, and each warden could take the seat from
/// another. The 5 s do not hold this far away, so the limit allows 50 round trips more.
#[test]
fn wardens_that_are_far_away_recover_a_client_in_few_round_trips() {
    let workload = "
        seconds = 24
        pool = { servers = 1, pages_per_server = 400_000, held_share = 0.05, wardens = 3 }
        clients = { count = 1, threads = 1 }
        load = { pages_per_s = 1_000, run = 16 }
        fault = [
            { kind = 'slow', target = 'warden', at_s = 0, for_s = 24, round_trip_ms = 210, count = 3 },
            { kind = 'kill', at_s = 2 },
        ]";
    let report = check("recovery-from-afar", workload, &[]);
    let emptied_s = report.seats_emptied_s_max.expect("the client died with pages");
    assert!(emptied_s < 5.0 + 50.0 * 0.21, "its seat was emptied {emptied_s} s after its lease");
}
