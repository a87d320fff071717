//! Groups and parcels.

use std::collections::BTreeSet;
use std::io::{Read, Seek, SeekFrom, Write};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use keelring::admin::{self, Limit};
use keelring::{
    Busy, Client, Error, Group, Invalid, Options, PAGE_SIZE, Parcel, ParcelError, ParcelRead,
    ParcelRef, StoreOptions,
};

use crate::small;
use keelring_harness::fixture::{Fixture, TIMEOUT, drain, eventually};

const HOUR: Duration = Duration::from_secs(3_600);

fn bytes(seed: u64, len: usize) -> Vec<u8> {
    let mut bytes = vec![0; len];
    fastrand::Rng::with_seed(seed).fill(&mut bytes);
    bytes
}

fn read(client: &Client, reference: &ParcelRef) -> keelring::Result<Vec<u8>> {
    let mut all = vec![0; reference.len() as usize];
    client.read_parcel(reference, 0, &mut all).map(|()| all)
}

fn is_gone<T>(outcome: keelring::Result<T>) -> bool {
    matches!(outcome, Err(Error::Parcel(ParcelError::Gone)))
}

fn sealed(fixture: &Fixture) -> u64 {
    (0..fixture.pool.servers.len()).map(|server| fixture.audit(server).sealed).sum()
}

#[test]
fn parcels_of_any_size_outlive_their_writer_and_are_found_again() {
    let fixture = Fixture::with_warden(3, small(4_000));
    let lens = [0, 1, PAGE_SIZE, PAGE_SIZE + 1, 1 << 20, (9 << 20) + 5];
    let writer = fixture.client();
    let group = writer.join_group("job", HOUR).unwrap();
    let put = |(key, len): (u8, usize)| group.put(&[key], &bytes(key.into(), len)).unwrap();
    let references: Vec<ParcelRef> = (0..).zip(lens).map(put).collect();
    assert_eq!(writer.stats().servers.iter().map(|server| server.held).sum::<u64>(), 0);
    writer.close().unwrap();
    assert!(matches!(group.list(), Err(Error::Closed)));
    assert_eq!(sealed(&fixture), lens.iter().map(|len| len.div_ceil(PAGE_SIZE) as u64).sum());
    assert!(fixture.format(0, false).is_err(), "a format must not destroy a group unasked");

    let reader = fixture.client();
    let group = reader.join_group("job", Duration::ZERO).unwrap();
    assert!(reader.join_group("other", HOUR).unwrap().list().unwrap().is_empty());
    let listed = group.list().unwrap();
    assert!(listed.iter().map(|at| at.reference).eq(references.iter().copied()));
    let mut random = fastrand::Rng::with_seed(1);
    for (seed, (listed, len)) in (0..).zip(listed.iter().zip(lens)) {
        let (parcel, expected) = (reader.open_parcel(&listed.reference).unwrap(), bytes(seed, len));
        assert_eq!([parcel.key(), &listed.key], [[seed as u8]; 2]);
        assert!(read(&reader, &listed.reference).unwrap() == expected);
        for _ in 0..20 {
            let start = random.usize(..=len);
            let mut part = vec![0; random.usize(..=len - start)];
            parcel.read_at(start as u64, &mut part).unwrap();
            assert!(part == expected[start..][..part.len()]);
        }
        let overrun = parcel.read_at(len as u64, &mut [0]);
        assert!(matches!(overrun, Err(Error::Invalid(Invalid::OutsideParcel { .. }))));
    }

    for _ in 0..2 {
        reader.free_parcels(&references[3..]).unwrap();
        assert!(references[3..].iter().all(|reference| is_gone(read(&reader, reference))));
        assert_eq!((group.list().unwrap().len(), sealed(&fixture)), (3, 2));
    }
    for _ in 0..2 {
        group.close().unwrap();
        assert!(references.iter().all(|reference| is_gone(read(&reader, reference))));
    }
    assert!(matches!(group.put(b"", b"late"), Err(Error::Parcel(ParcelError::GroupEnded { .. }))));
    assert!(reader.join_group("job", HOUR).unwrap().list().unwrap().is_empty());
    reader.close().unwrap();
    fixture.assert_all_free();
}

