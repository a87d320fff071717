//! Which pool a region belongs to, and which machine a command means. Nodes are started on stray
//! regions, new pools are begun under running clients, and commands are held up for long.

mod commands;
mod halfway;
mod leaders;
mod minorities;
mod successors;

use std::cell::Cell;
use std::collections::BTreeSet;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{join, join_all};
use keelring_control::state::State;
use keelring_protocol::admin::{Census, ChangeError, Format, Operator};
use keelring_protocol::client::parcels::Listing;
use keelring_protocol::layout::{FORMAT_WORD, FormatWord, ServerState};
use keelring_protocol::map::{Limit, Map};
use keelring_protocol::{Fault, Policy, Runtime, Server, Unusable};
use keelring_verbs::{ConnectError, Fabric, Pending, Session};

use crate::Outcome;
use crate::actors::client::Client;
use crate::actors::fleet;
use crate::actors::operator::{self, address, persist, until_done};
use crate::actors::wardens::{self, Tapped, adopt};
use crate::base::executor::{Signal, ms, us};
use crate::base::orders::NOTICE;
use crate::base::rng::Rng;
use crate::base::scenario::Scenario;
use crate::run::faults::restart_blank;
use crate::run::lifecycle::{self, expect};
use crate::world::World;

/// The number of scripts.
const COUNT: u64 = 12;

/// The seeds after the turns, in which a job is joined again while a node serves a stray region.
const REJOINS: Range<u64> = 30 * COUNT..30 * COUNT + 24;

/// The seeds after those, in which a format has a file with only server 0.
const SMALLER: Range<u64> = REJOINS.end..REJOINS.end + 60;

/// The seeds after those, in which a pool file, the settings or a region is out of date.
const OUTDATED: Range<u64> = SMALLER.end..SMALLER.end + 12;

/// The seeds after those, in which nodes lose their memory while several formats begin the pool.
const WIPES: Range<u64> = OUTDATED.end..OUTDATED.end + 400;

/// The seeds after those, in which a command hears only from servers that may have missed a change.
const MINORITIES: Range<u64> = WIPES.end..WIPES.end + 16;

/// The seeds after those, in which servers that were only paused have missed a change. The second half of
/// these scripts has four servers.
const ABSENCES: Range<u64> = MINORITIES.end..MINORITIES.end + 32;

/// The seeds after those, in which a node is asked for parcels of another format.
const SUCCESSORS: Range<u64> = ABSENCES.end..ABSENCES.end + 16;

/// The seeds after those, in which some servers have missed a change, or a part of one.
const HALFWAY: Range<u64> = SUCCESSORS.end..SUCCESSORS.end + 32;

/// The seeds after those, in which a replaced region comes back with a removal that no other server has.
const RETURNS: Range<u64> = HALFWAY.end..HALFWAY.end + 24;

/// The seeds after those, in which a command is repeated beside such a region, or after a killed format.
const REPEATS: Range<u64> = RETURNS.end..RETURNS.end + 24;

/// The seeds after those, in which operators change one setting in turn.
const SETTINGS: Range<u64> = REPEATS.end..REPEATS.end + 200;

/// The last seeds, in which servers fall silent in the middle of a change.
pub(super) const DROPOUTS: Range<u64> = SETTINGS.end..SETTINGS.end + 24;

/// Ample for clients to find that a server can be used again.
const PATIENCE: Duration = ms(8_000);

/// Longer than any run.
const FOR_GOOD: Duration = ms(100_000_000);

fn scenario(seed: u64, rng: &Rng) -> Scenario {
    Scenario {
        rdma: rng.percent(30),
        latency: rng.pick(&[us(2), us(20), us(500)]),
        disorder: rng.pick(&[0, 20]),
        // The checker knows one region for each server.
        checked: false,
        ..Scenario::calm(seed, 12, 1, 1, 16)
    }
}

