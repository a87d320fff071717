//! What a client's visits cost, and what becomes of the claims that it leaves open between them.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{join_all, select};
use keelring_protocol::layout::{Geometry, LeaseWord, SeatState, Slot, SlotState};
use keelring_protocol::{Branch, Policy};

use super::storms;
use crate::Outcome;
use crate::actors::client::Client;
use crate::actors::fleet;
use crate::base::executor::{ms, us};
use crate::base::rng::Rng;
use crate::base::scenario::Scenario;
use crate::run::lifecycle;
use crate::world::World;
use crate::world::failpoints::Failpoint;
use crate::world::injection::{Injection, Kind};

scene!("grabs/idle-round-trips", 0..8, run_idle);
scene!("grabs/busy-round-trips", 0..4, run_busy, reaches["ClaimsLeftOpen"]);
scene!("grabs/cold-round-trips", 0..4, run_cold, reaches["ClaimsLeftOpen"]);
scene!("grabs/ring-runs-dry", 0..8, run_dry, reaches["ClaimsLeftOpen"]);
scene!("turns/far-racer", 0..8, run_far_racer, reaches["HeadRaceLost"]);
scene!("storms/deep-ring", 0..300, run_storm, reaches ["ClaimsLeftOpen", "TakeCarriedOver"]);
scene!("storms/open-take", 0..24, run_open_take);

/// Counts the round trips that all servers answer in ten seconds, for each second and client.
async fn round_trips_per_s(world: &World, clients: usize) -> f64 {
    let before = world.counts.borrow().round_trips;
    world.sleep(ms(10_000)).await;
    (world.counts.borrow().round_trips - before) as f64 / 10.0 / clients as f64
}

/// The slots that have an owner tag.
fn claims(world: &World) -> Vec<Slot> {
    let layout = &world.node.layout;
    let slots = (0..layout.slots()).map(|slot| Slot::from_word(world.node.word(layout.slot(slot))));
    slots.filter(|slot| slot.owner_tag().is_some()).collect()
}

/// Each renewal carries all that an idle client must read.
fn run_idle(seed: u64, traced: bool) -> Outcome {
    let mut scenario = Scenario::calm(seed, 4_096, 64, 8, 64);
    (scenario.checked, scenario.drift, scenario.rdma) = (false, true, seed % 2 == 1);
    World::run_pool(vec![scenario; 4], traced, async move |pool| {
        let clients = Vec::from_iter((0..20).map(|_| Client::start_on(pool, Policy::default())));
        pool[0].sleep(ms(3_000)).await;
        let rate = round_trips_per_s(&pool[0], clients.len()).await;
        if rate > 9.5 {
            pool[0].fail("stuck", format!("an idle client makes {rate:.1} round trips a second"));
        }
    })
}

fn deep_pool(seed: u64) -> Scenario {
    let mut scenario = Scenario { checked: false, ..Scenario::calm(seed, 1 << 16, 16, 8, 64) };
    scenario.geometry.segment_len = 8_192;
    scenario
}

/// Grabs a page every 10 ms, and returns it a second later. It never ends.
async fn churn(client: &Client) {
    let mut held = std::collections::VecDeque::new();
    loop {
        held.extend(client.grab_at_once(1));
        client.give_back_anywhere(&Vec::from_iter(held.drain(..held.len().saturating_sub(100))));
        client.world().sleep(ms(10)).await;
    }
}

/// Runs `script` beside four clients that churn, and gives those.
async fn beside_churn(world: &Rc<World>, script: impl Future<Output = ()>) -> [Rc<Client>; 4] {
    let clients = [(); 4].map(|()| Client::start(world, Policy::default()));
    select(join_all(clients.iter().map(|client| churn(client))), pin!(script)).await;
    clients
}

/// At a deep ring, a visit takes two round trips. Its claims do not outlast the work for long.
fn run_busy(seed: u64, traced: bool) -> Outcome {
    World::run(deep_pool(seed), traced, async move |world| {
        let measure = async {
            world.sleep(ms(4_000)).await;
            // Each commit and each renewal raises its seat's sequence number.
            let sequence = |seat| world.node.word(world.node.layout.sequence(seat));
            let visits = || (0..64).map(sequence).fold(0, u64::wrapping_add);
            let (before, rate) = (visits(), round_trips_per_s(world, 1).await);
            let each = 10.0 * rate / visits().wrapping_sub(before) as f64;
            if each > 2.25 {
                world.fail("stuck", format!("a visit takes {each:.1} round trips"));
            }
        };
        let _clients = beside_churn(world, measure).await;
        // The last take is committed by the next renewal, and its client gives once more after that.
        for (wait, is_over) in [(950, false), (1_500, true)] {
            world.sleep(ms(wait)).await;
            if let Some(claim) = claims(world).iter().find(|slot| is_over || !slot.is_filling()) {
                world.fail("leaked", format!("the clients are idle, but a slot is {claim:?}"));
            }
        }
    })
}

/// A cold grab waits for a draw and a claim, and for no commit, however little ledger space is at hand.
fn run_cold(seed: u64, traced: bool) -> Outcome {
    let mut scenario = Scenario { latency: us(100), jitter: us(1), ..deep_pool(seed) };
    (scenario.geometry.batch, scenario.geometry.segment_len) = (256, 256);
    (scenario.geometry.lanes, scenario.geometry.pages) = (1, 1 << 18);
    World::run(scenario, traced, async move |world| {
        let client = Client::start(world, Policy::PLAIN);
        world.sleep(ms(2_000)).await;
        let mut slow = 0;
        for size in (0..100).map(|round| if round % 4 == 3 { 768 } else { 256 }) {
            let began = world.now();
            let pages = client.grab_anywhere(size..=size, ms(100)).await;
            slow += usize::from(pages.is_err() || world.now() - began > us(450));
            world.sleep(ms(20) + world.rng.up_to(ms(20))).await;
        }
        // A renewal may be under way, and a record may have no room for a further take.
        if slow > 8 {
            world.fail("hung", format!("{slow} of 100 cold grabs took over two round trips"));
        }
    })
}

