//! Streams that outlive a server: two copies, and chunks that leave a draining server.

use std::io::Read;
use std::sync::Arc;
use std::time::Duration;

use keelring::stream::{CHUNK_LEN, Overflow, Stream};
use keelring::{Busy, Client, Error, Invalid, PAGE_SIZE, Page, StoreOptions, admin};
use keelring_harness::fixture::{Fixture, TIMEOUT, drain, eventually};

use crate::small;
use crate::stream::{contents, noise};

const CHUNKS: usize = 24;
const PAGES: u64 = (CHUNKS * CHUNK_LEN / PAGE_SIZE) as u64;

fn pool(racks: &[&str]) -> (Fixture, Arc<Client>) {
    let fixture = Fixture::with_warden(racks.len(), small(16_384));
    for (server, rack) in racks.iter().enumerate().filter(|(_, rack)| !rack.is_empty()) {
        admin::set_rack(&fixture.pool, server, rack).unwrap();
    }
    let client = Arc::new(fixture.client());
    (fixture, client)
}

fn twice() -> StoreOptions {
    StoreOptions::default().with_copies(2)
}

fn filled(client: &Arc<Client>, options: StoreOptions) -> Stream {
    let stream = Stream::new(client.clone(), options);
    stream.append(&noise(CHUNKS * CHUNK_LEN)).unwrap();
    stream.trim().unwrap();
    stream
}

#[track_caller]
fn assert_whole(stream: &Stream) {
    assert!(contents(stream).unwrap() == noise(CHUNKS * CHUNK_LEN));
}

/// Waits until the client holds just so many pages of these servers.
#[track_caller]
fn await_held(client: &Client, servers: impl Iterator<Item = usize> + Clone, pages: u64) {
    let held = || servers.clone().map(|at| client.stats().servers[at].held).sum::<u64>();
    eventually(|| (held() == pages).then_some(()));
}

fn fullest(client: &Client) -> usize {
    let servers = client.stats().servers;
    (0..servers.len()).max_by_key(|&server| servers[server].held).unwrap()
}

fn retire(fixture: &Fixture, server: usize) {
    admin::drain_server(&fixture.pool, server).unwrap();
    eventually(|| admin::remove_server(&fixture.pool, server).ok());
}

#[test]
fn two_copies_outlive_a_rack_and_then_another() {
    let (mut fixture, client) = pool(&["a", "a", "a", "b", "b", "b", "c", "c", "c"]);
    let stream = filled(&client, twice());
    let first = fullest(&client) / 3;
    (0..3).for_each(|at| fixture.stop(3 * first + at));
    assert_whole(&stream);
    let later = filled(&client, twice());

    let others = (0..3).filter(|&rack| rack != first);
    others.for_each(|rack| await_held(&client, 3 * rack..3 * rack + 3, 2 * PAGES));
    (0..3).for_each(|at| fixture.stop(3 * ((first + 1) % 3) + at));
    [stream, later].iter().for_each(assert_whole);
}

#[test]
fn the_second_copy_finds_the_one_server_of_another_rack() {
    let (fixture, _) = pool(&[&["a"; 11][..], &["b"]].concat());
    // Few clients have that server among their homes.
    for _ in 0..4 {
        let client = Arc::new(fixture.client());
        let _stream = filled(&client, twice());
        await_held(&client, 11..12, PAGES);
        await_held(&client, 0..11, PAGES);
    }
}

#[test]
fn copies_part_when_their_servers_are_declared_one_rack() {
    let (fixture, client) = pool(&[""; 3]);
    let stream = filled(&client, twice());
    (0..2).for_each(|server| drop(admin::set_rack(&fixture.pool, server, "a").unwrap()));
    await_held(&client, 2..3, PAGES);
    await_held(&client, 0..2, PAGES);
    assert_whole(&stream);
}

#[test]
fn a_copy_is_restored_on_a_wiped_server_and_the_holder_of_a_page_is_still_told() {
    let (fixture, client) = pool(&[""; 2]);
    let stream = filled(&client, twice());
    for server in 0..2 {
        fixture.format(server, true).unwrap();
        eventually(|| (client.stats().leases_lost > server as u64).then_some(()));
        assert_whole(&stream);
        eventually(|| {
            (client.stats().writes.completed >= ((3 + server) * CHUNKS) as u64).then_some(())
        });
        assert!(
            matches!(client.grab(), Err(Error::LeaseLost { server: lost, .. }) if lost == server)
        );
    }
    assert_whole(&stream);
    drop((stream, client));
    fixture.assert_all_free();
}

