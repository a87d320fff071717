//! What several commands need.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use keelring::Pool;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

#[derive(clap::Args)]
pub struct PoolFile {
    /// The pool file
    #[arg(long = "pool", value_name = "FILE", env = "KEELRING_POOL", default_value = "pool.toml")]
    pub path: PathBuf,
}

impl PoolFile {
    pub fn load(&self) -> Result<Pool> {
        Ok(Pool::load(&self.path)?)
    }
}

/// The address of a server that the user named by number.
pub fn address_of(pool: &Pool, server: usize) -> Result<&str> {
    let count = pool.servers.len();
    ensure!(server < count, "there is no server {server}; choose from 0 to {}", count - 1);
    Ok(&pool.servers[server])
}

/// Catches the signals that ask us to stop, from now on.
pub fn stop_signals() -> Result<Signals> {
    Ok(Signals::new([SIGINT, SIGTERM, SIGHUP])?)
}
