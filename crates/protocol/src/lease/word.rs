//! A lease, as its holder sees it: the lease word, and the CASes that change it.
//!
//! The fields of a lease word wrap, so two words cannot say which of them is the older. Each seat
//! therefore also has a 64-bit *sequence number*, which an FAA raises along with every CAS of a
//! holder. A holder that is merely out of date, for however long and for whatever reason, can only
//! have seen lower numbers than the server has now. A lower number on the server proves a rollback.
//! After a rollback, another client can bring the same word and number about again. So a holder that
//! resumes also checks that the seat's holder word is still its own.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;

use futures_util::future::{Either, select};
use keelring_verbs::{KEEP_ALIVE, KeepAliveToken, Replies, SILENCE_MAX, WorkList};

use super::serials::WriteSerials;
use crate::base::timing::{
    ACK_AGE_MAX, GUESS_LAG, PAUSE, PROMPT_REPLY, RECLAIMER_LEASE, RENEWAL, RENEWAL_GAP_MIN,
    SUSPICION, TICK, VALIDITY_WINDOW, WRITE_AGE_MAX,
};
use crate::connection::probe;
use crate::layout::{
    HolderWord, Layout, LeaseWord, OwnerTag, SeatState, SequenceWord, is_within_one_bit,
};
use crate::{Branch, Connection, Fault, Instant, planted};

/// So many slow renewals in a row show a slow link. Fewer may be due to pauses too short to notice.
const SLOW_RENEWALS: u8 = 3;

/// After this many CASes by others, a lease word may have wrapped round to a value that we know. That is half
/// a lap of generations, since evictions and repairs raise no sequence number.
const WRAPS_AFTER: i64 = LeaseWord::GENERATIONS as i64 / 2;
const _: () = assert!(WRAPS_AFTER <= LeaseWord::HEARTBEATS as i64);

/// A seat's lease word, and what its holder knows of it.
pub(super) struct Lease {
    pub seat: u16,
    /// The format that the seat belongs to.
    pub format_id: u64,
    /// The node's incarnation when the word was last confirmed.
    incarnation: u64,
    /// The holder word that we set when we joined.
    holder: Option<HolderWord>,
    /// The word as last confirmed.
    word: LeaseWord,
    /// Words that our unanswered CASes may have put in its place.
    proposals: Vec<LeaseWord>,
    /// The sequence number that our last answered FAA left.
    sequence: Option<SequenceWord>,
    /// The serials of the page WRITEs under this lease, once workers have been let in.
    pub serials: Option<Arc<WriteSerials>>,
    /// Those serials as a CAS that won has last found them. The sequence number covers their WRITEs.
    covered: Option<[u64; Layout::WRITE_SERIALS]>,
    /// When the last CAS that won was *posted*. The lease runs from then.
    pub renewed_at: Instant,
    /// When the reply to that CAS came.
    pub confirmed_at: Instant,
    /// The newest token at that time.
    token: KeepAliveToken,
    /// Whether that reply was late because this process was not running.
    was_paused: bool,
    /// How many renewals in a row were slow, with no pause to explain that.
    slow_renewals: u8,
    /// The node issued the token that we last acknowledged no earlier than this.
    acked_at: Instant,
}

/// Why a CAS of the lease word lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Loss {
    /// A failure detector has marked the word. That takes nothing from us, and we try again.
    Suspected,
    /// An earlier CAS of ours, which was never answered, had written this word.
    OwnProposal(LeaseWord),
    /// Somebody else has ended our generation.
    Fenced,
    /// The seat has gone on without us, and our owner tags may be somebody else's by now. We slept
    /// while its generation wrapped, or this process was restored from a snapshot. A flipped bit in the sequence
    /// number leaves us as unsure.
    OutOfDate,
    /// The server's memory has gone back in time.
    RolledBack,
}

impl Lease {
    /// A lease word that was read. It is not ours until a CAS on it wins.
    pub fn seen(conn: &Connection, seat: u16, word: LeaseWord) -> Lease {
        Lease {
            seat,
            format_id: conn.layout.format_id,
            incarnation: conn.session.server_hello().incarnation,
            holder: None,
            word,
            proposals: Vec::new(),
            sequence: None,
            serials: None,
            covered: None,
            renewed_at: conn.now(),
            confirmed_at: conn.now(),
            token: conn.session.token(),
            was_paused: false,
            slow_renewals: 0,
            acked_at: conn.now(),
        }
    }

