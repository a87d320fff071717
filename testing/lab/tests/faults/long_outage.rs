//! A server is away for 30 s, which is more than seven leases.

use std::time::{Duration, Instant};

use keelring::{Busy, Error};
use keelring_check::Violation::{Corrupt, Guessed};

use crate::commands::governed;
use crate::fixture::*;

const OUTAGE: Duration = Duration::from_secs(30);
const SECOND: Duration = Duration::from_secs(1);

#[test]
fn every_holder_keeps_its_pages_and_their_contents() {
    let mut cluster = governed(&spec(1));
    let mut holders: Vec<_> =
        (0..4).map(|_| ScriptedClient::holding(&cluster, 3 * BATCH)).collect();
    // With the shipped policy it has a reserve, whose pages must be refused as well.
    let grabber = keelring::Client::open(cluster.pool_file()).unwrap();
    let first = gather(&grabber, 1);
    assert!(grabber.stats().reserved > 0);

    cluster.node(0).unwrap().pause();
    let began = Instant::now();
    let (returner, held) = &mut holders[0];
    *held = returner.ask(Order::Drop(BATCH + 1)).unwrap();
    sleep_until(began + SECOND);
    while began.elapsed() < OUTAGE {
        assert!(matches!(grabber.grab(), Err(Error::Busy(Busy::Unreachable(_)))));
        for (holder, _) in &mut holders {
            assert_eq!(holder.ask(Order::Verify), Err(Refusal::Busy));
        }
        std::thread::sleep(SECOND / 2);
    }
    let _priority = Promoted::new();
    cluster.node(0).unwrap().resume();

    let back = Instant::now();
    let held: usize = holders.iter().map(|(_, held)| held.len()).sum();
    let free = gather(&grabber, PAGES - held - first.len());
    assert!(back.elapsed() < SECOND, "the free and returned pages took {:?}", back.elapsed());
    for (holder, held) in &mut holders {
        assert!(ids(&free).is_disjoint(held));
        assert_eq!(holder.insist(Order::Verify).as_ref(), Ok(&*held));
    }
    assert_sound(&cluster);
}

#[test]
fn under_load_the_last_server_keeps_serving() {
    let workload = "
        seconds = 35
        pool = { servers = 4, pages_per_server = 65_536, held_share = 0.2 }
        clients = { count = 8, threads = 2 }
        load = { pages_per_s = 2_000, run = 16, sizes = { 1 = 9, 4 = 1 } }
        data = { token_share = 0.01 }
        fault = [
            { kind = 'pause', target = 'server', server = 0, at_s = 1, for_s = 30 },
            { kind = 'kill', target = 'server', server = 1, at_s = 1, for_s = 30 },
            { kind = 'cut', target = 'server', server = 2, at_s = 1, for_s = 30 },
        ]";
    let report = check("long-outage", workload, &[Corrupt, Guessed]);
    assert_eq!(
        ["server_pause", "server_kill", "server_cut"].map(|kind| struck(&report, kind)),
        [1; 3]
    );
    assert!(report.marks.iter().all(|outage| outage.span.seconds() > 29.9));
    let served: u64 = report.series[3..31].iter().map(|second| second.grabs).sum();
    assert!(served > 28 * 2_000 * 8 / 10, "{:?}", report.series);
}
