//! Drawing tickets from a lane's head or tail.
//!
//! Nothing is ever subtracted from a counter. A client that stops after a draw leaves a straggler
//! or a hole, and the sweep deals with both.

use std::time::Duration;

use keelring_verbs::{Batch, Replies, Word};

use crate::layout::MOVES_MAX;
use crate::{Branch, Instant, Remote};

/// A lane with fewer batches than this is drawn from by CAS, which cannot pass the tail.
const DEEP: u64 = 16;

/// An early ticket is tried again after the first of these, and dropped after the second.
const RETRY: Duration = Duration::from_millis(10);
const KEPT_FOR: Duration = Duration::from_millis(400);

/// A position in a lane.
#[derive(Clone, Copy, Debug)]
pub(super) struct Ticket {
    pub lane: u32,
    pub number: u64,
}

/// A ticket for taking that is kept for a while if its giver has not finished. To drop it would
/// make a straggler of the batch.
#[derive(Clone, Copy, Debug)]
pub(super) struct Early {
    pub ticket: Ticket,
    until: Instant,
}

impl Early {
    pub fn new(ticket: Ticket, now: Instant) -> Early {
        Early { ticket, until: now + KEPT_FOR }
    }
}

fn is_ripe(&(early, tried_at): &(Early, Instant), now: Instant) -> bool {
    (tried_at + RETRY..early.until).contains(&now)
}

/// Tickets that were drawn along with one commit for the next, which then saves a round trip.
#[derive(Default)]
pub(crate) struct Tickets {
    takes: Vec<Ticket>,
    gives: Vec<Ticket>,
    /// Tickets for taking that came too early for their givers, and when each was last tried.
    early: Vec<(Early, Instant)>,
}

/// The draws that will top up [`Tickets`].
pub(crate) struct Draws([Option<Draw>; 2]);

impl Tickets {
    /// Adds draws that leave enough tickets for another trade of about this size.
    pub fn draw(&self, remote: &Remote, batch: &mut Batch, takes: usize, gives: usize) -> Draws {
        let lacking = |used: usize, left: &[Ticket]| {
            (used + usize::from(used > 1)).min(MOVES_MAX).saturating_sub(left.len())
        };
        let (takes, gives) = (lacking(takes, &self.takes), lacking(gives, &self.gives));
        let gives = (gives > 0).then(|| Draw::from_tail(remote, batch, gives, false));
        Draws([Draw::from_head(remote, batch, takes, None), gives])
    }

    pub fn keep(&mut self, remote: &Remote, Draws(draws): Draws, replies: &Replies) {
        for (tickets, draw) in [&mut self.takes, &mut self.gives].into_iter().zip(draws) {
            tickets.extend(draw.iter().flat_map(|draw| draw.tickets(remote, replies)));
        }
    }

    /// How many early tickets are worth another try.
    pub fn ripe(&self, now: Instant) -> usize {
        self.early.iter().filter(|early| is_ripe(early, now)).count()
    }

    pub(super) fn keep_early(&mut self, early: Early, now: Instant) {
        self.early.retain(|(early, _)| now < early.until);
        self.early.push((early, now));
    }

    pub(super) fn for_retries(&mut self, now: Instant, count: usize) -> Vec<Early> {
        let ripe = self.early.extract_if(.., |early| is_ripe(early, now));
        ripe.take(count).map(|(early, _)| early).collect()
    }

    pub(super) fn for_takes(&mut self, count: usize) -> Vec<Ticket> {
        self.takes.drain(..count.min(self.takes.len())).collect()
    }

    pub(super) fn for_gives(&mut self, remote: &Remote, count: usize) -> Vec<Ticket> {
        self.gives.retain(|ticket| ticket.number >= remote.lanes()[ticket.lane as usize].head);
        self.gives.drain(..count.min(self.gives.len())).collect()
    }
}

/// A draw that has been added to a batch.
pub(super) struct Draw {
    lane: u32,
    count: u64,
    old: Word,
    kind: Kind,
}