    /// Notes that our join has set the holder word, and has added `skip` to the sequence number.
    pub fn joined_as(&mut self, holder: HolderWord, skip: u16) {
        self.holder = Some(holder);
        self.sequence = self.sequence.map(|sequence| sequence.plus(skip.into()));
    }

    pub fn word(&self) -> LeaseWord {
        self.word
    }

    pub fn owner_tag(&self) -> OwnerTag {
        OwnerTag { seat: self.seat, generation: self.word.generation }
    }

    /// Whether the node has been restarted since the word was last confirmed.
    pub fn has_node_restarted(&self, conn: &Connection) -> bool {
        self.incarnation != conn.session.server_hello().incarnation
    }

    /// The time after which no memory may be claimed, and no WRITE posted, without a renewal.
    pub fn writable_until(&self) -> Instant {
        self.renewed_at + WRITE_AGE_MAX
    }

    /// When the next renewal is due.
    pub fn renewal_at(&self, conn: &Connection) -> Instant {
        let is_slow = self.confirmed_at - self.renewed_at > TICK;
        let period = match (self.word.state.is_clients(), is_slow) {
            (true, false) => RENEWAL,
            // A client on a slow link must keep its validity window open and its session alive.
            (true, true) => TICK,
            (false, false) => TICK,
            (false, true) if planted!("slow-reclaimer-stays") => TICK,
            (false, true) if planted!("renewal-for-each-bucket") => return self.renewed_at + TICK,
            // A slow reclaimer lets its short lease run out, so that a prompt one can take over.
            // A failure detector that is as slow as this reclaimer waits much longer.
            (false, true) => return self.confirmed_at + 2 * RECLAIMER_LEASE,
        };
        let tick = conn.runtime.next_tick(self.renewed_at + RENEWAL_GAP_MIN, period);
        // The next pause may be near.
        if self.was_paused && !planted!("paused-client-rests") {
            tick
        } else {
            tick.max(self.confirmed_at + RENEWAL_GAP_MIN)
        }
    }

    /// Whether a client must renew before it does anything else, and above all before it posts a WRITE.
    pub fn must_renew_first(&self, conn: &Connection) -> bool {
        self.is_own(conn) && conn.own.guesses.is_unconfirmed.get() || self.wants_to_guess(conn)
    }

    /// Whether this is the lease of the session's workers. A client that was fenced and does not know it yet
    /// may borrow its own former seat, and that must not pass for a renewal.
    fn is_own(&self, conn: &Connection) -> bool {
        conn.own.seat.get() == Some(self.seat)
            && (self.holder.is_some() && self.word.state.is_clients()
                || planted!("borrowed-seat-renews"))
    }

    /// Whether a client has been held up, so that its session needs a [guess](Self::guess) to outlast another pause.
    /// A slow link has old acks too. But its guesses would never be confirmed, so it would commit nothing.
    fn wants_to_guess(&self, conn: &Connection) -> bool {
        let proof = if planted!("one-slow-renewal-is-distance") { 1 } else { SLOW_RENEWALS };
        (self.slow_renewals < proof || conn.now() > self.confirmed_at + VALIDITY_WINDOW)
            && conn.now() > self.acked_at + ACK_AGE_MAX
            && self.is_own(conn)
            && self.word.state == SeatState::Live
            && self.confirmed_at >= conn.opened_at
            && conn.session.server_hello().keep_alive
            && !planted!("paused-client-never-guesses")
    }

    /// Keeps the session alive over another pause, and says whether it has tried.
    ///
    /// A client that runs for less than a round trip only ever has tokens from before its last pause. So it
    /// sends a guess at the node's clock, which extends the session but not its channels. The session may then
    /// outlive the lease, so the seat commits nothing until a renewal has won that was posted at most a prompt
    /// reply before the node saw the guess. A crash here leaves a session on which no commit is on its way.
    fn guess(&self, conn: &Connection) -> bool {
        if conn.own.guesses.are_banned() {
            return false;
        }
        conn.own.guesses.is_unconfirmed.set(true);
        let passed = (conn.now() - self.renewed_at).saturating_sub(GUESS_LAG);
        let guess = KeepAliveToken(self.token.0.saturating_add(passed.as_nanos() as u64));
        if planted!("guess-beside-a-write") {
            conn.session.ack(guess);
            drop(conn.session.post(probe()));
        }
        conn.session.guess(guess);
        true
    }

