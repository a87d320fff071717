//! Trains of pauses, between which a client runs for less than a round trip.

mod members;

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{Either, select};
use keelring_protocol::layout::Geometry;
use keelring_protocol::{Branch, Policy};

use super::staging::inject;
use super::{parcels, storms};
use crate::Outcome;
use crate::actors::client::Client;
use crate::actors::fleet;
use crate::actors::worker::{Worker, work};
use crate::base::executor::ms;
use crate::base::rng::Rng;
use crate::base::scenario::Scenario;
use crate::checker::REFUSAL_LIMIT;
use crate::run::faults::slow_link;
use crate::world::World;
use crate::world::failpoints::Failpoint;
use crate::world::injection::{Injection, Kind};

/// The number of scripts.
pub(super) const COUNT: u64 = 64;

/// The lengths of the pauses, in milliseconds.
const PAUSES: [u64; 6] = [1_000, 1_200, 1_500, 1_750, 1_950, 2_000];

const HOUR: Duration = Duration::from_secs(3_600);

pub(super) fn run(script: u64, seed: u64, traced: bool) -> Outcome {
    let (rng, calm) = (Rng::new(seed), Scenario::unheard(seed, 64, 2, 1, 16));
    let geometry = Geometry { parcel_slots: 24, ..calm.geometry };
    let calm = Scenario { geometry, drift: true, held_max: 8, wake_period: ms(10), ..calm };
    match script % COUNT {
        case @ 0..48 => World::run(calm, traced, async move |world| {
            keep_the_lease(world, PAUSES[case as usize % 6], case >= 24).await
        }),
        48..52 => {
            World::run(Scenario::unheard(seed, 2, 2, 1, 16), traced, die_with_a_write_on_its_way)
        }
        // These runs are longer than a round trip.
        52..56 => World::run(Scenario { rdma: true, ..calm }, traced, async |world| {
            keep_the_lease(world, 1_500, false).await
        }),
        _ => storms::run_beside(parcels::scenarios(seed, &rng, &[1, 2, 3]), &rng, traced, harass),
    }
}

scene!("leases/any-train", 0..96, run_any, reaches["channel_lapsed"]);
// In five of these, a prompt renewal is followed by a short pause, and then by a long one.
// In the last three, a pause comes between leaving the wait list and joining it again.
scene!("leases/uneven-trains", 0..8, |seed, traced| {
    let found = [1_000_330, 1_000_348, 1_000_550, 1_001_630, 3_001_229, 1_644, 1_874, 1_978];
    run_any(found.get(seed as usize).copied().unwrap_or(seed), traced)
});

/// A train of any shape, on either transport. The client may compete for its pages, and have a
/// write that stays in the network for several pauses.
fn run_any(seed: u64, traced: bool) -> Outcome {
    let (rng, calm) = (Rng::new(seed), Scenario::unheard(seed, 64, 2, 1, 16));
    let geometry = Geometry { parcel_slots: 24, ..calm.geometry };
    let (rdma, held_max) = (rng.percent(50), rng.pick(&[8, 48]));
    let scenario = Scenario { geometry, rdma, drift: true, held_max, wake_period: ms(10), ..calm };
    World::run(scenario, traced, async |world| {
        let (rng, round_trip) = (&world.rng, world.rng.pick(&[5, 20, 100, 200]));
        let pause = if rng.percent(30) { 2_000 } else { rng.within(200..=2_000) as u64 };
        let run = 1 + round_trip * rng.within(10..=150) as u64 / 100;
        if rng.percent(30) {
            let rival = Client::start(world, Policy::default());
            rival.process.spawn(work(vec![Worker::new(&rival)]));
        }
        let (is_busy, is_member, is_stalled) = (rng.percent(80), rng.percent(50), rng.percent(40));
        let is_irregular = rng.percent(50);
        ride_out(
            world,
            Train { round_trip, pause, run, is_irregular, is_busy, is_member, is_stalled },
        )
        .await;
    })
}

scene!("leases/train-of-a-waiter", 0..64, run_waiter);

/// A client is paused behind each of its lists for the wait list, which renew nothing.
fn run_waiter(seed: u64, traced: bool) -> Outcome {
    let calm = Scenario::unheard(seed, 64, 2, 1, 16);
    let scenario = Scenario { rdma: seed % 2 == 1, held_max: 48, wake_period: ms(10), ..calm };
    World::run(scenario, traced, async |world| {
        fleet::start_warden(world);
        let [rival, client] = [(); 2].map(|()| Client::start(world, Policy::default()));
        for client in [&rival, &client] {
            client.process.spawn(work(vec![Worker::new(client)]));
        }
        slow_link(&client.process, ms(world.rng.pick(&[20, 200])), HOUR);
        world.sleep(ms(5_000)).await;
        let until = world.now() + ms(90_000);
        while world.now() < until {
            let posted =
                Failpoint::at_step("wait", 0, Injection { kind: Kind::Pause, span: ms(0) });
            let posted = pin!(world.failpoints.spring(posted.only_for(&client.process)));
            if let Either::Left(_) = select(posted, pin!(world.executor.sleep_until(until))).await {
                world.sleep(ms(1)).await;
                inject(world, Kind::Pause, 2_000, &client.process);
            }
        }
        world.failpoints.disarm(&client.process);
        world.sleep(ms(7_000)).await;
        if client.cache.counters().leases_lost.get() > 0 {
            world.fail("evicted", "pauses at the wait list have cost a lease".into());
        }
    })
}

