//! The hand-offs between a client's threads, in the orders that loom explores.
//!
//! The shipped files are compiled here against `sync`, because `--cfg loom` would change Tokio too.
//! Each test also relaxes every ordering in its file, one at a time, and requires a model to fail.

#![allow(dead_code, reason = "only the library uses every part of its files")]

#[path = "../../src/handoff/bin.rs"]
mod bin;
#[path = "../../src/handoff/chute.rs"]
mod chute;
#[path = "../../src/handoff/flushes.rs"]
mod flushes;
#[path = "../../src/handoff/leases.rs"]
mod leases;
#[path = "../../src/handoff/reserve.rs"]
mod reserve;
#[path = "../../src/handoff/signal.rs"]
mod signal;
mod sync;

use std::rc::Rc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use flushes::Flushes;
use leases::Leases;
use loom::thread::{JoinHandle, spawn};
use reserve::Reserve;
use signal::Signal;
use sync::{AtomicU64, prove};

macro_rules! prove {
    ($file:literal, $($model:expr),+) => {
        prove($file, include_str!(concat!("../../src/handoff/", $file)), &[$($model),+])
    };
}

#[test]
fn the_reserve() {
    prove!("reserve.rs", workers_share_out_a_reserve_that_laps, a_reserve_is_never_overdrawn);
}

#[test]
fn the_chute() {
    prove!("chute.rs", a_chute_delivers_in_order_across_chunks);
}

#[test]
fn the_bin() {
    prove!("bin.rs", a_bin_delivers_what_it_accepts_once);
}

#[test]
fn the_signal() {
    prove!("signal.rs", no_sleeper_misses_the_news);
}

#[test]
fn the_leases() {
    prove!("leases.rs", a_loss_is_told_once, no_page_is_handed_out_before_a_loss_is_told);
}

#[test]
fn the_flushes() {
    prove!("flushes.rs", a_flush_covers_earlier_returns, a_flush_never_hides_a_loss);
}

/// Starts a thread of the model on something that is shared.
fn on<S: 'static, T: 'static>(
    shared: &Rc<S>,
    work: impl FnOnce(&S) -> T + 'static,
) -> JoinHandle<T> {
    let shared = shared.clone();
    spawn(move || work(&shared))
}

fn pop(reserve: &Reserve, most: usize) -> Vec<u64> {
    let mut out = vec![0; most];
    let (count, _) = reserve.pop(&mut out);
    out[..count].to_vec()
}

/// A worker may copy a cell, stall while it is popped and overwritten, and then go on.
fn workers_share_out_a_reserve_that_laps() {
    let reserve = Rc::new(Reserve::new(2));
    reserve.push(1..=2);
    let workers = [1, 2].map(|most| on(&reserve, move |reserve| pop(reserve, most)));
    let pushed = 2 + reserve.push(3..=4) as u64;

    let mut popped: Vec<_> =
        workers.into_iter().flat_map(|worker| worker.join().unwrap()).collect();
    popped.extend(pop(&reserve, 2));
    popped.sort();
    assert!(popped.into_iter().eq(1..=pushed));
}

/// Whoever sees that a page has been popped must also see that it was pushed.
fn a_reserve_is_never_overdrawn() {
    let reserve = Rc::new(Reserve::new(2));
    on(&reserve, |reserve| pop(reserve, 2));
    on(&reserve, |reserve| {
        assert!(reserve.len() <= 2 && pop(reserve, 1).iter().all(|&page| page > 0))
    });
    reserve.push(1..=1);
    reserve.push(2..=2);
}

/// Both workers want the only cell.
fn a_bin_delivers_what_it_accepts_once() {
    let bin = Rc::new(bin::Bin::new(1));
    let workers = [1, 2].map(|page| on(&bin, move |bin| bin.put(page).is_none().then_some(page)));
    let mut pages = Vec::new();
    bin.drain(|page| pages.push(page));
    pages.extend(workers.into_iter().filter_map(|worker| worker.join().unwrap()));
    bin.drain(|page| pages.push(page));
    pages.sort();
    assert_eq!(pages, [1, 2]);
}

