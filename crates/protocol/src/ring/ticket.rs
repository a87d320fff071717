//! Drawing tickets from a lane's head or tail.
//!
//! Nothing is ever subtracted from a counter. A client that stops after a draw leaves a skipped
//! batch or a hole, and the sweep deals with both.

use keelring_verbs::{Replies, Word, WorkList};

use super::SlotRef;
use super::wait_list::{Waiting, announce_distance, distance, is_far_away, is_outrun};
use crate::base::tuning::{DEEP_LANE, TICKET_KEPT_FOR};
use crate::connection::Lane;
use crate::layout::{Layout, MOVES_MAX, OwnerTag, Slot, SlotState};
use crate::{Branch, Connection, Fault, Instant};

/// The most slots of each lane that a giver reads in search of room. All lanes fit in one work list.
const LOOK_AHEAD: u64 = 2048;

/// No giver is so many laps ahead of a tail, unless a bit of a counter has flipped.
const STRAY_LAPS: u32 = 1 << 8;

/// The slots that a client would like to claim.
#[derive(Default)]
pub struct WantedSlots<'a> {
    /// How many FULL slots to find by ticket.
    pub takes: usize,
    /// Whether a grab is waiting for those.
    pub is_urgent: bool,
    /// Says whether the takes have been called off. No draw or claim is then posted for them.
    pub is_called_off: Option<&'a dyn Fn() -> bool>,
    /// Who is waiting for the ring's batches.
    pub waiting: Waiting,
    /// FULL slots that a sweep has found already.
    pub skipped_batches: Vec<SlotRef>,
    /// How many EMPTY slots to find by ticket.
    pub gives: usize,
    /// Whether the batch to give is short.
    pub short: bool,
    /// No claim is posted after this time.
    pub until: Instant,
}

impl WantedSlots<'_> {
    /// How many batches to take in all.
    pub fn batches(&self) -> usize {
        self.takes + self.skipped_batches.len()
    }
}

/// A position in a lane.
#[derive(Clone, Copy, Debug)]
pub struct Ticket {
    pub lane: u32,
    pub number: u64,
}

impl Ticket {
    /// The ticket's slot, as it is once a taker has claimed it.
    pub fn claim(self, layout: &Layout, owner_tag: OwnerTag) -> SlotRef {
        let (slot, stamp) = layout.locate(self.lane, self.number);
        SlotRef { slot, word: Slot { state: SlotState::Taking(owner_tag), stamp } }
    }
}

/// A ticket for taking that is kept for a while if its giver has not finished. If the taker dropped
/// the ticket, the giver's batch would lie behind the head, and only a sweep would find it.
#[derive(Clone, Copy, Debug)]
pub(super) struct PendingTicket {
    pub ticket: Ticket,
    until: Instant,
}

impl PendingTicket {
    pub fn new(ticket: Ticket, now: Instant) -> PendingTicket {
        PendingTicket { ticket, until: now + TICKET_KEPT_FOR }
    }
}

/// What one transaction's tickets leave for the next.
#[derive(Default)]
pub struct Tickets {
    /// Tickets for taking that came too early for their givers.
    pending: Vec<PendingTicket>,
    /// Tickets that were drawn along with a commit or a renewal, for the claims that follow.
    pub(super) for_taking: Vec<Ticket>,
    pub(super) for_giving: Vec<Ticket>,
    /// Whether every ticket of the last attempt to give led to an occupied slot.
    pub(super) found_no_room: bool,
}

/// The draws on one work list, from a head and from a tail.
pub struct Draws([Option<TicketRequest>; 2]);

impl Tickets {
    /// Adds the first draws for the `wanted` slots to a list that will read the counters.
    pub fn draw(&self, conn: &Connection, work: &mut WorkList, wanted: &WantedSlots) -> Draws {
        let WantedSlots { takes, gives, short, waiting, is_called_off, .. } = *wanted;
        let is_called_off = takes > 0 && is_called_off.is_some_and(|is_called_off| is_called_off());
        let takes = if is_called_off { 0 } else { takes.saturating_sub(self.pending.len()) };
        Draws([
            TicketRequest::from_head(conn, work, takes, None, waiting),
            (gives > 0 && !self.found_no_room)
                .then(|| TicketRequest::from_tail(conn, work, gives, short, waiting)),
        ])
    }

    /// Keeps the tickets of those draws.
    pub fn receive(&mut self, conn: &Connection, Draws(draws): Draws, replies: &Replies) {
        for (draw, tickets) in draws.iter().zip([&mut self.for_taking, &mut self.for_giving]) {
            tickets.clear();
            tickets.extend(draw.iter().flat_map(|draw| draw.tickets(conn, replies)));
        }
    }

    /// Drops those tickets. That leaves skipped batches and holes, as a crash after any draw does.
    pub fn discard(&mut self) {
        self.for_taking.clear();
        self.for_giving.clear();
    }

