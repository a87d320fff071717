//! How many bytes a client may put ahead of a renewal, on a link that has proved narrow.
//!
//! Paced READs measure their own window, but commits, scans and sweeps are sent whole. At 500 kbit/s
//! one of those outlasts the session, and is then sent again. So every round trip is timed against the
//! bytes that it had to wait for. A wide link never notices: after a stall, two prompt lists lift the bound.

use std::cell::{Cell, OnceCell};
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::{Either, select};
use keelring_verbs::WorkList;

use super::{ByteWindow, Connection, probe};
use crate::base::timing::LEASE;
use crate::base::turns::{Turn, Turns};
use crate::planted;
use crate::{Fault, Instant};

/// The allowance is what the link carries in this time.
const ALLOWANCE_TIME: Duration = Duration::from_millis(200);

const ALLOWANCE_MIN: usize = 4 << 10;

/// An allowance of this size bounds nothing.
const ALLOWANCE_MAX: usize = 512 << 10;

/// Below this allowance, which is about 5 Mbit/s, a link is narrow.
const NARROW: usize = 128 << 10;

/// A link *crawls* while it carries less than this in [`ALLOWANCE_TIME`], which is about 660 kbit/s.
const CRAWL: usize = 16 << 10;

/// A link that was wide so recently does not crawl. Its slow round trips have waited for a processor.
const WIDE_MEMORY: Duration = Duration::from_secs(2);

/// What a busy scheduler may add to a step of the session that has the turn.
const TURN_SLACK: Duration = Duration::from_millis(50);

/// A round trip that waited for fewer bytes than this measures only the distance.
const EMPTY: usize = 1 << 10;

/// With fewer bytes than this, a short delay says more about the scheduler than about the link.
const TELLING: usize = 32 << 10;

/// A shaped link lets a short burst through at once, so a measurement justifies only so many times its bytes.
pub(super) const GROWTH_MAX: usize = 8;

/// About what a verb itself takes on the wire.
pub(super) const VERB_LEN: usize = 32;

/// About what one moved page adds to a transaction: its id in a batch, in the record and in a checkpoint.
const PAGE_LEN: usize = 10;

/// What a link has been seen to carry. It outlives sessions, since too much may be what ended one.
#[derive(Clone, Copy, Debug)]
pub struct Allowance {
    bytes: usize,
    /// The most bytes that an answered round trip has waited for.
    tried: usize,
    /// How many recent long round trips have crawled, less those that have not, and when the last of
    /// those ended. Round trips that overlap count once.
    crawls: (u8, Instant),
    /// Whether a long round trip has been too quick for a link that crawls, or none has crawled in a lease.
    is_cleared: bool,
}

impl Default for Allowance {
    fn default() -> Self {
        Allowance { bytes: ALLOWANCE_MAX, tried: 0, crawls: Default::default(), is_cleared: false }
    }
}

impl Allowance {
    pub fn bytes(self) -> usize {
        self.bytes
    }

    pub fn is_narrow(self) -> bool {
        self.bytes < NARROW
    }

    /// The most pages that a refill or a return may move, given what has been tried on the link.
    /// A new link is not known to be narrow, but the first refills of all servers go out at once.
    pub fn pages_tried(self) -> usize {
        (GROWTH_MAX * self.tried).max(ALLOWANCE_MIN) / PAGE_LEN
    }

    /// For how long so many bytes can keep the link busy. The least allowance overstates the narrowest links.
    pub fn longest_for(self, bytes: usize) -> Duration {
        2 * ALLOWANCE_TIME.mul_f64(bytes as f64 / self.bytes as f64)
    }

    /// The most pages that each of so many seats may move in one transaction.
    pub fn pages_each(self, seats: usize) -> usize {
        match self.bytes {
            ALLOWANCE_MAX => usize::MAX / 2,
            bytes => bytes / PAGE_LEN / seats.max(1),
        }
    }

    /// The allowance after so many bytes have delayed a reply for so long.
    fn after(self, bytes: usize, delay: Duration) -> Allowance {
        let old = self.bytes;
        let delay = delay.max(Duration::from_nanos(1));
        let carried = (bytes as f64 * ALLOWANCE_TIME.div_duration_f64(delay)) as usize;
        let least = if planted!("narrow-link-ignored") || bytes < TELLING && delay <= ALLOWANCE_TIME
        {
            old
        } else {
            ALLOWANCE_MIN
        };
        let bytes = carried.clamp(least, old.max(GROWTH_MAX * bytes).min(ALLOWANCE_MAX));
        Allowance { bytes, ..self }
    }
}

