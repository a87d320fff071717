//! A seat, as its holder sees it: a lease, a ledger, and the transaction between the two.

use std::sync::Arc;
use std::time::Duration;

use keelring_verbs::{Replies, WorkList};

use super::flight::Flight;
use super::pace::Pace;
use super::quarantine::Quarantine;
use super::serials::WriteSerials;
use super::transaction::Transaction;
use super::word::{Lease, Loss};
use crate::layout::{ClientInfo, LeaseWord, SeatState};
use crate::ledger::{Ledger, SegmentCache, Used};
use crate::ring::{SlotRef, WaitList};
use crate::{Branch, Connection, Fault, HeldPage, Instant, planted};

/// How long a task computes before it lets the thread's others run.
const TIME_SLICE: Duration = Duration::from_millis(1);

pub struct Seat {
    pub(super) lease: Lease,
    pub(super) transaction: Transaction,
    pub(super) quarantine: Quarantine,
    pub(super) ledger: Ledger,
    pub(super) segment_cache: SegmentCache,
    pub(super) client_info: ClientInfo,
    /// The client info with which we joined, and when we last saw that it still has our name.
    pub(super) introduction: ClientInfo,
    pub(super) name_checked_at: Instant,
    pub(super) flight: Flight,
    pub(super) pace: Pace,
    /// Whether the seat was taken over from a holder whose WRITEs may still land.
    pub(super) is_inherited: bool,
    /// Whether the seat is giving all its pages back.
    pub(super) is_emptying: bool,
    /// The renewal after which surplus segments were last freed.
    pub(super) trimmed_after: Instant,
    yielded_at: Instant,

    /// What the lease word should say about pages that no worker is using.
    pub has_spare: bool,
    /// Our place among the hungry clients. It outlives a session, or an outage would leave every
    /// waiter on the list twice.
    pub wait_list: WaitList,
    /// Pages of the ledger that are to be given. They leave this list when their move commits.
    pub leaving: Vec<HeldPage>,
    /// How many pages have left that list so far.
    pub given: u64,
    /// Pages that workers may have, since their take is claimed or their free has committed.
    pub arrived: Vec<HeldPage>,
    /// How many of the seat's commits have won.
    pub(super) commits: u64,
    /// Slots whose bodies failed their checksums.
    pub corrupt: Vec<SlotRef>,
}

impl Seat {
    /// The seat of a lease that has just been won.
    pub(super) fn new(conn: &Connection, lease: Lease) -> Seat {
        assert!(lease.word().state.is_leased(), "a seat is held under a lease");
        Seat {
            is_inherited: lease.word().state != SeatState::Live,
            lease,
            transaction: Transaction::default(),
            quarantine: Quarantine::default(),
            ledger: Ledger::new(),
            segment_cache: SegmentCache::default(),
            client_info: ClientInfo::default(),
            introduction: ClientInfo::default(),
            name_checked_at: conn.now(),
            flight: Flight::default(),
            pace: Pace::default(),
            is_emptying: false,
            trimmed_after: Instant::NEVER,
            yielded_at: conn.now(),
            has_spare: false,
            wait_list: WaitList::default(),
            leaving: Vec::new(),
            arrived: Vec::new(),
            given: 0,
            commits: 0,
            corrupt: Vec::new(),
        }
    }

    /// The seat's number.
    pub fn index(&self) -> u16 {
        self.lease.seat
    }

    /// The format that the seat belongs to.
    pub fn format_id(&self) -> u64 {
        self.lease.format_id
    }

    /// The serials for this session's page WRITEs. Without the keep-alive there are none, since one could
    /// land at any later time, and replace a newer one.
    pub fn write_serials(&mut self, conn: &Connection) -> Option<Arc<WriteSerials>> {
        let address = conn.layout.write_serials(self.index());
        let start = self.introduction.id.0 ^ u64::from(self.lease.word().generation) << 40;
        let serials = self.lease.serials.get_or_insert_with(|| WriteSerials::new(address, start));
        (conn.session.server_hello().keep_alive || planted!("serials-without-keep-alive"))
            .then(|| serials.clone())
    }

    /// The number of pages in the seat's ledger.
    pub fn held(&self) -> usize {
        self.ledger.held()
    }

    /// Whether the lease word tells others that we have spare pages.
    pub fn has_published_spare(&self) -> bool {
        self.lease.word().has_spare
    }

