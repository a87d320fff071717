//! Gathers what a process's threads saw, and sends it on once a second.
//!
//! A thread keeps its [`Notes`] to itself during a run of grabs, and hands them over afterwards.
//! So the timed calls share nothing, and a process needs one histogram, not one for each thread.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::mem::take;
use std::sync::{Mutex, MutexGuard};

use hdrhistogram::Histogram;
use keelring_check::{Event, Fault, FaultKind, Lease, Seen, Span, Traffic};

use super::histogram::{empty, histogram};
use super::meter::Meter;
use super::notes::{Notes, STALL_S};
use super::service_log::ServiceLog;
use super::{Agent, Counters, Message, Role};
use crate::process::{connections, private_bytes};
use crate::record::calls::Calls;
use crate::record::service::SLICE_S;
use crate::record::{Record, Tick};

pub(super) struct Recorder<'a> {
    agent: &'a Agent,
    counters: &'a (dyn Fn() -> Counters + Sync),
    state: Mutex<State>,
}

struct State {
    /// The measured second that is being gathered, if it is one.
    second: Option<u32>,
    calls: Calls,
    grabs: Histogram<u64>,
    lateness: Histogram<u64>,
    service: ServiceLog,
    held: i64,
    meter: Meter,
    metered_at: f64,
    digest: Digest,
    /// The traffic that has not been sent, by the slice of time in which it was handed in.
    traffic: BTreeMap<u64, Traffic>,
    /// Leases that have been reported as lost or as taken from.
    reported: HashSet<Lease>,
    unsent: Record,
}

impl<'a> Recorder<'a> {
    pub(super) fn new(agent: &'a Agent, counters: &'a (dyn Fn() -> Counters + Sync)) -> Self {
        let state = State {
            second: None,
            calls: Calls::default(),
            grabs: histogram(),
            lateness: histogram(),
            service: ServiceLog::default(),
            held: 0,
            meter: Meter::default(),
            metered_at: agent.assignment.born,
            digest: Digest::default(),
            traffic: BTreeMap::new(),
            reported: HashSet::new(),
            unsent: Record::default(),
        };
        Self { agent, counters, state: Mutex::new(state) }
    }

    /// Takes a thread's notes, and leaves them empty.
    pub(super) fn add(&self, notes: &mut Notes) {
        let client = self.agent.assignment.client;
        let mut state = self.lock();
        let now = self.agent.clock().now();
        let time = self.measured_time(now);
        let second = time.map(|time| time as u32);
        if second != state.second {
            self.close_second(&mut state);
            state.second = second;
        }
        if !notes.traffic.is_empty() {
            let slice = state.traffic.entry((now / SLICE_S) as u64);
            slice.or_insert(Traffic { client, ..Traffic::default() }).absorb(&mut notes.traffic);
        }
        state.service.add(notes, time);
        state.calls.add(take(&mut notes.calls));
        state.held += take(&mut notes.held_change);
        notes.grab_ns.drain(..).for_each(|nanos| state.grabs.saturating_record(nanos));
        if let Some(late_s) = notes.late_s.take() {
            state.lateness.saturating_record((late_s * 1e9) as u64);
        }
        let mut is_urgent = notes.stall.is_some();
        let stall = notes.stall.take().map(|span| Fault::suspected(FaultKind::Stall(client), span));
        state.digest.stalls.extend(stall);
        for (span, seen) in notes.seen.drain(..) {
            is_urgent |= match seen {
                Seen::LeaseLost(lease) | Seen::Took { from: lease, .. } => {
                    state.reported.insert(lease)
                }
                Seen::Corrupt(_) | Seen::WrongPage | Seen::Overdue { .. } | Seen::Dry => true,
                _ => false,
            };
            state.digest.add(Event { client, span, seen });
        }
        if is_urgent {
            self.send(&mut state);
        }
    }

    /// Tells the workers from the allocator's threads now, rather than in the first measured second.
    pub(super) fn find_threads(&self) {
        self.lock().meter.find_new_threads();
    }

    /// Sends the events that are waiting.
    pub(super) fn flush(&self) {
        self.send(&mut self.lock());
    }

    /// Sleeps, but wakes to close each measured second on time. One thread of a process does this.
    pub(super) fn tick_until(&self, moment: f64) {
        let (clock, start) = (self.agent.clock(), *self.agent.start.wait());
        loop {
            let boundary = start + ((clock.now() - start).floor() + 1.0).max(0.0) + 1e-4;
            clock.sleep_until(boundary.min(moment));
            if moment < boundary {
                return;
            }
            self.add(&mut Notes::default());
        }
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no thread panics while it records")
    }

    fn measured_time(&self, now: f64) -> Option<f64> {
        let start = *self.agent.start.get()?;
        (start..self.agent.end()).contains(&now).then_some(now - start)
    }