pub(super) fn run(seed: u64, traced: bool) -> Outcome {
    let rng = Rng::new(seed);
    let mut scenario = scenario(seed, &rng);
    if (REJOINS.start..OUTDATED.end).contains(&seed)
        || (ABSENCES.start..REPEATS.end).contains(&seed)
    {
        scenario.geometry.parcel_slots = 24;
    }
    let servers = match seed {
        _ if MINORITIES.contains(&seed) || SUCCESSORS.contains(&seed) => 3,
        _ if (RETURNS.start..REPEATS.end).contains(&seed) => 3,
        _ if SETTINGS.contains(&seed) => commands::servers(seed),
        _ if DROPOUTS.contains(&seed) => 3 + seed as usize % 3,
        _ if HALFWAY.contains(&seed) => {
            if !matches!(seed % 8, 2 | 3) {
                3
            } else {
                5
            }
        }
        _ if ABSENCES.contains(&seed) => 3 + usize::from(seed % 8 >= 4),
        _ => rng.within(2..=3),
    };
    World::run_pool(vec![scenario; servers], traced, async move |pool| {
        begin_a_pool(pool).await;
        // The other scripts begin as soon as the formats have ended.
        if (MINORITIES.start..SUCCESSORS.end).contains(&seed) && !is_about_formats(seed)
            || (SETTINGS.start..DROPOUTS.end).contains(&seed)
            || (MINORITIES.start..SUCCESSORS.end).contains(&seed) && seed % 16 < 8
        {
            adopt(pool).await;
        }
        match seed % COUNT {
            _ if REJOINS.contains(&seed) => rejoin_beside_a_stray(pool, seed % 2 == 1).await,
            _ if SMALLER.contains(&seed) => format_with_a_shorter_file(pool, seed % 5).await,
            _ if OUTDATED.contains(&seed) => match seed % 3 {
                0 => ask_for_an_unheard_of_server(pool).await,
                1 => begin_beside_a_removed_server(pool).await,
                _ => ask_a_node_that_has_not_caught_up(pool).await,
            },
            _ if WIPES.contains(&seed) => wipe_during_the_first_formats(pool).await,
            _ if MINORITIES.contains(&seed) => match seed % 4 {
                0 => format_beside_a_removed_node(pool).await,
                1 => command_a_removed_node(pool).await,
                2 => remove_beside_a_silent_lender(pool).await,
                _ => limit_one_server(pool).await,
            },
            _ if ABSENCES.contains(&seed) => match seed % 8 {
                0 => vouch_after_a_missed_drain(pool).await,
                1 => vouch_after_a_missed_format(pool).await,
                2 => revive_after_a_missed_drain(pool).await,
                3 => free_with_an_old_lease(pool).await,
                4 => remove_beside_a_paused_majority(pool).await,
                5 => format_beside_a_paused_majority(pool).await,
                6 => come_back_beside_a_paused_server(pool).await,
                _ => remove_in_an_outage(pool).await,
            },
            _ if SUCCESSORS.contains(&seed) => successors::run(pool, seed % 4).await,
            _ if HALFWAY.contains(&seed) => halfway::run(pool, seed % 8).await,
            _ if RETURNS.contains(&seed) => halfway::bring_a_removal_back(pool, seed % 3).await,
            _ if SETTINGS.contains(&seed) => commands::run(pool, seed).await,
            _ if DROPOUTS.contains(&seed) => {
                let kept = if seed % 8 < 4 { 1 } else { pool.len() / 2 };
                commands::lose_the_majority_after_the_read(pool, kept, seed as u32 % 2).await
            }
            _ if REPEATS.contains(&seed) => match seed % 3 {
                0 => halfway::use_an_untold_format(pool, false, 2).await,
                command => halfway::bring_a_removal_back(pool, 2 + command).await,
            },
            0 => serve_a_region_of_a_trial(pool).await,
            1 => serve_an_abandoned_format(pool).await,
            2 => outlive_a_removal(pool).await,
            3 => format_one_by_one(pool).await,
            4 => begin_side_by_side(pool).await,
            5 => format_beside_a_running_format(pool).await,
            6 => format_after_interrupted_formats(pool).await,
            7 => begin_beside_a_pool(pool, seed / COUNT % 3).await,
            8 => hold_up(pool, Command::Remove).await,
            9 => hold_up(pool, Command::Drain).await,
            10 => name_an_earlier_machine(pool).await,
            _ => use_other_pool_ids(pool).await,
        }
    })
}

/// Whether a script needs no command but formats.
fn is_about_formats(seed: u64) -> bool {
    ABSENCES.contains(&seed) && matches!(seed % 8, 1 | 3 | 5)
        || SUCCESSORS.contains(&seed) && seed % 4 == 3
}

/// Half of the time the wardens stop here, and clients must judge restarted nodes by themselves.
fn perhaps_stop_the_wardens(world: &Rc<World>) {
    if world.scenario.seed % 32 < 16 {
        wardens::kill(world, FOR_GOOD);
    }
}

fn power_cycle(pool: &[Rc<World>]) {
    for world in pool {
        restart_blank(world, ms(0));
    }
}

type Changed = Result<Census, ChangeError>;

fn format(world: &World, force: bool) -> impl AsyncFn(&Operator) -> Changed + Clone + use<> {
    let (server, format) = (world.index, Format { force, ..lifecycle::shape(world) });
    async move |it: &Operator| it.format(server, &format, &[].into()).await
}

async fn format_all(pool: &[Rc<World>], force: bool) {
    join_all(pool.iter().map(|world| until_done(pool, format(world, force)))).await;
}

/// Every node loses its memory and every warden its disk, and an operator formats them all.
async fn begin_a_pool(pool: &[Rc<World>]) {
    power_cycle(pool);
    wardens::wipe(&pool[0]);
    format_all(pool, false).await;
}

