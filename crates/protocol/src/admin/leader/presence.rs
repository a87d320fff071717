//! Which members are present, and how much time counts against the groups that have none.
//!
//! A member is present while it has a seat that nobody has fenced, or has called lately. So the failure
//! detector stays the only judge of who is dead. It cannot judge a member that is *hidden*, which is one
//! that may sit on a silent server: a dead member and one that renews behind a cut leave us the same words.
//! So a hidden member stays present until that server answers or is removed, whatever seats it loses elsewhere.
//!
//! An absent member may wake up where we cannot see that, so it can be hidden too. Its absence then stands still.
//! It may also stop again unseen. So it adds to a server's count of *comebacks* before it uses its first new seat, and
//! the log has each count. All absences begin anew if a count has changed while we did not watch its server.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::base::timing::{LEASE, RENEWAL};
use crate::layout::{GroupId, HolderWord, LeaseWord, SeatState};
use crate::map::groups::{Comebacks, Group, Groups, Tick};
use crate::{Connection, Instant, ServerSet, planted};

/// How often the leader reads the seats, and counts time.
pub(super) const PERIOD: Duration = RENEWAL;

/// A server is silent once its last scan is so old.
const SCAN_AGE_MAX: Duration = Duration::from_millis(1_500);

/// A call shows its client to be present for so long. A member that the leader cannot see calls more often.
const CALL_AGE_MAX: Duration = Duration::from_millis(2_500);

/// A member's last renewal may be so much older than its end.
const RENEWAL_AGE_MAX: Duration = RENEWAL.saturating_mul(2);

/// A cut may take so long to spread. A member that runs for longer after a server has fallen silent is on our side.
const CUT_SPREAD: Duration = LEASE;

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
    /// The servers that have answered in every round since the log had their comebacks.
    watched: ServerSet,
    /// When each group last had a member in sight. It is kept only while a server is silent.
    attended_at: BTreeMap<GroupId, Instant>,
}

/// The seats of one server.
struct Scan {
    at: Instant,
    comebacks: Comebacks,
    words: Vec<(LeaseWord, HolderWord)>,
}

/// What may have happened while we did not watch. The worst comes last.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Missed {
    Nothing,
    /// A server has lost its count. If that began every absence anew, one reboot a week would keep a group of seven
    /// days for ever. So a long absence goes on.
    Unknown,
    Comeback,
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
    /// By when it last renewed any seat that we can see.
    renewed_at: Instant,
    /// The latest time at which it surely ran.
    ran_at: Option<Instant>,
    /// For how long a seat that it has lost since then was silent.
    lost_after: Option<Duration>,
    /// The last round in which it was hidden, and since when it has been, if it still is.
    hidden_at: Instant,
    hidden_since: Option<Instant>,
}

