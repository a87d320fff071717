//! Random faults on a pool of a random shape.
//!
//! Pools are tiny, so that rings lap, empty and fill, ledgers roll over and seats are reused all
//! the time. Stamps and generations start just short of their wrap in every pool.

use std::ops::RangeInclusive;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{join, join_all};
use keelring_protocol::layout::Geometry;

use crate::Outcome;
use crate::actors::fleet;
use crate::base::executor::{ms, us};
use crate::base::rng::Rng;
use crate::base::scenario::Scenario;
use crate::base::trace::trace;
use crate::run::lifecycle;
use crate::world::World;
use crate::world::failpoints::{Failpoint, STEPS};
use crate::world::injection::{Injection, Kind};

#[derive(Debug)]
struct Storm {
    /// For how long faults strike.
    length: Duration,
    /// The most time between two of them.
    lull: Duration,
    /// Each run has only some kinds, so that the others cannot mask them.
    kinds: Vec<Kind>,
    /// The longest that one lasts.
    span_max: Duration,
    targeted: Option<TargetedSeed>,
}

/// One step that is struck again and again, to reach what chance alone seldom would.
#[derive(Clone, Debug)]
struct TargetedSeed {
    step: &'static str,
    verbs: RangeInclusive<usize>,
    kind: Kind,
    /// In milliseconds.
    span: RangeInclusive<usize>,
    times: usize,
}

pub(super) fn run(seed: u64, traced: bool) -> Outcome {
    let rng = Rng::new(seed);
    run_on(scenario(seed, &rng), &rng, traced)
}

pub(super) fn run_on(mut scenario: Scenario, rng: &Rng, traced: bool) -> Outcome {
    let mut storm = storm(rng);
    storm.targeted = targeted(rng, &mut scenario, &mut storm);
    unleash(storm, scenario, traced)
}

/// A longer storm, in which about half of the faults are delays.
pub(super) fn run_with_delays(seed: u64, traced: bool) -> Outcome {
    let rng = Rng::new(seed);
    let (scenario, mut storm) = (scenario(seed, &rng), storm(&rng));
    let delays = [rng.pick(&Kind::DELAYS), rng.pick(&Kind::DELAYS)];
    storm.kinds.extend(delays.into_iter().cycle().take(storm.kinds.len().max(2)));
    storm.length *= 2;
    unleash(storm, scenario, traced)
}

/// A storm throughout which the server is far away. Each doubling of the round trip, from 6 us to
/// 200 ms, is equally likely.
pub(super) fn run_at_a_distance(seed: u64, traced: bool) -> Outcome {
    let rng = Rng::new(seed);
    let (mut scenario, mut storm) = (scenario(seed, &rng), storm(&rng));
    storm.targeted = targeted(&rng, &mut scenario, &mut storm);
    let half = ms(100) / (1 << rng.below(15));
    let round_trip = half + rng.up_to(half);
    World::run(scenario, traced, async move |world| {
        trace!(world, "", "{storm:?}, with {round_trip:?} more in each round trip");
        world.count_fault("slow_server");
        world.node.slow.begin(world.now(), round_trip, storm.length);
        lifecycle::supervise(world);
        storm.rage(world).await;
        lifecycle::conclude(world).await;
    })
}

/// A storm of the faults that matter most to a transfer under way, on pages that soon change hands.
pub(super) fn run_with_stalled_workers(seed: u64, traced: bool) -> Outcome {
    let rng = Rng::new(seed);
    let (mut scenario, mut storm) = (scenario(seed, &rng), storm(&rng));
    (scenario.worker_stalls, scenario.clients) = (30, scenario.clients.max(2));
    scenario.geometry.seats = scenario.geometry.seats.max(8 + 1);
    storm.kinds.extend([Kind::Close, Kind::Pause, Kind::StallData, Kind::Reset]);
    unleash(storm, scenario, traced)
}

/// The same without aiming at one step, which might reshape the pool.
pub(super) fn run_faults_on(scenario: Scenario, rng: &Rng, traced: bool) -> Outcome {
    unleash(storm(rng), scenario, traced)
}

/// A storm of its own for each server. Half of those that are not `calm` also have outages.
pub(super) fn run_on_pool(
    mut scenarios: Vec<Scenario>,
    calm: usize,
    rng: &Rng,
    traced: bool,
) -> Outcome {
    let mut storms = Vec::new();
    for (index, scenario) in scenarios.iter_mut().enumerate() {
        let mut storm = storm(rng);
        if index < calm {
            storm.kinds.clear();
        } else if rng.percent(50) {
            storm.kinds.extend([Kind::ServerPause, Kind::ServerRestart, Kind::CutBoth]);
        } else {
            storm.targeted = targeted(rng, scenario, &mut storm);
        }
        storms.push(storm);
    }
    World::run_pool(scenarios, traced, async move |pool| {
        trace!(pool[0], "", "{storms:?}");
        pool.iter().for_each(lifecycle::supervise);
        join_all(storms.iter().zip(pool).map(|(storm, world)| storm.rage(world))).await;
        lifecycle::conclude_pool(pool).await;
    })
}

