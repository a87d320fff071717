//! Scripts for transfers: short deadlines, slow handshakes, full and lossy links, and silent servers.

use std::cell::{Cell, RefCell};
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{join, join_all, select};
use keelring_protocol::base::timing::{LEASE, SILENT_AFTER, VALIDITY_WINDOW};
use keelring_protocol::client::SMALL_POOL;
use keelring_protocol::client::cache::Handle;
use keelring_protocol::client::store::StoreOptions;
use keelring_protocol::client::transfer::{Awaited, ChannelPool, JobError, Pipeline};
use keelring_protocol::layout::PAGE_SIZE;
use keelring_protocol::{Policy, Runtime, ServerId};
use keelring_verbs::channel::{Class, Direction};

use crate::Outcome;
use crate::actors::client::{Client, Storer};
use crate::actors::route::Request;
use crate::base::executor::{Time, ms, us};
use crate::base::rng::Rng;
use crate::base::scenario::Scenario;
use crate::checker::REFUSAL_LIMIT;
use crate::machines::link::Queue;
use crate::run::{faults, lifecycle};
use crate::world::World;
use crate::world::failpoints::Failpoint;
use crate::world::injection::{Injection, Kind};

/// The seeds after which the scripts repeat, with other details.
const COUNT: u64 = 10;

/// The seeds after eight rounds of those scripts. In each, a transfer waits for a late renewal.
pub(super) const LATE_RENEWALS: std::ops::Range<u64> = 8 * COUNT..8 * COUNT + 8;

/// The default deadline of a transfer.
pub(super) const AMPLE: Duration = ms(30_000);

pub(super) fn run(seed: u64, traced: bool) -> Outcome {
    let rng = Rng::new(seed);
    let script = if LATE_RENEWALS.contains(&seed) { COUNT } else { seed % COUNT };
    let scenario = Scenario {
        drift: rng.percent(50),
        channels: if script == 6 { 1 } else { 4 },
        // The checker's work grows with the fleet, and excuses no lost packet.
        checked: !matches!(script, 0 | 3 | 7 | 8),
        ..Scenario::calm(seed, 4_096, 4, 2, 160)
    };
    let servers = if script == 4 { 2 } else { 1 };
    World::run_pool(vec![scenario; servers], traced, async move |pool| {
        let world = &pool[0];
        pool.iter().filter(|world| world.scenario.checked).for_each(lifecycle::supervise);
        match script {
            0 => one_hiccup(world).await,
            1 => deadline_shorter_than_a_handshake(world).await,
            2 => impatient_neighbours(world).await,
            3 => full_link(world).await,
            4 => silent_server(pool).await,
            5 => one_stalled_connection(world).await,
            6 => patient_and_plain(world).await,
            7 => lossy_link(world, 1, Duration::ZERO).await,
            8 => lossy_link(world, 5, ms(100) + world.rng.up_to(ms(50))).await,
            9 => stuck_channel(world).await,
            _ => late_renewal(world).await,
        }
    })
}

/// A client, and a page that it holds on the first server.
pub(super) struct Holder(pub Rc<Client>, Handle);

impl Holder {
    async fn start(pool: &[Rc<World>]) -> Holder {
        let client = Client::start_on(pool, Policy::default()).remove(0);
        pool[0].sleep(ms(3_000) + pool[0].rng.up_to(ms(500))).await;
        loop {
            let pages = client.grab_anywhere(1..=1, REFUSAL_LIMIT).await.unwrap_or_default();
            match pages.into_iter().find(|page| page.server() == ServerId::new(0)) {
                Some(page) => return Holder(client, page),
                None => client.cache.platform().thread.update(|thread| thread + 1),
            }
        }
    }

    /// One client, with a page on each server.
    pub async fn on_each_server(pool: &[Rc<World>]) -> Vec<Holder> {
        let facets = Client::start_on(pool, Policy::default());
        pool[0].sleep(ms(3_000) + pool[0].rng.up_to(ms(500))).await;
        let mut holders = Vec::new();
        // In a large pool, a client borrows from any other server than its homes only when it is asked to.
        for client in facets.iter().filter(|_| pool.len() > SMALL_POOL) {
            let (storer, server) = (Storer::new(&facets), Some(client.world().id()));
            let mut store =
                storer.store(StoreOptions::default().with_one_server(true)).after(server);
            holders.push(Holder(client.clone(), store.grab(1).await.expect("it has pages")[0]));
        }
        while let Some(client) = facets.get(holders.len()) {
            let pages = facets[0].grab_anywhere(1..=1, REFUSAL_LIMIT).await.unwrap_or_default();
            match pages.into_iter().find(|page| page.server().get() == holders.len()) {
                Some(page) => holders.push(Holder(client.clone(), page)),
                None => client.cache.platform().thread.update(|thread| thread + 1),
            }
        }
        holders
    }

