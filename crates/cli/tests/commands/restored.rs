//! How a node knows its region's age, and how holders know it when the node cannot.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::process::Command;
use std::time::Duration;

use keelring::{Error, PAGE_SIZE, Pool};
use keelring_conformance::{load, run};
use keelring_node::local::{Scratch, free_address};
use keelring_protocol::layout::{FORMAT_WORD, FormatWord, Layout};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use crate::fixture::{
    Holder, KEELRING, cluster, command, eventually, fails, spec, start, succeeds, tamper, warden,
};

/// Runs a script with System V segments of its own, and gives its output. `node FLAGS` starts a node
/// there, prints its first line, and kills it. Gives nothing where namespaces are not allowed.
fn in_new_namespace(directory: &TempDir, script: &str) -> Option<String> {
    let unshare = || {
        let mut command = Command::new("timeout");
        command.args(["120", "unshare", "-Ur", "--ipc"]).current_dir(directory);
        command
    };
    if !unshare().arg("true").status().is_ok_and(|status| status.success()) {
        keelring_harness::skip("this user cannot make namespaces");
        return None;
    }
    let file = directory.path().join("pool.toml");
    Pool::new("tide", vec!["127.0.0.1:0".into()]).save(&file).unwrap();
    let node = r#"node() {
        mkfifo said
        $0 memnode --server 0 --size 8 --threads 1 "$@" > said 2>&1 &
        head -n 1 said; kill -9 $! 2> /dev/null; wait; rm said
    }"#;
    let mut shell = unshare();
    shell.args(["sh", "-c", &format!("{node}\n{script}"), KEELRING]).env("KEELRING_POOL", file);
    Some(String::from_utf8(shell.output().unwrap().stdout).unwrap())
}

#[test]
fn a_region_of_unknown_age_is_left_alone_until_an_operator_vouches_for_it() {
    let directory = TempDir::new_in("/dev/shm").unwrap();
    let Some(_) = in_new_namespace(&directory, "node --region r") else { return };
    let region = File::options().read(true).write(true).open(directory.path().join("r")).unwrap();
    let (at, mut kept) = (64 << 10, [0; 8]);
    region.write_all_at(b"precious", at).unwrap();

    let script = "for flag in '' '' --assume-current ''; do node --region r $flag; done";
    let said = in_new_namespace(&directory, script).unwrap();
    let starts = Vec::from_iter(said.lines().map(|line| line.starts_with("listening on")));
    assert!(starts == [false, false, true, true] && said.contains("cannot tell"), "{said}");
    region.read_exact_at(&mut kept, at).unwrap();
    assert_eq!(&kept, b"precious");
}

