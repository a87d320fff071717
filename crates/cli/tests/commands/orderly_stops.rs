//! A node that is stopped in good order, and started on its kept files in a new IPC namespace.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use keelring::{Client, Options, Transport, admin};
use keelring_harness::{Process, Site, Warden};
use rustix::process::{Pid, Signal, kill_process};

use crate::fixture::{KEELRING, command, eventually, fails, format, start, succeeds};

fn stop(mut node: Process) {
    kill_process(Pid::from_child(node.child()), Signal::TERM).unwrap();
    assert!(node.child().wait().unwrap().success());
}

#[track_caller]
fn is_refused(file: &Path, line: &str, why: &str) {
    let mut node = Command::new("timeout");
    node.args(["10", KEELRING]).args(line.split(' ')).env("KEELRING_POOL", file);
    let refusal = String::from_utf8(node.output().unwrap().stderr).unwrap();
    assert!(refusal.contains(why), "`{line}` said: {refusal}");
}

fn has_namespaces() -> bool {
    Command::new("unshare").args(["-Ur", "--ipc", "true"]).status().is_ok_and(|it| it.success())
}

#[test]
fn only_the_latest_stop_is_served_and_only_once_the_wardens_say_so() {
    if !has_namespaces() {
        return eprintln!("skipped: this user cannot make namespaces");
    }
    let site = Site::new("tide", 1, &[], Transport::Tcp, 0).unwrap();
    let (pool, file, region) = (&site.pool, site.pool_file(), site.region(0));
    let line = format!("memnode --server 0 --size 8MiB --region {}", region.display());
    let contained = || contained(&file, &line);
    let stays_unused = || {
        std::thread::sleep(Duration::from_secs(2));
        assert!(
            Client::connect(pool, Options::default()).and_then(|it| it.grab().map(drop)).is_err()
        );
        fails(&file, "status", "--assume-current");
        fails(&file, "format --force --seats 16", "--assume-current");
    };

    let node = start(command(&file, &line)).0;
    format(&file, "format --seats 16");
    let (mut warden, client) =
        (Warden::start(pool), Client::connect(pool, Options::default()).unwrap());
    let parcel =
        client.join_group("job", Duration::from_secs(600)).unwrap().put(b"", b"precious").unwrap();
    drop(client);
    let is_served = || {
        eventually(|| admin::geometry(pool, 0).ok());
        let mut bytes = [0; 8];
        Client::connect(pool, Options::default())
            .unwrap()
            .read_parcel(&parcel, 0, &mut bytes)
            .unwrap();
        &bytes == b"precious"
    };
    stop(node);
    let copy = [region.with_added_extension("witness"), region.clone()]
        .map(|it| (fs::read(&it).unwrap(), it));

    warden.stop();
    let node = start(contained()).0;
    stays_unused();
    stop(node);
    let node = start(contained()).0;
    warden.restart(pool);
    assert!(is_served());
    stop(node);
    let node = start(contained()).0;
    assert!(is_served());
    stop(node);

    // The first namespace's count agrees with the copy, so only the wardens know better there.
    copy.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    assert!(
        String::from_utf8(contained().output().unwrap().stderr).unwrap().contains("cannot tell")
    );
    for _killed in 0..2 {
        let _node = start(command(&file, &line));
        stays_unused();
    }
    let _node = start(command(&file, &format!("{line} --assume-current")));
    assert!(is_served());
}

#[test]
fn a_copy_of_a_running_node_is_not_served_in_a_namespace_that_has_missed_a_later_run() {
    if !has_namespaces() {
        return eprintln!("skipped: this user cannot make namespaces");
    }
    for copied_run in 0..2 {
        let site = Site::new("tide", 1, &[], Transport::Tcp, 0).unwrap();
        let (pool, file, region) = (&site.pool, site.pool_file(), site.region(0));
        let line = format!("memnode --server 0 --size 8MiB --region {}", region.display());
        let copy = || {
            [region.with_added_extension("witness"), region.clone()]
                .map(|it| (fs::read(&it).unwrap(), it))
        };
        let node = start(command(&file, &line)).0;
        format(&file, "format --seats 16");
        let first = copy();
        stop(node);

        let mut node = Command::new("unshare");
        node.args(["-Ur", "--ipc", KEELRING]).args(line.split(' ')).arg("--assume-current");
        node.env("KEELRING_POOL", &file);
        let node = start(node).0;
        let copies = [first, copy()];
        Client::connect(pool, Options::default()).unwrap();
        stop(node);

        copies[copied_run].iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
        if copied_run == 0 {
            let _node = start(command(&file, &line));
            assert!(admin::geometry(pool, 0).is_err(), "the old copy is served");
        } else {
            is_refused(&file, &line, "cannot tell");
        }
    }
}

