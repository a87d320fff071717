//! What a run measured, and what it proves. testing/lab/README.md describes every key.

pub mod plot;
mod spread;
mod summary;
mod targets;

use std::collections::{BTreeMap, HashMap, HashSet};

use keelring_check::{ClientId, FaultKind, History, Span, Verdict, check};
use serde::{Deserialize, Serialize};

pub use self::spread::Spread;
pub use self::targets::TargetRow;
use crate::Workload;
use crate::local::samples::Sample;
use crate::record::calls::Calls;
use crate::record::distribution::Distribution;
use crate::record::lives::Stage;
use crate::record::service::{Tally, Timed, silent_handout_s_max};
use crate::record::{Mark, Record, Usage};

/// The outcome of a run. Rates, shares and times cover the measured seconds; the verdict covers all.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Report {
    /// Client processes.
    pub clients: u32,
    /// Worker threads in each.
    pub threads_per_client: u32,
    /// Pages in the pool.
    pub pages: u64,
    /// Measured seconds.
    pub seconds: u32,
    /// The pages that a thread grabs, call after call, each time that it wakes.
    pub run_pages: u32,
    /// The least share of the pool that running clients' workers held at the end of a second.
    pub held_share_min: f64,
    /// Pages that workers received.
    pub grabs_per_s: f64,
    /// Workers' pages that arrived in the ring.
    pub returns_per_s: f64,
    /// Workers' pages that refilled their own client's reserve, and so did not go through the ring.
    pub reused_per_s: f64,
    /// The share of the workers' returned pages that went through the ring, if they returned any.
    #[serde(default)]
    pub ring_share: Option<f64>,
    /// The time of every grab call, refused ones included.
    pub grab_us: Percentiles,
    /// The time of each thread's first grab after it woke, if there was any.
    pub wake_grab_us: Option<Percentiles>,
    /// The time of the first grab in the life of a fresh thread or of a brief client, if there was any.
    pub first_grab_us: Option<Percentiles>,
    /// The time of the grabs that were refused, if any was.
    pub refusal_us: Option<Percentiles>,
    /// The time of the reads and writes that succeeded, if any did.
    pub transfer_us: Option<Percentiles>,
    /// How long after its due time each run began.
    pub late_us: Percentiles,
    /// The share of all scheduled grabs that belong to clients which an injected or declared fault has struck.
    /// The figures of misses leave those out.
    #[serde(default)]
    pub struck_share: f64,
    /// The share of scheduled grabs that were slow, refused or dropped, among unstruck clients.
    pub miss_share: f64,
    /// The same for the worst of those clients.
    pub miss_share_worst_client: f64,
    /// The same for the worst of them that had at least 1,000 grabs.
    #[serde(default)]
    pub miss_share_worst_regular: f64,
    /// The same for the worst second.
    pub miss_share_worst_second: f64,
    /// The share of those clients' grabs that began over 50 ms late, or never.
    #[serde(default)]
    pub late_share: f64,
    /// The same for the worst of those clients.
    #[serde(default)]
    pub late_share_worst_client: f64,
    /// The same for the worst second.
    #[serde(default)]
    pub late_share_worst_second: f64,
    /// The share of those clients' grabs that took over 1 ms.
    #[serde(default)]
    pub delayed_grab_share: f64,
    /// The same for their deferred returns. All that a thread returns after a run counts as one.
    #[serde(default)]
    pub delayed_return_share: f64,
    /// The share of those clients' grabs that were refused.
    #[serde(default)]
    pub refused_share: f64,
    /// The same for the worst second.
    #[serde(default)]
    pub refused_share_worst_second: f64,
    /// The longest time for which one page stayed free while grabs kept being refused, if any was.
    pub dry_wait_s_max: Option<f64>,
    /// The longest time for which a server's pages were still handed out after an outage began.
    pub silent_handout_s_max: Option<f64>,
    /// Those clients' grabs: `scheduled`, and of them `slow`, `refused`, `dropped`, `late`, and the
    /// refusals that said `empty`. Also their `failed_transfers`, `failed_connects` and `failed_closes`.
    pub calls: BTreeMap<String, u64>,
    /// Grabs that found the reserve empty.
    pub cold_grabs: u64,
    /// All clients' and wardens' atomics, for each page grabbed.
    pub atomics_per_page: f64,
    /// Their round trips, but for those that read or write pages.
    pub round_trips_per_s: f64,
    /// What the load costs each client and each server.
    #[serde(flatten)]
    pub spread: Spread,
    /// The time of the brief clients' `connect`, if there were any.
    pub connect_us: Option<Percentiles>,
    /// The time of their `close`.
    pub close_us: Option<Percentiles>,
    /// The time of the other clients' `connect`, which all start together.
    pub start_connect_us: Option<Percentiles>,
    /// The time in which each of those then got its first thread's pages.
    pub start_fill_us: Option<Percentiles>,
    /// Cores used by the workload's wardens. Their threads count in `cores_background` too.
    #[serde(default)]
    pub cores_wardens: f64,
    /// The targets of a large pool, with this run's figures.
    #[serde(default)]
    pub targets: Vec<TargetRow>,
    /// Pages that were written whole and read back.
    pub bulk_pages_per_s: f64,
    /// Cores used by the memory nodes, if they were ours and could be read in time.
    pub cores_servers: Option<f64>,
    /// Cores used by the library's background threads.
    pub cores_background: f64,
    /// Cores used by workers inside reads and writes. One allocator does that work on the calling
    /// thread and another in the background, so compare the sum with `cores_background`.
    #[serde(default)]
    pub cores_transfers: f64,
    /// Cores used by all of these and the workers.
    pub cores_total: f64,
    /// The largest private memory of a client, with the load generator's stacks and page lists.
    pub client_rss_bytes_max: u64,
    /// The pages that this client held then.
    pub client_rss_held_pages: u64,
    /// The largest share of the pool in all reserves together, at the end of a second.
    pub reserve_share_max: f64,
    /// The share of a server's region that is not pages. It is not measured for Redis.
    pub metadata_share: Option<f64>,
    /// How many faults of each kind struck.
    pub faults: BTreeMap<String, u64>,
    /// How often the machine froze, or a thread that was moving pages went without a core.
    pub stalls: u64,
    /// The violations, and the times of reclaims and returns.
    #[serde(flatten)]
    pub verdict: Verdict,
    /// From a lease's expiry until the servers' own records showed all of the crashed client's
    /// pages in the ring. The verdict does not use it.
    #[serde(default)]
    pub seats_emptied_s_max: Option<f64>,
    /// The crashes that this covers.
    #[serde(default)]
    pub seats_emptied_measured: u64,
    /// The bound on the error between machines' clocks that the verdict allows for.
    pub clock_error_s: f64,
    /// How long the `format`, the `fill`, the `load` and the `drain` took, on one machine.
    #[serde(default)]
    pub wall_s: BTreeMap<String, f64>,
    /// Each measured second.
    pub series: Vec<Second>,
    /// The samples that `sample_every_s` asked for.
    #[serde(default)]
    pub samples: Vec<Sample>,
    /// Each fault, in measured seconds.
    pub marks: Vec<Mark>,
    /// The time of every grab call.
    pub grab_ns_distribution: Distribution,
    /// The workload. A key whose default is the library's, or depends on other keys, is left unset.
    pub workload: Workload,
    /// What was checked, in measured seconds.
    #[serde(skip)]
    pub history: History,
}

