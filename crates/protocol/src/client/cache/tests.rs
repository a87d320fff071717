//! What a grab is told, on clocks that move only when a test says so.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use keelring_verbs::Pending;

use super::{
    Availability, Cache, Flush, Grab, Handle, PageListener, Platform, Refiller, Refusal, Step,
};
use crate::base::tuning::OVERDUE_AFTER;
use crate::client::policy::RingView;
use crate::layout::Geometry;
use crate::{Event, HeldPage, Instant, LeaseId, Policy, Runtime, ServerId};

pub(super) const SERVER: ServerId = ServerId::new(0);
pub(super) const NOW: Instant = Instant(1 << 40);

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

    fn next_lease(&self, server: ServerId) -> LeaseId {
        LeaseId::new(0, server, 1)
    }
}

impl PageListener for Still {}

fn placed(indices: impl IntoIterator<Item = u32>) -> Vec<HeldPage> {
    indices.into_iter().map(|index| HeldPage::new(index, index)).collect()
}

/// A client whose one server has just been found to have no free page.
pub(super) fn at_an_empty_ring() -> Refiller {
    let cache = Arc::new(Cache::new(Still, Arc::default()));
    let refiller = Refiller::new(cache, Rc::new(Still), Policy::default(), 0, 0);
    refiller.add_server(SERVER);
    refiller.renewed(SERVER, NOW);
    refiller.set_availability(SERVER, Availability::Empty(NOW));
    assert_eq!(grab(&refiller), Step::Done(Err(Refusal::Empty)));
    refiller
}

fn grab(refiller: &Refiller) -> Step<usize> {
    Grab::new(refiller.cache(), 1, 1, Duration::ZERO).poll(&mut Vec::new())
}

#[test]
fn the_pool_is_not_empty_while_our_own_reserve_is_on_its_way_back() {
    let (refiller, mut leaving) = (at_an_empty_ring(), Vec::new());
    refiller.refill(SERVER, &mut placed(7..8), &mut leaving);
    refiller.trim(SERVER, 1, &mut leaving);
    assert_eq!(leaving, placed(7..8));
    assert_eq!(grab(&refiller), Step::Done(Err(Refusal::Contention)));
}

#[test]
fn no_page_is_kept_for_a_store_that_lacks_several() {
    for (only, is_kept) in [(None, true), (Some(SERVER), false)] {
        let refiller = at_an_empty_ring();
        refiller.cache().shortage.waiters.take_refused();
        let refused =
            Grab::new(refiller.cache(), 1, 8, Duration::ZERO).on(only).poll(&mut Vec::new());
        assert!(matches!(refused, Step::Done(Err(_))));
        refiller.refill(SERVER, &mut placed(7..8), &mut Vec::new());
        let ring = RingView::new(Geometry::new(1 << 20), 0);
        assert_eq!(refiller.plan(SERVER, ring, &mut Vec::new()).0.keeps_page, is_kept);
    }
}

#[test]
fn a_client_that_knows_of_no_lender_does_not_call_the_pool_empty() {
    let refiller = at_an_empty_ring();
    refiller.set_draining(SERVER, true);
    assert_eq!(grab(&refiller), Step::Done(Err(Refusal::Contention)));
}

#[test]
fn a_flush_waits_for_a_reused_page_that_is_being_trimmed() {
    let cache = Arc::new(Cache::new(Still, Arc::default()));
    let policy = Policy::default().with_reuse(true);
    let refiller = Refiller::new(cache, Rc::new(Still), policy, 0, 0);
    refiller.add_server(SERVER);
    refiller.renewed(SERVER, NOW);
    let (cache, mut leaving) = (refiller.cache(), Vec::new());
    let geometry = crate::layout::Geometry::new(1 << 20);
    let ring = crate::RingView::new(geometry, 1_000);
    refiller.refill(SERVER, &mut placed(7..8), &mut leaving);
    let mut pages = Vec::new();
    assert_eq!(Grab::new(cache, 1, 1, Duration::ZERO).poll(&mut pages), Step::Done(Ok(1)));
    cache.give_back(pages[0]);
    refiller.plan(SERVER, ring, &mut leaving);
    assert_eq!(cache.counters().reused.get(), 1);
    refiller.trim(SERVER, 1, &mut leaving);
    assert_eq!(leaving, placed(7..8));

    let flush = super::Flush::new(cache, cache.lease(SERVER), Instant::NEVER);
    refiller.review();
    assert!(matches!(flush.poll(), Step::Wait(_)), "page 7 is not in the ring yet");
    refiller.delivered(SERVER, 1);
    assert!(matches!(flush.poll(), Step::Wait(_)), "the give has committed, but is not finished");
    refiller.delivered(SERVER, 0);
    assert_eq!(flush.poll(), Step::Done(Ok(())));
}

