//! Scatter and gather, and transfers that are submitted to a queue.

use std::collections::BTreeSet;
use std::ptr::{null, null_mut, without_provenance_mut};

use keelring_ffi::Status::*;
use keelring_ffi::*;

use crate::api::*;

pub fn range(page: Handle, offset: u32, bytes: &mut [u8]) -> Range {
    Range { page, offset, buffer: bytes.as_mut_ptr().cast(), len: bytes.len() }
}

pub fn open_queue() -> *mut Queue {
    let mut queue = null_mut();
    ok(unsafe { keelring_queue_open(&mut queue) });
    queue
}

/// Collects exactly `count` completions, and gives the user data of each with its status.
pub fn collect(queue: *mut Queue, count: usize) -> Vec<(usize, Status)> {
    let mut all = Vec::new();
    while all.len() < count {
        let (mut some, mut got) =
            ([Completion { user_data: null_mut(), status: KEELRING_OK }; 7], 0);
        ok(unsafe {
            keelring_complete(queue, TIMEOUT_US, some.as_mut_ptr(), some.len(), &mut got)
        });
        assert!(got > 0, "a completion never came");
        all.extend(some[..got].iter().map(|done| (done.user_data.addr(), done.status)));
    }
    let mut got = 1;
    let mut spare = Completion { user_data: null_mut(), status: KEELRING_OK };
    ok(unsafe { keelring_complete(queue, 0, &mut spare, 1, &mut got) });
    assert_eq!((all.len(), got), (count, 0));
    all
}

#[test]
fn ranges_of_registered_memory_come_back_and_are_counted() {
    let fixture = pool_of(2, 4);
    let client = C::connect(&fixture);
    let (pages, mut bytes) = (client.grab(8), *b"keysvalues................");
    let (mut registration, mut twice, first) = (null_mut(), null_mut(), bytes.as_mut_ptr().cast());
    ok(unsafe { keelring_register_buffer(first, bytes.len(), &mut registration) });
    assert_eq!(unsafe { keelring_register_buffer(first, 1, &mut twice) }, KEELRING_INVALID);

    let (from, into) = bytes.split_at_mut(10);
    let (keys, values) = from.split_at_mut(4);
    let list =
        [range(pages[0], 4092, keys), range(pages[7], 0, values), range(pages[0], 4086, values)];
    ok(unsafe { keelring_write_ranges(client.0, TIMEOUT_US, list.as_ptr(), 3) });
    let (one, other) = into.split_at_mut(10);
    let list = [range(pages[0], 4086, one), range(pages[7], 0, other)];
    ok(unsafe { keelring_read_ranges(client.0, TIMEOUT_US, list.as_ptr(), 2) });
    assert_eq!(into, b"valueskeysvalues");
    ok(unsafe { keelring_unregister_buffer(registration) });

    let stats = client.flushed();
    assert_eq!([stats.writes, stats.write_bytes, stats.reads, stats.read_bytes], [1, 16, 1, 16]);
    assert!(stats.read_ns > 0 && stats.write_ns > 0);
}

#[test]
fn a_bad_range_changes_nothing() {
    let fixture = pool_of(1, 4);
    let client = C::connect(&fixture);
    let (page, mut bytes) = (client.grab(1)[0], [9; 8]);
    ok(write(page, 1));
    let good = range(page, 0, &mut bytes);
    for (bad, expected) in [
        (Range { offset: 4089, ..good }, KEELRING_INVALID),
        (Range { buffer: null_mut(), ..good }, KEELRING_INVALID),
        (Range { len: usize::MAX, ..good }, KEELRING_INVALID),
        (Range { page: Handle::default(), ..good }, KEELRING_BAD_HANDLE),
    ] {
        let status =
            unsafe { keelring_write_ranges(client.0, TIMEOUT_US, [good, bad].as_ptr(), 2) };
        assert_eq!((status, read(page)), (expected, Ok(1)), "{bad:?}");
    }
    assert_eq!(unsafe { keelring_read_ranges(client.0, 0, null(), 1) }, KEELRING_INVALID);
    ok(unsafe { keelring_read_ranges(client.0, 0, null(), 0) });
}

