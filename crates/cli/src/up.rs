//! `keelring up`

use std::net::SocketAddr;
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use bytesize::ByteSize;
use keelring::{Error, PAGE_SIZE, Pool, admin};
use keelring_lab::workload::PoolSpec;
use keelring_lab::{Cluster, Process, catch_interrupts, check_interrupt};

use crate::common::{PoolFile, at_once, grouped, say};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    pool: PoolFile,
    /// How many memory nodes to start
    #[arg(long, value_name = "N", default_value_t = 4)]
    #[arg(value_parser = clap::value_parser!(u8).range(1..=Pool::SERVERS_MAX as i64))]
    servers: u8,
    /// Pages on each. Only those that get written take memory
    #[arg(long, value_name = "N", default_value_t = 1 << 20)]
    pages: u32,
}

pub fn run(args: Args) -> Result<()> {
    catch_interrupts()?;
    let (path, pages_per_server) = (&args.pool.path, args.pages);
    ensure!(
        !path.exists() || is_left_over(path),
        "{} belongs to another pool; choose another file with --pool, or delete it",
        path.display()
    );
    let servers = args.servers.into();
    let spec = PoolSpec { servers, pages_per_server, aged: false, ..PoolSpec::default() };
    spec.geometry().check().map_err(|why| anyhow!(why))?;
    let mut cluster = Cluster::start(&std::env::current_exe()?, &spec, 0)?;
    cluster.start_warden()?;
    cluster.pool().save(path)?;
    say(format!(
        "{servers} servers with {} pages ({}) and a warden are up. The pool file is {path}.\n\
         Try `keelring top --pool {path}`. Ctrl-C stops the pool and discards its pages.",
        grouped(spec.pages()),
        ByteSize(spec.pages() * PAGE_SIZE as u64),
        path = path.display(),
    ));

    while check_interrupt().is_ok() {
        std::thread::sleep(Duration::from_millis(100));
        // The others go on serving, as they would in a real pool.
        for server in 0..servers {
            if let Some(status) = cluster.node(server).and_then(Process::exited) {
                cluster.kill(server);
                eprintln!(
                    "Memory node {server} ended ({status}). To bring it back with its pages:\n  \
                     keelring memnode --pool {} --server {server} --region {} --size {}",
                    path.display(),
                    cluster.region(server).display(),
                    spec.geometry().region_len()
                );
            }
        }
    }
    if Pool::load(path).is_ok_and(|pool| pool == *cluster.pool()) {
        std::fs::remove_file(path)?;
    }
    Ok(())
}

/// Whether this is the pool file of an earlier `up` that was killed before it could remove it.
fn is_left_over(path: &Path) -> bool {
    let Ok(pool) = Pool::load(path) else { return false };
    let is_gone = |server: usize| {
        pool.servers[server].parse().is_ok_and(|address: SocketAddr| address.ip().is_loopback())
            && matches!(admin::greet(&pool, server), Err(Error::NoAnswer { .. }))
    };
    pool.name == "local" && at_once(0..pool.servers.len(), is_gone).into_iter().all(|gone| gone)
}
