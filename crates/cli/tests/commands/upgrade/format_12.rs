//! The pool and the three wardens' directories that `testing/format-12/make` has had commit 94b4ce5a fill. Server 4
//! was drained and removed. The wardens were killed while they moved the parcels of server 2, and a client while it
//! freed a pair.

use std::collections::BTreeMap;

use keelring::admin::{self, Limit, ServerState};
use keelring::{PAGE_SIZE, Pool};
use keelring_harness::Launcher;
use keelring_node::Node;

use super::old_pool::{INDEXES, MINUTE, connect, nodes_with_logs, pages, parcels, upgrade};
use crate::fixture::{eventually, succeeds};

pub const FOLDER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../testing/format-12");

/// Another pool of that commit, whose tables have grown into their extensions.
pub const EXTENDED: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../testing/format-12/extended");

fn expect_everything(pool: &Pool) {
    let mut groups = eventually(|| admin::groups(pool).ok());
    groups.retain(|it| it.label.name != INDEXES);
    let keeps = BTreeMap::from_iter(groups.iter().map(|it| (&*it.label.name, it.label.keep)));
    // Only the wardens' log knows of the empty group.
    let names = ["empty", "freed", "late", "pairs", "singles"];
    assert_eq!(keeps, names.map(|name| (name, 120 * MINUTE)).into());

    let (client, parcels) = (connect(pool), parcels(FOLDER));
    for parcel in &parcels {
        let is_there = parcel.is_at(&client, &parcel.reference.unwrap());
        assert_eq!(is_there, parcel.is_live, "{}", parcel.key);
    }
    for name in names.into_iter().chain(["new"]) {
        let group = client.join_group(name, MINUTE).unwrap();
        let listed = group.list().unwrap();
        let live = parcels.iter().filter(|it| it.is_live && it.group == name);
        let live = BTreeMap::from_iter(live.map(|it| (it.key.as_bytes(), it.reference.unwrap())));
        assert!(listed.iter().map(|it| (&it.key[..], it.reference)).eq(live), "{name}");
        if name == "new" {
            group.close().unwrap();
        }
    }
    let map = admin::decided_settings(pool).unwrap();
    let limits = [("*", Limit::Pages(100_000_000)), ("small-*", Limit::Pages(9))];
    assert_eq!(Vec::from_iter(map.limits()), limits);
    assert_eq!(Vec::from_iter(map.teams().map(|it| (it.0, it.1.limit))), [("red-*", 50_000)]);
}

/// Finishes the drain, and frees everything.
pub fn check_and_empty(nodes: &mut Launcher<Node>, pool: &Pool) {
    let file = nodes.pool_file();
    // The wardens finish the free, and free the copies of the round that was cut.
    let parcels = parcels(FOLDER);
    let copies = |group: &str| if group == "singles" { 1 } else { 2 };
    let live = || parcels.iter().filter(|it| it.is_live);
    let sealed =
        live().map(|it| copies(&it.group) * it.len.div_ceil(PAGE_SIZE) as u64).sum::<u64>();
    let in_groups = || {
        let groups = admin::groups(pool).ok()?.into_iter();
        let shares = groups.filter(|it| it.label.name != INDEXES).flat_map(|it| it.shares);
        Some(shares.map(|it| it.1).sum::<u64>())
    };
    eventually(|| in_groups().filter(|&pages| pages == sealed));
    expect_everything(pool);

    let map = admin::decided_settings(pool).unwrap();
    assert_eq!(map.server_state(2), ServerState::Draining);
    succeeds(&file, "server remove 2 --wait-s 60");
    nodes.stop(2);
    let pool = admin::configuration(pool).unwrap().pool;
    expect_everything(&pool);

    let client = connect(&pool);
    nodes.stop(0);
    let mut pairs = live().filter(|it| copies(&it.group) == 2);
    assert!(pairs.all(|it| it.is_at(&client, &it.reference.unwrap())));
    nodes.restart(0).unwrap();
    drop(client);
    connect(&pool).free_parcels(&Vec::from_iter(live().filter_map(|it| it.reference))).unwrap();
    eventually(|| pages(&pool).filter(|&pages| pages == (3 * 4096, 0)));
}

#[test]
fn a_pool_of_format_12_opens_whole_with_its_wardens_logs() {
    let mut nodes = nodes_with_logs(FOLDER);
    let _warden = upgrade(&nodes, "");
    let pool = nodes.pool.clone();
    check_and_empty(&mut nodes, &pool);
}

#[test]
fn an_upgrade_keeps_the_parcels_in_extensions() {
    let nodes = nodes_with_logs(EXTENDED);
    let _warden = upgrade(&nodes, "");
    let (client, parcels) = (connect(&nodes.pool), parcels(EXTENDED));
    let group = client.join_group("small", MINUTE).unwrap();
    let mut stored = Vec::from_iter((0..200).map(|key| group.put(&[key], &[key; 9]).unwrap()));
    assert!(parcels.iter().all(|it| it.is_at(&client, &it.reference.unwrap()) == it.is_live));
    stored.extend(parcels.iter().filter(|it| it.is_live).filter_map(|it| it.reference));
    assert_eq!(group.list().unwrap().len(), stored.len());
    client.free_parcels(&stored).unwrap();
    drop((group, client));
    let four = admin::configuration(&nodes.pool).unwrap().pool;
    eventually(|| pages(&four).filter(|&pages| pages == (4 * 4096, 0)));
}