/// Formats server 0 with a pool file that has no other.
fn format_the_first(pool: &[Rc<World>]) -> impl AsyncFn(&Operator) -> Changed + Clone + use<> {
    let format = format(&pool[0], false);
    async move |it: &Operator| format(&Operator { file: &it.file[..1], ..*it }).await
}

/// Server 0 begins a pool of its own, while the other nodes restart. They keep their memory.
async fn begin_a_smaller_pool(pool: &[Rc<World>]) {
    let (world, back_at) = (&pool[0], pool[0].now() + PATIENCE);
    power_cycle(&pool[..1]);
    pool[1..].iter().for_each(|it| it.node.restart(it.now(), PATIENCE));
    wardens::wipe(world);
    until_done(pool, format_the_first(pool)).await;
    world.executor.sleep_until(back_at).await;
}

/// What the wardens have on their disks.
fn disks(world: &World) -> State {
    world.council.state.borrow().clone()
}

async fn recover(it: &Operator<'_>) -> Changed {
    it.recover(&[]).await.map(|_| Census::default())
}

async fn read(pool: &[Rc<World>]) -> Census {
    operator::start(pool, async |it: &Operator| it.read().await).outcome().await
}

fn memory(world: &World) -> Vec<u8> {
    world.node.memory.borrow().clone()
}

/// Starts the node again, on this memory at the path with this number.
fn serve(world: &World, memory: Vec<u8>, place: u64) {
    world.node.restart(world.now(), ms(0));
    world.node.place.set(place);
    world.node.memory.replace(memory);
}

/// The history of all servers, which must be one.
fn history(pool: &[Rc<World>]) -> u64 {
    let of = |world: &Rc<World>| world.node.header().expect("it is formatted").history;
    let histories = BTreeSet::from_iter(pool.iter().map(of));
    if histories.len() != 1 {
        pool[0].fail("unsound", "the pool's servers are of different histories".into());
    }
    of(&pool[0])
}

async fn expect_served(client: &[Rc<Client>]) {
    let is_served = || client.iter().all(|facet| facet.is_served.get());
    expect(client[0].world(), "a client uses every server", PATIENCE, is_served).await;
}

async fn start_client(pool: &[Rc<World>]) -> Vec<Rc<Client>> {
    let client = Client::start_on(pool, Policy::PLAIN);
    expect_served(&client).await;
    client
}

/// Fails unless the client comes through `trouble` with all its leases.
async fn expect_leases_kept(client: &[Rc<Client>], trouble: impl Future<Output = ()>) {
    let leases = || Vec::from_iter(client.iter().map(|facet| facet.lease()));
    let (world, before) = (client[0].world(), leases());
    trouble.await;
    world.sleep(PATIENCE).await;
    if leases() != before {
        world.fail("evicted", "a healthy client has lost a lease".into());
    }
    expect_served(client).await;
}

fn expect_refusal(world: &World, outcome: Changed, why: Unusable) {
    match outcome {
        Err(ChangeError::Server { fault, .. }) if fault == Fault::Unusable(why) => {}
        other => world.fail("guessed", format!("a command ends with {:?}", other.map(drop))),
    }
}

/// A later pool was made from a copy of the pool file. A node serves one of its regions for a while.
async fn serve_a_region_of_a_trial(pool: &[Rc<World>]) {
    let (world, real) = (&pool[0], Vec::from_iter(pool.iter().map(|world| memory(world))));
    let (log, era) = (disks(world), world.council.era.get());
    world.sleep(NOTICE).await;
    // The trial's wardens have made more cold starts, so its map has the higher revision.
    world.council.era.set(era + 10);
    begin_a_pool(pool).await;
    let trial = memory(world);
    pool.iter().zip(real).for_each(|(world, memory)| serve(world, memory, 1));
    world.council.era.set(era);
    wardens::restart_with(world, log, ms(0));

    let holder = start_client(pool).await;
    expect_leases_kept(&holder, async {
        let own = memory(world);
        serve(world, trial, 2);
        let newcomer = Client::start_on(pool, Policy::PLAIN);
        world.sleep(ms(4_000)).await;
        if newcomer[0].opened_at.get().is_some() {
            world.fail("guessed", "a new client uses a region of another history".into());
        }
        expect_served(&newcomer[1..]).await;
        if read(pool).await.copies[&0] != Err(Unusable::OtherHistory.into()) {
            world.fail("guessed", "a command believes a region of another history".into());
        }
        let outcome = operator::start(pool, format(world, false)).outcome().await;
        expect_refusal(world, outcome, Unusable::OtherHistory);
        serve(world, own, 1);
    })
    .await;
}

