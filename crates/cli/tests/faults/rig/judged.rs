//! Scenarios that are workloads.

use std::path::Path;

use keelring_bench::{Report, Workload};
use keelring_check::{ClientId, Seen, Violation};

/// What any run can check.
const ALWAYS: [Violation; 5] = [
    Violation::DoubleHold,
    Violation::Lost,
    Violation::Evicted,
    Violation::WrongPage,
    Violation::Hung,
];

/// See [`judge_workload`].
#[track_caller]
pub fn judge(name: &str, toml: &str, also: &[Violation]) -> Report {
    judge_workload(&Workload { name: name.into(), ..Workload::parse(toml).unwrap() }, also)
}

/// Runs a workload that must break no promise, and must have had the chance to show each of
/// `also`. Its report and its history are kept, in case the test fails.
#[track_caller]
pub fn judge_workload(workload: &Workload, also: &[Violation]) -> Report {
    let program = Path::new(env!("CARGO_BIN_EXE_keelring"));
    let report = keelring_bench::run(program, workload, &mut |_| {}).unwrap();
    let file =
        Path::new(env!("CARGO_TARGET_TMPDIR")).join(format!("{}.history.json", workload.name));
    std::fs::write(&file, serde_json::to_vec(&report.history).unwrap()).unwrap();
    println!("{report}\nThe history is in {}", file.display());

    assert!(report.verdict.is_clean(), "promises were broken");
    for kind in ALWAYS.iter().chain(also) {
        assert_eq!(report.verdict.violations[kind], Some(0), "{kind} was not checked");
    }
    report
}

/// How many faults of this kind struck.
pub fn struck(report: &Report, kind: &str) -> u64 {
    report.faults.get(kind).copied().unwrap_or(0)
}

/// When a worker got the last of the pages that this client died with, if it had any.
pub fn last_recovery(report: &Report, dead: ClientId) -> Option<f64> {
    let events = report.history.events.iter();
    let takings =
        events.filter(|event| matches!(event.seen, Seen::Took { from, .. } if from.client == dead));
    takings.map(|event| event.span.to).reduce(f64::max)
}