#[test]
fn a_kernel_that_removes_idle_segments_still_tells_a_restart_from_a_restore() {
    let script = "echo 1 > /proc/sys/kernel/shm_rmid_forced || exit
        at() { dd bs=8 count=1 conv=notrunc status=none \"$@\"; }
        restart() { node --region r; at if=r skip=8192 | tr '\\0' 0; echo; }
        node --region r; printf precious | at of=r seek=8192; cp r old; cp r.witness old.witness
        restart; cat old > r; cat old.witness > r.witness; KEELRING_LOG=error restart";
    let said = in_new_namespace(&TempDir::new_in("/dev/shm").unwrap(), script).unwrap_or_default();
    if said.is_empty() {
        return keelring_harness::skip("this user cannot set kernel.shm_rmid_forced");
    }
    let words = Vec::from_iter(said.lines().flat_map(|line| line.split(' ').next()));
    assert_eq!(words, ["listening", "listening", "precious", "listening", "00000000"], "{said}");
}

#[test]
fn a_deleted_region_fails_the_doctor_and_outlives_an_orderly_restart() {
    let directory = TempDir::new_in("/dev/shm").unwrap();
    let [file, region, witness] =
        ["pool.toml", "r", "r.witness"].map(|it| directory.path().join(it));
    let mut pool = Pool::new("tide", vec![free_address(None).unwrap()]);
    pool.wardens.addresses.insert(free_address(None).unwrap());
    pool.operator_key = Some(keelring::Key::generate());
    pool.save(&file).unwrap();
    let line = format!("memnode --server 0 --size 32MiB --region {}", region.display());
    let mut node = start(command(&file, &line)).0;
    let _warden = warden(&file);
    succeeds(&file, "format --seats 16");
    let (mut holder, written) = (Holder::new(&pool, "holder", 1024), vec![7; 1024 * PAGE_SIZE]);
    eventually(|| holder.client.write_pages(&mut holder.pages, &written).ok());

    [&region, &witness].into_iter().for_each(|it| fs::remove_file(it).unwrap());
    fails(&file, "doctor", "file was deleted");
    eventually(|| region.exists().then_some(()));
    fails(&file, &format!("{line} --listen 127.0.0.1:0"), "another memory node is serving");
    kill_process(Pid::from_child(node.child()), Signal::TERM).unwrap();
    assert!(node.child().wait().unwrap().success());

    let _node = start(command(&file, &line));
    let mut read = vec![0; written.len()];
    eventually(|| holder.client.read_pages(&holder.pages, &mut read).ok());
    assert!(read == written);
    succeeds(&file, "doctor");
    drop(holder);
}

#[test]
fn a_deleted_region_is_written_back_on_a_full_file_system() {
    let script = r#"mkdir full; mkfifo said; unshare -m sh -c '
        mount -t tmpfs -o size=4M none full; cd full
        start() { $0 memnode --server 0 --size 8 --region r > ../said & head -n 1 ../said; }
        at() { dd bs=8 count=1 conv=notrunc status=none "$@"; }
        start; printf precious | at of=r seek=8192; cat /dev/zero > filler
        rm r; kill $!; wait; rm filler
        start; at if=r skip=8192; kill $!; wait' $0"#;
    let Some(said) = in_new_namespace(&TempDir::new_in("/dev/shm").unwrap(), script) else {
        return;
    };
    let words = Vec::from_iter(said.lines().flat_map(|line| line.split(' ').next()));
    assert_eq!(words, ["listening", "listening", "precious"], "{said}");
}

/// The namespaces have an ordinary user, a `/dev/shm` of their own, and scripts for logind's commands.
#[test]
fn no_region_is_made_where_a_logout_would_delete_it() {
    let script = r##"unshare -m sh -c '
        mount -t tmpfs none /dev/shm; mount -t tmpfs none /run; mkdir -p /run/systemd/seats /run/tmp
        says() { printf "#!/bin/sh\necho $2" > /run/$1; chmod +x /run/$1; }
        first_line() {
            user=$1; shift; mkfifo said
            PATH=/run:$PATH unshare --map-user=$user $0 "$@" > said 2>&1 &
            { read -r line; echo $line; ls /dev/shm | wc -l; kill $! 2> /dev/null; wait; } < said
            rm -f said /dev/shm/r*
        }
        node() { first_line $1 memnode --server 0 --size 8 --threads 1 --region /dev/shm/r; }
        says busctl "b true"; says loginctl Linger=no; node 54321; node 999
        TMPDIR=/run/tmp first_line 54321 up --pool /run/up.toml --servers 1 --pages 1024
        says loginctl Linger=yes; node 54321
        says busctl "b false"; says loginctl Linger=no; node 54321' $0"##;
    let Some(said) = in_new_namespace(&TempDir::new().unwrap(), script) else { return };
    let words = Vec::from_iter(said.lines().flat_map(|line| line.split(' ').next())).join(" ");
    assert_eq!(words, "error: 0 listening 3 1 0 listening 3 listening 3", "{said}");
    assert!(said.contains("enable-linger"), "{said}");
}

#[test]
fn deleted_regions_of_killed_nodes_do_not_use_up_the_segments() {
    // The last region can start again only if it has got a segment.
    let script = "segments() { tail -n +2 /proc/sysvipc/shm | wc -l; }
        echo 257 > /proc/sys/kernel/shmmni
        node --region kept
        for n in $(seq 270); do mkdir $n; node --region $n/r > /dev/null; rm -r $n; done
        node --region last > /dev/null; node --region last
        node --region kept; segments";
    let Some(said) = in_new_namespace(&TempDir::new_in("/dev/shm").unwrap(), script) else {
        return;
    };
    let [_, last, again, segments] = Vec::from_iter(said.lines())[..] else { panic!("{said}") };
    assert!(last.starts_with("listening on"), "{said}");
    assert!(again.starts_with("listening on") && segments.parse::<u32>().unwrap() <= 257, "{said}");
}

#[test]
fn a_node_whose_files_are_restored_under_it_serves_nothing_from_them() {
    let scratch = Scratch::new(64 << 20).unwrap();
    let [file, region, witness] = ["pool.toml", "r", "r.witness"].map(|it| scratch.path().join(it));
    let pool = Pool::new("tide", vec![free_address(None).unwrap()]);
    pool.save(&file).unwrap();
    let line = format!("memnode --server 0 --size 8 --region {}", region.display());
    let mut node = start(command(&file, &line)).0;
    tamper(&pool, 0, |work| work.write(0, b"outdated"));
    let snapshot = [region, witness].map(|file| (fs::read(&file).unwrap(), file));
    tamper(&pool, 0, |work| work.write(0, b"precious"));
    for (old, file) in snapshot {
        File::options().write(true).open(file).unwrap().write_all_at(&old, 0).unwrap();
    }
    let read = || run(async { load(&*pool.fabric(0).connect().await.ok()?, 0).await.ok() });
    assert_eq!(read(), None);
    eventually(|| node.child().try_wait().unwrap());
    let _node = start(command(&file, &line));
    assert_eq!(read(), Some(0));
}

fn is_poisoned(pool: &Pool, server: usize) -> bool {
    tamper(pool, server, |work| work.read_word(FORMAT_WORD)) == FormatWord::POISONED.0.to_le_bytes()
}

/// No time passes and no connection breaks. The holder may get an error, but not the old bytes.
#[test]
fn a_holder_never_reads_what_a_restore_has_put_in_place_of_its_last_write() {
    let cluster = cluster(&spec(1));
    let (pool, layout) = (cluster.pool(), Layout::new(spec(1).geometry(), 0));
    let (mut holder, written) = (Holder::new(pool, "holder", 2), vec![7; 2 * PAGE_SIZE]);
    let (first, end) = (layout.write_serials(0), layout.write_serials(16));
    let saved = tamper(pool, 0, |work| work.read(first, (end - first) as usize));
    let mut read = vec![0; written.len()];
    for _ in 0..100 {
        eventually(|| holder.client.write_pages(&mut holder.pages, &written).ok());
    }
    eventually(|| holder.client.read_pages(&holder.pages, &mut read).ok());
    assert!(read == written && !is_poisoned(pool, 0));

    tamper(pool, 0, |work| work.write(first, &saved));
    assert!(holder.client.read_pages(&holder.pages, &mut read).is_err());
    eventually(|| is_poisoned(pool, 0).then_some(()));
}

/// Only the serials go back here, since a renewal between a snapshot and its restore would show that too.
#[test]
fn a_holder_that_has_been_away_notices_that_its_last_write_is_undone() {
    let cluster = cluster(&spec(1));
    let (pool, layout) = (cluster.pool(), Layout::new(spec(1).geometry(), 0));
    let (mut holder, written) = (Holder::new(pool, "holder", 256), vec![7; 256 * PAGE_SIZE]);
    let be_away = |holder: &Holder| {
        holder.freeze();
        std::thread::sleep(Duration::from_millis(1_000));
        holder.thaw();
    };
    let (first, end) = (layout.write_serials(0), layout.write_serials(16));
    let saved = tamper(pool, 0, |work| work.read(first, (end - first) as usize));
    eventually(|| holder.client.write_pages(&mut holder.pages, &written).ok());
    be_away(&holder);
    let mut read = vec![0; written.len()];
    eventually(|| holder.client.read_pages(&holder.pages, &mut read).ok());
    assert!(read == written && !is_poisoned(pool, 0));

    tamper(pool, 0, |work| work.write(first, &saved));
    eventually(|| {
        be_away(&holder);
        is_poisoned(pool, 0).then_some(())
    });
    let is_lost = |error| matches!(error, Error::LeaseLost { .. }).then_some(());
    eventually(|| is_lost(holder.client.read_pages(&holder.pages, &mut read).unwrap_err()));
}
