//! Scripts for the cache between the workers and the background thread: grabs that compete for too
//! few pages, grabs that are raced, and calls that must not wait for a timer.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{join, join3};
use keelring_protocol::client::cache::Handle;
use keelring_protocol::{Policy, ServerId};

use super::ordeals::grab_all;
use crate::Outcome;
use crate::actors::client::Client;
use crate::base::executor::ms;
use crate::base::rng::Rng;
use crate::base::scenario::Scenario;
use crate::checker::REFUSAL_LIMIT;
use crate::run::faults;
use crate::run::lifecycle;
use crate::world::World;
use crate::world::failpoints::Failpoint;
use crate::world::injection::{Injection, Kind};

/// The seeds after which the scripts repeat, with other details.
pub(super) const COUNT: u64 = 8;

/// The pages of each server.
const PAGES: usize = 64;

/// The deadline of a caller that has chosen to wait.
const PATIENCE: Duration = ms(20_000);

/// The longest that large grabs may keep a client from a single page.
const STARVATION_MAX: Duration = ms(2_000);

/// How often a raced grab loses its race, if it gets so many attempts.
const RACES: usize = 3;

/// Time for a few dozen round trips, and far less than any timer's period.
const AT_ONCE: Duration = ms(3);

pub(super) fn run(seed: u64, traced: bool) -> Outcome {
    let rng = Rng::new(seed);
    let scenario = Scenario {
        keep_alive: rng.percent(50),
        drift: rng.percent(50),
        lockstep: rng.pick(&[0, 100]),
        ..Scenario::calm(seed, PAGES as u32, rng.pick(&[1, 4, 8]), rng.pick(&[1, 2]), 8)
    };
    let script = seed % COUNT;
    let servers = if script < 4 { 2 } else { 1 };
    World::run_pool(vec![scenario; servers], traced, async move |pool| {
        pool.iter().for_each(lifecycle::supervise);
        let world = pool[0].clone();
        pool[0].spawn(async move {
            world.sleep(10 * PATIENCE).await;
            world.fail("hung", "a call never ended".into());
        });
        match script {
            0 if (seed / COUNT).is_multiple_of(2) => two_large_grabs(pool, PAGES * 3 / 4).await,
            0 => two_large_grabs(pool, PAGES / 2 + 1).await,
            1 => two_large_grabs(pool, PAGES * 5 / 4).await,
            2 => raced_before_an_outage(pool).await,
            3 => raced_for_good(pool).await,
            4 => own_returns(&pool[0]).await,
            5 => old_finding(&pool[0]).await,
            6 => distant_giver(&pool[0]).await,
            _ => wake_ups(&pool[0]).await,
        }
        lifecycle::conclude_pool(pool).await;
    })
}

/// Starts a client, and waits until it has settled down on every server.
async fn start(pool: &[Rc<World>], policy: Policy) -> Rc<Client> {
    let client = Client::start_on(pool, policy).remove(0);
    pool[0].sleep(ms(1_000) + pool[0].rng.up_to(ms(500))).await;
    client
}

fn pause(server: &World, span: Duration) {
    server.inject(Injection { kind: Kind::ServerPause, span }, &server.clients()[0].process);
}

/// One of two servers is down, so nobody can prove the pool empty. Two clients each wait for `count`
/// pages, and the other server has too few for both. A third client must be served all along, and
/// one of the two must succeed if that server has enough for one.
async fn two_large_grabs(pool: &[Rc<World>], count: usize) {
    let (world, policy) = (&pool[0], Policy::default());
    let (first, second, third) =
        join3(start(pool, policy), start(pool, policy), start(pool, policy)).await;
    pause(&pool[1], PATIENCE + ms(3_000));
    world.sleep(ms(1_500)).await;

    let (until, successes) = (world.now() + PATIENCE, Cell::new(0));
    let large = async |client: &Client| {
        let outcome = client.grab_anywhere(count..=count, PATIENCE).await;
        successes.update(|count| count + usize::from(outcome.is_ok()));
    };
    let small = async {
        let mut served_at = world.now();
        while world.now() < until {
            if let Ok(pages) = third.grab_anywhere(1..=1, ms(5)).await {
                third.give_back_anywhere(&pages);
                served_at = world.now();
            } else if world.now() > served_at + STARVATION_MAX {
                world.fail("hung", format!("large grabs have starved {}", third.process));
            }
            world.sleep(ms(20)).await;
        }
    };
    join3(large(&first), large(&second), small).await;
    if successes.get() != usize::from(count <= PAGES) {
        world.fail("hung", format!("{} grabs of {count} pages succeeded", successes.get()));
    }
}

/// Makes an exact grab. At each of its first attempts to pop the pages, another thread snatches so
/// many that one is lacking. That thread keeps the pages of its first race, and returns the others.
async fn raced_grab(client: &Rc<Client>, count: usize) -> Option<Vec<Handle>> {
    let (rival, races) = (client.clone(), Cell::new(0));
    let race = move || {
        let earlier = races.replace(races.get() + 1);
        if earlier < RACES {
            let levels = rival.cache.server_numbers().map(|at| rival.cache.levels(at));
            let reserved: u64 = levels.map(|levels| levels.reserved).sum();
            let pages = rival.grab_at_once(reserved as usize + 1 - count);
            if earlier > 0 {
                rival.give_back_anywhere(&pages);
            }
        }
    };
    client.grab_raced(count..=count, PATIENCE, Some(Rc::new(race))).await.ok()
}

