//! When each lease was provably live, and so `double_hold` and `evicted`.

use std::collections::{BTreeMap, HashMap};

use crate::silences::Silences;
use crate::terms::{LEASE, OUTAGE};
use crate::{ClientId, Event, Fault, FaultKind, History, Lease, Seen, Span, Verdict, Violation};

/// What one lease's holder saw of it.
#[derive(Default)]
struct Life {
    /// Some call had succeeded by `from`, and some successful call began at `to`.
    served: Option<Span>,
    /// Some call that reported the loss began at `from`, and one had ended by `to`.
    told: Option<Span>,
}

pub(crate) struct Leases {
    lives: BTreeMap<Lease, Life>,
    pub(crate) silences: Silences,
    /// Those of the silences that were made or measured. A slow handshake only suggests a cut, and may be the
    /// allocator's own doing.
    measured: Silences,
    /// Those of the silences that are certain.
    blows: Silences,
    crashes: HashMap<ClientId, Span>,
    evictions: HashMap<ClientId, Span>,
    wipes: Vec<(u32, Span)>,
    lease_s: f64,
}

impl Leases {
    pub(crate) fn of(history: &History) -> Self {
        let mut lives = BTreeMap::<Lease, Life>::new();
        for &Event { span, seen, .. } in &history.events {
            match seen {
                Seen::Served(lease) => {
                    let served = &mut lives.entry(lease).or_default().served;
                    let old = served.unwrap_or(Span::new(span.to, span.from));
                    *served = Some(Span::new(old.from.min(span.to), old.to.max(span.from)));
                }
                Seen::LeaseLost(lease) => {
                    let told = &mut lives.entry(lease).or_default().told;
                    let old = told.unwrap_or(span);
                    *told = Some(Span::new(old.from.min(span.from), old.to.min(span.to)));
                }
                _ => {}
            }
        }
        let (mut crashes, mut evictions, mut wipes) = (HashMap::new(), HashMap::new(), Vec::new());
        for fault in &history.faults {
            match fault.kind {
                FaultKind::Crash(client) => drop(crashes.insert(client, fault.possible)),
                FaultKind::Evict(client) => drop(evictions.insert(client, fault.possible)),
                FaultKind::Wipe(server) => wipes.push((server, fault.possible)),
                _ => {}
            }
        }
        let only = |counts: fn(&&Fault) -> bool| {
            let faults = history.faults.iter().filter(counts).copied().collect();
            Silences::of(&History { faults, lease_s: history.lease_s, ..History::default() })
        };
        let measured = only(|it| it.certain.is_some() || !matches!(it.kind, FaultKind::Cut(..)));
        let blows = only(|it| it.certain.is_some());
        let (silences, lease_s) = (Silences::of(history), history.lease());
        Self { lives, silences, measured, blows, crashes, evictions, wipes, lease_s }
    }

    pub(crate) fn check(&self, ownership: &[Event], verdict: &mut Verdict) {
        if !self.lives.is_empty() {
            verdict.checked(Violation::DoubleHold);
            verdict.checked(Violation::Evicted);
        }
        for &Event { span, seen, .. } in ownership {
            if let Seen::Took { by, from, pages: pages @ 1.. } = seen
                && span.to < self.live_until(by).min(self.live_until(from))
            {
                let finding =
                    format_args!("at {:.3} s {by:?} got {pages} pages of {from:?}", span.to);
                verdict.found(Violation::DoubleHold, pages, finding);
            }
        }
        for (&lease, life) in &self.lives {
            self.check_telling(lease, life, verdict);
            let Some(told) = life.told else { continue };
            let was_ordered = self.eviction(lease.client).is_some_and(|it| it.from <= told.to);
            if was_ordered || self.is_excused_by(&self.measured, lease, told.to) {
                verdict.excused.evictions += 1;
                let was_struck = was_ordered || self.is_excused_by(&self.blows, lease, told.to);
                verdict.excused.evictions_by_overload += u64::from(!was_struck);
            } else {
                let finding = format_args!("at {:.3} s {lease:?} was lost", told.to);
                verdict.found(Violation::Evicted, 1, finding);
            }
        }
    }

    /// When an operator evicted the client, if one did.
    pub(crate) fn eviction(&self, client: ClientId) -> Option<Span> {
        self.evictions.get(&client).copied()
    }

    /// Whether, after the lease was last seen to work and before `moment`, something happened that
    /// may cost a lease.
    pub(crate) fn is_excused(&self, lease: Lease, moment: f64) -> bool {
        self.is_excused_by(&self.silences, lease, moment)
    }

    fn is_excused_by(&self, silences: &Silences, lease: Lease, moment: f64) -> bool {
        let served = self.lives.get(&lease).and_then(|life| life.served);
        // A success after the loss is a violation of its own, and proves no renewal.
        let served = served.filter(|served| served.to <= moment);
        // A success shows a renewal at most `OUTAGE` earlier.
        let unproven = Span::new(served.map_or(f64::MIN, |served| served.to - OUTAGE), moment);
        self.wipes(lease.server).any(|wipe| wipe.overlaps(unproven))
            || !silences.long(lease.client, lease.server, unproven).is_empty()
    }

    /// The lease had certainly not expired before this.
    fn live_until(&self, lease: Lease) -> f64 {
        let Some(&Life { served: Some(served), told }) = self.lives.get(&lease) else {
            return f64::MIN;
        };
        let has_crashed = self.crashes.contains_key(&lease.client);
        let may_have_ended = told.is_some() || has_crashed || self.is_excused(lease, f64::MAX);
        let is_cut_short = has_crashed || self.evictions.contains_key(&lease.client);
        let lasts = if is_cut_short { LEASE } else { self.lease_s };
        let expiry = if may_have_ended { served.to - OUTAGE + lasts } else { f64::MAX };
        let wipes = self.wipes(lease.server).filter(|wipe| served.from <= wipe.to);
        wipes.map(|wipe| wipe.from).fold(expiry, f64::min)
    }

    /// No call may succeed under a lease after its loss was reported. Nor may a call succeed under
    /// the next lease before that report.
    fn check_telling(&self, lease: Lease, life: &Life, verdict: &mut Verdict) {
        let Some(served) = life.served else { return };
        if life.told.is_some_and(|told| told.to < served.to) {
            let finding = format_args!("at {:.3} s {lease:?} worked after it was lost", served.to);
            verdict.found(Violation::DoubleHold, 1, finding);
        }
        let seat = || self.lives.range(Lease { id: 0, ..lease }..=Lease { id: u32::MAX, ..lease });
        let firsts = seat().filter_map(|(_, other)| other.served).map(|other| other.from);
        let Some(previous) = firsts.filter(|&first| first < served.from).reduce(f64::max) else {
            return;
        };
        let mut tellings =
            seat().filter(|(other, _)| **other != lease).filter_map(|(_, other)| other.told);
        let was_told = tellings.any(|told| told.from <= served.from && previous - LEASE <= told.to);
        // A thread that was told may not have logged it when the process was killed.
        let died_then =
            self.crashes.get(&lease.client).is_some_and(|crash| crash.from < served.from + 1.0);
        if !was_told && !died_then {
            let finding =
                format_args!("at {:.3} s {lease:?} replaced a lease, untold", served.from);
            verdict.found(Violation::DoubleHold, 1, finding);
        }
    }

    fn wipes(&self, server: u32) -> impl Iterator<Item = Span> {
        self.wipes.iter().filter(move |(wiped, _)| *wiped == server).map(|(_, span)| *span)
    }
}
