//! Who keeps its pages under the default lease, and how soon the pages of the dead are back.
//!
//! Each script runs with one, three and five voting wardens, unless it needs a minority.

mod wardens;

use std::rc::Rc;
use std::time::Duration;

use keelring_protocol::Policy;
use keelring_protocol::admin::Operator;
use keelring_protocol::base::timing::{DEFAULT_LEASE, LEASE};
use keelring_protocol::layout::{SeatState, Term};

use super::links::require;
use super::staging::{count_seats, inject};
use super::{pools, storms};
use crate::Outcome;
use crate::actors::client::Client;
use crate::actors::{fleet, operator};
use crate::base::executor::ms;
use crate::base::rng::Rng;
use crate::base::scenario::Scenario;
use crate::checker::REFUSAL_LIMIT;
use crate::machines::process::Process;
use crate::run::{faults, lifecycle};
use crate::world::World;
use crate::world::council::Warden;
use crate::world::failpoints::Failpoint;
use crate::world::injection::{Injection, Kind};

scene!("pleas/cut-from-servers", 0..12, |seed, traced| run(seed, traced, cut_from_servers));
scene!("pleas/through-other-seats", 0..12, |seed, traced| {
    let mut scenario = scenario(seed);
    scenario.geometry.lease = [LEASE, DEFAULT_LEASE][seed as usize / 6 % 2];
    run_on(scenario, traced, through_other_seats)
});
scene!("pleas/death-after-notes", 0..12, |seed, traced| run(seed, traced, death_after_notes));
scene!("pleas/distant-in-restarts", 0..12, |seed, traced| {
    let mut scenario = scenario(seed);
    scenario.geometry.lease = LEASE;
    run_on(scenario, traced, distant_in_restarts)
});
scene!("pleas/twenty-seconds", 0..12, |seed, traced| run(seed, traced, twenty_seconds));
scene!("pleas/kill", 0..18, |seed, traced| run(seed, traced, kill));
scene!("pleas/kill-under-a-long-lease", 0..6, |seed, traced| {
    let term = Term::at_least(Duration::from_secs(3_600)).expect("an hour is allowed");
    run_on(Scenario { term, ..scenario(seed) }, traced, kill)
});
scene!("pleas/unseen-death", 0..12, |seed, traced| run(seed, traced, unseen_death));
scene!("pleas/false-fin", 0..24, |seed, traced| run(seed, traced, false_fin));
scene!("pleas/eviction", 0..12, |seed, traced| run(seed, traced, eviction));
scene!(
    "pleas/abandoned-seat",
    0..24,
    |seed, traced| run(seed, traced, abandoned_seat),
    reaches["seat_abandoned"]
);
scene!("pleas/unheard-in-an-outage", 0..18, |seed, traced| {
    let mut scenario = Scenario { drops_pleas: true, ..scenario(seed) };
    scenario.geometry.lease = LEASE;
    run_on(scenario, traced, unheard_in_an_outage)
});
scene!("pleas/storms", 0..200, storm, reaches ["false_fin", "pleas_reset", "pleas_cut"]);

/// Three servers, and a client that has a page of the first.
struct Cast {
    pool: Vec<Rc<World>>,
    holder: Vec<Rc<Client>>,
    page: u32,
    /// Counts the runs of the script with this number of voters.
    variant: u64,
}

fn scenario(seed: u64) -> Scenario {
    let mut calm = Scenario::calm(seed, 16, 2, 1, 8);
    calm.geometry.lease = DEFAULT_LEASE;
    Scenario { voters: [1, 3, 5][seed as usize % 3], drift: true, clients: 0, ..calm }
}

fn run(seed: u64, traced: bool, script: impl AsyncFnOnce(&Cast) + 'static) -> Outcome {
    run_on(scenario(seed), traced, script)
}

