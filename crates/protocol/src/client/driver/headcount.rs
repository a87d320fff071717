//! A client's estimate of how many others share a server, from which the policy derives its share.
//!
//! The seats form a circle, and clients sit at random. So a client reads the lease words after its own seat, as far
//! as the 16th client, and takes those for a sample. The READ rides on a renewal.

use std::convert::Infallible;
use std::time::Duration;

use keelring_verbs::{Bytes, Replies, WorkList};

use crate::base::timing::{RENEWAL_GAP_MIN, SCAN_PERIOD};
use crate::connection::steps;
use crate::layout::{LeaseWord, SeatState};
use crate::{Connection, Fault, Instant, planted};

/// How many clients a sample should have. It grows when it has fewer than half as many.
const CLIENTS: u32 = 16;

/// A client's first long scan follows trials of the link. The first reads so many lease words, which
/// take a quarter of a second at 125 kbit/s. Each further READ is at most so many times as long.
const TRIAL_FIRST: u32 = 512;
const TRIAL_GROWTH: u32 = 4;

/// A scan that is due waits so long for the renewal that it should ride on.
const RIDE_WAIT: Duration = Duration::from_millis(5);

/// A scan of at most so many bytes delays no renewal, however narrow the link is.
const SHORT_SCAN: usize = 1 << 10;

/// One client's count on one server. It outlives sessions.
#[derive(Default)]
pub(super) struct Headcount {
    /// How many seats the next scan reads.
    len: u32,
    /// The last estimate of the clients.
    clients: usize,
    /// The most lease words that a trial of the link has read.
    tried: u32,
}

impl Headcount {
    /// Keeps the session's estimates up to date, until the session fails.
    pub async fn run(&mut self, conn: &Connection) -> Result<Infallible, Fault> {
        conn.peers.clients.set(self.clients.max(1));
        let mut ridden = None;
        let mut took = [Duration::ZERO; 2];
        loop {
            let (reads, (posted_at, replies)) = match ridden.take() {
                Some(ridden) => ridden,
                None => self.scan(conn).await?,
            };
            took = [conn.now() - posted_at, took[0]];
            let has_grown = self.count(conn, &replies, reads);
            if !has_grown {
                ridden = self.wait(conn, posted_at).await;
            }
            if !has_grown && ridden.is_none() {
                conn.rest_between_scans(took, replies.0.len()).await;
            }
        }
    }

    /// Waits until the next scan is due, or has ridden on a renewal or a transaction of our seat.
    async fn wait(
        &mut self,
        conn: &Connection,
        scanned_at: Instant,
    ) -> Option<(Bytes, (Instant, Replies))> {
        let after = conn.now().max(scanned_at + RENEWAL_GAP_MIN);
        let (due_at, (work, reads)) = (conn.runtime.next_tick(after, SCAN_PERIOD), self.ask(conn));
        let is_wide = !conn.link.allowance.get().is_narrow() && conn.link.turns().is_none();
        let fits = is_wide && !self.needs_trial(conn) || work.reply_len() <= SHORT_SCAN;
        if !fits || planted!("scan-goes-alone") {
            conn.runtime.sleep_until(due_at).await;
            return None;
        }
        let from = Instant(due_at.0.saturating_sub(RENEWAL_GAP_MIN.as_nanos() as u64));
        conn.ride(work, from..due_at + RIDE_WAIT).await.map(|ride| (reads, ride))
    }

    /// A scan with a round trip of its own.
    async fn scan(&mut self, conn: &Connection) -> Result<(Bytes, (Instant, Replies)), Fault> {
        let (work, reads) = self.ask(conn);
        while self.needs_trial(conn) {
            let next = TRIAL_FIRST.max(TRIAL_GROWTH * self.tried);
            let mut trial = WorkList::labelled(steps::WATCH);
            trial.read(conn.layout.lease_word(0), 8 * next as usize);
            conn.post(trial).await?;
            self.tried = next;
        }
        let _turn = conn.turn_on_link().await;
        Ok((reads, (conn.now(), conn.post_and_read_counters(work).await?)))
    }

    /// Whether we have yet to find out if the link is narrow, before a scan goes ahead of our renewals.
    fn needs_trial(&self, conn: &Connection) -> bool {
        self.len > TRIAL_FIRST.max(TRIAL_GROWTH * self.tried)
            && !conn.link.allowance.get().is_narrow()
            && !planted!("first-scan-is-not-sampled")
    }

    /// The READs of the next scan. A sample of all seats ends with our own.
    fn ask(&mut self, conn: &Connection) -> (WorkList, Bytes) {
        let (seats, mut work) = (conn.layout.geometry.seats, WorkList::labelled(steps::WATCH));
        self.len = self.len.max(CLIENTS).min(seats);
        let first = conn.own.seat.get().map_or(0, |own| u32::from(own) + 1);
        let end = first + self.len;
        let ranges = [first..end.min(seats), 0..end.saturating_sub(seats)];
        let ranges = ranges.into_iter().filter(|seats| !seats.is_empty());
        let lease_words =
            work.read_all(ranges.map(|at| (conn.layout.lease_word(at.start as u16), 8 * at.len())));
        (work, lease_words)
    }

    /// Takes in a sample, fits the next one to it, and says whether that one is larger.
    fn count(&mut self, conn: &Connection, replies: &Replies, read: Bytes) -> bool {
        let (seats, len) = (conn.layout.geometry.seats, self.len);
        let others = len - u32::from(len == seats && conn.own.seat.get().is_some());
        let (mut clients, mut in_use) = (0, 0);
        for (place, word) in (1..=others).zip(replies.words(read).map(LeaseWord::from_word)) {
            in_use += u32::from(word.state != SeatState::Free);
            clients += u32::from(word.state.is_clients());
            if word.state.is_clients() && clients == CLIENTS {
                self.len = place;
            }
        }
        if clients < CLIENTS / 2 {
            self.len = seats.min(len * CLIENTS / clients.max(1));
        }
        let estimate = |seen: u32| 1 + seen as usize * seats as usize / len as usize;
        // A new client that took itself to be alone would fetch many times its share of pages.
        self.clients = estimate(clients);
        conn.peers.clients.set(self.clients);
        if self.len <= len {
            conn.peers.seats_in_use.set(estimate(in_use));
        }
        self.len > len
    }
}
