//! Half the clients are killed at once, under load.

use keelring_check::Violation::{Corrupt, LateReclaim};

use crate::fixture::{check, struck};

#[test]
fn the_other_half_gets_every_page_back_in_time() {
    let workload = "
        seconds = 12
        pool = { servers = 2, pages_per_server = 262_144 }
        clients = { count = 32, threads = 2 }
        load = { pages_per_s = 50_000, run = 64, confirmed_share = 0.02 }
        data = { token_share = 0.002 }
        fault = [{ kind = 'kill', at_s = 1, count = 16 }]
        probe = [{ at_s = 3, for_s = 9 }]";
    let report = check("half-the-fleet", workload, &[Corrupt, LateReclaim]);
    assert_eq!(struck(&report, "client_kill"), 16);
    assert_eq!(report.verdict.reclaims_measured, 16, "not every victim's pages were seen in time");
    assert_eq!(report.verdict.reclaims_unproven, 0, "some victims' pages were seen late");
}
