//! What the model counts, and the figures that it reports.

use std::collections::BTreeMap;
use std::time::Duration;

use keelring_protocol::Branch;
use serde::Serialize;

use super::Model;
use crate::base::executor::{Time, ms, us};
use crate::base::outcome::Counts;
use crate::world::World;

/// How often the reserves are added up. The traffic changes only at these moments.
pub(super) const SAMPLE_PERIOD: Duration = ms(20);

/// A grab that takes longer than this for each 64 pages is a miss.
const PROMPT: Duration = us(12);

/// What a model measured, in simulated time. Pages are counted as if the model were not scaled.
#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Figures {
    /// How many real pages one simulated page stood for.
    pub scale: u32,
    /// The pages that workers received in a second.
    pub pages_per_s: f64,
    /// All calls.
    pub grabs: u64,
    /// The calls that waited and were then served.
    pub cold_grabs: usize,
    /// The share of those that took at most four round trips, or `None` if there were none.
    pub within_four_round_trips: Option<f64>,
    /// Percentiles of their wait, and that wait in microseconds.
    pub wait_us: Vec<(f64, f64)>,
    /// The share of the calls that were refused, dropped or slow.
    pub miss_share: f64,
    /// The same for the worst client.
    pub miss_share_worst_client: f64,
    /// The same for the worst second.
    pub miss_share_worst_second: f64,
    /// The share of the calls that were refused or dropped.
    pub refused_share: f64,
    /// The share of those that waited for over a millisecond first.
    pub slow_refusal_share: f64,
    /// The clients' round trips in a second, at all servers together.
    pub round_trips_per_s: f64,
    /// The mean number of servers with which a client had a session.
    pub servers_per_client: f64,
    /// The bytes that all servers read and wrote in a second. A scaled model moves fewer.
    pub bytes_per_s: f64,
    /// How often in a second workers woke their background threads.
    pub wake_ups_per_s: f64,
    /// The mean share of the pool that was in reserves.
    pub reserve_share: f64,
    /// The largest share of the pool that was in reserves.
    pub reserve_share_max: f64,
    /// The pages that went from a reserve back to a ring in a second, without reaching a worker.
    pub trimmed_per_s: f64,
    /// The returned pages that went to their own client's reserve in a second, and not to a ring.
    pub reused_per_s: f64,
    /// The sweeps in a second that found batches which a head had passed.
    pub skip_finds_per_s: f64,
    /// The same figures for each second.
    pub seconds: Vec<Second>,
}

/// One second of a model's [`Figures`].
#[derive(Clone, Debug, Default, PartialEq, Serialize)]
pub struct Second {
    /// The pages that workers received.
    pub pages: u64,
    /// The calls that began.
    pub grabs: u64,
    /// Those that were refused, dropped or slow.
    pub misses: u64,
    /// Those that were refused or dropped.
    pub refused: u64,
    /// Those refusals that were no quicker than a miss.
    pub tardy_refusals: u64,
    /// The clients' round trips at all servers.
    pub round_trips: u64,
    /// The same by the step that each names first. The wardens' round trips are here too, as `warden`.
    pub round_trips_by_step: BTreeMap<&'static str, u64>,
    /// The share of the pool that workers held at its end.
    pub held_share: f64,
    /// The bytes that all servers read and wrote.
    pub bytes: u64,
    /// The times that workers woke their background threads.
    pub wake_ups: u64,
    /// The pages that went from a reserve back to a ring.
    pub trimmed: u64,
    /// The returned pages that went to their own client's reserve.
    pub reused: u64,
    /// The sweeps that found batches which a head had passed.
    pub skip_finds: u64,
    /// The largest share of the pool that was in reserves.
    pub reserve_share_max: f64,
}

/// One client's pages, and the servers with which it has a session.
pub(super) struct Levels {
    pub held: u64,
    pub reserved: u64,
    pub servers: u64,
}

pub(super) struct Log {
    model: Model,
    /// When the measurement began.
    start: Option<Time>,
    seconds: Vec<Second>,
    /// For each client, its misses and its calls.
    clients: Vec<(u64, u64)>,
    waits: Vec<Duration>,
    slow_refusals: u64,
    reserve_shares: Vec<f64>,
    /// The sum of all samples of all clients' servers.
    servers: u64,
}

fn share(part: u64, whole: u64) -> f64 {
    part as f64 / whole.max(1) as f64
}

impl Log {
    pub fn new(model: Model) -> Log {
        let seconds = vec![Second::default(); model.length.as_secs_f64().ceil() as usize];
        let (start, waits, slow_refusals, reserve_shares) = Default::default();
        let clients = vec![(0, 0); model.clients];
        Log { model, start, seconds, clients, waits, slow_refusals, reserve_shares, servers: 0 }
    }

