//! A grab that the fast path could not serve: it looks in every reserve, and then waits for the
//! background thread or is refused.

use std::sync::atomic::Ordering::{Acquire, Relaxed, SeqCst};
use std::time::Duration;

use super::handle::Handle;
use super::lease_state::Notices;
use super::platform::Platform;
use super::server_cache::{Availability, ServerCache};
use super::state::{Cache, POP_MAX};
use crate::base::timing::EMPTY_AGE_MAX;
use crate::{HeldPage, Instant, LeaseId, ServerId, ServerSet};

/// Why a call got no result.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Refusal {
    /// No server has a free page.
    Empty,
    /// The only free pages are in batches of this server that fail their checksums.
    Corrupt(ServerId),
    /// Some pages are free, but fewer than the grab needs.
    TooFew,
    /// The grab needs more pages than the whole pool has, which is this many.
    TooLarge(u64),
    /// The grab would take the client beyond its limit.
    OverLimit,
    /// The background thread did not finish in time.
    Contention,
    /// These servers have not answered lately.
    Unreachable(ServerSet),
    /// This lease is lost.
    LeaseLost(LeaseId),
    /// An operator has evicted the client.
    Evicted,
    /// The client is closing.
    Closed,
}

/// Where a call stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[must_use]
pub enum Step<T> {
    /// The call has ended.
    Done(Result<T, Refusal>),
    /// Poll again at this time, or after a [`Platform::wake_workers`] that follows the poll's start.
    Wait(Instant),
}

/// Where a grab puts its pages.
pub trait Sink {
    /// Appends pages of one lease.
    fn append(&mut self, lease: LeaseId, pages: &[HeldPage]);

    /// Removes the page that was appended last.
    fn remove_last(&mut self) -> Handle;
}

impl Sink for Vec<Handle> {
    fn append(&mut self, lease: LeaseId, pages: &[HeldPage]) {
        self.extend(pages.iter().map(|&page| Handle::new(lease, page)));
    }

    fn remove_last(&mut self) -> Handle {
        self.pop().expect("a grab removes only what it appended")
    }
}

/// A grab of at least `least` pages and at most `most`, or of none.
///
/// The grab takes no page until the reserves have enough for it. So the pages for a large grab
/// gather in the reserves, where other threads can have them and the policy can give them back.
pub struct Grab<'a, P: Platform + ?Sized> {
    cache: &'a Cache<P>,
    least: usize,
    most: usize,
    deadline: Duration,
    /// When the grab was first polled.
    began: Option<Instant>,
    /// The pages in the sink. A grab never waits with any.
    got: usize,
    /// This grab's part of the pages that the background thread sees as wanted.
    wanted: usize,
    /// The only server whose pages will do, if there is one.
    only: Option<ServerId>,
    gives_up: Option<GiveUp>,
    notices: Notices,
    /// The server whose pages the grab may have beyond the client's limit.
    overdraws: Option<ServerId>,
}

/// When a grab takes dry rings for a full pool, and does not wait for a proof that they are empty.
#[derive(Clone, Copy, Debug)]
pub(crate) struct GiveUp {
    /// The grab waits until this time in any case.
    pub at: Instant,
    /// A ring counts as dry if it was so at any moment after this time. While other calls take and
    /// return the last pages, the rings are seldom all dry at once.
    pub findings_from: Instant,
}

impl<'a, P: Platform + ?Sized> Grab<'a, P> {
    /// A grab that has not begun.
    #[inline]
    pub fn new(cache: &'a Cache<P>, least: usize, most: usize, deadline: Duration) -> Self {
        let deadline = match crate::planted!("grab-outlasts-its-deadline") {
            true => deadline + (deadline * 30).min(Duration::from_millis(150)),
            false => deadline,
        };
        let (began, only, gives_up) = (None, None, None);
        Grab {
            cache,
            least,
            most,
            deadline,
            began,
            got: 0,
            wanted: 0,
            only,
            gives_up,
            notices: Notices::Given,
            overdraws: None,
        }
    }

    /// Takes only this server's pages, if a server is given. `least` must then be one. A refusal
    /// speaks of that server alone.
    #[must_use]
    pub fn on(mut self, server: Option<ServerId>) -> Self {
        self.only = server;
        self
    }

    /// Ends the grab early if the pool is full. The refusal is then never
    /// [`Contention`](Refusal::Contention) or [`Unreachable`](Refusal::Unreachable).
    pub(crate) fn giving_up(mut self, when: GiveUp) -> Self {
        self.gives_up = Some(when);
        self
    }

