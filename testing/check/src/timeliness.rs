//! Whether pages came back in time: `late_reclaim`, `late_return` and `false_empty`.
//!
//! A client cannot see a page enter the ring. It can only see that nobody held the page for a
//! while, and that proves nothing as long as other pages were ahead of it. So each of these needs
//! a *witness* inside that absence: an Empty, or a stretch in which a hungry client ran dry. The
//! witness must come from a time for which that page has no excuse; see [`Excuses`].
//!
//! Nor can a client see another claim a page, which counts as grabbing it. While others ask too, a
//! return therefore gets `IDLE` on top of `RETURN`. When the hungry client is alone, it gets only
//! the scheduler's `HANG`.

use std::collections::BTreeMap;

use crate::excuses::{Excuses, share_of};
use crate::leases::Leases;
use crate::terms::{HANG, IDLE, LEASE, RECLAIM, RETURN};
use crate::{ClientId, Event, Fault, FaultKind, History, Seen, Span, Verdict, Violation};

/// A dry interval is on record up to a refusal, and the grab that ended it can be this much later.
const DRY_INTERVAL_TAIL: f64 = 0.4;

pub(crate) fn check(
    history: &History,
    ownership: &[Event],
    leases: &Leases,
    verdict: &mut Verdict,
) {
    let mut excuses = BTreeMap::new();
    for server in history.events.iter().chain(ownership).filter_map(|event| event.seen.server()) {
        excuses.entry(server).or_insert_with(|| Excuses::on(server, history, &leases.silences));
    }
    let crashes = history.faults.iter().filter(|fault| matches!(fault.kind, FaultKind::Crash(_)));
    let checker =
        Checker { witnesses: Witnesses::of(history), excuses, crashes: crashes.collect() };
    for event in ownership.iter().filter(|event| event.span.seconds() >= 0.0) {
        let returned = event.span.from;
        match event.seen {
            Seen::Unheld(server) => checker.check_absence(server, event.span, returned, verdict),
            Seen::Forfeited { lease, .. } => {
                // An evicted client goes on "returning" pages, but the operator has taken them all.
                let freed =
                    leases.eviction(lease.client).map_or(returned, |it| it.to.min(returned));
                checker.check_absence(lease.server, event.span, freed, verdict);
            }
            _ => {}
        }
    }
    let last_takings = last_takings(ownership, leases);
    for crash in &checker.crashes {
        if let FaultKind::Crash(client) = crash.kind
            && let Some(takings) = last_takings.get(&client)
        {
            checker.check_reclaim(crash, history.lease_left(client), takings, verdict);
        }
    }
    if let Some(measured) = history.measured {
        let share = |only_stalls| {
            let shares =
                checker.excuses.values().map(|on| share_of(measured, on.spans(only_stalls)));
            shares.fold(0.0, |sum, share| sum + share) / checker.excuses.len().max(1) as f64
        };
        verdict.excused.time_share = share(false);
        verdict.excused.stall_time_share = share(true);
        let anywhere = checker.excuses.values().flat_map(|on| on.spans(false));
        verdict.excused.time_share_any_server = share_of(measured, anywhere);
    }
}

/// For each server, the last grab that got a page which was on record as one client's.
type Takings = BTreeMap<u32, Span>;

fn last_takings(ownership: &[Event], leases: &Leases) -> BTreeMap<ClientId, Takings> {
    let mut last = BTreeMap::<ClientId, Takings>::new();
    for event in ownership {
        // A lease that may have ended earlier can have stale claims on record.
        if let Seen::Took { from, .. } = event.seen
            && !leases.is_excused(from, f64::MAX)
        {
            let span = last.entry(from.client).or_default().entry(from.server);
            let span = span.or_insert(event.span);
            *span = Span::new(span.from.max(event.span.from), span.to.max(event.span.to));
        }
    }
    last
}

struct Checker<'a> {
    witnesses: Witnesses,
    excuses: BTreeMap<u32, Excuses>,
    crashes: Vec<&'a Fault>,
}