enum Kind {
    Head,
    /// The head that the CAS expects, and the tickets that it passes over.
    HeadIfStill(u64, u64),
    Tail,
}

impl Draw {
    /// Draws up to `count` tickets for taking, unless every lane looks empty. It stops short of
    /// `own`, a ticket with which we have yet to give.
    pub fn from_head(
        remote: &Remote,
        batch: &mut Batch,
        count: usize,
        own: Option<Ticket>,
    ) -> Option<Draw> {
        let lanes = remote.lanes();
        let depth = |&lane: &usize| {
            let own = own.filter(|own| own.lane as usize == lane).map_or(u64::MAX, |at| at.number);
            lanes[lane].depth().min(own.saturating_sub(lanes[lane].head))
        };
        let pair = [remote.pick(lanes.len()), remote.pick(lanes.len())];
        let deeper = pair.into_iter().max_by_key(depth).filter(|lane| depth(lane) > 0);
        let lane = deeper.or_else(|| (0..lanes.len()).max_by_key(depth))?;
        let (head, depth) = (lanes[lane].head, depth(&lane));
        let count = depth.min(count as u64).min(remote.layout.lane_len.into());
        if count == 0 {
            return None;
        }
        batch.label("take.draw");
        let address = remote.layout.head(lane as u32);
        // Givers that find no room run the tail ahead. Its last lap names every slot there is.
        let surplus = (lanes[lane].tail - head).saturating_sub(remote.layout.lane_len.into());
        let (old, kind) = if surplus == 0 && depth >= DEEP + count {
            (batch.faa(address, count), Kind::Head)
        } else {
            (batch.cas(address, head, head + surplus + count), Kind::HeadIfStill(head, surplus))
        };
        Some(Draw { lane: lane as u32, count, old, kind })
    }

    /// Draws `count` tickets for giving. A short batch goes to the shallowest lane.
    pub fn from_tail(remote: &Remote, batch: &mut Batch, count: usize, short: bool) -> Draw {
        let lanes = remote.lanes();
        let depth = |lane: &usize| lanes[*lane].depth();
        let pair = [remote.pick(lanes.len()), remote.pick(lanes.len())];
        let mut lane = std::cmp::min_by_key(pair[0], pair[1], depth);
        if short && depth(&lane) >= remote.layout.shallow.into() {
            lane = (0..lanes.len()).min_by_key(depth).unwrap_or(lane);
        }
        batch.label("give.draw");
        let (address, seen) = (remote.layout.tail(lane as u32), lanes[lane]);
        if seen.tail < seen.head {
            remote.took(Branch::TailPulledUp);
            batch.cas(address, seen.tail, seen.head);
            batch.fence();
        }
        let count = count as u64;
        Draw { lane: lane as u32, count, old: batch.faa(address, count), kind: Kind::Tail }
    }

    /// The tickets that are worth trying, given the counters that were read behind the draw.
    pub fn tickets(&self, remote: &Remote, replies: &Replies) -> impl Iterator<Item = Ticket> {
        let first = replies.word(self.old);
        let end = first.saturating_add(self.count);
        let seen = remote.lanes()[self.lane as usize];
        let numbers = match self.kind {
            Kind::HeadIfStill(head, _) if head != first => {
                remote.took(Branch::HeadRaceLost);
                0..0
            }
            Kind::Head if end > seen.tail => {
                remote.took(Branch::HeadOvershot);
                first..seen.tail
            }
            Kind::HeadIfStill(_, surplus @ 1..) => {
                remote.took(Branch::HeadPulledUp);
                first + surplus..end + surplus
            }
            Kind::Head | Kind::HeadIfStill(..) => first..end,
            // A batch behind the head would be a straggler from the start.
            Kind::Tail => first.max(seen.head)..end,
        };
        if !matches!(self.kind, Kind::Tail) {
            remote.flow.update(|flow| flow.drew(self.count));
        }
        numbers.map(|number| Ticket { lane: self.lane, number })
    }
}
