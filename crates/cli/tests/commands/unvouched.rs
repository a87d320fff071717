//! Restarted nodes for which no other server can vouch.

use std::time::Duration;

use keelring::{Client, Options, Transport};
use keelring_harness::{Site, Warden};

use crate::fixture::{Holder, command, eventually, format, start};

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
        format(&file, "format --seats 16");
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

#[test]
fn a_holder_moves_no_parcel_on_an_assumed_region_until_the_leader_has_confirmed_it() {
    let site = Site::new("tide", 1, &[], Transport::Tcp, 0).unwrap();
    let (pool, file) = (&site.pool, site.pool_file());
    let serve = |flags: &[&str]| {
        let mut node = command(&file, "memnode --server 0 --size 8MiB");
        node.args(flags).arg("--region").arg(site.region(0));
        start(node).0
    };
    let node = serve(&[]);
    format(&file, "format --seats 16 --lease-s 120");
    let mut warden = Warden::start(pool);
    let options = Options::default().with_transfer_deadline(Duration::from_secs(3));
    let client = Client::connect(pool, options).unwrap();
    let group = eventually(|| client.join_group("job", Duration::from_secs(600)).ok());
    let parcel = eventually(|| group.put(b"", b"old").ok());
    let mut page = client.grab_within(Duration::from_secs(30)).unwrap();
    warden.stop();
    drop(node);

    let _node = serve(&["--assume-current"]);
    eventually(|| page.write(0, b"rows").ok());
    assert!(group.put(b"", b"new").is_err());
    assert!(client.free_parcels(&[parcel]).is_err());
    eventually(|| client.read_parcel(&parcel, 0, &mut [0; 3]).ok());

    warden.restart(pool);
    eventually(|| group.put(b"", b"new").ok());
    eventually(|| client.free_parcels(&[parcel]).ok());
}

#[test]
fn a_region_that_was_assumed_current_lends_only_once_the_leader_has_told_the_other_servers() {
    let site = Site::new("tide", 2, &[], Transport::Tcp, 0).unwrap();
    let (pool, file) = (&site.pool, site.pool_file());
    let serve = |server, flags: &[&str]| {
        let mut node = command(&file, &format!("memnode --server {server} --size 8MiB"));
        node.args(flags).arg("--region").arg(site.region(server));
        start(node).0
    };
    let (node, other) = (serve(0, &[]), serve(1, &[]));
    format(&file, "format --seats 16");
    let (mut warden, mut holder) = (Warden::start(pool), Holder::new(pool, "holder", 3000));
    // The holder may have every page of server 0, so the parcel gets one of its own.
    let mut pages = Vec::from_iter(holder.pages.extract_if(.., |it| it.server() == 0).take(2));
    let mut page = pages.remove(0);
    page.write(0, b"rows").unwrap();
    pages[0].write(0, b"kept").unwrap();
    let group = holder.client.join_group("job", Duration::from_secs(600)).unwrap();
    let parcel = group.seal(b"", &mut pages, 4).unwrap();
    warden.stop();
    drop(node);
    let expect_only_the_holder = |case| {
        let mut bytes = [0; 4];
        eventually(|| page.read(0, &mut bytes).ok());
        assert_eq!(&bytes, b"rows");
        let options = Options::default().with_transfer_deadline(Duration::from_secs(3));
        let newcomer = Client::connect(pool, options).unwrap();
        assert!(newcomer.read_parcel(&parcel, 0, &mut bytes).is_err(), "it serves {case}");
    };

    drop(serve(0, &["--assume-current"]));
    let _node = serve(0, &[]);
    expect_only_the_holder("without a leader");
    drop(other);
    warden.restart(pool);
    expect_only_the_holder("while the other server would vouch for its original");
    let other = serve(1, &[]);
    let mut bytes = [0; 4];
    let connect = || Client::connect(pool, Options::default()).unwrap();
    eventually(|| connect().read_parcel(&parcel, 0, &mut bytes).ok());
    assert_eq!(&bytes, b"kept");

    // From now on, the other server can vouch for it.
    eventually(|| command(&file, "doctor").output().unwrap().status.success().then_some(()));
    warden.stop();
    drop(_node);
    let node = serve(0, &[]);
    eventually(|| connect().read_parcel(&parcel, 0, &mut bytes).ok());

    // A leader whose log is current waits for the other server too.
    warden.restart(pool);
    eventually(|| command(&file, "doctor").output().unwrap().status.success().then_some(()));
    drop((node, other));
    let _node = serve(0, &["--assume-current"]);
    expect_only_the_holder("under a leader that cannot tell the other server");
    let _other = serve(1, &[]);
    eventually(|| connect().read_parcel(&parcel, 0, &mut bytes).ok());
}
