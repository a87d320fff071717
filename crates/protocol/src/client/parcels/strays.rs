//! Finding parts by their heads, without following links.
//!
//! A large parcel has several levels of links. If a part of links is lost, the parts below it are *strays*.
//! A reader that has opened the parcel can still use them, so they stay until the parcel is freed. Its
//! freer then looks for the parcel's nonce in every server's table, before it frees the root.

use std::collections::BTreeSet;
use std::rc::Rc;

use futures_util::future::join_all;
use keelring_verbs::{WORK_LIST_VERBS_MAX, WorkList};

use super::freeing::placed;
use super::sessions::SILENCE_MAX;
use super::{Failure, Parcels};
use crate::connection::steps;
use crate::layout::Head;
use crate::ring::SlotRef;
use crate::{Connection, Fault, Instant};

impl Parcels {
    /// Frees all that some parcels have left but their roots. A crash leaves that to a searcher.
    pub(super) async fn free_strays(
        &self,
        nonces: &BTreeSet<u64>,
        until: Instant,
    ) -> Result<(), Failure> {
        let find =
            async |conn: &Rc<Connection>| Ok(placed(conn, &find_strays(conn, nonces).await?));
        let frees = self.sessions.pool().map(async |server| {
            if self.is_absent(server).await? {
                return Ok(());
            }
            self.free_parts(self.sessions.on_server(server, SILENCE_MAX, find).await?, until).await
        });
        join_all(frees).await.into_iter().collect()
    }
}

/// The parts that some whole parcels have on a server, other than their roots.
pub(super) async fn find_strays(
    conn: &Connection,
    nonces: &BTreeSet<u64>,
) -> Result<Vec<SlotRef>, Fault> {
    // These parcels get no new part, so a head that has their nonce belongs to the word that we have read.
    let parts = read_table(conn).await?;
    let found = parts.iter().zip(heads(conn, &parts).await?);
    let found = found.filter(|(_, head)| !head.is_root && nonces.contains(&head.nonce));
    Ok(found.map(|(at, _)| at.as_full()).collect())
}

/// The slots that have parts.
pub(super) async fn read_table(conn: &Connection) -> Result<Vec<SlotRef>, Fault> {
    let mut slots = conn.read_table(steps::ORPHANS).await?;
    slots.retain(|at| !at.word.is_filling());
    Ok(slots)
}

/// Reads the heads of parts. If a slot has got another part meanwhile, its head means nothing. That
/// does no harm, because a free compares the stamp.
pub(crate) async fn heads(conn: &Connection, parts: &[SlotRef]) -> Result<Vec<Head>, Fault> {
    let mut heads = Vec::new();
    for parts in parts.chunks(WORK_LIST_VERBS_MAX) {
        let mut work = WorkList::labelled(steps::ORPHANS);
        let reads: Vec<_> =
            parts.iter().map(|at| work.read(conn.layout.part(at.slot), Head::LEN)).collect();
        let replies = conn.post(work).await?;
        heads.extend(reads.into_iter().map(|read| Head::decode(replies.bytes(read))));
    }
    Ok(heads)
}
