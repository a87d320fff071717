//! Timing the groups of one server, and ending those whose time is up.
//!
//! Every client and every warden runs a watcher for each server. On a server that has never had a
//! group it posts nothing and sets no timer. Time counts against a group by the same evidence as
//! against a seat, so a server's outage ends no group. That outage lasts until a restarted node has caught
//! up, because no job can join through the node before then.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{try_join, try_join3};

use super::ahead::{Cleared, LOOK_TIME, SeenMark, clear_for_ending, pass_time_on};
use super::directory::quarantined;
use super::ending::{ended, ending, give_back, handicap, lend_seat};
use super::entries::{Change, Entry, change_all, read_entries, read_range};
use crate::base::timing::{BRIEF_SESSION, LEASE, PAUSE, SCAN_PERIOD, with_drift};
use crate::client::parcels::Parcels;
use crate::client::parcels::orphans::free_orphans;
use crate::client::servers::KnownPool;
use crate::connection::steps;
use crate::layout::{EntryId, GroupState, GroupWord, ServerState, SlotState};
use crate::lease::{Doubt, Evidence, Jobs, Scan, ServiceHistory, alongside};
use crate::ring::SlotRef;
use crate::{Branch, Connection, Fault, Instant, Server};

/// The most seats through which one watcher gives pages back at once. Each seat serves all the groups
/// that one scan has found ended.
const ENDINGS_MAX: usize = 4;

/// A heartbeat may have come round since a scan that is older than this.
const HEARTBEAT_AGE_MAX: Duration = Duration::from_secs(60);

/// A watcher writes what it has counted against a tombstone only so often, since there may be thousands.
const TOMBSTONE_AGING: Duration = Duration::from_secs(600);

/// A closing client ages a word by at least this, unless it wrote that word itself. Otherwise many such
/// clients could come between the READ and the CAS of a distant member every time.
const GAIN_AT_CLOSE_MIN: Duration = Duration::from_millis(500);

/// A member needs fewer round trips than this to open a session, resume its seat and renew its groups.
const COMEBACK_ROUND_TRIPS: u32 = 16;

/// A watcher that does not read every seat takes some member to be this far away.
const FARTHEST_ASSUMED: Duration = Duration::from_millis(500);

/// The most entries that one scan changes over a narrow link. The others wait for later scans.
const CHANGES_WHEN_NARROW: usize = 64;

/// Who is watching.
#[derive(Clone, Copy)]
pub(crate) enum Role<'a> {
    /// A client, which has groups of its own and a session with each server.
    Client(&'a Parcels),
    /// A warden, with its way to another server.
    Warden(&'a dyn Fn(usize) -> Option<Server>),
}

impl Role<'_> {
    /// A session with another server, if that server can be used now.
    pub(crate) async fn reach(self, server: usize) -> Option<Rc<Connection>> {
        match self {
            Role::Client(parcels) => parcels.sessions.conn(server),
            Role::Warden(dial) => dial(server)?.open().await.ok().map(Rc::new),
        }
    }

    /// Whether the pool has this server, as far as the watcher knows.
    pub(crate) fn knows(self, server: usize) -> bool {
        match self {
            Role::Client(parcels) => parcels.sessions.known.has(server),
            Role::Warden(dial) => dial(server).is_some(),
        }
    }

    /// Ends a session if [`reach`](Self::reach) has begun it.
    pub(crate) fn release(self, conn: &Connection) {
        if let Role::Warden(_) = self {
            conn.session.end();
        }
    }
}

/// One process's watch over one server's groups. It outlives sessions.
#[derive(Default)]
pub(crate) struct GroupWatcher {
    format_id: u64,
    history: ServiceHistory,
    /// For each watched entry that is in use, its word and for how long that has stood still.
    observations: BTreeMap<u16, (GroupWord, Duration)>,
    /// The part of each of those times in which the members may have been waiting to get in.
    doubts: BTreeMap<u16, Doubt>,
    /// For each of those that is marked, its word when we first saw its heartbeat, by when that runs out,
    /// and whether we may have seen it late.
    marks: BTreeMap<u16, (GroupWord, Instant, bool)>,
    /// The entries whose present words we have written ourselves, by ageing.
    aged: BTreeSet<u16>,
    search: PartSearch,
    has_watched: bool,
    /// Whether a distant member may not have had time to come back from the server's last outage, which may
    /// have ended just before our session began. What we count against live entries meanwhile stands only if
    /// our session outlasts that time.
    awaits_members: bool,
    /// The count of members' pauses, and until when its last change keeps time from counting against live entries.
    pauses: Option<(u64, Instant)>,
}

