//! Clients, the warden and a node run out of files or memory for longer than a lease.

use keelring_check::Violation::Corrupt;

use crate::fixture::{check_faults, struck};

#[test]
fn running_out_of_files_costs_no_lease() {
    // The second node's restart makes every client dial again while it is at its limit.
    let faults = "
        { kind = 'no_files', at_s = 0, for_s = 11, count = 6 },
        { kind = 'no_files', target = 'warden', at_s = 0, for_s = 11 },
        { kind = 'no_files', target = 'server', server = 0, at_s = 1, for_s = 7 },
        { kind = 'kill', target = 'server', server = 1, at_s = 3, for_s = 0.5 },
        { kind = 'kill', at_s = 2, for_s = 1 }";
    let report = check_faults("no-files", 12, faults, &[Corrupt]);
    let kinds = ["client_no_files", "warden_no_files", "server_no_files"];
    assert_eq!(kinds.map(|kind| struck(&report, kind)), [6, 1, 1]);
}

/// A process that is refused memory may abort. That is a crash like any other.
#[test]
fn running_out_of_memory_is_at_worst_a_crash() {
    let faults = "
        { kind = 'no_memory', at_s = 0, for_s = 8, count = 4 },
        { kind = 'no_memory', target = 'server', server = 0, at_s = 1, for_s = 7 },
        { kind = 'flood', target = 'server', server = 0, at_s = 2, for_s = 4 },
        { kind = 'kill', at_s = 2, for_s = 1 }";
    let report = check_faults("no-memory", 10, faults, &[Corrupt]);
    assert_eq!(["client_no_memory", "server_no_memory"].map(|kind| struck(&report, kind)), [4, 1]);
}