fn run_on(scenario: Scenario, traced: bool, script: impl AsyncFnOnce(&Cast) + 'static) -> Outcome {
    let variant = scenario.seed / 3;
    World::run_pool(vec![scenario; 3], traced, async move |pool| {
        pool.iter().for_each(lifecycle::supervise);
        let holder = Client::start_on(pool, Policy::PLAIN);
        pool[0].sleep(ms(1_000) + pool[0].rng.up_to(ms(1_000))).await;
        let page = loop {
            let pages = holder[0].grab_anywhere(1..=1, REFUSAL_LIMIT).await;
            match pages.expect("the pool is free")[0] {
                page if page.server() == pool[0].id() => break page.index(),
                _ => {}
            }
        };
        pool[0].sleep(ms(1_000)).await;
        script(&Cast { pool: pool.to_vec(), holder, page, variant }).await;
        lifecycle::conclude_pool(pool).await;
    })
}

impl Cast {
    fn world(&self) -> &Rc<World> {
        &self.pool[0]
    }

    fn client(&self) -> &Rc<Process> {
        &self.holder[0].process
    }

    fn voter(&self, place: usize) -> Rc<Warden> {
        self.world().council.listener(&fleet::voter_address(place)).expect("it has started")
    }

    /// Cuts the client off from the first servers, and from nothing else.
    fn cut_from(&self, servers: usize, millis: u64) {
        self.client().pleas.has_own_route.set(true);
        for facet in &self.holder[..servers] {
            inject(self.world(), Kind::CutBoth, millis, &facet.process);
        }
    }

    /// Waits until the client's faults are over, and demands that it has lost nothing.
    async fn expect_kept(&self) {
        let ends_at = self.holder.iter().map(|it| it.process.fault_ends_at()).max();
        self.world().executor.sleep_until(ends_at.unwrap_or_default()).await;
        self.world().sleep(ms(4_000)).await;
        let lost = self.holder[0].cache.counters().leases_lost.get();
        if lost > 0 || !self.holder[0].is_served.get() {
            self.world().fail("evicted", format!("a running client has lost {lost} leases"));
        }
    }

    /// Demands that the client's seat on the first server lasts for `kept`, and has no pages by `due`.
    async fn expect_back(&self, kept: Duration, due: Duration) {
        let world = self.world();
        let is_back = || count_seats(world, SeatState::Quarantined) > 0;
        world.sleep(kept).await;
        require(world, !is_back(), format!("a seat is reclaimed within {kept:?}"));
        lifecycle::expect(world, "the pages are back", due - kept, is_back).await;
    }
}

/// For three minutes, the client reaches only the wardens and perhaps some servers. Its connections keep breaking.
async fn cut_from_servers(cast: &Cast) {
    cast.cut_from([1, 3][cast.variant as usize % 2], 180_000);
    for _ in 0..4 {
        cast.world().sleep(ms(40_000)).await;
        cast.client().pleas.break_all(false);
    }
    cast.expect_kept().await;
}

/// For two minutes, the client reaches no warden, and only one or two of its servers.
async fn through_other_seats(cast: &Cast) {
    cast.client().pleas.cut_until.set(cast.world().now() + ms(120_000));
    cast.cut_from(1 + cast.variant as usize % 2, 120_000);
    cast.expect_kept().await;
}

/// Such a client's machine dies. Its last notes must keep nothing, also if their servers are down.
async fn death_after_notes(cast: &Cast) {
    let world = cast.world();
    cast.client().pleas.cut_until.set(world.now() + ms(50_000));
    cast.cut_from(1, 50_000);
    world.sleep(ms(40_000)).await;
    cast.client().pleas.sends_fin.set(false);
    inject(world, Kind::Crash, 0, cast.client());
    if cast.variant % 2 == 1 {
        cast.pool[2].node.restart(world.now(), ms(40_000));
    }
    cast.expect_back(DEFAULT_LEASE - ms(2_000), ms(35_000)).await;
}

