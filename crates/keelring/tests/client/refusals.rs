//! A refusal gives its true reason. The pool is full only if every server is, and a team only if it was counted.

use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use keelring::stream::{CHUNK_LEN, Overflow, Stream};
use keelring::{Busy, Client, Error, Options, PAGE_SIZE, Page, ParcelError, StoreOptions, admin};
use keelring_harness::fixture::{Fixture, TIMEOUT, await_adoption, drain, eventually};

use crate::small;
use crate::stream::{contents, noise};

const HOUR: Duration = Duration::from_secs(3_600);

/// Takes the pool's free pages, except for so many on each server.
fn leave_free(client: &Client, left: impl Fn(usize) -> usize) -> Vec<Page> {
    let (mut pages, mut left) = (drain(client), Vec::from_iter((0..16).map(left)));
    pages.retain(|page| {
        let left = &mut left[page.server()];
        left.checked_sub(1).map(|fewer| *left = fewer).is_none()
    });
    client.flush(TIMEOUT).unwrap();
    pages
}

fn is_silent(error: &Error, server: usize) -> bool {
    matches!(error, Error::Busy(Busy::Unreachable(servers)) if *servers == [server])
}

#[test]
fn a_pool_whose_only_room_is_on_a_silent_server_is_not_full() {
    // A client of the larger pool stops borrowing from the silent server.
    for servers in [3, 8] {
        let mut fixture = Fixture::new(servers, small(512)).governed();
        let (client, folder) = (Arc::new(fixture.client()), tempfile::tempdir().unwrap());
        let group = client.join_group("job", HOUR).unwrap();
        let _taken = leave_free(&client, |server| [usize::MAX, 64].get(server).map_or(0, |&it| it));
        fixture.stop(0);
        let (bytes, hasty) =
            (noise(CHUNK_LEN), StoreOptions::default().with_full_wait(Duration::ZERO));
        // Server 1 has room for one copy of the shorter parcel.
        let ways = [
            (hasty, CHUNK_LEN),
            (hasty.with_one_server(true), CHUNK_LEN),
            (hasty.with_copies(2), 100),
        ];
        for (options, len) in ways {
            let error = group.put_with(b"", &bytes[..len], options).unwrap_err();
            assert!(is_silent(&error, 0), "{servers} servers, {options:?}: {error:?}");
        }
        let newcomer =
            fixture.client().join_group("job", HOUR).unwrap().put_with(b"", &bytes, hasty);
        assert!(!newcomer.as_ref().unwrap_err().is_full(), "{newcomer:?}");

        let stream = Stream::with_overflow(client, hasty, Overflow::directory(&folder).unwrap());
        stream.append(&bytes).and_then(|()| stream.trim()).unwrap();
        assert!(contents(&stream).unwrap() == bytes);

        fixture.restart(0);
        eventually(|| group.put(b"", &bytes).ok());
        eventually(|| {
            group.put_with(b"", &noise(600 * PAGE_SIZE), hasty).err().filter(Error::is_full)
        });
    }
}

#[test]
fn a_draining_server_does_not_end_the_wait_for_a_silent_pool() {
    let mut fixture = Fixture::new(2, small(1_024)).governed();
    let client = fixture.client();
    let (group, _pages) = (client.join_group("job", HOUR).unwrap(), drain(&client));
    admin::drain_server(&fixture.pool, 0).unwrap();
    eventually(|| client.stats().servers[0].draining.then_some(()));
    fixture.stop(1);
    sleep(Duration::from_secs(4));
    let options = StoreOptions::default().with_one_server(true).with_full_wait(Duration::ZERO);
    for turn in 0..4 {
        let (began, options) = (Instant::now(), options.with_turn(turn));
        let outcome =
            group.put_with(b"", b"rows", options.with_deadline(Duration::from_millis(500)));
        assert!(!outcome.unwrap_err().is_full() && began.elapsed() > Duration::from_millis(450));
    }
}

#[test]
fn a_chunk_leaves_a_drain_for_its_overflow_if_the_only_room_is_on_a_failed_server() {
    let mut fixture = Fixture::new(3, small(512)).governed();
    let (client, folder) = (Arc::new(fixture.client()), tempfile::tempdir().unwrap());
    let mut taken = leave_free(&client, |server| if server == 0 { usize::MAX } else { 0 });
    let (bytes, overflow) = (noise(CHUNK_LEN), Overflow::directory(&folder).unwrap());
    let stream = Stream::with_overflow(client.clone(), StoreOptions::default(), overflow);
    stream.append(&bytes).and_then(|()| stream.trim()).unwrap();
    taken.retain(|page| page.server() == 2);
    client.flush(TIMEOUT).unwrap();
    fixture.stop(1);
    admin::drain_server(&fixture.pool, 0).unwrap();
    eventually(|| (client.stats().servers[0].held == 0).then_some(()));
    assert!(contents(&stream).unwrap() == bytes);
}

