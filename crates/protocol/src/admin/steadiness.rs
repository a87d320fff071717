//! Finds out whether a server's troubles keep dead clients' leases from running out.

use std::time::Duration;

use crate::base::timing::{BRIEF_SESSION, TICK};
use crate::{Connection, Fault};

const PATIENCE: Duration = Duration::from_secs(5);

/// Whether the node stops being behind within a few seconds. This fails if a node that has only just
/// started ends again before a session with it has counted against anybody.
pub async fn is_steady(conn: &Connection) -> Result<bool, Fault> {
    let (began, uptime) = (conn.now(), conn.session.server_hello().uptime);
    while conn.now() - began < PATIENCE {
        conn.read_counters().await?;
        if !conn.session.is_node_behind() && uptime + (conn.now() - began) >= BRIEF_SESSION {
            return Ok(true);
        }
        conn.runtime.sleep_until(conn.now() + TICK).await;
    }
    Ok(false)
}
