//! Scripts in which a short stall meets a steady load of transfers.

use std::cell::Cell;
use std::pin::pin;
use std::rc::Rc;

use futures_util::future::{join, join_all, select};
use keelring_protocol::client::transfer::{Awaited, ChannelPool, Pipeline};
use keelring_verbs::channel::{Class, Direction};

use super::links::{AMPLE, Holder, require};
use crate::Outcome;
use crate::actors::route::Request;
use crate::base::executor::{ms, us};
use crate::base::scenario::Scenario;
use crate::run::{faults, lifecycle};
use crate::world::World;
use crate::world::injection::Kind;

/// The seeds after which the scripts repeat, with other details.
pub(super) const COUNT: u64 = 3;

pub(super) fn run(seed: u64, traced: bool) -> Outcome {
    let scenario = Scenario { channels: 8, ..Scenario::calm(seed, 4_096, 4, 2, 160) };
    World::run_pool(vec![scenario], traced, async move |pool| {
        let world = &pool[0];
        lifecycle::supervise(world);
        let holder = &Holder::fleet(world, 1).await[0];
        match seed % COUNT {
            0 => submitted_writes(world, holder).await,
            1 => blocking_writes(world, holder).await,
            _ => slow_channel_beside_a_stalled_session(world, holder).await,
        }
    })
}

/// One pipeline, as an I/O thread has, gets 500 writes a second. The node pauses for longer than their
/// deadline. No write may fail that is submitted a second later.
async fn submitted_writes(world: &Rc<World>, holder: &Holder) {
    let (round_trip, deadline) = world.rng.pick(&[(ms(5), ms(200)), (ms(30), ms(100))]);
    faults::slow_link(&holder.0.process, round_trip, AMPLE);
    world.sleep(ms(2_000)).await;
    let (route, pool) = (&holder.0.route, ChannelPool::new(Class::Small, 1));
    let (mut pipeline, mut failed) = (Pipeline::new(route, &pool), 0);
    let (direction, spans) = (Direction::Write, &[(holder.span().0, 8)]);
    for number in 0..2_000 {
        if number == 500 {
            holder.strike(Kind::ServerPause, ms(300));
        }
        let (job, key) = route.prepare(Request { direction, spans, deadline, ..holder.request() });
        pipeline.push(job, (key, number));
        let next_at = world.now() + ms(2);
        while world.now() < next_at {
            pipeline.advance(&mut |(key, number), result| {
                failed += u32::from(route.conclude(key, result).is_err() && number > 1_150);
            });
            let next = pin!(world.executor.sleep_until(next_at));
            match pipeline.waiting() {
                Awaited::Idle => next.await,
                _ => _ = select(pin!(route.sleep(&mut pipeline)), next).await,
            }
        }
    }
    require(world, failed == 0, format!("{failed} writes fail long after a hiccup"));
}

/// 48 threads share eight channels, and retry writes that have time for five round trips.
async fn blocking_writes(world: &Rc<World>, holder: &Holder) {
    faults::slow_link(&holder.0.process, ms(5), AMPLE);
    world.sleep(ms(2_000)).await;
    let (calm_at, failed) = (world.now() + ms(2_000), Cell::new(0));
    let keep_writing = async |_| {
        world.sleep(world.rng.up_to(ms(500))).await;
        while world.now() < calm_at + ms(1_000) {
            let is_written = holder.transfer(Direction::Write, 1, ms(25)).await.is_ok();
            failed.update(|count| count + u32::from(!is_written && world.now() > calm_at));
            world.sleep(if is_written { ms(40) + world.rng.up_to(ms(40)) } else { us(100) }).await;
        }
    };
    let hiccup = async {
        world.sleep(ms(900)).await;
        holder.strike(Kind::ServerPause, ms(100));
    };
    join(join_all((0..48).map(keep_writing)), hiccup).await;
    require(world, failed.get() == 0, format!("{} writes fail long after a hiccup", failed.get()));
}

/// The session waits for a lost packet, and each read takes a little under 0.2 s. So the server is
/// heard only for moments, between one doubt and the next.
async fn slow_channel_beside_a_stalled_session(world: &Rc<World>, holder: &Holder) {
    for _ in 0..20 {
        world.sleep(ms(2_000) + world.rng.up_to(ms(450))).await;
        holder.strike(Kind::Retransmission, ms(537));
        for _ in 0..3 {
            holder.strike(Kind::StallData, ms(150) + world.rng.up_to(ms(40)));
            let outcome = holder.read(AMPLE).await;
            require(world, outcome.is_ok(), format!("{outcome:?} while a channel answers"));
        }
    }
}
