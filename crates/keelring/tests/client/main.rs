//! The library's public calls, against real memory nodes.

mod bad_link;
mod copies;
mod drains;
mod heap;
mod homes;
mod interruptions;
mod limits;
mod overload;
mod parcel_deadlines;
mod parcel_outages;
mod parcels;
mod refusals;
mod small_parcels;
mod stream;
mod stream_copies;
mod teams;
mod transfer_faults;
mod transfers;
mod wide;
mod zeros;

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::Duration;

use bad_link::Trouble;
use keelring::admin::Geometry;
use keelring::{Busy, Client, Error, Options, PAGE_SIZE, Page, Policy, Pool, Unusable};
use keelring_harness::fixture::{Fixture, TIMEOUT, drain, eventually, short_leased};

fn small(pages: u32) -> Geometry {
    short_leased(pages).with_seats(16)
}

fn ids(pages: &[Page]) -> BTreeSet<(usize, u32)> {
    pages.iter().map(|page| (page.server(), page.index())).collect()
}

#[test]
fn a_drain_gets_every_page_once_and_then_a_truthful_empty() {
    for geometry in [small(20_000), Geometry::plain(500).with_seats(4), small(1)] {
        let fixture = Fixture::new(2, geometry);
        let (first, second) = (fixture.client(), fixture.client());
        let mut pages = drain(&first);
        assert_eq!([pages.len(), ids(&pages).len()], [2 * geometry.pages as usize; 2]);
        assert!(matches!(second.grab(), Err(Error::Empty)));

        let last = pages.split_off(pages.len() - 1);
        let expected = ids(&last);
        first.return_confirmed(last, TIMEOUT).unwrap();
        assert_eq!(ids(&[second.grab().unwrap()]), expected);
        drop((first, second));
        fixture.assert_all_free();
    }
}

#[test]
fn pages_keep_what_was_written() {
    let fixture = Fixture::new(3, small(1000));
    let client = fixture.client();
    let mut pages = Vec::new();
    client.grab_exact(700, TIMEOUT, &mut pages).unwrap();
    let written: Vec<u8> = (0..700 * PAGE_SIZE).map(|at| (at % 251) as u8).collect();
    client.write_pages(&mut pages, &written).unwrap();
    let mut read = vec![0; written.len()];
    client.read_pages(&pages, &mut read).unwrap();
    assert!(read == written);

    pages[1].write(PAGE_SIZE - 3, b"end").unwrap();
    let mut tail = [0; 4];
    pages[1].read(PAGE_SIZE - 4, &mut tail).unwrap();
    assert_eq!(tail, [written[2 * PAGE_SIZE - 4], b'e', b'n', b'd']);
    assert!(matches!(pages[1].write(PAGE_SIZE - 2, b"end"), Err(Error::Invalid(_))));
    assert!(matches!(client.read_pages(&pages, &mut tail), Err(Error::Invalid(_))));
}

#[test]
fn an_all_or_nothing_grab_that_fails_keeps_nothing() {
    let fixture = Fixture::new(1, small(3000));
    let (client, mut pages) = (fixture.client(), Vec::new());
    let _held = client.grab_within(TIMEOUT).unwrap();
    let refusal = client.grab_exact(3000, TIMEOUT, &mut pages);
    assert!(matches!(refusal, Err(Error::Busy(Busy::TooFew))), "{refusal:?}");
    assert!(pages.is_empty());
    client.grab_exact(2999, TIMEOUT, &mut pages).unwrap();
    assert_eq!(client.stats().grabbed, 3000);
}

#[test]
fn a_grab_that_is_larger_than_the_pool_is_an_error_whatever_its_deadline() {
    let fixture = Fixture::new(2, small(100));
    let refusal = fixture.client().grab_exact(201, Duration::MAX, &mut Vec::new()).unwrap_err();
    assert!(matches!(refusal, Error::Invalid(keelring::Invalid::LargerThanPool { pool: 200 })));
}

