//! Clients that live on their own returns in an exhausted pool: what that costs, and what others get of them.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{join_all, select};
use keelring_protocol::Policy;

use super::detours::Journeys;
use crate::Outcome;
use crate::actors::client::Client;
use crate::actors::fleet::start_pool_warden;
use crate::base::executor::{ms, us};
use crate::base::scenario::Scenario;
use crate::suites::links::require;
use crate::suites::staging::ask;
use crate::world::World;

scene!("turns/fed-fleet", 0..8, |seed, traced| run(seed, traced, 1, 8, fed_fleet));
scene!("turns/newcomer-beside-the-fed", 0..32, |seed, traced| {
    run(seed, traced, 1, [1, 8][seed as usize % 2], newcomer)
});
scene!("turns/large-grab-of-a-fed-client", 0..8, |seed, traced| run(
    seed, traced, 1, 1, large_grab
));
scene!("turns/slow-caller-beside-the-fed", 0..8, |seed, traced| {
    run(seed, traced, 1, 1, slow_caller)
});
scene!("turns/trickle-behind-dead-waiters", 0..8, |seed, traced| {
    run(seed, traced, 1, 1, behind_dead_waiters)
});
scene!("homes/quiet-waiters", 0..4, |seed, traced| run(seed, traced, 8, 8, quiet_waiters));

const PAGES: usize = 16_384;

/// A client, and the pages that its one worker holds.
struct Holder {
    client: Rc<Client>,
    pages: Vec<keelring_protocol::client::cache::Handle>,
}

impl Holder {
    /// Asks for 256 pages one by one, and returns half as many, every few milliseconds.
    async fn churn(mut self) {
        let world = self.client.world().clone();
        loop {
            for _ in 0..256 {
                self.pages
                    .extend(self.client.grab_anywhere(1..=1, ms(5)).await.unwrap_or_default());
            }
            let count = self.pages.len().min(128);
            self.client.give_back_anywhere(&Vec::from_iter(self.pages.drain(..count)));
            world.sleep(ms(10) + world.rng.up_to(ms(20))).await;
        }
    }
}

/// Runs a script once so many clients hold the whole pool.
fn run(
    seed: u64,
    traced: bool,
    servers: usize,
    clients: usize,
    script: impl AsyncFnOnce(&[Rc<World>], Vec<Holder>) + 'static,
) -> Outcome {
    let mut scenario = Scenario::calm(seed, (PAGES / servers) as u32, 256, 8, 64);
    (scenario.checked, scenario.clients, scenario.geometry.segment_len) = (false, 0, 8_192);
    (scenario.latency, scenario.jitter) = (us(100), us(200));
    World::run_pool(vec![scenario; servers], traced, async move |pool| {
        start_pool_warden(pool);
        let mut holders = Vec::new();
        for _ in 0..clients {
            let (client, count) = (start(pool), PAGES / clients);
            let pages = client.grab_anywhere(count..=count, ms(10_000)).await;
            holders.push(Holder { client, pages: pages.expect("the pool is free") });
        }
        pool[0].sleep(ms(1_000)).await;
        script(pool, holders).await;
    })
}

fn start(pool: &[Rc<World>]) -> Rc<Client> {
    Client::start_on(pool, Policy::default()).remove(0)
}

/// The round trips that all clients make in a second, once they have had time to settle.
async fn round_trips(world: &World, settling: Duration) -> u64 {
    world.sleep(settling).await;
    let before = world.counts.borrow().round_trips;
    world.sleep(ms(2_000)).await;
    (world.counts.borrow().round_trips - before) / 2
}

async fn beside(holders: Vec<Holder>, script: impl Future<Output = ()>) {
    select(join_all(holders.into_iter().map(Holder::churn)), pin!(script)).await;
}

/// Everybody wants more than it returns. Nobody gains by a trade, so each must keep to its own pages.
async fn fed_fleet(pool: &[Rc<World>], holders: Vec<Holder>) {
    let (world, clients) = (&pool[0], holders.len() as u64);
    beside(holders, async {
        let trips = round_trips(world, ms(2_000)).await / clients;
        require(world, trips <= 25, format!("a client makes {trips} round trips a second"));
    })
    .await;
}

/// A client that has no page to return gets one of theirs within the second of promise 4, again and again.
async fn newcomer(pool: &[Rc<World>], holders: Vec<Holder>) {
    let world = &pool[0];
    beside(holders, async {
        for _ in 0..4 {
            let client = start(pool);
            world.sleep(ms(1_500) + world.rng.up_to(ms(500))).await;
            ask(&client, ms(1_000)).await;
        }
    })
    .await;
}