/// Microseconds, each rounded up by at most 6%.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[allow(missing_docs)]
pub struct Percentiles {
    pub p50: f64,
    pub p99: f64,
    pub p999: f64,
    pub p9999: f64,
    pub max: f64,
}

impl From<&Distribution> for Percentiles {
    fn from(times: &Distribution) -> Self {
        let [p50, p99, p999, p9999, max] =
            [0.5, 0.99, 0.999, 0.9999, 1.0].map(|share| times.quantile_us(share));
        Self { p50, p99, p999, p9999, max }
    }
}

/// One measured second.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Second {
    /// Pages that workers received.
    pub grabs: u64,
    /// Workers' pages that arrived in the ring.
    pub returns: u64,
    /// The share of misses among the unstruck clients' grabs that were due in it.
    pub miss_share: f64,
    /// The share of those grabs that began over 50 ms late, or never.
    pub late_share: f64,
    /// The share of those grabs that were refused.
    pub refused_share: f64,
    /// Cores used by the library's background threads.
    pub cores_background: f64,
    /// Grabs that found the reserve empty.
    pub cold_grabs: u64,
    /// Round trips, but for those that read or write pages.
    pub round_trips: u64,
    /// The 99th percentile of all grab calls.
    pub grab_us_p99: f64,
    /// The share of the pool that running clients' workers held at its end.
    pub held_share: f64,
    /// The share of the pool in reserves at its end.
    pub reserve_share: f64,
    /// The private memory of the largest client.
    pub client_rss_bytes_max: u64,
}