    pub async fn fleet(world: &Rc<World>, clients: usize) -> Vec<Holder> {
        join_all((0..clients).map(|_| Holder::start(std::slice::from_ref(world)))).await
    }

    /// Moves the page so many times in one transfer.
    pub async fn transfer(
        &self,
        direction: Direction,
        pages: usize,
        deadline: Duration,
    ) -> Result<(), JobError> {
        let spans = &vec![self.span(); pages];
        self.0.route.run(Request { direction, spans, deadline, ..self.request() }).await.map(drop)
    }

    pub async fn read(&self, deadline: Duration) -> Result<(), JobError> {
        self.transfer(Direction::Read, 1, deadline).await
    }

    pub fn span(&self) -> (u64, usize) {
        (u64::from(self.1.index()) * PAGE_SIZE as u64, PAGE_SIZE)
    }

    pub fn request(&self) -> Request<'static> {
        let (lease, direction, deadline) = (self.1.lease(), Direction::Read, AMPLE);
        Request { lease, direction, spans: &[], value: 1, page: None, deadline, is_patient: false }
    }

    pub fn strike(&self, kind: Kind, span: Duration) {
        self.0.world().inject(Injection { kind, span }, &self.0.process);
    }
}

pub(super) fn require(world: &World, holds: bool, otherwise: String) {
    if !holds {
        world.fail("stuck", otherwise);
    }
}

/// A fleet retries reads whose deadlines are short. One pause of the node makes them all expire, and
/// the node has no time for a handshake for each. Two seconds later, hardly a read may fail.
async fn one_hiccup(world: &Rc<World>) {
    world.network.handshake.set(us(500));
    let fleet = Holder::fleet(world, 48).await;
    let (calm_at, failed) = (world.now() + ms(3_000), Cell::new(0));
    let keep_reading = async |holder: &Holder| {
        while world.now() < calm_at + ms(500) {
            let is_read = holder.read(ms(20)).await.is_ok();
            failed.update(|count| count + u32::from(!is_read && world.now() > calm_at));
            world.sleep(if is_read { world.rng.up_to(ms(50)) } else { us(100) }).await;
        }
    };
    let hiccup = async {
        world.sleep(ms(900)).await;
        fleet[0].strike(Kind::ServerPause, ms(100));
    };
    join(join_all(fleet.iter().flat_map(|holder| [holder; 4]).map(keep_reading)), hiccup).await;
    require(world, failed.get() == 0, format!("{} reads fail long after a hiccup", failed.get()));
    let opened = world.counts.borrow().faults["channel_opened"];
    require(world, opened <= 48 * 4, format!("expired reads have cost {opened} channels"));
}

/// Each transfer has time for a round trip, but not for a handshake.
async fn deadline_shorter_than_a_handshake(world: &Rc<World>) {
    let (holder, round_trip) =
        (&Holder::fleet(world, 1).await[0], ms(world.rng.pick(&[2, 20, 60])));
    faults::slow_link(&holder.0.process, round_trip, AMPLE);
    let (direction, mut outcomes) = (world.rng.pick(&[Direction::Read, Direction::Write]), vec![]);
    for _ in 0..10 {
        outcomes.push(holder.transfer(direction, 1, round_trip * 5 / 2).await);
    }
    require(world, outcomes[4..].iter().all(Result::is_ok), format!("{direction:?}: {outcomes:?}"));
}

