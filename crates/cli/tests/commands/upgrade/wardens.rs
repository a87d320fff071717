//! From an old pool's wardens, however many it had, to a list of new ones.

use std::os::unix::fs::FileExt;

use keelring::admin::{self, Limit};
use keelring::{Error, ParcelError, Transport};
use keelring_control::state::groups::{ImportedGroup, ImportedGroups};
use keelring_control::state::import::Import;
use keelring_harness::{Site, Warden, await_wardens};
use keelring_protocol::layout::{GroupId, Label};
use keelring_protocol::map::Map;
use keelring_protocol::map::groups::GROUPS_MAX;

use super::format_12::{FOLDER, check_and_empty};
use super::old_pool::{self, MINUTE, connect, line, nodes_with_logs, parcels};
use crate::fixture::{command, eventually, fails, start, succeeds};

#[test]
fn the_guides_steps_keep_the_wardens_directories_and_the_clients_files() {
    let mut nodes = nodes_with_logs(FOLDER);
    let (file, mut old) = (nodes.pool_file(), nodes.pool.clone());
    old.wardens = Default::default();
    old.save(&file).unwrap();
    fails(&file, "upgrade", "--warden HOST:PORT");
    let addresses =
        [(); 3].map(|()| keelring_warden::local_list().unwrap().addresses.pop_first().unwrap());
    fails(
        &file,
        &format!("upgrade --warden {} --warden {}", addresses[0], addresses[1]),
        "one, three or five",
    );
    let line = format!("upgrade --warden {}", addresses.join(" --warden "));
    fails(&file, &line, "Copy the pool file to");
    fails(&file, &format!("upgrade --warden {}", addresses[0]), "already");

    // The third old warden's machine is replaced.
    let dir = |name: &str| nodes.dir().join(name).display().to_string();
    let dirs = ["old/warden-0", "old/warden-1", "new"].map(dir);
    let _wardens = [0, 1, 2].map(|at| {
        start(command(&file, &format!("warden --listen {} --dir {}", addresses[at], dirs[at])))
    });
    fails(&file, &line, "no log was found of the old wardens at 127.77.12.9:7414");
    fails(&file, &format!("{line} --log {}", dirs[2]), "has no log of an earlier release");
    assert!(
        succeeds(&file, &format!("{line} --log {}", dir("old/warden-2"))).contains("[0, 1, 2, 3]")
    );

    // From here on, everybody has a file without wardens.
    old.save(&file).unwrap();
    await_wardens(&old, 3).unwrap();
    check_and_empty(&mut nodes, &old);
}

#[test]
fn an_upgrade_without_a_voters_log_keeps_every_parcel_and_flags_every_group() {
    for missing in [&["warden-1"][..], &["warden-0", "warden-1", "warden-2"]] {
        let nodes = nodes_with_logs(FOLDER);
        let (file, old, _warden) =
            (nodes.pool_file(), nodes.dir().join("old"), Warden::start(&nodes.pool));
        missing.iter().for_each(|it| std::fs::remove_dir_all(old.join(it)).unwrap());
        _ = std::fs::remove_dir(old);
        let regions =
            || [0, 1, 2, 3].map(|it| std::fs::read(nodes.region(it)).unwrap().split_off(64 << 10));
        let before = regions();
        fails(&file, &line(&nodes, ""), "--without-logs");
        assert!(regions() == before);
        succeeds(&file, &line(&nodes, "--without-logs"));

        let (client, parcels) = (connect(&nodes.pool), parcels(FOLDER));
        assert!(parcels.iter().all(|it| it.is_at(&client, &it.reference.unwrap()) == it.is_live));
        for name in ["freed", "late", "pairs", "singles"] {
            let group = client.join_group(name, MINUTE).unwrap();
            assert!(
                matches!(group.list(), Err(Error::Parcel(ParcelError::PartlyLost { .. }))),
                "{name}"
            );
            let live = parcels.iter().filter(|it| it.is_live && it.group == name);
            assert_eq!(group.list_surviving().unwrap().len(), live.count(), "{name}");
        }
        assert!(client.join_group("new", MINUTE).unwrap().list().unwrap().is_empty());
        let map = admin::decided_settings(&nodes.pool).unwrap();
        assert_eq!(map.limits().next(), Some(("*", Limit::Pages(100_000_000))));
    }
}

#[test]
fn an_upgrade_refuses_logs_that_lack_a_decision_on_the_servers() {
    let nodes = nodes_with_logs(FOLDER);
    let _warden = Warden::start(&nodes.pool);
    // This is where format 12 has the serial of the last decision.
    let mark = crate::fixture::tamper(&nodes.pool, 3, |work| work.read(1976, 8));
    let later = u64::from_le_bytes(mark.try_into().unwrap()) + 1000;
    crate::fixture::tamper(&nodes.pool, 3, |work| work.write(1976, &later.to_le_bytes()));
    fails(&nodes.pool_file(), &line(&nodes, ""), "lack some of their decisions");
}

#[test]
fn keep_times_stand_still_while_the_jobs_return() {
    let nodes = old_pool::nodes();
    let _warden = old_pool::upgrade(&nodes, "");
    std::thread::sleep(std::time::Duration::from_secs(12));
    assert!(admin::groups(&nodes.pool).unwrap().iter().all(|it| it.time_left >= it.label.keep));
}

#[test]
fn a_copy_of_a_region_from_before_the_upgrade_is_not_upgraded_again() {
    let nodes = nodes_with_logs(FOLDER);
    let _warden = old_pool::upgrade(&nodes, "");
    let region = std::fs::File::options().write(true).open(nodes.region(1)).unwrap();
    region.write_all_at(&old_pool::regions(FOLDER)[1], 64 << 10).unwrap();
    fails(&nodes.pool_file(), &line(&nodes, ""), "an old copy of its region");
}

#[test]
fn three_wardens_take_the_most_groups_at_once_and_only_once() {
    let site = Site::new("old", 1, &[], Transport::Tcp, 1 << 30).unwrap().with_wardens(3).unwrap();
    let _wardens = [(); 3].map(|()| Warden::start(&site.pool));
    let send = |history, count: usize, limit| {
        let group = |id: u64| {
            let label = Label {
                name: format!("{id:064}"),
                owner: format!("{id:064}"),
                keep: MINUTE,
                born: id,
            };
            let (shares, exposure) = Default::default();
            (GroupId(id), ImportedGroup { label, has_name: true, shares, lost_on: None, exposure })
        };
        let (ended, outdated_groups, serial) = (Vec::new(), [].into(), count as u64);
        let groups = ImportedGroups {
            living: (1..=serial).map(group).collect(),
            ended,
            outdated_groups,
            forgotten_loss: None,
            serial,
        };
        let limits = [("*".into(), Limit::Pages(limit))].into();
        let mut map = Map::first(0, (&site.pool.servers, &[].into()), &limits, &[].into()).unwrap();
        map.history = history;
        let import = Import { map, geometries: [].into(), groups };
        eventually(|| admin::run(&site.pool, async |it| Ok(import.send(it.wardens).await?)).ok())
    };
    assert_eq!([send(5, GROUPS_MAX, 1), send(5, 0, 2)], [Ok(()), Ok(())]);
    assert!(send(6, 0, 3).unwrap_err().contains("another pool"));
    assert_eq!(
        admin::run(&site.pool, async |it| it.decided().await).unwrap().limit_of("any"),
        Some(1)
    );
    assert_eq!(admin::groups(&site.pool).unwrap().len(), GROUPS_MAX);
}
