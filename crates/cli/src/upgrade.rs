//! `keelring upgrade` turns a pool of format 7 or 11 into today's format.

use anyhow::Result;
use keelring::admin;
use keelring_upgrade::{Unindexed, upgrade};

use crate::flags::PoolFile;
use crate::output::say;

#[derive(clap::Args)]
#[command(
    after_help = "Stop the clients and the wardens. Restart each memory node with this release, \
    on the same --region and --size, and reboot nothing. Run this command on any one machine, and then \
    start the wardens. Parcels, groups, limits and evictions stay, and all other pages come back. \
    If the command is interrupted, run it again. There is no way back."
)]
pub struct Args {
    #[command(flatten)]
    pool: PoolFile,
    /// Give this server and its parcels up, since its memory is gone for good. May be repeated
    #[arg(long, value_name = "N")]
    lost: Vec<usize>,
    /// Keep the moved parcels whose index is gone for good, although a freed one may come back
    #[arg(long)]
    without_indexes: bool,
}

pub fn run(args: Args) -> Result<()> {
    let pool = args.pool.load()?;
    let unindexed = if args.without_indexes { Unindexed::Keep } else { Unindexed::Refuse };
    let done = admin::run(&pool, async |operator| upgrade(operator, &args.lost, unindexed).await)?;
    for name in &done.partly_lost {
        eprintln!(
            "warning: group {name:?} may have lost parcels before, and its lists will say so"
        );
    }
    let members = Vec::from_iter(admin::configuration(&pool)?.settings.members());
    if args.lost.iter().any(|it| !members.contains(it)) && !done.servers.is_empty() {
        eprintln!(
            "warning: a group that lay only on servers {:?} has left no trace, so every new group \
             counts as partly lost; once their jobs know, run `keelring group accept-loss`",
            args.lost
        );
    }
    for server in args.lost.iter().filter(|server| members.contains(server)) {
        eprintln!(
            "warning: server {server} is still in the pool; once the wardens run, format it, or \
             else stop its node, drain it, and remove it with --force --stopped"
        );
    }
    say(match &done.servers[..] {
        [] => "every server has this release's format already".into(),
        servers => {
            format!("upgraded servers {servers:?}; now start `keelring warden`, and the clients")
        }
    });
    Ok(())
}
