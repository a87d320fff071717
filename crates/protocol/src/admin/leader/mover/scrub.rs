//! Reading all pairs slowly, to find the damaged copies while their twins can still replace them.
//!
//! A reader tells nobody of damage, and never sees that of the copy which it does not choose.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::Mover;
use super::indexes::read_pages;
use super::sight::{fetch, slot_of, spot_of};
use crate::client::parcels::heads;
use crate::connection::steps;
use crate::layout::{Copies, Head, Name, PAGE_SIZE, Part, SlotState, Spot};
use crate::{Connection, Fault, Instant, planted};

/// The pause before each pass over the pool.
const PAUSE: Duration = Duration::from_secs(10);

/// A turn ends after so long, or after so many READs. That makes up to 18 MB in a second.
const TURN: Duration = Duration::from_millis(20);
const READS: usize = 64;

/// The rest after a turn is so many times as long as the turn.
const REST: u32 = 20;

/// One READ has so many pages or bodies.
const AT_ONCE: usize = 32;

/// What fails its checksum.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Damage {
    Page,
    /// The list of pages. Only an operator's repair can free such a part.
    Body,
}

pub(super) type Damaged = BTreeMap<Name, Damage>;

/// What is left of a pass.
#[derive(Default)]
pub(super) struct Pass {
    servers: Vec<usize>,
    spots: Vec<Spot>,
    /// Each with the number of its pages that are yet to be read.
    parts: Vec<(Spot, Part, usize)>,
}

impl Mover<'_> {
    /// Takes a turn, and says when the next is due.
    pub(super) async fn scrub(&mut self) -> Instant {
        let (leader, began) = (self.leader, self.leader.now());
        let mut pause = Duration::ZERO;
        for _ in (0..READS).take_while(|_| leader.now() < began + TURN) {
            // What cannot be read is left to the next pass.
            if let Some(part) = self.pass.parts.pop() {
                _ = self.check_pages(part).await;
            } else if !self.pass.spots.is_empty() {
                _ = self.check_bodies().await;
            } else if let Some(server) = self.pass.servers.pop() {
                self.pass.spots = self.spots_of_pairs(server).await.unwrap_or_default();
            } else {
                (self.pass.servers, pause) = (self.sight.map.members().collect(), PAUSE);
                break;
            }
        }
        leader.now() + pause.max(REST * (leader.now() - began))
    }

    /// The parts of the groups that have pairs on a server.
    async fn spots_of_pairs(&self, server: usize) -> Option<Vec<Spot>> {
        let places = self.leader.read_groups(|groups| {
            let paired = groups.living().filter(|(_, it)| it.exposure.has(server, Copies::Two));
            BTreeSet::from_iter(paired.filter_map(|(_, it)| it.shares.get(&server).copied()))
        });
        let conn = self.sight.conns.get(&server).filter(|_| !places.is_empty())?;
        let mut table = conn.read_table(steps::ORPHANS).await.ok()?;
        table.retain(|at| {
            at.word.state == SlotState::Full && places.contains(&at.word.stamp.group())
        });
        Some(table.into_iter().map(|at| spot_of(conn, at)).collect())
    }

    async fn check_bodies(&mut self) -> Result<(), Fault> {
        let spots = self.pass.spots.split_off(self.pass.spots.len().saturating_sub(AT_ONCE));
        let Some(conn) = self.sight.conn(spots[0]) else { return Ok(()) };
        let slots = Vec::from_iter(spots.iter().copied().map(slot_of));
        for (spot, part) in spots.into_iter().zip(conn.read_parts(steps::ORPHANS, &slots).await?) {
            let Some(part) = part else {
                let name = damaged_head(conn, spot).await?.and_then(|it| self.name_at(spot, it));
                self.indexes.wrecks.extend(Some(spot).zip(name));
                self.damaged.extend(name.zip(Some(Damage::Body)));
                continue;
            };
            let pages = part.pair.map_or(0, |_| part.sums.len());
            self.pass.parts.extend((pages > 0).then_some((spot, part, pages)));
        }
        Ok(())
    }

    async fn check_pages(&mut self, (spot, part, end): (Spot, Part, usize)) -> Result<(), Fault> {
        let Some(conn) = self.sight.conn(spot) else { return Ok(()) };
        let start = end.saturating_sub(AT_ONCE);
        let bytes = read_pages(conn, &part.pages[start..end]).await?;
        if (start..).zip(bytes.chunks(PAGE_SIZE)).all(|(index, page)| part.is_sound(index, page)) {
            self.pass.parts.extend((start > 0).then_some((spot, part, start)));
        } else if fetch(conn, &[(spot, part.nonce)]).await?[0].is_some() {
            // The page of a part that was freed looks the same.
            self.damaged.extend(self.name_at(spot, part.head()).zip(Some(Damage::Page)));
        }
        Ok(())
    }

    /// The name of a part, unless another bears it.
    fn name_at(&self, spot: Spot, head: Head) -> Option<Name> {
        let place = self.indexes.find(&self.sight, head.name(spot)).ok()?;
        (place.map_or(head.birth.is_none(), |it| it == spot) && !planted!("damaged-copy-stays"))
            .then(|| head.name(spot))
    }
}

/// The unchecked head of a body that fails its checksum again, and has not been freed.
async fn damaged_head(conn: &Connection, spot: Spot) -> Result<Option<Head>, Fault> {
    let slots = [slot_of(spot)];
    let head = heads(conn, &slots).await?[0];
    let is_damaged = conn.read_parts(steps::ORPHANS, &slots).await?[0].is_none()
        && conn.reread_slots(steps::ORPHANS, &slots).await? == slots;
    Ok(is_damaged.then_some(head))
}
