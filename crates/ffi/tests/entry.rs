//! One entry of the table, in the orders that loom explores, and with each ordering relaxed.

#![allow(dead_code, reason = "only the libraries use every part of these files")]

#[path = "../src/table/entry.rs"]
mod entry;
#[path = "../../keelring/tests/handoff/sync.rs"]
mod sync;

use std::rc::Rc;

use entry::Entry;
use loom::cell::Cell;
use loom::thread::spawn;

#[test]
fn the_entry() {
    let models = [a_write_ends_before_the_next_holder_begins, a_page_goes_with_its_serial_number];
    sync::prove("table/entry.rs", include_str!("../src/table/entry.rs"), &models);
}

/// Loom fails a model in which two threads touch a `Cell` and neither is known to be first.
fn a_write_ends_before_the_next_holder_begins() {
    let shared = Rc::new((Entry::default(), Cell::new("")));
    shared.0.fill(1, 7);
    let threads: [fn(&Entry, &Cell<&str>); 3] = [
        |entry, memory| {
            if entry.pin(1).is_ok() {
                memory.set("the writer's");
                entry.unpin();
            }
        },
        // A batch return that is refused for another of its handles.
        |entry, _| _ = entry.seize(1).map(|()| entry.restore(1)),
        |entry, memory| {
            if entry.seize(1).is_ok() {
                memory.set("the next holder's");
                entry.vacate();
            }
        },
    ];
    for thread in threads {
        let shared = shared.clone();
        spawn(move || thread(&shared.0, &shared.1));
    }
}

/// While an entry is used again, a handle that mixes its two uses is never accepted.
fn a_page_goes_with_its_serial_number() {
    let shared = Rc::new((Entry::default(), Cell::new(())));
    shared.0.fill(1, 10);
    let threads: [fn(&Entry, &Cell<()>); 2] = [
        |entry, last_use| {
            if entry.is_vacant() {
                last_use.set(());
                entry.fill(2, 20);
            }
        },
        |entry, _| {
            if let Some((serial, page)) = entry.contents()
                && entry.pin(serial).is_ok()
            {
                assert_eq!(page, 10 * u64::from(serial));
            }
        },
    ];
    for thread in threads {
        let shared = shared.clone();
        spawn(move || thread(&shared.0, &shared.1));
    }
    if shared.0.seize(1).is_ok() {
        shared.1.set(());
        shared.0.vacate();
    }
}
