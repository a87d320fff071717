//! Regions of formats 7 and 11 that lay on disks, and come into memory as copies.

use keelring_harness::Launcher;
use keelring_node::{Config, Error, Node};

use super::{format_11, old_pool};
use crate::disks::{copy, folder_on_a_disk};

fn move_over_a_disk(nodes: &mut Launcher<Node>) {
    let disk = folder_on_a_disk();
    for server in 0..4 {
        nodes.stop(server);
        let (region, old) = (nodes.region(server), disk.path().join("region"));
        copy(&region, &old);
        for file in ["witness", "run", "stop"].map(|end| region.with_added_extension(end)) {
            _ = std::fs::remove_file(file);
        }
        std::fs::remove_file(&region).unwrap();
        let len = old_pool::REGIONS[0].len() as u64;
        let config = |path| Config::new(path, len, nodes.pool.keyring());
        let refusal = Node::start(config(&old)).err();
        assert!(matches!(refusal, Some(Error::OnDisk(_))), "{refusal:?}");
        copy(&old, &region);
        Node::start(Config { assume_current: true, ..config(&region) }).unwrap();
        nodes.restart(server).unwrap();
    }
}

#[test]
fn a_pool_of_format_7_leaves_its_disks_whole() {
    let mut nodes = old_pool::nodes();
    move_over_a_disk(&mut nodes);
    let _warden = old_pool::upgrade(&nodes, "");
    old_pool::check_and_empty(&nodes.pool, old_pool::FOLDER);
}

#[test]
fn a_pool_of_format_11_leaves_its_disks_whole() {
    let mut nodes = format_11::nodes();
    move_over_a_disk(&mut nodes);
    let _warden = old_pool::upgrade(&nodes, "");
    format_11::check_and_empty(&mut nodes);
}
