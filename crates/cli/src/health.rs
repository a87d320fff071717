//! `keelring health` checks one memory node or one warden, for a supervisor's probe.

use std::sync::mpsc;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use keelring::admin::{self, WardenReport};
use keelring::{Pool, Unusable};

use crate::flags::{PoolFile, address_of};
use crate::output::say;

const PATIENCE: Duration = Duration::from_secs(8);

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    pool: PoolFile,
    /// Check that this server's node answers, and that its region is formatted for this pool
    #[arg(long, value_name = "N", required_unless_present = "warden")]
    server: Option<usize>,
    /// Check only that the node answers at this address. A restart mends nothing else
    #[arg(long, value_name = "HOST:PORT", conflicts_with = "warden")]
    alive_at: Option<String>,
    /// Check that the warden which advertises this address has caught up and votes, and that the wardens can decide
    #[arg(long, value_name = "HOST:PORT", conflicts_with = "server")]
    warden: Option<String>,
}

pub fn run(args: Args) -> Result<()> {
    let (pool, (sender, verdict)) = (args.pool.load()?, mpsc::channel());
    std::thread::Builder::new().spawn(move || {
        sender.send(match args.server {
            Some(server) => check_node(pool, server, args.alive_at),
            None => check_warden(&pool, &args.warden.unwrap_or_default()),
        })
    })?;
    say(verdict.recv_timeout(PATIENCE).context("no answer; run `keelring doctor`")??);
    Ok(())
}

fn check_node(mut pool: Pool, server: usize, alive_at: Option<String>) -> Result<String> {
    if let Some(address) = alive_at.filter(|_| server < Pool::SERVERS_MAX) {
        // The file may be from before this server was added.
        pool.servers.resize(pool.servers.len().max(server + 1), String::new());
        pool.servers[server] = address;
        admin::greet(&pool, server)?;
        return Ok(format!("server {server} answers"));
    }
    if let Err(error) = admin::geometry(&pool, server) {
        // The file may be from before this machine got the number.
        let now = admin::configuration(&pool).map(|now| now.pool);
        pool = match now {
            Ok(now) if now.address(server).is_some_and(|it| Some(it) != pool.address(server)) => {
                now
            }
            _ => return address_of(&pool, server).and(Err(error.into())),
        };
        admin::geometry(&pool, server)?;
    }
    // Only the other servers can say that a region was replaced or removed. Their silence is not this node's fault.
    let (sender, refusal) = mpsc::channel();
    std::thread::Builder::new().spawn(move || {
        let now = admin::configuration(&pool).ok()?;
        let removed = now.pool.address(server).is_none().then_some(Unusable::Removed);
        sender.send(removed.or(now.refusal(server))?).ok()
    })?;
    if let Ok(why) = refusal.recv_timeout(PATIENCE / 8) {
        bail!("server {server} cannot be used: {why}");
    }
    Ok(format!("server {server} answers, and is formatted"))
}

fn check_warden(pool: &Pool, address: &str) -> Result<String> {
    let role = check_role(pool, address)?;
    match admin::troubles(pool)?.wait {
        Some(wait) => bail!("{role}, but the wardens wait, since {wait}"),
        None => Ok(role),
    }
}

fn check_role(pool: &Pool, address: &str) -> Result<String> {
    let wardens = admin::wardens(pool)?;
    let has_its_place = wardens.iter().any(|(_, report)| {
        matches!(report, Ok(WardenReport::Leads(all)) if all.iter().any(|it| it.address == address && it.is_up))
    });
    match wardens.iter().find(|(listed, _)| listed == address).map(|(_, report)| report) {
        Some(Ok(WardenReport::Leads(_))) => Ok(format!("{address} leads")),
        Some(Ok(WardenReport::Follows)) if has_its_place => {
            Ok(format!("{address} follows a leader"))
        }
        Some(Ok(WardenReport::Follows)) => {
            bail!("no leader counts on {address} yet; run `keelring doctor` if this lasts")
        }
        Some(Ok(WardenReport::Waits(why))) => bail!("{address} is not ready: {why}"),
        Some(Err(_)) => bail!("{address} does not answer; run `keelring doctor`"),
        None => bail!(
            "the pool lists no warden at {address}, but only {:?}",
            Vec::from_iter(wardens.iter().map(|(listed, _)| listed))
        ),
    }
}
