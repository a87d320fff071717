//! The state that workers and the background thread share, and the calls that never wait.

use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Acquire, Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU16, AtomicU32, AtomicU64, AtomicUsize};

use arc_swap::ArcSwap;
use crossbeam_utils::CachePadded;

use super::cells::Cells;
use super::counters::{Counters, ServerLevels};
use super::elsewhere::Elsewhere;
use super::handle::Handle;
use super::hint::Hint;
use super::kept::Kept;
use super::overdraft::Overdraft;
use super::platform::Platform;
use super::reserve::RingCell;
use super::return_set::{Pushed, ReturnSet};
use super::room::Room;
use super::server_cache::{Availability, ServerCache};
use super::shortage::Shortage;
use super::sync::CURSORS;
use crate::base::server_set::SharedServerSet;
use crate::base::timing::PAUSE;
use crate::layout::Forwardings;
use crate::{Instant, LeaseId, SERVERS_MAX, ServerId, ServerSet, ServerTable};

/// The most pages in one pop of a slow grab. Its buffer is on the stack, which is cold in a thread that has just
/// woken. Workers also add up the reserves each time that one has fallen by so many pages.
pub(super) const POP_MAX: usize = 64;

/// A client's pages that no worker has: a reserve for each server, and the returned pages.
pub struct Cache<P: ?Sized> {
    state: Kept<CacheState>,
    platform: P,
}

/// All of a [`Cache`] but its platform.
///
/// A thread that has just woken pays for a walk of the page tables at each page of memory that it
/// touches. So all that a warm grab reads here, for the first few servers, lies close to the start.
#[repr(C)]
pub struct CacheState {
    /// The number of lost leases that no caller has been told of.
    pub(super) unreported: AtomicU32,
    /// Until when the client takes nothing from a ring because of a flush, or zero if a grab has
    /// begun since the last flush did.
    pub(super) takes_from: AtomicU64,
    /// The worker that brings the reserves below this wakes the background thread.
    pub(super) wake_below: AtomicUsize,
    pub(super) hint: Hint,
    /// For each thread hint, the server whose reserve those threads try first.
    choices: [AtomicU16; CURSORS],
    pub(super) is_closing: AtomicBool,
    pub(super) is_evicted: AtomicBool,
    /// The most pages that workers and reserves may have together.
    pub(super) limit: AtomicU64,
    /// What that will rise to if a grab needs it.
    pub(super) limit_to_come: AtomicU64,
    pub(super) overdraft: Overdraft,
    pub(super) returns: Arc<ReturnSet>,
    /// The servers on which the client has a driver.
    pub(super) members: SharedServerSet,
    /// The servers that a transfer wants probed.
    pub(super) probes: SharedServerSet,
    pub(super) shortage: CachePadded<Shortage>,
    pub(super) counters: CachePadded<Counters>,
    pub(super) servers: ServerTable<ServerCache>,
    pub(super) elsewhere: Elsewhere,
    /// The forwardings of the client's map, by which workers find parcels.
    pub forwardings: ArcSwap<Forwardings>,
    pub(super) room: Room,
}

impl CacheState {
    /// The state of a cache that has no servers yet. `returns` may have served an earlier client. The reserves use
    /// the cells in `room` before they allocate any.
    pub fn new(returns: Arc<ReturnSet>, room: &'static [RingCell]) -> CacheState {
        CacheState {
            unreported: AtomicU32::new(0),
            members: SharedServerSet::default(),
            takes_from: AtomicU64::new(0),
            wake_below: AtomicUsize::new(0),
            hint: Hint::default(),
            choices: std::array::from_fn(|_| AtomicU16::new(0)),
            is_closing: AtomicBool::new(false),
            is_evicted: AtomicBool::new(false),
            limit: AtomicU64::new(u64::MAX),
            limit_to_come: AtomicU64::new(u64::MAX),
            overdraft: Overdraft::default(),
            probes: SharedServerSet::default(),
            returns,
            shortage: CachePadded::default(),
            counters: CachePadded::default(),
            servers: Default::default(),
            elsewhere: Elsewhere::default(),
            forwardings: ArcSwap::default(),
            room: Room::new(room),
        }
    }

