//! Every client is killed under load. When their leases are long over, one is started.

use keelring_check::{FaultKind, Seen};

use crate::fixture::{RECOVERY, check, last_recovery, struck};

const CLIENTS: u32 = 24;

#[test]
fn one_newcomer_gets_every_page_back() {
    // The newcomer is the client that drains the pool at the end of every run.
    let workload = format!(
        "seconds = 6
        pool = {{ servers = 2, pages_per_server = 262_144, wardens = 0 }}
        clients = {{ count = {CLIENTS}, threads = 2 }}
        load = {{ pages_per_s = 50_000, run = 64 }}
        fault = [{{ kind = 'kill', at_s = 1, count = {CLIENTS} }}]"
    );
    let report = check("whole-fleet", &workload, &[]);
    assert_eq!(struck(&report, "client_kill"), u64::from(CLIENTS));
    let faults = &report.history.faults;
    let deserted =
        faults.iter().find(|fault| fault.kind == FaultKind::Blind).expect("somebody survived");

    let mut takers =
        report.history.events.iter().filter(|event| matches!(event.seen, Seen::Took { .. }));
    assert!(takers.all(|event| event.client == CLIENTS), "somebody else recovered pages");
    for dead in 0..CLIENTS {
        let took_s = last_recovery(&report, dead).expect("it held pages") - deserted.possible.to;
        assert!(took_s < RECOVERY.as_secs_f64(), "client {dead}'s pages took {took_s} s");
    }
}
