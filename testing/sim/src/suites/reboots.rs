//! A server comes up blank, and two wardens race to format it, while a holder sleeps through it all.
//! The wardens must format the server after a reboot, and must leave it alone in every other case.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use keelring_protocol::admin::{Format, Operator, Revival};
use keelring_protocol::base::timing::MISPLACED_LEASES;
use keelring_protocol::layout::{FORMAT_WORD, FormatWord};
use keelring_protocol::{Policy, Server};
use keelring_verbs::{ConnectError, Fabric, Pending, Session};

use crate::Outcome;
use crate::actors::client::Client;
use crate::actors::fleet;
use crate::actors::operator::{self, address, troubled, until_done};
use crate::base::executor::{Signal, ms, us};
use crate::base::orders::NOTICE;
use crate::base::rng::Rng;
use crate::base::scenario::Scenario;
use crate::machines::direct::{Direct, at_once};
use crate::run::faults::restart_blank;
use crate::run::lifecycle::{self, expect};
use crate::world::World;
use crate::world::injection::{Injection, Kind};

/// Several times what a warden waits.
const LONG: Duration = ms(60_000);

/// The last seeds, in which a warden is held up after its format.
pub(super) const HELD_UP: std::ops::Range<u64> = 300..304;

pub(super) fn run(seed: u64, traced: bool) -> Outcome {
    let rng = Rng::new(seed);
    let scenario = Scenario {
        rdma: rng.percent(30),
        latency: rng.pick(&[us(2), us(20), us(500)]),
        disorder: rng.pick(&[0, 20, 60]),
        drift: true,
        wake_period: ms(500),
        held_max: 2,
        // The checker knows one region for each server.
        checked: seed % 10 < 4 && !HELD_UP.contains(&seed),
        ..Scenario::calm(seed, 12, rng.pick(&[1, 3]), 1, 16)
    };
    World::run_pool(vec![scenario; rng.within(2..=3)], traced, async move |pool| {
        for world in pool {
            restart_blank(world, ms(0));
        }
        for world in pool {
            format(pool, world).await;
        }
        let world = &pool[0].rng.pick(pool);
        match seed % 10 {
            _ if HELD_UP.contains(&seed) => remove_behind_a_warden(pool, world).await,
            0..4 => reboot(pool, world).await,
            4 => replace_the_region(pool, world).await,
            5 => mistake_the_path(pool, world).await,
            case => wait_for_an_operator(pool, world, case).await,
        }
    })
}

async fn format(pool: &[Rc<World>], world: &Rc<World>) {
    let (server, format) = (world.index, Format { force: false, ..lifecycle::shape(world) });
    until_done(pool, async move |it: &Operator| it.format(server, &format, &[].into()).await).await;
}

fn power_cycle(world: &Rc<World>) {
    world.node.boot.update(|boot| boot + 1);
    restart_blank(world, world.rng.up_to(ms(3_000)));
}

/// Starts two wardens that look at the server now and then. Each dies or freezes quite often, and
/// is started again. Gives the number of formats that they have finished.
fn start_wardens(pool: &[Rc<World>], world: &Rc<World>) -> Rc<Cell<u32>> {
    let formats = Rc::<Cell<u32>>::default();
    for _ in 0..2 {
        let (pool, world, formats) = (pool.to_vec(), world.clone(), formats.clone());
        world.clone().spawn(async move {
            loop {
                let period = ms(1_000).as_nanos() as u64;
                let next = (world.now().as_nanos() as u64).next_multiple_of(period);
                let lag = world.rng.up_to(30 * world.scenario.latency);
                world.executor.sleep_until(Duration::from_nanos(next) + lag).await;
                let (server, address) = (world.index, address(&world));
                let revive = async move |it: &Operator| it.revive(server, &address).await;
                match troubled(&pool, server, revive).await {
                    Some(Ok(Revival::Formatted)) => formats.update(|count| count + 1),
                    Some(Err(_)) => world.count_fault("warden_lost_a_race"),
                    _ => {}
                }
            }
        });
    }
    formats
}

