//! A client's membership of a group, and the renewal of its entries.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::{select, try_join, try_join_all};
use keelring_verbs::{SILENCE_MAX, Silence, WORK_LIST_VERBS_MAX};

use super::calls::EXTENSIONS_MAX;
use super::directory::read_records;
use super::ending::closed;
use super::entries::{Change, Entry, read_each, read_entries, read_names, try_all};
use crate::base::timing::{PAUSE, PROBE_AFTER, SCAN_PERIOD};
use crate::client::parcels::ParcelError;
use crate::layout::{EntryId, GROUP_SERVERS, GroupRecord, GroupState, GroupWord, TIME_STEP};
use crate::{Connection, Fault, Instant};

/// A member leaves the renewal to the others for one scan, so a group's last renewal can be this
/// much older than its last member's end.
const RENEWAL_AGE_MAX: Duration = SCAN_PERIOD.saturating_mul(2);

/// A repeated renewal tries so many ages of a word, which span a pause and a scan.
const GUESSES_MAX: usize = 26;

/// Renewals are not paced, so all of one scan's repeats together try no more than this.
const ALL_GUESSES_MAX: usize = 512;

/// The same for renewals that are no repeats, but may have waited out a pause.
const FIRST_GUESSES_MAX: usize = 2 * GUESSES_MAX;

/// So many groups can each try every age, and so outlast pauses that leave no time for a repeat.
pub(super) const GROUPS_IN_A_TRAIN: usize = ALL_GUESSES_MAX / GUESSES_MAX;

/// A turn of renewals should occupy the link for this long. It has at least so many groups.
const TURN_TIME: Duration = Duration::from_millis(400);
const TURN_LEN_MIN: usize = 64;

/// More groups than one turn has last for at least so many rounds of renewals.
const ROUNDS_KEPT: u32 = 6;

/// A membership. The client renews the group for as long as this exists.
#[derive(Debug)]
pub struct Member {
    pub(crate) name: String,
    keep: Duration,
    /// The longest keep time that the group is known to have.
    longest: Cell<Duration>,
    /// Which group of that name this is. It is empty until the join has found or created one.
    pub(super) record: Cell<GroupRecord>,
    /// Whether the join has found or created its group. That is never chosen again.
    pub(super) is_bound: Cell<bool>,
    /// Whether the member has closed the group, or seen it closed. It then finishes the close.
    pub(super) is_closed: Cell<bool>,
    /// Whether the member has begun a close, and has not yet seen that the group has ended.
    pub(super) is_close_pending: Cell<bool>,
    places: [Cell<Option<Place>>; GROUP_SERVERS],
    /// The first server on which the group was found closed, or without any entry. From then on the
    /// member creates the group nowhere, so that a closed group stays closed.
    pub(super) ended_on: Cell<Option<usize>>,
}

/// The entry that a member renews on one server.
#[derive(Clone, Copy, Debug)]
struct Place {
    format_id: u64,
    id: EntryId,
    /// Whether the entry and the group's other entries know of each other. Only then may it get parts.
    is_linked: bool,
    /// Whether a scan has found that the entry is no longer live.
    is_over: bool,
    /// The heartbeat at our last scan or renewal.
    heartbeat: Option<u16>,
}

impl Member {
    pub(super) fn new(name: &str, keep: Duration) -> Member {
        let (longest, record, is_bound, is_closed, is_close_pending, places, ended_on) =
            Default::default();
        Member {
            name: name.into(),
            keep,
            longest,
            record,
            is_bound,
            is_closed,
            is_close_pending,
            places,
            ended_on,
        }
    }

    /// The entry into which parts may be sealed on a server. The group may have ended since.
    pub(crate) fn entry_on(&self, conn: &Connection) -> Option<EntryId> {
        self.place(conn).filter(|place| place.is_linked).map(|place| place.id)
    }

    /// The format under which the member last had an entry on a server.
    pub(crate) fn format_of(&self, server: usize) -> Option<u64> {
        self.places.get(server)?.get().map(|place| place.format_id)
    }

    fn place(&self, conn: &Connection) -> Option<Place> {
        self.places.get(conn.server)?.get().filter(|place| place.format_id == conn.layout.format_id)
    }

