//! What can be judged from a call alone (promises 3 and 5).

use std::collections::{HashMap, HashSet};
use std::ops::Range;

use super::holds::Hold;
use super::{PAUSE_SURVIVED, RECLAIM, Verdict, explain};
use crate::record::{Event, Harm, Kind, MS, Record, SECOND, Time};
use crate::shape::SERVERS;

pub fn check(record: &Record, holds: &[Hold], verdict: &mut Verdict) {
    verdict.tally("pages grabbed", record.of(Kind::Run).map(|run| run.value as usize).sum());
    check_deadlines(record, verdict);
    check_outages(record, holds, verdict);
    for event in record.of(Kind::Surprise) {
        let (client, at) = (event.client, record.at(event.asked));
        verdict.flag("surprise", || format!("client {client} got an undocumented error at {at}"));
    }
    record.deaths.iter().for_each(|death| verdict.flag("surprise", || death.clone()));
}

fn check_deadlines(record: &Record, verdict: &mut Verdict) {
    for slow @ &Event { client, asked, answered, value, .. } in record.of(Kind::Slow) {
        let pauses = record.faults.iter().filter(|fault| fault.harm == Harm::Paused { client });
        let paused: Time =
            pauses.map(|f| (f.ended.min(answered) - f.began.max(asked)).max(0)).sum();
        if Time::from(value) * MS - paused - record.delayed(asked, answered) > 100 * MS {
            verdict.hung.push(*slow);
            verdict.flag("hung", || explain::slow_grab(record, slow));
        } else if paused == 0 {
            verdict.excuse("slow grabs put down to the machine");
        } else {
            verdict.excuse("slow grabs of paused clients");
        }
    }
}

fn check_outages(record: &Record, holds: &[Hold], verdict: &mut Verdict) {
    let relevant = [Kind::Run, Kind::Busy, Kind::Empty, Kind::Read, Kind::Wrote];
    let mut calls: Vec<_> =
        record.events.iter().filter(|e| relevant.contains(&e.kind)).copied().collect();
    calls.sort_unstable_by_key(|call| call.asked);
    // A client that wakes without its leases is refused for its own fault, not for the server's.
    let mut wakings = HashMap::<u16, Vec<Time>>::new();
    for fault in record.faults.iter().filter(|fault| fault.ended - fault.began > PAUSE_SURVIVED) {
        if let Harm::Paused { client } = fault.harm {
            wakings.entry(client).or_default().push(fault.lifting);
        }
    }
    let is_rejoining = |call: &Event| {
        let mut wakings = wakings.get(&call.client).into_iter().flatten();
        wakings.any(|&woke| (woke..woke + SECOND / 2).contains(&call.answered))
    };
    let catch_ups = catch_ups(record, &calls);
    let is_catching_up = |call: &Event| {
        catch_ups.get(&call.client).into_iter().flatten().any(|span| span.contains(&call.asked))
    };
    for fault in &record.faults {
        let (server, only) = match fault.harm {
            Harm::Outage { server } | Harm::Wiped { server } => (server, None),
            Harm::Cut { client, server } => (server, Some(client)),
            _ => continue,
        };
        let from = fault.began + SECOND + record.delayed(fault.began, fault.began + SECOND);
        let during = calls[calls.partition_point(|call| call.asked < from)..]
            .iter()
            .take_while(|call| call.asked < fault.lifting)
            .filter(|call| call.answered < fault.lifting && only.is_none_or(|c| c == call.client));
        let (mut served, mut refused) = (0, 0);
        for call in during {
            verdict.tally("calls in outages", 1);
            // `Empty` means that every server answered.
            if call.servers & (1 << server) != 0 || call.kind == Kind::Empty {
                let (Event { client, kind, .. }, at) = (call, record.at(call.asked));
                let began = record.at(fault.began);
                verdict.flag("guessed", || {
                    format!("client {client}: {kind:?} at {at}, in {:?} since {began}", fault.harm)
                });
            }
            if call.asked < from + SECOND && !is_rejoining(call) {
                served += usize::from(call.kind == Kind::Run);
                let got_nothing = call.kind == Kind::Busy && call.value == 1;
                if got_nothing && !is_catching_up(call) {
                    if is_shut_out(record, holds, call) {
                        verdict.excuse("refusals of clients that no restarted node could admit");
                    } else {
                        refused += 1;
                    }
                }
            }
        }
        if refused > served
            && [from, from + SECOND].iter().all(|&t| is_stocked(record, holds, only, t))
        {
            verdict.flag("not_serving", || {
                let at = record.at(from);
                format!(
                    "{refused} runs got nothing and {served} some from {at}, in {:?}; {}",
                    fault.harm,
                    explain::proxies(record, from - SECOND, from + SECOND),
                )
            });
        }
    }
}

