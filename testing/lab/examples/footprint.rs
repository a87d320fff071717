//! Measures one client with no load generator around it, on a pool of Tidewell's size.
//!
//! `cargo run --release -p keelring-lab --example footprint target/release/keelring`

use std::path::PathBuf;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use keelring::{Client, Options, Page, Policy, Pool};
use keelring_lab::workload::PoolSpec;
use keelring_lab::{Cluster, Distribution, Percentiles};
use rustix::time::{ClockId, clock_gettime};

const TIMEOUT: Duration = Duration::from_secs(10);
const IDLE: Duration = Duration::from_secs(10);
const COLD_GRABS: usize = 5000;

fn main() -> Result<()> {
    let program: PathBuf = std::env::args_os().nth(1).context("name the keelring binary")?.into();
    let spec = PoolSpec { pages_per_server: 1 << 26, ..PoolSpec::default() };
    let began = Instant::now();
    let cluster = Cluster::start(&program, &spec, 1)?;
    println!("starting and formatting {} pages: {:.1?}", spec.pages(), began.elapsed());
    holdings(cluster.pool())?;
    cold_grabs(cluster.pool())
}

/// A client's memory and idle cost, as it holds more and more.
fn holdings(pool: &Pool) -> Result<()> {
    let (threads, kib) = (status("Threads:")?, status("RssAnon:")?);
    let client = Client::connect(pool, Options::default())?;
    let mut pages = Vec::new();
    for held in [0, 1 << 18, 1 << 22, 1 << 26] {
        while pages.len() < held {
            client.grab_exact(1024, TIMEOUT, &mut pages)?;
        }
        // Pages come and go, so that the allocator's records are those of a client that has been at
        // work.
        for _ in 0..held.min(1 << 23) / 1024 {
            (0..1024).for_each(|_| drop(pages.swap_remove(fastrand::usize(..pages.len()))));
            client.grab_exact(1024, TIMEOUT, &mut pages)?;
        }
        let mib = (status("RssAnon:")? - kib) as f64 / 1024.0;
        sleep(Duration::from_secs(2));
        let cpu_before = cpu_s();
        sleep(IDLE);
        println!(
            "holding {held} pages: {mib:.1} MiB, handles of {} bytes included; idle, {} thread and {:.2}% of a core",
            size_of::<Page>(),
            status("Threads:")? - threads,
            100.0 * (cpu_s() - cpu_before) / IDLE.as_secs_f64(),
        );
    }
    drop(pages);
    Ok(client.close()?)
}

/// Times grabs that find the reserve empty, and so wait for a whole batch.
fn cold_grabs(pool: &Pool) -> Result<()> {
    let policy = Policy::default().with_reserve(Duration::ZERO);
    let client = Client::connect(pool, Options::default().with_policy(policy))?;
    let (mut pages, mut times, mut timed) = (Vec::new(), Distribution::default(), 0);
    while timed < COLD_GRABS {
        sleep(Duration::from_millis(1));
        let (cold_before, began) = (client.stats().cold_grabs, Instant::now());
        let page = client.grab_within(TIMEOUT)?;
        let nanos = began.elapsed().as_nanos() as u64;
        let stats = client.stats();
        if stats.cold_grabs > cold_before {
            *times.0.entry(nanos).or_default() += 1;
            timed += 1;
        }
        pages.push(page);
        if stats.reserved > 0 {
            client.grab_exact(stats.reserved as usize, TIMEOUT, &mut pages)?;
        }
    }
    println!("{timed} cold grabs: {}", Percentiles::from(&times));
    Ok(())
}

/// A number from this process's status file.
fn status(key: &str) -> Result<u64> {
    let status = std::fs::read_to_string("/proc/self/status")?;
    let value = status.lines().find_map(|line| line.strip_prefix(key)?.split_whitespace().next());
    Ok(value.with_context(|| format!("the kernel reports no {key}"))?.parse()?)
}

fn cpu_s() -> f64 {
    let time = clock_gettime(ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}
