//! The sweep: what a client does when it needs pages and every head has reached its tail.
//!
//! A *straggler* is a batch behind the head: its taker stopped after drawing the ticket, its giver
//! was passed, or its claim was undone. While the ring has other batches nobody can tell, and the
//! next lap takes it. So nobody sweeps until the ring runs dry, and then the one who needs pages
//! does. The same sweep is the evidence for answering "empty".

use std::ops::Range;
use std::time::Duration;

use keelring_verbs::Batch;

use super::Place;
use crate::layout::{MOVES_MAX, Root, SeatState, Slot, SlotState};
use crate::remote::{CHUNK, Lane, Swap};
use crate::timing::RENEWAL;
use crate::{Branch, Fault, Instant, Remote};

/// A giver has this long to use its ticket before a sweep may close the slot.
const HOLE_AGE: Duration = Duration::from_millis(250);

/// The most holes that one sweep closes, and the most stragglers that it remembers.
const NOTES_MAX: usize = 8 * MOVES_MAX;

/// A batch that is ahead of its head is left to a ticket, unless this many blank ones come first.
const BLANKS_MAX: u64 = 8;

/// How long a look at the seats stands, if it found spare pages and if it found none.
const CENSUS_AGE: [Duration; 2] = [Duration::from_millis(10), Duration::from_millis(200)];

/// What a sweep found.
#[derive(Debug)]
pub(crate) enum Finding {
    /// Batches to take.
    Stragglers(Vec<Place>),
    /// No batch, but pages may be on their way.
    Unsure,
    /// No page is in the ring, on its way there, or idle in another client's reserve.
    Empty,
    /// The same, but for batches that fail their checksums.
    Spoiled,
}

/// One client's memory of its earlier sweeps.
#[derive(Default)]
pub(crate) struct Sweeper {
    /// For each lane, the first ticket whose slot could hold a batch, now or later,
    floors: Vec<u64>,
    /// but for these lanes' tickets. A dead client's claim would otherwise hold a floor down for a
    /// whole quarantine, and every sweep would read up to a lap.
    laggards: Vec<(u32, u64)>,
    /// The tails at some time, and those at least [`HOLE_AGE`] before that.
    recent: (Instant, Vec<Lane>),
    aged: Vec<Lane>,
    census: Option<Census>,
    /// FULL slots that are known to fail their checksums.
    pub spoiled: Vec<Place>,
}

struct Census {
    expires: Instant,
    lanes: Vec<Lane>,
    clean: bool,
}

/// The slots of one sweep that need attention.
#[derive(Default)]
struct Notes {
    full: Vec<Place>,
    /// The straggler that is furthest behind its head, and how far.
    oldest: Option<(u64, Place)>,
    marked: Vec<Place>,
    holes: Vec<Swap>,
    spoiled: bool,
    /// Whether a batch is still ahead of its head, and so is left to a ticket.
    ahead: bool,
    /// How far behind a head a batch may be, and yet be left to a rival that has its ticket.
    spoken_for: u64,
    is_spoken_for: bool,
}

impl Sweeper {
    /// Reads the laggards, and the slots between each lane's floor and its tail as last seen.
    /// `pace` runs between the round trips of a long sweep.
    pub async fn sweep(
        &mut self,
        remote: &Remote,
        mut pace: impl AsyncFnMut() -> Result<(), Fault>,
    ) -> Result<Finding, Fault> {
        let lanes = remote.lanes().clone();
        self.floors.resize(lanes.len(), 0);
        if remote.now() - self.recent.0 >= HOLE_AGE {
            self.aged = std::mem::replace(&mut self.recent, (remote.now(), lanes.clone())).1;
        }

        let spoken_for = remote.taken_by_rivals_in(2 * RENEWAL) / lanes.len() as u64;
        let mut notes = Notes { spoken_for, ..Notes::default() };
        let mut stretches = self.stretches(remote, &lanes).into_iter().peekable();
        loop {
            let mut batch = Batch::new();
            batch.label("sweep");
            let mut reads = Vec::new();
            while let Some((lane, tickets)) = stretches.next_if(|_| batch.reply_len() < CHUNK) {
                let address = remote.layout.slot(remote.layout.locate(lane, tickets.start).0);
                let read = batch.read(address, 8 * (tickets.end - tickets.start) as usize);
                reads.push((lane, tickets, read));
            }
            let replies = remote.post_and_look(batch).await?;
            for (lane, tickets, read) in reads {
                for (ticket, word) in tickets.zip(replies.words(read)) {
                    self.inspect(remote, lane, ticket, Slot::from_word(word), &mut notes);
                }
            }
            if stretches.peek().is_none() {
                break;
            }
            pace().await?;
        }
        self.conclude(remote, lanes, notes).await
    }

    /// The tickets to inspect, cut so that one READ fetches each stretch.
    fn stretches(&mut self, remote: &Remote, lanes: &[Lane]) -> Vec<(u32, Range<u64>)> {
        let len = u64::from(remote.layout.lane_len);
        // Once a tail is a lap ahead, a later ticket names the same slot.
        let counts =
            |&(lane, ticket): &(u32, u64)| ticket >= lanes[lane as usize].tail.saturating_sub(len);
        let laggards = self.laggards.drain(..).filter(counts);
        let mut stretches: Vec<_> = laggards.map(|(lane, at)| (lane, at..at + 1)).collect();
        for (lane, (floor, seen)) in self.floors.iter_mut().zip(lanes).enumerate() {
            *floor = seen.tail.saturating_sub(len).max(*floor);
            let mut start = *floor;
            while start < seen.tail {
                let count = (seen.tail - start).min(len - start % len).min(CHUNK as u64 / 16);
                stretches.push((lane as u32, start..start + count));
                start += count;
            }
        }
        stretches
    }