#[test]
fn a_writer_takes_pieces_of_any_size_and_pages_may_lie_in_any_order() {
    let fixture = Fixture::with_warden(2, small(4_000).with_parcel_slots(1_000));
    let client = fixture.client();
    let (group, all) = (client.join_group("job", HOUR).unwrap(), bytes(1, 6 << 20));
    let (mut writer, mut rest) = (group.writer(), &all[..]);
    for len in [5, 4_091, 1 << 20, 7, (1 << 20) - 8, 3, 2 << 20, usize::MAX] {
        writer.write_all(rest.split_off(..len.min(rest.len())).unwrap()).unwrap();
    }
    let reference = writer.seal(b"").unwrap();
    let (mut parcel, mut copy) = (client.open_parcel(&reference).unwrap(), Vec::new());
    parcel.seek(SeekFrom::End(-5_000_000)).unwrap();
    parcel.read_to_end(&mut copy).unwrap();
    assert!(copy == all[all.len() - 5_000_000..]);
    client.free_parcels(&[reference]).unwrap();

    // Pages that alternate between the servers make parts of many short runs.
    let (first, second): (Vec<_>, Vec<_>) =
        drain(&client).into_iter().partition(|at| at.server() == 0);
    let mut pages: Vec<_> = first.into_iter().zip(second).flat_map(<[_; 2]>::from).collect();
    let all = bytes(2, pages.len() * PAGE_SIZE);
    client.write_pages(&mut pages, &all).unwrap();
    let reference = group.seal(b"", &mut pages, all.len() as u64).unwrap();
    assert!(read(&client, &reference).unwrap() == all);
    client.free_parcels(&[reference]).unwrap();
    client.close().unwrap();
    fixture.assert_all_free();
}

#[test]
fn a_parcel_of_very_many_parts_has_links_in_several_levels() {
    let fixture = Fixture::with_warden(1, small(40_000));
    let client = fixture.client();
    let group = client.join_group("job", HOUR).unwrap();
    let mut pages = drain(&client);
    pages.last_mut().unwrap().write(0, b"last").unwrap();
    let len = (pages.len() - 1) as u64 * PAGE_SIZE as u64 + 4;
    let (reference, mut last) = (group.seal(b"", &mut pages, len).unwrap(), [0; 4]);
    client.read_parcel(&reference, len - 4, &mut last).unwrap();
    assert_eq!(&last, b"last");
    client.free_parcels(&[reference]).unwrap();
    client.close().unwrap();
    fixture.assert_all_free();
}

#[test]
fn a_seal_with_another_clients_page_leaves_every_page_with_the_caller() {
    let fixture = Fixture::with_warden(1, small(2_000));
    let (ours, theirs) = (fixture.client(), fixture.client());
    let group = ours.join_group("job", HOUR).unwrap();
    let mut pages = Vec::new();
    for client in [&ours, &theirs] {
        client.grab_exact(1, TIMEOUT, &mut pages).unwrap();
    }
    pages.iter_mut().for_each(|page| page.write(0, b"rows").unwrap());
    let refusal = group.seal(b"", &mut pages, PAGE_SIZE as u64 + 4);
    assert!(matches!(refusal, Err(Error::Invalid(Invalid::ForeignPage))));

    let (foreign, mut read) = (pages.pop().unwrap(), [[0; 4]; 2]);
    foreign.read(0, &mut read[0]).unwrap();
    let reference = group.seal(b"", &mut pages, 4).unwrap();
    theirs.open_parcel(&reference).unwrap().read_at(0, &mut read[1]).unwrap();
    assert_eq!((read, pages.len()), ([*b"rows"; 2], 0));
}

