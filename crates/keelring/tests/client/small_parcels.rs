//! A parcel table that grows.

use std::collections::BTreeSet;
use std::time::Duration;

use keelring::{Error, PAGE_SIZE, ParcelError, StoreOptions};
use keelring_harness::fixture::{Fixture, drain, eventually};
use keelring_protocol::layout::Geometry;

use crate::small;
use crate::stream::noise;

const HOUR: Duration = Duration::from_secs(3_600);

#[test]
fn small_parcels_fill_half_of_a_server_and_leave_no_page_behind() {
    const PAGES: usize = 1 << 14;
    let fixture = Fixture::with_warden(1, small(PAGES as u32));
    let (writer, reader) = (fixture.client(), fixture.client());
    let group = writer.join_group("job", HOUR).unwrap();
    let bytes = |number: u32| number.to_le_bytes().repeat(PAGE_SIZE);
    let references =
        Vec::from_iter((0..).map_while(|number| match group.put(b"", &bytes(number)) {
            Err(error) if error.is_full() => None,
            outcome => Some(outcome.unwrap()),
        }));
    assert!(references.len() > PAGES / 8, "only {} parcels fit", references.len());
    assert_eq!(writer.stats().servers[0].held, 0);
    let audit = fixture.audit(0);
    assert_eq!(audit.sealed - audit.table, 4 * references.len() as u64);

    let listed = BTreeSet::from_iter(group.list().unwrap().into_iter().map(|it| it.reference));
    assert_eq!(listed, BTreeSet::from_iter(references.iter().copied()));
    let mut read = bytes(0);
    for (number, reference) in (0..).zip(&references) {
        reader.read_parcel(reference, 0, &mut read).unwrap();
        assert!(read == bytes(number));
    }

    // The pages of the freed bodies get a new holder, whose bytes no stale reference reads or changes.
    let freed = &references[references.len() / 2..];
    let open = Vec::from_iter(freed.iter().map(|it| reader.open_parcel(it).unwrap()));
    writer.free_parcels(freed).unwrap();
    let mut pages = drain(&writer);
    let mut ones = vec![0xff; pages.len() * PAGE_SIZE];
    writer.write_pages(&mut pages, &ones).unwrap();
    for parcel in &open {
        let by_reference = reader.read_parcel(&parcel.reference(), 0, &mut read);
        for outcome in [by_reference, parcel.read_at(0, &mut read)] {
            assert!(matches!(outcome, Err(Error::Parcel(ParcelError::Gone))), "{outcome:?}");
        }
    }
    reader.free_parcels(freed).unwrap();
    writer.read_pages(&pages, &mut ones).unwrap();
    assert!(ones.iter().all(|&byte| byte == 0xff));

    group.close().unwrap();
    drop((writer, reader));
    fixture.assert_all_free();
}

#[test]
fn no_put_fails_at_a_full_table_while_another_has_room() {
    const SLOTS: u32 = 8;
    let geometry = Geometry { parcel_slots: SLOTS, extensions: 0, ..small(4096) };
    let fixture = Fixture::with_warden(3, geometry);
    let client = fixture.client();
    let group = client.join_group("job", HOUR).unwrap();
    // Each put tries the first server first.
    let options = StoreOptions::default().with_one_server(true).with_turn(0);
    eventually(|| client.stats().servers.iter().all(|it| it.reachable).then_some(()));
    for _ in 0..2 * SLOTS {
        group.put_with(b"", b"rows", options).unwrap();
    }
}

#[test]
fn no_put_fails_at_full_tables_while_an_unused_server_has_room() {
    const SLOTS: u32 = 8;
    let geometry = Geometry { parcel_slots: SLOTS, extensions: 0, ..small(4096) };
    let fixture = Fixture::with_warden(12, geometry);
    let client = fixture.client();
    let group = client.join_group("job", HOUR).unwrap();
    let mut outcomes = std::iter::repeat_with(|| group.put(b"", b"rows")).zip(0..);
    let (error, made) = outcomes.find_map(|(it, made)| Some((it.err()?, made))).unwrap();
    assert!(matches!(error, Error::Parcel(ParcelError::TableFull { .. })), "{error}");
    assert!(made >= 11 * SLOTS, "{made} parcels were made");
}

#[test]
fn no_writer_fails_at_a_full_table_while_another_has_room() {
    let geometry = Geometry { parcel_slots: 8, extensions: 0, ..small(4096) };
    let fixture = Fixture::with_warden(3, geometry);
    let (client, bytes) = (fixture.client(), noise((2 << 20) + 100));
    let group = client.join_group("job", HOUR).unwrap();
    eventually(|| client.stats().servers.iter().all(|it| it.reachable).then_some(()));
    // Each needs six slots, and tries the first server first.
    let write = || {
        let mut writer =
            group.writer_with(StoreOptions::default().with_one_server(true).with_turn(0));
        writer.append(&bytes).and_then(|()| writer.seal(b""))
    };
    for _ in 0..3 {
        let mut found = vec![0; bytes.len()];
        client.read_parcel(&write().unwrap(), 0, &mut found).unwrap();
        assert!(found == bytes);
    }
    assert!(matches!(write(), Err(Error::Parcel(ParcelError::TableFull { .. }))));
}
