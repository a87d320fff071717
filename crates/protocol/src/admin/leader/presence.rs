//! Which members are present, and how much time counts against the groups that have none.
//!
//! A member is present while it has a seat that nobody has fenced, or has called lately. So the failure
//! detector stays the only judge of who is dead. A member that may have a seat on a silent server counts as
//! present too. But one that was seen to lose a seat is absent until it is seen to renew another. It may
//! be doing so behind a cut, so each tick names the silent servers, and their shares do not expire.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::base::timing::{LEASE, RENEWAL};
use crate::layout::{GroupId, HolderWord, LeaseWord, SeatState};
use crate::map::groups::{Groups, Tick};
use crate::{Connection, Instant, SERVERS_MAX, ServerSet, planted};

/// How often the leader reads the seats, and counts time.
pub(super) const PERIOD: Duration = RENEWAL;

/// A server is silent once its last scan is so old.
const SCAN_AGE_MAX: Duration = Duration::from_millis(1_500);

/// A call shows its client to be present for so long. A member that the leader cannot see calls more often.
const CALL_AGE_MAX: Duration = Duration::from_millis(2_500);

/// A member's last renewal may be so much older than its end.
const RENEWAL_AGE_MAX: Duration = RENEWAL.saturating_mul(2);

/// While any keep time runs, the leader commits the time so often. A change of leader loses the rest.
const COMMIT_PERIOD: Duration = PERIOD.saturating_mul(2);

/// What one leader has seen.
#[derive(Default)]
pub(super) struct Presence {
    scans: BTreeMap<usize, Scan>,
    sightings: BTreeMap<u64, Sighting>,
    /// When the last round was, and the time that has counted since the last tick.
    counted: (Option<Instant>, Duration),
    /// The last round in which time stood still.
    stood_at: Instant,
    /// The servers that were silent lately, and the last such round.
    silent_at: BTreeMap<usize, Instant>,
    /// The shares that were shut before a scan of this round.
    pub shut: BTreeSet<(usize, GroupId)>,
}

/// The seats of one server.
struct Scan {
    at: Instant,
    words: Vec<(LeaseWord, HolderWord)>,
}

/// What is known of one client.
#[derive(Default)]
struct Sighting {
    /// The servers whose last scan has shown its seat.
    seats: ServerSet,
    /// When it last called, and the servers on which it then had seats.
    call: Option<(Instant, ServerSet)>,
    /// The number of that call.
    calls: u64,
    /// By when it last renewed any seat, and when we last saw a seat's word move.
    renewed_at: Instant,
    moved_at: Option<Instant>,
    /// For how long a seat that it has lost since then was silent.
    lapse: Option<Duration>,
}

impl Presence {
    /// Hears a client's call. Gives the servers on which it can rely on its seats.
    pub fn hear(
        &mut self,
        (client, call): (u64, u64),
        homes: ServerSet,
        now: Instant,
    ) -> Vec<usize> {
        let sighting = self.sightings.entry(client).or_default();
        if call > sighting.calls {
            (sighting.calls, sighting.call, sighting.lapse) = (call, Some((now, homes)), None);
        }
        let answers =
            |server: &usize| self.scans.get(server).is_some_and(|it| now < it.at + SCAN_AGE_MAX);
        sighting.seats.iter().filter(answers).collect()
    }

    /// Hears the words of a server's seats. In the first scan of a session, a word that has moved proves no life.
    pub fn see(
        &mut self,
        (conn, is_first): (&Connection, bool),
        words: Vec<(LeaseWord, HolderWord)>,
        groups: &Groups,
        now: Instant,
    ) {
        let server = conn.server;
        let before = self.scans.remove(&server).map(|it| it.words).unwrap_or_default();
        let here = ServerSet::only(server);
        for (_, holder) in before.iter().filter(|(word, _)| word.state.is_clients()) {
            self.sightings
                .entry(holder.client())
                .and_modify(|it| it.seats = it.seats.without(here));
        }
        for (seat, (word, holder)) in
            words.iter().enumerate().filter(|it| it.1.0.state != SeatState::Free)
        {
            if !groups.clients().contains_key(&holder.client()) {
                continue;
            }
            let sighting = self.sightings.entry(holder.client()).or_default();
            let earlier = before.get(seat).filter(|(_, was)| was == holder).map(|(word, _)| word);
            let beat = |word: &LeaseWord| (word.generation, word.heartbeat);
            if word.state.is_clients() {
                sighting.seats |= here;
                let has_moved = earlier.map(beat) != Some(beat(word));
                if has_moved && !is_first {
                    (sighting.moved_at, sighting.lapse) = (Some(now), None);
                }
                if has_moved && sighting.lapse.is_none()
                    || sighting.renewed_at == Instant::default()
                {
                    sighting.renewed_at = now;
                }
            } else {
                // A seat that was lost before we looked says nothing of what its client has done since.
                let was_held = |word: &LeaseWord| word.state.is_clients();
                if earlier.map_or(planted!("old-loss-is-a-death"), was_held) {
                    let watched = now - sighting.renewed_at.max(conn.opened_at);
                    sighting.lapse.get_or_insert(watched.max(conn.layout.geometry.lease));
                }
            }
        }
        self.scans.insert(server, Scan { at: now, words });
    }

