//! When the promises allow one page to be out of everybody's reach.
//!
//! A fault excuses only the pages that it can have held up. An outage concerns its own server. A
//! client that stops can have only a page that was free before it stopped: either it had claimed
//! the page from the ring, or it had not yet sent the page there.

use crate::silences::Silences;
use crate::terms::{LEASE, OUTAGE, PAUSE, RECLAIM, RETURN};
use crate::{Fault, FaultKind, History, Span};

/// How long a process may run on after a signal, plus the coarseness of the table's times.
const SLACK: f64 = 0.2;

/// The excuses on one server.
pub(crate) struct Excuses {
    all: Vec<Excuse>,
    /// When some client may have lost its lease here, until its pages were due back.
    evictions: Vec<Span>,
    stoppages: Stoppages,
}

/// When no pages could be recovered on one server.
struct Stoppages {
    /// In the order of their beginnings, each with the least time for which the wardens may then wait.
    spans: Vec<(Span, f64)>,
}

struct Excuse {
    span: Span,
    /// The excuse concerns the pages that became free during this span.
    freed: Span,
    /// Whether the run's own machine caused it, and not a fault that was injected.
    is_stall: bool,
}

impl Excuses {
    pub(crate) fn on(server: u32, history: &History, silences: &Silences) -> Self {
        let here = Vec::from_iter(history.faults.iter().filter(|it| concerns(it.kind, server)));
        let faults = || here.iter().copied();
        let (stoppages, lease) = (Stoppages::of(faults(), history), history.lease());
        let recovery = |from, due, lease| stoppages.recovery(Span::new(from, due), lease);
        let before = |moment: f64| Span::new(f64::MIN, moment + SLACK);
        let excuse = |fault: &Fault| {
            let Span { from, to } = fault.possible;
            let began_by = fault.certain.map_or(to, |certain| certain.from.min(to));
            let (span, freed) = match fault.kind {
                FaultKind::Crash(client) | FaultKind::Evict(client) => {
                    let left = history.lease_left(client);
                    (recovery(from, to + left + RECLAIM, left), before(to))
                }
                // A client that sleeps through its lease is as good as crashed.
                FaultKind::Pause(_) if to - from > history.pause() => {
                    let due = (began_by + lease).min(to) + RECLAIM;
                    (recovery(from, due, lease), before(began_by))
                }
                FaultKind::Pause(_) | FaultKind::Starved(_) | FaultKind::Freeze => {
                    (Span::new(from, to + RETURN), before(began_by))
                }
                FaultKind::Stall(_) => {
                    (Span::new(from, to + RETURN), Span::new(from - RETURN, from + SLACK))
                }
                FaultKind::Wipe(_) => {
                    (recovery(from, to + LEASE + RECLAIM, LEASE), before(f64::MAX))
                }
                FaultKind::Heard(_) | FaultKind::NoWardens => return None,
                FaultKind::Cut(..)
                | FaultKind::Outage(_)
                | FaultKind::Slow(_)
                | FaultKind::SlowLink(..)
                | FaultKind::Blind => (Span::new(from, to + OUTAGE), before(f64::MAX)),
            };
            Some(Excuse { span, freed, is_stall: fault.is_stall() })
        };
        let mut all: Vec<Excuse> = faults().filter_map(excuse).collect();

        // Behind a cut link a client goes on returning pages, and one way it may go on claiming.
        let mut long = silences.long_on(server);
        // All clients of a machine have the same silences.
        long.sort_by(|a, b| a.from.total_cmp(&b.from).then(a.to.total_cmp(&b.to)));
        long.dedup();
        let evictions: Vec<Span> = long
            .iter()
            .map(|silence| recovery(silence.from, silence.to + RECLAIM, lease))
            .collect();
        for (silence, &span) in long.iter().zip(&evictions) {
            let is_part = |it: &&Fault| it.kind.hinders_calls() && it.possible.overlaps(*silence);
            let parts = || faults().filter(is_part);
            let is_one_pause = parts().any(|fault| {
                matches!(fault.kind, FaultKind::Pause(_)) && fault.possible == *silence
            });
            if !is_one_pause {
                let is_stall = parts().all(Fault::is_stall);
                all.push(Excuse { span, freed: before(f64::MAX), is_stall });
            }
        }
        for excuse in &mut all {
            excuse.span = excuse.span.widened(history.clock_error);
            excuse.freed = excuse.freed.widened(history.clock_error);
        }
        all.sort_by(|a, b| a.span.from.total_cmp(&b.span.from));
        Self { all, evictions, stoppages }
    }