/// A join misses a server whose node serves a region of another history, or one that was replaced.
/// Wardens must not take that region's word, or the group's entry in the right region ends early.
async fn rejoin_beside_a_stray(pool: &[Rc<World>], is_replaced: bool) {
    let (world, stray, keep) = (&pool[0], memory(&pool[0]), ms(20_000));
    if is_replaced {
        power_cycle(&pool[..1]);
        until_done(pool, format(world, false)).await;
    } else {
        begin_a_pool(pool).await;
    }
    pool.iter().for_each(|world| _ = fleet::start_warden(world));
    let client = start_client(pool).await;
    let join = async || drop(client[0].join_group("job", keep).await.expect("there is room"));
    join().await;
    world.sleep(ms(13_000)).await;

    let (own, place) = (memory(world), world.node.place.get());
    serve(world, stray, place + 1);
    world.sleep(ms(100)).await;
    join().await;
    client[0].close();
    world.sleep(ms(3_000)).await;
    serve(world, own, place);
    world.sleep(keep - ms(5_000)).await;
    if world.council.state.borrow().groups().named("job").is_none() {
        world.fail("parcel_gone", "a group has ended within its keep time".into());
    }
}

/// A new client has the longer pool file, and hears from server 0 first. It may believe that its
/// group is empty only if the other servers are blank. One that is silent may have parcels.
async fn format_with_a_shorter_file(pool: &[Rc<World>], variant: u64) {
    let (world, others, keep) = (&pool[0], &pool[1..], ms(60_000));
    let parcel = successors::seal_on(pool, &[1]).await;
    // The wardens are down when the node loses its memory. They come back with their disks, or new ones start.
    wardens::kill(world, FOR_GOOD);
    power_cycle(&pool[..1]);
    let keeps_disks = world.scenario.seed.is_multiple_of(2);
    wardens::restart_with(world, if keeps_disks { disks(world) } else { State::default() }, ms(0));
    if !keeps_disks {
        expect_failure(pool, format_the_first(pool)).await;
        until_done(pool, recover).await;
    }
    until_done(pool, format_the_first(pool)).await;
    let stop_others = || others.iter().for_each(|it| it.node.restart(it.now(), ms(60_000)));
    match variant {
        0 => power_cycle(others),
        1 => stop_others(),
        _ => {}
    }

    let client = Client::start_on(pool, Policy::PLAIN);
    let cut = if variant == 4 { ms(3_000) } else { ms(200) };
    client[1..].iter().for_each(|facet| facet.process.requests_cut.begin(world.now(), cut));
    expect_served(&client[..1]).await;
    if variant == 4 {
        world.sleep(ms(5_000)).await;
    } else if variant == 2 {
        world.sleep(ms(2_000)).await;
        stop_others();
        world.sleep(ms(2_000)).await;
    }
    if variant == 0 {
        // Wardens that know of the share format its server, after four leases.
        world.sleep(ms(20_000)).await;
    }
    let list = async {
        let member = client[0].join_group("job", keep).await.ok()?;
        client[0].list_group(&member).await.ok()
    };
    let is_right =
        |it: Listing| it.loss.is_some() || it.parcels.iter().any(|it| it.reference == parcel);
    match (list.await.map(is_right), variant == 0) {
        (Some(false), false) => world.fail("guessed", "a list leaves out a healthy server".into()),
        (None, true) => world.fail("stuck", "a list fails for a server that is blank".into()),
        _ => {}
    }
}

/// The client's own pool file has only server 0, but it gets a reference to a parcel on server 1.
async fn ask_for_an_unheard_of_server(pool: &[Rc<World>]) {
    begin_a_smaller_pool(pool).await;
    if start_client(&pool[..1]).await[0].parcels.is_absent(1).await == Ok(true) {
        pool[0].fail("parcel_gone", "a healthy server's parcels are said to be gone".into());
    }
}

/// Only a removed server still has settings. They cannot say who has had its number since.
async fn begin_beside_a_removed_server(pool: &[Rc<World>]) {
    remove(pool, 1).await;
    wardens::kill(&pool[0], FOR_GOOD);
    pool.iter().filter(|it| it.index != 1).for_each(|it| restart_blank(it, ms(0)));
    wardens::wipe(&pool[0]);
    until_done(pool, format(&pool[0], false)).await;
    if read(pool).await.map.server_state(1) == ServerState::Removed {
        pool[0].fail("guessed", "a new pool vouches that a number is unused".into());
    }
    expect_no_seat(pool, 1).await;
}

