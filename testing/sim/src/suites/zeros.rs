//! Whole pages that are full of old bytes, and whose unwritten bytes must read as zeros.

mod history;
mod holder;

use std::rc::Rc;

use futures_util::future::join_all;
use keelring_protocol::Policy;
use keelring_protocol::client::transfer::JobError;
use keelring_protocol::layout::PAGE_SIZE;
use keelring_verbs::channel::Direction::{Read, Write};

use holder::{Holder, Span};

use super::links::{AMPLE, require};
use crate::Outcome;
use crate::actors::client::Client;
use crate::base::executor::{ms, us};
use crate::base::scenario::Scenario;
use crate::run::{faults, lifecycle};
use crate::world::World;
use crate::world::injection::{Injection, Kind};

scene!(
    "zeros/calm",
    0..50,
    |seed, traced| run(seed, traced, 0, scribble),
    reaches["write_waited_for_claim"]
);
scene!("zeros/storm", 0..200, |seed, traced| run(seed, traced, 3, scribble), reaches ["transfer_failed", "worker_stall"]);
scene!("zeros/stalled-write", 0..8, |seed, traced| run(seed, traced, 0, stalled_write));
scene!("zeros/queued-appends", 0..8, |seed, traced| run(seed, traced, 0, queued_appends));
scene!("zeros/cut-write", 0..8, |seed, traced| run(seed, traced, 0, cut_write));
scene!("zeros/cut-read", 0..8, |seed, traced| run(seed, traced, 0, cut_read));
scene!("zeros/stale-write", 0..8, |seed, traced| run(seed, traced, 0, stale_write));
scene!("zeros/late-padding", 0..8, |seed, traced| run(seed, traced, 0, late_padding));
scene!("zeros/failed-read", 0..8, |seed, traced| run(seed, traced, 0, failed_read));

const PAGES: u32 = 12;

/// What every page has before the run.
const OLD_BYTE: u8 = 0xff;

fn run(
    seed: u64,
    traced: bool,
    worker_stalls: u64,
    script: impl AsyncFnOnce(&Rc<Client>) + 'static,
) -> Outcome {
    let scenario = Scenario {
        rdma: seed % 2 == 1,
        disorder: 50,
        worker_stalls,
        channels: 3,
        ..Scenario::calm(seed, PAGES, 2, 1, 8)
    };
    World::run_pool(vec![scenario], traced, async move |pool| {
        let (world, node) = (&pool[0], &pool[0].node);
        node.page_len.set(PAGE_SIZE);
        node.memory.borrow_mut().truncate(node.layout.page(0) as usize);
        node.memory.borrow_mut().resize(node.layout.page(PAGES) as usize, OLD_BYTE);
        lifecycle::supervise(world);
        let client = Client::start(world, Policy::default());
        world.sleep(ms(3_000)).await;
        script(&client).await;
    })
}

/// Two clients share the pool. If workers stall, there are other faults too.
async fn scribble(client: &Rc<Client>) {
    let other = Client::start(client.world(), Policy::default());
    let is_stormy = client.world().scenario.worker_stalls > 0;
    join_all([client, &other].map(|client| keep_scribbling(client, is_stormy))).await;
}

