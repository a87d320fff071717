//! The peer's background thread. One round trip to a server gives, takes, logs both and renews
//! the lease, and the trips to all servers overlap.

use std::rc::Rc;
use std::sync::Arc;

use futures_util::FutureExt;
use keelring::Policy;
use keelring::admin::Geometry;
use keelring::parts::now;
use keelring_check::terms::LEASE;
use keelring_protocol::base::timing::RENEWAL;
use keelring_protocol::client::cache::{Cache, Counter, PageListener, Refiller};
use keelring_protocol::{Instant, Positions, RingView, ServerId};
use redis::{Connection, Direction, ErrorKind, Pipeline, RedisResult, Value, from_redis_value};

use super::platform::Threads;
use super::{FREE, HOLDERS, Holder, TAKEN, log};

/// The log is rewritten when it is this many times as long as it need be.
const LOG_SLACK: usize = 4;

struct Unheard;

impl PageListener for Unheard {}

/// Serves the workers until they close.
pub(super) fn serve(
    cache: Arc<Cache<Threads>>,
    mut links: Vec<Link>,
    policy: Policy,
    round_trips: &Counter,
) -> RedisResult<()> {
    keelring::parts::outrank_workers();
    let (phase, seed) = (fastrand::u64(..), fastrand::u64(..));
    let refiller = Refiller::new(cache.clone(), Rc::new(Unheard), policy, phase, seed);
    links.iter().for_each(|link| refiller.add_server(link.server));
    loop {
        let seen = cache.platform().background.count();
        if cache.is_closing() {
            break;
        }
        let mut wake_at = Instant::NEVER;
        for link in &mut links {
            wake_at = wake_at.min(link.post(&refiller, phase)?);
        }
        for link in &mut links {
            if let Some(trip) = link.trip.take() {
                link.complete(&trip, &refiller)?;
                round_trips.add(1);
            }
        }
        let wake_at = wake_at.min(refiller.review());
        if !links.iter().any(|link| refiller.work(link.server).now_or_never().is_some()) {
            cache.platform().background.wait(seen, wake_at - now());
        }
    }
    links.into_iter().try_for_each(Link::leave)
}

/// A client's dealings with one server.
pub(super) struct Link {
    connection: Connection,
    holder: Holder,
    server: ServerId,
    batch: usize,
    view: RingView,
    renewed_at: Instant,
    /// A copy of the log, and how many of its ids are held.
    logged: Vec<u32>,
    /// The cache needs a position for each page.
    positions: Positions,
    held: usize,
    trip: Option<Trip>,
}

/// A transaction whose reply has not been read.
struct Trip {
    posted_at: Instant,
    commands: usize,
    takes: usize,
}

impl Link {
    pub(super) fn join(
        mut connection: Connection,
        server: ServerId,
        geometry: Geometry,
    ) -> RedisResult<Self> {
        let holder = Holder(redis::cmd("CLIENT").arg("ID").query(&mut connection)?);
        redis::pipe()
            .pset_ex(holder.lease(), 1, (LEASE * 1e3) as u64)
            .sadd(HOLDERS, holder.0)
            .exec(&mut connection)?;
        Ok(Self {
            connection,
            holder,
            batch: geometry.batch as usize,
            server,
            view: RingView::new(geometry, 0),
            renewed_at: Instant::default(),
            logged: Vec::new(),
            positions: Positions::default(),
            held: 0,
            trip: None,
        })
    }

    /// Sends whatever is due, and says when to be called again.
    fn post(&mut self, refiller: &Refiller, phase: u64) -> RedisResult<Instant> {
        let mut given = Vec::new();
        let (plan, _) = refiller.plan(self.server, self.view, &mut given);
        let (now, renewal_at) = (now(), (self.renewed_at + RENEWAL / 10).next_tick(RENEWAL, phase));
        if given.is_empty() && plan.takes == 0 && !plan.polls && now < renewal_at {
            refiller.expect_reply(self.server, renewal_at);
            return Ok(renewal_at);
        }
        self.positions.vacate(given.iter().map(|page| page.position()));
        let pipe = self.trade(&Vec::from_iter(given.iter().map(|page| page.index())), plan.takes);
        self.connection.send_packed_command(&pipe.get_packed_pipeline())?;
        self.trip = Some(Trip { posted_at: now, commands: pipe.len(), takes: plan.takes });
        Ok(now)
    }

    /// The transaction. Its last replies are the blobs taken, then four numbers.
    fn trade(&mut self, given: &[u32], takes: usize) -> Pipeline {
        let (mut pipe, log) = (redis::pipe(), self.holder.log());
        pipe.atomic();
        if self.logged.len() > LOG_SLACK * self.held.max(self.batch) {
            log::compact(&mut self.logged);
            pipe.del(&log);
            if !self.logged.is_empty() {
                pipe.rpush(&log, log::pack(&self.logged, self.batch));
            }
        }
        if !given.is_empty() {
            let blobs = log::pack(given, self.batch);
            pipe.rpush(&log, &blobs).rpush(FREE, &blobs);
            self.logged.extend(given);
            self.held -= given.len();
        }
        for _ in 0..takes {
            pipe.lmove(FREE, &log, Direction::Left, Direction::Right);
        }
        pipe.pexpire(self.holder.lease(), (LEASE * 1e3) as i64).llen(FREE).scard(HOLDERS);
        pipe.incr(TAKEN, takes);
        pipe
    }

    /// Reads the reply, and passes what it brought on to the workers.
    fn complete(&mut self, trip: &Trip, refiller: &Refiller) -> RedisResult<()> {
        // MULTI and each command are acknowledged first.
        for _ in 0..=trip.commands {
            self.connection.recv_response()?.extract_error()?;
        }
        let mut replies: Vec<Value> =
            from_redis_value(self.connection.recv_response()?.extract_error()?)?;
        let numbers = Value::Array(replies.split_off(trip.commands - 4));
        let (is_renewed, depth, clients, taken): (bool, _, _, _) = from_redis_value(numbers)?;
        if !is_renewed {
            return Err((ErrorKind::Client, "the lease has expired").into());
        }
        self.view = RingView { depth, clients, taken, ..self.view };
        self.renewed_at = trip.posted_at;
        refiller.renewed(self.server, trip.posted_at);
        refiller.delivered(self.server, 0);

        let before = self.logged.len();
        for blob in &replies[replies.len() - trip.takes..] {
            if let Value::BulkString(blob) = blob {
                self.logged.extend(log::unpack(blob));
            }
        }
        let mut arrived = Vec::new();
        self.positions.place(&self.logged[before..], &mut arrived);
        self.held += arrived.len();
        if trip.takes > 0 {
            refiller.took(self.server, trip.takes, &mut arrived, &mut Vec::new());
        } else {
            refiller.polled(self.server, self.view);
        }
        // The peer's clients have no limit and no wait list, so the reserve takes every page.
        refiller.refill(self.server, &mut arrived, &mut Vec::new());
        Ok(())
    }

    /// Gives back everything.
    fn leave(mut self) -> RedisResult<()> {
        let mut held = self.logged.clone();
        log::compact(&mut held);
        let (mut pipe, holder) = (self.trade(&held, 0), self.holder);
        pipe.del(holder.log())
            .del(holder.lease())
            .srem(HOLDERS, holder.0)
            .exec(&mut self.connection)
    }
}
