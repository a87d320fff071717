//! Scripts in which two additions overlap beside an idle group. The new servers must not outvote that group.

use std::cell::Cell;
use std::future::poll_fn;
use std::ops::Range;
use std::pin::pin;
use std::rc::Rc;
use std::task::Poll;

use futures_util::future::{join, select};
use keelring_protocol::admin::{ChangeError, Format, Operator};

use super::identity::take_down;
use super::replacements::{self, dismiss};
use super::{HOUR, Runner, lifecycle};
use crate::Outcome;
use crate::actors::operator;
use crate::actors::wardens::Tapped;
use crate::base::executor::ms;
use crate::base::scenario::Scenario;
use crate::suites::operations;
use crate::world::World;

pub(super) const SEEDS: Range<u64> = replacements::SEEDS.end..replacements::SEEDS.end + 80;

/// These repeat the cases in which both additions were begun and got far, with other schedules.
pub(super) const RACES: Range<u64> =
    replacements::BESIDE_SILENCE + 1..replacements::BESIDE_SILENCE + 401;

scene!("groups/early-additions", 0..4, |seed, traced| play(seed, None, traced));

pub(super) fn run(seed: u64, traced: bool) -> Outcome {
    let case = if RACES.contains(&seed) {
        8 * (5 + seed % 5) + 3 + seed / 5 % 5
    } else {
        seed - SEEDS.start
    };
    play(seed, Some(case), traced)
}

/// Without a `case`, both additions have formatted their nodes before there was any group.
fn play(seed: u64, case: Option<u64>, traced: bool) -> Outcome {
    let mut scenario = Scenario { checked: false, ..Scenario::calm(seed, 64, 2, 1, 16) };
    scenario.geometry.parcel_slots = 24;
    World::run_pool(vec![scenario; 3], traced, async move |pool| {
        for server in [1, 2] {
            dismiss(pool, server).await;
        }
        for world in pool[1..].iter().filter(|_| case.is_none()) {
            world.executor.sleep_until(world.node.closed_until()).await;
            let (address, format) = (operator::address(world), lifecycle::shape(world));
            let adding = operator::start(pool, async move |it: &Operator| {
                let wardens = &Tapped::new(it.wardens, 6, std::future::pending());
                Operator { wardens, ..*it }.add(&address, &format).await
            });
            world.sleep(ms(10_000)).await;
            assert!(adding.kill().is_none() && world.node.header().is_ok());
        }
        let (world, first) = (&pool[0], Runner::start(pool, ms(0)).await);
        let parcel = first.seal(&*first.join("job", HOUR).await, 0, 1).await;
        first.client().close();
        world.sleep(ms(6_000)).await;
        // None, one or both of the additions have been begun before.
        let case = case.unwrap_or(0);
        let (dials, variant) = (case / 8 + 1, case % 8);
        if variant > 0 {
            begin_to_add(pool, &pool[1], dials).await;
        }
        if variant > 2 {
            begin_to_add(pool, &pool[2], dials + variant - 3).await;
        }
        let (second, third) = (operations::add(pool, &pool[2]), operations::add(pool, &pool[1]));
        if variant != 2 {
            join(second, third).await;
        } else {
            second.await;
            third.await;
        }
        let next = Runner::start(pool, ms(0)).await;
        take_down(world, ms(8_000)).await;
        next.expect_refusal("job", HOUR).await;
        world.sleep(ms(9_000)).await;
        next.expect(&*next.join("job", HOUR).await, vec![parcel]).await;
    })
}

/// Runs an addition, which is killed once it has dialled so often.
async fn begin_to_add(pool: &[Rc<World>], world: &Rc<World>, dials: u64) {
    let (address, format) =
        (operator::address(world), Format { force: false, ..lifecycle::shape(world) });
    world.is_removed.set(false);
    let attempt = operator::run(pool, async move |it: &Operator| {
        let count = Cell::new(0);
        let dial = |server, address: &str| {
            count.update(|count| count + 1);
            (it.dial)(server, address)
        };
        let killed = poll_fn(|_| match count.get() >= dials {
            true => Poll::Ready(Err(ChangeError::Refused("killed".into()))),
            false => Poll::Pending,
        });
        let it = Operator { dial: &dial, ..*it };
        select(pin!(it.add(&address, &format)), killed).await.factor_first().0
    });
    _ = attempt.await;
}
