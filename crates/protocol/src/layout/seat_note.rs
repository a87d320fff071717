//! What a client tells the wardens through a seat, since it may not reach them.

use std::time::Duration;

use keelring_verbs::Level;

use super::checksum;

/// A word beside a seat, which only a CAS changes. A wrong note can only delay the reclaim of a seat.
///
/// | bits | content |
/// |---|---|
/// | 63..56 | the low bits of the client's id, since an earlier holder's note stays |
/// | 55..48 | the client's round trip to this server |
/// | 47..40 | a count of its notes |
/// | 39..0 | a Bloom filter of its seats on other servers for which it pleads |
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SeatNote(pub u64);

const DISTANCE_STEP: Duration = Duration::from_millis(10);
const FILTER_BITS: u32 = 40;

/// The two bits of a filter that stand for a client's seat on a server.
fn bits(client: u64, (server, seat): (usize, u16)) -> u64 {
    let hash = checksum([client, server as u64, seat.into()], &[]);
    1 << (hash % FILTER_BITS) | 1 << (hash / FILTER_BITS % FILTER_BITS)
}

impl SeatNote {
    /// The level that has brought the notes.
    pub const LEVEL: Level = Level(14);

    /// The note that a client puts in the place of this one. It pleads for the `late` seats, each with its server.
    pub fn next(
        self,
        client: u64,
        distance: Duration,
        late: impl Iterator<Item = (usize, u16)>,
    ) -> SeatNote {
        let [_, _, count, ..] = self.0.to_be_bytes();
        let steps = distance.div_duration_f64(DISTANCE_STEP) as u8;
        let head = u64::from_be_bytes([client as u8, steps, count.wrapping_add(1), 0, 0, 0, 0, 0]);
        SeatNote(late.fold(head, |note, seat| note | bits(client, seat)))
    }

    /// How far this client is from the server. That is zero if it has not said.
    pub fn distance(self, client: u64) -> Duration {
        let [author, steps, ..] = self.0.to_be_bytes();
        DISTANCE_STEP * u32::from(if author == client as u8 { steps } else { 0 })
    }

    /// Whether this client may have pleaded here for a seat on a server.
    pub fn pleads_for(self, client: u64, seat: (usize, u16)) -> bool {
        self.0.to_be_bytes()[0] == client as u8 && !self.0 & bits(client, seat) == 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_note_speaks_only_for_its_client_and_seldom_for_a_seat_that_it_does_not_name() {
        let far = Duration::from_millis(400);
        let note = SeatNote::default().next(7, far, [(3, 9)].into_iter());
        assert!(note.pleads_for(7, (3, 9)) && !note.pleads_for(8, (3, 9)));
        assert_eq!([7, 8].map(|client| note.distance(client)), [far, Duration::ZERO]);
        assert!((0..1_000).filter(|&seat| note.pleads_for(7, (3, seat))).count() < 10);
        assert_ne!(note.next(7, far, [(3, 9)].into_iter()), note);
    }
}