impl Report {
    /// Measures and checks a record whose measured seconds begin at zero.
    pub(crate) fn new(workload: &Workload, mut record: Record, cores_servers: Option<f64>) -> Self {
        record.history.lease_s = Some(workload.pool.lease());
        record.history.late_writes = !workload.pool.keep_alive;
        record.history.measured = Some(Span::new(0.0, workload.seconds.into()));
        record.ticks.sort_by_key(|tick| (tick.client, tick.second));
        let (ticks, seconds) = (&record.ticks, f64::from(workload.seconds));
        let struck = struck(&record, seconds);
        let spared = || spared(&record, &struck);
        let all = sum(ticks.iter().map(|tick| tick.calls));
        let everybody = sum(record.service.tallies.iter().map(|tally| tally.calls));
        let of_spared = sum(spared().map(|tally| tally.calls));
        let mut by_client = HashMap::<ClientId, Calls>::new();
        spared().for_each(|tally| by_client.entry(tally.client).or_default().add(tally.calls));
        let worst_client =
            |of: fn(Calls) -> f64| by_client.values().copied().map(of).fold(0.0, f64::max);
        let times = |kind| record.service.times.get(&kind).map(Percentiles::from);
        let passages = |stage| {
            let struck = &struck;
            record
                .passages
                .iter()
                .filter(move |it| it.stage == stage && !struck.contains(&it.client))
        };
        let failures = |stage| passages(stage).filter(|it| it.has_failed).count() as u64;
        let stage_times = |stage, is_brief| {
            let mut times = Distribution::default();
            for passage in passages(stage).filter(|it| it.is_brief == is_brief) {
                *times.0.entry((passage.span.seconds() * 1e9) as u64).or_default() += 1;
            }
            (!times.0.is_empty()).then(|| Percentiles::from(&times))
        };
        let of_wardens = ticks.iter().filter(|tick| tick.is_warden).map(|tick| tick.used.cpu_us);
        let is_real = workload.clients.interface.is_real();
        let used = ticks
            .iter()
            .fold(Usage::default(), |sum, tick| sum.combine(tick.used, u64::saturating_add));
        let largest =
            ticks.iter().filter(|tick| tick.calls.scheduled > 0).max_by_key(|tick| tick.rss_bytes);
        let series = series(workload, &record, &struck);
        let worst = |of: fn(&Second) -> f64| series.iter().map(of).fold(0.0, f64::max);
        let mut grabs = Distribution::default();
        record.grabs.values().for_each(|of_second| grabs.add(of_second));
        let mut faults = BTreeMap::new();
        record.marks.iter().for_each(|mark| *faults.entry(mark.kind.clone()).or_default() += 1);
        let mut marks = record.marks.clone();

        marks.sort_by(|a, b| a.span.from.total_cmp(&b.span.from));
        let Calls { scheduled, slow, refused, dropped, late, empty, .. } = of_spared;
        let calls = [
            ("scheduled", scheduled),
            ("slow", slow),
            ("refused", refused),
            ("dropped", dropped),
            ("late", late),
            ("empty", empty),
            ("failed_transfers", of_spared.failed_transfers),
            ("failed_connects", failures(Stage::Connect)),
            ("failed_closes", failures(Stage::Close)),
        ];
        let geometry = workload.pool.geometry();
        let report = Self {
            clients: workload.clients.count,
            threads_per_client: workload.clients.threads,
            pages: workload.pool.pages(),
            seconds: workload.seconds,
            run_pages: workload.load.run,
            held_share_min: series.iter().map(|second| second.held_share).fold(1.0, f64::min),
            grabs_per_s: all.pages as f64 / seconds,
            reused_per_s: used.reused as f64 / seconds,
            returns_per_s: used.returned as f64 / seconds,
            ring_share: (used.returned + used.reused > 0)
                .then(|| used.returned as f64 / (used.returned + used.reused) as f64),
            grab_us: (&grabs).into(),
            wake_grab_us: times(Timed::WakeGrab),
            first_grab_us: times(Timed::FirstGrab),
            refusal_us: times(Timed::Refusal),
            transfer_us: times(Timed::Transfer),
            late_us: (&record.lateness).into(),
            struck_share: everybody.share(everybody.scheduled - of_spared.scheduled),
            miss_share: of_spared.miss_share(),
            miss_share_worst_client: worst_client(Calls::miss_share),
            miss_share_worst_second: worst(|second| second.miss_share),
            miss_share_worst_regular: worst_client(|calls| {
                if calls.scheduled < 1000 { 0.0 } else { calls.miss_share() }
            }),
            delayed_grab_share: of_spared.share(of_spared.delayed),
            delayed_return_share: of_spared.delayed_returns as f64
                / of_spared.returns.max(1) as f64,
            late_share: of_spared.late_share(),
            late_share_worst_client: worst_client(Calls::late_share),
            late_share_worst_second: worst(|second| second.late_share),
            refused_share: of_spared.refused_share(),
            refused_share_worst_second: worst(|second| second.refused_share),
            dry_wait_s_max: record.service.dry_wait_s_max(),
            silent_handout_s_max: silent_handout_s_max(&record.history),
            calls: calls.map(|(outcome, count)| (outcome.into(), count)).into(),
            cold_grabs: used.cold_grabs,
            atomics_per_page: used.atomics as f64 / all.pages.max(1) as f64,
            round_trips_per_s: used.round_trips as f64 / seconds,
            spread: Spread::new(workload, &record),
            connect_us: stage_times(Stage::Connect, true),
            close_us: stage_times(Stage::Close, true),
            start_connect_us: stage_times(Stage::Connect, false),
            start_fill_us: stage_times(Stage::Fill, false),
            cores_wardens: of_wardens.sum::<u64>() as f64 / 1e6 / seconds,
            targets: Vec::new(),
            bulk_pages_per_s: all.bulk_pages as f64 / seconds,
            cores_servers,
            cores_background: used.background_cpu_us as f64 / 1e6 / seconds,
            cores_transfers: all.transfer_cpu_ns as f64 / 1e9 / seconds,
            cores_total: used.cpu_us as f64 / 1e6 / seconds + cores_servers.unwrap_or(0.0),
            client_rss_bytes_max: largest.map_or(0, |tick| tick.rss_bytes),
            client_rss_held_pages: largest.map_or(0, |tick| tick.held),
            reserve_share_max: worst(|second| second.reserve_share),
            metadata_share: (is_real && !workload.pool.redis)
                .then(|| geometry.metadata_len() as f64 / geometry.region_len() as f64),
            faults,
            stalls: record.history.faults.iter().filter(|fault| fault.is_stall()).count() as u64,
            verdict: if is_real { check(&record.history) } else { Verdict::default() },
            seats_emptied_s_max: None,
            seats_emptied_measured: 0,
            clock_error_s: record.history.clock_error,
            wall_s: BTreeMap::new(),
            series,
            samples: Vec::new(),
            marks,
            grab_ns_distribution: grabs,
            workload: workload.clone(),
            history: record.history,
        };
        Self { targets: targets::of(&report), ..report }
    }
}

