//! The pool and the three wardens' directories that `testing/format-12/make` has had commit 94b4ce5a fill. Server 4
//! was drained and removed. The wardens were killed while they moved the parcels of server 2, and a client while it
//! freed a pair.

use std::collections::BTreeMap;
use std::fs::File;
use std::process::Command;

use keelring::admin::{self, Limit, ServerState};
use keelring::{PAGE_SIZE, Pool};

use super::old_pool::{INDEXES, MINUTE, connect, nodes_on, pages, parcels, regions};
use crate::fixture::{command, eventually, start, succeeds};

const FOLDER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../testing/format-12");

/// The wardens' address, which the servers list with three ports from 7412.
const WARDENS: &str = "127.77.12.9";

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

#[test]
fn a_pool_of_format_12_opens_whole_with_its_wardens_logs() {
    let turn = File::create(std::env::temp_dir().join(format!("keelring-{WARDENS}"))).unwrap();
    turn.lock().unwrap();
    let regions = regions(FOLDER);
    let mut nodes = nodes_on(&regions, u64::from_le_bytes(regions[0].as_chunks().0[4]));
    let (file, mut tar) = (nodes.pool_file(), Command::new("tar"));
    tar.args(["--no-same-owner", "-xmzf", &format!("{FOLDER}/wardens.tar.gz"), "-C"]);
    assert!(tar.arg(nodes.dir()).status().unwrap().success());
    let _wardens = [0, 1, 2].map(|warden| {
        let (port, dir) = (7412 + warden, nodes.dir().join(format!("warden-{warden}")));
        start(command(&file, &format!("warden --listen {WARDENS}:{port} --dir {}", dir.display())))
            .0
    });

    // The wardens finish the free, and free the copies of the round that was cut.
    let parcels = parcels(FOLDER);
    let copies = |group: &str| if group == "singles" { 1 } else { 2 };
    let live = || parcels.iter().filter(|it| it.is_live);
    let sealed =
        live().map(|it| copies(&it.group) * it.len.div_ceil(PAGE_SIZE) as u64).sum::<u64>();
    let in_groups = || {
        let groups = admin::groups(&nodes.pool).ok()?.into_iter();
        let shares = groups.filter(|it| it.label.name != INDEXES).flat_map(|it| it.shares);
        Some(shares.map(|it| it.1).sum::<u64>())
    };
    eventually(|| in_groups().filter(|&pages| pages == sealed));
    expect_everything(&nodes.pool);

    let map = admin::decided_settings(&nodes.pool).unwrap();
    assert_eq!(map.server_state(2), ServerState::Draining);
    succeeds(&file, "server remove 2 --wait-s 60");
    nodes.stop(2);
    let pool = admin::configuration(&nodes.pool).unwrap().pool;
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