    /// When the last renewal or commit that won was *posted*.
    pub fn renewed_at(&self) -> Instant {
        self.lease.renewed_at
    }

    /// When the next renewal is due. A commit also renews the lease, and so puts that off.
    pub fn renewal_at(&self, conn: &Connection) -> Instant {
        self.lease.renewal_at(conn)
    }

    /// Whether the holder has been held up, so that nothing may come before a renewal.
    pub fn must_renew_first(&self, conn: &Connection) -> bool {
        self.lease.must_renew_first(conn)
    }

    /// Renews the lease, and removes the owner tags that are due.
    pub async fn renew(&mut self, conn: &Connection) -> Result<(), Fault> {
        let renewed = LeaseWord { has_spare: self.has_spare, ..self.lease.word().renewed() };
        let mut work = WorkList::labelled("renew");
        self.let_go_of_stale_room(conn);
        self.transaction.due.iter().for_each(|cas_op| cas_op.add_to(&mut work));
        self.cas_lease_word(conn, work, renewed).await?;
        self.transaction.due.clear();
        Ok(())
    }

    /// Renews the lease if that is due, or else lets the thread's other tasks run. Long work calls
    /// this often.
    pub async fn renew_or_yield(&mut self, conn: &Connection) -> Result<(), Fault> {
        if conn.now() >= self.renewal_at(conn) {
            return self.renew(conn).await;
        }
        self.yield_now_and_then(conn).await;
        Ok(())
    }

    /// Lets the thread's other tasks run, if they have had to wait for a time slice.
    pub(super) async fn yield_now_and_then(&mut self, conn: &Connection) {
        if conn.now() - self.yielded_at.max(self.lease.confirmed_at) >= TIME_SLICE {
            conn.runtime.yield_now().await;
            self.yielded_at = conn.now();
        }
    }

    /// Runs round trips that do not concern the seat, and keeps the lease meanwhile.
    pub async fn keep_during<T>(
        &mut self,
        conn: &Connection,
        work: impl Future<Output = Result<T, Fault>>,
    ) -> Result<T, Fault> {
        let outcome = self.lease.keep_during(conn, work).await?;
        self.unless_lost(conn, outcome).await
    }

    /// Changes our place on the wait list, and keeps the lease meanwhile.
    pub async fn on_wait_list(
        &mut self,
        conn: &Connection,
        step: impl AsyncFnOnce(&mut WaitList) -> Result<(), Fault>,
    ) -> Result<(), Fault> {
        let step = step(&mut self.wait_list);
        if planted!("poll-wastes-a-run") {
            return step.await;
        }
        let outcome = self.lease.keep_if_held_up(conn, step).await?;
        self.unless_lost(conn, outcome).await
    }

    /// Removes the owner tags that are due, and keeps the lease meanwhile.
    pub(super) async fn remove_due_tags(&mut self, conn: &Connection) -> Result<(), Fault> {
        if planted!("undo-wastes-a-run") {
            return self.transaction.finish(conn).await;
        }
        let outcome = self.lease.keep_if_held_up(conn, self.transaction.finish(conn)).await?;
        self.unless_lost(conn, outcome).await
    }

    /// Waits until the given time, and renews the lease meanwhile.
    pub async fn renew_until(&mut self, conn: &Connection, until: Instant) -> Result<(), Fault> {
        while conn.now() < until {
            conn.runtime.sleep_until(self.renewal_at(conn).min(until)).await;
            self.renew_or_yield(conn).await?;
        }
        Ok(())
    }

    /// Whether every committed move is finished.
    pub fn is_finished(&self) -> bool {
        self.transaction.due.is_empty()
    }

    /// Posts `work`, and behind it a CAS of the lease word that must win.
    pub(super) async fn cas_lease_word(
        &mut self,
        conn: &Connection,
        work: WorkList,
        to: LeaseWord,
    ) -> Result<Replies, Fault> {
        let (before, pages) = (self.lease.word(), self.transaction.pages_claimed(&conn.layout));
        let outcome = self.lease.cas(conn, work, to).await?;
        let replies = self.unless_lost(conn, outcome).await?;
        if self.transaction.is_staged() {
            self.quarantine.commit_won();
        }
        self.flight.note(self.lease.renewed_at, self.lease.confirmed_at, pages);
        self.follow_log_tail(conn, before);
        Ok(replies)
    }

