//! What a client tells the wardens through the seats that it can renew, in case it does not reach them.
//!
//! A [`SeatNote`] pleads for the client's late seats on other servers. Only a change of the note counts as a plea, so a
//! crash leaves nothing that keeps a seat. A note also says how distant the client is, and so how long a restarted node
//! must run before the client can be back.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use keelring_verbs::WorkList;

use crate::council::pleas::SeatId;
use crate::layout::SeatNote;
use crate::{Connection, planted};

/// So many seats have their turn at each tick. The wardens may be unable to read some of their servers.
const SEATS_PER_TICK: usize = 3;

/// A nearer client says nothing of its distance.
const DISTANT: Duration = Duration::from_millis(50);

/// A seat's note as we last saw it, which is `None` while a CAS is under way.
type Seen = Rc<Cell<Option<SeatNote>>>;

#[derive(Default)]
pub(super) struct SeatNotes {
    seen: RefCell<BTreeMap<usize, Seen>>,
    turn: Cell<usize>,
    /// The seats that were late at the last tick, in order.
    were_late: RefCell<Vec<SeatId>>,
}

impl SeatNotes {
    /// Hears that we have taken another seat on a server.
    pub fn forget(&self, server: usize) {
        self.seen.borrow_mut().remove(&server);
    }

    /// Gives a job for each note that is due, among those of the seats that are being renewed.
    pub fn due(
        &self,
        client: u64,
        mut timely: Vec<(Rc<Connection>, u16)>,
        late: Vec<SeatId>,
    ) -> Vec<impl Future<Output = ()> + use<>> {
        // Nobody reads a plea for a seat that is late only for a moment, as each new one is.
        let earlier = self.were_late.replace(late.clone());
        let late =
            Rc::<[_]>::from_iter(late.into_iter().filter(|it| earlier.binary_search(it).is_ok()));
        let first = self.turn.replace(self.turn.get().wrapping_add(SEATS_PER_TICK));
        let first = first.checked_rem(timely.len()).unwrap_or(0);
        timely.rotate_left(first);
        let job = |(conn, seat): (Rc<Connection>, u16)| {
            let blank = || Rc::new(Cell::new(Some(SeatNote::default())));
            let seen = self.seen.borrow_mut().entry(conn.server).or_insert_with(blank).clone();
            let (told, distance) =
                (seen.get()?.distance(client), conn.round_trips.get().shortest());
            let has_moved = distance.max(told) >= DISTANT
                && !(told / 2..told * 5 / 4).contains(&distance)
                && !planted!("client-hides-its-distance");
            let pleads = !late.is_empty() && !planted!("no-plea-in-seats");
            let late = late.clone();
            let next = move |note: SeatNote| {
                note.next(client, distance, late.iter().map(|it| (it.server, it.seat)))
            };
            (pleads || has_moved).then(|| replace(conn, seat, seen, next))
        };
        timely.into_iter().take(SEATS_PER_TICK).filter_map(job).collect()
    }
}

/// The first CAS may only find out what the note is.
async fn replace(conn: Rc<Connection>, seat: u16, seen: Seen, next: impl Fn(SeatNote) -> SeatNote) {
    let Some(mut note) = seen.take() else { return };
    for _ in 0..2 {
        let mut work = WorkList::labelled("note");
        let found = work.cas(conn.layout.spare_word(seat), note.0, next(note).0);
        let Ok(replies) = conn.post(work).await else { break };
        if replies.word(found) == note.0 {
            note = next(note);
            break;
        }
        note = SeatNote(replies.word(found));
    }
    seen.set(Some(note));
}
