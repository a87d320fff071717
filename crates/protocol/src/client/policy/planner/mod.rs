//! The planner: one review decides what every server's driver takes and gives.

mod backlog;
mod gives;
mod retry;
mod reuse;
mod seldom;
mod spacing;
mod stays;
mod supply;
mod takes;
#[cfg(test)]
mod tests;
mod trims;
mod waits;

use std::time::Duration;

use self::retry::Retry;
pub(crate) use self::seldom::Refusals;
use self::seldom::SeldomCaller;
use self::supply::Supply;
use super::options::Policy;
use super::rate::{Rate, Turnover};
use super::source::{RingView, Source};
use super::window::{Load, Window};
use crate::Instant;
use crate::base::timing::RENEWAL;
use crate::base::tuning::{
    AFTERMATH, FORESIGHT, LARGEST_MEMORY, PART_BY_SIZE_MAX, SURGE_MEMORY, UNUSED_AGE,
};

/// What the workers have asked for.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Demand {
    /// The pages that grabs have ever got or been refused.
    pub asked: u64,
    /// The pages that grabs have ever got.
    pub served: u64,
    /// The pages that workers have ever returned.
    pub returned: u64,
    /// The pages that waiting grabs lack.
    pub waiting: usize,
    /// The largest grab that was refused since the last review.
    pub refused: usize,
    /// The run of refusals to which that grab belongs.
    pub refusals: Refusals,
    /// The largest grab that began since the last review.
    pub largest: usize,
    /// Until when only waiting grabs get pages from a ring, because of a confirmed return.
    pub takes_from: Instant,
    /// How many more pages the client's limit lets workers have.
    pub allowance: usize,
}

/// A time in which no pages are gathered for large grabs, because the last attempt kept pages from
/// other clients in vain. Its length is random, so of two such clients one gets all that it needs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Deferral {
    pub until: Instant,
    /// Grabs of more pages than this are deferred.
    pub above: usize,
}

impl Deferral {
    pub fn covers(&self, pages: usize, now: Instant) -> bool {
        pages > self.above && now < self.until
    }
}

/// The part of a review's result that concerns the whole client.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Outlook {
    /// Review again at this time,
    pub review_at: Instant,
    /// or when the reserves fall below this,
    pub wake_below: usize,
    /// or after so many returns, of which zero means the first,
    pub wake_after_returns: usize,
    /// or, if this is set, when a grab begins to wait or is refused.
    pub is_listening: bool,
    /// Whether waiting for a few milliseconds is unlikely to get a grab its pages.
    pub is_dry: bool,
    /// Whether a grab is waiting, or was refused lately.
    pub has_unmet_demand: bool,
    /// Whether the reserves lack pages that the client may take, for such a grab or for a caller that is expected.
    pub is_hungry: bool,
    /// Whether further servers would be of use, since the lenders have too little for the client's needs or its growth.
    pub is_short: bool,
    /// Whether workers return less than half of what they ask for.
    pub is_growing: bool,
    /// Whether the lenders can still spare some pages, so that others can be found before workers go without.
    pub has_spare: bool,
    pub deferral: Deferral,
    /// The server whose reserve all workers should try first from now on.
    pub next_reserve: Option<usize>,
}

/// What every part of one review works from.
#[derive(Clone, Copy)]
struct Review {
    now: Instant,
    is_tick: bool,
    window: Window,
    /// The pages that must be in the reserves for the waiting grabs, or for a refused grab's retry.
    wanted: usize,
    demand: Demand,
}

/// A size that is remembered until some time.
#[derive(Clone, Copy, Debug, Default)]
struct Remembered {
    pages: usize,
    until: Instant,
}

/// Follows one client's demand and its servers' rings. It only does arithmetic.
#[derive(Debug)]
pub(crate) struct Planner {
    policy: Policy,
    /// How many pages the client's team has left, if it is in one.
    pub team_room: Option<u64>,
    /// Whether the pool is large and nearly full.
    pub is_pool_tight: bool,
    /// Sets this client's ticks apart from those of other clients.
    phase: u64,
    random: fastrand::Rng,
    /// The servers that have a session, in the order of their numbers.
    sources: Vec<Source>,
    demand: Rate,
    /// The same over a much shorter time.
    surge: Rate,
    returns: Rate,
    turnover: Turnover,
    /// The pages that workers had ever asked for when a review last found them asking, and that time.
    asked: (u64, Instant),
    /// When a review last found clients waiting at rings that had no batch for everybody.
    short_at: Option<Instant>,
    /// For how long workers have asked for nothing while the client was running.
    rest: Duration,
    /// The largest recent grab.
    largest: Remembered,
    refused: Retry,
    seldom: SeldomCaller,
    /// The batches that any client was seen to take from any ring. The count may wrap.
    taken: u64,
    tick_at: Instant,
    /// The most pages that the client may keep of a take.
    keeps: usize,
    /// The last [`Outlook::next_reserve`].
    in_use: usize,
    /// When the reserved pages are next aged.
    age_at: Instant,
    reviewed_at: Instant,
    /// Since when the reserves have had too few pages for any waiting grab while other clients
    /// waited, and the count of popped pages at which half of those pages are gone.
    hoarding: Option<(Instant, u64)>,
    deferral: Deferral,
    /// The pages that the deferred grabs lacked.
    hoarded_for: usize,
    supply: Supply,
}

