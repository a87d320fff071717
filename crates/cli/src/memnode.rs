//! `keelring memnode`

use std::net::{SocketAddr, ToSocketAddrs};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result};
use bytesize::ByteSize;
use keelring::Transport;
use keelring_memnode::{Config, Node, Origin};

use crate::common::{PoolFile, address_of, say, stop_signals};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    pool: PoolFile,
    /// Which of the pool file's servers this is, counted from 0
    #[arg(long, value_name = "N")]
    server: usize,
    /// The file that holds the memory, best under /dev/shm. It outlives this process
    #[arg(long, value_name = "PATH")]
    region: PathBuf,
    /// How much memory to offer, such as 256GiB. Only what is touched is used
    #[arg(long, value_name = "BYTES")]
    size: ByteSize,
    /// Where to listen, such as 0.0.0.0:7400 [default: the server's address, if that is loopback]
    #[arg(long, value_name = "ADDR")]
    listen: Option<SocketAddr>,
    /// What the emulated NIC adds to each round trip [default: 3]
    #[arg(long, value_name = "US")]
    latency_us: Option<u32>,
    /// How many atomics the emulated NIC executes in a second, or 0 for no cap [default: 2000000]
    #[arg(long, value_name = "N")]
    atomics_per_s: Option<u64>,
    /// Never end a silent session. A frozen client's late write can then reach another's page
    #[arg(long)]
    no_keep_alive: bool,
    /// Threads that execute verbs [default: one for every eight cores, from 2 to 8]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..=256))]
    threads: Option<u16>,
}

pub fn run(args: Args) -> Result<()> {
    let mut signals = stop_signals()?;
    let pool = args.pool.load()?;
    let address = address_of(&pool, args.server)?;
    let defaults = Config::new(&args.region, args.size.as_u64(), pool.key.clone());
    let config = Config {
        listen: args.listen.map_or_else(|| loopback(address), Ok)?,
        latency: args.latency_us.map_or(defaults.latency, |us| Duration::from_micros(us.into())),
        atomics_per_s: args.atomics_per_s.unwrap_or(defaults.atomics_per_s),
        keep_alive: !args.no_keep_alive,
        threads: args.threads.map_or(defaults.threads, usize::from),
        ..defaults
    };
    let node = match pool.transport {
        Transport::Tcp => Node::start(config)?,
        Transport::Rdma(device) => keelring_rdma::start_node(config, device)?,
    };
    if node.origin() == Origin::Wiped {
        log::warn!(
            "{} was a copy, or from before a reboot, and is now blank; \
             run `keelring format --server {}`",
            args.region.display(),
            args.server
        );
    }
    say(format!("listening on {}", node.address()));
    signals.forever().next();
    Ok(())
}

/// Memory is offered to the network only by someone who says so.
fn loopback(address: &str) -> Result<SocketAddr> {
    let mut found = address.to_socket_addrs().into_iter().flatten();
    found.find(|found| found.ip().is_loopback()).with_context(|| {
        let port = address.rsplit(':').next().unwrap_or_default();
        format!("{address} is not loopback; to serve the network, add --listen 0.0.0.0:{port}")
    })
}
