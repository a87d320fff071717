//! Client processes that pass parcels to each other, while they and the servers are killed and paused.
//!
//! All clients append what they see to one file, and learn each other's references from it. At the
//! end they are all killed. A newcomer must then find and read every parcel that nobody has freed.
//! It leaves too, and every page must come back once the group's time is up.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, ensure};
use keelring::{Client, Error, Group, ParcelError, ParcelRef};
use keelring_check::parcels::{Outcome, Seen, Violations, judge};
use keelring_check::terms;
use serde::{Deserialize, Serialize};

use super::{Role, contents, spawn};
use crate::clock::Clock;
use crate::workload::PoolSpec;
use crate::{Cluster, check_interrupt};

const GROUP: &str = "faults";

/// The group must live throughout, so this outlasts any time in which no client can have started.
const KEEP: Duration = Duration::from_secs(8);

/// How long the last pages are awaited beyond their deadline, before they count as lost.
const LOST_AFTER_S: f64 = 20.0;

/// Clients keep between this many parcels and twice as many.
const LIVE_MIN: usize = 40;

/// Every line of the record has this length. No write then spans two pages of the file, where a
/// SIGKILL could cut it short.
const LINE_LEN: usize = 128;

/// What to run.
#[derive(Clone, Debug)]
pub struct Plan {
    /// The pool. A small one makes pages change hands all the time.
    pub pool: PoolSpec,
    /// How many client processes run at once.
    pub clients: usize,
    /// For how long faults strike. Each kind strikes at least once, however long that takes.
    pub seconds: f64,
    /// Chooses the faults.
    pub seed: u64,
}

/// What happened.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Report {
    /// The faults, by kind.
    pub faults: BTreeMap<&'static str, usize>,
    /// Parcels that were sealed.
    pub sealed: usize,
    /// Reads that gave the sealed bytes.
    pub exact_reads: usize,
    /// Parcels that the newcomer read after all their writers had been killed.
    pub survivors: usize,
    /// From the end of the group's keep time until its last page could be grabbed, in seconds.
    pub reclaim_s: f64,
    /// The verdict.
    pub violations: Violations,
}

/// What a client process needs to know.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Orders {
    record: PathBuf,
    clock: Clock,
}

/// Starts a pool and a fleet, strikes them, and judges. `program` is `keelring-lab`.
pub fn run(program: &Path, plan: &Plan) -> Result<Report> {
    let mut cluster = Cluster::with_wardens(program, &plan.pool, plan.seed)?;
    let orders = Orders { record: cluster.dir().join("parcels.jsonl"), clock: Clock::zero_in(0.0) };
    let (path, clock) = (orders.record.clone(), orders.clock);
    File::create(&path)?;
    let faults = strike(program, &mut cluster, plan, &Role::Faults(orders))?;

    let client = Client::open(cluster.pool_file())?;
    let group = patiently(|| client.join_group(GROUP, KEEP))?;
    let (mut record, mut listed, mut survivors) =
        (Follower::open(&path)?.read_on()?, BTreeSet::new(), 0);
    for parcel in patiently(|| group.list())? {
        let seed = u64::from_le_bytes(parcel.key[..].try_into()?);
        let outcome = classify(patiently(|| read(&client, seed, &parcel.reference, true)));
        ensure!(outcome != Outcome::Refused, "a parcel cannot be read, though every server is up");
        record.push(Seen::Read(seed, clock.now(), outcome));
        survivors += usize::from(outcome == Outcome::Exact);
        listed.insert(seed);
    }
    let count = |is: fn(&&Seen) -> bool| record.iter().filter(is).count();
    let mut report = Report {
        faults,
        sealed: count(|seen| matches!(seen, Seen::Sealed { .. })),
        exact_reads: count(|seen| matches!(seen, Seen::Read(.., Outcome::Exact))),
        survivors,
        violations: judge(&record, &listed),
        reclaim_s: 0.0,
    };
    drop(group);
    drain(&client, plan.pool.pages() as usize, Clock::zero_in(KEEP.as_secs_f64()), &mut report)?;
    Ok(report)
}

