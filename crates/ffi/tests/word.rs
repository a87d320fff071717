//! One word of a table, in the orders that loom explores, and with each ordering relaxed.

#![allow(dead_code, reason = "only the libraries use every part of these files")]

#[path = "../../keelring/tests/models/sync.rs"]
mod sync;
#[path = "../src/table/word.rs"]
mod word;

use std::rc::Rc;

use loom::cell::Cell;
use loom::thread::spawn;
use word::{Slots, State, Word};

#[test]
fn the_word() {
    let models = [a_write_ends_before_the_next_holder_begins, a_stale_return_spares_the_next_use];
    sync::prove("table/word.rs", include_str!("../src/table/word.rs"), &models);
}

fn slots(word: &Word, generation: u32, mask: u16) -> Slots<'_> {
    Slots { word, generation, mask }
}

/// Loom fails a model in which two threads touch a `Cell` and neither is known to be first.
fn a_write_ends_before_the_next_holder_begins() {
    let shared = Rc::new((Word::default(), Cell::new("")));
    shared.0.hold_all(1);
    let threads: [fn(Slots, &Cell<&str>); 3] = [
        |slot, memory| {
            if slot.claim(State::Pinned).is_ok() {
                memory.set("the writer's");
                slot.unpin().unwrap();
            }
        },
        // A batch return that is refused for another of its handles.
        |slot, _| _ = slot.claim(State::Seized).map(|()| slot.settle(State::Held)),
        |slot, memory| {
            if slot.word.try_vacate(1, 0) || slot.claim(State::Vacant).is_ok() {
                memory.set("the next holder's");
            }
        },
    ];
    for thread in threads {
        let shared = shared.clone();
        spawn(move || thread(slots(&shared.0, 1, 1), &shared.1));
    }
}

/// A batch return is under way while its lease ends and the word is used again.
fn a_stale_return_spares_the_next_use() {
    let word = Rc::new(Word::default());
    word.hold_all(1);
    let stale = spawn({
        let word = word.clone();
        move || {
            let slots = slots(&word, 1, 0b11);
            _ = slots.claim(State::Seized).map(|()| slots.settle(State::Vacant));
        }
    });
    word.clear();
    assert!(word.is_vacant());
    word.list(2, 0b11);
    word.hold_all(2);
    stale.join().unwrap();
    slots(&word, 2, u16::MAX).claim(State::Vacant).unwrap();
}