    /// Renews an entry from now on. It replaces any other on its server, unless that one is linked.
    pub(super) fn hold(&self, conn: &Connection, id: EntryId, is_linked: bool) {
        let format_id = conn.layout.format_id;
        let new = Place { format_id, id, is_linked, is_over: false, heartbeat: None };
        let place = match self.place(conn) {
            Some(at) if at.id == id => Place { is_linked: is_linked || at.is_linked, ..at },
            Some(at) if at.is_linked => at,
            _ => new,
        };
        self.places[conn.server].set(Some(place));
    }

    /// Makes sure that an entry has just been renewed for our keep time, and says whether it was live.
    pub(super) async fn settle_on(
        &self,
        conn: &Connection,
        mut entry: Entry,
    ) -> Result<bool, Fault> {
        let (id, first) = (entry.id(), entry.word);
        let is_new = self.place(conn).is_none_or(|at| at.id != id);
        self.hold(conn, id, false);
        // Another member's renewal will do, unless that member wants less time than we do.
        while entry.word.is(id, GroupState::Live)
            && (is_new && entry.word.heartbeat == first.heartbeat
                || entry.word.time_left() < self.time(conn))
        {
            // The renewal of a closed member is a close, and this entry may be the next group's.
            if self.is_closed.get() {
                return Ok(false);
            } else if self.renewal(conn, entry).make(conn).await? {
                break;
            }
            entry = read_each(conn, &[id]).await?[0];
        }
        Ok(entry.word.is(id, GroupState::Live))
    }

    fn renewal(&self, conn: &Connection, entry: Entry) -> Change {
        let (word, time) = (entry.word, self.time(conn).max(entry.word.time_left()));
        match self.is_closed.get() {
            true => Change { step: "group.end", entry, to: closed(word) },
            false => {
                Change { step: "group.renew", entry, to: word.becoming(GroupState::Live, time) }
            }
        }
    }

    /// Notes that an entry is no longer live. Unless it was closed, the group goes on without it.
    pub(super) fn lose(&self, server: usize) {
        self.places[server].update(|at| at.map(|at| Place { is_linked: false, ..at }));
    }

    /// Notes that the group has been closed on a server.
    pub(super) fn closed(&self, server: usize) {
        self.ended(server);
        self.is_closed.set(true);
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
        self.keep.max(self.longest.get()).max(conn.layout.geometry.lease) + RENEWAL_AGE_MAX
    }

    /// Hears of a keep time that the group has.
    pub(super) fn adopt_keep(&self, keep: Duration) {
        self.longest.set(self.longest.get().max(keep));
    }

    /// Hears the word of one of the group's live entries.
    pub(super) fn adopt_time(&self, word: GroupWord) {
        self.adopt_keep(word.time_left().saturating_sub(RENEWAL_AGE_MAX));
    }

    fn saw(&self, conn: &Connection, id: EntryId, heartbeat: u16) {
        if let Some(place) = self.place(conn).filter(|place| place.id == id) {
            self.places[conn.server].set(Some(Place { heartbeat: Some(heartbeat), ..place }));
        }
    }
}

/// Finds the entries on a server that its members do not renew yet, and gives those members.
///
/// A record may name such an entry, if the server was silent at the join. Otherwise another member may have
/// added one. An extension finds that too, but too many would wait for each other until the entries expire.
pub(super) async fn find_unplaced(
    conn: &Connection,
    mut members: Vec<Rc<Member>>,
) -> Result<Vec<Rc<Member>>, Fault> {
    let is_unplaced = |member: &Member| {
        let is_running = member.is_bound.get() && member.ended_on.get().is_none();
        is_running && member.place(conn).is_none_or(|at| at.is_over)
    };
    members.retain(|member| is_unplaced(member));
    let token = |member: &Member| {
        let token = member.record.get().token(conn.server).filter(|_| member.place(conn).is_none());
        token.filter(|token| token.is_of_format(conn.layout.format_id))
    };
    let wanted = BTreeSet::from_iter(members.iter().filter_map(|member| token(member)));
    let are_many = members.len() > EXTENSIONS_MAX;
    if wanted.is_empty() && !are_many {
        return Ok(Vec::new());
    }
    let mut entries = read_entries(conn).await?;
    let is_named = |at: &Entry| wanted.contains(&conn.layout.token(at.id()));
    entries.retain(|at| at.word.state == GroupState::Live && (is_named(at) || are_many));
    let unnamed = Vec::from_iter(entries.iter().filter(|at| !is_named(at)).copied());
    let (names, records) =
        try_join(read_names(conn, &entries), read_records(conn, &unnamed)).await?;
    let records = BTreeMap::from_iter(records.iter().map(|at| (at.entry.number, &at.record)));
    let mut by_name = BTreeMap::<_, Vec<_>>::new();
    for (entry, name) in entries.iter().zip(&names) {
        by_name.entry(name.as_deref()).or_default().push(entry);
    }
    members.retain(|member| {
        let is_its = |at: &&&Entry| {
            token(member) == Some(conn.layout.token(at.id()))
                || records.get(&at.number).is_some_and(|it| it.is_linked_to(&member.record.get()))
        };
        let found = by_name.get(&Some(&*member.name)).and_then(|all| all.iter().find(is_its));
        found.filter(|_| is_unplaced(member)).map(|at| member.hold(conn, at.id(), false)).is_some()
    });
    Ok(members)
}