impl GroupWatcher {
    /// Begins a client's session. The client then knows whether a draining server has parts.
    pub async fn begin(&mut self, conn: &Connection, pool: &KnownPool) -> Result<(), Fault> {
        self.search = PartSearch::default();
        self.search.look(conn, pool).await
    }

    /// Watches, and keeps a client's groups alive, until the session fails.
    pub async fn run(&mut self, conn: &Connection, role: Role<'_>) -> Result<Infallible, Fault> {
        if self.format_id != conn.layout.format_id {
            *self = GroupWatcher { format_id: conn.layout.format_id, ..Self::default() };
        }
        let first_group = async || {
            while conn.groups_used() == 0 {
                conn.groups.changed.notified().await;
            }
        };
        let Role::Client(Parcels { groups, .. }) = role else {
            first_group().await;
            return self.watch(conn, role).await;
        };
        let watching = async {
            first_group().await;
            try_join3(self.watch(conn, role), groups.attend(conn), free_orphans(conn, role)).await
        };
        let extending = groups.extend_to(conn);
        try_join(watching, extending.map(Ok)).await.map(|((never, ..), ())| never)
    }

    async fn watch(&mut self, conn: &Connection, role: Role<'_>) -> Result<Infallible, Fault> {
        let unproven = self.history.begin_session(conn.now());
        self.observations.values_mut().for_each(|(_, time)| *time = time.saturating_sub(unproven));
        self.meet_outage();
        let (is_passing, is_clearing) = (&Cell::new(false), &Cell::new(false));
        let is_back = std::mem::replace(&mut self.has_watched, true);
        let (is_lending, cleared) = (&Cell::new(false), &Cleared::new(conn.now(), is_back));
        let mut jobs = Jobs::new();
        loop {
            let others = [is_passing, is_clearing, is_lending].iter().filter(|is| is.get()).count();
            let has_room = jobs.len() < ENDINGS_MAX + others;
            let ended = alongside(&mut jobs, self.scan(conn, has_room, cleared)).await?;
            if !ended.is_empty() {
                jobs.push(Box::pin(give_back(conn, ended)));
            }
            let ahead = self.observations.iter().filter(|(_, (word, _))| word.is_ahead);
            let ahead = Vec::from_iter(ahead.map(|(&number, &(word, silence))| {
                let left = word.time_left().saturating_sub(silence / 101 * 100);
                let (_, deadline, is_seen_late) = self.marks[&number];
                let entry = Entry { number, word, count: 0 };
                SeenMark { entry, ends_at: conn.now() + left, deadline, is_seen_late }
            }));
            if !ahead.is_empty() && !is_passing.replace(true) {
                jobs.push(Box::pin(
                    pass_time_on(conn, role, ahead).inspect(|_| is_passing.set(false)),
                ));
            }
            let nearly_up = self.nearly_up(cleared);
            if !nearly_up.is_empty() && conn.has_caught_up() && !is_clearing.replace(true) {
                let clearing = clear_for_ending(conn, role, nearly_up, cleared);
                jobs.push(Box::pin(clearing.inspect(|_| is_clearing.set(false))));
            }
            let ending =
                self.observations.iter().filter(|(_, at)| at.0.state == GroupState::Ending);
            let ending = ending.map(|(&number, &(word, _))| Entry { number, word, count: 0 }.id());
            let ending = Vec::from_iter(ending);
            if let Role::Client(parcels) = role
                && !ending.is_empty()
                && !is_lending.replace(true)
            {
                let lending = lend_seat(conn, parcels, ending);
                jobs.push(Box::pin(lending.inspect(|_| is_lending.set(false))));
            }
            let rest = async {
                if let Role::Client(parcels) = role {
                    self.search.look(conn, &parcels.sessions.known).await?;
                }
                conn.runtime.sleep_until(conn.runtime.next_tick(conn.now(), SCAN_PERIOD)).await;
                Ok(())
            };
            alongside(&mut jobs, rest).await?;
        }
    }

