//! The violations that one call shows, and the final count of pages.

use std::collections::HashMap;

use crate::terms::{HANG, OUTAGE};
use crate::{Event, FaultKind, History, Lease, Seen, Span, Verdict, Violation};

pub(crate) fn check(history: &History, verdict: &mut Verdict) {
    let mut pauses = Pauses::new();
    for fault in &history.faults {
        if let FaultKind::Pause(_) | FaultKind::Freeze = fault.kind {
            pauses.entry(fault.kind.client()).or_default().push(fault.possible);
        }
    }
    for &Event { client, span, seen } in &history.events {
        let at = span.to;
        match seen {
            Seen::Served(_) => {
                verdict.checked(Violation::WrongPage);
                verdict.checked(Violation::Hung);
            }
            Seen::WrongPage => {
                verdict.found(
                    Violation::WrongPage,
                    1,
                    format_args!("at {at:.3} s, to client {client}"),
                );
            }
            Seen::Overdue { by, queued } if by - paused_s(&pauses, client, span) > HANG => {
                let finding = format_args!(
                    "at {at:.3} s client {client} was {by:.3} s overdue, \
                     besides {queued:.3} s of waiting for a core"
                );
                verdict.found(Violation::Hung, 1, finding);
            }
            Seen::Overdue { by, .. } if by > HANG => verdict.excused.slow_grabs += 1,
            Seen::Overdue { by, queued } => {
                verdict.excused.queued_grabs += u64::from(by + queued > HANG);
            }
            Seen::Verified(_) => drop(verdict.checked(Violation::Corrupt)),
            Seen::Corrupt(page) => {
                let finding = format_args!("at {at:.3} s client {client} read {page:?}");
                verdict.found(Violation::Corrupt, 1, finding);
            }
            _ => {}
        }
    }
    if history.late_writes
        && history.events.iter().any(|event| matches!(event.seen, Seen::LeaseLost(_)))
    {
        // Without the keep-alive nothing is promised about the contents of an evicted client's pages.
        verdict.violations.insert(Violation::Corrupt, None);
        verdict.findings.retain(|(kind, _)| *kind != Violation::Corrupt);
    }
    check_outages(history, verdict);
    match history.missing {
        None => {}
        Some(0) => drop(verdict.checked(Violation::Lost)),
        Some(pages) => verdict.found(
            Violation::Lost,
            pages,
            format_args!("the final drain missed {pages} pages"),
        ),
    }
}

/// When one client may have been paused, and when all may have been.
type Pauses = HashMap<Option<u32>, Vec<Span>>;

/// How much of `span` the client may have spent paused.
fn paused_s(pauses: &Pauses, client: u32, span: Span) -> f64 {
    let pauses = [Some(client), None].into_iter().filter_map(|whose| pauses.get(&whose));
    let pauses = Span::union(pauses.flatten().copied(), 0.0);
    pauses.iter().map(|pause| pause.intersection(span).seconds().max(0.0)).sum()
}

fn check_outages(history: &History, verdict: &mut Verdict) {
    // By server, for all clients and for each.
    let mut successes = HashMap::<_, Vec<(Span, Lease)>>::new();
    for event in &history.events {
        if let Seen::Served(lease) = event.seen {
            for victim in [None, Some(lease.client)] {
                successes.entry((victim, lease.server)).or_default().push((event.span, lease));
            }
        }
    }
    for fault in &history.faults {
        let (victim, server) = match fault.kind {
            FaultKind::Cut(client, server) => (Some(client), server),
            FaultKind::Outage(server) => (None, server),
            _ => continue,
        };
        let Some(outage) = fault.certain.filter(|outage| outage.seconds() > OUTAGE) else {
            continue;
        };
        verdict.checked(Violation::Guessed);
        let refusing = Span::new(outage.from + OUTAGE, outage.to);
        for &(span, lease) in successes.get(&(victim, server)).into_iter().flatten() {
            if refusing.contains(span) {
                let into = span.from - outage.from;
                let finding = format_args!(
                    "at {:.3} s, {into:.3} s into an outage, {lease:?} worked",
                    span.to
                );
                verdict.found(Violation::Guessed, 1, finding);
            }
        }
    }
}
