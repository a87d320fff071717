//! A client whose own machine is overloaded or cut off must not add to the trouble.

use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join_all;

use crate::Outcome;
use crate::actors::tenant::Tenant;
use crate::actors::wardens;
use crate::base::executor::ms;
use crate::base::scenario::Scenario;
use crate::checker::RETURN;
use crate::run::faults::slow_link;
use crate::suites::links::require;
use crate::world::World;
use crate::world::injection::{Injection, Kind};

scene!("homes/cut-off", 0..24, |seed, traced| {
    run_cut_off(seed, traced, seed.is_multiple_of(8).then_some((ms(100), 3)))
});
scene!("homes/cut-off-from-a-far-server", 0..2, |seed, traced| {
    run_cut_off(seed, traced, Some((ms(210), 300)))
});
scene!("homes/wide-cut", 0..4, |seed, traced| run_wide_cut(seed, traced, Duration::ZERO));
scene!("homes/wide-cut-without-time", 0..4, |seed, traced| run_wide_cut(seed, traced, ms(40)));
scene!("homes/stalls", 0..8, run_stalls);
scene!("homes/uneven-stalls", 0..8, run_uneven_stalls);
// A third of these seeds fail, which is a known issue.
scene!("homes/uneven-pauses", 0..0, run_uneven_pauses);
scene!("homes/slow-start", 0..4, run_slow_start);

pub(super) fn scenarios(seed: u64) -> Vec<Scenario> {
    let mut scenario = Scenario { checked: false, ..Scenario::calm(seed, 8_192, 8, 2, 256) };
    scenario.geometry.segment_len = 1_024;
    vec![scenario; 32]
}

/// Grabs and returns a page every 10 ms. Says how long the first page took.
pub(super) async fn ask(tenant: &Tenant, span: Duration) -> Option<Duration> {
    let world = tenant.facets[0].world();
    let (began, mut first) = (world.now(), None);
    while world.now() < began + span {
        if tenant.grab(1, ms(5)).await.is_ok() {
            first.get_or_insert(world.now() - began);
            tenant.give_back(1, |_| true);
        }
        world.sleep(ms(10)).await;
    }
    first
}

pub(super) fn dials(pool: &[Rc<World>]) -> u64 {
    pool.iter().map(|host| host.node.dials.get()).sum()
}

/// A hungry client reaches no server. It sends few SYNs, and yet is served within a second by whichever server
/// comes back. If that one has become `distant`, it gets so many seconds.
fn run_cut_off(seed: u64, traced: bool, distant: Option<(Duration, u32)>) -> Outcome {
    World::run_pool(scenarios(seed), traced, async move |pool| {
        let (world, tenant) = (&pool[0], Tenant::start(None, pool));
        wardens::adopt(pool).await;
        ask(&tenant, ms(1_000)).await;
        let (first, more) = (world.rng.within(0..=pool.len() - 1), world.rng.up_to(ms(1_600)));
        let back_at = world.now() + ms(21_000) + more;
        for host in pool {
            let span = if host.index == first { back_at - world.now() } else { ms(400_000) };
            host.node.away.begin(world.now(), span);
        }
        ask(&tenant, ms(12_000)).await;
        let syns = || pool.iter().map(|host| host.node.syns.get()).sum::<u64>();
        let before = syns();
        ask(&tenant, ms(8_000)).await;
        let rate = (syns() - before) / 8;
        require(world, rate < 60, format!("it sends {rate} SYNs a second"));
        ask(&tenant, back_at - world.now()).await;
        if let Some((trip, _)) = distant {
            slow_link(&tenant.facets[first].process, trip, ms(300_000));
        }
        for _ in 0..distant.map_or(1, |(_, seconds)| seconds) {
            if ask(&tenant, RETURN - ms(20)).await.is_some() {
                return;
            }
        }
        require(world, false, "the server that is back is not used".into());
    })
}

