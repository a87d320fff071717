//! Which members are present, and how much time counts against the groups that have none.
//!
//! A member is present while it has a seat that nobody has fenced, or has called lately. So the failure
//! detector stays the only judge of who is dead. A member whose seats have gone without a fence, as with their servers'
//! memory, gets its lease all the same. While any server is silent, every other member is *hidden*.
//! A client that is cut off from its homes takes a seat wherever it can, and then leaves us the same words as a dead one.
//! So a hidden member stays present until that server answers or is removed, or until an operator evicts the member,
//! or most wardens have seen its process end. A server that is being formatted has no seats, so it hides nobody.
//!
//! An absent member may wake up where we cannot see that, so it can be hidden too. Its absence then stands still.
//! It may also stop again unseen. So it adds to a server's count of *comebacks* before it uses its first new seat, and
//! the log has each count. All absences begin anew if a count has changed while we did not watch its server.
//!
//! A cold start may have [forgotten](super::forgotten) members. Each seat with a long lease is then an *unknown seat*, until it has
//! been awake or is lost. A member that reaches no warden leaves a *reminder* on its servers, which makes unknown seats of all seats there.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use crate::state::groups::{Group, Groups, PLACEHOLDERS};
use keelring_protocol::base::timing::{LEASE, RENEWAL};
use keelring_protocol::layout::{GroupId, HolderWord, Layout, LeaseWord, SeatState};
use keelring_protocol::map::Map;
use keelring_protocol::map::groups::{Comebacks, Tick};
use keelring_protocol::{Connection, Instant, ServerSet, planted};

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
    /// When each server last answered with an unfinished format, unless it has been scanned since.
    formats: BTreeMap<usize, Instant>,
    sightings: BTreeMap<u64, Sighting>,
    /// The longest lease of any server that has been scanned.
    lease: Duration,
    /// When the last round was, and the time that has counted since the last tick.
    counted: (Option<Instant>, Duration),
    /// What was left of a cold start's grace in the last round.
    grace: Duration,
    /// The last round in which time stood still.
    stood_at: Instant,
    /// The servers that have answered in every round since the log had their comebacks.
    watched: ServerSet,
    /// When each group last had a member in sight. It is kept only while a member may be hidden.
    attended_at: BTreeMap<GroupId, Instant>,
}

/// The seats of one server.
struct Scan {
    at: Instant,
    comebacks: Comebacks,
    words: Vec<(LeaseWord, HolderWord)>,
    /// The seats that may be forgotten members'. Each has its renewals so far.
    unknown_seats: BTreeMap<usize, u8>,
    /// Whether one of those has left a reminder.
    has_reminder: bool,
}

fn beat(word: &LeaseWord) -> (u16, u16) {
    (word.generation, word.heartbeat)
}