#[test]
fn a_flush_waits_for_the_pages_of_a_backlog_that_no_worker_has_grabbed() {
    for flushes_again in [false, true] {
        let (cache, refiller) = with_reserve(Vec::from_iter(0..100));
        let ring = crate::RingView::new(crate::layout::Geometry::new(1_024), 0);
        let ring = crate::RingView { gives_max: 1, ..ring };
        let mut pages = Vec::new();
        _ = Grab::new(&*cache, 100, 100, Duration::ZERO).poll(&mut pages);
        pages.drain(..).for_each(|page| cache.give_back(page));
        let flush = super::Flush::new(&*cache, cache.lease(SERVER), Instant::NEVER);
        let mut leaving = Vec::new();
        refiller.plan(SERVER, ring, &mut leaving);
        wait(&cache, 900);
        refiller.renewed(SERVER, cache.platform().now());
        _ = Grab::new(&*cache, 96, 96, Duration::ZERO).poll(&mut pages);
        refiller.review();
        assert_eq!(cache.counters().reused.get(), 92);

        if flushes_again {
            super::Flush::new(&*cache, cache.lease(SERVER), Instant::NEVER);
            refiller.review();
        }
        let mut given = 0;
        for _ in 0..30 {
            given += std::mem::take(&mut leaving).len();
            refiller.delivered(SERVER, 0);
            assert_eq!(flush.poll() == Step::Done(Ok(())), given == 100, "{given} are given");
            wait(&cache, 500);
            refiller.plan(SERVER, ring, &mut leaving);
        }
        assert_eq!(given, 100);
    }
}

#[test]
fn a_refusal_from_before_a_flush_does_not_fetch_the_flushed_pages_back() {
    for flushes in [false, true] {
        let cache = Arc::new(Cache::new(Still, Arc::default()));
        let refiller = Refiller::new(cache, Rc::new(Still), Policy::default(), 0, 0);
        refiller.add_server(SERVER);
        refiller.renewed(SERVER, NOW);
        assert_eq!(grab(&refiller), Step::Done(Err(Refusal::Contention)));
        let cache = refiller.cache();
        let _flush = flushes.then(|| super::Flush::new(cache, cache.lease(SERVER), Instant::NEVER));
        let geometry = crate::layout::Geometry::new(1 << 20);
        let ring = crate::RingView::new(geometry, 1);
        assert_eq!(refiller.plan(SERVER, ring, &mut Vec::new()).0.takes, usize::from(!flushes));
    }
}

#[test]
fn a_worker_that_flushes_after_each_refusal_is_still_served() {
    let cache = Arc::new(Cache::new(Still, Arc::default()));
    let refiller = Refiller::new(cache, Rc::new(Still), Policy::default(), 0, 0);
    refiller.add_server(SERVER);
    refiller.renewed(SERVER, NOW);
    let (cache, geometry) = (refiller.cache(), crate::layout::Geometry::new(1 << 20));
    let ring = crate::RingView::new(geometry, 1);
    refiller.plan(SERVER, ring, &mut Vec::new());
    // The first refusal starts a shortage, in which even a grab with a deadline does not wait.
    assert_eq!(grab(&refiller), Step::Done(Err(Refusal::Contention)));
    let _flush = super::Flush::new(cache, cache.lease(SERVER), Instant::NEVER);
    assert_eq!(refiller.plan(SERVER, ring, &mut Vec::new()).0.takes, 0);
    // The worker would flush again as soon as it was refused, so its retry must wait.
    let mut retry = Grab::new(cache, 1, 1, Duration::from_millis(5));
    assert!(matches!(retry.poll(&mut Vec::new()), Step::Wait(_)));
    assert_eq!(refiller.plan(SERVER, ring, &mut Vec::new()).0.takes, 1);
}