#[test]
fn one_copy_is_never_confirmed_as_two() {
    let fixture = Fixture::new(2, small(2_048));
    let (relay, client) = fixture.relayed_client(None);
    let (client, bytes) = (Arc::new(client), noise(CHUNK_LEN));
    let stream = Stream::new(client.clone(), twice().with_deadline(Duration::from_secs(2)));
    relay.hold(1..usize::MAX);
    stream.append(&bytes).unwrap();
    assert!(matches!(stream.trim(), Err(Error::Busy(_))));
    relay.hold(0..0);
    eventually(|| stream.trim().ok());

    let mut others = drain(&client);
    others.retain(|page| page.server() == 0);
    assert!(stream.append(&bytes).unwrap_err().is_full());
    assert!(contents(&stream).unwrap() == bytes);
    await_held(&client, 1..2, (CHUNK_LEN / PAGE_SIZE) as u64);
}

#[test]
fn copies_that_the_pool_cannot_have_are_refused_at_once() {
    let (_fixture, client) = pool(&["a", "a"]);
    for (copies, why) in [(0, Invalid::Copies), (2, Invalid::OneRack), (3, Invalid::Copies)] {
        let refusal = Stream::new(client.clone(), twice().with_copies(copies)).append(b"rows");
        assert!(matches!(refusal, Err(Error::Invalid(found)) if found == why));
    }
}

#[test]
fn a_read_of_a_slow_copy_goes_to_the_other() {
    let fixture = Fixture::new(2, small(16_384));
    let (relay, client) = fixture.relayed_client(None);
    let client = Arc::new(client);
    let streams = Vec::from_iter((0..16).map(|_| Stream::new(client.clone(), twice())));
    let bytes = noise(PAGE_SIZE);
    streams.iter().for_each(|it| it.append(&bytes).and_then(|()| it.trim()).unwrap());
    // The server renews the lease as ever, and only its channels are stuck.
    relay.hold(1..usize::MAX);
    let mut overtaken = 0;
    for stream in &streams {
        let failed = client.stats().reads.failed;
        assert!(contents(stream).unwrap() == bytes);
        overtaken += usize::from(client.stats().reads.failed == failed);
    }
    // Without a second read, each stream that begins at that server waits for its first to fail.
    assert!(overtaken >= 14, "{overtaken}");
    relay.hold(0..0);
}

#[test]
fn idle_streams_leave_a_draining_server() {
    let (fixture, client) = pool(&[""; 3]);
    let alone = filled(&client, StoreOptions::default().with_one_server(true));
    let server = fullest(&client);
    let streams = [alone, filled(&client, twice()), filled(&client, StoreOptions::default())];
    // These readers have read ahead, and nobody has waited for these writes.
    let mut readers = streams.each_ref().map(|stream| (stream.reader(), vec![0; 9]));
    readers.iter_mut().for_each(|(reader, read)| reader.read_exact(read).unwrap());
    let behind = Vec::from_iter((0..8).map(|_| Stream::new(client.clone(), twice())));
    behind.iter().for_each(|stream| stream.append(&noise(CHUNK_LEN)).unwrap());

    retire(&fixture, server);
    for (mut reader, mut read) in readers {
        reader.read_to_end(&mut read).unwrap();
        assert!(read == noise(CHUNKS * CHUNK_LEN));
    }
    streams.iter().for_each(assert_whole);
    behind.into_iter().for_each(|stream| assert!(contents(&stream).unwrap() == noise(CHUNK_LEN)));
    let alone = streams.into_iter().next().unwrap();
    alone.append(&noise(CHUNKS * CHUNK_LEN)).unwrap();
    client.flush(TIMEOUT).or_else(|_| client.flush(TIMEOUT)).unwrap();
    let stats = client.stats();
    assert_eq!([stats.held, stats.servers[fullest(&client)].held], [2 * PAGES; 2]);
}