    /// How many pending tickets are worth another try. Old tickets do not count, or an idle client
    /// would take a dry ring for stocked, and keep its reserve for ever.
    pub fn due_for_retry(&self, now: Instant) -> usize {
        self.pending
            .iter()
            .filter(|pending| now < pending.until || crate::planted!("old-tickets-count"))
            .count()
    }

    /// Takes over a ticket that a worker has drawn, for the next take.
    pub fn keep(&mut self, ticket: Ticket, now: Instant) {
        if self.pending.len() < MOVES_MAX {
            self.pending.push(PendingTicket::new(ticket, now));
        }
    }

    pub(super) fn keep_pending(&mut self, pending: PendingTicket, now: Instant) {
        self.pending.extend((now < pending.until).then_some(pending));
    }

    pub(super) fn for_retries(&mut self, count: usize) -> Vec<PendingTicket> {
        self.pending.drain(..count.min(self.pending.len())).collect()
    }
}

/// Moves each lane's tail to the next slot that a giver can claim.
///
/// Skipped batches and quarantined slots can form a long run ahead of a tail. Tickets would pass
/// that run only one slot at a time. A crash here leaves nothing, since no ticket is kept.
///
/// A flipped bit can carry a counter so far that its stamps wrap, and seem older than every slot's. The tail then skips
/// the laps until they agree again.
pub(super) async fn pass_occupied_slots(conn: &Connection) -> Result<(), Fault> {
    let (layout, lanes, mut work) = (&conn.layout, conn.lanes().clone(), WorkList::new());
    let len = u64::from(layout.lane_len);
    work.label("give.draw");
    let mut read = |(lane, seen): (u32, &Lane)| {
        let count = (len - seen.tail % len).min(LOOK_AHEAD);
        work.read(layout.slot(layout.locate(lane, seen.tail).0), 8 * count as usize)
    };
    let reads: Vec<_> = (0..).zip(&lanes).map(&mut read).collect();
    let replies = conn.post(work).await?;

    let mut work = WorkList::labelled("give.draw");
    for ((lane, seen), read) in (0..).zip(lanes).zip(reads) {
        let (_, stamp) = layout.locate(lane, seen.tail);
        let is_occupied = |word: &Slot| !word.may_be_filled_under(stamp);
        let run = replies.words(read).map(Slot::from_word).take_while(is_occupied).count() as u64;
        let empty =
            replies.words(read).map(Slot::from_word).find(|it| it.state == SlotState::Empty);
        let laps = empty
            .filter(|it| !it.stamp.is_before(stamp))
            .map(|it| it.stamp.0.wrapping_sub(stamp.0));
        let laps = laps.filter(|&it| it > STRAY_LAPS && !crate::planted!("wrapped-tail-stays"));
        let run = laps.map_or(run, |laps| u64::from(laps) * len);
        if run > 0 {
            // If this loses, other givers are moving the tail.
            work.cas(layout.tail(lane), seen.tail, seen.tail.saturating_add(run));
        }
    }
    if !work.is_empty() {
        conn.post_and_read_counters(work).await?;
    }
    Ok(())
}

/// A draw that has been added to a work list.
pub(super) struct TicketRequest {
    lane: u32,
    count: u64,
    old: Word,
    kind: TicketKind,
}

enum TicketKind {
    Head,
    /// The head that the CAS expects, and the tickets that it passes over.
    HeadIfStill(u64, u64),
    Tail,
    /// Far takers draw blindly, so a crowd of them can carry the head past every ticket of a far giver. That giver
    /// keeps such a ticket, and a sweep finds its batch.
    TailInACrowd,
}

