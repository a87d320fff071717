//! Gets back the pages of clients whose leases have expired.

use std::convert::Infallible;

use keelring::Pool;
use keelring_protocol::base::timing::SCAN_PERIOD;
use redis::{Commands, Connection, RedisResult};

use super::{FREE, HOLDERS, Holder, connect, log};

/// Watches every server until one fails.
pub(crate) fn watch(pool: &Pool, batch: usize) -> RedisResult<Infallible> {
    let mut servers: Vec<_> =
        (0..pool.servers.len()).map(|server| connect(pool, server)).collect::<Result<_, _>>()?;
    loop {
        for server in &mut servers {
            for holder in expired(server)? {
                reclaim(server, holder, batch)?;
            }
        }
        std::thread::sleep(SCAN_PERIOD);
    }
}

fn expired(server: &mut Connection) -> RedisResult<Vec<Holder>> {
    let holders: Vec<_> = server.smembers::<_, Vec<_>>(HOLDERS)?.into_iter().map(Holder).collect();
    if holders.is_empty() {
        return Ok(holders);
    }
    let keys: Vec<_> = holders.iter().map(|holder| holder.lease()).collect();
    let leases: Vec<Option<u8>> = server.mget(keys)?;
    Ok(holders
        .into_iter()
        .zip(leases)
        .filter(|(_, lease)| lease.is_none())
        .map(|(h, _)| h)
        .collect())
}

/// A reclaim is one Redis transaction, so wardens may race or die.
fn reclaim(server: &mut Connection, holder: Holder, batch: usize) -> RedisResult<()> {
    // If the client is only paused, it must add nothing to its log from now on.
    redis::cmd("CLIENT").arg("KILL").arg("ID").arg(holder.0).exec(server)?;
    redis::transaction(server, &[holder.log()], |server, pipe| {
        let blobs: Vec<Vec<u8>> = server.lrange(holder.log(), 0, -1)?;
        let mut held = blobs.iter().flat_map(|blob| log::unpack(blob)).collect();
        log::compact(&mut held);
        if !held.is_empty() {
            pipe.rpush(FREE, log::pack(&held, batch)).ignore();
        }
        pipe.del(holder.log()).ignore().srem(HOLDERS, holder.0).ignore().query(server)
    })
}
