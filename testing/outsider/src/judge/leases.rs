//! When a client may lose a lease, and whether it was told in time (promises 1 and 2).

use std::collections::HashMap;

use super::{PAUSE_SURVIVED, Verdict};
use crate::record::{Event, Harm, Kind, NEVER, Record, SECOND, Span, Time};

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
    /// Pauses, cuts and stalls with under a second between them count as one silence.
    pub fn causes(&self, client: u16, server: usize) -> Vec<Span> {
        let (mut causes, mut silences) = (vec![], self.record.stalls.clone());
        silences.retain(|stall| stall.to - stall.from > SECOND / 10);
        for fault in &self.record.faults {
            let span = Span { from: fault.began, to: fault.ended };
            if [Harm::Paused { client }, Harm::Cut { client, server }].contains(&fault.harm) {
                silences.push(span);
            } else if fault.harm == (Harm::Wiped { server }) {
                causes.push(span);
            }
        }
        silences.sort_by_key(|silence| silence.from);
        let mut joined: Vec<Span> = vec![];
        for silence in silences {
            match joined.last_mut() {
                Some(last) if silence.from < last.to + SECOND => last.to = last.to.max(silence.to),
                _ => joined.push(silence),
            }
            // One long silence in several parts can cost several leases.
            let so_far = joined[joined.len() - 1];
            causes.extend((so_far.to - so_far.from > PAUSE_SURVIVED).then_some(so_far));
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

    /// Each lost lease needs a cause of its own.
    fn check_evictions(&self, verdict: &mut Verdict) {
        for told in self.told.values() {
            let same = |e: &&Event| (e.client, e.servers) == (told.client, told.servers);
            let losses = self.told.values().filter(same).filter(|e| e.answered <= told.answered);
            let causes = self.causes(told.client, told.server());
            if causes.iter().filter(|cause| cause.from < told.answered).count() < losses.count() {
                let (client, server, at) =
                    (told.client, told.server(), self.record.at(told.answered));
                verdict.flag("evicted", || format!("client {client} on server {server} at {at}"));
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
            let forfeits = self.forfeits.get(&(call.client, call.server()));
            for (&lease, _) in forfeits.into_iter().flatten().filter(|f| *f.1 < call.asked) {
                let told = self.told.get(&(call.client, lease));
                is_wrong |= told.is_none_or(|told| told.asked > call.answered);
                is_wrong |= is_use && lease == call.lease;
            }
            if is_wrong {
                let Event { client, kind, page, lease, .. } = *call;
                let (at, told) = (self.record.at(call.asked), own.map(|e| self.record.at(e.asked)));
                verdict.flag("untold", || {
                    format!(
                        "client {client}: {kind:?} of page {page} at {at} \
                         under lease {lease}, told {told:?}"
                    )
                });
            }
        }
    }
}
