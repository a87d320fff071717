//! Holds a record against the promises in docs/promises.md.

mod calls;
mod explain;
mod gaps;
mod holds;
mod hunger;
mod leases;

use std::collections::BTreeMap;

use crate::record::{Event, Kind, LEASE, Record, SECOND, Time, seconds};

/// The promises' own names, three for what they say but do not name, and one for a void census.
pub const VIOLATIONS: [&str; 15] = [
    "double_hold",
    "untold",
    "corrupt",
    "lost",
    "late_reclaim",
    "evicted",
    "wrong_page",
    "hung",
    "false_empty",
    "late_return",
    "starved",
    "guessed",
    "not_serving",
    "surprise",
    "unproven",
];

const RECLAIM: Time = LEASE + 5 * SECOND;
const PAUSE_SURVIVED: Time = 2 * SECOND;

#[derive(Default)]
pub struct Verdict {
    /// For each kind of violation, how many there were and the first few.
    pub violations: BTreeMap<&'static str, (usize, Vec<String>)>,
    /// How many times each check had something to judge.
    pub checked: BTreeMap<&'static str, usize>,
    /// How often a fault excused what would otherwise have been a violation.
    pub excused: BTreeMap<&'static str, usize>,
    pub slowest: BTreeMap<&'static str, Time>,
    /// The grabs that count as `hung`.
    hung: Vec<Event>,
}

impl Verdict {
    fn flag(&mut self, violation: &'static str, evidence: impl FnOnce() -> String) {
        assert!(VIOLATIONS.contains(&violation));
        let (count, examples) = self.violations.entry(violation).or_default();
        *count += 1;
        if examples.len() < 5 {
            examples.push(evidence());
        }
    }

    fn tally(&mut self, what: &'static str, count: usize) {
        *self.checked.entry(what).or_default() += count;
    }

    fn excuse(&mut self, what: &'static str) {
        *self.excused.entry(what).or_default() += 1;
    }

    fn time(&mut self, what: &'static str, time: Time) {
        let slowest = self.slowest.entry(what).or_default();
        *slowest = time.max(*slowest);
    }

    pub fn count(&self, violation: &str) -> usize {
        self.violations.get(violation).map_or(0, |(count, _)| *count)
    }

    /// Prints the evidence, and then a summary.
    pub fn print(&self, record: &Record) {
        for (violation, (_, examples)) in &self.violations {
            examples.iter().for_each(|example| println!("{violation}: {example}"));
        }
        explain::print(record, &self.hung);
        let Record { shape, calm, run, .. } = *record;
        let in_calm = |kind| record.of(kind).filter(|e| (calm.from..calm.to).contains(&e.asked));
        let grabbed: f64 = in_calm(Kind::Run).map(|run| f64::from(run.value)).sum();
        let so_far = |kind| record.of(kind).filter(|event| event.asked < calm.from).count() as f64;
        let held = (so_far(Kind::Grab) - so_far(Kind::Return)) * f64::from(1 << shape.follow_bits);
        println!(
            "\n{} clients x {} threads, 4 x {} pages, 1 in {} followed, {} s, {} faults",
            shape.clients,
            shape.threads,
            shape.pages,
            1 << shape.follow_bits,
            record.at(run.to),
            record.faults.len(),
        );
        println!(
            "before the faults: {:.3} M pages/s, {:.1}% held, {} of {} runs cut short",
            grabbed / seconds(calm.to - calm.from) / 1e6,
            100.0 * held / f64::from(shape.total()),
            in_calm(Kind::Busy).count(),
            in_calm(Kind::Run).count(),
        );
        println!(
            "machine stalls: {}, {:.2} s in all, the longest {:.2} s",
            record.stalls.len(),
            seconds(record.stalled(run.from, run.to)),
            seconds(record.stalls.iter().map(|stall| stall.to - stall.from).max().unwrap_or(0)),
        );
        list("checked", self.checked.iter().map(|(what, count)| format!("{count} {what}")));
        let stalled = 100.0 * record.stalled(run.from, run.to) as f64 / (run.to - run.from) as f64;
        let excused = self.excused.iter().map(|(what, count)| format!("{count} {what}"));
        list("excused", excused.chain([format!("{stalled:.1}% of the time as stalled")]));
        list(
            "slowest",
            self.slowest.iter().map(|(what, t)| format!("{what} {:.3} s", seconds(*t))),
        );
        list("violations", VIOLATIONS.iter().map(|name| format!("{name} {}", self.count(name))));
        if let Some((violation, (_, examples))) = self.violations.first_key_value() {
            println!("for one, {violation}: {:.250}", examples[0]);
        }
    }
}

fn list(title: &str, items: impl Iterator<Item = String>) {
    println!("{title}: {}", items.collect::<Vec<_>>().join(", "));
}

pub fn judge(record: &Record) -> Verdict {
    let mut verdict = Verdict::default();
    let mut leases = leases::Leases::new(record);
    let holds = holds::gather(record, &leases, &mut verdict);
    holds::check_overlaps(record, &holds, &mut leases, &mut verdict);
    leases.check(&mut verdict);
    gaps::check(record, &holds, &mut verdict);
    calls::check(record, &holds, &mut verdict);
    hunger::check(record, &mut verdict);
    check_census(record, &mut verdict);
    verdict
}

/// Promise 2: what is held and what is free make up the pool exactly.
///
/// A lease without proof fails the run. Its pages may or may not have moved on, so an id that is
/// counted twice is then put down to that.
fn check_census(record: &Record, verdict: &mut Verdict) {
    for event in record.of(Kind::Unproven) {
        let (client, server, at) = (event.client, event.server(), record.at(event.answered));
        let what = ["could neither prove its lease nor learn of its loss", "lost a counted lease"];
        let what = what[event.value as usize];
        verdict.flag("unproven", || format!("client {client} {what} on server {server} at {at}"));
    }
    let twice = if verdict.count("unproven") == 0 { "double_hold" } else { "unproven" };
    let total = record.shape.total();
    let mut seen = vec![0u64; total.div_ceil(64) as usize];
    let place = |id: u32| (id as usize / 64, 1 << (id % 64));
    for &id in &record.census {
        let (word, bit) = place(id);
        if id >= total {
            verdict.flag("wrong_page", || "the census has a page that does not exist".into());
        } else if seen[word] & bit != 0 {
            verdict.flag(twice, || format!("page {id} is in the census twice"));
        } else {
            seen[word] |= bit;
        }
    }
    for id in (0..total).filter(|&id| seen[place(id).0] & place(id).1 == 0) {
        verdict.flag("lost", || format!("page {id} of server {}", record.shape.server(id)));
    }
    verdict.tally("ids counted", record.census.len());
}
