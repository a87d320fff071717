//! When the promises allow one page to be out of everybody's reach.
//!
//! A fault excuses only the pages that it can have held up. An outage concerns its own server. A
//! client that stops can have only a page that was free before it stopped: either it had claimed
//! the page from the ring, or it had not yet sent the page there.

use std::collections::HashSet;

use crate::silences::Silences;
use crate::terms::{LEASE, OUTAGE, PAUSE, RECLAIM, RETURN};
use crate::{ClientId, Fault, FaultKind, History, Seen, Span};

/// How long a process may run on after a signal, plus the coarseness of the table's times.
const SLACK: f64 = 0.2;

/// The excuses on one server.
pub(crate) struct Excuses {
    all: Vec<Excuse>,
    /// When some client may have lost its lease here, until its pages were due back.
    evictions: Vec<Span>,
    /// When no pages could be recovered here.
    stoppages: Vec<Span>,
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
        let stoppages = faults().filter(|fault| stops_recovery(fault, history));
        let stoppages = Span::union(stoppages.map(|fault| fault.possible), 0.0);
        let recovery = |from, due| recovery(&stoppages, Span::new(from, due));
        let before = |moment: f64| Span::new(f64::MIN, moment + SLACK);
        let excuse = |fault: &Fault| {
            let Span { from, to } = fault.possible;
            let began_by = fault.certain.map_or(to, |certain| certain.from.min(to));
            let (span, freed) = match fault.kind {
                FaultKind::Crash(_) | FaultKind::Evict(_) => {
                    (recovery(from, to + LEASE + RECLAIM), before(to))
                }
                // A client that sleeps through its lease is as good as crashed.
                FaultKind::Pause(_) if to - from > PAUSE => {
                    let due = (began_by + LEASE).min(to) + RECLAIM;
                    (recovery(from, due), before(began_by))
                }
                FaultKind::Pause(_) | FaultKind::Starved(_) | FaultKind::Freeze => {
                    (Span::new(from, to + RETURN), before(began_by))
                }
                FaultKind::Stall(_) => {
                    (Span::new(from, to + RETURN), Span::new(from - RETURN, from + SLACK))
                }
                FaultKind::Wipe(_) => (recovery(from, to + LEASE + RECLAIM), before(f64::MAX)),
                FaultKind::Cut(..)
                | FaultKind::Outage(_)
                | FaultKind::Slow(_)
                | FaultKind::SlowLink(..)
                | FaultKind::Blind => (Span::new(from, to + OUTAGE), before(f64::MAX)),
            };
            Excuse { span, freed, is_stall: fault.is_stall() }
        };
        let mut all: Vec<Excuse> = faults().map(excuse).collect();

        // Behind a cut link a client goes on returning pages, and one way it may go on claiming.
        let mut long = silences.long_on(server);
        // All clients of a machine have the same silences.
        long.sort_by(|a, b| a.from.total_cmp(&b.from).then(a.to.total_cmp(&b.to)));
        long.dedup();
        let evictions: Vec<Span> =
            long.iter().map(|silence| recovery(silence.from, silence.to + RECLAIM)).collect();
        for (silence, &span) in long.iter().zip(&evictions) {
            let parts = || faults().filter(|fault| fault.possible.overlaps(*silence));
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
    pub(crate) fn owed_after_crash(&self, crash: Span, until: f64) -> Vec<Span> {
        let due = recovery(&self.stoppages, Span::new(crash.from, crash.to + LEASE + RECLAIM)).to;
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

/// Recovery needs a running client and a reachable server, and may start over without them.
fn recovery(stoppages: &[Span], undisturbed: Span) -> Span {
    stoppages.iter().fold(undisturbed, |span, stoppage| {
        let restarted = Span::new(span.from, span.to.max(stoppage.to + LEASE + RECLAIM));
        if stoppage.overlaps(span) { restarted } else { span }
    })
}

fn concerns(kind: FaultKind, server: u32) -> bool {
    kind.server().is_none_or(|only| only == server)
}

fn stops_recovery(fault: &Fault, history: &History) -> bool {
    match fault.kind {
        FaultKind::Outage(_) | FaultKind::Slow(_) | FaultKind::Wipe(_) | FaultKind::Blind => true,
        // A reclaimer behind a slow link gives way to a prompt one, if there is any.
        FaultKind::SlowLink(_, server, _) => !has_near_client(history, server, fault.possible),
        FaultKind::Freeze => fault.possible.seconds() > PAUSE,
        _ => false,
    }
}

/// Whether some client used the server before `span` and after it, and had no fault in between.
fn has_near_client(history: &History, server: u32, span: Span) -> bool {
    let served_when = |is_then: &dyn Fn(Span) -> bool| -> HashSet<ClientId> {
        let is_served = |seen| matches!(seen, Seen::Served(lease) if lease.server == server);
        let events = history.events.iter().filter(|it| is_served(it.seen) && is_then(it.span));
        events.map(|event| event.client).collect()
    };
    let before = served_when(&|call| call.to <= span.from);
    let after = served_when(&|call| call.from >= span.to);
    let faults = || history.faults.iter().filter(|fault| fault.possible.overlaps(span));
    let is_struck = |client| faults().any(|fault| fault.kind.client() == Some(client));
    before.intersection(&after).any(|&client| !is_struck(client))
}