impl Planner {
    /// A planner that has seen no demand and no server yet.
    pub fn new(policy: Policy, phase: u64, seed: u64) -> Planner {
        Planner {
            policy,
            team_room: None,
            is_pool_tight: false,
            returns: Rate::default(),
            phase,
            random: fastrand::Rng::with_seed(seed),
            sources: Vec::new(),
            demand: Rate::default(),
            surge: Rate::default(),
            turnover: Turnover::default(),
            asked: Default::default(),
            short_at: None,
            rest: UNUSED_AGE,
            largest: Remembered::default(),
            refused: Retry::default(),
            seldom: SeldomCaller::default(),
            taken: 0,
            tick_at: Instant::default(),
            keeps: usize::MAX,
            in_use: 0,
            age_at: Instant::default(),
            reviewed_at: Instant::default(),
            hoarding: None,
            hoarded_for: 0,
            supply: Supply::default(),
            deferral: Deferral::default(),
        }
    }

    /// Hears what a server's counters show. The first view of a session adds the server.
    pub fn observe(&mut self, server: usize, now: Instant, ring: RingView) {
        let place = self.place_of(server).unwrap_or_else(|place| {
            self.sources.insert(place, Source::new(server, ring));
            place
        });
        let is_hurried = self.supply.is_hurried(now);
        let ring = RingView { is_pool_tight: self.is_pool_tight, ..ring };
        let source = &mut self.sources[place];
        source.follow_wait_list(now, &ring, is_hurried);
        self.taken = self.taken.wrapping_add(ring.taken.wrapping_sub(source.ring.taken));
        // The view may be a tick old. If that counted, all takes since then would seem to come at once.
        let is_news = std::mem::replace(&mut source.ring, ring).taken != ring.taken;
        if is_news || source.others.age(now) > 2 * RENEWAL {
            source.others.observe(now, ring.taken.wrapping_sub(source.own_takes));
        }
    }

    /// Hears that a server's session has ended.
    pub fn forget(&mut self, server: usize) {
        self.sources.retain(|source| source.server != server);
    }

    /// A server that has a session.
    pub fn source(&mut self, server: usize) -> Option<&mut Source> {
        self.place_of(server).ok().map(|place| &mut self.sources[place])
    }

    fn place_of(&self, server: usize) -> Result<usize, usize> {
        self.sources.binary_search_by_key(&server, |source| source.server)
    }

    fn sources(&self) -> impl Iterator<Item = &Source> + Clone {
        self.sources.iter()
    }

    fn sources_mut(&mut self) -> impl Iterator<Item = &mut Source> {
        self.sources.iter_mut()
    }

