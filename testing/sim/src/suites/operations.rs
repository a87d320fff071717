//! Storms on several servers, while an operator sets limits, evicts clients, and drains, removes
//! and adds servers. About half of the operator's commands are killed on the way, and run again.

use std::rc::Rc;
use std::time::Duration;

use keelring_protocol::admin::{ChangeError, Format, Operator};
use keelring_protocol::map::{Limit, Map};

use super::{pools, storms};
use crate::Outcome;
use crate::actors::operator::{self, address, insist};
use crate::actors::{fleet, wardens};
use crate::base::executor::{Time, ms};
use crate::base::rng::Rng;
use crate::base::trace::trace;
use crate::run::faults::restart_blank;
use crate::run::lifecycle;
use crate::world::World;
use crate::world::failpoints::Failpoint;
use crate::world::injection::{Injection, Kind};

pub(super) fn run(seed: u64, traced: bool) -> Outcome {
    let rng = Rng::new(seed);
    storms::run_beside(pools::scenarios(seed, &rng), &rng, traced, operate)
}

pub(super) async fn operate(pool: &[Rc<World>], length: Duration) {
    let (world, last) = (&pool[0], &pool[pool.len() - 1]);
    if world.rng.percent(30) {
        // The pool begins without its last server, and no pool file ever lists that one.
        world.orders.unlisted.set(Some(last.index));
        crate::run::lifecycle::format_at_once(pool);
        last.lends_since.set(Some(Time::MAX));
        switch_off(last);
        world.sleep(world.rng.up_to(length / 2)).await;
        add(pool, last).await;
    }
    if world.rng.percent(50) {
        wardens::harass(world, length.saturating_sub(world.now()));
    }
    while world.now() < length {
        world.sleep(world.rng.up_to(ms(2_000))).await;
        match world.rng.below(4) {
            0 => set_limit(pool, Some(world.rng.within(0..=12))).await,
            1 => evict(pool).await,
            // A pool file is of use only while one of its servers is left.
            _ if world.orders.unlisted.get().is_some() && pool.len() == 2 => {
                withdraw(pool, last).await
            }
            _ => withdraw(pool, &world.rng.pick(pool)).await,
        }
    }
    set_limit(pool, None).await;
}

pub(super) async fn set_limit(pool: &[Rc<World>], pages: Option<usize>) {
    let (world, limit) = (&pool[0], pages.map(|pages| Limit::Pages(pages as u64)));
    trace!(world, "operator", "sets the limit {limit:?}");
    world.orders.limit.take();
    let earlier = world.orders.limits_ordered.borrow().len();
    world.orders.limits_ordered.borrow_mut().extend(pages.map(|pages| (pages, None)));
    insist(pool, async move |it: &Operator| it.set_limit(Map::EVERY_CLIENT, limit).await).await;
    for (_, replaced_at) in &mut world.orders.limits_ordered.borrow_mut()[..earlier] {
        replaced_at.get_or_insert(world.now());
    }
    world.orders.limit.set(pages.map(|pages| (pages, world.now())));
}

async fn evict(pool: &[Rc<World>]) {
    let (world, clients) = (&pool[0], pool[0].clients());
    if clients.is_empty() {
        return;
    }
    let victim = world.rng.pick(&clients).process.clone();
    trace!(world, "operator", "evicts {victim}");
    let id = victim.id();
    world.orders.evictions.borrow_mut().entry(id).or_default();
    if world.rng.percent(50) {
        // The victim's writes are still on their way, or it sleeps until its seats are free again.
        let kind = world.rng.pick(&[Kind::StallData, Kind::Pause]);
        world.inject(Injection { kind, span: world.rng.up_to(ms(10_000)) }, &victim);
    }
    insist(pool, async move |it: &Operator| it.evict(id).await).await;
    world.orders.evictions.borrow_mut().insert(id, Some(world.now()));
}

/// Drains a server, removes it if its holders let go in time, and then makes it lend again.
async fn withdraw(pool: &[Rc<World>], world: &Rc<World>) {
    let server = world.index;
    trace!(world, "operator", "drains server {server}");
    if world.rng.percent(50) {
        // A newcomer has seen that the server lends, and takes its seat only much later.
        let pause = Injection { kind: Kind::Pause, span: world.rng.up_to(ms(2_000)) };
        let newcomer = fleet::start_client(world);
        world.failpoints.arm(Failpoint::at_step("join", 0, pause).only_for(&newcomer.process));
        world.sleep(ms(5)).await;
    }
    world.lends_since.set(Some(Time::MAX));
    insist(pool, async move |it: &Operator| it.drain(server).await).await;

    let remove = async move |it: &Operator| it.remove(server, false).await;
    let gives_up_at = world.now() + world.rng.up_to(ms(8_000));
    let is_removed = loop {
        match operator::run(pool, remove).await {
            Ok(_) => break true,
            // Only this answer proves that no earlier attempt has removed the server.
            Err(ChangeError::InUse(_)) if world.now() >= gives_up_at => break false,
            Err(_) => world.sleep(world.rng.up_to(ms(400))).await,
        }
    };
    if is_removed {
        trace!(world, "operator", "has removed server {server}");
        world.count_fault("server_removed");
        world.is_removed.set(true);
        world.checker(|checker| checker.removed());
        insist(pool, remove).await;
        // The node runs on for a while, and must lend nothing to those who are late.
        world.sleep(world.rng.up_to(ms(3_000))).await;
        switch_off(world);
    } else {
        world.count_fault("undrain");
    }
    add(pool, world).await;
}

pub(super) fn switch_off(world: &Rc<World>) {
    world.is_removed.set(true);
    restart_blank(world, world.rng.up_to(ms(500)));
}

pub(super) async fn add(pool: &[Rc<World>], world: &Rc<World>) {
    trace!(world, "operator", "adds server {}", world.index);
    if world.is_removed.take() {
        world.count_fault("server_added");
    }
    let (address, format) = (address(world), Format { force: false, ..lifecycle::shape(world) });
    insist(pool, async move |it: &Operator| it.add(&address, &format).await).await;
    world.lends_since.set(Some(world.now()));
}
