//! Scripts in which many threads of one client transfer pages at once.

use std::cell::Cell;
use std::ops::Range;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{join, join_all, select};
use keelring_protocol::base::timing::{LEASE, VALIDITY_WINDOW};
use keelring_protocol::client::transfer::{Awaited, ChannelPool, Pipeline};
use keelring_protocol::{Runtime, ServerId};
use keelring_verbs::channel::{Class, Direction};

use super::links::{AMPLE, Holder, LATE_RENEWALS, require};
use crate::Outcome;
use crate::actors::route::Request;
use crate::base::executor::ms;
use crate::base::rng::Rng;
use crate::base::scenario::Scenario;
use crate::run::faults;
use crate::world::World;

/// The seeds of the suite `links` that run these scripts.
pub(super) const SEEDS: Range<u64> = LATE_RENEWALS.end..LATE_RENEWALS.end + 14;

/// In this case, tiny transfers keep every channel busy, and large ones follow at once.
const AFTER_TINY_ONES: usize = 12;
const SIX_SERVERS: usize = 13;

const CHANNELS: usize = 24;

pub(super) fn run(seed: u64, traced: bool) -> Outcome {
    let case = (seed - SEEDS.start) as usize;
    let servers = if case == SIX_SERVERS { 6 } else { [1, 2, 1][case % 3] };
    let calm = Scenario::calm(seed, 4_096, 4, 2, 160);
    let scenario = Scenario { channels: CHANNELS, checked: false, ..calm };
    World::run_pool(vec![scenario; servers], traced, async move |pool| {
        let holders = Holder::on_each_server(pool).await;
        if case % 3 == 2 {
            return wide_link(&pool[0], &holders[0]).await;
        }
        // What a wide link has earned must be forgotten after a rest.
        if case >= 6 && case != AFTER_TINY_ONES {
            keep_busy(&holders, Direction::Read, 8 << 12, ms(5)).await;
        }
        pool.iter().for_each(|world| world.network.share_queue_of(&pool[0].network));
        pool[0].sleep(ms(3_000)).await;
        pool.iter().for_each(|world| world.network.bytes_per_s.set(Some(125_000)));
        if case == AFTER_TINY_ONES {
            keep_busy(&holders, Direction::Read, 8, ms(500)).await;
        }
        let direction = [Direction::Write, Direction::Read][case / 3 % 2];
        let (busy, longest) =
            (keep_busy(&holders, direction, 8 << 12, ms(20_000)), Cell::default());
        select(pin!(busy), pin!(time_lapses(&holders, &longest))).await;
        // A warden would share this link, so the time is judged here.
        let gap = VALIDITY_WINDOW + longest.get();
        require(
            &pool[0],
            gap < LEASE,
            format!("its own transfers keep a lease unrenewed for {gap:?}"),
        );
    })
}

scene!("links/any-burst", 0..12, run_any_burst);

/// A client has up to eight servers behind one queue of 1 Mbit/s. Bursts of any size follow each other, with or
/// without a rest, from blocking threads and from the queues of I/O threads. No session may break.
fn run_any_burst(seed: u64, traced: bool) -> Outcome {
    let (rng, calm) = (Rng::new(seed), Scenario::calm(seed, 4_096, 4, 2, 160));
    let scenario = Scenario { channels: rng.pick(&[8, CHANNELS]), checked: false, ..calm };
    World::run_pool(vec![scenario; rng.pick(&[1, 2, 4, 6, 8])], traced, async move |pool| {
        let (world, holders) = (&pool[0], Holder::on_each_server(pool).await);
        for other in pool {
            other.network.share_queue_of(&world.network);
            other.network.bytes_per_s.set(Some(125_000));
        }
        let (rng, began) = (&world.rng, world.now());
        for _ in 0..4 {
            let direction = rng.pick(&[Direction::Write, Direction::Read]);
            let len = rng.pick(&[8, 1 << 12, 8 << 12, 64 << 12]);
            let span = if len == 8 { ms(50) } else { ms(3_000) };
            let submitters = holders.iter().filter(|_| rng.percent(50));
            let submitted = submitters.flat_map(|it| [it; 5]).map(|it| submit(it, direction, len));
            join(keep_busy(&holders, direction, len, span), join_all(submitted)).await;
            world.sleep(ms(rng.pick(&[0, 500, 1_500]))).await;
        }
        take_turns(&holders[0]).await;
        let has_lasted = |holder: &Holder| holder.0.process.session_ended_at.get() < began;
        require(world, holders.iter().all(has_lasted), "its own transfers broke a session".into());
    })
}

