//! The unwritten bytes of a page read as zeros, whatever its last holder left there.

use std::sync::{Arc, Barrier};
use std::thread::scope;
use std::time::Duration;

use keelring::{Busy, Client, Error, Options, PAGE_SIZE, Page, Policy, ReadRange, WriteRange};
use keelring_harness::fixture::{Fixture, TIMEOUT, drain, eventually};

use crate::small;

const SHORT: Duration = Duration::from_millis(300);

/// A pool in which every page has another client's bytes.
fn used_pool(servers: usize, pages: u32) -> Fixture {
    let fixture = Fixture::new(servers, small(pages));
    let client = fixture.client();
    let bytes = vec![0xff; servers * pages as usize * PAGE_SIZE];
    client.write_pages(&mut drain(&client), &bytes).unwrap();
    client.close().unwrap();
    fixture
}

/// Zeros, with these bytes at these offsets.
fn zeros_with(len: usize, writes: &[(usize, &[u8])]) -> Vec<u8> {
    let mut all = vec![0; len];
    writes.iter().for_each(|&(at, bytes)| all[at..][..bytes.len()].copy_from_slice(bytes));
    all
}

#[track_caller]
fn assert_only(client: &Client, pages: &[Page], writes: &[(usize, &[u8])]) {
    let mut found = vec![0xee; pages.len() * PAGE_SIZE];
    client.read_pages(pages, &mut found).unwrap();
    let expected = zeros_with(found.len(), writes);
    assert_eq!(found.iter().zip(expected).enumerate().find(|(_, (found, it))| *found != it), None);
}

#[test]
fn every_kind_of_read_gives_zeros_and_still_needs_its_server() {
    let mut fixture = used_pool(2, 50);
    let client = fixture.client();
    let pages: Arc<[Page]> = drain(&client).into();
    assert_only(&client, &pages, &[]);
    let [mut one, mut other] = [[1; 9]; 2];
    pages[3].read(PAGE_SIZE - 9, &mut one).unwrap();
    client.read_ranges(&mut [ReadRange::new(&pages[99], 5, &mut other)], TIMEOUT).unwrap();
    let (read, (_, third)) =
        client.submit_read(pages.clone(), Some(4_090..4_099), [1; 9], TIMEOUT).wait();
    assert_eq!((read.is_ok(), [one, other, third]), (true, [[0; 9]; 3]));

    fixture.stop(pages[0].server());
    assert!(matches!(pages[0].read(0, &mut one), Err(Error::Busy(Busy::Unreachable(_)))));
}

#[test]
fn a_page_that_its_client_reuses_is_fresh_again() {
    let fixture = Fixture::new(1, small(4_000));
    let options = Options::default().with_policy(Policy::default().with_reuse(true));
    let client = Client::connect(&fixture.pool, options).unwrap();
    eventually(|| {
        let mut pages = Vec::new();
        client.grab_exact(50, TIMEOUT, &mut pages).unwrap();
        assert_only(&client, &pages, &[]);
        client.write_pages(&mut pages, &vec![7; 50 * PAGE_SIZE]).unwrap();
        (client.stats().reused > 1_000).then_some(())
    });
}

#[test]
fn padding_spares_the_other_ranges_of_its_list_and_earlier_writes() {
    let fixture = used_pool(1, 3);
    let client = fixture.client();
    let pages = drain(&client);
    let writes: [(usize, &[u8]); 9] = [
        (0, b"head"),
        (PAGE_SIZE, b"head"),
        (3_000, b"late"),
        (100, b"overlap"),
        (101, b"v"),
        (104, b"lapping"),
        (PAGE_SIZE + 2, b"adding"),
        (3 * PAGE_SIZE - 1, b"!"),
        (PAGE_SIZE + 50, b""),
    ];
    let ranges =
        writes.map(|(at, bytes)| WriteRange::new(&pages[at / PAGE_SIZE], at % PAGE_SIZE, bytes));
    for list in [0..2, 2..writes.len()] {
        client.write_ranges(&ranges[list.clone()], TIMEOUT).unwrap();
        assert_only(&client, &pages, &writes[..list.end]);
    }
}

#[test]
fn first_writes_that_race_or_are_queued_together_all_survive() {
    let fixture = used_pool(2, 100);
    let client = fixture.client();
    let (pages, start): (Arc<[Page]>, _) = (drain(&client).into(), Barrier::new(4));
    let places = |page: usize, thread: usize| {
        (0..4).map(move |at| page * PAGE_SIZE + 1_000 * at + 200 * thread)
    };
    let work = |thread| {
        for (number, page) in pages.iter().enumerate() {
            start.wait();
            if thread < 2 {
                let range = |at| WriteRange::new(page, at, b"row");
                client
                    .write_ranges(&Vec::from_iter(places(0, thread).map(range)), TIMEOUT)
                    .unwrap();
            } else {
                let submit =
                    |at| client.submit_write(pages.clone(), Some(at..at + 3), b"row", TIMEOUT);
                let transfers = Vec::from_iter(places(number, thread).map(submit));
                transfers.into_iter().for_each(|transfer| transfer.wait().0.unwrap());
            }
        }
    };
    scope(|scope| (0..4).for_each(|thread| drop(scope.spawn(move || work(thread)))));
    let all = (0..pages.len()).flat_map(|page| (0..4).flat_map(move |thread| places(page, thread)));
    assert_only(&client, &pages, &Vec::from_iter(all.map(|at| (at, &b"row"[..]))));
}

#[test]
fn a_failed_first_write_exposes_nothing_and_its_padding_never_lands() {
    let fixture = used_pool(1, 1);
    let (relay, client) = fixture.relayed_client(None);
    let mut pages = drain(&client);
    assert_only(&client, &pages, &[]);
    relay.hold(1..2);
    let failed = client.write_ranges(&[WriteRange::new(&pages[0], 100, b"first")], SHORT);
    assert!(matches!(failed, Err(Error::Busy(_))), "{failed:?}");
    assert_only(&client, &pages, &[]);

    pages[0].write(2_000, b"second").unwrap();
    relay.hold(0..0);
    eventually(|| (relay.drained() == 1).then_some(()));
    assert_only(&client, &pages, &[(2_000, b"second")]);
}

#[test]
fn a_seal_zeroes_what_is_unwritten() {
    let fixture = used_pool(2, 300).governed();
    let (writer, len) = (fixture.client(), 600 * PAGE_SIZE - 1_000);
    let (group, mut pages) = (writer.join_group("job", TIMEOUT).unwrap(), drain(&writer));
    let writes: [(usize, &[u8]); 3] =
        [(0, b"head"), (PAGE_SIZE + 9, b"middle"), (599 * PAGE_SIZE, b"tail")];
    for (at, bytes) in writes {
        pages[at / PAGE_SIZE].write(at % PAGE_SIZE, bytes).unwrap();
    }
    let (reference, mut found) = (group.seal(b"", &mut pages, len as u64).unwrap(), vec![1; len]);
    fixture.client().read_parcel(&reference, 0, &mut found).unwrap();
    assert!(found == zeros_with(len, &writes));
}
