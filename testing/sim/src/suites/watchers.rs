//! Scripts in which brief clients come and go beside a warden, or the node takes minutes to let a fleet in.

use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join_all;
use keelring_protocol::Policy;
use keelring_protocol::base::timing::QUARANTINE;
use keelring_protocol::client::parcels::Member;
use keelring_protocol::layout::{LeaseWord, SeatState};

use super::links::require;
use super::staging::{inject, start_holder, start_seated_holder};
use crate::Outcome;
use crate::actors::client::Client;
use crate::actors::fleet;
use crate::base::executor::ms;
use crate::base::scenario::Scenario;
use crate::run::{faults, lifecycle};
use crate::world::World;
use crate::world::injection::Kind;

/// The number of scripts.
pub(super) const COUNT: u64 = 15;

const HOUR: Duration = Duration::from_secs(3_600);

pub(super) fn run(script: u64, seed: u64, traced: bool) -> Outcome {
    // The checker excuses more than these scripts do, so they make their own demands.
    let mut scenario = Scenario { checked: false, ..Scenario::calm(seed, 4_096, 2, 2, 512) };
    scenario.geometry = scenario.geometry.with_quarantine(QUARANTINE).with_parcel_slots(64);
    World::run(scenario, traced, async move |world| match script {
        0 => long_queue(world).await,
        1 => death(world, ms(0), (ms(1_500), ms(750), Kind::Close), ms(9_000)).await,
        2 => death(world, ms(0), (ms(1_100), ms(1_200), Kind::Close), ms(9_000)).await,
        3 => death(world, ms(0), (ms(1_500), ms(1_500), Kind::Crash), ms(9_000)).await,
        4 => death(world, ms(0), (ms(200), ms(100), Kind::Close), ms(9_000)).await,
        5 => death(world, ms(300), (ms(2_600), ms(1_300), Kind::Close), ms(9_000)).await,
        6 => quarantine_ends(world).await,
        7 => group_ends(world).await,
        8 => distant_member(world).await,
        9 => sessions_of_limited_age(world, false).await,
        10 => sessions_of_limited_age(world, true).await,
        11 => pauses(world).await,
        12 => turns_slow_as_restarts_begin(world, true).await,
        13 => turns_slow_as_restarts_begin(world, false).await,
        _ => deaths_in_a_churn(world).await,
    })
}

/// For a span, starts a client in each period. Each ends in the given way when it has lived for `life`.
fn come_and_go(world: &Rc<World>, (life, period, end): (Duration, Duration, Kind), span: Duration) {
    let (world, until) = (world.clone(), world.now() + span);
    world.clone().spawn(async move {
        while world.now() < until {
            let (stage, client) = (world.clone(), Client::start(&world, Policy::PLAIN));
            world.spawn(async move {
                stage.sleep(life).await;
                match end {
                    Kind::Close => client.close(),
                    _ => inject(&stage, end, 0, &client.process),
                }
            });
            world.sleep(period).await;
        }
    });
}

fn lease_word(world: &World, seat: u16) -> LeaseWord {
    LeaseWord::from_word(world.node.word(world.node.layout.lease_word(seat)))
}

fn is_group_live(world: &World) -> bool {
    world.council.state.borrow().groups().named("job").is_some()
}

fn require_lease(world: &World, client: &Client, trouble: &str) {
    let is_kept = client.cache.counters().leases_lost.get() == 0;
    require(world, is_kept, format!("{trouble} cost {} its lease", client.process));
}

async fn join(client: &Client, name: &str) -> Rc<Member> {
    client.join_group(name, Duration::ZERO).await.expect("there is room")
}

async fn move_away(world: &World, client: &Client, round_trip: Duration) {
    faults::slow_link(&client.process, round_trip, HOUR);
    world.sleep(ms(6_000)).await;
}

/// After a restart, the node takes 100 s to let 400 clients in. Each keeps its lease and its group.
/// A client that died in the restart is reclaimed soon after the queue has ended.
async fn long_queue(world: &Rc<World>) {
    let (victim, seat) = start_seated_holder(world).await;
    let clients = join_all((0..400).map(|_| start_holder(world))).await;
    // A client whose link is cut for a moment loses its place, so this one is among the last.
    let member = join(&clients[0], "job").await;
    faults::slow_admission(world, ms(250), ms(110_000));
    inject(world, Kind::ServerRestart, 100, &victim.process);
    inject(world, Kind::Crash, 0, &victim.process);
    clients[0].process.pleas.has_own_route.set(true);
    inject(world, Kind::CutBoth, 80_000, &clients[0].process);
    world.sleep(ms(112_000)).await;
    clients.iter().for_each(|client| require_lease(world, client, "a slow queue"));
    require(world, clients[0].list_group(&member).await.is_ok(), "the group has ended".into());
    require(world, !lease_word(world, seat).state.is_leased(), "the dead are spared".into());
}

