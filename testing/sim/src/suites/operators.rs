//! Several operators' commands at once, format included, beside clients that join. Each command may
//! be killed, frozen or cut off between any two verbs, and its verbs may land late.

use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{join, join_all};
use keelring_protocol::Policy;
use keelring_protocol::admin::{ChangeError, Format, Operator};
use keelring_protocol::map::{Command, EVICTIONS_MAX, Limit, Map};

use crate::Outcome;
use crate::actors::client::Client;
use crate::actors::operator::{self, address, insist, persist, troubled};
use crate::actors::{fleet, wardens};
use crate::base::executor::{Signal, Time, ms, us};
use crate::base::orders::NOTICE;
use crate::base::rng::Rng;
use crate::base::scenario::Scenario;
use crate::checker::Checker;
use crate::run::faults::{restart_blank, slow_link};
use crate::run::lifecycle::{self, expect};
use crate::world::World;
use crate::world::failpoints::Failpoint;
use crate::world::injection::{Injection, Kind};

/// Long enough for a client to outwait its own pause, and a dead operator's claim.
const PATIENCE: Duration = ms(20_000);

/// The last seeds that the tests run. They follow a script, for what random faults seldom do.
const SCRIPTED: std::ops::Range<u64> = 1_500..GUESSES.end;

/// Those among them in which one addition of a node overtakes another.
const SECOND_ADDS: std::ops::Range<u64> = 1_540..1_548;

/// Those in which a verb is held up behind a client's guess at the node's clock.
pub(super) const GUESSES: std::ops::Range<u64> = SECOND_ADDS.end..SECOND_ADDS.end + 16;

// An addition gets over a reset by itself, so it takes a cut to make the operator repeat one.
scene!(
    "operators/repeated-addition",
    0..20,
    |seed, traced| play(SCRIPTED.start + seed % 20, traced, Kind::CutBoth),
    reaches["add_repeated"]
);

scene!("operators/missed-evictions", 0..4, |seed, traced| {
    let pool = vec![Scenario { checked: false, ..Scenario::calm(seed, 24, 2, 1, 8) }; 3];
    World::run_pool(pool, traced, miss_evictions)
});

scene!("operators/unfenced-eviction", 0..4, |seed, traced| {
    let pool = vec![Scenario { checked: false, ..Scenario::calm(seed, 24, 2, 1, 8) }; 3];
    World::run_pool(pool, traced, evict_many_beside_a_silent_server)
});

// The map is full of evictions that every server has carried out. One server then stops, and the leader changes.
scene!("operators/next-leader-evicts", 0..2, |seed, traced| {
    let pool = vec![Scenario { checked: false, ..Scenario::calm(seed, 24, 2, 1, 8) }; 3];
    World::run_pool(pool, traced, async |pool| {
        operator::start(pool, evict_many).outcome().await.expect("all servers answer");
        pool[0].sleep(ms(2_000)).await;
        pool[2].node.away.begin(pool[0].now(), ms(60_000));
        crate::actors::wardens::kill(&pool[0], ms(1_000));
        let evict = async |it: &Operator| it.commit(Command::Evict { client: 2 << 32 }).await;
        if let Err(error) = operator::start(pool, evict).outcome().await {
            pool[0].fail("stuck", format!("beside one silent server, an eviction gives {error:?}"));
        }
    })
});

scene!("operators/overtaken-addition", 0..8, |seed, traced| {
    let pool = vec![Scenario::calm(seed, 24, 2, 1, 8); 3];
    World::run_pool(pool, traced, overtake_an_addition)
});

pub(super) fn run(seed: u64, traced: bool) -> Outcome {
    play(seed, traced, Kind::Reset)
}

