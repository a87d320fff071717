//! Each kind of bad input gets an error that names the remedy, and changes nothing.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use keelring::{Client, Error, Key, Page, Pool};
use keelring_lab::Cluster;
use keelring_lab::workload::PoolSpec;
use keelring_protocol::layout::Layout;
use tempfile::TempDir;

use crate::fixture::{
    Holder, PAGES, TIMEOUT, cluster, eventually, fails, format, governed, json, spec, succeeds,
    tamper,
};

/// Checks that a client and every command but a forced format refuse, and leave server 0 as it is.
#[track_caller]
fn all_refuse(cluster: &Cluster, file: &Path, hint: &str) {
    let metadata = || tamper(cluster.pool(), 0, |batch| batch.read(0, 1 << 20));
    let before = metadata();
    for line in ["status", "status --json", "doctor", "audit", "audit --repair"] {
        fails(file, line, hint);
    }
    if !hint.contains("blank") {
        fails(file, "format --seats 16", hint);
    }
    let refusal = Client::open(file).expect_err("the client connected").to_string();
    assert!(refusal.contains(hint), "{refusal}");
    assert!(metadata() == before);
}

fn another_file(cluster: &Cluster, change: impl FnOnce(&mut Pool)) -> PathBuf {
    let (mut pool, file) = (cluster.pool().clone(), cluster.pool_file().with_extension("other"));
    change(&mut pool);
    pool.save(&file).unwrap();
    file
}

#[test]
fn a_wrong_key() {
    let cluster = cluster(&spec(1));
    let file = another_file(&cluster, |pool| pool.key = Key::from_bytes([1; 32]));
    all_refuse(&cluster, &file, "another key");
    fails(&file, "warden", "another key");
    fails(&file, "format --force", "another key");
}

#[test]
fn another_pools_servers_or_ours_in_another_order() {
    let cluster = cluster(&spec(2));
    let file = another_file(&cluster, |pool| pool.name = "theirs".into());
    all_refuse(&cluster, &file, "check the pool file's name");
    let file = another_file(&cluster, |pool| pool.servers.reverse());
    all_refuse(&cluster, &file, "server order");
}

#[test]
fn one_node_under_two_names() {
    let cluster = cluster(&spec(1));
    let file = another_file(&cluster, |pool| {
        let (host, port) = pool.servers[0].split_once(':').unwrap();
        pool.servers.push(format!("[::ffff:{host}]:{port}"));
    });
    let holder = Holder::new(cluster.pool(), "holder", 1);
    for line in ["format --seats 16 --force", "format --seats 16 --server 1 --force", "doctor"] {
        fails(&file, line, "are one memory node");
    }
    assert!(holder.pages[0].is_held());
}

#[test]
fn a_region_that_came_up_blank() {
    let mut cluster = cluster(&spec(1));
    let holder = Holder::new(cluster.pool(), "holder", 1);
    cluster.kill(0);
    let (outage, lost) = (Instant::now(), holder.pages[0].lease());
    let copy = cluster.region(0).with_extension("copy");
    fs::copy(cluster.region(0), &copy).unwrap();
    fs::rename(&copy, cluster.region(0)).unwrap();
    cluster.restart(0).expect_err("a node has started on a copy");
    fs::remove_file(cluster.region(0)).unwrap();
    cluster.restart(0).unwrap();
    all_refuse(&cluster, &cluster.pool_file(), "stays blank, `keelring format --server N`");
    format(&cluster.pool_file(), "format --server 0 --seats 16 --lease-s 30");

    // An idle client learns of an outage from its next renewal. Until then promise 5 lets it hand
    // out its reserve, for at most a second. It must be told before it gets a page of a new lease.
    let refusal = eventually(|| {
        let asked_after = outage.elapsed();
        let is_excused = |page: &Page| page.lease() == lost && asked_after < Duration::from_secs(1);
        let grab = holder.client.grab_within(TIMEOUT);
        grab.inspect(|page| assert!(is_excused(page), "{page:?} after {asked_after:?}")).err()
    });
    assert!(matches!(refusal, Error::LeaseLost { lease, .. } if lease == lost), "{refusal:?}");
    assert!(!holder.pages[0].is_held());
    eventually(|| holder.client.grab().ok());
    drop(holder);
    succeeds(&cluster.pool_file(), "audit");
}

