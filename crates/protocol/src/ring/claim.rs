//! Claiming slots: steps 1 and 2 of a take and of a give, sharing their round trips.

use keelring_verbs::{Bytes, Replies, Word, WorkList};

use super::SlotRef;
use super::ticket::{
    PendingTicket, Ticket, TicketRequest, Tickets, WantedSlots, pass_occupied_slots,
};
use super::wait_list::{distance, is_far_away};
use crate::base::tuning::{DEEP_LANE, EXTRA_TRIES, TICKET_TRIPS_MAX};
use crate::connection::CasOp;
use crate::layout::{MOVES_MAX, OwnerTag, Slot, SlotState};
use crate::{Branch, Connection, Fault};

/// The most round trips in all. The last round trips only use up tickets that are already drawn.
const TRIPS_MAX: usize = TICKET_TRIPS_MAX + 1 + EXTRA_TRIES as usize;

/// A seat's claims that are not committed yet. They outlive a broken session.
#[derive(Debug, Default)]
pub struct Claims {
    /// TAKING slots, and their batches.
    pub taking: Vec<(SlotRef, Vec<u32>)>,
    /// TAKING slots whose pages workers may have already, and how many pages those are.
    pub handed_over: Vec<SlotRef>,
    pub pages_handed_over: usize,
    /// FILLING slots.
    pub filling: Vec<SlotRef>,
    /// TAKING slots whose bodies failed their checksums.
    pub unreadable: Vec<SlotRef>,
    /// Claims that were posted and not answered.
    pub in_doubt: Vec<SlotRef>,
    /// Whether the pages of the TAKING slots go to the FILLING slots, and not to the ledger.
    pub is_merge: bool,
}

/// A CAS that would claim a slot.
#[derive(Clone, Copy)]
struct Attempt {
    expect: Slot,
    claim: SlotRef,
    extra_tries: u8,
    /// The ticket to keep for a later transaction, if its giver has still not finished after our
    /// extra tries.
    pending: Option<PendingTicket>,
}

impl Attempt {
    fn take(SlotRef { slot, word }: SlotRef, owner_tag: OwnerTag) -> Attempt {
        let claim = SlotRef { slot, word: Slot { state: SlotState::Taking(owner_tag), ..word } };
        Attempt { expect: word, claim, extra_tries: 0, pending: None }
    }

    fn take_at(conn: &Connection, pending: PendingTicket, owner_tag: OwnerTag) -> Attempt {
        let (slot, stamp) = conn.layout.locate(pending.ticket.lane, pending.ticket.number);
        let slot_ref = SlotRef { slot, word: Slot { state: SlotState::Full, stamp } };
        Attempt {
            extra_tries: EXTRA_TRIES,
            pending: Some(pending),
            ..Attempt::take(slot_ref, owner_tag)
        }
    }

    fn give_at(conn: &Connection, ticket: Ticket, owner_tag: OwnerTag) -> Attempt {
        let (slot, stamp) = conn.layout.locate(ticket.lane, ticket.number);
        Attempt {
            expect: Slot { state: SlotState::Empty, stamp: stamp.previous() },
            claim: SlotRef { slot, word: Slot { state: SlotState::Filling(owner_tag), stamp } },
            extra_tries: 0,
            pending: None,
        }
    }

    fn is_take(&self) -> bool {
        !self.claim.word.is_filling()
    }

    /// Step 2. A crash after a take's CAS leaves the batch in a tagged slot, which anyone may make
    /// FULL again once our generation is closed. A crash after a give's CAS leaves a tagged slot
    /// that holds no page, and is quarantined with our seat.
    fn post(&self, conn: &Connection, work: &mut WorkList) -> (Word, Option<Bytes>) {
        let (layout, SlotRef { slot, word }) = (&conn.layout, self.claim);
        assert!(slot < layout.slots(), "slot {slot} is not in the ring");
        assert!(self.expect.may_become(word), "{:?} cannot become {word:?}", self.expect);
        work.label(if self.is_take() { "take.claim" } else { "give.claim" });
        let found = work.cas(layout.slot(slot), self.expect.word(), word.word());
        (found, self.is_take().then(|| work.read(layout.body(slot), layout.body_len())))
    }

    /// Whether the giver with our ticket has yet to claim or to finish the slot.
    fn is_ahead_of_giver(&self, found: Slot) -> bool {
        match found.state {
            SlotState::Empty => found.stamp.is_before(self.expect.stamp),
            SlotState::Filling(_) => found.stamp == self.expect.stamp,
            SlotState::Full | SlotState::Taking(_) => false,
        }
    }