/// A machine with a counter of 3 GHz, on which other things can happen just after a thread has read
/// that counter.
#[derive(Default)]
struct Preempting {
    elapsed: Cell<Duration>,
    counter_began: Cell<Duration>,
    leases: Cell<u32>,
    meanwhile: Cell<Option<Box<dyn FnOnce()>>>,
}

impl Platform for Preempting {
    fn now(&self) -> Instant {
        NOW + self.elapsed.get()
    }

    fn cycles(&self) -> u64 {
        let cycles = 3 * (self.elapsed.get() - self.counter_began.get()).as_nanos() as u64;
        self.meanwhile.take().into_iter().for_each(|meanwhile| meanwhile());
        cycles
    }

    fn thread_hint(&self) -> usize {
        0
    }

    fn wake_background(&self) {}

    fn wake_workers(&self) {}

    fn next_lease(&self, server: ServerId) -> LeaseId {
        LeaseId::new(0, server, 1 + self.leases.replace(self.leases.get() + 1))
    }
}

/// A client that has just renewed its lease, and has these pages in its reserve.
fn with_reserve(pages: Vec<u32>) -> (Arc<Cache<Preempting>>, Rc<Refiller>) {
    #[expect(clippy::arc_with_non_send_sync, reason = "the shipped cache is shared by an Arc")]
    let cache = Arc::new(Cache::new(Preempting::default(), Arc::default()));
    wait(&cache, 10_000);
    let refiller = Refiller::new(cache.clone(), Rc::new(Still), Policy::default(), 0, 0);
    refiller.add_server(SERVER);
    wait(&cache, 1);
    refiller.renewed(SERVER, cache.platform().now());
    refiller.refill(SERVER, &mut placed(pages), &mut Vec::new());
    (cache, Rc::new(refiller))
}

fn wait(cache: &Cache<Preempting>, ms: u64) {
    cache.platform().elapsed.update(|elapsed| elapsed + Duration::from_millis(ms));
}

#[test]
fn the_fast_grab_ends_when_a_reply_is_overdue() {
    let (cache, _refiller) = with_reserve(vec![1, 2]);
    wait(&cache, OVERDUE_AFTER.as_millis() as u64 - 1);
    assert!(cache.try_grab().is_some());
    wait(&cache, 1);
    assert_eq!(cache.try_grab(), None);
}

#[test]
fn a_worker_that_is_preempted_in_the_fast_grab_gets_no_page_of_a_dead_server() {
    let background_steps: [fn(&Refiller); 2] = [
        |refiller| refiller.shut(SERVER),
        |refiller| refiller.expect_reply(SERVER, refiller.cache().platform().now()),
    ];
    for step in background_steps {
        let (cache, refiller) = with_reserve(vec![1]);
        wait(&cache, 5_000);
        let shared = cache.clone();
        cache.platform().meanwhile.set(Some(Box::new(move || {
            wait(&shared, 10);
            step(&refiller);
        })));
        assert_eq!(cache.try_grab(), None);
    }
}

#[test]
fn a_fast_grab_of_several_pages_gets_all_or_none() {
    let (cache, _refiller) = with_reserve(vec![1, 2, 3]);
    let (cycles, mut out) = (|| cache.platform().cycles(), [0; 3]);
    let raced = |page: Handle| {
        assert!(page.index() != 1 || cache.try_grab().is_some());
        page.index()
    };
    assert!(!cache.try_grab_all(cycles, &mut out, raced));
    assert!(cache.try_grab_all(cycles, &mut out[..2], Handle::index));
    assert_eq!(out[..2], [2, 3]);
}

