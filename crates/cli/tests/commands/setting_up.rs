//! `up`, and the way by hand: `init`, `memnode` and `format`.

use std::fs;
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use keelring::{Client, Pool};
use keelring_harness::Process;
use keelring_lab::workload::PoolSpec;
use keelring_protocol::layout::{FORMAT_WORD, FormatWord};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use crate::fixture::{
    Holder, TIMEOUT, command, eventually, fails, format, governed, json, lose_logs, spec, start,
    succeeds, tamper, warden,
};

/// The process ids and command lines of a process's children.
fn children(parent: &mut Process) -> Vec<(i32, String)> {
    let status = format!("\nPPid:\t{}\n", parent.child().id());
    let child = |entry: fs::DirEntry| {
        let read = |name| fs::read_to_string(entry.path().join(name)).ok();
        read("status").filter(|text| text.contains(&status))?;
        Some((entry.file_name().to_str()?.parse().ok()?, read("cmdline")?.replace('\0', " ")))
    };
    // A process has no command line for a moment, while the kernel loads its program.
    eventually(|| {
        let all: Vec<_> = fs::read_dir("/proc").unwrap().flatten().filter_map(child).collect();
        all.iter().all(|(_, line)| !line.is_empty()).then_some(all)
    })
}

fn region_directory(children: &[(i32, String)]) -> PathBuf {
    let (_, rest) = children.iter().find_map(|(_, line)| line.split_once("--region ")).unwrap();
    Path::new(rest.split(' ').next().unwrap()).parent().unwrap().into()
}

fn signal(process: &mut Process, signal: Signal) -> bool {
    kill_process(Pid::from_child(process.child()), signal).unwrap();
    eventually(|| process.exited()).success()
}

#[test]
fn up_serves_until_ctrl_c_and_leaves_nothing() {
    let directory = TempDir::new().unwrap();
    let file = directory.path().join("pool.toml");
    let (mut up, _) = start(command(&file, "up --pages 4096"));
    let children = children(&mut up);
    let count = |word| children.iter().filter(|(_, line)| line.contains(word)).count();
    assert_eq!((count(" memnode "), count(" warden ")), (4, 1));

    let client = Client::open(&file).unwrap();
    client.grab_within(TIMEOUT).unwrap().write(0, b"rows").unwrap();
    client.close().unwrap();
    succeeds(&file, "audit");
    fails(&file, "up", "belongs to another pool");
    succeeds(&file, "key add");
    succeeds(&file, "key retire --wait-s 30");

    assert!(signal(&mut up, Signal::INT));
    assert!(!file.exists() && !region_directory(&children).exists());
    assert!(children.iter().all(|(id, _)| !Path::new(&format!("/proc/{id}")).exists()));
}

#[test]
fn up_outlives_a_node_and_can_follow_an_up_that_was_killed() {
    let directory = TempDir::new().unwrap();
    let file = directory.path().join("pool.toml");
    let (mut up, _) = start(command(&file, "up --servers 2 --pages 4096"));
    let children = children(&mut up);
    let (node, _) = children.iter().find(|(_, line)| line.contains("--server 1")).unwrap();
    kill_process(Pid::from_raw(*node).unwrap(), Signal::KILL).unwrap();
    eventually(|| (!Path::new(&format!("/proc/{node}")).exists()).then_some(()));
    succeeds(&file, "audit --server 0");

    assert!(!signal(&mut up, Signal::KILL));
    let address = Pool::load(&file).unwrap().servers.remove(0);
    eventually(|| TcpStream::connect(&address).err());
    eventually(|| (!region_directory(&children).exists()).then_some(()));
    let _up = start(command(&file, "up --servers 2 --pages 4096"));
    succeeds(&file, "status");
}