    /// Says what becomes of the notice of a lost lease.
    pub(crate) fn with_notices(mut self, notices: Notices) -> Self {
        self.notices = notices;
        self
    }

    /// Lets a grab [on](Self::on) one server pass the client's limit.
    pub(crate) fn passing_the_limit(mut self, may: bool) -> Self {
        self.overdraws = self.only.filter(|_| may && self.cache.limit.load(Relaxed) != u64::MAX);
        self
    }

    /// Whether this grab may not have its pages, if the client's limit leaves so many.
    fn exceeds(&self, allowance: usize) -> bool {
        self.overdraws.is_none() && self.least > allowance
    }

    /// The servers of the pool whose pages will do.
    fn servers(&self) -> ServerSet {
        let members: ServerSet = self.cache.server_numbers().collect();
        self.only.map_or(members, |server| members.and(server.into()))
    }

    /// Does what can be done now. The result is the number of pages that were put in the sink.
    pub fn poll(&mut self, sink: &mut impl Sink) -> Step<usize> {
        let (cache, now) = (self.cache, self.cache.platform().now());
        let is_first = self.began.is_none();
        let began = *self.began.get_or_insert(now);
        if self.notices == Notices::Given
            && let Some(lease) = cache.report_any_loss()
        {
            return self.refuse(Refusal::LeaseLost(lease));
        } else if cache.is_closing() {
            return self.refuse(Refusal::Closed);
        } else if cache.is_evicted.load(Acquire) {
            return self.refuse(Refusal::Evicted);
        }
        if self.least > 1
            && let Some(pages) = cache.pool_pages().filter(|&pages| pages < self.least as u64)
        {
            return self.refuse(Refusal::TooLarge(pages));
        }
        if is_first {
            cache.note_grab(self.least);
        }
        cache.platform().preemption_point();
        if self.has_enough(now) {
            self.gather(now, sink);
        }
        if let Some(server) = self.overdraws.filter(|_| self.got == 0) {
            let pages = cache.overdraft.draw(server, self.most);
            pages.iter().for_each(|page| sink.append(page.lease(), &[page.held()]));
            self.got = pages.len();
        }
        if self.got >= self.least {
            return Step::Done(Ok(self.got));
        }
        if self.got > 0 && !(crate::planted!("partial-kept") && now < began + self.deadline) {
            self.put_back(sink);
        }

        if is_first {
            cache.counters.cold_grabs.add(1);
        }
        cache.platform().preemption_point();
        let deferral = cache.shortage.deferral();
        let is_deferred =
            deferral.covers(self.least, now) && !crate::planted!("large-grabs-never-deferred");
        let lacking = if is_deferred { 0 } else { self.least };

        // A finding that every server is empty ends the wait, if it was made during this very call.
        cache.platform().preemption_point();
        let empty_since = self.empty_since(now);
        cache.platform().preemption_point();
        let gives_up = self.gives_up.filter(|when| now >= when.at);
        // A limit that is about to rise is no full pool, so even the hastiest store waits for it.
        let allowance = || match crate::planted!("late-grant-is-a-full-pool") {
            true => cache.allowance(),
            false => cache.allowance_to_come(),
        };
        if gives_up.is_some() && self.exceeds(allowance()) && !self.has_enough(now) {
            self.leave_demand(lacking, began, now);
            return self.refuse(Refusal::OverLimit);
        } else if let Some(GiveUp { findings_from, .. }) = gives_up
            && (is_deferred
                || empty_since.is_some()
                || self.are_rings_dry(now, findings_from)
                    && !crate::planted!("store-waits-for-a-proof"))
            && !self.has_enough(now)
        {
            self.leave_demand(lacking, began, now);
            return self.refuse(match self.explain(now, empty_since.is_some()) {
                Refusal::Contention | Refusal::Unreachable(_) => Refusal::TooFew,
                refusal => refusal,
            });
        } else if now >= began + self.deadline
            || self.gives_up.is_none() && empty_since.is_some_and(|since| since >= began)
            || is_first && cache.shortage.should_fail_fast(now, self.deadline)
        {
            self.leave_demand(lacking, began, now);
            return self.refuse(self.explain(now, empty_since.is_some()));
        }
        self.want(lacking);
        cache.platform().preemption_point();
        let wakes = lacking > 0 && !crate::planted!("waiter-wakes-nobody");
        if wakes && cache.shortage.waiters.claim_wake_up() {
            cache.platform().wake_background();
        }
        let changes_at = if is_deferred { deferral.until } else { Instant::NEVER };
        let gives_up_at = self.gives_up.map(|when| when.at).filter(|&at| at > now);
        Step::Wait(changes_at.min(gives_up_at.unwrap_or(Instant::NEVER)).min(began + self.deadline))
    }