#[test]
fn bad_input_and_a_full_table_are_refused_and_lose_no_page() {
    let fixture = Fixture::with_warden(1, small(2_000).with_parcel_slots(4));
    let client = fixture.client();
    let is =
        |error: Error, expected: Invalid| matches!(error, Error::Invalid(why) if why == expected);
    for name in ["", "a\nb", &"n".repeat(65)] {
        assert!(is(client.join_group(name, HOUR).unwrap_err(), Invalid::GroupName));
    }
    assert!(is(client.join_group("job", 169 * HOUR).unwrap_err(), Invalid::KeepTime));
    let group = client.join_group("job", HOUR).unwrap();
    assert!(is(group.put(&[0; 65], b"").unwrap_err(), Invalid::ParcelKey { len: 65 }));
    let short = group.seal(b"", &mut vec![client.grab().unwrap()], 0).unwrap_err();
    assert!(is(short, Invalid::ParcelLength { len: 0, pages: 1 }));

    // Four parts fit, but not their root as well. They are freed again.
    let is_full = |outcome| matches!(outcome, Err(Error::Parcel(ParcelError::TableFull { .. })));
    assert!(is_full(group.put(b"", &bytes(0, 4 << 20))));
    let other = client.join_group("other", HOUR).unwrap().put(b"", b"rows");
    assert!(matches!(other, Err(Error::Parcel(ParcelError::TooManyGroups { server: 0 }))));
    let kept: Vec<_> = (0..4).map(|seed| group.put(b"", &bytes(seed, 100)).unwrap()).collect();
    assert!(is_full(group.put(b"", b"one more")));
    assert!(matches!(
        group.put(b"", &vec![0; 9 << 20]),
        Err(Error::Empty | Error::Busy(Busy::TooFew))
    ));

    // The slots go to other parcels, which the stale references can neither read nor free.
    let opened = client.open_parcel(&kept[0]).unwrap();
    client.free_parcels(&kept).unwrap();
    let later: Vec<_> = (4..8).map(|seed| group.put(b"", &bytes(seed, 100)).unwrap()).collect();
    let mut buffer = [1; 100];
    assert!(is_gone(opened.read_at(0, &mut buffer)) && buffer == [0; 100]);
    client.free_parcels(&kept).unwrap();

    // Nor can a reference with the right slot and stamp that was made up.
    let mut forged = later[0].to_bytes();
    forged[12] ^= 1;
    let sum = crc32fast::hash(&forged[..28]);
    forged[28..].copy_from_slice(&sum.to_le_bytes());
    let forged = ParcelRef::from_bytes(&forged).unwrap();
    assert!(is_gone(read(&client, &forged)));
    client.free_parcels(&[forged]).unwrap();
    assert!((4..).zip(&later).all(|(seed, at)| read(&client, at).unwrap() == bytes(seed, 100)));
    group.close().unwrap();
    client.close().unwrap();
    fixture.assert_all_free();
}

#[test]
fn a_read_that_races_with_a_free_gives_the_sealed_bytes_or_gone() {
    let fixture = Fixture::with_warden(1, small(64));
    let (writer, reader) = (fixture.client(), fixture.client());
    let group = writer.join_group("job", HOUR).unwrap();
    let (newest, is_over) = (std::sync::Mutex::new(None), AtomicBool::new(false));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_over.load(Relaxed) {
                let Some((round, reference)) = *newest.lock().unwrap() else { continue };
                match read(&reader, &reference) {
                    Ok(found) => assert!(found.iter().all(|&byte| byte == round)),
                    outcome => assert!(is_gone(outcome)),
                }
            }
        });
        let rounds = (0..=255).try_for_each(|round| {
            let reference = group.put(b"", &[round; 40 * PAGE_SIZE])?;
            *newest.lock().unwrap() = Some((round, reference));
            writer.free_parcels(&[reference])
        });
        is_over.store(true, Relaxed);
        rounds.unwrap();
    });
}