    /// What to try next, given the word that made the CAS lose.
    fn retry(
        self,
        conn: &Connection,
        found: Slot,
        owner_tag: OwnerTag,
        at_hand: &mut Tickets,
    ) -> Option<Attempt> {
        // A giver has had a distant taker's whole round trip to claim the slot, and each further try costs another.
        // But a far taker draws blindly, and stays for the giver that is yet to come.
        let is_hole = found.state == SlotState::Empty
            && distance(conn).is_some()
            && !is_far_away(conn)
            && !crate::planted!("distant-taker-waits-at-a-hole");
        match found.state {
            SlotState::Full if self.is_take() => {
                conn.took(Branch::TakerMetOtherLap);
                Some(Attempt::take(SlotRef { word: found, ..self.claim }, owner_tag))
            }
            SlotState::Empty if !self.is_take() && found.stamp.is_before(self.claim.word.stamp) => {
                Some(Attempt { expect: found, ..self })
            }
            SlotState::Empty if crate::planted!("giver-trusts-ticket") && !self.is_take() => {
                Some(Attempt { expect: found, ..self })
            }
            SlotState::Filling(_) if crate::planted!("wait-on-hole") && self.is_take() => {
                Some(self)
            }
            _ if self.extra_tries > 0 && self.is_ahead_of_giver(found) && !is_hole => {
                Some(Attempt { extra_tries: self.extra_tries - 1, ..self })
            }
            _ => {
                if let Some(pending) = self.pending.filter(|_| self.is_ahead_of_giver(found)) {
                    conn.took(Branch::TicketKept);
                    at_hand.keep_pending(pending, conn.now());
                }
                conn.took(if self.is_take() { Branch::TakerPassed } else { Branch::GiverPassed });
                None
            }
        }
    }
}

impl Claims {
    /// Claims what it can of `request`. If nobody is in the way, that takes one round trip with
    /// tickets at hand, and two round trips without. The CASes that are `due` go along with the
    /// first round trip.
    pub async fn acquire(
        &mut self,
        conn: &Connection,
        owner_tag: OwnerTag,
        request: WantedSlots<'_>,
        (at_hand, due): (&mut Tickets, &mut Vec<CasOp>),
    ) -> Result<(), Fault> {
        let filled = self.filling.len();
        assert!(filled + request.gives <= MOVES_MAX, "one commit gives too many batches");
        if request.gives > 0 && at_hand.found_no_room && !crate::planted!("giver-crawls") {
            pass_occupied_slots(conn).await?;
        }
        let take =
            |ticket| Attempt::take_at(conn, PendingTicket::new(ticket, conn.now()), owner_tag);

        let give = |ticket| Attempt::give_at(conn, ticket, owner_tag);
        // A giver that is this slow may be dead, and must not keep us from the slots behind its own.
        let retry =
            |pending| Attempt { extra_tries: 0, ..Attempt::take_at(conn, pending, owner_tag) };
        let pending = at_hand.for_retries(request.takes);
        let mut lacking = (request.takes - pending.len(), request.gives);
        let skipped_batches =
            request.skipped_batches.iter().map(|&slot_ref| Attempt::take(slot_ref, owner_tag));
        let mut attempts: Vec<Attempt> =
            skipped_batches.chain(pending.into_iter().map(retry)).collect();

        let mut own = at_hand.for_giving.first().copied();
        lacking.0 *= usize::from(at_hand.for_taking.is_empty());
        lacking.1 *= usize::from(at_hand.for_giving.is_empty());
        attempts.extend(at_hand.for_taking.drain(..).map(take));
        attempts.extend(at_hand.for_giving.drain(..).map(give));

        let is_outrun = request.waiting.is_raced && conn.depth() < DEEP_LANE;
        // A small ring can make a lap before a distant waiter has claimed the batch that it has drawn.
        let leaves_other_laps = conn.now() < request.waiting.claimed_by
            && conn.now() < request.waiting.overdue_at()
            && distance(conn).is_none();
        let mut has_reached_givers = false;
        let trips_max = if crate::planted!("wait-on-hole") { usize::MAX } else { TRIPS_MAX };
        for trip in 1..=trips_max {
            if conn.now() > request.until {
                break;
            }
            if request.is_called_off.is_some_and(|is_called_off| is_called_off())
                && !crate::planted!("take-is-not-called-off")
            {
                // A ticket that is not used in time leaves a skipped batch, as a crash here would.
                let takes = attempts.extract_if(.., |attempt| {
                    attempt.is_take() && !crate::planted!("drawn-ticket-outlives-confirming")
                });
                for pending in takes.filter_map(|attempt| attempt.pending) {
                    at_hand.keep_pending(pending, conn.now());
                }
                lacking.0 = 0;
            }
            let mut work = WorkList::new();
            due.iter().for_each(|cas_op| cas_op.add_to(&mut work));
            let posted: Vec<_> = attempts.iter().map(|a| a.post(conn, &mut work)).collect();
            let takes = TicketRequest::from_head(conn, &mut work, lacking.0, own, request.waiting);
            let gives = (lacking.1 > 0).then(|| {
                TicketRequest::from_tail(conn, &mut work, lacking.1, request.short, request.waiting)
            });
            if work.is_empty() {
                break;
            }

            self.in_doubt = attempts.iter().map(|attempt| attempt.claim).collect();
            let replies = conn.post_and_read_counters(work).await?;
            self.in_doubt.clear();
            due.clear();

            let unreadable = self.unreadable.len();
            attempts = (attempts.into_iter().zip(posted))
                .filter_map(|(attempt, posted)| {
                    let found = self.apply(conn, attempt, posted, &replies)?;
                    has_reached_givers |= attempt.extra_tries > 0 && found.is_filling();
                    if leaves_other_laps && attempt.is_take() && found.state == SlotState::Full {
                        return None;
                    }
                    attempt.retry(conn, found, owner_tag, at_hand)
                })
                .collect();
            let retries = attempts.len();
            attempts.extend(takes.iter().flat_map(|draw| draw.tickets(conn, &replies)).map(take));
            let has_lost_race = takes.is_some() && attempts.len() == retries;
            for ticket in
                gives.iter().flat_map(|ticket_request| ticket_request.tickets(conn, &replies))
            {
                own.get_or_insert(ticket);
                attempts.push(give(ticket));
            }

            let overlooks_it = crate::planted!("second-look-comes-late") && self.taking.is_empty();
            // A batch that is readable at the second look counts as won, or we would take one too many.
            self.read_again(conn, unreadable).await?;

            // Some success in each direction is enough: the caller comes back for more. A taker that
            // has caught up with the givers draws no more, since it would only skip their batches.
            let again = |is_take: bool, none_won: bool, count: usize| {
                let none_left = attempts.iter().all(|attempt| attempt.is_take() != is_take);
                if trip < TICKET_TRIPS_MAX && none_won && none_left { count } else { 0 }
            };
            let has_none = self.taking.is_empty() || overlooks_it;
            // Nor does a far one that has lost a race. It would lose the next too, and should ask for a turn.
            let keeps_racing =
                !(has_lost_race && is_far_away(conn)) || crate::planted!("far-taker-keeps-racing");
            lacking = (
                again(true, has_none && !has_reached_givers && keeps_racing, request.takes),
                again(false, self.filling.len() == filled, request.gives),
            );
            // Near givers can lap a small ring within a distant one's round trip. Its waiting grabs
            // must not wait for one try after another.
            if is_outrun && lacking.0 == 0 {
                lacking.1 = 0;
            }
        }
        at_hand.found_no_room = request.gives > 0 && self.filling.len() == filled;
        // A distant giver that ran out of time would do so for ever, if it next looked for room first.
        at_hand.found_no_room &= conn.now() <= request.until;
        at_hand.found_no_room &= !is_outrun;
        assert!(self.filling.len() <= filled + request.gives, "more slots than can be filled");
        Ok(())
    }

