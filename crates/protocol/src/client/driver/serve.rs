//! The loop that serves a client's workers from its seat: it carries out the refiller's plans, and
//! keeps the lease in between.

use std::cell::Cell;
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;

use futures_util::future::select;

use super::Driver;
use super::errands::Errands;
use super::search::{Search, Takes};
use crate::base::timing::TICK;
use crate::client::cache::{Availability, Plan, Refiller};
use crate::client::parcels::PartQueue;
use crate::client::policy::Backoff;
use crate::client::transfer::DataPath;
use crate::lease::Seat;
use crate::ring::{WaitList, WantedSlots, is_far_away, is_outrun};
use crate::{Branch, Connection, Fault, Instant, RingView, ServerId};

/// A seat at work under one session.
pub(super) struct Service<'a> {
    driver: &'a Driver,
    refiller: &'a Refiller,
    parcel_queue: &'a PartQueue,
    server: ServerId,
    conn: &'a Connection,
    seat: &'a mut Seat,
    path: Arc<DataPath>,
    announcer: Rc<Announcer<'a>>,
    search: Search,
    errands: Errands<'a>,
    /// Paces the attempts to give while the ring or the ledgers have no room.
    give_backoff: Backoff,
    /// The returns that were last collected from the outbox.
    collected: usize,
    /// How many of the seat's leaving pages the refiller has planned to give, and whether the last
    /// plan found others behind those: the rest of a take, or freed pages.
    planned: usize,
    has_unplanned: bool,
    /// The renewal after which we last compacted.
    compacted: Instant,
    /// Whether the region was assumed current, and no leader had confirmed that when the session began.
    is_assumed: bool,
}

/// Tells workers of the seat's renewals, which open their validity window.
struct Announcer<'a> {
    driver: &'a Driver,
    conn: &'a Connection,
    path: Arc<DataPath>,
    /// The renewal that workers were last told of.
    announced: Cell<Instant>,
    /// Whether workers have been given the path.
    is_open: Cell<bool>,
}

impl Announcer<'_> {
    /// Gives workers the path.
    fn open(&self) {
        if !self.is_open.replace(true) {
            self.driver.prober.path.replace(Some(self.path.clone()));
            self.driver.listener.opened(self.path.clone());
        }
    }

    fn announce(&self, renewed_at: Instant) {
        self.open();
        self.announced.set(renewed_at);
        // The channels may have lapsed, and only the next renewal's ack will revive them.
        if !self.conn.own.guesses.is_unconfirmed.get() {
            self.path.renewed(renewed_at);
        }
        self.path.answered(self.conn);
        let opens_at = if crate::planted!("no-lease-check") { self.conn.now() } else { renewed_at };
        self.driver.refiller.renewed(self.driver.number(), opens_at);
        self.driver.listener.renewed(renewed_at);
    }

    /// Announces the renewals that are made in the middle of other work. With a slow server, one
    /// transaction lasts for longer than a validity window.
    async fn run(&self) -> Result<(), Fault> {
        loop {
            self.conn.own.renewed.notified().await;
            let renewed_at = self.conn.own.renewed_at.get();
            let is_safe = self.driver.refiller.is_within_limit(self.driver.number());
            if renewed_at > self.announced.get()
                && is_safe
                && !crate::planted!("renewals-announced-after-the-work")
            {
                self.announce(renewed_at);
            }
        }
    }
}

impl<'a> Service<'a> {
    pub fn new(driver: &'a Driver, conn: &'a Connection, seat: &'a mut Seat) -> Self {
        let path = DataPath::new(conn, seat.write_serials(conn));
        let (announced, is_open) = Default::default();
        let announcer = Announcer { driver, conn, path: path.clone(), announced, is_open };
        Service {
            refiller: &driver.refiller,
            parcel_queue: driver.membership.parcels.queue(driver.number()),
            server: driver.number(),
            path,
            announcer: Rc::new(announcer),
            search: Search::default(),
            errands: Errands::new(conn, &driver.refiller, driver.number()),
            give_backoff: Backoff::default(),
            collected: usize::MAX,
            planned: 0,
            has_unplanned: false,
            compacted: Instant::default(),
            is_assumed: false,
            driver,
            conn,
            seat,
        }
    }

