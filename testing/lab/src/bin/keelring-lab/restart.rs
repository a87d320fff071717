//! `keelring-lab restart`

use std::time::Duration;

use anyhow::{Result, ensure};
use keelring_lab::restart::{self, Plan, Recovery};
use keelring_lab::workload::PoolSpec;

/// Room for what each client reserves.
const PAGES_PER_CLIENT: u32 = 1 << 14;

#[derive(clap::Args)]
#[command(after_help = "It fails if a client loses its lease, or is not served again.")]
pub struct Args {
    /// Run over RDMA, on the first device that fits
    #[arg(long)]
    rdma: bool,
    /// How many clients there are; each needs two threads
    #[arg(long, default_value_t = 640, value_parser = clap::value_parser!(u16).range(1..=8000))]
    clients: u16,
    /// How long the server stays down, in milliseconds
    #[arg(long, default_value_t = 2000)]
    outage_ms: u64,
    /// Print the result as JSON
    #[arg(long)]
    json: bool,
}

pub fn run(args: Args) -> Result<()> {
    let plan = Plan {
        pool: PoolSpec {
            servers: 1,
            pages_per_server: PAGES_PER_CLIENT * u32::from(args.clients),
            seats: Some((2 * u32::from(args.clients)).max(64)),
            rdma: args.rdma.then(Default::default),
            lease_s: Some(4),
            ..PoolSpec::default()
        },
        clients: args.clients.into(),
        outage: Duration::from_millis(args.outage_ms),
    };
    keelring_lab::catch_interrupts()?;
    let found = restart::run(&std::env::current_exe()?, &plan)?;
    let Recovery { fabric, served_s_p50, served_s_max, unserved, leases_lost } = found;
    match args.json {
        true => println!("{}", serde_json::to_string(&found)?),
        false => println!(
            "{} clients on {fabric}: half served after {served_s_p50:.2} s, the last after \
             {served_s_max:.2} s; {leases_lost} leases lost",
            args.clients
        ),
    }
    ensure!(leases_lost + unserved == 0, "{unserved} clients were not served again");
    Ok(())
}
