//! In an outage, a call on parcels waits until its deadline, and no longer.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

use keelring::{Busy, Client, Error, Options, ParcelRead, Result, StoreOptions};
use keelring_harness::Relay;
use keelring_harness::fixture::{Fixture, eventually};

use crate::bad_link::{self, Trouble};
use crate::small;

const HOUR: Duration = Duration::from_secs(3_600);

#[test]
fn an_empty_put_waits_for_a_restart() {
    let mut fixture = Fixture::with_warden(1, small(100));
    let client = fixture.client();
    let group = client.join_group("job", HOUR).unwrap();
    fixture.stop(0);
    // By now the client's validity window has closed.
    sleep(Duration::from_millis(1_200));
    scope(|scope| {
        let put = scope.spawn(|| group.put(b"key", b""));
        sleep(Duration::from_millis(300));
        fixture.restart(0);
        assert!(put.join().unwrap().unwrap().is_empty());
    });
}

/// Each of these calls has a step that waits two seconds for a silent server, whatever its deadline.
#[test]
fn no_call_outlasts_its_deadline_for_a_silent_server() {
    const DEADLINE: Duration = Duration::from_millis(500);
    let mut fixture = Fixture::with_warden(1, small(100));
    let options = Options::default().with_transfer_deadline(DEADLINE);
    let client = Client::connect(&fixture.pool, options).unwrap();
    let group = eventually(|| client.join_group("job", HOUR).ok());
    let reference = eventually(|| group.put(b"", b"rows").ok());
    // A close ends its group without the server, and the other calls must not meet that end.
    let closing = eventually(|| client.join_group("closing", HOUR).ok());
    eventually(|| closing.put(b"", b"rows").ok());
    // A reference to a server that the client does not know makes it ask the servers that it knows.
    let stranger = {
        let other = Fixture::with_warden(2, small(100));
        let client = other.client();
        let group = client.join_group("job", HOUR).unwrap();
        eventually(|| group.put(b"", b"").ok().filter(|at| at.server() == 1))
    };
    fixture.stop(0);
    sleep(Duration::from_millis(1_200));
    let calls: [(&str, &(dyn Fn() -> Result<()> + Sync)); 6] = [
        ("read", &|| client.read_parcel(&stranger, 0, &mut [])),
        ("put", &|| group.put(b"", b"").map(drop)),
        ("free", &|| client.free_parcels(&[reference])),
        ("list", &|| group.list().map(drop)),
        ("join", &|| client.join_group("other", HOUR).map(drop)),
        ("close", &|| closing.close()),
    ];
    scope(|scope| {
        for (name, call) in calls {
            scope.spawn(move || {
                let (began, outcome) = (Instant::now(), call());
                let took = began.elapsed();
                assert!(took < DEADLINE + Duration::from_millis(900), "the {name} took {took:?}");
                let is_explained = matches!(outcome, Err(Error::Busy(Busy::Unreachable(_))));
                let needs_no_server = name == "join" && outcome.is_ok();
                assert!(is_explained || needs_no_server, "the {name} gave {outcome:?}");
            });
        }
    });
}

#[test]
fn without_a_warden_only_the_calls_that_need_one_fail_and_in_time() {
    const DEADLINE: Duration = Duration::from_secs(1);
    let mut fixture = Fixture::with_warden(1, small(100));
    let options = Options::default().with_transfer_deadline(DEADLINE);
    let client = Client::connect(&fixture.pool, options).unwrap();
    let [group, empty] = ["job", "empty"].map(|it| eventually(|| client.join_group(it, HOUR).ok()));
    let first = eventually(|| group.put(b"", b"rows").ok());
    fixture.warden = None;
    let second = eventually(|| group.put(b"", b"more").ok());
    eventually(|| client.free_parcels(&[first]).ok());
    let calls: [(&str, &dyn Fn() -> Result<()>); 4] = [
        ("first put", &|| empty.put(b"", b"").map(drop)),
        ("list", &|| group.list().map(drop)),
        ("join", &|| client.join_group("other", HOUR).map(drop)),
        ("close", &|| group.close()),
    ];
    for (name, call) in calls {
        let (began, outcome) = (Instant::now(), call());
        let took = began.elapsed();
        assert!(took < DEADLINE + Duration::from_millis(900), "the {name} took {took:?}");
        assert!(matches!(outcome, Err(Error::Busy(Busy::NoWarden))), "the {name} gave {outcome:?}");
    }
    eventually(|| client.read_parcel(&second, 0, &mut [0; 4]).ok());
}