#[test]
fn a_writer_on_one_server_chooses_one_with_room_for_all_its_bytes() {
    let bytes = noise(1_024 * PAGE_SIZE + 100);
    // The first turn is that of the server which has room for only some of them.
    let options = StoreOptions::default().with_one_server(true).with_turn(0);
    for drains in [true, false] {
        let fixture = Fixture::new(3, small(2_048)).governed();
        let client = fixture.client();
        let _taken =
            leave_free(&client, |server| [usize::from(drains) * 2_048, 300, 2_048][server.min(2)]);
        let mut writer = client.join_group("job", HOUR).unwrap().writer_with(options);
        let (first, rest) = bytes.split_at(if drains { 512 * PAGE_SIZE } else { 100 });
        writer.append(first).unwrap();
        if drains {
            admin::drain_server(&fixture.pool, 0).unwrap();
            assert_eq!(client.next_drain(TIMEOUT).unwrap(), Some(0));
        }
        writer.append(rest).unwrap();
        let parcel = client.open_parcel(&writer.seal(b"").unwrap()).unwrap();
        let mut found = vec![0; bytes.len()];
        parcel.read_at(0, &mut found).unwrap();
        assert!(found == bytes && parcel.servers() == [2]);
    }
}

#[test]
fn a_pair_that_finds_no_place_for_its_group_is_told_so() {
    // Each server has a place for one group.
    let fixture = Fixture::new(8, small(512).with_parcel_slots(4)).governed();
    for server in 0..8 {
        admin::set_rack(&fixture.pool, server, if server < 2 { "a" } else { "b" }).unwrap();
    }
    let client = fixture.client();
    let (first, mut pages) = (client.join_group("first", HOUR).unwrap(), drain(&client));
    for server in 0..2 {
        let at = pages.iter().position(|page| page.server() == server).unwrap();
        first.seal(b"", &mut vec![pages.swap_remove(at)], 1).unwrap();
    }
    client.return_confirmed(pages, TIMEOUT).unwrap();
    let options = StoreOptions::default().with_copies(2).with_full_wait(Duration::ZERO);
    for _ in 0..8 {
        let outcome =
            fixture.client().join_group("second", HOUR).unwrap().put_with(b"", b"rows", options);
        assert!(
            matches!(outcome, Err(Error::Parcel(ParcelError::TooManyGroups { .. }))),
            "{outcome:?}"
        );
    }
}

#[test]
fn a_team_that_cannot_be_counted_is_neither_called_full_nor_let_past_its_limit() {
    let mut fixture = Fixture::new(2, small(2_048));
    let warden = keelring_harness::Warden::start(&fixture.pool);
    await_adoption(&fixture.pool);
    let options = Options::default().with_name("red-1").with_deadline(TIMEOUT);
    let [idle, holder, client] =
        [(); 3].map(|()| Client::connect(&fixture.pool, options.clone()).unwrap());
    let [_unseen, mut seen] = [(&idle, 1), (&holder, 0)].map(|(owner, server)| {
        let mut pages = drain(owner);
        pages.retain(|page| page.server() == server);
        pages.truncate(500);
        owner.flush(TIMEOUT).unwrap();
        pages
    });
    let grab = || client.grab_within(Duration::from_millis(200));
    admin::set_team_limit(&fixture.pool, "red-*", Some(1_000)).unwrap();
    let is_full =
        |it: &Client| matches!(it.grab_within(Duration::ZERO), Err(Error::Busy(Busy::OverLimit)));
    eventually(|| is_full(&idle).then_some(()));
    sleep(Duration::from_secs(2));
    assert!(is_full(&client));
    drop(warden);
    fixture.stop(1);

    // The first count shows half of the team's pages. The others may still lie on the silent server.
    let began = Instant::now();
    eventually(|| {
        Some(grab().unwrap_err())
            .filter(|it| is_silent(it, 1) && began.elapsed() > Duration::from_secs(8))
    });
    seen.truncate(200);
    holder.flush(TIMEOUT).ok();
    eventually(|| grab().ok());
    assert!(client.grab_exact(400, Duration::from_secs(1), &mut Vec::new()).is_err());
}
