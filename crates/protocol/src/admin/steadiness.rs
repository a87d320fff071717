//! Finds out whether a server's node keeps clients waiting.

use std::time::Duration;

use crate::base::timing::TICK;
use crate::{Connection, Fault};

const PATIENCE: Duration = Duration::from_secs(5);

/// A node that lives for less than this may let no distant client in.
const BRIEF_SESSION: Duration = Duration::from_secs(1);

/// Whether the node stops being behind within a few seconds. This fails if a node that has only just
/// started ends again at once.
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
