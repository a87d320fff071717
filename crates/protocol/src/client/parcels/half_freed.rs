//! Finishing the frees of clients that died in them.
//!
//! The first link of a part leads to a part on the same server. A free begins with the leaf at the end of
//! the root's first links, and ends with the root. So the root's server alone shows that a free has begun.
//! If a repair has discarded that leaf, the freer first marks the root as abandoned.

use std::collections::BTreeSet;
use std::rc::Rc;

use futures_util::future::join_all;

use super::freeing::{Role, free_from_any_seat};
use super::manifest::{LEVELS_MAX, read_parts};
use super::sessions::{READS_MAX, SILENCE_MAX};
use super::shares::read_place;
use super::strays::find_strays;
use super::{Failure, ParcelRef, Parcels};
use crate::connection::{CasOp, steps};
use crate::layout::{GroupState, Link, ServerState, SlotState};
use crate::map::Map;
use crate::ring::{SlotRef, closed_claims};
use crate::{Connection, Fault, SERVERS_MAX};

impl Parcels {
    /// Marks some roots as abandoned. A crash after that leaves the rest of their frees to a searcher.
    pub(super) async fn abandon(&self, roots: &[ParcelRef]) -> Result<(), Failure> {
        for root in read_parts(&*self.sessions, roots).await?.into_iter().flatten() {
            // The word has a checksum and half a nonce, so a late CAS loses to the slot's next part.
            let (slot, stamp) = (root.link.slot, root.link.sealed().stamp);
            let [from, to] = [false, true].map(|is_abandoned| {
                let mut part = root.part.clone();
                part.is_abandoned = is_abandoned;
                let body = root.layout.encode_part(slot, stamp, &part);
                u64::from_le_bytes(*body.first_chunk().expect("a body has a header"))
            });
            let mark = async |conn: &Rc<Connection>| {
                let cas = CasOp { step: "free.abandon", address: root.layout.part(slot), from, to };
                let is_same_format = conn.layout.format_id == root.layout.format_id;
                conn.cas_all(is_same_format.then_some(cas).as_slice()).await
            };
            self.sessions.on_server(root.link.server.into(), SILENCE_MAX, mark).await?;
        }
        Ok(())
    }
}

/// A part that has links.
pub(super) struct Parent {
    pub at: SlotRef,
    nonce: u64,
    is_root: bool,
    first: SlotRef,
}

/// Reads parts that have links.
pub(super) async fn read_parents(
    conn: &Connection,
    slots: &[SlotRef],
) -> Result<Vec<Parent>, Fault> {
    let mut parents = Vec::new();
    for slots in slots.chunks(READS_MAX) {
        for (&at, part) in slots.iter().zip(conn.read_parts(steps::ORPHANS, slots).await?) {
            let Some(part) = part else { continue };
            let (nonce, is_root) = (part.nonce, part.key.is_some());
            let first = part.links.first().and_then(|link| slot_of(conn, link));
            parents.extend(first.map(|first| Parent { at, nonce, is_root, first }));
        }
    }
    Ok(parents)
}

/// Frees the parts of a `table` that dead freers have claimed, and the parcels that lack their first leaf.
/// Says whether that is done. Like any free, it leaves the same signs if it is cut off.
pub(super) async fn finish_frees(
    conn: &Connection,
    (role, settings): (Role<'_>, &Map),
    table: &[SlotRef],
    parents: &[Parent],
) -> Result<bool, Fault> {
    let claims = Vec::from_iter(table.iter().filter(|at| at.word.owner_tag().is_some()).copied());
    let mut claimed = closed_claims(conn, &claims).await?;
    free_from_any_seat(conn, role, &mut claimed).await?;

    // A link is written after its part's commit, and these words are read after the links.
    let firsts = Vec::from_iter(parents.iter().map(|it| it.first));
    let firsts = parents.iter().zip(conn.reread_slots(steps::ORPHANS, &firsts).await?);
    let has_gone = |(it, now): &(&Parent, SlotRef)| {
        now.word.stamp != it.first.word.stamp || now.word.state == SlotState::Empty
    };
    let (mut nonces, mut freed, mut roots) = (BTreeSet::new(), BTreeSet::new(), BTreeSet::new());
    for (it, now) in firsts.filter(has_gone) {
        nonces.insert(it.nonce);
        freed.extend((!it.first.word.stamp.may_be_discarded(now.word.stamp)).then_some(it.nonce));
    }
    let begun = parents.iter().filter(|it| it.is_root && nonces.contains(&it.nonce));
    for Parent { at, nonce, .. } in begun {
        // A repair also takes parts away, but notes a loss first, and changes the slot's stamp as no free
        // does. The rest of such a parcel stays until it is abandoned.
        if !freed.contains(nonce) {
            let root = conn.read_parts(steps::ORPHANS, &[*at]).await?.pop().flatten();
            freed.extend(root.filter(|it| it.is_abandoned).map(|it| it.nonce));
        }
        let share = read_place(conn, at.word.stamp.group()).await?.word;
        if share.state == GroupState::Live && (!share.is_damaged || freed.contains(nonce)) {
            roots.insert(Link {
                server: conn.server as u16,
                slot: at.slot,
                stamp: at.word.stamp.0,
            });
        }
    }
    let trees = Trees { own: conn, role, settings, nonces };
    Ok(trees.free(roots, LEVELS_MAX).await.is_some() && claimed.is_empty())
}

/// The way to the parts of some parcels.
struct Trees<'a> {
    own: &'a Connection,
    role: Role<'a>,
    settings: &'a Map,
    nonces: BTreeSet<u64>,
}

