//! Freeing parts that are somebody else's to free: those of ended groups, and those that the dead have left.

use std::pin::pin;
use std::rc::Rc;

use futures_util::future::{join_all, select};

use super::Parcels;
use super::moves::{self, parts_per_commit};
use super::sessions::SILENCE_MAX;
use super::strays::placed;
use crate::base::timing::PAUSE;
use crate::client::servers::{Need, Use};
use crate::connection::{BORROWED_SEATS_MAX, steps};
use crate::layout::{ClientId, SeatState};
use crate::lease::{Horizon, Quorum, Seat};
use crate::ring::{SlotRef, closed_claims};
use crate::{Connection, Fault, Server, Unusable, planted};

/// A further seat is worth taking for so many commits.
const COMMITS_PER_SEAT_MIN: usize = 16;

/// Who is searching for what the dead have left.
#[derive(Clone, Copy)]
pub(crate) enum Role<'a> {
    /// A client.
    Client(&'a Parcels),
    /// A warden, with its way to another server, and what it has seen of all.
    Warden((&'a dyn Fn(usize) -> Option<Server>, &'a dyn Fn() -> Horizon)),
}

impl Role<'_> {
    /// How many servers answer this process.
    pub fn horizon(self) -> Horizon {
        let records = match self {
            Role::Warden((_, horizon)) => return horizon(),
            Role::Client(parcels) => parcels.sessions.known.servers.values(),
        };
        let tried = records.filter(|record| record.is_driven.get() && !record.is_declined.get());
        Horizon::of(tried.map(|record| record.answers.get()), Quorum::Unknown)
    }
}

/// A session with another server, until this is dropped.
pub(super) struct Visit {
    pub conn: Rc<Connection>,
    /// A warden has none, and a session of its own.
    kept: Option<Use>,
}

impl Drop for Visit {
    fn drop(&mut self) {
        if self.kept.is_none() {
            self.conn.session.end();
        }
    }
}

impl Role<'_> {
    /// A session with another server, if that server can be used now.
    pub(super) async fn visit(self, server: usize) -> Option<Visit> {
        match self {
            Role::Client(Parcels { sessions, .. }) if sessions.known.has(server) => {
                let kept = Some(sessions.known.want(server, Need::Session));
                if sessions.conn(server).is_none() {
                    let patience =
                        sessions.runtime.sleep_until(sessions.runtime.now() + SILENCE_MAX);
                    select(sessions.known.next_session(server), pin!(patience)).await;
                }
                Some(Visit { conn: sessions.conn(server)?, kept })
            }
            Role::Client(_) => None,
            Role::Warden((dial, _)) => {
                Some(Visit { conn: dial(server)?.open().await.ok()?.into(), kept: None })
            }
        }
    }

    /// The pool's servers, as far as the searcher knows.
    pub(super) fn knows(self, server: usize) -> bool {
        match self {
            Role::Client(parcels) => parcels.sessions.known.has(server),
            Role::Warden((dial, _)) => dial(server).is_some(),
        }
    }
}

/// Moves the parts' pages through borrowed seats to the ring, and leaves in `parts` those that may remain,
/// but for the damaged. A crash leaves those seats to be reclaimed after a reclaimer's short lease.
pub(super) async fn free_from_borrowed_seats(
    conn: &Connection,
    parts: &mut Vec<SlotRef>,
) -> Result<(), Fault> {
    // A seat is of no use while every part is in the hands of a freer that may be running.
    let freeing: Vec<_> =
        parts.iter().filter(|at| at.word.owner_tag().is_some()).copied().collect();
    if freeing.len() == parts.len() && closed_claims(conn, &freeing).await?.is_empty() {
        return Ok(());
    }
    // One seat's commits come one after another, so many parts are shared among several seats. Each of
    // those is then in quarantine for a while, so a small server gives only one.
    let commits = parts.len().div_ceil(parts_per_commit(conn));
    let seats = (commits / COMMITS_PER_SEAT_MIN).min(conn.layout.geometry.seats as usize / 16);
    let lot = parts.len().div_ceil(seats.clamp(1, BORROWED_SEATS_MAX));
    let mut lots = Vec::from_iter(parts.chunks(lot).map(Vec::from));
    let outcomes = join_all(lots.iter_mut().map(|lot| free_lot(conn, lot, true))).await;
    *parts = lots.concat();
    outcomes.into_iter().collect()
}

/// Does that through one seat. A nearer watcher ends a distant freer's `brief` lease, and frees nothing itself. So
/// the second attempt has a client's lease.
async fn free_lot(conn: &Connection, parts: &mut Vec<SlotRef>, brief: bool) -> Result<(), Fault> {
    let mut remaining = Vec::new();
    let steps = async {
        let _turn = conn.groups.borrowers.take().await;
        let mut seat = match brief {
            true => Seat::join_as_reclaimer(conn, "end of a group").await?,
            false => Seat::join(conn, "end of a group", ClientId::default()).await?,
        };
        let mut due: Vec<_> = parts.iter().map(SlotRef::as_full).collect();
        // The first round undoes the frees of the dead, and the second frees those parts.
        for _ in 0..2 {
            remaining.clear();
            for chunk in due.chunks(parts_per_commit(conn)) {
                let outcomes = moves::free(&mut seat, conn, chunk).await?.into_iter().zip(chunk);
                remaining.extend(outcomes.filter(|(is, _)| *is == Ok(false)).map(|(_, at)| *at));
                seat.arrived.clear();
            }
            due.clone_from(&remaining);
        }
        seat.release(conn).await
    };
    match steps.await {
        Ok(()) => *parts = remaining,
        Err(Fault::Fenced) if brief && !planted!("distant-leader-frees-nothing") => {
            return Box::pin(free_lot(conn, parts, false)).await;
        }
        Err(Fault::Fenced | Fault::Unusable(Unusable::NoSeat(_))) => {}
        Err(fault) => return Err(fault),
    }
    Ok(())
}

/// The same for a searcher. If that is a client, it uses the seat that it holds when there is no other.
pub(super) async fn free_from_any_seat(
    conn: &Connection,
    role: Role<'_>,
    parts: &mut Vec<SlotRef>,
) -> Result<(), Fault> {
    free_from_borrowed_seats(conn, parts).await?;
    if let Role::Client(parcels) = role
        && !parts.is_empty()
        && !has_spare_seat(conn).await?
        && parcels.free_parts(placed(conn, parts), conn.now() + PAUSE).await.is_ok()
    {
        parts.clear();
    }
    Ok(())
}

async fn has_spare_seat(conn: &Connection) -> Result<bool, Fault> {
    let seats = conn.read_lease_words(steps::GROUP_READ).await?;
    let mut seats = seats.iter().take(conn.layout.geometry.client_seats() as usize);
    Ok(seats.any(|word| matches!(word.state, SeatState::Free | SeatState::Quarantined)))
}
