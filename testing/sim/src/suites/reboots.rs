//! A server comes up blank, and two leaders race to format it, while a holder sleeps through it all.
//! They must format the server if its memory is gone, and must leave it alone in every other case.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use keelring_protocol::Policy;
use keelring_protocol::admin::{Format, Operator};
use keelring_protocol::base::timing::MISPLACED_LEASES;
use keelring_protocol::layout::{FORMAT_WORD, FormatWord};

use crate::Outcome;
use crate::actors::client::Client;
use crate::actors::operator::until_done;
use crate::actors::{fleet, wardens};
use crate::base::executor::{ms, us};
use crate::base::orders::NOTICE;
use crate::base::rng::Rng;
use crate::base::scenario::Scenario;
use crate::run::faults::restart_blank;
use crate::run::lifecycle::{self, expect};
use crate::world::World;
use crate::world::failpoints::Failpoint;
use crate::world::injection::{Injection, Kind};

/// Several times what a warden waits.
const LONG: Duration = ms(60_000);

/// The seeds in which a deposed leader meets a node that was removed since.
const HELD_UP: std::ops::Range<u64> = 300..304;

/// The last seeds, in which a leader freezes at each step of its format in turn.
pub(super) const FROZEN: std::ops::Range<u64> = HELD_UP.end..HELD_UP.end + 24;

scene!("reboots/late-volume", 0..8, |seed, traced| play(seed, traced, false, mount_late));

pub(super) fn run(seed: u64, traced: bool) -> Outcome {
    // The checker knows one region for each server.
    let checked = seed % 10 < 4 && !HELD_UP.contains(&seed) || FROZEN.contains(&seed);
    play(seed, traced, checked, async move |pool, world| match seed % 10 {
        _ if HELD_UP.contains(&seed) => remove_behind_a_warden(pool, world).await,
        _ if FROZEN.contains(&seed) => reboot(pool, world).await,
        0..4 => reboot(pool, world).await,
        4 => replace_the_region(pool, world).await,
        5 => mistake_the_path(world).await,
        7 if seed % 20 == 7 => wait_for_an_operator(pool, world, false).await,
        9 => wait_for_an_operator(pool, world, true).await,
        case => heal(pool, world, case).await,
    })
}

/// Runs a script on one server of a formatted pool.
fn play(
    seed: u64,
    traced: bool,
    checked: bool,
    script: impl AsyncFnOnce(&[Rc<World>], &Rc<World>) + 'static,
) -> Outcome {
    let rng = Rng::new(seed);
    let scenario = Scenario {
        rdma: rng.percent(30),
        latency: rng.pick(&[us(2), us(20), us(500)]),
        disorder: rng.pick(&[0, 20, 60]),
        drift: true,
        wake_period: ms(500),
        held_max: 2,
        checked,
        ..Scenario::calm(seed, 12, rng.pick(&[1, 3]), 1, 16)
    };
    World::run_pool(vec![scenario; rng.within(2..=3)], traced, async move |pool| {
        for world in pool {
            restart_blank(world, ms(0));
        }
        wardens::wipe(&pool[0]);
        for world in pool {
            format(pool, world).await;
        }
        // Half of the regions that are replaced have only just been formatted.
        if seed % 20 != 4 || FROZEN.contains(&seed) {
            wardens::adopt(pool).await;
        }
        script(pool, &pool[0].rng.pick(pool)).await;
    })
}

async fn format(pool: &[Rc<World>], world: &Rc<World>) {
    let (server, format) = (world.index, Format { force: false, ..lifecycle::shape(world) });
    until_done(pool, async move |it: &Operator| it.format(server, &format, &[].into()).await).await;
}

fn power_cycle(world: &Rc<World>) {
    restart_blank(world, world.rng.up_to(ms(3_000)));
}

/// Keeps a deposed leader running beside the real one. Each often dies or freezes in mid-format. Gives
/// the number of formats that have been finished on this server since.
fn start_wardens(world: &Rc<World>) -> Rc<Cell<u32>> {
    let formats = Rc::<Cell<u32>>::default();
    let (world, counted) = (world.clone(), formats.clone());
    world.clone().spawn(async move {
        let (rng, mut last) = (&world.rng, format_word(&world));
        loop {
            let leaders = || world.council.leaders.borrow();
            if leaders().iter().flat_map(|it| &it.facets).any(|it| it.life.is_dead()) {
                wardens::kill(&world, ms(0));
            }
            while leaders().len() < 2 && !world.workers_stopped.get() {
                wardens::depose(&world, ms(0));
                wardens::start(&world);
                let kinds = [Kind::Crash, Kind::Pause, Kind::Pause, Kind::Reset, Kind::Stall];
                let fault = Injection { kind: rng.pick(&kinds), span: rng.up_to(ms(15_000)) };
                let failpoint = Failpoint::at_step("format", rng.within(0..=150), fault);
                if FROZEN.contains(&world.scenario.seed) {
                    let place = 3 * (world.scenario.seed - FROZEN.start) as usize;
                    let freeze = Failpoint::at_step(
                        "format",
                        place,
                        Injection { kind: Kind::Pause, span: ms(15_000) },
                    );
                    world.failpoints.arm(freeze.only_for(&wardens::leader(&world)));
                } else if rng.percent(50) {
                    world.failpoints.arm(failpoint.only_for(&wardens::leader(&world)));
                }
            }
            let word = format_word(&world);
            if FormatWord::IDS.contains(&word.0) && std::mem::replace(&mut last, word) != word {
                counted.update(|count| count + 1);
            } else if word.is_claim() && wardens::leader(&world).time() > world.now() + ms(1_000) {
                // The leader is frozen in mid-format. Its successor takes over, and then it wakes.
                wardens::depose(&world, ms(0));
                wardens::start(&world);
                world.count_fault("revival_interrupted");
            }
            world.sleep(ms(100)).await;
        }
    });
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
    let (formats, old_lease) = (start_wardens(world), sleeper.lease());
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
    }
    let has_rejoined = || sleeper.is_served.get() && sleeper.lease() != old_lease;
    expect(world, "the sleeper has a new lease", 2 * LONG, has_rejoined).await;
    lifecycle::conclude_pool(pool).await;
}

