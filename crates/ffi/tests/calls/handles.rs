//! A bad handle gets an error code, and changes nothing.

use std::collections::HashMap;

use keelring_ffi::Status::*;
use keelring_ffi::*;

use crate::api::*;
use keelring_harness::fixture::eventually;

#[test]
fn a_returned_handle_stays_dead_when_its_page_is_grabbed_again() {
    let fixture = pool_of(1, 1);
    let client = C::connect(&fixture);
    let first = client.grab(1)[0];
    ok(client.return_confirmed(&[first]));
    client.assert_refused(&[], first, KEELRING_BAD_HANDLE);

    let second = client.grab(1)[0];
    assert_eq!((second.server, second.index), (first.server, first.index));
    client.assert_refused(&[second], first, KEELRING_BAD_HANDLE);
    let stats = client.flushed();
    assert_eq!((stats.returned + stats.reused, fixture.audit(0).held), (1, 1));
}

#[test]
fn a_returned_handle_stays_dead_when_its_entry_is_used_again_for_the_same_page() {
    const PAGES: usize = 1000;
    let fixture = pool_of(1, PAGES as u32);
    let client = C::connect(&fixture);
    let mut spent = HashMap::new();
    let (old, new) = eventually(|| {
        let pages = client.grab(PAGES);
        let again = |&new: &Handle| Some((spent.insert((new.entry, new.index), new)?, new));
        pages.iter().find_map(again).or_else(|| {
            ok(client.return_confirmed(&pages));
            None
        })
    });
    assert_eq!(Handle { serial: new.serial, ..old }, new);
    client.assert_refused(&[new], old, KEELRING_BAD_HANDLE);
    for change in 1..100 {
        for serial in [old.serial ^ change, old.serial.wrapping_add(change)] {
            assert_eq!(keelring_check(Handle { serial, ..old }), KEELRING_BAD_HANDLE);
        }
    }
}

#[test]
fn made_up_handles_are_refused() {
    let fixture = pool_of(2, 100);
    let client = C::connect(&fixture);
    let pages = client.grab(200);
    let real = pages[0];
    let neighbour = pages[1..].iter().find(|page| page.server == real.server).unwrap();
    for made_up in [
        Handle::default(),
        Handle { server: real.server ^ 1, ..real },
        Handle { index: real.index ^ 1, ..real },
        Handle { index: u32::MAX, ..real },
        Handle { entry: neighbour.entry, ..real },
        Handle { entry: u32::MAX, ..real },
        Handle { serial: 0, ..real },
        Handle { serial: real.serial.wrapping_add(1), ..real },
    ] {
        client.assert_refused(&pages[..3], made_up, KEELRING_BAD_HANDLE);
    }
    // A lease's top bits are left alone, since they would name other tests' clients.
    for bit in (0..32).map(|bit| 1 << bit) {
        for flipped in [
            Handle { server: real.server ^ bit, ..real },
            Handle { index: real.index ^ bit, ..real },
            Handle { lease: real.lease ^ (bit % (1 << 22)).max(1), ..real },
            Handle { entry: real.entry ^ bit, ..real },
            Handle { serial: real.serial ^ bit, ..real },
        ] {
            assert_ne!(keelring_return(flipped), KEELRING_OK, "{flipped:?}");
        }
    }
    assert_eq!(client.flushed().held, 200);
    ok(client.return_confirmed(&pages));
}

#[test]
fn a_batch_that_lists_a_page_twice_returns_none() {
    let fixture = pool_of(1, 100);
    let client = C::connect(&fixture);
    let pages = client.grab(3);
    let repeating = [pages[0], pages[1], pages[2], pages[1]];
    assert_eq!(return_pages(&repeating), KEELRING_BAD_HANDLE);
    assert_eq!(client.return_confirmed(&repeating), KEELRING_BAD_HANDLE);
    assert!(last_error().contains("twice"));
    assert_eq!(client.flushed().held, 3);
    ok(return_pages(&pages));
    assert_eq!(client.flushed().held, 0);
}

#[test]
fn a_handle_is_good_only_for_its_own_client_while_that_is_open() {
    let fixture = pool_of(1, 100);
    let (first, second) = (C::connect(&fixture), C::connect(&fixture));
    let (old, good) = (first.grab(1)[0], second.grab(2));
    assert_eq!(second.return_confirmed(&[good[0], old]), KEELRING_BAD_HANDLE);
    ok(keelring_check(old));

    drop(first);
    let _rest = second.grab(98);
    second.assert_refused(&good, old, KEELRING_CLOSED);
    assert_eq!((second.flushed().held, fixture.audit(0).held), (100, 100));
}

#[test]
fn handles_of_a_lost_lease_are_refused_and_the_others_are_not() {
    let fixture = pool_of(2, 100);
    let client = C::connect(&fixture);
    let (lost, kept): (Vec<_>, Vec<_>) = client.grab(200).iter().partition(|page| page.server == 0);
    fixture.format(0, true).unwrap();
    eventually(|| (client.try_grab().unwrap_err() == KEELRING_LEASE_LOST).then_some(()));

    let again = eventually(|| client.try_grab().ok());
    let _rest = client.grab(99);
    client.assert_refused(&[kept[0], again], lost[0], KEELRING_LEASE_LOST);
    assert_eq!((client.flushed().held, fixture.audit(0).held), (200, 100));
}

#[test]
fn entries_are_used_again_after_returns_and_after_a_lost_lease() {
    const HELD: usize = 100_000;
    let fixture = pool_of(1, 4 * HELD as u32);
    let client = C::connect(&fixture);
    let mut pages = client.grab(HELD);
    let first = pages.iter().map(|page| page.entry).min().unwrap();
    // There is a third more entries than the client has had pages at once, and it cannot have more than the pool.
    let is_near = |page: &Handle| page.entry <= first + 4 * HELD as u32 * 4 / 3;
    for _ in 0..100 {
        for _ in 0..HELD / 10 {
            ok(keelring_return(pages.swap_remove(fastrand::usize(..pages.len()))));
        }
        pages.extend(client.grab(HELD / 10));
        assert!(pages.iter().all(is_near));
    }
    for _ in 0..2 {
        fixture.format(0, true).unwrap();
        eventually(|| (read(pages[0]) == Err(KEELRING_LEASE_LOST)).then_some(()));
        pages = client.grab(3 * HELD);
        assert!(pages.iter().all(is_near));
    }
}

#[test]
fn a_drop_returns_its_page_and_leaves_the_notice_of_a_lost_lease() {
    let fixture = pool_of(1, 1_000);
    let client = C::connect(&fixture);
    let pages = client.grab(2);
    ok(keelring_drop(pages[0]));
    assert_eq!(client.flushed().held, 1);

    fixture.format(0, true).unwrap();
    let mut stats = Stats { size: size_of::<Stats>(), ..Stats::default() };
    keelring_harness::fixture::eventually(|| {
        ok(unsafe { keelring_get_stats(client.0, &mut stats) });
        (stats.leases_lost == 1).then_some(())
    });
    ok(keelring_drop(pages[1]));
    let status = unsafe { keelring_grab_within(client.0, TIMEOUT_US, &mut Handle::default()) };
    assert_eq!(status, KEELRING_LEASE_LOST);
}
