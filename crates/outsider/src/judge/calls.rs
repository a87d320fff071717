//! What can be judged from a call alone (promises 3 and 5).

use super::Verdict;
use crate::record::{Event, Fault, Harm, Kind, MS, Record, SECOND, Time};

pub fn check(record: &Record, verdict: &mut Verdict) {
    verdict.tally("pages grabbed", record.of(Kind::Run).map(|run| run.value as usize).sum());
    check_deadlines(record, verdict);
    check_outages(record, verdict);
    for event in record.of(Kind::Surprise) {
        let (client, at) = (event.client, record.at(event.asked));
        verdict.flag("surprise", || format!("client {client} got an undocumented error at {at}"));
    }
    record.deaths.iter().for_each(|death| verdict.flag("surprise", || death.clone()));
}

fn check_deadlines(record: &Record, verdict: &mut Verdict) {
    for &Event { client, asked, answered, value, .. } in record.of(Kind::Slow) {
        let pauses = record.faults.iter().filter(|fault| fault.harm == Harm::Paused { client });
        let paused: Time =
            pauses.map(|f| (f.ended.min(answered) - f.began.max(asked)).max(0)).sum();
        if Time::from(value) * MS - paused - record.stalled(asked, answered) > 100 * MS {
            let at = record.at(asked);
            verdict.flag("hung", || format!("client {client} at {at}, {value} ms too long"));
        } else if paused == 0 {
            verdict.tally("slow grabs put down to the machine", 1);
        }
    }
}

fn check_outages(record: &Record, verdict: &mut Verdict) {
    let relevant = [Kind::Run, Kind::Busy, Kind::Empty, Kind::Read, Kind::Wrote];
    let mut calls: Vec<_> = record.events.iter().filter(|e| relevant.contains(&e.kind)).collect();
    calls.sort_unstable_by_key(|call| call.asked);
    for fault in &record.faults {
        let (server, only) = match fault.harm {
            Harm::Outage { server } | Harm::Wiped { server } => (server, None),
            Harm::Cut { client, server } => (server, Some(client)),
            _ => continue,
        };
        let from = fault.began + SECOND + record.stalled(fault.began, fault.began + SECOND);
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
            if call.asked < from + SECOND {
                served += usize::from(call.kind == Kind::Run);
                refused += usize::from(call.kind == Kind::Busy && call.value == 1);
            }
        }
        if refused > served && others_have_pages(record, fault) {
            verdict.flag("not_serving", || {
                let at = record.at(from);
                format!(
                    "{refused} runs got nothing and {served} some from {at}, in {:?}",
                    fault.harm
                )
            });
        }
    }
}

/// Whether the other servers were up and stocked at the start of an outage. Any fault but a warden's
/// locks pages away for a while.
fn others_have_pages(record: &Record, outage: &Fault) -> bool {
    let (from, to) = (outage.began, outage.began + 2 * SECOND);
    let is_other = |fault: &&Fault| match fault.harm {
        Harm::Outage { .. } | Harm::Wiped { .. } => fault.began != from,
        Harm::Cut { .. } => fault.began != from && matches!(outage.harm, Harm::Cut { .. }),
        _ => false,
    };
    record.plenty.iter().any(|plenty| plenty.from < from && to < plenty.to)
        && !record.faults.iter().filter(is_other).any(|f| f.began < to && f.ended + SECOND > from)
}