/// A storm for each server that takes no server's memory, beside `operate`.
pub(super) fn run_beside(
    scenarios: Vec<Scenario>,
    rng: &Rng,
    traced: bool,
    operate: impl AsyncFnOnce(&[Rc<World>], Duration) + 'static,
) -> Outcome {
    let length = ms(4_000) + rng.up_to(ms(12_000));
    let mut storms: Vec<_> = scenarios.iter().map(|_| Storm { length, ..storm(rng) }).collect();
    for storm in &mut storms {
        let is_calm = rng.percent(30);
        storm
            .kinds
            .retain(|kind| !is_calm && !matches!(kind, Kind::ServerBlank | Kind::ServerRollback));
    }
    World::run_pool(scenarios, traced, async move |pool| {
        trace!(pool[0], "", "{storms:?}");
        pool.iter().for_each(lifecycle::supervise);
        let raging = join_all(storms.iter().zip(pool).map(|(storm, world)| storm.rage(world)));
        join(operate(pool, length), raging).await;
        lifecycle::conclude_pool(pool).await;
    })
}

fn unleash(storm: Storm, scenario: Scenario, traced: bool) -> Outcome {
    World::run(scenario, traced, async move |world| {
        trace!(world, "", "{storm:?}");
        lifecycle::supervise(world);
        storm.rage(world).await;
        lifecycle::conclude(world).await;
    })
}

pub(super) fn scenario(seed: u64, rng: &Rng) -> Scenario {
    let (clients, voters) = (rng.pick(&[1, 2, 2, 3, 3, 4, 5]), rng.pick(&[0, 1, 1, 3]));
    let (pages, batch, lanes) = match rng.below(50) {
        // Enough pages for a ledger that a bulk return leaves bloated.
        0 => (rng.within(150..=250), 32, 2),
        // One lane that is deep enough for FAA tickets.
        1..6 => (rng.within(20..=28), 1, 1),
        // Batches that are long enough to be short.
        6..20 => (rng.within(12..=64), rng.within(4..=8), rng.within(1..=2)),
        // A deep ring.
        20..26 => (rng.within(56..=80), 2, rng.within(1..=2)),
        _ => (rng.within(1..=12), rng.within(1..=3), rng.within(1..=3)),
    };
    let seats = if rng.percent(4) { 24 } else { clients + rng.within(0..=4) };
    let latency = rng.pick(&[us(2), us(20), us(250)]);
    let mut calm = Scenario::calm(seed, pages as u32, batch as u32, lanes as u32, seats as u32);
    calm.geometry.quarantine *= rng.pick(&[1, 1, 1, 2]);
    Scenario {
        keep_alive: rng.percent(50),
        rdma: rng.percent(50),
        latency,
        jitter: rng.pick(&[latency / 8, 2 * latency]),
        disorder: rng.pick(&[0, 0, 10, 50]),
        drift: rng.percent(50),
        lockstep: rng.pick(&[0, 100]),
        clients,
        voters,
        kills: 50,
        wake_period: rng.pick(&[ms(40), ms(100), ms(250)]),
        held_max: if batch == 32 {
            pages
        } else {
            rng.pick(&[2, batch + 1, pages.div_ceil(clients), pages])
        },
        ..calm
    }
}

fn storm(rng: &Rng) -> Storm {
    let kinds = Kind::ALL.into_iter().map(|(kind, _)| kind).filter(|kind| match kind {
        _ if Kind::DELAYS.contains(kind) => false,
        Kind::Crash | Kind::Pause | Kind::Reset | Kind::Stall => rng.percent(60),
        Kind::MassCrash | Kind::ServerBlank | Kind::ServerRollback => rng.percent(6),
        _ => rng.percent(20),
    });
    Storm {
        kinds: kinds.collect(),
        length: ms(2_000) + rng.up_to(ms(10_000)),
        lull: rng.pick(&[ms(400), ms(1_500), ms(4_000)]),
        span_max: rng.pick(&[ms(2_000), ms(3_900), ms(6_000), ms(12_000)]),
        targeted: None,
    }
}

