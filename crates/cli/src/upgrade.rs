//! `keelring upgrade` turns a pool of format 7 or 11 into today's format.

use anyhow::Result;

use crate::flags::PoolFile;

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
    let now = args.pool.configuration()?;
    if crate::levels::can_rise(&now) {
        return crate::levels::raise(&now);
    }
    anyhow::bail!("this commit cannot upgrade a pool")
}
