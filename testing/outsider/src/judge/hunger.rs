//! Whether a client that kept asking for one page went without (promise 4's `starved`).

use std::collections::{HashMap, HashSet};

use super::{PAUSE_SURVIVED, Verdict};
use crate::record::{Event, Harm, Kind, MS, Record, SECOND, Span, Time};
use crate::shape::SERVERS;

/// A client that does not ask for this long has not kept asking.
const REST: Time = 500 * MS;
/// How far apart the stretches of one hunger are that are judged.
const STEP: usize = 100 * MS as usize;
const PAGES_FOR_EACH: usize = 256;

pub fn check(record: &Record, verdict: &mut Verdict) {
    let relevant = [Kind::Run, Kind::Busy, Kind::Empty, Kind::Returns];
    let mut calls: Vec<_> =
        record.events.iter().filter(|e| relevant.contains(&e.kind)).copied().collect();
    calls.sort_unstable_by_key(|call| call.answered);
    for (client, hunger) in hungers(record, &calls) {
        let stretches = |length: Time| {
            let starts = (hunger.from..=hunger.to - length).step_by(STEP);
            starts.map(move |from| Span { from, to: from + length })
        };
        let is_owed = |span| demand(record, &calls, client, span).is_met;
        verdict.tally("hungers of 1 s", 1);
        if is_owed(hunger) {
            verdict.time("hunger amid returns", hunger.to - hunger.from);
        }
        let starved = stretches(5 * SECOND).find(|&span| is_owed(span)).or_else(|| {
            stretches(SECOND).find(|&span| {
                let demand = demand(record, &calls, client, span);
                demand.is_met && demand.others_refused <= 1
            })
        });
        if let Some(span) = starved {
            let [from, to, owed] = [hunger.from, hunger.to, span.from].map(|time| record.at(time));
            verdict
                .flag("starved", || format!("client {client}, {from} to {to}, owed from {owed}"));
        }
    }
}

/// The times of a second or more in which a running client asked for one page, and got none.
fn hungers(record: &Record, calls: &[Event]) -> Vec<(u16, Span)> {
    let (mut open, mut hungers) = (HashMap::<u16, Span>::new(), vec![]);
    for &Event { client, kind, asked, answered, page: needed, .. } in calls {
        let is_refusal = kind != Kind::Run;
        if kind == Kind::Returns || is_refusal && needed > 1 {
            continue;
        }
        match open.get_mut(&client) {
            Some(hunger) if is_refusal && answered - hunger.to < REST => hunger.to = answered,
            _ => {
                // A run's pages came at some time after it began.
                let cut_off = |span: Span| Span { to: span.to.min(asked), ..span };
                let ended = open.remove(&client).map(cut_off);
                hungers.extend(ended.filter(|s| s.to - s.from >= SECOND).map(|s| (client, s)));
                if is_refusal {
                    open.insert(client, Span { from: answered, to: answered });
                }
            }
        }
    }
    hungers.extend(open);
    hungers.retain(|(_, span)| span.to - span.from - record.stalled(span.from, span.to) >= SECOND);
    hungers
}

struct Demand {
    /// Whether the others returned enough in the first half, to servers that the client reached.
    is_met: bool,
    others_refused: usize,
}

fn demand(record: &Record, calls: &[Event], client: u16, span: Span) -> Demand {
    // Promise 5 gives a server a second after its outage.
    let faults = record.faults.iter().filter(|f| f.began < span.to && span.from < f.ended + SECOND);
    // A returner that is cut off delivers nothing, and neither does one that has lost its lease.
    let (mut is_up, mut cuts) = ([true; SERVERS], HashSet::new());
    for fault in faults {
        match fault.harm {
            Harm::Outage { server } | Harm::Wiped { server } => is_up[server] = false,
            Harm::Cut { client: cut, server } if cut == client => is_up[server] = false,
            Harm::Cut { client, server } => drop(cuts.insert((client, server))),
            Harm::Paused { client: paused } if paused == client && span.from < fault.lifting => {
                is_up = [false; SERVERS]
            }
            Harm::Paused { client } if fault.ended - fault.began > PAUSE_SURVIVED => {
                cuts.extend((0..SERVERS).map(|server| (client, server)))
            }
            _ => {}
        }
    }
    let (mut asking, mut refused, mut returned) = (HashSet::new(), HashSet::new(), 0);
    let within = calls[calls.partition_point(|call| call.answered < span.from)..].iter();
    for call in within.take_while(|call| call.answered <= span.to) {
        if call.kind != Kind::Returns {
            asking.insert(call.client);
            refused
                .extend((call.kind != Kind::Run && call.client != client).then_some(call.client));
        } else if call.client != client && call.answered < span.from.midpoint(span.to) {
            let reached = (0..SERVERS).filter(|&n| is_up[n] && !cuts.contains(&(call.client, n)));
            returned += reached.map(|n| usize::from(call.counts()[n])).sum::<usize>();
        }
    }
    Demand { is_met: returned >= PAGES_FOR_EACH * asking.len(), others_refused: refused.len() }
}

#[test]
fn hunger_is_a_violation_only_amid_enough_returns() {
    // Clients ask every 10 ms for `length` ms, in vain. Another returns `pages` after 100 ms.
    let starved = |clients: u16, length: Time, pages: u16| {
        let refusals = (0..=length).step_by(10).flat_map(|ms| {
            (0..clients).map(move |client| Event::new(Kind::Busy, client, ms * MS, ms * MS))
        });
        let returns = Event::returns(99, 100 * MS, [0, pages, 0, 0]);
        let record = Record { events: refusals.chain([returns]).collect(), ..Record::blank() };
        let mut verdict = Verdict::default();
        check(&record, &mut verdict);
        verdict.count("starved")
    };
    assert_eq!([starved(2, 1000, 512), starved(2, 990, 512), starved(2, 1000, 511)], [2, 0, 0]);
    assert_eq!([starved(3, 5000, 768), starved(3, 4990, 768), starved(3, 5000, 767)], [3, 0, 0]);
}
