//! Whether a client's cost follows its use, and whether the servers share the load.

use std::collections::HashSet;

use keelring_check::{FaultKind, Seen};
use serde::{Deserialize, Serialize};

use crate::Workload;
use crate::record::Record;

/// What the load costs each client and each server.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Spread {
    /// The mean number of a client's connections.
    pub connections_per_client: f64,
    /// The mean number of a client's round trips in a second.
    pub round_trips_per_client_s: f64,
    /// For each server, the pages that workers returned to it, as a multiple of the mean.
    pub server_loads: Vec<f64>,
    /// The largest of those.
    pub server_load_max: f64,
    /// Of the clients that held pages when servers first failed, the share that had used one of those servers.
    pub harmed_client_share: Option<f64>,
}

impl Spread {
    pub(super) fn new(workload: &Workload, record: &Record) -> Self {
        // Wardens hold no pages, and talk to every server.
        let ticks = || record.ticks.iter().filter(|tick| tick.held > 0);
        let mut returned = vec![0; workload.pool.servers];
        for traffic in &record.history.traffic {
            returned.iter_mut().zip(&traffic.returned).for_each(|(sum, pages)| *sum += pages);
        }
        let even = mean(returned.iter().copied()).max(f64::MIN_POSITIVE);
        let server_loads = Vec::from_iter(returned.iter().map(|&pages| pages as f64 / even));
        Self {
            connections_per_client: mean(
                ticks().filter_map(|tick| tick.connections).map(u64::from),
            ),
            round_trips_per_client_s: mean(ticks().map(|tick| tick.used.round_trips)),
            server_load_max: server_loads.iter().copied().fold(0.0, f64::max),
            server_loads,
            harmed_client_share: harmed_client_share(record),
        }
    }
}

fn harmed_client_share(record: &Record) -> Option<f64> {
    let outages = record.history.faults.iter().filter_map(|fault| match fault.kind {
        FaultKind::Outage(server) => Some((server, fault.certain?)),
        _ => None,
    });
    let first = outages.clone().map(|(_, span)| span).min_by(|a, b| a.from.total_cmp(&b.from))?;
    let failed = Vec::from_iter(outages.filter(|it| it.1.overlaps(first)).map(|it| it.0));
    let before = record.history.events.iter().filter(|event| event.span.to < first.from);
    let is_harm = |seen| matches!(seen, Seen::Served(lease) if failed.contains(&lease.server));
    let harmed: HashSet<_> = before.filter(|it| is_harm(it.seen)).map(|it| it.client).collect();
    let holders =
        record.ticks.iter().filter(|it| it.held > 0 && it.second + 1 == first.from as u32);
    Some(mean(holders.map(|tick| harmed.contains(&tick.client).into())))
}

fn mean(numbers: impl Iterator<Item = u64>) -> f64 {
    let (sum, count) = numbers.fold((0, 0), |(sum, count), number| (sum + number, count + 1));
    sum as f64 / f64::from(count.max(1))
}
