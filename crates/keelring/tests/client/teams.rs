//! A team gets its room, and no more, however slow its leader is.

use std::time::Duration;

use keelring::{Busy, Client, Error, Group, Options, PAGE_SIZE, StoreOptions, admin};
use keelring_harness::Warden;
use keelring_harness::fixture::{Fixture, TIMEOUT, await_adoption, eventually};

use crate::small;

const LIMIT: usize = 4_096;

fn red(fixture: &Fixture) -> (Client, Group) {
    let options = Options::default().with_name("red-1").with_deadline(TIMEOUT);
    let client = Client::connect(&fixture.pool, options).unwrap();
    let group = client.join_group("job", Duration::from_secs(3_600)).unwrap();
    (client, group)
}

/// As an engine does, which has a disk to fall back on.
fn hasty() -> StoreOptions {
    StoreOptions::default().with_one_server(true).with_full_wait(Duration::ZERO)
}

#[test]
fn a_put_that_waits_for_no_room_still_waits_for_its_grant() {
    let fixture = Fixture::with_warden(1, small(16_384));
    admin::set_team_limit(&fixture.pool, "red-*", Some(LIMIT as u64)).unwrap();
    let (_client, group) = red(&fixture);
    for _ in 0..4 {
        group.put_with(b"", &vec![7; LIMIT / 8 * PAGE_SIZE], hasty()).unwrap();
    }
}

#[test]
fn a_writer_without_a_leader_stops_at_its_teams_limit_and_goes_on_when_others_free() {
    let fixture = Fixture::new(1, small(16_384));
    let warden = Warden::start(&fixture.pool);
    await_adoption(&fixture.pool);
    admin::set_team_limit(&fixture.pool, "red-*", Some(LIMIT as u64)).unwrap();
    let ((_client, group), reader) = (red(&fixture), fixture.client());
    group.put(b"", b"rows").unwrap();
    drop(warden);

    let put = || group.put_with(b"", &vec![7; LIMIT / 8 * PAGE_SIZE], hasty());
    let parcels = Vec::from_iter(std::iter::from_fn(|| put().ok()).take(8));
    assert!((4..8).contains(&parcels.len()), "{} eighths of the limit were stored", parcels.len());
    reader.free_parcels(&parcels).unwrap();
    eventually(|| put().inspect_err(|it| assert!(matches!(it, Error::Busy(Busy::OverLimit)))).ok());
}

#[test]
fn puts_that_together_want_more_than_the_limit_are_refused_and_do_not_wait() {
    let fixture = Fixture::with_warden(1, small(1_024));
    admin::set_team_limit(&fixture.pool, "red-*", Some(2)).unwrap();
    let (_client, group) = red(&fixture);
    let put = || group.put_with(b"", &[7; 16 * PAGE_SIZE], hasty()).unwrap_err();
    std::thread::scope(|scope| {
        for puts in [(); 8].map(|()| scope.spawn(|| [(); 4].map(|()| put()))) {
            let errors = puts.join().unwrap();
            assert!(errors.iter().all(Error::is_full), "{errors:?}");
        }
    });
}

/// Such a seal needs a further page.
#[test]
fn a_team_seals_into_the_extensions_of_a_table() {
    let fixture =
        Fixture::with_warden(1, small(16_384).with_parcel_slots(8).with_usual_extensions());
    admin::set_team_limit(&fixture.pool, "red-*", Some(LIMIT as u64)).unwrap();
    let (_client, group) = red(&fixture);
    for _ in 0..16 {
        group.put(b"", &vec![7; LIMIT / 32 * PAGE_SIZE]).unwrap();
    }
    assert!(fixture.audit(0).table > 0);
}

#[test]
fn a_grab_beyond_the_limit_keeps_no_grant_from_a_small_one() {
    let fixture = Fixture::with_warden(1, small(1_024));
    admin::set_team_limit(&fixture.pool, "red-*", Some(16)).unwrap();
    let (client, _group) = red(&fixture);
    std::thread::scope(|scope| {
        scope.spawn(|| client.grab_exact(100, TIMEOUT, &mut Vec::new()));
        eventually(|| (client.stats().cold_grabs > 0).then_some(()));
        let page = client.grab_within(TIMEOUT / 3);
        admin::set_team_limit(&fixture.pool, "red-*", None).unwrap();
        page.unwrap();
    });
}
