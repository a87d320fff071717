//! From the frozen types to today's. When one of today's types changes, only this file follows.

use std::time::Duration;

use keelring_control::state::groups::{Exposure, ImportedGroup, ImportedGroups};
use keelring_control::state::import::Import;
use keelring_protocol::base::timing::DEFAULT_LEASE;
use keelring_protocol::council::WardenList;
use keelring_protocol::layout::{
    self, ClientId, Copies, Frame, Geometry, GroupId, GroupState, Header, Label, ServerState,
    ShareWord, Slot, SlotState, Stamp,
};
use keelring_protocol::map::import::{ImportedMap, ImportedServer};
use keelring_protocol::map::{FormatRecord, Limit, Map, RegionRun, Revision};
use keelring_protocol::planted;

use crate::old::description::{self, Description};
use crate::old::region::Areas;
use crate::old::{self, log_3, moved_parts, table, types};

/// An old geometry, with the lease and the extensions that its server is to get.
pub(crate) fn chosen_geometry(
    old: types::Geometry,
    version: u32,
    lease: Option<Duration>,
) -> types::Geometry {
    let usual = if old.lease == types::LEASE && !planted!("upgrade-keeps-the-short-lease") {
        DEFAULT_LEASE
    } else {
        old.lease
    };
    // Format 7 has no extensions. A table whose size an operator has chosen keeps that size.
    let may_grow =
        version == 7 && old.parcel_slots == old.pages / 256 + (old.pages / 16).clamp(16, 1 << 15);
    let extensions =
        if may_grow { old.pages.div_ceil(960).min(old.parcel_slots / 4) } else { old.extensions };
    types::Geometry { lease: lease.unwrap_or(usual), extensions, ..old }
}

/// A geometry with the same pages, parts and slot numbers, at the same addresses. The last seat becomes the wardens', and a
/// server that had only one gets a second.
pub(crate) fn geometry(old: types::Geometry) -> Geometry {
    let (
        at,
        types::Geometry {
            pages,
            batch,
            lanes,
            segment_len,
            parcel_slots,
            extensions,
            lease,
            quarantine,
            ..
        },
    ) = (Areas::new(old), old);
    let frame = Some(Frame {
        slots: at.table.start,
        client_groups: at.groups as u32,
        parts: at.parts,
        pages: at.pages,
    });
    let seats = old.seats.clamp(2, Geometry::SEATS_MAX);
    let mut new = Geometry {
        pages,
        batch,
        lanes,
        seats,
        segment_len,
        parcel_slots,
        extensions,
        lease,
        quarantine,
        frame,
    };
    // Each seat needs a few segments of its own. In a tiny ledger space, those must be shorter.
    while new.check().is_err() && new.segment_len > 256 {
        new.segment_len /= 2;
    }
    // And if they are the shortest already, the seats must be fewer.
    while new.check().is_err() && new.seats > 2 {
        new.seats -= 1;
    }
    new
}

/// The geometry that an upgrade gives a server which had these sizes. Only format 12 can say that it `has_grown_groups`.
pub fn upgraded_geometry(sizes: Geometry, has_grown_groups: bool) -> Geometry {
    let Geometry {
        pages,
        batch,
        lanes,
        seats,
        segment_len,
        parcel_slots,
        extensions,
        lease,
        quarantine,
        ..
    } = sizes;
    let has_wardens_seat = false;
    geometry(types::Geometry {
        pages,
        batch,
        lanes,
        seats,
        has_wardens_seat,
        has_grown_groups,
        segment_len,
        parcel_slots,
        extensions,
        lease,
        quarantine,
    })
}

pub(crate) fn header(old: &old::header::Header, chosen: types::Geometry) -> Header {
    let old::header::Header {
        server, format_id, revision, pool_id, founding, earlier_formats, ..
    } = *old;
    Header {
        pool: old.pool.clone(),
        pool_id,
        history: founding,
        server,
        format_id,
        revision,
        geometry: geometry(chosen),
        earlier_formats,
    }
}

/// The word of a slot that is empty or full.
pub(crate) fn slot(old: table::Slot) -> u64 {
    let state =
        if old.state() == table::SlotState::Full { SlotState::Full } else { SlotState::Empty };
    Slot { state, stamp: Stamp::new(old.stamp()) }.word()
}

/// The word of a share that is live or ending.
pub(crate) fn share_word(old: types::ShareWord, has_lost_a_part: bool) -> ShareWord {
    let (group, free) = (GroupId(old.group.0), ShareWord::from_word(0));
    let kinds = [types::Copies::One, types::Copies::Two].into_iter().filter(|&it| old.takes(it));
    let word = match old.state {
        types::GroupState::Live => kinds.fold(free, |word, kind| word.opened(group, copies(kind))),
        _ => free.becoming(group, GroupState::Ending),
    };
    if old.is_damaged || has_lost_a_part { word.damaged() } else { word }
}

fn copies(old: types::Copies) -> Copies {
    match old {
        types::Copies::One => Copies::One,
        types::Copies::Two => Copies::Two,
    }
}

pub(crate) fn label(types::Label { name, owner, keep, born }: types::Label) -> Label {
    Label { name, owner, keep, born }
}

