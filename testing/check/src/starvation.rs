//! `starved`: a client kept asking for one page and got none, while others returned plenty.
//!
//! A *wait* is a time in which a client kept asking and was never served. Each part of a wait that
//! is as long as a limit is held against what the other clients did during that part.

use std::collections::{BTreeMap, BTreeSet};

use crate::terms::{ASKING_GAP, OUTAGE, RETURN, RETURNS_PER_ASKER, SELDOM_GAP, STARVATION};
use crate::{ClientId, Fault, FaultKind, History, Span, Traffic, Verdict, Violation};

/// The parts of a wait that are tried begin this far apart.
const STEP: f64 = 0.1;

/// A client that crashes may not have reported its grabs of this long before.
const UNREPORTED: f64 = 1.5;

pub(crate) fn check(history: &History, verdict: &mut Verdict) {
    let mut by_client = BTreeMap::<ClientId, Vec<&Traffic>>::new();
    for traffic in &history.traffic {
        verdict.checked(Violation::Starved);
        by_client.entry(traffic.client).or_default().push(traffic);
    }
    let clients = by_client.into_iter().map(|(id, traffic)| (id, Calls::of(&traffic))).collect();
    let mut faults = BTreeMap::<_, Vec<_>>::new();
    history.faults.iter().for_each(|it| faults.entry(it.kind.client()).or_default().push(it));
    let servers = history.traffic.iter().map(|it| it.returned.len() as u32).max().unwrap_or(0);
    let crashes = history.faults.iter().filter(|it| matches!(it.kind, FaultKind::Crash(_)));
    let fleet = Fleet { history, clients, faults, crashes: crashes.collect(), servers };
    for (&client, calls) in &fleet.clients {
        let mut is_found = false;
        for wait in calls.waits(ASKING_GAP) {
            let parts = |limit: f64| {
                let starts = (0..).map(move |step| wait.from + STEP * f64::from(step));
                starts
                    .map(move |from| Span::new(from, from + limit))
                    .take_while(|it| it.to <= wait.to)
            };
            // If at most one other client was refused, the limit is that of a return.
            let short = parts(RETURN).map(|part| (part, 1));
            let long = parts(STARVATION).map(|part| (part, usize::MAX));
            let mut found =
                short.chain(long).filter_map(|(it, most)| fleet.judge(client, it, most));
            if let Some(finding) = found.next() {
                verdict.found(Violation::Starved, 1, format_args!("{finding}"));
                is_found = true;
            }
        }
        // A caller that asks seldom may have had a page waiting for it, unless it is refused again.
        let refusals = |wait: Span| {
            let ends = overlapping(&calls.hungry, wait).map(|refusals| refusals.to);
            ends.filter(move |&to| wait.from + STARVATION <= to && to <= wait.to)
        };
        let ends = calls.waits(SELDOM_GAP).into_iter().flat_map(refusals).filter(|_| !is_found);
        let mut parts = ends.map(|to| Span::new(to - STARVATION, to));
        if let Some(finding) = parts.find_map(|part| fleet.judge(client, part, usize::MAX)) {
            verdict.found(Violation::Starved, 1, format_args!("{finding}"));
        }
    }
}

/// One client's calls. Each list is in order.
struct Calls<'a> {
    served: Vec<Span>,
    refused: Vec<Span>,
    hungry: Vec<Span>,
    returns: Vec<(Span, &'a [u64])>,
}

