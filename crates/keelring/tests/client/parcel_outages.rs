//! What batches of reads and lists of parcels say when one server is silent or has lost its memory.

use std::time::{Duration, Instant};

use keelring::{
    Busy, Client, Error, Group, Options, PAGE_SIZE, ParcelRead, ParcelRef, StoreOptions, admin,
};
use keelring_harness::Relay;
use keelring_harness::fixture::{Fixture, drain, eventually};

use crate::small;

const HOUR: Duration = Duration::from_secs(3_600);

const DEADLINE: Duration = Duration::from_secs(2);

fn impatient_client(fixture: &Fixture) -> Client {
    Client::connect(&fixture.pool, Options::default().with_transfer_deadline(DEADLINE)).unwrap()
}

fn put_on(group: &Group, server: usize) -> ParcelRef {
    eventually(|| (0..20).flat_map(|_| group.put(b"", b"")).find(|at| at.server() == server))
}

/// A reference to a server that a pool of two does not have.
fn stranger() -> ParcelRef {
    put_on(&Fixture::with_warden(3, small(100)).client().join_group("job", HOUR).unwrap(), 2)
}

#[test]
fn a_batch_has_one_deadline_and_fails_only_the_reads_that_need_a_silent_server() {
    let (mut fixture, stranger) = (Fixture::with_warden(2, small(100)), stranger());
    let client = impatient_client(&fixture);
    let group = eventually(|| client.join_group("job", HOUR).ok());
    let [silent, healthy] = [0, 1].map(|server| put_on(&group, server));
    let opened = eventually(|| client.open_parcel(&silent).ok());
    fixture.stop(0);
    // By now the client's validity window has closed.
    std::thread::sleep(Duration::from_millis(1_200));

    let began = Instant::now();
    let closed = [healthy, silent, stranger].map(|at| ParcelRead::new(at, 0, &mut []));
    let results =
        client.read_parcels(closed.into_iter().chain([ParcelRead::of(&opened, 0, &mut [])]));
    let took = began.elapsed();
    assert!(results[0].is_ok(), "{results:?}");
    assert!(results[1..].iter().all(|it| matches!(it, Err(Error::Busy(Busy::Unreachable(_))))));
    assert!(took < 2 * DEADLINE - Duration::from_millis(100), "it took {took:?}");

    let results = client.open_parcels(&[stranger, healthy]);
    assert!(matches!(results[..], [Err(Error::Busy(_)), Ok(_)]), "{results:?}");
}

/// A server that has been slow is given seconds before it counts as silent, which is beyond this deadline.
#[test]
fn a_server_that_falls_silent_in_a_hasty_batch_fails_only_its_own_reads() {
    let fixture = Fixture::with_warden(2, small(100));
    let writer = fixture.client();
    let group = writer.join_group("job", HOUR).unwrap();
    let references = [0, 1].map(|server| put_on(&group, server));
    let (relay, mut pool) = (Relay::start(&fixture.pool.servers[0]), fixture.pool.clone());
    pool.servers[0] = relay.address().into();
    relay.delay(Duration::from_millis(100));
    let client =
        Client::connect(&pool, Options::default().with_transfer_deadline(DEADLINE / 2)).unwrap();
    let read = || client.read_parcels(references.map(|at| ParcelRead::new(at, 0, &mut [])));
    eventually(|| read().iter().all(Result::is_ok).then_some(()));
    relay.hold(0..usize::MAX);
    let results = read();
    assert!(matches!(results[..], [Err(Error::Busy(_)), Ok(())]), "{results:?}");
}

