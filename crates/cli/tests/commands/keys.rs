//! What `key status` learns from the wardens, and what a job's pool file can do.

use std::path::{Path, PathBuf};

use keelring::{Key, Pool, admin};
use keelring_harness::free_address;
use keelring_lab::workload::PoolSpec;
use keelring_protocol::council::{Request, encode};
use keelring_protocol::map::{self, Command, Order};
use keelring_verbs::rpc::Line;

use crate::fixture::{
    Holder, cluster, command, eventually, fails, governed, json, spec, start, succeeds, warden,
};

/// A copy of the pool file, with a change.
fn variant(file: &Path, name: &str, change: impl FnOnce(&mut Pool)) -> PathBuf {
    let (mut pool, copy) = (Pool::load(file).unwrap(), file.with_file_name(name));
    change(&mut pool);
    pool.save(&copy).unwrap();
    copy
}

/// The pool file as it was before the pool had an operator's key.
fn former(file: &Path) -> PathBuf {
    variant(file, "former.toml", |it| it.operator_key = None)
}

#[track_caller]
fn until_it_succeeds(file: &Path, line: &str) {
    eventually(|| command(file, line).output().unwrap().status.success().then_some(()));
}

/// Waits until each warden has read this file's keys.
#[track_caller]
fn await_wardens_keys(file: &Path) {
    let pool = Pool::load(file).unwrap();
    let keys = Ok(Some(pool.keyring().keys().into()));
    eventually(|| admin::warden_keys(&pool).unwrap().iter().all(|it| it.1 == keys).then_some(()));
}

#[test]
fn a_paused_client_that_has_lost_its_lease_still_shows_its_old_key() {
    let cluster = governed(&spec(1));
    let file = cluster.pool_file();
    succeeds(&file, "key add");
    let both = file.with_file_name("both.toml");
    std::fs::copy(&file, &both).unwrap();
    let holder = Holder::new(&Pool::load(&both).unwrap(), "paused", 1);
    // Whoever has tried the new key before the node had read it needs a moment more.
    until_it_succeeds(&file, "key status");
    holder.freeze();
    eventually(|| json(&file, "status")["clients"].as_array().unwrap().is_empty().then_some(()));
    succeeds(&file, "key retire");
    let ran = command(&file, "key status").output().unwrap();
    let said = String::from_utf8(ran.stdout).unwrap();
    assert!(
        !ran.status.success() && said.contains("may still need or trust the old key"),
        "{said}"
    );

    std::fs::copy(&file, &both).unwrap();
    holder.thaw();
    eventually(|| command(&file, "key status").output().unwrap().status.success().then_some(()));
}

#[test]
fn a_jobs_file_uses_the_pool_and_changes_nothing() {
    let cluster = cluster(&spec(2));
    let file = cluster.pool_file();
    let ([jobs, log], former) =
        (["jobs.toml", "log"].map(|it| file.with_file_name(it)), former(&file));
    for _ in 0..2 {
        succeeds(&file, &format!("key for-jobs {}", jobs.display()));
    }
    fails(&file, &format!("key for-jobs {}", former.display()), "choose another name");
    let mut warden = command(&file, "warden");
    warden.stderr(std::fs::File::create(&log).unwrap());
    let _warden = start(warden);
    let holder = Holder::new(&Pool::load(&jobs).unwrap(), "job", 1);
    let mut page = holder.client.grab_within(crate::fixture::TIMEOUT).unwrap();
    page.write(0, b"kept").unwrap();
    succeeds(&file, "limit 1GiB --client red");

    for line in [
        "format --force",
        "evict job --yes",
        "limit 4KiB",
        "limit 4KiB --client j* --together",
        "server drain 0",
        "server remove 1",
        "server add 127.0.0.1:1",
        "recover",
        "upgrade",
        "warden",
        "warden add 127.0.0.1:1",
        "key add",
        "key retire",
    ] {
        fails(&jobs, line, "is for jobs");
    }
    let format =
        keelring::admin::Format { geometry: spec(2).geometry(), shuffle: None, force: true };
    let refusal = keelring::admin::format(&Pool::load(&jobs).unwrap(), 0, &format).unwrap_err();
    assert!(refusal.to_string().contains("is for jobs"), "{refusal}");
    // This file does not know that it lacks the key, so it is the wardens who refuse.
    for line in ["evict job --yes", "limit 4KiB", "server drain 0", "recover"] {
        fails(&former, line, "lacks the wardens' `operator_key`");
    }
    assert!(!succeeds(&jobs, "limit").contains("4.0 KiB"));
    assert_eq!(json(&jobs, "status")["clients"][0]["name"], "job");
    let mut found = [0; 4];
    page.read(0, &mut found).unwrap();
    assert_eq!(&found, b"kept");

    let has_line = |parts: [&str; 2]| {
        let log = std::fs::read_to_string(&log).unwrap();
        log.lines().any(|line| parts.iter().all(|it| line.contains(it))).then_some(())
    };
    eventually(|| has_line(["] at 127.0.0.1 asked to set the limit of \"red\"", "was decided"]));
    eventually(|| has_line(["refused keelring[", "asked to drain server 0"]));
}

