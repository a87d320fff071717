//! Clients, the warden and a node run out of files or memory for longer than a lease.

use std::time::Duration;

use keelring_check::Violation::Corrupt;
use keelring_protocol::layout::SeatState;

use crate::commands::{cluster, eventually};
use crate::fixture::*;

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

#[test]
fn a_first_write_at_the_file_limit_costs_no_lease() {
    // No page is written before the load, so each client's first transfer needs a new connection.
    let workload = "
        seconds = 9
        warm_up_s = 0
        pool = { servers = 2, pages_per_server = 65_536, held_share = 0.4 }
        clients = { count = 8, threads = 2 }
        load = { pages_per_s = 5_000, run = 16, sizes = { 1 = 9, 4 = 1 } }
        data = { token_share = 0, bulk_share = 0.1, bulk_pages = 1 }
        fault = [{ kind = 'no_files', at_s = 0, for_s = 7, count = 6 }]";
    assert_eq!(struck(&check("first-write", workload, &[Corrupt]), "client_no_files"), 6);
}

#[test]
fn a_client_resumes_though_another_thread_takes_every_free_descriptor() {
    let mut cluster = cluster(&spec(1));
    let (mut holder, held) = ScriptedClient::holding(&cluster, BATCH);
    let state = RemoteState::of(&cluster);
    let generation = || {
        let mut words = state.lease_words().into_iter();
        words.find(|word| word.state == SeatState::Live).map(|word| word.generation)
    };
    holder.ask(Order::HoardFiles(true)).unwrap();
    for _ in 0..3 {
        let before = eventually(generation);
        cluster.kill(0);
        std::thread::sleep(Duration::from_millis(300));
        cluster.restart(0).unwrap();
        eventually(|| generation().filter(|&now| now != before));
    }
    holder.ask(Order::HoardFiles(false)).unwrap();
    assert_eq!(eventually(|| holder.ask(Order::Verify).ok()), held);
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