#[test]
fn the_first_list_after_a_put_that_has_timed_out_is_final() {
    static IS_HELD: AtomicBool = AtomicBool::new(false);
    let fixture = Fixture::with_warden(1, small(1_024));
    let options = bad_link::options(Trouble::HeldSeals(&IS_HELD)).with_lease(HOUR);
    let client = Client::connect(&fixture.pool, options).unwrap();
    let group = client.join_group("job", HOUR).unwrap();
    group.put(b"first", b"rows").unwrap();
    // At first the seal's own task still runs. Later only its commit is in doubt.
    for (key, pause) in [(b"soon", 0), (b"late", 300)] {
        let has_key = || group.list().unwrap().iter().any(|it| it.key == key);
        IS_HELD.store(true, Relaxed);
        keelring::with_deadline(Duration::from_millis(210), || group.put(key, b"rows"))
            .unwrap_err();
        sleep(Duration::from_millis(pause));
        let was_listed = scope(|scope| {
            let list = scope.spawn(has_key);
            sleep(Duration::from_millis(500));
            IS_HELD.store(false, Relaxed);
            list.join().unwrap()
        });
        // Seals are served in order.
        group.put(b"next", b"rows").unwrap();
        assert_eq!(was_listed, has_key());
    }
}

/// Reading these pages for their checksums takes 40 round trips. The link recovers after the deadline.
#[test]
fn a_seal_outlasts_its_deadline_while_a_slow_link_delivers_its_pages() {
    let fixture = Fixture::with_warden(1, small(16_384));
    let (relay, mut pool) = (Relay::start(&fixture.pool.servers[0]), fixture.pool.clone());
    pool.servers[0] = relay.address().into();
    relay.delay(Duration::from_millis(150));
    let options = Options::default().with_transfer_deadline(Duration::from_secs(120));
    let client = Client::connect(&pool, options).unwrap();
    let (group, mut pages) = (client.join_group("job", HOUR).unwrap(), Vec::new());
    group.put(b"first", b"rows").unwrap();
    client.grab_exact(10_240, Duration::from_secs(120), &mut pages).unwrap();
    client.write_pages(&mut pages, &vec![7; 40 << 20]).unwrap();
    let seal = || group.seal(b"", &mut pages, 40 << 20);
    let parcel = scope(|scope| {
        scope.spawn(|| {
            sleep(Duration::from_millis(4_500));
            relay.delay(Duration::ZERO);
        });
        keelring::with_deadline(Duration::from_secs(4), seal).unwrap()
    });
    assert_eq!(parcel.len(), 40 << 20);
}

#[test]
fn a_server_that_stalls_over_a_freed_pair_fails_no_other_read_of_the_batch() {
    static IS_HELD: AtomicBool = AtomicBool::new(false);
    let fixture = Fixture::with_warden(2, small(1_024));
    let options = bad_link::options(Trouble::HeldSession(&IS_HELD)).with_lease(HOUR);
    let client = Client::connect(&fixture.pool, options).unwrap();
    let group = client.join_group("job", HOUR).unwrap();
    let twice = StoreOptions::default().with_copies(2);
    let [living, freed] = [(); 2].map(|()| group.put_with(b"", b"rows", twice).unwrap());
    client.free_parcels(&[freed]).unwrap();
    let [mut rows, mut none] = [[0; 4]; 2];
    let reads = [ParcelRead::new(living, 0, &mut rows), ParcelRead::new(freed, 0, &mut none)];
    IS_HELD.store(true, Relaxed);
    let outcomes = keelring::with_deadline(Duration::from_secs(2), || client.read_parcels(reads));
    IS_HELD.store(false, Relaxed);
    assert!(matches!(outcomes[..], [Ok(()), Err(_)]) && rows == *b"rows", "{outcomes:?}");
}
