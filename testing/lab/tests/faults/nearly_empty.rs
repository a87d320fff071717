//! More grabbers than pages: no stale id, no wedge, and a truthful Empty.

use std::thread;

use keelring::{Client, Error, Page};
use keelring_check::Violation::{Corrupt, FalseEmpty};
use keelring_lab::Report;
use keelring_lab::workload::PoolSpec;

use crate::commands::{self, TIMEOUT, cluster};
use crate::fixture::{assert_sound, check, ids, patiently};

const PAGES: usize = 5;

/// Runs the churn, which must serve grabs in every second.
fn churn(name: &str, deadline_ms: u32, phases: &str) -> Report {
    let workload = format!(
        "
        seconds = 8
        pool = {{ servers = 1, pages_per_server = 12, lanes = 1, held_share = 0 }}
        clients = {{ count = 16, threads = 4, deadline_ms = {deadline_ms} }}
        data = {{ token_share = 1 }}
        [load]
        pages_per_s = 2_000
        run = 1
        sizes = {{ 1 = 1 }}
        confirmed_share = 0.5
        phases = [{phases}]"
    );
    let report = check(name, &workload, &[Corrupt, FalseEmpty]);
    assert!(report.series.iter().all(|second| second.grabs > 0), "a wedge: {:?}", report.series);
    report
}

/// On an idle machine every grab may be served within 20 ms. The second run has refusals anyway.
#[test]
fn sixty_four_threads_churn_a_dozen_pages() {
    churn("nearly-empty", 20, "");
    assert!(churn("nearly-empty-impatient", 1, "").calls["refused"] > 0, "no grab gave up");
}

/// A missed deadline does not prove a dry ring. Wanting more pages than there are does.
#[test]
fn sixty_four_threads_run_a_dozen_pages_dry_and_recover() {
    let report = churn("nearly-empty-dry", 20, "{ at_s = 3.3, held_share = 10 }, { at_s = 4.1 }");
    assert!(report.calls["empty"] > 0, "the ring never ran dry");
}

/// All grab at once until they have a page or hear Empty.
fn scramble(clients: &[Client]) -> Vec<(&Client, Page)> {
    let grab = |client: &Client| match patiently(|| client.grab()) {
        Ok(page) => Some(page),
        Err(Error::Empty) => None,
        Err(error) => panic!("{error}"),
    };
    thread::scope(|scope| {
        let grabbers: Vec<_> = clients
            .iter()
            .chain(clients)
            .map(|client| (client, scope.spawn(move || grab(client))))
            .collect();
        grabbers
            .into_iter()
            .filter_map(|(client, grabber)| Some((client, grabber.join().unwrap()?)))
            .collect()
    })
}

#[test]
fn every_page_finds_one_grabber_and_the_others_hear_empty() {
    for (batch, lanes) in [(1, 1), (4, 1), (2, 4)] {
        let (batch, lanes) = (Some(batch), Some(lanes));
        let cluster = cluster(&PoolSpec {
            pages_per_server: PAGES as u32,
            batch,
            lanes,
            ..commands::spec(1)
        });
        let clients: Vec<_> = (0..8).map(|_| Client::open(cluster.pool_file()).unwrap()).collect();
        for _ in 0..3 {
            let (winners, pages): (Vec<_>, Vec<_>) = scramble(&clients).into_iter().unzip();
            assert_eq!(ids(&pages).len(), PAGES, "Empty was said while a page was free");
            for (winner, page) in winners.into_iter().zip(pages) {
                winner.return_confirmed([page], TIMEOUT).unwrap();
            }
            // Until now, the earlier finding that the pool is empty may be repeated.
            thread::sleep(std::time::Duration::from_secs(1));
        }
        assert_sound(&cluster);
    }
}