#[test]
fn a_confirmed_return_takes_nothing_back_while_it_still_hands_pages_in() {
    let fixture = Fixture::new(1, small(1 << 16));
    let (client, mut pages) = (fixture.client(), Vec::new());
    client.grab_exact(1 << 16, TIMEOUT, &mut pages).unwrap();
    let began = std::time::Instant::now();
    let slowly = pages.into_iter().enumerate().map(|(at, page)| {
        if at == 60_000 {
            std::thread::sleep(Duration::from_millis(500));
        }
        page
    });
    client.return_confirmed(slowly, TIMEOUT).unwrap();
    let stats = client.stats();
    assert!(stats.reserved == 0 || began.elapsed() >= Duration::from_secs(1), "{stats:?}");
}

#[test]
fn a_caller_that_never_waits_still_gets_pages() {
    let fixture = Fixture::new(2, small(1000));
    let options = Options::default().with_policy(Policy::PLAIN);
    let client = Client::connect(&fixture.pool, options).unwrap();
    eventually(|| client.grab_within(Duration::ZERO).ok());
}

#[test]
fn a_new_thread_waits_for_a_page_and_is_refused_one_without_the_heap() {
    let fixture = Fixture::new(1, small(1));
    let options = Options::default().with_policy(Policy::PLAIN).with_deadline(TIMEOUT);
    let client = Client::connect(&fixture.pool, options).unwrap();
    let grab_twice = || heap::allocations_in(|| (client.grab(), client.grab()));
    let (allocations, grabs) = std::thread::scope(|scope| scope.spawn(grab_twice).join().unwrap());
    assert!(matches!(grabs, (Ok(_), Err(Error::Empty))), "{grabs:?}");
    assert_eq!((allocations, client.stats().cold_grabs), (0, 2));
}

#[test]
fn grabs_and_returns_allocate_nothing_however_many_pages_a_thread_holds() {
    let fixture = Fixture::new(2, small(50_000));
    let (client, mut pages) = (fixture.client(), Vec::with_capacity(60_000));
    let work = || {
        while pages.len() < 50_000 {
            pages.push(client.grab().unwrap());
            client.grab_exact(3, TIMEOUT, &mut pages).unwrap();
            client.grab_up_to(100, TIMEOUT, &mut pages).unwrap();
            pages.pop();
        }
        pages.clear();
        client.flush(TIMEOUT).unwrap();
    };
    let counted = || heap::allocations_in(work).0;
    assert_eq!(std::thread::scope(|scope| scope.spawn(counted).join().unwrap()), 0);
    let stats = client.stats();
    assert!(stats.cold_grabs < stats.grabbed / 104 * 3, "no grab was warm: {stats:?}");
}

#[test]
fn a_refused_grab_puts_its_pages_back_without_the_heap() {
    let fixture = Fixture::new(1, small(100));
    let (client, mut pages) = (fixture.client(), Vec::with_capacity(101));
    let _held = client.grab_within(TIMEOUT).unwrap();
    let grab = || heap::allocations_in(|| client.grab_exact(100, TIMEOUT, &mut pages));
    let outcome = std::thread::scope(|scope| scope.spawn(grab).join().unwrap());
    assert!(matches!(outcome, (0, Err(Error::Busy(Busy::TooFew)))), "{outcome:?}");
    assert_eq!(drain(&client).len(), 99);
}

/// A worker that lost its core inside `malloc` would otherwise hold up the renewals.
#[test]
fn no_block_of_the_heap_passes_between_a_worker_and_the_background_thread() {
    let fixture = Fixture::new(2, small(20_000));
    let client = fixture.client();
    let work = || {
        for _ in 0..20 {
            let (mut pages, mut bytes) = (Vec::new(), vec![7; 100 * PAGE_SIZE]);
            client.grab_exact(5_000, TIMEOUT, &mut pages).unwrap();
            client.write_pages(&mut pages[..100], &bytes).unwrap();
            client.read_pages(&pages[..100], &mut bytes).unwrap();
            client.return_confirmed(pages, TIMEOUT).unwrap();
        }
    };
    std::thread::scope(|scope| _ = scope.spawn(|| assert_eq!(heap::crossings_in(work), 0)));
}

#[test]
fn a_caller_that_keeps_asking_for_too_much_does_not_starve_another_client() {
    let fixture = Fixture::new(1, small(200));
    let (greedy, modest, is_over) = (fixture.client(), fixture.client(), AtomicBool::new(false));
    let _held = modest.grab_within(TIMEOUT).unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_over.load(Relaxed) {
                greedy.grab_exact(200, Duration::from_millis(5), &mut Vec::new()).unwrap_err();
            }
        });
        eventually(|| (greedy.stats().cold_grabs > 20).then_some(()));
        let outcome = modest.grab_exact(100, TIMEOUT, &mut Vec::new());
        is_over.store(true, Relaxed);
        outcome.unwrap();
    });
}

