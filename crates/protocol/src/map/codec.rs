//! The bytes of one copy of the map: an index, and the sections that the index describes.
//!
//! The first section has the limits, the second the evictions, the third the forwardings, and each further one 32 servers. A
//! reader fetches only the sections whose digests are new to it, so a change costs it about as much
//! in a large pool as in a small one. A *packed* copy has an empty section before those of its servers.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use super::packed::{PackedForwarding, pack_servers, unpack_servers};
use super::servers::{ADDRESS_LEN_MAX, Entry, Revision};

use super::view::Map;
use crate::SERVERS_MAX;
use crate::council::{decode, encode};
use crate::layout::checksum;

const SERVERS_IN_A_SECTION: usize = 32;

/// The start of a copy.
#[derive(Serialize, Deserialize)]
pub struct Index {
    pub history: u64,
    pub revision: Revision,
    /// The length and the digest of each section.
    sections: Vec<(u32, u64)>,
}

/// FNV-1a. A reader takes equal digests for equal sections, so a CRC would be too short.
fn digest(bytes: &[u8]) -> u64 {
    let step = |hash: u64, byte: &u8| (hash ^ u64::from(*byte)).wrapping_mul(0x100_0000_01b3);
    bytes.iter().fold(0xcbf2_9ce4_8422_2325, step)
}

impl Index {
    /// Reads the index at the start of a copy, and says where in the copy each section lies.
    pub fn decode(start: &[u8], context: [u64; 2]) -> Option<(Index, Vec<Range<usize>>)> {
        let (index, rest) = postcard::take_from_bytes::<Index>(start).ok()?;
        let len = start.len() - rest.len();
        if checksum(context, &start[..len]).to_le_bytes() != *rest.first_chunk()? {
            return None;
        }
        let mut end = len + 4;
        let place = |&(len, _): &(u32, u64)| {
            end += len as usize;
            end - len as usize..end
        };
        let places = index.sections.iter().map(place).collect();
        Some((index, places))
    }

    /// Whether these are the bytes of the section with this number.
    pub fn describes(&self, section: usize, bytes: &[u8]) -> bool {
        self.sections[section] == (bytes.len() as u32, digest(bytes))
    }
}

impl Map {
    pub fn sections(&self) -> Vec<Vec<u8>> {
        // Every level begins its first section with the level, so that an older release can say what it lacks.
        let rules = encode(&(
            self.level,
            self.pool_id,
            self.key_reload,
            &self.reserved,
            &self.limits,
            &self.teams,
            &self.wardens,
            &self.guesses,
        ));
        let (evictions, lists) =
            (encode(&self.evictions), (&self.silent, &self.outdated_groups, &self.superseded));
        if self.is_packed() {
            let forwardings = Vec::from_iter(self.forwardings.iter().map(PackedForwarding::new));
            let first = [rules, evictions, encode(&(forwardings, lists)), Vec::new()];
            let servers = self.blocks().map(|it| encode(&pack_servers(it)));
            return first.into_iter().chain(servers).collect();
        }
        let servers = self.blocks().map(|it| encode(&Vec::from_iter(it)));
        [rules, evictions, encode(&(&self.forwardings, lists))].into_iter().chain(servers).collect()
    }

    /// The servers of each section.
    pub(super) fn blocks(&self) -> impl Iterator<Item = impl Iterator<Item = (&usize, &Entry)>> {
        let end = self.servers.last_key_value().map_or(0, |(last, _)| last + 1);
        let block = |first| self.servers.range(first..first + SERVERS_IN_A_SECTION);
        (0..end).step_by(SERVERS_IN_A_SECTION).map(block)
    }

    /// The index's checksum covers `context`, which names the format and the copy's serial number.
    pub fn encode(&self, context: [u64; 2]) -> Vec<u8> {
        let bodies = self.sections();
        let sections = bodies.iter().map(|body| (body.len() as u32, digest(body))).collect();
        let mut out = encode(&Index { history: self.history, revision: self.revision, sections });
        out.extend(checksum(context, &out).to_le_bytes());
        out.extend(bodies.concat());
        out
    }

    /// `None` unless these are the sections of a map that has this index.
    pub fn decode(index: &Index, sections: &[&[u8]]) -> Option<Map> {
        let is_whole = sections.iter().enumerate().all(|(at, bytes)| index.describes(at, bytes));
        let ([rules, evictions, forwardings, blocks @ ..], true) = (sections, is_whole) else {
            return None;
        };
        let (level, pool_id, key_reload, reserved, limits, teams, wardens, guesses) =
            decode(rules)?;
        let mut servers = BTreeMap::new();
        let (forwardings, (silent, outdated_groups, superseded)) = if let [[], blocks @ ..] = blocks
        {
            for block in blocks {
                servers.extend(unpack_servers(decode(block)?)?);
            }
            let (packed, lists) = decode::<(Vec<_>, _)>(forwardings)?;
            (packed.into_iter().map(PackedForwarding::unpack).collect::<Option<_>>()?, lists)
        } else {
            for block in blocks {
                servers.extend(decode::<Vec<(usize, Entry)>>(block)?);
            }
            decode(forwardings)?
        };
        let evictions = decode(evictions)?;
        let &Index { history, revision, .. } = index;
        Some(Map {
            history,
            pool_id,
            revision,
            servers,
            reserved,
            limits,
            teams,
            evictions,
            forwardings,
            silent,
            outdated_groups,
            key_reload,
            superseded,
            guesses,
            level,
            wardens,
        })
        .filter(Map::is_plausible)
    }

    /// No writer stores a control character, and a command would print it to a terminal.
    fn is_plausible(&self) -> bool {
        let places = self.servers.values().flat_map(|entry| [&entry.address, &entry.rack]);
        let mut texts = places
            .chain(self.reserved.values())
            .chain(self.limits.0.keys())
            .chain(self.teams.0.keys());
        texts.all(|text| text.len() <= ADDRESS_LEN_MAX && !text.contains(char::is_control))
            && self.servers.keys().chain(self.reserved.keys()).all(|&server| server < SERVERS_MAX)
    }
}
