//! A node serves a blank region at its usual path, on a machine that has not rebooted.

use std::fs;
use std::time::Duration;

use keelring::{Client, Options, Transport, admin};
use keelring_harness::{Site, Warden};

use crate::fixture::{command, eventually, fails, start, succeeds};

/// Each server's pod before and after, if its node states that the region ends with it.
const PODS: [[Option<&str>; 2]; 5] = [
    [None, None],
    [Some("one"), Some("one")],
    [None, Some("two")],
    [Some("one"), None],
    [Some("one"), Some("two")],
];
const REPLACED: usize = 4;

#[test]
fn only_a_new_pod_is_formatted_and_every_late_volume_keeps_its_region() {
    let site = Site::new("tide", PODS.len() + 1, &[], Transport::Tcp, 0).unwrap();
    let (pool, file) = (&site.pool, site.pool_file());
    let at = |server, name| site.region(server).with_added_extension(name);
    let serve = |server: usize, turn: usize| {
        fs::create_dir_all(at(server, "volume")).unwrap();
        let mut node = command(&file, &format!("memnode --server {server} --size 8MiB"));
        node.arg("--region").arg(at(server, "volume").join("region"));
        if let Some(pod) = PODS.get(server).and_then(|pods| pods[turn]) {
            fs::write(at(server, "pod"), pod).unwrap();
            node.arg("--ends-with-pod").arg(at(server, "pod"));
        }
        start(node).0
    };
    let serve_all = |turn| Vec::from_iter((0..PODS.len()).map(|server| serve(server, turn)));
    let (nodes, _steady) = (serve_all(0), serve(PODS.len(), 0));
    succeeds(&file, "format --seats 16");
    let _warden = Warden::start(pool);
    let client = Client::connect(pool, Options::default()).unwrap();
    let group = client.join_group("job", Duration::from_secs(600)).unwrap();
    let parcels = Vec::from_iter((0..60).map(|_| group.put(b"", b"precious").unwrap()));
    eventually(|| command(&file, "doctor").output().unwrap().status.success().then_some(()));

    drop(nodes);
    (0..PODS.len()).for_each(|it| fs::rename(at(it, "volume"), at(it, "away")).unwrap());
    let mut nodes = serve_all(1);
    // The wardens wait for four leases.
    std::thread::sleep(Duration::from_secs(18));
    eventually(|| admin::geometry(pool, REPLACED).ok());
    for server in 0..REPLACED {
        assert!(admin::geometry(pool, server).is_err(), "server {server} was formatted");
    }
    fails(&file, "doctor", "lacks its volume");

    nodes.drain(..REPLACED);
    for server in 0..REPLACED {
        fs::remove_dir_all(at(server, "volume")).unwrap();
        fs::rename(at(server, "away"), at(server, "volume")).unwrap();
        nodes.push(serve(server, 1));
    }
    for parcel in parcels.iter().filter(|parcel| parcel.server() != REPLACED) {
        let mut bytes = [0; 8];
        eventually(|| client.read_parcel(parcel, 0, &mut bytes).ok());
        assert_eq!(&bytes, b"precious");
    }
}