    /// Acknowledges the latest time that the last renewal allows, which is a prompt reply after it was posted.
    ///
    /// That renewal's own ack may have waited for this list, and its token may be older than its reply. With that
    /// token alone, the session might not outlast a pause that begins just before the next renewal.
    fn stretch_ack(&self, conn: &Connection) {
        let allowed = PROMPT_REPLY.checked_sub(self.confirmed_at - self.renewed_at);
        // The node ignores an ack that is ahead, so only half of the time since the reply counts.
        let passed = (conn.now() - self.confirmed_at) / 2;
        if let Some(allowed) = allowed
            && passed >= TICK
            && self.is_own(conn)
            && self.confirmed_at > conn.opened_at
            && !planted!("ack-is-as-old-as-its-token")
        {
            let span =
                if planted!("ack-outruns-its-renewal") { passed } else { passed.min(allowed) };
            conn.session.ack(KeepAliveToken(self.token.0.saturating_add(span.as_nanos() as u64)));
        }
    }

    /// Posts `work`, and behind it a CAS that changes the lease word to `to`.
    pub async fn cas(
        &mut self,
        conn: &Connection,
        work: WorkList,
        to: LeaseWord,
    ) -> Result<Result<Replies, Loss>, Fault> {
        assert!(self.word.may_become(to), "{:?} cannot become {to:?}", self.word);
        let (replies, mut outcome) = self.cas_once(conn, work, to).await?;
        if outcome == Err(Loss::Suspected) && !planted!("suspicion-evicts") {
            // A word is suspected only once, so the next CAS wins unless the lease has ended.
            conn.took(Branch::SuspicionRefuted);
            self.word = self.word.under_suspicion();
            (_, outcome) = self.cas_once(conn, WorkList::labelled("renew"), to).await?;
        }
        Ok(outcome.map(|()| replies))
    }