    /// Records an attempt that won. For an attempt that lost, gives the word that the CAS found.
    fn apply(
        &mut self,
        conn: &Connection,
        attempt: Attempt,
        (found, body): (Word, Option<Bytes>),
        replies: &Replies,
    ) -> Option<Slot> {
        let (found, claim) = (replies.word(found), attempt.claim);
        if found != attempt.expect.word()
            && !(crate::planted!("taker-trusts-ticket") && attempt.is_take())
        {
            return Some(Slot::from_word(found));
        }
        let decode = |body| conn.layout.decode_body(claim.slot, claim.word.stamp, body);
        match body.map(|body| decode(replies.bytes(body))) {
            None => self.filling.push(claim),
            Some(Some(ids)) => self.taking.push((claim, ids)),
            Some(None) => self.unreadable.push(claim),
        }
        None
    }

    /// Reads the `unreadable` bodies from the `first` on once more. The earlier READ may have
    /// overtaken the CAS that claimed the slot, and have come before the giver's WRITE.
    async fn read_again(&mut self, conn: &Connection, first: usize) -> Result<(), Fault> {
        if self.unreadable.len() == first || crate::planted!("body-read-once") {
            return Ok(());
        }
        let (layout, mut work) = (&conn.layout, WorkList::labelled("take.claim"));
        let read = |claim: &SlotRef| work.read(layout.body(claim.slot), layout.body_len());
        let reads: Vec<_> = self.unreadable[first..].iter().map(read).collect();
        let replies = conn.post(work).await?;
        for (claim, read) in self.unreadable.split_off(first).into_iter().zip(reads) {
            match layout.decode_body(claim.slot, claim.word.stamp, replies.bytes(read)) {
                Some(ids) => {
                    conn.took(Branch::BodyReadAgain);
                    self.taking.push((claim, ids));
                }
                None => self.unreadable.push(claim),
            }
        }
        Ok(())
    }

    /// The batches that a commit would add to the ledger.
    pub fn taken(&self) -> impl Iterator<Item = &[u32]> {
        self.taking.iter().filter(|_| !self.is_merge).map(|(_, ids)| &ids[..])
    }

    /// The pages that a commit would move from slot to slot.
    pub fn merged(&self) -> Vec<u32> {
        self.taking.iter().filter(|_| self.is_merge).flat_map(|(_, ids)| ids).copied().collect()
    }

    /// The claims that a commit would cover.
    pub fn moves(&self) -> impl Iterator<Item = SlotRef> {
        let takes = self.taking.iter().map(|(slot_ref, _)| slot_ref);
        let open =
            self.handed_over.iter().filter(|_| !crate::planted!("record-omits-an-open-take"));
        open.chain(takes).chain(&self.filling).copied()
    }
}
