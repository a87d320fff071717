//! A client whose sweeps of several dry rings share one narrow link.

use std::time::Duration;

use keelring_protocol::Policy;
use keelring_protocol::base::timing::LEASE;
use keelring_protocol::layout::Geometry;

use super::links::require;
use crate::Outcome;
use crate::actors::client::Client;
use crate::actors::fleet;
use crate::base::executor::ms;
use crate::base::scenario::Scenario;
use crate::checker::REFUSAL_LIMIT;
use crate::world::World;

scene!("leases/sweeps-in-one-queue", 0..8, run);

const SERVERS: usize = 4;
const PAGES: u32 = 1 << 18;

/// A hungry client reaches four servers through one queue of 125 kbit/s, and a rival takes all the pages that
/// it can. Each proof that a ring is empty reads 32 KiB of lease words. No session may break.
fn run(seed: u64, traced: bool) -> Outcome {
    let geometry = Geometry::new(PAGES).with_lease(LEASE).with_seats(4_096);
    let scenario = Scenario { geometry, checked: false, ..Scenario::calm(seed, 1, 1, 1, 1) };
    World::run_pool(vec![scenario; SERVERS], traced, async move |pool| {
        pool.iter().for_each(|world| drop(fleet::start_warden(world)));
        pool[0].sleep(ms(2_000)).await;
        let (world, facets) = (&pool[0], Client::start_on(pool, Policy::default()));
        for link in facets.iter().map(|facet| &facet.process.own_link) {
            link.bytes_per_s.set(Some(125 * 125));
            link.share_queue_of(&facets[0].process.own_link);
        }
        let grab_for = async |client: &Client, span: Duration| {
            let (mut pages, until) = (Vec::new(), world.now() + span);
            while world.now() < until {
                match client.grab_anywhere(1..=4_096, REFUSAL_LIMIT).await {
                    Ok(grabbed) => pages.extend(grabbed),
                    Err(_) => world.sleep(ms(10)).await,
                }
            }
            pages
        };
        grab_for(&Client::start_on(pool, Policy::PLAIN)[0], ms(8_000)).await;
        while world.now() < ms(60_000) {
            facets[0].give_back_anywhere(&grab_for(&facets[0], world.rng.up_to(ms(5_000))).await);
            world.sleep(world.rng.up_to(ms(2_000))).await;
        }
        require(world, facets[0].cache.counters().leases_lost.get() == 0, "a lease is lost".into());
        let broke_at = facets.iter().map(|facet| facet.process.session_ended_at.get()).max();
        let has_lasted = broke_at == Some(Duration::ZERO);
        require(world, has_lasted, format!("a session broke at {broke_at:?}"));
    })
}
