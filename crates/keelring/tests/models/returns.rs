//! Models of workers that return pages and flush while the background thread drains.

use std::rc::Rc;
use std::sync::atomic::Ordering::Relaxed;

use crate::flushes::Flushes;
use crate::handle::Handle;
use crate::lease_state::LeaseState;
use crate::on;
use crate::return_set::{Pushed, ReturnSet};
use crate::sync::AtomicU64;
use crate::{HeldPage, id};

fn with_room(pages: usize) -> ReturnSet {
    let set = ReturnSet::default();
    set.provide(pages);
    set
}

/// A page whose index and position are both `number`.
fn handle(number: u64) -> Handle {
    Handle::new(id(0), HeldPage::new(number as u32, number as u32))
}

fn push(set: &ReturnSet, page: u64) -> Pushed {
    let pushed = set.push(handle(page), 0);
    assert_ne!(pushed, Pushed::Full, "room was provided");
    pushed
}

fn drain(set: &ReturnSet) -> Vec<u64> {
    let mut pages = Vec::new();
    set.drain(|_, position, index| {
        assert_eq!(index.unwrap_or(position), position, "the index of another page");
        pages.push(position.into());
    });
    pages
}

/// The steps of a review that asks to hear of the first return. The return goes to a clean chunk,
/// or to a dirty chunk that is being drained.
pub fn no_return_is_left_behind_by_a_sleeper() {
    let set = Rc::new(with_room(2));
    _ = push(&set, 1);
    let worker = on(&set, |set| push(set, 2));
    let drained = drain(&set);
    let has_noticed = set.wake_after(0);

    let is_woken = worker.join().unwrap() == Pushed::Wake;
    assert!(drained == [1, 2] || has_noticed || is_woken);
    assert_eq!([drained, drain(&set)].concat(), [1, 2]);
}

/// The C library marks a page in its table and returns it. The background thread may then reuse it.
pub fn a_return_brings_its_workers_writes() {
    let shared = Rc::new((with_room(2), AtomicU64::new(0)));
    _ = push(&shared.0, 0);
    on(&shared, |(set, mark)| {
        mark.store(1, Relaxed);
        push(set, 1)
    });
    let (set, mark) = &*shared;
    set.drain(|_, position, _| assert!(mark.load(Relaxed) >= position.into()));
}

/// Both workers want the same cell, and the loser needs another chunk.
pub fn workers_that_share_a_cursor_lose_no_page() {
    let set = Rc::new(with_room(3));
    _ = push(&set, 1);
    let worker = on(&set, |set| push(set, 2));
    _ = push(&set, 3);
    let mut pages = drain(&set);
    assert!(pages.contains(&1) && pages.contains(&3), "their pushes had ended");

    _ = worker.join().unwrap();
    pages.extend(drain(&set));
    pages.sort();
    assert_eq!(pages, [1, 2, 3]);
}

/// A drain comes between a worker's key and its index, or that worker fills a cell just drained.
pub fn an_index_stays_with_its_page() {
    let set = Rc::new(with_room(6));
    _ = push(&set, 1);
    let worker = on(&set, |set| push(set, 2));
    let mut pages = drain(&set);
    for page in 3..=4 {
        _ = push(&set, page);
    }
    pages.extend(drain(&set));

    _ = worker.join().unwrap();
    set.drain(|_, position, index| {
        assert_eq!(index, Some(position), "every push has ended");
        pages.push(position.into());
    });
    pages.sort();
    assert_eq!(pages, [1, 2, 3, 4]);
}

/// The first level is full, so the worker finds room only in a level that is being added.
pub fn a_return_set_grows_under_a_worker() {
    let set = Rc::new(with_room(2));
    (1..=4).for_each(|page| _ = push(&set, page));
    let worker = on(&set, |set| set.push(handle(5), 0));
    set.provide(4);

    if worker.join().unwrap() == Pushed::Full {
        assert!((0..3).any(|_| set.push(handle(5), 0) != Pushed::Full));
    }
    assert_eq!(drain(&set), [1, 2, 3, 4, 5]);
}

/// The steps of `Refiller::gather`, against a worker that returns a page and flushes.
pub fn a_flush_covers_earlier_returns() {
    let shared = Rc::new((with_room(1), Flushes::default()));
    let worker = on(&shared, |(set, flushes)| {
        _ = push(set, 1);
        flushes.ask()
    });
    let (set, flushes) = &*shared;
    let asked = flushes.last_asked();
    let pages = drain(set);
    flushes.finish(asked);
    assert!(!flushes.is_done(worker.join().unwrap()) || pages == [1]);
}

/// The same where the return is another thread's, which the flushing worker has only heard of.
pub fn a_flush_covers_what_its_worker_has_seen() {
    let shared = Rc::new((AtomicU64::new(0), Flushes::default()));
    on(&shared, |(dirty, flushes)| {
        dirty.store(1, Relaxed);
        flushes.ask()
    });
    let (dirty, flushes) = &*shared;
    assert!(flushes.last_asked() <= dirty.load(Relaxed));
}

/// The steps of `Flush::poll`. The lost lease ends the flush, which must then not succeed.
pub fn a_flush_never_hides_a_loss() {
    let shared = Rc::new((LeaseState::default(), Flushes::default()));
    shared.0.begin(id(1));
    on(&shared, |(lease, flushes)| {
        assert!(!flushes.is_done(flushes.ask()) || lease.current() != id(1));
    });
    let (lease, flushes) = &*shared;
    let asked = flushes.last_asked();
    lease.lose(id(2));
    flushes.finish(asked);
}