/// For some of the runs, chooses one step to aim the faults at, and shapes the scenario so that the
/// step is reached.
fn targeted(rng: &Rng, scenario: &mut Scenario, storm: &mut Storm) -> Option<TargetedSeed> {
    let commit = rng.pick(&["give.commit", "take.commit"]);
    let late = rng.pick(&[Kind::Reset, Kind::Stall, Kind::Pause]);
    let fatal = rng.pick(&[Kind::Reset, Kind::Crash, Kind::Pause]);
    let (step, verbs, kind, span, times) = match rng.below(24) {
        // WRITEs that land just within the quarantine, and those that land beyond it.
        0 | 9 => {
            scenario.geometry.quarantine = ms(8_000);
            (commit, 0..=1, late, 3_000..=7_900, 4)
        }
        1 | 2 => (commit, 0..=1, late, 4_000..=10_000, 4),
        // Reclaimers that stop at any point, one after another.
        3 => ("adopt.fence", 0..=25, fatal, 0..=1_500, 4),
        4 => ("adopt.close", 6..=16, fatal, 0..=1_500, 12),
        // Takers whose view of a deep lane is stale.
        5 => {
            scenario.geometry = Geometry { pages: 24, batch: 1, lanes: 1, ..scenario.geometry };
            (scenario.held_max, scenario.wake_period) = (24, ms(250));
            ("take.draw", 0..=0, Kind::Pause, 0..=300, 30)
        }
        // Writes to pages that dawdle while their pages change hands.
        6 => ("page.write", 0..=0, Kind::StallData, 0..=5_000, 30),
        // Givers that come back to a slot which a sweep has closed.
        7 => {
            scenario.geometry.pages = scenario.geometry.pages.min(4);
            (scenario.held_max, scenario.wake_period, storm.kinds) = (1, ms(40), Vec::new());
            ("give.claim", 0..=0, Kind::Pause, 600..=1_500, 30)
        }
        // Cleaners that come back to a seat which has a new holder.
        8 if rng.percent(50) => {
            (storm.length, storm.kinds, scenario.voters) = (ms(20_000), vec![Kind::Crash], 3);
            scenario.geometry = scenario.geometry.with_seats(scenario.clients as u32);
            scenario.geometry.quarantine = ms(4_000);
            ("clean", 2..=2, Kind::Pause, 4_500..=7_000, 3)
        }
        // Cleaners that pause at any of their first verbs.
        8 if rng.percent(50) => {
            (storm.length, storm.kinds, scenario.voters) = (ms(20_000), vec![Kind::Crash], 3);
            ("clean", 0..=4, Kind::Pause, 4_500..=7_000, 3)
        }
        _ => return None,
    };
    scenario.keep_alive &= step != commit;
    Some(TargetedSeed { step, verbs, kind, span, times })
}

impl Storm {
    async fn rage(&self, world: &Rc<World>) {
        let rng = &world.rng;
        fleet::replenish(world, 100);
        if let Some(targeted) = self.targeted.clone() {
            world.spawn(targeted.run(world.clone()));
        }
        while world.now() < self.length {
            world.sleep(rng.up_to(self.lull)).await;
            fleet::replenish(world, 50);
            if self.kinds.is_empty() {
                continue;
            }
            let injection = Injection { kind: rng.pick(&self.kinds), span: self.span(world) };
            if rng.percent(75) {
                let verbs = rng.within(0..=rng.pick(&[3, 8, 30]));
                world.failpoints.arm(Failpoint::at_step(rng.pick(&STEPS), verbs, injection));
            } else if !world.processes.borrow().is_empty() {
                let victim = rng.pick(&world.processes.borrow());
                world.inject(injection, &victim);
            }
        }
        // Failpoints stay armed a little longer, so that recovery itself is struck.
        if !world.ask(|checker| checker.is_recovered()) {
            world.sleep(world.scenario.geometry.lease + ms(1_000)).await;
        }
    }

    /// How long a fault lasts. Short faults cause races, and lengths near a limit test that limit.
    fn span(&self, world: &World) -> Duration {
        let (rng, scenario) = (&world.rng, &world.scenario);
        let span = match rng.below(8) {
            0 => rng.up_to(40 * scenario.latency),
            1 | 2 => rng.up_to(ms(800)),
            3 => ms(2_000),
            4 => scenario.geometry.lease + rng.up_to(ms(800)),
            _ => rng.up_to(self.span_max),
        };
        span.min(self.span_max)
    }
}

impl TargetedSeed {
    async fn run(self, world: Rc<World>) {
        for _ in 0..self.times {
            let span = ms(world.rng.within(self.span.clone()) as u64);
            let verbs = world.rng.within(self.verbs.clone());
            world
                .failpoints
                .spring(Failpoint::at_step(self.step, verbs, Injection { kind: self.kind, span }))
                .await;
            if self.kind == Kind::StallData && world.rng.percent(30) {
                let mut clients = world.clients().into_iter();
                let stalled = clients.find(|at| at.process.stalled_until.get() > world.now());
                stalled.inspect(|client| world.close(client));
            }
        }
    }
}
