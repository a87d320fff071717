//! What only a memory node in a process of its own can show.

use std::fs;
use std::net::TcpStream;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use keelring::Pool;
use keelring_conformance::channels::{open, put};
use keelring_conformance::{load, run, store};
use keelring_verbs::channel::Class::Small;
use keelring_verbs::channel::Direction::Write;
use keelring_verbs::channel::Extent;
use keelring_verbs::{ConnectError, KEEP_ALIVE};
use rustix::process::{Pid, Resource, Rlimit, prlimit};
use tempfile::TempDir;

use crate::fixture::{KEELRING, cluster, fails, spec, start, succeeds, tamper};

fn last_word() -> u64 {
    spec(1).geometry().region_len() - 8
}

#[test]
fn a_killed_node_keeps_every_write_that_it_confirmed() {
    let mut cluster = cluster(&spec(1));
    for round in 1..=5 {
        tamper(cluster.pool(), 0, |batch| batch.write(last_word(), &[round]));
        cluster.restart(0).unwrap();
        assert_eq!(tamper(cluster.pool(), 0, |batch| batch.read(last_word(), 1)), [round]);
    }
}

#[test]
fn a_write_that_waited_in_a_stopped_node_past_the_keep_alive_never_lands() {
    let mut cluster = cluster(&spec(1));
    let fabric = cluster.pool().fabric(0);
    run(async {
        let session = fabric.connect().await.unwrap();
        let mut channel = put(open(&*session, Small), last_word(), 0).await.unwrap();
        cluster.node(0).unwrap().pause();
        tokio::time::sleep(Duration::from_millis(500)).await;
        let late = Extent { address: last_word(), local: b"too late".as_ptr().cast_mut(), len: 8 };
        // SAFETY: the bytes are a constant, and a WRITE only reads them.
        unsafe { channel.post(Write, &[late]) };
        channel.poll().unwrap();
        assert!(session.post(store(last_word(), 1)).await.is_err());
        assert!(matches!(fabric.connect().await, Err(ConnectError::Unreachable(_))));
        tokio::time::sleep(KEEP_ALIVE / 2).await;
        cluster.node(0).unwrap().resume();
        tokio::time::sleep(Duration::from_millis(300)).await;
        let session = fabric.connect().await.unwrap();
        assert_eq!(load(&*session, last_word()).await, Ok(0));
    });
}

#[test]
fn the_channels_of_greedy_clients_leave_files_for_another_client() {
    let mut cluster = cluster(&spec(1));
    let node = Pid::from_child(cluster.node(0).unwrap().child());
    prlimit(Some(node), Resource::Nofile, Rlimit { current: Some(160), maximum: Some(160) })
        .unwrap();
    let fabrics: Vec<_> = (0..5).map(|_| cluster.pool().fabric(0)).collect();
    run(async {
        let (mut sessions, mut channels, mut had) = (Vec::new(), Vec::new(), Vec::new());
        for fabric in &fabrics {
            let (session, before) = (fabric.connect().await.unwrap(), channels.len());
            while let Ok(channel) = put(open(&*session, Small), last_word(), 1).await {
                channels.push(channel);
            }
            had.push(channels.len() - before);
            load(&*session, last_word()).await.unwrap();
            sessions.push(session);
        }
        // Unless the machine is so slow that the first session has expired, each later one has two.
        assert!(had[0] == 160 / 4 && had.iter().all(|count| (2..=40).contains(count)), "{had:?}");
    });
}

#[test]
fn more_strangers_than_descriptors_keep_no_client_out() {
    let directory = TempDir::new_in("/dev/shm").unwrap();
    let mut pool = Pool::new("tide", vec!["127.0.0.1:0".into()]);
    pool.save(directory.path().join("pool.toml")).unwrap();
    let mut command = Command::new("sh");
    let script = "ulimit -n 64; exec $0 memnode --server 0 --region r --size 8 --threads 2";
    command.args(["-c", script, KEELRING]).current_dir(&directory).env_remove("KEELRING_POOL");
    let (_node, line) = start(command);
    pool.servers[0] = line.replace("listening on ", "");

    let _strangers: Vec<_> =
        (0..300).map(|_| TcpStream::connect(&pool.servers[0]).unwrap()).collect();
    assert_eq!(tamper(&pool, 0, |batch| batch.read_word(0)), [0; 8]);
}

#[test]
fn it_refuses_to_start_where_it_would_do_harm() {
    let mut cluster = cluster(&spec(1));
    let (file, region) = (cluster.pool_file(), cluster.region(0));
    let memnode =
        |region: &Path, rest| format!("memnode --size 1MiB --region {} {rest}", region.display());
    let anywhere = "--server 0 --listen 127.0.0.1:0";
    fails(&file, &memnode(&region, "--server 0"), "choose a free port");
    fails(&file, &memnode(&region, "--server 1"), "there is no server 1");
    fails(&file, &memnode(&region, anywhere), "another memory node is serving");
    fails(&file, &memnode(&file, anywhere), "was left alone");
    cluster.kill(0);
    fails(&file, &memnode(&region, anywhere), "ask for that size");
    cluster.restart(0).unwrap();
    succeeds(&file, "audit");

    let conn = fs::read_to_string(&file).unwrap().replace("\"127.", "\"10.");
    fs::write(&file, conn).unwrap();
    fails(&file, &memnode(&region, "--server 0"), "add --listen 0.0.0.0:");
}
