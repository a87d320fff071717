//! What an upgrade does so that second copies can be restored, and so that a replaced copy stays replaced.

use keelring::{Client, Error, Options, ParcelError, Pool, StoreOptions, admin};
use keelring_lab::workload::PoolSpec;
use keelring_protocol::layout::{HEADER_LEN, Header, Slot, SlotState};

use super::format_11::{self, parts};
use super::old_pool::{self, MINUTE, connect};
use crate::fixture::{self, command, eventually, spec, start, succeeds, tamper};

#[test]
fn an_upgrade_sets_a_seat_aside_for_the_wardens() {
    let (_turn, of_format_11) = format_11::nodes();
    for nodes in [old_pool::nodes(), of_format_11] {
        succeeds(&nodes.pool_file(), "upgrade");
        for server in 0..4 {
            let geometry = admin::geometry(&nodes.pool, server).unwrap();
            assert_eq!((geometry.seats, geometry.client_seats()), (32, 31));
        }
    }
}

fn write(pool: &Pool, server: usize, address: u64, bytes: &[u8]) {
    tamper(pool, server, |work| work.write(address, bytes));
}

/// Format 11 has everything else in the same place.
fn pass_for_format_11(pool: &Pool, server: usize) {
    let mut header =
        Header::decode(&tamper(pool, server, |work| work.read(0, HEADER_LEN))).unwrap();
    header.geometry.has_wardens_seat = false;
    let mut bytes = header.encode();
    bytes.truncate(HEADER_LEN - 4);
    bytes[8] = 11;
    bytes.extend(crc32fast::hash(&bytes).to_le_bytes());
    write(pool, server, 0, &bytes);
}

#[test]
fn a_copy_that_a_free_of_format_11_has_missed_does_not_outlive_its_index() {
    let mut cluster = fixture::cluster(&PoolSpec { pages_per_server: 4096, ..spec(4) });
    let (pool, file) = (&cluster.pool().clone(), cluster.pool_file());
    let line = format!("warden --dir {}", file.with_file_name("warden").display());
    let warden = start(command(&file, &line)).0;
    fixture::await_adoption(pool);
    let client = Client::connect(pool, Options::default()).unwrap();
    let (job, two) =
        (client.join_group("job", 60 * MINUTE).unwrap(), StoreOptions::default().with_copies(2));
    // Some server so has copies of several.
    let stored = Vec::from_iter((0..8).map(|key| job.put_with(&[key], &[key; 9], two).unwrap()));
    let roots = parts(pool);
    let keys_on =
        |server| roots.iter().filter(move |it| it.1 == server).flat_map(|it| it.0.key.clone());
    let silent = (0..4).max_by_key(|&server| keys_on(server).count()).unwrap();
    let freed = keys_on(silent).next().unwrap();

    // The server's copies are replaced while it is silent.
    cluster.kill(silent);
    let is_covered =
        |it: &admin::GroupRecord| it.label.name == "job" && it.covered.contains(&silent);
    eventually(|| admin::groups(pool).unwrap().iter().any(is_covered).then_some(()));
    drop((job, client, warden));
    cluster.restart(silent).unwrap();
    // A free of format 11 took only the copies that the index led to.
    for (_, server, _, at) in
        parts(pool).iter().filter(|it| it.1 != silent && it.0.key == Some(freed.clone()))
    {
        let word =
            u64::from_le_bytes(tamper(pool, *server, |work| work.read(*at, 8)).try_into().unwrap());
        let empty = Slot { state: SlotState::Empty, ..Slot::from_word(word) };
        write(pool, *server, *at, &empty.word().to_le_bytes());
    }
    (0..4).for_each(|server| pass_for_format_11(pool, server));

    succeeds(&file, "upgrade");
    for (_, server, page, _) in parts(pool).iter().filter(|it| it.0.key == Some(Vec::new())) {
        write(pool, *server, page.unwrap(), &[7; 8]);
    }
    let (_warden, client) = (start(command(&file, &line)).0, connect(pool));
    for (key, reference) in (0..).zip(&stored) {
        let mut bytes = [0; 9];
        let read = eventually(|| match client.read_parcel(reference, 0, &mut bytes) {
            Err(Error::Busy(_)) => None,
            outcome => Some(outcome),
        });
        match freed == [key] {
            true => assert!(matches!(read, Err(Error::Parcel(ParcelError::Gone))), "{read:?}"),
            false => assert!(read.is_ok() && bytes == [key; 9], "{read:?}"),
        }
    }
}
