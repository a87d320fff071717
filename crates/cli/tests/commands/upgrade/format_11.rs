//! The pool and the warden's directory that `testing/format-11/make` has had commit e47feb22 fill. Server 4 was
//! drained and removed, and the warden was killed while it moved the parcels of server 2.

use std::collections::BTreeMap;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use keelring::Pool;
use keelring::admin::{self, Limit};
use keelring_harness::{Launcher, Warden};
use keelring_node::Node;
use keelring_protocol::layout::{HEADER_LEN, Header, Layout, Part, Slot, SlotState};

use super::old_pool::{INDEXES, MINUTE, connect, line, nodes_with_logs, pages, parcels, upgrade};
use crate::fixture::{command, eventually, fails, succeeds, tamper};

pub const FOLDER: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../testing/format-11");

pub fn nodes() -> Launcher<Node> {
    nodes_with_logs(FOLDER)
}

fn expect_everything(pool: &Pool) {
    let (client, parcels) = (connect(pool), parcels(FOLDER));
    for parcel in &parcels {
        assert_eq!(
            parcel.is_at(&client, &parcel.reference.unwrap()),
            parcel.is_live,
            "{}",
            parcel.key
        );
    }
    for name in ["late", "pairs", "singles"] {
        let listed = client.join_group(name, MINUTE).unwrap().list().unwrap();
        let live = parcels.iter().filter(|it| it.is_live && it.group == name);
        let live = BTreeMap::from_iter(live.map(|it| (it.key.as_bytes(), it.reference.unwrap())));
        assert!(listed.iter().map(|it| (&it.key[..], it.reference)).eq(live), "{name}");
    }
    let labels = admin::groups(pool).unwrap().into_iter().map(|it| it.label);
    assert!(labels.filter(|it| it.name != INDEXES).map(|it| it.keep).eq([120 * MINUTE; 3]));
    let map = admin::decided_settings(pool).unwrap();
    assert_eq!(Vec::from_iter(map.limits()), [("*", Limit::Pages(100_000_000))]);
}

/// Finishes the drain, and frees everything.
pub fn check_and_empty(nodes: &mut Launcher<Node>) {
    expect_everything(&nodes.pool);
    succeeds(&nodes.pool_file(), "server remove 2 --wait-s 60");
    nodes.stop(2);
    let pool = admin::configuration(&nodes.pool).unwrap().pool;
    expect_everything(&pool);

    let (client, parcels) = (connect(&pool), parcels(FOLDER));
    nodes.stop(0);
    let mut pairs = parcels.iter().filter(|it| it.is_live && it.group != "singles");
    assert!(pairs.all(|it| it.is_at(&client, &it.reference.unwrap())));
    nodes.restart(0).unwrap();
    drop(client);
    connect(&pool)
        .free_parcels(&Vec::from_iter(parcels.iter().filter_map(|it| it.reference)))
        .unwrap();
    eventually(|| pages(&pool).filter(|&pages| pages == (3 * 4096, 0)));
}

#[test]
fn an_upgrade_keeps_pairs_moved_parcels_a_drain_and_the_wardens_log() {
    let mut nodes = nodes();
    let file = nodes.pool_file();
    let _warden = Warden::start(&nodes.pool);
    nodes.restart(4).unwrap();
    for line in ["status", "doctor", "format --seats 32", "format --server 4 --seats 32"] {
        fails(&file, line, "keelring upgrade");
    }
    nodes.stop(4);
    nodes.stop(3);
    fails(&file, &line(&nodes, ""), "--lost 3");
    nodes.restart(3).unwrap();
    fails(&file, "upgrade", "no log was found of the old wardens at 127.77.11.9:7412");
    assert!(succeeds(&file, &line(&nodes, "")).contains("[0, 1, 2, 3]"));
    assert!(succeeds(&file, "upgrade").contains("already"));
    check_and_empty(&mut nodes);
}

