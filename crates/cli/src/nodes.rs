//! Finds a memory node that a pool file lists under two addresses.

use std::collections::HashMap;

use anyhow::{Result, bail};
use keelring::admin::{self, Configuration};
use keelring::{Error, Pool};

use crate::parallel::at_once;

/// A pool without the servers that were silent just `now`, so that a command does not wait for them again.
pub fn answering(pool: &Pool, now: &Configuration) -> Pool {
    let mut pool = pool.clone();
    for error in &now.missed {
        if let Error::NoAnswer { server, address, .. } = error
            && pool.address(*server) == Some(address)
        {
            pool.servers[*server].clear();
        }
    }
    pool
}

/// Fails if two of the pool's addresses lead to one memory node. A node draws a random number at
/// each start, which tells it from every other. Servers that do not answer are passed over.
pub fn check_distinct_nodes(pool: &Pool) -> Result<()> {
    let greet = |server| Some((server, admin::greet(pool, server).ok()?.incarnation));
    let mut seen = HashMap::new();
    for (server, node) in at_once(pool.numbers(), greet).into_iter().flatten() {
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
