//! Parcels in whose pages a bit has flipped.

use std::os::unix::fs::FileExt;
use std::time::Duration;

use keelring::{
    Client, Error, Group, Options, PAGE_SIZE, ParcelError, ParcelRead, ParcelRef, StoreOptions,
    admin,
};
use keelring_harness::Warden;
use keelring_lab::Cluster;
use keelring_lab::workload::PoolSpec;
use keelring_protocol::layout::Forwarding;

use crate::fixture::{self, eventually, spec, succeeds};

const LEN: usize = 300 * PAGE_SIZE + 100;

fn start(servers: usize) -> (Cluster, Warden, Client, Group) {
    let spec = PoolSpec { pages_per_server: 8192, ..spec(servers) };
    let cluster = Cluster::blank(fixture::KEELRING.as_ref(), &spec, 1).unwrap();
    let warden = Warden::start(cluster.pool());
    cluster.format_all().unwrap();
    let client = Client::connect(cluster.pool(), Options::default()).unwrap();
    let group = client.join_group("job", Duration::from_secs(600)).unwrap();
    (cluster, warden, client, group)
}

/// No two words of any two parcels are the same.
fn bytes(parcel: u32, len: usize) -> Vec<u8> {
    (0..).flat_map(|at: u32| (at | (parcel + 77) << 24).to_le_bytes()).take(len).collect()
}

/// Flips a bit in a server's copy of a page of these bytes, and says whether it has one.
fn flip(cluster: &Cluster, server: usize, bytes: &[u8], page: usize) -> bool {
    let (path, start) = (cluster.region(server), &bytes[page * PAGE_SIZE..][..64]);
    let found =
        std::fs::read(&path).unwrap().chunks(PAGE_SIZE).position(|it| it.starts_with(start));
    let file = std::fs::File::options().write(true).open(path).unwrap();
    let flip =
        |at: &usize| file.write_all_at(&[start[50] ^ 4], (at * PAGE_SIZE + 50) as u64).unwrap();
    found.inspect(flip).is_some()
}

/// Reads a range in every way. Says whether that gave the right bytes, and otherwise expects the error.
fn is_sound(
    client: &Client,
    reference: &ParcelRef,
    bytes: &[u8],
    start: usize,
    len: usize,
) -> bool {
    let (parcel, offset) = (client.open_parcel(reference).unwrap(), start as u64);
    let mut found = [0; 3].map(|_| vec![1; len]);
    let outcomes = [
        client.read_parcel(reference, offset, &mut found[0]),
        parcel.read_at(offset, &mut found[1]),
        client.read_parcels([ParcelRead::new(*reference, offset, &mut found[2])]).remove(0),
    ];
    for (outcome, found) in outcomes.iter().zip(found) {
        assert_eq!(outcome.is_ok(), outcomes[0].is_ok());
        match outcome {
            Ok(()) => assert!(found == bytes[start..][..len], "{len} bytes at {start} are wrong"),
            Err(Error::Parcel(ParcelError::Corrupt { .. })) => assert!(found == vec![0; len]),
            Err(other) => panic!("{other}"),
        }
    }
    outcomes[0].is_ok()
}

