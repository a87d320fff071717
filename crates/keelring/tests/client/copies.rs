//! Parcels with two copies, beside servers that are silent or lost.

use std::time::Duration;

use keelring::{
    Client, Error, Group, Invalid, Options, ParcelError, ParcelRead, ParcelRef, StoreOptions, admin,
};
use keelring_harness::fixture::{Fixture, drain, eventually};

use crate::small;

const HOUR: Duration = Duration::from_secs(3_600);

type Stored = Vec<(ParcelRef, Vec<u8>)>;

fn twice() -> StoreOptions {
    StoreOptions::default().with_copies(2)
}

fn impatient_client(fixture: &Fixture) -> Client {
    let options = Options::default().with_transfer_deadline(Duration::from_secs(3));
    Client::connect(&fixture.pool, options).unwrap()
}

/// Parcels without pages, of one part and of several, by puts and by writers.
fn fill(group: &Group) -> Stored {
    let store = |(number, len): (usize, usize)| {
        let bytes = Vec::from_iter((0..len).map(|at| (at / 7 + at / 4093 + number) as u8));
        let (key, options) = ([number as u8; 64], twice().with_one_server(number % 4 == 3));
        let mut writer = group.writer_with(options);
        let reference = if number % 2 == 0 {
            group.put_with(&key, &bytes, options)
        } else {
            bytes.chunks(700_001).for_each(|some| writer.append(some).unwrap());
            writer.seal(&key)
        };
        (reference.unwrap(), bytes)
    };
    [0, 5_000, (2 << 20) + 1].repeat(4).into_iter().enumerate().map(store).collect()
}

fn expect_whole(client: &Client, stored: &Stored) {
    let mut buffers = Vec::from_iter(stored.iter().map(|(_, bytes)| vec![1; bytes.len()]));
    let reads = stored.iter().zip(&mut buffers).map(|(it, into)| ParcelRead::new(it.0, 0, into));
    client.read_parcels(reads).into_iter().for_each(Result::unwrap);
    for ((reference, bytes), mut into) in stored.iter().zip(buffers) {
        assert!(into == *bytes);
        into.fill(1);
        client.read_parcel(&reference.to_string().parse().unwrap(), 0, &mut into).unwrap();
        assert!(into == *bytes);
    }
}

fn expect_listed(group: &Group, stored: &Stored) {
    let listed = Vec::from_iter(group.list().unwrap().into_iter().map(|it| it.reference));
    assert_eq!(listed, Vec::from_iter(stored.iter().map(|it| it.0)));
}

fn is_gone(client: &Client, reference: &ParcelRef) -> bool {
    matches!(client.read_parcel(reference, 0, &mut []), Err(Error::Parcel(ParcelError::Gone)))
}

#[test]
fn pairs_are_read_and_listed_while_any_one_server_is_silent() {
    let mut fixture = Fixture::with_warden(3, small(8_192));
    let client = fixture.client();
    let group = client.join_group("job", HOUR).unwrap();
    let (stored, freed) = (fill(&group), Vec::from_iter(fill(&group).into_iter().map(|it| it.0)));
    client.free_parcels(&freed).unwrap();
    let open = Vec::from_iter(stored.iter().map(|it| client.open_parcel(&it.0).unwrap()));
    let mut all_gone = Vec::new();
    for server in 0..3 {
        fixture.stop(server);
        for (parcel, (_, bytes)) in open.iter().zip(&stored) {
            let mut into = vec![1; bytes.len()];
            parcel.read_at(0, &mut into).unwrap();
            assert!(into == *bytes);
        }
        for reader in [&client, &fixture.client()] {
            expect_whole(reader, &stored);
        }
        expect_listed(&group, &stored);
        let doubter = impatient_client(&fixture);
        let outcomes =
            doubter.read_parcels(freed.iter().map(|&it| ParcelRead::new(it, 0, &mut [])));
        let mut gone = Vec::new();
        for (&reference, outcome) in freed.iter().zip(outcomes) {
            match outcome {
                Err(Error::Parcel(ParcelError::Gone)) => gone.push(reference),
                outcome => assert!(matches!(outcome, Err(Error::Busy(_))), "{outcome:?}"),
            }
        }
        for reader in [&client, &fixture.client()] {
            assert!(gone.iter().all(|reference| is_gone(reader, reference)));
            reader.free_parcels(&gone).unwrap();
        }
        all_gone.extend(gone);
        fixture.restart(server);
        eventually(|| client.stats().servers[server].reachable.then_some(()));
        keelring_harness::fixture::await_adoption(&fixture.pool);
    }
    // A freed pair is `Gone` exactly while the silent server is neither of its own.
    assert!(all_gone.len() == freed.len() && freed.iter().all(|it| all_gone.contains(it)));
    client.free_parcels(&Vec::from_iter(stored.iter().map(|it| it.0))).unwrap();
    assert!(open.iter().all(|parcel| parcel.read_at(0, &mut []).is_err()));
    client.close().unwrap();
    eventually(|| (0..3).map(|at| fixture.audit(at)).all(|it| it.free == it.pages).then_some(()));
}

#[test]
fn pairs_outlive_a_rack_and_the_wardens_but_are_not_freed_without_that_rack() {
    let mut fixture = Fixture::with_warden(6, small(8_192));
    for server in 0..6 {
        admin::set_rack(&fixture.pool, server, if server < 4 { "large" } else { "small" }).unwrap();
    }
    let client = fixture.client();
    let group = client.join_group("job", HOUR).unwrap();
    let stored = fill(&group);
    (0..4).for_each(|server| fixture.stop(server));
    expect_listed(&group, &stored);
    fixture.warden.as_mut().unwrap().stop();
    let reader = impatient_client(&fixture);
    assert!(matches!(reader.free_parcels(&[stored[2].0]), Err(Error::Busy(_))));
    expect_whole(&reader, &stored);
}

