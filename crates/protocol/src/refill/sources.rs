//! The servers that a client can use, and how the batches that it needs are dealt out among them.

use std::time::Duration;

use crate::Instant;
use crate::layout::{Geometry, MOVES_MAX};
use crate::timing::{LINGER_MAX, RENEWAL, TICK, back_off_period};

/// A ring is low when it has fewer batches than one a lane, and this many more.
const DEPTH_MIN: usize = 2;

/// A ring is spared while another has this many times its free pages.
const SPARED_BELOW: usize = 16;

/// The least time for which a return lingers while every ring is low.
const HASTE_MIN: Duration = Duration::from_millis(20);

/// A transaction costs a round trip, however much it moves. So a server whose driver transacts
/// anyway gets orders until it is this many batches ahead of its due.
const FAVOUR: f64 = 6.0;

/// An order that is this much older than usual is dealt out again.
const LATE: Duration = Duration::from_millis(20);

/// How slowly a client's share of the rings follows them. A whole fleet reacts to the same news,
/// a tick late, and would swing between hoarding and starving if it reacted at once.
const SHARE_LAG: Duration = Duration::from_secs(1);

/// What is known of a server.
#[derive(Clone, Copy, Debug)]
pub struct RingView {
    /// Its shape.
    pub geometry: Geometry,
    /// About how many batches the client could take from it by ticket.
    pub depth: usize,
    /// About how many clients share it.
    pub clients: usize,
    /// When the last renewal that it answered was posted.
    pub renewed_at: Instant,
}

impl RingView {
    pub(super) fn is_low(&self) -> bool {
        self.depth < self.geometry.lanes as usize + DEPTH_MIN
    }

    pub(super) fn batch(&self) -> usize {
        self.geometry.batch as usize
    }
}

/// One server.
pub(super) struct Source {
    pub ring: RingView,
    /// Batches that its driver is to take, or is taking.
    pub order: usize,
    ordered_at: Instant,
    /// The batches that its reserve has room for. An order for more would be cut down by its
    /// driver, and dealt again by the others, for ever.
    room: usize,
    /// Whether its driver has yet to hear of the order.
    has_news: bool,
    /// The pages that its batches have had lately.
    fill: usize,
    /// How far it is owed orders, against the others.
    credit: f64,
    /// The tick that ends the last round that its driver has seen.
    tick_at: Instant,
    /// When its outbox must be given.
    pub give_by: Instant,
    /// When a take last got nothing.
    failed_at: Instant,
    pub transacted_at: Instant,
    pub restocked_at: Instant,
}

impl Source {
    pub fn ordered_pages(&self) -> usize {
        self.order * self.fill
    }

    /// What is left of the order if so many pages come from elsewhere, to the nearest batch.
    pub fn batches_beyond(&self, pages: usize) -> usize {
        self.order.saturating_sub((pages + self.fill / 2) / self.fill)
    }

    /// On slow round trips, the counters of a dry ring show many batches that are still being given.
    pub fn has_failed_lately(&self, now: Instant) -> bool {
        now < self.failed_at + LINGER_MAX
    }

    /// One client's share of the pages in the ring.
    pub fn share(&self) -> usize {
        self.free() / self.ring.clients.max(1)
    }

    fn free(&self) -> usize {
        self.ring.depth * self.fill
    }

    /// Orders follow depth, which evens the rings out. What the fleet may have moved since we
    /// looked counts too, or all would rush to the ring that was deepest a tick ago.
    fn weight(&self) -> f64 {
        (self.free() + 2 * self.ring.clients * self.fill) as f64
    }

    /// Its claim to the next batch.
    fn rank(&self, now: Instant, all_transact: bool) -> f64 {
        let transacts_anyway = all_transact || self.order > 0 || self.give_by <= now + TICK;
        self.credit + if transacts_anyway { FAVOUR } else { 0.0 }
    }

    /// Whether it is behind with an order, or has missed a renewal.
    fn is_late(&self, now: Instant, lead: Duration) -> bool {
        self.order > 0 && now > self.ordered_at + LATE + 2 * lead
            || now > self.ring.renewed_at + RENEWAL + TICK + lead
    }
}

/// The servers, by their place in the pool file.
#[derive(Default)]
pub(super) struct Sources {
    all: Vec<Option<Source>>,
    /// How long an order has taken lately.
    lead: Duration,
    /// The client's share of all rings, as it has been lately, and when that was reckoned.
    share: Option<(f64, Instant)>,
}

impl Sources {
    /// Hears from a server's driver. Says whether that is for the first time in this round.
    pub fn see(
        &mut self,
        server: usize,
        (now, tick_at): (Instant, Instant),
        ring: RingView,
        room: usize,
    ) -> bool {
        self.all.resize_with(self.all.len().max(server + 1), || None);
        let source = self.all[server].get_or_insert(Source {
            ring,
            order: 0,
            ordered_at: now,
            room: 0,
            has_news: false,
            fill: ring.batch(),
            credit: 0.0,
            tick_at: Instant(0),
            give_by: Instant::NEVER,
            failed_at: Instant(0),
            transacted_at: Instant(0),
            restocked_at: now,
        });
        if ring.depth == 0 || source.is_late(now, self.lead) {
            source.order = 0;
        }
        (source.ring, source.room) = (ring, room / ring.batch());
        let is_first = std::mem::replace(&mut source.tick_at, tick_at) != tick_at;

        let current = self.iter().map(Source::share).sum::<usize>() as f64;
        let (share, at) = self.share.unwrap_or((current, now));
        let step = (now - at).div_duration_f64(SHARE_LAG).min(1.0);
        self.share = Some((share + (current - share) * step, now));
        is_first
    }

