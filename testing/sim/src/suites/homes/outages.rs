//! Homes that fall silent, are slow, or restart.

use std::collections::BTreeSet;
use std::time::Duration;

use crate::Outcome;
use crate::actors::tenant::Tenant;
use crate::actors::wardens;
use crate::base::executor::ms;
use crate::base::scenario::Scenario;
use crate::checker::RETURN;
use crate::run::faults::{restart_blank, slow_link};
use crate::suites::links::require;
use crate::world::World;

scene!("homes/silence", 0..16, run_silence);
scene!("homes/slow-lenders", 0..200, |seed, traced| run_silence(1_100_000_002 + 4 * seed, traced));
scene!("homes/jitter", 0..18, run_jitter);
scene!("homes/blank-stand-ins", 0..4, run_blank_stand_ins);
scene!("homes/return", 0..40, |seed, traced| run_return(seed, traced, 15_000));
scene!("homes/early-return", 0..96, |seed, traced| run_return(
    seed,
    traced,
    4_750 + seed % 8 * 125
));
scene!("homes/restart", 0..12, |seed, traced| run_restart(seed, traced, 24, 2));
scene!("homes/restart-under-readers", 0..6, run_restart_under_readers);
scene!("homes/restart-in-a-crowd", 0..30, |seed, traced| run_restart(2 * seed + 1, traced, 120, 1));

const SERVERS: usize = 16;

fn scenarios(seed: u64) -> Vec<Scenario> {
    let mut scenario = Scenario { checked: false, ..Scenario::calm(seed, 8_192, 8, 2, 256) };
    scenario.geometry.segment_len = 1_024;
    vec![scenario; SERVERS]
}

/// Grabs and returns a page every 5 ms, and ends the run at a refusal. Gives the servers of the last second.
async fn work(tenant: &Tenant, span: Duration) -> BTreeSet<usize> {
    let world = tenant.facets[0].world();
    let (until, mut servers) = (world.now() + span, BTreeSet::new());
    while world.now() < until {
        let outcome = tenant.grab(1, ms(5)).await;
        require(world, outcome.is_ok(), format!("{outcome:?} beside {:?}", tenant.open()));
        servers.extend(tenant.lenders().into_iter().filter(|_| world.now() + RETURN > until));
        tenant.give_back(1, |_| true);
        world.sleep(ms(5)).await;
    }
    servers
}

/// Both lenders or all four homes fall silent, or the lenders become slow. No grab is refused, and the client
/// goes home afterwards.
fn run_silence(seed: u64, traced: bool) -> Outcome {
    World::run_pool(scenarios(seed), traced, async move |pool| {
        let (world, tenant) = (&pool[0], Tenant::start(None, pool));
        wardens::adopt(pool).await;
        let lenders = work(&tenant, ms(2_000) + world.rng.up_to(ms(500))).await;
        let homes = tenant.open();
        let struck = if seed % 4 == 1 { &homes } else { &lenders };
        for &server in struck {
            match seed % 4 {
                2 => slow_link(&tenant.facets[server].process, ms(80), ms(6_000)),
                3 => pool[server].node.restart(world.now(), ms(6_000)),
                _ => pool[server].node.away.begin(world.now(), ms(6_000)),
            }
        }
        let others = work(&tenant, ms(5_900)).await;
        let seats = &tenant.seats() - struck;
        let has_moved = others.is_disjoint(struck) && seats.len() == 4;
        require(world, has_moved, format!("it borrows from {others:?}, with seats on {seats:?}"));
        work(&tenant, ms(8_000)).await;
        require(world, tenant.open() == homes, format!("it stays on {:?}", tenant.open()));
    })
}

/// For a moment, the lenders are slow, one is silent, or all the client's links are held up. Its pages stay on two servers.
fn run_jitter(seed: u64, traced: bool) -> Outcome {
    World::run_pool(scenarios(seed), traced, async move |pool| {
        let (world, tenant) = (&pool[0], Tenant::start(None, pool));
        wardens::adopt(pool).await;
        let hold_more = async |span: Duration| {
            for _ in 0..span.as_millis() / 10 {
                _ = tenant.grab(4, ms(5)).await;
                world.sleep(ms(10)).await;
            }
        };
        hold_more(ms(2_000) + world.rng.up_to(ms(500))).await;
        let lenders = tenant.lenders();
        for _ in 0..4 {
            for (server, host) in pool.iter().enumerate() {
                let (link, is_home) =
                    (&tenant.facets[server].process, tenant.open().contains(&server));
                match seed % 3 {
                    0 if lenders.contains(&server) => slow_link(link, ms(30), ms(1_500)),
                    1 if lenders.first() == Some(&server) => {
                        host.node.away.begin(world.now(), ms(500))
                    }
                    2 => host.node.away.begin(world.now(), ms(if is_home { 500 } else { 520 })),
                    _ => {}
                }
            }
            hold_more(ms(3_100)).await;
        }
        let after = tenant.lenders();
        require(
            world,
            after.len() <= 2,
            format!("its pages have spread from {lenders:?} to {after:?}"),
        );
    })
}