#[test]
fn a_read_of_a_damaged_page_fails_however_its_parcel_was_made() {
    let (cluster, _warden, client, job) = start(1);
    let all =
        Vec::from_iter((0..).zip([LEN, LEN, LEN, 9000, 9000]).map(|(at, len)| bytes(at, len)));
    let (mut writer, mut pages) = (job.writer(), Vec::new());
    all[1].chunks(99_999).for_each(|piece| writer.append(piece).unwrap());
    client.grab_exact(LEN.div_ceil(PAGE_SIZE), fixture::TIMEOUT, &mut pages).unwrap();
    pages
        .iter_mut()
        .zip(all[2].chunks(PAGE_SIZE))
        .for_each(|(page, it)| page.write(0, it).unwrap());
    let made = [job.put(b"", &all[0]), writer.seal(b""), job.seal(b"", &mut pages, LEN as u64)];
    let small = job.put_many(&[(b"", &all[3]), (b"", &all[4])], StoreOptions::default()).unwrap();
    for (reference, bytes) in made.map(Result::unwrap).iter().chain(&small).zip(&all) {
        let (is_sound, len) = (|at, len| is_sound(&client, reference, bytes, at, len), bytes.len());
        let edges = [0, 1, 4095, 4096, 4097, 8192, 8200, len - 1, len];
        for (number, &start) in edges.iter().enumerate() {
            assert!(edges[number..].iter().all(|end| is_sound(start, end - start)));
        }
        assert!(flip(&cluster, 0, bytes, 1) && flip(&cluster, 0, bytes, len / PAGE_SIZE));
        for (start, len) in [(0, len), (4146, 1), (4000, 200), (4096, 4096), (len - 60, 20)] {
            assert!(!is_sound(start, len));
        }
        assert!(is_sound(7, 4089) && is_sound(4146, 0));
        client.free_parcels(&[*reference]).unwrap();
    }
}

#[test]
fn a_damaged_page_gives_way_to_its_twin() {
    let ((cluster, _warden, client, job), bytes) = (start(2), bytes(0, LEN));
    let pair = job.put_with(b"", &bytes, StoreOptions::default().with_copies(2)).unwrap();
    for (server, page) in [(0, 0), (1, 1), (0, 200), (1, 300)] {
        assert!(flip(&cluster, server, &bytes, page));
    }
    for (start, len) in [(0, LEN), (40, 5000), (50, 1), (4146, 1), (LEN - 60, 59)] {
        assert!(is_sound(&client, &pair, &bytes, start, len));
    }
    assert!(flip(&cluster, 1, &bytes, 200));
    assert!(!is_sound(&client, &pair, &bytes, 0, LEN));
}

#[test]
fn a_drain_takes_a_damaged_page_from_its_twin() {
    let ((mut cluster, _warden, client, job), bytes) = (start(3), bytes(0, LEN));
    let options = StoreOptions::default().with_copies(2).with_one_server(true);
    let pair = job.put_with(b"", &bytes, options).unwrap();
    let servers = Vec::from_iter(client.open_parcel(&pair).unwrap().servers().iter());
    assert!([3, 200, 300].into_iter().all(|page| flip(&cluster, servers[0], &bytes, page)));
    succeeds(&cluster.pool_file(), &format!("server drain {}", servers[0]));
    succeeds(&cluster.pool_file(), &format!("server remove {} --wait-s 30", servers[0]));
    cluster.kill(servers[1]);
    assert!(is_sound(&client, &pair, &bytes, 0, LEN));
}

#[test]
fn a_drain_takes_a_damaged_parcel_along_and_its_reads_still_fail() {
    let (cluster, _warden, client, job) = start(2);
    let (file, all) = (cluster.pool_file(), [0, 1, 2].map(|parcel| bytes(parcel, 9000)));
    let options = StoreOptions::default().with_one_server(true);
    let made = job.put_many(&all.each_ref().map(|it| (&[][..], &it[..])), options).unwrap();
    let server = made[1].server();
    assert!(flip(&cluster, server, &all[1], 1));
    succeeds(&file, &format!("server drain {server}"));
    succeeds(&file, &format!("server remove {server} --wait-s 20"));
    assert!(!is_sound(&client, &made[1], &all[1], 0, 9000));
    assert!(is_sound(&client, &made[1], &all[1], 0, PAGE_SIZE));
    assert!([0, 2].into_iter().all(|at| is_sound(&client, &made[at], &all[at], 0, 9000)));
}

fn await_a_move(cluster: &Cluster) {
    let has_moved = |forwarding: &Forwarding| !forwarding.index.is_empty() && !forwarding.is_moving;
    let map = || admin::decided_settings(cluster.pool()).unwrap();
    eventually(|| map().forwardings().values().any(has_moved).then_some(()));
}