impl Sighting {
    /// Whether the client may have a seat on a silent server, for a leader that began at `since`.
    fn may_sit_on(&self, server: usize, scan: Option<&Scan>, since: Instant) -> bool {
        let had_seat = match (scan, self.call) {
            _ if self.seats.contains(server) => true,
            (Some(scan), Some((at, _))) if scan.at > at + PERIOD => false,
            (_, Some((_, homes))) => homes.contains(server),
            (scan, None) => scan.is_none(),
        };
        // A client that is cut off from its homes takes a seat wherever it can.
        let may_have_moved = self.ran_at <= Some(scan.map_or(since, |it| it.at) + CUT_SPREAD);
        had_seat || may_have_moved && !planted!("no-new-seat-behind-a-cut")
    }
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
            (sighting.calls, sighting.call) = (call, Some((now, homes)));
            sighting.ran_at = Some(now);
            sighting.lost_after = None;
        }
        let answers =
            |server: &usize| self.scans.get(server).is_some_and(|it| now < it.at + SCAN_AGE_MAX);
        sighting.seats.iter().filter(answers).collect()
    }

    /// Hears the words of a server's seats, and its count of comebacks just before.
    pub fn see(
        &mut self,
        (conn, count): (&Connection, u64),
        words: Vec<(LeaseWord, HolderWord)>,
        groups: &Groups,
        now: Instant,
    ) {
        let server = conn.server;
        let comebacks = Comebacks { format_id: conn.layout.format_id, count };
        let scan = Scan { at: now, comebacks, words };
        let (scanned_at, before) = self.scans.remove(&server).map(|it| (it.at, it.words)).unzip();
        let before = before.unwrap_or_default();
        let here = ServerSet::only(server);
        for (_, holder) in before.iter().filter(|(word, _)| word.state.is_clients()) {
            self.sightings
                .entry(holder.client())
                .and_modify(|it| it.seats = it.seats.without(here));
        }
        for (seat, (word, holder)) in
            scan.words.iter().enumerate().filter(|it| it.1.0.state != SeatState::Free)
        {
            if !groups.clients().contains_key(&holder.client()) {
                continue;
            }
            let sighting = self.sightings.entry(holder.client()).or_default();
            let earlier = before.get(seat).filter(|(_, was)| was == holder).map(|(word, _)| word);
            let beat = |word: &LeaseWord| (word.generation, word.heartbeat);
            if word.state.is_clients() {
                sighting.seats |= here;
                if earlier.map(beat) != Some(beat(word)) {
                    sighting.renewed_at = now;
                    sighting.lost_after = None;
                    sighting.ran_at = sighting.ran_at.max(scanned_at);
                }
            } else if earlier.is_some_and(|word| word.state.is_clients()) {
                let watched = now - sighting.renewed_at.max(conn.opened_at);
                sighting.lost_after.get_or_insert(watched.max(conn.layout.geometry.lease));
            }
        }
        self.scans.insert(server, scan);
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
        if !counts {
            self.stood_at = now;
        }
        self.attended_at.retain(|&id, _| !silent.is_empty() && groups.get(id).is_some());
        let has_gap = !counts || last < since || now >= last + SCAN_AGE_MAX;
        if has_gap {
            self.watched = pool.iter().filter(|_| planted!("absence-outlasts-a-gap")).collect();
        } else if !planted!("absence-outlasts-a-silence") {
            self.watched = self.watched.without(silent);
        }
        let mut tick = Tick { seen: groups.serial(), ..Tick::default() };
        let missed = self.compare_comebacks(groups, (pool, answering), &mut tick);
        for (&id, client) in groups.clients() {
            let seen = self.sightings.entry(id).or_default();
            let called_at = seen.call.map(|(at, _)| at);
            let is_away = client.is_absent() || client.absent_for.is_some();
            let has_seat = !seen.seats.and(answering).is_empty()
                && (seen.lost_after.is_none() || !planted!("one-lost-seat-outweighs-the-rest"));
            if has_seat || called_at.is_some_and(|at| now < at + CALL_AGE_MAX) {
                seen.hidden_since = None;
                if !silent.is_empty() {
                    self.attended_at.extend(client.groups.iter().map(|&it| (it, now)));
                }
                tick.back.extend((is_away && !planted!("absent-for-good")).then_some(id));
                continue;
            }
            let may_have_come = missed == Missed::Comeback
                || missed == Missed::Unknown && !groups.has_long_been_away(id);
            if is_away && may_have_come && !client.groups.is_empty() {
                seen.hidden_at = now;
                tick.back.push(id);
                continue;
            }
            let own = || client.groups.iter().filter_map(|&it| groups.get(it));
            let may_hide_on = |server: usize| {
                let has_share = own().any(|it| it.shares.contains_key(&server));
                let may_run = !(client.groups.is_empty() || is_away && planted!("nobody-wakes-up"));
                has_share && !planted!("silent-share-expires")
                    || may_run && seen.may_sit_on(server, self.scans.get(&server), since)
            };
            let is_hidden = silent.iter().any(may_hide_on)
                && !planted!("silent-homes-are-absence")
                && !(planted!("lost-seat-is-a-death") && seen.lost_after.is_some());
            seen.hidden_since = seen.hidden_since.or(Some(now)).filter(|_| is_hidden);
            if is_hidden {
                seen.hidden_at = now;
                tick.hidden.extend(client.is_absent().then_some(id));
            } else if !client.is_absent() {
                // A fence proves at least a lease of silence, which counts towards the keep time.
                let unseen_at = self.stood_at.max(seen.hidden_at);
                let silence = now - seen.renewed_at.max(called_at.unwrap_or(since)).max(unseen_at);
                let silence = silence.min(seen.lost_after.unwrap_or_default());
                let resumed =
                    client.absent_for.filter(|_| !planted!("silence-restarts-a-keep-time"));
                tick.absent.push((id, resumed.unwrap_or(silence.saturating_sub(RENEWAL_AGE_MAX))));
            }
        }
        if !counts {
            return None;
        }
        self.counted.1 += (now - last).min(2 * PERIOD) / 101 * 100;
        let is_due = groups
            .next_due()
            .is_some_and(|left| self.counted.1 >= left.min(COMMIT_PERIOD - PERIOD / 2));
        (is_due || tick.has_news())
            .then(|| Tick { elapsed: std::mem::take(&mut self.counted.1), ..tick })
    }

    /// Puts the counts that the log lacks into a tick.
    fn compare_comebacks(
        &mut self,
        groups: &Groups,
        (pool, answering): (ServerSet, ServerSet),
        tick: &mut Tick,
    ) -> Missed {
        let removed = groups.comebacks().keys().copied().filter(|&at| !pool.contains(at));
        let counts = answering.iter().map(|at| (at, Some(self.scans[&at].comebacks)));
        let mut missed = Missed::Nothing;
        for (server, now) in counts.chain(removed.map(|at| (at, None))) {
            let before = groups.comebacks().get(&server).copied();
            if now == before {
                self.watched |= ServerSet::only(server);
                continue;
            }
            tick.comebacks.push((server, now));
            missed = missed.max(match (before, now) {
                _ if self.watched.contains(server) => Missed::Nothing,
                (_, Some(Comebacks { count: 1.., .. })) => Missed::Comeback,
                (Some(_), _) => Missed::Unknown,
                (None, _) => Missed::Nothing,
            });
        }
        missed
    }

    /// For how long only hidden members have kept a group.
    pub fn hidden_for(
        &self,
        groups: &Groups,
        (id, group): (GroupId, &Group),
        now: Instant,
    ) -> Duration {
        let hidden_for = |id| match self.sightings.get(id).and_then(|it| it.hidden_since) {
            Some(since) => Some(now - since),
            None => (!groups.clients()[id].is_absent()).then_some(Duration::ZERO),
        };
        let shortest = group.members.iter().filter_map(hidden_for).min().unwrap_or_default();
        self.attended_at.get(&id).map_or(shortest, |&at| shortest.min(now - at))
    }
}