/// The client is distant, and reaches no warden. For a minute, no life of any node is long enough for it to come back.
async fn distant_in_restarts(cast: &Cast) {
    let (world, lives) = (cast.world(), [(200, 800), (300, 1_200), (400, 2_400), (500, 2_900)]);
    let (round_trip, life) = lives[cast.variant as usize % 4];
    cast.holder.iter().for_each(|it| faults::slow_link(&it.process, ms(round_trip), ms(80_000)));
    world.sleep(ms(6_000)).await;
    cast.client().pleas.cut_until.set(world.now() + ms(80_000));
    cast.pool.iter().for_each(|it| faults::crash_loop(it, ms(life), ms(100), ms(60_000)));
    world.sleep(ms(75_000)).await;
    cast.expect_kept().await;
}

/// The client is paused or cut off from everything, twice. Its connections may have been reset just before.
async fn twenty_seconds(cast: &Cast) {
    for _ in 0..2 {
        if cast.variant % 4 >= 2 {
            cast.client().pleas.break_all(false);
        }
        let kind = [Kind::Pause, Kind::CutBoth][cast.variant as usize % 2];
        cast.holder.iter().for_each(|it| inject(cast.world(), kind, 20_000, &it.process));
        cast.expect_kept().await;
    }
}

/// The client is killed: in good health, while it pleads, or while most servers are down.
async fn kill(cast: &Cast) {
    let world = cast.world();
    match cast.variant % 3 {
        0 => {}
        1 => cast.cut_from(1, 10_000),
        _ => cast.pool[1..].iter().for_each(|it| it.node.restart(it.now(), ms(25_000))),
    }
    world.sleep(ms(7_000)).await;
    cast.client().pleas.sends_fin.set(true);
    inject(world, Kind::Crash, 0, cast.client());
    cast.expect_back(LEASE - ms(600), ms(9_000)).await;
}

/// The client's machine dies, or the client is killed behind a relay. Only a whole lease shows that.
async fn unseen_death(cast: &Cast) {
    let is_relayed = cast.variant % 2 == 1;
    cast.client().pleas.sends_fin.set(is_relayed);
    cast.client().pleas.is_relayed.set(is_relayed);
    if cast.variant % 4 >= 2 {
        cast.cut_from(1, 50_000);
        cast.world().sleep(ms(40_000)).await;
    }
    inject(cast.world(), Kind::Crash, 0, cast.client());
    cast.expect_back(DEFAULT_LEASE - ms(600), ms(35_000)).await;
}

/// Every warden gets a FIN for a client that runs. The client then connects again or renews, and is paused for 20 s.
async fn false_fin(cast: &Cast) {
    let (world, pleas) = (cast.world(), &cast.client().pleas);
    pleas.break_all(true);
    if cast.variant.is_multiple_of(2) {
        world.sleep(ms(100)).await;
    } else {
        pleas.cut_until.set(world.now() + ms(30_000));
        // One warden that sees the renewals must be enough.
        for place in (1..world.scenario.voters).filter(|_| cast.variant % 4 == 3) {
            let voter = cast.voter(place);
            voter.process.pleas.has_own_route.set(true);
            voter.facets.iter().for_each(|facet| inject(world, Kind::CutBoth, 30_000, facet));
        }
        world.sleep(ms(2_500)).await;
    }
    inject(world, Kind::Pause, 20_000, cast.client());
    cast.expect_kept().await;
}

