//! Whether pages came back in time: `late_reclaim`, `late_return` and `false_empty`.
//!
//! A client cannot see a page enter the ring. It can only see that nobody held the page for a
//! while, and that proves nothing as long as other pages were ahead of it. So each of these needs
//! a *witness* inside that absence: an Empty, or a stretch in which a hungry client ran dry. And
//! the page may have been in a struck client's reserve, so the witness must come from a *calm*
//! time, when whatever any struck client had was due back.
//!
//! Nor can a client see another claim a page, which counts as grabbing it. While others ask too, a
//! return therefore gets `IDLE` on top of `RETURN`. When the hungry client is alone, it gets only
//! the scheduler's `HANG`.

use std::collections::BTreeMap;

use crate::leases::Leases;
use crate::terms::{HANG, IDLE, LEASE, OUTAGE, PAUSE, RECLAIM, RETURN};
use crate::{ClientId, Event, Fault, FaultKind, History, Seen, Span, Verdict, Violation};

/// A dry interval is on record up to a refusal, and the grab that ended it can be this much later.
const DRY_INTERVAL_TAIL: f64 = 0.4;

pub(crate) fn check(
    history: &History,
    ownership: &[Event],
    leases: &Leases,
    verdict: &mut Verdict,
) {
    let witnesses = Witnesses::of(history);
    let crashes: Vec<_> =
        history.faults.iter().filter(|fault| matches!(fault.kind, FaultKind::Crash(_))).collect();
    for event in ownership {
        let Seen::Unheld(server) = event.seen else { continue };
        let absence = event.span;
        if absence.seconds() < 0.0 {
            continue;
        }
        if !witnesses.empties.is_empty() {
            verdict.checked(Violation::FalseEmpty);
        }
        let began_dry = |dry: &Span| {
            dry.contains(Span::at(absence.from)) && absence.to <= dry.to + DRY_INTERVAL_TAIL
        };
        if witnesses.dry.iter().any(began_dry) {
            verdict.checked(Violation::LateReturn);
            raise(&mut verdict.return_s_max, absence.seconds());
        }
        let (by_empty, by_dry_interval) =
            witnesses.against(Span::new(absence.from + RETURN, absence.to));
        let Span { from, to } = absence;
        let finding =
            format_args!("a page of server {server} was nobody's from {from:.3} to {to:.3} s");
        if crashes.iter().any(|crash| Span::new(from, to - LEASE).overlaps(crash.possible)) {
            // It may have been reserved or half moved when that client crashed.
            if by_empty || by_dry_interval {
                verdict.found(Violation::LateReclaim, 1, finding);
            }
            continue;
        }
        if by_empty {
            verdict.found(Violation::FalseEmpty, 1, finding);
        }
        if by_dry_interval || witnesses.refused_alone(absence) {
            verdict.found(Violation::LateReturn, 1, finding);
        }
    }
    let last_takings = last_takings(ownership, leases);
    for crash in crashes {
        if let FaultKind::Crash(client) = crash.kind
            && let Some(&last) = last_takings.get(&client)
        {
            check_reclaim(history, &witnesses, crash, last, verdict);
        }
    }
}

/// For each client, the last grab that got a page which was on record as that client's.
fn last_takings(ownership: &[Event], leases: &Leases) -> BTreeMap<ClientId, Span> {
    let mut last = BTreeMap::<ClientId, Span>::new();
    for event in ownership {
        // A lease that may have ended earlier can have stale claims on record.
        if let Seen::Took { from, .. } = event.seen
            && !leases.is_excused(from, f64::MAX)
        {
            let span = last.entry(from.client).or_insert(event.span);
            *span = Span::new(span.from.max(event.span.from), span.to.max(event.span.to));
        }
    }
    last
}

fn check_reclaim(
    history: &History,
    witnesses: &Witnesses,
    crash: &Fault,
    last: Span,
    verdict: &mut Verdict,
) {
    let expiry = crash.possible.to + LEASE;
    let (by_empty, by_dry_interval) = witnesses.against(Span::new(expiry, last.from));
    let late = by_empty || by_dry_interval;
    let took_s = (last.to - expiry).max(0.0);
    if late {
        let finding = format_args!(
            "{:?} at {:.3} s was made good at {:.3} s",
            crash.kind, crash.possible.to, last.to
        );
        verdict.found(Violation::LateReclaim, 1, finding);
    } else if took_s <= RECLAIM {
        verdict.checked(Violation::LateReclaim);
    }
    // The time says something about this crash only if no other fault can have held the pages up,
    // and if they did not merely lie in the ring with nobody asking.
    let recovery = Span::new(expiry - OUTAGE, last.to);
    let mut others =
        history.faults.iter().filter(|other| *other != crash).filter_map(|other| other.certain);
    let alone = !others.any(|other| other.overlaps(recovery));
    if alone && (late || took_s <= RECLAIM) && crash.certain.is_some() {
        verdict.reclaims_measured += 1;
        raise(&mut verdict.reclaim_s_max, took_s);
    }
}

