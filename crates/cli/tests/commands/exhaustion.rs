//! Strangers and full file systems must not take a node or a warden out of service.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::{Path, PathBuf};
use std::process::Command;

use keelring::Pool;
use keelring_conformance::run;
use keelring_harness::Process;
use keelring_verbs::handshake::{self, Hello, Purpose, ServerName, SessionId};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::fixture::{
    Holder, KEELRING, cluster, eventually, fails, json, scrape, spec, start, succeeds, tamper,
    warden,
};

/// Runs a shell script that ends by starting the command, which the script knows as `$0`.
pub fn shell(prefix: &[&str], script: &str, pool_file: &Path) -> Command {
    let mut command = Command::new("env");
    command.args(prefix).args(["sh", "-c", script, KEELRING]).env("KEELRING_POOL", pool_file);
    command.current_dir(pool_file.parent().unwrap());
    command
}

/// Starts a node on a free port, and writes a pool file that leads to it.
pub fn lone_node(directory: &TempDir, prefix: &[&str], script: &str) -> (Process, Pool, PathBuf) {
    let file = directory.path().join("pool.toml");
    let mut pool = Pool::new("tide", vec!["127.0.0.1:0".into()]);
    pool.wardens.addresses.insert(keelring_harness::free_address(None).unwrap());
    pool.operator_key = Some(keelring::Key::generate());
    pool.save(&file).unwrap();
    let (node, line) = start(shell(prefix, script, &file));
    pool.servers[0] = line.replace("listening on ", "");
    pool.save(&file).unwrap();
    (node, pool, file)
}

/// The flood comes from the client's own address, between the two messages of its handshake, and
/// is larger than the node's limit on files.
#[test]
fn a_flood_of_strangers_does_not_displace_a_distant_client_or_flood_the_log() {
    let directory = TempDir::new_in("/dev/shm").unwrap();
    let script = "ulimit -n 64
                  exec $0 memnode --server 0 --region r --size 8 --threads 2 --never-restored 2> log";
    let (_node, pool, _) = lone_node(&directory, &[], script);
    let address = &pool.servers[0].clone();
    run(async {
        let (mut near, mut far) = tokio::io::duplex(1024);
        let mut socket = tokio::net::TcpStream::connect(address).await.unwrap();
        let link = async {
            let mut bytes = [0; 1024];
            let len = far.read(&mut bytes).await.unwrap();
            socket.write_all(&bytes[..len]).await.unwrap();
            socket.readable().await.unwrap();
            let mute: Vec<_> = (0..300).map(|_| TcpStream::connect(address).unwrap()).collect();
            for _ in 0..500 {
                let mut babbler = TcpStream::connect(address).unwrap();
                _ = babbler.write_all(b"GET / HTTP/1.1\r\n");
                _ = babbler.read(&mut bytes);
            }
            _ = tokio::io::copy_bidirectional(&mut far, &mut socket).await;
            drop((far, mute));
        };
        let session = SessionId { fabric: 1, attempt: 1 };
        let server = ServerName { number: Some(0), machine: 0, address: address.parse().unwrap() };
        let client = async move {
            let (keyring, purpose) = (pool.key.clone().into(), Purpose::TcpControl);
            handshake::introduce(&mut near, &keyring, Hello { purpose, session, server }).await
        };
        futures_util::future::join(client, link).await.0.unwrap();
    });
    let log = fs::read_to_string(directory.path().join("log")).unwrap();
    assert!(log.contains("refused 127.0.0.1:") && log.contains("not a Keelring client"), "{log}");
    assert!(log.lines().count() < 300 && !log.contains("cannot accept"), "{log}");
}

#[test]
fn the_metrics_port_takes_neither_the_wardens_files_nor_its_memory() {
    let mut cluster = cluster(&spec(1));
    let file = cluster.pool_file();
    let script = "ulimit -n 128; exec $0 warden --metrics 127.0.0.1:0";
    let (_warden, line) = start(shell(&[], script, &file));
    let address = line.split('/').nth(2).unwrap();
    let holder = Holder::new(cluster.pool(), "holder", 64);

    // The warden needs a new socket to reach the restarted node.
    cluster.kill(0);
    let _idle: Vec<_> = (0..300).map(|_| TcpStream::connect(address).unwrap()).collect();
    holder.freeze();
    cluster.restart(0).unwrap();
    assert!(scrape(&line).contains("keelring_server_up"));

    let (mut endless, line) = (TcpStream::connect(address).unwrap(), vec![b'a'; 1 << 20]);
    let taken = (0..200).take_while(|_| endless.write_all(&line).is_ok()).count();
    assert!(taken < 64, "the warden read {taken} MiB of one line");
    eventually(|| (json(&file, "status")["servers"][0]["held"] == 0).then_some(()));
}