#[test]
fn a_list_does_not_skip_a_server_that_may_have_the_only_copy() {
    let mut fixture = Fixture::with_warden(2, small(8_192));
    let client = impatient_client(&fixture);
    let group = client.join_group("job", HOUR).unwrap();
    group.put_with(b"", b"twice", twice()).unwrap();
    fixture.stop(group.put(b"", b"once").unwrap().server());
    assert!(matches!(group.list(), Err(Error::Busy(_))));
}

#[test]
fn a_server_that_loses_its_memory_costs_no_pair() {
    let fixture = Fixture::with_warden(2, small(8_192));
    let stored = fill(&fixture.client().join_group("job", HOUR).unwrap());
    fixture.format(0, true).unwrap();
    let client = fixture.client();
    expect_whole(&client, &stored);
    expect_listed(&client.join_group("job", HOUR).unwrap(), &stored);
    client.free_parcels(&Vec::from_iter(stored.iter().map(|it| it.0))).unwrap();
    assert!(stored.iter().all(|it| is_gone(&client, &it.0)));
}

#[test]
fn a_put_that_cannot_place_both_copies_fails_and_leaves_nothing() {
    let mut fixture = Fixture::with_warden(2, small(1_024));
    let client = impatient_client(&fixture);
    let group = client.join_group("job", HOUR).unwrap();
    for copies in [0, 3] {
        let outcome = group.put_with(b"", b"", twice().with_copies(copies));
        assert!(matches!(outcome, Err(Error::Invalid(Invalid::Copies))));
    }
    assert!(group.put_with(b"", &vec![1; 5 << 20], twice()).unwrap_err().is_full());
    fixture.stop(1);
    for bytes in [&b""[..], b"rows"] {
        assert!(matches!(group.put_with(b"", bytes, twice()), Err(Error::Busy(_))));
    }
    fixture.restart(1);
    assert_eq!(group.list().unwrap(), []);
    (0..2).for_each(|server| _ = admin::set_rack(&fixture.pool, server, "only").unwrap());
    let client = fixture.client();
    let outcome = client.join_group("job", HOUR).unwrap().put_with(b"", b"rows", twice());
    assert!(matches!(outcome, Err(Error::Invalid(Invalid::OneRack))));
}

#[test]
fn a_put_that_has_no_time_for_its_second_copy_does_not_call_the_pool_full() {
    let fixture = Fixture::with_warden(3, small(8_192));
    let client = fixture.client();
    let group = client.join_group("job", HOUR).unwrap();
    for _ in 0..50 {
        group.put_with(b"", b"rows", twice()).unwrap();
        let outcome = group.put_with(b"", b"rows", twice().with_deadline(Duration::ZERO));
        assert!(!outcome.as_ref().is_err_and(Error::is_full), "{outcome:?}");
    }
}

#[test]
fn puts_just_after_a_declaration_keep_their_copies_in_two_racks() {
    let mut fixture = Fixture::with_warden(4, small(8_192));
    (0..2).for_each(|server| _ = admin::set_rack(&fixture.pool, server, "large").unwrap());
    let client = fixture.client();
    let group = client.join_group("job", HOUR).unwrap();
    fill(&group);
    admin::set_rack(&fixture.pool, 2, "large").unwrap();
    let mut made = Vec::new();
    for _ in 0..20 {
        made.extend(group.put_many(&[(b"", b"rows"), (b"", b"rows")], twice()).unwrap());
        made.push(group.put_with(b"", b"rows", twice()).unwrap());
    }
    (0..3).for_each(|server| fixture.stop(server));
    expect_whole(&client, &made.into_iter().map(|it| (it, b"rows".into())).collect());
}

#[test]
fn a_writer_moves_its_copies_out_of_a_rack_that_is_declared_before_its_seal() {
    let mut fixture = Fixture::with_warden(4, small(8_192));
    let client = fixture.client();
    let group = client.join_group("job", HOUR).unwrap();
    let bytes = Vec::from_iter((0..(5 << 20) + 9).map(|at| (at / 4_093) as u8));
    let writers = [false, true, false, true].map(|is_one| {
        let mut writer = group.writer_with(twice().with_one_server(is_one));
        writer.append(&bytes).unwrap();
        writer
    });
    (0..3).for_each(|server| _ = admin::set_rack(&fixture.pool, server, "large").unwrap());
    let stored = writers.map(|writer| (writer.seal(b"").unwrap(), bytes.clone()));
    (0..3).for_each(|server| fixture.stop(server));
    expect_whole(&client, &stored.into());
}

#[test]
fn a_put_that_has_time_only_for_a_full_server_does_not_call_the_pool_full() {
    let fixture = Fixture::with_warden(3, small(1_024));
    let hog = fixture.client();
    let mut held = drain(&hog);
    held.retain(|page| page.server() == 0);
    hog.flush(HOUR).unwrap();
    let client = fixture.client();
    let group = client.join_group("job", HOUR).unwrap();
    for _ in 0..100 {
        client.free_parcels(&[group.put_with(b"", b"rows", twice()).unwrap()]).unwrap();
        let outcome = group.put_with(b"", b"rows", twice().with_deadline(Duration::ZERO));
        assert!(!outcome.as_ref().is_err_and(Error::is_full), "{outcome:?}");
    }
}