fn raise(max: &mut Option<f64>, value: f64) {
    *max = Some(max.map_or(value, |max| max.max(value)));
}

/// The evidence from calm times that no page was to be had.
struct Witnesses {
    /// Grabs that were answered Empty after at least `IDLE` of calm, in order.
    empties: Vec<Span>,
    dry: Vec<Span>,
    /// When a hungry client was refused.
    refusals: Vec<f64>,
    /// When only one client was asking.
    alone: Vec<Span>,
    clock_error: f64,
}

impl Witnesses {
    fn of(history: &History) -> Self {
        let calms = calms(history);
        let spans_of = |seen| {
            history.events.iter().filter(move |event| event.seen == seen).map(|event| event.span)
        };
        let is_calm = |span: &Span| {
            calms.iter().any(|calm| calm.contains(Span::new(span.from - IDLE, span.to)))
        };
        let mut empties: Vec<Span> = spans_of(Seen::Empty).filter(is_calm).collect();
        empties.sort_by(|a, b| a.from.total_cmp(&b.from));
        let dry_intervals = Span::union(spans_of(Seen::Dry), 0.0);
        let calm_parts = |spans: Vec<Span>| {
            let parts =
                spans.iter().flat_map(|span| calms.iter().map(|calm| calm.intersection(*span)));
            parts.filter(|part| part.seconds() > 0.0).collect()
        };
        Self {
            empties,
            dry: calm_parts(dry_intervals),
            refusals: spans_of(Seen::Dry).map(|dry| dry.to).collect(),
            alone: calm_parts(spans_of(Seen::Alone).collect()),
            clock_error: history.clock_error,
        }
    }

    /// For a page that should have been grabbable throughout `free`: whether Empty was said after
    /// it had been free for too long, and whether a hungry client went without it for too long.
    fn against(&self, free: Span) -> (bool, bool) {
        let free = free.widened(-self.clock_error);
        let later =
            &self.empties[self.empties.partition_point(|empty| empty.from < free.from + IDLE)..];
        let by_empty = later.first().is_some_and(|empty| empty.to < free.to);
        (by_empty, self.dry.iter().any(|dry| dry.intersection(free).seconds() > IDLE))
    }

    /// Whether the only client that was asking was refused while this returned page was due.
    fn refused_alone(&self, absence: Span) -> bool {
        let due = Span::new(absence.from + RETURN + HANG, absence.to).widened(-self.clock_error);
        self.alone.iter().any(|alone| alone.contains(absence))
            && self.refusals.iter().any(|&refusal| due.from < refusal && refusal < due.to)
    }
}

/// The times at which no fault excuses any page's absence.
fn calms(history: &History) -> Vec<Span> {
    let is_stoppage = |fault: &&Fault| {
        matches!(fault.kind, FaultKind::Outage(_) | FaultKind::Wipe(_) | FaultKind::Blind)
    };
    let stoppages =
        Span::union(history.faults.iter().filter(is_stoppage).map(|fault| fault.possible), 0.0);
    let disturbances = history.faults.iter().map(|fault| {
        let span = fault.possible;
        let recovery = match fault.kind {
            FaultKind::Crash(_) | FaultKind::Wipe(_) => LEASE + RECLAIM,
            FaultKind::Cut(..) => RECLAIM,
            FaultKind::Pause(_) if span.seconds() > PAUSE => RECLAIM,
            FaultKind::Pause(_) | FaultKind::Outage(_) | FaultKind::Blind => {
                return Span::new(span.from, span.to + OUTAGE);
            }
        };
        // Recovery needs a running client and a reachable server, and may start over without.
        stoppages.iter().fold(Span::new(span.from, span.to + recovery), |due, stoppage| {
            let restarted = Span::new(due.from, due.to.max(stoppage.to + LEASE + RECLAIM));
            if stoppage.overlaps(due) { restarted } else { due }
        })
    });
    let disturbances = Span::union(disturbances.map(|span| span.widened(history.clock_error)), 0.0);
    let starts = std::iter::once(f64::MIN).chain(disturbances.iter().map(|span| span.to));
    let ends = disturbances.iter().map(|span| span.from).chain([f64::MAX]);
    starts.zip(ends).map(|(from, to)| Span::new(from, to)).collect()
}
