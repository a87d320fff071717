//! The times in which nobody held a page (promises 2, 3, 4 and 5).
//!
//! A free page is visible only when somebody is refused. So a page is late if a client was told
//! `Empty`, or the probe asked in vain, after the page was due and before anybody got it.

use super::holds::Hold;
use super::{PAUSE_SURVIVED, RECLAIM, Verdict};
use crate::record::{Fault, Harm, Kind, MS, PROBE, Record, SECOND, Span, Time};

/// One refusal as busy proves nothing; refusals and nothing else for this long do.
const STARVED: Time = 100 * MS;
/// How long a signal may take to stop all of a process.
const SIGNAL: Time = 100 * MS;

struct Gaps<'a> {
    record: &'a Record,
    empties: Vec<Span>,
    /// When the probe got nothing, from a second after it was first refused: by then idle clients
    /// must have given up their reserves.
    starved: Vec<Span>,
}

pub fn check(record: &Record, holds: &[Hold], verdict: &mut Verdict) {
    let empties =
        record.of(Kind::Empty).map(|event| Span { from: event.asked, to: event.answered });
    let mut gaps = Gaps { record, empties: empties.collect(), starved: starved(record) };
    gaps.empties.sort_unstable_by_key(|empty| empty.from);
    verdict.tally("Empty answers", gaps.empties.len());
    let mut holds = holds.iter().peekable();
    for page in (0..record.shape.total()).filter(|&page| record.shape.follows(page)) {
        let mut last = None;
        while let Some(next) = holds.next_if(|hold| hold.page == page) {
            gaps.check_one(page, last, Some(next), verdict);
            gaps.measure(last, next, verdict);
            // A grab that was paused half-way may be listed after its successor.
            last = Some(
                last.filter(|last| last.got > next.got && last.freed > next.freed).unwrap_or(next),
            );
        }
        gaps.check_one(page, last, None, verdict);
    }
}

fn starved(record: &Record) -> Vec<Span> {
    let answers = [Kind::Run, Kind::Busy, Kind::Empty];
    let calls = record.events.iter().filter(|e| e.client == PROBE && answers.contains(&e.kind));
    let (mut spans, mut open) = (vec![], None::<Span>);
    let (mut first_refused, mut last_call) = (None, 0);
    for call in calls {
        let has_rested = call.asked - last_call > SECOND / 2;
        if has_rested {
            first_refused = None;
        }
        if call.kind == Kind::Run || call.asked - last_call > STARVED {
            spans.extend(open.take());
        }
        last_call = call.answered;
        if call.kind != Kind::Run && call.asked > *first_refused.get_or_insert(call.asked) + SECOND
        {
            open.get_or_insert(Span { from: call.asked, to: 0 }).to = call.asked;
        }
    }
    spans.extend(open);
    spans.retain(|span| span.to - span.from >= STARVED);
    spans
}

