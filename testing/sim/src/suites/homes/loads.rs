//! Where jobs keep their pages, and how evenly a fleet loads its servers.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{join, join_all};
use keelring_protocol::admin::Operator;

use crate::Outcome;
use crate::actors::tenant::Tenant;
use crate::actors::{fleet, operator, wardens};
use crate::base::executor::ms;
use crate::base::scenario::Scenario;
use crate::base::trace::trace;
use crate::suites::links::require;
use crate::suites::operations;
use crate::world::World;

scene!("homes/small-job", 0..4, run_small_job);
scene!("homes/loads", 0..10, |seed, traced| run_loads(seed, traced, seed % 5, 2));
scene!("homes/heavy-giant", 0..1, |seed, traced| run_loads(seed, traced, 0, 8));
scene!("homes/growth", 0..4, run_growth);

const SERVERS: usize = 16;
/// That is enough for reserves which make reuse needless, so all that workers grab has come from a ring.
const PAGES: u32 = 65_536;

fn scenario(seed: u64, pages: u32) -> Scenario {
    let mut scenario = Scenario { checked: false, ..Scenario::calm(seed, pages, 8, 2, 256) };
    scenario.geometry.segment_len = 1_024;
    scenario
}

/// A fleet at work, and the pages that it has got from each server.
struct Fleet {
    tenants: Vec<Tenant>,
    grabbed: RefCell<Vec<usize>>,
}

impl Fleet {
    async fn start(pool: &[Rc<World>], job: Option<&str>, clients: usize) -> Fleet {
        let tenants = Vec::from_iter((0..clients).map(|_| Tenant::start(job, pool)));
        pool[0].sleep(ms(1_000)).await;
        Fleet { tenants, grabbed: vec![0; pool.len()].into() }
    }

    /// Each client grabs its `rate` of pages twenty times a second, and holds each page for two seconds.
    async fn work(&self, span: Duration, rate: impl Fn(usize) -> usize) {
        let world = self.tenants[0].facets[0].world();
        let until = world.now() + span;
        self.grabbed.borrow_mut().fill(0);
        let work = async |(number, tenant): (usize, &Tenant)| {
            while world.now() < until {
                world.sleep(world.rng.up_to(ms(100))).await;
                for page in tenant.grab(rate(number), ms(5)).await.unwrap_or_default() {
                    self.grabbed.borrow_mut()[page.server().get()] += 1;
                }
                let surplus = tenant.held.borrow().len().saturating_sub(40 * rate(number));
                tenant.give_back(surplus, |_| true);
            }
        };
        join_all(self.tenants.iter().enumerate().map(work)).await;
    }

    /// Each server's part of the last work, as a multiple of its part of the pool.
    fn loads(&self, pool: &[Rc<World>]) -> Vec<f64> {
        let pages = |world: &Rc<World>| f64::from(world.scenario.geometry.pages);
        let grabbed = self.grabbed.borrow();
        let mean = grabbed.iter().sum::<usize>() as f64 / pool.iter().map(pages).sum::<f64>();
        pool.iter().map(|world| grabbed[world.index] as f64 / pages(world) / mean).collect()
    }
}

/// Beside a busy fleet, a job of four clients keeps its pages on two servers, and its idle clients cost little.
fn run_small_job(seed: u64, traced: bool) -> Outcome {
    World::run_pool(vec![scenario(seed, PAGES); SERVERS], traced, async move |pool| {
        let (world, others) = (&pool[0], Fleet::start(pool, None, 96).await);
        let job = Fleet::start(pool, Some(&format!("job {seed}")), 4).await;
        join(others.work(ms(8_000), |_| 4), job.work(ms(2_500), |_| 1)).await;
        let servers = BTreeSet::from_iter(job.tenants.iter().flat_map(Tenant::lenders));
        require(world, servers.len() <= 2, format!("a small job has pages on {servers:?}"));
        let seats = job.tenants.iter().map(|tenant| tenant.open().len()).max();
        require(world, seats == Some(4), format!("an idle client has {seats:?} seats"));
    })
}

/// One giant job, one client with a sixth of the load, a few busy clients of one job, unequal servers, or a new server.
fn run_loads(seed: u64, traced: bool, case: u64, usual_rate: usize) -> Outcome {
    let size = |server| if case == 3 && server < 4 { 4 * PAGES } else { PAGES };
    let servers = if case == 1 { 2 * SERVERS } else { SERVERS };
    let scenarios = (0..servers).map(|server| scenario(seed, size(server))).collect();
    World::run_pool(scenarios, traced, async move |pool| {
        let (world, last) = (&pool[0], &pool[pool.len() - 1]);
        if case == 4 {
            world.orders.unlisted.set(Some(last.index));
            crate::run::lifecycle::format_at_once(pool);
            operations::switch_off(last);
        }
        wardens::adopt(pool).await;
        let mut fleet = Fleet::start(pool, (case == 0).then_some("giant"), 192).await;
        if case == 2 {
            fleet.tenants.splice(..6, Fleet::start(pool, Some("busy"), 6).await.tenants);
        }
        let rate = |client| match (case, client) {
            (1, 0) => 80,
            (2, ..6) => 24,
            _ => usual_rate,
        };
        fleet.work(ms(12_000), rate).await;
        if case == 4 {
            operations::add(pool, last).await;
            fleet.work(ms(1_000), rate).await;
        }
        fleet.work(ms(4_000), rate).await;
        let loads = fleet.loads(pool);
        trace!(world, "", "{loads:.2?}");
        let is_fair =
            loads.iter().all(|&load| load < 2.0) && (case != 4 || loads[last.index] > 0.5);
        require(world, is_fair, format!("the servers' loads are {loads:.2?}"));
    })
}

/// One client fills half of the pool at a steady pace, and is never refused. Its homes are drained meanwhile.
fn run_growth(seed: u64, traced: bool) -> Outcome {
    // A new seat takes longer than the gap between two grabs.
    let scenario = Scenario { latency: ms(1), ..scenario(seed, 4_096) };
    World::run_pool(vec![scenario; SERVERS], traced, async move |pool| {
        let (world, tenant) = (&pool[0], Tenant::start(None, pool));
        if seed.is_multiple_of(2) {
            fleet::start_pool_warden(pool);
        }
        world.sleep(ms(1_000)).await;
        let homes = tenant.open();
        while tenant.held.borrow().len() < SERVERS * 2_048 {
            // A grab that does not wait is served only if the reserve has been kept full.
            let outcome = tenant.grab(4, ms(0)).await;
            require(world, outcome.is_ok(), format!("refused beside {:?}", tenant.seats()));
            world.sleep(ms(10)).await;
        }
        for &server in &homes {
            operator::insist(pool, async move |it: &Operator| it.drain(server).await).await;
        }
        tenant.give_back(usize::MAX, |_| true);
        world.sleep(ms(6_000)).await;
        let seats = tenant.open();
        require(world, seats.len() == 4 && seats.is_disjoint(&homes), format!("it has {seats:?}"));
    })
}
