//! Finding parts by their heads, without following links.
//!
//! A large parcel has several levels of links. If a part of links is lost, the parts below it are *strays*.
//! A reader that has opened the parcel can still use them, so they stay until the parcel is freed. Its
//! freer then looks for the parcel's nonce in every server's table, before it frees the root.

use std::collections::BTreeSet;

use keelring_verbs::{WORK_LIST_VERBS_MAX, WorkList};

use super::request::Placed;
use crate::connection::steps;
use crate::layout::{Head, Link, Spot};
use crate::ring::SlotRef;
use crate::{Connection, Fault};

/// The parts that some whole parcels have on a server, other than their roots, and the forwardings of those.
pub(super) async fn find_strays(
    conn: &Connection,
    nonces: &BTreeSet<u64>,
) -> Result<(Vec<Placed>, BTreeSet<usize>), Fault> {
    // These parcels get no new part, so a head that has their nonce belongs to the word that we have read.
    let parts = read_table(conn).await?;
    let found = parts.iter().zip(heads(conn, &parts).await?);
    let found = found.filter(|(_, head)| !head.is_root && nonces.contains(&head.nonce));
    let (slots, forwardings): (Vec<_>, _) =
        found.map(|(at, head)| (*at, head.birth.map_or(conn.server, Spot::server))).unzip();
    Ok((placed(conn, &slots), forwardings))
}

/// The places of the parts in some slots.
pub(super) fn placed(conn: &Connection, parts: &[SlotRef]) -> Vec<Placed> {
    let link =
        |at: &SlotRef| Link { server: conn.server as u16, slot: at.slot, stamp: at.word.stamp.0 };
    parts.iter().map(|at| (conn.layout.format_id, link(at))).collect()
}

/// The slots that have parts.
pub(super) async fn read_table(conn: &Connection) -> Result<Vec<SlotRef>, Fault> {
    let mut slots = conn.read_table(steps::ORPHANS).await?;
    slots.retain(|at| !at.word.is_filling());
    Ok(slots)
}

/// Reads the heads of parts. If a slot has got another part meanwhile, its head means nothing. That
/// does no harm, because a free compares the stamp.
pub async fn heads(conn: &Connection, parts: &[SlotRef]) -> Result<Vec<Head>, Fault> {
    let mut heads = Vec::new();
    for parts in parts.chunks(WORK_LIST_VERBS_MAX) {
        let mut work = WorkList::labelled(steps::ORPHANS);
        let bodies = conn.locate_parts(steps::ORPHANS, parts).await?;
        let reads: Vec<_> = bodies.into_iter().map(|body| work.read(body, Head::LEN)).collect();
        let replies = conn.post(work).await?;
        heads.extend(reads.into_iter().map(|read| Head::decode(replies.bytes(read))));
    }
    Ok(heads)
}