pub(crate) fn spot(
    types::Spot { link: types::Link { server, slot, stamp }, format }: types::Spot,
) -> layout::Spot {
    layout::Spot { link: layout::Link { server, slot, stamp }, format }
}

fn old_spot(
    layout::Spot { link: layout::Link { server, slot, stamp }, format }: layout::Spot,
) -> types::Spot {
    types::Spot { link: types::Link { server, slot, stamp }, format }
}

pub(crate) fn index_copy(old: types::IndexCopy) -> layout::IndexCopy {
    layout::IndexCopy { root: spot(old.root), nonce: old.nonce }
}

pub(crate) fn old_index(index: layout::Index) -> moved_parts::Index {
    index
        .into_iter()
        .map(|(name, at)| ((name.forwarding, name.nonce, name.piece), old_spot(at)))
        .collect()
}

/// Where today's map has the indexes, for a server of format 11 that is upgraded late.
pub(crate) fn old_forwardings(map: &Map) -> types::Forwardings {
    let forwardings = map.forwardings().iter().map(|(&home, it)| {
        let index = it
            .latest()
            .iter()
            .map(|it| types::IndexCopy { root: old_spot(it.root), nonce: it.nonce });
        (
            home,
            types::Forwarding {
                index: index.collect(),
                has_strays: it.has_strays,
                ..types::Forwarding::default()
            },
        )
    });
    forwardings.collect()
}

fn forwarding(old: &types::Forwarding) -> layout::Forwarding {
    layout::Forwarding {
        index: old.index.iter().copied().map(index_copy).collect(),
        buckets: old.buckets,
        is_moving: old.is_moving,
        has_strays: old.has_strays,
        stray_kinds: old.stray_kinds.iter().copied().map(copies).collect(),
        doubted: old
            .doubted
            .iter()
            .map(|&(group, kind)| (GroupId(group.0), copies(kind)))
            .collect(),
    }
}

fn outdated_groups(old: &types::OutdatedGroups) -> layout::OutdatedGroups {
    old.iter().map(|(group, &has_ended)| (GroupId(group.0), has_ended)).collect()
}

fn server(old: &log_3::servers::Entry) -> ImportedServer {
    let format =
        old.format.clone().map(|log_3::FormatRecord { revision, id, place, pages, earlier }| {
            FormatRecord { revision: Revision(revision.0), id, place, pages, earlier }
        });
    ImportedServer {
        address: old.address.clone(),
        rack: old.rack.clone(),
        added: Revision(old.added.0),
        revised: Revision(old.revised.0),
        state: match old.state {
            types::ServerState::Active => ServerState::Active,
            types::ServerState::Draining => ServerState::Draining,
            types::ServerState::Removed => ServerState::Removed,
        },
        format,
        earlier_machines: old.earlier_machines.clone(),
    }
}

pub(crate) fn map(old: &log_3::Map, wardens: &WardenList) -> Map {
    let limit = |old: &log_3::rules::Limit| match *old {
        log_3::rules::Limit::Pages(pages) => Limit::Pages(pages),
        log_3::rules::Limit::Unlimited => Limit::Unlimited,
    };
    let superseded =
        old.superseded.iter().map(|it| RegionRun { format_id: it.format_id, run: it.run });
    Map::from(ImportedMap {
        history: old.founding,
        pool_id: old.pool_id,
        revision: Revision(old.revision.0),
        servers: old.servers.iter().map(|(&number, it)| (number, server(it))).collect(),
        reserved: old.reserved.clone(),
        limits: old.limits.0.iter().map(|(pattern, it)| (pattern.clone(), limit(it))).collect(),
        teams: old
            .teams
            .0
            .iter()
            .map(|(pattern, it)| (pattern.clone(), (it.limit, it.used)))
            .collect(),
        evictions: (
            old.evictions.clients().map(|it| ClientId(it.0)).collect(),
            old.evictions.forgotten,
        ),
        forwardings: old.forwardings.iter().map(|(&home, it)| (home, forwarding(it))).collect(),
        silent: old.silent.clone(),
        outdated_groups: outdated_groups(&old.outdated_groups),
        key_reload: Revision(old.key_reload.0),
        superseded: superseded.collect(),
        wardens: wardens.clone(),
    })
}

fn group(old: description::Group) -> ImportedGroup {
    let description::Group { has_name, shares, lost_on, .. } = old;
    let log_3::groups::Exposure { singles, pairs, covered, lost, may_share_racks } = old.exposure;
    let exposure = Exposure { singles, pairs, covered, lost, may_share_racks };
    ImportedGroup { label: label(old.label), has_name, shares, lost_on, exposure }
}

pub(crate) fn import(old: &Description, wardens: &WardenList) -> Import {
    let groups = ImportedGroups {
        living: old.groups.iter().map(|(id, it)| (GroupId(id.0), group(it.clone()))).collect(),
        ended: old
            .ended
            .iter()
            .map(|&(server, place, id)| (server, place, GroupId(id.0)))
            .collect(),
        outdated_groups: outdated_groups(&old.outdated_groups),
        forgotten_loss: old.forgotten_loss.clone(),
        serial: old.serial,
    };
    let geometries = old.geometries.iter().map(|(&server, &it)| (server, geometry(it))).collect();
    Import { map: map(&old.map, wardens), geometries, groups }
}

#[cfg(test)]
mod tests;
