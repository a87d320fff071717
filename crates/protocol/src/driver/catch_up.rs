//! A node whose process has restarted gives out no new seat until it has caught up.
//!
//! While a node was down, an operator may have removed its server by force. The region cannot know
//! that, and neither does a client with an older pool file. Whatever such a client wrote there would
//! be lost as soon as the client heard of the removal. So a client asks the other servers first.
//!
//! A forced removal is stored on every other server that lends pages. Either of two findings
//! therefore proves that no removal has been missed:
//!
//! - A lending server that has itself caught up knows of none.
//! - All other servers answer, and none knows of one. A pool whose nodes all restarted needs this.
//!
//! The client then gives the server the settings that it has missed, and records in the region that
//! this run of the node has caught up. Later clients need to ask nobody.

use std::rc::Rc;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;

use super::Membership;
use crate::layout::ServerState;
use crate::settings::{self, Settings};
use crate::{Branch, Connection, Fault};

/// What another server has said, in answer to a READ that was posted after we met the node.
struct Answer {
    settings: Settings,
    /// Whether the answer is enough by itself.
    is_conclusive: bool,
}

/// Makes one attempt to catch the node up, and says whether it has caught up.
///
/// # Errors
///
/// Fails if the session does, or if the other servers say that this one was removed.
pub(super) async fn catch_up(
    conn: &Connection,
    membership: &Membership,
    address: &str,
) -> Result<bool, Fault> {
    if conn.has_caught_up() {
        return Ok(true);
    }
    let addresses = membership.addresses();
    let others = (0..addresses.len()).filter(|&at| at != conn.server && !addresses[at].is_empty());
    let mut answers: FuturesUnordered<_> =
        others.map(|other| ask(membership.parcels.conn(other))).collect();
    let mut is_proved = true;
    while let Some(answer) = answers.next().await {
        let Some(answer) = answer else {
            is_proved = false;
            continue;
        };
        membership.merge(&answer.settings);
        if answer.is_conclusive {
            is_proved = true;
            break;
        }
    }
    membership.check(conn.server, address)?;
    // If the list of servers has changed, we have not asked the right ones.
    if !is_proved || addresses != membership.addresses() {
        return Ok(false);
    }
    conn.took(Branch::CaughtUp);
    let merged = settings::catch_up(conn, &membership.settings()).await?;
    membership.merge(&merged);
    membership.check(conn.server, address).map(|()| true)
}

async fn ask(conn: Option<Rc<Connection>>) -> Option<Answer> {
    let conn = conn?;
    // A server gets its settings before it is marked, so we look at the mark first.
    let had_caught_up = conn.has_caught_up();
    conn.read_counters().await.ok()?;
    let stored = settings::load(&conn).await.ok().filter(|stored| !stored.is_corrupt)?;
    let is_conclusive = had_caught_up && stored.word.state() == ServerState::Active;
    Some(Answer { settings: stored.settings, is_conclusive })
}