    /// The server whose reserve the threads with this hint try first.
    #[inline(always)]
    pub(super) fn choice_of(&self, thread_hint: usize) -> &AtomicU16 {
        &self.choices[thread_hint % CURSORS]
    }

    #[inline(always)]
    pub(super) fn server_chosen_by(&self, thread_hint: usize) -> ServerId {
        ServerId::new(usize::from(self.choice_of(thread_hint).load(Relaxed)) % SERVERS_MAX)
    }
}

impl<P: Platform> Cache<P> {
    /// A cache that has no servers yet. `returns` may have served an earlier client.
    pub fn new(platform: P, returns: Arc<ReturnSet>) -> Cache<P> {
        Cache { state: Kept::Owned(Box::new(CacheState::new(returns, &[]))), platform }
    }

    /// The same, with a new state that the caller has placed.
    pub fn with_state(platform: P, state: &'static CacheState) -> Cache<P> {
        Cache { state: Kept::Lent(state), platform }
    }
}

impl<P: ?Sized> Deref for Cache<P> {
    type Target = CacheState;

    #[inline(always)]
    fn deref(&self) -> &CacheState {
        &self.state
    }
}

impl<P: Platform + ?Sized> Cache<P> {
    /// The server whose page the calling thread is likely to get next.
    #[inline(always)]
    pub fn likely_server(&self) -> ServerId {
        self.server_chosen_by(self.platform.thread_hint())
    }

    /// The server whose reserve the calling thread tries first.
    #[inline]
    pub(super) fn choice(&self) -> &AtomicU16 {
        self.choice_of(self.platform.thread_hint())
    }

    /// Threads that run at the same time end up at different reserves, and so at different cache lines.
    #[cold]
    pub(super) fn choose_another_server(&self) {
        self.hint.forget_server();
        let current = self.likely_server();
        let members = self.server_numbers();
        let next = members.clone().find(|&number| number > current).or(members.min());
        self.choice().store(next.unwrap_or(current).get() as u16, Relaxed);
    }

    /// Has every thread try this server's reserve first.
    pub(super) fn choose_for_all(&self, server: ServerId) {
        self.choices.iter().for_each(|choice| choice.store(server.get() as u16, Relaxed));
        self.hint.note_server(&self.servers[server]);
    }

    /// Hears that a grab has begun. That ends the pause in refills which follows a flush.
    pub(super) fn note_grab(&self, pages: usize) {
        self.shortage.waiters.note_size(pages.min(u32::MAX as usize));
        if self.takes_from.load(Relaxed) != 0 && self.takes_from.swap(0, SeqCst) != 0 {
            // Nothing was fetched during the pause, so this grab must wait and not fail at once.
            self.shortage.end();
            self.wake_if_low();
        }
    }

    #[inline(never)]
    pub(super) fn wake_if_low(&self) {
        let (low, cycles, mut reserved) =
            (self.wake_below.load(Relaxed), self.platform.cycles(), 0);
        let is_enough = self.members().any(|(_, server)| {
            reserved += if server.is_answering(cycles) { server.reserve.len() } else { 0 };
            reserved >= low
        });
        if !is_enough && self.wake_below.swap(0, Relaxed) != 0 {
            self.platform.wake_background();
        }
    }

    /// The deferred return. The background thread drops the page if its lease is gone.
    pub fn give_back(&self, page: Handle) {
        loop {
            let pushed = self.returns.push(page, self.platform.thread_hint());
            let is_heard = pushed == Pushed::Full || !crate::planted!("return-wakes-nobody");
            if pushed != Pushed::Done && is_heard {
                self.platform.wake_background();
            }
            if pushed != Pushed::Full || !self.holds(page.lease()) {
                return;
            }
        }
    }

    /// Hears that a caller has returned pages of a server unused, so that server is not full.
    pub(crate) fn note_put_back(&self, server: ServerId) {
        self.servers[server].note_put_back(self.platform.now());
        self.elsewhere.note_put_back(self.platform.now());
    }

    /// Has a server's driver find out whether that server is silent.
    pub fn ask_for_probe(&self, server: ServerId) {
        self.probes.insert(server);
        self.platform.wake_background();
    }