scene!("leases/short-trains", 0..32, |seed, traced| {
    run_short_trains(seed, traced, async |world| {
        world.sleep(ms(100) + world.rng.up_to(ms(1_000))).await;
    })
});
// These begin in a merge, so the one run between two pauses often begins with the undoing of a claim.
scene!("leases/undo-in-a-train", 0..8, |seed, traced| {
    run_short_trains(seed, traced, async |world| {
        world.sleep(ms(100)).await;
        let merges = || world.counts.borrow().branches.get(&Branch::Merging).copied();
        let (before, until) = (merges(), world.now() + ms(5_000));
        while merges() == before && world.now() < until {
            world.sleep(ms(1)).await;
        }
        world.sleep(ms(20) + world.rng.up_to(ms(60))).await;
    })
});

/// Many trains of two pauses, each of which begins after the `gap`. The one run between them must renew.
fn run_short_trains(seed: u64, traced: bool, gap: impl AsyncFn(&World) + 'static) -> Outcome {
    let calm = Scenario::unheard(seed, 64, [2, 8][seed as usize / 4 % 2], 1, 16);
    let mut scenario = Scenario { rdma: seed % 2 == 1, held_max: 48, wake_period: ms(10), ..calm };
    scenario.geometry.parcel_slots = [0, 24][seed as usize / 2 % 2];
    World::run(scenario, traced, async move |world| {
        fleet::start_warden(world);
        let [_rival, client] = [(); 2].map(|()| fleet::start_client(world));
        slow_link(&client.process, ms(20), HOUR);
        world.sleep(ms(5_000)).await;
        for _ in 0..20 {
            gap(world).await;
            for _ in 0..2 {
                inject(world, Kind::Pause, 2_000, &client.process);
                world.sleep(ms(2_005)).await;
            }
        }
        world.sleep(ms(7_000)).await;
        if client.cache.counters().leases_lost.get() > 0 {
            world.fail("evicted", "two pauses have cost a lease".into());
        }
    })
}

scene!("leases/train-before-a-renewal", 0..4, run_before_a_renewal);
scene!("leases/rdma-train-before-a-renewal", 0..32, |seed, traced| {
    run_before_a_renewal(ON_RDMA + seed, traced)
});

/// The seeds from this one on use RDMA, whose tokens have a random age.
const ON_RDMA: u64 = 2_000_000_000;

/// A train begins just before an idle client's renewal, when its acknowledged token is oldest.
fn run_before_a_renewal(seed: u64, traced: bool) -> Outcome {
    let scenario = Scenario { rdma: seed >= ON_RDMA, ..Scenario::unheard(seed, 64, 2, 1, 16) };
    World::run(scenario, traced, async |world| {
        fleet::start_warden(world);
        let client = Client::start(world, Policy::default());
        slow_link(&client.process, ms(20), HOUR);
        world.sleep(ms(5_000)).await;
        let renewed_at = client.renewed_at.get();
        while client.renewed_at.get() == renewed_at {
            world.sleep(ms(1)).await;
        }
        world.sleep(ms(420)).await;
        for _ in 0..5 {
            inject(world, Kind::Pause, 2_000, &client.process);
            world.sleep(ms(2_010)).await;
        }
        world.sleep(ms(5_000)).await;
        if client.cache.counters().leases_lost.get() > 0 {
            world.fail("evicted", "a train just before a renewal has cost a lease".into());
        }
    })
}

scene!("leases/break-in-a-train", 0..8, run_with_a_break);

/// A session breaks in the middle of a train. A lease that outlasts the train by 2 s must survive that.
fn run_with_a_break(seed: u64, traced: bool) -> Outcome {
    let mut scenario =
        Scenario { rdma: seed % 2 == 1, drift: true, ..Scenario::unheard(seed, 64, 2, 1, 16) };
    (scenario.geometry.lease, scenario.geometry.quarantine) = (ms(20_000), ms(30_000));
    World::run(scenario, traced, async |world| {
        fleet::start_warden(world);
        let (client, pause) = (Client::start(world, Policy::default()), world.rng.pick(&PAUSES));
        slow_link(&client.process, ms(100), HOUR);
        world.sleep(ms(5_000) + world.rng.up_to(ms(450))).await;
        for number in 0..18_000 / (pause + 70) {
            inject(world, Kind::Pause, pause, &client.process);
            if number == 0 {
                inject(world, Kind::Reset, 0, &client.process);
            }
            world.sleep(ms(pause + 70)).await;
        }
        world.sleep(ms(5_000)).await;
        if !client.is_served.get() || client.cache.counters().leases_lost.get() > 0 {
            world.fail("evicted", format!("a break among pauses of {pause} ms has cost a lease"));
        }
    })
}