/// `breach` is how the link to a new server breaks.
fn play(seed: u64, traced: bool, breach: Kind) -> Outcome {
    let rng = Rng::new(seed);
    let scenario = Scenario {
        keep_alive: rng.percent(75),
        rdma: rng.percent(30),
        latency: rng.pick(&[us(2), us(20), us(500)]),
        disorder: rng.pick(&[0, 20, 60]),
        drift: true,
        wake_period: ms(200),
        held_max: 3,
        ..Scenario::calm(seed, rng.pick(&[6, 24]), rng.pick(&[1, 3]), rng.pick(&[1, 2]), 16)
    };
    let scenario = match GUESSES.contains(&seed) {
        true => Scenario { keep_alive: true, rdma: false, ..scenario },
        false => scenario,
    };
    let servers = if seed % 10 < 5 && !SCRIPTED.contains(&seed) {
        rng.within(1..=2)
    } else if GUESSES.contains(&seed) {
        3
    } else {
        rng.within(2..=3)
    };
    World::run_pool(vec![scenario; servers], traced, async move |pool| {
        // Two formatters that hinder each other could go on for ever.
        pool[0].steps_left.set(1 << 24);
        match seed % 10 {
            0..5 if GUESSES.contains(&seed) => format_under_a_guess(pool).await,
            _ if GUESSES.contains(&seed) => store_settings_behind_a_guess(pool).await,
            _ if SECOND_ADDS.contains(&seed) => add_a_server_that_has_become_a_member(pool).await,
            _ if (1_520..SCRIPTED.end).contains(&seed) => format_under_a_holder(pool).await,
            _ if SCRIPTED.contains(&seed) => add_a_server_that_misses_the_news(pool, breach).await,
            0..4 => format_together(pool, false).await,
            4 => format_together(pool, true).await,
            5..8 => add_together(pool).await,
            8 => set_limits_together(pool).await,
            _ => evict_a_sleeper_among_many(pool).await,
        }
        lifecycle::conclude_pool(pool).await;
    })
}

/// Starts a client soon. It may freeze while it takes its seat on this server.
async fn join_soon(world: &Rc<World>, within: Duration) -> Rc<Client> {
    world.sleep(world.rng.up_to(within)).await;
    let client = fleet::start_client(world);
    if world.rng.percent(50) {
        let span = world.rng.up_to(world.rng.pick(&[within, ms(1_500)]));
        let pause = Injection { kind: Kind::Pause, span: span.min(ms(1_500)) };
        let failpoint = Failpoint::at_step("join", world.rng.within(0..=4), pause);
        world.failpoints.arm(failpoint.only_for(&client.process));
    }
    client
}

/// A moment that falls within a command, or within the lease that a format waits.
fn moment(world: &World) -> Duration {
    let round_trip = 2 * world.scenario.latency + world.scenario.jitter;
    world.rng.pick(&[10 * round_trip, 20 * round_trip, 40 * round_trip, ms(6_000)])
}

async fn expect_seats(world: &Rc<World>, clients: &[Rc<Client>]) {
    let are_seated = || clients.iter().all(|client| client.is_served.get());
    expect(world, "every client uses the server", PATIENCE, are_seated).await;
}

/// Unless a format is forced, the checker lets it end no lease.
async fn format_together(pool: &[Rc<World>], force: bool) {
    let (world, server) = (&pool[0], 0);
    let format = Format { force, ..lifecycle::shape(world) };
    let command = async move |it: &Operator| it.format(server, &format, &[].into()).await;
    world.orders.is_format_forced.set(force);
    if world.rng.percent(25) {
        restart_blank(world, ms(0));
    }
    let operators = (0..world.rng.within(1..=3)).map(async |_| {
        world.sleep(world.rng.up_to(moment(world))).await;
        match troubled(pool, server, command).await {
            Some(Ok(_)) => world.count_fault("format_done"),
            Some(Err(_)) => world.count_fault("format_refused"),
            None => {}
        }
    });
    let joiners = (0..world.rng.within(1..=3)).map(|_| join_soon(world, moment(world)));
    let (_, clients) = join(join_all(operators), join_all(joiners)).await;

    // A dead formatter's last CAS may be the one that claims the region.
    world.executor.sleep_until(world.node.last_arrival.get() + ms(100)).await;
    while !world.ask(Checker::is_formatted) {
        world.count_fault("format_taken_over");
        let format = Format { force: false, ..format };
        let finish = async move |it: &Operator| it.format(server, &format, &[].into()).await;
        _ = operator::start(pool, finish).outcome().await;
    }
    expect_seats(world, &clients).await;
}