#[test]
fn threads_churn_and_a_flush_covers_all_of_them() {
    let fixture = Fixture::new(2, small(50_000));
    let client = fixture.client();
    std::thread::scope(|scope| {
        for seed in 0..4 {
            let (client, mut random) = (&client, fastrand::Rng::with_seed(seed));
            scope.spawn(move || {
                let mut pages = Vec::new();
                for _ in 0..500 {
                    client.grab_exact(random.usize(..200), TIMEOUT, &mut pages).unwrap();
                    while pages.len() > 5000 {
                        pages.swap_remove(random.usize(..pages.len()));
                    }
                }
            });
        }
    });
    client.flush(TIMEOUT).unwrap();
    let stats = client.stats();
    assert_eq!((stats.returned + stats.reused, stats.outbox, stats.held), (stats.grabbed, 0, 0));
    client.close().unwrap();
    fixture.assert_all_free();
}

#[test]
fn closing_takes_back_pages_that_are_still_held() {
    let fixture = Fixture::new(1, small(100));
    let client = fixture.client();
    let mut stale = client.grab().unwrap();
    client.close().unwrap();
    fixture.assert_all_free();

    let client = fixture.client();
    let pages = drain(&client);
    assert!(!stale.is_held() && matches!(stale.write(0, b"x"), Err(Error::Closed)));
    drop(stale);
    client.flush(TIMEOUT).unwrap();
    assert_eq!(fixture.audit(0).held, pages.len() as u64);
}

#[test]
fn a_long_close_outlasts_a_broken_session() {
    let fixture = Fixture::new(1, small(100));
    let options = bad_link::options(Trouble::Hiccup);
    let client = Client::connect(&fixture.pool, options).unwrap();
    let _held = client.grab_within(TIMEOUT).unwrap();
    client.close().unwrap();
    fixture.assert_all_free();
}

/// It needs at least 320 commits, and so 32 s.
#[test]
fn a_close_that_is_moving_is_not_cut_short() {
    let fixture = Fixture::new(1, small(320 * 32).with_batch(1));
    let options = bad_link::options(Trouble::Crawl(Duration::from_millis(100)));
    let client = Client::connect(&fixture.pool, options).unwrap();
    let _held = drain(&client);
    client.close().unwrap();
    fixture.assert_all_free();
}

#[test]
fn a_close_that_is_stuck_ends_and_does_not_call_the_server_unreachable() {
    let fixture = Fixture::new(1, small(100));
    let options = bad_link::options(Trouble::Crawl(Duration::from_secs(3600)));
    let client = Client::connect(&fixture.pool, options).unwrap();
    let _held = drain(&client);
    let refusal = client.close();
    assert!(matches!(&refusal, Err(Error::Busy(Busy::Stalled(at))) if *at == [0]), "{refusal:?}");
}

#[test]
fn a_server_that_is_down_is_named_and_used_when_it_returns() {
    let mut fixture = Fixture::new(2, small(500));
    fixture.stop(1);
    let (client, mut pages) = (fixture.client(), Vec::new());
    client.grab_exact(500, TIMEOUT, &mut pages).unwrap();
    let refusal = client.grab_within(Duration::from_millis(20));
    assert!(matches!(refusal, Err(Error::Busy(Busy::Unreachable(servers))) if servers == [1]));
    fixture.restart(1);
    assert_eq!(client.grab().unwrap().server(), 1);
}

#[test]
fn a_forced_format_ends_the_lease_and_the_client_rejoins() {
    let fixture = Fixture::new(1, small(500));
    let client = fixture.client();
    let old = client.grab().unwrap();
    let refusal = fixture.format(0, false);
    assert!(matches!(refusal, Err(Error::Unusable { reason: Unusable::InUse(1), .. })));
    fixture.format(0, true).unwrap();

    assert!(matches!(client.grab(), Err(Error::LeaseLost { lease, .. }) if lease == old.lease()));
    let pages = drain(&client);
    assert!(matches!(old.read(0, &mut [0]), Err(Error::LeaseLost { .. })));
    assert!(matches!(client.return_confirmed([old], TIMEOUT), Err(Error::LeaseLost { .. })));
    assert_eq!((pages.len(), fixture.audit(0).held), (500, 500));
}

