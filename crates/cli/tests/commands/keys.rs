//! What `key status` learns from the wardens, and what a job's pool file can do.

use keelring::Pool;

use crate::fixture::{
    Holder, cluster, command, eventually, fails, governed, json, spec, start, succeeds,
};

#[test]
fn a_paused_client_that_has_lost_its_lease_still_shows_its_old_key() {
    let cluster = governed(&spec(1));
    let file = cluster.pool_file();
    succeeds(&file, "key add");
    let both = file.with_file_name("both.toml");
    std::fs::copy(&file, &both).unwrap();
    let holder = Holder::new(&Pool::load(&both).unwrap(), "paused", 1);
    succeeds(&file, "key status");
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
    let [jobs, former, log] = ["jobs.toml", "former.toml", "log"].map(|it| file.with_file_name(it));
    std::fs::copy(&file, &former).unwrap();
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
    let [jobs, former] = ["jobs.toml", "former.toml"].map(|it| file.with_file_name(it));
    std::fs::copy(&file, &former).unwrap();
    succeeds(&file, &format!("key for-jobs {}", jobs.display()));
    let unsetting = || command(&former, "limit --unset").output().unwrap().status;
    eventually(|| (!unsetting().success()).then_some(()));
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
    let refuse = |stale: &std::path::Path, lines: &[&str]| {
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