/// Gives a client one more server, whose reserve has these pages.
fn add_reserve(refiller: &Refiller, server: usize, pages: Vec<u32>) {
    let server = ServerId::new(server);
    refiller.add_server(server);
    refiller.renewed(server, refiller.cache().platform().now());
    refiller.refill(server, &mut placed(pages), &mut Vec::new());
}

#[test]
fn a_fast_grab_moves_on_to_the_next_reserve_that_answers_and_has_enough() {
    let (cache, refiller) = with_reserve(vec![1, 2]);
    for (server, pages) in [(5, vec![3, 4, 5]), (6, vec![6]), (40, vec![7, 8, 9]), (41, vec![10])] {
        add_reserve(&refiller, server, pages);
    }
    refiller.shut(ServerId::new(5));
    let (cycles, mut out) = (|| cache.platform().cycles(), [0; 3]);
    assert!(cache.try_grab_all(cycles, &mut out, Handle::index));
    assert_eq!(out, [7, 8, 9]);
    let rest = std::iter::from_fn(|| cache.try_grab()).map(Handle::index);
    assert_eq!(Vec::from_iter(rest), [10, 1, 2, 6]);
}

#[test]
fn a_fast_grab_does_not_move_on_after_an_eviction() {
    let (cache, refiller) = with_reserve(vec![]);
    add_reserve(&refiller, 5, vec![1]);
    refiller.evict();
    assert_eq!(cache.try_grab(), None);
}

#[test]
fn the_fast_grab_stops_when_the_counter_starts_over_and_recovers_afterwards() {
    let (cache, refiller) = with_reserve(vec![1]);
    wait(&cache, 60_000);
    cache.platform().counter_began.set(cache.platform().elapsed.get());
    assert_eq!(cache.try_grab(), None);
    for _ in 0..2 {
        wait(&cache, 450);
        refiller.renewed(SERVER, cache.platform().now());
    }
    assert!(cache.try_grab().is_some());
}

#[test]
fn the_pool_is_not_empty_after_a_failed_grab_has_put_its_pages_back() {
    let (cache, refiller) = with_reserve(vec![1, 2]);
    let finding = Availability::Empty(cache.platform().now());
    refiller.set_availability(SERVER, finding);
    let rival = cache.clone();
    cache.platform().meanwhile.set(Some(Box::new(move || assert!(rival.try_grab().is_some()))));
    let both = Grab::new(&*cache, 2, 2, Duration::ZERO).poll(&mut Vec::new());
    assert_eq!(both, Step::Done(Err(Refusal::Contention)));
    assert_eq!(grab(&refiller), Step::Done(Err(Refusal::Contention)));
    // A sweep that was under way meanwhile has not seen the page either.
    refiller.set_availability(SERVER, finding);
    assert_eq!(grab(&refiller), Step::Done(Err(Refusal::Contention)));
}

/// A machine on which a worker returns a page during each review that reuses one.
struct Returning {
    cache: Arc<Cache<Preempting>>,
    held: RefCell<Vec<Handle>>,
}

impl PageListener for Returning {
    fn reusing(&self, _: ServerId, _: &[HeldPage]) {
        self.cache.platform().elapsed.update(|elapsed| elapsed + Duration::from_micros(1));
        self.held.borrow_mut().pop().into_iter().for_each(|page| self.cache.give_back(page));
    }
}

impl Runtime for Returning {
    fn now(&self) -> Instant {
        self.cache.platform().now()
    }

    fn sleep_until(&self, deadline: Instant) -> Pending<'_, ()> {
        if self.now() >= deadline { Box::pin(async {}) } else { self.yield_now() }
    }

    fn yield_now(&self) -> Pending<'_, ()> {
        Box::pin(std::future::pending())
    }

    fn random(&self, _: u64) -> u64 {
        0
    }

    fn phase(&self) -> u64 {
        0
    }

    fn report(&self, _: Event) {}
}

