//! The runs as a table for people.

use std::fmt::Write;

use super::{Plan, Rate, Run, System};

/// A line for each case and system, with the medians of the rounds. Each cell is write / read.
pub fn table(plan: &Plan, runs: &[Run]) -> String {
    let medians = |case: &str, system: System, figure: fn(&Rate) -> f64| {
        let runs = runs.iter().filter(|run| (run.case, run.system) == (case, system));
        let both: Vec<_> = runs.map(|run| [figure(&run.write), figure(&run.read)]).collect();
        [0, 1].map(|direction| {
            let mut values: Vec<_> = both.iter().map(|pair| pair[direction]).collect();
            values.sort_by(f64::total_cmp);
            values.get(values.len() / 2).copied().unwrap_or(f64::NAN)
        })
    };
    let mut text = String::new();
    let mut line = |cells: [&str; 6]| {
        let [case, system, rate, share, p50, p99] = cells;
        _ = writeln!(text, "{case:<20}{system:<10}{rate:>12}{share:>11}{p50:>12}{p99:>13}");
    };
    line(["write/read", "", "GB/s", "of sockets", "p50 us", "p99 us"]);
    let pair = |[write, read]: [f64; 2], digits: usize| match write.is_nan() {
        true => String::new(),
        false => format!("{write:.digits$}/{read:.digits$}"),
    };
    for case in &plan.cases {
        let sockets = medians(case.name, System::Sockets, |rate| rate.bytes_per_s / 1e9);
        for (at, &system) in plan.systems.iter().enumerate() {
            let rate = medians(case.name, system, |rate| rate.bytes_per_s / 1e9);
            let p50 = medians(case.name, system, |rate| rate.p50_us);
            line([
                if at == 0 { case.name } else { "" },
                &format!("{system:?}").to_lowercase(),
                &pair(rate, if rate[0] < 1.0 { 3 } else { 1 }),
                &pair([0, 1].map(|direction| rate[direction] / sockets[direction]), 2),
                &pair(p50, usize::from(p50[0] < 20.0)),
                &pair(medians(case.name, system, |rate| rate.p99_us), 0),
            ]);
        }
    }
    text
}
