//! Streams on real memory nodes.

use std::io::{Read, Seek, SeekFrom, Write};
use std::sync::Arc;
use std::time::Duration;

use keelring::admin::Geometry;
use keelring::stream::{CHUNK_LEN, Overflow, Stream};
use keelring::{Client, Error, PAGE_SIZE, Page, StoreOptions};
use keelring_harness::fixture::{Fixture, TIMEOUT, drain, eventually};

const PAGES: u32 = 2048;

fn pool(servers: usize) -> (Fixture, Arc<Client>) {
    let fixture = Fixture::new(servers, Geometry::new(PAGES).with_seats(8));
    let client = Arc::new(fixture.client());
    (fixture, client)
}

pub fn noise(len: usize) -> Vec<u8> {
    let mut bytes = vec![0; len];
    fastrand::Rng::with_seed(len as u64).fill(&mut bytes);
    bytes
}

fn stream_of(client: &Arc<Client>, bytes: &[u8]) -> Stream {
    let stream = Stream::new(client.clone(), StoreOptions::default());
    stream.append(bytes).unwrap();
    stream.trim().unwrap();
    stream
}

pub fn contents(stream: &Stream) -> Result<Vec<u8>, Error> {
    let mut reader = stream.reader();
    let chunks = std::iter::from_fn(|| reader.next_chunk().transpose());
    Ok(chunks.collect::<Result<Vec<_>, _>>()?.concat())
}

#[test]
fn any_mix_of_calls_reads_like_a_vector() {
    let (_fixture, client) = pool(2);
    for seed in 0..20 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let stream = Stream::new(client.clone(), StoreOptions::default());
        let (mut reader, mut written, mut read) = (stream.reader(), Vec::new(), Vec::new());
        for _ in 0..40 {
            let scale = rng.choice([0, PAGE_SIZE, CHUNK_LEN]).unwrap();
            let mut bytes = noise((scale + rng.usize(..3)).saturating_sub(1));
            match rng.u8(..6) {
                0 => stream.trim().unwrap(),
                1 => read.extend(reader.next_chunk().unwrap().unwrap_or_default()),
                2 | 3 => {
                    let len = reader.read(&mut bytes).unwrap();
                    assert!(len > 0 || bytes.is_empty() || read == written, "seed {seed}");
                    read.extend(&bytes[..len]);
                }
                _ => {
                    stream.append(&bytes).unwrap();
                    written.extend(bytes);
                }
            }
        }
        reader.read_to_end(&mut read).unwrap();
        assert_eq!(stream.len(), written.len() as u64, "seed {seed}");
        assert!(read == written && contents(&stream).unwrap() == written, "seed {seed}");
    }
}

#[test]
fn a_reader_seeks_anywhere_while_the_stream_grows() {
    let (_fixture, client) = pool(2);
    let (stream, bytes) = (Stream::new(client, StoreOptions::default()), noise(12 * CHUNK_LEN));
    let (mut reader, mut rng, mut len) = (stream.reader(), fastrand::Rng::with_seed(1), 0);
    for part in bytes.chunks(70_001) {
        stream.append(part).unwrap();
        len += part.len();
        let (from, to) = (reader.stream_position().unwrap() as i64, rng.usize(..len + 100));
        let ways = [
            SeekFrom::Start(to as u64),
            SeekFrom::Current(to as i64 - from),
            SeekFrom::End(to as i64 - len as i64),
        ];
        assert_eq!(reader.seek(rng.choice(ways).unwrap()).unwrap(), to as u64);
        let (wanted, mut read) = (rng.choice([10, 3 * CHUNK_LEN]).unwrap(), Vec::new());
        reader.by_ref().take(wanted as u64).read_to_end(&mut read).unwrap();
        read.extend(reader.try_next_chunk().unwrap_or_default());
        assert!(read.len() >= wanted.min(len.saturating_sub(to)));
        assert!(bytes[to.min(len)..len].starts_with(&read), "{} bytes at {to}", read.len());
    }
    assert!(reader.seek(SeekFrom::End(-1 - len as i64)).is_err());
}

