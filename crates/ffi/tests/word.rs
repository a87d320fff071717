//! One word of a table, in the orders that loom explores, and with each ordering relaxed.

#![allow(dead_code, reason = "only the libraries use every part of these files")]

#[path = "../../keelring/tests/models/sync.rs"]
mod sync;
#[path = "../src/table/word.rs"]
mod word;

use std::rc::Rc;

use loom::cell::Cell;
use loom::thread::spawn;
use word::{Slot, State, Word};

#[test]
fn the_word() {
    let models = [a_write_ends_before_the_next_holder_begins, a_stale_return_spares_the_next_use];
    sync::prove("table/word.rs", include_str!("../src/table/word.rs"), &models);
}

fn slot(word: &Word, generation: u32) -> Slot<'_> {
    Slot { word, generation }
}

/// Loom fails a model in which two threads touch a `Cell` and neither is known to be first.
fn a_write_ends_before_the_next_holder_begins() {
    let shared = Rc::new((Word::default(), Cell::new("")));
    shared.0.renew(1);
    let threads: [fn(Slot, &Cell<&str>); 3] = [
        |slot, memory| {
            if slot.claim(State::Pinned).is_ok() {
                memory.set("the writer's");
                slot.unpin().unwrap();
            }
        },
        // A batch return that is refused for another of its handles.
        |slot, _| _ = slot.claim(State::Seized).map(|()| slot.settle(State::Held)),
        |slot, memory| {
            if slot.try_vacate() || slot.claim(State::Vacant).is_ok() {
                memory.set("the next holder's");
            }
        },
    ];
    for thread in threads {
        let shared = shared.clone();
        spawn(move || thread(slot(&shared.0, 1), &shared.1));
    }
}

/// A batch return is under way while its lease ends and the word is used again.
fn a_stale_return_spares_the_next_use() {
    let word = Rc::new(Word::default());
    word.renew(1);
    let stale = spawn({
        let word = word.clone();
        move || {
            let slot = slot(&word, 1);
            _ = slot.claim(State::Seized).map(|()| slot.settle(State::Vacant));
        }
    });
    word.renew(2);
    stale.join().unwrap();
    slot(&word, 2).claim(State::Vacant).unwrap();
}
