//! When a client may lose a lease, and whether it was told in time (promises 1 and 2).

use std::collections::HashMap;

use super::{PAUSE_SURVIVED, Verdict, explain};
use crate::record::{Event, Harm, Kind, NEVER, Record, SECOND, Span, Time};

/// A client that runs for the scheduler's 100 ms has had its chance to renew.
const CHANCE_TO_RENEW: Time = SECOND / 10;

/// A client, and the number of one of its leases.
pub type Lease = (u16, u32);

pub struct Leases<'a> {
    record: &'a Record,
    /// The first call that answered that a lease was lost.
    told: HashMap<Lease, Event>,
    /// For each client and server: its leases that others were seen to have pages of, and when.
    forfeits: HashMap<(u16, usize), HashMap<u32, Time>>,
    deaths: HashMap<u16, Time>,
}

impl<'a> Leases<'a> {
    pub fn new(record: &'a Record) -> Self {
        let mut told = HashMap::new();
        for event in record.of(Kind::Told) {
            let first = told.entry((event.client, event.lease)).or_insert(*event);
            first.asked = first.asked.min(event.asked);
            first.answered = first.answered.min(event.answered);
        }
        let deaths = record.faults.iter().filter_map(|fault| match fault.harm {
            Harm::Killed { client } => Some((client, fault.began)),
            _ => None,
        });
        Leases { record, told, forfeits: HashMap::new(), deaths: deaths.collect() }
    }

    /// When its client died or learnt of its loss.
    pub fn known_end(&self, lease: Lease) -> Time {
        let told = self.told.get(&lease).map_or(NEVER, |told| told.asked);
        told.min(self.deaths.get(&lease.0).copied().unwrap_or(NEVER))
    }

    /// When the trouble began that ended a lease.
    pub fn silenced(&self, lease: Lease) -> Time {
        let cause = self.told.get(&lease).and_then(|told| {
            let causes = self.causes(told.client, told.server()).into_iter();
            causes.map(|cause| cause.from).filter(|&from| from < told.answered).max()
        });
        cause.unwrap_or(NEVER).min(self.known_end(lease))
    }

    /// The times in which a client may fairly have lost its lease on a server.
    ///
    /// Pauses and stalls add up only if the client had no chance to renew between them, and the time
    /// between them does not count. A cut is no cause, since the client still reaches the wardens.
    pub fn causes(&self, client: u16, server: usize) -> Vec<Span> {
        let (mut causes, mut silences) = (vec![], self.record.stalls.clone());
        for fault in &self.record.faults {
            let span = Span { from: fault.began, to: fault.ended };
            if fault.harm == (Harm::Paused { client }) {
                silences.push(span);
            } else if fault.harm == (Harm::Wiped { server }) {
                causes.push(span);
            }
        }
        silences.sort_by_key(|silence| silence.from);
        let (mut run, mut silent) = (Span { from: 0, to: -NEVER }, 0);
        for silence in silences {
            if silence.from >= run.to + CHANCE_TO_RENEW {
                (run, silent) = (Span { from: silence.from, to: silence.from }, 0);
            }
            silent += (silence.to - silence.from.max(run.to)).max(0);
            run.to = run.to.max(silence.to);
            // One long silence in several parts can cost several leases, but each takes its time.
            if silent > PAUSE_SURVIVED {
                causes.push(run);
                silent = 0;
            }
        }
        causes
    }

    /// Notes that by `time` another holder had a page of this lease.
    pub fn forfeit(&mut self, (client, lease): Lease, server: usize, time: Time) {
        let first = self.forfeits.entry((client, server)).or_default().entry(lease).or_insert(time);
        *first = time.min(*first);
    }

    pub fn check(&self, verdict: &mut Verdict) {
        self.check_evictions(verdict);
        self.check_telling(verdict);
    }

