//! What a client's visits cost while nothing fails.

use std::rc::Rc;

use keelring_protocol::Policy;

use crate::Outcome;
use crate::actors::client::Client;
use crate::base::executor::ms;
use crate::base::scenario::Scenario;
use crate::world::World;

scene!("grabs/idle-round-trips", 0..8, run_idle);

/// Counts the round trips that all servers answer in ten seconds, for each second and client.
async fn round_trips_per_s(pool: &[Rc<World>], clients: usize) -> f64 {
    let total = || pool[0].counts.borrow().round_trips;
    let before = total();
    pool[0].sleep(ms(10_000)).await;
    (total() - before) as f64 / 10.0 / clients as f64
}

/// Each renewal carries all that an idle client must read.
fn run_idle(seed: u64, traced: bool) -> Outcome {
    let mut scenario = Scenario::calm(seed, 4_096, 64, 8, 64);
    (scenario.checked, scenario.drift, scenario.rdma) = (false, true, seed % 2 == 1);
    World::run_pool(vec![scenario; 4], traced, async move |pool| {
        let clients = Vec::from_iter((0..20).map(|_| Client::start_on(pool, Policy::default())));
        pool[0].sleep(ms(3_000)).await;
        let rate = round_trips_per_s(pool, clients.len()).await;
        if rate > 9.5 {
            pool[0].fail("stuck", format!("an idle client makes {rate:.1} round trips a second"));
        }
    })
}