    /// Takes back what we have counted against live entries, if the outage before this one was too recent.
    fn meet_outage(&mut self) {
        if self.awaits_members {
            self.observations.retain(|_, (word, _)| word.state != GroupState::Live);
        }
    }

    /// The live entries whose time is nearly up, and that are not cleared. Forgets those that were renewed.
    fn nearly_up(&self, cleared: &Cleared) -> Vec<Entry> {
        let mut cleared = cleared.entries.borrow_mut();
        cleared.retain(|(number, heartbeat)| {
            self.observations.get(number).is_some_and(|(word, _)| word.heartbeat == *heartbeat)
        });
        let nearly_up = self.observations.iter().filter(|(number, (word, silence))| {
            word.state == GroupState::Live
                && *silence + LOOK_TIME >= word.time_left()
                && !cleared.contains(&(**number, word.heartbeat))
        });
        nearly_up.map(|(&number, &(word, _))| Entry { number, word, count: 0 }).collect()
    }

    /// Whether this session has been timing any live entry.
    pub fn is_counting(&self, conn: &Connection) -> bool {
        self.format_id == conn.layout.format_id
            && self.history.has_scanned_since(conn.opened_at)
            && self.observations.values().any(|(word, _)| word.state == GroupState::Live)
    }

    /// Takes what we have counted off the live entries' words, as a client closes. A session that is brief,
    /// even with those that it has relieved, counts for nothing. A crash leaves the words more time.
    pub async fn hand_over(
        &mut self,
        conn: &Connection,
        session_age: Duration,
    ) -> Result<(), Fault> {
        if session_age < BRIEF_SESSION || !self.is_counting(conn) {
            return Ok(());
        }
        let (mut entries, ..) = self.look(conn).await?;
        entries.retain(|entry| entry.word.state == GroupState::Live && !self.awaits_members);
        let changes = entries.into_iter().filter_map(|entry| {
            let (number, word) = (entry.number, entry.word);
            let gain = self.observations[&number].1.saturating_sub(self.doubts[&number].silence);
            let (to, is_ours) = (word.aged(gain / 101 * 100), self.aged.contains(&number));
            let is_worth_it = to != word && (is_ours || gain >= GAIN_AT_CLOSE_MIN);
            is_worth_it.then_some(Change { step: "group.age", entry, to })
        });
        change_all(conn, &Vec::from_iter(changes)).await.map(drop)
    }

    /// Reads our share of the entries, and counts their silence.
    async fn look(&mut self, conn: &Connection) -> Result<(Vec<Entry>, Scan, Evidence), Fault> {
        let (posted_at, lease) = (conn.now(), conn.layout.geometry.lease);
        let can_join = conn.has_caught_up();
        let [first, wrapped] = share(conn).map(|range| read_range(conn, range));
        let absences = conn.read_words(steps::GROUP_READ, conn.layout.member_pauses(), 3);
        let (mut entries, wrapped, absences) = try_join3(first, wrapped, absences).await?;
        let scan = Scan::answered(conn, posted_at, absences[2]);
        let excused_until = match self.pauses {
            Some((count, until)) if count == absences[0] => until,
            None if absences[0] == 0 => Instant::default(),
            _ => conn.now() + PAUSE + 2 * SCAN_PERIOD,
        };
        self.pauses = Some((absences[0], excused_until));
        let can_join = can_join && conn.now() >= excused_until;
        let evidence = self.history.record_scan(scan, conn.now(), lease);
        let comeback = COMEBACK_ROUND_TRIPS * conn.peers.farthest.get().unwrap_or(FARTHEST_ASSUMED);
        evidence.has_stalled().then(|| self.meet_outage());
        self.awaits_members = evidence.since_stall.unwrap_or(evidence.session_age) < comeback;
        entries.extend(wrapped);
        entries.retain(|entry| entry.word.state != GroupState::Free);
        self.observe_marks(&entries, &evidence, conn.now());
        self.observe(&entries, &evidence, lease, can_join);
        Ok((entries, scan, evidence))
    }