#[test]
fn a_pool_set_up_by_hand_survives_a_restart() {
    let directory = TempDir::new_in("/dev/shm").unwrap();
    let (file, region) = (directory.path().join("pool.toml"), directory.path().join("region"));
    let address = TcpListener::bind("127.7.4.0:0").unwrap().local_addr().unwrap();
    succeeds(&file, &format!("init --name tide {address}"));
    assert_eq!(file.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    fails(&file, "init elsewhere:1", "its key would be lost");

    let memnode = format!("memnode --server 0 --size 1GiB --region {}", region.display());
    let (mut node, line) = start(command(&file, &memnode));
    assert_eq!(line, format!("listening on {address}"));
    format(&file, "format --seats 16");
    let pages = json(&file, "audit")["servers"][0]["free"].as_u64().unwrap();
    assert!((250_000..262_144).contains(&pages), "{pages} pages fill a GiB, with the metadata");

    let mut holder = Holder::new(&Pool::load(&file).unwrap(), "holder", 1);
    holder.pages[0].write(0, b"rows").unwrap();
    assert!(signal(&mut node, Signal::TERM));
    let _node = start(command(&file, &memnode));
    let mut rows = [0; 4];
    eventually(|| holder.pages[0].read(0, &mut rows).ok());
    assert_eq!(&rows, b"rows");
}

#[test]
fn no_copy_of_the_pool_file_begins_a_second_pool() {
    let directory = TempDir::new_in("/dev/shm").unwrap();
    let [file, copy, by_hand] =
        ["pool.toml", "copy.toml", "by-hand.toml"].map(|name| directory.path().join(name));
    let address = TcpListener::bind("127.7.4.0:0").unwrap().local_addr().unwrap();
    let serve = |region: &str| {
        let mut node = command(&file, "memnode --server 0 --size 8MiB --region");
        node.arg(directory.path().join(region));
        start(node).0
    };
    succeeds(&file, &format!("init {address}"));
    fs::copy(&file, &copy).unwrap();
    fs::write(&by_hand, fs::read_to_string(&file).unwrap().replace("id =", "#")).unwrap();
    let node = serve("first");
    format(&file, "format --seats 16");

    lose_logs(&file);
    let _warden = warden(&file);
    let all_refuse = |hint| {
        for outdated in [&copy, &by_hand, &file] {
            for flags in ["", " --server 0", " --force"] {
                fails(outdated, &format!("format --seats 16{flags}"), hint);
            }
        }
    };
    all_refuse("keelring recover");
    drop(node);
    all_refuse("server 0");
    let node = serve("first");
    succeeds(&file, "recover");

    // The wardens record a format on another path as the same pool's, and so refuse the first region.
    drop(node);
    let node = serve("second");
    succeeds(&copy, "format --seats 16 --lease-s 30");
    drop(node);
    let _first = serve("first");
    let grab = Client::open(&file).and_then(|it| it.grab_within(TIMEOUT / 10).map(drop));
    assert!(grab.is_err(), "the replaced region lends");
}

#[test]
fn format_spares_a_pool_in_use_unless_forced() {
    let cluster = governed(&spec(2));
    let (pool, file) = (cluster.pool(), cluster.pool_file());
    let mut holder = Holder::new(pool, "holder", 100);
    fails(&file, "format --seats 16", "--force");
    holder.pages[0].write(0, b"still mine").unwrap();

    succeeds(&file, "format --seats 16 --force");
    assert!(holder.pages[0].write(0, b"not any more").is_err());
}

#[test]
fn format_touches_no_server_unless_all_are_fit() {
    let mut cluster = governed(&spec(2));
    let header = |pool: &Pool| tamper(pool, 0, |batch| batch.read(0, FORMAT_WORD as usize + 8));
    let (before, file) = (header(cluster.pool()), cluster.pool_file());
    fails(&file, "format --pages 1000000", "larger --size");
    fails(&file, "format --seats 16384", "fewer --seats");
    fails(&file, "format --lanes 0", "choose from 1 to");
    fails(&file, "format --server 2", "there is no server 2");
    cluster.kill(1);
    fails(&file, "format --seats 16", "nothing was formatted");
    assert_eq!(header(cluster.pool()), before);
}

#[test]
fn an_interrupted_format_is_refused_until_it_is_repeated() {
    // At this latency a format's last WRITE comes long after its first.
    let cluster =
        governed(&PoolSpec { latency_us: Some(100_000), pages_per_server: 1 << 22, ..spec(1) });
    let (pool, file) = (cluster.pool(), cluster.pool_file());
    let format = Process::spawn(command(&file, "format --seats 16")).unwrap();
    eventually(|| {
        let word = tamper(pool, 0, |batch| batch.read_word(FORMAT_WORD)).try_into().unwrap();
        FormatWord(u64::from_le_bytes(word)).is_claim().then_some(())
    });
    fails(&file, "format --seats 16", "another format is running");
    drop(format);

    fails(&file, "audit", "format is unfinished");
    assert!(Client::open(&file).err().unwrap().to_string().contains("format is unfinished"));
    succeeds(&file, "format --seats 16 --pages 4096");
    succeeds(&file, "audit");
}