/// A node's command in a new IPC namespace.
fn contained(file: &Path, line: &str) -> Command {
    let mut node = Command::new("unshare");
    node.args(["-Ur", "--ipc", KEELRING]).args(line.split(' ')).env("KEELRING_POOL", file);
    node
}

#[test]
fn a_copy_of_a_crashed_or_stopped_node_is_not_served_after_a_run_in_another_namespace() {
    if !has_namespaces() {
        return eprintln!("skipped: this user cannot make namespaces");
    }
    let site = Site::new("tide", 1, &[], Transport::Tcp, 0).unwrap();
    let folder = tempfile::tempdir_in("/dev/shm").unwrap();
    let (file, run) = (site.pool_file(), |script| assert!(try_script(folder.path(), script)));
    let line = format!("memnode --server 0 --size 8MiB --region {}/r", folder.path().display());
    for end in [drop, stop] {
        run("rm -rf ./*");
        end(start(command(&file, &line)).0);
        run("mkdir old; cp r* old");
        stop(start(contained(&file, &format!("{line} --assume-current"))).0);
        run("cp old/* .");
        is_refused(&file, &line, "has missed a later run");
    }
}

#[test]
fn a_rescued_region_and_a_refused_start_keep_their_stop() {
    if !has_namespaces() {
        return eprintln!("skipped: this user cannot make namespaces");
    }
    let site = Site::new("tide", 1, &[], Transport::Tcp, 0).unwrap();
    let folder = tempfile::tempdir_in("/dev/shm").unwrap();
    let (pool, file, region) = (&site.pool, site.pool_file(), folder.path().join("region"));
    let line = format!("memnode --server 0 --size 16TiB --region {}", region.display());
    let node = start(contained(&file, &line)).0;
    format(&file, "format --seats 16 --pages 1024");
    let _warden = Warden::start(pool);
    let client = Client::connect(pool, Options::default()).unwrap();
    client.join_group("job", Duration::from_secs(600)).unwrap().put(b"", b"precious").unwrap();
    drop(client);
    fs::remove_file(region).unwrap();
    stop(node);
    let refusal = contained(&file, &format!("{line} --populate")).output().unwrap().stderr;
    assert!(String::from_utf8(refusal).unwrap().contains("its file system lacks"));
    let _node = start(contained(&file, &line));
    eventually(|| admin::geometry(pool, 0).ok());
}

#[test]
fn a_stop_is_confirmed_although_no_warden_has_met_its_run() {
    if !has_namespaces() {
        return eprintln!("skipped: this user cannot make namespaces");
    }
    let site = Site::new("tide", 1, &[], Transport::Tcp, 0).unwrap();
    let (pool, file, region) = (&site.pool, site.pool_file(), site.region(0));
    let pod = file.with_file_name("pod");
    fs::write(&pod, "first").unwrap();
    let flags = format!("--region {} --ends-with-pod {}", region.display(), pod.display());
    let line = format!("memnode --server 0 --size 8MiB {flags}");
    let node = start(command(&file, &line)).0;
    format(&file, "format --seats 16");
    let mut warden = Warden::start(pool);
    let client = Client::connect(pool, Options::default()).unwrap();
    client.join_group("job", Duration::from_secs(600)).unwrap().put(b"", b"precious").unwrap();
    drop(client);
    warden.stop();
    stop(node);
    stop(start(command(&file, &line)).0);
    let node = start(contained(&file, &line)).0;
    warden.restart(pool);
    eventually(|| admin::geometry(pool, 0).ok());

    // No warden notes the run of a blank region.
    stop(node);
    fs::remove_file(region).unwrap();
    fs::write(pod, "second").unwrap();
    stop(start(contained(&file, &line)).0);
    let _node = start(contained(&file, &line));
    eventually(|| admin::geometry(pool, 0).ok());
}

#[test]
fn a_start_replaces_no_file_that_has_the_name_of_its_token_or_receipt() {
    let site = Site::new("tide", 1, &[], Transport::Tcp, 0).unwrap();
    let folder = tempfile::tempdir_in("/dev/shm").unwrap();
    let line = format!("memnode --server 0 --size 8MiB --region {}/job", folder.path().display());
    for script in ["job.run", "job.stop"].map(|name| folder.path().join(name)) {
        fs::write(&script, "precious").unwrap();
        is_refused(&site.pool_file(), &line, "move that file");
        assert_eq!(fs::read(&script).unwrap(), b"precious");
        fs::remove_file(script).unwrap();
    }
}