    fn inspect(&mut self, remote: &Remote, lane: u32, ticket: u64, word: Slot, notes: &mut Notes) {
        let (slot, stamp) = remote.layout.locate(lane, ticket);
        let (place, floor) = (Place { slot, word }, &mut self.floors[lane as usize]);
        let aged = self.aged.get(lane as usize).is_some_and(|aged| ticket < aged.tail);
        // Only a giver with a later ticket can fill a settled slot.
        let settled = word.state == SlotState::Empty && !word.stamp.is_before(stamp);
        let fits = aged && ticket == *floor && self.laggards.len() < NOTES_MAX;
        let lags = !settled && (ticket < *floor || fits);
        if lags {
            remote.took(Branch::LaggardNoted);
            self.laggards.push((lane, ticket));
        }
        *floor += u64::from(ticket == *floor && (settled || lags));

        let head = remote.lanes()[lane as usize].head;
        match word.state {
            SlotState::Empty if settled => {}
            SlotState::Empty => {
                if aged && notes.holes.len() < NOTES_MAX {
                    notes.holes.push(place.swap(&remote.layout, "sweep", Slot { stamp, ..word }));
                }
            }
            SlotState::Full if self.spoiled.contains(&place) => notes.spoiled = true,
            SlotState::Full if ticket >= head => {
                let is_nearest = !std::mem::replace(&mut notes.ahead, true);
                notes.full.extend((is_nearest && ticket - head >= BLANKS_MAX).then_some(place));
            }
            SlotState::Full if head - ticket <= notes.spoken_for => notes.is_spoken_for = true,
            SlotState::Full => {
                if notes.oldest.is_none_or(|(behind, _)| behind < head - ticket) {
                    notes.oldest = Some((head - ticket, place));
                }
                notes.full.extend((notes.full.len() < NOTES_MAX).then_some(place));
            }
            SlotState::Filling(_) | SlotState::Taking(_) => notes.marked.push(place),
        }
    }

    async fn conclude(
        &mut self,
        remote: &Remote,
        lanes: Vec<Lane>,
        mut notes: Notes,
    ) -> Result<Finding, Fault> {
        if remote.swap_all(&notes.holes).await? > 0 {
            remote.took(Branch::HoleClosed);
        }
        let closed = closed_claims(remote, &notes.marked).await?;
        // A closed tenure's FILLING slot holds no page, and stays set aside. Its TAKING slot has a
        // batch that was never committed to its ledger.
        let stuck = closed.iter().filter(|place| !place.word.is_filling());
        let undos: Vec<Swap> = stuck.clone().map(|place| place.undo(&remote.layout)).collect();
        if remote.swap_all(&undos).await? > 0 {
            remote.took(Branch::ClaimUndone);
        }
        notes.full.extend(stuck.map(|&place| Place { word: place.word.undone(), ..place }));

        if !notes.full.is_empty() {
            remote.took(Branch::StragglerFound);
            // Other sweepers have the same list. Start somewhere else than they do.
            let start = remote.pick(notes.full.len());
            notes.full.rotate_left(start);
            // But chance alone could pass one batch over for seconds, while new stragglers come.
            if let Some((_, oldest)) = notes.oldest {
                notes.full.retain(|&place| place != oldest);
                notes.full.insert(0, oldest);
            }
            Ok(Finding::Stragglers(notes.full))
        } else if notes.ahead
            || notes.is_spoken_for
            || closed.len() < notes.marked.len()
            || !self.seats_are_bare(remote, lanes).await?
        {
            Ok(Finding::Unsure)
        } else if notes.spoiled {
            Ok(Finding::Spoiled)
        } else {
            remote.took(Branch::ProvedEmpty);
            Ok(Finding::Empty)
        }
    }

    /// Whether no other seat has spare pages. A page cannot slip from a seat to the ring between
    /// the two readings unseen: its giver would have moved a tail since `lanes` was read.
    async fn seats_are_bare(&mut self, remote: &Remote, lanes: Vec<Lane>) -> Result<bool, Fault> {
        let now = remote.now();
        let still = || *remote.lanes() == lanes && remote.depth() == 0;
        if !still() {
            return Ok(false);
        }
        if let Some(census) = self.census.as_ref().filter(|c| now < c.expires && c.lanes == lanes) {
            return Ok(census.clean);
        }
        let roots = remote.read_roots("sweep").await?;
        let bare = |(seat, root): (u16, &Root)| {
            Some(seat) == remote.own_seat.get()
                || !root.state.is_leased()
                || root.state == SeatState::Live && !root.has_spare
        };
        let clean = (0..).zip(&roots).all(bare) && still();
        self.census = Some(Census { expires: now + CENSUS_AGE[usize::from(clean)], lanes, clean });
        Ok(clean)
    }
}

/// Those of the claims whose tenures are closed.
async fn closed_claims(remote: &Remote, marked: &[Place]) -> Result<Vec<Place>, Fault> {
    let mut closed = Vec::new();
    for marked in marked.chunks(NOTES_MAX) {
        let mut batch = Batch::new();
        batch.label("sweep");
        let mut reads = Vec::new();
        for &place in marked {
            let known = |mark: &_| remote.layout.has_seat_of(*mark);
            if let Some(mark) = place.word.mark().filter(known) {
                reads.push((place, mark, batch.read_word(remote.layout.root(mark.seat))));
            }
        }
        let replies = remote.post_and_look(batch).await?;
        closed.extend(reads.into_iter().filter_map(|(place, mark, root)| {
            Root::from_word(replies.word(root)).has_closed(mark.tenure).then_some(place)
        }));
    }
    Ok(closed)
}
