//! The flags with which commands choose a pool and its servers.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use keelring::{Pool, admin};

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

    /// The pool, with the servers that were added and removed since the file was written.
    pub fn current(&self) -> Result<Pool> {
        let pool = admin::configuration(&self.load()?)?.pool;
        let file = self.path.display();
        ensure!(pool.numbers().count() > 0, "every server in {file} was removed; get a newer file");
        Ok(pool)
    }
}

/// The address of a server that the user named by number.
pub fn address_of(pool: &Pool, server: usize) -> Result<&str> {
    let numbers: Vec<_> = pool.numbers().collect();
    pool.address(server)
        .with_context(|| format!("there is no server {server}; choose from {numbers:?}"))
}

#[derive(clap::Args)]
pub struct Servers {
    #[command(flatten)]
    pool: PoolFile,
    /// Only this server, counted from 0 [default: all]
    #[arg(long, value_name = "N")]
    server: Option<usize>,
}

impl Servers {
    /// The pool, and those of its servers that were chosen.
    pub fn load(&self) -> Result<(Pool, Vec<usize>)> {
        let pool = self.pool.current()?;
        let chosen = match self.server {
            Some(server) => address_of(&pool, server).map(|_| vec![server])?,
            None => pool.numbers().collect(),
        };
        Ok((pool, chosen))
    }
}
