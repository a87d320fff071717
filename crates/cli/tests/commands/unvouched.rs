//! Restarted nodes for which no other server can vouch.

use std::time::Duration;

use keelring::{Client, Options, Transport};
use keelring_harness::{Site, Warden};

use crate::fixture::{Holder, command, eventually, start, succeeds};

#[test]
fn nodes_that_have_all_restarted_serve_only_their_holders_until_a_leader_confirms_them() {
    for servers in [1, 2] {
        let site = Site::new("tide", servers, &[], Transport::Tcp, 0).unwrap();
        let (pool, file) = (&site.pool, site.pool_file());
        let serve = |server| {
            let mut node = command(&file, &format!("memnode --server {server} --size 8MiB"));
            node.arg("--region").arg(site.region(server));
            start(node).0
        };
        let nodes = Vec::from_iter((0..servers).map(serve));
        succeeds(&file, "format --seats 16");
        let (mut warden, mut holder) = (Warden::start(pool), Holder::new(pool, "holder", 1));
        holder.pages[0].write(0, b"rows").unwrap();
        let group = holder.client.join_group("job", Duration::from_secs(600)).unwrap();
        let parcel = group.put(b"", b"kept").unwrap();
        warden.stop();
        drop(nodes);

        let _nodes = Vec::from_iter((0..servers).map(serve));
        let mut bytes = [0; 4];
        eventually(|| holder.pages[0].read(0, &mut bytes).ok());
        assert_eq!(&bytes, b"rows");
        let newcomer = Client::connect(pool, Options::default()).unwrap();
        std::thread::scope(|scope| {
            let read = scope.spawn(|| newcomer.read_parcel(&parcel, 0, &mut bytes));
            assert!(newcomer.grab_within(Duration::from_secs(2)).is_err());
            assert!(!read.is_finished());
            warden.restart(pool);
            read.join().unwrap().unwrap();
        });
        eventually(|| newcomer.grab().ok());
        assert_eq!(&bytes, b"kept");
    }
}