    pub fn forget(&mut self, server: usize) {
        self.all.get_mut(server).map(Option::take);
    }

    pub fn transacted(&mut self, server: usize, now: Instant, takes: usize, pages: usize) {
        let Some(Some(source)) = self.all.get_mut(server) else { return };
        source.transacted_at = now;
        if takes == 0 {
            return;
        }
        if pages == 0 {
            (source.order, source.failed_at) = (0, now);
            return;
        }
        if source.order > 0 {
            let batch = source.ring.batch();
            let fill = (pages / takes).clamp(batch.div_ceil(2), batch);
            source.fill = (3 * source.fill + fill).div_ceil(4);
            self.lead = (3 * self.lead + (now - source.ordered_at).min(TICK)) / 4;
        }
        source.order = source.order.saturating_sub(takes);
        (source.ordered_at, source.restocked_at) = (now, now);
    }

    /// A server that has been [seen](Self::see).
    pub fn get(&self, server: usize) -> &Source {
        self.all[server].as_ref().expect("a link is seen before it is planned for")
    }

    pub fn count(&self) -> usize {
        self.iter().count()
    }

    pub fn are_low(&self) -> bool {
        self.iter().all(|source| source.ring.is_low())
    }

    pub fn lead(&self) -> Duration {
        self.lead
    }

    /// How long pages may lie with a client while `ring` is low. To pass them on takes a give and a
    /// take, so a client that will use them sooner than that helps nobody by hurrying.
    pub fn haste(&self, ring: RingView) -> Duration {
        back_off_period(ring.clients).max(2 * self.lead).clamp(HASTE_MIN, TICK)
    }

    pub fn share(&self) -> usize {
        self.share.map_or(0, |(share, _)| share as usize)
    }

    /// What even an idle client keeps, so that a burst does not start cold: its share of a
    /// hundredth of each server, or of a quarter of the free pages if that is less.
    pub fn idle_share(&self) -> usize {
        let of = |source: &Source| {
            let RingView { geometry, clients, .. } = source.ring;
            let share = (geometry.pages as usize / 100).min(source.free() / 4) / clients.max(1);
            share.min(4 * source.ring.batch())
        };
        let share = self.iter().filter(|source| !source.ring.is_low()).map(of).sum();
        // Pages come by the batch, so a small share would be overdrawn many times over.
        if self.iter().any(|source| source.ring.geometry.is_short(share)) { 0 } else { share }
    }

    /// The pages that orders should bring soon.
    pub fn expected(&self, now: Instant) -> usize {
        self.iter().filter(|at| !at.is_late(now, self.lead)).map(Source::ordered_pages).sum()
    }

    /// Orders `pages`, and says how many no server could supply.
    pub fn deal(&mut self, now: Instant, mut pages: usize, is_round: bool) -> usize {
        // A client that is this busy gives to every server in each round. Even reserves then cost
        // nothing, and spare the workers from looking past an empty one.
        let all_transact = is_round && pages >= self.iter().map(|source| source.fill).sum();
        let rank = |source: &Source| source.rank(now, all_transact);
        let lead = self.lead;
        let mut open: Vec<&mut Source> =
            self.all.iter_mut().flatten().filter(|source| !source.is_late(now, lead)).collect();
        open.retain(|source| source.ring.depth > 0);
        prefer(&mut open, |source| !source.ring.is_low());
        prefer(&mut open, |source| source.ring.is_low() || now >= source.failed_at + TICK);
        let most = open.iter().map(|source| source.free()).max().unwrap_or(0);
        open.retain(|source| source.ring.is_low() || source.free() * SPARED_BELOW >= most);
        let room = |source: &Source| {
            source.ring.depth.min(MOVES_MAX).min(source.room).saturating_sub(source.order)
        };
        while pages > 0 {
            open.retain(|source| room(source) > 0);
            let total: f64 = open.iter().map(|source| source.weight()).sum();
            let Some(next) = open.iter_mut().max_by(|a, b| rank(a).total_cmp(&rank(b))) else {
                break;
            };
            if next.order == 0 {
                next.ordered_at = now;
            }
            (next.order, next.has_news) = (next.order + 1, true);
            next.credit -= 1.0;
            pages = pages.saturating_sub(next.fill);
            open.iter_mut().for_each(|at| at.credit += at.weight() / total);
        }
        pages
    }

    /// Hears a driver's plan: the batches that it takes now, and when it must give next.
    pub fn planned(&mut self, server: usize, takes: usize, give_by: Instant) {
        if let Some(source) = &mut self.all[server] {
            (source.order, source.give_by) = (source.order.min(takes), give_by);
        }
    }

    /// Whether other drivers have orders of which they have not been told.
    pub fn has_news_for_others(&mut self, server: usize) -> bool {
        let mut has_news = false;
        for (at, source) in self.all.iter_mut().enumerate() {
            let is_news = source.as_mut().is_some_and(|at| std::mem::take(&mut at.has_news));
            has_news |= is_news && at != server;
        }
        has_news
    }

    fn iter(&self) -> impl Iterator<Item = &Source> {
        self.all.iter().flatten()
    }
}

/// Keeps only the good sources, if there are any.
fn prefer(sources: &mut Vec<&mut Source>, is_good: impl Fn(&Source) -> bool) {
    if sources.iter().any(|source| is_good(source)) {
        sources.retain(|source| is_good(source));
    }
}