#[test]
fn a_foreign_region_another_version_or_a_corrupt_header() {
    let cluster = governed(&spec(1));
    for (at, hint) in [(30, "header is damaged"), (8, "format version 99"), (0, "not a Keelring")] {
        tamper(cluster.pool(), 0, |batch| batch.write(at, &[99]));
        all_refuse(&cluster, &cluster.pool_file(), hint);
    }
    succeeds(&cluster.pool_file(), "format --seats 16 --lease-s 30 --force");
    succeeds(&cluster.pool_file(), "audit");
}

#[test]
fn a_bad_pool_file() {
    let directory = TempDir::new_in("/dev/shm").unwrap();
    let file = directory.path().join("pool.toml");
    let memnode = format!("memnode --server 0 --size 8 --region {}.region", file.display());
    let all_fail = |hint| {
        for line in ["status", "top", "doctor", "audit", "format", "warden", &memnode] {
            fails(&file, line, hint);
        }
    };
    all_fail("`keelring up` writes one");
    fs::write(&file, "name = 'p'\nkey = 'abc'\nservers = ['a:1']").unwrap();
    all_fail("64 hex digits");
    fs::write(&file, "name = 'p'\nkey").unwrap();
    all_fail("line 2");
    fails(&file, "up", "belongs to another pool");
    fails(&directory.path().join("new.toml"), "init portless", "host:port");
    fails(&directory.path().join("new.toml"), "up --pages 0", "pages is 0");
    assert_eq!(directory.path().read_dir().unwrap().count(), 1);
}

#[test]
fn an_address_with_a_space_or_a_scheme_is_refused_by_name() {
    let directory = TempDir::new_in("/dev/shm").unwrap();
    let (file, key) = (directory.path().join("pool.toml"), "7".repeat(64));
    for bad in [" 127.0.0.1:1", "127.0.0.1 :1", "tcp://127.0.0.1:1", "127.0.0.1:1:1", "me@[::1]:1"]
    {
        for lists in
            [format!("servers = ['{bad}']"), format!("servers = ['[::1]:1']\nwardens = ['{bad}']")]
        {
            fs::write(&file, format!("name = 'p'\nkey = '{key}'\n{lists}")).unwrap();
            fails(&file, "status", &format!("{bad:?} must be written as host:port"));
        }
    }
    succeeds(
        &directory.path().join("new.toml"),
        "init --warden [fe80::1%lo]:2 [::1]:1 mem_0.a-b:1",
    );
}

#[test]
fn the_help_has_no_flags_of_benchmarks() {
    for line in ["memnode --help", "format --help", "server add --help"] {
        let help = succeeds("pool.toml".as_ref(), line);
        for flag in ["--latency-us", "--atomics-per-s", "--plain", "--shuffle"] {
            assert!(!help.contains(flag), "{help}");
        }
    }
}

#[test]
fn no_free_seat() {
    let cluster = governed(&PoolSpec { seats: Some(1), ..spec(1) });
    let file = cluster.pool_file();
    let holder = Holder::new(cluster.pool(), "first", 1);
    assert!(Client::open(&file).err().unwrap().to_string().contains("more --seats"));
    assert!(succeeds(&file, "doctor").contains("WARN  1 of 1 seats"));
    drop(holder);
    Client::open(&file).unwrap();
}

#[test]
fn a_batch_that_fails_its_checksum_is_reported_and_repaired() {
    let cluster = cluster(&spec(1));
    let (pool, file, geometry) = (cluster.pool(), cluster.pool_file(), spec(1).geometry());
    let layout = Layout::new(geometry, 0);
    let (slot, _) = layout.locate(0, 20);
    tamper(pool, 0, |batch| batch.write(layout.body(slot) + 16, &[0xff; 4]));
    fails(&file, "audit", "audit --repair");
    assert_eq!(json(&file, "audit")["servers"][0]["missing"]["count"], geometry.batch);

    let holder = Holder::new(pool, "holder", 1);
    fails(&file, "audit --repair", "stop the clients");
    drop(holder);
    assert!(succeeds(&file, "audit --repair").contains(&format!("put {} pages", geometry.batch)));
    assert_eq!(Holder::new(pool, "holder", PAGES as usize).pages.len(), PAGES as usize);
}
