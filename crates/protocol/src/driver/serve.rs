//! The loop that serves a client's workers from its seat.

use std::cell::RefCell;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::select;

use super::search::Search;
use super::{Desk, Driver, RefillHint};
use crate::layout::MOVES_MAX;
use crate::lease::Seat;
use crate::ring::SlotRef;
use crate::timing::{TICK, VALIDITY_WINDOW};
use crate::{Branch, CacheLevels, Connection, DataPath, Fault, Instant, Plan, Planner, RingView};

/// Skipped batches that a sweeper takes even if it needs fewer.
const RESCUES: usize = 4;

/// After a transaction that took this long, the next is half the size.
const CONGESTED: Duration = Duration::from_millis(100);

/// The pause after a transaction that moved nothing although it should have.
const BACK_OFF: Duration = Duration::from_millis(1);

/// A seat at work under one session.
pub(super) struct Service<'a> {
    conn: &'a Connection,
    seat: &'a mut Seat,
    desk: &'a dyn Desk,
    planner: &'a RefCell<Planner>,
    server: usize,
    path: Arc<DataPath>,
    search: Search,
    compacted_at: Instant,
    /// The pages that were last collected from the outbox.
    loaded: usize,
    /// The most batches to move each way in one transaction.
    window: usize,
}

impl<'a> Service<'a> {
    pub fn new(driver: &'a Driver, conn: &'a Connection, seat: &'a mut Seat) -> Self {
        Service {
            path: DataPath::new(conn),
            desk: &*driver.desk,
            planner: &driver.planner,
            server: driver.server.index as usize,
            search: Search::new(),
            compacted_at: Instant(0),
            loaded: usize::MAX,
            window: MOVES_MAX / 8,
            conn,
            seat,
        }
    }

    /// Serves until the client closes, and then leaves the seat.
    pub async fn run(mut self) -> Result<(), Fault> {
        let conn = self.conn;
        self.seat.renew(conn).await?;
        self.desk.open(self.path.clone());
        loop {
            self.hand_over();
            if self.seat.leaving.is_empty() {
                self.desk.delivered(if self.seat.is_finished() { 0 } else { self.loaded });
            }
            let levels = self.desk.levels();
            if levels.closing {
                break;
            }
            self.step(levels).await?;
        }

        // A write that is still on its way must land before its page changes hands.
        self.path.end();
        while !self.path.is_idle() {
            conn.sleep(BACK_OFF).await;
            self.seat.renew_or_yield(conn).await?;
        }
        self.seat.release(conn).await
    }

    /// Does the next thing that needs doing, or waits for one.
    async fn step(&mut self, levels: CacheLevels) -> Result<(), Fault> {
        let (conn, now) = (self.conn, self.conn.now());
        let plan = self.plan(now, &levels);
        if self.seat.leaving.is_empty() {
            self.load(&plan);
        }
        self.seat.has_spare = levels.reserve + levels.outbox + self.seat.leaving.len() > 0;

        let take_at = match plan.takes {
            0 => Instant::NEVER,
            _ => self.search.next_at(conn, self.seat, levels.wanted > 0),
        };
        let (takes, skipped_batches) =
            if now >= take_at { self.find(&plan, &levels).await? } else { (0, Vec::new()) };
        let availability = self
            .search
            .availability(self.seat.batches_in_sight(conn) > 0 || !skipped_batches.is_empty());
        let Plan { refill_below, give_at, .. } = plan;
        let takes_at = Some(self.search.soonest(conn, self.seat)).filter(|&at| take_at <= at);
        self.desk.publish(RefillHint { availability, refill_below, give_at, takes_at });

        // Reuse needs every collected page to be in the ring already.
        let reuses = self.planner.borrow().policy().reuse;
        let may_postpone = conn.can_pipeline() && !levels.flushing && !reuses;
        if takes > 0 || !skipped_batches.is_empty() || !self.seat.leaving.is_empty() {
            // A commit also renews the lease.
            self.transact(takes, skipped_batches, may_postpone).await?;
            self.seat.renew_or_yield(conn).await
        } else if !self.seat.is_finished() && !may_postpone {
            self.seat.finish(conn).await
        } else if conn.now() >= self.renewal_at() {
            self.seat.renew(conn).await
        } else if self.compacted_at != self.seat.renewed_at() {
            self.compacted_at = self.seat.renewed_at();
            self.seat.compact(conn).await
        } else {
            if now < take_at {
                let tick = conn.runtime.next_tick(now, TICK);
                let wake_at = self.renewal_at().min(plan.review_at).min(take_at).min(tick);
                select(self.desk.bell(), conn.runtime.sleep_until(wake_at)).await;
            }
            Ok(())
        }
    }

