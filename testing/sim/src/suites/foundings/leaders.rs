//! The wardens' leader mends what commands and servers have missed, and its own failures undo nothing.

use std::rc::Rc;

use futures_util::future::join_all;
use keelring_protocol::Policy;
use keelring_protocol::admin::Operator;
use keelring_protocol::layout::ServerState;
use keelring_protocol::map::{self, Command, Limit, Order, State};

use super::{
    Changed, Client, FOR_GOOD, NOTICE, World, address, adopt, expect_failure, expect_leases_kept,
    expect_no_seat, expect_served, format, format_all, lifecycle, memory, ms, pause, power_cycle,
    read, remove, restart_blank, scenario, serve, silence, start_client, until_done,
};
use crate::actors::operator::{self, Running};
use crate::actors::wardens::{self, Tapped};
use crate::base::executor::Signal;
use crate::base::rng::Rng;
use crate::{Outcome, fabric};

scene!("foundings/old-disks", 0..40, |seed, traced| play(seed, traced, restart_on_old_disks));
scene!("foundings/lonely-map", 0..4, |seed, traced| play(seed, traced, forget_a_lonely_map));
scene!("foundings/blank-witness", 0..4, |seed, traced| play(seed, traced, restart_beside_a_blank));
scene!("foundings/half-a-removal", 0..12, |seed, traced| play(seed, traced, hold_a_removal_up));
scene!("foundings/half-a-format", 0..24, |seed, traced| play(seed, traced, hold_a_format_up));
scene!("foundings/running-on", 0..4, |seed, traced| play(seed, traced, remove_a_paused_node));
scene!("foundings/untold-revival", 0..4, |seed, traced| play(seed, traced, revive_alone));
scene!("foundings/outdated-file", 0..60, |seed, traced| play(seed, traced, outlive_a_power_cycle));
scene!("foundings/no-majority", 0..8, |seed, traced| play(seed, traced, lose_the_majority));
scene!("foundings/wiped-witnesses", 0..4, |seed, traced| play(seed, traced, wipe_a_removal));
scene!("foundings/half-an-addition", 0..4, |seed, traced| play(seed, traced, miss_a_reservation));
scene!("foundings/stamped-witness", 0..4, |seed, traced| play(seed, traced, stamp_a_witness));
scene!("foundings/second-addition", 0..4, |seed, traced| play(seed, traced, overtake_an_addition));
scene!("foundings/earlier-pool", 0..8, |seed, traced| play(
    seed,
    traced,
    start_from_an_earlier_pool
));
scene!("foundings/rival-wardens", 0..8, |seed, traced| play(seed, traced, split_a_new_pool));

/// Runs a script on three servers that the wardens have adopted.
fn play(seed: u64, traced: bool, script: impl AsyncFn(&[Rc<World>], u64) + 'static) -> Outcome {
    World::run_pool(vec![scenario(seed, &Rng::new(seed)); 3], traced, async move |pool| {
        power_cycle(pool);
        format_all(pool, false).await;
        adopt(pool).await;
        script(pool, seed).await;
    })
}

async fn set_limit(pool: &[Rc<World>], name: &'static str) {
    until_done(pool, async move |it: &Operator| it.set_limit(name, Some(Limit::Pages(5))).await)
        .await;
}

