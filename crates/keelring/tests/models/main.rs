//! The hand-offs between a client's threads, in the orders that loom explores.
//!
//! The shipped files are compiled here against `sync`, because `--cfg loom` would change Tokio too.
//! Each test also relaxes every ordering in its file, one at a time, and requires a model to fail.

#![allow(dead_code, reason = "only the library uses every part of its files")]

#[path = "../../src/sync/event_count.rs"]
mod event_count;
mod sync;

use std::rc::Rc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use event_count::EventCount;
use loom::thread::{JoinHandle, spawn};
use sync::{AtomicU64, prove};

macro_rules! prove {
    ($file:literal, $($model:expr),+) => {
        prove($file, include_str!(concat!("../../src/sync/", $file)), &[$($model),+])
    };
}

#[test]
fn the_event_count() {
    prove!("event_count.rs", no_sleeper_misses_the_news);
}

/// Starts a thread of the model on something that is shared.
fn on<S: 'static, T: 'static>(
    shared: &Rc<S>,
    work: impl FnOnce(&S) -> T + 'static,
) -> JoinHandle<T> {
    let shared = shared.clone();
    spawn(move || work(&shared))
}

fn no_sleeper_misses_the_news() {
    let shared = Rc::new((EventCount::default(), AtomicU64::new(0)));
    let worker = on(&shared, |(signal, stock)| {
        let seen = signal.count();
        if stock.load(Relaxed) == 0 {
            signal.wait(seen, Duration::MAX);
        }
    });
    let (signal, stock) = &*shared;
    stock.store(1, Relaxed);
    signal.notify();
    worker.join().unwrap();
}