#[test]
fn a_stream_writes_behind_and_reads_ahead() {
    let fixture = Fixture::new(1, Geometry::new(PAGES).with_seats(8));
    let (relay, client) = fixture.relayed_client(None);
    let (stream, bytes) =
        (Stream::new(Arc::new(client), StoreOptions::default()), noise(2 * CHUNK_LEN));
    // No channel gets through, so these appends cannot have waited for their writes.
    relay.hold(1..usize::MAX);
    stream.append(&bytes).unwrap();
    relay.hold(0..0);
    stream.trim().unwrap();

    let mut reader = stream.reader();
    let first = reader.next_chunk().unwrap().unwrap();
    assert!([first, eventually(|| reader.try_next_chunk())].concat() == bytes);
}

#[test]
fn readers_follow_a_writer_on_another_thread() {
    let (_fixture, client) = pool(2);
    let (stream, bytes) = (Stream::new(client, StoreOptions::default()), noise(10 * CHUNK_LEN + 7));
    std::thread::scope(|scope| {
        for _ in 0..2 {
            scope.spawn(|| {
                let (mut reader, mut read) = (stream.reader(), Vec::new());
                eventually(|| {
                    reader.read_to_end(&mut read).unwrap();
                    (read.len() >= bytes.len()).then_some(())
                });
                assert!(read == bytes);
            });
        }
        for part in bytes.chunks(30_011) {
            stream.append(part).unwrap();
            std::thread::sleep(Duration::from_millis(1));
        }
    });
}

#[test]
fn the_pages_go_back_with_the_last_reader() {
    let (fixture, client) = pool(1);
    let bytes = noise(300 * PAGE_SIZE + 5);
    let mut reader = stream_of(&client, &bytes).reader();
    assert_eq!(drain(&fixture.client()).len(), PAGES as usize - 300);

    let mut read = Vec::new();
    reader.read_to_end(&mut read).unwrap();
    assert!(read == bytes);
    drop(reader);
    client.flush(TIMEOUT).unwrap();
    assert_eq!(drain(&fixture.client()).len(), PAGES as usize);
}

#[test]
fn an_append_that_finds_the_pool_full_appends_nothing_and_keeps_no_page() {
    let (_fixture, client) = pool(1);
    let mut kept = noise(CHUNK_LEN + 5 * PAGE_SIZE + 7);
    let mut stream = Stream::new(client.clone(), StoreOptions::default());
    stream.append(&kept).unwrap();
    let too_much = noise(PAGES as usize * PAGE_SIZE + CHUNK_LEN);
    assert_eq!(stream.write(&too_much).unwrap_err().kind(), std::io::ErrorKind::OutOfMemory);

    client.flush(TIMEOUT).unwrap();
    let others = drain(&client);
    assert_eq!(others.len(), PAGES as usize - kept.len() / PAGE_SIZE);
    assert!(stream.append(&noise(CHUNK_LEN)).unwrap_err().is_full());
    assert!(stream.len() == kept.len() as u64 && contents(&stream).unwrap() == kept);

    drop(others);
    stream.append(&noise(CHUNK_LEN)).unwrap();
    stream.trim().unwrap();
    kept.extend(noise(CHUNK_LEN));
    assert!(contents(&stream).unwrap() == kept);
}

#[test]
fn the_bytes_that_are_not_in_the_pool_can_be_moved_elsewhere() {
    let (_fixture, client) = pool(1);
    let (stream, bytes) = (Stream::new(client, StoreOptions::default()), noise(3 * CHUNK_LEN + 9));
    stream.append(&bytes[..CHUNK_LEN]).and_then(|()| stream.trim()).unwrap();
    stream.append(&bytes[CHUNK_LEN..]).unwrap();
    stream.drain_local(&mut &mut [0; CHUNK_LEN + 1][..]).unwrap_err();
    assert!(contents(&stream).unwrap() == bytes);

    let mut rest = Vec::new();
    stream.drain_local(&mut rest).unwrap();
    assert_eq!(stream.len(), CHUNK_LEN as u64);
    assert!([contents(&stream).unwrap(), rest].concat() == bytes);
}

#[test]
fn a_changed_byte_is_an_error() {
    let (_fixture, client) = pool(1);
    let mut others = drain(&client);
    let raw = others.pop().unwrap().into_raw();
    // SAFETY: this is the only page made from `raw` that is returned.
    client.return_confirmed([unsafe { Page::from_raw(raw) }], TIMEOUT).unwrap();
    let stream = stream_of(&client, &[7; PAGE_SIZE]);

    // SAFETY: it is never dropped.
    let mut stray = std::mem::ManuallyDrop::new(unsafe { Page::from_raw(raw) });
    eventually(|| stray.write(100, &[6]).ok());
    assert!(matches!(contents(&stream), Err(Error::Corrupt { offset: 0 })));
}

