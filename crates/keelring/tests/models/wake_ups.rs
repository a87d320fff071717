//! Models of threads that go to sleep just as there is news for them.

use std::rc::Rc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use crate::event_count::EventCount;
use crate::on;
use crate::sync::AtomicU64;
use crate::waiters::Waiters;

pub fn no_sleeper_misses_the_news() {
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

/// Two workers begin to wait during a review. The review sees both, or one of them asks for another.
pub fn every_waiter_is_seen_in_the_end() {
    let waiters = Rc::new(Waiters::default());
    let wait = |waiters: &Waiters| {
        waiters.change_wanted(0, 1);
        waiters.claim_wake_up()
    };
    let workers = [(); 2].map(|()| on(&waiters, wait));
    waiters.listen();
    let seen = waiters.wanted();

    let wake_ups = workers.map(|worker| usize::from(worker.join().unwrap())).iter().sum::<usize>();
    assert!(wake_ups == 1 || wake_ups == 0 && seen == 2, "{wake_ups} wake-ups, {seen} seen");
}

pub fn a_refusal_is_seen_or_wakes_the_background_thread() {
    let waiters = Rc::new(Waiters::default());
    let worker = on(&waiters, |waiters| waiters.refuse(1) && waiters.claim_wake_up());
    waiters.listen();
    let seen = waiters.take_refused();
    assert!(worker.join().unwrap() || seen == 1);
}