#[test]
fn streams_are_written_and_read_through_a_drain_and_a_loss() {
    let (mut fixture, client) = pool(&[""; 4]);
    let (sender, ended) = std::sync::mpsc::channel::<()>();
    let owner = client.clone();
    let worker = std::thread::spawn(move || {
        let old = filled(&owner, twice());
        while ended.try_recv() == Err(std::sync::mpsc::TryRecvError::Empty) {
            [&old, &filled(&owner, twice())].into_iter().for_each(assert_whole);
        }
        old
    });
    eventually(|| (client.stats().reads.completed > 0).then_some(()));
    retire(&fixture, 0);
    fixture.stop(1);
    let written = client.stats().writes.completed + 8 * CHUNKS as u64;
    eventually(|| {
        (client.stats().writes.completed > written || worker.is_finished()).then_some(())
    });
    drop(sender);
    let old = worker.join().unwrap();
    await_held(&client, 2..4, 2 * PAGES);
    // The server that returns keeps none of the copies that were replaced.
    fixture.restart(1);
    await_held(&client, 1..2, 0);
    assert_whole(&old);
}

#[test]
fn chunks_that_a_drain_leaves_no_room_for_go_to_the_overflow() {
    let fixture = Fixture::with_warden(2, small(2_048));
    let folder = tempfile::tempdir().unwrap();
    let (client, overflow) = (Arc::new(fixture.client()), Overflow::directory(&folder).unwrap());
    let stream = Stream::with_overflow(client, StoreOptions::default(), overflow);
    stream.append(&noise(CHUNKS * CHUNK_LEN)).unwrap();
    retire(&fixture, 0);
    assert_whole(&stream);
}

#[test]
fn two_copies_that_a_drain_leaves_one_server_for_go_to_the_overflow() {
    let ((fixture, client), folder) = (pool(&[""; 2]), tempfile::tempdir().unwrap());
    let stream = Stream::with_overflow(client, twice(), Overflow::directory(&folder).unwrap());
    stream.append(&noise(CHUNKS * CHUNK_LEN)).and_then(|()| stream.trim()).unwrap();
    retire(&fixture, 0);
    assert_whole(&stream);
}

/// Takes the pool's free pages, except for so many on each server.
fn leave_free(client: &Client, mut left: [u64; 3]) -> Vec<Page> {
    let mut pages = drain(client);
    pages.retain(|page| {
        let left = &mut left[page.server()];
        left.checked_sub(1).map(|fewer| *left = fewer).is_none()
    });
    client.flush(TIMEOUT).unwrap();
    pages
}

#[test]
fn a_stream_on_one_server_leaves_a_drain_although_its_next_home_is_too_small() {
    // In the last pool no server has room for the whole stream.
    for room in [[PAGES / 2, 2 * PAGES], [2 * PAGES, PAGES / 2], [PAGES * 3 / 4; 2]] {
        let (fixture, client) = pool(&[""; 3]);
        let stream = filled(&client, StoreOptions::default().with_one_server(true));
        let (home, mut left) = (fullest(&client), [0, room[0], room[1]]);
        left.rotate_right(home);
        let taken = leave_free(&client, left);
        admin::drain_server(&fixture.pool, home).unwrap();
        let taken_of = |server| taken.iter().filter(|it| it.server() == server).count() as u64;
        await_held(&client, home..home + 1, taken_of(home));
        if let Some(large) = left.iter().position(|&pages| pages > PAGES) {
            await_held(&client, large..large + 1, taken_of(large) + PAGES);
        }
        assert_whole(&stream);
    }
}

#[test]
fn a_stream_on_one_server_waits_for_no_server_that_it_has_never_used() {
    let (mut fixture, client) = pool(&[""; 3]);
    let mut taken = leave_free(&client, [u64::MAX, 0, 0]);
    let options = StoreOptions::default().with_one_server(true);
    let streams = [(); 8].map(|()| Stream::new(client.clone(), options));
    let append = |it: &Stream, len| it.append(&noise(len)).and_then(|()| it.trim()).unwrap();
    streams.iter().for_each(|it| append(it, CHUNK_LEN));
    admin::drain_server(&fixture.pool, 0).unwrap();
    assert_eq!(client.next_drain(TIMEOUT).unwrap(), Some(0));
    taken.extract_if(.., |it| it.server() == 1).take(32).for_each(drop);
    // Each stream's home then goes back and forth between the full servers, and they are not in step.
    for stream in &streams {
        append(stream, PAGE_SIZE);
        std::thread::sleep(Duration::from_millis(400));
    }
    fixture.stop(2);
    taken.retain(|it| it.server() == 2);
    await_held(&client, 0..1, 0);
    streams.iter().for_each(|it| append(it, CHUNK_LEN));
}

