//! Drains that move parcels, and the repair of second copies.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use keelring::{Client, Error, Options, ParcelError, ParcelRef, StoreOptions, admin};
use keelring_harness::Process;
use keelring_lab::Cluster;
use keelring_lab::workload::PoolSpec;

use crate::fixture::{self, TIMEOUT, eventually, json, spec, succeeds};

const KEEP: Duration = Duration::from_secs(600);
const PAGES: u32 = 16_384;

fn start_warden(cluster: &Cluster) -> Process {
    fixture::warden(&cluster.pool_file())
}

fn start(servers: usize) -> (Cluster, Process, Client) {
    let cluster = fixture::cluster(&PoolSpec { pages_per_server: PAGES, ..spec(servers) });
    let warden = start_warden(&cluster);
    fixture::await_adoption(cluster.pool());
    let client = Client::connect(cluster.pool(), Options::default()).unwrap();
    (cluster, warden, client)
}

/// From no bytes to about 3 MiB, and different in each word.
fn bytes(number: u32) -> Vec<u8> {
    (0..(number % 20).pow(3) * 111).flat_map(|at| (at ^ number << 20).to_le_bytes()).collect()
}

fn read(client: &Client, reference: &ParcelRef) -> keelring::Result<Vec<u8>> {
    let mut found = vec![0; reference.len() as usize];
    client.read_parcel(reference, 0, &mut found).map(|()| found)
}

fn expect_whole(client: &Client, stored: &[ParcelRef]) {
    for (number, reference) in (0..).zip(stored) {
        assert!(read(client, reference).unwrap() == bytes(number), "parcel {number} differs");
    }
}

fn expect_all_free(cluster: &Cluster, servers: usize) {
    eventually(|| {
        let audit = json(&cluster.pool_file(), "audit");
        (audit["servers"].as_array()?.iter().filter(|it| it["free"] == PAGES).count() == servers)
            .then_some(())
    });
}

#[test]
fn servers_are_drained_and_removed_while_parcels_are_read_put_and_freed() {
    let (cluster, warden, client) = start(3);
    let mut wardens = vec![warden];
    let (file, job) = (cluster.pool_file(), client.join_group("job", KEEP).unwrap());
    let stored = Vec::from_iter((0..40).map(|number| job.put(b"", &bytes(number)).unwrap()));
    let (is_done, began) = (AtomicBool::new(false), Instant::now());
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_done.load(Relaxed) && began.elapsed() < 2 * TIMEOUT {
                let brief = job.put(b"", &bytes(15)).unwrap();
                expect_whole(&client, &stored);
                client.free_parcels(&[brief]).unwrap();
                assert!(matches!(read(&client, &brief), Err(Error::Parcel(ParcelError::Gone))));
            }
        });
        for server in [0, 1] {
            succeeds(&file, &format!("server drain {server}"));
            if server == 1 {
                std::thread::sleep(Duration::from_millis(300));
                wardens.clear();
                wardens.push(start_warden(&cluster));
            }
            succeeds(&file, &format!("server remove {server} --wait-s 25"));
        }
        is_done.store(true, Relaxed);
    });
    expect_whole(&Client::connect(cluster.pool(), Options::default()).unwrap(), &stored);
    let listed = job.list().unwrap();
    assert!(listed.len() == stored.len() && listed.iter().all(|it| stored.contains(&it.reference)));
    job.close().unwrap();
    client.close().unwrap();
    expect_all_free(&cluster, 1);
}

#[test]
fn two_copies_survive_one_server_after_another_and_those_come_back_with_nothing_freed() {
    let (mut cluster, _warden, client) = start(4);
    let (job, two) =
        (client.join_group("job", KEEP).unwrap(), StoreOptions::default().with_copies(2));
    let stored =
        Vec::from_iter((0..40).map(|number| job.put_with(b"", &bytes(number), two).unwrap()));
    let record = |cluster: &Cluster| {
        admin::groups(cluster.pool())
            .unwrap()
            .into_iter()
            .find(|it| it.label.name == "job")
            .unwrap()
    };
    for _ in 0..2 {
        let before = record(&cluster);
        let server = before
            .shares
            .iter()
            .map(|it| it.0.server)
            .find(|it| !before.covered.contains(it))
            .unwrap();
        cluster.kill(server);
        expect_whole(&client, &stored);
        assert_eq!(job.list().unwrap().len(), stored.len());
        eventually(|| record(&cluster).covered.contains(&server).then_some(()));
    }
    let (kept, freed) = stored.split_at(20);
    // The silent servers still have copies, which a reader beside them could use.
    assert!(matches!(client.free_parcels(freed), Err(Error::Busy(_))));
    record(&cluster).covered.into_iter().for_each(|server| cluster.restart(server).unwrap());
    eventually(|| client.free_parcels(freed).ok());
    let newcomer = Client::connect(cluster.pool(), Options::default()).unwrap();
    assert!(
        freed.iter().all(|it| matches!(read(&newcomer, it), Err(Error::Parcel(ParcelError::Gone))))
    );
    expect_whole(&newcomer, kept);
    client.free_parcels(kept).unwrap();
    [client, newcomer].into_iter().for_each(|it| it.close().unwrap());
    expect_all_free(&cluster, 4);
}