/// Two of this server's usual round trips are over half of the deadline, as they are after a pause.
#[test]
fn a_server_that_was_slow_and_falls_silent_at_any_step_fails_only_its_own_reads() {
    let fixture = Fixture::with_warden(3, small(1_024));
    let writer = fixture.client();
    let group = writer.join_group("job", HOUR).unwrap();
    let put = |_| group.put_with(b"", b"precious", StoreOptions::default().with_one_server(true));
    let references = [0, 1, 2]
        .map(|server| eventually(|| (0..20).flat_map(put).find(|at| at.server() == server)));
    let (relay, mut pool) = (Relay::start(&fixture.pool.servers[0]), fixture.pool.clone());
    pool.servers[0] = relay.address().into();
    relay.delay(Duration::from_millis(260));
    let client =
        Client::connect(&pool, Options::default().with_transfer_deadline(DEADLINE / 2)).unwrap();
    let read = || {
        let mut buffers = [[0; 8]; 3];
        let reads = references.iter().zip(&mut buffers);
        let results = client.read_parcels(reads.map(|(at, into)| ParcelRead::new(*at, 0, into)));
        Vec::from_iter(results.into_iter().zip(buffers).map(|(end, bytes)| end.map(|()| bytes)))
    };
    // The silence meets the round trip that opens the parcels, and then the one that reads them.
    for silent_after in [0, 130].map(Duration::from_millis) {
        eventually(|| read().iter().all(Result::is_ok).then_some(()));
        let results = std::thread::scope(|scope| {
            let silence = scope.spawn(|| {
                std::thread::sleep(silent_after);
                relay.hold(0..usize::MAX);
            });
            silent_after.is_zero().then(|| silence.join());
            std::iter::repeat_with(read).find(|results| results[0].is_err()).unwrap()
        });
        assert!(
            results[1..].iter().all(|it| matches!(it.as_ref(), Ok(b"precious"))),
            "{results:?}"
        );
        relay.hold(0..0);
    }
}

#[test]
fn an_evicted_client_does_not_wait_to_hear_of_an_unknown_server() {
    let (fixture, stranger) = (Fixture::with_warden(1, small(100)), stranger());
    let client = impatient_client(&fixture);
    eventually(|| client.grab().ok());
    let snapshot = admin::Observer::connect(&fixture.pool, 0).unwrap().snapshot().unwrap();
    admin::evict(&fixture.pool, snapshot.seats[0].id).unwrap();
    let took = eventually(|| {
        let began = Instant::now();
        let results = client.read_parcels([ParcelRead::new(stranger, 0, &mut [])]);
        matches!(results[..], [Err(Error::Evicted)]).then(|| began.elapsed())
    });
    assert!(took < DEADLINE - Duration::from_millis(100), "it took {took:?}");
}

#[test]
fn the_surviving_parcels_lack_those_that_had_any_part_on_a_lost_server() {
    let fixture = Fixture::with_warden(2, small(100));
    let client = fixture.client();
    let group = client.join_group("job", HOUR).unwrap();
    let mut pages = drain(&client);
    let sealed = [[0, 0], [0, 1], [1, 0], [1, 1]].map(|servers| {
        let pages = servers.map(|server| {
            pages.swap_remove(pages.iter().position(|page| page.server() == server).unwrap())
        });
        group.seal(b"", &mut pages.into(), 2 * PAGE_SIZE as u64).unwrap()
    });
    drop(pages);
    fixture.format(1, true).unwrap();
    let listed = eventually(|| group.list_surviving().ok());
    assert_eq!(Vec::from_iter(listed.iter().map(|at| at.reference)), sealed[..1]);
}

#[test]
fn open_pairs_outlive_a_server_after_their_twins_have_moved() {
    let mut fixture = Fixture::with_warden(3, small(2_048));
    let client = fixture.client();
    let (group, twice) =
        (client.join_group("job", HOUR).unwrap(), StoreOptions::default().with_copies(2));
    let put = |_| client.open_parcel(&group.put_with(b"", b"rows", twice).unwrap()).unwrap();
    let open = Vec::from_iter((0..96).map(put));
    admin::drain_server(&fixture.pool, 0).unwrap();
    eventually(|| admin::remove_server(&fixture.pool, 0).ok());
    let read_all = || {
        for parcel in &open {
            let mut bytes = [0; 4];
            parcel.read_at(0, &mut bytes).unwrap();
            assert_eq!(&bytes, b"rows");
        }
    };
    read_all();
    for server in [1, 2] {
        fixture.stop(server);
        read_all();
        fixture.restart(server);
    }
}
