//! Finding room for a ledger: segments are claimed by CAS on their owner words.
//!
//! A crash leaves them marked with the seat, and they are freed when its quarantine ends.

use keelring_verbs::Batch;

use super::Segment;
use crate::layout::{Layout, Mark};
use crate::remote::Swap;
use crate::{Branch, Fault, Instant, Remote};

/// Spare segments that even an idle seat keeps, so that a small take need not wait for any.
const SPARE_MIN: usize = 2;

/// Owner words that the first look for free segments reads. Each further look reads 4 times more.
const WINDOW: u32 = 128;

/// Round trips in one attempt to find room.
const TRIPS_MAX: usize = 12;

impl Segment {
    /// The CAS that frees this segment.
    pub fn release(self, layout: &Layout) -> Swap {
        let (address, from) = (layout.owner(self.index), self.owner.to_owner());
        Swap { step: "ledger.release", address, from, to: 0 }
    }
}

/// A seat's segments that hold no committed record. A busy ledger feeds on its own old segments,
/// so it claims and frees none.
#[derive(Default)]
pub(crate) struct Spares {
    /// Ours, and safe to write.
    pub ready: Vec<Segment>,
    /// Claims that were posted and not answered.
    pub in_doubt: Vec<Segment>,
    /// Segments that were free when last seen.
    candidates: Vec<u32>,
    /// How many the recent records needed, at most.
    appetite: f64,
}

impl Spares {
    /// Claims segments until `count` are ready, or says that too few are free. No claim is
    /// posted after `until`: it might land when the seat has been cleaned, and never be freed.
    pub async fn ensure(
        &mut self,
        remote: &Remote,
        owner: Mark,
        until: Instant,
        count: usize,
    ) -> Result<bool, Fault> {
        self.claim(remote, owner, until, count).await?;
        let enough = self.ready.len() >= count;
        // A seat that cannot get enough must not sit on what it got.
        self.appetite = if enough { self.appetite.max(count as f64) } else { 0.0 };
        Ok(enough)
    }

    /// Removes segments that were [ensured](Self::ensure).
    pub fn take(&mut self, count: usize) -> Vec<Segment> {
        self.ready.split_off(self.ready.len() - count)
    }

    /// Claims the segments that the next record is likely to need.
    pub async fn replenish(
        &mut self,
        remote: &Remote,
        owner: Mark,
        until: Instant,
    ) -> Result<(), Fault> {
        self.claim(remote, owner, until, SPARE_MIN.max(self.appetite.round() as usize)).await
    }

    /// Removes the segments that the next records are unlikely to need.
    pub fn surplus(&mut self) -> Vec<Segment> {
        let keep = SPARE_MIN + (3.0 * self.appetite) as usize;
        self.appetite *= 15.0 / 16.0;
        self.ready.split_off(keep.min(self.ready.len()))
    }

    async fn claim(
        &mut self,
        remote: &Remote,
        owner: Mark,
        until: Instant,
        total: usize,
    ) -> Result<(), Fault> {
        let layout = &remote.layout;
        let mut window = WINDOW;
        for _ in 0..TRIPS_MAX {
            let missing = total.saturating_sub(self.ready.len());
            if missing == 0 || remote.now() > until {
                break;
            }
            if self.candidates.is_empty() {
                self.look(remote, window, missing).await?;
                window = window.saturating_mul(4);
                continue;
            }
            let tried = self.candidates.drain(self.candidates.len().saturating_sub(missing)..);
            self.in_doubt = tried.map(|index| Segment { index, owner }).collect();
            let mut batch = Batch::new();
            batch.label("ledger.claim");
            let claim = |at: &Segment| batch.cas(layout.owner(at.index), 0, owner.to_owner());
            let found: Vec<_> = self.in_doubt.iter().map(claim).collect();
            let replies = remote.post(batch).await?;
            for (segment, found) in self.in_doubt.drain(..).zip(found) {
                if replies.word(found) == 0 {
                    self.ready.push(segment);
                } else {
                    remote.took(Branch::SegmentRaceLost);
                    self.candidates.clear();
                }
            }
        }
        Ok(())
    }

    /// Notes free segments in a random stretch of the owner words.
    async fn look(&mut self, remote: &Remote, window: u32, missing: usize) -> Result<(), Fault> {
        let layout = &remote.layout;
        let window = window.min(layout.segments);
        let start = remote.pick((layout.segments - window + 1) as usize) as u32;
        let words = remote.read_words("ledger.claim", layout.owner(start), window).await?;
        let mut free: Vec<u32> =
            (start..).zip(words).filter(|(_, word)| *word == 0).map(|(index, _)| index).collect();
        if !free.is_empty() {
            let first = remote.pick(free.len());
            free.rotate_left(first);
        }
        self.candidates.extend(free.into_iter().take(missing + WINDOW as usize));
        Ok(())
    }
}