/// A forced format makes a holder's pages free, so the holder must have stopped using them by then.
async fn format_under_a_holder(pool: &[Rc<World>]) {
    let (world, holder) = (&pool[0], Client::start_on(pool, Policy::PLAIN).remove(0));
    expect_seats(world, std::slice::from_ref(&holder)).await;
    _ = holder.grab_anywhere(1..=8, NOTICE).await;
    world.sleep(world.rng.up_to(ms(2_000))).await;
    let (lease, format) = (holder.lease(), Format { force: true, ..lifecycle::shape(world) });
    world.orders.is_format_forced.set(true);
    let command = async move |it: &Operator| it.format(0, &format, &[].into()).await;
    let began = world.now();
    operator::until_done(pool, command).await;
    // A frozen holder's session, and so its last WRITE, lives for up to a lease. Clocks may drift.
    if world.now() - began < world.scenario.geometry.lease / 50 * 49 {
        world.fail("corrupt", "a format has not outwaited the old sessions".into());
    }
    if holder.is_served.get() && holder.lease() == lease {
        world.fail("double_hold", "a holder still uses the format that was replaced".into());
    }
    expect_seats(world, &[holder]).await;
}

/// Waits for this step of a client, holds it up in the network for 2.3 s, and freezes the client.
async fn hold_up(world: &Rc<World>, client: &Client, step: &'static str) {
    let cut = Injection { kind: Kind::CutRequests, span: ms(2_300) };
    world.failpoints.spring(Failpoint::at_step(step, 0, cut).only_for(&client.process)).await;
    world.inject(Injection { kind: Kind::Pause, span: ms(6_000) }, &client.process);
}

/// A holder wakes during a forced format. Its renewal must not land in the new format.
async fn format_under_a_guess(pool: &[Rc<World>]) {
    let (world, holder) = (&pool[0], Client::start_on(pool, Policy::PLAIN).remove(0));
    expect_seats(world, std::slice::from_ref(&holder)).await;
    world.sleep(ms(2_000) + world.rng.up_to(ms(450))).await;
    world.inject(Injection { kind: Kind::Pause, span: ms(2_000) }, &holder.process);
    let format = Format { force: true, ..lifecycle::shape(world) };
    world.orders.is_format_forced.set(true);
    let command = async move |it: &Operator| it.format(0, &format, &[].into()).await;
    join(hold_up(world, &holder, "renew"), operator::until_done(pool, command)).await;
    let sequence = |seat| world.node.word(world.node.layout.sequence(seat));
    let sequences = || Vec::from_iter((0..world.scenario.geometry.seats as u16).map(sequence));
    let formatted = sequences();
    world.sleep(ms(1_000)).await;
    if sequences() != formatted {
        world.fail("unsound", "a verb of the old format has changed the new one".into());
    }
    expect_seats(world, &[holder]).await;
}

/// A client catches a node up, and is paused after its claim of the settings. Once that claim has ended,
/// the buffer may be another writer's, so the client's WRITE must not land.
async fn store_settings_behind_a_guess(pool: &[Rc<World>]) {
    let (world, clients) = (&pool[0], Client::start_on(pool, Policy::PLAIN));
    let client = &clients[0];
    expect_seats(world, &clients).await;
    world.sleep(ms(2_000)).await;
    world.inject(Injection { kind: Kind::ServerRestart, span: ms(1_500) }, &client.process);
    let limit = async |it: &Operator| it.set_limit("nobody", Some(Limit::Pages(1))).await;
    _ = operator::start(pool, limit).outcome().await;
    wardens::kill(world, ms(30_000));
    // The seat is resumed before the other servers have vouched for the node.
    clients[1..].iter().for_each(|it| slow_link(&it.process, ms(200), ms(2_500)));
    let pause = Injection { kind: Kind::Pause, span: ms(2_000) };
    let claim = Failpoint::at_step("settings.claim", 1, pause).only_for(&client.process);
    world.failpoints.spring(claim).await;
    join(hold_up(world, client, "settings.commit"), world.sleep(ms(4_000))).await;
    let addresses = (world.node.layout.settings(0)..world.node.layout.page(0)).step_by(8);
    let buffers = || Vec::from_iter(addresses.clone().map(|at| world.node.word(at)));
    let unclaimed = buffers();
    world.sleep(ms(1_000)).await;
    if buffers() != unclaimed {
        world.fail("unsound", "a WRITE of the settings has outlasted its claim".into());
    }
    expect_seats(world, &clients).await;
}

