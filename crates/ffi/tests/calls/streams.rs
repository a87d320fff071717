//! Streams, runs, free space and drains.

use std::ffi::{CStr, CString};
use std::ptr::{null, null_mut};
use std::time::{Duration, Instant};

use keelring_ffi::Status::*;
use keelring_ffi::*;

use crate::api::{C, TIMEOUT_US, governed_pool_of, ok, pool_of};

fn open(client: &C, overflow: Option<&CStr>) -> Result<*mut Stream, Status> {
    let (overflow, mut stream) = (overflow.map_or(null(), CStr::as_ptr), null_mut());
    let status = unsafe { keelring_open_stream(client.0, null(), overflow, &mut stream) };
    (status == KEELRING_OK).then_some(stream).ok_or(status)
}

fn append(stream: *mut Stream, bytes: &[u8]) -> Status {
    unsafe { keelring_append_to_stream(stream, bytes.as_ptr().cast(), bytes.len()) }
}

fn view(reader: *mut StreamReader, len: usize) -> Result<Vec<u8>, Status> {
    let (mut first, mut got) = (null(), 0);
    match unsafe { keelring_view_stream(reader, len, &mut first, &mut got) } {
        KEELRING_OK => Ok(unsafe { std::slice::from_raw_parts(first.cast(), got) }.to_vec()),
        failure => Err(failure),
    }
}

fn noise(len: usize) -> Vec<u8> {
    let mut bytes = vec![0; len];
    fastrand::Rng::with_seed(1).fill(&mut bytes);
    bytes
}

#[test]
fn a_stream_that_outgrows_the_pool_is_read_and_viewed_anywhere() {
    let (fixture, folder) = (pool_of(2, 512), tempfile::tempdir().unwrap());
    let (client, bytes) = (C::connect(&fixture), noise(9_000_001));
    assert_eq!(open(&client, Some(c"/dev/null")), Err(KEELRING_SYSTEM));
    let folder = CString::new(folder.path().to_str().unwrap()).unwrap();
    let (stream, mut reader, mut len) = (open(&client, Some(&folder)).unwrap(), null_mut(), 0);
    bytes.chunks(70_001).for_each(|part| ok(append(stream, part)));
    unsafe {
        ok(keelring_trim_stream(stream));
        ok(keelring_stream_len(stream, &mut len));
        ok(keelring_open_reader(stream, &mut reader));
        ok(keelring_close_stream(stream));
    }
    assert!(len == bytes.len() as u64 && view(reader, usize::MAX).unwrap() == bytes);

    let mut rng = fastrand::Rng::with_seed(2);
    for _ in 0..100 {
        let (at, len) = (rng.usize(..bytes.len() + 99), rng.choice([0, 9, 700_000]).unwrap());
        let (mut read, mut got) = (vec![0_u8; len], 0);
        ok(unsafe { keelring_seek_reader(reader, at as u64) });
        ok(unsafe { keelring_read_stream(reader, read.as_mut_ptr().cast(), len, &mut got) });
        let both = [&read[..got], &view(reader, len).unwrap()].concat();
        assert!(both == bytes[at.min(bytes.len())..bytes.len().min(at + 2 * len)]);
    }
    ok(unsafe { keelring_close_reader(reader) });
    assert_eq!(client.flushed().held, 0);
}

#[test]
fn a_failed_read_keeps_its_position_and_a_stream_may_outlive_its_client() {
    let fixture = pool_of(1, 1024);
    let (client, bytes) = (C::connect(&fixture), noise(2 << 20));
    let (stream, mut reader) = (open(&client, None).unwrap(), null_mut());
    ok(append(stream, &bytes));
    ok(unsafe { keelring_open_reader(stream, &mut reader) });
    assert_eq!(view(reader, 5).unwrap(), bytes[..5]);
    drop(client);
    fixture.assert_all_free();

    assert_eq!(
        (view(reader, 1 << 20), append(stream, b"x")),
        (Err(KEELRING_CLOSED), KEELRING_CLOSED)
    );
    assert_eq!(view(reader, 5).unwrap(), bytes[5..10]);
    assert_eq!(
        (view(null_mut(), 1), append(null_mut(), b"x")),
        (Err(KEELRING_INVALID), KEELRING_INVALID)
    );
    ok(unsafe { keelring_close_stream(stream) });
    ok(unsafe { keelring_close_reader(reader) });
}