    /// Decides each server's [`Work`](super::source::Work). `reuse` is called to move the oldest
    /// pages of a server's outbox to its reserve, and says since when the rest have been there.
    pub fn review(
        &mut self,
        now: Instant,
        demand: Demand,
        mut reuse: impl FnMut(usize, usize) -> Instant,
    ) -> Outlook {
        self.demand.observe(now, demand.asked);
        self.surge.observe_over(SURGE_MEMORY, now, demand.asked);
        self.returns.observe(now, demand.returned);
        self.turnover.observe(now, [demand.served, demand.returned]);
        if demand.largest >= self.largest.pages || now >= self.largest.until {
            self.largest = Remembered { pages: demand.largest, until: now + LARGEST_MEMORY };
        }
        self.find_prompt_servers();
        // Reviews come at every tick, so a much longer gap was a pause of the whole client. The grabs
        // that it held up are not those of a caller that asks seldom, for which pages would be kept.
        match now - self.reviewed_at {
            gap if gap > 2 * RENEWAL => self.refused.forget_caller(),
            // A refusal need not wake the client, so the rest may have ended long before this review.
            _ if demand.refused > 0 && !crate::planted!("refusals-are-dated-by-their-review") => {
                self.rest += demand.refusals.since - self.reviewed_at;
            }
            gap => self.rest += gap,
        }
        self.seldom.observe(now, &demand, self.rest >= UNUSED_AGE, self.taken);
        if demand.refused > 0 {
            self.rest = Duration::ZERO;
        }
        if demand.asked != self.asked.0 || demand.waiting > 0 {
            (self.asked, self.rest) = ((demand.asked, now), Duration::ZERO);
        }
        let window = self.window(now, demand.allowance);
        // A few spare batches come and go in any shortage, and few of the fleet's grabs get those.
        let is_short = window.spare < window.clients * window.batch;
        if is_short && self.sources().any(|source| source.ring.has_waiters()) {
            self.short_at = Some(now);
        }
        let is_tick = now >= self.tick_at;
        self.tick_at = now.next_tick(RENEWAL, self.phase);

        let mut outlook = Outlook {
            review_at: self.tick_at,
            wake_after_returns: usize::MAX,
            ..Outlook::default()
        };
        let mut review = Review { now, is_tick, window, wanted: self.wanted(now, demand), demand };
        self.stop_hoarding(&mut review, &mut outlook);
        self.end_stays(&mut review, &mut outlook);
        self.plan_trims(&review, &mut outlook);
        self.reuse(&review, &mut outlook, &mut reuse);
        self.supply.observe(now, self.reserved(), demand.waiting);
        // A far waiter gets its turn only from clients that are on the list with it.
        if self.sources().any(|source| source.ring.waiting.has_far_rival)
            && !crate::planted!("fed-beside-a-far-waiter")
        {
            self.supply = Supply::default();
        }
        self.await_returns(&review, &mut outlook);
        self.reuse_backlogs(&review, &mut outlook, reuse);
        self.plan_gives(&review, &mut outlook);
        self.plan_takes(&review, &mut outlook);
        // A caller that may never come back gets no more of a dry ring than its retry needs.
        let is_away =
            self.refused.is_slow() || self.refused.pages == 0 && self.seldom.is_expected();
        let is_dormant = demand.waiting == 0 && is_away && window.spare == 0;
        self.keeps = if is_dormant { self.refused.pages.max(1) } else { usize::MAX };

        let is_over_limit = demand.waiting.max(self.refused.pages) > demand.allowance;
        if is_over_limit && demand.waiting > 0 {
            outlook.wake_after_returns = 0;
        }
        outlook.is_dry = is_short || self.are_quick_rings_dry(&window) || is_over_limit;
        outlook.has_unmet_demand = demand.waiting > 0 || now < self.refused.until;
        outlook.is_hungry =
            self.is_hungry(&review) && (now >= demand.takes_from || demand.waiting > 0);
        outlook.is_short = self.lacks_pages(&review) || self.outgrows_lenders(&review);
        outlook.is_growing = 2.0 * self.returns.per_second() < self.demand.per_second();
        outlook.has_spare = window.spare > 0;
        outlook.deferral = self.deferral;
        outlook.next_reserve = self.next_reserve(&review);
        outlook
    }

    fn window(&self, now: Instant, allowance: usize) -> Window {
        let (pages_per_s, largest) = (self.expected_per_s(), self.largest.pages);
        let is_after_shortage = self.short_at.is_some_and(|at| self.asked.1 < at + AFTERMATH);
        let is_idle = self.is_idle(now);
        // A slow server's reserve is beside the window, so the window must stay small.
        let has_slow = self.sources().any(|source| source.is_slow);
        let turnover_per_s = if has_slow { 0.0 } else { self.turnover.per_second() };
        let load = Load {
            pages_per_s,
            turnover_per_s,
            largest,
            allowance,
            team_room: self.team_room,
            is_idle,
            is_after_shortage,
            is_pool_tight: self.is_pool_tight,
        };
        Window::new(&self.policy, load, self.sources())
    }

    /// The demand that the window is for. A client that only grabs has no returns to fall back on,
    /// so its window follows a surge at once. One large grab is no surge.
    fn expected_per_s(&self) -> f64 {
        let usual = self.demand.per_second();
        let surge =
            self.surge.per_second() - self.largest.pages as f64 / SURGE_MEMORY.as_secs_f64();
        if 8.0 * self.turnover.per_second() < usual { usual.max(surge) } else { usual }
    }