/// A client dies among brief ones.
async fn death(
    world: &Rc<World>,
    round_trip: Duration,
    others: (Duration, Duration, Kind),
    limit: Duration,
) {
    let (victim, seat) = start_seated_holder(world).await;
    move_away(world, &victim, round_trip).await;
    inject(world, Kind::Crash, 0, &victim.process);
    come_and_go(world, others, limit);
    let is_back = || lease_word(world, seat).state == SeatState::Quarantined;
    lifecycle::expect(world, "the seat is reclaimed", limit, is_back).await;
    world.sleep(limit).await;
}

/// Eight clients die among many brief ones, which keep taking and leaving the other seats.
async fn deaths_in_a_churn(world: &Rc<World>) {
    come_and_go(world, (ms(950), ms(10), Kind::Close), ms(12_000));
    world.sleep(ms(2_000)).await;
    for _ in 0..8 {
        let victim = start_holder(world).await;
        inject(world, Kind::Crash, 0, &victim.process);
    }
    let layout = world.node.layout;
    let seats = Vec::from_iter(
        (0..layout.geometry.seats as u16).map(|seat| (seat, lease_word(world, seat))),
    );
    world.sleep(ms(9_000)).await;
    let is_stuck = |&(seat, word): &(u16, LeaseWord)| {
        word.state.is_clients()
            && word.under_suspicion() == lease_word(world, seat).under_suspicion()
    };
    require(world, !seats.iter().any(is_stuck), "nobody reclaims a seat".into());
    world.sleep(ms(3_000)).await;
}

/// A dead client's seat is free after one quarantine, and no sooner.
async fn quarantine_ends(world: &Rc<World>) {
    let (victim, seat) = start_seated_holder(world).await;
    inject(world, Kind::Crash, 0, &victim.process);
    come_and_go(world, (ms(1_500), ms(1_500), Kind::Close), ms(40_000));
    world.sleep(ms(34_000)).await;
    require(world, lease_word(world, seat).state == SeatState::Quarantined, "too soon".into());
    let is_free = || lease_word(world, seat).state == SeatState::Free;
    lifecycle::expect(world, "the seat is free", ms(5_000), is_free).await;
    world.sleep(ms(8_000)).await;
}

async fn group_ends(world: &Rc<World>) {
    let victim = start_holder(world).await;
    let _member = join(&victim, "job").await;
    inject(world, Kind::Crash, 0, &victim.process);
    come_and_go(world, (ms(1_500), ms(750), Kind::Close), ms(9_000));
    lifecycle::expect(world, "the group has ended", ms(9_000), || !is_group_live(world)).await;
    world.sleep(ms(9_000)).await;
}

/// A distant member keeps its group and its lease.
async fn distant_member(world: &Rc<World>) {
    let client = start_holder(world).await;
    let _member = join(&client, "job").await;
    for round_trip in [350, 400, 450, 500].map(ms) {
        move_away(world, &client, round_trip).await;
        for period in [100, 450, 900, 1_350].map(ms) {
            come_and_go(world, (ms(2_900), period, Kind::Close), ms(30_000));
            world.sleep(ms(33_000)).await;
            require(world, is_group_live(world), format!("a member {round_trip:?} away has lost"));
        }
    }
    require_lease(world, &client, "its distance");
}

/// The network ends each session after 2.3 s, which is too soon for a distant client to come back.
/// The warden's own sessions may break too.
async fn sessions_of_limited_age(world: &Rc<World>, is_warden_struck: bool) {
    let client = start_holder(world).await;
    move_away(world, &client, ms(500)).await;
    let mut victims = vec![client.process.clone()];
    if is_warden_struck {
        victims.push(fleet::start_warden(world));
        come_and_go(world, (ms(2_000), ms(700), Kind::Close), ms(60_000));
    } else {
        come_and_go(world, (ms(2_300), ms(700), Kind::Crash), ms(60_000));
    }
    for _ in 0..27 {
        victims.iter().for_each(|victim| inject(world, Kind::Reset, 0, victim));
        world.sleep(ms(2_300)).await;
    }
    world.sleep(ms(10_000)).await;
    require_lease(world, &client, "broken sessions");
}

/// What the warden has counted in one pause must not count in the next.
async fn pauses(world: &Rc<World>) {
    let client = start_holder(world).await;
    come_and_go(world, (ms(1_500), ms(300), Kind::Close), ms(60_000));
    for _ in 0..28 {
        inject(world, Kind::Pause, 2_000, &client.process);
        world.sleep(ms(2_100)).await;
    }
    world.sleep(ms(5_000)).await;
    require_lease(world, &client, "pauses");
}

/// The node dies 0.8 s after each start. A client whose link turns slow just then cannot finish one
/// handshake, so only its pleas tell it from a dead client.
async fn turns_slow_as_restarts_begin(world: &Rc<World>, is_alone: bool) {
    let client = start_holder(world).await;
    if !is_alone {
        come_and_go(world, (ms(600), ms(200), Kind::Close), ms(30_000));
    }
    faults::slow_link(&client.process, ms(500), ms(30_000));
    faults::crash_loop(world, ms(800), ms(100), ms(30_000));
    world.sleep(ms(35_000)).await;
    require_lease(world, &client, "restarts");
}