#[test]
fn a_stream_of_returns_does_not_keep_the_thread_from_its_drivers() {
    #[expect(clippy::arc_with_non_send_sync, reason = "the shipped cache is shared by an Arc")]
    let cache = Arc::new(Cache::new(Preempting::default(), Arc::default()));
    let machine = Rc::new(Returning { cache: cache.clone(), held: RefCell::default() });
    let refiller = Refiller::new(cache.clone(), machine.clone(), Policy::default(), 0, 0);
    refiller.add_server(SERVER);
    refiller.renewed(SERVER, NOW);
    refiller.refill(SERVER, &mut placed(0..100), &mut Vec::new());
    let all = Grab::new(&*cache, 100, 100, Duration::ZERO).poll(&mut *machine.held.borrow_mut());
    assert_eq!(all, Step::Done(Ok(100)));
    // While this grab waits, the background thread wants to hear of every return.
    let mut large = Grab::new(&*cache, 1_000, 1_000, Duration::MAX);
    assert!(matches!(large.poll(&mut Vec::new()), Step::Wait(_)));
    machine.reusing(SERVER, &[]);
    let ring = crate::RingView::new(crate::layout::Geometry::new(1 << 20), 1_000);
    refiller.plan(SERVER, ring, &mut Vec::new());
    assert_eq!(machine.held.borrow().len(), 98);

    assert_eq!(refiller.run(&*machine).now_or_never(), None);
    assert_eq!(machine.held.borrow().len(), 97, "the task must yield after one review");
}

#[test]
fn a_grab_of_any_size_is_refused_while_the_size_of_the_pool_is_unknown() {
    let refiller = at_an_empty_ring();
    refiller.add_server(ServerId::new(1));
    let mut huge = Grab::new(refiller.cache(), usize::MAX, usize::MAX, Duration::ZERO);
    assert!(matches!(huge.poll(&mut Vec::new()), Step::Done(Err(_))));
    let ring = crate::RingView::new(crate::layout::Geometry::new(1 << 20), 1_000);
    assert!(refiller.plan(SERVER, ring, &mut Vec::new()).0.takes > 0);
}

#[test]
fn a_flood_of_returns_is_gathered_in_turns_and_a_flush_waits_for_the_last() {
    const PAGES: usize = 1_200_000;
    let (refiller, mut held) = (at_an_empty_ring(), Vec::new());
    let (cache, ring) = (refiller.cache(), RingView::new(Geometry::new(1 << 21), 0));
    refiller.refill(SERVER, &mut placed(0..PAGES as u32), &mut Vec::new());
    assert_eq!(
        Grab::new(cache, PAGES, PAGES, OVERDUE_AFTER).poll(&mut held),
        Step::Done(Ok(PAGES))
    );
    held.into_iter().for_each(|page| cache.give_back(page));
    let flush = Flush::new(cache, cache.lease(SERVER), Instant::NEVER);
    assert_eq!(refiller.review(), NOW);
    assert!((cache.levels(SERVER).outbox as usize) < PAGES / 2);
    let mut given = 0;
    while given < PAGES {
        assert_eq!(flush.poll(), Step::Wait(Instant::NEVER));
        given += refiller.plan(SERVER, ring, &mut Vec::new()).1;
        refiller.delivered(SERVER, 0);
    }
    assert_eq!(flush.poll(), Step::Done(Ok(())));
}

#[test]
fn the_grab_for_a_parts_body_leaves_the_notice_of_a_lost_lease() {
    #[expect(clippy::arc_with_non_send_sync, reason = "the shipped cache is shared by an Arc")]
    let cache = Arc::new(Cache::new(Preempting::default(), Arc::default()));
    let machine = Rc::new(Returning { cache: cache.clone(), held: RefCell::default() });
    let refiller = Refiller::new(cache.clone(), machine.clone(), Policy::default(), 0, 0);
    refiller.add_server(SERVER);
    refiller.renewed(SERVER, NOW);
    refiller.lose_lease(SERVER);
    assert!(refiller.grab_for_body(SERVER, &*machine, NOW).now_or_never().unwrap().is_err());
    assert!(cache.report_any_loss().is_some());
}
