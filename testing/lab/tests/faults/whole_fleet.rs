//! Every client is killed under load. When their leases are over, one is started.

use keelring_check::{FaultKind, Seen};

use crate::fixture::{RECOVERY, check, last_recovery, struck};

const CLIENTS: u32 = 24;

#[test]
fn one_newcomer_gets_every_page_back() {
    // The newcomer is the client that drains the pool at the end of every run.
    let workload = format!(
        "seconds = 6
        pool = {{ servers = 2, pages_per_server = 262_144 }}
        clients = {{ count = {CLIENTS}, threads = 2 }}
        load = {{ pages_per_s = 50_000, run = 64 }}
        fault = [{{ kind = 'kill', at_s = 1, count = {CLIENTS} }}]"
    );
    let report = check("whole-fleet", &workload, &[]);
    assert_eq!(struck(&report, "client_kill"), u64::from(CLIENTS));
    let faults = &report.history.faults;
    let crashes = faults.iter().filter(|fault| matches!(fault.kind, FaultKind::Crash(_)));
    let killed = crashes.map(|fault| fault.possible.from).fold(f64::MAX, f64::min);
    let mut takers =
        report.history.events.iter().filter(|event| matches!(event.seen, Seen::Took { .. }));
    // The warden is agent 0.
    assert!(takers.all(|event| event.client == CLIENTS + 1), "somebody else got pages");
    for dead in 1..=CLIENTS {
        let took_s = last_recovery(&report, dead).expect("it held pages") - killed;
        assert!(took_s < RECOVERY.as_secs_f64(), "client {dead}'s pages took {took_s} s");
    }
}
