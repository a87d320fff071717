//! Runs that are too long or too large for a storm. Even seeds have the keep-alive.

use std::rc::Rc;

use keelring_protocol::Policy;
use keelring_protocol::base::timing::{QUARANTINE, SCAN_PERIOD};

use super::storms;
use crate::Outcome;
use crate::actors::client::Client;
use crate::actors::fleet;
use crate::base::executor::ms;
use crate::base::rng::Rng;
use crate::base::scenario::Scenario;
use crate::checker::REFUSAL_LIMIT;
use crate::checker::client_view::Refusal;
use crate::run::lifecycle;
use crate::world::World;
use crate::world::failpoints::Failpoint;
use crate::world::injection::{Injection, Kind};

/// The seeds after which the ordeals repeat, with other details.
pub(super) const COUNT: u64 = 36;

pub(super) fn run(seed: u64, traced: bool) -> Outcome {
    let hostile = |pages, batch, lanes, seats| Scenario {
        keep_alive: seed.is_multiple_of(2),
        disorder: 5,
        drift: true,
        held_max: 4,
        ..Scenario::calm(seed, pages, batch, lanes, seats)
    };
    let fleet = Scenario { clients: 48, wake_period: ms(500), ..hostile(400, 4, 4, 100) };
    let bare = Scenario { clients: 0, ..hostile(8, 1, 1, 12) };
    let watched = Scenario { wardens: 3, ..bare.clone() };
    match seed % COUNT / 2 {
        0 => ordeal(Scenario { wake_period: ms(250), ..hostile(32, 2, 2, 20) }, traced, crash_loop),
        1 => {
            let mut scenario = Scenario { clients: 4, ..hostile(64, 2, 2, 8) };
            scenario.geometry.quarantine = QUARANTINE;
            ordeal(scenario, traced, flapping)
        }
        2 => ordeal(fleet, traced, async |world| massacre(world, 24).await),
        3 => ordeal(fleet, traced, async |world| massacre(world, 48).await),
        4 => {
            let mut scenario = Scenario { clients: 0, wardens: 1, ..hostile(8, 1, 1, 5) };
            scenario.geometry.quarantine = QUARANTINE;
            ordeal(scenario, traced, choke)
        }
        5 => ordeal(Scenario { clients: 5, wardens: 1, ..hostile(64, 4, 2, 8) }, traced, outage),
        6 => ordeal(Scenario { clients: 0, ..hostile(32, 1, 1, 4) }, traced, stale_taker),
        10 => ordeal(watched, traced, async |world| last_word(world, "give.commit").await),
        11 => ordeal(watched, traced, async |world| last_word(world, "renew").await),
        12 => ordeal(watched, traced, async |world| last_word(world, "resume.fence").await),
        13 => ordeal(bare, traced, stale_reclaimer),
        14 => {
            let mut scenario = Scenario { clients: 0, ..hostile(8, 1, 1, 5) };
            scenario.geometry.quarantine = QUARANTINE;
            ordeal(scenario, traced, every_commit_breaks)
        }
        15 => ordeal(Scenario { clients: 0, ..hostile(1_024, 1, 1, 8) }, traced, shared_scan_start),
        16 => ordeal(Scenario { clients: 0, ..hostile(1_024, 4, 1, 8) }, traced, old_findings),
        17 => ordeal(Scenario { clients: 0, ..hostile(4_096, 4, 1, 8) }, traced, old_tickets),
        // Storms on a pool whose ledgers span many records, and whose records many segments.
        _ => {
            let large = Scenario { clients: 3, held_max: 3_000, ..hostile(12_000, 64, 4, 8) };
            storms::run_on(Scenario { wake_period: ms(100), ..large }, &Rng::new(seed), traced)
        }
    }
}

pub(super) fn ordeal(
    scenario: Scenario,
    traced: bool,
    faults: impl AsyncFnOnce(&Rc<World>) + 'static,
) -> Outcome {
    World::run(scenario, traced, async move |world| {
        lifecycle::supervise(world);
        fleet::replenish(world, 100);
        world.sleep(ms(2_000)).await;
        faults(world).await;
        lifecycle::conclude(world).await;
    })
}

/// A client is started again and again, and always crashes within its first few operations. It must
/// always find a seat at once, while two others work on and reclaim it.
async fn crash_loop(world: &Rc<World>) {
    let crash = Injection { kind: Kind::Crash, span: ms(0) };
    for _ in 0..10_000 {
        let client = fleet::start_client(world);
        let failpoint = Failpoint::after(world.rng.within(0..=60), crash).only_for(&client.process);
        world.failpoints.arm(failpoint);
        world.sleep(ms(600)).await;
        if !client.process.life.is_dead() {
            if client.opened_at.get().is_none() {
                world.fail("stuck", format!("{} found no seat", client.process));
            }
            world.failpoints.disarm(&client.process);
            world.inject(crash, &client.process);
        }
    }
    expect_room(world);
}

