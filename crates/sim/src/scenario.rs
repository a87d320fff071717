//! The shape of a run, drawn from its seed.
//!
//! Pools are tiny, so that rings lap, empty and fill, ledgers roll over and seats are reused all
//! the time. Stamps and tenures start just short of their wrap in every pool.

use std::time::Duration;

use keelring_protocol::Policy;
use keelring_protocol::layout::Geometry;
use keelring_protocol::timing::{LEASE, LINGER_MAX};

use crate::dice::Dice;
use crate::executor::{ms, us};
use crate::faults::Kind;

#[derive(Clone, Debug)]
pub(crate) struct Scenario {
    pub seed: u64,
    pub geometry: Geometry,
    /// Whether the promises are checked. That takes time in proportion to the pool.
    pub judged: bool,

    pub keep_alive: bool,
    /// Whether challenges lag and sessions end early, as on a real device.
    pub rdma: bool,
    /// The least time that a packet takes one way, and the most that it takes on top.
    pub latency: Duration,
    pub jitter: Duration,
    /// The least time between two atomics.
    pub atomic_gap: Duration,
    /// The percentage of the node's steps that reorder and tear verbs.
    pub disorder: u64,
    pub drift: bool,
    /// The percentage of processes whose timers tick together.
    pub lockstep: u64,

    pub clients: usize,
    pub wardens: usize,
    /// The pages that a reserve has room for.
    pub reserve_max: usize,
    /// Workers act at multiples of this.
    pub beat: Duration,
    /// The most pages that a worker holds.
    pub appetite: usize,

    /// For how long faults strike.
    pub storm: Duration,
    /// The most time between two of them.
    pub lull: Duration,
    /// Each run has only some kinds, so that the others cannot mask them.
    pub kinds: Vec<Kind>,
    /// The longest that a fault lasts.
    pub span_max: Duration,
}

impl Scenario {
    /// A tiny pool on an orderly fabric, without faults.
    pub fn calm(seed: u64, pages: u32, batch: u32, lanes: u32, seats: u32) -> Scenario {
        let (segment_len, lease, quarantine) = (256, LEASE, LEASE);
        Scenario {
            seed,
            geometry: Geometry { pages, batch, lanes, seats, segment_len, lease, quarantine },
            judged: true,
            keep_alive: true,
            rdma: false,
            latency: us(20),
            jitter: us(20),
            atomic_gap: Duration::ZERO,
            disorder: 0,
            drift: false,
            lockstep: 0,
            clients: 2,
            wardens: 0,
            reserve_max: 64 * batch as usize,
            beat: ms(50),
            appetite: pages as usize,
            storm: Duration::ZERO,
            lull: ms(1_000),
            kinds: Vec::new(),
            span_max: ms(2_000),
        }
    }

    pub fn random(seed: u64) -> Scenario {
        let dice = Dice::new(seed);
        let (clients, wardens) = (dice.pick(&[1, 2, 2, 3, 3, 4, 5]), dice.pick(&[0, 0, 1, 2]));
        let (pages, batch, lanes) = match dice.below(10) {
            // One lane that is deep enough for FAA tickets.
            0 => (dice.within(20..=28), 1, 1),
            // Batches that are long enough to be short.
            1..4 => (dice.within(12..=64), dice.within(4..=8), dice.within(1..=2)),
            _ => (dice.within(1..=12), dice.within(1..=3), dice.within(1..=3)),
        };
        let seats = if dice.percent(5) { 24 } else { clients + dice.within(0..=4) };
        let calm = Scenario::calm(seed, pages as u32, batch as u32, lanes as u32, seats as u32);

        let mut kinds: Vec<Kind> = Kind::ALL.iter().map(|(kind, _)| *kind).collect();
        kinds.retain(|kind| match kind {
            Kind::Crash | Kind::Pause | Kind::Reset | Kind::Stall => dice.percent(60),
            Kind::MassCrash | Kind::ServerBlank | Kind::ServerRollback => dice.percent(6),
            _ => dice.percent(20),
        });
        let latency = dice.pick(&[us(2), us(20), us(250)]);
        Scenario {
            keep_alive: dice.percent(50),
            rdma: dice.percent(50),
            latency,
            jitter: dice.pick(&[latency / 8, 2 * latency]),
            disorder: dice.pick(&[0, 0, 10, 50]),
            drift: dice.percent(50),
            lockstep: dice.pick(&[0, 100]),
            clients,
            wardens,
            reserve_max: batch * dice.pick(&[4, 64]),
            beat: dice.pick(&[ms(40), ms(100), ms(250)]),
            appetite: dice.pick(&[2, batch + 1, pages.div_ceil(clients), pages]),
            storm: ms(2_000) + dice.up_to(ms(10_000)),
            lull: dice.pick(&[ms(400), ms(1_500), ms(4_000)]),
            kinds,
            span_max: dice.pick(&[ms(2_000), ms(3_900), ms(6_000), ms(12_000)]),
            ..calm
        }
    }

    /// The least true time that a quarantine can take, on a fast clock.
    pub fn quarantine_min(&self) -> Duration {
        self.geometry.quarantine.mul_f64(0.99)
    }
}

/// A refill policy for one client.
pub(crate) fn policy(dice: &Dice) -> Policy {
    let odd = Policy {
        reserve: dice.pick(&[ms(0), ms(5), ms(1_000)]),
        linger: dice.pick(&[ms(0), ms(30), LINGER_MAX]),
        reuse: dice.percent(30),
    };
    let chosen = dice.pick(&[Policy::default(), Policy::default(), Policy::PLAIN, odd]);
    chosen.check().map_or(Policy::PLAIN, |()| chosen)
}
