//! Scripts about recovery after many crashes, and under a node that keeps restarting.

use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join_all;
use keelring_protocol::Policy;
use keelring_protocol::base::timing::{LEASE, QUARANTINE};
use keelring_protocol::layout::{Geometry, LeaseWord, SeatState};

use super::links::require;
use super::staging::{count_seats, inject, start_holder};
use crate::Outcome;
use crate::actors::client::Client;
use crate::actors::fleet;
use crate::base::executor::ms;
use crate::base::scenario::Scenario;
use crate::checker::REFUSAL_LIMIT;
use crate::run::{faults, lifecycle};
use crate::world::World;
use crate::world::failpoints::Failpoint;
use crate::world::injection::{Injection, Kind};

/// The number of scripts that have consecutive seeds.
pub(super) const COUNT: u64 = 10;

const LONG_LEASE: Duration = Duration::from_secs(1_000);

scene!("leases/death-before-restarts", 0..4, |seed, traced| run(11, seed, traced));
scene!("leases/death-before-restarts-once-late", 2_000_000_000..2_000_000_001, |seed, traced| {
    run(11, seed, traced)
});
scene!("leases/short-lives", 0..4, |seed, traced| run(17, seed, traced));

pub(super) fn run(script: u64, seed: u64, traced: bool) -> Outcome {
    // The checker excuses more than these scripts do, so they make their own demands.
    let mut scenario = Scenario { checked: false, ..Scenario::calm(seed, 1_024, 2, 2, 128) };
    if script == 1 {
        scenario.geometry = Geometry::new(1 << 20).with_seats(64).with_lease(LEASE);
    }
    scenario.geometry.quarantine = QUARANTINE;
    scenario.keep_alive = script != 16;
    if script == 13 {
        (scenario.geometry.lease, scenario.geometry.quarantine) = (LONG_LEASE, 2 * LONG_LEASE);
    }
    World::run(scenario, traced, async move |world| match script {
        0 => every_seat_loses_a_reclaimer(world).await,
        1 => jobs_exit_without_a_close(world).await,
        2 => restarts_beside_a_distant_client(world, ms(300), ms(1_200)).await,
        3 => restarts_beside_a_distant_client(world, ms(500), ms(2_900)).await,
        4 => restarts_beside_a_distant_client(world, ms(300), ms(1_800)).await,
        5 => restarts_beside_a_distant_client(world, ms(100), ms(500)).await,
        6 => death_before_restarts(world, ms(0), ms(1_200)).await,
        7 => death_before_restarts(world, ms(300), ms(4_000)).await,
        8 => resets_among_brief_clients(world).await,
        9 => restarts_among_brief_clients(world).await,
        10 => suspicion_outlives_its_warden(world).await,
        11 => death_before_restarts(world, ms(0), ms(800)).await,
        12 => reclaimers_die_in_a_row(world).await,
        13 => death_under_a_long_lease(world).await,
        17 => death_before_short_lives(world).await,
        14 | 16 => givers_die_in_mid_commit(world).await,
        _ => givers_die_together(world).await,
    })
}

/// Waits until no seat is leased, or can still have pages.
async fn expect_recovery(world: &World, limit: Duration) {
    use SeatState::{Fenced, Live, Reclaiming, Resuming};
    let is_over =
        || [Live, Resuming, Fenced, Reclaiming].map(|at| count_seats(world, at)) == [0; 4];
    lifecycle::expect(world, "every seat is reclaimed", limit, is_over).await;
}

/// Distant wardens fence 96 seats and die. A near warden has the promised 5 s for all of them.
async fn every_seat_loses_a_reclaimer(world: &Rc<World>) {
    kill_holders_and_reclaimers(world).await;
    fleet::start_warden(world);
    expect_recovery(world, ms(5_000)).await;
}

pub(super) async fn kill_holders_and_reclaimers(world: &Rc<World>) {
    let first = fleet::start_warden(world);
    let clients = join_all((0..96).map(|_| start_holder(world))).await;
    first.kill();
    clients.iter().for_each(|client| inject(world, Kind::Crash, 0, &client.process));
    let wardens = Vec::from_iter((0..24).map(|_| fleet::start_warden(world)));
    wardens.iter().for_each(|warden| faults::slow_link(warden, ms(100), ms(60_000)));
    let is_begun = || count_seats(world, SeatState::Live) < 16;
    lifecycle::expect(world, "the reclaims have begun", ms(10_000), is_begun).await;
    wardens.iter().for_each(|warden| inject(world, Kind::Crash, 0, warden));
    require(world, count_seats(world, SeatState::Quarantined) < 32, "too few are left".into());
}