    async fn cas_once(
        &mut self,
        conn: &Connection,
        mut work: WorkList,
        mut to: LeaseWord,
    ) -> Result<(Replies, Result<(), Loss>), Fault> {
        let is_renewal = to.state == SeatState::Live && work.payload().is_empty();
        let has_guessed = is_renewal && self.wants_to_guess(conn) && self.guess(conn);
        self.stretch_ack(conn);
        let (posted_at, token) = (conn.now(), conn.session.token());
        if self.word.has_same_client(to) {
            to.heartbeat = self.word.heartbeat_after(posted_at - self.renewed_at);
        }
        // Any new session may lead to restored memory, even under the same incarnation of the node.
        let holder =
            (to.state == SeatState::Resuming && !planted!("holder-unchecked")).then(|| {
                let read = work.read_word(conn.layout.holder(self.seat));
                work.fence();
                read
            });
        // So may an old session that has carried nothing for a while.
        let was_away = holder.is_some() || posted_at > self.renewed_at + VALIDITY_WINDOW;
        // And the sequence number shows nothing of the WRITEs since the last CAS.
        let expected = self.serials.as_ref().and_then(|serials| serials.expect());
        let is_read = match was_away {
            true if holder.is_some() => !planted!("serials-unread-on-resume"),
            true => !planted!("serials-unread-after-lapse"),
            false => expected != self.covered && !planted!("serials-unread-by-commits"),
        };
        let serials = expected.filter(|_| is_read).map(|expected| {
            let read = work.read(conn.layout.write_serials(self.seat), 8 * Layout::WRITE_SERIALS);
            work.fence();
            (expected, read)
        });
        let found = work.cas(conn.layout.lease_word(self.seat), self.word.word(), to.word());
        // After so long a pause the word may be marked, and a second try could wait out the next pause.
        let marked = self.word.under_suspicion();
        let may_be_marked = has_guessed && posted_at - self.renewed_at + PROMPT_REPLY > SUSPICION;
        let refuted =
            (may_be_marked && marked != self.word && !planted!("suspicion-waits-out-a-pause"))
                .then(|| work.cas(conn.layout.lease_word(self.seat), marked.word(), to.word()));
        let sequence = work.faa(conn.layout.sequence(self.seat), 1);
        self.proposals.push(to);
        let (replies, has_paused) = conn.notice_pauses(conn.post_and_read_counters(work)).await;
        let replies = replies?;
        let found = match refuted.is_some_and(|cas| replies.word(cas) == marked.word()) {
            true => self.word,
            false => LeaseWord::from_word(replies.word(found)),
        };
        let sequence = SequenceWord(replies.word(sequence));
        // This CAS has been answered, so it is no longer among those that may have won unseen.
        self.proposals.pop();
        // Another client had joined, or WRITEs of ours are undone, and yet the seat is in a state that
        // only we brought about.
        let is_undone = |ours: &Arc<WriteSerials>| {
            let misses = |(expected, read)| ours.is_any_undone(expected, replies.bytes(read));
            ours.was_undone() || serials.is_some_and(misses)
        };
        let is_ours = |found| self.holder.is_some_and(|ours| is_within_one_bit(found, ours.0));
        if (holder.is_some_and(|read| !is_ours(replies.word(read)))
            || self.serials.as_ref().is_some_and(is_undone))
            && matches!(
                self.explain(found, sequence),
                None | Some(Loss::Suspected | Loss::OwnProposal(_))
            )
        {
            return Ok((replies, Err(Loss::RolledBack)));
        }
        if let Some(loss) = self.explain(found, sequence) {
            return Ok((replies, Err(loss)));
        }
        let is_overtaken = |ours: &Arc<WriteSerials>| {
            let leads = |(expected, read)| ours.is_any_ahead(expected, replies.bytes(read));
            ours.was_overtaken() || serials.is_some_and(leads)
        };
        if self.serials.as_ref().is_some_and(is_overtaken) {
            return Ok((replies, Err(Loss::OutOfDate)));
        }

        self.confirm(conn, to);
        self.covered = expected;
        self.sequence = Some(sequence.plus(1));
        let (newer_token, now) = (conn.session.token(), conn.now());
        let is_prompt = now - posted_at <= PROMPT_REPLY;
        // An ack travels with the next request, and a pause may come just before that.
        let is_ack_urgent = posted_at + RENEWAL + PAUSE > self.acked_at + KEEP_ALIVE;
        let is_half_spent =
            now > self.acked_at + KEEP_ALIVE / 2 && !planted!("slow-ack-waits-for-a-request");
        self.was_paused = has_paused && !is_prompt || now - posted_at > SILENCE_MAX;
        self.slow_renewals =
            if is_prompt || self.was_paused { 0 } else { self.slow_renewals.saturating_add(1) };
        self.acked_at = if is_prompt { posted_at } else { self.renewed_at };
        (self.renewed_at, self.confirmed_at) = (posted_at, now);
        self.token = newer_token;
        if self.is_own(conn) {
            if !has_guessed || is_prompt {
                conn.own.guesses.is_unconfirmed.set(false);
            }
            // The token is at most a prompt reply newer than this renewal, so the session dies
            // before the lease does.
            conn.session.ack(if is_prompt { newer_token } else { token });
            // A slow link has little room for probes.
            if is_ack_urgent
                && (is_prompt || self.was_paused || is_half_spent)
                && !planted!("ack-waits-for-a-request")
            {
                drop(conn.session.post(probe()));
            }
            conn.own.renewed_at.set(posted_at);
            conn.own.renewed.notify();
        }
        Ok((replies, Ok(())))
    }

    /// Runs `work`, and renews the lease beside it whenever a renewal is a tick overdue. On a slow
    /// link, a few round trips in a row would otherwise outlast the keep-alive.
    pub async fn keep_during<T>(
        &mut self,
        conn: &Connection,
        work: impl Future<Output = Result<T, Fault>>,
    ) -> Result<Result<T, Loss>, Fault> {
        let mut work = pin!(work);
        // Most work needs no round trip, and so no timer.
        if let Poll::Ready(outcome) = poll_fn(|cx| Poll::Ready(work.as_mut().poll(cx))).await {
            return outcome.map(Ok);
        }
        loop {
            let overdue = conn.runtime.sleep_until(self.renewal_at(conn) + TICK);
            if let Either::Left((outcome, _)) = select(&mut work, overdue).await {
                return outcome.map(Ok);
            }
            conn.took(Branch::RenewedAlongside);
            let renewal = pin!(self.cas(conn, WorkList::labelled("renew"), self.word.renewed()));
            // Neither is left half done, since the session goes on and nothing would be in doubt.
            match select(&mut work, renewal).await {
                Either::Left((outcome, renewal)) => {
                    let outcome = outcome?;
                    return Ok(renewal.await?.map(|_| outcome));
                }
                Either::Right((renewed, work)) => {
                    if let Err(loss) = renewed? {
                        return work.await.map(|_| Err(loss));
                    }
                }
            }
        }
    }