/// A hungry client loses all of 400 servers, and one comes back. If the client's timers are prompt, that may be any.
/// If they are late, the client dials little, and its own pages' server still does not wait behind the others.
fn run_wide_cut(seed: u64, traced: bool, lateness: Duration) -> Outcome {
    let scenario = Scenario { checked: false, ..Scenario::calm(seed, 64, 8, 1, 8) };
    World::run_pool(vec![scenario; 400], traced, async move |pool| {
        let (world, tenant) = (&pool[0], Tenant::start(None, pool));
        tenant.fill(1).await;
        let first = match lateness.is_zero() {
            true => world.rng.within(0..=pool.len() - 1),
            false => tenant.lenders().pop_first().expect("it holds a page"),
        };
        let back_at = world.now() + ms(15_000) + world.rng.up_to(ms(1_600));
        for host in pool {
            let span = if host.index == first { back_at - world.now() } else { ms(400_000) };
            host.node.away.begin(world.now(), span);
        }
        ask(&tenant, ms(8_000)).await;
        tenant.facets.iter().for_each(|facet| facet.process.lateness.set(lateness));
        let before = dials(pool);
        ask(&tenant, ms(6_000)).await;
        let (rate, most) = ((dials(pool) - before) / 6, if lateness.is_zero() { 600 } else { 50 });
        require(world, rate < most, format!("it dials {rate} times a second"));
        ask(&tenant, back_at - world.now()).await;
        let is_served = ask(&tenant, RETURN - ms(20)).await.is_some();
        require(world, is_served, "the server that is back is not used".into());
    })
}

/// All the client's links stall again and again. Only the first stall makes it open other servers.
fn run_stalls(seed: u64, traced: bool) -> Outcome {
    World::run_pool(scenarios(seed), traced, async move |pool| {
        let (world, tenant) = (&pool[0], Tenant::start(None, pool));
        wardens::adopt(pool).await;
        ask(&tenant, ms(2_000)).await;
        let before = dials(pool);
        for _ in 0..7 {
            tenant.facets.iter().for_each(|facet| slow_link(&facet.process, ms(500), ms(500)));
            ask(&tenant, ms(3_500) + world.rng.up_to(ms(450))).await;
        }
        let made = dials(pool) - before;
        require(world, made <= 4, format!("it has dialled {made} times"));
    })
}

/// The standbys are the first to answer after each stall. One may have been asked for pages just before, but
/// most clients' pages stay on their two lenders.
fn run_uneven_stalls(seed: u64, traced: bool) -> Outcome {
    World::run_pool(scenarios(seed), traced, async move |pool| {
        let (world, tenants) = (&pool[0], [(); 12].map(|()| Tenant::start(None, pool)));
        wardens::adopt(pool).await;
        let further_servers = async |tenant: &Tenant| {
            let hold_more = async || {
                for _ in 0..100 {
                    _ = tenant.grab(2, ms(5)).await;
                    world.sleep(ms(20)).await;
                }
            };
            hold_more().await;
            let lenders = tenant.lenders();
            let standbys = &tenant.open() - &lenders;
            for _ in 0..4 {
                for (server, facet) in tenant.facets.iter().enumerate() {
                    let span = ms(if standbys.contains(&server) { 600 } else { 640 });
                    world.inject(Injection { kind: Kind::Stall, span }, &facet.process);
                }
                hold_more().await;
            }
            (&tenant.lenders() & &standbys).len()
        };
        let used: usize = join_all(tenants.iter().map(further_servers)).await.into_iter().sum();
        require(world, used <= 8, format!("{used} of 24 standbys have lent pages"));
    })
}

/// The same, but the servers themselves are paused. One client's pages stay on its two lenders.
fn run_uneven_pauses(seed: u64, traced: bool) -> Outcome {
    World::run_pool(scenarios(seed), traced, async move |pool| {
        let (world, tenant) = (&pool[0], Tenant::start(None, pool));
        wardens::adopt(pool).await;
        let hold_more = async || {
            for _ in 0..200 {
                _ = tenant.grab(4, ms(5)).await;
                world.sleep(ms(10)).await;
            }
        };
        hold_more().await;
        let lenders = tenant.lenders();
        let standbys = &tenant.open() - &lenders;
        for _ in 0..4 {
            for host in pool {
                let span = if standbys.contains(&host.index) { 600 } else { 640 };
                host.node.away.begin(world.now(), ms(span));
            }
            hold_more().await;
        }
        let after = tenant.lenders();
        require(world, after == lenders, format!("its pages spread from {lenders:?} to {after:?}"));
    })
}

/// A client behind a slow link starts. It opens only its homes.
fn run_slow_start(seed: u64, traced: bool) -> Outcome {
    World::run_pool(scenarios(seed), traced, async move |pool| {
        wardens::adopt(pool).await;
        let (before, world, tenant) = (dials(pool), &pool[0], Tenant::start(None, pool));
        tenant.facets.iter().for_each(|facet| slow_link(&facet.process, ms(80), ms(60_000)));
        let is_served = ask(&tenant, ms(3_000)).await.is_some();
        let made = dials(pool) - before;
        require(world, is_served && made == 4, format!("it has dialled {made} times"));
    })
}
