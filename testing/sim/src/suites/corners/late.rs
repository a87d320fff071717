//! Somebody acts on old news, or a verb lands late. Storms reach each of these once in hundreds of seeds.

use futures_util::future::join;
use keelring_protocol::Policy;

use crate::Outcome;
use crate::actors::client::Client;
use crate::actors::fleet;
use crate::base::executor::{ms, us};
use crate::base::scenario::Scenario;
use crate::checker::REFUSAL_LIMIT;
use crate::run::{faults, lifecycle};
use crate::suites::coincidences::has_filling_slot;
use crate::suites::extensions::members;
use crate::suites::ordeals::{grab_all, ordeal};
use crate::suites::staging::{inject, start_holder};
use crate::world::World;
use crate::world::failpoints::Failpoint;
use crate::world::injection::{Injection, Kind};

scene!("corners/late-reply", 0..8, late_reply);
scene!("corners/late-write", 0..16, late_write);
scene!("corners/late-cleaner", 0..8, late_cleaner, reaches["SeatCleaned"]);
scene!("corners/late-after-an-outage", 0..8, late_after_an_outage);
scene!("corners/forgotten-holder", 0..8, forgotten_holder, reaches["Condemned"]);
scene!("corners/seal-behind-a-close", 0..8, seal_behind_a_close);
scene!("corners/late-flush", 0..8, late_flush);
scene!("corners/late-resume", 0..8, late_resume);

/// There is no keep-alive, so a session outlasts any pause.
fn pool(seed: u64, wardens: usize, seats: u32) -> Scenario {
    let calm = Scenario::calm(seed, 64, 8, 1, seats);
    Scenario { keep_alive: false, latency: ms(2), drift: true, clients: 0, wardens, ..calm }
}

/// Strikes whoever takes this step next, before its first verb.
async fn strike_at(world: &World, step: &'static str, kind: Kind, millis: u64) {
    let injection = Injection { kind, span: ms(millis) };
    world.failpoints.spring(Failpoint::at_step(step, 0, injection)).await;
}

/// Waits until a list of this step is on its way.
async fn posted(world: &World, step: &'static str) {
    strike_at(world, step, Kind::Pause, 0).await;
    world.sleep(us(100)).await;
}

/// A client sleeps for more than a lease before it reads the reply to a renewal. That reply allows no grab.
fn late_reply(seed: u64, traced: bool) -> Outcome {
    ordeal(pool(seed, 0, 1), traced, async |world| {
        let client = Client::start(world, Policy::default());
        let worker = client.clone();
        client.process.spawn(async move {
            while !worker.world().workers_stopped.get() {
                worker.give_back(&worker.grab(1, REFUSAL_LIMIT).await.unwrap_or_default());
                worker.world().sleep(ms(2)).await;
            }
        });
        let lease_word = || world.node.word(world.node.layout.lease_word(0));
        for _ in 0..3 {
            world.sleep(ms(500)).await;
            let before = lease_word();
            while lease_word() == before {
                world.sleep(us(500)).await;
            }
            inject(world, Kind::Pause, 5_000, &client.process);
            world.sleep(ms(5_000)).await;
        }
    })
}

/// A giver posts its commit shortly before it is reclaimed, and the network holds that up. A plea puts the reclaim
/// off until the commit has landed, so from seed 8 on none arrives.
fn late_write(seed: u64, traced: bool) -> Outcome {
    ordeal(Scenario { drops_pleas: seed >= 8, ..pool(seed, 1, 4) }, traced, async |world| {
        let giver = Client::start(world, Policy::PLAIN);
        giver.give_back(&grab_all(&giver).await);
        strike_at(world, "give.commit", Kind::Pause, 3_000).await;
        world.sleep(ms(2_999)).await;
        inject(world, Kind::Stall, 3_500, &giver.process);
        world.sleep(ms(2)).await;
        inject(world, Kind::Pause, 4_000, &giver.process);
        world.sleep(ms(3_400)).await;
        if !has_filling_slot(world) {
            world.fail("unsound", "a slot is free while a WRITE to it is on its way".into());
        }
        world.sleep(ms(3_000)).await;
    })
}

/// A warden sleeps as it ends the quarantine of the only seat, and wakes when that has its next holder.
fn late_cleaner(seed: u64, traced: bool) -> Outcome {
    ordeal(pool(seed, 0, 1), traced, async |world| {
        let (cleaner, giver) = (fleet::start_warden(world), Client::start(world, Policy::PLAIN));
        giver.give_back(&grab_all(&giver).await);
        strike_at(world, "give.commit", Kind::Crash, 0).await;
        posted(world, "clean").await;
        let wakes_at = world.now() + ms(8_000);
        inject(world, Kind::Pause, 8_000, &cleaner);
        fleet::start_warden(world);
        start_holder(world).await;
        assert!(world.now() < wakes_at, "the cleaner wakes last");
        world.executor.sleep_until(wakes_at + ms(1_000)).await;
    })
}

