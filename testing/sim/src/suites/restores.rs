//! A server goes back to an old state, while whoever used the lost time is away. Nobody may be served from
//! that state, however slow or silent the other servers are, and no other server may be refused.

use std::rc::Rc;
use std::time::Duration;

use keelring_protocol::admin::{Format, Operator};
use keelring_protocol::base::timing::{DEFAULT_LEASE, LEASE, VALIDITY_WINDOW};
use keelring_protocol::client::cache::{Handle, Refusal};
use keelring_protocol::client::parcels::{Failure, Member, ParcelRef};
use keelring_protocol::layout::{FORMAT_WORD, FormatWord, PAGE_SIZE};
use keelring_protocol::{Policy, Runtime, ServerSet};
use keelring_verbs::SILENCE_MAX;

use super::operations;
use crate::Outcome;
use crate::actors::client::Client;
use crate::actors::{fleet, operator};
use crate::base::executor::{ms, us};
use crate::base::rng::Rng;
use crate::base::scenario::Scenario;
use crate::checker::REFUSAL_LIMIT;
use crate::run::faults::{restore, restore_machine, slow_link};
use crate::run::lifecycle;
use crate::world::World;
use crate::world::failpoints::Failpoint;
use crate::world::injection::{Injection, Kind};

/// The server that is restored.
const OLD: usize = 1;

const PAGES: usize = 16;
const HOUR: Duration = Duration::from_secs(3_600);

/// A client, as each of its servers sees it.
type Facets = Vec<Rc<Client>>;

/// The number of scripts that take turns.
const COUNT: u64 = 28;

/// The usual number of seeds.
pub(super) const SEEDS: u64 = 24 * COUNT;

pub(super) fn run(seed: u64, traced: bool) -> Outcome {
    let (rng, script, turn) = (Rng::new(seed), seed % COUNT, seed / COUNT);
    let is_odd = turn % 2 == 1;
    let mut scenario = Scenario {
        // Without the keep-alive there are no write serials.
        keep_alive: matches!(script, 13..=15) || rng.percent(70),
        rdma: rng.percent(50),
        disorder: rng.pick(&[0, 20]),
        drift: true,
        // The checker's rounds know of no operator who formats by force.
        checked: script != 17,
        ..Scenario::calm(seed, PAGES as u32, 2, 1, rng.pick(&[4, 16, 40]))
    };
    scenario.geometry.parcel_slots = 24;
    let servers = match script {
        20 => rng.within(3..=5),
        21 if is_odd => 3,
        22 => 2,
        _ => rng.within(2..=4),
    };
    let mut scenarios = vec![scenario; servers];
    if script == 0 {
        scenarios[OLD].geometry = scenarios[OLD].geometry.with_seats(1);
    }
    World::run_pool(scenarios, traced, async move |pool| {
        pool[0].sleep(ms(1_000)).await;
        match script {
            // Only the hypervisor knows of these restores.
            0 => lend_held_pages(pool, is_odd).await,
            1 => list_old_parcels(pool).await,
            2 => lose_every_session(pool, is_odd).await,
            3 => raise_an_ended_group(pool, turn % 3).await,
            4 => resume_after_the_lost_time(pool, is_odd).await,
            5 => wake_far_from_the_others(pool, is_odd).await,
            6 => wake_with_a_question(pool).await,
            7 => post_into_a_cut(pool).await,
            8 => undo_only_a_finish(pool, ms(if is_odd { 20 } else { 500 })).await,
            9 => take_after_an_instant_restore(pool, is_odd).await,
            10 => list_after_an_instant_restore(pool).await,
            11 => free_after_an_instant_restore(pool).await,
            12 => silence_all_others(pool, true).await,
            // Only a holder knows of these.
            13 | 14 => undo_a_write(pool, is_odd, script == 13).await,
            15 => undo_a_write_at_once(pool, turn % 3).await,
            16 => outlast_the_window(pool, VALIDITY_WINDOW + ms(35 + 20 * (turn % 24))).await,
            // Nothing is restored in the rest, so no server may be refused or waited for.
            17 => start_the_numbers_afresh(pool, is_odd).await,
            18 => land_a_write_late(pool).await,
            19 => resume_beside_commits(pool).await,
            20 => wake_beside_a_silent_server(pool).await,
            21 => resume_beside_silent_others(pool, is_odd).await,
            22 => pause_often_beside_a_silent_server(pool).await,
            23 => silence_all_others(pool, false).await,
            24 if is_odd => take_beside_silent_others(pool).await,
            24 => commit_beside_slow_others(pool).await,
            25 => close_beside_silent_others(pool).await,
            26 => close_as_a_session_breaks(pool).await,
            _ => watch_beside_slow_others(pool).await,
        }
    })
}