/// Renews each member's entry on one server, unless another member has done so since our last scan.
/// That takes two round trips for any number of groups, and neither is paced. Gives the marked entries,
/// whose new heartbeats need a date.
///
/// If the link has proved too narrow for that, some groups are renewed at a time. Longer lists would hold up
/// the client's own lease, and watchers would age each word between its READ and its CAS.
///
/// If a round of renewals takes long, the groups get a longer keep time, or they would expire between two rounds.
pub(super) async fn renew(
    conn: &Connection,
    members: Vec<Rc<Member>>,
    pace: &Pace,
) -> Result<Vec<Entry>, Fault> {
    if members.len() <= TURN_LEN_MIN {
        return renew_together(conn, &members, &Pace::default()).await;
    }
    let (mut marked, mut rest) = (Vec::new(), &members[..]);
    while !rest.is_empty() {
        let (turn, later) = rest.split_at(pace.turn_len().min(rest.len()));
        let (len, cost) = (turn.len() as u32, pace.costs.get()[0]);
        // A round that keeps the link busy can meet a pause in each of its turns, before we have timed any.
        let busy = pace.cost() * members.len() as u32;
        let turns = if busy > TURN_TIME / 4 { 1.0 + busy.div_duration_f64(TURN_TIME) } else { 0.0 };
        let round = pace.rounds.get().into_iter().min().unwrap_or_default();
        let keep = ROUNDS_KEPT * round.max(PAUSE.mul_f64(turns.min(3.0)));
        turn.iter().for_each(|at| at.adopt_keep(keep));
        let lists =
            turn.chunks(WORK_LIST_VERBS_MAX - 1).map(|list| renew_together(conn, list, pace));
        let known = pace.cost();
        // If this turn never ends, it may have been too long for its session.
        pace.costs.set([2 * SILENCE_MAX / len, cost]);
        let began = conn.now();
        // For how long the turn has lasted, with and without our own pauses.
        let awake = RefCell::new(Silence::new(began, 2 * PROBE_AFTER));
        let times = || (conn.now() - began, awake.borrow_mut().look(conn.now()));
        let ticking = async {
            loop {
                conn.sleep(PROBE_AFTER).await;
                times();
            }
        };
        // This READ goes ahead of the lists, and so measures the distance.
        let distance = async { conn.read_counters().await.map(|()| times()) };
        let work = try_join(distance, try_join_all(lists));
        let (distance, found) = select(pin!(work), pin!(ticking)).await.factor_first().0?;
        marked.extend(found.concat());
        let (took, ran) = times();
        // A turn with a pause of ours shows only the least that it has cost. Short turns would each meet a pause.
        let measured = match took > ran + TURN_TIME {
            true => known.max(ran.saturating_sub(2 * distance.1) / len),
            false => took.saturating_sub(2 * distance.0) / len,
        };
        pace.costs.set([measured, cost]);
        pace.rounds.update(|[last, _]| [took * members.len() as u32 / len, last]);
        rest = later;
    }
    Ok(marked)
}

/// What the last two turns of renewals have shown of one server's link. One slow turn may have been a pause,
/// so the quicker one counts.
#[derive(Default)]
pub(super) struct Pace {
    /// The time that each group took, beyond the link's distance.
    costs: Cell<[Duration; 2]>,
    /// How long a whole round would have taken at that pace.
    rounds: Cell<[Duration; 2]>,
    /// Whether the link was narrow at the last READ that met no pause. A pause makes any link seem narrow.
    is_narrow: Cell<bool>,
}

impl Pace {
    fn cost(&self) -> Duration {
        self.costs.get().into_iter().min().unwrap_or_default()
    }