/// Each job dies with the spare segments of its last large commits. Fewer die than there are seats.
async fn jobs_exit_without_a_close(world: &Rc<World>) {
    fleet::start_warden(world);
    for _ in 0..40 {
        let (client, mut pages) = (Client::start(world, Policy::default()), Vec::new());
        let until = world.now() + ms(9_000);
        while pages.len() < 100_000 {
            require(world, world.now() < until, "a job gets no pages".into());
            let grabbed = client.grab_anywhere(1..=100_000 - pages.len(), REFUSAL_LIMIT).await;
            pages.extend(grabbed.unwrap_or_default());
        }
        world.rng.shuffle(&mut pages);
        client.give_back_anywhere(&pages);
        client.flush().await;
        inject(world, Kind::Crash, 0, &client.process);
        world.sleep(ms(600)).await;
    }
    expect_recovery(world, LEASE + ms(5_000)).await;
}

/// Starts a near warden, and a holder that then moves so far away.
async fn start_distant_holder(world: &Rc<World>, round_trip: Duration) -> Rc<Client> {
    fleet::start_warden(world);
    let client = start_holder(world).await;
    faults::slow_link(&client.process, round_trip, ms(600_000));
    world.sleep(ms(6_000)).await;
    client
}

/// For five minutes, no life of the node is long enough for the client to come back.
async fn restarts_beside_a_distant_client(world: &Rc<World>, round_trip: Duration, up: Duration) {
    let client = start_distant_holder(world, round_trip).await;
    faults::crash_loop(world, up, ms(100), ms(300_000));
    world.sleep(ms(310_000)).await;
    let is_kept = client.cache.counters().leases_lost.get() == 0;
    require(world, is_kept, format!("restarts cost a client {round_trip:?} away its lease"));
}

/// Lives of the node in which the client could have come back count in full.
async fn death_before_restarts(world: &Rc<World>, round_trip: Duration, up: Duration) {
    inject(world, Kind::Crash, 0, &start_distant_holder(world, round_trip).await.process);
    faults::crash_loop(world, up, ms(100), ms(60_000));
    expect_recovery(world, LEASE + ms(5_000)).await;
}

/// The node's lives are just long enough to count, so one warden's own count must add up.
async fn death_before_short_lives(world: &Rc<World>) {
    fleet::start_warden(world);
    inject(world, Kind::Crash, 0, &start_holder(world).await.process);
    for _ in 0..4 {
        world.node.restart(world.now(), ms(100));
        world.sleep(ms(1_550)).await;
    }
    expect_recovery(world, ms(1)).await;
}

/// A warden comes to suspect a dead client, and dies. The next one counts a lease of its own, and no more.
async fn suspicion_outlives_its_warden(world: &Rc<World>) {
    let (warden, client) = (fleet::start_warden(world), start_holder(world).await);
    inject(world, Kind::Crash, 0, &client.process);
    let (node, seats) = (&world.node, world.node.layout.geometry.seats as u16);
    let is_suspected = |at| LeaseWord::from_word(node.word(node.layout.lease_word(at))).suspected;
    let has_suspect = || (0..seats).any(is_suspected);
    crate::run::lifecycle::expect(world, "the client is suspected", LEASE, has_suspect).await;
    inject(world, Kind::Crash, 0, &warden);
    node.restart(world.now(), ms(100));
    world.sleep(ms(200)).await;
    fleet::start_warden(world);
    expect_recovery(world, LEASE + ms(1_000)).await;
}

/// Ten wardens watch, and eight of them die one after another as they reclaim a dead client's seat.
async fn reclaimers_die_in_a_row(world: &Rc<World>) {
    (0..10).for_each(|_| drop(fleet::start_warden(world)));
    inject(world, Kind::Crash, 0, &start_holder(world).await.process);
    let crash = Injection { kind: Kind::Crash, span: ms(0) };
    (0..8).for_each(|_| world.failpoints.arm(Failpoint::at_step("give.commit", 0, crash)));
    expect_recovery(world, LEASE + ms(5_000)).await;
}

