//! How long a grab takes when it finds the reserve empty, on one server of a full-size pool.
//!
//! Only the fabric takes time here: its round trips, and its queue of atomics. Processors are
//! infinitely fast, and the wire infinitely wide.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join_all;
use keelring_protocol::Policy;
use keelring_protocol::layout::Geometry;
use serde::Serialize;

use crate::client::Client;
use crate::executor::{Time, ms};
use crate::scenario::Scenario;
use crate::world::World;
use crate::{Violation, fleet};

/// How long the load runs before it is measured.
const WARM_UP: Duration = ms(1_000);

/// One call in this many grabs a run of pages, and the others one.
const RUN_EVERY: u64 = 10;

/// The longest run.
const RUN_MAX: usize = 256;

/// A server and the load on it.
#[derive(Clone, Copy, Debug)]
pub struct Load {
    /// The server's shape.
    pub geometry: Geometry,
    /// Its clients, which hold 80% of it between them.
    pub clients: usize,
    /// What they grab in a second, in all, and return.
    pub pages_per_s: f64,
    /// The fabric's round trip.
    pub round_trip: Duration,
    /// The most atomics that the server executes in a second.
    pub atomics_per_s: u32,
    /// For how long it is measured.
    pub length: Duration,
}

impl Load {
    /// One of Tidewell's four servers at its peak.
    pub fn tidewell() -> Load {
        Load {
            geometry: Geometry::new(1 << 26),
            clients: 640,
            pages_per_s: 6.25e6,
            round_trip: Duration::from_micros(3),
            atomics_per_s: 2_000_000,
            length: ms(4_000),
        }
    }

    /// Runs the load with this refill policy.
    pub fn measure(self, policy: Policy) -> Result<ColdGrabs, Violation> {
        let scenario = Scenario {
            geometry: self.geometry,
            checked: false,
            latency: self.round_trip / 2,
            jitter: Duration::ZERO,
            atomic_gap: ms(1_000) / self.atomics_per_s,
            ..Scenario::calm(1, self.geometry.pages, self.geometry.batch, 1, 1)
        };
        let log = Rc::new(RefCell::new(Log::default()));
        let shared = log.clone();
        let outcome = World::run(scenario, false, async move |world| {
            fleet::start_warden(world);
            let clients =
                (0..self.clients).map(|_| self.fill(Client::start(world, policy), &shared));
            let clients = join_all(clients).await;
            let start = world.now() + WARM_UP;
            clients.into_iter().for_each(|client| world.spawn(self.offer(client, start)));
            world.executor.sleep_until(start + self.length).await;
        });
        outcome.violation.map_or_else(|| Ok(log.take().summary(&self)), Err)
    }

    /// Lets a client grab its share of the pool.
    async fn fill(self, client: Rc<Client>, log: &Rc<RefCell<Log>>) -> Rc<Holder> {
        let (world, geometry) = (client.world(), self.geometry);
        let share = geometry.pages as usize * 4 / 5 / self.clients;
        let mut held = Vec::with_capacity(share + share / 8);
        while held.len() < share {
            let count = (share - held.len()).min(geometry.batch as usize);
            held.extend(client.grab(count, ms(1_000)).await.unwrap_or_default());
            world.sleep(world.rng.up_to(ms(40))).await;
        }
        Rc::new(Holder { client, held: RefCell::new(held), log: log.clone() })
    }

    /// Makes calls at random times, whether or not earlier ones have ended.
    async fn offer(self, holder: Rc<Holder>, start: Time) {
        let world = holder.client.world();
        let pages_per_call = 1.0 + (RUN_MAX as f64 - 1.0) / 2.0 / RUN_EVERY as f64;
        let mean_gap = pages_per_call * self.clients as f64 / self.pages_per_s;
        loop {
            let uniform = (1 + world.rng.below(1 << 32)) as f64 / (1u64 << 32) as f64;
            world.sleep(Duration::from_secs_f64(-mean_gap * uniform.ln())).await;
            let is_run = world.rng.below(RUN_EVERY) == 0;
            let count = if is_run { world.rng.within(1..=RUN_MAX) } else { 1 };
            world.spawn(holder.clone().call(count, world.now() >= start));
        }
    }
}

struct Holder {
    client: Rc<Client>,
    held: RefCell<Vec<u32>>,
    log: Rc<RefCell<Log>>,
}

impl Holder {
    /// Grabs pages, and then returns as many others.
    async fn call(self: Rc<Self>, count: usize, measured: bool) {
        let (world, mut pages) = (self.client.world(), Vec::with_capacity(count));
        let began = world.now();
        while pages.len() < count {
            pages
                .extend(self.client.grab(count - pages.len(), ms(1_000)).await.unwrap_or_default());
        }
        if measured {
            let mut log = self.log.borrow_mut();
            (log.calls, log.pages) = (log.calls + 1, log.pages + count as u64);
            log.waits.extend(Some(world.now() - began).filter(|wait| !wait.is_zero()));
        }
        let mut held = self.held.borrow_mut();
        for page in &mut pages {
            let other = world.rng.below(held.len() as u64) as usize;
            std::mem::swap(page, &mut held[other]);
        }
        self.client.give_back(&pages);
    }
}

#[derive(Default)]
struct Log {
    calls: u64,
    pages: u64,
    waits: Vec<Duration>,
}

/// The grabs that had to wait, in simulated time.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct ColdGrabs {
    /// Pages that workers received in a second.
    pub pages_per_s: f64,
    /// Calls in all.
    pub grabs: u64,
    /// Those that found the reserve empty.
    pub cold_grabs: usize,
    /// The share of them that took at most four round trips; `None` if there were none.
    pub within_four_round_trips: Option<f64>,
    /// Percentiles of their wait, and that wait in microseconds.
    pub wait_us: Vec<(f64, f64)>,
}

impl Log {
    fn summary(mut self, load: &Load) -> ColdGrabs {
        self.waits.sort_unstable();
        let count = self.waits.len();
        let prompt = self.waits.partition_point(|wait| *wait <= 4 * load.round_trip);
        let wait_at = |percent: f64| {
            let rank = (count as f64 * percent / 100.0).ceil() as usize;
            Some((percent, self.waits.get(rank.checked_sub(1)?)?.as_nanos() as f64 / 1e3))
        };
        ColdGrabs {
            pages_per_s: self.pages as f64 / load.length.as_secs_f64(),
            grabs: self.calls,
            cold_grabs: count,
            within_four_round_trips: (count > 0).then(|| prompt as f64 / count as f64),
            wait_us: [50.0, 90.0, 99.0, 99.9, 100.0].into_iter().filter_map(wait_at).collect(),
        }
    }
}
