//! The bytes of one copy of the map: an index, and the sections that the index describes.
//!
//! The first section has the limits, the second the evictions, the third the forwardings, and each further one 32 servers.

use std::collections::BTreeMap;
use std::ops::Range;

use serde::Deserialize;

use super::servers::{ADDRESS_LEN_MAX, Entry, Revision};
use super::toll::Toll;
use super::view::Map;
use crate::old::bytes::{checksum, decode};
use crate::old::types::SERVERS_MAX;

/// The start of a copy.
#[derive(Deserialize)]
pub struct Index {
    pub founding: u64,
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
    /// The map in a copy, if that is whole. The `context` is the format's id and the copy's serial number.
    pub fn from_copy(bytes: &[u8], context: [u64; 2]) -> Option<Map> {
        let (index, places) = Index::decode(bytes, context)?;
        let sections: Option<Vec<_>> = places.into_iter().map(|at| bytes.get(at)).collect();
        Map::decode(&index, &sections?)
    }

    /// `None` unless these are the sections of a map that has this index.
    pub fn decode(index: &Index, sections: &[&[u8]]) -> Option<Map> {
        let is_whole = sections.iter().enumerate().all(|(at, bytes)| index.describes(at, bytes));
        let ([rules, evictions, forwardings, blocks @ ..], true) = (sections, is_whole) else {
            return None;
        };
        let ((pool_id, key_reload, reserved, limits, teams), rest) =
            postcard::take_from_bytes(rules).ok()?;
        let base = if rest.is_empty() { None } else { Some(decode(rest)?) };
        let ((forwardings, silent, outdated_groups), rest) =
            postcard::take_from_bytes(forwardings).ok()?;
        let superseded = if rest.is_empty() { Vec::new() } else { decode(rest)? };
        let mut servers = BTreeMap::new();
        for block in blocks {
            servers.extend(decode::<Vec<(usize, Entry)>>(block)?);
        }
        let (evictions, rest) = postcard::take_from_bytes(evictions).ok()?;
        let toll = if rest.is_empty() { Toll::default() } else { decode(rest)? };
        let &Index { founding, revision, .. } = index;
        Some(Map {
            founding,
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
            base,
            superseded,
            toll,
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