    /// Whether the seat may risk another commit, given those that have broken lately.
    pub(super) async fn may_commit(&mut self, conn: &Connection) -> Result<bool, Fault> {
        let outcome = self.lease.keep_during(conn, self.quarantine.allows_commit(conn)).await?;
        self.unless_lost(conn, outcome).await
    }

    /// Passes an outcome on, or gives the seat up if the lease was lost on the way.
    pub(super) async fn unless_lost<T>(
        &mut self,
        conn: &Connection,
        outcome: Result<T, Loss>,
    ) -> Result<T, Fault> {
        let loss = match outcome {
            Ok(outcome) => return Ok(outcome),
            Err(loss) => loss,
        };
        if loss == Loss::Fenced {
            // The CAS was answered, so the WRITEs before it have ended and nothing of ours was
            // committed. Our owner tags can go now instead of after the seat's quarantine.
            self.withdraw(conn, None);
            self.transaction.let_go_of_room(&conn.layout, Instant::NEVER);
            if planted!("fenced-client-undoes-its-take") {
                let open = self.transaction.claims.handed_over.iter();
                self.transaction.due.extend(open.map(|at| at.undo(&conn.layout)));
            }
            self.release_cached_segments(conn);
            self.transaction.finish(conn).await?;
        }
        Err(self.lease.abandon(conn, loss).await?)
    }

    /// Brings our copy of the ledger up to date, after a CAS of ours has replaced `before`.
    pub(super) fn follow_log_tail(&mut self, conn: &Connection, before: LeaseWord) {
        let unneeded = match self.lease.word().log_tail {
            log_tail if log_tail == before.log_tail => return,
            0 => self.ledger.discard(),
            _ => self.apply_commit(conn),
        };
        // A segment that a WRITE in doubt was ever aimed at is freed, and is not reused under the
        // same owner tag: if that WRITE outlives the quarantine, it must fail the checksum.
        for Used { segment, quiet_at } in unneeded {
            if quiet_at == Instant(0) {
                self.segment_cache.ready.push(segment);
            } else if quiet_at != Instant::NEVER {
                self.quarantine.hold(segment.release(&conn.layout), quiet_at);
            }
        }
    }

    /// Applies a commit that won, and gives back the segments that the ledger no longer needs.
    fn apply_commit(&mut self, conn: &Connection) -> Vec<Used> {
        let filling = &self.transaction.claims.filling;
        let is_to_ring = filling.iter().all(|at| at.slot < conn.layout.slots());
        let (record, given) = self.transaction.commit(&conn.layout, &mut self.arrived);
        assert_eq!(record.log_tail, self.lease.word().log_tail, "another record was committed");
        self.given += self.leaving.drain(..if is_to_ring { given } else { 0 }).len() as u64;
        self.commits += 1;
        // Until the driver knows better, no renewal may take back what the commit has published.
        self.has_spare |= !self.arrived.is_empty();
        let held = self.ledger.held();
        let unneeded = self.ledger.commit(&conn.layout, record);
        self.client_info =
            self.client_info.after((self.ledger.held() + given).saturating_sub(held), given);
        if !unneeded.is_empty() {
            conn.took(Branch::LedgerTrimmed);
        }
        unneeded
    }

    /// Gives up what is claimed and not committed. If verbs of ours may still land, the memory
    /// that they aim at is quarantined until `quiet_at`.
    pub(super) fn withdraw(&mut self, conn: &Connection, quiet_at: Option<Instant>) {
        if let Some(quiet_at) = quiet_at.filter(|_| self.transaction.is_staged()) {
            conn.took(Branch::Quarantined);
            self.ledger.close_segment(quiet_at);
        }
        self.ledger.unplace();
        if planted!("used-before-commit") {
            self.transaction
                .claims
                .taken()
                .for_each(|ids| self.ledger.place(ids, &mut self.arrived));
        }
        let segments = std::mem::take(&mut self.segment_cache.in_doubt);
        let quarantined = quiet_at.map(|until| (&mut self.quarantine, until));
        self.transaction.withdraw((&conn.layout, conn.now()), segments, quarantined);
    }

    /// Queues the CASes that free the segments which hold no record.
    pub(super) fn release_cached_segments(&mut self, conn: &Connection) {
        let segments = self.segment_cache.ready.drain(..);
        self.transaction.due.extend(segments.map(|at| at.release(&conn.layout)));
    }
}