    /// How many groups the next turn may renew.
    fn turn_len(&self) -> usize {
        (TURN_TIME.div_duration_f64(self.cost()) as usize).max(TURN_LEN_MIN)
    }
}

/// Whether so many round trips have taken over a scan longer than the link needs, as they do across a pause.
pub(super) fn was_held_up(conn: &Connection, began: Instant, round_trips: u32) -> bool {
    // In a train of pauses, every round trip that we measure may include one.
    conn.now() - began > round_trips * conn.round_trips.get().least.min(SCAN_PERIOD) + SCAN_PERIOD
}

async fn renew_together(
    conn: &Connection,
    members: &[Rc<Member>],
    pace: &Pace,
) -> Result<Vec<Entry>, Fault> {
    let placed = members.iter().filter_map(|member| Some((member, member.place(conn)?)));
    let placed: Vec<_> = placed.collect();
    let ids: Vec<_> = placed.iter().map(|(_, place)| place.id).collect();
    let (mut renewers, mut renewals, read_at) = (Vec::new(), Vec::new(), conn.now());
    let (entries, has_paused) = conn.notice_pauses(read_each(conn, &ids)).await;
    for ((member, place), entry) in placed.into_iter().zip(entries?) {
        let (word, time) = (entry.word, member.time(conn));
        if !word.is(place.id, GroupState::Live) {
            if member.entry_on(conn) == Some(place.id) {
                let is_closed = word.is_closed && entry.id() == place.id;
                is_closed.then(|| member.closed(conn.server));
                member.lose(conn.server);
            }
            let over = |at: Place| Place { is_over: at.is_over || at.id == place.id, ..at };
            member.places[conn.server].update(|at| at.map(over));
            continue;
        }
        member.saw(conn, place.id, word.heartbeat);
        place.is_linked.then(|| member.adopt_time(word));
        if place.heartbeat.is_none_or(|seen| seen == word.heartbeat) || word.time_left() < time {
            // Only an entry that is certainly ours may be closed.
            if place.is_linked || !member.is_closed.get() {
                renewers.push(member);
                renewals.push(member.renewal(conn, entry));
            }
        }
    }
    let marked = Vec::from_iter(renewals.iter().filter(|it| it.to.is_ahead).map(|it| it.entry));
    // A CAS that has lost to a watcher is repeated at once. Watchers can age the word again before each
    // repeat of a distant member, so a repeat has a CAS for each word that they may make of it. At most one
    // of those wins. After any other loss, the next scan finds out what has happened.
    // A word that was read before a pause has probably been aged, so its first CAS is such a repeat.
    // But a slow link can pass for a pause, so those first guesses must be few, unless a timer was late too.
    let mut room = if was_held_up(conn, read_at, 1) { FIRST_GUESSES_MAX } else { 0 };
    let is_narrow = || conn.link.allowance.get().is_narrow();
    let most =
        |is_narrow| if is_narrow { TURN_LEN_MIN } else { ALL_GUESSES_MAX }.min(pace.turn_len());
    if !has_paused {
        pace.is_narrow.set(is_narrow());
    } else if room > 0 && renewals.len() <= GROUPS_IN_A_TRAIN {
        room = most(pace.is_narrow.get());
    }
    while !renewals.is_empty() {
        let guesses = (room / renewals.len()).clamp(1, GUESSES_MAX);
        let guess = |&renewal: &Change| {
            (0..guesses as u32).map(move |steps| {
                let word = renewal.entry.word.aged(TIME_STEP * steps);
                Change { entry: Entry { word, ..renewal.entry }, ..renewal }
            })
        };
        let changes = Vec::from_iter(renewals.iter().flat_map(guess));
        let found = try_all(conn, &changes).await?;
        let tried = std::mem::take(&mut renewers).into_iter().zip(std::mem::take(&mut renewals));
        let outcomes = changes.chunks(guesses).zip(found.chunks(guesses));
        for ((member, renewal), (changes, found)) in tried.zip(outcomes) {
            let (entry, word) = (renewal.entry, GroupWord::from_word(found[guesses - 1]));
            if changes.iter().zip(found).any(|(at, found)| at.entry.word.word() == *found) {
                member.saw(conn, entry.id(), renewal.to.heartbeat);
            } else if word
                == entry.word.aged(entry.word.time_left().saturating_sub(word.time_left()))
            {
                renewers.push(member);
                renewals.push(member.renewal(conn, Entry { word, ..entry }));
            }
        }
        room = most(is_narrow());
    }
    Ok(marked)
}