/// Grabs a few pages again and again. Each time, several threads read and write random parts of them.
async fn keep_scribbling(client: &Rc<Client>, is_stormy: bool) {
    const FAULTS: [Kind; 5] =
        [Kind::StallData, Kind::Reset, Kind::CutReplies, Kind::ServerPause, Kind::ServerRestart];
    let (world, rng) = (client.world(), &client.world().rng);
    for _ in 0..12 {
        let holder = Holder::grab(client, rng.within(1..=3)).await;
        let span = |_| -> Span {
            let start = rng.pick(&[0, 0, 8, 512, 1_024, rng.within(0..=PAGE_SIZE - 1)]);
            let len = rng.pick(&[8, 512, PAGE_SIZE, rng.within(1..=300)]);
            (rng.within(0..=holder.pages.len() - 1), start..PAGE_SIZE.min(start + len))
        };
        let expect = |outcome: Result<(), JobError>| {
            require(world, is_stormy || outcome.is_ok(), format!("{outcome:?} without a fault"));
            _ = outcome.inspect_err(|_| world.count_fault("transfer_failed"));
        };
        let work = async |_| {
            let mut thread = holder.thread();
            for _ in 0..rng.within(1..=2) {
                world.sleep(rng.up_to(us(200))).await;
                if is_stormy && rng.percent(15) {
                    let (kind, span) = (rng.pick(&FAULTS), rng.up_to(ms(300)));
                    world.inject(Injection { kind, span }, &client.process);
                }
                for _ in 0..rng.within(1..=3) {
                    let spans = Vec::from_iter((0..rng.within(1..=3)).map(span));
                    let deadline =
                        if is_stormy { rng.pick(&[us(60), ms(20), AMPLE]) } else { AMPLE };
                    holder.submit(&mut thread, rng.pick(&[Read, Write, Write]), &spans, deadline);
                }
                expect(holder.wait(&mut thread).await);
            }
        };
        join_all((0..rng.within(0..=3)).map(work)).await;
        // A failed write that could still land has time to do so.
        world.sleep(rng.up_to(ms(400))).await;
        if rng.percent(50) {
            expect(
                holder.prepare_seal(rng.within(1..=holder.pages.len() * PAGE_SIZE), AMPLE).await,
            );
        }
        expect(holder.run(Read, &whole_pages(&holder), AMPLE).await);
        holder.give_back();
    }
}

/// A worker stalls in a page's first write. Only writes to that page wait, and only until their deadlines.
async fn stalled_write(client: &Rc<Client>) {
    let holder = Holder::grab(client, 2).await;
    let mut stalled = holder.thread();
    holder.submit(&mut stalled, Write, &[(1, 100..200)], AMPLE);
    let mut waiting = holder.thread();
    holder.submit(&mut waiting, Write, &[(0, 300..400), (1, 300..400)], ms(50));
    succeeds(&holder, holder.advance(&mut waiting));
    succeeds(&holder, holder.run(Write, &[(0, 8..16)], ms(10)).await);
    succeeds(&holder, holder.run(Read, &whole_pages(&holder), ms(10)).await);
    let outcome = holder.wait(&mut waiting).await;
    require(
        holder.client.world(),
        outcome == Err(JobError::TimedOut),
        format!("{outcome:?} beside a stalled write"),
    );
    succeeds(&holder, holder.wait(&mut stalled).await);
    succeeds(&holder, holder.run(Read, &whole_pages(&holder), AMPLE).await);
}

/// Many appends to one page are submitted together. They take a few round trips, and not one each.
async fn queued_appends(client: &Rc<Client>) {
    let holder = Holder::grab(client, 1).await;
    let round_trip = ms(5);
    faults::slow_link(&holder.client.process, round_trip, AMPLE);
    succeeds(&holder, holder.run(Read, &whole_pages(&holder), AMPLE).await);
    let mut thread = holder.thread();
    for start in (0..1_000).step_by(10) {
        holder.submit(&mut thread, Write, &[(0, start..start + 10)], 10 * round_trip);
    }
    succeeds(&holder, holder.wait(&mut thread).await);
    succeeds(&holder, holder.run(Read, &whole_pages(&holder), AMPLE).await);
}

/// A write is cut short after its first lists, as when another server fails.
async fn cut_write(client: &Rc<Client>) {
    let holder = Holder::grab(client, 1).await;
    succeeds(&holder, holder.run(Read, &whole_pages(&holder), AMPLE).await);
    let mut thread = holder.thread();
    holder.submit(&mut thread, Write, &slivers(), AMPLE);
    succeeds(&holder, holder.advance(&mut thread));
    thread.cut_short();
    // The caller is told of the other server's failure, so the write stays in doubt.
    while thread.jobs() > 0 {
        holder.client.route.sleep(&mut thread).await;
        thread.advance(&mut |_, _| {});
    }
    succeeds(&holder, holder.run(Read, &whole_pages(&holder), AMPLE).await);
}