/// Half of the clients' links flap for ten quarantines. The others must not notice.
async fn flapping(world: &Rc<World>) {
    let flap = Injection { kind: Kind::Flap, span: 10 * QUARANTINE };
    world.clients().iter().step_by(2).for_each(|client| world.inject(flap, &client.process));
    world.sleep(flap.span).await;
    expect_room(world);
}

/// A client keeps giving, and its session breaks in each commit. The slots that those commits leave
/// in quarantine must not fill the ring.
async fn every_commit_breaks(world: &Rc<World>) {
    let client = Client::start(world, Policy::PLAIN);
    let pages = grab_all(&client).await;
    let (stage, until) = (world.clone(), world.now() + QUARANTINE);
    world.spawn(async move {
        while stage.now() < until {
            let reset = Injection { kind: Kind::Reset, span: ms(300) };
            stage.failpoints.spring(Failpoint::at_step("give.commit", 0, reset)).await;
        }
    });
    client.give_back(&pages);
    world.sleep(QUARANTINE).await;
    expect_room(world);
}

fn has_choked(world: &World) -> bool {
    world.counts.borrow().faults.contains_key("ring_choked")
}

fn expect_room(world: &World) {
    if has_choked(world) {
        world.fail("stuck", "slots that were set aside filled the ring".into());
    }
}

/// A client dies with the whole pool. Its reclaimer's session breaks in each commit, until the
/// slots that those commits leave behind have filled the ring. The pages must still come back in
/// the end, and not then idle in the reserves of clients that take the ring for well stocked.
async fn choke(world: &Rc<World>) {
    let client = Client::start(world, Policy::PLAIN);
    grab_all(&client).await;
    world.inject(Injection { kind: Kind::Crash, span: ms(0) }, &client.process);
    let stage = world.clone();
    world.spawn(async move {
        loop {
            let reset = Injection { kind: Kind::Reset, span: ms(1_500) };
            stage.failpoints.spring(Failpoint::at_step("give.commit", 0, reset)).await;
        }
    });
    lifecycle::expect(world, "the ring is full", ms(60_000), || has_choked(world)).await;
    for _ in 0..3 {
        fleet::start_client(world);
    }
}

/// A taker sees a deep lane, and is paused before its FAA while another client drains that lane.
/// Its tickets are beyond the tail, and what is given next must still be found.
async fn stale_taker(world: &Rc<World>) {
    let [slow, greedy] = [(); 2].map(|()| Client::start(world, Policy::PLAIN));
    let pause = Injection { kind: Kind::Pause, span: ms(1_000) };
    world.failpoints.arm(Failpoint::at_step("take.draw", 0, pause).only_for(&slow.process));
    let waiter = slow.clone();
    slow.process.spawn(async move { _ = waiter.grab(4, REFUSAL_LIMIT).await });
    world.sleep(ms(100)).await;
    let pages = grab_all(&greedy).await;
    world.sleep(pause.span + REFUSAL_LIMIT).await;
    greedy.give_back(&pages);
}

/// A client dies with the whole pool, while a CAS of its lease word is in the network. That lands
/// at any time up to the reclaim, and then two reclaimers die. The pages are due as if it had never
/// landed.
async fn last_word(world: &Rc<World>, step: &'static str) {
    let crash = Injection { kind: Kind::Crash, span: ms(0) };
    let reset = |span| Injection { kind: Kind::Reset, span };
    for delay in (500..5_000).step_by(100) {
        fleet::replenish(world, 100);
        let client = Client::start(world, Policy::PLAIN);
        let pages = grab_all(&client).await;
        world.sleep(ms(1_000) + world.rng.up_to(SCAN_PERIOD)).await;
        match step {
            "give.commit" => client.give_back(&pages[..2]),
            "resume.fence" => world.inject(reset(ms(0)), &client.process),
            _ => {}
        }
        let held_up = Failpoint::at_step(step, 0, reset(ms(delay)));
        world.failpoints.spring(held_up.only_for(&client.process)).await;
        world.inject(crash, &client.process);
        for _ in 0..2 {
            world.failpoints.spring(Failpoint::at_step("adopt.close", 0, crash)).await;
        }
        // The checker's rounds hold the recovery to its deadline.
        world.sleep(ms(5_000)).await;
    }
}