/// Each part in the pool, with its server and the addresses of its first page and of its slot's word.
pub fn parts(pool: &Pool) -> Vec<(Part, usize, Option<u64>, u64)> {
    let on_server = |server| {
        let read = |address, len| tamper(pool, server, |work| work.read(address, len));
        let header = Header::decode(&read(0, HEADER_LEN)).unwrap();
        let layout = Layout::new(header.geometry, header.format_id);
        Vec::from_iter(layout.table().filter_map(|slot| {
            let word =
                Slot::from_word(u64::from_le_bytes(*read(layout.slot(slot), 8).first_chunk()?));
            let body =
                (word.state == SlotState::Full).then(|| read(layout.part(slot), Part::LEN))?;
            let part = layout.decode_part(slot, word.stamp, &body)?;
            let page = part.pages.first().map(|&it| layout.page(it));
            Some((part, server, page, layout.slot(slot)))
        }))
    };
    (0..4).flat_map(on_server).collect()
}

#[test]
fn an_upgrade_marks_the_moved_parts() {
    let nodes = nodes();
    drop(upgrade(&nodes, ""));
    // The drain of server 2 was under way, so no index has some of its moved parts.
    let mark = |(part, ..): (Part, _, _, _)| (part.birth?.server() == 4).then_some(part.is_named);
    let marks = Vec::from_iter(parts(&nodes.pool).into_iter().filter_map(mark));
    assert!(!marks.is_empty() && !marks.contains(&false), "{marks:?}");
}

#[test]
fn an_upgrade_that_can_read_no_index_refuses_or_keeps_the_moved_parts() {
    let indexes = {
        let nodes = nodes();
        drop(upgrade(&nodes, ""));
        parts(&nodes.pool).into_iter().filter(|(part, ..)| part.key == Some(Vec::new()))
    };
    let mut nodes = nodes();
    for (_, server, page, _) in indexes {
        let file = File::options().write(true).open(nodes.region(server)).unwrap();
        file.write_all_at(&[7; 8], (64 << 10) + page.unwrap()).unwrap();
    }
    let regions =
        || [0, 1, 2, 3].map(|it| std::fs::read(nodes.region(it)).unwrap().split_off(64 << 10));
    let (before, _warden) = (regions(), Warden::start(&nodes.pool));
    fails(&nodes.pool_file(), &line(&nodes, ""), "--without-indexes");
    assert!(regions() == before);
    succeeds(&nodes.pool_file(), &line(&nodes, "--without-indexes"));
    check_and_empty(&mut nodes);
}

#[test]
fn an_upgrade_makes_the_short_lease_30_s_unless_told_otherwise() {
    for (flags, seconds) in [("", 30), ("--lease-s 4", 4), ("--lease-s 90", 90)] {
        let nodes = nodes();
        let _warden = upgrade(&nodes, flags);
        let leases = [0, 1, 2, 3].map(|it| admin::geometry(&nodes.pool, it).unwrap().lease);
        assert_eq!(leases, [Duration::from_secs(seconds); 4]);
    }
}

#[test]
fn an_upgrade_frees_the_pages_of_killed_clients_whatever_their_leases() {
    let nodes = nodes();
    drop(upgrade(&nodes, "--lease-s 3600"));
    for server in 0..4 {
        let audit = admin::audit(&nodes.pool, server).unwrap();
        assert!(audit.is_sound() && audit.free + audit.sealed == 4096, "{audit:?}");
    }
}

#[test]
fn upgrades_of_format_11_that_run_at_once_lose_nothing() {
    let mut nodes = nodes();
    let (file, line, _warden) = (nodes.pool_file(), line(&nodes, ""), Warden::start(&nodes.pool));
    std::thread::scope(|threads| {
        for _ in 0..3 {
            threads.spawn(|| command(&file, &line).output().unwrap());
        }
    });
    succeeds(&file, &line);
    check_and_empty(&mut nodes);
}

#[test]
fn a_server_that_was_called_lost_is_upgraded_when_it_returns() {
    let mut nodes = nodes();
    let _warden = Warden::start(&nodes.pool);
    nodes.stop(1);
    assert!(succeeds(&nodes.pool_file(), &line(&nodes, "--lost 1")).contains("[0, 2, 3]"));
    nodes.restart(1).unwrap();
    assert!(succeeds(&nodes.pool_file(), "upgrade").contains("[1]"));
    check_and_empty(&mut nodes);
}