#[test]
fn a_full_server_stops_no_repair_that_another_can_take() {
    let (mut fixture, client) = pool(&[""; 3]);
    let stream = filled(&client, twice());
    stream.append(&noise(3 * CHUNKS * CHUNK_LEN)).and_then(|()| stream.trim()).unwrap();
    let _taken = leave_free(&client, [u64::MAX, u64::MAX, 0]);
    fixture.stop(0);
    await_held(&client, 1..2, 4 * PAGES);
    fixture.stop(2);
    assert_eq!(contents(&stream).unwrap().len(), 4 * CHUNKS * CHUNK_LEN);
}

#[test]
fn a_repair_passes_the_clients_limit_and_no_other_grab_does() {
    let (mut fixture, client) = pool(&[""; 3]);
    let stream = filled(&client, twice());
    let grab = || client.grab_within(Duration::from_millis(200));
    admin::set_limit(&fixture.pool, "*", Some(admin::Limit::Pages(PAGES))).unwrap();
    eventually(|| matches!(grab(), Err(Error::Busy(Busy::OverLimit))).then_some(()));
    let first = fullest(&client);
    let others = [1, 2].map(|step| (first + step) % 3);
    fixture.stop(first);
    eventually(|| {
        assert!(grab().is_err());
        (client.stats().servers[first].held == 0).then_some(())
    });
    await_held(&client, others.into_iter(), 2 * PAGES);
    fixture.stop(others[0]);
    assert_whole(&stream);
}

#[test]
fn a_slow_server_gets_few_of_a_repairs_copies() {
    let (mut fixture, _) = pool(&["a", "a", "a", "b"]);
    let (relay, client) = fixture.relayed_client(None);
    let client = Arc::new(client);
    // The copies of rack a begin on server 2.
    let mut taken = drain(&client);
    taken.retain(|page| page.server() < 2);
    let _streams = [(); 4].map(|()| filled(&client, twice()));
    drop(taken);
    client.flush(TIMEOUT).unwrap();
    relay.delay(Duration::from_millis(200));
    fixture.stop(2);
    await_held(&client, 2..3, 0);
    let slow = client.stats().servers[0].held;
    assert!(slow <= PAGES / 2, "{slow}");
    relay.delay(Duration::ZERO);
}

#[test]
fn a_repair_from_a_distant_server_takes_no_round_trip_for_each_chunk() {
    let mut fixture = Fixture::with_warden(3, small(16_384));
    let (relay, client) = fixture.relayed_client(None);
    let client = Arc::new(client);
    let taken = leave_free(&client, [u64::MAX, u64::MAX, 0]);
    let (stream, bytes) = (Stream::new(client.clone(), twice()), noise(400 * PAGE_SIZE));
    bytes.chunks(PAGE_SIZE).for_each(|it| stream.append(it).and_then(|()| stream.trim()).unwrap());
    drop(taken);
    client.flush(TIMEOUT).unwrap();
    let written = client.stats().writes.completed + 400;
    relay.delay(Duration::from_millis(100));
    fixture.stop(1);
    eventually(|| (client.stats().writes.completed >= written).then_some(()));
    await_held(&client, 1..2, 0);
    fixture.stop(0);
    assert!(contents(&stream).unwrap() == bytes);
}

