//! Models of a driver that recalls its kit while workers want it.

use std::rc::Rc;
use std::sync::atomic::Ordering::Relaxed;

use loom::cell::Cell;

use crate::errand_cell::{ErrandCell, Recalled};
use crate::on;

/// The cell, and a kit that loom watches for races.
#[derive(Default)]
struct Depot {
    cell: ErrandCell,
    kit: Cell<u64>,
}

const TICKET: u64 = 7;

/// Says whether the worker has posted its claim, and whether it has kept a page.
fn run_errand(Depot { cell, kit }: &Depot) -> (bool, bool) {
    if !cell.enter() {
        return (false, false);
    }
    kit.set(kit.get() + 1);
    let has_claimed = cell.publish(TICKET);
    kit.set(kit.get());
    let has_kept = has_claimed && cell.confirm(1).is_some();
    if !has_kept {
        cell.leave();
    }
    (has_claimed, has_kept)
}

/// A page is kept if and only if the driver adopts its claim, and the driver knows of any other claim.
pub fn a_claim_is_adopted_or_suspected() {
    let depot = Rc::new(Depot::default());
    let worker = on(&depot, run_errand);
    depot.kit.set(0);
    depot.cell.arm();
    let recalled = [(); 2].map(|()| {
        let recalled = depot.cell.recall();
        if !matches!(recalled, Recalled::Away(_)) {
            depot.kit.set(0);
        }
        recalled
    });
    let (has_claimed, has_kept) = worker.join().unwrap();
    assert_eq!((recalled[0] == Recalled::Won, depot.cell.kept()), (has_kept, has_kept.into()));
    assert_eq!(recalled[0] == Recalled::Away(Some(TICKET)), has_claimed && !has_kept);
}

pub fn one_worker_has_the_kit() {
    let depot = Rc::new(Depot::default());
    depot.cell.arm();
    let workers = [(); 2].map(|()| on(&depot, run_errand));
    assert_eq!(workers.map(|worker| u8::from(worker.join().unwrap().1)).iter().sum::<u8>(), 1);
}

/// The review that a worker's first wake-up brings sees its claim, or the worker wakes the thread again.
pub fn a_confirmed_claim_is_seen() {
    let shared = Rc::new((ErrandCell::default(), crate::sync::AtomicU64::new(0)));
    shared.0.arm();
    assert!(shared.0.enter() && shared.0.publish(TICKET));
    let worker = on(&shared, |(cell, wake_ups)| {
        wake_ups.store((cell.confirm(1) == Some(true)).into(), Relaxed)
    });
    let is_seen = shared.0.watch();
    worker.join().unwrap();
    assert!(is_seen || shared.1.load(Relaxed) == 1);
}
