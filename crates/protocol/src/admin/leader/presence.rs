//! Which members are present, and how much time counts against the groups that have none.
//!
//! A member is present while it has a seat that nobody has fenced, or has called lately. So the failure
//! detector stays the only judge of who is dead. While any server is silent, every other member is *hidden*.
//! A client that is cut off from its homes takes a seat wherever it can, and then leaves us the same words as a dead one.
//! So a hidden member stays present until that server answers or is removed, or until an operator evicts the member.
//!
//! An absent member may wake up where we cannot see that, so it can be hidden too. Its absence then stands still.
//! It may also stop again unseen. So it adds to a server's count of *comebacks* before it uses its first new seat, and
//! the log has each count. All absences begin anew if a count has changed while we did not watch its server.
//!
//! A cold start may have forgotten members, which then have a short grace to say who they are. A client with a long lease
//! may sleep through that. So the grace begins only once each such client has been awake, or has lost its seat.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::base::timing::{LEASE, RENEWAL};
use crate::layout::{GroupId, HolderWord, LeaseWord, SeatState};
use crate::map::Map;
use crate::map::groups::{Comebacks, Group, Groups, Tick};
use crate::{Connection, Instant, ServerSet, planted};

/// How often the leader reads the seats, and counts time.
pub(super) const PERIOD: Duration = RENEWAL;

/// A server is silent once its last scan is so old.
pub(super) const SCAN_AGE_MAX: Duration = Duration::from_millis(1_500);

/// A call shows its client to be present for so long. A member that the leader cannot see calls more often.
const CALL_AGE_MAX: Duration = Duration::from_millis(2_500);

/// A member's last renewal may be so much older than its end.
const RENEWAL_AGE_MAX: Duration = RENEWAL.saturating_mul(2);

/// A client that so many scans have found renewing has had the time to call the wardens.
const SCANS_AWAKE: u8 = 4;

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
    /// The seats that had long leases at our first scan, until they have been awake. Each has its renewals so far.
    sleepers: BTreeMap<usize, u8>,
}

fn beat(word: &LeaseWord) -> (u16, u16) {
    (word.generation, word.heartbeat)
}

impl Scan {
    fn find_sleepers(&mut self, before: Option<&Scan>, pools_lease: Duration) {
        let Some(before) = before else {
            let is_long = |&(word, holder): &(LeaseWord, HolderWord)| {
                word.state.is_clients() && holder.term(word).lease().max(pools_lease) > LEASE
            };
            let seats = self.words.iter().enumerate().filter(|(_, it)| is_long(it));
            return self.sleepers.extend(seats.map(|(seat, _)| (seat, 0)));
        };
        self.sleepers.extend(before.sleepers.iter().filter_map(|(&seat, &renewals)| {
            let ((word, holder), (was, sleeper)) = (self.words.get(seat)?, before.words[seat]);
            let renewals = renewals + u8::from(beat(word) != beat(&was));
            let stays = word.state.is_clients() && holder.client() == sleeper.client();
            (stays && renewals < SCANS_AWAKE).then_some((seat, renewals))
        }));
    }
}

/// What is known of one client.
#[derive(Default)]
struct Sighting {
    /// The servers whose last scan has shown its seat.
    seats: ServerSet,
    /// When it last called.
    called_at: Option<Instant>,
    /// The number of that call.
    calls: u64,
    /// By when it last renewed any seat that we can see.
    renewed_at: Instant,
    /// For how long a seat that it has lost since then was silent.
    lost_after: Option<Duration>,
    /// The last round in which it was hidden, and since when it has been, if it still is.
    hidden_at: Instant,
    hidden_since: Option<Instant>,
}