#[test]
fn a_refused_command_has_changed_nothing() {
    let cluster = governed(&spec(2));
    let file = cluster.pool_file();
    let (jobs, former) = (file.with_file_name("jobs.toml"), former(&file));
    succeeds(&file, &format!("key for-jobs {}", jobs.display()));
    succeeds(&file, "server drain 1");
    let holder = Holder::new(&Pool::load(&jobs).unwrap(), "job", 1);
    let mut page = holder.client.grab_within(crate::fixture::TIMEOUT).unwrap();
    page.write(0, b"kept").unwrap();

    let before = std::fs::read(&former).unwrap();
    let for_jobs = format!("key for-jobs {}", jobs.display());
    for line in
        ["server remove 1", "format --force --seats 16", "format --server 1", "key add", &for_jobs]
    {
        fails(&former, line, "lacks the wardens' `operator_key`");
    }
    let format =
        keelring::admin::Format { geometry: spec(2).geometry(), shuffle: None, force: true };
    let refusal = keelring::admin::format(&Pool::load(&former).unwrap(), 0, &format).unwrap_err();
    assert!(refusal.to_string().contains("operator_key"), "{refusal}");

    assert_eq!(std::fs::read(&former).unwrap(), before);
    let mut found = [0; 4];
    page.read(0, &mut found).unwrap();
    assert_eq!(&found, b"kept");
    // The leader would have finished the removal of a server that was closed.
    std::thread::sleep(std::time::Duration::from_secs(2));
    let now = keelring::admin::configuration(&Pool::load(&file).unwrap()).unwrap();
    assert_eq!((now.pool.numbers().count(), now.missed.len()), (2, 0), "{:?}", now.missed);
}

#[test]
fn no_command_on_keys_takes_a_file_that_has_missed_a_change() {
    let mut cluster = cluster(&spec(2));
    let file = cluster.pool_file();
    let [first, both, rival] = ["first", "both", "rival"].map(|it| file.with_file_name(it));
    let for_jobs = format!("key for-jobs {}", file.with_file_name("jobs.toml").display());
    let refuse = |stale: &Path, lines: &[&str]| {
        let before = std::fs::read(stale).unwrap();
        lines.iter().for_each(|line| fails(stale, line, "is out of date"));
        assert_eq!(std::fs::read(stale).unwrap(), before);
    };
    let await_nodes = |has_old_key| {
        let has_read = |server| {
            let report = keelring::admin::node_report(&Pool::load(&file).unwrap(), server);
            report.is_ok_and(|it| it.has_old_key == has_old_key)
        };
        eventually(|| (0..2).all(has_read).then_some(()));
    };
    let all = ["key add", "key retire --force", &for_jobs];

    [&first, &rival].iter().for_each(|copy| _ = std::fs::copy(&file, copy).unwrap());
    succeeds(&rival, "key add");
    succeeds(&file, "key add");
    std::fs::copy(&file, &both).unwrap();
    await_nodes(true);
    [&first, &rival].iter().for_each(|stale| refuse(stale, &all));

    succeeds(&file, "key retire --wait-s 30");
    await_nodes(false);
    [&first, &rival].iter().for_each(|stale| refuse(stale, &all));
    refuse(&both, &["key add", &for_jobs]);

    cluster.kill(0);
    succeeds(&file, "key add");
    cluster.kill(1);
    fails(&first, "key add", "no node has answered");
}

#[test]
fn the_file_for_jobs_of_another_pool_of_the_same_name_is_not_replaced() {
    let cluster = cluster(&spec(1));
    let (file, jobs) = (cluster.pool_file(), cluster.pool_file().with_file_name("jobs.toml"));
    let mut other = Pool::load(&file).unwrap().for_jobs();
    other.draw_id();
    other.save_new(&jobs).unwrap();
    fails(&file, &format!("key for-jobs {}", jobs.display()), "choose another name");
    assert_eq!(Pool::load(&jobs).unwrap().id, other.id);
}