impl Trees<'_> {
    /// Frees parts, each after the parts that it links to. `None` means that some may remain.
    async fn free(&self, links: BTreeSet<Link>, levels: usize) -> Option<()> {
        // A silent server keeps no other from freeing its parts.
        let links = Vec::from_iter(links);
        let frees = links.chunk_by(|one, other| one.server == other.server).map(|links| {
            let free = async move |conn: &Connection| self.free_on(conn, links, levels).await;
            self.on_server(links[0].server.into(), free)
        });
        join_all(frees).await.into_iter().collect()
    }

    async fn free_on(&self, conn: &Connection, links: &[Link], levels: usize) -> Option<()> {
        let slots = Vec::from_iter(links.iter().filter_map(|link| slot_of(conn, link)));
        let (mut ours, mut below, mut deep) = (Vec::new(), BTreeSet::new(), BTreeSet::new());
        for slots in slots.chunks(READS_MAX) {
            for (&at, part) in slots.iter().zip(conn.read_parts(steps::ORPHANS, slots).await.ok()?)
            {
                // The nonce tells a part from another parcel's part in the same place.
                if let Some(part) = part.filter(|part| self.nonces.contains(&part.nonce)) {
                    ours.push(at);
                    deep.extend(
                        (part.key.is_some() && part.may_link_to_links()).then_some(part.nonce),
                    );
                    below.extend(part.links);
                }
            }
        }
        Box::pin(self.free(below, levels.checked_sub(1)?)).await?;
        if !deep.is_empty() {
            self.free_strays(&deep).await?;
        }
        self.free_all(conn, ours).await
    }

    /// Frees the parts of some parcels to which no link leads any more.
    async fn free_strays(&self, nonces: &BTreeSet<u64>) -> Option<()> {
        let pool = (0..SERVERS_MAX).filter(|&at| self.settings.lists(at) || self.role.knows(at));
        let frees = pool.map(|server| {
            self.on_server(server, async |conn| {
                self.free_all(conn, find_strays(conn, nonces).await.ok()?).await
            })
        });
        join_all(frees).await.into_iter().collect()
    }

    async fn free_all(&self, conn: &Connection, mut parts: Vec<SlotRef>) -> Option<()> {
        free_from_any_seat(conn, self.role, &mut parts).await.ok()?;
        parts.is_empty().then_some(())
    }

    /// Does some work on a server, unless that has been removed.
    async fn on_server(
        &self,
        server: usize,
        work: impl AsyncFnOnce(&Connection) -> Option<()>,
    ) -> Option<()> {
        if server == self.own.server {
            return work(self.own).await;
        } else if self.settings.server_state(server) == ServerState::Removed {
            return Some(());
        }
        work(&self.role.visit(server).await?.conn).await
    }
}

/// A link's slot, if this server has that.
fn slot_of(conn: &Connection, link: &Link) -> Option<SlotRef> {
    let is_here =
        usize::from(link.server) == conn.server && conn.layout.table().contains(&link.slot);
    is_here.then(|| SlotRef { slot: link.slot, word: link.sealed() })
}
