//! The peer's background thread. One round trip to a server gives, takes, logs both and renews
//! the lease, and the trips to all servers overlap.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

use keelring::Policy;
use keelring::admin::Geometry;
use keelring::parts::now;
use keelring_protocol::timing::{LEASE, TICK, VALIDITY_WINDOW};
use keelring_protocol::{CacheLevels, Instant, Planner, RingView};
use redis::{Connection, Direction, ErrorKind, Pipeline, RedisResult, Value, from_redis_value};

use super::front::{Front, Shelf};
use super::{FREE, HOLDERS, Holder, log};
use crate::process::{LINK_PRIORITY, promote};

/// The time between looks at an empty list.
const POLL: Duration = Duration::from_millis(10);

/// The log is rewritten when it is this many times as long as it need be.
const LOG_SLACK: usize = 4;

/// Serves the workers until they close.
pub(super) fn serve(front: &Front, mut links: Vec<Link>, policy: Policy) -> RedisResult<()> {
    promote(rustix::thread::gettid(), LINK_PRIORITY);
    let (mut planner, phase) = (Planner::new(policy), fastrand::u64(..));
    while !front.closing.load(SeqCst) {
        let began = now();
        let tick_at = began.next_tick(TICK, phase);
        let flush = front.flushes_asked.load(SeqCst);
        let flushing = flush > front.flushes_done.load(SeqCst);
        let mut wake_at = Instant::NEVER;
        for link in &mut links {
            wake_at = wake_at.min(link.post(front, &mut planner, (began, tick_at), flushing)?);
        }
        let mut is_news = flushing;
        for (link, shelf) in links.iter_mut().zip(&front.shelves) {
            if let Some(trip) = link.trip.take() {
                let pages = link.complete(&trip, shelf)?;
                planner.transacted(link.server, now(), trip.takes, pages);
                front.round_trips.fetch_add(1, Relaxed);
                front.returned.fetch_add(trip.returned as u64, Relaxed);
                is_news = true;
            }
        }
        if is_news {
            front.flushes_done.store(flush, SeqCst);
            front.news.notify();
        }
        std::thread::park_timeout(wake_at - now());
    }
    links.into_iter().try_for_each(Link::leave)
}

/// A client's dealings with one server.
pub(super) struct Link {
    connection: Connection,
    holder: Holder,
    server: usize,
    batch: usize,
    view: RingView,
    /// A copy of the log, and how many of its ids are held.
    logged: Vec<u32>,
    held: usize,
    trip: Option<Trip>,
}

/// A transaction whose reply has not been read.
struct Trip {
    posted_at: Instant,
    commands: usize,
    takes: usize,
    returned: usize,
}

impl Link {
    pub(super) fn join(
        mut connection: Connection,
        server: usize,
        geometry: Geometry,
    ) -> RedisResult<Self> {
        let holder = Holder(redis::cmd("CLIENT").arg("ID").query(&mut connection)?);
        redis::pipe()
            .pset_ex(holder.lease(), 1, LEASE.as_millis() as u64)
            .sadd(HOLDERS, holder.0)
            .exec(&mut connection)?;
        Ok(Self {
            connection,
            holder,
            batch: geometry.batch as usize,
            server,
            view: RingView { geometry, depth: 0, clients: 1, renewed_at: Instant(0) },
            logged: Vec::new(),
            held: 0,
            trip: None,
        })
    }

    /// Sends whatever is due, and says when to be called again.
    fn post(
        &mut self,
        front: &Front,
        planner: &mut Planner,
        (now, tick_at): (Instant, Instant),
        flushing: bool,
    ) -> RedisResult<Instant> {
        let shelf = &front.shelves[self.server];
        let (reserve, mut outbox) = (&shelf.reserve, shelf.outbox());
        let popped: u64 = front.shelves.iter().map(|shelf| shelf.reserve.popped()).sum();
        let levels = CacheLevels {
            reserve: reserve.len(),
            room: reserve.room(),
            reserves: front.reserves(),
            handed_out: popped - front.shed.load(Relaxed),
            wanted: front.wanted.load(SeqCst),
            outbox: outbox.pages.len(),
            outbox_since: outbox.since,
            flushing,
            closing: false,
        };
        let plan = planner.plan(self.server, (now, tick_at), &levels, self.view);
        reserve.push(outbox.pages.drain(..plan.reuse).map(u64::from));
        let returned = if flushing { levels.outbox } else { plan.give };
        let mut given: Vec<u32> = outbox.pages.drain(..returned).collect();
        outbox.give_at = plan.give_at;
        drop(outbox);
        front.refill_below.store(plan.refill_below, Relaxed);
        let mut shed = vec![0; plan.shed];
        let (count, _) = reserve.pop(&mut shed);
        front.shed.fetch_add(count as u64, Relaxed);
        given.extend(shed[..count].iter().map(|&id| id as u32));

        let due_at = match (plan.takes, self.view.depth) {
            (0, _) if self.view.renewed_at + TICK + TICK / 3 > tick_at => tick_at,
            (1.., 0) => self.view.renewed_at + POLL,
            _ => now,
        };
        if given.is_empty() && now < due_at {
            return Ok(if plan.rouses { now } else { due_at.min(plan.review_at) });
        }
        let pipe = self.trade(&given, plan.takes);
        self.connection.send_packed_command(&pipe.get_packed_pipeline())?;
        self.trip =
            Some(Trip { posted_at: now, commands: pipe.len(), takes: plan.takes, returned });
        Ok(now)
    }

    /// The transaction. Its last replies are the blobs taken, then three numbers.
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
        pipe.pexpire(self.holder.lease(), LEASE.as_millis() as i64).llen(FREE).scard(HOLDERS);
        pipe
    }

    /// Reads the reply, and says how many pages it brought.
    fn complete(&mut self, trip: &Trip, shelf: &Shelf) -> RedisResult<usize> {
        // MULTI and each command are acknowledged first.
        for _ in 0..=trip.commands {
            self.connection.recv_response()?.extract_error()?;
        }
        let mut replies: Vec<Value> =
            from_redis_value(self.connection.recv_response()?.extract_error()?)?;
        let numbers = Value::Array(replies.split_off(trip.commands - 3));
        let (is_renewed, depth, clients): (bool, _, _) = from_redis_value(numbers)?;
        if !is_renewed {
            return Err((ErrorKind::Client, "the lease has expired").into());
        }
        self.view = RingView { depth, clients, renewed_at: trip.posted_at, ..self.view };
        shelf.reach.store((trip.posted_at + VALIDITY_WINDOW).0, Relaxed);

        let before = self.logged.len();
        for blob in &replies[replies.len() - trip.takes..] {
            if let Value::BulkString(blob) = blob {
                self.logged.extend(log::unpack(blob));
            }
        }
        self.held += shelf.reserve.push(self.logged[before..].iter().map(|&id| id.into()));
        Ok(self.logged.len() - before)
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
