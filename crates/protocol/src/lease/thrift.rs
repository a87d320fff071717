//! What keeps a mass failure on a *vast* server from swamping the survivors.
//!
//! Nothing lists a dead client's segments or open takes, so its reclaimer READs every owner word and every slot
//! word. On a vast server those are megabytes, and a failure can leave hundreds of seats there. So the reclaims
//! are spread over time, and one READ serves many seats. See journal/560-a-storm-of-reclaims.md.

use std::time::Duration;

use crate::base::timing::TICK;
use crate::connection::steps;
use crate::layout::{Layout, LeaseWord, SeatState};
use crate::{Connection, Fault, planted};

/// A server is vast from so many slots. By default, that is about 57 GiB.
const VAST_SLOTS: u32 = 1 << 15;

/// The bytes a second in which the owner words are read, when an eighth of a server's clients have died.
const SCAN_BYTES_PER_S: f64 = 100e6;

/// The longest that a client leaves an expired seat to others. Promise 2 has room for that.
const SPREAD_MAX: Duration = Duration::from_secs(2);

/// For how long a warden lets ended quarantines gather, which covers one spread of reclaims.
const GATHERING: Duration = Duration::from_secs(4);

/// With so many running clients in sight, a detector need not hurry.
const COMPANY: usize = 8;

pub(super) fn is_vast(layout: &Layout) -> bool {
    layout.slots() >= VAST_SLOTS
}

/// Whether a detector that sees so many clients `running` can count on them to share the work.
pub(super) fn has_company(conn: &Connection, running: impl Iterator) -> bool {
    is_vast(&conn.layout) && running.count() >= COMPANY
}

/// How much longer than usual a client leaves an expired seat to a warden. All clients order the seats alike.
pub(super) fn stagger(conn: &Connection, seat: u16) -> Duration {
    if conn.own.seat.get().is_none()
        || !is_vast(&conn.layout)
        || planted!("reclaims-begin-all-at-once")
    {
        return Duration::ZERO;
    }
    let bytes = conn.peers.clients.get() as f64 * f64::from(conn.layout.segments);
    let spread = Duration::from_secs_f64(bytes / SCAN_BYTES_PER_S).min(SPREAD_MAX);
    spread.mul_f64(f64::from(seat.wrapping_mul(40_503)) / 65_536.0)
}

/// For how long a seat's quarantine must have been over, before a detector ends all that are.
pub(super) fn gathering(conn: &Connection, seat: u16) -> Duration {
    match conn.own.seat.get() {
        _ if !is_vast(&conn.layout) || planted!("quarantines-end-one-by-one") => Duration::ZERO,
        None => GATHERING,
        Some(_) if planted!("clients-outrun-a-restarted-warden") => 3 * GATHERING,
        // A client ends only the few in its window. So it waits even for a warden that has just begun to count.
        Some(_) => 3 * GATHERING + conn.layout.geometry.quarantine + 15 * stagger(conn, seat),
    }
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
