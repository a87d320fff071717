//! Null pointers, impossible lengths, and structs of other versions.

use std::ptr::{null, null_mut};

use keelring_ffi::Status::*;
use keelring_ffi::*;

use crate::api::*;

#[test]
fn null_pointers_and_impossible_lengths_change_nothing() {
    let fixture = pool_of(1, 100);
    let client = C::connect(&fixture);
    let (c, page, us) = (client.0, client.grab(1)[0], TIMEOUT_US);
    let (mut out, mut got, mut opened) = (Handle::default(), 0, null_mut());
    let mut stats = Stats { size: size_of::<Stats>(), ..Stats::default() };
    let mut server = ServerStats { size: size_of::<ServerStats>(), ..ServerStats::default() };
    let mut bytes = [0_u8; KEELRING_PAGE_SIZE];
    let bytes = bytes.as_mut_ptr().cast();
    let statuses = unsafe {
        [
            keelring_default_options(null_mut()),
            keelring_connect(null(), null(), &mut opened),
            keelring_connect(c"pool.toml".as_ptr(), null(), null_mut()),
            keelring_close(null_mut()),
            keelring_grab(null(), &mut out),
            keelring_grab(c, null_mut()),
            keelring_grab_within(null(), us, &mut out),
            keelring_grab_within(c, us, null_mut()),
            keelring_grab_exact(null(), us, &mut out, 1),
            keelring_grab_exact(c, us, null_mut(), 1),
            keelring_grab_exact(c, us, &mut out, usize::MAX),
            keelring_grab_up_to(null(), us, &mut out, 1, &mut got),
            keelring_grab_up_to(c, us, null_mut(), 1, &mut got),
            keelring_grab_up_to(c, us, &mut out, 1, null_mut()),
            keelring_return_pages(null(), 1),
            keelring_return_pages(&page, usize::MAX),
            keelring_return_confirmed(null(), us, &page, 1),
            keelring_return_confirmed(c, us, null(), 1),
            keelring_flush(null(), us),
            keelring_read(page, 0, null_mut(), 1),
            keelring_read(page, usize::MAX, bytes, 1),
            keelring_write(page, 0, null(), 1),
            keelring_write(page, 1, bytes, KEELRING_PAGE_SIZE),
            keelring_read_pages(null(), &page, 1, bytes),
            keelring_read_pages(c, null(), 1, bytes),
            keelring_read_pages(c, &page, 1, null_mut()),
            keelring_write_pages(null(), &page, 1, bytes),
            keelring_write_pages(c, null(), 1, bytes),
            keelring_write_pages(c, &page, 1, null()),
            keelring_get_stats(null(), &mut stats),
            keelring_get_stats(c, null_mut()),
            keelring_get_server_stats(null(), 0, &mut server),
            keelring_get_server_stats(c, 0, null_mut()),
            keelring_get_server_stats(c, 1, &mut server),
        ]
    };
    assert_eq!(statuses, [KEELRING_INVALID; _]);
    assert_eq!((out, got, opened), (Handle::default(), 0, null_mut()));
    let stats = client.flushed();
    assert_eq!((stats.grabbed, stats.held), (1, 1));

    ok(unsafe { keelring_grab_exact(c, u64::MAX, null_mut(), 0) });
    ok(unsafe { keelring_return_confirmed(c, u64::MAX, null(), 0) });
    ok(keelring_return(page));
}

#[test]
fn each_refusal_has_its_code_and_a_message() {
    let mut fixture = pool_of(1, 10);
    let (client, mut pages) = (C::connect(&fixture), [Handle::default(); 11]);
    client.grab(1);
    for (count, code) in [(11, KEELRING_TOO_LARGE), (10, KEELRING_TOO_FEW)] {
        let status =
            unsafe { keelring_grab_exact(client.0, TIMEOUT_US, pages.as_mut_ptr(), count) };
        assert_eq!((status, pages), (code, [Handle::default(); _]));
    }
    client.grab(9);
    assert_eq!(client.try_grab(), Err(KEELRING_EMPTY));
    assert!(last_error().contains("empty"));
    drop(client);

    let status = unsafe { keelring_connect(c"/no/such/file".as_ptr(), null(), &mut null_mut()) };
    assert!(status == KEELRING_SYSTEM && last_error().contains("/no/such/file"));
    fixture.pool.name = "another".into();
    assert_eq!(C::connect_with(&fixture, null()).err(), Some(KEELRING_UNUSABLE));
    fixture.stop(0);
    let client = C::connect(&fixture);
    assert_eq!(unsafe { keelring_grab(client.0, &mut pages[0]) }, KEELRING_UNREACHABLE);
}

#[test]
fn a_program_may_be_newer_than_the_library() {
    #[repr(C)]
    struct Newer<T>(T, u64);
    let fixture = pool_of(2, 10);
    let size = size_of::<Newer<Options>>();
    let mut options = Newer(Options { size, deadline_us: 0, ..Options::default() }, 7);
    ok(unsafe { keelring_default_options((&raw mut options).cast()) });
    assert_eq!((options.0.size, options.0.deadline_us, options.1), (size, 5000, 0));
    let client = C::connect_with(&fixture, (&raw const options).cast()).unwrap();
    options.1 = 7;
    assert_eq!(
        C::connect_with(&fixture, (&raw const options).cast()).err(),
        Some(KEELRING_INVALID)
    );

    let mut stats = Newer(Stats::default(), 7);
    let mut fill = |size| {
        stats.0.size = size;
        (unsafe { keelring_get_stats(client.0, (&raw mut stats).cast()) }, stats.0.servers, stats.1)
    };
    assert_eq!(fill(0), (KEELRING_INVALID, 0, 7));
    assert_eq!(fill(size_of::<Stats>()), (KEELRING_OK, 2, 7));
    assert_eq!(fill(size_of::<Newer<Stats>>()), (KEELRING_OK, 2, 0));
}

#[test]
fn an_array_grab_writes_only_the_handles_that_it_got_at_either_alignment() {
    const UNTOUCHED: Handle = Handle { server: 1, index: 2, lease: 3, entry: 4, serial: 5 };
    let fixture = pool_of(2, 1000);
    let client = C::connect(&fixture);
    for (first, count) in [1, 2].into_iter().flat_map(|at| [0, 1, 2, 17, 1500].map(|n| (at, n))) {
        let mut array = vec![UNTOUCHED; count + 3];
        let into = array[first..].as_mut_ptr();
        ok(unsafe { keelring_grab_exact(client.0, TIMEOUT_US, into, count) });
        ok(client.return_confirmed(array.drain(first..first + count).as_slice()));
        assert_eq!(array, [UNTOUCHED; 3]);
    }
    let (mut array, mut got) = (vec![UNTOUCHED; 3000], 0);
    ok(unsafe {
        keelring_grab_up_to(client.0, TIMEOUT_US, array[1..].as_mut_ptr(), 2999, &mut got)
    });
    ok(return_pages(array.drain(1..=got).as_slice()));
    assert!(array.iter().all(|&handle| handle == UNTOUCHED));
    drop(client);
    fixture.assert_all_free();
}