/// A node is started on an earlier region, which has a group that was closed since. No other server
/// answers, so a new client cannot know that.
async fn ask_a_node_that_has_not_caught_up(pool: &[Rc<World>]) {
    successors::seal_on(pool, &[0]).await;
    let (world, keep, earlier) = (&pool[0], ms(60_000), start_client(pool).await);
    let member = earlier[0].join_group("job", keep).await.expect("there is room");
    let old = memory(world);
    earlier[0].close_group(&member).await.expect("all servers answer");
    earlier[0].close();
    world.sleep(NOTICE).await;
    restart_blank(world, ms(0));
    until_done(pool, format(world, false)).await;
    pool[1..].iter().for_each(|it| it.node.restart(it.now(), ms(60_000)));
    serve(world, old, 2);

    let client = Client::start_on(pool, Policy::PLAIN);
    world.sleep(ms(1_000)).await;
    if let Ok(next) = client[0].join_group("job", keep).await
        && (next.id == member.id
            || client[0].list_group(&next).await.is_ok_and(|it| !it.parcels.is_empty()))
    {
        world.fail("guessed", "a join believes a node that has not caught up".into());
    }
}

/// The first formats begin at different times, and are held up between their sessions. Meanwhile one node
/// loses its memory. Whatever is blank afterwards is formatted, and no force may be needed.
async fn wipe_during_the_first_formats(pool: &[Rc<World>]) {
    let (world, rng) = (&pool[0], &pool[0].rng);
    let span = 80 * world.scenario.latency;
    power_cycle(pool);
    wardens::wipe(&pool[0]);
    let formats = pool.iter().map(async |at| {
        world.sleep(rng.up_to(span)).await;
        let (format, resume) = (format(at, false), Rc::<Signal>::default());
        let (signal, held) = (resume.clone(), rng.within(0..=4 * pool.len()));
        let formatter = operator::start(pool, async move |it: &Operator| {
            let dials = Cell::new(0);
            let dial = |server, address: &str| {
                let node = (it.dial)(server, address);
                if dials.replace(dials.get() + 1) != held {
                    return node;
                }
                let fabric = Box::new(HeldUp { fabric: node.fabric, resume: signal.clone() });
                Server { fabric, ..node }
            };
            format(&Operator { dial: &dial, ..*it }).await
        });
        world.sleep(rng.up_to(4 * span)).await;
        while !formatter.has_ended() {
            resume.raise();
            world.sleep(span).await;
        }
        formatter.kill();
    });
    let wipe = async {
        world.sleep(rng.up_to(3 * span)).await;
        restart_blank(&pool[rng.within(0..=pool.len() - 1)], ms(0));
    };
    join(join_all(formats), wipe).await;
    for at in pool {
        if at.node.header().is_err() || FormatWord(at.node.word(FORMAT_WORD)).is_claim() {
            until_done(pool, format(at, false)).await;
        }
    }
    history(pool);
}

/// Starts a forced format of each of these servers, and kills them all once they have their claims.
async fn interrupt_formats(pool: &[Rc<World>], servers: &[Rc<World>]) {
    let formats = Vec::from_iter(servers.iter().map(|at| operator::start(pool, format(at, true))));
    let is_claimed = |world: &Rc<World>| FormatWord(world.node.word(FORMAT_WORD)).is_claim();
    expect(&pool[0], "the formats have begun", NOTICE, || servers.iter().all(is_claimed)).await;
    formats.iter().for_each(|format| _ = format.kill());
    pool[0].sleep(ms(100)).await;
}

async fn serve_an_abandoned_format(pool: &[Rc<World>]) {
    let world = &pool[0];
    interrupt_formats(pool, &pool[..1]).await;
    let abandoned = memory(world);
    restart_blank(world, ms(0));
    until_done(pool, format(world, false)).await;
    expect_leases_kept(&start_client(pool).await, async {
        let own = memory(world);
        serve(world, abandoned, 2);
        world.sleep(ms(4_000)).await;
        serve(world, own, 1);
    })
    .await;
}

async fn remove(pool: &[Rc<World>], server: usize) {
    until_done(pool, async move |it: &Operator| it.drain(server).await).await;
    until_done(pool, async move |it: &Operator| it.remove(server, true).await).await;
}

fn silence(world: &World) {
    world.node.restart(world.now(), ms(60_000));
}

/// Removes server 2 by force while its node is down, and waits until that node is back.
async fn bring_a_removed_node_back(pool: &[Rc<World>]) {
    silence(&pool[2]);
    remove(pool, 2).await;
    pool[0].sleep(ms(60_000)).await;
}

async fn expect_failure(pool: &[Rc<World>], command: impl AsyncFn(&Operator) -> Changed + 'static) {
    if operator::start(pool, command).outcome().await.is_ok() {
        pool[0].fail("guessed", "a command confirms a change that the pool may never get".into());
    }
}

/// The format hears only from the removed node, and must not then vouch for that node.
async fn format_beside_a_removed_node(pool: &[Rc<World>]) {
    bring_a_removed_node_back(pool).await;
    silence(&pool[0]);
    restart_blank(&pool[1], ms(0));
    until_done(pool, format(&pool[1], false)).await;
    let client = Client::start_on(pool, Policy::PLAIN);
    pool[0].sleep(PATIENCE).await;
    if client[2].is_served.get() {
        pool[0].fail("guessed", "a new client has a seat on a removed server".into());
    } else if client[1].is_served.get() && read(pool).await.copies[&1] != Ok(true) {
        pool[0].fail("guessed", "a server counts as caught up, and lacks a removal".into());
    }
}