    /// Whether the client's holdings rise so fast that it should not wait for its lenders to run dry.
    fn outgrows_lenders(&self, review: &Review) -> bool {
        let growth = (self.expected_per_s() - self.returns.per_second()) * FORESIGHT.as_secs_f64();
        growth > (review.window.spare + self.in_window()) as f64 && !self.is_idle(review.now)
    }

    /// Whether workers lack pages, even with the batches that are on their way.
    fn lacks_pages(&self, review: &Review) -> bool {
        self.sources().filter(|at| at.is_prompt).map(Source::level).sum::<usize>() < review.wanted
    }

    /// Workers keep to one reserve until it is empty. A light client's never is, so all of that client's
    /// load would be on one server. Each tick therefore moves them on, to a reserve that will last.
    fn next_reserve(&mut self, review: &Review) -> Option<usize> {
        if !review.is_tick || self.is_idle(review.now) {
            return None;
        }
        let needed = (self.demand.per_second() * RENEWAL.as_secs_f64()) as usize;
        let lasting = self.sources().filter(|at| at.is_prompt && at.stock.reserved() > needed);
        self.in_use = lasting.map(|at| at.server).min_by_key(|&server| server <= self.in_use)?;
        Some(self.in_use)
    }

    fn is_idle(&self, now: Instant) -> bool {
        now >= self.asked.1 + UNUSED_AGE
    }

    /// A server is prompt unless it is suspect, or its refills take much longer than another's. A dry
    /// ring sets no pace while another has batches to spare, since it cannot fill the window.
    ///
    /// A refill that ends within a tick is never too slow. If a fleet passed such servers over, all free pages
    /// would collect there. See `journal/1161-free-pages-collect-on-slow-servers.md`.
    fn find_prompt_servers(&mut self) {
        let lenders = self.sources().filter(|source| source.lends());
        let pace = |source: &Source| (source.ring.spare_batches() == 0, source.stock.refill_time);
        let (_, fastest) = lenders.map(pace).min().unwrap_or_default();
        for source in self.sources_mut() {
            let is_slow = source.stock.refill_time >= RENEWAL.max(2 * fastest);
            source.is_slow = is_slow && !source.stock.is_draining;
            source.is_prompt = source.lends() && !is_slow;
        }
    }

    /// The pages that must be in the reserves for the waiting grabs, or for a refused grab's retry.
    fn wanted(&mut self, now: Instant, demand: Demand) -> usize {
        self.refused.observe(now, &demand, self.reserved());
        let refused = Some(self.refused.pages).filter(|&pages| pages <= demand.allowance);
        let is_away = self.refused.pages == 0 || self.refused.pages == 1 && self.refused.is_slow();
        let for_retry = match is_away && self.must_pass_page_on(now) {
            true => 0,
            false => refused.unwrap_or(0).max(self.seldom.is_expected().into()),
        };
        demand.waiting.max(for_retry).min(demand.allowance)
    }

    /// The reserved pages that a waiting grab can count on. Those of suspect servers count only if
    /// every server is suspect, since the delay is then probably this machine's.
    fn reserved(&self) -> usize {
        let has_lender = self.sources().any(Source::lends);
        let counted = self.sources().filter(|source| source.lends() || !has_lender);
        counted.map(|source| source.stock.reserved()).sum()
    }

    /// The reserved pages that count toward the window.
    fn in_window(&self) -> usize {
        self.sources().filter(|at| at.is_prompt).map(|source| source.stock.reserved()).sum()
    }

    /// The level to which a refill brings the reserves.
    fn goal(&self, review: &Review) -> usize {
        let Review { now, window, wanted, demand, .. } = *review;
        // Dry rings allow no window, but a hungry client takes enough to last until its next visit.
        let visit = super::backoff::visit_period(window.clients).min(self.policy.reserve);
        let least = if wanted > 0 { self.demand.per_second() * visit.as_secs_f64() } else { 0.0 };
        (window.size_for(self.tick_at - now).max(least as usize) + wanted).min(demand.allowance)
    }

    /// A server's part of `pages`. The parts follow the rings' spare pages, which evens them out. But
    /// a server that has just been added must not get the takes of the whole fleet.
    fn part_of(pages: usize, source: &Source, window: &Window) -> usize {
        let spare = source.ring.spare_batches() * source.ring.batch();
        let by_size = f64::from(source.ring.geometry.pages) / window.pool.max(1) as f64;
        let share = (spare as f64 / window.spare.max(1) as f64).min(PART_BY_SIZE_MAX * by_size);
        (pages as f64 * share) as usize
    }
}
