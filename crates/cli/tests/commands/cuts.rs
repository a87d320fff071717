//! A warden that may be cut off with a server takes nobody's pages there. To that warden, killed processes
//! and a frozen holder are the same as a cut that refuses connections.

use std::path::Path;
use std::time::Duration;

use keelring_harness::Process;

use crate::fixture::{
    Holder, PAGES, cluster, command, eventually, fails, governed, json, spec, start,
};

const TWO_LEASES: Duration = Duration::from_secs(8);

fn holds_pages(file: &Path) -> bool {
    json(file, "status")["servers"][0]["held"] != 0
}

/// Three voters, each with a host of its own.
fn spread_wardens(file: &Path) -> Vec<Process> {
    let warden = |host| start(command(file, &format!("warden --listen 127.0.0.{host}:0"))).0;
    let wardens = Vec::from_iter((1..=3).map(warden));
    eventually(|| {
        let said = command(file, "doctor").output().unwrap().stdout;
        String::from_utf8(said).unwrap().contains("voters up: 3 of 3").then_some(())
    });
    wardens
}

#[test]
fn a_lone_warden_with_half_of_the_servers_leaves_a_silent_client_to_the_operator() {
    let mut cluster = governed(&spec(2));
    let file = cluster.pool_file();
    let holder = Holder::new(cluster.pool(), "silent", PAGES as usize + 1);
    holder.freeze();
    cluster.kill(1);
    std::thread::sleep(TWO_LEASES);
    assert!(holds_pages(&file));
    fails(&file, "doctor", "evict");
    fails(&file, "evict silent --yes", "back only on the servers that answer");
    assert!(!holds_pages(&file));
}

#[test]
fn most_wardens_with_half_of_the_servers_take_a_silent_client_for_dead() {
    let mut cluster = cluster(&spec(2));
    let file = cluster.pool_file();
    let _wardens = spread_wardens(&file);
    let holder = Holder::new(cluster.pool(), "silent", PAGES as usize + 1);
    eventually(|| holds_pages(&file).then_some(()));
    holder.freeze();
    cluster.kill(1);
    eventually(|| (!holds_pages(&file)).then_some(()));
}

#[test]
fn one_warden_of_three_spares_the_clients_of_the_only_server() {
    let cluster = cluster(&spec(1));
    let file = cluster.pool_file();
    let mut wardens = spread_wardens(&file);
    let holder = Holder::new(cluster.pool(), "silent", 100);
    eventually(|| holds_pages(&file).then_some(()));
    holder.freeze();
    wardens.truncate(1);
    std::thread::sleep(TWO_LEASES);
    assert!(holds_pages(&file));
}