    /// Serves until the client closes, or has nothing left on a draining server.
    pub async fn run(mut self) -> Result<(), Fault> {
        let conn = self.conn;
        self.is_assumed = !conn.has_caught_up() && conn.awaits_the_leader().await?;
        self.seat.renew(conn).await?;
        self.parcel_queue.resume(self.seat, self.refiller);
        let announcer = self.announcer.clone();
        select(pin!(self.serve()), pin!(announcer.run())).await.factor_first().0?;

        self.leave_wait_list().await?;
        // A write that is still on its way must land before its page changes hands.
        self.path.end();
        let mut backoff = Backoff::default();
        while !self.path.is_idle() && !crate::planted!("close-outruns-write") {
            backoff.fail(conn.now(), conn.runtime.phase(), 1);
            conn.runtime.sleep_until(backoff.until()).await;
            self.seat.renew_or_yield(conn).await?;
        }
        Ok(())
    }

    async fn serve(&mut self) -> Result<(), Fault> {
        loop {
            self.errands.recall(self.seat);
            self.announcer.open();
            self.renew_if_held_up().await?;
            if self.errands.has_claims() {
                self.hand_over();
                self.refiller.expect_detour(self.server);
                self.errands.tend(self.seat).await?;
            }
            if self.has_parts_to_move() && !self.must_give_first() {
                self.move_parts().await?;
            }
            self.hand_over();
            if self.refiller.cache().is_closing() || self.is_drained() {
                return Ok(());
            }
            self.step().await?;
        }
    }

    /// A client that has just woken may get to post only one list before its next pause.
    async fn renew_if_held_up(&mut self) -> Result<(), Fault> {
        while self.seat.must_renew_first(self.conn) {
            self.seat.renew(self.conn).await?;
        }
        Ok(())
    }

    async fn leave_wait_list(&mut self) -> Result<(), Fault> {
        self.seat.on_wait_list(self.conn, async |list| list.leave(self.conn).await).await
    }

    /// Seals and frees wait while the region may be a copy whose original nobody has shut out. That would undo them.
    fn has_parts_to_move(&self) -> bool {
        !self.parcel_queue.is_idle()
            && (!self.is_assumed
                || self.conn.has_caught_up()
                || crate::planted!("holder-seals-on-an-assumed-copy"))
    }

    /// Whether we have no more use for the server, and every page that we had of it is back in its ring.
    fn is_drained(&self) -> bool {
        self.seat.held() == 0
            && !self.seat.has_open_takes()
            && self.seat.is_finished()
            && !self.driver.keeps_seat(self.conn)
            && !self.parcel_queue.awaits_root()
    }

    /// Whether to take and free nothing for now. Returns are collected and confirmed only when no
    /// page is leaving, so takes and frees must not keep adding pages. A ring that has no room for
    /// those pages holds nothing else up.
    fn must_give_first(&self) -> bool {
        let fills_link = self.conn.is_one_way() && !self.seat.leaving.is_empty();
        (self.has_unplanned || fills_link)
            && self.conn.now() >= self.give_backoff.until()
            && !crate::planted!("returns-wait-behind-other-pages")
    }

    /// Seals or frees some parts of parcels. Freed pages serve the workers, unless they are many.
    async fn move_parts(&mut self) -> Result<(), Fault> {
        self.refiller.expect_reply(self.server, self.conn.now());
        self.refiller.expect_detour(self.server);
        self.parcel_queue.serve(self.conn, self.seat, self.refiller).await?;
        let is_batch = self.seat.arrived.len() >= self.conn.layout.geometry.batch as usize;
        if is_batch || !self.driver.membership.pool.borrows(self.server) {
            self.seat.leaving.append(&mut self.seat.arrived);
        }
        Ok(())
    }

