//! `starved`: a client keeps asking for one page and gets none, while others return plenty.

use std::collections::{BTreeMap, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use keelring_check::terms::RETURNS_PER_ASKER;
use keelring_protocol::layout::ClientId;

use super::Verdict;
use super::deadlines::RETURN;
use crate::base::executor::{Time, ms};
use crate::base::orders::NOTICE;
use crate::checker::client_view::ClientView;
use crate::machines::process::Process;

/// The limit if more than one other client was refused. Otherwise the limit is [`RETURN`].
const STARVATION: Duration = ms(5_000);

/// A client keeps asking if it never lets more than this pass between two grabs.
const ASKING_GAP: Duration = ms(250);

/// A caller that asks more seldom, but at least this often, must be served when it next asks.
const SELDOM_GAP: Duration = ms(2_500);

/// The least time between two judgements of one hungry client.
const STEP: Duration = ms(50);

/// The grabs and returns of the whole pool's clients.
#[derive(Default)]
pub(crate) struct DemandLog {
    askers: BTreeMap<ClientId, Asker>,
    /// The returns of the last [`STARVATION`]: when, by which client on which server, and how many.
    returns: VecDeque<(Time, Rc<Process>, usize)>,
}

#[derive(Default)]
struct Asker {
    /// Its grabs that have not ended, and those of them that need only one page.
    waiting: usize,
    waiting_for_one: usize,
    /// Its grabs for one page whose workers are preempted, and so are not asking.
    preempted: usize,
    /// When its last grab ended, and its last grab for one page.
    asked_at: Time,
    asked_for_one_at: Option<Time>,
    refused_at: Option<Time>,
    /// Since when it has kept asking for one page, and has got none.
    hungry_since: Time,
    /// The same for a caller that may ask seldom.
    unserved_since: Time,
    judged_at: Time,
}

/// How a grab ended.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Answer {
    Served,
    /// No page was to be had.
    Refused,
    /// The client is at its limit, closing or evicted.
    Barred,
}

impl DemandLog {
    /// Hears that a grab begins which needs `least` pages.
    pub fn asks(&mut self, who: &Process, least: usize) {
        let (asker, now) = (self.askers.entry(who.id()).or_default(), who.time());
        if least == 1 {
            let is_idle = asker.waiting_for_one == asker.preempted;
            let has_paused =
                |gap| is_idle && asker.asked_for_one_at.is_none_or(|at| now > at + gap);
            if has_paused(ASKING_GAP) {
                asker.hungry_since = now;
            }
            if has_paused(SELDOM_GAP) {
                asker.unserved_since = now;
            }
            asker.waiting_for_one += 1;
        }
        asker.waiting += 1;
    }

    /// Hears that one more, or one fewer, of a client's grabs for one page is preempted.
    pub fn preempts(&mut self, who: ClientId, change: isize) {
        let asker = self.askers.entry(who).or_default();
        asker.preempted = asker.preempted.strict_add_signed(change);
    }

    /// Hears how that grab ended. `facets` is its client as each timely server sees it.
    pub fn answered(
        &mut self,
        who: &Process,
        facets: impl FnOnce() -> Vec<Rc<ClientView>>,
        least: usize,
        answer: Answer,
    ) -> Verdict {
        let (asker, now) = (self.askers.entry(who.id()).or_default(), who.time());
        (asker.waiting, asker.asked_at) = (asker.waiting - 1, now);
        if least == 1 {
            (asker.waiting_for_one, asker.asked_for_one_at) =
                (asker.waiting_for_one - 1, Some(now));
        }
        let since = match answer {
            Answer::Refused => asker.unserved_since,
            _ => asker.hungry_since,
        };
        let waited = now.saturating_sub(since);
        if answer != Answer::Refused {
            asker.unserved_since = now;
        }
        match answer {
            Answer::Served => asker.hungry_since = now,
            Answer::Refused => asker.refused_at = Some(now),
            Answer::Barred => (asker.hungry_since, asker.refused_at) = (now, Some(now)),
        }
        let is_due = answer == Answer::Served || now >= asker.judged_at + STEP;
        if least > 1 || answer == Answer::Barred || waited < RETURN || !is_due {
            return Ok(());
        }
        asker.judged_at = now;
        let facets = facets();
        self.judge(who, &facets, RETURN, 1)?;
        if waited < STARVATION { Ok(()) } else { self.judge(who, &facets, STARVATION, usize::MAX) }
    }

    /// Whether a client has kept asking for one page, and has got none, for all of the last [`RETURN`].
    pub fn is_hungry(&self, who: &Process) -> bool {
        self.askers.get(&who.id()).is_some_and(|it| it.hungry_since + RETURN <= who.time())
    }

    /// Hears that a worker returns pages to the server that sees its client as `who`.
    pub fn returned(&mut self, who: &Rc<Process>, pages: usize) {
        let now = who.env.now();
        while self.returns.pop_front_if(|(at, ..)| *at + STARVATION < now).is_some() {}
        self.returns.push_back((now, who.clone(), pages));
    }

    /// Forgets every process, at the end of a run.
    pub fn clear(&mut self) {
        self.returns.clear();
    }

    /// Judges a client that has gone without a page for the last `limit`, unless more than
    /// `rivals_max` other clients were refused meanwhile.
    fn judge(
        &self,
        who: &Process,
        facets: &[Rc<ClientView>],
        limit: Duration,
        rivals_max: usize,
    ) -> Verdict {
        let from = who.time() - limit;
        let others = || self.askers.iter().filter(|(id, _)| **id != who.id()).map(|(_, it)| it);
        if others().filter(|it| it.refused_at >= Some(from)).count() > rivals_max {
            return Ok(());
        }
        let askers = 1 + others().filter(|it| it.waiting > 0 || it.asked_at >= from).count();

        let reaches = |facet: &&Rc<ClientView>| {
            let env = facet.env();
            let lends_since = env.lends_since.get().map(|at| at.saturating_add(NOTICE));
            let has_seat =
                facet.opened_at.get().is_some_and(|at| at <= from) || env.is_open_to_all(from);
            has_seat && lends_since <= Some(from) && is_untroubled(&facet.process, from)
        };
        let reached: Vec<usize> = facets.iter().filter(reaches).map(|it| it.env().index).collect();
        let first_half = self.returns.iter().filter(|it| (from..from + limit / 2).contains(&it.0));
        let counted = first_half.filter(|(_, by, _)| {
            by.id() != who.id() && reached.contains(&by.env.index) && is_untroubled(by, from)
        });
        let pages: usize = counted.map(|(.., pages)| pages).sum();
        if pages < RETURNS_PER_ASKER as usize * askers {
            return Ok(());
        }
        let others = format!("{askers} clients asked, and the others returned {pages} pages");
        Err(("starved", format!("{who} got no page for {limit:?}; {others} in the first half")))
    }
}

/// Whether a process has been running, and reaching its server, from a second before `from` on.
fn is_untroubled(process: &Process, from: Time) -> bool {
    let troubled_until = process.fault_ends_at().max(process.env.node.troubled_until());
    let has_settled = troubled_until.is_zero() || troubled_until + RETURN <= from;
    has_settled && !process.life.is_dead() && !process.is_evicted()
}
