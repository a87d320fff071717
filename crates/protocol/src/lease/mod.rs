//! A seat, as its holder sees it: its lease, and the moves that its lease word commits.
//!
//! Clients, reclaimers and repairs all hold a seat in the same way. One thing happens at a time, so
//! at most one CAS on the lease word is in flight.

mod detector;
mod reclaim;
mod release;
mod resume;
mod transaction;

use std::time::Duration;

use keelring_verbs::{Replies, WorkList};

pub(crate) use detector::FailureDetector;

use crate::connection::CasOp;
use crate::layout::{
    ClientInfo, FORMAT_WORD, FORMAT_WORD_POISONED, LeaseWord, OwnerTag, SeatState,
};
use crate::ledger::{Ledger, SegmentCache, Staged, Used};
use crate::ring::{Claims, SlotRef, Tickets};
use crate::timing::RENEWAL;
use crate::{Branch, Connection, Fault, Instant, Unusable};

/// How long a task computes before it lets the thread's others run.
const TIME_SLICE: Duration = Duration::from_millis(1);

pub(crate) struct Seat {
    pub index: u16,
    /// The format that the seat belongs to.
    pub format_id: u64,
    /// The length of a lease under that format.
    pub lease: Duration,
    /// The node's incarnation when the lease word was last confirmed.
    incarnation: u64,
    /// The lease word as last confirmed.
    lease_word: LeaseWord,
    /// Words that unanswered CASes may have put in its place.
    proposals: Vec<LeaseWord>,
    /// When the last CAS that won was *posted*.
    pub renewed_at: Instant,
    yielded_at: Instant,
    /// What the lease word should say about pages that no worker is using.
    pub has_spare: bool,
    /// Whether more transactions are likely to follow.
    pub prefetches_tickets: bool,

    ledger: Ledger,
    segment_cache: SegmentCache,
    client_info: ClientInfo,
    tickets: Tickets,
    claims: Claims,
    /// The record that a CAS in flight would commit, and how many pages of `leaving` it gives.
    staged: Option<(Staged, usize)>,
    /// The CASes that finish the newest record's moves, whether or not they have run.
    finishes: Vec<CasOp>,
    /// Owner tags to remove now.
    due: Vec<CasOp>,
    /// Owner tags to remove when no WRITE in doubt can hit their memory any more.
    quarantined: Vec<(Instant, CasOp)>,
    /// For each commit whose WRITEs are in doubt: until when, and how much it has quarantined.
    broken_commits: Vec<(Instant, usize)>,

    /// Pages of the ledger that are to be given. They leave this list when their move commits.
    pub leaving: Vec<u32>,
    /// Pages whose take has committed.
    pub arrived: Vec<u32>,
    /// Slots whose bodies failed their checksums.
    pub corrupt: Vec<SlotRef>,
}

impl Seat {
    /// A seat that was seen with this lease word, and is not ours until a CAS on it wins.
    fn seen(conn: &Connection, index: u16, lease_word: LeaseWord) -> Seat {
        Seat {
            index,
            format_id: conn.layout.format_id,
            lease: conn.layout.geometry.lease,
            incarnation: conn.session.server_hello().incarnation,
            lease_word,
            proposals: Vec::new(),
            renewed_at: Instant(0),
            yielded_at: conn.now(),
            has_spare: false,
            prefetches_tickets: false,
            ledger: Ledger::new(&conn.layout),
            segment_cache: SegmentCache::default(),
            client_info: ClientInfo::default(),
            tickets: Tickets::default(),
            claims: Claims::default(),
            staged: None,
            finishes: Vec::new(),
            due: Vec::new(),
            quarantined: Vec::new(),
            broken_commits: Vec::new(),
            leaving: Vec::new(),
            arrived: Vec::new(),
            corrupt: Vec::new(),
        }
    }

    /// Takes a free seat. A crash or a broken session here leaves an empty seat to be reclaimed:
    /// two joiners propose alike words, so a join in doubt cannot be resumed.
    pub async fn join(conn: &Connection, name: &str) -> Result<Seat, Fault> {
        // Low seats keep the fleet dense, so that neighbours watch each other.
        let mut choice = 2;
        loop {
            let lease_words = conn.read_lease_words("join").await?;
            let live =
                lease_words.iter().filter(|lease_word| lease_word.state == SeatState::Live).count();
            conn.clients.set(live + 1);
            let free = (0..)
                .zip(lease_words)
                .filter(|(_, lease_word)| lease_word.state == SeatState::Free);
            let free: Vec<(u16, LeaseWord)> = free.take(choice).collect();
            if free.is_empty() {
                return Err(Unusable::NoSeat(conn.layout.geometry.seats).into());
            }
            let (index, lease_word) = free[conn.pick(free.len())];
            let mut seat = Seat::seen(conn, index, lease_word);
            let heartbeat = conn.pick(1 << 16) as u16;
            let live =
                LeaseWord { heartbeat, log_tail: 0, ..lease_word.next_generation(SeatState::Live) };
            if seat.try_cas_lease_word(conn, labelled("join"), live).await?.is_ok() {
                let client_info = ClientInfo { name: name.into(), ..ClientInfo::default() };
                let mut work = labelled("join");
                work.write(conn.layout.client_info(index), &client_info.encode());
                conn.post(work).await?;
                return Ok(seat);
            }
            choice = choice.saturating_mul(4);
        }
    }