/// Begins the pool without its last server, and gives that server.
async fn begin_without_the_last(pool: &[Rc<World>]) -> &Rc<World> {
    let world = &pool[pool.len() - 1];
    world.orders.unlisted.set(Some(world.index));
    lifecycle::format_at_once(pool);
    world.lends_since.set(Some(Time::MAX));
    world.is_removed.set(true);
    restart_blank(world, ms(0));
    insist(pool, async |it: &Operator| it.set_limit("nobody", None).await).await;
    world
}

/// The operator's link to a new server breaks after the format. The operator
/// repeats the command only if it has failed.
async fn add_a_server_that_misses_the_news(pool: &[Rc<World>], kind: Kind) {
    let world = begin_without_the_last(pool).await;
    let (address, format) = (address(world), Format { force: false, ..lifecycle::shape(world) });
    let add = async move |it: &Operator| it.add(&address, &format).await;
    world.is_removed.set(false);
    let adding = operator::start(pool, add.clone());
    let failpoint = Failpoint::at_step("settings.catch_up", 0, Injection { kind, span: ms(3_000) });
    world.failpoints.arm(failpoint.only_for(&adding.facets[world.index]));
    if adding.outcome().await.is_err() {
        world.count_fault("add_repeated");
        operator::until_done(pool, add).await;
    }
    world.lends_since.set(Some(world.now()));
    expect_seats(world, &[fleet::start_client(world)]).await;
}

/// A forced addition finds that a node is no member, and freezes as it dials that node. Meanwhile
/// another operator adds the node, and a client begins to use it. That client's lease must last.
async fn add_a_server_that_has_become_a_member(pool: &[Rc<World>]) {
    let world = begin_without_the_last(pool).await;
    let (address, format) = (address(world), Format { force: true, ..lifecycle::shape(world) });
    world.is_removed.set(false);
    let dialled = Rc::<Signal>::default();
    let (signal, node) = (dialled.clone(), address.clone());
    let late = operator::start(pool, async move |it: &Operator| {
        let dial = |server: usize, at: &str| {
            if at == node {
                signal.raise();
            }
            (it.dial)(server, at)
        };
        Operator { dial: &dial, ..*it }.add(&node, &format).await
    });
    dialled.wait().await;
    let wakes_at = world.now() + ms(1_500);
    world.inject(Injection { kind: Kind::Pause, span: ms(1_500) }, &late.facets[world.index]);

    operator::until_done(pool, async move |it: &Operator| it.add(&address, &format).await).await;
    world.lends_since.set(Some(world.now()));
    let client = Client::start_on(pool, Policy::PLAIN).remove(world.index);
    expect_seats(world, std::slice::from_ref(&client)).await;
    assert!(world.now() < wakes_at && !late.has_ended(), "the late addition is still frozen");
    let (lease, outcome) = (client.lease(), late.outcome().await);
    world.sleep(NOTICE).await;
    if client.lease() != lease {
        world.fail("evicted", "a second addition has ended a lease".into());
    }
    if let Err(error) = outcome {
        world.fail("stuck", format!("a second addition fails: {error:?}"));
    }
}

/// The answer to a forced addition's reservation is held up. Meanwhile an earlier addition
/// of that node ends, and a client begins to use it. The checker objects if that client loses its lease.
async fn overtake_an_addition(pool: &[Rc<World>]) {
    let world = begin_without_the_last(pool).await;
    let (address, format) = (address(world), Format { force: true, ..lifecycle::shape(world) });
    world.sleep(ms(4_000)).await;
    world.is_removed.set(false);
    let add = async move |it: &Operator| it.add(&address, &format).await;
    let [has_formatted, has_reserved, resume] = [(); 3].map(|()| Rc::<Signal>::default());
    let start_held = |step, reached: Rc<Signal>, until: Rc<Signal>| {
        let add = add.clone();
        operator::start(pool, async move |it: &Operator| {
            let wait = async {
                reached.raise();
                until.wait().await;
            };
            add(&Operator { wardens: &wardens::Tapped::at_commit(it.wardens, step, wait), ..*it })
                .await
        })
    };
    let early = start_held(2, has_formatted.clone(), has_reserved.clone());
    has_formatted.wait().await;
    let late = start_held(1, has_reserved, resume.clone());
    _ = early.outcome().await;
    world.lends_since.set(Some(world.now()));
    expect_seats(world, &[Client::start_on(pool, Policy::PLAIN).remove(world.index)]).await;
    resume.raise();
    if let Err(error) = late.outcome().await {
        world.fail("stuck", format!("a second addition fails: {error:?}"));
    }
    world.sleep(NOTICE).await;
}