#[test]
fn a_run_is_addressed_by_byte_and_its_holder_is_told_of_a_drain() {
    let fixture = governed_pool_of(2, 64);
    let (client, bytes, len) = (C::connect(&fixture), noise(300_000), 100 * KEELRING_PAGE_SIZE);
    let (mut run, mut read) = (null_mut(), vec![1_u8; len]);
    let (mut server, mut is_draining) = (0, true);
    let mut space = Space { size: size_of::<Space>(), ..Space::default() };
    unsafe {
        ok(keelring_grab_run(client.0, TIMEOUT_US, len - 7, &mut run));
        ok(keelring_write_run(run, 4000, bytes.as_ptr().cast(), bytes.len()));
        for offset in [len, usize::MAX] {
            assert_eq!(keelring_write_run(run, offset, bytes.as_ptr().cast(), 1), KEELRING_INVALID);
        }
        ok(keelring_read_run(run, 0, read.as_mut_ptr().cast(), len));
        assert!(read == [&[0; 4000], &bytes[..], &vec![0; len - 304_000]].concat());

        ok(keelring_next_drain(client.0, 0, &mut server));
        ok(keelring_run_is_draining(run, &mut is_draining));
        assert_eq!((server, is_draining), (KEELRING_NO_SERVER, false));
        keelring::admin::drain_server(&fixture.pool, 1).unwrap();
        ok(keelring_next_drain(client.0, TIMEOUT_US, &mut server));
        ok(keelring_run_is_draining(run, &mut is_draining));
        ok(keelring_get_space(client.0, &mut space));
        assert!((server, is_draining, space.pages) == (1, true, 64) && space.free_pages <= 28);
        ok(keelring_return_run(run));
    }
    assert_eq!(client.flushed().held, 0);

    unsafe {
        assert_eq!(keelring_grab_run(client.0, u64::MAX, usize::MAX, &mut run), KEELRING_TOO_LARGE);
        ok(keelring_grab_run(client.0, TIMEOUT_US, 1, &mut run));
        drop(client);
        assert_eq!(keelring_read_run(run, 0, read.as_mut_ptr().cast(), 1), KEELRING_CLOSED);
        ok(keelring_return_run(run));
    }
}

#[test]
fn a_read_of_many_chunks_has_one_deadline() {
    let mut fixture = pool_of(1, 20_000);
    let (relay, far) = fixture.relayed_pool();
    fixture.pool = far;
    let (client, mut bytes) = (C::connect(&fixture), vec![0; 64 << 20]);
    let (size, deadline_us) = (size_of::<StoreOptions>(), 2_000_000);
    let options =
        StoreOptions { size, full_wait_us: deadline_us, deadline_us, one_server: 0, copies: 1 };
    let (mut stream, mut reader) = (null_mut(), null_mut());
    unsafe {
        ok(keelring_open_stream(client.0, &options, null(), &mut stream));
        bytes.chunks(512 << 10).for_each(|chunk| ok(append(stream, chunk)));
        ok(keelring_trim_stream(stream));
        ok(keelring_open_reader(stream, &mut reader));
        // At three chunks to a round trip, the whole read would take over 4 s.
        relay.delay(Duration::from_millis(100));
        let began = Instant::now();
        _ = keelring_read_stream(reader, bytes.as_mut_ptr().cast(), bytes.len(), &mut 0);
        assert!(began.elapsed() < Duration::from_secs(3));
        ok(keelring_close_reader(reader));
        ok(keelring_close_stream(stream));
    }
}
