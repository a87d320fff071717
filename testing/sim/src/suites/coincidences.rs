//! Scripts for what random faults bring about only once in millions of runs.

use std::cell::RefCell;
use std::rc::Rc;

use keelring_protocol::admin::Operator;
use keelring_protocol::base::timing::QUARANTINE;
use keelring_protocol::layout::{LeaseWord, Slot};
use keelring_protocol::{Policy, ServerId};

use super::ordeals::{grab_all, ordeal};
use super::staging::{inject, start_holder};
use crate::Outcome;
use crate::actors::client::Client;
use crate::actors::{fleet, operator};
use crate::base::executor::{Time, ms, us};
use crate::base::scenario::Scenario;
use crate::checker::REFUSAL_LIMIT;
use crate::checker::client_view::Refusal;
use crate::machines::process::Process;
use crate::run::{faults, lifecycle};
use crate::world::World;
use crate::world::failpoints::Failpoint;
use crate::world::injection::{Injection, Kind};

/// The seeds after which the scripts repeat, with other details.
pub(super) const COUNT: u64 = 12;

pub(super) fn run(seed: u64, traced: bool) -> Outcome {
    let pool = |pages, wardens, seats| Scenario {
        keep_alive: (seed / COUNT).is_multiple_of(2),
        drift: true,
        clients: 0,
        wardens,
        ..Scenario::calm(seed, pages, 1, 1, seats)
    };
    let unwatched = Scenario { needs_warden: false, ..pool(8, 0, 1) };
    let unguarded = |scenario| Scenario { keep_alive: false, ..scenario };
    let preempting = Scenario {
        preemptions: 100,
        geometry: Scenario::calm(seed, 256, 16, 1, 4).geometry,
        ..pool(256, 0, 4)
    };
    match seed % COUNT {
        0 => ordeal(unwatched, traced, sleeper_from_the_lost_time),
        1 => ordeal(unwatched, traced, async |world| silence_of_the_lost_time(world, 0).await),
        2 => ordeal(unwatched, traced, async |world| silence_of_the_lost_time(world, 1).await),
        3 => ordeal(pool(8, 1, 32), traced, stragglers),
        4 => ordeal(pool(512, 0, 4), traced, run_of_full_slots),
        5 => {
            let mut scenario = unguarded(pool(32, 0, 4));
            scenario.geometry.quarantine = QUARANTINE;
            ordeal(scenario, traced, link_heals_after_many_broken_commits)
        }
        6 => ordeal(unguarded(pool(8, 1, 8)), traced, stray_claim),
        7 => ordeal(unguarded(pool(8, 1, 8)), traced, stray_claim_and_a_death),
        8 => ordeal(unguarded(pool(8, 1, 1)), traced, frozen_joiner),
        9 => ordeal(preempting, traced, grabs_at_a_dead_server),
        10 => ordeal(pool(3, 0, 4), traced, empty_after_a_failed_grab),
        _ => ordeal(preempting, traced, grabs_at_a_suspect),
    }
}

fn first_lease_word(world: &World) -> LeaseWord {
    LeaseWord::from_word(world.node.word(world.node.layout.lease_word(0)))
}

fn pause_until(world: &World, victim: &Rc<Process>, until: Time) {
    world.inject(Injection { kind: Kind::Pause, span: until - world.now() }, victim);
}

/// Starts a client, and waits until it has made its first renewal.
pub(super) async fn start_idler(world: &Rc<World>) -> Rc<Client> {
    let client = Client::start(world, Policy::PLAIN);
    while client.opened_at.get().is_none() {
        world.sleep(us(100)).await;
    }
    client
}

/// Restores the memory under the running node, until a newcomer happens to write the very lease word
/// that the first seat has now.
async fn roll_back_until_the_word_recurs(world: &Rc<World>, copy: &[u8]) -> Rc<Client> {
    let word = LeaseWord { suspected: false, ..first_lease_word(world) };
    loop {
        faults::restore(world, copy.to_vec());
        let newcomer = start_idler(world).await;
        if first_lease_word(world) == word {
            return newcomer;
        }
        inject(world, Kind::Crash, 0, &newcomer.process);
        world.sleep(ms(1)).await;
    }
}