fn a_chute_delivers_in_order_across_chunks() {
    let (mut top, mut end) = chute::chute::<2>();
    let worker = spawn(move || (1..=5).for_each(|page| _ = top.push(page)));
    let mut received = Vec::new();
    end.drain(|page| received.push(page));
    end.drain(|page| received.push(page));
    worker.join().unwrap();
    end.drain(|page| received.push(page));
    assert_eq!(received, [1, 2, 3, 4, 5]);
}

fn no_sleeper_misses_the_news() {
    let shared = Rc::new((Signal::default(), AtomicU64::new(0)));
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

/// Two leases are lost in a row, while two workers look.
fn a_loss_is_told_once() {
    let leases = Rc::new(Leases::new([1].into_iter()));
    let workers = [(); 2].map(|()| on(&leases, Leases::tell_any));
    leases.lose(0, 2);
    leases.lose(0, 3);

    let mut told: Vec<_> = workers.into_iter().flat_map(|worker| worker.join().unwrap()).collect();
    told.extend(leases.tell_any());
    told.sort();
    // Lease 2 had no pages, and need not be mentioned, unless lease 1 was told of in its time.
    assert!(told == [1] || told == [1, 2], "{told:?}");
    assert!(leases.is_settled(0, 3));
}

/// The steps of `Shared::grab_one`, against those of a lost lease and a refill under the next.
fn no_page_is_handed_out_before_a_loss_is_told() {
    let shared = Rc::new((Leases::new([1].into_iter()), Reserve::new(2)));
    shared.1.push(1..=1);
    on(&shared, |(leases, reserve)| {
        let grab = || match leases.tell_any() {
            Some(lost) => Err(lost),
            None => Ok(pop(reserve, 1).pop().filter(|&lease| leases.is_settled(0, lease as u32))),
        };
        let outcomes = [grab(), grab()];
        let mut parts = outcomes.splitn(2, |outcome| *outcome == Err(1));
        assert!(!parts.next().unwrap().contains(&Ok(Some(2))), "{outcomes:?}");
        assert!(parts.next().is_none_or(|after| !after.contains(&Ok(Some(1)))), "{outcomes:?}");
    });
    let (leases, reserve) = &*shared;
    leases.lose(0, 2);
    pop(reserve, 2);
    reserve.push(2..=2);
}

/// The steps of `Office::gather`, against two workers that each return a page and flush.
fn a_flush_covers_earlier_returns() {
    let flushes = Rc::new(Flushes::default());
    let workers = [(); 2].map(|()| {
        let (mut top, end) = chute::chute::<2>();
        let worker = on(&flushes, move |flushes| {
            top.push(1);
            flushes.ask()
        });
        (worker, end, false)
    });
    let asked = flushes.last_asked();
    let workers = workers.map(|(worker, mut end, mut gathered)| {
        end.drain(|_| gathered = true);
        (worker, gathered)
    });
    flushes.finish(asked);
    for (worker, gathered) in workers {
        assert!(!flushes.is_done(worker.join().unwrap()) || gathered);
    }
}

/// The steps of `Client::flush`. The lost lease ends the flush, which must then not succeed.
fn a_flush_never_hides_a_loss() {
    let shared = Rc::new((Leases::new([1].into_iter()), Flushes::default()));
    on(&shared, |(leases, flushes)| {
        let lease = leases.current(0);
        if leases.tell_any().is_none() {
            assert_eq!(lease, 1, "it would wait on the next lease, with the loss untold");
            assert!(!flushes.is_done(flushes.ask()) || leases.current(0) != lease);
        }
    });
    let (leases, flushes) = &*shared;
    let asked = flushes.last_asked();
    leases.lose(0, 2);
    flushes.finish(asked);
}
