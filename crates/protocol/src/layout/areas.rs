//! Where each area of a region begins.
//!
//! A format puts the areas one behind another. An upgrade must leave the parts and the pages where they are, so an
//! upgraded server's geometry has a [`Frame`], and the other areas share the room before and between those two.

use serde::{Deserialize, Serialize};

use super::{ClientInfo, Geometry, Label, Layout, PAGE_SIZE, Part, SettingsWord, Stamp};
use super::{body, seat_area, share};

const PAGE: u64 = PAGE_SIZE as u64;

/// The most groups for which clients can open shares on one server.
const CLIENT_GROUPS_MAX: u32 = 1 << 14;

/// The bytes that each seat has at the start of the region: four words and a client info.
const SEAT_LEN: u64 = 4 * 8 + ClientInfo::LEN as u64;
const SERIALS_LEN: u64 = 8 * Layout::WRITE_SERIALS as u64;

/// The bytes just before the pages: the copies of the map.
const SETTINGS_LEN: u64 = SettingsWord::BUFFERS as u64 * SettingsWord::BUFFER_LEN as u64;

/// What an upgraded server keeps of its earlier layout, because references and parts depend on it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Frame {
    /// The number of slots in the ring, which is also the number of the parcel table's first slot.
    pub slots: u32,
    /// For how many groups clients can open shares.
    pub client_groups: u32,
    /// The address of the first part.
    pub parts: u64,
    /// The address of the first page.
    pub pages: u64,
}

/// Hands out consecutive addresses.
struct Cursor(u64);

impl Cursor {
    /// The address of so many items of this length.
    fn take(&mut self, count: u32, len: u64) -> u64 {
        let start = self.0;
        self.0 += u64::from(count) * len;
        start
    }
}

/// The slots that each lane needs for batches that are half full.
fn half_batches(geometry: Geometry) -> u32 {
    (2 * geometry.pages.div_ceil(geometry.batch)).div_ceil(geometry.lanes)
}

/// A server has a place for every slot of its table on top of those for clients, so a repair that finds a slot also
/// finds a place.
fn groups_wanted(geometry: Geometry, client_groups: u32) -> u32 {
    (client_groups + geometry.parts_max()).min(Stamp::PLACES_MAX)
}

impl Layout {
    /// Lays out a geometry that has passed [`Geometry::check`].
    pub fn new(geometry: Geometry, format_id: u64) -> Layout {
        let layout = match geometry.frame {
            Some(frame) => Layout::within(geometry, frame).expect("the geometry was checked"),
            None => Layout::in_a_row(geometry),
        };
        Layout { format_id, ..layout }
    }

    fn in_a_row(geometry: Geometry) -> Layout {
        let Geometry { batch, lanes, seats, segment_len, parcel_slots, .. } = geometry;
        // Batches are at least half full, except for those that entered a shallow lane. Half of the
        // slack is for those short batches, and half for slots that are claimed or quarantined.
        let slack = half_batches(geometry) / 16 + seats / (2 * lanes) + 4;
        let lane_len = half_batches(geometry) + slack;
        let (slots, segments) = (lane_len * lanes, seat_area::ledger_segments(geometry));
        let client_groups = geometry.parts_max().div_ceil(4).min(CLIENT_GROUPS_MAX);
        let groups = groups_wanted(geometry, client_groups);

        let mut at = Cursor(Self::LEASE_WORDS);
        at.take(seats, SEAT_LEN);
        Layout {
            geometry,
            format_id: 0,
            lane_len,
            shallow: slack / 2,
            segments,
            groups,
            client_groups,
            labelled: groups,
            write_serials: at.take(seats, SERIALS_LEN),
            spare_words: at.take(seats, 8),
            slot_words: at.take(slots + parcel_slots, 8),
            owner_words: at.take(segments, 8),
            group_words: at.take(groups, share::WORDS_LEN as u64),
            labels: at.take(groups, Label::LEN as u64),
            bodies: at.take(slots, body::len(batch) as u64),
            parts: at.take(parcel_slots, Part::LEN as u64),
            ledgers: {
                at.0 = at.0.next_multiple_of(PAGE);
                at.take(segments, segment_len.into())
            },
            settings: {
                at.0 = at.0.next_multiple_of(PAGE);
                at.take(1, SETTINGS_LEN)
            },
            pages: at.0,
        }
    }

    /// The layout of an upgraded server, unless its frame is too tight.
    ///
    /// Before the parts, each place for clients has a label. Then come as many further places as fit, and then labels
    /// for those. The ledgers get what is left between the parts and the pages.
    pub(super) fn within(geometry: Geometry, frame: Frame) -> Option<Layout> {
        let Geometry { batch, lanes, seats, segment_len, parcel_slots, .. } = geometry;
        let Frame { slots, client_groups, parts, pages } = frame;
        let slack = (slots / lanes).checked_sub(half_batches(geometry))?;
        let is_aligned = slots % lanes == 0 && parts % 8 == 0 && pages % PAGE == 0;
        let is_in_range =
            slots < 1 << 31 && client_groups <= CLIENT_GROUPS_MAX && parts.max(pages) < 1 << 40;
        (is_aligned && is_in_range && slack >= 4).then_some(())?;

        let mut front = Cursor(Self::LEASE_WORDS);
        front.take(seats, SEAT_LEN);
        let slot_words = front.take(slots + parcel_slots, 8);
        let bodies = parts.checked_sub(u64::from(slots) * body::len(batch) as u64)?;
        let room = bodies.checked_sub(front.0 + u64::from(client_groups) * Label::LEN as u64)?;
        let groups = (room / share::WORDS_LEN as u64)
            .min(groups_wanted(geometry, client_groups).into()) as u32;
        let group_words = front.take(groups, share::WORDS_LEN as u64);

        let mut back =
            Cursor((parts + u64::from(parcel_slots) * Part::LEN as u64).next_multiple_of(PAGE));
        let settings = pages.checked_sub(SETTINGS_LEN)?;
        let room = settings.checked_sub(back.0 + u64::from(seats) * (SERIALS_LEN + 8))?;
        let segments = (room / (u64::from(segment_len) + 8))
            .min(seat_area::ledger_segments(geometry).into()) as u32;
        (groups >= client_groups && segments >= 4 * seats).then(|| Layout {
            geometry,
            format_id: 0,
            lane_len: slots / lanes,
            shallow: slack / 2,
            segments,
            groups,
            client_groups,
            labelled: ((bodies - front.0) / Label::LEN as u64).min(groups.into()) as u32,
            slot_words,
            group_words,
            labels: front.0,
            bodies,
            parts,
            ledgers: back.take(segments, segment_len.into()),
            owner_words: back.take(segments, 8),
            write_serials: back.take(seats, SERIALS_LEN),
            spare_words: back.take(seats, 8),
            settings,
            pages,
        })
    }
}