/// The clients that an injected or declared fault has struck while they were measured.
/// A server's outage strikes none of them.
fn struck(record: &Record, seconds: f64) -> HashSet<ClientId> {
    let in_time = record.history.faults.iter().filter(|fault| fault.possible.from < seconds);
    let victims = in_time.filter_map(|fault| match fault.kind {
        FaultKind::Crash(client) => Some(client).filter(|it| !record.vanished.contains(it)),
        FaultKind::Pause(client) | FaultKind::Cut(client, _) => fault.certain.map(|_| client),
        _ => None,
    });
    victims.collect()
}

fn spared<'a>(
    record: &'a Record,
    struck: &'a HashSet<ClientId>,
) -> impl Iterator<Item = &'a Tally> {
    record.service.tallies.iter().filter(|tally| !struck.contains(&tally.client))
}

fn sum(calls: impl Iterator<Item = Calls>) -> Calls {
    let mut sum = Calls::default();
    calls.for_each(|calls| sum.add(calls));
    sum
}

/// The ticks must be in order of client and second.
fn series(workload: &Workload, record: &Record, struck: &HashSet<ClientId>) -> Vec<Second> {
    let pages = workload.pool.pages() as f64;
    let mut series = vec![(Second::default(), Calls::default()); workload.seconds as usize];
    for tally in spared(record, struck) {
        series.get_mut(tally.second as usize).into_iter().for_each(|(_, sum)| sum.add(tally.calls));
    }
    for (at, tick) in record.ticks.iter().enumerate() {
        let Some((second, _)) = series.get_mut(tick.second as usize) else { continue };
        second.grabs += tick.calls.pages;
        second.returns += tick.used.returned;
        second.cold_grabs += tick.used.cold_grabs;
        second.round_trips += tick.used.round_trips;
        if tick.calls.scheduled > 0 {
            second.client_rss_bytes_max = second.client_rss_bytes_max.max(tick.rss_bytes);
        }
        second.cores_background += tick.used.background_cpu_us as f64 / 1e6;
        // A paused client holds its pages through the seconds that it does not report.
        let next = record.ticks.get(at + 1).filter(|next| next.client == tick.client);
        let lasts = next.map_or(1, |next| next.second - tick.second);
        for (second, _) in series.iter_mut().skip(tick.second as usize).take(lasts as usize) {
            second.held_share += tick.held as f64 / pages;
            second.reserve_share += tick.reserved as f64 / pages;
        }
    }
    let finish = |(number, (second, spared)): (u32, (Second, Calls))| Second {
        miss_share: spared.miss_share(),
        late_share: spared.late_share(),
        refused_share: spared.refused_share(),
        grab_us_p99: record.grabs.get(&number).map_or(0.0, |grabs| grabs.quantile_us(0.99)),
        ..second
    };
    (0..).zip(series).map(finish).collect()
}