/// A train's times in milliseconds, and what its client does meanwhile.
#[derive(Clone, Copy, Debug)]
struct Train {
    round_trip: u64,
    pause: u64,
    run: u64,
    /// Whether some of the pauses and runs are shorter than that.
    is_irregular: bool,
    is_busy: bool,
    is_member: bool,
    /// Whether the network holds up the client's channels when the train begins.
    is_stalled: bool,
}

async fn keep_the_lease(world: &Rc<World>, pause: u64, is_busy: bool) {
    let round_trip = world.rng.pick(&[20, 100, 200]);
    let run = if world.scenario.rdma { round_trip + 30 } else { round_trip * 7 / 10 };
    // A group's renewals would carry the acknowledgements that an idle client must send too.
    let is_member = !world.scenario.rdma && world.rng.percent(50);
    ride_out(
        world,
        Train {
            round_trip,
            pause,
            run,
            is_busy,
            is_member,
            is_irregular: false,
            is_stalled: false,
        },
    )
    .await;
}

/// A client that is some way off is paused forty times, idle or at work. It must keep its lease and
/// its group.
async fn ride_out(world: &Rc<World>, train: Train) {
    let Train { round_trip, pause, run, is_irregular, is_busy, is_member, is_stalled } = train;
    fleet::start_warden(world);
    let client = Client::start(world, Policy::default());
    let member = match is_member {
        true => {
            world.sleep(ms(1_000)).await;
            Some(client.join_group("job", ms(0)).await.expect("there is room"))
        }
        false => None,
    };
    if is_busy {
        client.process.spawn(work(vec![Worker::new(&client)]));
    }
    slow_link(&client.process, ms(round_trip), HOUR);
    world.sleep(ms(5_000) + world.rng.up_to(ms(450))).await;
    if is_stalled {
        inject(world, Kind::StallData, 10_000, &client.process);
        world.sleep(ms(300)).await;
    }
    let vary = |most: u64| match is_irregular && world.rng.percent(70) {
        true => world.rng.within(1..=most as usize) as u64,
        false => most,
    };
    for _ in 0..40 {
        let (pause, run) = (vary(pause), vary(run));
        inject(world, Kind::Pause, pause, &client.process);
        world.sleep(ms(pause + run)).await;
    }
    world.sleep(ms(5_000)).await;
    if let Some(member) = member
        && let Err(error) = client.list_group(&member).await
    {
        world.fail("parcel_gone", format!("{train:?}: {error:?}"));
    }
    if client.cache.counters().leases_lost.get() > 0 {
        world.fail("evicted", format!("{train:?} has cost a lease"));
    }
}

/// A client wakes while its WRITE is held up in the network, and dies before it has renewed. Its session must
/// not outlive its lease, or that WRITE hits the page's next holder.
async fn die_with_a_write_on_its_way(world: &Rc<World>) {
    fleet::start_warden(world);
    let [client, next] = [(); 2].map(|()| Client::start(world, Policy::PLAIN));
    world.sleep(ms(2_000)).await;
    let page = client.grab(1, REFUSAL_LIMIT).await.expect("the pool is free")[0];
    let write = move |client: Rc<Client>| async move {
        _ = client.route.touch((client.lease(), page), Some(1), HOUR, true).await;
    };
    write(client.clone()).await;
    let renewed_at = client.renewed_at.get();
    while client.renewed_at.get() == renewed_at {
        world.sleep(ms(1)).await;
    }
    inject(world, Kind::StallData, 4_750, &client.process);
    client.process.spawn(write(client.clone()));
    world.sleep(ms(1)).await;
    inject(world, Kind::Pause, 2_400, &client.process);
    let crash = Injection { kind: Kind::Crash, span: ms(0) };
    world.failpoints.spring(Failpoint::at_step("renew", 0, crash).only_for(&client.process)).await;
    let mut held = 0;
    while held < 2 {
        held += next.grab(1, REFUSAL_LIMIT).await.map_or(0, |pages| pages.len());
        world.sleep(ms(10)).await;
    }
    world.sleep(ms(1_000)).await;
}

/// Beside a storm, one process after another is far away and suffers a train of pauses.
async fn harass(pool: &[Rc<World>], length: Duration) {
    let rng = &pool[0].rng;
    while pool[0].now() < length {
        pool[0].sleep(rng.up_to(ms(2_000))).await;
        let processes = pool[0].processes.borrow().clone();
        if processes.is_empty() {
            continue;
        }
        let (victim, pause) = (rng.pick(&processes), rng.pick(&PAUSES));
        for _ in 0..rng.within(1..=6) {
            if pool[0].now() + ms(pause) < length && victim.is_listed() {
                victim.facets().iter().for_each(|facet| slow_link(facet, ms(20), ms(pause + 50)));
                pool[0].sleep(rng.up_to(ms(30))).await;
                inject(&pool[0], Kind::Pause, pause, &victim);
                pool[0].sleep(ms(pause)).await;
            }
        }
    }
}
