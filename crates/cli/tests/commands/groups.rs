//! `group end`, a team's limit, and what `status` says of both.

use std::path::Path;
use std::time::Duration;

use keelring::{Busy, Client, Error, Options, PAGE_SIZE, ParcelError, Pool};

use crate::fixture::{PAGES, TIMEOUT, cluster, eventually, fails, governed, json, spec, succeeds};

const KEEP: Duration = Duration::from_secs(600);

fn connect(file: &Path, name: &str) -> Client {
    Client::connect(&Pool::load(file).unwrap(), Options::default().with_name(name)).unwrap()
}

#[test]
fn a_join_without_a_warden_says_how_to_start_one() {
    let cluster = cluster(&spec(1));
    let options = Options::default().with_transfer_deadline(Duration::from_secs(2));
    let refusal =
        Client::connect(cluster.pool(), options).unwrap().join_group("job", KEEP).unwrap_err();
    assert!(matches!(refusal, Error::Busy(Busy::NoWarden)), "{refusal}");
    assert!(refusal.to_string().contains("keelring warden"));
}

#[test]
fn a_join_blames_the_servers_while_none_answers() {
    let mut cluster = governed(&spec(1));
    cluster.kill(0);
    let options = Options::default().with_transfer_deadline(Duration::from_secs(2));
    let refusal =
        Client::connect(cluster.pool(), options).unwrap().join_group("job", KEEP).unwrap_err();
    assert!(matches!(refusal, Error::Busy(Busy::Unreachable(_))), "{refusal}");
}

#[test]
fn a_group_ends_by_command_while_a_server_is_down_and_its_pages_come_back_with_that() {
    let mut cluster = governed(&spec(2));
    let (file, client) = (cluster.pool_file(), connect(&cluster.pool_file(), "engine"));
    let job = client.join_group("job", KEEP).unwrap();
    job.put(b"", &vec![7; (PAGES as usize + 1) * PAGE_SIZE]).unwrap();
    cluster.kill(1);
    fails(&file, "group end job --yes", "has ended for good");
    assert!(matches!(job.list(), Err(Error::Parcel(ParcelError::GroupEnded { .. }))));
    cluster.restart(1).unwrap();
    client.close().unwrap();
    let is_free = |server: usize| json(&file, "audit")["servers"][server]["free"] == PAGES;
    eventually(|| (is_free(0) && is_free(1)).then_some(()));
}

#[test]
fn a_teams_limit_binds_its_clients_and_their_groups_together() {
    let cluster = governed(&spec(2));
    let (file, limit) = (cluster.pool_file(), PAGES as usize / 2);
    succeeds(&file, &format!("limit {limit} --client red-* --together"));
    assert_eq!(json(&file, "limit")["teams"]["red-*"], limit);

    // Each seal leaves room for the next grab, and each group is far below the limit.
    let (first, bytes) = (connect(&file, "red-1"), vec![7; limit / 16 * PAGE_SIZE]);
    let put = |count| first.join_group(&format!("job-{count}"), KEEP)?.put(b"", &bytes);
    let (count, refusal) = (0..).find_map(|count| Some((count, put(count).err()?))).unwrap();
    assert!(matches!(refusal, Error::Busy(Busy::OverLimit)), "{refusal}");
    assert!((12..=16).contains(&count), "{count} sixteenths of the limit were stored");
    first.close().unwrap();

    let (second, blue, mut pages) = (connect(&file, "red-2"), connect(&file, "blue"), Vec::new());
    assert!(second.grab_exact(limit / 2, Duration::from_secs(1), &mut pages).is_err());
    blue.grab_exact(limit + 1, TIMEOUT, &mut pages).unwrap();
    let _member = blue.join_group("job-0", KEEP).unwrap();
    let status = json(&file, "status");
    assert!(status["teams"][0]["pages"].as_u64().unwrap() >= count * limit as u64 / 16);
    let shown =
        status["groups"].as_array().unwrap().iter().find(|it| it["name"] == "job-0").unwrap();
    assert!(
        shown["owner"] == "red-1" && shown["members"] == 1 && shown["pages"] == limit / 16,
        "{shown}"
    );

    (0..count).for_each(|count| {
        second.join_group(&format!("job-{count}"), KEEP).unwrap().close().unwrap()
    });
    eventually(|| second.grab_exact(limit / 2, TIMEOUT, &mut pages).ok());
    succeeds(&file, "limit --unset --client red-* --together");
    eventually(|| second.grab_exact(limit, TIMEOUT, &mut pages).ok());
}

#[test]
fn a_teams_saved_limit_comes_back_when_the_pool_is_made_again() {
    let cluster = crate::fixture::governed(&spec(1));
    let file = cluster.pool_file();
    succeeds(&file, "limit 77 --client red-* --together");
    succeeds(&file, "limit --save");

    let mut next = keelring_harness::fixture::Fixture::blank(1, spec(1).geometry());
    next.pool.teams = keelring::Pool::load(&file).unwrap().teams;
    let _warden = keelring_harness::Warden::start(&next.pool);
    next.format(0, false).unwrap();
    let map = keelring::admin::configuration(&next.pool).unwrap().settings;
    assert!(map.teams().map(|(pattern, team)| (pattern, team.limit)).eq([("red-*", 77)]));
}

#[test]
fn the_wardens_own_group_is_not_said_to_end() {
    let cluster = governed(&spec(2));
    let (file, client) = (cluster.pool_file(), connect(&cluster.pool_file(), "engine"));
    let server = client.join_group("job", KEEP).unwrap().put(b"", b"rows").unwrap().server();
    client.close().unwrap();
    succeeds(&file, &format!("server drain {server}"));
    succeeds(&file, &format!("server remove {server} --wait-s 30"));
    fails(&file, "group end keelring:indexes --yes", "ends by itself");
}

#[test]
fn status_prints_no_control_codes_of_a_groups_owner() {
    let cluster = governed(&spec(1));
    let client = connect(&cluster.pool_file(), "job\x1b[2J\nforged");
    let _job = client.join_group("shuffle", KEEP).unwrap();
    let status = || succeeds(&cluster.pool_file(), "status");
    let said = eventually(|| Some(status()).filter(|it| it.contains("shuffle")));
    assert!(!said.contains('\x1b'), "{said:?}");
}