#[test]
fn clients_that_create_one_group_at_once_share_it() {
    let fixture = Fixture::with_warden(2, small(4_000));
    let clients: Vec<Client> = (0..8).map(|_| fixture.client()).collect();
    for name in ["a", "b", "c"] {
        let join = |client: &Client| {
            let group = client.join_group(name, HOUR).unwrap();
            (group.put(b"", b"rows").unwrap(), group)
        };
        let joined: Vec<(ParcelRef, Group)> = std::thread::scope(|scope| {
            let threads: Vec<_> = clients.iter().map(|at| scope.spawn(|| join(at))).collect();
            threads.into_iter().map(|thread| thread.join().unwrap()).collect()
        });
        let all: BTreeSet<_> = joined.iter().map(|(reference, _)| *reference).collect();
        for (_, group) in &joined {
            assert!(group.list().unwrap().iter().map(|at| &at.reference).eq(&all));
        }
    }
    assert_eq!(
        admin::Observer::connect(&fixture.pool, 0).unwrap().snapshot().unwrap().groups.len(),
        3
    );
}

#[test]
fn a_group_without_members_ends_and_one_with_a_member_does_not() {
    let fixture = Fixture::with_warden(1, small(1_000));
    let client = fixture.client();
    let [kept, left] =
        ["kept", "left"].map(|name| client.join_group(name, Duration::ZERO).unwrap());
    let [first, second] = [&kept, &left].map(|group| group.put(b"", b"rows").unwrap());
    drop(left);
    eventually(|| is_gone(read(&client, &second)).then_some(()));
    assert_eq!(read(&client, &first).unwrap(), b"rows");
}

#[test]
fn a_lost_server_gives_errors_and_after_a_format_its_groups_say_what_they_have_lost() {
    let mut fixture = Fixture::with_warden(1, small(1_000));
    let options = Options::default().with_transfer_deadline(Duration::from_secs(2));
    let client = Client::connect(&fixture.pool, options).unwrap();
    let group = client.join_group("job", HOUR).unwrap();
    let reference = group.put(b"", b"rows").unwrap();
    let opened = client.open_parcel(&reference).unwrap();
    fixture.stop(0);
    assert!(matches!(read(&client, &reference), Err(Error::Busy(Busy::Unreachable(_)))));
    assert!(matches!(group.list(), Err(Error::Busy(Busy::Unreachable(_)))));
    fixture.restart(0);
    assert_eq!(eventually(|| read(&client, &reference).ok()), b"rows");

    fixture.format(0, true).unwrap();
    eventually(|| (client.stats().leases_lost == 1).then_some(()));
    let later = eventually(|| group.put(b"", b"more").ok());
    let next = eventually(|| client.join_group("job", HOUR).ok());
    assert!(is_gone(read(&client, &reference)) && is_gone(opened.read_at(0, &mut [0; 4])));
    assert_eq!(read(&client, &later).unwrap(), b"more");
    for member in [&group, &next] {
        assert!(matches!(member.list(), Err(Error::Parcel(ParcelError::PartlyLost { server: 0 }))));
        assert!(member.list_surviving().unwrap().iter().map(|at| at.reference).eq([later]));
    }
    next.close().unwrap();
    assert!(client.join_group("job", HOUR).unwrap().list().unwrap().is_empty());
}

#[test]
fn a_limit_binds_a_group_under_its_own_name() {
    let fixture = Fixture::with_warden(2, small(1_000));
    admin::set_limit(&fixture.pool, "job-*", Some(Limit::Pages(10))).unwrap();
    let client = fixture.client();
    let (group, six) = (client.join_group("job-1", HOUR).unwrap(), [0; 6 * PAGE_SIZE]);
    let first = group.put(b"", &six).unwrap();
    assert!(matches!(group.put(b"", &six), Err(Error::Parcel(ParcelError::OverLimit))));
    client.free_parcels(&[first]).unwrap();
    group.put(b"", &six).unwrap();
    client.flush(TIMEOUT).unwrap();
    assert_eq!(client.stats().servers.iter().map(|server| server.held).sum::<u64>(), 0);
}

