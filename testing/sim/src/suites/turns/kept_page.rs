//! What other clients are told while a page is kept for a caller that asks seldom.

use std::rc::Rc;
use std::time::Duration;

use keelring_protocol::Policy;

use crate::Outcome;
use crate::actors::client::Client;
use crate::base::executor::ms;
use crate::base::scenario::Scenario;
use crate::checker::client_view::Refusal;
use crate::world::World;

scene!("turns/kept-page", 0..8, run);

fn run(seed: u64, traced: bool) -> Outcome {
    let bit = |number: u32| (seed >> number & 1) as usize;
    let mut scenario = Scenario::calm(seed, 4_096, 64, [1, 8][bit(0)], 16);
    (scenario.checked, scenario.clients, scenario.geometry.segment_len) = (false, 0, 8_192);
    let patience = [ms(5), ms(200)][bit(1)];
    World::run_pool(vec![scenario; 1 + bit(2)], traced, async move |pool| {
        refusals_beside_a_kept_page(pool, patience).await;
    })
}

/// An idle client is refused one page. Then the pool comes back, and another client takes all but the page that is
/// kept for that caller. Nobody may be told `Empty` until the caller has come for its page.
async fn refusals_beside_a_kept_page(pool: &[Rc<World>], patience: Duration) {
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
    let is_told_empty = async |until| {
        for client in others.iter().cycle().take_while(|_| world.now() < until) {
            if client.grab_anywhere(1..=1, patience).await == Err(Refusal::Empty) {
                return true;
            }
            world.sleep(ms(1)).await;
        }
        false
    };
    if is_told_empty(is_back_at).await {
        world.fail("false_empty", format!("{} keeps a free page", keeper.process));
    } else if keeper.grab_at_once(1).is_empty() {
        world.fail("starved", "no page was kept for the caller".into());
    } else if !is_told_empty(world.now() + ms(1_500)).await {
        world.fail("stuck", "nobody is told that the pool is empty".into());
    }
}