#[test]
fn status_counts_the_parcels_whose_second_copy_has_nowhere_to_go() {
    let (mut cluster, _warden, client) = start(2);
    let (file, job) = (cluster.pool_file(), client.join_group("job", KEEP).unwrap());
    for number in [1, 19] {
        job.put_with(b"", &bytes(number), StoreOptions::default().with_copies(2)).unwrap();
    }
    let await_count = |count: u64| {
        eventually(|| {
            let group = json(&file, "status")["groups"][0].take();
            (group["lacking_a_copy"] == count && group["copies_are_counted"] == true).then_some(())
        })
    };
    cluster.kill(1);
    await_count(2);
    cluster.restart(1).unwrap();
    await_count(0);
}

#[test]
fn a_repair_makes_the_copies_for_which_there_are_pages() {
    let (mut cluster, _warden, idle) = start(3);
    let (file, pool) = (cluster.pool_file(), cluster.pool().clone());
    idle.close().unwrap();
    let drain = |server: usize| succeeds(&file, &format!("server drain {server}"));
    let lend = |server| succeeds(&file, &format!("server add {}", pool.address(server).unwrap()));
    // Server 2 keeps 2,880 free pages, and the others get the pairs.
    _ = [0, 1].map(drain);
    let holder = fixture::Holder::new(&pool, "holder", PAGES as usize - 2_880);
    _ = [0, 1].map(lend);
    drain(2);
    let client = Client::connect(&pool, Options::default()).unwrap();
    let job = client.join_group("job", KEEP).unwrap();
    for _ in 0..2_200 {
        job.put_with(b"", &[7; 4_000], StoreOptions::default().with_copies(2)).unwrap();
    }
    client.close().unwrap();
    lend(2);
    cluster.kill(0);
    drain(0);
    succeeds(&file, "server remove 0 --force --stopped");
    // Not all copies fit. Those in the grown portion of the table take one more page each.
    eventually(|| {
        let groups = admin::groups(&pool).ok()?;
        let lacking = groups.iter().find(|it| it.label.name == "job")?.lacking?;
        let status = json(&file, "status");
        let host = status["servers"].as_array()?.iter().find(|it| it["server"] == 2)?;
        let is_full = host["sealed"].as_u64()? + holder.answers_for() + 120 > PAGES.into();
        (is_full && (1..1_000).contains(&lacking)).then_some(())
    });
}

#[test]
fn doctor_says_what_a_pair_in_one_rack_waits_for() {
    let (cluster, _warden, client) = start(2);
    let (file, job) = (cluster.pool_file(), client.join_group("job", KEEP).unwrap());
    job.put_with(b"", &bytes(1), StoreOptions::default().with_copies(2)).unwrap();
    succeeds(&file, "server rack 0 east");
    succeeds(&file, "server rack 1 east");
    eventually(|| {
        let lacking = admin::groups(cluster.pool()).ok()?[0].lacking;
        assert_ne!(lacking, Some(0));
        let said = fixture::command(&file, "doctor").output().unwrap().stdout;
        String::from_utf8(said).unwrap().contains("an index in a second rack: 1.").then_some(())
    });
}