/// What a client's sessions have in common, since their links may all be one.
pub struct SharedLink {
    /// The turns of those whose links crawl. A commit or a scan of each at once would outlast a session.
    turns: Rc<Turns>,
    /// The shortest round trip of any session.
    quickest: Cell<Duration>,
    /// The bytes of all sessions that are not known to have crossed.
    uncrossed: Cell<usize>,
    /// When any session's bytes were last known to have crossed.
    crossed_at: Cell<Instant>,
    /// When a list last passed other sessions' bytes, more quickly than a link that crawls could have carried it.
    passed_at: Cell<Instant>,
    /// The window of the transfers to all servers.
    pub transfers: Arc<ByteWindow>,
}

impl Default for SharedLink {
    fn default() -> Self {
        SharedLink {
            turns: Turns::new(1),
            quickest: Cell::new(Duration::MAX),
            uncrossed: Cell::new(0),
            crossed_at: Cell::default(),
            passed_at: Cell::default(),
            transfers: Arc::default(),
        }
    }
}

/// One session's measurements.
#[derive(Default)]
pub struct Link {
    pub allowance: Cell<Allowance>,
    /// What a client's sessions have in common. A warden's have nothing.
    pub shared: OnceCell<Rc<SharedLink>>,
    /// How many seats of dead clients are being reclaimed. They share the allowance.
    pub reclaims: Cell<usize>,
    /// The bytes that have been posted, and those of them that are known to have crossed.
    posted: Cell<usize>,
    crossed: Cell<usize>,
    /// When the link was last idle, and how many bytes had been posted by then.
    idle: Cell<(Instant, usize)>,
    /// The last two round trips that waited for hardly any bytes of this session.
    empty: Cell<[Duration; 2]>,
    /// The same, but one that may have waited for another session's bytes counts for no more than the one before.
    distances: Cell<[Duration; 2]>,
    /// Until when the link cannot crawl, because it has carried a long list quickly.
    wide_until: Cell<Instant>,
    /// If only short lists have lowered the allowance: what it was before, and the longest that one took.
    lowered: Cell<Option<(usize, Duration)>>,
}

impl Link {
    /// The turns that this session must take, if its link crawls. One stall is not enough for that, or a
    /// client that was paused would make its healthy servers wait for a silent one.
    ///
    /// A new client's first batches and scans would all be on their way before two round trips had crawled. So
    /// until a link is cleared, it is enough that empty lists seem to be waiting in a queue.
    pub fn turns(&self) -> Option<&Rc<Turns>> {
        let (allowance, shared) = (self.allowance.get(), self.shared.get()?);
        let [last, before] = self.empty.get();
        // Sessions that begin together have all been in that queue, so one sign must do for their first long lists.
        let waited = if allowance.tried < EMPTY { last } else { last.min(before) };
        let queues = waited.saturating_sub(shared.quickest.get()) > ALLOWANCE_TIME / 4;
        let may_crawl = !planted!("first-batches-overlap")
            && !allowance.is_cleared
            && (queues || allowance.crawls.0 > 0);
        // On full cores, short lists often wait for long enough to pass for a crawl. They do not lower the allowance.
        let most = if planted!("full-cores-pass-for-a-crawl") { NARROW } else { CRAWL };
        let crawls = allowance.bytes <= most && allowance.crawls.0 >= 2;
        Some(&shared.turns)
            .filter(|_| crawls && !planted!("crawling-sessions-overlap") || may_crawl)
    }

    /// The last round trip that waited for hardly any bytes.
    pub(super) fn distance(&self) -> Duration {
        self.distances.get()[0]
    }

    /// Hears of a measurement of the window. A busy link is never idle for long enough to show
    /// otherwise that a stall has passed.
    pub(super) fn has_carried(&self, bytes: usize, took: Duration) {
        let raised = |old: Allowance| old.bytes.max(old.after(bytes, took).bytes);
        self.allowance.update(|old| Allowance { bytes: raised(old), ..old });
    }

    /// Counts a work list that is being posted.
    pub(super) fn count(&self, work: &WorkList, now: Instant) {
        if self.crossed == self.posted {
            self.idle.set((now, self.posted.get()));
        }
        let len = VERB_LEN * work.verbs().len() + work.payload().len() + work.reply_len();
        self.posted.update(|bytes| bytes + len);
        self.shared.get().inspect(|it| it.uncrossed.update(|bytes| bytes + len));
    }

    /// Notes that the session's bytes up to `end` have left the link.
    fn cross(&self, end: usize) {
        let len = end.saturating_sub(self.crossed.get());
        self.crossed.update(|bytes| bytes + len);
        self.shared.get().inspect(|it| it.uncrossed.update(|bytes| bytes.saturating_sub(len)));
    }

