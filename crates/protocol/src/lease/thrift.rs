//! What keeps a mass failure on a *vast* server from swamping the wardens and the node.
//!
//! Nothing lists a dead client's segments or open takes, so its reclaimer READs every owner word and every slot
//! word. On a vast server those are megabytes, and a failure can leave hundreds of seats there. So one READ
//! serves many seats. See journal/560-a-storm-of-reclaims.md.

use std::time::Duration;

use crate::base::timing::TICK;
use crate::connection::steps;
use crate::layout::{Layout, LeaseWord, SeatState};
use crate::{Connection, Fault, planted};

/// A server is vast from so many slots. By default, that is about 57 GiB.
const VAST_SLOTS: u32 = 1 << 15;

/// For how long a warden lets ended quarantines gather, which covers one spread of reclaims.
const GATHERING: Duration = Duration::from_secs(4);

pub(super) fn is_vast(layout: &Layout) -> bool {
    layout.slots() >= VAST_SLOTS
}

/// For how long a seat's quarantine must have been over, before a detector ends all that are.
pub(super) fn gathering(layout: &Layout) -> Duration {
    let gathers = is_vast(layout) && !planted!("quarantines-end-one-by-one");
    if gathers { GATHERING } else { Duration::ZERO }
}

/// Whether a reclaimer that has emptied its seat should search for open takes. A search serves all earlier reclaims,
/// so few are needed while many seats are yet to come. It is left out only if a later reclaim has really begun.
pub(super) async fn is_turn_to_search(conn: &Connection) -> Result<bool, Fault> {
    let is_at_work = |word: &&LeaseWord| {
        word.state == SeatState::Fenced || word.state == SeatState::Reclaiming && word.log_tail != 0
    };
    let is_suspect = |word: &&LeaseWord| word.state.is_clients() && word.suspected;
    let words = conn.read_lease_words(steps::ADOPT_READ).await?;
    let (at_work, suspects) =
        (words.iter().filter(is_at_work).count(), words.iter().filter(is_suspect).count());
    let mut is_turn = conn.pick(1 + at_work + suspects) < 2;
    if !is_turn && at_work == 0 {
        // Suspects may revive, or have long leases.
        conn.sleep(TICK).await;
        let later = conn.read_lease_words(steps::ADOPT_READ).await?;
        let reclaimed = [SeatState::Fenced, SeatState::Reclaiming];
        is_turn = !words
            .iter()
            .zip(later)
            .any(|(old, new)| is_suspect(&old) && reclaimed.contains(&new.state));
    }
    Ok((is_turn || planted!("every-reclaimer-searches")) && !planted!("no-reclaimer-searches"))
}
