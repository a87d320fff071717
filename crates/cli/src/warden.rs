//! `keelring warden`

use anyhow::Result;
use keelring::{Options, Warden};

use crate::common::{PoolFile, stop_signals};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    pool: PoolFile,
}

pub fn run(args: Args) -> Result<()> {
    let mut signals = stop_signals()?;
    let pool = args.pool.load()?;
    let _warden = Warden::start(&pool, Options::default())?;
    println!("watching pool {:?}", pool.name);
    signals.forever().next();
    Ok(())
}