    /// Whether the pages of a lease are still this client's.
    #[inline]
    pub fn holds(&self, lease: LeaseId) -> bool {
        self.servers.get(lease.server()).is_some_and(|server| server.lease.current() == lease)
            && !self.is_closing()
    }

    /// The current lease on a server, if that server is in the pool.
    #[inline]
    pub fn lease(&self, server: ServerId) -> Option<LeaseId> {
        self.members.contains(server).then(|| self.servers[server].lease.current())
    }

    /// Takes on the duty to tell the caller of some lost lease. Exactly one caller gets each.
    #[inline]
    pub fn report_any_loss(&self) -> Option<LeaseId> {
        if self.unreported.load(Relaxed) == 0 {
            return None;
        }
        self.servers.values().find_map(|server| self.report_if(server, |_| true))
    }

    /// The same, for the servers that `matters` chooses. It is called only if some loss is unreported.
    pub fn report_loss_among(&self, matters: impl Fn(ServerId) -> bool) -> Option<LeaseId> {
        if self.unreported.load(Relaxed) == 0 {
            return None;
        }
        let mut servers = self.members().filter(|&(number, _)| matters(number));
        servers.find_map(|(_, server)| self.report_if(server, |_| true))
    }

    /// Whether a server has a lost lease of which no caller has been told.
    pub fn owes_notice(&self, server: ServerId) -> bool {
        self.servers[server].lease.settled().is_none()
    }

    /// Notes that a caller is being told that this lease is lost.
    pub fn report_loss(&self, lease: LeaseId) {
        self.report_if(&self.servers[lease.server_id()], |lost| lost == lease);
    }

    fn report_if(&self, server: &ServerCache, meant: impl Fn(LeaseId) -> bool) -> Option<LeaseId> {
        server.lease.report(meant).inspect(|_| _ = self.unreported.fetch_sub(1, Relaxed))
    }

    /// Starts a server's next lease. Its reserve must be empty, so that no page of the lost lease
    /// can be handed out under the next.
    pub(super) fn replace_lease(&self, server: ServerId) {
        if !crate::planted!("reserve-outlives-lease") {
            assert_eq!(self.servers[server].reserve.len(), 0, "a reserve outlives its lease");
        }
        self.counters.leases_lost.add(1);
        // The count rises first, so whoever sees the next lease also sees that a loss is unreported.
        self.unreported.fetch_add(1, Relaxed);
        if !self.servers[server].lease.lose(self.platform.next_lease(server)) {
            self.unreported.fetch_sub(1, Relaxed);
        }
    }

    /// Ends all grabs, and tells the background thread to give everything back.
    pub fn close(&self) {
        self.is_closing.store(true, SeqCst);
        self.stop_fast_grabs();
        self.platform.wake_background();
        self.platform.wake_workers();
    }

    /// Makes [`try_grab`](Self::try_grab) fail until the background thread hears from a server. This
    /// only stores to atomics.
    pub fn stop_fast_grabs(&self) {
        self.servers.values().for_each(|server| server.answering.set(None));
    }

    /// Whether [`close`](Self::close) has been called.
    #[inline]
    pub fn is_closing(&self) -> bool {
        self.is_closing.load(SeqCst)
    }

    /// Whether an operator has evicted the client.
    pub(crate) fn is_evicted(&self) -> bool {
        self.is_evicted.load(Acquire)
    }

    /// The servers that are in the pool, with their numbers.
    #[inline]
    pub(super) fn members(&self) -> impl Iterator<Item = (ServerId, &ServerCache)> + Clone {
        self.members.ids().map(|number| (number, &self.servers[number]))
    }

    /// The numbers of the servers that are in the pool.
    pub fn server_numbers(&self) -> impl Iterator<Item = ServerId> + Clone {
        self.members.ids()
    }

    /// The numbers of those that are neither draining nor removed.
    pub fn lenders(&self) -> impl Iterator<Item = ServerId> {
        self.members().filter(|(_, server)| server.lends.load(Relaxed)).map(|(number, _)| number)
    }

