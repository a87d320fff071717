//! An operator changes a loaded pool. Each command is killed once and run again, while clients and
//! nodes fail around it.

use keelring_check::Violation::Corrupt;
use keelring_check::{ClientId, Event, FaultKind, History, Owners, Seen, Span, terms};

use crate::fixture::{check, check_faults, struck};

#[test]
fn limits_and_a_new_key_cost_no_page() {
    let faults = "
        { kind = 'limit', at_s = 0.5, for_s = 1.5, count = 2, times = 2, every_s = 3 },
        { kind = 'new_key', target = 'server', at_s = 1, for_s = 1 },
        { kind = 'pause', at_s = 1.5, for_s = 1.5 },
        { kind = 'kill', target = 'server', at_s = 1.5, for_s = 0.5, times = 2, every_s = 6 }";
    let report = check_faults("limits-and-key", 10, faults, &[Corrupt]);
    assert_eq!((struck(&report, "client_limit"), struck(&report, "server_new_key")), (4, 1));
}

/// The victims go on grabbing and writing, while a probe takes every page that becomes free.
#[test]
fn an_evicted_clients_pages_wait_out_a_lease_and_then_all_come_back() {
    let workload = "
        seconds = 11
        pool = { servers = 2, pages_per_server = 65_536, held_share = 0.4, wardens = 3 }
        clients = { count = 8, threads = 2 }
        load = { pages_per_s = 5_000, run = 16 }
        data = { token_share = 0.05 }
        fault = [
            { kind = 'evict', at_s = 1, for_s = 7, count = 3 },
            { kind = 'kill', target = 'warden', at_s = 4, for_s = 0.5 }]
        probe = [{ at_s = 2, for_s = 9 }]";
    let report = check("evictions", workload, &[Corrupt]);
    assert_eq!(struck(&report, "client_evict"), 3);
    assert_eq!(report.verdict.excused.evictions, 3 * 2, "each victim is told of both its leases");

    // A victim lets go of its pages when it is told, so they are nobody's until the probe gets them.
    let History { events, faults, .. } = &report.history;
    let orders = faults.iter().filter(|fault| matches!(fault.kind, FaultKind::Evict(_)));
    let ordered = orders.map(|fault| fault.possible).max_by(|a, b| a.to.total_cmp(&b.to)).unwrap();
    let absences = events.iter().filter(|event| event.seen.is_absence());
    // A command that was killed while it had claimed the settings holds the next one up for a lease.
    let back = absences.filter(|event| event.span.from < ordered.to + terms::LEASE / 2.0);
    let last_back = back.map(|event| event.span.to).fold(0.0, f64::max);
    let allowed = ordered.from + terms::LEASE..ordered.to + terms::LEASE + terms::RECLAIM;
    assert!(allowed.contains(&last_back), "the last page came back at {last_back} s");

    for fault in faults {
        if let FaultKind::Evict(client) = fault.kind {
            (0..2).for_each(|server| assert_waited(events, client, server, fault.possible));
        }
    }
}

/// Every page that a client still had on a server at its eviction came back after a lease, and in
/// time.
fn assert_waited(events: &[Event], client: ClientId, server: u32, ordered: Span) {
    let due = Span::new(ordered.from + terms::LEASE, ordered.to + terms::LEASE + terms::RECLAIM);
    let mut has_waited = false;
    for event in events {
        let Seen::Forfeited { lease, grab_s } = event.seen else { continue };
        if (lease.client, lease.server) == (client, server) {
            let is_due = due.overlaps(Span::new(event.span.to, event.span.to + grab_s));
            let was_taken_away = event.span.from > ordered.to + Owners::TICK_S;
            assert!(is_due || !was_taken_away, "{event:?} is not within {due:?}");
            has_waited |= is_due;
        }
    }
    assert!(has_waited, "no page of client {client} on server {server} came back within {due:?}");
}

/// Few pages are held, and none for long, so that a drain comes to its end.
#[test]
fn servers_leave_and_come_back_and_no_lease_is_lost() {
    let workload = "
        seconds = 12
        pool = { servers = 3, pages_per_server = 16_384, held_share = 0.02 }
        clients = { count = 6, threads = 2 }
        load = { pages_per_s = 20_000, run = 16, long_lived_share = 0, spread = 0, drift = 0 }
        data = { token_share = 0.02 }
        fault = [
            { kind = 'replace', target = 'server', server = 1, at_s = 0.5, for_s = 1 },
            { kind = 'pause', at_s = 1, for_s = 1.5 },
            { kind = 'drain', target = 'server', server = 0, at_s = 7, for_s = 2 },
            { kind = 'kill', target = 'server', server = 0, at_s = 8, for_s = 0.3 }]";
    let report = check("servers-come-and-go", workload, &[Corrupt]);
    assert_eq!((struck(&report, "server_replace"), struck(&report, "server_drain")), (1, 1));
    assert_eq!(report.verdict.excused.evictions, 0);
}