/// Fails unless every server has a map with this `change`, once the silent ones are back.
async fn expect_lasting(pool: &[Rc<World>], change: impl Fn(&Map) -> bool) {
    pool[0].sleep(ms(60_000) + NOTICE).await;
    let now = read(pool).await;
    if !change(&now.map) || now.copies.values().any(|is_current| *is_current != Ok(true)) {
        pool[0].fail("guessed", "a command confirms a change that the pool never gets".into());
    }
}

async fn command_a_removed_node(pool: &[Rc<World>]) {
    bring_a_removed_node_back(pool).await;
    pool[..2].iter().for_each(|world| silence(world));
    until_done(pool, async |it: &Operator| it.drain(1).await).await;
    let states = |map: &Map| [1, 2].map(|server| map.server_state(server));
    expect_lasting(pool, |map| states(map) == [ServerState::Draining, ServerState::Removed]).await;
}

/// Server 1 goes on saying that server 2 lends pages.
async fn remove_beside_a_silent_lender(pool: &[Rc<World>]) {
    pause(&pool[1]);
    until_done(pool, async |it: &Operator| it.drain(2).await).await;
    until_done(pool, async |it: &Operator| it.remove(2, false).await).await;
    wardens::kill(&pool[0], FOR_GOOD);
    pool[0].executor.sleep_until(pool[1].node.away.until()).await;
    pause(&pool[0]);
    expect_no_seat(pool, 2).await;
}

/// The limit must not go with the memory of server 0.
async fn limit_one_server(pool: &[Rc<World>]) {
    pool[1..].iter().for_each(|world| silence(world));
    until_done(pool, async |it: &Operator| it.set_limit("*", Some(Limit::Pages(1))).await).await;
    restart_blank(&pool[0], ms(0));
    expect_lasting(pool, |map| map.limit_of("job") == Some(1)).await;
}

/// The node misses whatever happens in the next minute, and does not doubt itself afterwards.
fn pause(world: &World) {
    world.node.away.begin(world.now(), ms(60_000));
}

/// Only server 0 hears that server 1 is draining and server 2 is removed. It is then paused in turn.
async fn remove_behind_a_paused_server(pool: &[Rc<World>]) {
    pause(&pool[1]);
    silence(&pool[2]);
    until_done(pool, async |it: &Operator| it.drain(1).await).await;
    remove(pool, 2).await;
    perhaps_stop_the_wardens(&pool[0]);
    pool[0].executor.sleep_until(pool[2].node.away.until()).await;
    pause(&pool[0]);
}

async fn expect_no_seat(pool: &[Rc<World>], server: usize) {
    let client = Client::start_on(pool, Policy::PLAIN);
    pool[0].sleep(PATIENCE).await;
    if client[server].opened_at.get().is_some() {
        pool[0].fail("guessed", "a new client has a seat on a region that was given up".into());
    }
}

async fn vouch_after_a_missed_drain(pool: &[Rc<World>]) {
    remove_behind_a_paused_server(pool).await;
    expect_no_seat(pool, 2).await;
}

async fn vouch_after_a_missed_format(pool: &[Rc<World>]) {
    let earlier = memory(&pool[2]);
    pause(&pool[1]);
    restart_blank(&pool[2], ms(0));
    until_done(pool, format(&pool[2], false)).await;
    perhaps_stop_the_wardens(&pool[0]);
    pool[0].executor.sleep_until(pool[1].node.away.until()).await;
    pause(&pool[0]);
    serve(&pool[2], earlier, 2);
    expect_no_seat(pool, 2).await;
}

/// Reboots a machine, and lets a warden look at it once the former holders have been told.
async fn reboot_and_revive(pool: &[Rc<World>], server: usize) {
    power_cycle(&pool[server..=server]);
    pool[0].sleep(ms(20_000)).await;
}

async fn revive_after_a_missed_drain(pool: &[Rc<World>]) {
    remove_behind_a_paused_server(pool).await;
    reboot_and_revive(pool, 2).await;
    expect_no_seat(pool, 2).await;
}

/// The restarted node lacks a parcel. The client cannot tell whether another server has taken that
/// node's number, and has the parcel.
async fn free_with_an_old_lease(pool: &[Rc<World>]) {
    let client = start_client(pool).await;
    let (parcels, until) = (&client[0].parcels, || client[0].process.now() + PATIENCE);
    let member = client[0].join_group("job", ms(60_000)).await.expect("there is room");
    let parcel = parcels.seal(&member, b"", (&[], 0), until()).await.expect("there is room");
    parcels.free(&[parcel], until()).await.expect("all servers answer");
    let world = &pool[parcel.server()];
    wardens::kill(world, FOR_GOOD);
    pool.iter().filter(|it| it.index != world.index).for_each(|it| pause(it));
    world.node.restart(world.now(), ms(0));
    world.sleep(ms(2_000)).await;
    if parcels.free(&[parcel], until()).await.is_ok() {
        world.fail("parcel_gone", "a free believes a node that has not caught up".into());
    }
}