#[test]
fn a_draining_server_keeps_its_copy_while_the_other_is_repaired() {
    let (mut fixture, client) = pool(&[""; 3]);
    // Otherwise server 2 may get a copy of every chunk, and nothing is left to repair there.
    let taken = leave_free(&client, [u64::MAX, u64::MAX, 0]);
    let stream = filled(&client, twice());
    admin::drain_server(&fixture.pool, 1).unwrap();
    assert_eq!(client.next_drain(TIMEOUT).unwrap(), Some(1));
    fixture.stop(0);
    // Until server 0 counts as failed, the drain itself would move the copies.
    std::thread::sleep(Duration::from_secs(12));
    assert_eq!(client.stats().servers[2].held, taken.len() as u64);
    let written = client.stats().writes.completed + CHUNKS as u64;
    drop(taken);
    eventually(|| (client.stats().writes.completed >= written).then_some(()));
    await_held(&client, 2..3, PAGES);
    fixture.stop(1);
    assert_whole(&stream);
}

#[test]
fn a_draining_server_keeps_its_copy_while_a_lost_one_is_restored() {
    let (mut fixture, client) = pool(&[""; 3]);
    let taken = leave_free(&client, [u64::MAX, u64::MAX, 0]);
    let stream = filled(&client, twice());
    admin::drain_server(&fixture.pool, 1).unwrap();
    assert_eq!(client.next_drain(TIMEOUT).unwrap(), Some(1));
    admin::drain_server(&fixture.pool, 0).unwrap();
    fixture.stop(0);
    eventually(|| admin::remove_stopped_server(&fixture.pool, 0).ok());
    await_held(&client, 0..1, 0);
    let written = client.stats().writes.completed + CHUNKS as u64;
    drop(taken);
    eventually(|| (client.stats().writes.completed >= written).then_some(()));
    await_held(&client, 2..3, PAGES);
    fixture.stop(1);
    assert_whole(&stream);
}

#[test]
fn streams_that_wait_for_a_silent_server_hold_up_no_repair() {
    let fixture = Fixture::new(3, small(16_384));
    let (relay, client) = fixture.relayed_client(None);
    let client = Arc::new(client);
    let patient = StoreOptions::default().with_one_server(true).with_deadline(10 * TIMEOUT);
    let waiting = Vec::from_iter((0..64).map(|_| Stream::new(client.clone(), patient)));
    for stream in &waiting {
        stream.append(&noise(PAGE_SIZE)).and_then(|()| stream.trim()).unwrap();
        stream.append(&noise(PAGE_SIZE)).unwrap();
    }
    let stream = filled(&client, twice());
    relay.hold(1..usize::MAX);
    waiting.iter().for_each(|stream| stream.append(&[0; CHUNK_LEN - 1]).unwrap());
    relay.hold(0..usize::MAX);
    eventually(|| client.stats().servers[1..].iter().all(|it| it.held >= PAGES).then_some(()));
    assert_whole(&stream);
    relay.hold(0..0);
}

#[test]
fn a_stream_on_one_server_waits_out_its_servers_pause() {
    let mut fixture = Fixture::new(2, small(16_384));
    let (relay, client) = fixture.relayed_client(None);
    let client = Arc::new(client);
    let options = StoreOptions::default().with_one_server(true);
    let (options, mut tried) = (options.with_deadline(Duration::from_secs(5)), Vec::new());
    eventually(|| {
        let stream = Stream::new(client.clone(), options);
        stream.append(&noise(PAGE_SIZE)).and_then(|()| stream.trim()).unwrap();
        tried.push(stream);
        (client.stats().servers[0].held > 0).then_some(())
    });
    let stream = tried.into_iter().next_back().unwrap();
    stream.append(&noise(PAGE_SIZE)).unwrap();
    relay.hold(1..usize::MAX);
    stream.append(&noise(CHUNK_LEN - 1)).unwrap();
    relay.hold(0..usize::MAX);
    // The keeper takes a server for failed after 10 s.
    std::thread::sleep(Duration::from_secs(16));
    relay.hold(0..0);
    eventually(|| stream.trim().ok());
    assert_eq!(client.stats().servers[1].held, 0);
    fixture.stop(1);
    assert!(
        contents(&stream).unwrap() == [PAGE_SIZE, PAGE_SIZE, CHUNK_LEN - 1].map(noise).concat()
    );
}