/// A newcomer that asks every 0.6 s has only two tries within that second, so a page must be there for its second.
async fn slow_caller(pool: &[Rc<World>], holders: Vec<Holder>) {
    let (world, Holder { client: rival, pages }) = (&pool[0], &holders[0]);
    rival.give_back_anywhere(&pages[..200]);
    let recycle = async || loop {
        let pages = rival.grab_anywhere(1..=64, ms(5)).await.unwrap_or_default();
        world.sleep(us(200) + world.rng.up_to(us(200))).await;
        rival.give_back_anywhere(&pages);
    };
    let judge = async {
        for _ in 0..2 {
            let client = start(pool);
            world.sleep(ms(1_000) + world.rng.up_to(ms(500))).await;
            if client.grab_anywhere(1..=1, ms(5)).await.is_err() {
                world.sleep(ms(600)).await;
                let answer = client.grab_anywhere(1..=1, ms(5)).await;
                require(world, answer.is_ok(), format!("the second try gave {answer:?}"));
            }
        }
    };
    select(join_all([(); 4].map(|()| recycle())), pin!(judge)).await;
}

/// The ring has a batch for each of many dead waiters, and a trickle of further batches keeps the only asker fed.
/// It must skip those waiters all the same.
async fn behind_dead_waiters(pool: &[Rc<World>], mut holders: Vec<Holder>) {
    const DEAD: usize = 30;
    let (world, asker, journeys) = (&pool[0], start(pool), Journeys::default());
    let (Holder { client, pages }, list) = (holders.remove(0), world.node.layout.wait_list());
    world.sleep(ms(1_000) + world.rng.up_to(ms(500))).await;
    world.node.set_word(list, world.node.word(list) + DEAD as u64);
    let eat = async {
        loop {
            journeys.end(&asker.grab_anywhere(1..=4_096, ms(5)).await.unwrap_or_default());
            world.sleep(ms(1)).await;
        }
    };
    let trickle = async {
        let (flood, rest) = pages.split_at((DEAD + 4) * 256);
        for pages in [flood].into_iter().chain(rest.chunks(256)) {
            journeys.begin(&client, pages);
            world.sleep(ms(50)).await;
            let late = journeys.older_than(world, ms(1_000));
            require(world, late == 0, format!("{late} pages are left for dead waiters"));
        }
    };
    select(pin!(trickle), pin!(eat)).await;
}

/// A client's trickle of own returns does not keep its large grab from the list, and so from the others' returns.
async fn large_grab(pool: &[Rc<World>], mut holders: Vec<Holder>) {
    let (world, client) = (&pool[0], start(pool));
    holders[0].client.give_back_anywhere(&holders[0].pages[..2]);
    holders[0].pages.drain(..2);
    let page = client.grab_anywhere(2..=2, ms(2_000)).await.expect("two pages are free");
    let mut trickle = page;
    let recycle = async {
        loop {
            client.give_back_anywhere(&std::mem::take(&mut trickle));
            world.sleep(ms(20)).await;
            trickle = client.grab_anywhere(1..=2, ms(5)).await.unwrap_or_default();
        }
    };
    let grab = async {
        world.sleep(ms(1_000)).await;
        let until = world.now() + ms(3_000);
        while client.grab_anywhere(64..=64, ms(100)).await.is_err() && world.now() < until {
            world.sleep(ms(1)).await;
        }
        require(world, world.now() < until, "no pages, beside a rival's many returns".to_string());
    };
    beside(holders, async { _ = select(pin!(recycle), pin!(grab)).await }).await;
}

/// Nobody returns a page. The waiters renew their leases and read the board, and do nothing else.
async fn quiet_waiters(pool: &[Rc<World>], holders: Vec<Holder>) {
    let world = &pool[0];
    let keep_asking = async |holder: &Holder| loop {
        _ = holder.client.grab_anywhere(1..=1, ms(5)).await;
        world.sleep(ms(10)).await;
    };
    let judge = async {
        let trips = round_trips(world, ms(3_000)).await / holders.len() as u64;
        require(world, trips <= 35, format!("a waiter makes {trips} round trips a second"));
    };
    select(join_all(holders.iter().map(keep_asking)), pin!(judge)).await;
}