    /// The same for one or two round trips, which need a renewal only if the client has been held up.
    /// Any other renewal would make a far client late for its turn.
    pub async fn keep_if_held_up<T>(
        &mut self,
        conn: &Connection,
        work: impl Future<Output = Result<T, Fault>>,
    ) -> Result<Result<T, Loss>, Fault> {
        let mut work = pin!(work);
        let undisturbed = poll_fn(|cx| match work.as_mut().poll(cx) {
            Poll::Pending if self.must_renew_first(conn) => Poll::Ready(None),
            outcome => outcome.map(Some),
        });
        match undisturbed.await {
            Some(outcome) => outcome.map(Ok),
            None => Box::pin(self.keep_during(conn, work)).await,
        }
    }

    /// Notes that an unanswered CAS of ours has written this word.
    pub fn accept_proposal(&mut self, conn: &Connection, word: LeaseWord) {
        assert!(self.has_proposed(word), "we never wrote {word:?}");
        self.confirm(conn, word);
    }

    fn confirm(&mut self, conn: &Connection, word: LeaseWord) {
        self.word = word;
        self.incarnation = conn.session.server_hello().incarnation;
        self.proposals.clear();
    }

    /// Whether an unanswered CAS of ours may have freed the seat.
    pub fn may_have_left(&self) -> bool {
        self.proposals.iter().any(|word| !word.state.is_leased())
    }

    fn has_proposed(&self, word: LeaseWord) -> bool {
        self.proposals.contains(&LeaseWord { suspected: false, ..word })
            || planted!("adopter-taken-for-self")
                && self.word.state.is_clients()
                && word.state == SeatState::Fenced
    }

    /// Says why a CAS that found this word and this sequence number has lost, if it has.
    fn explain(&self, found: LeaseWord, sequence: SequenceWord) -> Option<Loss> {
        let advance = self.sequence.map_or(0, |ours| sequence.since(ours));
        let is_flipped = advance.is_negative() && self.has_flipped(found, sequence);
        Some(if advance >= WRAPS_AFTER && !planted!("wrapped-word-believed") || is_flipped {
            Loss::OutOfDate
        } else if advance < 0 && !planted!("rollback-not-refused") {
            Loss::RolledBack
        } else if found == self.word {
            return None;
        } else if found == self.word.under_suspicion() {
            Loss::Suspected
        } else if self.has_proposed(found) {
            Loss::OwnProposal(found)
        } else if found.generation == self.word.generation {
            Loss::OutOfDate
        } else {
            Loss::Fenced
        })
    }

    /// Whether one flipped bit explains a sequence number. That costs only this lease. Each list that has raised the
    /// number has also tried a CAS, so a rollback would show in the lease word too.
    fn has_flipped(&self, found: LeaseWord, sequence: SequenceWord) -> bool {
        let is_current =
            found.under_suspicion() == self.word.under_suspicion() || self.has_proposed(found);
        let mut expected = (0..=self.proposals.len() as u64)
            .filter_map(|unanswered| Some(self.sequence?.plus(unanswered)));
        is_current
            && expected.any(|it| is_within_one_bit(it.0, sequence.0))
            && !planted!("flipped-sequence-is-a-rollback")
    }

    /// Gives the lease up after a loss. After a rollback, it makes everybody refuse the server.
    pub async fn abandon(&self, conn: &Connection, loss: Loss) -> Result<Fault, Fault> {
        if loss != Loss::RolledBack {
            conn.took(if loss == Loss::OutOfDate { Branch::OutOfDate } else { Branch::Fenced });
            return Ok(Fault::Fenced);
        }
        conn.poison().await
    }
}

#[cfg(test)]
mod tests;
