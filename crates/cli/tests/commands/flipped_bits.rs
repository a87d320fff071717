//! One flipped bit in a word of the parcel table. The simulator's scenes `flips` and `groups/flipped-*` have the other words.

use std::time::Duration;

use keelring::{Client, Error, Group, Options, ParcelError, Pool, admin};
use keelring_lab::workload::PoolSpec;
use keelring_protocol::layout::{Layout, Slot, SlotState};

use crate::fixture::{self, eventually, spec, succeeds, tamper};

fn word(pool: &Pool, address: u64) -> u64 {
    u64::from_le_bytes(tamper(pool, 0, |work| work.read(address, 8)).try_into().unwrap())
}

fn flip(pool: &Pool, address: u64, bit: u32) {
    let found = word(pool, address);
    tamper(pool, 0, |work| work.cas(address, found, found ^ 1 << bit));
}

/// Joins a group, and puts so many parcels into it that the table grows. Says how many those are.
fn outgrow_the_table(client: &Client, layout: &Layout) -> (Group, usize) {
    let job = client.join_group("job", Duration::from_secs(600)).unwrap();
    let count = layout.geometry.parcel_slots as usize + 200;
    (0..count).for_each(|_| _ = job.put(b"", &[7; 9]).unwrap());
    (job, count)
}

#[test]
fn no_flipped_bit_in_the_extent_shortens_a_list() {
    let cluster = fixture::governed(&PoolSpec { pages_per_server: 4096, ..spec(1) });
    let pool = cluster.pool();
    let layout = Layout::new(admin::geometry(pool, 0).unwrap(), 0);
    let client = Client::connect(pool, Options::default()).unwrap();
    let (job, count) = outgrow_the_table(&client, &layout);
    for bit in 0..64 {
        flip(pool, Layout::EXTENT, bit);
        assert_eq!(job.list().unwrap().len(), count + bit as usize, "bit {bit}");
        job.put(b"", &[7; 9]).unwrap();
    }
}

#[test]
fn a_repair_frees_no_parcel_that_a_flipped_count_hides() {
    let cluster = fixture::governed(&PoolSpec { pages_per_server: 4096, ..spec(1) });
    let pool = cluster.pool();
    let layout = Layout::new(admin::geometry(pool, 0).unwrap(), 0);
    let client = Client::connect(pool, Options::default()).unwrap();
    drop(outgrow_the_table(&client, &layout));
    client.close().unwrap();
    let before = eventually(|| admin::audit(pool, 0).ok().filter(|it| it.quiet && it.held == 0));
    for bit in 0..64 {
        // The leader mends a count that is too low, so this sets the whole word.
        let found = word(pool, layout.groups_used());
        tamper(pool, 0, |work| work.cas(layout.groups_used(), found, 1 ^ 1 << bit));
        let audit = admin::audit(pool, 0).unwrap();
        assert!(audit.is_sound() && audit.sealed == before.sealed, "bit {bit}: {audit:?}");
        if bit == 0 {
            assert_eq!(eventually(|| admin::repair(pool, 0).ok()), 0);
        }
    }
}

#[test]
fn no_flipped_bit_in_the_parcel_table_puts_a_page_in_two_places() {
    let cluster = fixture::governed(&PoolSpec { pages_per_server: 4096, ..spec(1) });
    let pool = cluster.pool();
    let layout = Layout::new(admin::geometry(pool, 0).unwrap(), 0);
    let client = Client::connect(pool, Options::default()).unwrap();
    let job = client.join_group("job", Duration::from_secs(600)).unwrap();
    // So many parcels make the table grow.
    let count = layout.geometry.parcel_slots + 40;
    let stored = Vec::from_iter((0..count).map(|_| job.put(b"", &[7; 9]).unwrap()));
    let extended = layout.extended_slots(0..layout.geometry.extensions);
    let slots = Vec::from_iter(layout.direct_slots().chain(extended).map(|at| layout.slot(at)));
    let is_full = |at: &u64| Slot::from_word(word(pool, *at)).state == SlotState::Full;
    let sealed = Vec::from_iter(slots.into_iter().filter(is_full));
    let (freed, kept): (Vec<_>, Vec<_>) = stored.chunks_exact(2).map(|it| (it[0], it[1])).unzip();
    client.free_parcels(&freed).unwrap();
    drop(job);
    client.close().unwrap();
    let before = eventually(|| admin::audit(pool, 0).ok().filter(|it| it.quiet && it.held == 0));

    // The first of each kind is a slot of the table itself, and the last is one of an extension.
    let (full, emptied): (Vec<_>, Vec<_>) = sealed.into_iter().partition(is_full);
    for address in [&full, &emptied].into_iter().flat_map(|it| [it[0], it[it.len() - 1]]) {
        for bit in 0..64 {
            flip(pool, address, bit);
            assert_eq!(admin::audit(pool, 0).unwrap().doubled, [0; 0], "bit {bit} at {address}");
            flip(pool, address, bit);
        }
    }

    // A repair does not free the parts of an extension whose mark is garbled.
    for bit in [0, 7, 31] {
        flip(pool, layout.slot(layout.host(0)), bit);
        assert!(!admin::audit(pool, 0).unwrap().is_sound());
        succeeds(&cluster.pool_file(), "audit --repair");
        let after = admin::audit(pool, 0).unwrap();
        assert!(after.is_sound() && after.sealed == before.sealed, "{after:?}");
    }
    let client = Client::connect(pool, Options::default()).unwrap();
    kept.iter().for_each(|it| client.read_parcel(it, 0, &mut [0; 9]).unwrap());
}

#[test]
fn a_parcel_with_a_garbled_word_is_corrupt_until_a_repair_restores_it() {
    let cluster = fixture::governed(&PoolSpec { pages_per_server: 4096, ..spec(1) });
    let pool = cluster.pool();
    let layout = Layout::new(admin::geometry(pool, 0).unwrap(), 0);
    let connect = || Client::connect(pool, Options::default()).unwrap();
    let join = |client: &Client| client.join_group("job", Duration::from_secs(600)).unwrap();
    let is_corrupt = |error| matches!(error, Error::Parcel(ParcelError::Corrupt { .. }));
    let mut client = connect();
    let parcel = join(&client).put(b"", &[7; 9]).unwrap();
    let mut addresses = layout.direct_slots().map(|at| layout.slot(at));
    let is_full = |at: &u64| Slot::from_word(word(pool, *at)).state == SlotState::Full;
    let address = addresses.find(is_full).unwrap();

    // These hit the tag, the state, both parts of the place, the parity and the count of uses.
    for bit in [0, 14, 28, 29, 31, 32, 63] {
        let sound = word(pool, address);
        flip(pool, address, bit);
        assert!(is_corrupt(client.read_parcel(&parcel, 0, &mut [0; 9]).unwrap_err()), "bit {bit}");
        assert!(is_corrupt(join(&client).list().unwrap_err()), "bit {bit}");
        client.close().unwrap();
        succeeds(&cluster.pool_file(), "audit --repair");
        assert_eq!(word(pool, address), sound, "bit {bit}");
        client = connect();
        client.read_parcel(&parcel, 0, &mut [0; 9]).unwrap();
        assert_eq!(join(&client).list().unwrap().len(), 1);
    }
}
