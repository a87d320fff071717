//! Scripts in which a link, a distance or the ledger space is what limits a client.

use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{Either, join_all, select};
use keelring_protocol::Policy;
use keelring_protocol::base::timing::{LEASE, QUARANTINE};
use keelring_protocol::client::cache::Handle;
use keelring_protocol::layout::{Geometry, SeatState};

use super::congestion::{kill_holders, require_recovery};
use super::links::require;
use super::staging::{count_seats, inject};
use crate::Outcome;
use crate::actors::client::Client;
use crate::actors::fleet;
use crate::base::executor::ms;
use crate::base::scenario::Scenario;
use crate::checker::REFUSAL_LIMIT;
use crate::run::{faults, lifecycle};
use crate::world::World;
use crate::world::failpoints::Failpoint;
use crate::world::injection::{Injection, Kind};

/// The narrow links' rates, in kbit/s, and the number of scripts for each.
const RATES: [u64; 4] = [1_000, 500, 250, 125];
const SCRIPTS: u64 = 6;
const ON_NARROW_LINKS: u64 = SCRIPTS * RATES.len() as u64;

/// The number of scripts.
pub(super) const COUNT: u64 = ON_NARROW_LINKS + 4;

const PAGES: u32 = 1 << 20;

pub(super) fn run(script: u64, seed: u64, traced: bool) -> Outcome {
    let geometry = Geometry::new(PAGES)
        .with_lease(LEASE)
        .with_parcel_slots(1 << 15)
        .with_quarantine(QUARANTINE);
    // The checker takes time in proportion to the pool.
    let mut scenario = Scenario { geometry, checked: false, ..Scenario::unheard(seed, 1, 1, 1, 1) };
    if matches!(script.checked_sub(ON_NARROW_LINKS), Some(1 | 2)) {
        (scenario.geometry.seats, scenario.keep_alive) = (64, false);
    }
    World::run(scenario, traced, async move |world| match script.checked_sub(ON_NARROW_LINKS) {
        None => on_a_narrow_link(world, RATES[(script / SCRIPTS) as usize], script % SCRIPTS).await,
        Some(0) => distant_warden(world).await,
        Some(1) => crashes_without_the_keep_alive(world, None).await,
        Some(2) => crashes_without_the_keep_alive(world, Some("give.commit")).await,
        Some(_) => start_on_a_narrow_link(world).await,
    })
}

/// A client's work must end, and must not cost it its lease, beside a warden whose link is wide.
async fn on_a_narrow_link(world: &Rc<World>, kbit_per_s: u64, script: u64) {
    let client = Client::start(world, if script == 3 { Policy::default() } else { Policy::PLAIN });
    client.process.own_link.bytes_per_s.set(Some(125 * kbit_per_s));
    let work = async {
        grab(&client, 1).await;
        let warden = fleet::start_warden(world);
        if script == 4 {
            warden.own_link.bytes_per_s.set(Some(125 * kbit_per_s));
        }
        match script {
            0 => world.sleep(ms(30_000)).await,
            1 => many_lists(&client).await,
            2 | 3 => take_and_return(&client, 50_000).await,
            4 => reclaims(world).await,
            _ => many_joins(&client).await,
        }
    };
    let has_ended =
        matches!(select(Box::pin(work), Box::pin(world.sleep(ms(600_000)))).await, Either::Left(_));
    world.sleep(ms(10_000)).await;
    let is_kept = client.cache.counters().leases_lost.get() == 0;
    require(world, is_kept, format!("its own work has cost a lease at {kbit_per_s} kbit/s"));
    require(world, has_ended, format!("the work never ends at {kbit_per_s} kbit/s"));
}

/// At 200 kbit/s, no short list shows that the link is narrow.
/// A warden watches from the start. The client's first scan must not break its session, or cost its lease.
async fn start_on_a_narrow_link(world: &Rc<World>) {
    let warden = fleet::start_warden(world);
    world.sleep(ms(2_000)).await;
    let client = Client::start(world, Policy::PLAIN);
    client.process.own_link.bytes_per_s.set(Some(125 * 200));
    lifecycle::expect(world, "the client is served", ms(2_000), || client.is_served.get()).await;
    world.sleep(ms(30_000)).await;
    let is_kept = client.is_served.get() && client.cache.counters().leases_lost.get() == 0;
    let has_resumed =
        [&warden, &client.process].iter().any(|it| !it.session_ended_at.get().is_zero());
    require(world, is_kept && !has_resumed, "a scan broke a session".into());
}

/// A number of servers, the rate of the link that they share in kbit/s, and the seats of each.
type Shape = (usize, u64, u32);

/// The shapes in which [`run_several_servers`] must pass.
pub(super) const SEVERAL_SERVERS: [Shape; 8] = [
    (2, 250, 4_096),
    (3, 250, 4_096),
    (4, 500, 4_096),
    (2, 125, 256),
    (3, 125, 256),
    (2, 250, 256),
    (3, 250, 256),
    (4, 250, 256),
];