#[test]
fn an_original_is_outdated_once_its_copy_has_served_in_any_namespace_and_no_sooner() {
    if !has_namespaces() {
        return eprintln!("skipped: this user cannot make namespaces");
    }
    let site = Site::new("tide", 1, &[], Transport::Tcp, 0).unwrap();
    let (file, folder) = (site.pool_file(), tempfile::tempdir_in("/dev/shm").unwrap());
    let line = |rest| {
        format!("memnode --server 0 --size 16TiB --region {}/{rest}", folder.path().display())
    };
    let copy = || assert!(try_script(folder.path(), "rm -f copy*; cp original copy"));
    stop(start(command(&file, &line("original"))).0);
    copy();
    is_refused(&file, &line("copy --assume-current --populate"), "its file system lacks");
    is_refused(&file, &line("copy"), "moved or copied");
    stop(start(command(&file, &line("original"))).0);

    copy();
    stop(start(contained(&file, &line("copy --assume-current"))).0);
    is_refused(&file, &line("original"), "has missed a later run");
}

#[test]
fn a_new_pool_is_formatted_after_its_containers_have_restarted() {
    if !has_namespaces() {
        return eprintln!("skipped: this user cannot make namespaces");
    }
    let site = Site::new("tide", 1, &[], Transport::Tcp, 0).unwrap();
    let line = format!("memnode --server 0 --size 8MiB --region {}", site.region(0).display());
    stop(start(contained(&site.pool_file(), &line)).0);
    let _node = start(contained(&site.pool_file(), &line));
    format(&site.pool_file(), "format --seats 16");
    Client::connect(&site.pool, Options::default()).unwrap();
}

/// A node on this region stops, runs in another namespace, and returns to the first on a snapshot of that stop.
fn return_on_a_snapshot(region: &Path, snapshot: impl FnOnce(), restore: impl FnOnce()) {
    let site = Site::new("tide", 1, &[], Transport::Tcp, 0).unwrap();
    let file = site.pool_file();
    let line = format!("memnode --server 0 --size 8MiB --region {}", region.display());
    let serve_apart = |namespace: &str, flags: &[&str]| {
        let mut node = Command::new("unshare");
        node.args(["-Ur", namespace, KEELRING]).args(line.split(' ')).args(flags);
        node.env("KEELRING_POOL", &file);
        let node = start(node).0;
        Client::connect(&site.pool, Options::default()).unwrap();
        succeeds(&file, "status");
        stop(node);
    };
    let node = start(command(&file, &line)).0;
    format(&file, "format --seats 16");
    stop(node);
    // A plain restart raises no doubt, even with mounts of its own.
    serve_apart("--mount", &[]);

    snapshot();
    serve_apart("--ipc", &["--assume-current"]);
    restore();
    let _node = start(command(&file, &line));
    fails(&file, "status", "--assume-current");
}

fn try_script(folder: &Path, script: &str) -> bool {
    Command::new("sh").args(["-ec", script]).current_dir(folder).status().unwrap().success()
}

#[test]
fn a_receipt_that_a_hard_link_brings_back_is_doubted() {
    if !has_namespaces() {
        return eprintln!("skipped: this user cannot make namespaces");
    }
    let folder = tempfile::tempdir_in("/dev/shm").unwrap();
    let run = |script| assert!(try_script(folder.path(), script));
    return_on_a_snapshot(
        &folder.path().join("region"),
        || {
            run(
                "mkdir old; cp region region.witness old; ln region.stop receipt; ln region.run token",
            )
        },
        || run("cp old/* .; mv receipt region.stop; mv token region.run"),
    );
}

#[test]
fn doctor_advises_no_stop_that_would_lose_the_region() {
    let site = Site::new("tide", 1, &[], Transport::Tcp, 0).unwrap();
    let folder = tempfile::tempdir_in("/dev/shm").unwrap();
    let (file, region) = (site.pool_file(), folder.path().join("region"));
    let line = format!("memnode --server 0 --size 8MiB --region {}", region.display());
    let node = start(command(&file, &line)).0;
    format(&file, "format --seats 16");
    let copy = region.with_added_extension("copy");
    fs::copy(&region, &copy).unwrap();
    fs::rename(&copy, &region).unwrap();
    fails(&file, "doctor", "any stop loses its pages");
    fs::rename(&region, &copy).unwrap();
    fails(&file, "doctor", "stop the node with SIGTERM");
    stop(node);
    let _node = start(command(&file, &line));
    admin::geometry(&site.pool, 0).unwrap();
}