    fn owner_tag(&self) -> OwnerTag {
        OwnerTag { seat: self.index, generation: self.lease_word.generation }
    }

    /// When the next renewal is due.
    pub fn renewal_at(&self, conn: &Connection) -> Instant {
        conn.runtime.next_tick(self.renewed_at + RENEWAL / 3, RENEWAL)
    }

    /// Renews the lease, and removes the owner tags that are due.
    pub async fn renew(&mut self, conn: &Connection) -> Result<(), Fault> {
        let renewed = LeaseWord { has_spare: self.has_spare, ..self.lease_word.renewed() };
        let mut work = labelled("renew");
        self.due.iter().for_each(|cas_op| cas_op.add_to(&mut work));
        self.cas_lease_word(conn, work, renewed).await?;
        self.due.clear();
        Ok(())
    }

    /// Keeps the lease, and the thread's other tasks, going. Long work calls this often.
    pub async fn renew_or_yield(&mut self, conn: &Connection) -> Result<(), Fault> {
        let now = conn.now();
        if now >= self.renewal_at(conn) {
            self.renew(conn).await?;
        } else if now - self.yielded_at.max(self.renewed_at) >= TIME_SLICE {
            conn.runtime.yield_now().await;
            self.yielded_at = conn.now();
        }
        Ok(())
    }

    /// Posts `work`, and behind it a CAS of the lease word that must win.
    async fn cas_lease_word(
        &mut self,
        conn: &Connection,
        work: WorkList,
        to: LeaseWord,
    ) -> Result<Replies, Fault> {
        let found = match self.try_cas_lease_word(conn, work, to).await? {
            Ok(replies) => return Ok(replies),
            Err(found) => found,
        };
        let fault = self.explain_loss(conn, found).await?;
        if fault == Fault::Fenced {
            // The CAS was answered, so the WRITEs before it have ended and nothing of ours was
            // committed. Our owner tags can go now instead of after the seat's quarantine.
            self.withdraw(conn, Instant(0));
            self.due.extend(self.segment_cache.ready.drain(..).map(|at| at.release(&conn.layout)));
            conn.cas_all(&self.due).await?;
        }
        Err(fault)
    }

    /// Posts `work`, and behind it a CAS of the lease word. If that loses, gives the word that it
    /// found.
    async fn try_cas_lease_word(
        &mut self,
        conn: &Connection,
        mut work: WorkList,
        mut to: LeaseWord,
    ) -> Result<Result<Replies, LeaseWord>, Fault> {
        let (posted_at, token) = (conn.now(), conn.session.token());
        if self.lease_word.has_same_client(to) {
            to.heartbeat = self.lease_word.heartbeat_after(posted_at - self.renewed_at);
        }
        let found = work.cas(conn.layout.lease_word(self.index), self.lease_word.word(), to.word());
        self.proposals.push(to);
        let replies = conn.post_and_read_counters(work).await?;
        let found = replies.word(found);
        if found != self.lease_word.word() {
            self.proposals.pop();
            return Ok(Err(LeaseWord::from_word(found)));
        }
        self.accept(conn, to);
        self.renewed_at = posted_at;
        if conn.own_seat.get() == Some(self.index) {
            // The token is older than this renewal, so the session dies before the lease.
            conn.session.ack(token);
        }
        Ok(Ok(replies))
    }

    /// Applies a word that one of our CASes has put in the lease word.
    fn accept(&mut self, conn: &Connection, lease_word: LeaseWord) {
        if lease_word.log_tail != self.lease_word.log_tail {
            let unneeded = match self.staged.take() {
                Some((staged, given)) => self.apply_commit(conn, staged, given),
                None => self.ledger.discard(&conn.layout),
            };
            self.recycle(conn, unneeded);
        }
        self.lease_word = lease_word;
        self.incarnation = conn.session.server_hello().incarnation;
        self.proposals.clear();
    }

    /// A segment that a WRITE in doubt was ever aimed at is freed, not reused under the same owner
    /// tag: if that WRITE outlives the quarantine, it must fail the checksum.
    fn recycle(&mut self, conn: &Connection, unneeded: Vec<Used>) {
        for Used { segment, quiet_at } in unneeded {
            if quiet_at == Instant(0) {
                self.segment_cache.ready.push(segment);
            } else if quiet_at != Instant::NEVER {
                self.quarantined.push((quiet_at, segment.release(&conn.layout)));
            }
        }
    }

    /// Says why the lease word is not as we left it.
    async fn explain_loss(&self, conn: &Connection, found: LeaseWord) -> Result<Fault, Fault> {
        // Only we write words of our generation, and others only raise it. A generation can also
        // seem lower by wrapping while we were away, so that counts only after a restart.
        let restarted = self.incarnation != conn.session.server_hello().incarnation;
        let raised_by = found.generation.wrapping_sub(self.lease_word.generation) as i16;
        if raised_by > 0 || raised_by < 0 && !restarted {
            conn.took(Branch::Fenced);
            return Ok(Fault::Fenced);
        }
        conn.took(Branch::Poisoned);
        let mut work = labelled("condemn");
        work.cas(FORMAT_WORD, self.format_id, FORMAT_WORD_POISONED);
        conn.post(work).await?;
        Ok(Unusable::Poisoned.into())
    }
}

fn labelled(step: &'static str) -> WorkList {
    let mut work = WorkList::new();
    work.label(step);
    work
}
