//! Models of a driver that recalls its kit while workers want it.

use std::rc::Rc;
use std::sync::atomic::Ordering::Relaxed;

use loom::cell::Cell;

use crate::errand_cell::{ErrandCell, Recalled};
use crate::on;
use crate::sync::AtomicU64;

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
    let has_kept = has_claimed && cell.confirm(1, 1);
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
    assert_eq!((recalled[0] == Recalled::Won(1), depot.cell.kept()), (has_kept, has_kept.into()));
    assert_eq!(recalled[0] == Recalled::Away(Some(TICKET)), has_claimed && !has_kept);
}

pub fn one_worker_has_the_kit() {
    let depot = Rc::new(Depot::default());
    depot.cell.arm();
    let workers = [(); 2].map(|()| on(&depot, run_errand));
    assert_eq!(workers.map(|worker| u8::from(worker.join().unwrap().1)).iter().sum::<u8>(), 1);
}

/// A batch's second page goes to a second worker or to the driver. That worker has read the page that the first
/// wrote, and has finished reading before the driver may reuse its place.
pub fn a_leftover_is_taken_or_adopted() {
    let shared = Rc::<(ErrandCell, AtomicU64, AtomicU64)>::default();
    let (cell, page, copy) = &*shared;
    cell.arm();
    assert!(cell.enter() && cell.publish(TICKET));
    let second = on(&shared, |(cell, page, copy)| {
        cell.take(5, |taken| {
            copy.store(page.load(Relaxed), Relaxed);
            Some(taken)
        })
    });
    page.store(9, Relaxed);
    assert!(cell.confirm(1, 2));
    let (recalled, copied) = (cell.recall(), copy.load(Relaxed));
    match second.join().unwrap() {
        Some(taken) => assert_eq!((taken, recalled, copied), (1..2, Recalled::Won(2), 9)),
        None => assert_eq!(recalled, Recalled::Won(1)),
    }
}
