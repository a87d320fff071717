//! `keelring upgrade`, on regions that commits 325c1a76, e47feb22 and 94b4ce5a have left in the middle of their work.

mod format_11;
mod format_12;
mod from_a_disk;
mod interrupted;
mod old_pool;
mod repairs;
mod wardens;

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::process::Command;
use std::time::{Duration, Instant};

use keelring::{Client, Error, Options, ParcelError, Pool, Transport, admin};
use keelring_harness::{Site, Warden};
use keelring_protocol::layout::{Geometry, HEADER_LEN, Header};
use keelring_upgrade::upgraded_geometry;
use rustix::process::{Pid, Signal, kill_process};

use crate::fixture::{KEELRING, command, eventually, fails, start, succeeds};
use old_pool::{FOLDER, MINUTE, check_and_empty, connect, nodes, pages, parcels, upgrade};

#[test]
fn an_upgrade_keeps_every_parcel_group_and_setting() {
    let mut nodes = nodes();
    let file = nodes.pool_file();
    nodes.restart(4).unwrap();
    for line in ["status", "doctor", "audit", "limit", "format --seats 32"] {
        fails(&file, line, "keelring upgrade");
    }
    let refusal = Client::connect(&nodes.pool, Options::default()).unwrap_err();
    assert!(refusal.to_string().contains("keelring upgrade"), "{refusal}");

    let _warden = Warden::start(&nodes.pool);
    assert!(succeeds(&file, "upgrade").contains("[0, 1, 2, 3]"));
    assert!(succeeds(&file, "upgrade").contains("already"));
    check_and_empty(&nodes.pool, FOLDER);
}

#[test]
fn an_upgrade_needs_every_server_that_is_not_given_up() {
    let mut nodes = nodes();
    let file = nodes.pool_file();
    nodes.stop(3);
    let _warden = Warden::start(&nodes.pool);
    fails(&file, "upgrade", "--lost 3");
    fails(&file, "upgrade --lost 3 --lost 9", "no server 9");
    fails(&file, "status", "format version 7");
    succeeds(&file, "upgrade --lost 3");

    let client = connect(&nodes.pool);
    let list = |name| client.join_group(name, MINUTE).unwrap().list();
    assert_eq!(list("partial").unwrap().len(), 1);
    assert!(matches!(list("kept"), Err(Error::Parcel(ParcelError::PartlyLost { .. }))));
    for parcel in parcels(FOLDER).iter().filter(|it| it.key.starts_with("on-")) {
        assert_eq!(parcel.is_at(&client, &parcel.reference.unwrap()), parcel.key != "on-3");
    }
    let vanished = list("only on server 3");
    assert!(matches!(vanished, Err(Error::Parcel(ParcelError::PartlyLost { server: 3 }))));
    succeeds(&file, "group accept-loss");
    assert!(list("later").unwrap().is_empty());
}

#[test]
fn a_blank_server_founds_no_pool_beside_one_that_awaits_its_upgrade() {
    let mut nodes = nodes();
    let file = nodes.pool_file();
    nodes.restart(4).unwrap();
    let _warden = Warden::start(&nodes.pool);
    fails(&file, "format --server 4 --seats 32", "awaits its upgrade");
    fails(&file, "format --server 4 --seats 32 --force", "awaits its upgrade");
    for line in ["status", "doctor"] {
        fails(&file, line, "upgrade --lost 4");
    }
    succeeds(&file, "upgrade");
    check_and_empty(&nodes.pool, FOLDER);
}

#[test]
fn a_node_that_doubts_its_region_is_not_called_lost() {
    if !Command::new("unshare").args(["-Ur", "--ipc", "true"]).status().is_ok_and(|it| it.success())
    {
        return keelring_harness::skip("this user cannot make namespaces");
    }
    let site = Site::new("old", 1, &[], Transport::Tcp, 0).unwrap();
    let file = site.pool_file();
    let line = format!("memnode --server 0 --size 8MiB --region {}", site.region(0).display());
    let mut node = start(command(&file, &line)).0;
    let warden = Warden::start(&site.pool);
    succeeds(&file, "format --seats 16");
    drop(warden);
    kill_process(Pid::from_child(node.child()), Signal::TERM).unwrap();
    node.child().wait().unwrap();
    let mut contained = Command::new("unshare");
    contained.args(["-Ur", "--ipc", KEELRING]).args(line.split(' ')).env("KEELRING_POOL", &file);
    let _node = start(contained);
    fails(&file, "upgrade", "--assume-current");
}

#[test]
fn a_group_that_is_closed_while_an_upgraded_server_is_silent_stays_closed() {
    let mut nodes = nodes();
    let mut warden = upgrade(&nodes, "");
    nodes.stop(3);
    let again = admin::groups(&nodes.pool).unwrap().into_iter().find(|it| it.label.name == "again");
    // The group has a share on the silent server.
    admin::end_group_by_id(&nodes.pool, again.unwrap().id).unwrap_err();

    warden.restart(&nodes.pool);
    nodes.restart(3).unwrap();
    let client = connect(&nodes.pool);
    let list = |name| {
        let group = client.join_group(name, MINUTE).unwrap();
        eventually(|| Some(group.list()).filter(|it| !matches!(it, Err(Error::Busy(_))))).unwrap()
    };
    assert_eq!(list("kept").len(), 12);
    assert!(list("again").is_empty());
    let groups = admin::groups(&nodes.pool).unwrap();
    assert!(groups.iter().all(|it| it.label.name != "again" || it.label.keep == MINUTE));
}

