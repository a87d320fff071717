//! A bad handle gets an error code, and changes nothing.

use keelring_ffi::Status::*;
use keelring_ffi::*;

use crate::api::*;
use crate::fixture::eventually;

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
    assert_eq!((client.flushed().returned, fixture.audit(0).held), (1, 1));
}

#[test]
fn a_returned_handle_stays_dead_when_its_entry_is_used_again_for_the_same_page() {
    let fixture = pool_of(1, 1);
    let client = C::connect(&fixture);
    let mut spent: Vec<Handle> = Vec::new();
    // Each new thread starts at the front of a block.
    let grab = || std::thread::scope(|scope| scope.spawn(|| client.grab(1)[0]).join().unwrap());
    let (old, new) = eventually(|| {
        let new = grab();
        let old = spent.iter().copied().find(|old| old.entry == new.entry);
        old.map(|old| (old, new)).or_else(|| {
            ok(client.return_confirmed(&[new]));
            spent.push(new);
            None
        })
    });
    assert_eq!(Handle { serial: new.serial, ..old }, new);
    client.assert_refused(&[new], old, KEELRING_BAD_HANDLE);
}

#[test]
fn made_up_handles_are_refused() {
    let fixture = pool_of(2, 100);
    let client = C::connect(&fixture);
    let pages = client.grab(200);
    let real = pages[0];
    for made_up in [
        Handle::default(),
        Handle { server: real.server ^ 1, ..real },
        Handle { index: real.index ^ 1, ..real },
        Handle { index: u32::MAX, ..real },
        Handle { entry: pages[1].entry, ..real },
        Handle { entry: u32::MAX, ..real },
        Handle { serial: 0, ..real },
        Handle { serial: real.serial + 1, ..real },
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
