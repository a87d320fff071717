//! The shorter bytes of the servers and the forwardings, for a map that would not fit its buffer otherwise.
//!
//! An address or a rack is stored as its difference from that of the server before. Random numbers are stored as bytes,
//! and an index's nonce only once.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::servers::{Entry, FormatRecord, Revision};
use crate::layout::{Copies, Forwarding, GroupId, IndexCopy, Link, ServerState, Spot};

/// A text that begins and ends with so many bytes of an earlier one.
#[derive(Serialize, Deserialize)]
struct Difference {
    head: usize,
    tail: usize,
    middle: Vec<u8>,
}

impl Difference {
    fn between(earlier: &str, text: &str) -> Difference {
        let is_same = |(one, other): &(&u8, &u8)| one == other;
        let (earlier, text) = (earlier.as_bytes(), text.as_bytes());
        let head = earlier.iter().zip(text).take_while(is_same).count();
        let ends = earlier[head..].iter().rev().zip(text[head..].iter().rev());
        let tail = ends.take_while(is_same).count();
        Difference { head, tail, middle: text[head..text.len() - tail].into() }
    }

    fn apply_to(&self, earlier: &str) -> Option<String> {
        let (head, rest) = earlier.as_bytes().split_at_checked(self.head)?;
        let tail = &rest[rest.len().checked_sub(self.tail)?..];
        String::from_utf8([head, &self.middle, tail].concat()).ok()
    }
}

/// An [`Entry`]. No change of its state makes it longer.
#[derive(Serialize, Deserialize)]
pub(super) struct PackedEntry {
    /// How many numbers lie between the entry before and this one.
    gap: usize,
    address: Difference,
    rack: Difference,
    added: Revision,
    revised: [u8; 8],
    state: ServerState,
    format: Option<PackedFormat>,
    earlier_machines: Vec<[u8; 4]>,
}

#[derive(Default, Serialize, Deserialize)]
struct PackedFormat {
    revision: Revision,
    id: [u8; 8],
    place: [u8; 8],
    pages: [u8; 4],
    earlier: Vec<[u8; 2]>,
}

impl PackedEntry {
    /// The bytes that it takes once it has a format, apart from its earlier formats.
    pub fn room(mut self) -> usize {
        self.format.get_or_insert_default().earlier.clear();
        crate::council::encode(&self).len()
    }
}

/// The servers of one section.
pub(super) fn pack_servers<'a>(
    servers: impl Iterator<Item = (&'a usize, &'a Entry)>,
) -> Vec<PackedEntry> {
    let mut last = (0, "", "");
    let pack = |(&number, entry): (&usize, &'a Entry)| {
        let Entry { address, rack, added, revised, state, format, earlier_machines } = entry;
        let before = std::mem::replace(&mut last, (number + 1, address, rack));
        PackedEntry {
            gap: number - before.0,
            address: Difference::between(before.1, address),
            rack: Difference::between(before.2, rack),
            added: *added,
            revised: revised.0.to_le_bytes(),
            state: *state,
            format: format.as_ref().map(|it| PackedFormat {
                revision: it.revision,
                id: it.id.to_le_bytes(),
                place: it.place.to_le_bytes(),
                pages: it.pages.to_le_bytes(),
                earlier: it.earlier.iter().map(|it| it.to_le_bytes()).collect(),
            }),
            earlier_machines: earlier_machines.iter().map(|it| it.to_le_bytes()).collect(),
        }
    };
    servers.map(pack).collect()
}

pub(super) fn unpack_servers(packed: Vec<PackedEntry>) -> Option<Vec<(usize, Entry)>> {
    let mut servers = Vec::<(usize, Entry)>::new();
    for it in packed {
        let (first, address, rack) =
            servers.last().map_or((0, "", ""), |(at, it)| (at + 1, &*it.address, &*it.rack));
        let entry = Entry {
            address: it.address.apply_to(address)?,
            rack: it.rack.apply_to(rack)?,
            added: it.added,
            revised: Revision(u64::from_le_bytes(it.revised)),
            state: it.state,
            format: it.format.map(|it| FormatRecord {
                revision: it.revision,
                id: u64::from_le_bytes(it.id),
                place: u64::from_le_bytes(it.place),
                pages: u32::from_le_bytes(it.pages),
                earlier: it.earlier.into_iter().map(u16::from_le_bytes).collect(),
            }),
            earlier_machines: it.earlier_machines.into_iter().map(u32::from_le_bytes).collect(),
        };
        let number = first.checked_add(it.gap).filter(|&at| at < crate::SERVERS_MAX)?;
        servers.push((number, entry));
    }
    Some(servers)
}

/// A [`Forwarding`], with its number.
#[derive(Serialize, Deserialize)]
pub(super) struct PackedForwarding {
    number: usize,
    /// From the lowest bit: whether it is moving, has strays, may have single ones, and may have paired ones.
    flags: u8,
    buckets: u32,
    index: Vec<PackedCopy>,
    doubted: BTreeSet<(GroupId, Copies)>,
}

#[derive(Serialize, Deserialize)]
struct PackedCopy {
    /// `None` if the copy before has the same.
    nonce: Option<[u8; 8]>,
    server: [u8; 2],
    format: [u8; 2],
    slot: [u8; 4],
    stamp: [u8; 4],
}

impl PackedForwarding {
    pub fn new((&number, forwarding): (&usize, &Forwarding)) -> PackedForwarding {
        let Forwarding { index, buckets, is_moving, has_strays, stray_kinds, doubted } = forwarding;
        let [singles, pairs] = [Copies::One, Copies::Two].map(|it| stray_kinds.contains(&it));
        let flags = [pairs, singles, *has_strays, *is_moving];
        let mut last = None;
        let pack = |&IndexCopy { root: Spot { link, format }, nonce }| PackedCopy {
            nonce: (last.replace(nonce) != Some(nonce)).then_some(nonce.to_le_bytes()),
            server: link.server.to_le_bytes(),
            format: format.to_le_bytes(),
            slot: link.slot.to_le_bytes(),
            stamp: link.stamp.to_le_bytes(),
        };
        PackedForwarding {
            number,
            flags: flags.into_iter().fold(0, |all, it| all << 1 | u8::from(it)),
            buckets: *buckets,
            index: index.iter().map(pack).collect(),
            doubted: doubted.clone(),
        }
    }

    pub fn unpack(self) -> Option<(usize, Forwarding)> {
        let PackedForwarding { number, flags, buckets, index, doubted } = self;
        let [is_moving, has_strays, singles, pairs] = [0, 1, 2, 3].map(|bit| flags >> bit & 1 == 1);
        let kinds = [singles.then_some(Copies::One), pairs.then_some(Copies::Two)];
        let mut last = None;
        let unpack = |it: PackedCopy| {
            last = it.nonce.map(u64::from_le_bytes).or(last);
            let [slot, stamp] = [it.slot, it.stamp].map(u32::from_le_bytes);
            let [server, format] = [it.server, it.format].map(u16::from_le_bytes);
            let root = Spot { link: Link { server, slot, stamp }, format };
            Some(IndexCopy { root, nonce: last? })
        };
        let index = index.into_iter().map(unpack).collect::<Option<_>>()?;
        let stray_kinds = kinds.into_iter().flatten().collect();
        Some((number, Forwarding { index, buckets, is_moving, has_strays, stray_kinds, doubted }))
    }
}