impl Presence {
    /// Hears a client's call. Gives the servers on which it can rely on its seats.
    pub fn hear(&mut self, (client, call): (u64, u64), now: Instant) -> Vec<usize> {
        let sighting = self.sightings.entry(client).or_default();
        if call > sighting.calls {
            (sighting.calls, sighting.called_at) = (call, Some(now));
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
        mut words: Vec<(LeaseWord, HolderWord)>,
        groups: &Groups,
        now: Instant,
    ) {
        let server = conn.server;
        let comebacks = Comebacks { format_id: conn.layout.format_id, count };
        for (word, holder) in &mut words {
            if holder.is_inherited(*word) && !planted!("joiner-passes-for-a-member") {
                *holder = HolderWord(0);
            }
        }
        let mut scan = Scan { at: now, comebacks, words, sleepers: BTreeMap::new() };
        let before = self.scans.remove(&server);
        scan.find_sleepers(before.as_ref(), conn.layout.geometry.lease);
        let before = before.map(|it| it.words).unwrap_or_default();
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
            if word.state.is_clients() {
                sighting.seats |= here;
                if earlier.map(beat) != Some(beat(word)) {
                    sighting.renewed_at = now;
                    sighting.lost_after = None;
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
        map: &Map,
        since: Instant,
        now: Instant,
    ) -> Option<Tick> {
        self.sightings.retain(|client, it| {
            groups.clients().contains_key(client) || it.called_at.is_some_and(|at| now < at + LEASE)
        });
        let pool = ServerSet::from_iter(map.members());
        let evicted = BTreeSet::from_iter(map.evicted().map(|id| HolderWord::new(id, 0).client()));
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
        let may_have_come = self.compare_comebacks(groups, (pool, answering), &mut tick);
        let hideouts =
            Vec::from_iter(silent.iter().filter(|&at| map.latest_format_id(at).is_some()));
        for (&id, client) in groups.clients() {
            let seen = self.sightings.entry(id).or_default();
            let called_at = seen.called_at;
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
            let may_run = !client.groups.is_empty()
                && (!evicted.contains(&id) || planted!("evicted-member-hides"));
            if is_away && may_have_come && may_run {
                seen.hidden_at = now;
                tick.back.push(id);
                continue;
            }
            let may_hide_on =
                |&at: &usize| seen.seats.contains(at) || !planted!("no-new-seat-behind-a-cut");
            let is_hidden = may_run
                && hideouts.iter().any(may_hide_on)
                && !(is_away && planted!("nobody-wakes-up"))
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
        let has_sleepers = answering.iter().any(|at| !self.scans[&at].sleepers.is_empty());
        if !(groups.has_grace() && has_sleepers) || planted!("sleeper-misses-the-grace") {
            self.counted.1 += (now - last).min(2 * PERIOD) / 101 * 100;
        }
        let is_due = groups
            .next_due()
            .is_some_and(|left| self.counted.1 >= left.min(COMMIT_PERIOD - PERIOD / 2));
        (is_due || tick.has_news())
            .then(|| Tick { elapsed: std::mem::take(&mut self.counted.1), ..tick })
    }

    /// Puts the counts that the log lacks into a tick. Says whether a member may have come back while we did not watch.
    fn compare_comebacks(
        &mut self,
        groups: &Groups,
        (pool, answering): (ServerSet, ServerSet),
        tick: &mut Tick,
    ) -> bool {
        let removed = groups.comebacks().keys().copied().filter(|&at| !pool.contains(at));
        let counts = answering.iter().map(|at| (at, Some(self.scans[&at].comebacks)));
        let mut missed = false;
        for (server, now) in counts.chain(removed.map(|at| (at, None))) {
            let before = groups.comebacks().get(&server).copied();
            if now == before {
                self.watched |= ServerSet::only(server);
                continue;
            }
            tick.comebacks.push((server, now));
            // A server that has lost its memory, or was removed, may have taken a comeback with it.
            let may_have_risen = now.is_some_and(|it| it.count > 0)
                || before.is_some() && !planted!("lost-count-is-no-comeback");
            missed |= may_have_risen && !self.watched.contains(server);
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
