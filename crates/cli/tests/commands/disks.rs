//! No region is served from a disk, and one that lies there can be moved into memory.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use keelring::{Client, Options, Pool, Transport};
use keelring_harness::{Site, Warden};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use crate::exhaustion::{allows_private_mounts, shell};
use crate::fixture::{Holder, command, eventually, format, json, start, succeeds};

pub fn folder_on_a_disk() -> TempDir {
    TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap()
}

/// What a node says that must refuse to start on this region.
fn refusal(file: &Path, region: &Path, flags: &str) -> String {
    let line = format!("memnode --server 0 --size 8MiB --region {} {flags}", region.display());
    let output = shell(&[], &format!("exec timeout 10 $0 {line}"), file).output().unwrap();
    assert_eq!(output.status.code(), Some(1), "{output:?}");
    String::from_utf8(output.stderr).unwrap()
}

/// Copies a region as the refusal advises.
pub fn copy(from: &Path, to: &Path) {
    let status = Command::new("cp").args(["-p", "--sparse=always"]).args([from, to]).status();
    assert!(status.unwrap().success());
}

#[test]
fn no_region_is_made_on_a_disk() {
    let (site, disk) = (Site::new("tide", 1, &[], Transport::Tcp, 0).unwrap(), folder_on_a_disk());
    let region = disk.path().join("region");
    for flags in ["", "--assume-current"] {
        assert!(refusal(&site.pool_file(), &region, flags).contains("mount -t tmpfs"));
    }
    assert_eq!(disk.path().read_dir().unwrap().count(), 0);
    std::os::unix::fs::symlink(region, site.region(0)).unwrap();
    assert!(refusal(&site.pool_file(), &site.region(0), "").contains("on a disk"));
}

#[test]
fn a_region_that_leaves_its_disk_keeps_its_pages_and_parcels() {
    let (site, disk) = (Site::new("tide", 1, &[], Transport::Tcp, 0).unwrap(), folder_on_a_disk());
    let (file, old, new) = (site.pool_file(), disk.path().join("region"), site.dir().join("new"));
    let line = |at: &Path| format!("memnode --server 0 --size 8MiB --region {}", at.display());
    let mut node = start(command(&file, &line(&site.region(0)))).0;
    format(&file, "format --seats 16");
    let (_warden, mut holder) = (Warden::start(&site.pool), Holder::new(&site.pool, "holder", 1));
    holder.pages[0].write(0, b"rows").unwrap();
    let group = holder.client.join_group("job", Duration::from_secs(600)).unwrap();
    let parcel = group.put(b"", b"kept").unwrap();
    kill_process(Pid::from_child(node.child()), Signal::TERM).unwrap();
    assert!(node.child().wait().unwrap().success());
    copy(&site.region(0), &old);

    let before = fs::read(&old).unwrap();
    assert!(refusal(&file, &old, "--assume-current").contains("cp -p --sparse=always"));
    assert!(fs::read(&old).unwrap() == before);
    copy(&old, &new);
    drop(start(command(&file, &format!("{} --assume-current", line(&new)))));
    let _node = start(command(&file, &line(&new)));
    let mut bytes = [0; 4];
    eventually(|| holder.pages[0].read(0, &mut bytes).ok());
    assert_eq!(&bytes, b"rows");
    let newcomer = eventually(|| Client::connect(&site.pool, Options::default()).ok());
    eventually(|| newcomer.read_parcel(&parcel, 0, &mut bytes).ok());
    assert_eq!(&bytes, b"kept");
}

#[test]
fn up_outgrows_a_small_dev_shm_and_its_nodes_keep_their_pages() {
    if !allows_private_mounts() {
        return keelring_harness::skip("this machine allows no private mount for a small /dev/shm");
    }
    let disk = folder_on_a_disk();
    let file = disk.path().join("pool.toml");
    let script = "mount -t tmpfs -o size=1m none /dev/shm
                  TMPDIR=$PWD exec $0 up --servers 1 --pages 4096 2> log";
    let mut up = start(shell(&["unshare", "-Urm"], script, &file)).0;
    assert_eq!(json(&file, "audit")["servers"][0]["free"], 4096);
    let mut holder = Holder::new(&Pool::load(&file).unwrap(), "holder", 4096);
    holder.pages.iter_mut().for_each(|page| page.write(0, b"rows").unwrap());

    let mut nodes = Command::new("pgrep");
    nodes.args(["-P", &up.child().id().to_string(), "-f", " memnode "]);
    let node = String::from_utf8(nodes.output().unwrap().stdout).unwrap();
    kill_process(Pid::from_raw(node.trim().parse().unwrap()).unwrap(), Signal::KILL).unwrap();
    let advice = eventually(|| {
        let log = fs::read_to_string(disk.path().join("log")).unwrap();
        Some(log.split_once("  keelring ")?.1.split_once('\n')?.0.to_owned())
    });
    let _node = start(command(&file, &advice));
    let mut rows = [0; 4];
    eventually(|| holder.pages[4095].read(0, &mut rows).ok());
    assert_eq!(&rows, b"rows");
}
