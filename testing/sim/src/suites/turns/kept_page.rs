//! What other clients are told, and what they get, while a page is kept for a caller that asks seldom.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{join_all, select};
use keelring_protocol::Policy;

use super::detours::Journeys;
use crate::Outcome;
use crate::actors::client::Client;
use crate::base::executor::ms;
use crate::base::scenario::Scenario;
use crate::checker::client_view::Refusal;
use crate::world::World;

scene!("turns/kept-page", 0..48, run);
scene!("turns/kept-page-in-a-stream", 0..12, stream);
scene!("turns/idle-fleet", 0..6, idle_fleet);

fn run(seed: u64, traced: bool) -> Outcome {
    let bit = move |number: u32| (seed >> number & 1) as usize;
    let mut scenario = Scenario::calm(seed, 4_096, 64, [1, 8][bit(0)], 16);
    (scenario.checked, scenario.clients, scenario.geometry.segment_len) = (false, 0, 8_192);
    let patience = [ms(5), ms(200)][bit(1)];
    World::run_pool(vec![scenario; 1 + bit(2)], traced, async move |pool| {
        refusals_beside_a_kept_page(pool, patience, bit(3) == 0).await;
    })
}

/// An idle client is refused one page. Then the pool comes back, and another client takes all but the page that is
/// kept for that caller. If another then asks, it must get that page within a second. Otherwise the caller must find it.
/// Nobody may be told `Empty` until then.
async fn refusals_beside_a_kept_page(pool: &[Rc<World>], patience: Duration, is_wanted: bool) {
    let (world, all) = (&pool[0], 4_096 * pool.len());
    let start = || Client::start_on(pool, Policy::default()).remove(0);
    let (holder, keeper, asker) = (start(), start(), start());
    let pages = holder.grab_anywhere(all..=all, ms(10_000)).await.expect("the pool is free");
    world.sleep(ms(2_000) + world.rng.up_to(ms(500))).await;
    keeper.grab_at_once(1);
    let is_back_at = world.now() + ms(4_500);
    holder.give_back_anywhere(&pages);
    world.sleep(ms(1_000)).await;
    if let Err(refusal) = asker.grab_anywhere(all - 1..=all - 1, ms(2_000)).await {
        return world.fail("late_return", format!("{refusal:?}, so more than one page is kept"));
    }
    let others = [asker, holder, start()];
    let first_answer = async |askers: &[Rc<Client>], until| {
        for client in askers.iter().cycle().take_while(|_| world.now() < until) {
            match client.grab_anywhere(1..=1, patience).await {
                Ok(_) => return Ok(()),
                Err(Refusal::Empty) => return Err(Refusal::Empty),
                Err(_) => world.sleep(ms(1)).await,
            }
        }
        Err(Refusal::Busy)
    };
    if !is_wanted {
        world.executor.sleep_until(is_back_at).await;
        if keeper.grab_at_once(1).is_empty() {
            return world.fail("starved", "no page was kept for the caller".into());
        }
    } else if let Err(refusal) =
        first_answer(&others[world.scenario.seed as usize / 16 % 3..][..1], world.now() + ms(1_000))
            .await
    {
        let promise = if refusal == Refusal::Empty { "false_empty" } else { "late_return" };
        return world.fail(promise, format!("{} keeps a free page", keeper.process));
    }
    if first_answer(&others, world.now() + ms(1_500)).await != Err(Refusal::Empty) {
        world.fail("stuck", "nobody is told that the pool is empty".into());
    }
}

