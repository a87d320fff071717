//! Sharing a team's room among its clients, faster than the leader can count.
//!
//! The [count](super::team) alone would let each client take all the room. So a client also has a *ceiling*, which
//! leaves it a small part of that room. Before it gets there, it asks the leader for a higher one, which is a *grant*.
//! Grants double while they are used, and lapse after a second. The leader adds them up, and refuses those that would
//! take the team beyond its limit.
//!
//! No grab needs that leader. While none answers, the client has no ceiling, and only the count and its [tally](super::tally) bind it.

use std::cell::Cell;

use crate::client::cache::{Limits, Refiller, ServerLevels};
use crate::map::Wish;
use crate::{Instant, planted};

/// So many clients can take a team's whole room without asking. A server has as many seats.
const UNASKED_SHARES: u64 = 4_096;

/// A client asks for at least so many pages beyond its need, or else for this share of the room. That is its reserve.
const HEADROOM_MAX: u64 = 8_192;
const HEADROOM_SHARES: u64 = 64;

/// What the map allows a client of a team.
#[derive(Clone, Copy)]
pub(super) struct Counted {
    /// The most pages that it may have.
    pub limit: u64,
    /// The room of its fullest team.
    pub room: u64,
}

#[derive(Default)]
pub(super) struct Ceiling {
    counted: Cell<Option<Counted>>,
    /// The most pages that the client may have now. Those that it seals take this down with them.
    pages: Cell<u64>,
    /// All that it has sealed and not freed.
    sealed: Cell<u64>,
    /// How many it had ever sealed when those two were last brought up to date.
    as_of: Cell<u64>,
    /// When its last grant lapses, and how many pages it had taken when it asked for that.
    grant: Cell<Option<(Instant, u64)>>,
    /// Whether the last request had no answer, and whether it was refused.
    is_unled: Cell<bool>,
    is_refused: Cell<bool>,
}

/// Adds up some of the client's pages over all servers.
pub(super) fn sum_of(refiller: &Refiller, pages: impl Fn(ServerLevels) -> u64) -> u64 {
    refiller.cache().server_numbers().map(|server| pages(refiller.cache().levels(server))).sum()
}

impl Ceiling {
    /// Hears what the map allows, and sets the client's limit.
    pub fn follow(&self, refiller: &Refiller, counted: Option<Counted>, is_new_count: bool) {
        self.catch_up(refiller);
        self.counted.set(counted);
        if is_new_count && self.grant.get().is_none() {
            self.reset(refiller);
        }
        self.impose(refiller);
    }

    /// Takes in the pages that the client has sealed since the last call. The refiller has lowered its limit by those already.
    fn catch_up(&self, refiller: &Refiller) {
        let ever = refiller.limit_watch.sealed_ever();
        let more = ever - self.as_of.replace(ever);
        if self.counted.get().is_some() && !planted!("seals-lower-no-ceiling") {
            self.sealed.update(|it| it + more);
            self.pages.update(|it| it.saturating_sub(more));
        }
    }

    pub fn note_free(&self, refiller: &Refiller, pages: u64) {
        self.catch_up(refiller);
        let own = pages.min(self.sealed.get());
        if own > 0 {
            self.sealed.update(|it| it - own);
            self.pages.update(|it| it + own);
            refiller.limit_watch.is_near.notify();
        }
    }

    /// Leaves the client what it has, and the part of the room for which it need not ask.
    fn reset(&self, refiller: &Refiller) {
        let unasked = self.counted.get().map_or(0, |it| it.room / UNASKED_SHARES);
        self.raise_to(refiller, sum_of(refiller, |it| it.held + it.reserved) + unasked);
    }

    fn raise_to(&self, refiller: &Refiller, pages: u64) {
        let left = pages.saturating_sub(sum_of(refiller, |it| it.held));
        refiller.limit_watch.low.set(left as usize / 2);
        self.pages.set(pages);
        self.is_refused.set(false);
    }

    fn impose(&self, refiller: &Refiller) {
        let is_planted = planted!("each-takes-the-room") || planted!("reserves-fill-a-team");
        let ceiling = Some(self.pages.get()).filter(|_| !self.is_unled.get() && !is_planted);
        let counted = self.counted.get();
        let lower = counted.filter(|it| ceiling.is_some_and(|pages| pages < it.limit));
        refiller.limit_watch.headroom.set(lower.map(|it| it.headroom() as usize));
        if let Some(Counted { limit: most, .. }) = counted {
            refiller.set_limits(Some(Limits { most, ceiling, is_refused: self.is_refused.get() }));
        }
    }

    /// What to ask the leader for, if anything. Its numbers include the sealed pages.
    pub fn wish(&self, refiller: &Refiller, (client, name): (u64, &str)) -> Option<Wish> {
        self.catch_up(refiller);
        let (watch, counted) = (&refiller.limit_watch, self.counted.get()?);
        let (held, wanted) = (sum_of(refiller, |it| it.held), watch.wanted.take());
        let allowance = self.pages.get().saturating_sub(held) as usize;
        let (sealed, need) = (self.sealed.get(), held + wanted as u64);
        // A need beyond the limit may be that of many small grabs, of which one must be served or refused.
        let least = u64::from(held < counted.limit && !planted!("crowd-asks-for-no-grant"));
        let need = if need <= counted.limit { need } else { held + least };
        let growth =
            self.grant.get().map_or(0, |(_, before)| (held + sealed).saturating_sub(before));
        let most = counted.limit.min(need + counted.headroom().max(4 * growth));
        let is_due = watch.is_near(allowance, wanted) && most > self.pages.get();
        let [taken, least, most] = [held, need, most].map(|it| it + sealed);
        (is_due || self.is_unled.get()).then(|| Wish {
            client,
            name: name.into(),
            taken,
            least,
            most,
        })
    }

    /// When the last grant lapses.
    pub fn lapse(&self) -> Option<Instant> {
        self.grant.get().map(|(lapse, _)| lapse)
    }

    /// Drops a grant that has lapsed. Says whether the leader may be asked, which without one is only then.
    pub fn follow_time(&self, refiller: &Refiller, now: Instant) -> bool {
        self.catch_up(refiller);
        if self.lapse().is_some_and(|lapse| now >= lapse) {
            self.grant.take();
            self.reset(refiller);
        }
        self.impose(refiller);
        !self.is_unled.get() || self.lapse().is_none()
    }

    /// Hears the leader's answer, or that there is none. Says whether grabs still lack room.
    pub fn hear(
        &self,
        refiller: &Refiller,
        wish: &Wish,
        answer: Option<u64>,
        lapse: Instant,
    ) -> bool {
        self.catch_up(refiller);
        let is_unled = answer.is_none() && !planted!("growth-needs-a-leader");
        let (was_unled, grant) = (self.is_unled.replace(is_unled), Some((lapse, wish.taken)));
        match answer.map(|it| it.saturating_sub(self.sealed.get())) {
            None => self.grant.set(grant),
            Some(pages) if pages > self.pages.get() || was_unled => {
                self.grant.set(grant);
                self.raise_to(refiller, pages);
            }
            // Only a grab that lacks pages is a reason to ask again.
            Some(_) => refiller.limit_watch.low.set(0),
        }
        self.is_refused.set(answer.is_some_and(|it| it < wish.least));
        self.impose(refiller);
        self.is_refused.get()
    }
}

impl Counted {
    fn headroom(&self) -> u64 {
        HEADROOM_MAX.min(self.room / HEADROOM_SHARES)
    }
}
