//! Ordinary life that must not fail a job: a node's restart, and a client that is silent for a while.

use std::thread;
use std::time::{Duration, Instant};

use keelring::{Busy, Client, Error, Invalid, Options, PAGE_SIZE, admin};
use keelring_harness::fixture::{Fixture, TIMEOUT, eventually};
use keelring_harness::{Relay, drop_pleas_while};

use crate::small;

fn options() -> Options {
    Options::default().with_deadline(TIMEOUT)
}

/// Keeps a blocking thread and the I/O thread busy, while the node is away for 1.5 s.
fn transfer_through(stop: fn(&mut Fixture, usize), options: Options) -> [keelring::Result<()>; 2] {
    let mut fixture = Fixture::new(1, small(1_024));
    let client = &Client::connect(&fixture.pool, options).unwrap();
    let back_at = &std::sync::OnceLock::new();
    let work = |is_submitted: bool| {
        let (mut pages, mut read) = (vec![client.grab()?], [0; PAGE_SIZE]);
        for byte in (1..=u8::MAX).cycle() {
            let (began, bytes) = (Instant::now(), [byte; PAGE_SIZE]);
            if is_submitted {
                let outcome;
                (outcome, (pages, _)) = client
                    .submit_write(pages, std::iter::once(0..PAGE_SIZE), bytes.to_vec(), TIMEOUT)
                    .wait();
                outcome?;
            } else {
                client.write_pages(&mut pages, &bytes)?;
            }
            client.read_pages(&pages, &mut read)?;
            assert!(read == bytes);
            if back_at.get().is_some_and(|&back_at| began > back_at) {
                break;
            }
        }
        Ok(())
    };
    thread::scope(|scope| {
        let workers = [false, true].map(|is_submitted| scope.spawn(move || work(is_submitted)));
        eventually(|| (client.stats().reads.completed > 100).then_some(()));
        stop(&mut fixture, 0);
        thread::sleep(Duration::from_millis(1_500));
        fixture.restart(0);
        back_at.set(Instant::now()).unwrap();
        workers.map(|worker| worker.join().unwrap())
    })
}

#[test]
fn transfers_wait_out_an_orderly_restart() {
    transfer_through(Fixture::stop_with_goodbye, options()).into_iter().for_each(Result::unwrap);
}

#[test]
fn only_patient_transfers_wait_out_a_crash() {
    for outcome in transfer_through(Fixture::stop, options()) {
        assert!(matches!(outcome, Err(Error::Busy(Busy::Unreachable(_)))), "{outcome:?}");
    }
    let patient = options().with_patient_transfers(true);
    transfer_through(Fixture::stop, patient).into_iter().for_each(Result::unwrap);
}

#[test]
fn a_chosen_lease_keeps_pages_that_the_pools_lease_loses() {
    let fixture = Fixture::with_warden(1, small(1_024));
    let (relay, mut pool) = (Relay::start(&fixture.pool.servers[0]), fixture.pool.clone());
    pool.servers[0] = relay.address().into();
    let [usual, long] = [0, 60].map(|seconds| {
        let options = options().with_lease(Duration::from_secs(seconds));
        let options = options.with_plea_intercept(Some(drop_pleas_while(|| true)));
        let client = Client::connect(&pool, options).unwrap();
        let mut page = client.grab().unwrap();
        page.write(0, b"rows").unwrap();
        (page, client)
    });
    relay.hold(0..usize::MAX);
    thread::sleep(Duration::from_secs(8));
    relay.hold(0..0);
    let mut read = [0; 4];
    eventually(|| matches!(usual.0.read(0, &mut read), Err(Error::LeaseLost { .. })).then_some(()));
    eventually(|| long.0.read(0, &mut read).ok());
    assert_eq!(&read, b"rows");
}

#[test]
fn an_eviction_does_not_wait_for_a_chosen_lease() {
    let fixture = Fixture::with_warden(1, small(1_024));
    let connect = |seconds| {
        Client::connect(&fixture.pool, options().with_lease(Duration::from_secs(seconds)))
    };
    assert!(matches!(connect(3_601), Err(Error::Invalid(Invalid::Lease { .. }))));
    let client = connect(3_600).unwrap();
    let _page = client.grab().unwrap();
    let seats = admin::Observer::connect(&fixture.pool, 0).unwrap().snapshot().unwrap().seats;
    admin::evict(&fixture.pool, seats[0].id).unwrap();
    eventually(|| Some(fixture.audit(0)).filter(|audit| audit.free == audit.pages));
}