#[test]
fn a_lost_lease_fails_its_streams_and_is_reported_once_to_a_later_one() {
    let (fixture, client) = pool(1);
    let bytes = noise(2 * CHUNK_LEN);
    let before = stream_of(&client, &bytes);
    fixture.format(0, true).unwrap();
    eventually(|| (client.stats().leases_lost == 1).then_some(()));

    let after = Stream::new(client, StoreOptions::default());
    assert!(matches!(after.append(&bytes), Err(Error::LeaseLost { server: 0, .. })));
    after.append(&bytes).unwrap();
    after.trim().unwrap();
    assert!(contents(&after).unwrap() == bytes);
    assert!(matches!(contents(&before), Err(Error::LeaseLost { server: 0, .. })));
}

#[test]
fn an_outage_is_waited_out_but_only_for_so_long() {
    let (mut fixture, client) = pool(1);
    let bytes = noise(2 * CHUNK_LEN);
    let patient = stream_of(&client, &bytes);
    fixture.stop(0);

    let hasty = Stream::new(
        client.clone(),
        StoreOptions::default().with_deadline(Duration::from_millis(700)),
    );
    assert!(matches!(hasty.append(&bytes).and_then(|()| hasty.trim()), Err(Error::Busy(_))));
    std::thread::scope(|scope| {
        scope.spawn(|| assert!(contents(&patient).unwrap() == bytes));
        scope.spawn(|| assert!(contents(&stream_of(&client, &bytes)).unwrap() == bytes));
        std::thread::sleep(Duration::from_millis(300));
        fixture.restart(0);
    });
}

#[test]
fn appends_go_around_a_server_that_is_down() {
    let (mut fixture, client) = pool(2);
    let _warm = stream_of(&client, &noise(2 * CHUNK_LEN));
    fixture.stop(0);
    let bytes = noise(8 * CHUNK_LEN);
    assert!(contents(&stream_of(&client, &bytes)).unwrap() == bytes);
}

#[test]
fn a_read_ahead_that_meets_a_lost_lease_leaves_the_notice() {
    let (fixture, client) = pool(1);
    let mut reader = stream_of(&client, &noise(6 * CHUNK_LEN)).reader();
    reader.next_chunk().unwrap();
    eventually(|| (client.stats().reads.completed == 3).then_some(()));
    fixture.format(0, true).unwrap();
    eventually(|| (client.stats().leases_lost == 1).then_some(()));

    assert_eq!(std::iter::from_fn(|| reader.try_next_chunk()).count(), 2);
    assert!(matches!(client.grab(), Err(Error::LeaseLost { server: 0, .. })));
}

#[test]
fn a_stream_on_one_server_is_not_bound_to_a_server_that_has_stored_nothing() {
    let fixture = Fixture::new(2, Geometry::new(8 * PAGES).with_seats(8));
    let (relay, client) = fixture.relayed_client(None);
    let (client, options) = (Arc::new(client), StoreOptions::default().with_one_server(true));
    // Each stream draws its first server at random. A whole chunk starts a write, and does not wait.
    let streams: Vec<_> = (0..24).map(|_| Stream::new(client.clone(), options)).collect();
    let bytes = noise(CHUNK_LEN);
    relay.hold(1..usize::MAX);
    streams.iter().for_each(|stream| stream.append(&bytes).unwrap());
    relay.hold(0..usize::MAX);
    for stream in &streams {
        stream.append(&bytes).unwrap();
        stream.trim().unwrap();
        assert!(contents(stream).unwrap() == bytes.repeat(2));
    }
    assert_eq!(client.stats().servers[1].held, (24 * 2 * CHUNK_LEN / PAGE_SIZE) as u64);
    relay.hold(0..0);
}

#[test]
fn a_stream_outlasts_a_writer_that_panics_while_it_is_drained() {
    struct Panicking;

    impl Write for Panicking {
        fn write(&mut self, _: &[u8]) -> std::io::Result<usize> {
            panic!("the user's writer fails");
        }

        fn flush(&mut self) -> std::io::Result<()> {
            Ok(())
        }
    }

    let (_fixture, client) = pool(1);
    let stream = stream_of(&client, b"rows");
    let drain = std::panic::AssertUnwindSafe(|| stream.drain_local(&mut Panicking));
    assert!(std::panic::catch_unwind(drain).is_err());
    stream.append(b" and more").unwrap();
    assert_eq!(contents(&stream).unwrap(), b"rows and more");
}

