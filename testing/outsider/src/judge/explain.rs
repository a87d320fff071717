//! Puts the evidence about slow grabs and about the machine into words. Nothing here is judged.

use std::collections::BTreeMap;

use crate::record::{Event, Kind, MS, PROBE, Record, SECOND, Sighting, Span, Time, seconds};

fn within(
    spans: &[(usize, Span)],
    place: usize,
    from: Time,
    to: Time,
) -> impl Iterator<Item = Time> {
    let spans = spans.iter().filter(move |(at, _)| *at == place);
    spans.map(move |(_, span)| (span.to.min(to) - span.from.max(from)).max(0))
}

fn sightings<'a>(record: &'a Record, slow: &Event) -> impl Iterator<Item = &'a Sighting> {
    let key = (slow.client, slow.asked);
    record.evidence.sightings.iter().filter(move |seen| (seen.client, seen.asked) == key)
}

fn tally<'a>(sightings: impl Iterator<Item = &'a Sighting>) -> String {
    let mut counts = BTreeMap::<_, usize>::new();
    sightings.for_each(|seen| *counts.entry(&seen.doing).or_default() += 1);
    let mut counts: Vec<_> = counts.into_iter().map(|(doing, count)| (count, doing)).collect();
    counts.sort_unstable_by(|a, b| b.cmp(a));
    counts.iter().take(5).map(|(n, doing)| format!("{n} {doing}")).collect::<Vec<_>>().join(", ")
}

pub fn slow_grab(record: &Record, slow: &Event) -> String {
    let Event { client, asked, answered, value, .. } = *slow;
    let usage = record.evidence.usage.iter().find(|usage| (usage.0, usage.1) == (client, asked));
    let usage = usage.map_or("", |(.., text)| text);
    let withheld = |core| within(&record.evidence.withheld, core, asked, answered).sum::<Time>();
    let withheld = sightings(record, slow).map(|seen| withheld(seen.core)).max().unwrap_or(0) / MS;
    let (at, seen) = (record.at(asked), tally(sightings(record, slow)));
    format!("client {client} at {at}, {value} ms over: {usage}, withheld {withheld} ms; {seen}")
}

pub fn proxies(record: &Record, from: Time, to: Time) -> String {
    let stalled =
        |server| within(&record.evidence.proxy_stalls, server, from, to).sum::<Time>() / MS;
    format!("proxies stalled {:?} ms", [0, 1, 2, 3].map(stalled))
}

pub fn print(record: &Record, hung: &[Event]) {
    if !hung.is_empty() {
        let mut by_second = BTreeMap::<_, usize>::new();
        hung.iter()
            .for_each(|e| *by_second.entry((e.asked - record.run.from) / SECOND).or_default() += 1);
        println!("hung, by the second: {by_second:?}");
        println!("hung, seen: {}", tally(hung.iter().take(500).flat_map(|e| sightings(record, e))));
    }
    println!("overdue grabs, seen: {}", tally(record.evidence.sightings.iter()));
    let lengths = |spans: &[(usize, Span)]| {
        let lengths = spans.iter().map(|(_, span)| span.to - span.from);
        let (sum, most) = (lengths.clone().sum(), lengths.max().unwrap_or(0));
        format!("{:.1} s, at most {:.2} s", seconds(sum), seconds(most))
    };
    let (cores, proxies) = (&record.evidence.withheld, &record.evidence.proxy_stalls);
    println!("cores withheld: {}; proxies stalled: {}", lengths(cores), lengths(proxies));
    print_first_idleness(record);
    let mut rates = vec![];
    for run in record.of(Kind::Run) {
        let place = ((run.asked - record.run.from) / (5 * SECOND)) as usize;
        rates.resize(rates.len().max(place + 1), 0.0);
        rates[place] += f64::from(run.value) / 5e6;
    }
    let rates: Vec<_> = rates.iter().map(|rate| format!("{rate:.0}")).collect();
    println!("M pages/s, by 5 s: {}", rates.join(" "));
}

/// How quickly the others really stop when the probe first asks, and how their pages then reach it.
fn print_first_idleness(record: &Record) {
    let calls =
        || record.events.iter().filter(|e| matches!(e.kind, Kind::Run | Kind::Busy | Kind::Empty));
    let Some(from) = calls().filter(|e| e.client == PROBE).map(|e| e.asked).min() else { return };
    let (mut pages, mut others) = ([0; 16], from);
    for call in calls().filter(|call| (from..from + 4 * SECOND).contains(&call.answered)) {
        if call.client != PROBE {
            others = others.max(call.answered);
        } else if call.kind == Kind::Run {
            pages[((call.answered - from) / (SECOND / 4)) as usize] += call.value;
        }
    }
    let [from, others] = [from, others].map(|time| record.at(time));
    let pages = pages.map(|count| count.div_ceil(1000).to_string()).join(" ");
    println!("probe from {from}, others until {others}; its k pages, by 0.25 s: {pages}");
}