impl Checker<'_> {
    /// Judges the time from a page's return until its next grab. The page may have left its holder
    /// as early as `freed`.
    fn check_absence(&self, server: u32, absence: Span, freed: f64, verdict: &mut Verdict) {
        let (witnesses, Span { from, to }) = (&self.witnesses, absence);
        let owed = |due| self.excuses[&server].owed_after_return(Span::new(freed, from), due);
        let began_dry =
            |dry: &Span| dry.contains(Span::at(from)) && to <= dry.to + DRY_INTERVAL_TAIL;
        let has_no_excuse = || absence.seconds() == 0.0 || owed(absence) == [absence];
        if !witnesses.empties.is_empty() {
            verdict.checked(Violation::FalseEmpty);
        }
        if witnesses.dry.iter().any(began_dry) && has_no_excuse() {
            verdict.checked(Violation::LateReturn);
            raise(&mut verdict.return_s_max, absence.seconds());
        }

        let (due, is_alone) = (Span::new(from + RETURN, to), witnesses.was_alone(absence));
        if !witnesses.against(&[due], is_alone).is_any() {
            return;
        }
        let evidence = witnesses.against(&owed(due), is_alone);
        let finding =
            format_args!("a page of server {server} was nobody's from {from:.3} to {to:.3} s");
        if !evidence.is_any() {
            verdict.excused.late_pages += 1;
        } else if self
            .crashes
            .iter()
            .any(|crash| Span::new(freed, to - LEASE).overlaps(crash.possible))
        {
            // It may have been reserved or half moved when that client crashed.
            verdict.found(Violation::LateReclaim, 1, finding);
        } else {
            if evidence.was_told_empty {
                verdict.found(Violation::FalseEmpty, 1, finding);
            }
            if evidence.went_hungry {
                verdict.found(Violation::LateReturn, 1, finding);
            }
        }
    }

    /// Judges the time from a crash until workers had the last of the pages that its victim held.
    /// The victim was live for `lease` seconds more.
    fn check_reclaim(&self, crash: &Fault, lease: f64, takings: &Takings, verdict: &mut Verdict) {
        let expiry = crash.possible.to + lease;
        let owed =
            |server, until| self.excuses[server].owed_after_crash(crash.possible, lease, until);
        let is_late = takings
            .iter()
            .any(|(server, last)| self.witnesses.against(&owed(server, last.from), false).is_any());
        let last = takings.values().map(|last| last.to).fold(expiry, f64::max);
        let took_s = last - expiry;
        if is_late {
            let finding = format_args!(
                "{:?} at {:.3} s was made good at {last:.3} s",
                crash.kind, crash.possible.to
            );
            verdict.found(Violation::LateReclaim, 1, finding);
        } else if took_s <= RECLAIM {
            verdict.checked(Violation::LateReclaim);
        } else if takings.iter().all(|(server, last)| owed(server, last.to).is_empty()) {
            verdict.excused.late_reclaims += 1;
            return;
        } else {
            verdict.reclaims_unproven += 1;
        }
        if crash.certain.is_some() {
            verdict.reclaims_measured += 1;
            raise(&mut verdict.reclaim_s_max, took_s);
        }
    }
}

fn raise(max: &mut Option<f64>, value: f64) {
    *max = Some(max.map_or(value, |max| max.max(value)));
}

/// The evidence that no page was to be had.
struct Witnesses {
    /// Grabs that were answered Empty, in order.
    empties: Vec<Span>,
    dry: Vec<Span>,
    /// When a hungry client was refused.
    refusals: Vec<f64>,
    /// When only one client was asking.
    alone: Vec<Span>,
    clock_error: f64,
}

/// What other clients saw while a page should have been grabbable.
#[derive(Clone, Copy)]
struct Evidence {
    /// Empty was said after the page had been free for too long.
    was_told_empty: bool,
    /// A hungry client went without the page for too long.
    went_hungry: bool,
}

impl Evidence {
    fn is_any(self) -> bool {
        self.was_told_empty || self.went_hungry
    }
}

impl Witnesses {
    fn of(history: &History) -> Self {
        let spans_of = |seen| {
            history.events.iter().filter(move |event| event.seen == seen).map(|event| event.span)
        };
        let mut empties: Vec<Span> = spans_of(Seen::Empty).collect();
        empties.sort_by(|a, b| a.from.total_cmp(&b.from));
        Self {
            empties,
            dry: Span::union(spans_of(Seen::Dry), 0.0),
            refusals: spans_of(Seen::Dry).map(|dry| dry.to).collect(),
            alone: spans_of(Seen::Alone).collect(),
            clock_error: history.clock_error,
        }
    }

    fn was_alone(&self, span: Span) -> bool {
        self.alone.iter().any(|alone| alone.contains(span))
    }

    /// The evidence against a page that should have been grabbable throughout each of `owed`.
    fn against(&self, owed: &[Span], is_alone: bool) -> Evidence {
        let mut owed = owed.iter().map(|free| free.widened(-self.clock_error));
        let was_told_empty = owed.clone().any(|free| {
            let first = self.empties.partition_point(|empty| empty.from < free.from + IDLE);
            self.empties.get(first).is_some_and(|empty| empty.to < free.to)
        });
        let went_hungry = owed.any(|free| {
            let is_inside = |&refusal: &f64| free.from + HANG < refusal && refusal < free.to;
            self.dry.iter().any(|dry| dry.intersection(free).seconds() > IDLE)
                || is_alone && self.refusals.iter().any(is_inside)
        });
        Evidence { was_told_empty, went_hungry }
    }
}
