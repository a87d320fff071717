//! A client whose session or lease has ended, and whose server is back.

use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

use keelring::parts::{check_renewed, spend_lease_ids};
use keelring::{Busy, Error};
use keelring_harness::fixture::{Fixture, TIMEOUT, drain, eventually, short_leased};
use keelring_protocol::base::timing::SILENT_AFTER;
use keelring_protocol::layout::Geometry;
use keelring_verbs::KEEP_ALIVE;

#[test]
fn a_close_waits_for_a_node_that_is_back() {
    let mut fixture = Fixture::new(1, Geometry::new(4096));
    // A machine that stalls can keep the node away for too long. The bug failed every close.
    let closes = (0..5).any(|_| {
        let client = fixture.client();
        let _held = eventually(|| client.grab().ok());
        fixture.stop(0);
        scope(|scope| {
            let closing = scope.spawn(|| client.close());
            sleep(Duration::from_millis(500));
            fixture.restart(0);
            closing.join().unwrap().is_ok()
        })
    });
    assert!(closes);
}

#[test]
fn refused_channels_fail_no_transfer_sooner_than_silence_would() {
    let fixture = Fixture::new(1, Geometry::new(4096));
    let (relay, client) = fixture.relayed_client(None);
    let mut page = client.grab_within(TIMEOUT).unwrap();
    eventually(|| page.write(0, b"first").ok());
    // This is all that a worker sees of a reset until its session has heard of that too.
    relay.refuse(relay.connections()..usize::MAX);
    relay.reset(relay.connections() - 1);
    let began = Instant::now();
    eventually(|| page.write(0, b"second").err());
    assert!(began.elapsed() >= SILENT_AFTER);
}

#[test]
fn the_last_lease_on_one_server_costs_no_page_on_another() {
    let fixture = Fixture::new(2, Geometry::new(4096));
    let client = fixture.client();
    let mut pages = drain(&client);
    pages.sort_by_key(|page| page.server());
    let (mut kept, lost) = (pages.pop().unwrap(), pages.swap_remove(0));
    eventually(|| kept.write(0, b"precious").ok());
    drop(pages);
    spend_lease_ids(lost.lease(), 4094);
    fixture.format(0, true).unwrap();

    let problem = || client.stats().servers[0].problem.as_ref().map(ToString::to_string);
    eventually(|| problem().filter(|it| it.contains("4,095 leases")));
    let mut bytes = [0; 8];
    assert!(matches!(lost.read(0, &mut bytes), Err(Error::LeaseLost { .. })));
    eventually(|| kept.read(0, &mut bytes).ok());
    assert_eq!((&bytes, eventually(|| client.grab().ok()).server()), (b"precious", 1));
}

#[test]
fn no_check_passes_a_lease_that_may_have_run_out() {
    let mut fixture = Fixture::new(1, short_leased(4096));
    let client = fixture.client();
    let page = client.grab_within(TIMEOUT).unwrap();
    eventually(|| check_renewed(page.lease()).ok());
    fixture.stop(0);
    sleep(KEEP_ALIVE);
    assert!(matches!(check_renewed(page.lease()), Err(Error::Busy(Busy::Unreachable(_)))));
    fixture.restart(0);
    eventually(|| check_renewed(page.lease()).ok());
}
