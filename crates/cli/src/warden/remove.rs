//! `keelring warden remove` lets the wardens go on without some that are dead.

use anyhow::{Result, ensure};
use keelring::admin;

use crate::flags::PoolFile;
use crate::output::say;

#[derive(clap::Args)]
#[command(
    after_help = "It needs no running warden. A removed warden that is started again enrols again."
)]
pub struct Args {
    #[command(flatten)]
    pool: PoolFile,
    /// The wardens, as `keelring doctor` names them
    #[arg(value_name = "ADDRESS", required_unless_present = "force")]
    addresses: Vec<String>,
    /// Accept addresses that the servers do not list, and do without most of the servers
    #[arg(long)]
    force: bool,
}

pub fn run(args: Args) -> Result<()> {
    for address in &args.addresses {
        ensure!(keelring_warden::is_address(address), "{address:?} must be written as host:port");
    }
    let pool = admin::configuration(&args.pool.load()?)?.pool;
    admin::remove_wardens(&pool, &args.addresses, args.force)??;
    say("The servers have it, and the other wardens will go on; `keelring doctor` shows them.");
    Ok(())
}