scene!("restores/beside-a-paused-holder", 0..16, |seed, traced| {
    let mut scenario = Scenario::calm(seed, PAGES as u32, 2, 2 + seed as u32 % 2, 16);
    scenario.geometry.lease = DEFAULT_LEASE;
    World::run_pool(vec![scenario; 2], traced, async move |pool| {
        pool.iter().for_each(lifecycle::supervise);
        forget_a_paused_holder(pool, seed / 2 % 2 == 1).await
    })
});

/// Nothing reports this restore, and its only victim is paused. So only a warden can notice, by two lanes' heads.
async fn forget_a_paused_holder(pool: &[Rc<World>], had_joined: bool) {
    pool[0].sleep(ms(1_000)).await;
    let before = save(pool);
    let holder = start(pool).await;
    let copy = if had_joined { save(pool) } else { before };
    grab(&holder, PAGES / 2).await;
    pool[0].sleep(ms(2_000)).await;
    suffer(&holder[0], Kind::Pause, ms(10_000));
    pool[0].sleep(ms(1)).await;
    restore(&pool[OLD], copy);
    expect_out_of_use(&pool[OLD], ms(400)).await;
}

fn suffer(client: &Client, kind: Kind, span: Duration) {
    client.world().inject(Injection { kind, span }, &client.process);
}

fn others<T>(all: &[T]) -> impl Iterator<Item = &T> {
    all[..OLD].iter().chain(&all[OLD + 1..])
}

fn save(pool: &[Rc<World>]) -> Vec<u8> {
    pool[OLD].node.memory.borrow().clone()
}

fn is_out_of_use(world: &World) -> bool {
    world.node.has_stopped.get() || FormatWord(world.node.word(FORMAT_WORD)) == FormatWord::POISONED
}

async fn start(pool: &[Rc<World>]) -> Facets {
    let client = Client::start_on(pool, Policy::PLAIN);
    pool[0].sleep(ms(1_000)).await;
    client
}

/// Grabs until the client has so many pages of the server that is restored.
async fn grab(client: &Facets, count: usize) -> Vec<Handle> {
    let mut pages = Vec::new();
    while pages.len() < count {
        match client[0].grab_anywhere(1..=1, REFUSAL_LIMIT).await {
            Ok(got) => pages.extend(got.into_iter().filter(|page| page.server().get() == OLD)),
            Err(_) => client[0].world().sleep(ms(10)).await,
        }
    }
    pages
}

async fn seal(client: &Facets, member: &Member, pages: &[Handle]) -> ParcelRef {
    pages.iter().for_each(|page| client[OLD].offer(*page));
    let (len, until) = ((pages.len() * PAGE_SIZE) as u64, client[0].process.now() + HOUR);
    client[0].parcels.seal(member, &[], (pages, len), until).await.expect("nothing is in its way")
}

/// A client takes every page of the server, and dies. The server then goes back to before that.
async fn forget_a_holder(pool: &[Rc<World>]) {
    let holder = start(pool).await;
    let copy = save(pool);
    grab(&holder, PAGES).await;
    suffer(&holder[0], Kind::Crash, ms(0));
    pool[0].sleep(ms(1)).await;
    restore_machine(&pool[OLD], copy);
}

/// Demands that the server is out of use within a second, and that it has not served this client meanwhile.
async fn expect_refusal(client: &Facets) {
    let (client, world) = (&client[OLD], client[OLD].world());
    let (opened_at, until) = (client.opened_at.get(), world.now() + ms(1_000));
    while world.now() < until {
        if client.opened_at.get() > opened_at {
            world.fail("double_hold", format!("{} uses a restored server", client.process));
        }
        world.sleep(us(20)).await;
    }
    expect_out_of_use(world, ms(0)).await;
}

async fn expect_out_of_use(world: &World, limit: Duration) {
    lifecycle::expect(world, "the server is out of use", limit, || is_out_of_use(world)).await;
}

/// The newcomer would get the very seat of the paused holder.
/// The other servers may be much further from it than the restored server is.
async fn lend_held_pages(pool: &[Rc<World>], are_others_far: bool) {
    let (copy, holder) = (save(pool), start(pool).await);
    grab(&holder, PAGES).await;
    suffer(&holder[0], Kind::Pause, ms(2_000));
    pool[0].sleep(ms(1)).await;
    restore_machine(&pool[OLD], copy);
    let newcomer = Client::start_on(pool, Policy::PLAIN);
    let far = others(&newcomer).filter(|_| are_others_far);
    far.for_each(|facet| slow_link(&facet.process, ms(20), HOUR));
    expect_refusal(&newcomer).await;
    if others(&newcomer).any(|facet| !facet.is_served.get()) {
        pool[0].fail("stuck", "a restored server keeps a client from the others".into());
    }
}