/// A client sleeps through a rollback, and a newcomer makes the same steps in the same seat. The
/// sleeper must not take that seat for its own.
async fn sleeper_from_the_lost_time(world: &Rc<World>) {
    let (copy, wakes_at) = (world.node.memory.borrow().clone(), world.now() + ms(30_000));
    let sleeper = start_idler(world).await;
    pause_until(world, &sleeper.process, wakes_at);
    inject(world, Kind::Reset, 0, &sleeper.process);
    let newcomer = roll_back_until_the_word_recurs(world, &copy).await;
    pause_until(world, &newcomer.process, wakes_at + ms(1_000));
    world.executor.sleep_until(wakes_at).await;
    let is_poisoned = || !world.ask(|checker| checker.is_formatted());
    lifecycle::expect(world, "the server is poisoned", ms(900), is_poisoned).await;
}

/// A warden has timed a dead client for most of a lease. After a rollback, a newcomer has that
/// client's lease word, or is some renewals further. The newcomer must get a whole lease.
async fn silence_of_the_lost_time(world: &Rc<World>, renewals: u16) {
    let copy = world.node.memory.borrow().clone();
    inject(world, Kind::Crash, 0, &start_idler(world).await.process);
    let warden = fleet::start_warden(world);
    world.sleep(ms(3_500)).await;
    let wakes_at = world.now() + ms(30_000);
    pause_until(world, &warden, wakes_at);
    inject(world, Kind::Reset, 0, &warden);
    let newcomer = roll_back_until_the_word_recurs(world, &copy).await;
    let heartbeat = (first_lease_word(world).heartbeat + renewals) % LeaseWord::HEARTBEATS;
    while (first_lease_word(world).heartbeat.wrapping_sub(heartbeat) as i16) < 0 {
        world.sleep(ms(1)).await;
    }
    pause_until(world, &newcomer.process, wakes_at + ms(3_900));
    world.executor.sleep_until(wakes_at + ms(3_900)).await;
    if !first_lease_word(world).state.is_clients() {
        world.fail("double_hold", "a newcomer was fenced for another client's silence".into());
    }
}

/// A client dies, and everybody else's session breaks. The warden is back at once, and the others
/// come one by one, with gaps that show that the server keeps nobody out. The deadline holds.
async fn stragglers(world: &Rc<World>) {
    let warden = world.processes.borrow()[0].clone();
    let victim = start_holder(world).await;
    let mut others = Vec::new();
    for _ in 0..16 {
        others.push(start_idler(world).await);
    }
    inject(world, Kind::Crash, 0, &victim.process);
    inject(world, Kind::Reset, 0, &warden);
    for (turn, other) in (0..).zip(&others) {
        inject(world, Kind::Pause, 1_000 + 750 * turn, &other.process);
        inject(world, Kind::Reset, 0, &other.process);
    }
    world.sleep(ms(15_000)).await;
}

/// The tail has come round to a long run of skipped batches. A return must get past that run in time.
async fn run_of_full_slots(world: &Rc<World>) {
    let (client, node) = (Client::start(world, Policy::PLAIN), &world.node);
    let pages = client.grab_anywhere(1..=1, REFUSAL_LIMIT).await.unwrap_or_default();
    world.sleep(ms(1_000)).await;
    let lap_later = node.word(node.layout.head(0)) + u64::from(node.layout.lane_len);
    node.set_word(node.layout.head(0), lap_later);
    node.set_word(node.layout.tail(0), lap_later);
    client.give_back_anywhere(&pages);
    world.sleep(ms(2_000)).await;
}

/// A client's link breaks in so many commits that the client has used its share of the quarantine.
/// The ring has room, so the pages are due a second after the last break.
async fn link_heals_after_many_broken_commits(world: &Rc<World>) {
    let client = Client::start(world, Policy::PLAIN);
    client.give_back(&grab_all(&client).await);
    let stage = world.clone();
    world.spawn(async move {
        for _ in 0..8 {
            let reset = Injection { kind: Kind::Reset, span: ms(300) };
            stage.failpoints.spring(Failpoint::at_step("give.commit", 0, reset)).await;
        }
    });
    world.sleep(ms(8_000)).await;
}

pub(super) fn has_filling_slot(world: &World) -> bool {
    let layout = &world.node.layout;
    (0..layout.slots()).any(|slot| Slot::from_word(world.node.word(layout.slot(slot))).is_filling())
}

/// A giver freezes until its seat is free again, claims a slot, and dies. An operator can free that slot.
pub(super) async fn stray_claim(world: &Rc<World>) {
    let giver = Client::start(world, Policy::PLAIN);
    giver.give_back(&giver.grab(1, REFUSAL_LIMIT).await.unwrap_or_default());
    let pause = Injection { kind: Kind::Pause, span: ms(12_000) };
    world.failpoints.spring(Failpoint::at_step("give.claim", 0, pause)).await;
    world.sleep(pause.span + us(1)).await;
    inject(world, Kind::Crash, 0, &giver.process);
    world.sleep(ms(1)).await;
    if has_filling_slot(world) {
        world.count_fault("stray_claim");
    }
}