/// A client drains a deep ring while others have claims open. Those must make way within a renewal.
fn run_dry(seed: u64, traced: bool) -> Outcome {
    World::run(deep_pool(seed), traced, async move |world| {
        let drain = async {
            let hog = Client::start(world, Policy::default());
            world.sleep(ms(4_000) + world.rng.up_to(ms(450))).await;
            while hog.grab(1_024, ms(20)).await.is_ok() {}
            world.sleep(ms(500)).await;
            for _ in 0..20 {
                let before = claims(world);
                world.sleep(ms(50)).await;
                if !before.is_empty() && before == claims(world) {
                    world.fail("late_return", format!("{before:?} stay open at a dry ring"));
                }
            }
        };
        beside_churn(world, drain).await;
    })
}

/// A near client keeps moving the head of a shallow ring. A far one must not race it again and again.
fn run_far_racer(seed: u64, traced: bool) -> Outcome {
    let mut scenario = Scenario { checked: false, ..Scenario::calm(seed, 64, 4, 1, 16) };
    scenario.geometry.segment_len = 8_192;
    World::run(scenario, traced, async move |world| {
        let [far, near] = [(); 2].map(|()| Client::start(world, Policy::PLAIN));
        world.sleep(ms(1_000)).await;
        crate::run::faults::slow_link(&far.process, ms(250), ms(60_000));
        world.sleep(ms(4_000) + world.rng.up_to(ms(450))).await;
        let race = async {
            while near.grab(4, ms(50)).await.is_ok() {
                world.sleep(ms(200)).await;
            }
        };
        let ask = async {
            while far.grab(1, ms(300)).await.is_err() {
                world.sleep(ms(5)).await;
            }
        };
        select(pin!(race), pin!(ask)).await;
        let lost = world.counts.borrow().branches.get(&Branch::HeadRaceLost).copied();
        if let Some(lost @ 3..) = lost {
            world.fail("starved", format!("the far client has lost {lost} races for the head"));
        }
    })
}

/// Random faults at a ring that is deep, at least until some worker wants most of it.
fn run_storm(seed: u64, traced: bool) -> Outcome {
    let rng = Rng::new(seed);
    let storm = storms::scenario(seed, &rng);
    let (batch, lanes) = (rng.pick(&[1, 2, 4]), rng.pick(&[1, 1, 2]));
    let geometry = Geometry { pages: 120 * batch, batch, lanes, ..storm.geometry };
    let held_max = batch as usize * rng.pick(&[1, 2, 2, 3, 3, 40]);
    storms::run_faults_on(Scenario { geometry, held_max, ..storm }, &rng, traced)
}

/// A worker has a page whose take is not committed, and its client is evicted, dies, or finds the
/// server's memory as it was before the claim.
fn run_open_take(seed: u64, traced: bool) -> Outcome {
    let scenario =
        Scenario { keep_alive: seed.is_multiple_of(2), ..Scenario::calm(seed, 16, 2, 1, 4) };
    World::run(Scenario { clients: 0, ..scenario }, traced, async move |world| {
        lifecycle::supervise(world);
        fleet::start_warden(world);
        let client = Client::start(world, Policy::PLAIN);
        world.sleep(ms(2_000) + world.rng.up_to(ms(400))).await;
        let stall = Injection { kind: Kind::Stall, span: ms(50) };
        let grabber = client.clone();
        world.spawn(async move { drop(grabber.grab(1, ms(30)).await) });
        let nothing = Injection { span: Duration::ZERO, ..stall };
        world.failpoints.spring(Failpoint::at_step("take.claim", 0, nothing)).await;
        let copy = world.node.memory.borrow().clone();
        let (case, crash) = (seed / 2 % 3, Injection { kind: Kind::Crash, ..nothing });
        let fault = if case == 1 { crash } else { stall };
        world.failpoints.spring(Failpoint::at_step("take.commit", 0, fault)).await;
        world.sleep(ms(1)).await;
        let [Slot { state: SlotState::Taking(tag), .. }] = claims(world)[..] else {
            return world.fail("stuck", "the take is not open".into());
        };
        if case != 1 && world.ask(|checker| checker.held_by(&client.view)) != 1 {
            return world.fail("stuck", "the worker waits for the commit".into());
        }
        let address = world.node.layout.lease_word(tag.seat);
        let word = LeaseWord::from_word(world.node.word(address));
        match case {
            0 => {
                world.orders.evictions.borrow_mut().insert(client.process.id(), None);
                world.node.set_word(address, word.next_generation(SeatState::Evicted).word());
            }
            1 => {}
            _ => {
                world.node.restart(world.now(), ms(1));
                crate::run::faults::restore(world, copy);
                world.sleep(ms(2_000)).await;
                return lifecycle::conclude(world).await;
            }
        }
        world.sleep(ms(6_000)).await;
        if !claims(world).is_empty() {
            world.fail("late_reclaim", "the reclaimer has left the take open".into());
        }
    })
}