    fn close_second(&self, state: &mut State) {
        let counters = (self.counters)();
        let (calls, used) = (take(&mut state.calls), state.meter.read(counters));
        self.note_starvation(state);
        let (grabs, lateness) = (empty(&mut state.grabs), empty(&mut state.lateness));
        if let Some(second) = state.second {
            let (client, held) = (self.agent.assignment.client, state.held.max(0) as u64);
            let tick = Tick {
                client,
                is_warden: matches!(self.agent.assignment.role, Role::Warden(_)),
                second,
                calls,
                used,
                held,
                reserved: counters.reserved,
                rss_bytes: private_bytes(std::process::id()),
                connections: (second + client).is_multiple_of(4).then(connections),
            };
            state.unsent = Record {
                ticks: vec![tick],
                grabs: [(second, grabs)].into(),
                lateness,
                ..Record::default()
            };
        }
        self.send(state);
    }

    /// Notes if a background thread spent most of the time since the last reading without a core.
    /// That is the kernel's own account, so time that the thread spent blocked is not in it.
    fn note_starvation(&self, state: &mut State) {
        let (now, wait_s) = (self.agent.clock().now(), state.meter.background_wait_s);
        let since = std::mem::replace(&mut state.metered_at, now);
        if wait_s > STALL_S.max((now - since) / 2.0) {
            let kind = FaultKind::Starved(self.agent.assignment.client);
            state.digest.stalls.push(Fault::suspected(kind, Span::new(now - wait_s, now)));
        }
    }

    fn send(&self, state: &mut State) {
        let mut record = take(&mut state.unsent);
        record.history.faults.append(&mut state.digest.stalls);
        record.history.events = state.digest.take();
        record.history.traffic = take(&mut state.traffic).into_values().collect();
        record.service = state.service.take(self.agent.assignment.client);
        self.agent.send(&Message::Seen(Box::new(record)));
    }
}

/// Events, thinned to those that say the most: of each frequent kind, the first and the last.
/// Of absences it keeps the longest, and of a lost lease's also the one that began last.
#[derive(Default)]
struct Digest {
    ends: HashMap<Kind, (Event, Option<Event>)>,
    whole: Vec<Event>,
    stalls: Vec<Fault>,
}

#[derive(PartialEq, Eq, Hash)]
enum Kind {
    Served(Lease),
    LeaseLost(Lease),
    Took(Lease, Lease),
    Unheld(u32),
    Forfeited(Lease),
    Empty,
    Verified,
}

impl Digest {
    fn add(&mut self, event: Event) {
        let kind = match event.seen {
            Seen::Served(lease) => Kind::Served(lease),
            Seen::LeaseLost(lease) => Kind::LeaseLost(lease),
            Seen::Took { by, from, .. } => Kind::Took(by, from),
            Seen::Unheld(server) => Kind::Unheld(server),
            Seen::Forfeited { lease, .. } => Kind::Forfeited(lease),
            Seen::Empty => Kind::Empty,
            Seen::Verified(_) => Kind::Verified,
            _ => return self.whole.push(event),
        };
        let Some((first, last)) = self.ends.get_mut(&kind) else {
            self.ends.insert(kind, (event, None));
            return;
        };
        match (&mut first.seen, event.seen) {
            (Seen::Verified(total), Seen::Verified(pages)) => *total += pages,
            (Seen::Unheld(_), _) if event.span.seconds() > first.span.seconds() => *first = event,
            (Seen::Unheld(_), _) => {}
            (Seen::Forfeited { .. }, _) => {
                let is_longest = event.span.seconds() > first.span.seconds();
                let other = if is_longest { std::mem::replace(first, event) } else { event };
                *last = last.filter(|last| last.span.from >= other.span.from).or(Some(other));
            }
            (Seen::Took { pages: total, .. }, _) => {
                if let Some(Event { seen: Seen::Took { pages, .. }, .. }) = last.replace(event) {
                    *total += pages;
                }
            }
            // The thread that was told first may not be the first to say so.
            (Seen::LeaseLost(_), _) if event.span.from < first.span.from => {
                *last = Some(std::mem::replace(first, event))
            }
            _ => *last = Some(event),
        }
    }

    fn take(&mut self) -> Vec<Event> {
        let ends = self.ends.drain().flat_map(|(_, (first, last))| [Some(first), last]).flatten();
        self.whole.drain(..).chain(ends).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_long_absences_of_a_lost_leases_pages_do_not_hide_a_late_return() {
        let forfeited =
            Seen::Forfeited { lease: Lease { client: 1, server: 0, id: 1 }, grab_s: 0.0 };
        let absence = |(from, seen)| Event { client: 0, span: Span::new(from, 6.0), seen };
        let mut digest = Digest::default();
        [1.5, 1.75, 1.0, 1.25].into_iter().for_each(|from| digest.add(absence((from, forfeited))));
        [5.0, 3.0].into_iter().for_each(|from| digest.add(absence((from, Seen::Unheld(0)))));
        let mut kept = digest.take();
        kept.sort_by(|a, b| a.span.from.total_cmp(&b.span.from));
        assert_eq!(
            kept,
            [(1.0, forfeited), (1.75, forfeited), (3.0, Seen::Unheld(0))].map(absence)
        );
    }
}