/// After a pause of over a second, promise 5 forbids a client every page until it hears from a
/// server again. These are the times from such a waking to the first run served. A client that
/// takes longer than the scheduler's 100 ms gets none, so all of its refusals count.
fn catch_ups(record: &Record, calls: &[Event]) -> HashMap<u16, Vec<Range<Time>>> {
    let mut spans = HashMap::<_, Vec<_>>::new();
    for fault in record.faults.iter().filter(|fault| fault.lifting - fault.began > SECOND) {
        let Harm::Paused { client } = fault.harm else { continue };
        let due = fault.ended + 100 * MS + record.delayed(fault.ended, fault.ended + 100 * MS);
        let served = calls[calls.partition_point(|call| call.asked < fault.lifting)..]
            .iter()
            .take_while(|call| call.asked < due)
            .filter(|call| call.client == client && call.kind == Kind::Run && call.answered <= due);
        if let Some(first) = served.map(|run| run.answered).min() {
            spans.entry(client).or_default().push(fault.lifting..first);
        }
    }
    spans
}

/// Whether each server was down, or was a restarted one that gives this client no new lease yet.
///
/// A restarted node admits nobody until it can be confirmed, by a server that is not itself waiting
/// or by all the others. A client that still has pages there does not wait.
fn is_shut_out(record: &Record, holds: &[Hold], call: &Event) -> bool {
    let outages = || {
        record.faults.iter().enumerate().filter_map(|(place, fault)| match fault.harm {
            Harm::Outage { server } | Harm::Wiped { server } => Some((place, server, fault)),
            _ => None,
        })
    };
    let is_down = |server, from, to| {
        outages()
            .any(|(_, struck, fault)| struck == server && fault.began < to && from < fault.ended)
    };
    // Promise 5 gives a server a second after its outage.
    let settled = call.asked - SECOND;
    let mut endings: Vec<_> = outages().filter(|(.., fault)| fault.ended <= settled).collect();
    endings.sort_by_key(|(.., fault)| fault.ended);
    let mut is_waiting = [false; SERVERS];
    for (place, server, fault) in endings {
        is_waiting[server] |= record.restarts.contains(&place);
        let up: Vec<_> = (0..SERVERS).filter(|&n| !is_down(n, fault.ended, fault.ended)).collect();
        if up.len() == SERVERS || up.iter().any(|&n| !is_waiting[n]) {
            up.iter().for_each(|&n| is_waiting[n] = false);
        }
    }
    let has_pages = |server| {
        let mut own = holds.iter().filter(|hold| hold.lease.0 == call.client);
        own.any(|hold| {
            record.shape.server(hold.page) == server && (hold.got..hold.freed).contains(&call.asked)
        })
    };
    let mut up = (0..SERVERS).filter(|&n| !is_down(n, settled, call.asked)).peekable();
    up.peek().is_some() && up.all(|server| is_waiting[server] && !has_pages(server))
}

/// Whether the servers within reach had more free pages than docs/operations.md says to leave for
/// reserves and outboxes: a third of a second's traffic.
fn is_stocked(record: &Record, holds: &[Hold], client: Option<u16>, time: Time) -> bool {
    let shape = record.shape;
    let mut is_up = [true; SERVERS];
    for fault in record.faults.iter().filter(|f| f.began < time && time < f.ended + SECOND) {
        match fault.harm {
            Harm::Outage { server } | Harm::Wiped { server } => is_up[server] = false,
            Harm::Cut { client: cut, server } if Some(cut) == client => is_up[server] = false,
            _ => {}
        }
    }
    let is_taken = |hold: &&Hold| {
        let server = shape.server(hold.page);
        let back =
            || if hold.is_returned { hold.freed } else { reclaimed_by(record, server, hold.freed) };
        is_up[server] && hold.got < time && time < back()
    };
    let taken: HashSet<_> = holds.iter().filter(is_taken).map(|hold| hold.page).collect();
    let pages = is_up.iter().filter(|&&is_up| is_up).count() * shape.pages as usize;
    pages.saturating_sub(taken.len() << shape.follow_bits) as f64 > shape.pages_per_s / 3.0
}

