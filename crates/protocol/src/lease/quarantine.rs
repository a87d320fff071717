//! A seat's memory that a WRITE in doubt may still hit.
//!
//! When a session breaks and the node has no keep-alive, the session's WRITEs may land later. The
//! slots and segments that they aim at keep their owner tags until the quarantine has passed.
//!
//! A link that keeps breaking could so quarantine the whole ring. Three rules prevent that, and
//! still let a client return its pages soon after its link has healed:
//!
//! 1. After a broken commit, a seat gives one batch, and doubles that with each commit that wins.
//! 2. Once it has used its share of the ring's slack, it moves nothing for a renewal period after
//!    each further broken commit.
//! 3. It then goes on only if the server has room to spare.

use keelring_verbs::WorkList;

use crate::base::timing::{BROKEN_COMMITS_FREE, RENEWAL};
use crate::connection::CasOp;
use crate::layout::{MOVES_MAX, Slot, SlotState};
use crate::{Branch, Connection, Fault, Instant, planted};

/// The most slot words, and the most owner words, from which a seat judges the server's room.
const SAMPLE_LEN: u32 = 2048;

#[derive(Default)]
pub(super) struct Quarantine {
    /// The CASes that remove the owner tags, each with the time from which that is safe.
    removals: Vec<(Instant, CasOp)>,
    /// For each commit whose WRITEs are in doubt: until when, and how many slots and segments.
    broken_commits: Vec<(Instant, usize)>,
    /// The commits that have won since the last broken one, if there was any.
    commits_won: Option<u32>,
    /// When the seat may next look for room. It is `None` if it has found some since the last broken commit.
    look_at: Option<Instant>,
}

impl Quarantine {
    pub fn is_empty(&self) -> bool {
        self.removals.is_empty()
    }

    /// Keeps one owner tag in place until `until`.
    pub fn hold(&mut self, removal: CasOp, until: Instant) {
        self.removals.push((until, removal));
    }

    /// Keeps the owner tags on all that an unanswered commit writes to. Such a commit also closes
    /// the ledger's last segment, which counts as one more.
    pub fn hold_commit(&mut self, removals: Vec<CasOp>, until: Instant, now: Instant) {
        (self.commits_won, self.look_at) = (Some(0), Some(now + RENEWAL));
        self.broken_commits.push((until, 1 + removals.len()));
        self.removals.extend(removals.into_iter().map(|removal| (until, removal)));
    }

    /// Hands over the removals that are safe by now.
    pub fn expired(&mut self, now: Instant) -> impl Iterator<Item = CasOp> {
        self.removals.extract_if(.., move |(until, _)| *until <= now).map(|(_, removal)| removal)
    }

    pub fn commit_won(&mut self) {
        self.commits_won = self.commits_won.map(|won| won + 1).filter(|won| 1 << won < MOVES_MAX);
    }

    /// The most batches that the next commit may give.
    pub fn gives_max(&self) -> usize {
        self.commits_won.map_or(MOVES_MAX, |won| 1 << won)
    }

    /// Whether the seat may risk another commit.
    pub async fn allows_commit(&mut self, conn: &Connection) -> Result<bool, Fault> {
        let Some(look_at) = self.look_at else { return Ok(true) };
        if !self.has_used_its_share(conn) {
            return Ok(true);
        }
        conn.took(Branch::ShareUsedUp);
        if conn.now() >= look_at && !planted!("share-stops-gives") {
            self.look_at = (!has_room(conn).await? && !planted!("room-unchecked"))
                .then(|| conn.now() + RENEWAL);
        }
        Ok(self.look_at.is_none())
    }

    fn has_used_its_share(&mut self, conn: &Connection) -> bool {
        self.broken_commits.retain(|(until, _)| conn.now() < *until);
        let slack = (conn.layout.shallow * conn.layout.geometry.lanes) as usize;
        let quarantined: usize = self.broken_commits.iter().map(|(_, count)| count).sum();
        self.broken_commits.len() > BROKEN_COMMITS_FREE
            && !planted!("flapping-unbounded")
            && quarantined > slack / conn.peers.clients.get().max(1)
    }
}

/// Whether as many slots are EMPTY as are FILLING, and a quarter of the segments are free.
async fn has_room(conn: &Connection) -> Result<bool, Fault> {
    let (layout, mut work) = (&conn.layout, WorkList::labelled("room"));
    let mut sample = |first: u64, count: u32| {
        let len = count.min(SAMPLE_LEN) as usize;
        work.read(first + 8 * conn.pick(count as usize - len + 1) as u64, 8 * len)
    };
    let (slots, owners) =
        (sample(layout.slot(0), layout.slots()), sample(layout.owner(0), layout.segments));
    let replies = conn.post(work).await?;
    let slots = || replies.words(slots).map(Slot::from_word);
    let empty = slots().filter(|slot| slot.state == SlotState::Empty).count();
    let free = replies.words(owners).filter(|&owner| owner == 0).count();
    Ok(slots().filter(|slot| slot.is_filling()).count() <= empty
        && 4 * free >= replies.words(owners).count())
}