/// Loses server 1 once a part has moved, and expects these bytes of server 0.
fn expect_a_new_copy(mut cluster: Cluster, pair: &ParcelRef, bytes: &[u8]) {
    await_a_move(&cluster);
    cluster.kill(1);
    let client = Client::connect(cluster.pool(), Options::default()).unwrap();
    assert!(is_sound(&client, pair, bytes, 0, bytes.len()));
}

#[test]
fn a_copy_with_a_damaged_page_is_replaced_although_nobody_reads_it() {
    let ((cluster, _warden, _client, job), bytes) = (start(2), bytes(0, LEN));
    let pair = job.put_with(b"", &bytes, StoreOptions::default().with_copies(2)).unwrap();
    assert!(flip(&cluster, 0, &bytes, 200));
    expect_a_new_copy(cluster, &pair, &bytes);
}

fn pair_with_a_damaged_root(cluster: &Cluster, job: &Group, bytes: &[u8]) -> ParcelRef {
    pair_with_damage(cluster, job, bytes, 0)
}

/// Flips a bit of server 0's root, so many bytes before its key.
fn pair_with_damage(cluster: &Cluster, job: &Group, bytes: &[u8], before: usize) -> ParcelRef {
    let key = b"the key of a damaged root";
    let pair = job.put_with(key, bytes, StoreOptions::default().with_copies(2)).unwrap();
    let region = std::fs::read(cluster.region(0)).unwrap();
    let at = region.windows(key.len()).position(|it| it == key).unwrap() - before;
    let file = std::fs::File::options().write(true).open(cluster.region(0)).unwrap();
    file.write_all_at(&[region[at] ^ 32], at as u64).unwrap();
    pair
}

#[test]
fn a_copy_with_a_damaged_body_is_replaced() {
    let ((cluster, _warden, _client, job), bytes) = (start(2), bytes(0, 9000));
    let pair = pair_with_a_damaged_root(&cluster, &job, &bytes);
    expect_a_new_copy(cluster, &pair, &bytes);
}

#[test]
fn a_copy_with_a_damaged_nonce_is_replaced() {
    let ((cluster, _warden, _client, job), bytes) = (start(2), bytes(0, LEN));
    let pair = pair_with_damage(&cluster, &job, &bytes, 66);
    expect_a_new_copy(cluster, &pair, &bytes);
}

#[test]
fn a_copy_that_a_repair_has_discarded_is_replaced() {
    let ((cluster, mut warden, client, job), bytes) = (start(2), bytes(0, LEN));
    let pair = pair_with_a_damaged_root(&cluster, &job, &bytes);
    client.close().unwrap();
    warden.stop();
    succeeds(&cluster.pool_file(), "audit --repair");
    warden.restart(cluster.pool());
    expect_a_new_copy(cluster, &pair, &bytes);
}

#[test]
fn a_pair_whose_damaged_root_was_replaced_stays_freed() {
    expect_to_stay_freed(0);
}

#[test]
fn a_freed_pair_with_a_damaged_nonce_is_gone_under_the_next_leader() {
    expect_to_stay_freed(66);
}

fn expect_to_stay_freed(before_the_key: usize) {
    let (cluster, mut warden, client, job) = start(2);
    let pair = pair_with_damage(&cluster, &job, b"rows", before_the_key);
    await_a_move(&cluster);
    client.free_parcels(&[pair]).unwrap();
    for _ in 0..2 {
        // Each leader has the time to forget the freed guest.
        std::thread::sleep(Duration::from_secs(5));
        let outcome = client.read_parcel(&pair, 0, &mut [0]);
        assert!(matches!(outcome, Err(Error::Parcel(ParcelError::Gone))), "{outcome:?}");
        warden.stop();
        warden.restart(cluster.pool());
    }
}