impl<'a> Calls<'a> {
    fn of(traffic: &[&'a Traffic]) -> Self {
        let union = |of: fn(&Traffic) -> Option<Span>, gap| {
            Span::union(traffic.iter().filter_map(|it| of(it)), gap)
        };
        let returns = traffic.iter().filter_map(|it| Some((it.returning?, &it.returned[..])));
        let mut returns: Vec<_> = returns.collect();
        returns.sort_by(|a, b| a.0.from.total_cmp(&b.0.from));
        Self {
            served: union(|it| it.served, 0.0),
            refused: union(|it| it.refused, 0.0),
            hungry: union(|it| it.hungry, ASKING_GAP),
            returns,
        }
    }

    /// The times without a page in which the client never let more than `gap` pass between two grabs.
    fn waits(&self, gap: f64) -> Vec<Span> {
        let mut waits = Vec::new();
        for hungry in &Span::union(self.hungry.iter().copied(), gap) {
            let mut from = hungry.from;
            for served in overlapping(&self.served, *hungry) {
                waits.push(Span::new(from, served.from));
                from = served.to;
            }
            waits.push(Span::new(from, hungry.to));
        }
        waits
    }

    /// The returns that were made wholly during `span`, by server.
    fn returned(&self, span: Span) -> impl Iterator<Item = (u32, u64)> {
        let later = &self.returns[self.returns.partition_point(|it| it.0.from < span.from)..];
        let during = later.iter().take_while(move |it| it.0.from <= span.to);
        during.filter(move |it| it.0.to <= span.to).flat_map(|it| (0..).zip(it.1.iter().copied()))
    }
}

/// Those of some ordered, disjoint spans that meet `span`.
fn overlapping(spans: &[Span], span: Span) -> impl Iterator<Item = &Span> {
    let later = &spans[spans.partition_point(|it| it.to < span.from)..];
    later.iter().take_while(move |it| it.from <= span.to)
}

struct Fleet<'a> {
    history: &'a History,
    clients: BTreeMap<ClientId, Calls<'a>>,
    /// The faults that struck one client, and those that struck all.
    faults: BTreeMap<Option<ClientId>, Vec<&'a Fault>>,
    crashes: Vec<&'a Fault>,
    /// No page was returned to a server from this number on.
    servers: u32,
}

impl Fleet<'_> {
    /// Says how `client` starved during `part` of a wait, if it did, and if at most `rivals_max`
    /// other clients were refused.
    fn judge(&self, client: ClientId, part: Span, rivals_max: usize) -> Option<String> {
        let error = self.history.clock_error;
        let around = part.widened(error);
        let is_around = |fault: &Fault| {
            let is_crash = matches!(fault.kind, FaultKind::Crash(_));
            let Span { from, to } = fault.possible;
            // After any fault, a client has a second to get going again.
            Span::new(from - if is_crash { UNREPORTED } else { 0.0 }, to + OUTAGE).overlaps(around)
        };
        let reaches = |client, server| {
            let faults = [Some(client), None].into_iter().filter_map(|it| self.faults.get(&it));
            !faults
                .flatten()
                .filter(|it| it.kind.hinders_calls())
                .any(|it| it.kind.server().is_none_or(|only| only == server) && is_around(it))
        };
        if !(0..self.servers).any(|server| reaches(client, server)) {
            return None;
        }

        let with = |of: for<'b> fn(&'b Calls) -> &'b [Span]| {
            let clients = self.clients.iter();
            let clients = clients.filter(move |it| overlapping(of(it.1), around).next().is_some());
            clients.map(|(&id, _)| id)
        };
        let crashed = self.crashes.iter().filter(|it| is_around(it)).map(|fault| fault.kind);
        let refused = with(|it| &it.refused).chain(crashed.filter_map(|fault| fault.client()));
        let mut asking = BTreeSet::from([client]);
        for other in refused {
            if asking.insert(other) && asking.len() - 1 > rivals_max {
                return None;
            }
        }
        asking.extend(with(|it| &it.served));

        let first_half = Span::new(part.from, part.from + part.seconds() / 2.0).widened(-error);
        let others = self.clients.iter().filter(|(id, _)| **id != client);
        let returns = others.flat_map(|(&other, calls)| {
            let returns = calls.returned(first_half);
            returns.filter(move |&(server, pages)| {
                pages > 0 && reaches(other, server) && reaches(client, server)
            })
        });
        let (pages, askers) = (returns.map(|(_, pages)| pages).sum::<u64>(), asking.len());
        (pages >= RETURNS_PER_ASKER * askers as u64).then(|| {
            let Span { from, to } = part;
            format!(
                "client {client} got no page from {from:.3} to {to:.3} s; {askers} clients asked, \
                 and the others returned {pages} pages in the first half"
            )
        })
    }
}