/// Whoever has a stopped node's port can refuse a handshake in each of these ways.
#[test]
fn a_stranger_on_one_servers_port_keeps_no_client_out() {
    use std::io::{Read, Write};
    let fixture = Fixture::new(2, small(100));
    let wrong_proof = [&b"KEELWIRE\x07"[..], &[0; 57]].concat();
    for answer in [&wrong_proof[..], b"KEELWIRE\x07\xff", b"KEELWIRE\x63", b"SSH-2.0-OpenSSH"] {
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let (mut pool, answer) = (fixture.pool.clone(), answer.to_vec());
        pool.servers[1] = listener.local_addr().unwrap().to_string();
        std::thread::spawn(move || {
            for mut client in listener.incoming().flatten().take(100) {
                _ = client.read(&mut [0; 1024]).and_then(|_| client.write_all(&answer));
            }
        });
        let client = Client::connect(&pool, Options::default()).unwrap();
        client.grab_within(TIMEOUT).unwrap();
    }
}

#[test]
fn a_pool_that_cannot_be_used_says_why() {
    let reason = |pool: &Pool| match Client::connect(pool, Options::default()) {
        Err(Error::Unusable { reason, .. }) => reason,
        other => panic!("{:?}", other.map(|client| client.stats())),
    };
    let fixture = Fixture::blank(1, small(100).with_seats(1));
    assert_eq!(reason(&fixture.pool), Unusable::Blank);
    fixture.format(0, false).unwrap();
    assert!(matches!(
        reason(&Pool::new("test", fixture.pool.servers.clone())),
        Unusable::Refused(_)
    ));
    let mut renamed = fixture.pool.clone();
    renamed.name = "other".into();
    assert!(matches!(reason(&renamed), Unusable::Foreign { .. }));
    let _seated = fixture.client();
    assert_eq!(reason(&fixture.pool), Unusable::NoSeat(1));
}

#[test]
fn a_page_may_be_dropped_while_its_thread_exits() {
    thread_local!(static CACHE: RefCell<Vec<Page>> = const { RefCell::new(Vec::new()) });
    let fixture = Fixture::new(1, small(100));
    let client = fixture.client();
    // The cache is used first, so it is destroyed after the library's own thread-locals.
    let work = || {
        CACHE.with_borrow_mut(|cache| cache.push(client.grab().unwrap()));
        drop(client.grab().unwrap());
    };
    std::thread::scope(|scope| scope.spawn(work).join().unwrap());
    client.flush(TIMEOUT).unwrap();
    let stats = client.stats();
    assert_eq!(stats.returned + stats.reused, 2);
}

#[test]
fn a_slow_grab_leaves_out_the_pages_of_a_server_that_has_since_gone() {
    let mut fixture = Fixture::new(2, small(100));
    fixture.stop(1);
    let (client, mut pages) = (fixture.client(), Vec::new());
    std::thread::scope(|scope| {
        scope.spawn(|| client.grab_exact(101, Duration::from_secs(4), &mut pages));
        eventually(|| (client.stats().reserved == 100).then_some(()));
        fixture.stop(0);
        eventually(|| (!client.stats().servers[0].reachable).then_some(()));
        fixture.restart(1);
    });
    assert!(pages.is_empty(), "only 100 pages were in reach at any time");
}

/// A commit of 32 batches would write at least 128 KiB.
#[test]
fn a_client_that_fills_and_closes_behind_a_queue_keeps_its_commits_small() {
    static LARGEST: AtomicUsize = AtomicUsize::new(0);
    let fixture = Fixture::new(1, Geometry::new(1 << 20));
    let options = bad_link::options(Trouble::Queue(&LARGEST));
    let (client, mut held) = (Client::connect(&fixture.pool, options).unwrap(), Vec::new());
    client.grab_exact(70_000, TIMEOUT, &mut held).unwrap();
    client.close().unwrap();
    fixture.assert_all_free();
    let largest = LARGEST.load(Relaxed);
    assert!((32 << 10..96 << 10).contains(&largest), "a commit wrote {largest} bytes");
}
