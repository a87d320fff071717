//! How many pages a client keeps, and how often it refills.
//!
//! The policy has one measure of pressure: the free pages in the rings. The fleet's *budget* for
//! its reserves is a small share of the pool, or less when few pages are free. Every client keeps
//! an equal part of the budget even when idle, and more in proportion to its part of the fleet's
//! demand. As the rings run dry the budget falls to zero, and with it every reserve.

use std::time::Duration;

use super::backoff::{first_backoff, periods, visit_period};
use super::options::Policy;
use super::source::Source;
use crate::timing::RENEWAL;
use crate::tuning::{
    BUSY_MULTIPLE, IDLE_BATCHES_MAX, IDLE_SHARE_OF_FREE, IDLE_SHARE_OF_POOL, LOW_WATERMARK_SHARE,
    VISIT_BATCHES_MIN,
};

/// Levels for all of a client's reserves together, in pages, and the periods that go with them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Watermarks {
    /// Each tick fills the reserves to this.
    pub high: usize,
    /// Below this, the reserves are filled without waiting for the tick.
    pub low: usize,
    /// Above this, unused pages are given back.
    pub trim_above: usize,
    /// The size of a batch.
    pub batch: usize,
    /// The time between refills. It follows the volume, unless the client is outpaced.
    pub tick: Duration,
    /// Whether refills would have to be both small and frequent, because the pool is nearly full or
    /// the fleet is very large. A fleet that made those refills would spend its processors on round
    /// trips. So an outpaced client reuses its own returns, and ticks only to renew its leases.
    pub is_outpaced: bool,
    /// The time in which every client of the fleet gets one turn to give a large outbox.
    pub turn_period: Duration,
    /// The first back-off at a dry ring.
    pub backoff: Duration,
    /// Whether the budget is zero, because no ring has a batch to spare.
    pub is_dry: bool,
}

impl Watermarks {
    /// The levels for a client whose workers ask for `demand` pages a second.
    pub fn new<'a>(
        policy: &Policy,
        demand: f64,
        sources: impl Iterator<Item = &'a Source>,
    ) -> Watermarks {
        let (mut pool, mut free, mut fleet_demand) = (0.0, 0.0, demand);
        let (mut servers, mut clients, mut batch, mut batch_of_each) = (0, 0, 1, 0);
        for Source { ring, others, .. } in sources.filter(|source| !source.stock.is_draining) {
            pool += f64::from(ring.geometry.pages);
            free += (ring.spare_batches() * ring.batch()) as f64;
            fleet_demand += others.per_second() * ring.batch() as f64;
            (servers, clients) = (servers + 1, clients + ring.clients);
            (batch, batch_of_each) = (batch.max(ring.batch()), batch_of_each + ring.batch());
        }
        // Each server's count of its clients is from a small sample, so the mean is the best guess.
        let clients = (clients / servers.max(1)).max(1);
        let budget = (pool * IDLE_SHARE_OF_POOL).min(free * IDLE_SHARE_OF_FREE);

        // Pages come by the batch, so nobody keeps spare pages unless there is a batch for everybody.
        let is_affordable = free >= (clients * batch) as f64;
        let idle = (budget as usize / clients).min(IDLE_BATCHES_MAX * batch_of_each);
        let idle = if is_affordable && !policy.reserve.is_zero() { idle } else { 0 };
        let horizon_s =
            policy.reserve.as_secs_f64().min(BUSY_MULTIPLE * budget / fleet_demand.max(1.0));
        let high = idle + (demand * horizon_s) as usize;
        // The idle share is there for a step in the load, so it is refilled as soon as it is broken into.
        let low =
            ((high as f64 * LOW_WATERMARK_SHARE).ceil() as usize).max(idle.saturating_sub(batch));

        // A refill rounds up to a batch. A client that is grabbing keeps that much.
        let rounding = if high > idle && is_affordable { batch } else { 0 };
        let lasts =
            |period: &Duration| demand * period.as_secs_f64() <= (high - low).max(batch) as f64;
        let is_outpaced = high - low < VISIT_BATCHES_MIN * batch_of_each
            && !lasts(&visit_period(clients))
            && !policy.reserve.is_zero();
        let tick = match high == 0 || is_outpaced {
            true => RENEWAL,
            false => periods().find(lasts).or(periods().last()).unwrap_or(RENEWAL),
        };
        Watermarks {
            high,
            low,
            trim_above: high + high.max(rounding),
            batch,
            tick,
            is_outpaced,
            turn_period: (2 * visit_period(clients)).min(RENEWAL),
            backoff: first_backoff(clients),
            is_dry: free == 0.0,
        }
    }
}
