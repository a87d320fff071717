//! A forked child can use neither its parent's client nor its pages, in Rust or in C. This test has
//! a process to itself, so that no other test's thread holds a lock at the fork.

#![allow(dead_code, clippy::undocumented_unsafe_blocks)]

#[path = "calls/api.rs"]
mod api;

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use api::*;
use keelring::{Error, PAGE_SIZE};
use keelring_ffi::Status::KEELRING_FORKED;
use keelring_ffi::*;
use keelring_harness::fixture::{Fixture, TIMEOUT};

#[test]
fn a_child_is_refused_and_its_parent_is_unharmed() {
    let fixture = pool_of(2, 10_000);
    in_rust(&fixture);
    in_c(&fixture);
    on_a_stream(&fixture);
    while_another_thread_registers();
    fixture.assert_all_free();
}

/// Runs `work` in a child, and asserts that it neither panics nor hangs. The child may drop what
/// the parent goes on using, since each has its own copy.
fn in_child(work: impl FnOnce()) {
    unsafe {
        let child = libc::fork();
        if child == 0 {
            libc::alarm(2 * TIMEOUT.as_secs() as u32);
            libc::_exit(catch_unwind(AssertUnwindSafe(work)).is_err().into());
        }
        let mut status = 0;
        assert_eq!(libc::waitpid(child, &mut status, 0), child);
        assert_eq!(status, 0, "the child failed; run with --no-capture to see why");
    }
}

fn in_rust(fixture: &Fixture) {
    let client = fixture.client();
    let mut page = client.grab().unwrap();
    page.write(0, b"precious").unwrap();
    let mut both = Some((client, page));
    in_child(|| {
        let (client, mut page) = both.take().unwrap();
        let outcomes = [
            client.grab().map(drop),
            client.grab_within(TIMEOUT).map(drop),
            client.grab_exact(2, TIMEOUT, &mut Vec::new()),
            client.grab_up_to(2, TIMEOUT, &mut Vec::new()).map(drop),
            client.read_pages(std::slice::from_ref(&page), &mut [0; PAGE_SIZE]),
            client.write_pages(std::slice::from_mut(&mut page), &[0; PAGE_SIZE]),
            client.return_confirmed([], TIMEOUT),
            client.flush(TIMEOUT),
            page.read(0, &mut [0]),
            page.write(0, b"spoiled!"),
            keelring::parts::check_lease(page.lease()),
        ];
        assert!(outcomes.iter().all(|it| matches!(it, Err(Error::Forked))), "{outcomes:?}");
        assert!(client.is_inherited() && !page.is_held() && !client.holds(page.lease()));
        assert!(matches!(client.close(), Err(Error::Forked)));

        let own = fixture.client();
        own.grab().unwrap().write(0, b"child's").unwrap();
        assert!(matches!(page.read(0, &mut [0]), Err(Error::Forked)));
        in_child(|| assert!(matches!(own.grab(), Err(Error::Forked))));
        drop(page);
        own.close().unwrap();
    });

    let (client, page) = both.unwrap();
    let mut bytes = [0; 8];
    page.read(0, &mut bytes).unwrap();
    client.flush(TIMEOUT).unwrap();
    assert_eq!((&bytes, client.stats().held), (b"precious", 1));
    client.grab().unwrap();
    client.close().unwrap();
}

fn in_c(fixture: &Fixture) {
    let client = C::connect(fixture);
    let page = client.grab(1)[0];
    ok(write(page, 7));
    in_child(|| {
        let (c, mut out, mut got) = (client.0, Handle::default(), 0);
        let mut stats = Stats { size: size_of::<Stats>(), ..Stats::default() };
        client.assert_refused(&[], page, KEELRING_FORKED);
        let statuses = unsafe {
            [
                keelring_grab(c, &mut out),
                keelring_grab_within(c, TIMEOUT_US, &mut out),
                keelring_grab_exact(c, TIMEOUT_US, &mut out, 1),
                keelring_grab_up_to(c, TIMEOUT_US, &mut out, 1, &mut got),
                keelring_flush(c, TIMEOUT_US),
                keelring_get_stats(c, &mut stats),
                keelring_close(c),
            ]
        };
        assert_eq!(statuses, [KEELRING_FORKED; _]);
        assert!(last_error().contains("forked"));

        let own = C::connect(fixture);
        own.assert_refused(&own.grab(3), page, KEELRING_FORKED);
    });
    assert_eq!((read(page), client.flushed().held), (Ok(7), 1));
    client.grab(1);
}

/// None of these calls needs the pool.
fn on_a_stream(fixture: &Fixture) {
    use std::ptr::{null, null_mut};
    let (client, mut stream, mut reader) = (C::connect(fixture), null_mut(), null_mut());
    unsafe {
        ok(keelring_open_stream(client.0, null(), null(), &mut stream));
        ok(keelring_append_to_stream(stream, b"rows".as_ptr().cast(), 4));
        ok(keelring_open_reader(stream, &mut reader));
        let read = || keelring_read_stream(reader, [0u8].as_mut_ptr().cast(), 1, &mut 0);
        ok(read());
        in_child(|| {
            let statuses = [
                read(),
                keelring_stream_len(stream, &mut 0),
                keelring_seek_reader(reader, 0),
                keelring_open_reader(stream, &mut null_mut()),
            ];
            assert_eq!(statuses, [KEELRING_FORKED; _]);
        });
        ok(read());
        ok(keelring_close_reader(reader));
        ok(keelring_close_stream(stream));
    }
}

/// The list of registered buffers is the whole process's, so no lock on it may be held at a fork.
fn while_another_thread_registers() {
    let cycle =
        |bytes: &mut [u8]| drop(unsafe { keelring::RegisteredMemory::new(bytes.into()) }.unwrap());
    let (is_done, mut childs) = (AtomicBool::new(false), [0; 64]);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_done.load(Relaxed) {
                cycle(&mut [0; 64]);
            }
        });
        let forks = || (0..200).for_each(|_| in_child(|| cycle(&mut childs)));
        let outcome = catch_unwind(AssertUnwindSafe(forks));
        is_done.store(true, Relaxed);
        outcome.unwrap();
    });
}