/// A grab is raced for the pages of a server that then falls silent. When the other
/// server has pages at last, the grab must not hand out those of the silent server.
async fn raced_before_an_outage(pool: &[Rc<World>]) {
    let world = &pool[0];
    let holder = start(pool, Policy::PLAIN).await;
    let all = holder.grab_anywhere(2 * PAGES..=2 * PAGES, PATIENCE).await.unwrap_or_default();
    let (silent, other): (Vec<_>, Vec<_>) =
        all.iter().partition(|page| page.server() == ServerId::new(0));
    let client = start(pool, Policy::PLAIN).await;
    holder.give_back_anywhere(&silent[..8]);
    world.sleep(ms(100)).await;

    // While a server is silent, nobody can prove the pool empty, so the grab goes on waiting.
    pause(&pool[1], ms(2_000));
    let outage = async {
        while !world.counts.borrow().faults.contains_key("grab_waited_after_race") {
            world.sleep(ms(1)).await;
        }
        pause(world, ms(5_000));
        holder.give_back_anywhere(&other[..16]);
    };
    if join(raced_grab(&client, 8), outage).await.0.is_none() {
        world.fail("hung", format!("{} got nothing, although pages came", client.process));
    }
}

/// A grab of all that one server has is raced, and the other server is down. So that grab cannot
/// succeed, and is not refused before its deadline either. Its pages must not wait with it.
async fn raced_for_good(pool: &[Rc<World>]) {
    let world = &pool[0];
    let (client, other) = join(start(pool, Policy::PLAIN), start(pool, Policy::PLAIN)).await;
    pause(&pool[1], PATIENCE + ms(3_000));
    world.sleep(ms(1_500)).await;
    let small = async {
        world.sleep(ms(1_000)).await;
        if other.grab_anywhere(1..=1, STARVATION_MAX).await.is_err() {
            world.fail("hung", format!("a raced grab has starved {}", other.process));
        }
    };
    join(raced_grab(&client, PAGES), small).await;
}

/// A client has the whole pool. Whatever it returns it can grab again, and is not told "empty".
/// That also holds beside a flush, which sends the page through the ring while the grab sweeps.
async fn own_returns(world: &Rc<World>) {
    let client = start(std::slice::from_ref(world), Policy::default()).await;
    let mut pages = grab_all(&client).await;
    for round in 0..40 {
        world.sleep(world.rng.up_to(ms(500))).await;
        client.give_back(&[pages.swap_remove(0)]);
        let flush = async {
            if round >= 20 {
                client.flush().await;
            }
        };
        match join(flush, client.grab(1, REFUSAL_LIMIT)).await.1 {
            Ok(page) => pages.extend(page),
            Err(refusal) => world.fail("false_empty", format!("{refusal:?} after a return")),
        }
    }
}

/// A client has found the pool empty. Then a batch is given that a taker skips, so the counters never
/// show it. The client must not go on passing its old finding to its workers.
async fn old_finding(world: &Rc<World>) {
    let start = || start(std::slice::from_ref(world), Policy::PLAIN);
    let (giver, taker, client) = join3(start(), start(), start()).await;
    let pages = grab_all(&giver).await;
    world.sleep(ms(1_000)).await;
    // A client that was refused a single page would go on looking for one.
    _ = client.grab_anywhere(2..=2, REFUSAL_LIMIT).await;
    world.sleep(ms(1_000)).await;

    let pause = Injection { kind: Kind::Pause, span: ms(600) };
    giver.give_back(&pages[..1]);
    world.failpoints.spring(Failpoint::at_step("give.commit", 0, pause)).await;
    _ = taker.grab_anywhere(2..=2, ms(5)).await;
    world.sleep(pause.span + ms(1_500)).await;
    // The checker judges the refusal.
    client.grab_at_once(1);
}

/// A distant client returns a page while a near client sweeps for one again and again. The sweeps
/// must leave the giver time to use its ticket.
async fn distant_giver(world: &Rc<World>) {
    let start = || start(std::slice::from_ref(world), Policy::PLAIN);
    let (giver, taker) = join(start(), start()).await;
    let pages = grab_all(&giver).await;
    faults::slow_link(&giver.process, ms(200), ms(6_000));
    giver.give_back(&pages[..1]);
    let until = world.now() + ms(3_000);
    while taker.grab(1, ms(5)).await.is_err() {
        if world.now() > until {
            return world.fail("late_return", format!("sweeps keep {} from giving", giver.process));
        }
        world.sleep(ms(5)).await;
    }
}

/// The background thread of an idle client sleeps until its next renewal. A grab, a refusal, a
/// flush, and a return that may not linger must each wake it.
async fn wake_ups(world: &Rc<World>) {
    let pool = std::slice::from_ref(world);
    let batch = world.scenario.geometry.batch as usize;
    let plain = start(pool, Policy::PLAIN).await;
    let lingering = start(pool, Policy::default().with_reserve(ms(0))).await;
    let rest = async || world.sleep(ms(1_000) + world.rng.up_to(ms(500))).await;
    let expect = |is_done: bool, what: &str| {
        if !is_done {
            world.fail("hung", format!("{what} waited for a timer"));
        }
    };

    let pages = plain.grab_anywhere(batch..=batch, AT_ONCE).await;
    expect(pages.is_ok(), "a grab");
    rest().await;
    plain.give_back_anywhere(&pages.unwrap_or_default());
    world.sleep(AT_ONCE).await;
    expect(plain.cache.returned() == batch as u64, "a return");

    lingering.grab_at_once(1);
    world.sleep(AT_ONCE).await;
    let page = lingering.grab_at_once(1);
    expect(page.len() == 1, "the refill for a refused grab");
    rest().await;
    lingering.give_back_anywhere(&page);
    world.sleep(AT_ONCE).await;
    let began = world.now();
    lingering.flush().await;
    expect(world.now() < began + AT_ONCE, "a flush");
}
