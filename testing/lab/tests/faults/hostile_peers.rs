//! Peers without the key attack every node for the whole run. That excuses nothing: clients that
//! dial meanwhile must get in, and a dead client's pages must be back on time.

use keelring_check::Violation::{Corrupt, LateReclaim};

use crate::fixture::{check, struck};

#[test]
fn every_promise_holds_under_floods_garbage_and_idle_connections() {
    let workload = "
        seconds = 14
        pool = { servers = 2, pages_per_server = 65_536 }
        clients = { count = 8, threads = 2 }
        load = { pages_per_s = 10_000, run = 16, sizes = { 1 = 9, 4 = 1 } }
        data = { token_share = 0.01 }
        fault = [
            { kind = 'flood', target = 'server', server = 0, at_s = 0, for_s = 14 },
            { kind = 'garbage', target = 'server', count = 2, at_s = 0, for_s = 14, connections = 20 },
            { kind = 'idle_connections', target = 'server', server = 1, at_s = 0, for_s = 14 },
            { kind = 'cut', at_s = 1, for_s = 1.5, count = 4 },
            { kind = 'kill', at_s = 3, for_s = 1 },
        ]
        probe = [{ at_s = 6, for_s = 8 }]";
    let report = check("hostile-peers", workload, &[Corrupt, LateReclaim]);
    let kinds = ["server_flood", "server_garbage", "server_idle_connections"];
    assert_eq!(kinds.map(|kind| struck(&report, kind)), [1, 2, 1]);
    assert_eq!((report.verdict.reclaims_measured, report.verdict.reclaims_unproven), (1, 0));
}
