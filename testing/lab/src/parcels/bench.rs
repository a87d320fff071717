//! Times sealing and freeing in a pool that holds many parcels, and reading beside one's own pages.
//!
//! Each client process keeps its share of the parcels. On a fixed schedule, each of its threads puts
//! a new parcel and then frees its oldest, one call each. Afterwards another client reads parcels,
//! in turn with pages of its own, lists the group and closes it.

use std::collections::VecDeque;
use std::io::{BufRead, BufReader, Write, stdin};
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use keelring::{Buffer, Client, Group, PAGE_SIZE, ParcelRef, admin};
use serde::{Deserialize, Serialize};

use super::{Role, contents, spawn};
use crate::workload::PoolSpec;
use crate::{Cluster, Distribution, Percentiles, check_interrupt};

const GROUP: &str = "bench";
const KEEP: Duration = Duration::from_secs(600);
const DEADLINE: Duration = Duration::from_secs(30);

/// The sizes of the reads that are compared, and for how long each size is read.
const READ_LENS: [usize; 4] = [64 << 10, 1 << 20, 8 << 20, 64 << 20];
const READ_SPAN: Duration = Duration::from_millis(1_500);

/// What to measure.
#[derive(Clone, Debug)]
pub struct Plan {
    /// The pool.
    pub pool: PoolSpec,
    /// How many client processes seal and free.
    pub clients: usize,
    /// How many threads each of them has.
    pub threads: usize,
    /// How many parcels the pool holds throughout.
    pub parcels: usize,
    /// How many bytes each of those has.
    pub len: usize,
    /// How many parcels a second all clients together try to seal, and to free.
    pub per_s: f64,
    /// For how long they do.
    pub seconds: f64,
}

/// What was measured.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    /// What carried the verbs.
    pub fabric: &'static str,
    /// The parcels that a list showed at the end.
    pub listed: usize,
    /// Parcels sealed a second. As many were freed.
    pub per_s: f64,
    /// The time of a put, which grabs, writes and seals, in microseconds.
    pub put_us: Percentiles,
    /// The time of a free.
    pub free_us: Percentiles,
    /// The atomics of the whole fleet, for each parcel that was sealed and freed.
    pub atomics_per_parcel: f64,
    /// The reads, by size.
    pub reads: Vec<Reads>,
    /// How long the list took, in seconds.
    pub list_s: f64,
    /// How long it took to close the group.
    pub close_s: f64,
}

/// The median times of reads of one size, in microseconds.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Reads {
    /// The size in bytes.
    pub len: usize,
    /// Of pages that the reader holds.
    pub own_us: f64,
    /// Of a parcel that is open.
    pub open_us: f64,
    /// Of a parcel by its reference alone.
    pub by_reference_us: f64,
}

/// One client's part of a [`Plan`].
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Share {
    threads: usize,
    parcels: usize,
    len: usize,
    per_s: f64,
    seconds: f64,
}

/// What one client, or one of its threads, has measured.
#[derive(Debug, Default, Serialize, Deserialize)]
struct Tally {
    /// The time of each put and of the free after it, in nanoseconds.
    times: Vec<[u64; 2]>,
    atomics: u64,
    seconds: f64,
}

/// Starts a pool and a fleet, and measures. `program` is `keelring-lab`.
pub fn run(program: &Path, plan: &Plan) -> Result<Report> {
    let threads = plan.clients * plan.threads;
    ensure!(threads > 0 && plan.per_s > 0.0, "give at least one client, one thread and some rate");
    let cluster = Cluster::with_wardens(program, &plan.pool, 1)?;
    let (parcels, per_s) = (plan.parcels.div_ceil(threads), plan.per_s / threads as f64);
    let Plan { len, seconds, .. } = *plan;
    let role = Role::Bench(Share { threads: plan.threads, parcels, len, per_s, seconds });
    let mut fleet = Vec::new();
    for _ in 0..plan.clients {
        let mut process = spawn(program, cluster.pool_file(), &role)?;
        let lines = BufReader::new(process.child().stdout.take().expect("it is piped")).lines();
        fleet.push((process, lines));
    }
    let ended = "a client ended; see its message above";
    for (_, lines) in &mut fleet {
        lines.next().context(ended)??;
    }
    for (process, _) in &mut fleet {
        writeln!(process.child().stdin.as_mut().expect("it is piped"))?;
    }
    let mut total = Tally::default();
    for (_, lines) in &mut fleet {
        total.add(serde_json::from_str(&lines.next().context(ended)??)?);
    }
    // The writers leave in good order, so that the last audit finds nothing moving.
    for (process, _) in &mut fleet {
        process.child().wait()?;
    }

    let client = Client::open(cluster.pool_file())?;
    let group = client.join_group(GROUP, KEEP)?;
    let reads = READ_LENS.iter().map(|&len| compare_reads(&client, &group, len));
    let reads = reads.collect::<Result<_>>()?;
    let (listed, list_s) = timed(|| group.list())?;
    let ((), close_s) = timed(|| group.close())?;
    client.close()?;
    for server in cluster.pool().numbers() {
        let audit = admin::audit(cluster.pool(), server)?;
        ensure!(audit.is_sound() && audit.free == audit.pages, "pages are missing: {audit:?}");
    }
    let percentiles = |call: usize| distribution(total.times.iter().map(|times| times[call]));
    Ok(Report {
        fabric: plan.pool.fabric_name(),
        listed: listed.len(),
        per_s: total.times.len() as f64 / total.seconds,
        put_us: Percentiles::from(&percentiles(0)),
        free_us: Percentiles::from(&percentiles(1)),
        atomics_per_parcel: total.atomics as f64 / total.times.len() as f64,
        reads,
        list_s: list_s.as_secs_f64(),
        close_s: close_s.as_secs_f64(),
    })
}