#[test]
fn a_stream_continues_on_disk_and_outlasts_a_disk_that_fails_for_a_while() {
    /// Writes a part of its first bytes, and then fails.
    struct Flaky(std::fs::File, bool);

    impl Write for Flaky {
        fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
            match std::mem::take(&mut self.1) {
                true => self.0.write(&bytes[..99]).and(Err(std::io::ErrorKind::StorageFull.into())),
                false => self.0.write(bytes),
            }
        }

        fn flush(&mut self) -> std::io::Result<()> {
            Ok(())
        }
    }

    let ((_fixture, client), file) = (pool(1), tempfile::tempfile().unwrap());
    let disk = file.try_clone().unwrap();
    let overflow = Overflow::file(move || Ok((Flaky(file.try_clone()?, true), file.try_clone()?)));
    let options = StoreOptions::default().with_full_wait(Duration::ZERO);
    let stream = Stream::with_overflow(client, options, overflow);
    let bytes = noise(2 * PAGES as usize * PAGE_SIZE);
    let (mut reader, mut read, mut errors) = (stream.reader(), Vec::new(), Vec::new());
    for part in bytes.chunks(700_001) {
        while let Err(error) = stream.append(part) {
            errors.push(error.to_string());
        }
        reader.read_to_end(&mut read).unwrap();
    }
    assert!(matches!(&errors[..], [error] if error.contains("pool is full")), "{errors:?}");
    assert!(read == bytes && contents(&stream).unwrap() == bytes);
    assert!(disk.metadata().unwrap().len() < bytes.len() as u64 * 5 / 8);

    std::os::unix::fs::FileExt::write_all_at(&disk, b"other bytes", 1000).unwrap();
    assert!(matches!(contents(&stream), Err(Error::Corrupt { .. })));
}

#[test]
fn a_stream_overflows_while_no_server_answers_and_leaves_no_file() {
    let ((mut fixture, client), folder) = (pool(1), tempfile::tempdir().unwrap());
    assert!(Overflow::directory(folder.path().join("missing")).is_err());
    let options = StoreOptions::default().with_deadline(Duration::from_secs(1));
    let stream = Stream::with_overflow(client, options, Overflow::directory(&folder).unwrap());
    let bytes = noise(40 * CHUNK_LEN + 1);
    fixture.stop(0);
    stream.append(&bytes).unwrap();
    assert!(contents(&stream).unwrap() == bytes);
    assert_eq!(std::fs::read_dir(&folder).unwrap().count(), 0);
}

#[test]
fn a_call_waits_for_another_threads_only_until_its_own_deadline() {
    let (_fixture, client) = pool(1);
    let stream = Stream::new(client.clone(), StoreOptions::default().with_full_wait(TIMEOUT));
    stream.append(b"rows").unwrap();
    let others = drain(&client);
    std::thread::scope(|scope| {
        let append = scope.spawn(|| stream.append(&noise(2 * CHUNK_LEN)));
        let read = || keelring::with_deadline(Duration::from_millis(50), || contents(&stream));
        eventually(|| matches!(read(), Err(Error::Busy(_))).then_some(()));
        drop(others);
        append.join().unwrap().unwrap();
    });
}

#[test]
fn a_trim_gives_a_stuck_server_up_once_for_all_its_chunks() {
    const DEADLINE: Duration = Duration::from_secs(2);
    let fixture = Fixture::new(1, Geometry::new(8 * PAGES).with_seats(8));
    let ((relay, client), folder) = (fixture.relayed_client(None), tempfile::tempdir().unwrap());
    let options = StoreOptions::default().with_deadline(DEADLINE);
    let stream =
        Stream::with_overflow(client.into(), options, Overflow::directory(&folder).unwrap());
    let bytes = noise(8 * CHUNK_LEN);
    relay.hold(1..usize::MAX);
    stream.append(&bytes).unwrap();
    std::thread::sleep(DEADLINE);
    let began = std::time::Instant::now();
    stream.trim().unwrap();
    assert!(began.elapsed() < 3 * DEADLINE);
    assert!(contents(&stream).unwrap() == bytes);
    relay.hold(0..0);
}