    /// Takes a look, and makes all the changes that are due with one work list. Gives the groups whose
    /// pages we must give back, which needs `has_room`.
    async fn scan(
        &mut self,
        conn: &Connection,
        has_room: bool,
        cleared: &Cleared,
    ) -> Result<Vec<EntryId>, Fault> {
        let can_join = conn.has_caught_up();
        let (entries, scan, evidence) = self.look(conn).await?;
        cleared.scanned(conn, can_join && !evidence.has_stalled());

        // Far closers go before far watchers, so that each does its own group and none does them all.
        let handicap = if has_room { 2 * handicap(scan.round_trip) } else { Duration::MAX };
        let change = |entry: &Entry| {
            let (silence, doubt) = (self.observations[&entry.number].1, self.doubts[&entry.number]);
            let change = due(conn, *entry, (silence, doubt), handicap)?;
            if self.awaits_members && entry.word.state == GroupState::Live {
                return None;
            }
            let ends = entry.word.state == GroupState::Live && change.to.state != GroupState::Live;
            let is_cleared =
                cleared.entries.borrow().contains(&(entry.number, entry.word.heartbeat));
            (!ends || is_cleared).then_some(change)
        };
        let mut changes: Vec<_> = entries.iter().filter_map(change).collect();
        // On a narrow link, a long list of ours would pass for an outage, and no entry would ever be cleared.
        if conn.link.allowance.get().is_narrow() {
            changes.sort_by_key(|change| change.step == "group.age");
            changes.truncate(CHANGES_WHEN_NARROW);
        }
        let won = changes.iter().zip(change_all(conn, &changes).await?).filter(|(_, won)| *won);
        let mut ours = Vec::new();
        for (&Change { entry, to, .. }, _) in won {
            if to.state == GroupState::Ending {
                conn.took(Branch::GroupExpired);
                ours.extend((to == ending(entry.word)).then_some(entry.id()));
            } else if to.state == entry.word.state {
                let written = with_drift(entry.word.time_left() - to.time_left());
                let silence = self.observations[&entry.number].1.saturating_sub(written);
                self.observations.insert(entry.number, (to, silence));
                self.aged.insert(entry.number);
            }
        }
        Ok(ours)
    }

    fn observe(&mut self, entries: &[Entry], evidence: &Evidence, lease: Duration, can_join: bool) {
        let earlier = std::mem::take(&mut self.observations);
        let doubts = std::mem::take(&mut self.doubts);
        let observation = |Entry { number, word, .. }: &Entry| {
            // The end of a mark is no renewal.
            let is_same = earlier.get(number).is_some_and(|it| it.0.marked(word.is_ahead) == *word);
            (!is_same).then(|| self.aged.remove(number));
            let mut doubt = doubts.get(number).copied().filter(|_| is_same);
            let counts = can_join || word.state != GroupState::Live;
            let forgiven = doubt.as_mut().map(|doubt| doubt.forgive(evidence, lease));
            self.doubts.insert(*number, doubt.unwrap_or_default());
            let silence = match earlier.get(number) {
                _ if evidence.elapsed > HEARTBEAT_AGE_MAX => Duration::ZERO,
                Some((_, silence)) if is_same && !counts => *silence,
                Some((_, silence)) if is_same => *silence + evidence.silence(lease),
                _ => Duration::ZERO,
            };
            (*number, (*word, silence.saturating_sub(forgiven.unwrap_or_default())))
        };
        self.observations = entries.iter().map(observation).collect();
    }

    /// Our own clock also times a mark that has no date. This needs the observations of the scan before.
    fn observe_marks(&mut self, entries: &[Entry], evidence: &Evidence, now: Instant) {
        let earlier = std::mem::take(&mut self.marks);
        let mark = |&Entry { number, word, .. }: &Entry| {
            let is_same = |(before, ..): &&(GroupWord, Instant, bool)| {
                (before.generation, before.heartbeat) == (word.generation, word.heartbeat)
                    && evidence.elapsed <= HEARTBEAT_AGE_MAX
            };
            let first = earlier.get(&number).filter(is_same).copied();
            let is_late = evidence.elapsed > PAUSE || !self.observations.contains_key(&number);
            (number, first.unwrap_or((word, now + with_drift(word.time_left()), is_late)))
        };
        self.marks = entries.iter().filter(|at| at.word.is_ahead).map(mark).collect();
    }
}

