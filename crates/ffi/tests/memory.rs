//! The record of handles grows with the pages that are held, not with those grabbed. This test has a process to
//! itself, because the record is the whole process's.

#![allow(dead_code, clippy::undocumented_unsafe_blocks)]

#[path = "calls/api.rs"]
mod api;
#[path = "../../keelring/tests/client/fixture.rs"]
mod fixture;

use api::*;
use keelring_ffi::Status::KEELRING_LEASE_LOST;

/// How far into the record these handles reach.
fn extent(pages: &[keelring_ffi::Handle]) -> usize {
    pages.iter().map(|page| page.entry as usize + 1).max().unwrap()
}

#[test]
fn entries_are_used_again_after_returns_a_lost_lease_and_a_close() {
    const HELD: usize = 50_000;
    let fixture = pool_of(1, 4 * HELD as u32);
    let client = C::connect(&fixture);
    let mut pages = client.grab(HELD);
    for _ in 0..400 {
        (0..1000)
            .for_each(|_| ok(return_pages(&[pages.swap_remove(fastrand::usize(..pages.len()))])));
        pages.extend(client.grab(1000));
        assert!(extent(&pages) <= 2 * HELD + 8192);
    }

    fixture.format(0, true).unwrap();
    fixture::eventually(|| (read(pages[0]) == Err(KEELRING_LEASE_LOST)).then_some(()));
    // This thread first fills the block of 4,096 that it is in, wherever that is.
    assert!(extent(&client.grab(HELD)[4096..]) <= HELD + 8192);
    drop(client);
    assert!(extent(&C::connect(&fixture).grab(HELD)) <= HELD + 8192);
}