/// A client is away for the lost time, and gets back to the restored server before it gets back to the other servers.
/// Either its attempts to reach them have been failing until just now, or it has slept through its sessions' end.
async fn lose_every_session(pool: &[Rc<World>], is_asleep: bool) {
    let (world, client, holder) = (&pool[OLD], start(pool).await, start(pool).await);
    let distance = if is_asleep { ms(90) } else { ms(20) };
    others(&client).for_each(|facet| slow_link(&facet.process, distance, HOUR));
    world.sleep(ms(3_000)).await;
    let span = ms(3_300);
    let back_at = world.now() + span;
    match is_asleep {
        true => suffer(&client[0], Kind::Pause, span),
        false => suffer(&client[OLD], Kind::CutBoth, span),
    }
    world.sleep(ms(200)).await;
    let copy = save(pool);
    grab(&holder, 1).await;
    world.sleep(ms(100)).await;
    suffer(&holder[0], Kind::Crash, ms(0));
    if !is_asleep {
        others(pool).for_each(|at| at.node.restart(at.now(), back_at - at.now() - ms(1)));
    }
    world.executor.sleep_until(back_at - ms(1)).await;
    restore_machine(world, copy);
    let opened_at = client[OLD].opened_at.get();
    world.sleep(ms(3_000)).await;
    if client[OLD].opened_at.get() > opened_at {
        world.fail("double_hold", format!("{} uses a restored server", client[OLD].process));
    }
}

/// A client is paused, and its link to one server is cut before or meanwhile. The others must serve it at once.
async fn wake_beside_a_silent_server(pool: &[Rc<World>]) {
    let (client, world) = (start(pool).await, &pool[OLD]);
    let (cut, lead) = (&client[world.rng.pick(&[0, OLD + 1])], world.rng.pick(&[0, 5_000]));
    suffer(cut, Kind::CutBoth, HOUR);
    world.sleep(ms(lead)).await;
    // In a large pool it has seats on only some servers.
    let homes = client.iter().filter(|it| it.is_served.get() && !Rc::ptr_eq(it, cut));
    let homes = Vec::from_iter(homes.map(|it| it.world().id()));
    suffer(&client[0], Kind::Pause, ms(1_900));
    world.sleep(ms(1_900 + 60)).await;
    let is_valid = |&home: &_| client[0].cache.is_valid(home, client[0].process.now());
    if homes.len() < 2 || !homes.iter().all(is_valid) {
        world.fail("stuck", "a silent server keeps a client from the others".into());
    }
}

/// A client closes just as a session breaks. A close gives up on a server after a
/// second, unless it hears that the server is taking pages back.
async fn close_as_a_session_breaks(pool: &[Rc<World>]) {
    let (client, world) = (start(pool).await, &pool[OLD]);
    grab(&client, PAGES).await;
    suffer(&client[OLD], Kind::Reset, ms(0));
    while client[OLD].is_served.get() {
        world.sleep(ms(1)).await;
    }
    client[0].close();
    let is_heard = || client[OLD].is_served.get();
    lifecycle::expect(world, "the close hears of the server", ms(500), is_heard).await;
}

/// A client closes just as the other servers fall silent. Its page goes back at once.
async fn close_beside_silent_others(pool: &[Rc<World>]) {
    let (client, world) = (start(pool).await, &pool[OLD]);
    let pages = grab(&client, 1).await;
    others(pool).for_each(|at| at.node.away.begin(at.now(), ms(5_000)));
    suffer(&client[OLD], Kind::Reset, ms(0));
    client[0].give_back_anywhere(&pages);
    client[0].close();
    let is_back =
        || lifecycle::snapshot(world).is_some_and(|it| it.seats.iter().all(|seat| seat.held == 0));
    lifecycle::expect(world, "the client has left", ms(900), is_back).await;
}

/// A job frees one parcel, seals another and exits. Its next run must not get the list from before that.
async fn list_old_parcels(pool: &[Rc<World>]) {
    let job = start(pool).await;
    let member = job[0].join_group("job", HOUR).await.expect("there is room");
    let pages = grab(&job, 2).await;
    let freed = seal(&job, &member, &pages[..1]).await;
    pool[0].sleep(ms(1_000)).await;
    let copy = save(pool);
    seal(&job, &member, &pages[1..]).await;
    job[0].parcels.free(&[freed], job[0].process.now() + HOUR).await.expect("it is there");
    job[0].close();
    pool[0].sleep(ms(100)).await;
    restore_machine(&pool[OLD], copy);
    expect_no_list(&Client::start_on(pool, Policy::PLAIN)).await;
}

