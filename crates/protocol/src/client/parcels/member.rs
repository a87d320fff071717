//! A client's membership of a group, and the renewal of its entries.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use super::ParcelError;
use super::entries::{Change, Entry, change_all, read_each};
use crate::base::timing::SCAN_PERIOD;
use crate::layout::{EntryId, GroupRecord, GroupState, GroupWord};
use crate::{Connection, Fault, SERVERS_MAX};

/// A member leaves the renewal to the others for one scan, so a group's last renewal can be this
/// much older than its last member's end.
const RENEWAL_AGE_MAX: Duration = SCAN_PERIOD.saturating_mul(2);

/// A membership. The client renews the group for as long as this exists.
#[derive(Debug)]
pub struct Member {
    pub(super) name: String,
    keep: Duration,
    /// The most time that any of the group's entries has had left. A group whose time runs out on one
    /// server has ended, so every entry must get the longest keep time that any member has chosen.
    longest: Cell<Duration>,
    /// Which group of that name this is. It is empty until the join has found or created one.
    pub(super) record: Cell<GroupRecord>,
    places: [Cell<Option<Place>>; SERVERS_MAX],
    /// The first server on which the group was found to have ended. From then on the member
    /// creates the group nowhere, so that a closed group stays closed.
    pub(super) ended_on: Cell<Option<usize>>,
}

/// The entry that a member renews on one server.
#[derive(Clone, Copy, Debug)]
struct Place {
    format_id: u64,
    id: EntryId,
    /// Whether the entry and the group's other entries know of each other. Only then may it get parts.
    is_linked: bool,
    /// The heartbeat at our last scan or renewal.
    heartbeat: Option<u16>,
    /// The most time that the entry is known to have had.
    time: Duration,
}

impl Member {
    pub(super) fn new(name: &str, keep: Duration) -> Member {
        let (longest, record, places, ended_on) = Default::default();
        Member { name: name.into(), keep, longest, record, places, ended_on }
    }

    /// The entry into which parts may be sealed on a server. The group may have ended since.
    pub(super) fn entry_on(&self, conn: &Connection) -> Option<EntryId> {
        self.place(conn).filter(|place| place.is_linked).map(|place| place.id)
    }

    /// The format under which the member last had an entry on a server.
    pub(super) fn format_of(&self, server: usize) -> Option<u64> {
        self.places[server].get().map(|place| place.format_id)
    }

    fn place(&self, conn: &Connection) -> Option<Place> {
        self.places[conn.server].get().filter(|place| place.format_id == conn.layout.format_id)
    }

    /// Renews a live entry from now on, and makes sure that it has our keep time. Says whether the entry
    /// is ahead. All the group's entries are `known` to have had some time. A linked entry is never
    /// exchanged for another.
    pub(super) async fn settle_on(
        &self,
        conn: &Connection,
        mut entry: Entry,
        (is_linked, known): (bool, Duration),
    ) -> Result<bool, Fault> {
        let (id, format_id, first) = (entry.id(), conn.layout.format_id, entry.word);
        let (place, is_new) = match self.place(conn) {
            Some(at) if at.id == id => {
                (Place { is_linked: is_linked || at.is_linked, ..at }, false)
            }
            Some(at) if at.is_linked => return Ok(false),
            _ => (
                Place {
                    format_id,
                    id,
                    is_linked,
                    heartbeat: None,
                    time: known.max(first.time_left()),
                },
                true,
            ),
        };
        self.places[conn.server].set(Some(place));
        // Another member's renewal will do, unless that member wants less time than we do.
        while entry.word.is(id, GroupState::Live)
            && (is_new && entry.word.heartbeat == first.heartbeat
                || entry.word.time_left() < self.time(conn))
        {
            let renewal = self.renewal(conn, place, entry);
            if renewal.make(conn).await? {
                self.saw(conn, id, renewal.to, None);
                return Ok(renewal.to.is_ahead);
            }
            entry = read_each(conn, &[id]).await?[0];
        }
        if place.is_linked && !entry.word.is(id, GroupState::Live) {
            self.ended(conn.server);
        }
        Ok(entry.word.is_ahead)
    }

    /// A renewal that gives an entry a longer time marks that entry, because we may die before the
    /// other entries have the time. Every renewal gives a lease, so only more than that can be news.
    fn renewal(&self, conn: &Connection, place: Place, entry: Entry) -> Change {
        let (word, time) = (entry.word, self.time(conn));
        let known =
            place.time.max(word.time_left()).max(conn.layout.geometry.lease + RENEWAL_AGE_MAX);
        let is_news = time > known && self.ended_on.get().is_none();
        let to = word.becoming(GroupState::Live, time.max(word.time_left()));
        Change { step: "group.renew", entry, to: to.marked(word.is_ahead || is_news) }
    }

    /// Notes that the group has ended on a server, and gives the error that says so.
    pub(super) fn ended(&self, server: usize) -> ParcelError {
        if self.ended_on.get().is_none() {
            self.ended_on.set(Some(server));
            // An entry that is not linked may belong to the next group of this name.
            self.places.iter().for_each(|place| place.update(|at| at.filter(|at| at.is_linked)));
        }
        ParcelError::GroupEnded { server }
    }

    /// The time that a renewal leaves in the group's word.
    pub(super) fn time(&self, conn: &Connection) -> Duration {
        (self.keep.max(conn.layout.geometry.lease) + RENEWAL_AGE_MAX).max(self.longest.get())
    }

    /// Hears the word of one of the group's live entries.
    pub(super) fn adopt_time(&self, word: GroupWord) {
        self.longest.set(self.longest.get().max(word.time_left()));
    }

    fn saw(&self, conn: &Connection, id: EntryId, word: GroupWord, heartbeat: Option<u16>) {
        if let Some(place) = self.place(conn).filter(|place| place.id == id) {
            let time = place.time.max(word.time_left());
            self.places[conn.server].set(Some(Place { heartbeat, time, ..place }));
        }
    }
}

/// Renews each member's entry on one server, unless another member has done so since our last scan.
/// That takes two round trips for thousands of groups.
pub(super) async fn renew(conn: &Connection, members: Vec<Rc<Member>>) -> Result<(), Fault> {
    let placed = members.iter().filter_map(|member| Some((member, member.place(conn)?)));
    let placed: Vec<_> = placed.collect();
    let ids: Vec<_> = placed.iter().map(|(_, place)| place.id).collect();
    let (mut renewers, mut renewals) = (Vec::new(), Vec::new());
    for ((member, place), entry) in placed.into_iter().zip(read_each(conn, &ids).await?) {
        let (word, time) = (entry.word, member.time(conn));
        if !word.is(place.id, GroupState::Live) {
            place.is_linked.then(|| member.ended(conn.server));
            continue;
        }
        member.saw(conn, place.id, word, Some(word.heartbeat));
        place.is_linked.then(|| member.adopt_time(word));
        if place.heartbeat.is_none_or(|seen| seen == word.heartbeat) || word.time_left() < time {
            renewers.push(member);
            renewals.push(member.renewal(conn, place, entry));
        }
    }
    // A CAS that loses has met another member's renewal, or a watcher that aged the word. Either
    // way, the next scan finds out.
    let won = change_all(conn, &renewals).await?;
    for ((member, renewal), _) in renewers.iter().zip(renewals).zip(won).filter(|(_, won)| *won) {
        member.saw(conn, renewal.entry.id(), renewal.to, Some(renewal.to.heartbeat));
    }
    Ok(())
}