#[test]
fn no_command_changes_the_pool_with_a_jobs_an_outdated_or_another_pools_file() {
    let cluster = governed(&PoolSpec { lease_s: Some(30), ..spec(3) });
    let file = cluster.pool_file();
    let retired = variant(&file, "retired.toml", |_| {});
    let leaked = Pool::load(&file).unwrap().operator_key;
    succeeds(&file, "key add");
    // The operator is obeyed whether or not the wardens have read the new file yet.
    succeeds(&file, "server drain 2");
    succeeds(&file, "key retire --wait-s 30");
    until_it_succeeds(&file, "key status");
    let jobs = variant(&file, "jobs.toml", |it| *it = it.for_jobs());
    let leaked = variant(&file, "leaked.toml", |it| it.operator_key = leaked);
    let other = variant(&file, "other.toml", |it| {
        (it.key, it.operator_key) = (Key::generate(), Some(Key::generate()));
        it.draw_id();
    });

    let pool = Pool::load(&file).unwrap();
    let holder = Holder::new(&pool, "job", 1);
    let group = holder.client.join_group("rows", std::time::Duration::from_secs(600)).unwrap();
    let parcel = group.put(b"key", b"kept").unwrap();
    let state = || {
        let (map, wardens) = (admin::decided_settings(&pool).unwrap(), pool.wardens.clone());
        let servers = map.members().map(|at| {
            (at, map.server_state(at), map.latest_format_id(at), map.rack(at).map(String::from))
        });
        let rules = (map.limits().count(), map.teams().count(), map.evicted().count());
        assert_eq!(map.wardens(), &wardens);
        (Vec::from_iter(servers), rules, map.reservations(), map.level())
    };
    let [first, second] = [(); 2].map(|()| free_address(None).unwrap());
    let lines = [
        "format --force".into(),
        "format --server 2 --force".into(),
        "evict job --yes".into(),
        "limit 4KiB".into(),
        "limit 4KiB --client j* --together".into(),
        "server drain 0".into(),
        "server rack 0 east".into(),
        "server remove 2".into(),
        "server remove 2 --force --stopped".into(),
        format!("server add {}", pool.servers[2]),
        "recover --lost 1".into(),
        "group accept-loss".into(),
        format!("warden add {first} {second}"),
        "key add".into(),
        "key retire --force".into(),
    ];
    let (before, files) = (state(), [jobs, former(&file), leaked, retired, other]);
    let texts = || files.each_ref().map(|it| std::fs::read(it).unwrap());
    let texts_before = texts();
    let (admitted, shut_out) = files.split_at(3);
    for stale in admitted {
        lines.iter().for_each(|line| fails(stale, line, "`operator_key`"));
    }
    // A command that nobody admits may wait for the wardens for 10 s.
    std::thread::scope(|threads| {
        for (stale, line) in shut_out.iter().flat_map(|it| lines.iter().map(move |line| (it, line)))
        {
            threads.spawn(move || fails(stale, line, "error"));
        }
    });
    // A follower would pass this on with its own key.
    let (order, address) =
        (Order { nonce: 1, command: Command::Evict { client: 1 } }, pool.wardens.addresses.first());
    let relayed = encode(&Request::Relay(&encode(&map::Request::Commit(order.into()))));
    let line = Line::new(address.unwrap().clone(), pool.for_jobs().keyring());
    let reply = keelring::parts::run_event_loop(line.send(&relayed)).unwrap().unwrap();
    assert!(String::from_utf8_lossy(&reply).contains("`operator_key`"));
    assert_eq!(state(), before);
    assert!(texts() == texts_before);
    let mut found = [0; 4];
    holder.client.read_parcel(&parcel, 0, &mut found).unwrap();
    assert_eq!(&found, b"kept");
    assert!(admin::configuration(&pool).unwrap().missed.is_empty());
}

#[test]
fn the_checks_fail_until_every_warden_has_the_operators_key() {
    let cluster = cluster(&PoolSpec { wardens: 3, ..spec(1) });
    let file = cluster.pool_file();
    let (ours, lagging) =
        (former(&file), variant(&file, "lagging.toml", |it| it.operator_key = None));
    let _wardens = [&ours, &ours, &lagging].map(|it| warden(it));
    fails(&ours, "doctor", "run `keelring key for-jobs jobs.toml`");
    let jobs = file.with_file_name("jobs.toml");
    succeeds(&ours, &format!("key for-jobs {}", jobs.display()));
    for file in [&ours, &jobs] {
        fails(file, "key status", "lacks the operator's key");
        fails(file, "doctor", "have no operator's key");
    }
    std::fs::copy(&ours, &lagging).unwrap();
    await_wardens_keys(&ours);
    until_it_succeeds(&jobs, "key status");
    until_it_succeeds(&ours, "doctor");
    fails(&file, "key status", "has another operator's key");
}

#[test]
fn a_warden_without_the_operators_key_brings_no_list_with_it() {
    let cluster = cluster(&spec(1));
    let (file, listed) = (cluster.pool_file(), cluster.pool().wardens.clone());
    let former = former(&file);
    let [second, third] = [(); 2].map(|()| free_address(None).unwrap());
    let said = succeeds(&former, &format!("warden add {second} {third}"));
    assert!(said.contains("No warden has answered"), "{said}");
    let _first = warden(&file);
    until_it_succeeds(&file, "limit 111");
    let _others =
        [&second, &third].map(|it| start(command(&former, &format!("warden --advertise {it}"))));
    // Each has shown its list to the first warden once it objects to that one's, or has a leader.
    let has_met_all = |report: &admin::WardenReport| match report {
        admin::WardenReport::Waits(why) => why.contains("has another list"),
        _ => true,
    };
    eventually(|| {
        let all = admin::wardens(&Pool::load(&former).unwrap()).unwrap();
        all.iter().all(|it| it.1.as_ref().is_ok_and(has_met_all)).then_some(())
    });
    let wanted = keelring_warden::change_list(cluster.pool().clone(), &[], &[]);
    assert_eq!(wanted.unwrap(), Ok(listed));
}