#[test]
fn a_draining_server_serves_its_parcels_and_is_removed_only_without_them() {
    let fixture = Fixture::with_warden(2, small(300));
    let writer = fixture.client();
    let group = writer.join_group("job", HOUR).unwrap();
    let mut pages = drain(&writer);
    pages.retain(|page| page.server() == 1);
    pages.truncate(1);
    pages[0].write(0, b"rows").unwrap();
    let reference = group.seal(b"", &mut pages, 4).unwrap();
    writer.close().unwrap();
    admin::drain_server(&fixture.pool, 1).unwrap();
    let refusal = admin::remove_server(&fixture.pool, 1).unwrap_err();
    assert!(matches!(refusal, Error::Invalid(Invalid::ServerHasParcels { parts: 1 })));

    let reader = fixture.client();
    assert_eq!(read(&reader, &reference).unwrap(), b"rows");
    reader.free_parcels(&[reference]).unwrap();
    let look = || admin::Observer::connect(&fixture.pool, 1)?.snapshot();
    eventually(|| look().unwrap().seats.iter().all(|at| !at.state.is_leased()).then_some(()));
    assert!(is_gone(read(&reader, &reference)) && is_gone(read(&fixture.client(), &reference)));
    eventually(|| admin::remove_server(&fixture.pool, 1).ok());
}

#[test]
fn a_parcel_with_a_part_on_a_removed_server_is_gone_and_counts_as_freed() {
    let mut fixture = Fixture::with_warden(2, small(300));
    let client = fixture.client();
    let group = client.join_group("job", HOUR).unwrap();
    let mut pages = drain(&client);
    let mut seal = |servers: &[usize]| {
        let take = |&server: &usize| {
            pages.swap_remove(pages.iter().position(|page| page.server() == server).unwrap())
        };
        let len = (servers.len() * PAGE_SIZE) as u64;
        group.seal(b"", &mut servers.iter().map(take).collect(), len).unwrap()
    };
    let (kept, rooted_there, half_there) = (seal(&[0]), seal(&[1]), seal(&[0, 1]));
    drop(pages);
    let open = client.open_parcel(&rooted_there).unwrap();

    fixture.stop(1);
    admin::drain_server(&fixture.pool, 1).unwrap();
    let newer_file = admin::remove_stopped_server(&fixture.pool, 1).unwrap().pool;
    eventually(|| is_gone(open.read_at(0, &mut [0])).then_some(()));
    let newcomer = Client::connect(&newer_file, Options::default()).unwrap();
    for client in [&newcomer, &fixture.client(), &client] {
        assert!(is_gone(eventually(|| {
            Some(read(client, &half_there)).filter(|at| !matches!(at, Err(Error::Busy(_))))
        })));
        assert!(is_gone(read(client, &rooted_there)));
        client.free_parcels(&[rooted_there, half_there]).unwrap();
        read(client, &kept).unwrap();
    }
    assert_eq!(fixture.audit(0).sealed, 1, "the free gives back the part that was left");
}

#[test]
fn a_put_passes_on_the_news_of_a_lost_lease() {
    let fixture = Fixture::with_warden(1, small(1_000));
    let client = fixture.client();
    let group = client.join_group("job", HOUR).unwrap();
    fixture.format(0, true).unwrap();
    eventually(|| (client.stats().leases_lost == 1).then_some(()));
    assert!(matches!(group.put(b"", b"rows"), Err(Error::LeaseLost { server: 0, .. })));
    client.grab().unwrap();
}

