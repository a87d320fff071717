//! Drawing tickets from a lane's head or tail.
//!
//! Nothing is ever subtracted from a counter. A client that stops after a draw leaves a straggler
//! or a hole, and the sweep deals with both.

use std::ops::Range;

use keelring_verbs::{Batch, Replies, Word};

use crate::{Branch, Remote};

/// A lane with fewer batches than this is drawn from by CAS, which cannot pass the tail.
const DEEP: u64 = 16;

/// A draw that has been added to a batch.
pub(super) struct Draw {
    pub lane: u32,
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
    /// Draws up to `count` tickets for taking, unless every lane looks empty.
    pub fn from_head(remote: &Remote, batch: &mut Batch, count: usize) -> Option<Draw> {
        let lanes = remote.lanes();
        let depth = |lane: &usize| lanes[*lane].depth();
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
    pub fn tickets(&self, remote: &Remote, replies: &Replies) -> Range<u64> {
        let first = replies.word(self.old);
        let end = first.saturating_add(self.count);
        let seen = remote.lanes()[self.lane as usize];
        match self.kind {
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
        }
    }
}