/// Several operators add one server. Some clients' files list that server too early.
async fn add_together(pool: &[Rc<World>]) {
    let (first, world) = (&pool[0], begin_without_the_last(pool).await);
    let (server, address) = (world.index, address(world));
    wardens::harass(first, first.rng.pick(&[ms(0), ms(10_000)]));
    let mut clients = vec![Client::start_on(pool, Policy::PLAIN).remove(server)];

    if world.rng.percent(50) {
        world.orders.unlisted.take();
        // The checker objects if anybody gets a page of a server that is not in the pool.
        let format = Format { force: false, ..lifecycle::shape(world) };
        let command = async move |it: &Operator| it.format(server, &format, &[].into()).await;
        _ = operator::start(pool, command).outcome().await;
        clients.push(fleet::start_client(world));
        first.sleep(NOTICE).await;
        first.count_fault("server_listed_early");
    }

    world.is_removed.set(false);
    let operators = (0..world.rng.within(2..=3)).map(async |_| {
        let format = Format { force: world.rng.percent(30), ..lifecycle::shape(world) };
        let address = address.clone();
        world.sleep(world.rng.up_to(moment(world))).await;
        persist(pool, server, async move |it: &Operator| it.add(&address, &format).await).await;
    });
    let joiners = (0..world.rng.within(1..=3)).map(|_| join_soon(world, moment(world)));
    clients.extend(join(join_all(operators), join_all(joiners)).await.1);
    world.lends_since.set(Some(world.now()));
    expect_seats(world, &clients).await;
    if read(pool).await.addresses(&[]).iter().filter(|member| **member == address).count() != 1 {
        world.fail("unsound", "the server is not listed exactly once".into());
    }
}

async fn read(pool: &[Rc<World>]) -> Map {
    operator::start(pool, async |it: &Operator| it.read().await.map).outcome().await
}

/// Schedulers set and unset limits for their jobs, while servers come and go. A sleeper's old copy
/// of the map is taken in last, as a warden's would be.
async fn set_limits_together(pool: &[Rc<World>]) {
    let (world, limit) = (&pool[0], Some(Limit::Pages(1_000)));
    let set = |name: String, limit| async move |it: &Operator| it.set_limit(&name, limit).await;
    insist(pool, set("unset".into(), limit)).await;
    let old = read(pool).await;

    // This limit is stored on one server only, which is then down while the others change. It must last.
    let (lonely, others) = pool.split_last().expect("the pool has servers");
    others.iter().for_each(|other| other.node.restart(world.now(), ms(3_000)));
    let is_confirmed = operator::start(pool, set("lonely".into(), limit)).outcome().await.is_ok();
    lonely.node.restart(world.now(), ms(3_000) + world.rng.up_to(ms(20_000)));
    world.sleep(ms(3_000)).await;
    persist(pool, 0, set("unset".into(), None)).await;

    wardens::harass(world, ms(20_000));
    let scheduler = async |number: usize| {
        persist(pool, 0, set(format!("kept-{number}"), limit)).await;
        for job in 0..world.rng.pick(&[3, 100]) {
            let name = format!("job-{number}-{job}");
            for limit in [limit, None] {
                operator::until_done(pool, set(name.clone(), limit)).await;
            }
        }
    };
    join_all((0..3).map(scheduler)).await;
    world.executor.sleep_until(lonely.node.away.until()).await;
    let mut settings = read(pool).await;
    settings.advance(&old);
    let found: Vec<_> = settings.limits().map(|(name, _)| name).collect();
    if found != ["kept-0", "kept-1", "kept-2", "lonely"] || !is_confirmed {
        world.fail("over_limit", format!("the limits are {found:?}"));
    }
    pool.iter().for_each(|world| _ = fleet::start_warden(world));
}

