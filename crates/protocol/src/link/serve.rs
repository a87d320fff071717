//! The loop that serves a client's workers from its seat.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::select;

use super::search::Search;
use super::{DataPath, Desk, Link, Outlook};
use crate::layout::MOVES_MAX;
use crate::ring::Place;
use crate::seat::Seat;
use crate::timing::{REACH, RENEWAL};
use crate::{Branch, Fault, Instant, Plan, Planner, Remote, RingView, Tally};

/// Stragglers that a sweeper takes even if it needs fewer.
const RESCUES: usize = 4;

/// After a trade that took this long, the next is half the size.
const CONGESTED: Duration = Duration::from_millis(100);

/// The pause after a trade that moved nothing although it should have.
const BACK_OFF: Duration = Duration::from_millis(1);

/// A seat at work under one session.
pub(super) struct Service<'a> {
    remote: &'a Remote,
    seat: &'a mut Seat,
    desk: &'a dyn Desk,
    planner: &'a RefCell<Planner>,
    server: usize,
    path: Rc<DataPath>,
    search: Search,
    tidied_at: Instant,
    /// The pages that were last collected from the outbox.
    loaded: usize,
    /// The most batches to move each way in one trade.
    window: usize,
}

impl<'a> Service<'a> {
    pub fn new(link: &'a Link, remote: &'a Remote, seat: &'a mut Seat) -> Self {
        Service {
            path: Rc::new(DataPath::new(remote)),
            desk: &*link.desk,
            planner: &link.planner,
            server: link.server.index as usize,
            search: Search::new(),
            tidied_at: Instant(0),
            loaded: usize::MAX,
            window: MOVES_MAX / 8,
            remote,
            seat,
        }
    }

    /// Serves until the client closes, and then leaves the seat.
    pub async fn run(mut self) -> Result<(), Fault> {
        let remote = self.remote;
        self.seat.renew(remote).await?;
        self.desk.open(self.path.clone());
        loop {
            self.hand_over();
            if self.seat.leaving.is_empty() {
                self.desk.delivered(if self.seat.is_finished() { 0 } else { self.loaded });
            }
            let tally = self.desk.tally();
            if tally.closing {
                break;
            }
            self.step(tally).await?;
        }

        // A write that is still on its way must land before its page changes hands.
        self.path.set_renewed_at(None);
        while !self.path.is_idle() {
            remote.sleep(BACK_OFF).await;
            self.seat.pace(remote).await?;
        }
        self.seat.vacate(remote).await
    }

    /// Does the next thing that needs doing, or waits for one.
    async fn step(&mut self, tally: Tally) -> Result<(), Fault> {
        let (remote, now) = (self.remote, self.remote.now());
        let plan = self.plan(now, &tally);
        if self.seat.leaving.is_empty() {
            self.load(&plan);
        }
        self.seat.has_spare = tally.reserve + tally.outbox + self.seat.leaving.len() > 0;

        let take_at = match plan.takes {
            0 => Instant::NEVER,
            _ => self.search.next_at(remote, self.seat, tally.wanted > 0),
        };
        let (takes, stragglers) =
            if now >= take_at { self.find(&plan, &tally).await? } else { (0, Vec::new()) };
        let supply =
            self.search.supply(self.seat.batches_in_sight(remote) > 0 || !stragglers.is_empty());
        let Plan { refill_below, give_at, .. } = plan;
        let takes_at = Some(self.search.soonest(remote, self.seat)).filter(|&at| take_at <= at);
        self.desk.publish(Outlook { supply, refill_below, give_at, takes_at });

        // Reuse needs every collected page to be in the ring already.
        let reuses = self.planner.borrow().policy().reuse;
        let may_postpone = remote.is_leisurely() && !tally.flushing && !reuses;
        if takes > 0 || !stragglers.is_empty() || !self.seat.leaving.is_empty() {
            // A commit also renews the lease.
            self.trade(takes, stragglers, may_postpone).await?;
            self.seat.pace(remote).await
        } else if !self.seat.is_finished() && !may_postpone {
            self.seat.finish(remote).await
        } else if remote.now() >= self.seat.renewal_at(remote) {
            self.seat.renew(remote).await
        } else if self.tidied_at != self.seat.renewed_at {
            self.tidied_at = self.seat.renewed_at;
            self.seat.tidy(remote).await
        } else {
            if now < take_at {
                let wake_at = self.seat.renewal_at(remote).min(plan.review_at).min(take_at);
                select(self.desk.bell(), remote.host.sleep_until(wake_at)).await;
            }
            Ok(())
        }
    }

