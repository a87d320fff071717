//! Searchers must leave alone every parcel that nobody has freed.

use std::ops::Range;
use std::rc::Rc;

use keelring_protocol::Runtime;
use keelring_protocol::base::timing::LEASE;

use super::{HOUR, RECLAIM, Runner, start_wardens};
use crate::Outcome;
use crate::base::executor::ms;
use crate::base::scenario::Scenario;
use crate::world::World;

/// The seeds of this script.
pub(super) const SEEDS: Range<u64> = super::delays::DEATHS.end..super::delays::DEATHS.end + 8;

pub(super) fn run(seed: u64, traced: bool) -> Outcome {
    let mut scenario = Scenario { checked: false, ..Scenario::calm(seed, 64, 2, 1, 16) };
    (scenario.geometry.parcel_slots, scenario.drift) = (8, true);
    World::run_pool(vec![scenario; 2], traced, async move |pool| wrap_a_stamp(pool, seed).await)
}

/// A searcher has seen a part, which is then freed. While no seat changes, its slot is used until the stamp
/// comes round. The part that then has the same slot and stamp must outlive its sealer.
async fn wrap_a_stamp(pool: &[Rc<World>], seed: u64) {
    let (world, node, sealer) = (&pool[0], &pool[0].node, Runner::start(pool, ms(0)).await);
    seed.is_multiple_of(2).then(|| start_wardens(pool));
    let member = sealer.join("job", HOUR).await;
    let addresses = Vec::from_iter(node.layout.table().map(|slot| node.layout.slot(slot)));
    let table = || Vec::from_iter(addresses.iter().map(|&address| node.word(address)));
    let seal = async || sealer.seal_pages(&member, &sealer.grab_on_both(1).await).await;
    let (empty, mut parcel) = (table(), seal().await);
    let reader = Runner::start(pool, ms(0)).await;
    world.sleep(RECLAIM).await;
    let seen = table();
    loop {
        let until = sealer.client().process.now() + HOUR;
        sealer.client().parcels.free(&[parcel], until).await.expect("both servers answer");
        world.sleep(ms(10)).await;
        // This stands for 2^18 uses of the slot, less one.
        addresses.iter().zip(&empty).for_each(|(&address, &word)| node.set_word(address, word));
        parcel = seal().await;
        world.sleep(ms(10)).await;
        if table() == seen {
            break;
        }
    }
    sealer.client().close();
    world.sleep(LEASE + RECLAIM).await;
    reader.expect(&*reader.join("job", HOUR).await, vec![parcel]).await;
}