    /// A renewal is due at the next tick if it has anything to tell the server.
    fn renewal_at(&self) -> Instant {
        if self.seat.is_finished() && self.seat.has_published_spare() {
            return self.seat.renewal_at(self.conn);
        }
        self.conn.runtime.next_tick(self.seat.renewed_at() + TICK / 3, TICK)
    }

    /// The planner's advice, cut down to the window.
    fn plan(&self, now: Instant, levels: &CacheLevels) -> Plan {
        let conn = self.conn;
        let (geometry, depth) = (conn.layout.geometry, self.seat.batches_in_sight(conn));
        let ring = RingView {
            geometry,
            depth,
            clients: conn.clients.get(),
            renewed_at: self.seat.renewed_at(),
        };
        let times = (now, conn.runtime.next_tick(now, TICK));
        let plan = self.planner.borrow_mut().plan(self.server, times, levels, ring);
        if plan.rouses {
            self.desk.rouse_others();
        }
        let give = plan.give.min(self.window * geometry.batch as usize);
        Plan { takes: plan.takes.min(self.window), give, ..plan }
    }

    /// What to take: so many batches by ticket, or else these skipped batches.
    async fn find(
        &mut self,
        plan: &Plan,
        levels: &CacheLevels,
    ) -> Result<(usize, Vec<SlotRef>), Fault> {
        let conn = self.conn;
        if !self.search.is_needed(conn, self.seat) {
            return Ok((plan.takes, Vec::new()));
        }
        let mut skipped_batches = self.search.run(conn, self.seat, self.desk).await?;
        // What we do not need is shed, and so is ahead of the heads again.
        let room = levels.room.saturating_sub(plan.reuse) / conn.layout.geometry.batch as usize;
        skipped_batches.truncate(plan.takes.max(RESCUES).min(room));
        let by_ticket = skipped_batches.is_empty() && !self.search.is_needed(conn, self.seat);
        Ok((if by_ticket { plan.takes } else { 0 }, skipped_batches))
    }

    /// Moves pages from the desk to the seat's list of those to give.
    fn load(&mut self, plan: &Plan) {
        let (conn, leaving) = (self.conn, &mut self.seat.leaving);
        if plan.reuse > 0 {
            self.desk.reuse(plan.reuse);
        }
        if plan.give > 0 {
            self.desk.collect(plan.give, leaving);
            self.loaded = plan.give;
        }
        if plan.shed > 0 {
            conn.took(Branch::ReserveTrimmed);
            self.desk.unstock(plan.shed, leaving);
        }
        let (geometry, before) = (conn.layout.geometry, leaving.len());
        if before > 0 && geometry.is_short(before) && !conn.has_shallow_lane() {
            self.desk.unstock(geometry.batch.div_ceil(2) as usize - before, leaving);
            if leaving.len() > before {
                conn.took(Branch::ToppedUp);
            }
        }
    }

    async fn transact(
        &mut self,
        takes: usize,
        skipped_batches: Vec<SlotRef>,
        may_postpone: bool,
    ) -> Result<(), Fault> {
        let (conn, began) = (self.conn, self.conn.now());
        self.seat.prefetches_tickets = true;
        let batches = takes + skipped_batches.len();
        let moved = self.seat.transact(conn, takes, skipped_batches).await?;
        // If a whole fleet's large transactions queue at a server, its renewals queue behind them.
        let congested = conn.now() - began > CONGESTED;
        self.window = if congested { self.window / 2 } else { self.window + 1 }.clamp(1, MOVES_MAX);
        let pages = self.seat.arrived.len();
        if batches > 0 {
            self.search.after_take(conn, takes > 0, pages > 0);
        }
        self.planner.borrow_mut().transacted(self.server, conn.now(), batches, pages);
        // The commit has won, so workers need not wait for the last round trip.
        self.hand_over();
        if may_postpone && moved {
            self.seat.finish_later(conn).await?;
        } else {
            self.seat.finish(conn).await?;
        }
        if !moved && (conn.depth() > 0 || !self.seat.leaving.is_empty()) {
            conn.sleep(BACK_OFF).await;
        }
        Ok(())
    }

    /// Passes the lease and the pages that have arrived on to the workers.
    fn hand_over(&mut self) {
        self.path.renewed(self.seat.renewed_at());
        self.desk.extend_validity(self.seat.renewed_at() + VALIDITY_WINDOW);
        if !self.seat.arrived.is_empty() {
            self.desk.stock(&self.seat.arrived);
            self.seat.arrived.clear();
        }
    }
}

impl Drop for Service<'_> {
    fn drop(&mut self) {
        self.path.end();
        self.planner.borrow_mut().forget(self.server);
    }
}
