//! Claiming slots: steps 1 and 2 of a take and of a give, sharing their round trips.

use keelring_verbs::{Batch, Bytes, Replies, Word};

use super::Place;
use super::ticket::{Draw, Early, Ticket, Tickets};
use crate::layout::{Mark, Slot, SlotState};
use crate::remote::Swap;
use crate::{Branch, Fault, Instant, Remote};

/// Round trips in which new tickets may be drawn.
const DRAWS_MAX: usize = 6;

/// Round trips in all. The last ones only use up tickets that are already drawn.
const TRIPS_MAX: usize = DRAWS_MAX + 1 + PATIENCE as usize;

/// A taker that is just behind a giver tries the slot this many more times, which is as long as a
/// give takes. Otherwise hungry takers would make a straggler of every batch.
const PATIENCE: u8 = 3;

/// The slots that a client would like to claim.
#[derive(Debug, Default)]
pub(crate) struct Request {
    /// FULL slots to find by ticket.
    pub takes: usize,
    /// FULL slots that a sweep has found already.
    pub stragglers: Vec<Place>,
    /// EMPTY slots.
    pub gives: usize,
    /// Whether the batch to give is short.
    pub short: bool,
    /// Nothing is claimed after this.
    pub until: Instant,
}

/// A seat's claims that are not committed yet. They outlive a broken session.
#[derive(Debug, Default)]
pub(crate) struct Claims {
    /// TAKING slots, and their batches.
    pub taking: Vec<(Place, Vec<u32>)>,
    /// FILLING slots.
    pub filling: Vec<Place>,
    /// TAKING slots whose bodies failed their checksums.
    pub unreadable: Vec<Place>,
    /// Claims that were posted and not answered.
    pub in_doubt: Vec<Place>,
}

/// A CAS that would claim a slot.
#[derive(Clone, Copy)]
struct Attempt {
    expect: Slot,
    claim: Place,
    patience: u8,
    /// The ticket to keep for a later trade, if its giver takes longer than our patience.
    early: Option<Early>,
}

impl Attempt {
    fn take(Place { slot, word }: Place, mark: Mark) -> Attempt {
        let claim = Place { slot, word: Slot { state: SlotState::Taking(mark), ..word } };
        Attempt { expect: word, claim, patience: 0, early: None }
    }

    fn take_at(remote: &Remote, early: Early, mark: Mark) -> Attempt {
        let (slot, stamp) = remote.layout.locate(early.ticket.lane, early.ticket.number);
        let place = Place { slot, word: Slot { state: SlotState::Full, stamp } };
        // Among rivals, trying again at once would only slow the giver.
        let patience = if remote.rivals() > 0 { 0 } else { PATIENCE };
        Attempt { patience, early: Some(early), ..Attempt::take(place, mark) }
    }

    fn give_at(remote: &Remote, ticket: Ticket, mark: Mark) -> Attempt {
        let (slot, stamp) = remote.layout.locate(ticket.lane, ticket.number);
        Attempt {
            expect: Slot { state: SlotState::Empty, stamp: stamp.previous() },
            claim: Place { slot, word: Slot { state: SlotState::Filling(mark), stamp } },
            patience: 0,
            early: None,
        }
    }

    fn is_take(&self) -> bool {
        !self.claim.word.is_filling()
    }

    /// Step 2. A crash after a take's CAS leaves the batch in a marked slot, which anyone may
    /// make FULL again once our tenure is closed. A crash after a give's CAS leaves a marked slot
    /// that holds no page, and is set aside with our seat.
    fn post(&self, remote: &Remote, batch: &mut Batch) -> (Word, Option<Bytes>) {
        let (layout, Place { slot, word }) = (&remote.layout, self.claim);
        batch.label(if self.is_take() { "take.claim" } else { "give.claim" });
        let found = batch.cas(layout.slot(slot), self.expect.word(), word.word());
        (found, self.is_take().then(|| batch.read(layout.body(slot), layout.body_len())))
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
        remote: &Remote,
        found: Slot,
        mark: Mark,
        at_hand: &mut Tickets,
    ) -> Option<Attempt> {
        match found.state {
            SlotState::Full if self.is_take() => {
                remote.took(Branch::TakerMetOtherLap);
                Some(Attempt::take(Place { word: found, ..self.claim }, mark))
            }
            SlotState::Empty if !self.is_take() && found.stamp.is_before(self.claim.word.stamp) => {
                Some(Attempt { expect: found, ..self })
            }
            _ if self.patience > 0 && self.is_ahead_of_giver(found) => {
                Some(Attempt { patience: self.patience - 1, ..self })
            }
            _ => {
                if let Some(early) = self.early.filter(|_| self.is_ahead_of_giver(found)) {
                    remote.took(Branch::TicketKept);
                    at_hand.keep_early(early, remote.now());
                }
                remote.took(if self.is_take() { Branch::TakerPassed } else { Branch::GiverPassed });
                None
            }
        }
    }
}

