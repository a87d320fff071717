//! `keelring up` runs a whole pool on this machine.

use std::net::SocketAddr;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use bytesize::ByteSize;
use keelring::admin::{self, Geometry};
use keelring::{Error, PAGE_SIZE, Pool};
use keelring_node::Room;

use crate::flags::PoolFile;
use crate::launch::LocalPool;
use crate::output::{complain, grouped, say};
use crate::parallel::at_once;
use crate::signals::stop_signals_and_hang_up;

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    pool: PoolFile,
    /// How many memory nodes to start
    #[arg(long, value_name = "N", default_value_t = 4)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=Pool::SERVERS_MAX as i64))]
    servers: u16,
    /// Pages on each [default: 1048576, or as many as fit in half of the free memory]
    #[arg(long, value_name = "N")]
    pages: Option<u32>,
}

pub fn run(args: Args) -> Result<()> {
    let mut signals = stop_signals_and_hang_up()?;
    let path = &args.pool.path;
    let is_replacing = path.symlink_metadata().is_ok();
    ensure!(
        !is_replacing || is_ours(path),
        "{} belongs to another user; choose another file with --pool, or delete it",
        path.display()
    );
    ensure!(
        !is_replacing || is_left_over(path),
        "{} belongs to another pool; choose another file with --pool, or delete it",
        path.display()
    );
    let (servers, count, room) = (args.servers.into(), u64::from(args.servers), Room::find());
    let fitting = || Geometry::at_most(1 << 20, room.share() / count);
    let geometry = args.pages.map_or_else(fitting, Geometry::new);
    ensure!(
        geometry.pages > 0 || args.pages.is_some(),
        "{} has no room for a pool; free some memory, or set TMPDIR",
        room.directory.display()
    );
    geometry.check().map_err(|why| anyhow!(why))?;
    // The allocator's records take their memory at once, and most of that is for the seats.
    let is_cramped = count * geometry.metadata_len() > room.share();
    let geometry = if is_cramped { geometry.with_seats(geometry.seats.min(64)) } else { geometry };
    let (pages, bytes) = (count * u64::from(geometry.pages), count * geometry.region_len());
    if let Some(warning) = room.warning(bytes) {
        eprintln!("warning: {warning}");
    }
    let mut local = LocalPool::start(servers, geometry, bytes.min(room.share()))?;
    // The new key must not inherit the readers of an older file.
    if is_replacing {
        std::fs::remove_file(path).with_context(|| format!("cannot replace {}", path.display()))?;
    }
    local.pool.save_new(path)?;
    say(format!(
        "{servers} servers and a warden are up, with {} pages ({}) in all. The pool file is {path}.\n\
         Try `keelring top --pool {path}`. Ctrl-C stops the pool and discards its pages.",
        grouped(pages),
        ByteSize(pages * PAGE_SIZE as u64),
        path = path.display(),
    ));

    while signals.pending().next().is_none() {
        std::thread::sleep(Duration::from_millis(100));
        if is_ours(path)
            && let Ok(pool) = Pool::load(path)
        {
            local.follow_keys(&pool)?;
        }
        // The others go on serving, as they would in a real pool.
        for server in 0..servers {
            if let Some(status) = local.reap(server) {
                complain(format!(
                    "Memory node {server} ended ({status}). To bring it back with its pages:\n  \
                     keelring memnode --pool {} --server {server} --region {} --size {}",
                    path.display(),
                    local.region(server).display(),
                    geometry.region_len()
                ));
            }
        }
    }
    if Pool::load(path).is_ok_and(|pool| local.is_described_by(&pool)) {
        std::fs::remove_file(path)?;
    }
    Ok(())
}

fn is_ours(path: &Path) -> bool {
    path.symlink_metadata().is_ok_and(|meta| meta.uid() == rustix::process::geteuid().as_raw())
}

/// Whether this is the pool file of an earlier `up` that was killed before it could remove it.
fn is_left_over(path: &Path) -> bool {
    let Ok(pool) = Pool::load(path) else { return false };
    let is_gone = |server: usize| {
        pool.servers[server].parse().is_ok_and(|address: SocketAddr| address.ip().is_loopback())
            && matches!(admin::greet(&pool, server), Err(Error::NoAnswer { .. }))
    };
    pool.name == "local" && at_once(pool.numbers(), is_gone).into_iter().all(|gone| gone)
}
