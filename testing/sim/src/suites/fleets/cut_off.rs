//! A busy client's machine is overloaded for a while, and two of its four servers then fall silent. The
//! others have pages, so its grabs must be served in each second, also when the two come back.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::select;
use keelring_protocol::Policy;
use keelring_protocol::base::timing::LEASE;
use keelring_protocol::client::cache::{Grab, Handle};
use keelring_protocol::layout::Geometry;

use crate::Outcome;
use crate::actors::client::Client;
use crate::actors::fleet;
use crate::base::executor::{Time, ms, us};
use crate::base::scenario::Scenario;
use crate::run::faults;
use crate::world::World;
use crate::world::injection::{Injection, Kind};

scene!("fleets/cut-off", 0..80, |seed, traced| run(seed, traced, ms(400)));
scene!("fleets/cut-off-after-long-delays", 0..200, |seed, traced| run(seed, traced, ms(800)));
scene!("fleets/silent-turn", 0..8, silent_turn);

/// The pages of each server. The client's part of Tidewell's pool is an eighth of all four.
const PAGES: u32 = 800 << 10;

/// The client holds this many, and with its neighbours' pages 82% of the pool is held.
const HELD: usize = 340_000;
const NEIGHBOURS: usize = 7;

/// A worker grabs so many pages this often, which is Tidewell's rate.
const RUN: (usize, Duration) = (256, us(6_400));

/// How long the two servers are silent. The client keeps its leases.
const SILENCE: Duration = ms(2_500);

/// When each grab began, and whether it was served at once.
type Calls = Rc<RefCell<Vec<(Time, bool)>>>;

fn run(seed: u64, traced: bool, longest: Duration) -> Outcome {
    let geometry = Geometry { seats: 256, lanes: 2, ..Geometry::new(PAGES).with_lease(LEASE) };
    let calm = Scenario::calm(seed, PAGES, 1, 1, 1);
    let scenario = Scenario { geometry, checked: false, clients: 0, ..calm };
    World::run_pool(vec![scenario; 4], traced, async move |pool| {
        let (world, calls) = (&pool[0], Calls::default());
        pool.iter().for_each(|world| drop(fleet::start_warden(world)));
        let clients = [(); 1 + NEIGHBOURS].map(|()| Client::start_on(pool, Policy::default()));
        let mut held = Vec::new();
        for client in clients.iter().rev() {
            held.clear();
            while held.len() < HELD {
                _ = grab(&client[0], HELD / 40, ms(1_000), &mut held).await;
            }
        }
        let client = &clients[0];
        world.sleep(ms(3_000)).await;
        client[0].process.spawn(work(client[0].clone(), held, calls.clone()));
        world.sleep(ms(1_000) + world.rng.up_to(ms(450))).await;

        let began = world.now() + ms(3_000);
        let is_overloaded = !seed.is_multiple_of(4);
        if is_overloaded {
            client.iter().for_each(|facet| world.spawn(overload(facet.clone(), began, longest)));
        }
        world.executor.sleep_until(began).await;
        for facet in &client[..2] {
            let kind = world.rng.pick(&[Kind::CutRequests, Kind::CutReplies, Kind::CutBoth]);
            world.inject(Injection { kind, span: SILENCE }, &facet.process);
        }
        world.sleep(SILENCE + ms(3_000)).await;

        // The overload has emptied the reserves, and the client gets 100 ms after its last reply to fill them.
        let from = began + (longest + ms(100)) * u32::from(is_overloaded);
        for start in (0..9).map(|step| from + step * ms(500)) {
            let calls = calls.borrow();
            let second = calls.iter().filter(|(at, _)| (start..start + ms(1_000)).contains(at));
            let (all, missed) = (second.clone().count(), second.filter(|call| !call.1).count());
            if 100 * missed > all {
                let after = start - began;
                let detail = format!("{missed} of {all} grabs missed, {after:?} after the cuts");
                world.fail("not_serving", detail);
            }
        }
    })
}

/// Until then, each round trip waits for a processor. Most waits are short, and a few are long.
async fn overload(client: Rc<Client>, until: Time, longest: Duration) {
    let world = client.world();
    while world.now() < until {
        let delay = longest / (1 << world.rng.below(7));
        faults::slow_link(&client.process, delay, ms(3));
        world.sleep(ms(3)).await;
    }
}

/// A client's links really crawl, so its sessions take turns. One server falls silent in its turn. The other
/// must not wait for the second that it takes to end that session.
fn silent_turn(seed: u64, traced: bool) -> Outcome {
    let geometry = Geometry::new(1 << 16).with_lease(LEASE).with_seats(64);
    let scenario = Scenario { geometry, checked: false, ..Scenario::calm(seed, 1, 1, 1, 1) };
    World::run_pool(vec![scenario; 2], traced, async move |pool| {
        let (world, facets) = (&pool[0], Client::start_on(pool, Policy::default()));
        facets.iter().for_each(|facet| facet.process.own_link.bytes_per_s.set(Some(40_000)));
        let mut held = Vec::new();
        while held.len() < 20_000 {
            held.extend(facets[0].grab_anywhere(1..=1_024, ms(500)).await.unwrap_or_default());
        }
        world.sleep(ms(6_000) + world.rng.up_to(ms(450))).await;
        let [ours, theirs] = [0, 1].map(|server| {
            *held.iter().find(|page| page.server().get() == server).expect("both lend")
        });
        pool[1].node.away.begin(world.now(), ms(2_000));
        facets[0].give_back_anywhere(&[theirs]);
        select(Box::pin(facets[1].flush()), Box::pin(world.sleep(ms(10)))).await;
        let began = world.now();
        facets[0].give_back_anywhere(&[ours]);
        facets[0].flush().await;
        if world.now() > began + ms(800) {
            world.fail("late_return", format!("a return took {:?}", world.now() - began));
        }
    })
}

async fn grab(client: &Client, count: usize, deadline: Duration, out: &mut Vec<Handle>) -> bool {
    let mut grab = Grab::new(&*client.cache, count, count, deadline);
    client.cache.platform().block_on(|| grab.poll(out)).await.is_ok()
}

/// Grabs at a steady rate, and returns as many pages, which are picked at random.
async fn work(client: Rc<Client>, mut held: Vec<Handle>, calls: Calls) {
    let world = client.world();
    loop {
        world.sleep(RUN.1 / 2 + world.rng.up_to(RUN.1)).await;
        let began = world.now();
        let is_served = grab(&client, RUN.0, ms(5), &mut held).await;
        calls.borrow_mut().push((began, is_served && world.now() == began));
        while held.len() > HELD {
            let position = world.rng.below(held.len() as u64) as usize;
            client.cache.give_back(held.swap_remove(position));
        }
    }
}
