//! How well grabs were served: their outcomes by the second in which they were due, the times of
//! special kinds of call, and what was free while clients went hungry.

use std::collections::BTreeMap;

use keelring_check::{ClientId, FaultKind, History, Seen, Span};
use serde::{Deserialize, Serialize};

use crate::record::calls::Calls;
use crate::record::distribution::Distribution;

/// A grab that begins this long after its due time counts towards `late_share`.
pub(crate) const LATE_S: f64 = 0.05;
/// Hunger is followed in slices of time of this length.
pub(crate) const SLICE_S: f64 = 0.1;

/// The calls whose times are reported apart from all grabs'.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Timed {
    /// A grab that was refused.
    Refusal,
    /// The first grab after a thread woke.
    WakeGrab,
    /// The first grab in a thread's life.
    FirstGrab,
    /// A read or a write that succeeded.
    Transfer,
}

/// The grabs of one client that were due in one measured second, or some of them.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Tally {
    pub(crate) client: ClientId,
    pub(crate) second: u32,
    pub(crate) calls: Calls,
}

/// What loaded clients saw in one slice of the measured seconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Slice {
    /// Whether a grab was refused for want of pages, and not because a server was unreachable.
    pub(crate) is_hungry: bool,
    /// The longest that any page which a grab gave had been free.
    pub(crate) free_s_max: f32,
}

impl Slice {
    pub(crate) fn add(&mut self, other: Self) {
        self.is_hungry |= other.is_hungry;
        self.free_s_max = self.free_s_max.max(other.free_s_max);
    }
}

/// The measurements of any number of clients. They add up.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Service {
    pub(crate) tallies: Vec<Tally>,
    pub(crate) times: BTreeMap<Timed, Distribution>,
    pub(crate) slices: BTreeMap<u32, Slice>,
}

impl Service {
    pub(crate) fn add(&mut self, other: Self) {
        self.tallies.extend(other.tallies);
        for (kind, times) in &other.times {
            self.times.entry(*kind).or_default().add(times);
        }
        for (number, slice) in other.slices {
            self.slices.entry(number).or_default().add(slice);
        }
    }

    /// The longest time for which one page stayed free while grabs were refused in every slice.
    pub(crate) fn dry_wait_s_max(&self) -> Option<f64> {
        let span = |number: u32| Span::new(0.0, SLICE_S).shifted(f64::from(number) * SLICE_S);
        let hungry = self.slices.iter().filter(|(_, slice)| slice.is_hungry);
        let dry = Span::union(hungry.map(|(&number, _)| span(number)), SLICE_S / 2.0);
        let waits = self.slices.iter().flat_map(|(&number, slice)| {
            let grabbed = span(number).from + SLICE_S / 2.0;
            let free = Span::new(grabbed - f64::from(slice.free_s_max), grabbed);
            dry.iter().map(move |dry| dry.intersection(free).seconds().max(0.0))
        });
        waits.reduce(f64::max)
    }
}

/// The longest time from the beginning of a server's outage to a call that still gave its pages.
pub(crate) fn silent_handout_s_max(history: &History) -> Option<f64> {
    let outages = history.faults.iter().filter_map(|fault| match fault.kind {
        FaultKind::Outage(server) => Some((server, fault.certain?)),
        _ => None,
    });
    let last_handout = |(server, outage): (u32, Span)| {
        let served = history.events.iter().filter(|event| {
            matches!(event.seen, Seen::Served(lease) if lease.server == server)
                && outage.contains(event.span)
        });
        served.map(|event| event.span.from - outage.from).fold(0.0, f64::max)
    };
    outages.map(last_handout).reduce(f64::max)
}

#[cfg(test)]
mod tests {
    use keelring_check::{Event, Fault, Lease};

    use super::*;

    #[test]
    fn only_the_time_that_a_page_was_free_among_refusals_is_a_dry_wait() {
        let mut service = Service::default();
        service.slices.insert(5, Slice { is_hungry: false, free_s_max: 9.0 });
        assert_eq!(service.dry_wait_s_max(), None);
        for number in 10..40 {
            service.slices.insert(number, Slice { is_hungry: true, free_s_max: 0.2 });
        }
        // The pool is dry from 1 s to 4 s, and its last old page turns up at 2.55 s.
        service.slices.insert(25, Slice { is_hungry: true, free_s_max: 9.0 });
        assert!((service.dry_wait_s_max().unwrap() - 1.55).abs() < 1e-6);
    }

    #[test]
    fn only_the_silent_servers_pages_count_as_handed_out() {
        let served = |server, at| Event {
            client: 0,
            span: Span::at(at),
            seen: Seen::Served(Lease { client: 0, server, id: 0 }),
        };
        let events = vec![served(1, 2.25), served(0, 3.0), served(1, 5.5)];
        let mut history = History { events, ..History::default() };
        assert_eq!(silent_handout_s_max(&history), None);
        history.faults.push(Fault::exact(FaultKind::Outage(1), Span::new(2.0, 5.0)));
        assert_eq!(silent_handout_s_max(&history), Some(0.25));
    }
}