/// A reclaimer is paused before it has claimed ledger space, and is superseded. What it posts next
/// is held up until the seat's quarantine has ended. Neither delay alone is as long as a
/// quarantine, so nothing may leak.
async fn stale_reclaimer(world: &Rc<World>) {
    let (client, slow) = (Client::start(world, Policy::PLAIN), fleet::start_warden(world));
    grab_all(&client).await;
    world.inject(Injection { kind: Kind::Crash, span: ms(0) }, &client.process);
    let [pause, stall] = [Kind::Pause, Kind::Stall].map(|kind| Injection { kind, span: ms(3_500) });
    world.failpoints.spring(Failpoint::at_step("give.claim", 1, pause).only_for(&slow)).await;
    world.failpoints.arm(Failpoint::at_step("ledger.claim", 0, stall).only_for(&slow));
    fleet::start_warden(world);
    world.sleep(pause.span + stall.span).await;
}

/// One client's sweep spares the next client most of a lap. A stray word in place of the shared scan
/// start must not hide a skipped batch.
async fn shared_scan_start(world: &Rc<World>) {
    let start = async || {
        let client = Client::start(world, Policy::PLAIN);
        world.sleep(ms(1_000)).await;
        client
    };
    let giver = start().await;
    let pages = grab_all(&giver).await;
    let (first, second) = (start().await, start().await);
    _ = first.grab(1, REFUSAL_LIMIT).await;
    let before = world.counts.borrow().bytes;
    let outcome = second.grab(1, REFUSAL_LIMIT).await;
    let bytes = world.counts.borrow().bytes - before;
    if outcome != Err(Refusal::Empty) || bytes > 8 * pages.len() as u64 / 4 {
        world.fail("stuck", format!("a second sweep read {bytes} bytes, and gave {outcome:?}"));
    }

    // The taker passes the slot while its giver is paused.
    world.sleep(ms(1_000)).await;
    giver.give_back(&pages[..1]);
    let pause = Injection { kind: Kind::Pause, span: ms(600) };
    world.failpoints.spring(Failpoint::at_step("give.commit", 0, pause)).await;
    _ = first.grab(1, ms(5)).await;
    world.sleep(pause.span + ms(1_000)).await;
    world.node.set_word(world.node.layout.scan_start(0), u64::MAX);
    // The checker judges a refusal.
    _ = start().await.grab(1, REFUSAL_LIMIT).await;
}

/// A client sweeps a ring whose batches have all been skipped, and then idles. What it remembers must
/// not make it keep its reserve when the ring has run dry, which the final drain shows.
async fn old_findings(world: &Rc<World>) {
    let (node, layout) = (&world.node, &world.node.layout);
    node.set_word(layout.head(0), node.word(layout.tail(0)));
    let client = Client::start(world, Policy::default());
    world.sleep(ms(100)).await;
    _ = client.grab(1, REFUSAL_LIMIT).await;
}

/// The same with a client that has kept the tickets of a paused giver's slots.
async fn old_tickets(world: &Rc<World>) {
    let [slow, prompt] = [(); 2].map(|()| Client::start(world, Policy::PLAIN));
    let few = slow.grab_anywhere(32..=32, REFUSAL_LIMIT).await.unwrap_or_default();
    let many = prompt.grab_anywhere(4_064..=4_064, ms(5_000)).await.unwrap_or_default();
    slow.give_back_anywhere(&few);
    let pause = Injection { kind: Kind::Pause, span: ms(1_500) };
    world.failpoints.spring(Failpoint::at_step("give.commit", 0, pause)).await;
    prompt.give_back_anywhere(&many);
    world.sleep(ms(100)).await;
    Client::start(world, Policy::default());
}

pub(super) async fn grab_all(client: &Client) -> Vec<u32> {
    let (count, mut pages) = (client.world().scenario.geometry.pages as usize, Vec::new());
    while pages.len() < count {
        pages.extend(client.grab(count - pages.len(), REFUSAL_LIMIT).await.unwrap_or_default());
    }
    pages
}

/// Many clients die at once, in a fleet that is larger than one failure detector's window. There is
/// no warden. If no client is left, a new client is started.
async fn massacre(world: &Rc<World>, deaths: usize) {
    let mut clients = world.clients();
    world.rng.shuffle(&mut clients);
    let crash = Injection { kind: Kind::Crash, span: ms(0) };
    clients[..deaths].iter().for_each(|client| world.inject(crash, &client.process));
    if deaths == clients.len() {
        fleet::start_client(world);
    }
    world.sleep(ms(9_500)).await;
}

/// The server is away for 30 s, twice. Holders must keep their pages and their contents.
async fn outage(world: &Rc<World>) {
    for kind in [Kind::ServerPause, Kind::ServerRestart] {
        let witness = world.clients()[0].process.clone();
        world.inject(Injection { kind, span: ms(30_000) }, &witness);
        world.sleep(ms(35_000)).await;
    }
}
