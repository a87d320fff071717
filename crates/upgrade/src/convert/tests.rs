//! Any old geometry has a new one around the same parts and pages.

use super::*;
use keelring_protocol::layout::{Layout, SettingsWord};

fn old_geometries() -> impl Iterator<Item = (Geometry, bool)> {
    let mut random = fastrand::Rng::with_seed(13);
    std::iter::repeat_with(move || {
        let mut up_to = |bits: u32| {
            let most = 1 << random.u32(..=bits);
            if random.bool() { most } else { random.u32(1..=most) }
        };
        let usual = Geometry { seats: up_to(14), lanes: up_to(6), ..Geometry::new(up_to(29)) };
        let (batch, slots, segment_len) = (up_to(12), up_to(24) - 1, 1 << random.u32(8..=16));
        let old = if random.bool() { usual.with_parcel_slots(slots) } else { usual };
        let old = if random.bool() { old.with_batch(batch) } else { old };
        (if random.bool() { Geometry { segment_len, ..old } } else { old }, random.bool())
    })
}

#[test]
fn every_old_geometry_has_room_for_all_areas_the_wardens_seat_and_places_for_repairs() {
    for (old, has_grown_groups) in old_geometries().take(200_000) {
        let new = upgraded_geometry(old, has_grown_groups);
        assert_eq!(new.check(), Ok(()), "{old:?}");
        let (at, seats) = (Layout::new(new, 0), new.seats as u16);
        let labels = at.group_label(0);
        let ends_and_starts = [
            (at.client_info(seats), at.slot(0)),
            (at.slot(at.all_slots() - 1) + 8, at.group_word(0)),
            (at.group_word(at.groups as u16), labels),
            (labels + u64::from(at.labelled) * (at.group_label(1) - labels), at.body(0)),
            (at.body(at.slots()), at.part(at.slots())),
            (at.part(at.all_slots()), at.segment(0)),
            (at.segment(at.segments), at.owner(0)),
            (at.owner(at.segments), at.write_serials(0)),
            (at.write_serials(seats), at.spare_word(0)),
            (at.spare_word(seats), at.settings(0)),
            (at.settings(1) + SettingsWord::BUFFER_LEN as u64, at.page(0)),
        ];
        assert!(ends_and_starts.iter().all(|(end, start)| end <= start), "{old:?}");
        let wanted = (at.client_groups + new.parts_max()).min(65_534);
        assert!(at.groups >= wanted.min(8 * at.client_groups), "{old:?}");
        assert!(at.labelled >= at.client_groups, "{old:?}");
        // No command has ever chosen the length of a segment.
        if old.segment_len == 8192 {
            assert_eq!(new.seats, old.seats.clamp(2, Geometry::SEATS_MAX));
            let needed = Layout::new(Geometry { seats: old.seats, frame: None, ..new }, 0).segments;
            assert!(at.segments >= needed - needed / 100 - 1, "{old:?}");
        }
    }
}

/// The figures are those that the code of format 12 gives.
#[test]
fn the_frame_is_where_format_12_has_its_parts_and_pages() {
    let frame = |pages, seats, is_grown| {
        let it =
            upgraded_geometry(Geometry { seats, ..Geometry::new(pages) }, is_grown).frame.unwrap();
        (it.slots, it.client_groups, it.parts, it.pages)
    };
    assert_eq!(frame(4096, 1, false), (576, 68, 72496, 851968));
    assert_eq!(frame(16_384, 33, true), (592, 983, 471776, 4411392));
    assert_eq!(frame(1 << 26, 4097, true), (141344, 16384, 590607224, 1732878336));
}