/// Sets limits that only the servers beside the `paused` ones get, and then stops the wardens.
async fn set_limits_without(pool: &[Rc<World>], paused: &[Rc<World>], names: &[&'static str]) {
    paused.iter().for_each(|world| pause(world));
    for name in names {
        set_limit(pool, name).await;
    }
    wardens::kill(&pool[0], FOR_GOOD);
    pool[0].sleep(ms(60_000)).await;
}

async fn expect_limits(pool: &[Rc<World>], names: &[&str]) {
    pool[0].sleep(ms(60_000) + NOTICE).await;
    let now = read(pool).await;
    if let Some(name) = names.iter().find(|name| now.map.limit_of(name).is_none()) {
        pool[0].fail("over_limit", format!("the confirmed limit {name:?} is lost"));
    } else if now.copies.values().any(|is_current| *is_current != Ok(true)) {
        pool[0].fail("stuck", format!("not every server has the map: {:?}", now.copies));
    }
}

async fn restart_on_old_disks(pool: &[Rc<World>], seed: u64) {
    let (world, old) = (&pool[0], pool[0].council.state.clone().into_inner());
    let (disks, silent, kept): (_, &[_], &[_]) = match seed % 5 {
        case @ (0 | 1) => {
            set_limits_without(pool, &[], &["a"]).await;
            (if case == 0 { old } else { State::default() }, &[], &["a"])
        }
        // The servers that answer prove that the wardens have forgotten something, but not what.
        2 => {
            set_limits_without(pool, &pool[..2], &["a"]).await;
            (State::default(), &pool[2..], &["a"])
        }
        3 => {
            set_limits_without(pool, &pool[..1], &["a"]).await;
            (old, &pool[1..], &["a"])
        }
        // Nobody who answers can know of these limits. They must not beat one that is confirmed later.
        _ => {
            set_limits_without(pool, &pool[..2], &["a", "b", "c", "d"]).await;
            (old, &pool[2..], &[])
        }
    };
    silent.iter().for_each(|world| pause(world));
    wardens::restart_with(world, disks, ms(0));
    set_limit(pool, "later").await;
    expect_limits(pool, &[kept, &["later"]].concat()).await;
}

/// Only server 2 has the newest map, and is silent when the wardens start on empty disks.
async fn forget_a_lonely_map(pool: &[Rc<World>], _: u64) {
    pool[..2].iter().for_each(|world| pause(world));
    expect_failure(pool, async |it: &Operator| it.set_limit("a", Some(Limit::Pages(5))).await)
        .await;
    wardens::kill(&pool[0], FOR_GOOD);
    pool[0].sleep(ms(60_000)).await;
    pause(&pool[2]);
    wardens::restart_with(&pool[0], State::default(), ms(0));
    expect_limits(pool, &["a"]).await;
}

/// The wardens start while server 1 is blank, and server 2 is silent.
async fn restart_beside_a_blank(pool: &[Rc<World>], seed: u64) {
    let (world, disks) = (&pool[0], || pool[0].council.state.clone().into_inner());
    let (old, is_power_cut) = (disks(), seed % 2 == 1);
    set_limits_without(pool, &pool[..1], &["a"]).await;
    power_cycle(&pool[usize::from(!is_power_cut)..2]);
    pause(&pool[2]);
    wardens::restart_with(world, if is_power_cut { disks() } else { old }, ms(0));
    if is_power_cut {
        let before = wardens::map(world).latest_format_id(0);
        world.sleep(ms(40_000)).await;
        if wardens::map(world).latest_format_id(0) == before {
            world.fail("stuck", "one silent server keeps the pool blank".into());
        }
    }
    set_limit(pool, "later").await;
    expect_limits(pool, &["a", "later"]).await;
}

/// Starts a command that waits for the signal at this step of its dealings with the wardens.
async fn start_held(
    pool: &[Rc<World>],
    step: u32,
    command: impl AsyncFn(&Operator) -> Changed + 'static,
) -> (Running<Changed>, Rc<Signal>) {
    let (held, resume) = (Rc::<Signal>::default(), Rc::<Signal>::default());
    let (reached, signal) = (held.clone(), resume.clone());
    let running = operator::start(pool, async move |it: &Operator| {
        let wardens = &Tapped::new(it.wardens, step, async {
            reached.raise();
            signal.wait().await;
        });
        command(&Operator { wardens, ..*it }).await
    });
    held.wait().await;
    (running, resume)
}

/// A removal has closed its server, and has not told the wardens.
async fn hold_a_removal_up(pool: &[Rc<World>], seed: u64) {
    let (world, drain) = (&pool[2], async |it: &Operator| it.drain(2).await);
    until_done(pool, drain).await;
    world.sleep(NOTICE).await;
    wardens::leader(world).requests_cut.begin(world.now(), ms(20_000));
    let (late, resume) = start_held(pool, 2, async |it: &Operator| it.remove(2, false).await).await;
    let is_undone = seed % 2 == 1;
    if is_undone {
        let (address, shape) = (address(world), lifecycle::shape(world));
        until_done(pool, async move |it: &Operator| it.add(&address, &shape).await).await;
        expect_leases_kept(&start_client(pool).await, async {}).await;
        until_done(pool, drain).await;
        resume.raise();
    } else {
        late.kill();
        set_limit(pool, "a").await;
    }
    world.sleep(ms(30_000)).await;
    match (wardens::map(world).server_state(2), is_undone) {
        (ServerState::Removed, true) => {
            world.fail("evicted", "a removal ends a later drain".into())
        }
        (ServerState::Draining, false) => world.fail("stuck", "a removal stays half done".into()),
        _ => {}
    }
}

/// A format has ended, and is held up just before it tells the wardens, or just after.
async fn hold_a_format_up(pool: &[Rc<World>], seed: u64) {
    let (world, old, case) = (&pool[2], memory(&pool[2]), seed % 4);
    serve(world, vec![0; old.len()], if case == 0 { 1 } else { 2 });
    let (late, resume) = start_held(pool, 4 + u32::from(case == 3), format(world, false)).await;
    match case {
        // The last format's memory is gone, so the leader finishes the job.
        0 => _ = start_client(pool).await,
        // The last format's memory is elsewhere, and may come back with its holders' pages.
        1 => {
            expect_no_seat(pool, 2).await;
            serve(world, old, 1);
            start_client(pool).await;
        }
        2 => {
            serve(world, vec![0; old.len()], 3);
            until_done(pool, format(world, false)).await;
            let recorded = wardens::map(world).latest_format_id(2);
            resume.raise();
            if late.outcome().await.is_ok() || wardens::map(world).latest_format_id(2) != recorded {
                world.fail("evicted", "a late command gives a later format up".into());
            }
        }
        _ => {
            pause(&pool[1]);
            silence(world);
            remove(pool, 2).await;
            wardens::kill(world, FOR_GOOD);
            world.executor.sleep_until(world.node.away.until()).await;
            pause(&pool[0]);
            resume.raise();
            _ = late.outcome().await;
            expect_no_seat(pool, 2).await;
        }
    }
}

/// The node runs on after its removal by force. A client that later reaches only that node gets no seat.
async fn remove_a_paused_node(pool: &[Rc<World>], seed: u64) {
    pause(&pool[2]);
    remove(pool, 2).await;
    if seed % 2 == 1 {
        wardens::kill(&pool[0], NOTICE);
    }
    pool[0].executor.sleep_until(pool[2].node.away.until() + NOTICE).await;
    pool[..2].iter().for_each(|world| pause(world));
    expect_no_seat(pool, 2).await;
}

/// The paused servers would vouch for the earlier region, so the new one must wait for them.
async fn revive_alone(pool: &[Rc<World>], _: u64) {
    let before = wardens::map(&pool[0]).latest_format_id(2);
    pool[..2].iter().for_each(|world| pause(world));
    restart_blank(&pool[2], ms(0));
    pool[0].sleep(ms(30_000)).await;
    assert_ne!(wardens::map(&pool[0]).latest_format_id(2), before);
    expect_no_seat(pool, 2).await;
    pool[0].executor.sleep_until(pool[0].node.away.until()).await;
    start_client(pool).await;
}

/// Blank servers are formatted with a file that lacks a healthy server, or that has a removed one. The
/// wardens run meanwhile, or come back when a client has seats. That client keeps them, and gets the rest.
async fn outlive_a_power_cycle(pool: &[Rc<World>], seed: u64) {
    let (world, has_removed) = (&pool[0], seed % 2 == 1);
    set_limit(pool, "a").await;
    if has_removed {
        remove(pool, 2).await;
    }
    let listed = if has_removed { pool } else { &pool[..2] };
    let absence = world.rng.pick(&[ms(0), 100 * world.scenario.latency, ms(10_000)]);
    wardens::restart_with(
        world,
        world.council.state.clone().into_inner(),
        world.rng.up_to(absence),
    );
    power_cycle(listed);
    listed.iter().for_each(|world| world.node.place.set(world.rng.pick(&[1, 1, 2])));
    let servers = listed.len();
    join_all(listed.iter().map(|world| {
        let format = format(world, false);
        until_done(pool, async move |it: &Operator| {
            format(&Operator { file: &it.file[..servers], ..*it }).await
        })
    }))
    .await;
    let client = Client::start_on(pool, Policy::PLAIN);
    if !has_removed {
        client[2].process.requests_cut.begin(world.now(), absence);
    }
    expect_served(&client[..listed.len()]).await;
    expect_leases_kept(&client[..listed.len()], world.sleep(absence + ms(20_000))).await;
    expect_served(&client).await;
    start_client(pool).await;
    expect_limits(pool, &["a"]).await;
}

/// A leader that has lost its majority answers nothing, and clients do without it.
async fn lose_the_majority(pool: &[Rc<World>], _: u64) {
    let world = &pool[0];
    wardens::depose(world, ms(0));
    set_limit(pool, "a").await;
    wardens::depose(world, ms(60_000));
    if operator::start(pool, async |it: &Operator| it.decided().await).outcome().await.is_ok() {
        world.fail("guessed", "a deposed leader vouches for its map".into());
    }
    expect_failure(pool, async |it: &Operator| it.drain(1).await).await;
    pool[1].node.restart(world.now(), ms(0));
    expect_leases_kept(&start_client(pool).await, set_limit(pool, "later")).await;
    expect_limits(pool, &["a", "later"]).await;
}

/// The only server that has stored a removal loses its memory, before the other has heard.
async fn wipe_a_removal(pool: &[Rc<World>], _: u64) {
    pause(&pool[1]);
    silence(&pool[2]);
    remove(pool, 2).await;
    restart_blank(&pool[0], ms(0));
    pool[0].executor.sleep_until(pool[2].node.away.until()).await;
    expect_no_seat(pool, 2).await;
    expect_served(&Client::start_on(pool, Policy::PLAIN)[..2]).await;
}

/// Server 1 falls silent just before a number is reserved. It would count a majority of a smaller pool.
async fn miss_a_reservation(pool: &[Rc<World>], _: u64) {
    remove(pool, 2).await;
    restart_blank(&pool[2], ms(0));
    let (address, shape) = (address(&pool[2]), lifecycle::shape(&pool[2]));
    let add = async move |it: &Operator| it.add(&address, &shape).await;
    let (late, resume) = start_held(pool, 2, add.clone()).await;
    pause(&pool[1]);
    resume.raise();
    _ = late.outcome().await;
    expect_no_seat(pool, 2).await;
    until_done(pool, add).await;
    start_client(pool).await;
}

/// Server 1 misses a removal, and a client stamps its node. It is then the only other server that answers.
async fn stamp_a_witness(pool: &[Rc<World>], _: u64) {
    pool[1..].iter().for_each(|world| silence(world));
    remove(pool, 2).await;
    wardens::kill(&pool[0], FOR_GOOD);
    pool[0].executor.sleep_until(pool[2].node.away.until()).await;
    expect_served(&Client::start_on(pool, Policy::PLAIN)[..2]).await;
    pool[0].sleep(NOTICE).await;
    pause(&pool[0]);
    if read(pool).await.map.server_state(2) != ServerState::Removed {
        pool[1].fail("guessed", "a node counts as caught up, and lacks a removal".into());
    }
}

/// A forced addition has seen another's format, and is held up while that one makes the node a member.
async fn overtake_an_addition(pool: &[Rc<World>], _: u64) {
    remove(pool, 2).await;
    restart_blank(&pool[2], ms(0));
    let (address, shape) = (address(&pool[2]), lifecycle::shape(&pool[2]));
    let add = async move |it: &Operator| it.add(&address, &shape).await;
    let (first, resume_first) = start_held(pool, 6, add.clone()).await;
    let (_second, resume_second) = start_held(pool, 4, add).await;
    resume_first.raise();
    first.outcome().await.expect("every server answers");
    expect_leases_kept(&start_client(pool).await, async { resume_second.raise() }).await;
}

/// Other wardens have adopted a later founding. The first ones then start again on their old disks,
/// or go on without ever having stopped.
async fn start_from_an_earlier_pool(pool: &[Rc<World>], seed: u64) {
    let era = pool[0].council.era.get();
    let (world, earlier) = (&pool[0], pool[0].council.state.clone().into_inner());
    power_cycle(pool);
    wardens::restart_with(world, State::default(), NOTICE);
    format_all(pool, false).await;
    set_limit(pool, "a").await;
    wardens::restart_with(world, earlier, ms(0));
    if seed >= 4 {
        world.council.era.set(era);
        world.sleep(NOTICE).await;
    }
    set_limit(pool, "later").await;
    expect_limits(pool, &["a", "later"]).await;
}

/// A pool is founded behind the wardens' back. They take one or two of its servers over, and new wardens, which
/// then give way, adopt the rest.
async fn split_a_new_pool(pool: &[Rc<World>], seed: u64) {
    let (world, era) = (&pool[0], pool[0].council.era.get());
    let (ours, theirs) = pool.split_at(1 + seed as usize % 2);
    wardens::kill(world, FOR_GOOD);
    power_cycle(pool);
    format_all(pool, false).await;
    let (mut rival, found) = (State::default(), read(pool).await.map);
    // From seed 4 on, the formats ran side by side, and the new wardens never heard of ours.
    let unheard = ours.iter().filter(|_| seed >= 4).map(|it| Command::Formatted {
        server: it.index,
        replaces: found.latest_format_id(it.index),
        lifetime: Default::default(),
        format: map::FormatRecord {
            revision: Default::default(),
            id: 1,
            place: 1,
            pages: 1,
            earlier: Vec::new(),
        },
        geometry: it.scenario.geometry,
    });
    let unheard = Vec::from_iter(unheard);
    let changes = (0..seed / 2 % 2 * 20).map(|_| Command::ReloadKeys).chain(unheard);
    let (history, era) =
        (found.history, map::Era { id: 7, number: era, wardens: Default::default() });
    rival.create(found, history, &era);
    for (nonce, command) in (0..).zip(changes) {
        rival.decide(Order { nonce, command }).expect("nothing stands in its way");
    }
    for world in theirs {
        let conn = fabric::server(world, &world.new_operator()).open().await.expect("it answers");
        map::publish(&conn, rival.map()).await.expect("it has that format");
    }
    wardens::depose(world, ms(0));
    world.sleep(NOTICE).await;
    set_limit(pool, "later").await;
    expect_limits(pool, &["later"]).await;
    if !rival.map().clone().advance(&wardens::map(world)) {
        world
            .fail("over_limit", "a client that has read the rivals' map hears of no change".into());
    }
}