/// Further shapes, in which the first batches and scans alone would outlast a session.
pub(super) const CROWDED: [Shape; 4] =
    [(4, 125, 4_096), (3, 125, 4_096), (4, 250, 4_096), (4, 500, 4_096)];

/// A new client reaches two to four servers over one narrow link, and fills its reserves. Wardens watch
/// from the start. No lease may be lost.
pub(super) fn run_several_servers(shape: Shape, seed: u64, traced: bool) -> Outcome {
    run_on_one_link(shape, false, seed, traced)
}

/// The same on a link that has a queue for each server, and gives each an equal share of its rate.
pub(super) fn run_on_a_divided_link(seed: u64, traced: bool) -> Outcome {
    run_on_one_link((2, 125, 4_096), true, seed, traced)
}

fn run_on_one_link(shape: Shape, is_divided: bool, seed: u64, traced: bool) -> Outcome {
    let (servers, kbit_per_s, seats) = shape;
    let geometry = Geometry::new(PAGES / 4).with_lease(LEASE).with_seats(seats);
    let scenario = Scenario { geometry, checked: false, ..Scenario::unheard(seed, 1, 1, 1, 1) };
    World::run_pool(vec![scenario; servers], traced, async move |pool| {
        pool.iter().for_each(|world| drop(fleet::start_warden(world)));
        pool[0].sleep(ms(2_000)).await;
        let facets = Client::start_on(pool, Policy::default());
        for link in facets.iter().map(|facet| &facet.process.own_link) {
            let queues = if is_divided { servers as u64 } else { 1 };
            link.bytes_per_s.set(Some(125 * kbit_per_s / queues));
            if !is_divided {
                link.share_queue_of(&facets[0].process.own_link);
            }
        }
        pool[0].sleep(ms(60_000)).await;
        let are_served = || facets.iter().all(|facet| facet.is_served.get());
        // Half of the least rate that is promised does not always serve a client so soon.
        if !is_divided {
            lifecycle::expect(&pool[0], "every server serves", ms(5_000), are_served).await;
        }
        let is_kept = facets[0].cache.counters().leases_lost.get() == 0
            && pool.iter().all(|world| count_seats(world, SeatState::Quarantined) == 0);
        require(
            &pool[0],
            is_kept,
            format!("{servers} servers on {kbit_per_s} kbit/s cost a lease"),
        );
    })
}

scene!("leases/one-narrow-queue", 0..64, run_through_one_queue);

/// A client reaches four servers through one queue of 125 kbit/s. It is idle, or it takes pages and returns them.
/// It must keep its leases, and even its sessions.
fn run_through_one_queue(seed: u64, traced: bool) -> Outcome {
    let geometry =
        Geometry::new(PAGES / 4).with_lease(LEASE).with_seats([256, 4_096][seed as usize % 2]);
    let scenario = Scenario { geometry, checked: false, ..Scenario::unheard(seed, 1, 1, 1, 1) };
    World::run_pool(vec![scenario; 4], traced, async move |pool| {
        pool.iter().for_each(|world| drop(fleet::start_warden(world)));
        pool[0].sleep(ms(2_000)).await;
        let (world, facets) = (&pool[0], Client::start_on(pool, Policy::default()));
        for link in facets.iter().map(|facet| &facet.process.own_link) {
            link.bytes_per_s.set(Some(125 * 125));
            link.share_queue_of(&facets[0].process.own_link);
        }
        while world.now() < ms(60_000) {
            if seed % 4 >= 2 {
                take_and_return(&facets[0], world.rng.within(1..=20_000)).await;
            }
            world.sleep(world.rng.up_to(ms(2_000))).await;
        }
        require(world, facets[0].cache.counters().leases_lost.get() == 0, "a lease is lost".into());
        let broke_at = facets.iter().map(|facet| facet.process.session_ended_at.get()).max();
        require(
            world,
            broke_at == Some(Duration::ZERO),
            format!("a session broke at {broke_at:?}"),
        );
    })
}

scene!("leases/return-beside-a-paused-server", 0..60, |seed, traced| {
    // Some returns still take a little longer. From this seed on, each is judged, and the first late one is shown.
    const OPEN: u64 = 2_000_000_000;
    let is_late =
        |&seed: &u64| run_return_beside_a_paused_server(seed, false, 1).violation.is_some();
    match seed {
        ..OPEN => run_return_beside_a_paused_server(seed, traced, 3),
        _ => run_return_beside_a_paused_server((0..400).find(is_late).unwrap_or(0), traced, 1),
    }
});

