//! Claiming slots: steps 1 and 2 of a take and of a give, sharing their round trips.

use keelring_verbs::{Batch, Bytes, Replies, Word};

use super::Place;
use super::ticket::Draw;
use crate::layout::{Mark, Slot, SlotState, Stamp};
use crate::{Branch, Fault, Remote};

/// Round trips in which new tickets may be drawn.
const DRAWS_MAX: usize = 6;

/// Round trips in all. The last ones only use up tickets that are already drawn.
const TRIPS_MAX: usize = DRAWS_MAX + 1 + PATIENCE as usize;

/// A taker that is just behind a giver tries the slot this many more times, which is as long as a
/// give takes. Otherwise hungry takers would make a straggler of every batch.
const PATIENCE: u8 = 3;

/// The slots that a client would like to claim.
#[derive(Debug, Default)]
pub(crate) struct Wish {
    /// FULL slots to find by ticket.
    pub takes: usize,
    /// FULL slots that a sweep has found already.
    pub stragglers: Vec<Place>,
    /// EMPTY slots.
    pub gives: usize,
    /// Whether the batch to give is short.
    pub short: bool,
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
}

impl Attempt {
    fn take(Place { slot, word }: Place, mark: Mark) -> Attempt {
        let claim = Place { slot, word: Slot { state: SlotState::Taking(mark), ..word } };
        Attempt { expect: word, claim, patience: PATIENCE }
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
    fn retry(self, remote: &Remote, found: Slot, mark: Mark) -> Option<Attempt> {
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
                remote.took(if self.is_take() { Branch::TakerPassed } else { Branch::GiverPassed });
                None
            }
        }
    }
}

impl Claims {
    /// Claims what it can of `wish`, in two round trips if nobody is in the way.
    pub async fn acquire(&mut self, remote: &Remote, mark: Mark, wish: Wish) -> Result<(), Fault> {
        let mut attempts: Vec<Attempt> =
            wish.stragglers.iter().map(|&place| Attempt::take(place, mark)).collect();
        for trip in 0..TRIPS_MAX {
            let mut batch = Batch::new();
            let posted: Vec<_> = attempts.iter().map(|a| a.post(remote, &mut batch)).collect();

            // Step 1. Some success in each direction is enough: the caller comes back for more.
            let (mut takes, mut gives) = (None, None);
            if trip < DRAWS_MAX {
                if self.taking.is_empty() && !attempts.iter().any(Attempt::is_take) {
                    takes = Draw::from_head(remote, &mut batch, wish.takes);
                }
                if wish.gives > 0
                    && self.filling.is_empty()
                    && attempts.iter().all(Attempt::is_take)
                {
                    gives = Some(Draw::from_tail(remote, &mut batch, wish.gives, wish.short));
                }
            }
            if batch.is_empty() {
                break;
            }

            self.in_doubt = attempts.iter().map(|attempt| attempt.claim).collect();
            let replies = remote.post_and_look(batch).await?;
            self.in_doubt.clear();

            attempts = (attempts.into_iter().zip(posted))
                .filter_map(|(attempt, posted)| self.judge(remote, mark, attempt, posted, &replies))
                .collect();
            for (slot, stamp) in places(remote, takes, &replies) {
                let word = Slot { state: SlotState::Full, stamp };
                attempts.push(Attempt::take(Place { slot, word }, mark));
            }
            for (slot, stamp) in places(remote, gives, &replies) {
                attempts.push(Attempt {
                    expect: Slot { state: SlotState::Empty, stamp: stamp.previous() },
                    claim: Place { slot, word: Slot { state: SlotState::Filling(mark), stamp } },
                    patience: 0,
                });
            }
        }
        Ok(())
    }

    /// Books an attempt that won, or says how to try again.
    fn judge(
        &mut self,
        remote: &Remote,
        mark: Mark,
        attempt: Attempt,
        (found, body): (Word, Option<Bytes>),
        replies: &Replies,
    ) -> Option<Attempt> {
        let (found, claim) = (replies.word(found), attempt.claim);
        if found != attempt.expect.word() {
            return attempt.retry(remote, Slot::from_word(found), mark);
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

/// The slots and laps that a draw's tickets name.
fn places(
    remote: &Remote,
    draw: Option<Draw>,
    replies: &Replies,
) -> impl Iterator<Item = (u32, Stamp)> {
    draw.into_iter().flat_map(move |draw| {
        draw.tickets(remote, replies).map(move |ticket| remote.layout.locate(draw.lane, ticket))
    })
}
