//! A memory node dies 10 ms after each start, so that only some clients get through each time.

use keelring_check::Violation::Corrupt;

use crate::fixture::{check, struck};

#[test]
fn no_lease_is_lost_and_a_dead_clients_pages_come_back() {
    let workload = "
        seconds = 18
        pool = { servers = 2, pages_per_server = 131_072, held_share = 0.4 }
        clients = { count = 48, threads = 1 }
        load = { pages_per_s = 5_000, run = 16, sizes = { 1 = 9, 4 = 1 } }
        data = { token_share = 0.005 }
        fault = [
            { kind = 'crash_loop', target = 'server', at_s = 1, for_s = 16, down_s = 0.1, up_s = 0.01 },
            { kind = 'kill', at_s = 3, for_s = 1 },
        ]";
    let report = check("crash-loop", workload, &[Corrupt]);
    assert_eq!(["server_crash_loop", "client_kill"].map(|kind| struck(&report, kind)), [1, 1]);
    assert_eq!(report.verdict.excused.evictions, 0);
}

#[test]
fn clients_that_are_too_far_away_to_get_through_keep_their_leases() {
    let workload = "
        seconds = 22
        pool = { servers = 1, pages_per_server = 262_144, held_share = 0.4 }
        clients = { count = 16, threads = 1 }
        load = { pages_per_s = 5_000, run = 16, sizes = { 1 = 9, 4 = 1 } }
        data = { token_share = 0.001 }
        fault = [
            { kind = 'crash_loop', target = 'server', at_s = 1, for_s = 20, down_s = 0.1, up_s = 0.02 },
            { kind = 'slow', at_s = 0, for_s = 21, round_trip_ms = 40, count = 4 },
            { kind = 'kill', at_s = 3, for_s = 1 },
        ]";
    let report = check("crash-loop-from-afar", workload, &[Corrupt]);
    assert_eq!(["server_crash_loop", "client_slow"].map(|kind| struck(&report, kind)), [1, 4]);
    assert_eq!(report.verdict.excused.evictions, 0);
}

/// The loop outlasts the recovery, so this fails if each restart makes the failure detectors start
/// over.
#[test]
fn a_node_that_never_runs_for_a_whole_lease_does_not_put_recovery_off() {
    let workload = "
        seconds = 26
        pool = { servers = 1, pages_per_server = 65_536, held_share = 0.4 }
        clients = { count = 6, threads = 1 }
        load = { pages_per_s = 1_000, run = 16, sizes = { 1 = 9, 4 = 1 } }
        fault = [
            { kind = 'crash_loop', target = 'server', at_s = 1, for_s = 25, down_s = 0.1, up_s = 2 },
            { kind = 'kill', at_s = 2 },
        ]";
    let report = check("crash-loop-recovery", workload, &[]);
    // The lease expires at 6 s, and the loop ends 20 s after that.
    assert!(report.seats_emptied_s_max.is_some_and(|after_expiry| after_expiry < 19.0));
}