/// Servers 1 and 2 could later vouch for server 3.
async fn remove_beside_a_paused_majority(pool: &[Rc<World>]) {
    pool[1..].iter().for_each(|world| pause(world));
    for server in 1..4 {
        until_done(pool, async move |it: &Operator| it.drain(server).await).await;
    }
    expect_failure(pool, async |it: &Operator| it.remove(3, true).await).await;
}

async fn format_beside_a_paused_majority(pool: &[Rc<World>]) {
    pool[1..3].iter().for_each(|world| pause(world));
    restart_blank(&pool[3], ms(0));
    expect_failure(pool, format(&pool[3], false)).await;
    // A server that is a witness leaves no region behind, and stays a witness.
    until_done(pool, format(&pool[0], true)).await;
    expect_served(&Client::start_on(pool, Policy::PLAIN)[..1]).await;
}

/// One node restarts, and then another machine reboots. Neither has to wait for the paused server.
async fn come_back_beside_a_paused_server(pool: &[Rc<World>]) {
    pause(&pool[3]);
    pool[1].node.restart(pool[1].now(), ms(0));
    expect_served(&Client::start_on(pool, Policy::PLAIN)[..3]).await;
    reboot_and_revive(pool, 2).await;
    expect_served(&Client::start_on(pool, Policy::PLAIN)[..3]).await;
}

/// Without an answer, the command cannot know who holds the pages.
async fn remove_in_an_outage(pool: &[Rc<World>]) {
    until_done(pool, async |it: &Operator| it.drain(2).await).await;
    pool.iter().for_each(|world| silence(world));
    let remove = async |it: &Operator| it.remove(2, false).await;
    match operator::start(pool, remove).outcome().await {
        Err(ChangeError::Server { server: 2, fault: Fault::Unreachable(_), .. }) => {}
        other => pool[0].fail("guessed", format!("a removal ends with {:?}", other.map(drop))),
    }
}

/// A client has heard of a removal. A new pool is then begun, with that server.
async fn outlive_a_removal(pool: &[Rc<World>]) {
    let survivor = start_client(pool).await;
    remove(pool, 1).await;
    pool[0].sleep(NOTICE).await;
    begin_a_pool(pool).await;
    perhaps_stop_the_wardens(&pool[0]);
    expect_served(&survivor).await;
    // The survivor has to catch this node up.
    pool[0].node.restart(pool[0].now(), ms(0));
    pool[0].sleep(PATIENCE).await;
    expect_leases_kept(&start_client(pool).await, async {}).await;
}

/// A client outlives a power cut, in which the wardens may lose their disks.
async fn format_one_by_one(pool: &[Rc<World>]) {
    pool[0].sleep(NOTICE).await;
    format_all(pool, true).await;
    let survivor = start_client(pool).await;
    power_cycle(pool);
    if pool[0].rng.percent(50) {
        wardens::wipe(&pool[0]);
    }
    for world in pool {
        until_done(pool, format(world, false)).await;
    }
    expect_served(&survivor).await;
    start_client(pool).await;
}

/// Each of the first formats may be killed, frozen or cut off between any two verbs.
async fn begin_side_by_side(pool: &[Rc<World>]) {
    let before = history(pool);
    power_cycle(pool);
    wardens::wipe(&pool[0]);
    let formats = pool.iter().map(async |world| {
        world.sleep(world.rng.up_to(60 * world.scenario.latency)).await;
        persist(pool, world.index, format(world, false)).await;
    });
    join_all(formats).await;
    if history(pool) == before {
        pool[0].fail("unsound", "two histories have one id".into());
    }
}

/// Only one server has kept its memory, and its format begins before those of the others.
async fn format_beside_a_running_format(pool: &[Rc<World>]) {
    power_cycle(&pool[1..]);
    let formats = pool.iter().map(async |world| {
        world.sleep(if world.index == 0 { ms(0) } else { world.rng.up_to(ms(4_100)) }).await;
        until_done(pool, format(world, false)).await;
    });
    join_all(formats).await;
    history(pool);
}

/// The servers' maps are lost with the interrupted formats, although every header is still there.
async fn format_after_interrupted_formats(pool: &[Rc<World>]) {
    let (before, survivor) = (history(pool), start_client(pool).await);
    interrupt_formats(pool, pool).await;
    let keeps_disks = pool[0].rng.percent(50);
    if !keeps_disks {
        wardens::wipe(&pool[0]);
    }
    format_all(pool, true).await;
    if (history(pool) == before) != keeps_disks {
        pool[0].fail("unsound", "a history must go on just if the wardens have its map".into());
    }
    expect_served(&survivor).await;
}