/// An operator evicts the client while it pleads, or while it is paused in a read. That read must fail.
async fn eviction(cast: &Cast) {
    let (world, holder) = (cast.world(), cast.holder[0].clone());
    let held = (holder.lease(), cast.page);
    if cast.variant.is_multiple_of(2) {
        cast.cut_from(3, 30_000);
    } else {
        holder.route.touch(held, None, ms(1_000), true).await.expect("nothing is in its way");
        cast.client().spawn(async move {
            let outcome = holder.route.touch(held, None, ms(60_000), true).await;
            require(holder.world(), outcome.is_err(), "a read outlives an eviction".into());
        });
        world.sleep(world.scenario.latency / 2).await;
        inject(world, Kind::Pause, 16_000, cast.client());
    }
    world.sleep(ms(6_000)).await;
    let id = cast.client().id();
    world.orders.evictions.borrow_mut().insert(id, None);
    let evict = operator::start(&cast.pool, async move |it: &Operator| it.evict(id).await);
    let is_marked = || count_seats(world, SeatState::Evicted) > 0;
    lifecycle::expect(world, "the seat is marked", ms(5_000), is_marked).await;
    cast.expect_back(LEASE - ms(200), ms(9_000)).await;
    require(world, evict.kill().is_some_and(|it| it.is_ok()), "the eviction has not ended".into());
}

/// A newcomer's join loses its reply, so it takes a second seat. It then pleads for that, and not for the first.
async fn abandoned_seat(cast: &Cast) {
    let (world, newcomer) = (cast.world(), Client::start_on(&cast.pool, Policy::PLAIN));
    let reset = Injection { kind: Kind::Reset, span: ms(0) };
    let failpoint = Failpoint::at_step("join", 2 + cast.variant as usize % 8, reset);
    world.failpoints.arm(failpoint.only_for(&newcomer[0].process));
    world.sleep(ms(1_000)).await;
    inject(world, Kind::CutBoth, 45_000, &newcomer[1].process);
    if count_seats(world, SeatState::Live) > 2 {
        world.count_fault("seat_abandoned");
    }
    world.sleep(ms(34_000)).await;
    let seats = count_seats(world, SeatState::Live);
    require(world, seats == 2, format!("two clients have {seats} seats"));
}

/// A client that reaches no warden waits out an outage of its server, and comes back a little after the wardens.
async fn unheard_in_an_outage(cast: &Cast) {
    let (world, kind) = (cast.world(), [Kind::ServerRestart, Kind::ServerPause, Kind::ServerDeaf]);
    let (kind, began) = (kind[cast.variant as usize % 3], world.now());
    inject(world, kind, 40_000, cast.client());
    inject(world, Kind::Reset, 0, cast.client());
    world.executor.sleep_until(began + ms(39_900)).await;
    inject(world, Kind::Pause, 1_500, cast.client());
    cast.expect_kept().await;
}

/// Storms under the default lease, with long faults and with faults of the connections for pleas on top.
fn storm(seed: u64, traced: bool) -> Outcome {
    let rng = Rng::new(seed);
    let mut scenarios = pools::scenarios(seed, &rng);
    scenarios.truncate(rng.within(1..=3));
    for own in &mut scenarios {
        (own.geometry.lease, own.voters) = (DEFAULT_LEASE, scenario(seed).voters);
        own.wake_period = ms(250);
    }
    storms::run_beside(scenarios, &rng, traced, async |pool, length| {
        let rng = &pool[0].rng;
        while pool[0].now() < length {
            pool[0].sleep(rng.up_to(ms(3_000))).await;
            let world = rng.pick(pool);
            let processes = world.processes.borrow().clone();
            if !processes.is_empty() {
                strike(&world, &rng.pick(&processes));
            }
        }
    })
}

fn strike(world: &World, victim: &Rc<Process>) {
    let (pleas, millis) = (&victim.pleas, world.rng.pick(&[6_000, 19_000, 40_000]));
    match world.rng.below(7) {
        0 => {
            world.count_fault("false_fin");
            pleas.break_all(true);
        }
        1 => {
            world.count_fault("pleas_reset");
            pleas.break_all(false);
        }
        2 => {
            world.count_fault("pleas_cut");
            pleas.cut_until.update(|until| until.max(world.now() + ms(millis)));
        }
        3 => pleas.is_relayed.set(true),
        4 => inject(world, Kind::Pause, millis, victim),
        _ => inject(world, Kind::CutBoth, millis, victim),
    }
}
