//! What a client is told while an operator drains servers, and calls that off.

use std::time::{Duration, Instant};

use keelring::admin::{self, Format};
use keelring::{Client, Error, Options, ParcelError, StoreOptions};
use keelring_harness::fixture::{Fixture, TIMEOUT, drain, eventually};

use crate::small;
use crate::stream::noise;

/// The client may still remember that the only lender was draining. That server is sound, so a
/// refusal must ask for patience, and not for an operator.
#[test]
fn a_server_that_has_just_stopped_draining_is_not_unusable() {
    let fixture = Fixture::with_warden(2, small(1_000));
    let (pool, geometry) = (&fixture.pool, fixture.geometry);
    let client = Client::connect(pool, Options::default()).unwrap();
    for round in 0..4 {
        let (drained, other) = (round % 2, 1 - round % 2);
        let format = Format { geometry, shuffle: None, force: false };
        admin::add_server(pool, &pool.servers[other], &format).unwrap();
        admin::drain_server(pool, drained).unwrap();
        let began = Instant::now();
        while began.elapsed() < Duration::from_millis(1_500) {
            let outcome = client.grab();
            assert!(!matches!(outcome, Err(Error::Unusable { .. })), "{outcome:?}");
            std::thread::sleep(Duration::from_millis(1));
        }
    }
}

#[test]
fn an_idle_holder_is_told_of_each_drain_once() {
    let fixture = Fixture::with_warden(8, small(64));
    let client = fixture.client();
    let pages = drain(&client);
    assert_eq!(client.next_drain(Duration::ZERO).unwrap(), None);
    for server in 0..3 {
        admin::drain_server(&fixture.pool, server).unwrap();
        assert_eq!(client.next_drain(TIMEOUT).unwrap(), Some(server));
        assert_eq!(client.next_drain(Duration::from_millis(100)).unwrap(), None);
        assert!(pages.iter().all(|page| page.is_draining() == (page.server() <= server)));
        assert_eq!(client.stats().servers.iter().filter(|it| it.draining).count(), server + 1);
    }
}

#[test]
fn the_free_space_is_that_of_all_servers_that_lend_and_answer() {
    let mut fixture = Fixture::with_warden(12, small(1_000));
    let (client, mut pages) = (fixture.client(), Vec::new());
    client.grab_exact(3_000, TIMEOUT, &mut pages).unwrap();
    let is_exact = |space: &keelring::Space| space.free + client.stats().reserved == 9_000;
    let space = eventually(|| client.space().ok().filter(is_exact));
    assert_eq!((space.pages, space.silent_servers), (12_000, 0));

    admin::drain_server(&fixture.pool, 0).unwrap();
    fixture.stop(1);
    let space = client.space().unwrap();
    assert_eq!((space.pages, space.silent_servers), (10_000, 1));
}

#[test]
fn a_large_parcel_moves_to_a_plain_ring() {
    let fixture = Fixture::with_warden(2, small(20_000).with_batch(1).with_lanes(1));
    let (client, bytes) = (fixture.client(), noise(20 << 20));
    let group = client.join_group("job", 10 * TIMEOUT).unwrap();
    let parcel =
        group.put_with(b"", &bytes, StoreOptions::default().with_one_server(true)).unwrap();
    admin::drain_server(&fixture.pool, parcel.server()).unwrap();
    eventually(|| admin::remove_server(&fixture.pool, parcel.server()).ok());
    let mut found = vec![0; bytes.len()];
    client.read_parcel(&parcel, 0, &mut found).unwrap();
    assert!(found == bytes);
}

#[test]
fn a_writer_on_one_server_leaves_that_when_it_drains() {
    let bytes = noise((4 << 20) + 100);
    for (copies, before) in [(1, 2 << 20), (2, 2 << 20), (1, bytes.len())] {
        let fixture = Fixture::with_warden(3, small(4096));
        let client = fixture.client();
        let group = client.join_group("job", 10 * TIMEOUT).unwrap();
        let mut writer =
            group.writer_with(StoreOptions::default().with_one_server(true).with_copies(copies));
        writer.append(&bytes[..before]).unwrap();
        let server = eventually(|| client.stats().servers.iter().position(|it| it.held >= 512));
        admin::drain_server(&fixture.pool, server).unwrap();
        assert_eq!(client.next_drain(TIMEOUT).unwrap(), Some(server));
        eventually(|| (client.stats().servers[server].reserved == 0).then_some(()));

        writer.append(&bytes[before..]).unwrap();
        let parcel = client.open_parcel(&writer.seal(b"").unwrap()).unwrap();
        let mut found = vec![0; bytes.len()];
        parcel.read_at(0, &mut found).unwrap();
        assert!(found == bytes && !parcel.servers().contains(server));
        assert_eq!(parcel.servers().iter().count(), usize::from(copies));
    }
}

#[test]
fn a_writer_that_must_move_lost_bytes_reports_the_loss_only_once() {
    let (mut fixture, bytes) = (Fixture::with_warden(3, small(4096)), noise(2 << 20));
    let client = fixture.client();
    let group = client.join_group("job", 10 * TIMEOUT).unwrap();
    let mut writer = group.writer_with(StoreOptions::default().with_one_server(true));
    writer.append(&bytes).unwrap();
    let server = eventually(|| client.stats().servers.iter().position(|it| it.held >= 512));
    admin::drain_server(&fixture.pool, server).unwrap();
    assert_eq!(client.next_drain(TIMEOUT).unwrap(), Some(server));
    fixture.stop(server);
    std::fs::remove_file(fixture.region(server)).unwrap();
    fixture.restart(server);
    fixture.format(server, false).unwrap();
    eventually(|| (client.stats().leases_lost > 0).then_some(()));

    let first = writer.append(&bytes);
    assert!(matches!(first, Err(Error::LeaseLost { server: at, .. }) if at == server), "{first:?}");
    let second = writer.append(&bytes);
    assert!(matches!(second, Err(Error::Parcel(ParcelError::Gone))), "{second:?}");
    assert!(writer.seal(b"").is_err());
}

#[test]
fn a_put_waits_for_the_restart_of_the_only_server_with_room() {
    let mut fixture = Fixture::with_warden(2, small(4096));
    let client = fixture.client();
    let group = client.join_group("job", 10 * TIMEOUT).unwrap();
    let mut pages = drain(&client);
    pages.retain(|page| page.server() == 0);
    client.flush(TIMEOUT).unwrap();
    eventually(|| group.put(b"", &noise(4 << 20)).ok());

    fixture.stop(1);
    eventually(|| (!client.stats().servers[1].reachable).then_some(()));
    let options = StoreOptions::default().with_full_wait(Duration::ZERO);
    std::thread::scope(|scope| {
        let put = scope.spawn(|| group.put_with(b"", &noise(100_000), options));
        std::thread::sleep(Duration::from_millis(500));
        fixture.restart(1);
        put.join().unwrap().unwrap();
    });
}