#[test]
fn each_submitted_transfer_completes_once_and_pins_its_page_until_then() {
    let fixture = pool_of(2, 200);
    let (client, queue) = (C::connect(&fixture), open_queue());
    let pages = client.grab(300);
    let written: Vec<_> = (0..300).map(|at| [at as u8; 100]).collect();
    let (mut from, mut into) = (written.clone(), vec![[0; 100]; 300]);
    for (submit, buffers) in [
        (keelring_submit_write as unsafe extern "C" fn(_, _, _, _, _, _) -> _, &mut from),
        (keelring_submit_read, &mut into),
    ] {
        for (at, (&page, bytes)) in pages.iter().zip(buffers).enumerate() {
            let (range, tag) = (range(page, 7, bytes), without_provenance_mut(at));
            ok(unsafe { submit(client.0, queue, TIMEOUT_US, &range, 1, tag) });
        }
        assert_eq!(keelring_return(pages[0]), KEELRING_IN_USE);
        let completions = collect(queue, 300);
        assert!(completions.iter().all(|&(_, status)| status == KEELRING_OK));
        assert_eq!(completions.iter().map(|(tag, _)| tag).collect::<BTreeSet<_>>().len(), 300);
    }
    assert!(into == written);

    // A queue that is closed waits for its transfers, and lets go of their pages.
    let last = range(pages[0], 0, &mut from[5]);
    ok(unsafe { keelring_submit_write(client.0, queue, TIMEOUT_US, &last, 1, null_mut()) });
    ok(unsafe { keelring_queue_close(queue) });
    assert_eq!(read(pages[0]), Ok(u64::from_ne_bytes([5; 8])));
    ok(return_pages(&pages));
}

#[test]
fn a_failure_comes_as_a_completion_even_after_its_client_has_closed() {
    let mut fixture = pool_of(1, 4);
    let (client, queue) = (std::mem::ManuallyDrop::new(C::connect(&fixture)), open_queue());
    let (page, mut bytes) = (client.grab(1)[0], [0; 8]);
    let submit = |range: Range, tag| unsafe {
        ok(keelring_submit_read(
            client.0,
            queue,
            TIMEOUT_US,
            &range,
            1,
            without_provenance_mut(tag),
        ));
    };
    submit(range(page, 4095, &mut bytes), 1);
    assert_eq!(collect(queue, 1), [(1, KEELRING_INVALID)]);
    fixture.stop(0);
    submit(range(page, 0, &mut bytes), 2);
    assert_eq!(collect(queue, 1), [(2, KEELRING_UNREACHABLE)]);
    submit(range(page, 0, &mut bytes), 3);
    assert_eq!(unsafe { keelring_close(client.0) }, KEELRING_UNREACHABLE);
    assert!(matches!(collect(queue, 1)[..], [(3, KEELRING_UNREACHABLE | KEELRING_CLOSED)]));
    ok(unsafe { keelring_queue_close(queue) });
}

#[test]
fn a_queue_that_is_closed_leaves_the_news_of_a_lost_lease() {
    let mut fixture = pool_of(1, 4);
    let (client, queue) = (C::connect(&fixture), open_queue());
    let (page, mut bytes) = (client.grab(1)[0], [0; 8]);
    fixture.stop(0);
    let range = range(page, 0, &mut bytes);
    ok(unsafe { keelring_submit_read(client.0, queue, TIMEOUT_US, &range, 1, null_mut()) });
    std::thread::sleep(std::time::Duration::from_millis(500));
    fixture.restart(0);
    fixture.format(0, true).unwrap();
    let mut stats = Stats { size: size_of::<Stats>(), ..Stats::default() };
    while stats.leases_lost == 0 {
        std::thread::sleep(std::time::Duration::from_millis(10));
        ok(unsafe { keelring_get_stats(client.0, &mut stats) });
    }
    ok(unsafe { keelring_queue_close(queue) });
    assert_eq!(client.try_grab().err(), Some(KEELRING_LEASE_LOST));
}