/// When a server has the pages back of a holder that fell silent at `silent_at`. The clock stands
/// still during that server's outages.
fn reclaimed_by(record: &Record, server: usize, silent_at: Time) -> Time {
    let outages = record.faults.iter().filter(|fault| fault.harm == Harm::Outage { server });
    outages.fold(silent_at + RECLAIM, |by, outage| {
        let is_in_the_way = outage.began < by && outage.ended > silent_at;
        if is_in_the_way { by + (outage.ended - outage.began.max(silent_at)) } else { by }
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::{Fault, Span};
    use crate::shape::Size;

    /// Whether a client fails that wakes `left` ms before the end of a cut, and makes 72 runs at
    /// once and then one every 6 ms. `is_served` is given each run's ms since the waking.
    fn fails(pause: Time, left: Time, is_served: impl Fn(Time) -> bool) -> bool {
        let (client, woke) = (3, 10 * SECOND);
        let fault =
            |harm, length, end| Fault { harm, began: end - length, lifting: end, ended: end };
        let call = |ms: Time| {
            let kind = if is_served(ms) { Kind::Run } else { Kind::Busy };
            Event { value: 1, ..Event::new(kind, client, woke + ms * MS, woke + (ms + 5) * MS) }
        };
        let run = Span { from: 0, to: 2 * woke };
        let record = Record {
            shape: Size::Tidewell.shape(),
            run,
            calm: run,
            faults: vec![
                fault(Harm::Paused { client }, pause * MS, woke),
                fault(Harm::Cut { client, server: 1 }, 1600 * MS, woke + left * MS),
            ],
            events: [0; 72].into_iter().chain((6..1000).step_by(6)).map(call).collect(),
            ..Record::blank()
        };
        let mut verdict = Verdict::default();
        check_outages(&record, &[], &mut verdict);
        verdict.count("not_serving") > 0
    }

    #[test]
    fn only_a_client_without_pages_waits_for_a_node_that_nobody_could_confirm() {
        let outage = |server, began: Time, ended: Time| Fault {
            harm: Harm::Outage { server },
            began: began * SECOND,
            lifting: ended * SECOND,
            ended: ended * SECOND,
        };
        let call = Event::new(Kind::Busy, 3, 9 * SECOND, 9 * SECOND);
        let is_excused = |witness_until, restarts: &[usize], holds: &[Hold]| {
            let others = [outage(1, 1, 20), outage(2, 1, 20), outage(3, witness_until, 20)];
            let faults = [&[outage(0, 1, 4)], &others[..]].concat();
            is_shut_out(
                &Record { faults, restarts: restarts.into(), ..Record::blank() },
                holds,
                &call,
            )
        };
        let (until, freed) = (20 * SECOND, 20 * SECOND);
        let hold =
            Hold { page: 0, lease: (3, 1), asked: 0, got: 0, until, freed, is_returned: true };
        assert!(is_excused(2, &[0], &[]));
        assert!(!is_excused(6, &[0], &[]), "server 3 could confirm it");
        assert!(!is_excused(2, &[], &[]), "it was only paused");
        assert!(!is_excused(2, &[0], &[hold]), "a holder");
    }

    #[test]
    fn only_an_outage_of_their_own_server_puts_off_a_dead_clients_pages() {
        let outage = |server, began: Time, ended: Time| Fault {
            harm: Harm::Outage { server },
            began: began * SECOND,
            lifting: ended * SECOND,
            ended: ended * SECOND,
        };
        let faults = vec![outage(1, 1, 2), outage(0, 5, 8), outage(1, 13, 14)];
        let record = Record { faults, ..Record::blank() };
        assert_eq!(reclaimed_by(&record, 0, 3 * SECOND), 6 * SECOND + RECLAIM);
        assert_eq!(reclaimed_by(&record, 0, 7 * SECOND), 8 * SECOND + RECLAIM);
        assert_eq!(reclaimed_by(&record, 1, 3 * SECOND), 3 * SECOND + RECLAIM);
    }

    #[test]
    fn a_woken_client_is_excused_only_until_it_is_promptly_served() {
        assert!(!fails(1900, 250, |ms| ms >= 15));
        assert!(fails(1900, 250, |_| false), "never served");
        assert!(fails(1900, 250, |ms| ms >= 100), "served late");
        assert!(fails(1900, 50, |ms| ms >= 100), "served late, after the cut");
        assert!(fails(1900, 90, |ms| ms == 18), "served once, and refused again");
        assert!(fails(900, 250, |ms| ms >= 15), "too short a pause");
    }
}