/// The end of any other seat's quarantine frees that slot too.
async fn stray_claim_and_a_death(world: &Rc<World>) {
    let other = start_idler(world).await;
    stray_claim(world).await;
    inject(world, Kind::Crash, 0, &other.process);
    lifecycle::expect(world, "no slot is FILLING", ms(12_000), || !has_filling_slot(world)).await;
}

/// A joiner freezes before it has named itself, and wakes when the seat has its next holder. An
/// eviction of the joiner must spare that holder, whose name must come back.
async fn frozen_joiner(world: &Rc<World>) {
    let (joiner, wakes_at) = (Client::start(world, Policy::PLAIN), world.now() + ms(15_000));
    // The place is just after the work list that takes the seat.
    let pause = Injection { kind: Kind::Pause, span: ms(15_000) };
    world.failpoints.spring(Failpoint::at_step("join", 5, pause)).await;
    let holder = start_holder(world).await;
    world.executor.sleep_until(wakes_at + ms(10)).await;
    let id = joiner.process.id();
    world.orders.evictions.borrow_mut().insert(id, None);
    operator::insist(&world.pool(), async move |it: &Operator| it.evict(id).await).await;
    let is_named = || {
        lifecycle::snapshot(world)
            .is_some_and(|at| at.seats.iter().any(|seat| seat.name == holder.process.name()))
    };
    lifecycle::expect(world, "the holder has its name", ms(5_000), is_named).await;
}

/// The ring is proved empty while the reserve has two pages. A grab of both loses one to another
/// thread, and puts the other back. That page is free.
async fn empty_after_a_failed_grab(world: &Rc<World>) {
    let client = start_idler(world).await;
    // A grab of more than the whole pool would be refused before any page is fetched.
    _ = client.grab(1, ms(100)).await;
    _ = client.grab_anywhere(3..=3, ms(100)).await;
    let was_proved_empty = client.cache.is_proved_empty(ServerId::new(0));
    let (other, snatched) = (client.clone(), Rc::new(RefCell::new(Vec::new())));
    let hand = snatched.clone();
    let rival = Rc::new(move || hand.borrow_mut().extend(other.grab_at_once(1)));
    _ = client.grab_raced(2..=2, ms(0), Some(rival)).await;
    if was_proved_empty && client.cache.counters().put_back.get() == 1 {
        world.count_fault("put_back_at_empty_ring");
    }
    if snatched.borrow().len() == 1 && client.grab(1, ms(0)).await == Err(Refusal::Empty) {
        world.fail("false_empty", "a page that no caller has seen was overlooked".into());
    }
}

/// A client has a reserve of a server that is down, and keeps trying to connect. Its worker is
/// preempted in every grab, and must get nothing.
async fn grabs_at_a_dead_server(world: &Rc<World>) {
    let client = Client::start(world, Policy::default());
    while client.cache.levels(ServerId::new(0)).reserved == 0 {
        _ = client.grab(1, ms(0)).await;
        world.sleep(ms(1)).await;
    }
    inject(world, Kind::ServerRestart, 300_000, &client.process);
    world.sleep(ms(1_100)).await;
    let (worker, until) = (client.clone(), world.node.away.until());
    client.process.spawn(async move {
        while worker.world().now() < until {
            if worker.cache.levels(ServerId::new(0)).reserved > 0 {
                worker.world().count_fault("grab_beside_dead_reserve");
            }
            _ = worker.grab(1, ms(5)).await;
            worker.world().sleep(ms(1)).await;
        }
    });
    world.executor.sleep_until(until + ms(20_000)).await;
}

/// A client keeps being paused, so its server is often suspect when the worker wakes. The server
/// then answers while the worker is preempted. The grab must still find the reserve.
async fn grabs_at_a_suspect(world: &Rc<World>) {
    let (client, until) = (Client::start(world, Policy::default()), world.now() + ms(600_000));
    let worker = client.clone();
    client.process.spawn(async move {
        let world = worker.world();
        while world.now() < until {
            world.sleep(ms(1_000) + world.rng.up_to(ms(450))).await;
            inject(world, Kind::Pause, 200, &worker.process);
            world.sleep(ms(1)).await;
            worker.give_back(&worker.grab(1, ms(5)).await.unwrap_or_default());
        }
    });
    world.executor.sleep_until(until + ms(20_000)).await;
}