impl Claims {
    /// Claims what it can of `request`. If nobody is in the way, that takes one round trip with
    /// tickets at hand, and two without. The swaps that are `due` go along with the first.
    pub async fn acquire(
        &mut self,
        remote: &Remote,
        mark: Mark,
        request: Request,
        (at_hand, due): (&mut Tickets, &mut Vec<Swap>),
    ) -> Result<(), Fault> {
        let take = |ticket| Attempt::take_at(remote, Early::new(ticket, remote.now()), mark);

        let give = |ticket| Attempt::give_at(remote, ticket, mark);
        // A giver that is this slow may be dead, and must not keep us from the slots behind its own.
        let retry = |early| Attempt { patience: 0, ..Attempt::take_at(remote, early, mark) };
        let early = at_hand.for_retries(remote.now(), request.takes);
        let takes = at_hand.for_takes(request.takes - early.len());
        let gives = at_hand.for_gives(remote, if request.short { 0 } else { request.gives });
        let mut lacking = (request.takes - early.len() - takes.len(), request.gives - gives.len());
        let stragglers = request.stragglers.iter().map(|&place| Attempt::take(place, mark));
        let mut attempts: Vec<Attempt> = stragglers
            .chain(early.into_iter().map(retry))
            .chain(takes.into_iter().map(take))
            .chain(gives.into_iter().map(give))
            .collect();

        let mut own = None;
        for trip in 1..=TRIPS_MAX {
            if remote.now() > request.until {
                break;
            }
            let mut batch = Batch::new();
            due.iter().for_each(|swap| swap.add_to(&mut batch));
            let posted: Vec<_> = attempts.iter().map(|a| a.post(remote, &mut batch)).collect();
            let takes = Draw::from_head(remote, &mut batch, lacking.0, own);
            let gives = (lacking.1 > 0)
                .then(|| Draw::from_tail(remote, &mut batch, lacking.1, request.short));
            if batch.is_empty() {
                break;
            }

            self.in_doubt = attempts.iter().map(|attempt| attempt.claim).collect();
            let replies = remote.post_and_look(batch).await?;
            self.in_doubt.clear();
            due.clear();

            attempts = (attempts.into_iter().zip(posted))
                .filter_map(|(attempt, posted)| {
                    let found = self.book(remote, attempt, posted, &replies)?;
                    attempt.retry(remote, found, mark, at_hand)
                })
                .collect();
            attempts.extend(takes.iter().flat_map(|draw| draw.tickets(remote, &replies)).map(take));
            for ticket in gives.iter().flat_map(|draw| draw.tickets(remote, &replies)) {
                own.get_or_insert(ticket);
                attempts.push(give(ticket));
            }

            // Some success in each direction is enough: the caller comes back for more. Among rivals
            // only the first draw is repeated, since it went by counters that were a tick old.
            let again = |is_take: bool, none_won: bool, count: usize| {
                let none_left = attempts.iter().all(|attempt| attempt.is_take() != is_take);
                if trip < DRAWS_MAX && none_won && none_left { count } else { 0 }
            };
            lacking = (
                again(
                    true,
                    self.taking.is_empty() && (trip == 1 || !remote.is_contested()),
                    request.takes,
                ),
                again(false, self.filling.is_empty(), request.gives),
            );
        }
        Ok(())
    }

    /// Books an attempt that won, or gives the word that made it lose.
    fn book(
        &mut self,
        remote: &Remote,
        attempt: Attempt,
        (found, body): (Word, Option<Bytes>),
        replies: &Replies,
    ) -> Option<Slot> {
        let (found, claim) = (replies.word(found), attempt.claim);
        if found != attempt.expect.word() {
            return Some(Slot::from_word(found));
        }
        let decode = |body| remote.layout.decode_body(claim.slot, claim.word.stamp, body);
        match body.map(|body| decode(replies.bytes(body))) {
            None => self.filling.push(claim),
            Some(Some(ids)) => self.taking.push((claim, ids)),
            Some(None) => self.unreadable.push(claim),
        }
        None
    }

    /// The claims that a commit would cover.
    pub fn moves(&self) -> impl Iterator<Item = Place> {
        self.taking.iter().map(|(place, _)| *place).chain(self.filling.iter().copied())
    }
}