/// After a long outage, the warden is back well before a holder. That one keeps its lease.
fn late_after_an_outage(seed: u64, traced: bool) -> Outcome {
    ordeal(pool(seed, 1, 4), traced, async |world| {
        let holder = start_holder(world).await;
        world.sleep(ms(1_000)).await;
        // Only a silence that has begun outlasts the warden's session.
        inject(world, Kind::Pause, 1_500, &holder.process);
        world.sleep(ms(1_400)).await;
        inject(world, Kind::ServerRestart, 10_000, &holder.process);
        world.sleep(ms(9_999)).await;
        inject(world, Kind::Pause, 1_000, &holder.process);
        world.sleep(ms(5_000)).await;
        if holder.cache.counters().leases_lost.get() > 0 {
            world.fail("evicted", "an outage has cost a lease".into());
        }
    })
}

/// The node goes back to a copy from before a holder came, and that holder hears nothing. A newcomer asks at once.
fn forgotten_holder(seed: u64, traced: bool) -> Outcome {
    ordeal(Scenario { keep_alive: true, ..pool(seed, 0, 4) }, traced, async |world| {
        let copy = world.node.memory.borrow().clone();
        let holder = Client::start(world, Policy::PLAIN);
        grab_all(&holder).await;
        inject(world, Kind::CutBoth, 1_500, &holder.process);
        world.node.restart(world.now(), ms(10));
        faults::restore(world, copy);
        world.sleep(ms(20)).await;
        _ = Client::start(world, Policy::PLAIN).grab(1, ms(1_400)).await;
        world.sleep(ms(3_000)).await;
    })
}

/// A seal waits behind another when its client closes. The session breaks once the pages are back in the ring.
fn seal_behind_a_close(seed: u64, traced: bool) -> Outcome {
    let mut scenario = Scenario { keep_alive: true, ..pool(seed, 0, 8) };
    scenario.geometry.parcel_slots = 72;
    World::run_pool(vec![scenario], traced, async |pool| {
        let (world, (writer, group)) = (&pool[0], members(pool, 1).await.remove(0));
        let client = writer.0[0].clone();
        client.process.spawn(async move {
            let (client, world) = (&writer.0[0], writer.0[0].world());
            let pages = client.grab_anywhere(2..=2, REFUSAL_LIMIT).await.expect("all are free");
            let seal = async |at: usize| {
                world.sleep(ms(at as u64)).await;
                _ = writer
                    .seal_pages(&group, (vec![pages[at]], vec![0]), Some(client.until()))
                    .await;
            };
            writer.seal(&group, 1).await.expect("this opens the share");
            world.sleep(ms(100)).await;
            let close = async {
                world.sleep(ms(2)).await;
                client.close();
                let reset = Injection { kind: Kind::Reset, span: ms(0) };
                world.failpoints.arm(Failpoint::at_step("vacate", 0, reset));
            };
            join(join(seal(0), seal(1)), close).await;
        });
        world.sleep(ms(8_000)).await;
        lifecycle::conclude_pool(pool).await;
    })
}

/// A client confirms a return behind a cut that outlasts its lease. It must hear of the loss. Under its
/// next lease, it then returns the other pages of the old one.
fn late_flush(seed: u64, traced: bool) -> Outcome {
    ordeal(Scenario { keep_alive: true, ..pool(seed, 1, 4) }, traced, async |world| {
        let client = Client::start(world, Policy::PLAIN);
        let pages = client.grab_anywhere(8..=8, ms(2_000)).await.expect("all are free");
        inject(world, Kind::CutBoth, 8_000, &client.process);
        client.give_back_anywhere(&pages[..1]);
        client.flush().await;
        grab_all(&client).await;
        pages[1..].iter().for_each(|&page| client.cache.give_back(page));
        client.flush().await;
    })
}

/// A holder comes back to a seat that is fenced, while its reclaimer sleeps.
fn late_resume(seed: u64, traced: bool) -> Outcome {
    ordeal(pool(seed, 0, 4), traced, async |world| {
        let (reclaimer, holder) = (fleet::start_warden(world), start_holder(world).await);
        inject(world, Kind::Reset, 0, &holder.process);
        inject(world, Kind::Pause, 5_500, &holder.process);
        posted(world, "adopt.fence").await;
        inject(world, Kind::Pause, 3_000, &reclaimer);
        world.sleep(ms(5_000)).await;
        if holder.cache.counters().leases_lost.get() == 0 {
            world.fail("double_hold", "a client has kept its lease on a fenced seat".into());
        }
    })
}