    /// The parts of `due` in which a page had to be grabbable, if it became free during `freed`.
    pub(crate) fn owed_after_return(&self, freed: Span, due: Span) -> Vec<Span> {
        // An evicted client may "return" a page that has been free since it fell silent.
        let evictions = self.evictions.iter().filter(|span| span.overlaps(freed));
        let earliest = evictions.map(|span| span.from).fold(freed.from, f64::min);
        self.owed(Span::new(earliest, freed.to), due)
    }

    /// The times before `until` in which a page had to be grabbable, if its holder had crashed.
    /// The holder was live for `lease` seconds more.
    pub(crate) fn owed_after_crash(&self, crash: Span, lease: f64, until: f64) -> Vec<Span> {
        let undisturbed = Span::new(crash.from, crash.to + lease + RECLAIM);
        let due = self.stoppages.recovery(undisturbed, lease).to;
        // Until the lease can have expired, no other client can have claimed the page.
        self.owed(Span::at(crash.from + LEASE - OUTAGE), Span::new(due, until))
    }

    fn owed(&self, freed: Span, due: Span) -> Vec<Span> {
        let (mut owed, mut from) = (Vec::new(), due.from);
        for excuse in self.all.iter().take_while(|excuse| excuse.span.from < due.to) {
            if excuse.freed.overlaps(freed) {
                owed.push(Span::new(from, excuse.span.from));
                from = from.max(excuse.span.to);
            }
        }
        owed.push(Span::new(from, due.to));
        owed.retain(|part| part.seconds() > 0.0);
        owed
    }

    /// The times in which some page had an excuse: any, or only a stall. They may overlap.
    pub(crate) fn spans(&self, only_stalls: bool) -> impl Iterator<Item = Span> {
        let excuses = self.all.iter().filter(move |excuse| excuse.is_stall || !only_stalls);
        excuses.map(|excuse| excuse.span)
    }
}

/// The share of `window` that `spans` cover.
pub(crate) fn share_of(window: Span, spans: impl Iterator<Item = Span>) -> f64 {
    let spans = Span::union(spans, 0.0);
    let seconds = spans.iter().map(|span| span.intersection(window).seconds().max(0.0));
    seconds.fold(0.0, |sum, part| sum + part) / window.seconds()
}

fn concerns(kind: FaultKind, server: u32) -> bool {
    kind.server().is_none_or(|only| only == server)
}

impl Stoppages {
    fn of<'a>(faults: impl Iterator<Item = &'a Fault>, history: &History) -> Self {
        let stoppage = |fault: &Fault| match fault.kind {
            FaultKind::Outage(_) | FaultKind::Slow(_) | FaultKind::Wipe(_) | FaultKind::Blind => {
                Some((fault.possible, 0.0))
            }
            FaultKind::Freeze if fault.possible.seconds() > PAUSE => Some((fault.possible, 0.0)),
            // Wardens that were away may have missed the end of a process.
            FaultKind::NoWardens => Some((fault.possible, history.lease())),
            _ => None,
        };
        let mut spans = Vec::from_iter(faults.filter_map(stoppage));
        spans.sort_by(|a, b| a.0.from.total_cmp(&b.0.from));
        Self { spans }
    }

    /// Recovery needs most wardens and a reachable server. Without them, the wait of `lease` seconds
    /// may start over.
    fn recovery(&self, undisturbed: Span, mut lease: f64) -> Span {
        let mut span = undisturbed;
        for &(stoppage, least) in &self.spans {
            if stoppage.overlaps(span) {
                lease = lease.max(least);
                span.to = span.to.max(stoppage.to + lease + RECLAIM);
            }
        }
        span
    }
}