/// A leader formats a server, and is then deposed. The server goes down, is removed by force, and comes
/// back. That leader must not vouch for this run of the node.
async fn remove_behind_a_warden(pool: &[Rc<World>], world: &Rc<World>) {
    power_cycle(world);
    world.sleep(LONG).await;
    // Its first failed commit would end it. So half of the time it sleeps until the node is back, and is then the
    // only leader that reaches that node, and reaches no other.
    let (is_hidden, leader) = (world.scenario.seed.is_multiple_of(2), wardens::leader(world));
    let cut_leader_from = |server: &Rc<World>| {
        if is_hidden {
            wardens::leader(server).requests_cut.begin(world.now(), 2 * LONG);
        }
    };
    pool.iter().filter(|it| it.index != world.index).for_each(cut_leader_from);
    if is_hidden {
        world.council.is_scripted.set(true);
        world.inject(Injection { kind: Kind::Pause, span: LONG }, &leader);
        // A command that asked it would wait until the node is back.
        world.council.leaders.take();
    }
    wardens::depose(world, ms(0));
    world.node.restart(world.now(), LONG);
    remove(pool, world.index).await;
    cut_leader_from(world);
    world.executor.sleep_until(world.node.away.until() + NOTICE).await;
    if !wardens::is_unstamped(world) {
        world.fail("guessed", "a node that has missed its removal counts as caught up".into());
    }
}

async fn remove(pool: &[Rc<World>], server: usize) {
    until_done(pool, async move |it: &Operator| it.drain(server).await).await;
    until_done(pool, async move |it: &Operator| it.remove(server, true).await).await;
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

/// The wardens need no other server's word.
async fn heal(pool: &[Rc<World>], world: &Rc<World>, case: u64) {
    match case {
        6 => restart_blank(world, ms(0)),
        7 => pool.iter().for_each(power_cycle),
        _ => {
            pool.iter().for_each(|other| other.node.restart(world.now(), ms(0)));
            power_cycle(world);
        }
    }
    let client = Client::start_on(pool, Policy::PLAIN);
    let is_served = || client.iter().all(|facet| facet.is_served.get());
    expect(world, "every server lends again", ms(25_000), is_served).await;
}

async fn wait_for_an_operator(pool: &[Rc<World>], world: &Rc<World>, is_removed: bool) {
    if is_removed {
        world.node.restart(world.now(), LONG);
        remove(pool, world.index).await;
        power_cycle(world);
        world.executor.sleep_until(world.node.away.until()).await;
    } else {
        let old = world.node.memory.borrow().clone();
        power_cycle(world);
        world.node.memory.replace(old);
        world.node.set_word(world.rng.pick(&[0, 8, 32]), 7);
    }
    start_wardens(world);
    let case = if is_removed { "it was removed" } else { "its region holds something" };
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

/// The node runs for a long time before its volume is mounted. Neither the wardens nor a holder may give that memory up.
async fn mount_late(pool: &[Rc<World>], world: &Rc<World>) {
    let holder = start_holder(pool, world).await;
    let (lease, blank) = (holder.lease(), vec![0; world.node.memory.borrow().len()]);
    world.node.restart(world.now(), ms(0));
    let volume = world.node.memory.replace(blank);
    start_wardens(world);
    expect_untouched(world, "its machine has not rebooted").await;
    move_back(world, volume);
    expect(world, "the old region serves again", NOTICE, || holder.is_served.get()).await;
    if holder.lease() != lease {
        world.fail("evicted", "a blank stand-in has cost a holder its lease".into());
    }
}

/// The node has the wrong path for a long time.
async fn mistake_the_path(world: &Rc<World>) {
    start_wardens(world);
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
    start_wardens(world);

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
    if !wardens::is_unstamped(world) {
        world.fail("double_hold", "the leader has stamped a region that was replaced".into());
    }
}