/// A job seals a parcel and exits. Somebody else ends its group, and stops. The restore undoes only that.
async fn raise_an_ended_group(pool: &[Rc<World>], ender: u64) {
    let (job, world) = (start(pool).await, &pool[OLD]);
    let member = job[0].join_group("job", LEASE).await.expect("there is room");
    seal(&job, &member, &grab(&job, 1).await).await;
    job[0].close();
    world.sleep(ms(1_000)).await;
    let process = match ender {
        0 => fleet::start_warden(world),
        1 => start(pool).await[0].process.clone(),
        _ => world.new_operator(),
    };
    world.sleep(ms(1_000)).await;
    let copy = save(pool);
    if ender == 2 {
        let group = member.id;
        let end = operator::start(pool, async move |it: &Operator| it.end_group(group).await);
        end.outcome().await.expect("every server answers");
    } else {
        world.sleep(2 * LEASE).await;
    }
    world.inject(Injection { kind: Kind::Crash, span: ms(0) }, &process);
    world.sleep(ms(1)).await;
    restore_machine(world, copy);
    expect_refusal(&Client::start_on(pool, Policy::PLAIN)).await;
}

async fn expect_no_list(client: &Facets) {
    if let Ok(member) = client[0].join_group("job", HOUR).await {
        expect_list_to_fail(client, &member).await;
    }
    expect_out_of_use(client[OLD].world(), ms(0)).await;
}

async fn expect_list_to_fail(client: &Facets, member: &Member) {
    if let Ok(listing) = client[0].list_group(member).await {
        client[0].world().fail("parcel_gone", format!("a restored server gives {listing:?}"));
    }
}

/// A client was paused for all the time that is lost, so its own seat is just as it left it.
async fn resume_after_the_lost_time(pool: &[Rc<World>], asks: bool) {
    let (sleeper, writer) = (start(pool).await, start(pool).await);
    let member = sleeper[0].join_group("job", HOUR).await.expect("there is room");
    let writing = writer[0].join_group("job", HOUR).await.expect("there is room");
    pool[0].sleep(ms(1_000)).await;
    let wakes_at = pool[0].now() + ms(1_500);
    suffer(&sleeper[0], Kind::Pause, ms(1_500));
    pool[0].sleep(ms(10)).await;
    let copy = save(pool);
    let parcel = seal(&writer, &writing, &grab(&writer, 1).await).await;
    suffer(&writer[0], Kind::Crash, ms(0));
    suffer(&sleeper[OLD], Kind::Reset, ms(0));
    pool[0].executor.sleep_until(wakes_at - ms(1)).await;
    restore_machine(&pool[OLD], copy);
    others(&sleeper).for_each(|facet| slow_link(&facet.process, ms(200), HOUR));
    if !asks {
        return expect_refusal(&sleeper).await;
    }
    // Only the restored server is asked whether the parcel exists.
    if sleeper[0].parcels.free(&[parcel], sleeper[0].process.now() + HOUR).await.is_ok() {
        pool[0].fail("parcel_gone", "a restored server says that a parcel is gone".into());
    }
    expect_list_to_fail(&sleeper, &member).await;
}

/// The same, but the other servers are far from the sleeper, which grabs or lists as soon as it wakes.
async fn wake_far_from_the_others(pool: &[Rc<World>], lists: bool) {
    let (sleeper, holder) = (start(pool).await, start(pool).await);
    let member = sleeper[0].join_group("job", HOUR).await.expect("there is room");
    let writing = holder[0].join_group("job", HOUR).await.expect("there is room");
    pool[0].sleep(ms(1_000)).await;
    let wakes_at = pool[0].now() + ms(1_500);
    suffer(&sleeper[0], Kind::Pause, ms(1_500));
    pool[0].sleep(ms(10)).await;
    let copy = save(pool);
    let parcel = seal(&holder, &writing, &grab(&holder, PAGES).await[..1]).await;
    pool[0].sleep(ms(1)).await;
    suffer(&holder[0], Kind::Crash, ms(0));
    pool[0].executor.sleep_until(wakes_at - ms(1)).await;
    restore_machine(&pool[OLD], copy);
    others(&sleeper).for_each(|facet| slow_link(&facet.process, ms(100), HOUR));
    if lists {
        // This call is the first to use the session again.
        if sleeper[0].parcels.free(&[parcel], sleeper[0].process.now() + HOUR).await.is_ok() {
            pool[0].fail("parcel_gone", "a restored server says that a parcel is gone".into());
        }
        return expect_list_to_fail(&sleeper, &member).await;
    }
    pool[0].executor.sleep_until(wakes_at).await;
    let cache = &sleeper[0].cache;
    while pool[0].now() < wakes_at + ms(500) {
        if cache.is_valid(pool[OLD].id(), sleeper[0].process.now()) {
            pool[0].fail("double_hold", format!("{} uses a restored server", sleeper[0].process));
        }
        pool[0].sleep(us(200)).await;
    }
    expect_out_of_use(&pool[OLD], ms(0)).await;
}