    /// Does the next thing that needs doing, or waits for one.
    async fn step(&mut self) -> Result<(), Fault> {
        let conn = self.conn;
        let plan = self.plan();
        let is_search = plan.takes > 0 || plan.polls;
        if plan.leaves {
            self.leave_wait_list().await?;
        }
        let takes = if is_search { self.find(&plan).await? } else { Takes::default() };
        // A confirmed return may have begun during the search.
        let takes =
            if self.refiller.are_takes_paused(self.server) { Takes::default() } else { takes };

        let now = conn.now();
        let visit_at = if self.seat.leaving.is_empty() { self.seat.settle_at(conn) } else { now };
        let give_at = visit_at.max(self.give_backoff.until());
        // Nobody can prove the pool empty while our lease word says that we have spare pages.
        // And only a renewal shows that another client waits for a page that we keep, or behind our slots.
        let is_in_the_way = self.seat.has_published_spare() && !plan.has_spare
            || plan.keeps_page
            || self.seat.may_block_the_ring(conn);
        let renew_at = match is_in_the_way {
            true => conn.runtime.next_tick(self.seat.renewed_at(), TICK),
            false => self.seat.renewal_at(conn),
        };
        if takes.len() > 0 || now >= give_at {
            // A commit also renews the lease.
            let herald = herald(conn, self.refiller, takes.len() == 0);
            select(pin!(self.visit(takes)), pin!(herald)).await.factor_first().0?;
            self.seat.renew_or_yield(conn).await
        } else if now >= renew_at || !self.seat.is_finished() {
            // A renewal also finishes the slots.
            self.seat.renew(conn).await
        } else {
            // A waiter has no time for the ledger's upkeep. That seldom needs a round trip, so the plan stands.
            if self.compacted != self.seat.renewed_at() && !self.seat.wait_list.is_joined() {
                self.compacted = self.seat.renewed_at();
                let posted = conn.lists_posted();
                self.seat.compact(conn).await?;
                if conn.lists_posted() != posted {
                    return Ok(());
                }
            }
            // A search has taken time and changed the plan, so we wait only if there was none.
            if !is_search && !plan.leaves && !self.has_parts_to_move() {
                let wake_at = renew_at.min(give_at);
                self.refiller.expect_reply(self.server, wake_at);
                self.errands.lend(self.seat);
                let work = select(self.refiller.work(self.server), self.parcel_queue.work());
                select(work, conn.runtime.sleep_until(wake_at)).await;
            }
            Ok(())
        }
    }

    /// The ring, as its counters last showed it.
    fn ring(&mut self) -> RingView {
        let (conn, waiting) = (self.conn, self.seat.wait_list.view(self.conn));
        RingView {
            is_pool_tight: false,
            geometry: conn.layout.geometry,
            depth: self.seat.batches_in_sight(conn) + self.search.found(conn.now()),
            has_found: self.search.has_found_unclaimed(conn.now()),
            has_overdue: conn.now() >= waiting.overdue_at(),
            is_outrun: is_outrun(conn),
            has_shallow_lane: conn.has_shallow_lane(),
            gives_max: self.seat.batches_allowed(conn),
            clients: conn.peers.clients.get(),
            taken: conn.taken(),
            waiting,
        }
    }

    /// Gets the refiller's plan, and with it the pages to give.
    fn plan(&mut self) -> Plan {
        let ring = self.ring();
        if ring.depth > 0 {
            self.refiller.set_availability(self.server, Availability::Unknown);
        }
        if ring.is_our_turn() {
            self.refiller.set_dry(self.server, false);
        }
        let (was_empty, leaving) = (self.seat.leaving.is_empty(), &mut self.seat.leaving);
        let (mut plan, returns) = self.refiller.plan(self.server, ring, leaving);
        if returns > 0 {
            self.collected = returns;
        }
        if was_empty && leaving.len() > returns {
            self.conn.took(Branch::ReserveTrimmed);
        }
        if was_empty {
            self.planned = leaving.len();
        }
        self.has_unplanned = leaving.len() > self.planned;
        if self.must_give_first() {
            plan.takes = 0;
        }
        plan.has_spare |= !self.seat.arrived.is_empty();
        self.seat.has_spare = plan.has_spare;
        plan
    }

    /// Finds the batches of a plan, and tells the workers if there are none.
    async fn find(&mut self, plan: &Plan) -> Result<Takes, Fault> {
        let waiting = self.seat.wait_list.view(self.conn);
        let skips = self.search.has_outwaited(self.conn.now(), waiting);
        // At a ring that was empty, the next proof is a look at the counters too.
        let has_place = self.seat.wait_list.is_in_place(self.conn) && !plan.skips_ahead;
        let is_quiet =
            has_place && plan.may_sweep && plan.is_hurried && self.search.is_quiet(self.conn);
        if self.search.must_queue(self.conn, waiting) || plan.queues && !is_quiet || skips {
            let (conn, skips) = (self.conn, plan.skips_ahead || skips);
            self.seat.on_wait_list(conn, async |list| list.poll(conn, skips).await).await?;
        } else if plan.polls && !plan.queues {
            self.seat.keep_during(self.conn, self.conn.read_counters()).await?;
        }
        let (takes, mut availability) = self.search.find(self.conn, self.seat, plan).await?;
        // The sweep leaves our own seat out, so our own returns must not be on their way.
        let has_returns = takes.len() == 0
            && (!self.seat.leaving.is_empty() || self.refiller.has_returns(self.server))
            && !crate::planted!("empty-with-own-returns");
        if has_returns || takes.len() > 0 {
            availability = Availability::Unknown;
        }
        self.refiller.set_availability(self.server, availability);
        let ring = self.ring();
        if plan.polls {
            self.refiller.polled(self.server, ring);
        }
        if plan.takes > 0 && takes.len() == 0 {
            self.refiller.took(self.server, plan.takes, &mut Vec::new(), &mut self.seat.leaving);
        }
        // Our own returns come back to us, unless other clients are waiting for them.
        let has_prospect = ring.is_our_turn() || has_returns && ring.waiting.others == 0;
        self.refiller.set_dry(self.server, takes.len() == 0 && !has_prospect);
        Ok(takes)
    }