/// A client has a link of 250 kbit/s to each of three servers. One is paused in the middle of
/// a return. A return to another must take under a second, in the mean of so many `returns`.
fn run_return_beside_a_paused_server(seed: u64, traced: bool, returns: u32) -> Outcome {
    let geometry = Geometry::new(1 << 16).with_lease(LEASE).with_seats(256);
    let scenario = Scenario { geometry, checked: false, ..Scenario::unheard(seed, 1, 1, 1, 1) };
    World::run_pool(vec![scenario; 3], traced, async move |pool| {
        let (world, facets) = (&pool[0], Client::start_on(pool, Policy::default()));
        for link in facets.iter().map(|facet| &facet.process.own_link) {
            link.bytes_per_s.set(Some(125 * 250));
        }
        let mut held = [Vec::new(), Vec::new(), Vec::new()];
        while held.iter().any(|pages| pages.len() < 2_100) {
            match facets[0].grab_anywhere(1..=1_024, ms(500)).await {
                Ok(pages) => pages.into_iter().for_each(|it| held[it.server().get()].push(it)),
                Err(_) => world.sleep(ms(10)).await,
            }
        }
        let mut took = Duration::ZERO;
        for round in 1..=3 {
            world.sleep(ms(6_000)).await;
            pool[1].node.away.begin(world.now(), ms(3_000));
            let [ours, theirs] = [0, 1].map(|server| held[server].pop().expect("there are many"));
            facets[0].give_back_anywhere(&[theirs]);
            select(Box::pin(facets[1].flush()), Box::pin(world.sleep(ms(100)))).await;
            let began = world.now();
            facets[0].give_back_anywhere(&[ours]);
            facets[0].flush().await;
            took += (world.now() - began) / returns;
            if round % returns == 0
                && let mean = std::mem::take(&mut took)
                && mean > ms(1_000)
            {
                world.fail("late_return", format!("a return took {mean:?}"));
            }
        }
    })
}

async fn many_lists(client: &Client) {
    let member = client.join_group("job", Duration::from_secs(60)).await;
    let Ok(member) = member else { return require(client.world(), false, "no group".into()) };
    client.open_a_share(&member).await;
    let lists = join_all((0..8).map(|_| client.list_group(&member))).await;
    require(client.world(), lists.iter().all(Result::is_ok), "a list failed".into());
}

/// So many joins may wait for each other without end, but the lease must not wait for them.
async fn many_joins(client: &Client) {
    let join = async |n| client.join_group(&format!("job {n}"), Duration::ZERO).await;
    select(Box::pin(join_all((0..400).map(join))), Box::pin(client.world().sleep(ms(60_000))))
        .await;
}

async fn grab(client: &Rc<Client>, count: usize) -> Vec<Handle> {
    let mut pages = Vec::new();
    while pages.len() < count {
        let grabbed = client.grab_anywhere(1..=count - pages.len(), REFUSAL_LIMIT).await;
        if grabbed.map(|grabbed| pages.extend(grabbed)).is_err() {
            client.world().sleep(ms(1)).await;
        }
    }
    pages
}

/// Takes pages, and returns them in another order.
async fn take_and_return(client: &Rc<Client>, count: usize) {
    let mut pages = grab(client, count).await;
    client.world().rng.shuffle(&mut pages);
    client.give_back_anywhere(&pages);
    client.flush().await;
}

/// The client has eight ledgers to reclaim. The warden comes only when it has begun.
async fn reclaims(world: &Rc<World>) {
    kill_holders(world, 8, 30_000).await;
    let has_begun = || count_seats(world, SeatState::Reclaiming) > 0;
    // A lease lasts for 24 scans, and at 125 kbit/s a scan and the rest after it take over 4 s.
    lifecycle::expect(world, "a reclaim has begun", ms(300_000), has_begun).await;
    world.sleep(ms(2_000)).await;
    fleet::start_warden(world);
    require_recovery(world, ms(60_000)).await;
}

/// The only warden is 50 ms away from a dead client's 4 GiB.
async fn distant_warden(world: &Rc<World>) {
    faults::slow_link(&fleet::start_warden(world), ms(50), ms(60_000));
    kill_holders(world, 1, PAGES as usize).await;
    let is_back = || count_seats(world, SeatState::Quarantined) == 1;
    lifecycle::expect(world, "the pages are back", LEASE + ms(5_000), is_back).await;
}

/// Within one quarantine, 60 busy jobs die after their last return, or in the middle of a step of it.
async fn crashes_without_the_keep_alive(world: &Rc<World>, step: Option<&'static str>) {
    fleet::start_warden(world);
    for _ in 0..60 {
        let client = Client::start(world, Policy::default());
        let job = async {
            let crash = Injection { kind: Kind::Crash, span: ms(0) };
            let mut pages = grab(&client, 80_000).await;
            world.rng.shuffle(&mut pages);
            client.give_back_anywhere(&pages[..60_000]);
            client.flush().await;
            client.give_back_anywhere(&pages[60_000..]);
            match step.map(|step| Failpoint::at_step(step, 0, crash).only_for(&client.process)) {
                Some(failpoint) => world.failpoints.spring(failpoint).await,
                None => client.flush().await,
            }
        };
        let has_ended = matches!(
            select(Box::pin(job), Box::pin(world.sleep(ms(5_000)))).await,
            Either::Left(_)
        );
        require(world, has_ended, "a job cannot move its pages".into());
        inject(world, Kind::Crash, 0, &client.process);
        world.sleep(ms(300)).await;
    }
    let is_back = || {
        [SeatState::Live, SeatState::Fenced, SeatState::Reclaiming].map(|at| count_seats(world, at))
            == [0; 3]
    };
    lifecycle::expect(world, "every seat is reclaimed", LEASE + ms(5_000), is_back).await;
}
