//! A small workloads/strict.toml: many faults, yet for most of the run no page has an excuse.

use keelring_check::Violation::{Corrupt, FalseEmpty, LateReclaim, LateReturn};
use keelring_check::terms::RECLAIM;

use crate::fixture::{check, struck};

#[test]
fn every_reclaim_is_timed_and_half_of_the_run_has_no_excuse() {
    let workload = "
        seconds = 26
        pool = { servers = 2, pages_per_server = 65_536 }
        clients = { count = 12, threads = 2 }
        load = { pages_per_s = 10_000, run = 16, confirmed_share = 0.02 }
        data = { token_share = 0.005 }
        probe = [{ at_s = 3, for_s = 19 }]
        fault = [
            { at_s = 1, kind = 'kill', for_s = 1, count = 4 },
            { at_s = 2, kind = 'cut', for_s = 1, times = 3, every_s = 3 },
            { at_s = 4, kind = 'pause', for_s = 1.5, count = 3 },
            { at_s = 12, kind = 'limit', for_s = 1, times = 3, every_s = 4 },
            { at_s = 14, kind = 'pause', for_s = 0.2, count = 3 },
            { at_s = 18, kind = 'cut', target = 'server', for_s = 0.2 },
        ]";
    let report = check("few-excuses", workload, &[Corrupt, LateReclaim, LateReturn, FalseEmpty]);
    let verdict = &report.verdict;
    assert_eq!((struck(&report, "client_kill"), verdict.reclaims_measured), (4, 4));
    assert!(verdict.reclaim_s_max <= Some(RECLAIM), "a victim's pages were seen late");
    // A busy machine adds excuses of its own, on all servers at once.
    let injected = verdict.excused.time_share_any_server - verdict.excused.stall_time_share;
    assert!(injected <= 0.5, "the faults excuse {injected} of the run");
}