/// Runs two jobs through one pipeline, as an I/O thread does. They may time out.
async fn submit(holder: &Holder, direction: Direction, len: usize) {
    let (route, pool) = (&holder.0.route, ChannelPool::new(Class::Bulk, 1));
    let (mut pipeline, (address, page)) = (Pipeline::new(route, &pool), holder.span());
    let spans = &vec![(address, page.min(len)); len.div_ceil(page)];
    for _ in 0..2 {
        let (job, key) = route.prepare(Request { direction, spans, ..holder.request() });
        pipeline.push(job, key);
    }
    loop {
        pipeline.advance(&mut |key, result| _ = route.conclude(key, result));
        if pipeline.waiting() == Awaited::Idle {
            return;
        }
        route.sleep(&mut pipeline).await;
    }
}

/// Eight threads keep reading 16 KiB. The link carries one read for each in a second, so none may take three.
async fn take_turns(holder: &Holder) {
    let (world, until) = (holder.0.world(), holder.0.world().now() + ms(6_000));
    let work = async |_| {
        while world.now() < until {
            let outcome = holder.transfer(Direction::Read, 4, ms(3_000)).await;
            require(world, outcome.is_ok(), format!("a thread gets no turn: {outcome:?}"));
        }
    };
    join_all((0..8).map(work)).await;
}

/// Notes the longest time for which any server's validity window has stayed shut. It never ends.
async fn time_lapses(holders: &[Holder], longest: &Cell<Duration>) {
    let (client, world) = (&holders[0].0, holders[0].0.world());
    let mut valid_at = vec![world.now(); holders.len()];
    loop {
        world.sleep(ms(20)).await;
        for (server, at) in valid_at.iter_mut().enumerate() {
            if client.cache.is_valid(ServerId::new(server), client.process.now()) {
                *at = world.now();
            }
            longest.update(|longest| longest.max(world.now() - *at));
        }
    }
}

/// Keeps a thread for each channel transferring so many bytes at a time. Gives the number of successes.
async fn keep_busy(holders: &[Holder], direction: Direction, len: usize, span: Duration) -> usize {
    let world = holders[0].0.world();
    let (until, done) = (world.now() + span, Cell::new(0));
    let work = async |holder: &Holder| {
        let (address, page) = holder.span();
        let spans = &vec![(address, page.min(len)); len.div_ceil(page)];
        while world.now() < until {
            let request = Request { direction, spans, ..holder.request() };
            match holder.0.route.run(request).await {
                Ok(_) => done.update(|count| count + 1),
                Err(_) => world.sleep(ms(10)).await,
            }
        }
    };
    join_all(holders.iter().flat_map(|holder| [holder; CHANNELS]).map(work)).await;
    done.get()
}

/// On a long and wide link, every channel must be in use after a few round trips and handshakes.
async fn wide_link(world: &Rc<World>, holder: &Holder) {
    let round_trip = ms(world.rng.pick(&[1, 20, 100]));
    faults::slow_link(&holder.0.process, round_trip, 2 * AMPLE);
    let holders = std::slice::from_ref(holder);
    keep_busy(holders, Direction::Read, 1 << 12, 20 * round_trip).await;
    let done = keep_busy(holders, Direction::Read, 1 << 12, 50 * round_trip).await;
    require(world, done >= 45 * CHANNELS, format!("only {done} reads in 50 round trips"));
}