#[test]
fn a_slow_drain_holds_up_no_repair() {
    let (mut fixture, _) = pool(&["a", "a", "b", "b"]);
    let (relay, client) = fixture.relayed_client(None);
    let client = Arc::new(client);
    // The copies of rack a begin on server 1, and take over 30 s to reach server 0.
    let mut taken = drain(&client);
    taken.retain(|page| page.server() == 0);
    let _streams = [(); 4].map(|()| filled(&client, twice()));
    drop(taken);
    client.flush(TIMEOUT).unwrap();
    let held = |server: usize| client.stats().servers[server].held;
    relay.delay(Duration::from_millis(150));
    admin::drain_server(&fixture.pool, 1).unwrap();
    eventually(|| (held(1) < 4 * PAGES).then_some(()));
    let (failing, spare) = if held(2) > held(3) { (2, 3) } else { (3, 2) };
    let before = held(spare);
    fixture.stop(failing);
    eventually(|| (held(spare) > before).then_some(()));
    relay.delay(Duration::ZERO);
}

/// Wipes server 0, and waits until the client has a new lease there. Nobody is told of the old one.
fn lose_first_lease(fixture: &Fixture, client: &Client) {
    let lost = client.stats().leases_lost;
    fixture.format(0, true).unwrap();
    eventually(|| {
        Some(client.stats()).filter(|it| it.leases_lost > lost && it.servers[0].reachable)
    });
}

#[test]
fn appends_keep_off_a_server_until_its_lost_lease_is_told() {
    let ((fixture, client), folder) = (pool(&[""; 3]), tempfile::tempdir().unwrap());
    lose_first_lease(&fixture, &client);
    let once = StoreOptions::default();
    let streams = [twice(), once, once.with_one_server(true)].map(|options| {
        let overflow = Overflow::directory(&folder).unwrap();
        let stream = Stream::with_overflow(client.clone(), options, overflow);
        stream.append(&noise(CHUNKS * CHUNK_LEN)).and_then(|()| stream.trim()).unwrap();
        stream
    });
    assert_eq!(client.stats().servers[0].held, 0);
    await_held(&client, 1..3, 4 * PAGES);
    streams.iter().for_each(assert_whole);

    assert!(matches!(client.grab(), Err(Error::LeaseLost { server: 0, .. })));
    let _later = filled(&client, twice());
    assert!(client.stats().servers[0].held > 0);
}

#[test]
fn an_append_that_needs_such_a_server_gives_the_notice() {
    for copies in [1, 2] {
        let (fixture, client) = pool(&[""; 2][..copies.into()]);
        let (folder, bytes) = (tempfile::tempdir().unwrap(), noise(CHUNKS * CHUNK_LEN));
        lose_first_lease(&fixture, &client);
        let overflow = Overflow::directory(&folder).unwrap();
        let stream = Stream::with_overflow(client.clone(), twice().with_copies(copies), overflow);
        assert!(matches!(stream.append(&bytes), Err(Error::LeaseLost { server: 0, .. })));
        stream.append(&bytes).and_then(|()| stream.trim()).unwrap();
        await_held(&client, 0..1, PAGES);
        assert_whole(&stream);
    }
}

#[test]
fn a_read_that_needs_such_a_server_gives_the_bytes_and_leaves_the_notice() {
    let (mut fixture, client) = pool(&[""; 2]);
    let stream = filled(&client, twice());
    lose_first_lease(&fixture, &client);
    eventually(|| (client.stats().writes.completed >= 3 * CHUNKS as u64).then_some(()));
    assert_whole(&stream);

    fixture.stop(1);
    assert_whole(&stream);
    assert!(matches!(client.grab(), Err(Error::LeaseLost { server: 0, .. })));
}

/// The client cannot tell whether the silent server still has the other copy, so the bytes are neither given nor called lost.
#[test]
fn a_read_waits_for_a_silent_copy_once_the_other_is_lost() {
    let (mut fixture, client) = pool(&[""; 2]);
    let stream = filled(&client, twice().with_deadline(Duration::from_secs(3)));
    fixture.stop(1);
    lose_first_lease(&fixture, &client);
    let error = stream.reader().next_chunk().unwrap_err();
    assert!(
        matches!(error, Error::Busy(Busy::Unreachable(servers)) if servers == [1]),
        "{error:?}"
    );
    fixture.restart(1);
    eventually(|| contents(&stream).ok());
    assert_whole(&stream);
}
