//! A far caller that loses its races for a head.

use std::pin::pin;

use futures_util::future::select;
use keelring_protocol::Policy;

use crate::Outcome;
use crate::actors::client::Client;
use crate::base::executor::ms;
use crate::base::scenario::Scenario;
use crate::checker::REFUSAL_LIMIT;
use crate::run::faults::slow_link;
use crate::suites::ordeals::grab_all;
use crate::world::World;

scene!("turns/lost-race", 0..16, run);

/// A near client drains a shallow ring, batch by batch, and does not have to wait. A far caller would lose
/// every race against it. So it must soon have a page or be on the wait list, and not only once the ring is dry.
fn run(seed: u64, traced: bool) -> Outcome {
    let scenario = Scenario { checked: false, clients: 0, ..Scenario::calm(seed, 256, 8, 1, 16) };
    World::run(scenario, traced, async move |world| {
        let [holder, near, far] = [(); 3].map(|()| Client::start(world, Policy::PLAIN));
        holder.give_back(&grab_all(&holder).await[..8 * 15]);
        let round_trip = ms(world.rng.pick(&[200, 250, 300]));
        slow_link(&far.process, round_trip, ms(60_000));
        world.sleep(ms(5_000) + world.rng.up_to(ms(500))).await;
        let drain = async {
            loop {
                _ = near.grab(8, REFUSAL_LIMIT).await;
                world.sleep(round_trip * 3 / 4).await;
            }
        };
        let ask = async {
            let joined = || world.node.word(world.node.layout.wait_list());
            let (before, began) = (joined(), world.now());
            while joined() == before && far.grab(1, ms(5)).await.is_err() {
                world.sleep(ms(5)).await;
            }
            let trips = (world.now() - began).div_duration_f64(round_trip);
            if trips > 5.0 {
                world.fail("starved", format!("a far caller races for {trips:.1} round trips"));
            }
        };
        select(pin!(drain), pin!(ask)).await;
    })
}