/// A client sleeps through its eviction and through more evictions than the map remembers. A
/// client that is awake must carry on.
async fn evict_a_sleeper_among_many(pool: &[Rc<World>]) {
    let world = &pool[0];
    let [sleeper, awake] = [(); 2].map(|()| fleet::start_client(world));
    expect_seats(world, &[sleeper.clone(), awake.clone()]).await;
    let (id, span) = (sleeper.process.id(), ms(60_000));
    world.inject(Injection { kind: Kind::Pause, span }, &sleeper.process);
    world.orders.evictions.borrow_mut().insert(id, None);
    operator::until_done(pool, async move |it: &Operator| it.evict(id).await).await;

    let map = operator::start(pool, evict_many).outcome().await;
    assert_eq!(map.map(|map| map.is_evicted(id)), Ok(false));
    world.count_fault("eviction_forgotten");

    world.sleep(span + NOTICE).await;
    if sleeper.process.facets().iter().any(|facet| facet.is_listed()) {
        world.fail("evicted", "an evicted client has come back".into());
    }
    expect_seats(world, &[awake]).await;
}

/// A client loses two leases of three, and misses more evictions than the map remembers. None is its own.
async fn miss_evictions(pool: &[Rc<World>]) {
    let (world, span) = (&pool[0], ms(60_000));
    let facets = Client::start_on(pool, Policy::default());
    world.sleep(ms(2_000)).await;
    let kept = facets[2].lease();
    facets.iter().for_each(|it| world.inject(Injection { kind: Kind::CutBoth, span }, &it.process));
    pool[..2].iter().for_each(|world| drop(fleet::start_warden(world)));
    let back_at = world.now() + span + NOTICE;
    operator::start(pool, evict_many).outcome().await.unwrap();
    pool[2].node.away.begin(world.now(), back_at - world.now());

    world.sleep(span + 2 * NOTICE + PATIENCE).await;
    if facets[2].lease() != kept || !facets.iter().all(|it| it.is_served.get()) {
        world.fail("evicted", "a client has taken others' evictions for its own".into());
    }
}

/// The same, but the first eviction is the client's own, and the third server misses them all too.
async fn evict_many_beside_a_silent_server(pool: &[Rc<World>]) {
    let (world, span) = (&pool[0], ms(60_000));
    let facets = Client::start_on(pool, Policy::default());
    world.sleep(ms(2_000)).await;
    facets.iter().for_each(|it| world.inject(Injection { kind: Kind::CutBoth, span }, &it.process));
    pool[2].node.away.begin(world.now(), span + NOTICE);
    pool[..2].iter().for_each(|world| drop(fleet::start_warden(world)));
    let id = facets[0].process.id();
    world.orders.evictions.borrow_mut().insert(id, None);
    operator::start(pool, async move |it: &Operator| it.evict(id).await).outcome().await.unwrap();
    let is_exact = operator::start(pool, async |it: &Operator| {
        let mut done = 1;
        while done <= EVICTIONS_MAX {
            match it.commit(Command::Evict { client: 2 << 32 | done as u64 }).await {
                Ok(_) => done += 1,
                Err(error) => {
                    return done == EVICTIONS_MAX && matches!(error, ChangeError::Refused(_));
                }
            }
        }
        false
    });
    let is_exact = is_exact.outcome().await;

    world.sleep(span + 2 * NOTICE + PATIENCE).await;
    if facets.iter().any(|it| it.is_served.get()) {
        world.fail("evicted", "an evicted client has come back".into());
    }
    if !is_exact {
        world.fail("stuck", "the first refusal is not that of the eviction that overflows".into());
    }
    if let Err(error) = operator::start(pool, evict_many).outcome().await {
        world.fail("stuck", format!("with every server back, an eviction gives {error:?}"));
    }
}

async fn evict_many(operator: &Operator<'_>) -> Result<Map, ChangeError> {
    for stranger in 0..=EVICTIONS_MAX as u64 {
        operator.commit(Command::Evict { client: 1 << 32 | stranger }).await?;
    }
    operator.request_key_reload().await.map(|now| now.map)
}