/// Runs the fleet under faults, and kills it.
fn strike(
    program: &Path,
    cluster: &mut Cluster,
    plan: &Plan,
    role: &Role,
) -> Result<BTreeMap<&'static str, usize>> {
    const KINDS: [&str; 6] =
        ["client_kill", "client_pause", "server_kill", "client_kill", "server_pause", "fleet_kill"];
    let (mut random, mut faults) = (fastrand::Rng::with_seed(plan.seed), BTreeMap::new());
    let pool_file = cluster.pool_file();
    let start = || spawn(program, pool_file.clone(), role);
    let mut fleet = (0..plan.clients).map(|_| start()).collect::<Result<Vec<_>>>()?;
    let (clock, mut paused) = (Clock::zero_in(0.0), Vec::new());
    let repeats = KINDS.into_iter().cycle().take_while(|_| clock.now() < plan.seconds);
    for kind in KINDS.into_iter().chain(repeats) {
        sleep(Duration::from_millis(random.u64(400..1_000)));
        check_interrupt()?;
        for process in &mut fleet {
            ensure!(process.exited().is_none(), "a client ended; see its message above");
        }
        let (victim, server) = (random.usize(..fleet.len()), random.usize(..plan.pool.servers));
        let outage = Duration::from_millis(random.u64(100..1_500));
        *faults.entry(kind).or_default() += 1;
        match kind {
            "client_kill" => fleet[victim] = start()?,
            "fleet_kill" => fleet = (0..plan.clients).map(|_| start()).collect::<Result<_>>()?,
            // About half of these pauses outlast the victim's lease. It wakes beside its replacement.
            "client_pause" => {
                fleet[victim].pause();
                let wakes_at = clock.now() + 2.0 * terms::LEASE * random.f64();
                paused.push((wakes_at, std::mem::replace(&mut fleet[victim], start()?)));
            }
            "server_kill" => {
                cluster.kill(server);
                sleep(outage);
                cluster.restart(server)?;
            }
            _ => {
                let node = cluster.node(server).expect("every node is running");
                node.pause();
                sleep(outage);
                node.resume();
            }
        }
        paused.iter_mut().filter(|(at, _)| *at <= clock.now()).for_each(|(_, it)| it.resume());
    }
    Ok(faults)
}

/// Grabs every page of the pool. The group ends when `clock` shows zero.
pub(super) fn drain(client: &Client, all: usize, clock: Clock, report: &mut Report) -> Result<()> {
    let (mut pages, mut in_time) = (Vec::new(), 0);
    while pages.len() < all && clock.now() < terms::RECLAIM + LOST_AFTER_S {
        check_interrupt()?;
        if client.grab_up_to(all, Duration::from_millis(50), &mut pages).is_err() {
            sleep(Duration::from_millis(5));
        }
        in_time = if clock.now() <= terms::RECLAIM { pages.len() } else { in_time };
    }
    let distinct: BTreeSet<_> = pages.iter().map(|page| (page.server(), page.index())).collect();
    report.reclaim_s = clock.now();
    report.violations.late_reclaim = pages.len() - in_time;
    report.violations.lost = all - distinct.len();
    report.violations.double_hold = pages.len() - distinct.len();
    Ok(())
}

