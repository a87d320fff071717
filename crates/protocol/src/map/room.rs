//! What fits a map's buffer, and the room that is kept for repairs and drains.
//!
//! Each server whose parts have moved needs a forwarding. From level 14 on, a map that has outgrown its plain bytes is
//! [packed](super::packed), and no command may take the room that a forwarding for every server needs then.

use keelring_verbs::Level;

use super::guess::{GUESSES_MAX, Guess};
use super::packed::{PackedEntry, PackedForwarding};
use super::rules::EVICTIONS_MAX;
use super::servers::{Entry, SERVERS_WITH_HISTORY};
use super::view::Map;
use crate::council::encode;
use crate::layout::SettingsWord;
use crate::{SERVERS_MAX, planted};

/// The bytes of a copy that servers and limits may take. The rest is kept for the index, the
/// evictions, the guesses, and the servers' earlier formats.
const ROOM: usize = SettingsWord::BUFFER_LEN
    - 1024
    - 8 * EVICTIONS_MAX
    - Guess::LEN * GUESSES_MAX
    - 3 * (32 * SERVERS_WITH_HISTORY + SERVERS_MAX);

/// The level that has packed maps.
pub(super) const PACKING: Level = Level(14);

/// The most plain bytes that a forwarding takes, apart from its doubts.
const FORWARDING_LEN: usize = 104;

/// The packed bytes of one with two copies of an index, and with three copies of different ones.
const LEAN_LEN: usize = 42;
const AMPLE_LEN: usize = 73;

/// The most servers fit if no address and rack together are longer. The limits then have what is left.
const NAMES_LEN: usize = 42;
const LIMITS_LEN: usize = ROOM - SERVERS_MAX * (Entry::FIXED_LEN + NAMES_LEN);

const FULL: &str = "the pool's map is full; unset some limits, or use shorter addresses and racks";

impl Map {
    /// Fails unless the map will fit its buffer, whatever is evicted, formatted or removed.
    pub fn expect_room(&self) -> Result<(), String> {
        let fits = self.plain_room() <= ROOM || self.is_packed() && self.packed_room(0) <= ROOM;
        fits.then_some(()).ok_or(FULL.into())
    }

    /// Fails if an operator's change of the map `before` takes room that repairs may need.
    pub(super) fn expect_room_for_repairs(&self, before: &Map) -> Result<(), String> {
        let has_outgrown = |room: fn(&Map) -> usize| room(self) > ROOM && room(self) > room(before);
        let is_short = |it: &Entry| it.address.len() + it.rack.len() <= NAMES_LEN;
        let is_always_accepted = self.servers.values().all(is_short)
            && self.reserved.values().all(|it| it.len() <= NAMES_LEN)
            && self.room_of_limits() <= LIMITS_LEN;
        let is_full = has_outgrown(Map::room_of_settings)
            || self.level() >= PACKING
                && !is_always_accepted
                && has_outgrown(|it| it.packed_room(LEAN_LEN))
                && !planted!("settings-take-the-room-for-repairs");
        (!is_full).then_some(()).ok_or(FULL.into())
    }

    /// In how many racks an index may be stored, so that every server can have one.
    pub fn index_copies(&self) -> usize {
        let is_ample = self.level() < PACKING
            || self.plain_room() + FORWARDING_LEN * self.servers.len() <= ROOM
            || self.packed_room(AMPLE_LEN) <= ROOM
            || planted!("third-index-takes-anothers-room");
        if is_ample { 3 } else { 2 }
    }

    pub(super) fn is_packed(&self) -> bool {
        self.level() >= PACKING && self.plain_room() > ROOM && !planted!("map-is-never-packed")
    }

    fn plain_room(&self) -> usize {
        let forwardings = self.forwardings.values().map(|it| FORWARDING_LEN + 8 * it.doubted.len());
        self.room_of_settings() + forwardings.sum::<usize>() + self.room_of_lists()
    }

    /// The packed bytes, if each number has a forwarding of at least this length.
    fn packed_room(&self, least: usize) -> usize {
        let servers = self.blocks().flat_map(super::packed::pack_servers).map(PackedEntry::room);
        let forwardings = self.forwardings.iter().map(PackedForwarding::new);
        let forwardings = forwardings.map(|it| encode(&it).len().saturating_sub(least));
        servers.chain(forwardings).sum::<usize>()
            + least * (self.servers.len() + self.reserved.len())
            + self.room_of_reservations()
            + self.room_of_limits()
            + self.room_of_lists()
    }

    /// The plain bytes of what operators add.
    fn room_of_settings(&self) -> usize {
        let servers = self.servers.values().map(Entry::room);
        servers.sum::<usize>() + self.room_of_reservations() + self.room_of_limits()
    }

    fn room_of_reservations(&self) -> usize {
        self.reserved.values().map(|address| Entry::FIXED_LEN + address.len()).sum()
    }

    fn room_of_limits(&self) -> usize {
        let limits = self.limits.0.keys().map(|pattern| 12 + pattern.len());
        limits.chain(self.teams.0.keys().map(|pattern| 21 + pattern.len())).sum()
    }

    fn room_of_lists(&self) -> usize {
        8 * self.outdated_groups.len()
            + 2 * self.silent.len()
            + super::RegionRun::LEN * self.superseded.len()
    }
}
