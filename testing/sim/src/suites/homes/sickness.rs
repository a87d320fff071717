//! Servers that answer, but should get no new data.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{join, join_all};
use keelring_protocol::ServerSet;
use keelring_protocol::client::cache::Platform;
use keelring_verbs::Complaint;
use keelring_verbs::channel::Direction;

use crate::Outcome;
use crate::actors::client::Storer;
use crate::actors::fleet::start_pool_warden;
use crate::actors::tenant::Tenant;
use crate::actors::wardens;
use crate::base::executor::ms;
use crate::base::scenario::Scenario;
use crate::base::trace::trace;
use crate::checker::RETURN;
use crate::checker::client_view::Refusal;
use crate::suites::links::{AMPLE, Holder, require};
use crate::world::World;

scene!("homes/sick", 0..8, run_sick);
scene!("homes/sick-last-resort", 0..8, run_last_resort);
scene!("homes/sick-in-a-full-pool", 0..2, run_full_pool);
scene!("homes/sick-copies", 0..4, run_copies);
scene!("homes/room-for-pairs", 0..4, run_room_for_pairs);
scene!("homes/lossy-client", 0..4, run_lossy_client);
scene!("homes/lossy-server", 0..2, run_lossy_server);
scene!("homes/congestion", 0..3, run_congestion);
scene!("homes/congested-transfers", 0..1, run_congested_transfers);
scene!("homes/rolling-restart", 0..4, run_rolling_restart);

const PAGES: u32 = 16_384;
const LATENCY: Duration = Duration::from_micros(50);

fn scenarios(seed: u64, servers: usize, pages: u32) -> Vec<Scenario> {
    let calm = Scenario::calm(seed, pages, 8, 2, 64);
    let mut scenario = Scenario { checked: false, latency: LATENCY, ..calm };
    scenario.geometry.segment_len = 1_024;
    vec![scenario; servers]
}

/// For this span, a server is a hundred times slower, runs for a moment in each 100 ms, or complains.
async fn ail(host: &World, kind: u64, span: Duration) {
    let until = host.now() + span;
    match kind % 4 {
        0 => host.node.slow.begin(host.now(), 100 * LATENCY, span),
        1 => {
            while host.now() < until {
                host.node.away.begin(host.now(), ms(140));
                host.sleep(ms(145)).await;
            }
        }
        2 => host.node.complaint.set(Some(Complaint::Full)),
        _ => host.node.complaint.set(Some(Complaint::Lossy)),
    }
    host.sleep(until.saturating_sub(host.now())).await;
    host.node.complaint.set(None);
}

/// Clients that hold this share of the pool together.
async fn fleet(pool: &[Rc<World>], percent: usize) -> Vec<Tenant> {
    wardens::adopt(pool).await;
    start_pool_warden(pool);
    let tenants = Vec::from_iter((0..2 * pool.len()).map(|_| Tenant::start(None, pool)));
    pool[0].sleep(ms(1_000)).await;
    join_all(tenants.iter().map(|it| it.fill(PAGES as usize * percent / 200))).await;
    pool[0].sleep(ms(1_500)).await;
    tenants
}

/// Each client swaps its oldest pages for new ones, and is never refused. Gives each server's share of those.
async fn work(pool: &[Rc<World>], tenants: &[Tenant], span: Duration) -> Vec<f64> {
    let (world, grabbed) = (&pool[0], RefCell::new(vec![0.0; pool.len()]));
    let until = world.now() + span;
    let work = async |tenant: &Tenant| {
        while world.now() < until {
            let outcome = tenant.grab(2, ms(5)).await;
            require(world, outcome.is_ok(), format!("{outcome:?} beside {:?}", tenant.open()));
            for page in outcome.unwrap_or_default() {
                grabbed.borrow_mut()[page.server().get()] += 1.0;
                tenant.give_back(1, |_| true);
            }
            world.sleep(world.rng.up_to(ms(40))).await;
        }
    };
    join_all(tenants.iter().map(work)).await;
    let all: f64 = grabbed.borrow().iter().sum();
    grabbed.into_inner().into_iter().map(|pages| pages / all).collect()
}

fn busiest(shares: &[f64]) -> usize {
    (0..shares.len()).max_by(|&a, &b| shares[a].total_cmp(&shares[b])).unwrap_or(0)
}