/// Reads the same bytes in three ways, in turn.
fn compare_reads(client: &Client, group: &Group, len: usize) -> Result<Reads> {
    let (bytes, mut pages, mut into) = (contents(len as u64, len), Vec::new(), Buffer::new(len)?);
    client.grab_exact(2 * len / PAGE_SIZE, DEADLINE, &mut pages)?;
    // Neighbours come from the same reserve, so dealing them out gives two lists of the same shape.
    let (mut own, mut sealed) = (Vec::new(), Vec::new());
    for (at, page) in pages.into_iter().enumerate() {
        if at % 2 == 0 { &mut own } else { &mut sealed }.push(page);
    }
    client.write_pages(&mut own, &bytes)?;
    client.write_pages(&mut sealed, &bytes)?;
    let reference = group.seal(b"", &mut sealed, len as u64)?;
    let parcel = client.open_parcel(&reference)?;

    let (mut times, began) = ([const { Vec::new() }; 3], Instant::now());
    while began.elapsed() < READ_SPAN {
        check_interrupt()?;
        let mut ways = [0, 1, 2];
        fastrand::shuffle(&mut ways);
        for way in ways {
            into.fill(0);
            let ((), took) = timed(|| match way {
                0 => client.read_pages(&own, &mut into),
                1 => parcel.read_at(0, &mut into),
                _ => client.read_parcel(&reference, 0, &mut into),
            })?;
            ensure!(*into == *bytes, "a read gave other bytes than were written");
            times[way].push(took.as_nanos() as u64);
        }
    }
    client.free_parcels(&[reference])?;
    let [own_us, open_us, by_reference_us] =
        times.map(|times| distribution(times).quantile_us(0.5));
    Ok(Reads { len, own_us, open_us, by_reference_us })
}

/// The body of a client process. It fills in its share, says so, and begins when it is told to.
pub(super) fn work(client: &Client, share: &Share) -> Result<()> {
    let (group, bytes) = (client.join_group(GROUP, KEEP)?, contents(0, share.len));
    let fill = |_| (0..share.parcels).map(|_| group.put(b"", &bytes)).collect();
    let held: Vec<VecDeque<ParcelRef>> = (0..share.threads).map(fill).collect::<Result<_, _>>()?;
    println!();
    stdin().lines().next().context("the benchmark was abandoned")??;

    let (mut total, before) = (Tally::default(), client.stats().atomics);
    thread::scope(|scope| {
        let start = |held| scope.spawn(|| churn(client, &group, share, &bytes, held));
        let threads: Vec<_> = held.into_iter().map(start).collect();
        let mut tallies =
            threads.into_iter().map(|thread| thread.join().expect("it does not panic"));
        tallies.try_for_each(|tally| tally.map(|tally| total.add(tally)))
    })?;
    total.atomics = client.stats().atomics - before;
    println!("{}", serde_json::to_string(&total)?);
    Ok(())
}

/// A thread that falls behind its schedule does not rest until it has caught up.
fn churn(
    client: &Client,
    group: &Group,
    share: &Share,
    bytes: &[u8],
    mut held: VecDeque<ParcelRef>,
) -> Result<Tally> {
    let (began, phase, mut times) = (Instant::now(), fastrand::f64(), Vec::new());
    loop {
        let (due, now) =
            ((times.len() as f64 + phase) / share.per_s, began.elapsed().as_secs_f64());
        if due.max(now) >= share.seconds {
            return Ok(Tally { times, atomics: 0, seconds: now.max(share.seconds) });
        }
        thread::sleep(Duration::from_secs_f64((due - now).max(0.0)));
        let (newest, put) = timed(|| group.put(b"", bytes))?;
        held.push_back(newest);
        let ((), free) = timed(|| client.free_parcels(held.pop_front().as_slice()))?;
        times.push([put, free].map(|took| took.as_nanos() as u64));
    }
}

impl Tally {
    fn add(&mut self, mut other: Tally) {
        self.times.append(&mut other.times);
        self.atomics += other.atomics;
        self.seconds = self.seconds.max(other.seconds);
    }
}

pub(super) fn timed<T>(call: impl FnOnce() -> keelring::Result<T>) -> Result<(T, Duration)> {
    let began = Instant::now();
    Ok((call()?, began.elapsed()))
}

pub(super) fn distribution(nanos: impl IntoIterator<Item = u64>) -> Distribution {
    let mut times = Distribution::default();
    nanos.into_iter().for_each(|nanos| *times.0.entry(nanos).or_default() += 1);
    times
}