    /// Counts one round of a leader that began at `since`, and gives the tick to commit, if one is due.
    pub fn tick(
        &mut self,
        groups: &Groups,
        pool: ServerSet,
        since: Instant,
        now: Instant,
    ) -> Option<Tick> {
        self.sightings.retain(|client, it| {
            groups.clients().contains_key(client) || it.call.is_some_and(|(at, _)| now < at + LEASE)
        });
        let is_fresh = |at: &usize| self.scans.get(at).is_some_and(|it| now < it.at + SCAN_AGE_MAX);
        let answering = ServerSet::from_iter(pool.iter().filter(is_fresh));
        let silent = pool.without(answering);
        // Members may be on the other side of a cut, and no job can find the wardens without the servers.
        let counts = answering.len() >= silent.len() || planted!("time-runs-in-an-outage");
        let last = self.counted.0.replace(now).unwrap_or(since);
        // After a cut has healed, it takes two scans to see that a member has been renewing behind it.
        self.silent_at.retain(|_, at| now <= *at + SCAN_AGE_MAX);
        self.silent_at.extend(silent.iter().map(|server| (server, now)));
        let shut = std::mem::take(&mut self.shut);
        if !counts {
            self.stood_at = now;
            return None;
        }
        self.counted.1 += (now - last).min(2 * PERIOD) / 101 * 100;

        let (mut tick, unseen) =
            (Tick { seen: groups.serial(), shut, ..Tick::default() }, Sighting::default());
        tick.silent.extend(self.silent_at.keys());
        for (&id, client) in groups.clients() {
            let seen = self.sightings.get(&id).unwrap_or(&unseen);
            let called_at = seen.call.map(|(at, _)| at);
            let has_called = called_at.is_some_and(|at| now < at + CALL_AGE_MAX);
            let is_dead = seen.lapse.is_some();
            // A seat that nobody has fenced may only have been out of sight.
            let has_moved = !is_dead && seen.moved_at.is_some_and(|at| now < at + SCAN_AGE_MAX);
            let seats = seen.seats.and(answering);
            let homes = client.homes.iter().copied().filter(|&at| at < SERVERS_MAX);
            let homes = ServerSet::from_iter(homes).and(answering);
            if client.is_absent() {
                let is_back = has_called || has_moved && !seen.seats.is_empty();
                tick.back.extend((is_back && !planted!("absent-for-good")).then_some(id));
                continue;
            } else if has_called || !is_dead && !seats.is_empty() {
                if has_moved
                    && seats != homes
                    && !client.groups.is_empty()
                    && !planted!("homes-stay-as-at-the-join")
                {
                    tick.moved.push((id, seen.seats.iter().collect()));
                }
                continue;
            }
            // An earlier leader may have seen it lose a seat.
            let is_missed = seen.moved_at.or(called_at).is_none()
                && !homes.is_empty()
                && !planted!("new-leader-misses-a-death");
            let may_sit_on = |server: usize| match (self.scans.get(&server), seen.call) {
                _ if seen.seats.contains(server) => true,
                (Some(scan), Some((at, _))) if scan.at > at + PERIOD => false,
                (_, Some((_, homes))) => homes.contains(server),
                (scan, None) => scan.is_none(),
            };
            let is_in_doubt = !is_dead
                && !is_missed
                && silent.iter().any(may_sit_on)
                && !planted!("silent-homes-are-absence");
            if !is_in_doubt {
                // A fence proves at least a lease of silence, which counts towards the keep time.
                let silence =
                    now - seen.renewed_at.max(called_at.unwrap_or(since)).max(self.stood_at);
                let silence = silence.min(seen.lapse.unwrap_or_default());
                tick.absent.push((id, silence.saturating_sub(RENEWAL_AGE_MAX)));
            }
        }
        let is_due = groups
            .next_due()
            .is_some_and(|left| self.counted.1 >= left.min(COMMIT_PERIOD - PERIOD / 2));
        (is_due || !tick.absent.is_empty() || !tick.back.is_empty() || !tick.moved.is_empty())
            .then(|| Tick { elapsed: std::mem::take(&mut self.counted.1), ..tick })
    }
}