impl TicketRequest {
    /// Draws up to `count` tickets for taking, unless every lane looks empty. It stops short of
    /// `own`, a ticket with which we have yet to give.
    ///
    /// A distant client at the front of the wait list draws from the first lane that has a batch, by
    /// FAA. The others leave one batch there, so that draw succeeds however far they move the head.
    /// A client that is [outrun](is_outrun) draws from lane 0 whatever it saw, since givers fill that first.
    pub fn from_head(
        conn: &Connection,
        work: &mut WorkList,
        count: usize,
        own: Option<Ticket>,
        waiting: Waiting,
    ) -> Option<TicketRequest> {
        if count == 0 {
            return None;
        }
        let lanes = conn.lanes();
        let is_distant_front = waiting.ahead == Some(0)
            && distance(conn).is_some()
            && !crate::planted!("distant-waiter-races");
        let yields = !is_distant_front && waiting.must_yield(conn.now());
        let first = lanes.iter().position(|lane| lane.depth() > 0);
        let depth = |&lane: &usize| {
            let own = own.filter(|own| own.lane as usize == lane).map_or(u64::MAX, |at| at.number);
            let kept = u64::from(first == Some(lane) && yields);
            (lanes[lane].depth() - kept).min(own.saturating_sub(lanes[lane].head))
        };
        let ours = first.filter(|lane| is_distant_front && (1..DEEP_LANE).contains(&depth(lane)));
        if waiting.is_raced && is_outrun(conn) && conn.depth() < DEEP_LANE {
            work.label("take.draw");
            announce_distance(conn, work, true);
            let old = work.faa(conn.layout.head(0), 1);
            return Some(TicketRequest { lane: 0, count: 1, old, kind: TicketKind::Head });
        }
        let count = if ours.is_some() { count.min(1) } else { count };
        let pair = [conn.pick(lanes.len()), conn.pick(lanes.len())];
        let deeper = pair.into_iter().max_by_key(depth).filter(|lane| depth(lane) > 0);
        let lane = ours.or(deeper).or_else(|| (0..lanes.len()).max_by_key(depth))?;
        let (head, depth) = (lanes[lane].head, depth(&lane));
        let count = depth.min(count as u64).min(conn.layout.lane_len.into());
        if count == 0 {
            return None;
        }
        work.label("take.draw");
        if waiting.ahead.is_some() {
            announce_distance(conn, work, true);
        }
        let address = conn.layout.head(lane as u32);
        // Givers that find no room can run the tail many laps ahead. The last lap before the tail
        // names every slot, so the head may skip the earlier laps.
        let surplus = (lanes[lane].tail - head).saturating_sub(conn.layout.lane_len.into());
        let (old, kind) = if surplus == 0 && (ours.is_some() || depth >= DEEP_LANE + count) {
            (work.faa(address, count), TicketKind::Head)
        } else {
            (
                work.cas(address, head, head + surplus + count),
                TicketKind::HeadIfStill(head, surplus),
            )
        };
        Some(TicketRequest { lane: lane as u32, count, old, kind })
    }

    /// Draws `count` tickets for giving. A short batch goes to the shallowest lane.
    ///
    /// While a distant waiter is running, the first lane is filled first. That waiter chooses its lane
    /// a round trip before it draws, so the batch that is left for it must always be in the same lane.
    pub fn from_tail(
        conn: &Connection,
        work: &mut WorkList,
        count: usize,
        short: bool,
        waiting: Waiting,
    ) -> TicketRequest {
        let lanes = conn.lanes();
        let depth = |lane: &usize| lanes[*lane].depth();
        let pair = [conn.pick(lanes.len()), conn.pick(lanes.len())];
        let mut lane = std::cmp::min_by_key(pair[0], pair[1], depth);
        if short && depth(&lane) >= conn.layout.shallow.into() {
            lane = (0..lanes.len()).min_by_key(depth).unwrap_or(lane);
        }
        if is_outrun(conn) && conn.depth() < DEEP_LANE.min(conn.layout.shallow.into()) {
            // A ticket that stays unfilled for so long must not pass for the batch that is left there.
            lane = lanes.len() - 1;
        } else if conn.now() < waiting.distant_until && depth(&0) == 0 {
            lane = 0;
        }
        work.label("give.draw");
        let (address, seen) = (conn.layout.tail(lane as u32), lanes[lane]);
        if seen.tail < seen.head {
            conn.took(Branch::TailPulledUp);
            work.cas(address, seen.tail, seen.head);
            work.fence();
        }
        let count = count as u64;
        let is_in_a_crowd = is_far_away(conn)
            && waiting.others >= 2
            && !crate::planted!("far-giver-races-the-head");
        TicketRequest {
            lane: lane as u32,
            count,
            old: work.faa(address, count),
            kind: if is_in_a_crowd { TicketKind::TailInACrowd } else { TicketKind::Tail },
        }
    }

    /// The tickets that are worth trying, given the counters that were read behind the draw.
    pub fn tickets(&self, conn: &Connection, replies: &Replies) -> impl Iterator<Item = Ticket> {
        let first = replies.word(self.old);
        let end = first.saturating_add(self.count);
        let seen = conn.lanes()[self.lane as usize];
        let numbers = match self.kind {
            TicketKind::HeadIfStill(head, _) if head != first => {
                conn.took(Branch::HeadRaceLost);
                0..0
            }
            TicketKind::Head if end > seen.tail => {
                conn.took(Branch::HeadOvershot);
                first..seen.tail
            }
            TicketKind::HeadIfStill(_, surplus @ 1..) => {
                conn.took(Branch::HeadPulledUp);
                first + surplus..end + surplus
            }
            TicketKind::Head | TicketKind::HeadIfStill(..) => first..end,
            TicketKind::TailInACrowd => first..end,
            // No taker would draw a ticket that the head has already passed, so we do not give
            // there.
            TicketKind::Tail => first.max(seen.head)..end,
        };
        numbers.map(|number| Ticket { lane: self.lane, number })
    }
}