    /// Each lost lease needs a cause of its own, which came after the lease last worked.
    fn check_evictions(&self, verdict: &mut Verdict) {
        let mut worked = HashMap::<Lease, Time>::new();
        let uses = [Kind::Grab, Kind::Read, Kind::Wrote];
        for call in self.record.events.iter().filter(|event| uses.contains(&event.kind)) {
            let last = worked.entry((call.client, call.lease)).or_default();
            *last = call.asked.max(*last);
        }
        for (lease, told) in &self.told {
            let same = |e: &&Event| (e.client, e.servers) == (told.client, told.servers);
            let losses = self.told.values().filter(same).filter(|e| e.answered <= told.answered);
            let mut causes = self.causes(told.client, told.server());
            causes.retain(|cause| cause.from < told.answered);
            // A call that works shows a renewal at most a second earlier (promise 5).
            let renewed = worked.get(lease).map_or(0, |&at| at.min(told.asked) - SECOND);
            if causes.len() < losses.count() || causes.iter().all(|cause| cause.to < renewed) {
                let (client, server, at) =
                    (told.client, told.server(), self.record.at(told.answered));
                verdict.flag("evicted", || {
                    let proxies = explain::proxies(self.record, renewed, told.answered);
                    format!("client {client} on server {server} at {at}; {proxies}")
                });
            } else {
                verdict.excuse("lost leases");
            }
        }
        verdict.tally("lost leases", self.told.len());
    }

    /// Once a lease is lost, nothing succeeds under it, and nothing on its server before the news.
    fn check_telling(&self, verdict: &mut Verdict) {
        let successes = [Kind::Grab, Kind::Read, Kind::Wrote, Kind::Confirmed];
        for call in self.record.events.iter().filter(|event| successes.contains(&event.kind)) {
            let is_use = call.kind != Kind::Confirmed;
            let own = self.told.get(&(call.client, call.lease));
            let mut is_wrong = is_use && own.is_some_and(|told| told.answered < call.asked);
            let mut lost = call.lease;
            let forfeits = self.forfeits.get(&(call.client, call.server()));
            for (&lease, _) in forfeits.into_iter().flatten().filter(|f| *f.1 < call.asked) {
                let told = self.told.get(&(call.client, lease));
                if told.is_none_or(|told| told.asked > call.answered)
                    || is_use && lease == call.lease
                {
                    (is_wrong, lost) = (true, lease);
                }
            }
            if is_wrong {
                let Event { client, kind, page, lease, .. } = *call;
                let told = self.told.get(&(client, lost)).map_or(NEVER, |told| told.asked);
                let died = self.deaths.get(&client).copied().unwrap_or(NEVER);
                let [at, told, died] = [call.asked, told, died].map(|time| self.record.at(time));
                verdict.flag("untold", || {
                    format!(
                        "client {client}: {kind:?} of page {page} at {at} \
                         under lease {lease}; told of {lost} {told}, killed {died}"
                    )
                });
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::{Fault, MS};

    /// Whether a lease that worked at 10 s, and was lost by 20 s, counts as evicted after these
    /// silences. Their times are in ms.
    fn is_evicted(harm: Harm, silences: &[(Time, Time)]) -> bool {
        let call = |kind, at| Event { servers: 1, ..Event::new(kind, 3, at * SECOND, at * SECOND) };
        let fault =
            |&(from, to)| Fault { harm, began: from * MS, lifting: to * MS, ended: to * MS };
        let record = Record {
            faults: silences.iter().map(fault).collect(),
            events: vec![call(Kind::Grab, 10), call(Kind::Told, 20)],
            ..Record::blank()
        };
        let mut verdict = Verdict::default();
        Leases::new(&record).check(&mut verdict);
        verdict.count("evicted") > 0
    }

    #[test]
    fn only_a_recent_unbroken_silence_of_over_two_seconds_excuses_an_eviction() {
        let harm = Harm::Paused { client: 3 };
        assert!(!is_evicted(harm, &[(11_000, 14_000)]));
        assert!(!is_evicted(harm, &[(11_000, 12_500), (12_550, 14_000)]));
        assert!(is_evicted(harm, &[(11_000, 11_001)]), "too short");
        assert!(is_evicted(harm, &[(1_000, 7_000)]), "the lease outlived it");
        assert!(is_evicted(harm, &[(11_000, 12_900), (13_100, 15_000)]), "time to renew");
        let blips: Vec<_> = (0..40).map(|n| (11_000 + 90 * n, 11_001 + 90 * n)).collect();
        assert!(is_evicted(harm, &blips), "mostly running");
        assert!(
            is_evicted(Harm::Cut { client: 3, server: 0 }, &[(11_000, 19_000)]),
            "it could plead"
        );
    }
}
