//! Finding room for a ledger: segments are claimed by CAS on their owner words.
//!
//! A crash leaves the segments tagged with the seat. They are freed when the seat's quarantine
//! ends.

use keelring_verbs::{Bytes, Replies, Word, WorkList};

use super::Segment;
use crate::connection::{CHUNK, CasOp};
use crate::layout::{Layout, OwnerTag};
use crate::{Branch, Connection, Fault, Instant, planted};

/// The spare segments that even an idle seat keeps, so that a small take need not claim one first.
const SPARE_MIN: usize = 2;

/// How many owner words the first search for free segments reads. Each further search reads four
/// times as many.
const WINDOW: u32 = 128;
const WINDOW_MAX: u32 = CHUNK as u32 / 8;

/// The most round trips in one attempt to find room.
const TRIPS_MAX: usize = 12;

impl Segment {
    /// The CAS that frees this segment.
    pub fn release(self, layout: &Layout) -> CasOp {
        let (address, from) = (layout.owner(self.index), self.owner.to_owner());
        CasOp { step: "ledger.release", address, from, to: 0 }
    }
}

/// A seat's segments that hold no committed record. A busy ledger reuses its own old segments, so
/// it need not claim or free any.
#[derive(Default)]
pub(crate) struct SegmentCache {
    /// Segments that this seat owns, and that are safe to write.
    pub ready: Vec<Segment>,
    /// Claims that were posted and not answered.
    pub in_doubt: Vec<Segment>,
    /// Segments that were free when last seen.
    candidates: Vec<u32>,
    /// The most segments that any recent record needed. This figure decays.
    recent_need: f64,
}

impl SegmentCache {
    /// Claims segments until `count` are ready, or says that too few are free. No claim is posted
    /// after `until`: such a claim might land after the seat's quarantine has ended, and then
    /// nobody would free the segment.
    pub async fn ensure(
        &mut self,
        conn: &Connection,
        owner: OwnerTag,
        until: Instant,
        count: usize,
    ) -> Result<bool, Fault> {
        self.claim(conn, owner, until, count).await?;
        let enough = self.ready.len() >= count;
        // A seat that cannot get enough segments must free those that it got, since others need
        // them.
        self.recent_need = if enough { self.recent_need.max(count as f64) } else { 0.0 };
        Ok(enough)
    }

    /// Hands over `count` segments that [`ensure`](Self::ensure) has made ready.
    pub fn take(&mut self, count: usize) -> Vec<Segment> {
        self.ready.split_off(self.ready.len() - count)
    }

    /// Makes sure of the segments that the next record is likely to need. A claim costs a round
    /// trip, so it provides for two records.
    pub async fn replenish(
        &mut self,
        conn: &Connection,
        owner: OwnerTag,
        until: Instant,
    ) -> Result<(), Fault> {
        let need = self.recent_need.round() as usize;
        let total = if self.ready.len() < need { 2 * need } else { need };
        self.claim(conn, owner, until, SPARE_MIN.max(total)).await
    }

    /// Keeps only a few spare segments from now on, however large the last records were.
    pub fn expect_small_records(&mut self) {
        self.recent_need = self.recent_need.min(1.0);
    }

    /// Hands over the segments that the next records are unlikely to need, to be freed.
    pub fn surplus(&mut self) -> Vec<Segment> {
        let most = SPARE_MIN + (3.0 * self.recent_need) as usize;
        self.recent_need *= 15.0 / 16.0;
        // Freeing costs a round trip, so it goes well below the bound and is then rarely needed.
        let keep = if self.ready.len() > most { most.midpoint(SPARE_MIN) } else { most };
        self.ready.split_off(keep.min(self.ready.len()))
    }

    async fn claim(
        &mut self,
        conn: &Connection,
        owner: OwnerTag,
        until: Instant,
        total: usize,
    ) -> Result<(), Fault> {
        let layout = &conn.layout;
        let mut window = WINDOW;
        for _ in 0..TRIPS_MAX {
            let missing = total.saturating_sub(self.ready.len());
            if missing == 0 || conn.now() > until && !planted!("stale-segment-claim") {
                break;
            }
            if self.candidates.is_empty() {
                let mut work = WorkList::labelled("ledger.claim");
                let search = Some(Search::new(conn, &mut work, window));
                let replies = conn.post_and_read_counters(work).await?;
                self.receive(conn, TopUp { claims: Vec::new(), search }, &replies);
                self.candidates.truncate(missing + WINDOW as usize);
                window = window.saturating_mul(4);
                continue;
            }
            let mut work = WorkList::new();
            let claims = self.add_claims(layout, &mut work, owner, missing);
            self.receive(conn, TopUp { claims, search: None }, &conn.post(work).await?);
        }
        Ok(())
    }

    /// Adds verbs to a commit, by which the next record will have its segments even if this one frees none.
    /// A busy seat so needs no round trip for those. [`receive`](Self::receive) comes next.
    pub fn top_up(&mut self, conn: &Connection, work: &mut WorkList, owner: OwnerTag) -> TopUp {
        let need = self.recent_need.round() as usize;
        let missing = need.saturating_sub(self.ready.len());
        let claims = self.add_claims(&conn.layout, work, owner, missing);
        // The READ must not overtake our claims, or we could claim a segment twice.
        let search = (self.candidates.len() < need).then(|| {
            work.fence();
            Search::new(conn, work, WINDOW)
        });
        TopUp { claims, search }
    }

    /// Takes in the replies to those verbs.
    pub fn receive(&mut self, conn: &Connection, verbs: TopUp, replies: &Replies) {
        for (segment, found) in self.in_doubt.drain(..).zip(verbs.claims) {
            if replies.word(found) == 0 {
                self.ready.push(segment);
            } else {
                conn.took(Branch::SegmentRaceLost);
                self.candidates.clear();
            }
        }
        let Some(Search { start, read }) = verbs.search else { return };
        let is_free = |&(_, word): &(u32, u64)| word == 0;
        self.candidates =
            (start..).zip(replies.words(read)).filter(is_free).map(|(index, _)| index).collect();
        if !self.candidates.is_empty() {
            let first = conn.pick(self.candidates.len());
            self.candidates.rotate_left(first);
        }
    }

    fn add_claims(
        &mut self,
        layout: &Layout,
        work: &mut WorkList,
        owner: OwnerTag,
        count: usize,
    ) -> Vec<Word> {
        let tried = self.candidates.drain(self.candidates.len().saturating_sub(count)..);
        self.in_doubt = tried.map(|index| Segment { index, owner }).collect();
        let claim = |at: &Segment| {
            work.label("ledger.claim");
            work.cas(layout.owner(at.index), 0, owner.to_owner())
        };
        self.in_doubt.iter().map(claim).collect()
    }
}

/// The verbs that a [`SegmentCache`] has added to a work list.
pub(crate) struct TopUp {
    claims: Vec<Word>,
    search: Option<Search>,
}

/// A READ of a random stretch of the owner words.
struct Search {
    start: u32,
    read: Bytes,
}

impl Search {
    fn new(conn: &Connection, work: &mut WorkList, len: u32) -> Search {
        let (layout, len) = (&conn.layout, len.min(conn.layout.segments).min(WINDOW_MAX));
        let start = conn.pick((layout.segments - len + 1) as usize) as u32;
        Search { start, read: work.read(layout.owner(start), 8 * len as usize) }
    }
}
