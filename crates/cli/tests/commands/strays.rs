//! Regions that are not the pool's, and addresses that are no longer its servers'.

use std::fs;
use std::path::{Path, PathBuf};

use keelring::Pool;
use keelring_harness::Process;
use keelring_node::local::{Scratch, free_address};

use crate::fixture::{command, eventually, fails, json, scrape, start, succeeds};

const FORMAT: &str = "format --pages 1024 --seats 16";

/// Memory nodes for pools that `keelring init` makes.
struct Machines {
    scratch: Scratch,
    addresses: [String; 3],
}

impl Machines {
    fn new() -> Machines {
        let addresses = [(); 3].map(|()| free_address(None).unwrap());
        Machines { scratch: Scratch::new(256 << 20).unwrap(), addresses }
    }

    /// Writes the file of a pool of the first so many machines, with the default name.
    fn init(&self, name: &str, servers: usize) -> PathBuf {
        let file = self.scratch.path().join(name);
        succeeds(&file, &format!("init {}", self.addresses[..servers].join(" ")));
        file
    }

    fn node(&self, file: &Path, machine: usize, region: &str) -> Process {
        let (address, region) = (&self.addresses[machine], self.scratch.path().join(region));
        let line = format!("memnode --listen {address} --size 32MiB --region {}", region.display());
        start(command(file, &line)).0
    }
}

/// Starts a warden, and waits until its metrics call server 0 down and server 1 up.
fn warden_that_raises_the_alert(file: &Path) -> Process {
    let (warden, line) = start(command(file, "warden --metrics 127.0.0.1:0"));
    eventually(|| {
        let page = scrape(&line);
        let up = page.lines().filter(|line| line.starts_with("keelring_server_up{"));
        up.map(|line| line.ends_with(" 1")).eq([false, true]).then_some(())
    });
    warden
}

#[test]
fn every_view_of_the_pool_refuses_a_region_that_was_replaced() {
    let machines = Machines::new();
    let file = machines.init("pool.toml", 2);
    let (old, _other) = (machines.node(&file, 0, "old"), machines.node(&file, 1, "other"));
    succeeds(&file, FORMAT);
    drop(old);
    let new = machines.node(&file, 0, "new");
    succeeds(&file, &format!("{FORMAT} --server 0"));
    drop(new);
    let _old = machines.node(&file, 0, "old");
    for line in ["status", "audit", "audit --repair", "doctor"] {
        fails(&file, line, "replaced by a later format");
    }
    // `top` shows the view from which the metrics are made.
    warden_that_raises_the_alert(&file);
}

#[test]
fn a_namesake_is_neither_used_nor_formatted_nor_added() {
    let machines = Machines::new();
    let (trial, file) = (machines.init("trial.toml", 1), machines.init("pool.toml", 2));
    let ids = [&trial, &file].map(|file| Pool::load(file).unwrap().id);
    assert!(ids[0] != ids[1] && !ids.contains(&0), "{ids:?}");
    let node = machines.node(&trial, 0, "trial");
    succeeds(&trial, FORMAT);
    drop(node);

    let (own, _other) = (machines.node(&file, 0, "own"), machines.node(&file, 1, "other"));
    succeeds(&file, FORMAT);
    drop(own);
    let stray = machines.node(&file, 0, "trial");
    for line in ["status", FORMAT] {
        fails(&file, line, "another pool of this name");
    }
    drop(stray);
    let (_own, _stray) = (machines.node(&file, 0, "own"), machines.node(&file, 2, "trial"));
    let add = format!("server add {} --pages 1024", machines.addresses[2]);
    fails(&file, &add, "To destroy what the node holds");
    succeeds(&file, "status");
}

#[test]
fn a_pool_from_a_copy_of_the_file_is_told_apart_by_its_founding() {
    let machines = Machines::new();
    let file = machines.init("pool.toml", 2);
    let found = |regions: [&str; 2]| {
        let nodes = [0, 1].map(|machine| machines.node(&file, machine, regions[machine]));
        succeeds(&file, FORMAT);
        nodes
    };
    drop(found(["trial-0", "trial-1"]));
    let [own, _other] = found(["own-0", "own-1"]);
    drop(own);
    let stray = machines.node(&file, 0, "trial-0");
    for line in ["status", "audit", "doctor", FORMAT] {
        fails(&file, line, "another founding");
    }
    let _warden = warden_that_raises_the_alert(&file);
    drop(stray);
    let (_own, _stray) = (machines.node(&file, 0, "own-0"), machines.node(&file, 2, "trial-1"));
    let add = format!("server add {} --pages 1024", machines.addresses[2]);
    fails(&file, &add, "To destroy what the node holds");
    succeeds(&file, "status");
}

#[test]
fn an_old_address_does_not_name_the_machine_that_has_its_number() {
    let machines = Machines::new();
    let file = machines.init("pool.toml", 2);
    let _nodes = [0, 1, 2].map(|machine| machines.node(&file, machine, &machine.to_string()));
    succeeds(&file, FORMAT);
    let older = file.with_extension("older");
    fs::copy(&file, &older).unwrap();
    let [_, gone, new] = &machines.addresses;
    for line in [format!("drain {gone}"), format!("remove {gone}")] {
        succeeds(&file, &format!("server {line}"));
    }
    succeeds(&file, &format!("server add {new} --pages 1024"));
    for action in ["drain", "remove", "confirm"] {
        fails(&older, &format!("server {action} {gone}"), "the pool has no server at");
    }
    let server = &json(&file, "status")["servers"][1];
    assert!(server["address"] == **new && server["draining"] == false, "{server}");
}
