//! The targets of a large pool, each beside what a run measured.

use serde::{Deserialize, Serialize};

use super::{Percentiles, Report};

/// A figure that must stay below a limit. Missing one is no violation, since it breaks no promise.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TargetRow {
    /// What is measured, and in which unit.
    pub name: String,
    /// What this run measured.
    pub measured: f64,
    /// The most that meets the target.
    pub limit: f64,
}

/// The rows for which a run has a figure.
pub(super) fn of(report: &Report) -> Vec<TargetRow> {
    let percent = |share: f64| Some(100.0 * share);
    let longest_s = |times: Option<Percentiles>| times.map(|times| times.max / 1e6);
    let spread = &report.spread;
    let connect_s = if spread.harmed_client_share.is_some() { 2.0 } else { 0.5 };
    let rows = [
        ("missed, %", percent(report.miss_share), 0.1),
        ("missed in the worst second, %", percent(report.miss_share_worst_second), 1.0),
        ("missed by a client with 1,000 grabs, %", percent(report.miss_share_worst_regular), 1.0),
        ("grabs over 1 ms, %", percent(report.delayed_grab_share), 0.1),
        ("returns over 1 ms, %", percent(report.delayed_return_share), 0.1),
        ("grabs over 50 ms late, %", percent(report.late_share), 1.0),
        ("refused, %", percent(report.refused_share), 0.01),
        ("returns that skip the ring, %", report.ring_share.and_then(|it| percent(1.0 - it)), 10.0),
        ("pages in reserves, %", percent(report.reserve_share_max), 4.0),
        ("a client's connections", Some(spread.connections_per_client), 16.0),
        ("the busiest server over the mean", Some(spread.server_load_max), 2.0),
        ("clients on a failed server, %", spread.harmed_client_share.and_then(percent), 50.0),
        ("the longest connect, s", longest_s(report.connect_us), connect_s),
        ("the longest close, s", longest_s(report.close_us), 1.0),
    ];
    let row = |(name, measured, limit): (&str, Option<f64>, f64)| {
        Some(TargetRow { name: name.into(), measured: measured?, limit })
    };
    rows.into_iter().filter_map(row).collect()
}