    /// The planner's advice, cut down to the window.
    fn plan(&self, now: Instant, tally: &Tally) -> Plan {
        let remote = self.remote;
        let (geometry, depth) = (remote.layout.geometry, self.seat.batches_in_sight(remote));
        let ring = RingView {
            geometry,
            depth,
            clients: remote.clients.get(),
            renewed_at: self.seat.renewed_at,
        };
        let times = (now, remote.host.next_tick(now, RENEWAL));
        let plan = self.planner.borrow_mut().plan(self.server, times, tally, ring);
        if plan.rouses {
            self.desk.rouse_others();
        }
        let give = plan.give.min(self.window * geometry.batch as usize);
        Plan { takes: plan.takes.min(self.window), give, ..plan }
    }

    /// What to take: so many batches by ticket, or else these stragglers.
    async fn find(&mut self, plan: &Plan, tally: &Tally) -> Result<(usize, Vec<Place>), Fault> {
        let remote = self.remote;
        if !self.search.is_needed(remote, self.seat) {
            return Ok((plan.takes, Vec::new()));
        }
        let mut stragglers = self.search.run(remote, self.seat, self.desk).await?;
        // What we do not need is shed, and so is ahead of the heads again.
        let room = tally.room.saturating_sub(plan.reuse) / remote.layout.geometry.batch as usize;
        stragglers.truncate(plan.takes.max(RESCUES).min(room));
        let by_ticket = stragglers.is_empty() && !self.search.is_needed(remote, self.seat);
        Ok((if by_ticket { plan.takes } else { 0 }, stragglers))
    }

    /// Moves pages from the desk to the seat's list of those to give.
    fn load(&mut self, plan: &Plan) {
        let (remote, leaving) = (self.remote, &mut self.seat.leaving);
        if plan.reuse > 0 {
            self.desk.reuse(plan.reuse);
        }
        if plan.give > 0 {
            self.desk.collect(plan.give, leaving);
            self.loaded = plan.give;
        }
        if plan.shed > 0 {
            remote.took(Branch::ReserveShed);
            self.desk.unstock(plan.shed, leaving);
        }
        let (geometry, before) = (remote.layout.geometry, leaving.len());
        if before > 0 && geometry.is_short(before) && !remote.has_shallow_lane() {
            self.desk.unstock(geometry.batch.div_ceil(2) as usize - before, leaving);
            if leaving.len() > before {
                remote.took(Branch::ToppedUp);
            }
        }
    }

    async fn trade(
        &mut self,
        takes: usize,
        stragglers: Vec<Place>,
        may_postpone: bool,
    ) -> Result<(), Fault> {
        let (remote, began) = (self.remote, self.remote.now());
        self.seat.draws_ahead = true;
        let batches = takes + stragglers.len();
        let moved = self.seat.trade(remote, takes, stragglers).await?;
        // If a whole fleet's large trades queue at a server, its renewals queue behind them.
        let congested = remote.now() - began > CONGESTED;
        self.window = if congested { self.window / 2 } else { self.window + 1 }.clamp(1, MOVES_MAX);
        let pages = self.seat.arrived.len();
        if batches > 0 {
            self.search.after_take(remote, takes > 0, pages > 0);
        }
        self.planner.borrow_mut().traded(self.server, remote.now(), batches, pages);
        // The commit has won, so workers need not wait for the last round trip.
        self.hand_over();
        if may_postpone && moved {
            self.seat.finish_later(remote).await?;
        } else {
            self.seat.finish(remote).await?;
        }
        if !moved && (remote.depth() > 0 || !self.seat.leaving.is_empty()) {
            remote.sleep(BACK_OFF).await;
        }
        Ok(())
    }

    /// Passes the lease and the pages that have arrived on to the workers.
    fn hand_over(&mut self) {
        self.path.set_renewed_at(Some(self.seat.renewed_at));
        self.desk.extend_reach(self.seat.renewed_at + REACH);
        if !self.seat.arrived.is_empty() {
            self.desk.stock(&self.seat.arrived);
            self.seat.arrived.clear();
        }
    }
}

impl Drop for Service<'_> {
    fn drop(&mut self) {
        self.path.set_renewed_at(None);
        self.planner.borrow_mut().forget(self.server);
    }
}
