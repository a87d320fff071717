//! The geometry that a server of format 7, 11 or 12 gets when it is upgraded in place.

use super::{Frame, Geometry};

impl Geometry {
    /// Takes this for the fields of an old header, whose `seats` count the wardens' seat if it had one. Gives a
    /// geometry with the same pages, parts and slot numbers, at the same addresses. Only format 12 can have a header that
    /// says `has_grown_groups`.
    ///
    /// The last seat becomes the wardens'. A server that had only one gets a second.
    pub fn upgraded(self, has_grown_groups: bool) -> Geometry {
        let [pages, batch, lanes, seats, segment_len, parcel_slots] =
            [self.pages, self.batch, self.lanes, self.seats, self.segment_len, self.parcel_slots]
                .map(u64::from);
        let half_batches = (2 * pages.div_ceil(batch)).div_ceil(lanes);
        let slots = lanes * (half_batches + half_batches / 16 + seats / (2 * lanes) + 4);
        let record_max = 12 * pages.min(64 * batch) + 2 * pages.min(1 << 16) + 1024;
        let ledger_bytes = 8 * pages + seats * 12 * pages.min(1024) + 4 * record_max;
        let segments = ledger_bytes.div_ceil(segment_len - 64) + 5 * seats;
        let parts_max = if has_grown_groups { self.parts_max().into() } else { parcel_slots };
        let groups = parts_max.div_ceil(4).min(1 << 14);

        let words = 8 * (slots + parcel_slots + segments);
        let bodies = (8 + 4 * batch).next_multiple_of(8) * slots;
        let parts = 4096 + 384 * seats + words + 288 * groups + bodies;
        let ledgers = (parts + 1280 * parcel_slots + 72 * groups).next_multiple_of(4096);
        let first_page = (ledgers + segments * segment_len + (240 << 10)).next_multiple_of(4096);

        let frame =
            Frame { slots: slots as u32, client_groups: groups as u32, parts, pages: first_page };
        let seats = self.seats.clamp(2, Geometry::SEATS_MAX);
        let mut new = Geometry { seats, frame: Some(frame), ..self };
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
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::layout::{Label, Layout, SettingsWord, seat_area};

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
            let new = old.upgraded(has_grown_groups);
            assert_eq!(new.check(), Ok(()), "{old:?}");
            let (at, seats) = (Layout::new(new, 0), new.seats as u16);
            let labels = at.group_label(0);
            let ends_and_starts = [
                (at.client_info(seats), at.slot(0)),
                (at.slot(at.all_slots() - 1) + 8, at.group_word(0)),
                (at.group_word(at.groups as u16), labels),
                (labels + u64::from(at.labelled) * Label::LEN as u64, at.body(0)),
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
                let needed = seat_area::ledger_segments(Geometry { seats: old.seats, ..new });
                assert!(at.segments >= needed - needed / 100 - 1, "{old:?}");
            }
        }
    }

    /// The figures are those that the code of format 12 gives.
    #[test]
    fn the_frame_is_where_format_12_has_its_parts_and_pages() {
        let frame = |pages, seats, is_grown| {
            let it = Geometry { seats, ..Geometry::new(pages) }.upgraded(is_grown).frame.unwrap();
            (it.slots, it.client_groups, it.parts, it.pages)
        };
        assert_eq!(frame(4096, 1, false), (576, 68, 72496, 851968));
        assert_eq!(frame(16_384, 33, true), (592, 983, 471776, 4411392));
        assert_eq!(frame(1 << 26, 4097, true), (141344, 16384, 590607224, 1732878336));
    }
}