/// A read is cut short after its first lists, at a moment when it waits for a new channel.
async fn cut_read(client: &Rc<Client>) {
    let (world, holder) = (client.world(), Holder::grab(client, 1).await);
    succeeds(&holder, holder.run(Read, &whole_pages(&holder), AMPLE).await);
    let mut thread = holder.thread();
    let read = holder.submit(&mut thread, Read, &slivers(), AMPLE);
    succeeds(&holder, holder.advance(&mut thread));
    world.sleep(ms(20)).await;
    succeeds(&holder, holder.advance(&mut thread));
    world.inject(Injection { kind: Kind::Reset, span: ms(0) }, &client.process);
    world.sleep(ms(1_500)).await;
    succeeds(&holder, holder.advance(&mut thread));
    require(world, thread.jobs() == 1, "the read has ended too early".into());
    thread.cut_short();
    require(world, thread.jobs() == 0, "the read has lists outstanding".into());
    holder.conclude(read, false);
}

/// A worker stalls in a write until its cell has passed to the next lease, and another write has claimed it.
async fn stale_write(client: &Rc<Client>) {
    let (world, old) = (client.world(), Holder::grab(client, PAGES as usize).await);
    let everywhere = |bytes: std::ops::Range<usize>| {
        Vec::from_iter((0..PAGES as usize).map(|page| (page, bytes.clone())))
    };
    let mut stale = old.thread();
    old.submit(&mut stale, Write, &everywhere(0..8), AMPLE);
    let _watcher = Client::start(world, Policy::default());
    world.inject(Injection { kind: Kind::CutBoth, span: ms(10_000) }, &client.process);
    world.sleep(ms(15_000)).await;
    require(world, !client.cache.holds(old.pages[0].lease()), "the lease has survived".into());
    let new = Holder::grab(client, PAGES as usize).await;
    let mut padding = new.thread();
    new.submit(&mut padding, Write, &everywhere(100..200), AMPLE);
    require(world, old.wait(&mut stale).await.is_err(), "a write outlives its lease".into());
    for span in everywhere(300..400) {
        _ = new.run(Write, &[span], ms(10)).await;
    }
    succeeds(&new, new.wait(&mut padding).await);
    succeeds(&new, new.run(Read, &whole_pages(&new), AMPLE).await);
}

/// The packets of a first write are lost for 51 s. Meanwhile that write fails, and another succeeds.
async fn late_padding(client: &Rc<Client>) {
    let holder = Holder::grab(client, 1).await;
    let world = holder.client.world();
    succeeds(&holder, holder.run(Read, &whole_pages(&holder), AMPLE).await);
    world.network.loss.set(50);
    let outcome = holder.run(Write, &[(0, 100..200)], ms(1)).await;
    require(world, outcome.is_err(), "a write that was lost has succeeded".into());
    world.network.loss.set(0);
    succeeds(&holder, holder.run(Write, &[(0, 300..400)], AMPLE).await);
    world.sleep(ms(60_000)).await;
    succeeds(&holder, holder.run(Read, &whole_pages(&holder), AMPLE).await);
}

/// The first lists of a read have filled their part of the buffer when its deadline passes.
async fn failed_read(client: &Rc<Client>) {
    let holder = Holder::grab(client, 1).await;
    succeeds(&holder, holder.run(Read, &whole_pages(&holder), AMPLE).await);
    let (world, mut thread) = (holder.client.world(), holder.thread());
    holder.submit(&mut thread, Read, &slivers(), ms(10));
    succeeds(&holder, holder.advance(&mut thread));
    world.sleep(ms(20)).await;
    require(world, holder.wait(&mut thread).await.is_err(), "a read outlasts its deadline".into());
}

/// The first page, in more spans than a channel takes at once.
fn slivers() -> Vec<Span> {
    (0..PAGE_SIZE).step_by(4).map(|start| (0, start..start + 4)).collect()
}

fn whole_pages(holder: &Holder) -> Vec<Span> {
    (0..holder.pages.len()).map(|page| (page, 0..PAGE_SIZE)).collect()
}

fn succeeds(holder: &Holder, outcome: Result<(), JobError>) {
    require(holder.client.world(), outcome.is_ok(), format!("a transfer ends with {outcome:?}"));
}
