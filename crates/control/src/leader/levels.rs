//! Taking one region to the pool's level.
//!
//! A client of an older release may be paused, and wake at any time. So the region first refuses such sessions, and
//! then outlasts such seats. Only then is the new level in use there.

use std::convert::Infallible;

use keelring_protocol::admin::snapshot;
use keelring_protocol::base::timing::{GUESSED_SESSION, LEASE, RENEWAL, with_drift};
use keelring_protocol::layout::{Layout, SeatState};
use keelring_protocol::{Connection, Fault};
use keelring_verbs::{Level, WorkList};

use super::Leader;

impl Leader {
    /// Runs until the session fails. It posts nothing while the region has the pool's level.
    pub(super) async fn follow_the_level(&self, conn: &Connection) -> Result<Infallible, Fault> {
        loop {
            let level = self.map().level();
            if conn.level_in_use() < level {
                // Wardens that forgot this decision could be taken back to the older release.
                self.secure_all().await?;
                // Level 1. A crash after this leaves the rest to the next leader.
                raise(conn, conn.layout.required_level(), level).await?;
                outlast_older_releases(conn, level).await?;
                // Level 2.
                raise(conn, conn.layout.level_in_use(), level).await?;
            }
            self.sleep(RENEWAL).await;
        }
    }
}

async fn raise(conn: &Connection, address: u64, level: Level) -> Result<(), Fault> {
    let mut word = 0;
    while Layout::decode_level(word) < level {
        let mut work = WorkList::labelled("level.raise");
        let found = work.cas(address, word, Layout::encode_level(level));
        word = conn.post_and_read_counters(work).await?.word(found);
    }
    Ok(())
}

async fn outlast_older_releases(conn: &Connection, level: Level) -> Result<(), Fault> {
    // By then each session has read the required level, or has ended.
    let has_keep_alive = conn.session.server_hello().keep_alive;
    let span = if has_keep_alive {
        LEASE.max(GUESSED_SESSION)
    } else {
        LEASE + conn.layout.geometry.quarantine
    };
    conn.sleep(with_drift(span)).await;
    loop {
        let seats = snapshot(conn).await?.seats;
        if seats.iter().all(|it| it.state == SeatState::Quarantined || it.level >= Some(level.0)) {
            break;
        }
        conn.sleep(RENEWAL).await;
    }
    Ok(())
}