    /// Pops as many pages as the grab may have.
    fn gather(&mut self, now: Instant, sink: &mut impl Sink) {
        let cache = self.cache;
        // A suspect server's pages are still good, but are a last resort. That pass leaves out no
        // valid server, since a suspect may have answered after the first pass.
        let cycles = cache.platform().cycles();
        for is_last_resort in [false, true] {
            for number in self.rotation() {
                let server = &cache.servers[number];
                cache.platform().preemption_point();
                let is_its_pass = match server.is_answering(cycles) {
                    true => !(is_last_resort && crate::planted!("answering-suspect-skipped")),
                    false => is_last_resort,
                };
                if is_usable(server, now) && is_its_pass {
                    self.pop_from(number, sink);
                }
                if self.got == self.most {
                    return;
                }
            }
            if self.got >= self.least {
                return;
            }
        }
    }

    fn pop_from(&mut self, number: ServerId, sink: &mut impl Sink) {
        let (cache, mut pages, before) = (self.cache, [HeldPage::default(); POP_MAX], self.got);
        let (server, notices) = (&cache.servers[number], self.notices);
        let pop = |out: &mut [HeldPage]| {
            let popped = cache.pop(server, 1, out, |_, page| page, notices == Notices::Ignored);
            popped.or_else(|| cache.pop_leftovers(server, out, notices))
        };
        while let Some((lease, count)) = pop(&mut pages[..POP_MAX.min(self.most - self.got)]) {
            sink.append(lease, &pages[..count]);
            self.got += count;
        }
        if self.got > before && cache.likely_server() != number {
            cache.choice().store(number.get() as u16, Relaxed);
        }
    }

