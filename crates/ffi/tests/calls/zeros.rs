//! The unwritten bytes of a page read as zeros, through any copy of its handle.

use std::ptr::{null, null_mut};
use std::sync::Barrier;

use keelring_ffi::Status::*;
use keelring_ffi::*;
use keelring_harness::Relay;
use keelring_harness::fixture::{Fixture, eventually};

use crate::api::*;
use crate::transfers::{collect, open_queue, range};

type Bytes = [u8; KEELRING_PAGE_SIZE];

/// A pool in which every page has another client's bytes.
fn used_pool(count: usize) -> Fixture {
    let fixture = pool_of(1, count as u32);
    let client = C::connect(&fixture);
    fill(&client, &client.grab(count));
    drop(client);
    fixture
}

fn fill(client: &C, pages: &[Handle]) {
    let bytes: Vec<Bytes> = vec![[0xff; _]; pages.len()];
    ok(unsafe {
        keelring_write_pages(client.0, pages.as_ptr(), pages.len(), bytes.as_ptr().cast())
    });
}

/// A range that writes a one.
fn one(page: Handle, offset: u32) -> Range {
    Range { page, offset, buffer: c"\x01".as_ptr().cast_mut().cast(), len: 1 }
}

/// The offsets of the bytes that are not zero.
fn nonzero(bytes: &[u8]) -> Vec<u32> {
    (0..).zip(bytes).filter(|&(_, &byte)| byte != 0).map(|(at, _)| at).collect()
}

fn written(page: Handle) -> Vec<u32> {
    let mut bytes: Bytes = [0xee; _];
    ok(unsafe { keelring_read(page, 0, bytes.as_mut_ptr().cast(), bytes.len()) });
    nonzero(&bytes)
}

#[test]
fn every_kind_of_read_gives_zeros_and_still_needs_its_server() {
    let mut fixture = used_pool(2);
    let (client, queue) = (C::connect(&fixture), open_queue());
    let (pages, mut bytes): (_, [Bytes; 4]) = (client.grab(2), [[1; _]; _]);
    unsafe {
        ok(keelring_read_pages(client.0, pages.as_ptr(), 2, bytes.as_mut_ptr().cast()));
        ok(keelring_read_ranges(client.0, TIMEOUT_US, &range(pages[0], 0, &mut bytes[2]), 1));
        let last = range(pages[1], 0, &mut bytes[3]);
        ok(keelring_submit_read(client.0, queue, TIMEOUT_US, &last, 1, null_mut()));
        assert_eq!(collect(queue, 1), [(0, KEELRING_OK)]);
        ok(keelring_queue_close(queue));
    }
    assert!(nonzero(bytes.as_flattened()).is_empty() && written(pages[0]).is_empty());
    fixture.stop(0);
    assert_eq!(read(pages[0]), Err(KEELRING_UNREACHABLE));
    fixture.restart(0);
    assert_eq!(eventually(|| read(pages[0]).ok()), 0);
}

#[test]
fn a_page_that_is_grabbed_again_is_fresh_again() {
    let fixture = pool_of(1, 10);
    let client = C::connect(&fixture);
    for _ in 0..3 {
        let pages = client.grab(10);
        assert!(pages.iter().all(|&page| written(page).is_empty()));
        fill(&client, &pages);
        ok(return_pages(&pages));
    }
}

#[test]
fn first_writes_in_one_list_in_a_queue_and_on_other_threads_all_survive() {
    let fixture = used_pool(100);
    let (client, start) = (&C::connect(&fixture), Barrier::new(3));
    let pages = client.grab(100);
    let work = |thread: u32| unsafe {
        let queue = open_queue();
        for &page in &pages {
            let ranges = [3, 1, 2, 0].map(|at| one(page, 100 * (4 * thread + at)));
            start.wait();
            for range in &ranges[2..] {
                ok(keelring_submit_write({ client }.0, queue, TIMEOUT_US, range, 1, null_mut()));
            }
            ok(keelring_write_ranges(client.0, TIMEOUT_US, ranges.as_ptr(), 2));
            assert_eq!(collect(queue, 2), [(0, KEELRING_OK); 2]);
        }
        ok(keelring_queue_close(queue));
    };
    std::thread::scope(|scope| (0..3).for_each(|thread| drop(scope.spawn(move || work(thread)))));
    for page in pages {
        assert_eq!(written(page), Vec::from_iter((0..1_200).step_by(100)));
    }
}

#[test]
fn a_failed_first_write_exposes_nothing_and_its_padding_never_lands() {
    let mut fixture = used_pool(1);
    let relay = Relay::start(&fixture.pool.servers[0]);
    fixture.pool.servers[0] = relay.address().into();
    let client = C::connect(&fixture);
    let page = client.grab(1)[0];
    assert_eq!(read(page), Ok(0));
    relay.hold(1..2);
    assert_ne!(
        unsafe { keelring_write_ranges(client.0, 300_000, &one(page, 100), 1) },
        KEELRING_OK
    );
    assert!(written(page).is_empty());

    ok(unsafe { keelring_write_ranges(client.0, TIMEOUT_US, &one(page, 2_000), 1) });
    relay.hold(0..0);
    eventually(|| (relay.drained() == 1).then_some(()));
    assert_eq!(written(page), [2_000]);
}

#[test]
fn a_seal_zeroes_what_is_unwritten() {
    let fixture = used_pool(2).governed();
    let client = C::connect(&fixture);
    let (pages, mut group, mut parcel) = (client.grab(2), null_mut(), ParcelRef::default());
    let mut bytes = [1; 6_000];
    unsafe {
        ok(keelring_write_ranges(client.0, TIMEOUT_US, &one(pages[0], 0), 1));
        ok(keelring_join_group(client.0, c"job".as_ptr(), 0, &mut group));
        ok(keelring_seal_pages(group, null(), 0, pages.as_ptr(), 2, 6_000, &mut parcel));
        ok(keelring_read_parcel(client.0, &parcel, 0, bytes.as_mut_ptr().cast(), bytes.len()));
        ok(keelring_leave_group(group));
    }
    assert_eq!(nonzero(&bytes), [0]);
}
