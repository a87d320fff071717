//! A worker's grab, from whichever of its client's servers has pages.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::select;
use keelring_protocol::timing::EMPTY_AGE_MAX;
use keelring_protocol::{Availability, Instant, Runtime};

use super::Client;
use crate::executor::{Time, ms};
use crate::trace::trace;

/// A worker that has waited this long for one server asks all that have pages.
const WIDEN: Duration = ms(2);

/// After this long without a page, it asks those that seem dry too.
const DOUBT: Duration = ms(20);

/// Why a worker got no page. Of several servers' reasons, the last in this order is given.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Refusal {
    Empty,
    Corrupt,
    Busy,
    Closed,
}

/// Some pages and their server's place in the pool, or why there are none.
type Grabbed = Result<(usize, Vec<u32>), Refusal>;

impl Client {
    /// Grabs at least one page and up to `count`, or says why not. The client has one server.
    pub async fn grab(&self, count: usize, patience: Duration) -> Result<Vec<u32>, Refusal> {
        self.grab_anywhere(count, patience).await.map(|(_, pages)| pages)
    }

    /// The same from any one of the client's servers, beginning with this one.
    pub async fn grab_anywhere(&self, count: usize, patience: Duration) -> Grabbed {
        let (executor, began) = (&self.world().executor, self.process.time());
        let desks: Vec<_> = self.this.upgrade().into_iter().chain(self.others()).collect();
        let mut deadline = pin!(executor.sleep_until(began + patience));
        let (called_at, mut wish) = (self.process.now(), Wish::new(&desks, count));
        let outcome = loop {
            // Finding the servers empty ends the wait, if it was found during this very call.
            let expired = self.process.time() >= began + patience;
            match try_each(&desks, count, if expired { Instant(0) } else { called_at }) {
                Err(Refusal::Busy) if !expired => {}
                outcome => break outcome,
            }
            let starved_since = self.shared.starved_since.get().map_or(began, |at| at.min(began));
            let widens_at = wish.ask(self.process.time(), began + WIDEN, starved_since + DOUBT);
            let news = pin!(self.shared.news.wait());
            match widens_at.filter(|&at| at < began + patience) {
                Some(at) => _ = select(news, pin!(executor.sleep_until(at))).await,
                None => _ = select(news, &mut deadline).await,
            }
        };
        if outcome.is_err() {
            self.shared.starved_since.update(|since| since.or(Some(began)));
        }
        wish.withdraw(outcome.is_err());
        desks.iter().for_each(|desk| desk.tell_checker(count, &outcome, began));
        outcome
    }

    /// A refusal is held against every server, so one in trouble excuses none of the others.
    fn tell_checker(&self, count: usize, outcome: &Grabbed, began: Time) {
        let world = self.world();
        let outcome = match outcome {
            Ok((server, _)) if *server != world.index => {
                if self.opened_at.get().is_some() && !self.is_in_validity_window() {
                    world.count_fault("served_by_another");
                }
                return;
            }
            // Another server has the corrupt batch. This one must answer for its own word.
            Err(Refusal::Corrupt)
                if matches!(self.hint.get().availability, Availability::Empty(_)) =>
            {
                Err(&Refusal::Empty)
            }
            outcome => outcome.as_ref().map(|(_, pages)| pages),
        };
        trace!(world, self.process, "grabs up to {count}: {outcome:?}");
        self.checker(|checker, this| match outcome {
            Ok(pages) => checker.grabbed(this, pages),
            Err(refusal) => checker.refused(this, *refusal, began),
        });
    }

    fn try_grab(&self, count: usize, found_since: Instant) -> Result<Vec<u32>, Refusal> {
        if !self.is_in_validity_window() {
            return Err(if self.closing.get() { Refusal::Closed } else { Refusal::Busy });
        }
        let count = count.min(self.reserve.borrow().len());
        if count == 0 {
            let is_fresh = |at| at >= found_since && self.process.now() - at < EMPTY_AGE_MAX;
            return Err(match self.hint.get().availability {
                Availability::Empty(at) if is_fresh(at) => Refusal::Empty,
                Availability::Corrupt(at) if is_fresh(at) => Refusal::Corrupt,
                _ => Refusal::Busy,
            });
        }
        if self.reserves() - count < self.shared.refill_below.get() {
            self.shared.refill_below.set(0);
            self.ring();
        }
        self.shared.handed_out.update(|total| total + count as u64);
        self.world().counts.borrow_mut().grabbed += count as u64;
        Ok(self.reserve.borrow_mut().drain(..count).collect())
    }
}

fn try_each(desks: &[Rc<Client>], count: usize, found_since: Instant) -> Grabbed {
    let mut why = Refusal::Empty;
    for desk in desks {
        match desk.try_grab(count, found_since) {
            Ok(pages) => return Ok((desk.world().index, pages)),
            Err(refusal) => why = why.max(refusal),
        }
    }
    Err(why)
}

/// Which servers a waiting worker has asked for pages.
struct Wish<'a> {
    desks: &'a [Rc<Client>],
    count: usize,
    asked: Vec<bool>,
}

impl<'a> Wish<'a> {
    fn new(desks: &'a [Rc<Client>], count: usize) -> Self {
        Wish { desks, count, asked: vec![false; desks.len()] }
    }

    /// Asks servers that have pages, at first only one; or all, if none has. Says when it
    /// would ask more of them.
    fn ask(&mut self, now: Time, widens_at: Time, doubts_at: Time) -> Option<Time> {
        let stocked = |desk: &Client| {
            desk.is_in_validity_window() && desk.hint.get().availability == Availability::Available
        };
        let choice = self.desks.iter().filter(|desk| stocked(desk)).count();
        let (width, mut chosen) = (if now < widens_at { 1 } else { choice }, 0);
        let asks_all = choice == 0 || now >= doubts_at;
        for (at, desk) in self.desks.iter().enumerate() {
            let ask = asks_all || chosen < width && stocked(desk);
            chosen += usize::from(ask);
            if self.set(at, ask) && desk.hint.get().takes_at.is_none() {
                desk.ring();
            }
        }
        let next_at = if width < choice { widens_at } else { doubts_at };
        (!asks_all && width < self.desks.len()).then_some(next_at)
    }

    /// Changes what is asked of one server, and says whether that is more than before.
    fn set(&mut self, at: usize, ask: bool) -> bool {
        let before = std::mem::replace(&mut self.asked[at], ask);
        let pages = |asked| if asked { self.count } else { 0 };
        self.desks[at].wanted.update(|wanted| wanted + pages(ask) - pages(before));
        ask && !before
    }

    /// A worker that was refused leaves word with those that it asked, or else with all.
    fn withdraw(mut self, was_refused: bool) {
        let never_asked = !self.asked.contains(&true);
        for (at, desk) in self.desks.iter().enumerate() {
            if was_refused && (never_asked || self.asked[at]) {
                desk.refused_at.set(desk.process.now());
            }
            self.set(at, false);
        }
    }
}