#[test]
fn nobody_says_that_no_copy_is_lacking_before_a_leader_has_counted() {
    let (mut cluster, warden, client) = start(3);
    let (file, job) = (cluster.pool_file(), client.join_group("job", KEEP).unwrap());
    // So server 1 has a copy, which no other can take.
    succeeds(&file, "server rack 0 east");
    succeeds(&file, "server rack 2 east");
    job.put_with(b"", &bytes(1), StoreOptions::default().with_copies(2)).unwrap();
    let count = || {
        let group = json(&file, "status")["groups"][0].take();
        let count = group["lacking_a_copy"].as_u64().unwrap();
        assert!(count > 0 || group["copies_are_counted"] == true, "{group}");
        (group["copies_are_counted"] == true).then_some(count)
    };
    eventually(|| (count() == Some(0)).then_some(()));
    drop(warden);
    cluster.kill(1);
    assert_eq!(count(), None);

    let (_warden, said) = fixture::start(fixture::command(&file, "warden --metrics 127.0.0.1:0"));
    let metric = || {
        let page = fixture::scrape(&said);
        let line = page.lines().find(|it| it.starts_with("keelring_parcels_lacking_a_copy"))?;
        line.rsplit(' ').next()?.parse::<f64>().ok()
    };
    eventually(|| {
        let counts = (admin::groups(cluster.pool()).ok()?[0].lacking, count(), metric());
        assert!(counts.0 != Some(0) && counts.1 != Some(0) && counts.2 != Some(0.0), "{counts:?}");
        (counts == (Some(1), Some(1), Some(1.0))).then_some(())
    });
    fixture::fails(&file, "doctor", "may lack their second copy");
}

#[test]
fn doctor_names_a_dead_job_whose_pairs_a_silent_server_keeps() {
    let (mut cluster, _warden, _) = start(2);
    let (file, holder) = (cluster.pool_file(), fixture::Holder::new(cluster.pool(), "dead", 1));
    let job = holder.client.join_group("job", Duration::from_secs(4)).unwrap();
    job.put_with(b"", &bytes(3), StoreOptions::default().with_copies(2)).unwrap();
    let warns = || {
        let said = fixture::command(&file, "doctor").output().unwrap().stdout;
        String::from_utf8(said).unwrap().contains(r#"keeps group "job" past its keep time"#)
    };
    assert!(!warns());
    holder.freeze();
    cluster.kill(0);
    eventually(|| warns().then_some(()));
    succeeds(&file, "server drain 0");
    succeeds(&file, "server remove 0 --force --stopped");
    expect_all_free(&cluster, 1);
    holder.thaw();
}

#[test]
fn parcels_move_while_clients_have_every_seat() {
    let cluster = fixture::cluster(&PoolSpec { seats: Some(1), ..spec(3) });
    let (file, _warden) = (cluster.pool_file(), start_warden(&cluster));
    fixture::await_adoption(cluster.pool());
    let client = Client::connect(cluster.pool(), Options::default()).unwrap();
    let (job, two) =
        (client.join_group("job", KEEP).unwrap(), StoreOptions::default().with_copies(2));
    let (servers, mut stored) = (|| json(&file, "status")["servers"].clone(), Vec::new());
    eventually(|| {
        stored.push(job.put_with(b"", &bytes(1), two).unwrap());
        let is_used =
            |it: &serde_json::Value| it["seats_used"] == 1 && it["parcel_slots_used"] != 0;
        servers().as_array()?.iter().all(is_used).then_some(())
    });
    succeeds(&file, "server drain 0");
    eventually(|| (servers()[0]["parcel_slots_used"] == 0).then_some(()));
    assert!(stored.iter().all(|it| read(&client, it).unwrap() == bytes(1)));
}

#[test]
fn a_server_holds_a_group_for_every_four_slots_that_status_shows() {
    let cluster = fixture::cluster(&PoolSpec { pages_per_server: 4096, ..spec(1) });
    let (file, _warden) = (cluster.pool_file(), start_warden(&cluster));
    fixture::await_adoption(cluster.pool());
    succeeds(&file, "format --server 0 --force --seats 16");
    let slots = json(&file, "status")["servers"][0]["parcel_slots"].as_u64().unwrap();
    let client = Client::connect(cluster.pool(), Options::default()).unwrap();
    for number in 0..slots / 4 {
        client.join_group(&format!("job-{number}"), KEEP).unwrap().put(b"", b"rows").unwrap();
    }
    assert_eq!(json(&file, "status")["servers"][0]["group_places_used"], slots / 4);
    let said = fixture::command(&file, "doctor").output().unwrap().stdout;
    assert!(String::from_utf8(said).unwrap().contains("repairs may find no room"));
}