/// A call that takes one round trip wakes the session. It asks every server whether a number is in use, and must
/// fail for want of the restored server's answer.
async fn wake_with_a_question(pool: &[Rc<World>]) {
    let (sleeper, holder) = (start(pool).await, start(pool).await);
    let wakes_at = pool[0].now() + ms(1_500);
    suffer(&sleeper[0], Kind::Pause, ms(1_500));
    pool[0].sleep(ms(10)).await;
    let copy = save(pool);
    grab(&holder, 1).await;
    pool[0].sleep(ms(1)).await;
    suffer(&holder[0], Kind::Crash, ms(0));
    pool[0].executor.sleep_until(wakes_at - ms(1)).await;
    restore_machine(&pool[OLD], copy);
    others(&sleeper).for_each(|facet| slow_link(&facet.process, ms(100), HOUR));
    let answer = sleeper[0].parcels.is_absent(pool.len()).await;
    if answer != Err(Failure::Refused(Refusal::Unreachable(ServerSet::only(OLD)))) {
        pool[0].fail("parcel_gone", format!("a restored server is believed: {answer:?}"));
    }
}

/// A client's link to the server holds its bytes for all the time that is lost. The client keeps posting, and
/// its session survives.
async fn post_into_a_cut(pool: &[Rc<World>]) {
    let (client, holder, world) = (start(pool).await, start(pool).await, &pool[OLD]);
    let renewed_at = client[OLD].renewed_at.get();
    while client[OLD].renewed_at.get() == renewed_at {
        world.sleep(ms(1)).await;
    }
    let heals_at = world.now() + ms(900);
    suffer(&client[OLD], Kind::CutBoth, ms(900));
    world.sleep(ms(10)).await;
    let copy = save(pool);
    world.sleep(ms(world.rng.pick(&[0, 800]))).await;
    grab(&holder, 1).await;
    world.sleep(ms(1)).await;
    suffer(&holder[0], Kind::Crash, ms(0));
    world.executor.sleep_until(heals_at - ms(1)).await;
    restore_machine(world, copy);
    while world.now() < heals_at + ms(500) {
        if client[0].cache.is_valid(world.id(), client[0].process.now()) {
            world.fail("double_hold", format!("{} uses a restored server", client[0].process));
        }
        world.sleep(us(200)).await;
    }
    expect_out_of_use(world, ms(0)).await;
}

/// The holder of a page dies, and the server at once forgets that page's take. Another client then asks for pages.
async fn take_after_an_instant_restore(pool: &[Rc<World>], are_others_far: bool) {
    let (client, holder, world) = (start(pool).await, start(pool).await, &pool[OLD]);
    let far = others(&client).filter(|_| are_others_far);
    far.for_each(|facet| slow_link(&facet.process, ms(100), HOUR));
    let copy = save_after_a_renewal(pool, &client).await;
    let held = grab(&holder, 1).await[0];
    suffer(&holder[0], Kind::Crash, ms(0));
    restore_machine(world, copy);
    let until = world.now() + ms(300);
    while world.now() < until {
        let got = client[0].grab_anywhere(1..=1, ms(5)).await.unwrap_or_default();
        if got.iter().any(|page| (page.server(), page.index()) == (held.server(), held.index())) {
            world.fail("double_hold", format!("{} uses a restored server", client[0].process));
        }
        world.sleep(ms(1)).await;
    }
    expect_out_of_use(world, ms(0)).await;
}

/// All other servers fall silent. No take may wait for them.
async fn take_beside_silent_others(pool: &[Rc<World>]) {
    let (client, world) = (start(pool).await, &pool[OLD]);
    others(&client).for_each(|facet| suffer(facet, Kind::CutBoth, HOUR));
    let began = world.now();
    grab(&client, PAGES).await;
    // The planner may first spend 100 ms on a silent server.
    if world.now() > began + ms(150) {
        world.fail("late_return", format!("{PAGES} grabs took {:?}", world.now() - began));
    }
}