/// The entries that we watch. They lie among the entries as our failure detector's seats lie among
/// the seats. So each entry has about sixteen watchers in a large fleet, and a lone survivor soon
/// watches them all. A warden always does.
fn share(conn: &Connection) -> [Range<u32>; 2] {
    let (opened, seats) = (conn.groups_used(), conn.layout.geometry.seats);
    let Some(seat) = conn.own.seat.get().map(u32::from) else { return [0..opened, 0..0] };
    let start = opened * seat / seats;
    let end =
        (opened * (seat + 1 + conn.peers.watched_seats.get())).div_ceil(seats).min(start + opened);
    [start..end.min(opened), 0..end.saturating_sub(opened)]
}

/// The change that is due after an entry's word has stood still for so long. We leave the work of an
/// ending to others for as long as `handicap`.
fn due(
    conn: &Connection,
    entry: Entry,
    (silence, doubt): (Duration, Doubt),
    handicap: Duration,
) -> Option<Change> {
    let (word, age) = (entry.word, conn.now() - conn.opened_at);
    // A young watcher may not live to count much more.
    let is_early = (BRIEF_SESSION..PAUSE + BRIEF_SESSION).contains(&age)
        && silence >= BRIEF_SESSION + doubt.silence;
    let (step, to) = match (word.state, silence.checked_sub(with_drift(word.time_left()))) {
        (GroupState::Live, Some(_)) if !handicap.is_zero() => ("group.end", ended(word)),
        (GroupState::Live | GroupState::Ending, Some(overdue)) if overdue >= handicap => {
            ("group.end", ending(word))
        }
        (GroupState::Ending, _) => return None,
        (GroupState::Creating, Some(_)) => ("group.clean", quarantined(conn, word)),
        (_, Some(_)) if word.is_proof_of_loss() => return None,
        (_, Some(_)) => ("group.clean", word.becoming(GroupState::Free, Duration::ZERO)),
        (_, None) if word.is_tombstone() && silence < TOMBSTONE_AGING => return None,
        // What we have counted goes into the word, so that it is not lost if we die. A session that
        // may yet turn out too brief to count in full must not do that.
        (_, None) if is_early || silence >= PAUSE && age >= PAUSE => {
            ("group.age", word.aged(silence / 101 * 100))
        }
        (_, None) => return None,
    };
    Some(Change { step, entry, to })
}

/// Finds out whether a draining server still has parts, for whose sake clients keep their seats.
#[derive(Default)]
struct PartSearch {
    /// A slot that had a part. While it keeps that, the rest of the table need not be read.
    witness: Option<SlotRef>,
    /// The groups' counts when the table was last found empty, and until when that finding stands.
    empty: (Vec<u64>, Instant),
}

impl PartSearch {
    async fn look(&mut self, conn: &Connection, pool: &KnownPool) -> Result<(), Fault> {
        let is_in_doubt =
            conn.groups_used() > 0 && conn.settings_word().state() != ServerState::Active;
        let is_empty = is_in_doubt && !self.finds_part(conn).await?;
        pool.servers[conn.server].is_table_empty.set(is_empty);
        Ok(())
    }

    async fn finds_part(&mut self, conn: &Connection) -> Result<bool, Fault> {
        let witness = conn.reread_slots(steps::GROUP_READ, self.witness.as_slice()).await?;
        self.witness = witness.into_iter().find(|at| at.word.state != SlotState::Empty);
        if self.witness.is_some() {
            return Ok(true);
        }
        let counts: Vec<u64> = read_entries(conn).await?.iter().map(Entry::pages).collect();
        if counts != self.empty.0 || conn.now() >= self.empty.1 {
            self.witness = conn.read_table(steps::GROUP_READ).await?.first().copied();
            if self.witness.is_none() {
                self.empty = (counts, conn.now() + 8 * LEASE);
            }
        }
        Ok(self.witness.is_some())
    }
}
