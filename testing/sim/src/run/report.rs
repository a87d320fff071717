//! Many runs at once, and their sum.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use keelring_protocol::Branch;
use serde::Serialize;

use crate::Outcome;

/// What some runs came to.
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Report {
    /// How many ran.
    pub seeds: u64,
    /// The seeds that broke a promise, in order.
    pub failed_seeds: Vec<u64>,
    /// How each of those failed.
    pub failures: BTreeMap<u64, String>,
    /// Verbs that the server executed.
    pub verbs: u64,
    /// Times that every page was accounted for.
    pub audits: u64,
    /// Pages that workers received.
    pub grabbed: u64,
    /// Virtual time, in all.
    pub simulated_s: u64,
    /// Faults, by kind.
    pub faults: BTreeMap<&'static str, u64>,
    /// The protocol's steps, and how often a fault was aimed into each.
    pub steps_struck: BTreeMap<&'static str, u64>,
    /// How often each of the protocol's rare paths was taken.
    pub branches: BTreeMap<String, u64>,
}

impl Report {
    /// Runs `run` for each number, on so many threads. `fail_fast` starts no run after a failure.
    pub(crate) fn gather(
        numbers: Range<u64>,
        threads: usize,
        fail_fast: bool,
        run: impl Fn(u64) -> Outcome + Sync,
    ) -> Report {
        let branches = Branch::ALL.iter().map(|branch| (branch_key(*branch), 0)).collect();
        let report = Mutex::new(Report { branches, ..Report::default() });
        let (numbers, stop) = (Mutex::new(numbers), AtomicBool::new(false));
        let next = || numbers.lock().expect("runs catch their panics").next();
        let work = || {
            while let Some(number) = next().filter(|_| !stop.load(Relaxed)) {
                let outcome = run(number);
                stop.fetch_or(fail_fast && outcome.violation.is_some(), Relaxed);
                report.lock().expect("runs catch their panics").add(number, outcome);
            }
        };
        std::thread::scope(|scope| (0..threads.max(1)).for_each(|_| drop(scope.spawn(work))));
        let mut report = report.into_inner().expect("runs catch their panics");
        report.failed_seeds = report.failures.keys().copied().collect();
        report
    }

    fn add(&mut self, seed: u64, Outcome { violation, counts, .. }: Outcome) {
        self.seeds += 1;
        self.failures.extend(violation.map(|violation| (seed, violation.to_string())));
        self.verbs += counts.verbs;
        self.audits += counts.audits;
        self.grabbed += counts.grabbed;
        self.simulated_s += counts.elapsed.as_secs();
        for (kind, count) in counts.faults {
            *self.faults.entry(kind).or_default() += count;
        }
        for (step, count) in counts.steps_struck {
            *self.steps_struck.entry(step).or_default() += count;
        }
        for (branch, count) in counts.branches {
            *self.branches.entry(branch_key(branch)).or_default() += count;
        }
    }
}

/// The key under which the report counts a branch. Keys never change, so a branch that was renamed
/// keeps its first name here.
fn branch_key(branch: Branch) -> String {
    let name = format!("{branch:?}");
    let first_name = match name.as_str() {
        "LedgerCompacted" => "LedgerTidied",
        "Poisoned" => "Condemned",
        "QuarantineEnded" => "SeatCleaned",
        "Quarantined" => "SetAside",
        "ReclaimRaceLost" => "AdoptionRaceLost",
        "ReclaimerSuperseded" => "AdopterSuperseded",
        "ReserveTrimmed" => "ReserveShed",
        "SkippedBatchFound" => "StragglerFound",
        "UnsettledSlotNoted" => "LaggardNoted",
        _ => return name,
    };
    first_name.into()
}