/// A holder dies, and the next client's other servers are slow. That client must count the lease meanwhile.
async fn watch_beside_slow_others(pool: &[Rc<World>]) {
    let (holder, world) = (start(pool).await, &pool[OLD]);
    grab(&holder, 1).await;
    suffer(&holder[0], Kind::Crash, ms(0));
    let client = Client::start_on(pool, Policy::PLAIN);
    others(&client).for_each(|facet| slow_link(&facet.process, ms(700), HOUR));
    world.sleep(world.node.layout.geometry.lease + ms(2_500)).await;
    let seats = lifecycle::snapshot(world).expect("it is formatted").seats;
    if seats.iter().any(|it| it.id == holder[0].process.id() && it.state.is_clients()) {
        world.fail("late_reclaim", format!("{} still has its seat", holder[0].process));
    }
}

/// Lets the pool come to rest, and takes a snapshot that this client's next renewal will not soon follow.
async fn save_after_a_renewal(pool: &[Rc<World>], client: &Facets) -> Vec<u8> {
    pool[OLD].sleep(ms(7_000)).await;
    let renewed_at = client[OLD].renewed_at.get();
    while client[OLD].renewed_at.get() == renewed_at {
        pool[OLD].sleep(ms(1)).await;
    }
    pool[OLD].sleep(ms(10)).await;
    save(pool)
}

/// A member dies as soon as its seal is confirmed, and the server at once forgets that seal.
async fn list_after_an_instant_restore(pool: &[Rc<World>]) {
    let (reader, writer) = (start(pool).await, start(pool).await);
    let member = reader[0].join_group("job", HOUR).await.expect("there is room");
    let writing = writer[0].join_group("job", HOUR).await.expect("there is room");
    let pages = grab(&writer, 1).await;
    let copy = save_after_a_renewal(pool, &reader).await;
    seal(&writer, &writing, &pages).await;
    suffer(&writer[0], Kind::Crash, ms(0));
    restore_machine(&pool[OLD], copy);
    expect_list_to_fail(&reader, &member).await;
}

/// The same for a free. A second free would give its client the pages that the first one got.
async fn free_after_an_instant_restore(pool: &[Rc<World>]) {
    let (second, first) = (start(pool).await, start(pool).await);
    let member = first[0].join_group("job", HOUR).await.expect("there is room");
    let parcel = seal(&first, &member, &grab(&first, 1).await).await;
    let copy = save_after_a_renewal(pool, &second).await;
    first[0].parcels.free(&[parcel], first[0].process.now() + HOUR).await.expect("it is there");
    suffer(&first[0], Kind::Crash, ms(0));
    restore_machine(&pool[OLD], copy);
    if second[0].parcels.free(&[parcel], second[0].process.now() + ms(100)).await.is_ok() {
        pool[0].fail("double_hold", "a restored server lets a parcel be freed again".into());
    }
}

/// All other servers are silent. A restored server is refused all the same, and any other lends at once.
async fn silence_all_others(pool: &[Rc<World>], is_restored: bool) {
    if is_restored {
        forget_a_holder(pool).await;
    }
    // The silence must outlast the first resume.
    let silence = ms(if is_restored { 3_000 } else { 6_000 });
    others(pool).for_each(|world| world.node.away.begin(world.now(), silence));
    let newcomer = Client::start_on(pool, Policy::PLAIN);
    if is_restored {
        return expect_refusal(&newcomer).await;
    }
    let is_served = || newcomer[OLD].is_served.get();
    pool[0].sleep(SILENCE_MAX).await;
    lifecycle::expect(&pool[OLD], "the server lends", ms(50), is_served).await;
    let resume_within = async |limit| {
        suffer(&newcomer[OLD], Kind::Reset, ms(0));
        while is_served() {
            pool[0].sleep(ms(1)).await;
        }
        lifecycle::expect(&pool[OLD], "the client has resumed", limit, is_served).await;
    };
    pool[0].sleep(ms(1_000)).await;
    resume_within(ms(300)).await;
    pool[0].executor.sleep_until(pool[0].node.away.until() + ms(3_000)).await;
    others(pool).for_each(|world| world.node.away.begin(world.now(), ms(3_000)));
    resume_within(ms(300)).await;
}

/// A session breaks just as the other servers fall silent. One's node may have been down for a while.
async fn resume_beside_silent_others(pool: &[Rc<World>], is_one_down: bool) {
    let client = start(pool).await;
    if is_one_down {
        pool[0].node.restart(pool[0].now(), HOUR);
        pool[0].sleep(ms(3_000)).await;
    }
    others(pool).for_each(|world| world.node.away.begin(world.now(), ms(5_000)));
    suffer(&client[OLD], Kind::Reset, ms(0));
    let opened_at = client[OLD].opened_at.get();
    let is_served = || client[OLD].opened_at.get() > opened_at;
    lifecycle::expect(&pool[OLD], "the server lends again", ms(1_000), is_served).await;
}