/// One server of four, or of eight, is sick. After 2 s it gives under 1% of the new pages, and 20 s after healing it is in use.
fn run_sick(seed: u64, traced: bool) -> Outcome {
    let (servers, held) = if seed % 8 < 4 { (8, 80) } else { (4, 60) };
    World::run_pool(scenarios(seed, servers, PAGES), traced, async move |pool| {
        let (world, tenants) = (&pool[0], fleet(pool, held).await);
        let usual = work(pool, &tenants, ms(3_000)).await;
        let sick = busiest(&usual);
        let during = async {
            work(pool, &tenants, ms(2_000)).await;
            work(pool, &tenants, ms(14_000)).await[sick]
        };
        let ((), during) = join(ail(&pool[sick], seed, ms(16_000)), during).await;
        // Once the server has caught up, its share swings, since clients return their oldest pages first.
        work(pool, &tenants, ms(11_000)).await;
        let mut after = [0.0; 3];
        for share in &mut after {
            *share = work(pool, &tenants, ms(3_000)).await[sick];
        }
        let is_in_use = after.iter().sum::<f64>() / 3.0 > usual[sick] / 3.0 && after[2] > 0.02;
        let shares = format!("it gave {:.3}, then {during:.3}, then {after:.3?}", usual[sick]);
        trace!(world, "", "{shares}");
        require(world, during < 0.01 && is_in_use, shares);
    })
}

/// In a pool that is nearly full, a sick server gives at least half of an even share, so the free pages do not collect there.
fn run_full_pool(seed: u64, traced: bool) -> Outcome {
    World::run_pool(scenarios(seed, 8, PAGES), traced, async move |pool| {
        let (world, tenants) = (&pool[0], fleet(pool, 92).await);
        let usual = work(pool, &tenants, ms(3_000)).await;
        let sick = busiest(&usual);
        pool[sick].node.complaint.set(Some(Complaint::Lossy));
        let share = work(pool, &tenants, ms(4_000)).await[sick];
        let shares = format!("it gave {:.3}, and then {share:.3}", usual[sick]);
        require(world, share > 0.5 / pool.len() as f64, shares);
    })
}

/// A client that shuns a server gets that server's pages too, and is not told `Empty` before it has them.
fn run_last_resort(seed: u64, traced: bool) -> Outcome {
    let (servers, pages) = (if seed % 8 < 4 { 6 } else { 3 }, 2_048);
    World::run_pool(scenarios(seed, servers, pages), traced, async move |pool| {
        wardens::adopt(pool).await;
        if seed.is_multiple_of(2) {
            start_pool_warden(pool);
        }
        let (world, tenant) = (&pool[0], Tenant::start(None, pool));
        tenant.fill(1).await;
        let sick = tenant.lenders().first().copied().unwrap_or(0);
        let taking = async {
            world.sleep(ms(3_000)).await;
            let mut served_at = world.now();
            while tenant.held.borrow().len() < servers * pages as usize {
                match tenant.grab(64, ms(5)).await {
                    Ok(_) => served_at = world.now(),
                    Err(refusal) => {
                        let is_fair = refusal != Refusal::Empty && world.now() < served_at + RETURN;
                        require(
                            world,
                            is_fair,
                            format!("{refusal:?} beside a sick server's pages"),
                        );
                    }
                }
                world.sleep(ms(10)).await;
            }
        };
        join(ail(&pool[sick], [0, 2, 3][seed as usize % 3], ms(12_000)), taking).await;
    })
}

/// Neither copy of a pair goes to a server without memory, although the pool is so low that the client borrows there.
fn run_copies(seed: u64, traced: bool) -> Outcome {
    World::run_pool(scenarios(seed, 4, PAGES), traced, async move |pool| {
        let (world, tenant, sick) = (&pool[0], Tenant::start(None, pool), seed as usize % 4);
        pool[sick].node.complaint.set(Some(Complaint::Full));
        world.sleep(ms(1_500)).await;
        tenant.fill(4 * PAGES as usize).await;
        for server in 0..4 {
            tenant.give_back(if server == sick { 4_000 } else { 120 }, |at| at == server);
        }
        world.sleep(ms(1_500)).await;
        let storer = Storer::new(&tenant.facets);
        for _ in 0..40 {
            let (mut store, mut servers) = (storer.store(Default::default()), ServerSet::default());
            for _ in 0..2 {
                let pages = store.grab_apart(1, servers).await.expect("the pool has room");
                servers |= pages[0].server();
            }
            require(world, !servers.contains(sick), format!("a pair went to {servers:?}"));
            world.sleep(ms(20)).await;
        }
    })
}

/// Pairs keep off a sick server of three or four while the pool has room, and yet can fill the pool.
fn run_room_for_pairs(seed: u64, traced: bool) -> Outcome {
    let (servers, pages) = (3 + seed as usize % 2, PAGES as usize);
    World::run_pool(scenarios(seed, servers, PAGES), traced, async move |pool| {
        let (world, tenant) = (&pool[0], Tenant::start(None, pool));
        world.node.complaint.set(Some(Complaint::Lossy));
        world.sleep(ms(1_500)).await;
        let storer = Storer::new(&tenant.facets);
        for held in (0..servers * pages * 9 / 10).step_by(2 * 32) {
            let (mut store, mut used) = (storer.store(Default::default()), ServerSet::default());
            for _ in 0..2 {
                let outcome = store.grab_apart(32, used).await;
                require(world, outcome.is_ok(), format!("{outcome:?} with {held} pages held"));
                used |=
                    outcome.unwrap_or_default().iter().map(|it| it.server()).collect::<ServerSet>();
            }
            let is_early = held < servers * pages / 5;
            require(world, !(is_early && used.contains(0)), format!("{used:?} at {held} pages"));
            world.sleep(ms(20)).await;
        }
    })
}

