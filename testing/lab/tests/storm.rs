//! workloads/storm.toml: every kind of fault at once.
//!
//! It is a program of its own so that it runs alone. It fills two cores with threads that outrank
//! any other test's.

#[allow(dead_code)]
#[path = "faults/fixture/checked.rs"]
mod checked;

use keelring_check::Violation;
use keelring_lab::Workload;

use checked::{check_workload, struck};

#[test]
fn no_promise_is_broken_and_all_ten_are_checked() {
    let file = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads/storm.toml");
    let report = check_workload(&Workload::load(file.as_ref()).unwrap(), &Violation::ALL);
    assert!(report.clients >= 64 && report.faults.values().sum::<u64>() >= 50);
    let kinds = "client_kill client_kill_aimed client_pause client_pause_aimed client_cut \
        client_cut_one_way warden_kill warden_pause server_kill server_pause server_cut server_cut_one_way";
    for kind in kinds.split(' ') {
        assert!(struck(&report, kind) > 0, "there was no {kind}");
    }
}
