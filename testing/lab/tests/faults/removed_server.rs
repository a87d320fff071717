//! A server is removed by force, and its node comes back with its old region.

use std::fs;
use std::path::Path;
use std::time::Duration;

use keelring::{Client, Error, Page, ParcelError, Pool};
use keelring_lab::Cluster;

use crate::commands::{TIMEOUT, cluster, eventually, fails, governed, spec, succeeds};
use crate::fixture::{bystander, patiently};

/// Kills nodes and removes their servers. Only the operator's copy of the pool file shows that.
fn remove_by_force(cluster: &mut Cluster, servers: &[usize]) {
    let operators = cluster.pool_file().with_extension("operator");
    fs::copy(cluster.pool_file(), &operators).unwrap();
    servers.iter().for_each(|&server| cluster.kill(server));
    for server in servers {
        succeeds(&operators, &format!("server drain {server}"));
    }
    for server in servers {
        succeeds(&operators, &format!("server remove {server} --force --stopped"));
    }
}

fn connect(file: &Path) -> Client {
    bystander(&Pool::load(file).unwrap())
}

/// Waits until a client has met the restarted nodes, and shows that it gets no page from them.
#[track_caller]
fn assert_waits_for(client: &Client, restarted: &[usize]) {
    for &server in restarted {
        let advice = "keelring warden";
        eventually(|| {
            client.stats().servers[server].problem.take().filter(|it| it.contains(advice))
        });
    }
    let outcome = client.grab_within(Duration::from_secs(1));
    assert!(matches!(outcome, Err(Error::Busy(_))), "{outcome:?}");
}

fn grab(client: &Client) -> Page {
    patiently(|| client.grab_within(TIMEOUT)).unwrap()
}

#[test]
fn it_lends_nothing_while_the_others_are_frozen_even_with_a_second_like_it() {
    let mut cluster = governed(&spec(4));
    let old_file = cluster.pool_file();
    remove_by_force(&mut cluster, &[1, 3]);
    cluster.wardens()[0].pause();
    for server in [1, 3] {
        cluster.restart(server).unwrap();
    }
    for server in [0, 2] {
        cluster.node(server).unwrap().pause();
    }
    let client = connect(&old_file);
    assert_waits_for(&client, &[1, 3]);

    cluster.node(2).unwrap().resume();
    assert_eq!(grab(&client).server(), 2);
    assert_eq!(client.stats().servers[1].address, "");
    assert_eq!(client.stats().leases_lost, 0);
    cluster.wardens()[0].resume();
    fails(&old_file, "server drain 1", "there is no server 1");
}

#[test]
fn a_forced_removal_waits_for_half_of_the_other_servers() {
    let mut cluster = governed(&spec(4));
    let file = cluster.pool_file();
    (1..4).for_each(|server| cluster.kill(server));
    succeeds(&file, "server drain 1");
    fails(&file, "server remove 1 --force --stopped", "half of the other servers must store");
    cluster.restart(2).unwrap();
    succeeds(&file, "server remove 1 --force --stopped");
}

#[test]
fn a_member_that_restarts_alone_serves_its_holders_and_newcomers_wait_for_a_warden() {
    let mut cluster = governed(&spec(2));
    let file = cluster.pool_file();
    cluster.kill(1);
    let holder = connect(&file);
    let mut page = grab(&holder);
    patiently(|| page.write(0, b"kept")).unwrap();

    cluster.wardens()[0].pause();
    cluster.restart(0).unwrap();
    let mut found = [0; 4];
    patiently(|| page.read(0, &mut found)).unwrap();
    assert_eq!(&found, b"kept");
    let newcomer = connect(&file);
    assert_waits_for(&newcomer, &[0]);
    cluster.wardens()[0].resume();
    assert_eq!(grab(&newcomer).server(), 0);
}

#[test]
fn after_all_nodes_but_one_have_restarted_one_client_catches_them_up_for_all() {
    let mut cluster = cluster(&spec(3));
    for server in [0, 1] {
        cluster.restart(server).unwrap();
    }
    let first = connect(&cluster.pool_file());
    eventually(|| first.stats().servers.iter().all(|server| server.reachable).then_some(()));
    cluster.kill(1);
    cluster.kill(2);
    assert_eq!(grab(&connect(&cluster.pool_file())).server(), 0);
}

/// The new server has the old one's number and shape, and a parcel in every slot that it had one in.
#[test]
fn a_reference_to_its_parcel_gives_no_bytes_of_the_server_that_took_its_number() {
    const SLOTS: u32 = 8;
    let mut cluster = governed(&spec(2));
    let (file, address) = (cluster.pool_file(), cluster.pool().servers[1].clone());
    let shape = format!("--pages 64 --parcel-slots {SLOTS}");
    let fill = |mark: u8| {
        let client = connect(&file);
        let group = patiently(|| client.join_group("job", TIMEOUT)).unwrap();
        let parcels = (0..SLOTS).map(|key| patiently(|| group.put(&[key as u8], &[mark; 100])));
        let parcels: Vec<_> = parcels.map(Result::unwrap).collect();
        (client, parcels)
    };
    succeeds(&file, "server drain 0");
    succeeds(&file, &format!("format --server 1 {shape}"));
    let (reader, stale) = fill(1);
    succeeds(&file, &format!("server add {}", cluster.pool().servers[0]));

    remove_by_force(&mut cluster, &[1]);
    fs::remove_file(cluster.region(1)).unwrap();
    cluster.restart(1).unwrap();
    assert!(succeeds(&file, &format!("server add {address} {shape}")).contains("Server 1"));
    succeeds(&file, "server drain 0");
    let (writer, fresh) = fill(2);

    for client in [&reader, &writer] {
        for (stale, fresh) in stale.iter().zip(&fresh) {
            let mut bytes = [0; 100];
            // The older client may not have met the new server yet.
            eventually(|| client.read_parcel(fresh, 0, &mut bytes).ok());
            assert_eq!(bytes, [2; 100]);
            let outcome = patiently(|| client.read_parcel(stale, 0, &mut bytes));
            assert!(matches!(outcome, Err(Error::Parcel(ParcelError::Gone))), "{outcome:?}");
        }
    }
}