/// One pipeline, as an I/O thread has, gets a stream of jobs that cannot succeed, and one that has time.
async fn impatient_neighbours(world: &Rc<World>) {
    let holder = &Holder::fleet(world, 1).await[0];
    let (route, pool) = (&holder.0.route, ChannelPool::new(Class::Small, 1));
    faults::slow_link(&holder.0.process, ms(5), AMPLE);
    let (direction, spans) =
        (world.rng.pick(&[Direction::Read, Direction::Write]), &[holder.span()]);
    let (mut pipeline, outcome) = (Pipeline::new(route, &pool), Cell::new(None));
    let (period, patient) = (us(world.rng.pick(&[300, 1_000, 4_000])), world.rng.within(1..=100));
    for number in (0..).take_while(|_| outcome.get().is_none()) {
        let deadline = if number == patient { ms(500) } else { ms(4) };
        let (job, key) = route.prepare(Request { direction, spans, deadline, ..holder.request() });
        pipeline.push(job, (key, number));
        let next_at = world.now() + period;
        while world.now() < next_at {
            pipeline.advance(&mut |(key, number), result| {
                _ = route.conclude(key, result);
                outcome.update(|earlier| if number == patient { Some(result) } else { earlier });
            });
            let next = pin!(world.executor.sleep_until(next_at));
            match pipeline.waiting() {
                Awaited::Idle => next.await,
                _ => _ = select(pin!(route.sleep(&mut pipeline)), next).await,
            }
        }
    }
    require(world, outcome.get() == Some(Ok(())), format!("a patient {direction:?}: {outcome:?}"));
}

/// 512 writers share 500 Mb/s. No write may fail, and no validity window may close.
async fn full_link(world: &Rc<World>) {
    let clients = world.rng.pick(&[32, 128]);
    let fleet = Holder::fleet(world, clients).await;
    world.network.bytes_per_s.set(Some(500_000_000 / 8 * clients as u64 / 128));
    let (began, is_done) = (world.now(), Cell::new(false));
    let write = async |holder: &Holder| {
        let outcome = holder.transfer(Direction::Write, 256, AMPLE).await;
        require(world, outcome.is_ok(), format!("a write on a full link: {outcome:?}"));
        is_done.set(true);
    };
    let watch = async {
        while !is_done.get() {
            world.sleep(ms(20)).await;
            let is_valid = |at: &Holder| at.0.cache.is_valid(ServerId::new(0), at.0.process.now());
            // The first lists know nothing of the link yet.
            let holds = world.now() < began + ms(3_000) || fleet.iter().all(is_valid);
            require(world, holds, "a renewal is stuck behind page data".into());
        }
    };
    join(join_all(fleet.iter().flat_map(|holder| [holder; 4]).map(write)), watch).await;
    let (took, ended) = (world.now() - began, |at: &Holder| at.0.process.session_ended_at.get());
    require(world, took < ms(10_000), format!("8.6 s of data took {took:?}"));
    require(world, fleet.iter().all(|at| ended(at) < began), "a session broke".into());
}

/// Grabs turn to the other server within 0.1 s, the transfer fails after about 0.25 s, and later
/// ones at once. All is well again soon after the silence.
async fn silent_server(pool: &[Rc<World>]) {
    let (world, holder) = (&pool[0], Holder::start(pool).await);
    holder.read(AMPLE).await.expect("the server is healthy");
    let (began, span) = (world.now(), ms(world.rng.pick(&[500, 1_500, 2_500])));
    holder.strike(world.rng.pick(&[Kind::ServerPause, Kind::CutBoth]), span);
    let grabs = async {
        world.sleep(ms(100)).await;
        require(
            world,
            holder.0.cache.is_suspect(ServerId::new(0)),
            "a silent server is not suspect".into(),
        );
    };
    let (outcome, ()) = join(holder.read(AMPLE), grabs).await;
    let (took, again) = (world.now() - began, holder.read(AMPLE).await);
    let is_right = outcome == Err(JobError::Unreachable) && (ms(240)..ms(300)).contains(&took);
    require(world, is_right, format!("{outcome:?} after {took:?} of silence"));
    require(world, again == outcome && world.now() == began + took, "the next one waits".into());
    world.executor.sleep_until(began + span + ms(900)).await;
    require(world, holder.read(AMPLE).await.is_ok(), "the server stays refused".into());
    require(world, !holder.0.cache.is_suspect(ServerId::new(0)), "the server stays suspect".into());
}

/// A ConnectX repeats a lost packet after 537 ms. That stalls the session or the channels. A reset
/// session, or a pause of the client itself, is no silence of the server's either.
async fn one_stalled_connection(world: &Rc<World>) {
    let holder = &Holder::fleet(world, 1).await[0];
    for _ in 0..40 {
        world.sleep(ms(1_000) + world.rng.up_to(ms(450))).await;
        let (kind, span) = world.rng.pick(&[
            (Kind::Retransmission, ms(537)),
            (Kind::StallData, ms(537)),
            (Kind::Reset, ms(0)),
            (Kind::Pause, ms(1_000)),
        ]);
        holder.strike(kind, span);
        let until = world.now() + span + ms(1);
        while world.now() < until {
            world.sleep(world.rng.up_to(span / 2)).await;
            let outcome = holder.read(AMPLE).await;
            require(world, outcome.is_ok(), format!("{outcome:?} after one {kind:?}"));
        }
    }
}