/// The only other server is silent, and a client keeps pausing.
async fn pause_often_beside_a_silent_server(pool: &[Rc<World>]) {
    let (client, world) = (start(pool).await, &pool[OLD]);
    pool[0].node.away.begin(world.now(), HOUR);
    world.sleep(ms(3_000)).await;
    for _ in 0..3 {
        suffer(&client[0], Kind::Pause, ms(800));
        world.sleep(ms(801)).await;
        let is_valid = || client[0].cache.is_valid(world.id(), client[0].process.now());
        lifecycle::expect(world, "the woken client is served", ms(1_000), is_valid).await;
    }
}

/// The snapshot has a seal's commit, but its slot is not FULL yet, so a list would lack the parcel.
async fn undo_only_a_finish(pool: &[Rc<World>], lives_on: Duration) {
    let (job, world) = (start(pool).await, &pool[OLD]);
    let member = job[0].join_group("job", HOUR).await.expect("there is room");
    let (pages, sealer) = (grab(&job, 1).await, job.clone());
    world.sleep(ms(2_000)).await;
    job[0].process.spawn(async move { _ = seal(&sealer, &member, &pages).await });
    let pause = Injection { kind: Kind::Pause, span: ms(10) };
    world.failpoints.spring(Failpoint::at_step("seal.finish", 0, pause)).await;
    let copy = save(pool);
    world.sleep(lives_on).await;
    suffer(&job[0], Kind::Crash, ms(0));
    restore_machine(world, copy);
    expect_no_list(&Client::start_on(pool, Policy::PLAIN)).await;
}

/// A confirmed return does not wait for another server.
async fn commit_beside_slow_others(pool: &[Rc<World>]) {
    let (client, world) = (start(pool).await, &pool[OLD]);
    let pages = grab(&client, PAGES).await;
    others(&client).for_each(|facet| slow_link(&facet.process, ms(300), HOUR));
    let began = world.now();
    for page in pages {
        client[0].give_back_anywhere(&[page]);
        client[OLD].flush().await;
    }
    if world.now() > began + ms(100) {
        world.fail("late_return", format!("{PAGES} returns took {:?}", world.now() - began));
    }
}

/// A server is formatted again, or replaced, and its numbers start afresh.
async fn start_the_numbers_afresh(pool: &[Rc<World>], is_replaced: bool) {
    let (holder, world) = (start(pool).await, &pool[OLD]);
    grab(&holder, PAGES).await;
    holder[0].close();
    world.sleep(ms(1_000)).await;
    fleet::start_warden(world);
    if is_replaced {
        operator::insist(pool, async move |it: &Operator| it.drain(OLD).await).await;
        operator::insist(pool, async move |it: &Operator| it.remove(OLD, false).await).await;
        operations::switch_off(world);
        operations::add(pool, world).await;
    } else {
        let shape = Format { force: true, ..lifecycle::shape(world) };
        let format = async move |it: &Operator| it.format(OLD, &shape, &[].into()).await;
        operator::until_done(pool, format).await;
    }
    world.sleep(ms(1_000)).await;
    if !start(pool).await[OLD].is_served.get() || is_out_of_use(world) {
        world.fail("evicted", "the numbers of an earlier format condemn a server".into());
    }
}

/// A holder overwrites its page between two renewals, and only that is undone. Its session may survive.
/// Unless it reads the page, only its next CAS can notice.
async fn undo_a_write(pool: &[Rc<World>], is_restarted: bool, reads: bool) {
    let (holder, world) = (start(pool).await, &pool[OLD]);
    let page = grab(&holder, 1).await[0];
    let touch = async |value| {
        holder[OLD].route.touch((page.lease(), page.index()), value, LEASE, true).await
    };
    for value in 0..world.rng.within(1..=80) {
        touch(Some(value as u64)).await.expect("the server answers");
    }
    world.sleep(ms(2_000)).await;
    let renewed_at = holder[OLD].renewed_at.get();
    while holder[OLD].renewed_at.get() == renewed_at {
        world.sleep(ms(1)).await;
    }
    world.sleep(ms(10)).await;
    let copy = save(pool);
    touch(Some(u64::MAX)).await.expect("the server answers");
    match is_restarted {
        true => world.node.restart(world.now(), ms(10)),
        false => suffer(&holder[0], Kind::Pause, ms(1_000)),
    }
    restore(world, copy);
    world.sleep(ms(1_100)).await;
    if reads && let Ok(found) = touch(None).await {
        world.fail("corrupt", format!("a holder reads {found}, which it has overwritten"));
    }
    expect_out_of_use(world, ms(100)).await;
}

