//! `keelring-lab data`

use std::time::Duration;

use anyhow::{Context, Result};
use keelring_lab::data::{self, CASES, Case, Plan, System};
use keelring_lab::workload::PoolSpec;

#[derive(clap::Args)]
pub struct Args {
    /// The systems to compare; they take turns
    #[arg(long, value_delimiter = ',', default_value = "keelring,sockets,memcached")]
    systems: Vec<System>,
    /// The cases to run [default: all]
    #[arg(long, value_delimiter = ',', value_parser = case)]
    cases: Vec<Case>,
    /// How often each system runs each case; the table has the medians
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(1..))]
    rounds: u16,
    /// How long a run writes, and then how long it reads
    #[arg(long, default_value_t = 1.0)]
    seconds: f64,
    /// How many servers each system has
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u8).range(1..=32))]
    servers: u8,
    /// Keelring's channels of each class to each server [default: the transport's]
    #[arg(long)]
    channels: Option<usize>,
    /// Give the servers one half of the cores and the client the other, as if they were on two machines
    #[arg(long)]
    apart: bool,
    /// Run Keelring over RDMA, on the first device that fits
    #[arg(long)]
    rdma: bool,
    /// Print every run as JSON
    #[arg(long)]
    json: bool,
}

/// Twice what the largest case holds.
const POOL_PAGES: u32 = 1 << 18;

fn case(name: &str) -> Result<Case, String> {
    let found = CASES.into_iter().find(|case| case.name == name);
    found.ok_or_else(|| format!("choose from {}", CASES.map(|case| case.name).join(", ")))
}

pub fn run(args: Args) -> Result<()> {
    let plan = Plan {
        systems: args.systems,
        cases: if args.cases.is_empty() { CASES.into() } else { args.cases },
        rounds: args.rounds.into(),
        span: Duration::try_from_secs_f64(args.seconds).context("check --seconds")?,
        pool: PoolSpec {
            servers: args.servers.into(),
            pages_per_server: POOL_PAGES / u32::from(args.servers),
            rdma: args.rdma.then(Default::default),
            ..PoolSpec::default()
        },
        channels: args.channels,
        is_apart: args.apart,
    };
    keelring_lab::catch_interrupts()?;
    let runs = data::run(&std::env::current_exe()?, &plan)?;
    match args.json {
        true => println!("{}", serde_json::to_string(&runs)?),
        false => print!("{}", data::table(&plan, &runs)),
    }
    Ok(())
}
