//! `keelring-lab groups`

use anyhow::Result;
use keelring_lab::Percentiles;
use keelring_lab::parcels::scale::{self, Plan};
use keelring_lab::workload::PoolSpec;

#[derive(clap::Args)]
pub struct Args {
    /// How many clients share the groups and the jobs
    #[arg(long, default_value_t = 16)]
    clients: usize,
    /// How many groups stand throughout
    #[arg(long, default_value_t = 5_000)]
    groups: usize,
    /// How many jobs start each second, each with a new group
    #[arg(long, default_value_t = 50.0)]
    jobs_per_s: f64,
    /// For how long they do
    #[arg(long, default_value_t = 40.0)]
    seconds: f64,
    /// The size of the one huge parcel, in GiB. It takes that much of this machine's memory
    #[arg(long, default_value_t = 4)]
    huge_gib: u16,
    /// The pages of each of the four servers
    #[arg(long, default_value_t = 1 << 26)]
    pages: u32,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

pub fn run(
    Args { clients, groups, jobs_per_s, seconds, huge_gib, pages, json }: Args,
) -> Result<()> {
    log::set_max_level(log::LevelFilter::Error);
    keelring_lab::catch_interrupts()?;
    let pool = PoolSpec { pages_per_server: pages, ..PoolSpec::default() };
    let plan = Plan { pool, clients, groups, jobs_per_s, seconds, huge_gib: huge_gib.into() };
    let it = scale::run(&std::env::current_exe()?, &plan)?;
    if json {
        println!("{}", serde_json::to_string(&it)?);
        return Ok(());
    }
    println!("{:.1} jobs a second beside {} standing groups", it.jobs_per_s, it.groups);
    for (call, Percentiles { p50, p99, max, .. }) in [("join", it.join_us), ("close", it.close_us)]
    {
        println!("{call}: p50 {p50:.0} us, p99 {p99:.0} us, max {max:.0} us");
    }
    let (each, together) = (it.read_each_s, it.read_together_s);
    println!("a block of each group: {each:.3} s one by one, {together:.3} s with one call");
    let (seal, open, free) = (it.huge_seal_s, it.huge_open_s, it.huge_free_s);
    println!("{huge_gib} GiB: sealed in {seal:.1} s, opened in {open:.1} s, freed in {free:.1} s");
    println!("all groups had ended {:.1} s after their members left", it.end_s);
    Ok(())
}