/// All homes are late, and the servers that could stand in refuse at once. The client pauses between its dials.
fn run_blank_stand_ins(seed: u64, traced: bool) -> Outcome {
    World::run_pool(scenarios(seed), traced, async move |pool| {
        let (world, tenant) = (&pool[0], Tenant::start(None, pool));
        wardens::adopt(pool).await;
        work(&tenant, ms(2_000) + world.rng.up_to(ms(500))).await;
        let (homes, others): (Vec<_>, Vec<_>) =
            pool.iter().partition(|it| tenant.open().contains(&it.index));
        homes.iter().for_each(|home| home.node.away.begin(world.now(), ms(900)));
        others.iter().for_each(|other| restart_blank(other, ms(0)));
        let dials = || {
            others.iter().map(|it| it.node.dials.get() as f64).sum::<f64>() / others.len() as f64
        };
        let (before, until) = (dials(), world.now() + ms(900));
        while world.now() < until {
            _ = tenant.grab(1, ms(5)).await;
            world.sleep(ms(5)).await;
            let each = dials() - before;
            require(world, each <= 30.0, format!("it has dialled each server {each:.0} times"));
        }
        require(world, dials() > before, "nobody was asked to stand in".into());
    })
}

/// A hungry client reaches no server for long, and then all of them, slowly. It takes seats on only a few.
fn run_return(seed: u64, traced: bool, millis: u64) -> Outcome {
    World::run_pool([scenarios(seed), scenarios(seed)].concat(), traced, async move |pool| {
        let (world, tenant) = (&pool[0], Tenant::start(None, pool));
        wardens::adopt(pool).await;
        work(&tenant, ms(1_000)).await;
        pool.iter().for_each(|host| host.node.away.begin(world.now(), ms(millis)));
        tenant.facets.iter().for_each(|facet| slow_link(&facet.process, ms(100), ms(20_000)));
        let (until, mut seats) = (world.now() + ms(20_000), BTreeSet::new());
        while world.now() < until {
            _ = tenant.grab(1, ms(5)).await;
            seats.extend(tenant.seats());
            world.sleep(ms(10)).await;
        }
        require(world, seats.len() <= SERVERS, format!("it has taken {} seats", seats.len()));
        work(&tenant, ms(1_000)).await;
    })
}

/// A node is down for long. Its holder redials seldom, and is back in time all the same. Clients that need the
/// node catch it up without a warden, and a fleet that does not need it leaves that to one of them.
fn run_restart(seed: u64, traced: bool, clients: usize, volunteers_max: usize) -> Outcome {
    World::run_pool(scenarios(seed), traced, async move |pool| {
        let world = &pool[0];
        let tenants = Vec::from_iter((0..clients).map(|_| Tenant::start(None, pool)));
        world.sleep(ms(2_000)).await;
        let (holder, host) =
            (&tenants[0], &pool[tenants[0].open().pop_first().expect("it has homes")]);
        let (back_at, dials) = (world.now() + ms(40_000), || host.node.dials.get());
        host.node.restart(world.now(), ms(40_000));
        world.sleep(ms(30_000)).await;
        let (before, waiting) =
            (dials(), tenants.iter().filter(|it| it.open().contains(&host.index)));
        world.sleep(ms(9_000)).await;
        let each = (dials() - before) as f64 / 9.0 / waiting.count() as f64;
        require(world, each < 5.0, format!("each client dials {each:.1} times a second"));

        let outsider =
            tenants.iter().find(|it| !it.open().contains(&host.index)).expect("most are");
        let needs_seat = seed.is_multiple_of(2);
        let mut wide = BTreeSet::new();
        while world.now() < back_at + ms(13_000) {
            if needs_seat {
                outsider.facets[0].cache.ask_for_seat(host.id());
            }
            if world.now() > back_at + RETURN {
                let is_in = |it: &Tenant| it.seats().contains(&host.index);
                let is_back = is_in(holder) && (is_in(outsider) || !needs_seat);
                require(world, is_back, "a server is not in use a second after its return".into());
            }
            wide.extend((0..tenants.len()).filter(|&at| tenants[at].open().len() > 8));
            world.sleep(ms(20)).await;
        }
        let is_cheap = wide.len() <= volunteers_max && !wardens::is_unstamped(host);
        require(world, is_cheap, format!("{} clients have opened every server", wide.len()));
    })
}

/// Many clients need a node that restarts, and no warden runs. All are back in time, and few open every server.
fn run_restart_under_readers(seed: u64, traced: bool) -> Outcome {
    World::run_pool(scenarios(seed), traced, async move |pool| {
        let (world, host) = (&pool[0], &pool[1]);
        let readers = [(); 24].map(|()| Tenant::start(None, pool));
        world.sleep(ms(2_000)).await;
        host.node.restart(world.now(), ms(1_000));
        let (back_at, mut wide) = (world.now() + ms(1_000), BTreeSet::new());
        while world.now() < back_at + RETURN {
            readers.iter().for_each(|it| it.facets[0].cache.ask_for_seat(host.id()));
            wide.extend((0..readers.len()).filter(|&at| readers[at].open().len() > 8));
            world.sleep(ms(20)).await;
        }
        let are_back = readers.iter().all(|it| it.seats().contains(&host.index));
        require(world, are_back, "a server is not in use a second after its return".into());
        require(world, wide.len() == 1, format!("{} clients have opened every server", wide.len()));
    })
}
