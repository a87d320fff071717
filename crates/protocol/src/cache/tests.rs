//! When a grab may be told that the pool is empty, on a clock that stands still.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use super::{Availability, Cache, Grab, Handle, PageListener, Platform, Refiller, Refusal, Step};
use crate::{Instant, Policy};

const NOW: Instant = Instant(1 << 40);

struct Still;

impl Platform for Still {
    fn now(&self) -> Instant {
        NOW
    }

    fn thread_hint(&self) -> usize {
        0
    }

    fn wake_background(&self) {}

    fn wake_workers(&self) {}

    fn next_lease(&self, server: usize) -> u32 {
        (server as u32) << Handle::SERVER_SHIFT | 1
    }
}

impl PageListener for Still {}

/// A client whose one server has just been found to have no free page.
fn at_an_empty_ring() -> Refiller {
    let cache = Arc::new(Cache::new(Still, Arc::default()));
    let refiller = Refiller::new(cache, Rc::new(Still), Policy::default(), 0, 0);
    refiller.add_server(0);
    refiller.renewed(0, NOW);
    refiller.set_availability(0, Availability::Empty(NOW));
    assert_eq!(grab(&refiller), Step::Done(Err(Refusal::Empty)));
    refiller
}

fn grab(refiller: &Refiller) -> Step<usize> {
    Grab::new(refiller.cache(), 1, 1, Duration::ZERO).poll(&mut Vec::new())
}

#[test]
fn the_pool_is_not_empty_while_our_own_reserve_is_on_its_way_back() {
    let (refiller, mut leaving) = (at_an_empty_ring(), Vec::new());
    refiller.refill(0, &mut vec![7], &mut leaving);
    refiller.trim(0, 1, &mut leaving);
    assert_eq!(leaving, [7]);
    assert_eq!(grab(&refiller), Step::Done(Err(Refusal::Contention)));
}

#[test]
fn a_client_that_knows_of_no_lender_does_not_call_the_pool_empty() {
    let refiller = at_an_empty_ring();
    refiller.set_draining(0, true);
    assert_eq!(grab(&refiller), Step::Done(Err(Refusal::Contention)));
}

#[test]
fn a_flush_waits_for_a_reused_page_that_is_being_trimmed() {
    let cache = Arc::new(Cache::new(Still, Arc::default()));
    let policy = Policy::default().with_reuse(true);
    let refiller = Refiller::new(cache, Rc::new(Still), policy, 0, 0);
    refiller.add_server(0);
    refiller.renewed(0, NOW);
    let (cache, mut leaving) = (refiller.cache(), Vec::new());
    let geometry = crate::layout::Geometry::new(1 << 20);
    let ring = crate::RingView { geometry, depth: 1_000, drawn_ahead: 0, clients: 1, taken: 0 };
    refiller.refill(0, &mut vec![7], &mut leaving);
    let mut pages = Vec::new();
    assert_eq!(Grab::new(cache, 1, 1, Duration::ZERO).poll(&mut pages), Step::Done(Ok(1)));
    cache.give_back(pages[0]);
    refiller.plan(0, ring, &mut leaving);
    assert_eq!(cache.counters().reused.get(), 1);
    refiller.trim(0, 1, &mut leaving);
    assert_eq!(leaving, [7]);

    let flush = super::Flush::new(cache, cache.lease(0), Instant::NEVER);
    refiller.review();
    assert!(matches!(flush.poll(), Step::Wait(_)), "page 7 is not in the ring yet");
    refiller.delivered(0, 1);
    assert!(matches!(flush.poll(), Step::Wait(_)), "the give has committed, but is not finished");
    refiller.delivered(0, 0);
    assert_eq!(flush.poll(), Step::Done(Ok(())));
}

#[test]
fn a_refusal_from_before_a_flush_does_not_fetch_the_flushed_pages_back() {
    for flushes in [false, true] {
        let cache = Arc::new(Cache::new(Still, Arc::default()));
        let refiller = Refiller::new(cache, Rc::new(Still), Policy::default(), 0, 0);
        refiller.add_server(0);
        refiller.renewed(0, NOW);
        assert_eq!(grab(&refiller), Step::Done(Err(Refusal::Contention)));
        let cache = refiller.cache();
        let _flush = flushes.then(|| super::Flush::new(cache, cache.lease(0), Instant::NEVER));
        let geometry = crate::layout::Geometry::new(1 << 20);
        let ring = crate::RingView { geometry, depth: 1, drawn_ahead: 0, clients: 1, taken: 0 };
        assert_eq!(refiller.plan(0, ring, &mut Vec::new()).0.takes, usize::from(!flushes));
    }
}

#[test]
fn a_worker_that_flushes_after_each_refusal_is_still_served() {
    let cache = Arc::new(Cache::new(Still, Arc::default()));
    let refiller = Refiller::new(cache, Rc::new(Still), Policy::default(), 0, 0);
    refiller.add_server(0);
    refiller.renewed(0, NOW);
    let (cache, geometry) = (refiller.cache(), crate::layout::Geometry::new(1 << 20));
    let ring = crate::RingView { geometry, depth: 1, drawn_ahead: 0, clients: 1, taken: 0 };
    refiller.plan(0, ring, &mut Vec::new());
    // The first refusal starts a shortage, in which even a grab with a deadline does not wait.
    assert_eq!(grab(&refiller), Step::Done(Err(Refusal::Contention)));
    let takes_a_batch = (0..100).any(|_| {
        let _flush = super::Flush::new(cache, cache.lease(0), Instant::NEVER);
        let takes = refiller.plan(0, ring, &mut Vec::new()).0.takes;
        let retry = Grab::new(cache, 1, 1, Duration::from_millis(5)).poll(&mut Vec::new());
        assert_eq!(retry, Step::Done(Err(Refusal::Contention)));
        takes > 0
    });
    assert!(takes_a_batch, "the ring has a free batch, and the client never asks for it");
}