/// Every link loses packets, as when the fault is the client's own. It soon stops blaming its servers.
fn run_lossy_client(seed: u64, traced: bool) -> Outcome {
    World::run_pool(scenarios(seed, 4, PAGES), traced, async move |pool| {
        let (world, tenant) = (&pool[0], Tenant::start(None, pool));
        pool.iter().for_each(|host| host.network.loss.set(8));
        let mut blamed = 0;
        for turn in 0..4_000 {
            _ = tenant.grab(16, ms(5)).await;
            tenant.give_back(16, |_| true);
            world.sleep(ms(20)).await;
            let (cache, now) = (&tenant.facets[0].cache, tenant.facets[0].cache.platform().now());
            let sick = pool.iter().filter(|host| cache.is_sick(host.id(), now)).count();
            blamed += if turn < 1_000 { 0 } else { sick };
        }
        require(world, blamed < 1_500, format!("it blamed {blamed} servers in 3,000 looks"));
    })
}

/// A node loses a tenth of its packets, and says so. It is sometimes silent for over a second, and no transfer fails.
fn run_lossy_server(seed: u64, traced: bool) -> Outcome {
    World::run_pool(scenarios(seed, 1, PAGES), traced, async move |pool| {
        let (world, holders) = (&pool[0], Holder::fleet(&pool[0], 4).await);
        world.node.complaint.set(Some(Complaint::Lossy));
        world.sleep(ms(500)).await;
        world.network.loss.set(10);
        let work = async |holder: &Holder| {
            for turn in 0..1_000 {
                if turn % 250 == 0 {
                    world.node.away.begin(world.now(), ms(1_500));
                }
                let direction = world.rng.pick(&[Direction::Read, Direction::Write]);
                let outcome = holder.transfer(direction, 1, AMPLE).await;
                require(world, outcome.is_ok(), format!("{outcome:?} from a living server"));
            }
        };
        join_all(holders.iter().map(work)).await;
    })
}

/// Two or three servers of four, or seven of eight, say that they lose packets. The others do not get their load.
fn run_congestion(seed: u64, traced: bool) -> Outcome {
    let (servers, congested) = [(4, 2), (4, 3), (8, 7)][seed as usize % 3];
    World::run_pool(scenarios(seed, servers, PAGES), traced, async move |pool| {
        let (world, tenants) = (&pool[0], fleet(pool, 20).await);
        pool[..congested].iter().for_each(|host| host.node.complaint.set(Some(Complaint::Lossy)));
        work(pool, &tenants, ms(3_000)).await;
        let share: f64 = work(pool, &tenants, ms(3_000)).await[..congested].iter().sum();
        let even = congested as f64 / servers as f64;
        require(world, share > even / 2.0, format!("the congested servers gave {share:.3}"));
    })
}

/// Every server says that it loses packets, so none is sick. A transfer still outwaits the silence of one.
fn run_congested_transfers(seed: u64, traced: bool) -> Outcome {
    World::run_pool(scenarios(seed, 3, PAGES), traced, async move |pool| {
        let (world, holders) = (&pool[0], Holder::on_each_server(pool).await);
        pool.iter().for_each(|host| host.node.complaint.set(Some(Complaint::Lossy)));
        world.sleep(ms(1_500)).await;
        world.node.away.begin(world.now(), ms(1_500));
        let outcome = holders[0].transfer(Direction::Read, 1, AMPLE).await;
        require(world, outcome.is_ok(), format!("{outcome:?} from a living server"));
    })
}

/// The nodes give notice and restart, one after another. None gives a page in its last moment, and no grab is refused.
fn run_rolling_restart(seed: u64, traced: bool) -> Outcome {
    let servers = if seed.is_multiple_of(2) { 8 } else { 4 };
    World::run_pool(scenarios(seed, servers, PAGES), traced, async move |pool| {
        let (world, tenants) = (&pool[0], fleet(pool, 80).await);
        work(pool, &tenants, ms(2_000)).await;
        for host in pool {
            host.node.complaint.set(Some(Complaint::Stopping));
            work(pool, &tenants, ms(500)).await;
            let share = work(pool, &tenants, ms(200)).await[host.index];
            require(world, share == 0.0, format!("a node that stops gave {share:.3} of the pages"));
            host.node.complaint.set(None);
            host.node.restart(world.now(), ms(300));
            work(pool, &tenants, ms(1_500)).await;
        }
    })
}