/// Idle clients return a stream of single pages, as at the end of a real run. A few of them have been refused a page.
/// Every page must reach a hungry client within a second, except one for each caller that is still expected.
/// Those must arrive within two seconds of the stream's end.
fn stream(seed: u64, traced: bool) -> Outcome {
    let mut scenario = Scenario::calm(seed, 4_096, 256, 8, 32);
    (scenario.checked, scenario.clients, scenario.geometry.segment_len) = (false, 0, 8_192);
    let servers = 1 + seed as usize % 2;
    World::run_pool(vec![scenario; servers], traced, async move |pool| {
        let (world, journeys) = (&pool[0], Journeys::default());
        let start = || Client::start_on(pool, Policy::default()).remove(0);
        let (mut holders, share) = (Vec::new(), 4_096 * servers / 16);
        for holder in [(); 16].map(|()| start()) {
            let pages = holder.grab_anywhere(share..=share, ms(10_000)).await;
            holders.push((holder, pages.expect("the pool is free")));
        }
        let (hungry, keepers) = (start(), 1 + seed as usize / 2 % 3);
        let eat = async {
            loop {
                journeys.end(&hungry.grab_anywhere(1..=4_096, ms(5)).await.unwrap_or_default());
                world.sleep(ms(1)).await;
            }
        };
        let script = async {
            world.sleep(ms(2_000) + world.rng.up_to(ms(500))).await;
            holders[..keepers].iter().for_each(|(keeper, _)| _ = keeper.grab_at_once(1));
            let (pause, kept) = [(500, keepers), (5_000, 0)][seed as usize / 6 % 2];
            world.sleep(ms(pause)).await;
            for round in 0..45 {
                for (holder, pages) in holders.iter_mut().filter(|_| round < 20) {
                    journeys.begin(holder, &pages.split_off(pages.len() - 1));
                }
                world.sleep(ms(100)).await;
                let late = journeys.older_than(world, ms(1_000));
                if late > if round < 40 { kept } else { 0 } {
                    return world.fail("late_return", format!("{late} pages reach no worker"));
                }
            }
        };
        select(pin!(eat), pin!(script)).await;
    })
}

/// A fleet that holds the whole pool is refused for two seconds. It stops asking, and returns pages. A client that
/// begins over a second later must get them all at once, since nothing is kept for a caller that kept trying.
fn idle_fleet(seed: u64, traced: bool) -> Outcome {
    const RETURNED: usize = 100;
    let (servers, holders) = [(4, 40), (1, 8), (32, 40)][seed as usize % 3];
    let mut scenario = Scenario::calm(seed, 16_384 / servers, 64, 8, 64);
    (scenario.checked, scenario.clients, scenario.geometry.segment_len) = (false, 0, 8_192);
    World::run_pool(vec![scenario; servers as usize], traced, async move |pool| {
        let (world, start) = (&pool[0], || Client::start_on(pool, Policy::default()).remove(0));
        let hold = async |client: Rc<Client>, count| {
            let pages = client.grab_anywhere(count..=count, ms(20_000)).await;
            (client, pages.expect("the pool is free"))
        };
        let fleet = join_all((0..holders).map(|_| hold(start(), 2 * RETURNED))).await;
        let (taker, _) = hold(start(), 16_384 - holders * 2 * RETURNED).await;
        world.sleep(ms(6_000) + world.rng.up_to(ms(500))).await;
        let until = world.now() + ms(2_000);
        let ask = async |(client, _): &(Rc<Client>, _)| {
            while client.grab_anywhere(1..=1, ms(5)).await.is_err() && world.now() < until {
                world.sleep(ms(2)).await;
            }
        };
        join_all(fleet.iter().map(ask)).await;
        world.sleep(ms(500)).await;
        fleet.iter().for_each(|(client, pages)| client.give_back_anywhere(&pages[..RETURNED]));
        world.sleep(ms(1_100)).await;

        let (mut missing, began) = (holders * RETURNED, world.now());
        while missing > 0 && world.now() < began + ms(5_000) {
            match taker.grab_anywhere(1..=missing, ms(5)).await {
                Ok(pages) => missing -= pages.len(),
                Err(Refusal::Empty) => {
                    return world.fail("false_empty", format!("{missing} pages are free"));
                }
                Err(_) => world.sleep(ms(2)).await,
            }
        }
        let took = world.now() - began;
        if took > ms(600) {
            world.fail("late_return", format!("the last page took {took:?}"));
        }
    })
}