/// Each kind of call has a client of its own, which is cut off until its pages have been taken back.
/// The calls begin after the clients have found that out, or else while they are still cut off.
fn calls_report_a_lost_lease(begin_while_cut: bool) {
    type Call = fn(&Client, &Group, &Parcel, &mut [u8]) -> keelring::Result<()>;
    let calls: [(&str, Call); 11] = [
        ("join", |client, _, _, _| client.join_group("another", HOUR).map(drop)),
        ("list", |_, group, _, _| group.list().map(drop)),
        ("list_surviving", |_, group, _, _| group.list_surviving().map(drop)),
        ("empty put", |_, group, _, _| group.put(b"", b"").map(drop)),
        ("close", |_, group, _, _| group.close()),
        ("free", |client, _, it, _| client.free_parcels(&[it.reference()])),
        ("open", |client, _, it, _| client.open_parcel(&it.reference()).map(drop)),
        ("open many", |client, _, it, _| {
            client.open_parcels(&[it.reference()]).remove(0).map(drop)
        }),
        ("read", |client, _, it, into| client.read_parcel(&it.reference(), 0, into)),
        ("read open", |_, _, it, into| it.read_at(0, into)),
        ("read many", |client, _, it, into| {
            assert!(client.read_parcels([]).is_empty());
            client.read_parcels([ParcelRead::of(it, 0, into)]).remove(0)
        }),
    ];
    let fixture = Fixture::with_warden(1, small(20_000).with_seats(64));
    let members = calls.map(|(name, call)| {
        let (relay, client) = fixture.relayed_client(None);
        let group = client.join_group(name, HOUR).unwrap();
        let parcel = client.open_parcel(&group.put(b"", b"rows").unwrap()).unwrap();
        (name, call, relay, client.grab().unwrap(), client, group, parcel)
    });
    members.iter().for_each(|(_, _, relay, ..)| relay.hold(0..usize::MAX));
    eventually(|| (fixture.audit(0).held == 0).then_some(()));

    let witness = fixture.client();
    let silent: Vec<_> = std::thread::scope(|scope| {
        let threads = members.each_ref().map(|(name, call, relay, _, client, group, parcel)| {
            let (witness, mut into) = (&witness, [0; 4]);
            // These two wait for no server, so nothing comes to light during them.
            let begin_while_cut = begin_while_cut && !["join", "close"].contains(name);
            scope.spawn(move || {
                if begin_while_cut {
                    scope.spawn(|| {
                        std::thread::sleep(Duration::from_millis(200));
                        relay.hold(0..0);
                    });
                } else {
                    relay.hold(0..0);
                    eventually(|| (client.stats().leases_lost == 1).then_some(()));
                }
                let is_final = |it: &keelring::Result<()>| !matches!(it, Err(Error::Busy(_)));
                let answer = |into: &mut [u8]| {
                    eventually(|| Some(call(client, group, parcel, into)).filter(is_final))
                };
                match answer(&mut into) {
                    Err(Error::LeaseLost { server: 0, .. }) => {}
                    other => return Some((name, other)),
                }
                assert_eq!(into, [0; 4], "{name}");
                if !begin_while_cut {
                    assert_eq!(witness.join_group(name, HOUR).unwrap().list().unwrap().len(), 1);
                    assert_eq!(read(witness, &parcel.reference()).unwrap(), b"rows");
                }
                answer(&mut into).unwrap();
                assert_eq!(&into == b"rows", name.starts_with("read"));
                None
            })
        });
        threads.into_iter().filter_map(|thread| thread.join().unwrap()).collect()
    });
    assert!(silent.is_empty(), "these calls did not report the loss: {silent:?}");
}

#[test]
fn every_call_reports_a_known_loss_of_lease_once_and_changes_nothing() {
    calls_report_a_lost_lease(false);
}

#[test]
fn every_call_reports_a_loss_of_lease_that_comes_to_light_while_it_waits() {
    calls_report_a_lost_lease(true);
}

#[test]
fn parcels_that_stay_on_one_server_fill_each_server_and_then_find_the_pool_full() {
    let fixture = Fixture::with_warden(3, small(1_000));
    let client = fixture.client();
    let group = client.join_group("job", HOUR).unwrap();
    let (options, all) = (StoreOptions::default().with_one_server(true), bytes(1, 600 * PAGE_SIZE));
    let mut writer = group.writer_with(options);
    all.chunks(100_000).for_each(|piece| writer.append(piece).unwrap());
    let put = || group.put_with(b"", &all, options);
    let references = [writer.seal(b"").unwrap(), put().unwrap(), put().unwrap()];
    for reference in &references {
        assert_eq!(client.open_parcel(reference).unwrap().servers(), [reference.server()]);
        assert!(read(&client, reference).unwrap() == all);
    }
    // The pool has room for one more, but no single server has.
    let hasty = options.with_full_wait(Duration::ZERO);
    assert!(group.put_with(b"", &all, hasty).unwrap_err().is_full());
    assert!(client.open_parcel(&group.put(b"", &all).unwrap()).unwrap().servers().len() > 1);
}