pub fn allows_private_mounts() -> bool {
    let probe =
        Command::new("unshare").args(["-Urm", "mount", "-t", "tmpfs", "none", "/tmp"]).status();
    probe.is_ok_and(|status| status.success())
}

/// A copy of the disk has what a power cut would leave.
#[test]
fn a_pool_file_is_on_the_disk_when_its_command_ends() {
    let directory = TempDir::new().unwrap();
    let file = directory.path().join("pool.toml");
    let succeeds = |script: &str| {
        shell(&["timeout", "60", "unshare", "-m"], script, &file).status().unwrap().success()
    };
    if !succeeds("mkdir before after && mkfs.ext4 -q disk 8M && mount -o loop disk before") {
        return keelring_harness::skip("this user cannot mount a disk's image");
    }
    assert!(succeeds(
        "mkfs.ext4 -q live 8M && mount -o loop,commit=300 live before && cd before && \
         $0 init --pool pool.toml 127.0.0.1:7400 && cd .. && \
         cp live copy && mount -o loop copy after && cmp before/pool.toml after/pool.toml"
    ));
}

#[test]
fn up_chooses_a_size_at_which_every_page_can_be_written() {
    if !allows_private_mounts() {
        return keelring_harness::skip(
            "this machine allows no private mount for a small file system",
        );
    }
    let directory = TempDir::new().unwrap();
    let file = directory.path().join("pool.toml");
    let script = "mount -t tmpfs -o size=256m none /dev/shm && TMPDIR=/dev/shm exec $0 up";
    let _up = start(shell(&["unshare", "-Urm"], script, &file));
    let pages = 4 * json(&file, "audit")["servers"][0]["free"].as_u64().unwrap() as usize;
    assert!((16_384..32_768).contains(&pages), "{pages} pages in half of 256 MiB");
    for page in &mut Holder::new(&Pool::load(&file).unwrap(), "holder", pages).pages {
        page.write(0, b"rows").unwrap();
    }
}

#[test]
fn up_fits_a_few_pages_into_a_small_container() {
    if !allows_private_mounts() {
        return keelring_harness::skip(
            "this machine allows no private mount for a small file system",
        );
    }
    let directory = TempDir::new().unwrap();
    let file = directory.path().join("pool.toml");
    let script =
        "mount -t tmpfs -o size=64m none /dev/shm && TMPDIR=/dev/shm exec $0 up --pages 1024";
    let _up = start(shell(&["unshare", "-Urm"], script, &file));
    for page in &mut Holder::new(&Pool::load(&file).unwrap(), "holder", 4096).pages {
        page.write(0, b"rows").unwrap();
    }
}

#[test]
fn a_full_file_system_fails_the_write_and_the_node_serves_on() {
    if !allows_private_mounts() {
        return keelring_harness::skip(
            "this machine allows no private mount for a small file system",
        );
    }
    let directory = TempDir::new().unwrap();
    let script = "mkdir small && mount -t tmpfs -o size=8m small small && \
                  exec $0 memnode --server 0 --region small/r --size 64MiB";
    let (mut node, pool, file) = lone_node(&directory, &["unshare", "-Urm"], script);
    let _warden = warden(&file);
    succeeds(&file, "format --seats 16");
    let report = succeeds(&file, "doctor");
    assert!(report.contains("WARN  its region is sparse"), "{report}");

    let mut holder = Holder::new(&pool, "holder", 4096);
    let mut outcomes = holder.pages.iter_mut().map(|page| page.write(0, b"rows")).enumerate();
    let (written, error) = outcomes.find_map(|(at, outcome)| Some((at, outcome.err()?))).unwrap();
    assert!(
        written > 1024 && matches!(error, keelring::Error::NoSpace { .. }),
        "{written}: {error}"
    );
    // The second of these WRITEs spans two pages and lacks one. The node must not free more than
    // that of the space that it keeps for metadata, or the pages' contents could take the rest.
    for (address, len) in [((64 << 20) - 4096, 8), ((64 << 20) - 4096 - 8, 16)] {
        tamper(&pool, 0, |work| work.write(address, &vec![0; len]));
    }
    fails(&file, "doctor", "enlarge it by");

    // Pages that were never written can be read too, and the allocator still works.
    let mut rows = [1; 4];
    for (page, expected) in [(0, b"rows"), (written - 1, b"rows"), (4095, &[0; 4])] {
        eventually(|| holder.pages[page].read(0, &mut rows).ok());
        assert_eq!(&rows, expected);
    }
    holder.pages[0].write(0, b"more").unwrap();
    drop(Holder::new(&pool, "newcomer", 8192));
    assert!(holder.pages[0].is_held() && node.exited().is_none());
    drop(holder);
    succeeds(&file, "audit");
}
