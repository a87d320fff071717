//! Finds a memory node that a pool file lists under two addresses.

use std::collections::HashMap;

use anyhow::{Result, bail};
use keelring::{Pool, admin};

use crate::parallel::at_once;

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