#[test]
fn parcels_that_compete_for_the_last_pages_all_find_the_pool_full() {
    let fixture = Fixture::with_warden(4, small(1_000));
    let (holder, one) = (fixture.client(), StoreOptions::default().with_one_server(true));
    let (held, most) = (holder.join_group("job", HOUR).unwrap(), bytes(1, 930 * PAGE_SIZE));
    (0..4).for_each(|_| _ = held.put_with(b"", &most, one).unwrap());
    let clients: Vec<_> = (0..4).map(|_| fixture.client()).collect();
    let (hasty, all) = (one.with_full_wait(Duration::ZERO), &most[..700 * PAGE_SIZE]);
    std::thread::scope(|scope| {
        for client in clients.iter().chain(&clients) {
            scope.spawn(|| {
                let group = client.join_group("job", HOUR).unwrap();
                for one_server in [true, true, true, false, true] {
                    let put = group.put_with(b"", all, hasty.with_one_server(one_server));
                    assert!(put.as_ref().is_err_and(Error::is_full), "{put:?}");
                }
            });
        }
    });
}

#[test]
fn a_parcel_that_is_larger_than_the_pool_finds_the_pool_full() {
    let fixture = Fixture::with_warden(1, small(66));
    let client = fixture.client();
    let group = client.join_group("job", HOUR).unwrap();
    let hasty = StoreOptions::default().with_full_wait(Duration::ZERO);
    let put = group.put_with(b"", &bytes(1, 700 * PAGE_SIZE), hasty);
    assert!(put.as_ref().is_err_and(Error::is_full), "{put:?}");
}

#[test]
fn many_ranges_are_read_together_and_each_fails_only_for_its_own_reason() {
    let mut fixture = Fixture::with_warden(3, small(4_000));
    let options = Options::default().with_transfer_deadline(Duration::from_secs(4));
    let (writer, reader) = (fixture.client(), Client::connect(&fixture.pool, options).unwrap());
    let (group, one) = (writer.join_group("job", HOUR).unwrap(), StoreOptions::default());
    let len = |seed: u64| if seed == 2 { 5 << 20 } else { 9_000 };
    let put = |seed| group.put_with(b"", &bytes(seed, len(seed)), one.with_one_server(seed != 2));
    let references: Vec<_> = (0..300).map(|seed| put(seed).unwrap()).collect();
    let opened: Vec<_> = reader.open_parcels(&references).into_iter().map(Result::unwrap).collect();
    writer.free_parcels(&references[..2]).unwrap();

    let check = |silent: Option<usize>| {
        let mut buffers = vec![vec![0; 5_000]; 2 * references.len()];
        let offset = |number: usize| if number == 9 { u64::MAX } else { number as u64 };
        let reads = buffers.iter_mut().enumerate().map(|(number, into)| match number % 3 {
            0 => ParcelRead::of(&opened[number / 2], offset(number), into),
            _ => ParcelRead::new(references[number / 2], offset(number), into),
        });
        let (results, mut unreachable) = (reader.read_parcels(reads), 0);
        for (number, (result, buffer)) in results.into_iter().zip(buffers).enumerate() {
            let is_affected = silent.is_some_and(|at| opened[number / 2].servers().contains(at));
            match result {
                Err(Error::Invalid(Invalid::OutsideParcel { .. })) if number == 9 => {}
                Err(Error::Busy(Busy::Unreachable(_))) if is_affected => unreachable += 1,
                _ if number < 4 => {
                    let said = format!("{number}: {result:?}");
                    assert!(is_gone(result) && buffer == [0; 5_000], "{said}");
                }
                _ => {
                    let seed = number as u64 / 2;
                    result.unwrap();
                    assert!(buffer == bytes(seed, len(seed))[number..][..5_000]);
                }
            }
        }
        unreachable
    };
    assert_eq!(check(None), 0);
    let silent = references[100].server();
    fixture.stop(silent);
    assert!((1..590).contains(&check(Some(silent))));
}
