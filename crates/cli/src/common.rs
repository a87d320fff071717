//! What several commands need.

use std::collections::HashMap;
use std::fmt::Display;
use std::io::{self, Write};
use std::path::PathBuf;

use anyhow::{Result, bail, ensure};
use keelring::{Error, Pool, admin};
use signal_hook::consts::{SIGINT, SIGTERM};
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
    Ok(Signals::new([SIGINT, SIGTERM])?)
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
        let pool = self.pool.load()?;
        let chosen = match self.server {
            Some(server) => address_of(&pool, server).map(|_| vec![server])?,
            None => (0..pool.servers.len()).collect(),
        };
        Ok((pool, chosen))
    }
}

/// Does something for all items at once, so that a silent server delays no other.
pub fn at_once<I: Send, T: Send>(
    items: impl IntoIterator<Item = I>,
    task: impl Fn(I) -> T + Sync,
) -> Vec<T> {
    std::thread::scope(|scope| {
        let threads: Vec<_> = items.into_iter().map(|item| scope.spawn(|| task(item))).collect();
        threads.into_iter().map(|thread| thread.join().expect("a task panicked")).collect()
    })
}

/// Fails if two of the pool's addresses lead to one memory node. A node draws a random number at
/// each start, which tells it from every other. Servers that do not answer are passed over.
pub fn check_distinct_nodes(pool: &Pool) -> Result<()> {
    let greet = |server| Some((server, admin::greet(pool, server).ok()?.incarnation));
    let mut seen = HashMap::new();
    for (server, node) in at_once(0..pool.servers.len(), greet).into_iter().flatten() {
        if let Some(first) = seen.insert(node, server) {
            bail!(
                "servers {first} ({}) and {server} ({}) are one memory node; list each node once",
                pool.servers[first],
                pool.servers[server]
            );
        }
    }
    Ok(())
}

/// What is wrong with a server, for places that have named the server already.
pub fn problem(error: &Error) -> String {
    match error {
        Error::Unusable { reason, .. } => reason.to_string(),
        Error::NoAnswer { detail, .. } => detail.clone(),
        other => format!("{other:#}"),
    }
}

/// Prints a line. Unlike `println!`, it does not mind a reader that has seen enough.
pub fn say(line: impl Display) {
    let _ = writeln!(io::stdout(), "{line}");
}

/// A number with its thousands set apart.
pub fn grouped(number: u64) -> String {
    match number {
        0..1000 => number.to_string(),
        _ => format!("{},{:03}", grouped(number / 1000), number % 1000),
    }
}