    /// Whether the client's other sessions have bytes on their way, and all together are enough to delay a reply.
    fn is_shared_now(&self) -> bool {
        let ours = self.posted.get() - self.crossed.get();
        self.shared.get().is_some_and(|it| it.uncrossed.get() >= EMPTY.max(ours + 1))
            && !planted!("queue-passes-for-distance")
    }
}

impl Drop for Link {
    fn drop(&mut self) {
        self.cross(self.posted.get());
    }
}

impl Connection {
    /// Makes an empty round trip if the link may have become longer, and not narrower. A warden makes few others.
    pub(crate) async fn measure_distance(&self) -> Result<(), Fault> {
        if self.link.lowered.get().is_some() && self.link.allowance.get().is_narrow() {
            self.post_at_once(probe()).await?;
        }
        Ok(())
    }

    /// Waits for this session's turn, if it must take one.
    ///
    /// The wait ends without a turn when all that is on the link has had time to cross, and nothing has
    /// been answered, or when another list has passed it at once. The turn is then with a server that has
    /// fallen silent, and the link is idle.
    pub(crate) async fn turn_on_link(&self) -> Option<Turn> {
        let (link, mut turn) = (&self.link, pin!(self.link.turns()?.take()));
        let (shared, began) = (link.shared.get()?, self.now());
        loop {
            let on_link = link.allowance.get().longest_for(shared.uncrossed.get());
            let idle_at =
                shared.crossed_at.get().max(began) + on_link + link.distance() + TURN_SLACK;
            if self.now() >= idle_at && !planted!("silent-server-keeps-the-turn") {
                return None;
            }
            let look_at = idle_at.max(self.now() + TURN_SLACK);
            while self.now() < look_at {
                if shared.passed_at.get() > began && !planted!("idle-link-passes-for-a-full-one") {
                    return None;
                }
                let nap = self.runtime.sleep_until(look_at.min(self.now() + TURN_SLACK));
                if let Either::Left((turn, _)) = select(&mut turn, nap).await {
                    return Some(turn);
                }
            }
        }
    }
}

/// A round trip that is being timed. If it fails or is dropped, it has taken at least so long.
pub(super) struct Crossing<'a> {
    conn: &'a Connection,
    posted_at: Instant,
    /// The session's bytes up to the end of this list, and those of them that had yet to cross.
    end: usize,
    bytes: usize,
    idle: (Instant, usize),
    is_behind_others: bool,
    is_answered: bool,
}

impl<'a> Crossing<'a> {
    pub fn begin(conn: &'a Connection, work: &WorkList) -> Self {
        let posted_at = conn.now();
        conn.link.count(work, posted_at);
        let (end, idle) = (conn.link.posted.get(), conn.link.idle.get());
        let bytes = end - conn.link.crossed.get();
        Crossing {
            conn,
            posted_at,
            end,
            bytes,
            idle,
            is_behind_others: conn.link.is_shared_now(),
            is_answered: false,
        }
    }

    pub fn answered(mut self) {
        self.is_answered = true;
    }
}