    async fn visit(&mut self, takes: Takes) -> Result<(), Fault> {
        let (conn, batches, was_by_ticket) = (self.conn, takes.len(), takes.by_ticket > 0);
        let (has_leaving, given) = (!self.seat.leaving.is_empty(), self.seat.given);
        let is_paused = || self.refiller.calls_claims_off(self.server);
        let wanted = WantedSlots {
            takes: takes.by_ticket,
            skipped_batches: takes.skipped,
            is_urgent: self.refiller.has_waiting_grabs(),
            is_called_off: Some(&is_paused),
            ..WantedSlots::default()
        };
        let visit = self.seat.visit(conn, wanted).await?;
        self.took(batches, was_by_ticket);
        // The claims have won, so workers need not wait for the commit.
        self.hand_over();
        self.seat.settle(conn, visit).await?;
        if crate::planted!("confirmed-early") && self.seat.leaving.is_empty() {
            self.refiller.delivered(self.server, 0);
        }
        self.hand_over();
        if !self.seat.is_finished() && (is_outrun(conn) || self.seat.must_renew_first(conn)) {
            // A renewal would be due after the finish, and keep waiting grabs for one more round trip.
            self.seat.finish_and_renew(conn).await?;
        } else {
            self.seat.finish(conn).await?;
        }
        self.planned = self.planned.saturating_sub((self.seat.given - given) as usize);
        if has_leaving && self.seat.given == given || conn.now() >= self.seat.settle_at(conn) {
            self.give_backoff.fail(conn.now(), conn.runtime.phase(), 1);
        } else {
            self.give_backoff.reset();
        }
        Ok(())
    }

    /// Tells the search and the refiller what has come of the claims for so many batches.
    fn took(&mut self, batches: usize, was_by_ticket: bool) {
        let conn = self.conn;
        let has_failed = batches > 0 && self.seat.arrived.is_empty();
        if has_failed {
            self.search.failed(was_by_ticket);
        } else if batches > 0 {
            conn.ring.has_had_turn.set(true);
        }
        // Further batches of the last sweep are worth a look before the client backs off.
        let has_more = self.search.found(conn.now()) > 0;
        if batches > 0 && !(has_failed && has_more) {
            self.refiller.took(
                self.server,
                batches,
                &mut self.seat.arrived,
                &mut self.seat.leaving,
            );
        }
    }

    /// Passes on to the workers what the seat has achieved: its lease, its takes and its gives.
    fn hand_over(&mut self) {
        let (renewed_at, seat) = (self.seat.renewed_at(), &mut *self.seat);
        if self.announcer.announced.get() != renewed_at {
            self.refiller.trim_to_limit(self.server, &mut seat.leaving);
            self.announcer.announce(renewed_at);
        }
        self.refiller.expect_reply(self.server, self.conn.now());
        if seat.leaving.is_empty() {
            let is_finished = seat.is_finished() || crate::planted!("confirmed-unfinished");
            self.refiller.delivered(self.server, if is_finished { 0 } else { self.collected });
        }
        self.refiller.refill(self.server, &mut seat.arrived, &mut seat.leaving);
    }
}

/// A far client's give can take seconds. If its workers are hungry meanwhile, this tells the other clients.
async fn herald(conn: &Connection, refiller: &Refiller, only_gives: bool) -> Result<(), Fault> {
    if !only_gives || !is_far_away(conn) || crate::planted!("far-giver-hungers-in-silence") {
        return std::future::pending().await;
    }
    loop {
        conn.sleep(TICK).await;
        if refiller.appetite().2 {
            WaitList::announce_hunger(conn).await?;
        }
    }
}

impl Drop for Service<'_> {
    fn drop(&mut self) {
        self.errands.end(self.seat);
        self.path.end();
    }
}