#[test]
fn upgrades_that_run_at_once_lose_nothing() {
    for gap in [0, 5, 20].map(Duration::from_millis) {
        let nodes = nodes();
        let (file, _warden) = (nodes.pool_file(), Warden::start(&nodes.pool));
        std::thread::scope(|threads| {
            for _ in 0..3 {
                threads.spawn(|| command(&file, "upgrade").output().unwrap());
                std::thread::sleep(gap);
            }
        });
        succeeds(&file, "upgrade");
        check_and_empty(&nodes.pool, FOLDER);
    }
}

#[test]
fn a_server_that_is_lost_just_after_an_upgrade_is_reported_even_by_wiped_wardens() {
    for is_wiped in [false, true] {
        let mut nodes = nodes();
        let (file, mut warden) = (nodes.pool_file(), upgrade(&nodes, ""));
        nodes.stop(3);
        succeeds(&file, "server drain 3");
        succeeds(&file, "server remove 3 --force --stopped");
        if is_wiped {
            drop(warden);
            warden = Warden::start_empty(&nodes.pool);
            crate::fixture::await_wait(&nodes.pool, "keelring recover");
            succeeds(&file, "recover");
        }
        let client = connect(&nodes.pool);
        // Wardens that have their log know that no group had the second name.
        for (name, is_lost) in [("kept", true), ("only on server 3", is_wiped)] {
            let group = client.join_group(name, MINUTE).unwrap();
            let list =
                eventually(|| Some(group.list()).filter(|it| !matches!(it, Err(Error::Busy(_)))));
            let says_so = matches!(list, Err(Error::Parcel(ParcelError::PartlyLost { .. })));
            assert_eq!(says_so, is_lost, "{name}: {list:?}");
        }
        drop(warden);
    }
}

#[test]
fn a_drain_after_an_upgrade_loses_nothing() {
    let mut nodes = nodes();
    let file = nodes.pool_file();
    let _warden = upgrade(&nodes, "");
    succeeds(&file, "server drain 1");
    succeeds(&file, "server remove 1 --wait-s 30");
    nodes.stop(1);

    let (client, parcels) = (connect(&nodes.pool), parcels(FOLDER));
    let stored =
        || parcels.iter().filter(|it| it.is_live).filter_map(|it| Some((it, it.reference?)));
    assert!(stored().all(|(parcel, reference)| parcel.is_at(&client, &reference)));
    let kept = client.join_group("kept", MINUTE).unwrap();
    assert_eq!(kept.list().unwrap().len(), 12);

    client.join_group("cut", MINUTE).unwrap().close().unwrap();
    client
        .free_parcels(&Vec::from_iter(stored().filter(|it| it.0.key != "on-0").map(|it| it.1)))
        .unwrap();
    assert_eq!(eventually(|| kept.list().ok()).len(), 1);
}

#[test]
fn an_upgraded_table_grows_as_the_old_parcels_go() {
    let site = Site::new("full", 1, &[], Transport::Tcp, 0).unwrap();
    let (file, geometry) = (site.pool_file(), Geometry::new(4096));
    let line = format!("memnode --server 0 --size 20MiB --region {}", site.region(0).display());
    let _node = start(command(&file, &line));
    let mut warden = Warden::start(&site.pool);
    let fixed = geometry.with_seats(32).with_parcel_slots(geometry.parcel_slots);
    let format =
        admin::Format { geometry: upgraded_geometry(fixed, false), shuffle: None, force: false };
    admin::format(&site.pool, 0, &format).unwrap();
    let fill = || {
        let client = connect(&site.pool);
        let group = client.join_group("job", MINUTE).unwrap();
        Vec::from_iter(std::iter::from_fn(|| match group.put(b"key", b"rows") {
            Err(Error::Parcel(ParcelError::TableFull { .. })) => None,
            outcome => Some(outcome.unwrap()),
        }))
    };
    let old = fill();

    // An upgrade gives a full table of format 7 such a header.
    warden.stop();
    let region = File::options().read(true).write(true).open(site.region(0)).unwrap();
    let mut bytes = [0; HEADER_LEN];
    region.read_exact_at(&mut bytes, 64 << 10).unwrap();
    let mut header = Header::decode(&bytes).unwrap();
    header.geometry = header.geometry.with_usual_extensions();
    region.write_all_at(&header.encode(), 64 << 10).unwrap();
    warden.restart(&site.pool);

    assert!(fill().is_empty());
    connect(&site.pool).free_parcels(&old).unwrap();
    let new = fill();
    assert_eq!(new.len() as u32, geometry.parts_max());
    connect(&site.pool).free_parcels(&new).unwrap();
    eventually(|| pages(&site.pool).filter(|&pages| pages == (4096, 0)));
}

#[test]
#[ignore = "needs the folder of a pool that testing/format-7/make has left, in FORMAT_7"]
fn a_large_pool_keeps_everything_in_the_files_of_its_old_nodes() {
    let folder = PathBuf::from(std::env::var_os("FORMAT_7").unwrap());
    let file = folder.join("pool.toml");
    let _nodes = [0, 1, 2, 3, 5].map(|node| {
        let (host, region) = (node + 1, folder.join(format!("server-{node}")));
        let flags =
            format!("--listen 127.77.7.{host}:7407 --region {} --size 258GiB", region.display());
        start(command(&file, &format!("memnode {flags}")))
    });
    let mut pool = Pool::load(&file).unwrap();
    pool.wardens = keelring_warden::local_list().unwrap();
    pool.save(&file).unwrap();
    let (_warden, began) = (Warden::start(&pool), Instant::now());
    println!("{} after {:?}", succeeds(&file, "upgrade"), began.elapsed());
    assert_eq!(admin::configuration(&pool).unwrap().settings.added(), [4].into());
    check_and_empty(&pool, folder);
}
