//! The header of format 11, which differs from today's in its version, its checksum, and the wardens' seat.

use keelring_protocol::layout::{Geometry, Header, checksum};
use keelring_protocol::planted;

const VERSION_AT: usize = 8;

/// An old geometry whose last seat is kept for the wardens. A further seat would move every page.
pub(super) fn with_seat_set_aside(old: Geometry) -> Geometry {
    Geometry { has_wardens_seat: old.seats > 1 && !planted!("upgrade-sets-no-seat-aside"), ..old }
}

/// The header that an upgrade writes. It is `None` unless this is a header of format 11, or that one, or what a torn
/// WRITE leaves of the two.
pub(crate) fn decode_header(bytes: &[u8]) -> Option<Header> {
    let with_version = |bytes: &[u8], version| {
        let mut whole = bytes.split_last_chunk::<4>()?.0.to_vec();
        whole[VERSION_AT] = version;
        whole.extend(checksum([], &whole).to_le_bytes());
        Some(whole)
    };
    let found = Header::decode(&with_version(bytes, 12)?).ok()?;
    let [plain, new] = [
        Geometry { has_wardens_seat: false, ..found.geometry },
        with_seat_set_aside(found.geometry),
    ]
    .map(|geometry| Header { geometry, ..found.clone() });
    // An upgrade of the last release may have been cut, which set no seat aside.
    let versions = [with_version(&plain.encode(), 11)?, plain.encode(), new.encode()];
    let is_mix = (0..bytes.len()).all(|at| versions.iter().any(|it| it[at] == bytes[at]));
    is_mix.then_some(new)
}
