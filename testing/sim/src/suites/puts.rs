//! Puts whose slots are claimed during their writes, and whose roots share a commit with their leaves.
//! That needs larger tables and batches than other scenes have.

use std::rc::Rc;

use keelring_protocol::layout::{Slot, SlotState};

use super::crash_points::{CrashPoints, SPRUNG};
use super::extensions::members;
use crate::Outcome;
use crate::base::executor::ms;
use crate::base::scenario::Scenario;
use crate::run::lifecycle;
use crate::world::World;
use crate::world::failpoints::Failpoint;
use crate::world::injection::{Injection, Kind};

const PAGES: u32 = 32;

fn scenario(seed: u64, keep_alive: bool) -> Scenario {
    let mut scenario =
        Scenario { keep_alive, disorder: 30, ..Scenario::calm(seed, PAGES, 32, 1, 8) };
    scenario.geometry.parcel_slots = 72;
    scenario
}

fn count_slots(world: &World, counts: fn(Slot) -> bool) -> usize {
    let word = |slot| Slot::from_word(world.node.word(world.node.layout.slot(slot)));
    world.node.layout.table().filter(|&slot| counts(word(slot))).count()
}

static HANDOVERS: CrashPoints = CrashPoints::new(run_crash_point);
scene!("handovers/puts", 0..1_600, |seed, traced| HANDOVERS.run(seed, traced), reaches ["parcel_spanned_servers", "EndWaitedForSeal"]);

/// One fault between two verbs on the first of two servers.
fn run_crash_point(place: usize, injection: Injection, keep_alive: bool, traced: bool) -> Outcome {
    World::run_pool(vec![scenario(1, keep_alive); 2], traced, async move |pool| {
        let (world, mut members) = (pool[0].clone(), members(pool, 2).await);
        pool[0].spawn(async move {
            let steps = vec!["seal.claim", "seal.commit", "seal.finish", "undo"];
            world.failpoints.spring(Failpoint::after(place, injection).among(steps)).await;
            world.count_fault(SPRUNG);
        });
        let (world, (writer, group)) = (pool[0].clone(), members.remove(0));
        writer.0[0].process.clone().spawn(async move {
            // Each put needs both servers. The third fails, and the group ends during the write of the last.
            for (at, seals) in [(2_000, true), (3_000, true), (4_000, false), (5_900, true)] {
                world.executor.sleep_until(ms(at)).await;
                writer.put(&group, 2 * PAGES as usize + 2, ms(200), seals).await;
                let last = world.parcels.borrow().sealed.len().checked_sub(1);
                if let Some(parcel) = last {
                    writer.read(parcel).await;
                    writer.free(parcel).await;
                }
            }
        });
        let (world, (reader, group)) = (pool[0].clone(), members.remove(0));
        reader.0[0].process.clone().spawn(async move {
            for at in (2_000..=6_000).step_by(250) {
                world.executor.sleep_until(ms(at)).await;
                reader.list(&group).await;
            }
            reader.close(&group).await;
        });
        pool[0].executor.sleep_until(ms(9_000)).await;
        lifecycle::conclude_pool(pool).await;
    })
}

scene!("parcels/announced-puts", 0..4, announced);

/// A slot is claimed during the write. It is the one that the seal fills, and it is given up at once if the put
/// fails, if the session breaks, or if the client closes.
fn announced(seed: u64, traced: bool) -> Outcome {
    World::run_pool(vec![scenario(seed, true)], traced, async move |pool: &[Rc<World>]| {
        let (world, (writer, group)) = (&pool[0], members(pool, 1).await.remove(0));
        let (process, stage) = (writer.0[0].process.clone(), world.clone());
        let fault = [None, None, Some(Kind::Reset), Some(Kind::Close)][seed as usize % 4];
        let (seals, write_time) =
            (seed.is_multiple_of(4), ms(if fault.is_some() { 2_000 } else { 200 }));
        process.spawn(async move {
            writer.seal(&group, 1).await.expect("no fault has struck yet");
            stage.executor.sleep_until(ms(3_000)).await;
            writer.put(&group, 1, write_time, seals).await;
            stage.executor.sleep_until(ms(6_000)).await;
        });
        let expect = async |at, expected: [usize; 2]| {
            world.executor.sleep_until(ms(at)).await;
            let kinds: [fn(Slot) -> bool; 2] = [Slot::is_filling, |it| it.state == SlotState::Full];
            let found = kinds.map(|kind| count_slots(world, kind));
            if found != expected {
                world.fail(
                    "leaked",
                    format!("{found:?} slots are FILLING and FULL, and not {expected:?}"),
                );
            }
        };
        expect(3_100, [1, 1]).await;
        fault.inspect(|&kind| world.inject(Injection { kind, span: ms(0) }, &process));
        expect(4_000, [0, 1 + usize::from(seals)]).await;
        lifecycle::conclude_pool(pool).await;
    })
}

scene!("parcels/round-trips-of-a-put", 0..2, round_trips);

/// After its write, a put on one server needs only its commit and its finish, even if it has several leaves.
fn round_trips(seed: u64, traced: bool) -> Outcome {
    let mut scenario =
        Scenario { latency: ms(1), jitter: ms(0), ..Scenario::calm(seed, 1_200, 600, 1, 8) };
    (scenario.geometry.parcel_slots, scenario.geometry.segment_len) = (72, 1 << 14);
    World::run_pool(vec![scenario], traced, async move |pool| {
        let (world, (writer, group)) = (&pool[0], members(pool, 1).await.remove(0));
        let (pages, mut times) = ([16, 600][seed as usize % 2], Vec::new());
        for parcel in 0..7 {
            times.extend(writer.put(&group, pages, ms(2), true).await);
            writer.free(parcel).await;
        }
        times.sort();
        if times[3] >= ms(5) {
            world.fail("stuck", format!("with round trips of 2 ms, the seals took {times:?}"));
        }
        drop(group);
        lifecycle::conclude_pool(pool).await;
    })
}

#[test]
fn the_tests_strike_every_place_of_the_handovers() {
    let seeds = crate::Scene::named("handovers/puts").unwrap().seeds;
    assert!(seeds.end >= HANDOVERS.count(), "the script has {} seeds", HANDOVERS.count());
}
