//! Times one copy against two, in turn: puts, reads and frees, and then reads while a server is away.

use std::path::Path;
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use keelring::{Buffer, Client, Group, Parcel, StoreOptions};

use super::bench::{distribution, timed};
use super::contents;
use crate::workload::PoolSpec;
use crate::{Cluster, Percentiles, check_interrupt};

const LENS: [usize; 4] = [64 << 10, 1 << 20, 8 << 20, 64 << 20];

/// For how long each size is timed, and each fault lasts.
const SPAN: Duration = Duration::from_secs(2);

/// A read is due this often during a fault, and is timed from then.
const READ_PERIOD: Duration = Duration::from_micros(500);

/// Each way of pausing a server: its name, and for how many milliseconds the server stops and then runs.
const PAUSES: [(&str, u64, u64); 3] =
    [("healthy", 0, 2_000), ("stalls", 20, 80), ("stopped", 2_000, 0)];

/// Starts a pool, and prints the figures. `program` is `keelring-lab`.
pub fn run(program: &Path, pool: &PoolSpec) -> Result<()> {
    let mut cluster = Cluster::with_wardens(program, pool, 1)?;
    let client = Client::open(cluster.pool_file())?;
    let group = client.join_group("copies", SPAN)?;
    for len in LENS {
        for (call, [one, two]) in ["put", "read", "free"].iter().zip(compare(&client, &group, len)?)
        {
            println!(
                "{call} {} KiB: median {one:.0} us with one copy, {two:.0} us with two",
                len >> 10
            );
        }
    }
    for copies in [1, 2] {
        let (bytes, options) = (contents(0, LENS[0]), StoreOptions::default().with_copies(copies));
        let put =
            |_| client.open_parcel(&group.put_with(b"", &bytes, options.with_one_server(true))?);
        let parcels = (0..64).map(put).collect::<Result<Vec<_>, _>>()?;
        for fault in PAUSES.map(Some).into_iter().chain([None]) {
            let Percentiles { p99, max, .. } = thread::scope(|scope| {
                let reader = scope.spawn(|| read_on_time(&parcels, &bytes));
                sleep(SPAN / 4);
                strike(&mut cluster, fault)?;
                reader.join().expect("it does not panic")
            })?;
            let name = fault.map_or("killed", |(name, ..)| name);
            println!("{copies} copies, one server {name}: reads p99 {p99:.0} us, max {max:.0} us");
        }
    }
    Ok(())
}

/// The median times of a put, a read by reference and a free, with each number of copies.
fn compare(client: &Client, group: &Group, len: usize) -> Result<[[f64; 2]; 3]> {
    let (bytes, mut into) = (contents(len as u64, len), Buffer::new(len)?);
    let (mut times, began) = (<[[Vec<u64>; 2]; 3]>::default(), Instant::now());
    while began.elapsed() < SPAN || times[0].iter().any(|all| all.len() < 15) {
        check_interrupt()?;
        let copies = fastrand::u8(1..=2);
        let (reference, put) =
            timed(|| group.put_with(b"", &bytes, StoreOptions::default().with_copies(copies)))?;
        into.fill(0);
        let ((), read) = timed(|| client.read_parcel(&reference, 0, &mut into))?;
        ensure!(*into == *bytes, "a read gave other bytes than were written");
        let ((), free) = timed(|| client.free_parcels(&[reference]))?;
        for (all, took) in times.iter_mut().zip([put, read, free]) {
            all[usize::from(copies - 1)].push(took.as_nanos() as u64);
        }
    }
    Ok(times.map(|call| call.map(|all| distribution(all).quantile_us(0.5))))
}

/// Pauses the first server, or else kills it and starts it again.
fn strike(cluster: &mut Cluster, pause: Option<(&str, u64, u64)>) -> Result<()> {
    let Some((_, stops_ms, runs_ms)) = pause else {
        cluster.kill(0);
        sleep(SPAN);
        return cluster.restart(0).map(drop);
    };
    let node = cluster.node(0).expect("every node is running");
    for _ in 0..SPAN.as_millis() as u64 / (stops_ms + runs_ms) {
        node.pause();
        sleep(Duration::from_millis(stops_ms));
        node.resume();
        sleep(Duration::from_millis(runs_ms));
    }
    Ok(())
}

fn read_on_time(parcels: &[Parcel], bytes: &[u8]) -> Result<Percentiles> {
    let (began, mut into, mut times) = (Instant::now(), vec![0; bytes.len()], Vec::new());
    for due in (0..).map(|count: u32| count * READ_PERIOD).take_while(|due| *due < 2 * SPAN) {
        sleep(due.saturating_sub(began.elapsed()));
        into.fill(0);
        parcels[fastrand::usize(..parcels.len())].read_at(0, &mut into)?;
        times.push((began.elapsed() - due).as_nanos() as u64);
        ensure!(into == bytes, "a read gave other bytes than were written");
    }
    Ok(Percentiles::from(&distribution(times)))
}