/// The wardens have lost their disks, and all servers but one their memory. That one is silent, or answers, or awaits
/// its upgrade.
async fn begin_beside_a_pool(pool: &[Rc<World>], case: u64) {
    let (world, survivor) = (&pool[0], &pool[1]);
    match case {
        0 => silence(survivor),
        1 => {}
        // The version follows the header's first word. A 12 would pass for one flipped bit.
        _ => survivor.node.memory.borrow_mut()[8..12].copy_from_slice(&11u32.to_le_bytes()),
    }
    pool.iter().filter(|it| it.index != survivor.index).for_each(|it| restart_blank(it, ms(0)));
    // The wardens' own pool file may lack that server.
    world.orders.unlisted.set(Some(survivor.index).filter(|_| world.rng.percent(50)));
    wardens::wipe(world);
    wardens::start(world);
    world.orders.unlisted.take();
    // Only a pool that cannot be used as it is may be given up by force.
    let outcome = operator::start(pool, format(world, case < 2)).outcome().await;
    if outcome.is_ok() || wardens::map(world).has_servers() {
        world.fail("guessed", "a second pool was begun beside the first".into());
    }
}

/// A way to a node on which a connection waits for `resume`.
struct HeldUp {
    fabric: Box<dyn Fabric>,
    resume: Rc<Signal>,
}

impl Fabric for HeldUp {
    fn connect(&self) -> Pending<'_, Result<Rc<dyn Session>, ConnectError>> {
        Box::pin(async {
            self.resume.wait().await;
            self.fabric.connect().await
        })
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Command {
    Drain,
    Remove,
}

/// Removes server 1, and gives its number to a blank node.
async fn replace_a_server(pool: &[Rc<World>]) {
    remove(pool, 1).await;
    let world = &pool[1];
    world.executor.sleep_until(world.node.away.until()).await;
    restart_blank(world, ms(0));
    let (address, format) = (address(world), lifecycle::shape(world));
    until_done(pool, async move |it: &Operator| it.add(&address, &format).await).await;
}

async fn expect_state(pool: &[Rc<World>], state: ServerState) {
    if read(pool).await.map.server_state(1) != state {
        pool[1].fail("evicted", "a command has struck the successor of its server".into());
    }
}

/// A command has read the settings, and is held up while its server gets a successor.
async fn hold_up(pool: &[Rc<World>], command: Command) {
    let drain = async |it: &Operator| it.drain(1).await;
    pool[1].node.restart(pool[1].now(), ms(60_000));
    until_done(pool, drain).await;
    let resume = Rc::<Signal>::default();
    let signal = resume.clone();
    let late = operator::start(pool, async move |it: &Operator| {
        let it = Operator { wardens: &Tapped::new(it.wardens, 2, signal.wait()), ..*it };
        if command == Command::Drain { it.drain(1).await } else { it.remove(1, true).await }
    });
    pool[0].sleep(PATIENCE).await;
    replace_a_server(pool).await;
    // Even a successor that is draining may have holders.
    let is_drained = command == Command::Remove && pool[0].rng.percent(50);
    if is_drained {
        until_done(pool, drain).await;
    }
    assert!(!late.has_ended(), "the command is held up");
    resume.raise();
    _ = late.outcome().await;
    expect_state(pool, if is_drained { ServerState::Draining } else { ServerState::Active }).await;
}

async fn name_an_earlier_machine(pool: &[Rc<World>]) {
    replace_a_server(pool).await;
    let drain = async |it: &Operator| {
        let mut file = it.file.to_vec();
        file[1] = "earlier:1".into();
        Operator { file: &file, ..*it }.drain(1).await
    };
    _ = operator::start(pool, drain).outcome().await;
    expect_state(pool, ServerState::Active).await;
}

/// A pool file with another id is refused. One without an id is not, and its formats keep the id.
async fn use_other_pool_ids(pool: &[Rc<World>]) {
    let format_with_id = async |world: &Rc<World>, pool_id| {
        let format = format(world, false);
        let command = async move |it: &Operator| {
            let dial = |server, address: &str| Server { pool_id, ..(it.dial)(server, address) };
            format(&Operator { dial: &dial, ..*it }).await
        };
        operator::start(pool, command).outcome().await
    };
    power_cycle(pool);
    wardens::wipe(&pool[0]);
    for world in pool {
        format_with_id(world, 7).await.expect("the server is blank");
    }
    let world = &pool[0];
    expect_refusal(world, format_with_id(world, 8).await, Unusable::Namesake);
    format_with_id(world, 0).await.expect("the server is idle");
    if world.node.header().map(|header| header.pool_id) != Ok(7) {
        world.fail("unsound", "a format has dropped the pool's id".into());
    }
}
