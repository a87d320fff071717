//! Which members are present, and how much time counts against the groups that have none.
//!
//! A member is present while it has a seat that nobody has fenced, or has called lately. So the failure
//! detector stays the only judge of who is dead. It cannot judge a member that is *hidden*, which is one
//! that may sit on a silent server: a dead member and one that renews behind a cut leave us the same words.
//! So a hidden member stays present until that server answers or is removed, whatever seats it loses elsewhere.
//!
//! An absent member may wake up, seal and stop again while we cannot see that. So it is hidden too while one of its
//! groups has a share on a silent server. Its absence begins anew after that, or after a gap in the leaders' watch,
//! unless nobody has taken a seat meanwhile. After five minutes of absence, both hold only as a group is about to end.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::base::timing::{LEASE, RENEWAL};
use crate::layout::{GroupId, HolderWord, LeaseWord, SeatState};
use crate::map::groups::{Group, Groups, Tick};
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
    /// When each group last had a member in sight. It is kept only while a server is silent.
    attended_at: BTreeMap<GroupId, Instant>,
}

/// The seats of one server.
struct Scan {
    at: Instant,
    format_id: u64,
    words: Vec<(LeaseWord, HolderWord)>,
}

impl Scan {
    /// Whether nobody has taken a seat between an earlier scan and this one.
    fn has_holders_of(&self, earlier: &Scan) -> bool {
        self.format_id == earlier.format_id
            && self.words.iter().map(|it| it.1).eq(earlier.words.iter().map(|it| it.1))
    }
}

/// An absence that stands still while its client is hidden.
struct Suspended {
    /// When it began, on the groups' clock.
    since: i64,
    /// How long it had lasted by the tick that suspended it.
    lasted: Option<Duration>,
    /// The servers that have been silent since. Each must show that nobody has taken a seat.
    behind: ServerSet,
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
    suspended: Option<Suspended>,
    /// The last round in which it was hidden, and since when it has been, if it still is.
    hidden_at: Instant,
    hidden_since: Option<Instant>,
    /// Whether we have found it absent ourselves, and have counted every round since.
    is_watched: bool,
}

impl Sighting {
    /// Forgets the signs of its death.
    fn revive(&mut self) {
        (self.lost_after, self.suspended) = (None, None);
    }

    /// Notes a round in which the client is hidden.
    fn suspend(&mut self, groups: &Groups, client: u64, silent: ServerSet) {
        if let Some(since) = groups.absent_since(client) {
            self.suspended = Some(Suspended { since, lasted: None, behind: silent });
        } else if let Some(absence) = &mut self.suspended {
            absence.lasted.get_or_insert(groups.counted_since(absence.since));
            absence.behind |= silent;
        }
    }

