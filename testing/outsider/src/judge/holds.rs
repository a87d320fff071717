//! Who held each followed page when, and what they read in it (promise 1).

use super::Verdict;
use super::leases::{Lease, Leases};
use crate::record::{Event, Kind, Record, Time};

#[derive(Clone, Copy)]
pub struct Hold {
    pub page: u32,
    pub lease: Lease,
    pub asked: Time,
    /// A worker surely had the page from `got` to `until`.
    pub got: Time,
    pub until: Time,
    /// When it started on its way back: by a return, or by its holder's falling silent.
    pub freed: Time,
    pub is_returned: bool,
}

/// Every hold, by page and then by time. Contents are checked on the way.
pub fn gather(record: &Record, leases: &Leases, verdict: &mut Verdict) -> Vec<Hold> {
    let about_pages = record.events.iter().filter(|event| event.kind as u8 >= Kind::Grab as u8);
    let mut events: Vec<Event> = about_pages.copied().collect();
    events.sort_unstable_by_key(|e| (e.page, e.client, e.lease, e.asked, e.kind as u8));
    let mut holds = vec![];
    for calls in events.chunk_by(|a, b| (a.page, a.client, a.lease) == (b.page, b.client, b.lease))
    {
        let (page, lease) = (calls[0].page, (calls[0].client, calls[0].lease));
        if page >= record.shape.total() {
            verdict.flag("wrong_page", || format!("client {} got a page that is none", lease.0));
            continue;
        }
        let (end, silenced) = (leases.known_end(lease), leases.silenced(lease));
        let of = |kind| calls.iter().filter(move |call| call.kind == kind);
        // A run of grabs that began first may get a page last, after other threads have held it.
        let mut grabs: Vec<_> = of(Kind::Grab).collect();
        grabs.sort_by_key(|grab| grab.answered);
        let mut returns = of(Kind::Return);
        for &Event { asked, answered: got, .. } in grabs {
            let returned = returns.next().map(|call| call.asked);
            let confirmed = of(Kind::Confirmed).find(|call| Some(call.asked) == returned);
            let is_returned = returned.is_some_and(|returned| returned < silenced);
            let freed = confirmed.map(|call| call.answered).or(returned).filter(|_| is_returned);
            let (until, freed) = (returned.unwrap_or(end).min(end), freed.unwrap_or(silenced));
            holds.push(Hold { page, lease, asked, got, until, freed: freed.max(got), is_returned });
        }
        check_contents(record, calls, verdict);
    }
    holds.sort_unstable_by_key(|hold| (hold.page, hold.asked));
    verdict.tally("holds", holds.len());
    holds
}

fn check_contents(record: &Record, calls: &[Event], verdict: &mut Verdict) {
    let mut written = None;
    for call in calls {
        match (call.kind, written) {
            (Kind::Wrote, _) => written = Some(call.value),
            (Kind::Read, Some(value)) => {
                verdict.tally("reads", 1);
                if call.value != value {
                    let (Event { client, page, value: read, .. }, at) =
                        (call, record.at(call.asked));
                    verdict.flag("corrupt", || {
                        format!(
                            "client {client} read {read:x} for {value:x} in page {page} at {at}"
                        )
                    });
                }
            }
            (Kind::Grab | Kind::WriteFailed, _) => written = None,
            _ => {}
        }
    }
}

/// Two holds of a page may overlap only if the earlier holder had cause to lose its lease.
pub fn check_overlaps(record: &Record, holds: &[Hold], leases: &mut Leases, verdict: &mut Verdict) {
    for holds in holds.chunk_by(|a, b| a.page == b.page) {
        let server = record.shape.server(holds[0].page);
        for (place, a) in holds.iter().enumerate() {
            for b in holds[place + 1..].iter().take_while(|b| b.asked < a.until) {
                if a.got.max(b.got) >= a.until.min(b.until) {
                    continue;
                }
                let yields = |(old, new): &(&Hold, &Hold)| {
                    let causes = leases.causes(old.lease.0, server);
                    let has_cause = causes.iter().any(|c| old.asked < c.to && c.from < new.got);
                    has_cause && old.lease != new.lease && old.asked < new.got
                };
                match [(a, b), (b, a)].into_iter().find(yields) {
                    Some((old, new)) => leases.forfeit(old.lease, server, new.got),
                    None => verdict.flag("double_hold", || {
                        let [first, second] = [a, b].map(|hold| {
                            let (from, to) = (record.at(hold.got), record.at(hold.until));
                            format!("{:?} from {from} to {to}", hold.lease)
                        });
                        format!("page {} of server {server}: {first}, {second}", a.page)
                    }),
                }
            }
        }
    }
}

#[test]
fn threads_that_pass_a_page_on_quickly_hold_it_once() {
    let is_double = |holds: [(Time, Time, Time); 3]| {
        let events = holds.into_iter().flat_map(|(asked, got, left)| {
            [Event::new(Kind::Grab, 3, asked, got), Event::new(Kind::Return, 3, left, left)]
        });
        let record = Record { events: events.collect(), ..Record::blank() };
        let (mut leases, mut verdict) = (Leases::new(&record), Verdict::default());
        let holds = gather(&record, &leases, &mut verdict);
        check_overlaps(&record, &holds, &mut leases, &mut verdict);
        verdict.count("double_hold") > 0
    };
    assert!(!is_double([(0, 30, 31), (10, 11, 12), (20, 21, 22)]));
    assert!(is_double([(0, 21, 31), (10, 11, 12), (19, 20, 22)]));
    assert!(is_double([(0, 30, 31), (10, 11, 22), (20, 21, 23)]));
}