fn format_word(world: &World) -> FormatWord {
    FormatWord(world.node.word(FORMAT_WORD))
}

/// A client that has a seat on this server, and holds some pages.
async fn start_holder(pool: &[Rc<World>], world: &Rc<World>) -> Rc<Client> {
    let holder = Client::start_on(pool, Policy::PLAIN).remove(world.index);
    expect(world, "the holder has a seat", NOTICE, || holder.is_served.get()).await;
    _ = holder.grab_anywhere(1..=8, NOTICE).await;
    holder
}

async fn reboot(pool: &[Rc<World>], world: &Rc<World>) {
    let (sleeper, awake) = (start_holder(pool, world).await, fleet::start_client(world));
    world.sleep(ms(1_000) + world.rng.up_to(ms(1_000))).await;
    let (formats, old_lease) = (start_wardens(pool, world), sleeper.lease());
    let span = world.rng.up_to(LONG);
    world.inject(Injection { kind: Kind::Pause, span }, &sleeper.process);

    for round in 1..=world.rng.pick(&[1, 2]) {
        power_cycle(world);
        let due = world.node.started_at.get() + MISPLACED_LEASES * world.scenario.geometry.lease;
        world.executor.sleep_until(due).await;
        if format_word(world) != FormatWord::BLANK {
            world.fail("guessed", "a warden did not wait for four leases".into());
        }
        expect(world, "the server lends again", 2 * LONG, || awake.is_served.get()).await;
        world.count_fault("server_revived");
        if formats.get() > round {
            world.fail("lost", "both wardens have formatted the server".into());
        }
        // A warden spreads the record of the format, if its author has died too soon.
        until_done(pool, async |it: &Operator| it.request_key_reload().await).await;
    }
    let has_rejoined = || sleeper.is_served.get() && sleeper.lease() != old_lease;
    expect(world, "the sleeper has a new lease", 2 * LONG, has_rejoined).await;
    lifecycle::conclude_pool(pool).await;
}

/// A way to a node on which a connection waits for `resume` once the region is formatted.
struct HeldUp {
    fabric: Box<dyn Fabric>,
    world: Rc<World>,
    resume: Rc<Signal>,
}

impl Fabric for HeldUp {
    fn connect(&self) -> Pending<'_, Result<Rc<dyn Session>, ConnectError>> {
        Box::pin(async {
            if format_word(&self.world) != FormatWord::BLANK {
                self.resume.wait().await;
            }
            self.fabric.connect().await
        })
    }
}

/// A warden formats a server, hears that it is still a member, and is then held up. The server goes
/// down, is removed by force, and comes back. The warden must not vouch for that run of the node.
async fn remove_behind_a_warden(pool: &[Rc<World>], world: &Rc<World>) {
    power_cycle(world);
    world.sleep(LONG).await;
    let (server, resume) = (world.index, Rc::<Signal>::default());
    let (address, first) = (address(world), Cell::new(Some((world.clone(), resume.clone()))));
    let warden = operator::start(pool, async move |it: &Operator| {
        let dial = |number, address: &str| match ((it.dial)(number, address), first.take()) {
            (node, Some((world, resume))) => {
                Server { fabric: Box::new(HeldUp { fabric: node.fabric, world, resume }), ..node }
            }
            (node, None) => node,
        };
        Operator { dial: &dial, ..*it }.revive(server, &address).await
    });
    world.sleep(NOTICE).await;
    world.node.restart(world.now(), LONG);
    until_done(pool, async move |it: &Operator| it.drain(server).await).await;
    until_done(pool, async move |it: &Operator| it.remove(server, true).await).await;
    world.executor.sleep_until(world.node.away.until()).await;
    assert!(!warden.has_ended(), "the warden is held up");
    resume.raise();
    assert_eq!(warden.outcome().await, Ok(Revival::Formatted));
    let conn = at_once(Direct(world.env.clone()).server().open()).expect("it is formatted");
    if conn.has_caught_up() {
        world.fail("guessed", "a node that has missed its removal counts as caught up".into());
    }
}

