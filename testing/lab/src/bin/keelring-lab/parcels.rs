//! `keelring-lab parcels`

use anyhow::{Result, ensure};
use keelring_check::parcels::Violations;
use keelring_lab::Percentiles;
use keelring_lab::parcels::{bench, copies, faults};
use keelring_lab::workload::PoolSpec;

#[derive(clap::Args)]
pub struct Args {
    /// How many client processes seal and free
    #[arg(long, default_value_t = 64)]
    clients: usize,
    /// How many threads each has
    #[arg(long, default_value_t = 2)]
    threads: usize,
    /// How many parcels the pool holds throughout
    #[arg(long, default_value_t = 100_000)]
    parcels: usize,
    /// How many bytes each of those has
    #[arg(long, default_value_t = 4096)]
    len: usize,
    /// How many parcels a second all clients together try to seal, and to free
    #[arg(long, default_value_t = 20_000.0)]
    per_s: f64,
    /// For how long they do
    #[arg(long, default_value_t = 10.0)]
    seconds: f64,
    /// The pages of each of the four servers [default: as on one of Tidewell's, or 32768 with --faults]
    #[arg(long)]
    pages: Option<u32>,
    /// Run over RDMA, on the first device that fits
    #[arg(long)]
    rdma: bool,
    /// Measure nothing. Kill and pause clients and servers by this seed, check promise 6, and
    /// print the verdict as JSON
    #[arg(long, value_name = "SEED", conflicts_with_all = ["threads", "parcels", "len", "per_s"])]
    faults: Option<u64>,
    /// Time one copy against two instead, with one client, also while a server is away
    #[arg(long, conflicts_with_all = ["faults", "json"])]
    copies: bool,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> Result<()> {
    let Args { clients, threads, parcels, len, per_s, seconds, .. } = args;
    let pool = PoolSpec { rdma: args.rdma.then(Default::default), ..PoolSpec::default() };
    // Otherwise every reclaim would be reported.
    log::set_max_level(log::LevelFilter::Error);
    keelring_lab::catch_interrupts()?;
    let program = std::env::current_exe()?;
    if args.copies {
        return copies::run(
            &program,
            &PoolSpec { pages_per_server: args.pages.unwrap_or(1 << 16), ..pool },
        );
    } else if let Some(seed) = args.faults {
        ensure!(clients > 0, "give at least one client");
        let pool =
            PoolSpec { pages_per_server: args.pages.unwrap_or(1 << 15), lease_s: Some(4), ..pool };
        let report = faults::run(&program, &faults::Plan { pool, clients, seconds, seed })?;
        println!("{}", serde_json::to_string(&report)?);
        ensure!(report.violations == Violations::default(), "promise 6 was broken");
        return Ok(());
    }

    let pool = PoolSpec { pages_per_server: args.pages.unwrap_or(1 << 26), ..pool };
    let report = bench::run(
        &program,
        &bench::Plan { pool, clients, threads, parcels, len, per_s, seconds },
    )?;
    if args.json {
        println!("{}", serde_json::to_string(&report)?);
        return Ok(());
    }
    let bench::Report { fabric, listed, per_s, atomics_per_parcel, list_s, close_s, .. } = report;
    println!("{listed} parcels on {fabric}; listed in {list_s:.2} s, closed in {close_s:.2} s");
    println!("{per_s:.0} sealed and freed a second, with {atomics_per_parcel:.1} atomics each");
    for (call, Percentiles { p50, p99, max, .. }) in
        [("put", report.put_us), ("free", report.free_us)]
    {
        println!("{call}: p50 {p50:.0} us, p99 {p99:.0} us, max {max:.0} us");
    }
    for bench::Reads { len, own_us, open_us, by_reference_us } in report.reads {
        let [open, by_reference] = [open_us, by_reference_us].map(|us| 100.0 * (us / own_us - 1.0));
        println!(
            "read {:>5} KiB: own pages {own_us:.0} us, open parcel {open:+.1}%, by reference {by_reference:+.1}%",
            len >> 10
        );
    }
    Ok(())
}