    /// Begins to measure.
    pub fn begin(&mut self, world: &World) {
        self.start = Some(world.now());
        world.counts.take();
    }

    fn second(&mut self, time: Time) -> Option<&mut Second> {
        self.seconds.get_mut(time.checked_sub(self.start?)?.as_secs() as usize)
    }

    /// Hears of a call that got so many pages. A call that got none was refused or dropped.
    pub fn grabbed(&mut self, client: usize, pages: usize, began: Time, wait: Duration) {
        let pages = pages as u32 * self.model.scale;
        let Some(second) = self.second(began) else { return };
        let is_miss = pages == 0 || !wait.is_zero() && wait > PROMPT * pages.div_ceil(64);
        second.pages += u64::from(pages);
        second.grabs += 1;
        second.misses += u64::from(is_miss);
        second.refused += u64::from(pages == 0);
        second.tardy_refusals += u64::from(pages == 0 && wait > PROMPT);
        self.clients[client].0 += u64::from(is_miss);
        self.clients[client].1 += 1;
        match pages {
            0 => self.slow_refusals += u64::from(wait > ms(1)),
            _ => self.waits.extend(Some(wait).filter(|wait| !wait.is_zero())),
        }
    }

    /// Takes the counts of the sample period that ends now.
    pub fn sample(&mut self, world: &World, clients: &[Levels]) {
        let Counts {
            round_trips,
            round_trips_by_step,
            bytes,
            wake_ups,
            trimmed,
            reused,
            branches,
            ..
        } = world.counts.take();
        let sum = |count: fn(&Levels) -> u64| clients.iter().map(count).sum::<u64>();
        let (reserved, held_share) =
            (sum(|it| it.reserved), sum(|it| it.held) as f64 / self.model.pages());
        self.servers += sum(|it| it.servers);
        let (scale, reserve_share) = (self.model.scale, reserved as f64 / self.model.pages());
        self.reserve_shares.push(reserve_share);
        let second = self.second(world.now() - SAMPLE_PERIOD).expect("it is being measured");
        second.round_trips += round_trips;
        for (step, count) in round_trips_by_step {
            *second.round_trips_by_step.entry(step).or_default() += count;
        }
        second.held_share = held_share;
        second.bytes += bytes;
        second.wake_ups += wake_ups;
        second.skip_finds += branches.get(&Branch::SkippedBatchFound).unwrap_or(&0);
        second.trimmed += trimmed * u64::from(scale);
        second.reused += reused * u64::from(scale);
        second.reserve_share_max = second.reserve_share_max.max(reserve_share);
    }

    pub fn figures(&mut self) -> Figures {
        self.waits.sort_unstable();
        let Log { model, seconds, waits, reserve_shares, .. } = &*self;
        let sum = |count: fn(&Second) -> u64| seconds.iter().map(count).sum::<u64>();
        let rate = |count| sum(count) as f64 / model.length.as_secs_f64();
        let (grabs, refused) = (sum(|at| at.grabs), sum(|at| at.refused));
        let prompt = waits.partition_point(|wait| *wait <= 4 * model.round_trip);
        let wait_at = |percent: f64| {
            let rank = (waits.len() as f64 * percent / 100.0).ceil() as usize;
            Some((percent, waits.get(rank.checked_sub(1)?)?.as_nanos() as f64 / 1e3))
        };
        let by_client = self.clients.iter().map(|&(misses, grabs)| share(misses, grabs));
        let by_second = seconds.iter().map(|at| share(at.misses, at.grabs));
        Figures {
            scale: model.scale,
            pages_per_s: rate(|at| at.pages),
            grabs,
            cold_grabs: waits.len(),
            within_four_round_trips: (!waits.is_empty())
                .then(|| prompt as f64 / waits.len() as f64),
            wait_us: [50.0, 90.0, 99.0, 99.9, 100.0].into_iter().filter_map(wait_at).collect(),
            miss_share: share(sum(|at| at.misses), grabs),
            miss_share_worst_client: by_client.fold(0.0, f64::max),
            miss_share_worst_second: by_second.fold(0.0, f64::max),
            refused_share: share(refused, grabs),
            slow_refusal_share: share(self.slow_refusals, refused),
            round_trips_per_s: rate(|at| at.round_trips),
            servers_per_client: self.servers as f64 / (reserve_shares.len() * model.clients) as f64,
            bytes_per_s: rate(|at| at.bytes),
            wake_ups_per_s: rate(|at| at.wake_ups),
            reserve_share: reserve_shares.iter().sum::<f64>() / reserve_shares.len() as f64,
            reserve_share_max: reserve_shares.iter().copied().fold(0.0, f64::max),
            trimmed_per_s: rate(|at| at.trimmed),
            reused_per_s: rate(|at| at.reused),
            skip_finds_per_s: rate(|at| at.skip_finds),
            seconds: seconds.clone(),
        }
    }
}