/// One client after another dies as it commits a return. A healthy client's returns must still be prompt.
async fn givers_die_in_mid_commit(world: &Rc<World>) {
    fleet::start_warden(world);
    let healthy = Client::start(world, Policy::PLAIN);
    let mut held = healthy.grab_anywhere(100..=100, ms(1_000)).await.expect("the pool is free");
    while let Some(page) = held.pop() {
        let giver = Client::start(world, Policy::PLAIN);
        if let Ok(pages) = giver.grab_anywhere(64..=64, ms(1_000)).await {
            let crash = Injection { kind: Kind::Crash, span: ms(0) };
            world
                .failpoints
                .arm(Failpoint::at_step("give.commit", 0, crash).only_for(&giver.process));
            giver.give_back_anywhere(&pages);
        }
        world.sleep(ms(300)).await;
        let began = world.now();
        healthy.give_back_anywhere(&[page]);
        healthy.flush().await;
        if world.now() > began + ms(1_000) {
            return world.fail("late_return", format!("a return took {:?}", world.now() - began));
        }
    }
}

/// Again and again, twelve clients die together as they commit a return. Their pages must be back in time,
/// and a healthy client's returns must still be prompt.
async fn givers_die_together(world: &Rc<World>) {
    fleet::start_warden(world);
    let healthy = Client::start(world, Policy::PLAIN);
    let mut held = healthy.grab_anywhere(100..=100, ms(1_000)).await.expect("the pool is free");
    for _ in 0..5 {
        let givers = [(); 12].map(|()| Client::start(world, Policy::PLAIN));
        let grabs = join_all(givers.iter().map(|giver| giver.grab_anywhere(64..=64, ms(1_000))));
        for (giver, pages) in givers.iter().zip(grabs.await) {
            let crash = Injection { kind: Kind::Crash, span: ms(0) };
            let failpoint = Failpoint::at_step("give.commit", 0, crash);
            world.failpoints.arm(failpoint.only_for(&giver.process));
            require(world, pages.is_ok(), "the pages of the dead are not back".into());
            giver.give_back_anywhere(&pages.unwrap_or_default());
        }
        for page in held.split_off(held.len() - 10) {
            world.sleep(ms(500)).await;
            let began = world.now();
            healthy.give_back_anywhere(&[page]);
            healthy.flush().await;
            require(world, world.now() < began + ms(1_000), "a return is late".into());
        }
    }
}

/// A lease is so long that the allowance for the drift of clocks is over 5 s.
async fn death_under_a_long_lease(world: &Rc<World>) {
    fleet::start_warden(world);
    inject(world, Kind::Crash, 0, &start_holder(world).await.process);
    expect_recovery(world, LONG_LEASE + ms(5_000)).await;
}

/// Starts a holder that is 500 ms away.
async fn start_far_holder(world: &Rc<World>) -> Rc<Client> {
    let client = start_holder(world).await;
    faults::slow_link(&client.process, ms(500), ms(600_000));
    world.sleep(ms(6_000)).await;
    client
}

/// Starts so many clients one after another. Each lives for over half a lease, and then closes.
async fn start_brief_clients(world: &Rc<World>, count: usize) {
    for _ in 0..count {
        let brief = Client::start(world, Policy::PLAIN);
        world.sleep(ms(2_900)).await;
        brief.close();
    }
}

/// The network keeps breaking a distant client's session, while the node and the warden's session run on.
async fn resets_among_brief_clients(world: &Rc<World>) {
    let client = start_far_holder(world).await;
    for _ in 0..20 {
        inject(world, Kind::Reset, 0, &client.process);
        let brief = Client::start(world, Policy::PLAIN);
        world.sleep(ms(2_300)).await;
        inject(world, Kind::Crash, 0, &brief.process);
    }
    world.sleep(ms(10_000)).await;
    let is_kept = client.cache.counters().leases_lost.get() == 0;
    require(world, is_kept, "broken sessions cost a distant client its lease".into());
}

/// Each life of the node is too short for a distant client, and has a new near one.
async fn restarts_among_brief_clients(world: &Rc<World>) {
    let client = start_far_holder(world).await;
    faults::crash_loop(world, ms(2_800), ms(100), ms(58_000));
    start_brief_clients(world, 20).await;
    world.sleep(ms(10_000)).await;
    let is_kept = client.cache.counters().leases_lost.get() == 0;
    require(world, is_kept, "restarts cost a distant client its lease".into());
}