    /// Gives the length of a suspended absence, if the client cannot have come back meanwhile.
    fn resume(&mut self, groups: &Groups, answering: ServerSet) -> Option<Duration> {
        let Suspended { since, lasted, behind } = self.suspended.take()?;
        let is_proven = self.is_watched && behind.without(answering).is_empty();
        (is_proven && !planted!("silence-restarts-a-keep-time"))
            .then(|| lasted.unwrap_or(groups.counted_since(since)))
    }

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
            sighting.revive();
        }
        let answers =
            |server: &usize| self.scans.get(server).is_some_and(|it| now < it.at + SCAN_AGE_MAX);
        sighting.seats.iter().filter(answers).collect()
    }

    /// Hears the words of a server's seats.
    pub fn see(
        &mut self,
        conn: &Connection,
        words: Vec<(LeaseWord, HolderWord)>,
        groups: &Groups,
        now: Instant,
    ) {
        let server = conn.server;
        let scan = Scan { at: now, format_id: conn.layout.format_id, words };
        if !self.scans.get(&server).is_some_and(|it| scan.has_holders_of(it))
            && !planted!("absence-outlasts-a-silence")
        {
            for sighting in self.sightings.values_mut() {
                sighting.suspended.take_if(|it| it.behind.contains(server));
            }
        }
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
                    sighting.revive();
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
        let holders = self.digest_holders(answering);
        let may_have_joined =
            holders != groups.holders_seen() && !planted!("absence-outlasts-a-gap");
        let mut tick = Tick { seen: groups.serial(), holders, ..Tick::default() };
        for (&id, client) in groups.clients() {
            let seen = self.sightings.entry(id).or_default();
            let called_at = seen.call.map(|(at, _)| at);
            seen.is_watched &= counts && since <= last && now < last + SCAN_AGE_MAX;
            let has_seat = !seen.seats.and(answering).is_empty()
                && (seen.lost_after.is_none() || !planted!("one-lost-seat-outweighs-the-rest"));
            if has_seat || called_at.is_some_and(|at| now < at + CALL_AGE_MAX) {
                (seen.hidden_since, seen.suspended) = (None, None);
                if !silent.is_empty() {
                    self.attended_at.extend(client.groups.iter().map(|&it| (it, now)));
                }
                tick.back
                    .extend((client.is_absent() && !planted!("absent-for-good")).then_some(id));
                continue;
            }
            let own = || client.groups.iter().filter_map(|&it| groups.get(it));
            // Were every gap to count, one failover a week would keep a group of seven days for ever.
            let ends_soon = |it| groups.time_left(it).is_some_and(|left| left < LEASE);
            if groups.is_long_absent(client) && !own().any(ends_soon) {
                seen.is_watched = true;
                continue;
            }
            let may_hide_on = |server: usize| {
                let has_share = own().any(|it| it.shares.contains_key(&server));
                let was_member = !client.is_absent() && !client.groups.is_empty();
                has_share && !planted!("silent-share-expires")
                    || was_member && seen.may_sit_on(server, self.scans.get(&server), since)
            };
            let is_hidden = silent.iter().any(may_hide_on)
                && !planted!("silent-homes-are-absence")
                && !(planted!("lost-seat-is-a-death") && seen.lost_after.is_some());
            seen.hidden_since = seen.hidden_since.or(Some(now)).filter(|_| is_hidden);
            if is_hidden {
                seen.hidden_at = now;
                seen.suspend(groups, id, silent);
                tick.back.extend(client.is_absent().then_some(id));
            } else if !client.is_absent() {
                // A fence proves at least a lease of silence, which counts towards the keep time.
                let unseen_at = self.stood_at.max(seen.hidden_at);
                let silence = now - seen.renewed_at.max(called_at.unwrap_or(since)).max(unseen_at);
                let silence = silence.min(seen.lost_after.unwrap_or_default());
                let resumed = seen.resume(groups, answering);
                tick.absent.push((id, resumed.unwrap_or(silence.saturating_sub(RENEWAL_AGE_MAX))));
                seen.is_watched = counts;
            } else if !seen.is_watched && !client.groups.is_empty() {
                tick.absent.extend(may_have_joined.then_some((id, Duration::ZERO)));
                seen.is_watched = counts;
            }
        }
        if !counts {
            return None;
        }
        self.counted.1 += (now - last).min(2 * PERIOD) / 101 * 100;
        let is_due = groups
            .next_due()
            .is_some_and(|left| self.counted.1 >= left.min(COMMIT_PERIOD - PERIOD / 2));
        (is_due || !tick.absent.is_empty() || !tick.back.is_empty())
            .then(|| Tick { elapsed: std::mem::take(&mut self.counted.1), ..tick })
    }

    /// Changes whenever a client takes a seat on one of these servers, since a holder's word outlasts its holder.
    fn digest_holders(&self, servers: ServerSet) -> u64 {
        let seats = servers.iter().flat_map(|server| &self.scans[&server].words);
        seats.fold(0, |sum: u64, (_, holder)| {
            (sum ^ holder.0).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(32)
        })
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
