//! Reading all pairs slowly, to find the damaged copies while their twins can still replace them.
//!
//! A reader tells nobody of damage, and never sees that of the copy which it does not choose.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::Mover;
use super::indexes::read_pages;
use super::sight::{fetch, slot_of, spot_of};
use keelring_protocol::connection::steps;
use keelring_protocol::layout::{Copies, GroupId, Name, PAGE_SIZE, Part, SlotState, Spot};
use keelring_protocol::{Connection, Fault, Instant};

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
    /// The list of pages. Only an operator's repair can free such a part, and may have done so.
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
    /// The groups in which it has met a damaged body since the last search for missing copies, and when the next is due.
    suspects: BTreeSet<GroupId>,
    search_at: Instant,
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
        let due = leader.now() + pause.max(REST * (leader.now() - began));
        if leader.now() >= self.pass.search_at {
            self.search().await;
        }
        due
    }

    /// A pass can take hours, so this does not wait for its end. A second repair leaves no new mark, so a repaired
    /// group is searched for as long as it lives.
    async fn search(&mut self) {
        let (began, mut groups) = (self.leader.now(), std::mem::take(&mut self.pass.suspects));
        groups.extend(self.repaired_groups().await);
        let missing = self.find_missing(&groups).await;
        self.damaged.extend(missing.into_iter().map(|name| (name, Damage::Body)));
        self.pass.search_at = began + PAUSE.max(REST * (self.leader.now() - began));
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
                if is_wreck(conn, spot).await? {
                    let place = conn.reread_slots(steps::ORPHANS, &[slot_of(spot)]).await?[0]
                        .word
                        .stamp
                        .group();
                    let group = self.leader.read_groups(|it| it.holder(conn.server, place));
                    self.indexes.wrecks.insert(spot);
                    self.pass.suspects.extend(group);
                }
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
}

/// Whether a body fails its checksum again, and has not been freed.
async fn is_wreck(conn: &Connection, spot: Spot) -> Result<bool, Fault> {
    let slots = [slot_of(spot)];
    Ok(conn.read_parts(steps::ORPHANS, &slots).await?[0].is_none()
        && conn.reread_slots(steps::ORPHANS, &slots).await? == slots)
}