/// The body of a client process. It runs until it is killed.
pub(super) fn work(client: &Client, orders: &Orders) -> Result<()> {
    let (group, clock) = (patiently(|| client.join_group(GROUP, KEEP))?, orders.clock);
    let (mut others, record) =
        (Follower::open(&orders.record)?, File::options().append(true).open(&orders.record)?);
    let note = |seen: Seen| -> Result<()> {
        let line = format!("{:1$}\n", serde_json::to_string(&seen)?, LINE_LEN - 1);
        Ok((&record).write_all(line.as_bytes())?)
    };
    let (mut live, mut recent) = (BTreeMap::new(), Vec::<(u64, ParcelRef)>::new());
    loop {
        for seen in others.read_on()? {
            match seen {
                Seen::Sealed { seed, reference } => {
                    live.insert(seed, reference.parse()?);
                    recent.push((seed, live[&seed]));
                }
                Seen::Freed(seed, _) => _ = live.remove(&seed),
                _ => {}
            }
        }
        // Half of the choices fall on the newest parcels, freed or not, so that clients race.
        let any = live.range(fastrand::u64(..)..).next().map(|(seed, at)| (*seed, *at));
        let newest = recent.iter().rev().nth(fastrand::usize(..4)).copied();
        match (fastrand::usize(..10), if fastrand::bool() { any } else { newest }) {
            (0..5, Some((seed, reference))) => {
                let began = clock.now();
                note(Seen::Read(seed, began, classify(read(client, seed, &reference, false))))?;
            }
            (5..8, Some((seed, reference))) if live.len() > LIVE_MIN => {
                note(Seen::Freeing(seed))?;
                if client.free_parcels(&[reference]).is_ok() {
                    note(Seen::Freed(seed, clock.now() + 1e-6))?;
                }
            }
            _ if live.len() < 2 * LIVE_MIN => put(&group).into_iter().try_for_each(note)?,
            _ => {}
        }
    }
}

fn put(group: &Group) -> Option<Seen> {
    let (seed, most) = (fastrand::u64(..), [100, 20_000, 200_000, 1_500_000][fastrand::usize(..4)]);
    match group.put(&seed.to_le_bytes(), &contents(seed, fastrand::usize(..most))) {
        Ok(at) => Some(Seen::Sealed { seed, reference: at.to_string() }),
        Err(Error::Parcel(ParcelError::GroupEnded { .. })) => Some(Seen::GroupEnded),
        Err(_) => None,
    }
}

/// Reads a parcel, or a random range of it, and says whether it has the right bytes.
fn read(
    client: &Client,
    seed: u64,
    reference: &ParcelRef,
    is_whole: bool,
) -> keelring::Result<bool> {
    let len = reference.len() as usize;
    let start = if is_whole || fastrand::bool() { 0 } else { fastrand::usize(..=len) };
    let mut bytes = vec![0; len - start];
    client.read_parcel(reference, start as u64, &mut bytes)?;
    Ok(bytes == contents(seed, len)[start..])
}

fn classify(read: keelring::Result<bool>) -> Outcome {
    match read {
        Ok(true) => Outcome::Exact,
        Ok(false) | Err(Error::Parcel(ParcelError::Corrupt { .. })) => Outcome::Wrong,
        Err(Error::Parcel(ParcelError::Gone)) => Outcome::Gone,
        Err(_) => Outcome::Refused,
    }
}

/// Repeats a call for as long as it is busy, up to half a minute.
pub(super) fn patiently<T>(mut call: impl FnMut() -> keelring::Result<T>) -> keelring::Result<T> {
    let clock = Clock::zero_in(30.0);
    loop {
        match call() {
            Err(Error::Busy(_)) if clock.now() < 0.0 => sleep(Duration::from_millis(20)),
            Err(Error::LeaseLost { .. }) if clock.now() < 0.0 => {}
            outcome => return outcome,
        }
    }
}

/// Reads the record as it grows.
struct Follower {
    file: BufReader<File>,
    line: String,
}

impl Follower {
    fn open(path: &Path) -> Result<Follower> {
        Ok(Follower { file: BufReader::new(File::open(path)?), line: String::new() })
    }

    fn read_on(&mut self) -> Result<Vec<Seen>> {
        let mut seen = Vec::new();
        while self.file.read_line(&mut self.line)? > 0 && self.line.ends_with('\n') {
            seen.push(serde_json::from_str(&std::mem::take(&mut self.line))?);
        }
        Ok(seen)
    }
}
