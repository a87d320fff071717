//! A client that runs keeps its pages, and only one that has ended or stays silent loses them.

use keelring_check::Violation::{Corrupt, Guessed, LateReclaim};
use keelring_check::terms::RECLAIM;
use keelring_lab::Workload;

use crate::fixture::{check_faults, check_workload, struck};

#[test]
fn clients_that_the_wardens_hear_keep_the_shortest_lease_behind_any_link() {
    let faults = "
        { kind = 'cut', at_s = 1, for_s = 10, count = 2, pleads = true },
        { kind = 'cut', at_s = 1, for_s = 10, count = 2, pleads = true, one_way = true },
        { kind = 'slow', at_s = 1, for_s = 10, round_trip_ms = 9000, count = 2 },
        { kind = 'kill', target = 'warden', at_s = 3, for_s = 1 }";
    let report = check_faults("pleas", 12, faults, &[Corrupt, Guessed]);
    let kinds = ["client_cut", "client_cut_one_way", "client_slow"];
    assert_eq!(kinds.map(|kind| struck(&report, kind)), [2; 3]);
    assert_eq!(report.verdict.excused.evictions, 0);
}

/// Only the client that is frozen for longer than the lease loses it, on both servers.
#[test]
fn the_default_lease_outlasts_twenty_seconds_and_delays_no_killed_clients_pages() {
    let workload = "
        name = 'default-lease'
        seconds = 40
        pool = { servers = 2, pages_per_server = 65_536, held_share = 0.4, wardens = 3 }
        clients = { count = 8, threads = 2 }
        load = { pages_per_s = 5_000, run = 16 }
        data = { token_share = 0.005 }
        probe = [{ at_s = 3, for_s = 37 }]
        fault = [
            { kind = 'kill', at_s = 1, count = 2 },
            { kind = 'pause', at_s = 1, for_s = 38 },
            { kind = 'pause', at_s = 11, for_s = 20 },
            { kind = 'cut', at_s = 11, for_s = 20 },
        ]";
    let report = check_workload(&Workload::parse(workload).unwrap(), &[Corrupt, LateReclaim]);
    let verdict = &report.verdict;
    assert_eq!((verdict.reclaims_measured, verdict.excused.evictions), (2, 2));
    assert!(verdict.reclaim_s_max <= Some(RECLAIM), "a killed client's pages were seen late");
}