impl Drop for Crossing<'_> {
    fn drop(&mut self) {
        let (link, took) = (&self.conn.link, self.conn.now() - self.posted_at);
        let [last, before] = link.distances.get();
        let delay = took.saturating_sub(last.min(before));
        let at_a_crawl = ALLOWANCE_TIME.mul_f64(self.bytes as f64 / CRAWL as f64);
        if self.is_answered {
            link.shared.get().inspect(|it| it.quickest.update(|quickest| quickest.min(took)));
            let is_quick =
                self.bytes >= EMPTY && took <= self.conn.round_trips.get().least + at_a_crawl;
            let is_old = self.conn.now() > self.conn.opened_at + LEASE;
            link.allowance.update(|old| {
                let is_cleared = old.is_cleared || is_quick || is_old && old.crawls.0 == 0;
                Allowance { is_cleared, ..old }
            });
            if planted!("crossed-bytes-stay-on-the-link") {
                link.crossed.update(|bytes| bytes.max(self.end));
            }
            link.cross(self.end);
            link.shared.get().inspect(|it| it.crossed_at.set(self.conn.now()));
            if self.is_behind_others && link.is_shared_now() && 4 * took < at_a_crawl {
                link.shared.get().inspect(|it| it.passed_at.set(self.conn.now()));
            }
            link.allowance.update(|old| Allowance { tried: old.tried.max(self.bytes), ..old });
        }
        if self.bytes < EMPTY && self.is_answered {
            let push =
                |new, [last, _]: [Duration; 2]| [new, if last.is_zero() { new } else { last }];
            link.empty.update(|earlier| push(took, earlier));
            let distance =
                if self.is_behind_others && !last.is_zero() { took.min(last) } else { took };
            link.distances.update(|earlier| push(distance, earlier));
            // If empty lists are now as slow as those short ones, the link has become longer and not narrower.
            // But a client's empty lists may wait behind its other sessions' bytes, and it has a lease to lose.
            if let Some((bytes, slowest)) = link.lowered.get()
                && !planted!("longer-link-passes-for-narrow")
                && link.shared.get().is_none()
                && slowest <= took.min(last) + ALLOWANCE_TIME / 4
            {
                link.lowered.set(None);
                link.allowance.update(|old| Allowance { bytes: old.bytes.max(bytes), ..old });
            }
        } else if self.bytes >= EMPTY && (self.is_answered || delay > ALLOWANCE_TIME) {
            // Most of the bytes ahead of ours may have crossed before we posted. So the allowance
            // rises only by what the link has carried since it was idle.
            let (old, (idle_at, idle_end)) = (link.allowance.get(), self.idle);
            let proven = old.after(self.end - idle_end, delay + (self.posted_at - idle_at));
            let most = if self.is_answered { old.bytes.max(proven.bytes) } else { old.bytes };
            let bytes = old.after(self.bytes, delay).bytes.min(most);
            link.lowered.update(|before| match before {
                _ if !self.is_answered || self.bytes >= ALLOWANCE_MIN => None,
                Some((bytes, slowest)) => Some((bytes, slowest.max(took))),
                None => (bytes < old.bytes).then_some((old.bytes, took)),
            });
            if self.is_answered
                && self.bytes >= CRAWL
                && took <= at_a_crawl / (NARROW / CRAWL) as u32
            {
                link.wide_until.set(self.conn.now() + WIDE_MEMORY);
            }
            let is_wide =
                self.conn.now() < link.wide_until.get() && !planted!("wide-link-soon-crawls");
            let crawls = match old.crawls {
                (_, since) if !self.is_answered || self.posted_at < since => old.crawls,
                (count, _) if delay > at_a_crawl && !is_wide => {
                    (count.saturating_add(1), self.conn.now())
                }
                (count, since) => (count.min(4).saturating_sub(1), since),
            };
            link.allowance.set(Allowance { bytes, crawls, ..old });
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::connection::dying::Dying;

    #[test]
    fn a_clients_sessions_take_turns_only_once_their_link_has_crawled_twice() {
        let link = Link::default();
        link.shared.get_or_init(Rc::default);
        let takes_turns = [1, 2].map(|count| {
            let crawls = (count, Instant(0));
            link.allowance.set(Allowance {
                bytes: ALLOWANCE_MIN,
                crawls,
                is_cleared: true,
                tried: 0,
            });
            link.turns().is_some()
        });
        assert_eq!(takes_turns, [false, true]);
    }

    /// These figures are from loopback, on full cores.
    #[test]
    fn short_lists_that_are_late_make_no_session_take_turns_whose_long_lists_are_quick() {
        let link = Link::default();
        link.shared.get_or_init(Rc::default);
        let crawls = (2, Instant(0));
        link.allowance.set(Allowance { bytes: 38_937, crawls, is_cleared: true, tried: 0 });
        assert!(link.turns().is_none());
    }

    #[test]
    fn a_link_that_has_just_been_wide_crawls_only_if_its_lists_stay_late() {
        let clock = Rc::new(Dying::default());
        let conn = clock.connect();
        conn.link.shared.get_or_init(Rc::default);
        let takes_turns_after = |bytes, millis| {
            let mut work = WorkList::new();
            work.read(0, bytes);
            let crossing = Crossing::begin(&conn, &work);
            clock.now.update(|now| now + Duration::from_millis(millis));
            crossing.answered();
            conn.link.turns().is_some()
        };
        assert!(!takes_turns_after(2 * CRAWL, 1));
        // The first four end within `WIDE_MEMORY`.
        let late = [(); 6].map(|()| takes_turns_after(2 * EMPTY, 450));
        assert_eq!(late, [false, false, false, false, false, true]);
    }

    #[test]
    fn a_stall_on_a_wide_link_is_forgotten_after_two_prompt_lists() {
        let (stall, prompt) = (Duration::from_millis(900), Duration::from_millis(1));
        let stalled = Allowance::default().after(5_000, stall);
        assert!(stalled.is_narrow());
        assert_eq!(stalled.after(10_000, prompt).after(80_000, prompt).bytes(), ALLOWANCE_MAX);
        assert_eq!(Allowance::default().after(5_000, ALLOWANCE_TIME).bytes(), ALLOWANCE_MAX);
    }
}