    /// The servers of the pool, starting with the one that this thread used last.
    fn rotation(&self) -> impl Iterator<Item = ServerId> + use<'a, P> {
        let (first, only) = (self.cache.likely_server(), self.only);
        let servers = self.cache.server_numbers().filter(move |&at| only.is_none_or(|it| it == at));
        servers
            .clone()
            .skip_while(move |&at| at < first)
            .chain(servers.take_while(move |&at| at < first))
    }

    fn has_enough(&self, now: Instant) -> bool {
        let mut pages = 0;
        self.rotation().map(|number| &self.cache.servers[number]).any(|server| {
            self.cache.platform().preemption_point();
            pages += if is_usable(server, now) { self.cache.at_hand(server) } else { 0 };
            pages >= self.least
        })
    }

    /// Tells the background thread how many pages this grab is waiting for.
    fn want(&mut self, pages: usize) {
        let pages = pages.min(u32::MAX as usize);
        let before = std::mem::replace(&mut self.wanted, pages);
        if pages != before {
            if let Some(server) = self.only {
                let change = if pages > 0 { self.most } else { self.most.wrapping_neg() };
                self.cache.servers[server].wanted.fetch_add(change, SeqCst);
            }
            self.cache.shortage.waiters.change_wanted(before, pages);
        }
    }

    /// Tells the background thread of a refusal, so that a caller whose deadline is shorter than a
    /// refill finds pages, or the truth, when it tries again.
    fn leave_demand(&self, pages: usize, began: Instant, now: Instant) {
        if crate::planted!("impatient-grabs-are-no-demand") && self.deadline.is_zero() {
            return;
        }
        let shortage = &self.cache.shortage;
        shortage.note_refusal(began, now);
        // A caller that repeats a large grab is not asking for more each time.
        shortage.refused.add(pages.min(POP_MAX));
        // A page is kept for seconds for a caller that needs only one. A store needs all of its pages.
        let is_store = self.only.is_some() && !crate::planted!("store-is-a-seldom-caller");
        let pages = if pages == 1 && is_store { self.most.min(2) } else { pages };
        // Only the largest refusal is heard of, so one beyond the limit would hide all others.
        let pages = if pages > self.cache.allowance_to_come() { 1 } else { pages };
        let waiters = &shortage.waiters;
        if waiters.refuse(pages.min(u32::MAX as usize))
            && !crate::planted!("refusal-wakes-nobody")
            && waiters.claim_wake_up()
        {
            self.cache.platform().wake_background();
        }
    }

    /// When the oldest of the servers' findings was made, if all are recent and say "no pages".
    fn empty_since(&self, now: Instant) -> Option<Instant> {
        self.cache.empty_since(self.only, now, || self.lenders_empty_since(now))
    }

    fn lenders_empty_since(&self, now: Instant) -> Option<Instant> {
        let servers = self.servers().ids().map(|number| &self.cache.servers[number]);
        let mut lenders = servers.filter(|server| server.lends.load(Relaxed));
        // An operator cannot drain the last lender, so if we know of none, we are out of date.
        self.cache.lenders().next()?;
        lenders.try_fold(now, |oldest, server| match server.availability() {
            Availability::Empty(at) | Availability::Corrupt(at) => {
                self.cache.platform().preemption_point();
                let is_recent = now - at < EMPTY_AGE_MAX || crate::planted!("empty-never-expires");
                (is_recent && server.is_valid(now)).then_some(oldest.min(at))
            }
            Availability::Unknown => None,
        })
    }

    /// Whether every server that answers has been searched in vain. A server that is slow or has
    /// just fallen silent has no such finding, and so is waited for.
    fn are_rings_dry(&self, now: Instant, findings_from: Instant) -> bool {
        let cache = self.cache;
        // This comes first, so that any finding which is missed below wakes the grab.
        cache.shortage.is_watching_rings.store(true, SeqCst);
        let counts = |&at: &ServerId| self.servers().contains(at.get()) && cache.is_valid(at, now);
        let mut servers = cache.lenders().filter(counts).peekable();
        let is_whole = self.only.is_some() || !cache.has_room_elsewhere();
        is_whole
            && servers.peek().is_some()
            && servers.all(|at| cache.servers[at].was_dry_after(findings_from))
    }

    /// The most useful true reason for a refusal.
    fn explain(&self, now: Instant, are_rings_empty: bool) -> Refusal {
        let cache = self.cache;
        if self.exceeds(cache.allowance_to_come()) {
            return Refusal::OverLimit;
        } else if self.exceeds(cache.allowance()) {
            return Refusal::Contention;
        } else if crate::planted!("too-few-is-guessed") && !are_rings_empty && self.least > 1 {
            return Refusal::TooFew;
        } else if !are_rings_empty {
            return match cache.unreachable_lenders(now).and(self.servers()) {
                none if none.is_empty() => Refusal::Contention,
                servers => Refusal::Unreachable(servers),
            };
        }
        let has_some = self.rotation().any(|at| cache.servers[at].reserve.len() > 0);
        cache.platform().preemption_point();
        let mut members = cache.members();
        match members.find(|(_, server)| matches!(server.availability(), Availability::Corrupt(_)))
        {
            Some((number, _)) => Refusal::Corrupt(number),
            None if has_some && self.least > 1 => Refusal::TooFew,
            None if has_some => Refusal::Contention,
            None => Refusal::Empty,
        }
    }

    #[cold]
    fn refuse(&mut self, refusal: Refusal) -> Step<usize> {
        let counters = &self.cache.counters;
        match refusal {
            Refusal::Empty => counters.refused_empty.add(1),
            Refusal::TooFew => counters.refused_too_few.add(1),
            Refusal::OverLimit => counters.refused_over_limit.add(1),
            Refusal::Contention => counters.refused_contention.add(1),
            Refusal::Unreachable(_) => counters.refused_unreachable.add(1),
            Refusal::TooLarge(_) | Refusal::Corrupt(_) => {}
            Refusal::LeaseLost(_) | Refusal::Evicted | Refusal::Closed => {}
        }
        Step::Done(Err(refusal))
    }

    /// Returns the pages of a grab that other threads have raced. No caller has seen those pages.
    fn put_back(&mut self, sink: &mut impl Sink) {
        let (cache, mut servers) = (self.cache, ServerSet::default());
        cache.counters.put_back.add(self.got);
        for _ in 0..std::mem::take(&mut self.got) {
            let page = sink.remove_last();
            servers |= page.server();
            if !crate::planted!("put-back-dropped") {
                cache.give_back(page);
            }
        }
        // These pages may have been free for long. A sweep that begins later finds them.
        servers.ids().for_each(|at| cache.note_put_back(at));
    }
}

/// Whether a grab may have the pages in a server's reserve.
fn is_usable(server: &ServerCache, now: Instant) -> bool {
    server.is_valid(now) || crate::planted!("window-ignored")
}

impl<P: Platform + ?Sized> Drop for Grab<'_, P> {
    #[inline]
    fn drop(&mut self) {
        self.want(0);
        if let Some(server) = self.overdraws {
            for page in self.cache.overdraft.draw(server, 0) {
                self.cache.give_back(page);
            }
        }
    }
}