impl Scan {
    fn find_unknown_seats(&mut self, before: Option<&Scan>, pools_lease: Duration) {
        let reminders = |it: &Scan| it.comebacks.count / Layout::REMINDER;
        let is_new_reminder = before.is_some_and(|it| reminders(self) > reminders(it));
        self.has_reminder = is_new_reminder || before.is_some_and(|it| it.has_reminder);
        let Some(before) = before.filter(|_| !is_new_reminder) else {
            let may_sleep = |&(word, holder): &(LeaseWord, HolderWord)| {
                let is_long = holder.term(word).lease().max(pools_lease) > LEASE;
                word.state.is_clients()
                    && (is_new_reminder || is_long && !planted!("unknown-seat-misses-the-grace"))
            };
            let seats = self.words.iter().enumerate().filter(|(_, it)| may_sleep(it));
            return self.unknown_seats.extend(seats.map(|(seat, _)| (seat, 0)));
        };
        self.unknown_seats.extend(before.unknown_seats.iter().filter_map(|(&seat, &renewals)| {
            let ((word, holder), (was, unknown_seat)) = (self.words.get(seat)?, before.words[seat]);
            let renewals = renewals + u8::from(beat(word) != beat(&was));
            let stays = word.state.is_clients() && holder.client() == unknown_seat.client();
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
    /// Whether it has lost a seat since then.
    has_lost_seat: bool,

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
            sighting.has_lost_seat = false;
        }
        let seats = sighting.seats;
        seats.iter().filter(|&at| self.fresh_scan(at, now).is_some()).collect()
    }

    /// A server's last scan, unless that server is silent.
    fn fresh_scan(&self, server: usize, now: Instant) -> Option<&Scan> {
        self.scans.get(&server).filter(|it| now < it.at + SCAN_AGE_MAX)
    }

    /// Keeps the time that no tick has carried yet from counting against a grace that began later.
    pub fn follow_grace(&mut self, groups: &Groups) {
        if std::mem::replace(&mut self.grace, groups.grace()) < groups.grace()
            || groups.is_rebuilding()
        {
            self.counted.1 = Duration::ZERO;
        }
    }

    /// Whether a leader of this `age` must assume that a forgotten member has yet to say who it is.
    pub fn may_miss_members(
        &self,
        groups: &Groups,
        map: &Map,
        age: Duration,
        now: Instant,
    ) -> bool {
        let is_waiting = groups.placeholders().next().is_some();
        let is_cold = is_waiting || groups.grace() > self.counted.1;
        map.members().any(|at| match self.fresh_scan(at, now) {
            Some(scan) => !scan.unknown_seats.is_empty() && (is_cold || scan.has_reminder),
            None => {
                is_cold
                    && (is_waiting || age > SCAN_AGE_MAX)
                    && map.latest_format_id(at).is_some()
                    && !planted!("nobody-is-forgotten-behind-a-cut")
            }
        })
    }

    /// Hears that a server's format is unfinished.
    pub fn see_a_format(&mut self, server: usize, now: Instant) {
        self.formats.insert(server, now);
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
        self.formats.remove(&server);
        self.lease = self.lease.max(conn.layout.geometry.lease);
        let comebacks = Comebacks { format_id: conn.layout.format_id, count };
        for (word, holder) in &mut words {
            if holder.is_inherited(*word) && !planted!("joiner-passes-for-a-member") {
                *holder = HolderWord(0);
            }
        }
        let mut scan =
            Scan { at: now, comebacks, words, unknown_seats: BTreeMap::new(), has_reminder: false };
        let before = self.scans.remove(&server);
        scan.find_unknown_seats(before.as_ref(), conn.layout.geometry.lease);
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
                    sighting.has_lost_seat = false;
                }
            } else if earlier.is_some_and(|word| word.state.is_clients()) {
                sighting.has_lost_seat = true;
            }
        }
        self.scans.insert(server, scan);
    }

    /// Counts one round of a leader that began at `since`, and gives the tick to commit, if one is due.
    pub fn tick(
        &mut self,
        groups: &Groups,
        map: &Map,
        has_ended: &dyn Fn(u64) -> bool,
        since: Instant,
        now: Instant,
    ) -> Option<Tick> {
        self.sightings.retain(|client, it| {
            groups.clients().contains_key(client) || it.called_at.is_some_and(|at| now < at + LEASE)
        });
        let pool = ServerSet::from_iter(map.members());
        let evicted = BTreeSet::from_iter(map.evicted().map(|id| HolderWord::new(id, 0).client()));
        self.formats.retain(|_, at| now < *at + SCAN_AGE_MAX);
        let is_fresh = |&at: &usize| self.fresh_scan(at, now).is_some();
        let seating = pool.without(self.formats.keys().copied().collect());
        let answering = ServerSet::from_iter(seating.iter().filter(is_fresh));
        let silent = seating.without(answering);
        // Members may be on the other side of a cut, and no job can find the wardens without the servers.
        let counts = 2 * answering.len() >= pool.len() || planted!("time-runs-in-an-outage");
        let last = self.counted.0.replace(now).unwrap_or(since);
        if !counts {
            self.stood_at = now;
        }
        let may_hide = !silent.is_empty() || groups.placeholders().next().is_some();
        self.attended_at.retain(|&id, _| may_hide && groups.get(id).is_some());
        let has_gap = !counts || last < since || now >= last + SCAN_AGE_MAX;
        if has_gap {
            self.watched = pool.iter().filter(|_| planted!("absence-outlasts-a-gap")).collect();
        } else if !planted!("absence-outlasts-a-silence") {
            self.watched = self.watched.without(silent);
        }
        let mut tick = Tick { seen: groups.serial(), ..Tick::default() };
        let may_have_come = self.compare_comebacks(groups, (seating, answering), &mut tick);
        let hideouts =
            Vec::from_iter(silent.iter().filter(|&at| map.latest_format_id(at).is_some()));
        for (&id, client) in groups.clients() {
            let seen = self.sightings.entry(id).or_default();
            if PLACEHOLDERS.contains(&id) && !client.groups.is_empty() {
                seen.hidden_since.get_or_insert(now);
                continue;
            }
            // An evicted member that reaches no server does not know that, and goes on calling.
            let is_evicted = evicted.contains(&id) && !planted!("evicted-member-stays-by-calling");
            let called_at = seen.called_at.filter(|_| !is_evicted);
            let is_away = client.is_absent() || client.absent_for.is_some();
            let has_seat = !seen.seats.and(answering).is_empty()
                && (!seen.has_lost_seat || !planted!("one-lost-seat-outweighs-the-rest"));
            if has_seat || called_at.is_some_and(|at| now < at + CALL_AGE_MAX) {
                // Beside silent servers, a dead member's seat may stay too.
                let last_sign = seen.renewed_at.max(called_at.unwrap_or_default());
                let is_still = !silent.is_empty() && now >= last_sign + LEASE;
                seen.hidden_since = seen.hidden_since.or(Some(now)).filter(|_| is_still);
                if may_hide && !is_still {
                    self.attended_at.extend(client.groups.iter().map(|&it| (it, now)));
                }
                tick.back.extend((is_away && !planted!("absent-for-good")).then_some(id));
                continue;
            }
            // Calls and fences cover the shortest lease.
            let rest = self
                .lease
                .max(if planted!("member-loses-its-chosen-lease") {
                    Duration::ZERO
                } else {
                    client.lease
                })
                .saturating_sub(LEASE);
            let last_sign = seen.renewed_at.max(called_at.unwrap_or(since));
            let is_within_lease = !(is_away || seen.has_lost_seat || rest.is_zero())
                && now < last_sign + CALL_AGE_MAX + rest
                && !planted!("seatless-member-has-no-lease");
            let may_run = !client.groups.is_empty()
                && (!evicted.contains(&id) || planted!("evicted-member-hides"))
                && !((!hideouts.is_empty() || may_have_come || is_within_lease) && has_ended(id));
            if is_within_lease && may_run {
                continue;
            }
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
                && !(planted!("lost-seat-is-a-death") && seen.has_lost_seat);
            seen.hidden_since = seen.hidden_since.or(Some(now)).filter(|_| is_hidden);
            if is_hidden {
                seen.hidden_at = now;
                tick.hidden.extend(client.is_absent().then_some(id));
            } else if !client.is_absent() {
                // A fence proves the shortest lease of silence, which counts towards the keep time. Before that, the
                // member may have been pleading.
                let unseen_at = self.stood_at.max(seen.hidden_at);
                let silence = now - seen.renewed_at.max(called_at.unwrap_or(since)).max(unseen_at);
                let proven = if planted!("pleas-count-as-absence") { silence } else { LEASE };
                let silence = if seen.has_lost_seat { silence.min(proven) } else { Duration::ZERO };
                let resumed =
                    client.absent_for.filter(|_| !planted!("silence-restarts-a-keep-time"));
                tick.absent.push((id, resumed.unwrap_or(silence.saturating_sub(RENEWAL_AGE_MAX))));
            }
        }
        if !counts {
            return None;
        }
        self.counted.1 += (now - last).min(2 * PERIOD) / 101 * 100;
        let is_due = groups.has_due(|left| self.counted.1 >= left.min(COMMIT_PERIOD - PERIOD / 2));
        // The next leader must not take an old cold start for a recent one.
        let ends_grace = groups.living().len() > 0
            && (Duration::from_millis(1)..=self.counted.1).contains(&groups.grace())
            && !planted!("grace-waits-for-a-keep-time");
        (is_due || ends_grace || tick.has_news())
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