/// The session is held up from one renewal until well after the validity window has closed, and every
/// probe on it waits too. The server answers on channels, so a read must wait for the next renewal.
async fn late_renewal(world: &Rc<World>) {
    let holder = &Holder::fleet(world, 1).await[0];
    let (process, cache) = (&holder.0.process, &holder.0.cache);
    if world.rng.percent(50) {
        holder.read(AMPLE).await.expect("the server is healthy");
    }
    world.sleep(ms(1_000)).await;
    let nothing = Injection { kind: Kind::Pause, span: ms(0) };
    world.failpoints.spring(Failpoint::at_step("renew", 0, nothing).only_for(process)).await;
    let until = world.now() + VALIDITY_WINDOW + SILENT_AFTER + ms(100);
    world.sleep(ms(10)).await;
    let link = process.connections.borrow().last().and_then(|link| link.upgrade());
    link.expect("it has a session").hold(Queue::Control, until);
    while cache.is_valid(ServerId::new(0), process.now()) {
        assert!(world.now() + SILENT_AFTER < until, "the window closes in time for a silence");
        world.sleep(ms(1)).await;
    }
    let outcome = holder.read(AMPLE).await;
    require(world, outcome.is_ok(), format!("{outcome:?} while only the session was late"));
}

/// A patient transfer outlasts an outage. A plain one that waits for its channel need not.
async fn patient_and_plain(world: &Rc<World>) {
    let holder = &Holder::fleet(world, 1).await[0];
    holder.read(AMPLE).await.expect("the server is healthy");
    let (began, span) = (world.now(), ms(world.rng.pick(&[600, 2_000, 20_000])));
    holder.strike(world.rng.pick(&[Kind::ServerPause, Kind::ServerRestart]), span);
    let page = (holder.1.lease(), holder.1.index());
    let plain = async { (holder.read(AMPLE).await, world.now() - began) };
    let (patient, (plain, took)) =
        join(holder.0.route.touch(page, Some(7), AMPLE, true), plain).await;
    require(world, plain.is_err() && took < ms(400), format!("{plain:?} after {took:?}"));
    let is_prompt = world.now() < began + span + ms(1_500);
    let read = holder.0.route.touch(page, None, AMPLE, false).await;
    require(world, is_prompt && [patient, read] == [Ok(7); 2], format!("{patient:?}, {read:?}"));
}

/// Lone workers, who learn nothing from their siblings, on a link that loses packets.
async fn lossy_link(world: &Rc<World>, loss: u64, round_trip: Duration) {
    const EACH: usize = 5_000;
    let fleet = Holder::fleet(world, 8).await;
    world.node.slow.begin(world.now(), round_trip, Time::from_secs(100_000));
    world.sleep(LEASE).await;
    world.network.loss.set(loss);
    let failures = RefCell::new(Vec::new());
    let keep_reading = async |holder: &Holder| {
        for _ in 0..EACH {
            world.sleep(world.rng.up_to(ms(40))).await;
            if holder.read(AMPLE).await.is_err() {
                world.count_fault("false_alarm");
                failures.borrow_mut().push(world.now());
            }
        }
    };
    join_all(fleet.iter().map(keep_reading)).await;
    let (count, first) = (failures.borrow().len(), failures.borrow().first().copied());
    require(world, count < 8 * EACH / 10_000, format!("{count} reads failed, from {first:.1?} on"));
}

/// While the server answers, a channel that is stuck for longer than any silence fails nothing.
async fn stuck_channel(world: &Rc<World>) {
    let holder = &Holder::fleet(world, 1).await[0];
    let link = holder.0.process.connections.borrow().last().and_then(|link| link.upgrade());
    link.expect("it has a session").hold(Queue::Data, world.now() + ms(8_000));
    let direction = world.rng.pick(&[Direction::Read, Direction::Write]);
    let outcome = holder.transfer(direction, 1, AMPLE).await;
    let opened = world.counts.borrow().faults["channel_opened"];
    require(world, outcome.is_ok() && opened > 1, format!("{outcome:?} on {opened} channels"));
}