impl Gaps<'_> {
    fn check_one(
        &self,
        page: u32,
        last: Option<&Hold>,
        next: Option<&Hold>,
        verdict: &mut Verdict,
    ) {
        let grabbed = next.map_or(self.record.run.to, |hold| hold.asked);
        let freed = last.map_or(self.record.run.from, |hold| hold.freed);
        let whole = Span { from: freed + SECOND, to: grabbed };
        if self.empty_in(whole).or(self.starved_in(whole)).is_none() {
            return;
        }
        let mut excuses = self.excuses(page, last, freed);
        excuses.push(Span { from: grabbed, to: grabbed });
        excuses.sort_unstable_by_key(|excuse| excuse.from);
        let mut due = freed;
        for excuse in excuses.iter().filter(|excuse| excuse.from <= grabbed) {
            let owed = Span { from: due, to: excuse.from };
            due = due.max(excuse.to);
            let (empty, starved) = (self.empty_in(owed), self.starved_in(owed));
            let Some(refused) = empty.or(starved) else { continue };
            let evidence = || {
                let [freed, due, refused, grabbed] =
                    [freed, owed.from, refused, grabbed].map(|time| self.record.at(time));
                let server = self.record.shape.server(page);
                let [by, taker] = [last, next].map(|hold| hold.map(|hold| hold.lease.0));
                format!(
                    "page {page} of server {server}, freed by {by:?} at {freed}, \
                     due {due}, refused {refused}, grabbed by {taker:?} at {grabbed}"
                )
            };
            if last.is_some_and(|hold| !hold.is_returned) {
                return verdict.flag("late_reclaim", evidence);
            }
            if empty.is_some() {
                verdict.flag("false_empty", evidence);
            }
            if starved.is_some() {
                verdict.flag("late_return", evidence);
            }
            return;
        }
        verdict.excuse("late pages");
    }

    /// The times in which the promises allow a freed page to be out of reach.
    fn excuses(&self, page: u32, last: Option<&Hold>, freed: Time) -> Vec<Span> {
        let home = self.record.shape.server(page);
        // A client that stops may have the page: it had not sent it yet, or had just claimed it.
        let may_have = |client: u16, fault: &Fault| match last {
            Some(hold) if hold.lease.0 == client => !(hold.is_returned && fault.began == freed),
            _ => fault.began + SIGNAL > freed,
        };
        let mut excuses = vec![Span { from: freed, to: freed + SECOND }];
        let mut reclaims = vec![];
        for fault in &self.record.faults {
            let Fault { began: from, ended, .. } = *fault;
            let is_long = ended - from > PAUSE_SURVIVED;
            match fault.harm {
                Harm::Killed { client } if may_have(client, fault) => {
                    reclaims.push(Span { from, to: from + RECLAIM });
                }
                Harm::Paused { client } if may_have(client, fault) && is_long => {
                    reclaims.push(Span { from, to: from + RECLAIM });
                }
                Harm::Paused { client } if may_have(client, fault) => {
                    excuses.push(Span { from, to: ended + SECOND });
                }
                // Through a one-way cut, a client may go on claiming and renewing.
                Harm::Cut { server, .. } if server == home && ended > freed => {
                    let grace = if is_long { 6 * SECOND } else { SECOND };
                    reclaims.push(Span { from, to: ended + grace });
                }
                Harm::Outage { server } | Harm::Wiped { server } if server == home => {
                    excuses.push(Span { from, to: ended + SECOND });
                }
                _ => {}
            }
        }
        // After an outage, watchers must see a seat stand still for a whole lease again.
        let outage = Harm::Outage { server: home };
        let outages: Vec<_> = self.record.faults.iter().filter(|f| f.harm == outage).collect();
        for mut reclaim in reclaims {
            for fault in &outages {
                if fault.began < reclaim.to && fault.ended > reclaim.from {
                    reclaim.to = reclaim.to.max(fault.ended + RECLAIM);
                }
            }
            excuses.push(reclaim);
        }
        excuses.iter_mut().for_each(|e| e.to += self.record.stalled(e.from, e.to));
        excuses
    }

    fn empty_in(&self, span: Span) -> Option<Time> {
        let first = self.empties.partition_point(|empty| empty.from < span.from);
        let mut within = self.empties[first..].iter().take_while(|empty| empty.from < span.to);
        within.find(|empty| empty.to < span.to).map(|empty| empty.from)
    }

    fn starved_in(&self, span: Span) -> Option<Time> {
        self.starved.iter().find_map(|starved| {
            let (from, to) = (starved.from.max(span.from), starved.to.min(span.to));
            (to - from >= STARVED && to - from - self.record.delayed(from, to) >= STARVED)
                .then_some(to)
        })
    }

    /// Times the pages that were freed while the probe was waiting, and that it then got. Every
    /// reclaim is timed as well, though one that nobody waited for includes its time in the ring.
    fn measure(&self, last: Option<&Hold>, next: &Hold, verdict: &mut Verdict) {
        if let Some(last) = last.filter(|last| !last.is_returned) {
            verdict.time("of all reclaims", next.got - last.freed);
        }
        let Some(last) = last.filter(|_| next.lease.0 == PROBE) else { return };
        if !self.starved.iter().any(|s| s.from < last.freed && last.freed < s.to + SECOND) {
            return;
        }
        let outage = Harm::Outage { server: self.record.shape.server(last.page) };
        let outages = self.record.faults.iter().filter(|f| f.harm == outage && f.began < next.got);
        let (what, since) = match outages.map(|f| f.ended).max().filter(|&end| end > last.freed) {
            Some(end) => ("returns after an outage", end),
            None if last.is_returned => ("returns", last.freed),
            None => ("reclaims", last.freed),
        };
        verdict.tally(what, 1);
        verdict.time(what, next.got - since);
    }
}