/// Fails if anybody changes the region for a long time.
async fn expect_untouched(world: &Rc<World>, case: &str) {
    let before = world.node.memory.borrow().clone();
    world.sleep(LONG).await;
    if *world.node.memory.borrow() != before {
        world.fail("guessed", format!("a warden has formatted a server although {case}"));
    }
    world.count_fault("revival_refused");
}

async fn wait_for_an_operator(pool: &[Rc<World>], world: &Rc<World>, case: u64) {
    let others = || pool.iter().filter(|other| other.index != world.index);
    let case = match case {
        6 => {
            restart_blank(world, ms(0));
            "its machine has not rebooted"
        }
        7 if world.rng.percent(50) => {
            pool.iter().for_each(power_cycle);
            "the whole pool is blank"
        }
        7 => {
            let old = world.node.memory.borrow().clone();
            power_cycle(world);
            world.node.memory.replace(old);
            world.node.set_word(world.rng.pick(&[0, 8, 32]), 7);
            "its region holds something"
        }
        8 => {
            others().for_each(|other| other.node.restart(world.now(), ms(0)));
            power_cycle(world);
            "no other server has caught up"
        }
        _ => {
            let server = world.index;
            world.node.restart(world.now(), LONG);
            until_done(pool, async move |it: &Operator| it.drain(server).await).await;
            until_done(pool, async move |it: &Operator| it.remove(server, true).await).await;
            power_cycle(world);
            world.executor.sleep_until(world.node.away.until()).await;
            "it was removed"
        }
    };
    start_wardens(pool, world);
    expect_untouched(world, case).await;
}

/// Starts the node on a blank region at another path, and gives the memory that it served before.
fn move_away(world: &Rc<World>) -> Vec<u8> {
    let old = world.node.memory.borrow().clone();
    world.node.place.set(2);
    restart_blank(world, ms(0));
    old
}

fn move_back(world: &Rc<World>, memory: Vec<u8>) {
    world.node.place.set(1);
    world.node.restart(world.now(), ms(0));
    world.node.memory.replace(memory);
}

/// The node has the wrong path for a long time, whether or not its machine has rebooted.
async fn mistake_the_path(pool: &[Rc<World>], world: &Rc<World>) {
    start_wardens(pool, world);
    world.node.boot.update(|boot| boot + world.rng.below(2));
    move_away(world);
    expect_untouched(world, "its node has another path").await;
}

/// An operator formats a node that has the wrong path. The node then returns to the old region.
async fn replace_the_region(pool: &[Rc<World>], world: &Rc<World>) {
    let sleeper = start_holder(pool, world).await;
    let span = ms(2_000) + world.rng.up_to(ms(8_000));
    world.inject(Injection { kind: Kind::Pause, span }, &sleeper.process);
    let old = move_away(world);
    format(pool, world).await;
    let holder = start_holder(pool, world).await;
    let lease = holder.lease();
    move_back(world, old);
    start_wardens(pool, world);

    let newcomer = Client::start_on(pool, Policy::PLAIN).remove(world.index);
    world.sleep(span + NOTICE).await;
    let is_served = |client: &Rc<Client>| client.is_served.get();
    if newcomer.opened_at.get().is_some() || [&sleeper, &holder].into_iter().any(is_served) {
        world.fail("double_hold", "a region that was replaced lends again".into());
    }
    if holder.lease() != lease {
        world.fail("evicted", "the old region has cost a holder of the new one its lease".into());
    }
    world.count_fault("replaced_region_refused");
    let server = world.index;
    let confirm = async move |it: &Operator| it.confirm(server).await;
    if operator::start(pool, confirm).outcome().await.is_ok() {
        world.fail("double_hold", "an operator could confirm a region that was replaced".into());
    }
}