    /// Whether a server's validity window is open.
    pub fn is_valid(&self, server: ServerId, now: Instant) -> bool {
        self.servers.get(server.get()).is_some_and(|server| server.is_valid(now))
    }

    /// Whether a server's reply is overdue, so that its pages are a last resort.
    pub fn is_suspect(&self, server: ServerId) -> bool {
        !self.servers[server].is_answering(self.platform.cycles())
    }

    /// Whether the last sweep of a server's ring found no page at all.
    pub fn is_proved_empty(&self, server: ServerId) -> bool {
        matches!(self.servers[server].availability(), Availability::Empty(_))
    }

    /// Each lender whose ring was not dry when last seen, and which answers or may only be
    /// pausing or restarting.
    pub(crate) fn may_have_room(&self, now: Instant) -> ServerSet {
        let lenders = self.lenders().filter(|&at| {
            let (server, until) = (&self.servers[at], self.servers[at].valid_until());
            match until == Instant::default() {
                true => now.0 < server.awaited_until.load(SeqCst),
                false => now < until + PAUSE && server.dry_until.load(SeqCst) == 0,
            }
        });
        lenders.collect()
    }

    /// The servers of the pool whose validity windows are closed.
    pub(super) fn unreachable(&self, now: Instant) -> ServerSet {
        self.server_numbers().filter(|&at| !self.is_valid(at, now)).collect()
    }

    /// The servers that lend pages and are unreachable.
    pub(crate) fn unreachable_lenders(&self, now: Instant) -> ServerSet {
        self.lenders().filter(|&at| !self.is_valid(at, now)).collect()
    }

    /// Whether grabs are waiting for more pages than the client's limit allows.
    pub(crate) fn waits_beyond_limit(&self) -> bool {
        self.shortage.waiters.wanted() > self.allowance()
    }

    /// How many more pages the client's limit lets workers have.
    pub(crate) fn allowance(&self) -> usize {
        self.left_under(&self.limit)
    }

    /// How many more it will let them have if they ask.
    pub(super) fn allowance_to_come(&self) -> usize {
        self.left_under(&self.limit_to_come)
    }

    fn left_under(&self, limit: &AtomicU64) -> usize {
        usize::try_from(limit.load(Relaxed).saturating_sub(self.held())).unwrap_or(usize::MAX)
    }

    /// The pages that workers have.
    pub(super) fn held(&self) -> u64 {
        self.members().map(|(_, server)| server.held()).sum()
    }

    /// The pages of the whole pool, once the client has met every server.
    pub(super) fn pool_pages(&self) -> Option<u64> {
        let sizes = self.members().map(|(_, server)| Some(server.pages.get()).filter(|&it| it > 0));
        self.elsewhere
            .pool_pages()
            .or_else(|| sizes.sum::<Option<u64>>().filter(|&pages| pages > 0))
    }

    /// The pages in all reserves.
    pub(super) fn reserved(&self) -> usize {
        self.members().map(|(_, server)| self.at_hand(server)).sum()
    }

    /// The pages that workers have ever been given.
    pub fn grabbed(&self) -> u64 {
        let handed_out: u64 = self.servers.values().map(ServerCache::handed_out).sum();
        handed_out.saturating_sub(self.counters.put_back.get())
    }

    /// The pages that workers have ever returned, and that have reached the ring.
    pub fn returned(&self) -> u64 {
        let Counters { delivered, put_back, unreserved, .. } = &*self.counters;
        delivered.get().saturating_sub(put_back.get() + unreserved.get())
    }

    /// Where one server's pages are.
    pub fn levels(&self, server: ServerId) -> ServerLevels {
        let server = &self.servers[server];
        let reserved = self.at_hand(server) as u64;
        ServerLevels { reserved, held: server.held(), outbox: server.outbox.get() }
    }

    /// The cells of one server's pages.
    pub fn cells(&self, server: ServerId) -> &Cells {
        &self.servers[server].cells
    }

    /// The other counts.
    pub fn counters(&self) -> &Counters {
        &self.counters
    }

    /// The platform that the cache was made with.
    #[inline(always)]
    pub fn platform(&self) -> &P {
        &self.platform
    }
}
