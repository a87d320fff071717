//! Trains of pauses for a client that has several groups, or that keeps sealing and freeing parcels.

use std::rc::Rc;

use keelring_protocol::client::parcels::Member;
use keelring_protocol::layout::PAGE_SIZE;
use keelring_protocol::{Policy, Runtime};

use super::{HOUR, inject};
use crate::Outcome;
use crate::actors::client::Client;
use crate::actors::fleet;
use crate::base::executor::ms;
use crate::base::scenario::Scenario;
use crate::checker::REFUSAL_LIMIT;
use crate::run::faults::slow_link;
use crate::world::World;
use crate::world::injection::Kind;

scene!("leases/train-with-groups", 0..18, |seed, traced| {
    run(seed, traced, [3, 9, 19][seed as usize % 3], false)
});
scene!("leases/train-with-many-groups", 2_000_000_000..2_000_000_012, |seed, traced| {
    run(seed, traced, [40, 100, 300][seed.wrapping_sub(2_000_000_000) as usize % 3], false)
});
scene!("leases/train-with-seals", 0..64, |seed, traced| run(seed, traced, 1, true));

/// Each run is shorter than a round trip. The client must keep its lease and all its groups.
fn run(seed: u64, traced: bool, groups: u32, seals: bool) -> Outcome {
    let calm = Scenario::unheard(seed, 64, 2, 1, 16);
    let mut scenario = Scenario { rdma: seed % 2 == 1, drift: true, ..calm };
    scenario.geometry.parcel_slots = 24.max(8 * groups);
    World::run(scenario, traced, async move |world| {
        fleet::start_warden(world);
        let (client, mut members) = (Client::start(world, Policy::default()), Vec::new());
        world.sleep(ms(1_000)).await;
        for name in (0..groups).map(|number| format!("job-{number}")) {
            members.push(client.join_group(&name, ms(0)).await.expect("there is room"));
        }
        let (rng, round_trip) = (&world.rng, world.rng.pick(&[5, 20, 100, 200]));
        slow_link(&client.process, ms(round_trip), HOUR);
        if seals {
            client.process.spawn(seal_and_free(client.clone(), members[0].clone()));
        }
        world.sleep(ms(5_000) + rng.up_to(ms(1_500))).await;
        let pause = rng.within(1_300..=2_000) as u64;
        let run = rng.within(1..=round_trip as usize - 1) as u64;
        for _ in 0..20 {
            inject(world, Kind::Pause, pause, &client.process);
            world.sleep(ms(pause + run)).await;
        }
        world.sleep(ms(5_000)).await;
        if client.cache.counters().leases_lost.get() > 0 {
            world.fail("evicted", format!("pauses of {pause} ms have cost a lease"));
        }
        for member in members {
            if let Err(error) = client.list_group(&member).await {
                world.fail(
                    "parcel_gone",
                    format!("a train has cost one of {groups} groups: {error:?}"),
                );
            }
        }
    })
}

async fn seal_and_free(client: Rc<Client>, member: Rc<Member>) {
    let (parcels, until) = (&client.parcels, client.process.now() + HOUR);
    loop {
        client.world().sleep(ms(10)).await;
        let Ok(pages) = client.grab_anywhere(1..=1, REFUSAL_LIMIT).await else { continue };
        client.offer(pages[0]);
        if let Ok(parcel) = parcels.seal(&member, &[], (&pages, PAGE_SIZE as u64), until).await {
            _ = parcels.free(&[parcel], until).await;
        }
    }
}