/// A write is undone in no time, and no connection breaks. Its holder then reads the page, at once or after
/// it has written enough to another page to overwrite every serial, or it seals the page.
async fn undo_a_write_at_once(pool: &[Rc<World>], variant: u64) {
    let (holder, world) = (start(pool).await, &pool[OLD]);
    let member = holder[0].join_group("job", HOUR).await.expect("there is room");
    let pages = grab(&holder, 2).await;
    let touch = async |page: Handle, value| {
        holder[OLD].route.touch((page.lease(), page.index()), value, LEASE, true).await
    };
    for value in 0..world.rng.within(1..=80) {
        touch(pages[0], Some(value as u64)).await.expect("the server answers");
    }
    world.sleep(ms(2_000)).await;
    let renewed_at = holder[OLD].renewed_at.get();
    while holder[OLD].renewed_at.get() == renewed_at {
        world.sleep(ms(1)).await;
    }
    world.sleep(ms(10)).await;
    let copy = save(pool);
    touch(pages[0], Some(u64::MAX)).await.expect("the server answers");
    restore(world, copy);
    for value in 0..if variant == 1 { 80 } else { 0 } {
        _ = touch(pages[1], Some(value)).await;
    }
    if variant == 2 {
        holder[OLD].offer(pages[0]);
        let (contents, until) = ((&pages[..1], PAGE_SIZE as u64), holder[0].process.now() + LEASE);
        if holder[0].parcels.seal(&member, &[], contents, until).await.is_ok() {
            world.fail("corrupt", "a parcel has contents that its writer has overwritten".into());
        }
    } else if let Ok(found) = touch(pages[0], None).await {
        world.fail("corrupt", format!("a holder reads {found}, which it has overwritten"));
    }
    expect_out_of_use(world, ms(500)).await;
}

/// A WRITE is held up in the network while its session breaks, and its holder writes on. Whether or not it
/// lands in the end, the checker objects to any poisoning.
async fn land_a_write_late(pool: &[Rc<World>]) {
    let (holder, world) = (start(pool).await, &pool[OLD]);
    let page = grab(&holder, 1).await[0];
    let write = async || {
        _ = holder[OLD].route.touch((page.lease(), page.index()), Some(0), ms(500), true).await
    };
    for _ in 0..40 {
        write().await;
    }
    let reset = Injection { kind: Kind::Reset, span: ms(2_000) };
    world.failpoints.arm(Failpoint::at_step("page.write", 0, reset));
    for _ in 0..80 {
        write().await;
    }
    world.sleep(ms(3_000)).await;
    suffer(&holder[OLD], Kind::Reset, ms(0));
    world.sleep(ms(1_000)).await;
    // The holder gives this one up, and so repeats no serial.
    suffer(&holder[OLD], Kind::StallData, ms(1_000));
    write().await;
    suffer(&holder[OLD], Kind::Reset, ms(0));
    world.sleep(ms(1_000)).await;
}

/// Distant clients keep opening sessions while a near one commits. The checker objects to any poisoning.
async fn resume_beside_commits(pool: &[Rc<World>]) {
    let (busy, distant, world) = (start(pool).await, start(pool).await, &pool[OLD]);
    others(&distant).for_each(|facet| slow_link(&facet.process, ms(30), HOUR));
    let mut pages = grab(&busy, 1).await;
    for round in 0..200 {
        if round % 20 == 0 {
            suffer(&distant[OLD], Kind::Reset, ms(0));
        }
        busy[0].give_back_anywhere(&pages);
        busy[OLD].flush().await;
        pages = grab(&busy, 1).await;
        world.sleep(ms(10)).await;
    }
}

/// The holder cannot reach the restored server, and so cannot have it refused. If the restore has outlasted
/// the holder's validity window, the page still never has two users.
async fn outlast_the_window(pool: &[Rc<World>], downtime: Duration) {
    let (client, holder, world) = (start(pool).await, start(pool).await, &pool[OLD]);
    let copy = save_after_a_renewal(pool, &client).await;
    grab(&holder, PAGES).await;
    suffer(&holder[OLD], Kind::CutBoth, downtime + ms(world.rng.pick(&[300, 1_500])));
    world.node.away.begin(world.now(), downtime);
    restore(world, copy);
    let (until, mut has_page) = (world.now() + downtime + ms(3_000), false);
    while world.now() < until {
        if !has_page {
            let got = client[0].grab_anywhere(1..=1, ms(5)).await.unwrap_or_default();
            has_page = got.iter().any(|page| page.server().get() == OLD);
        }
        if has_page && holder[0].cache.is_valid(world.id(), holder[0].process.now()) {
            world.fail("double_hold", format!("two clients may use a page after {downtime:?}"));
        }
        world.sleep(ms(1)).await;
    }
    expect_out_of_use(world, ms(0)).await;
}
