//! The poll by which most wardens agree that a client's lease has expired.
//!
//! A warden's detectors name their *suspects*, which are the clients' seats that have not been renewed for 4 s. Unless
//! the warden hears pleas for a suspect itself, it asks each voter what that one has heard. A voter agrees if
//!
//! - it could hear pleas for a whole lease, and has heard none for that seat, nor read one in a [`SeatNote`]; or
//! - it has seen the client's end, and no plea for 4 s.
//!
//! Most voters must agree for the same reason. The poll needs no leader and no log. The voters are those of the latest
//! list that the warden has found in a map, or that the wardens have begun an era with. A voter's silence counts only
//! from when a map first had it, because the clients did not need to reach it before.
//! `testing/models/verdict.pml` is a model of these rules.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;

use super::hearing::Hearing;
use super::late_seats::LateSeats;
use crate::base::jobs::alongside;
use crate::base::timing::{LATE_RENEWAL, LEASE, POLL_PERIOD, TICK, WIDE_POOL, with_drift};
use crate::council::pleas::{Hello, Plea, PleadedSeat, Query, SeatId, Vote, Votes};
use crate::council::{PATIENCE, Reach, Request, Sight, WardenList, decode, encode, within};
use crate::layout::{LeaseWord, SeatNote};
use crate::map::Map;
use crate::{Fault, Instant, planted};

/// What one warden knows of the clients' lives. All its threads share this, and one clock.
///
/// Only a warden that listens to clients and [polls](Self::run) the others fences a client's seat.
#[derive(Debug, Default)]
pub struct Verdicts(Mutex<Known>);

#[derive(Debug, Default)]
struct Known {
    hearing: Hearing,
    late: LateSeats,
    /// The warden's own address, and the number by which its votes go.
    own: (String, u64),
    servers: BTreeMap<usize, Watched>,
    /// How many of those answer.
    answering: usize,
    /// The latest list in any map, and the latest that the wardens themselves have told this one of.
    published: WardenList,
    decided: WardenList,
    /// The copy of the map that was last read in full, in a wide pool.
    map: Arc<Map>,
    /// Since when each warden has been in the published list.
    voting_since: BTreeMap<String, Instant>,
    /// The members of groups that the leader has asked about lately: when it last did, and whether they have ended.
    members: BTreeMap<u64, (Instant, bool)>,
}

/// What the detector of one server has found.
#[derive(Debug, Default)]
struct Watched {
    answers: bool,
    /// How the last attempt to read the server's map went, once one has ended.
    look: Option<Look>,
    /// How long the last scan of this session took.
    round_trip: Duration,
    /// Each suspect by its seat, and the verdict on it.
    suspects: BTreeMap<u16, (Suspect, Option<Verdict>)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Look {
    Silent,
    /// The node answers, and has no map that we could use.
    Unusable,
    Read,
}

/// A client's seat that has not been renewed for so long that a fence would be safe.
#[derive(Clone, Copy, Debug)]
pub(super) struct Suspect {
    pub seat: u16,
    pub word: LeaseWord,
    pub client: Option<u64>,
    /// The client's lease, and whether the detector has counted all of it.
    pub lease: Duration,
    pub is_overdue: bool,
    /// The last renewal that the detector has seen lies between these two times.
    pub renewed: (Instant, Instant),
    /// For how long the detector has read the server since.
    pub unrenewed: Duration,
}

/// Why a lease has expired.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    Silent,
    Ended,
}

/// What one poll is about.
#[derive(Default)]
struct Poll {
    suspects: Vec<(usize, Suspect)>,
    members: Vec<u64>,
    /// One for each suspect, and then one for each member.
    queries: Vec<Query>,
    voters: BTreeSet<String>,
}

impl Suspect {
    fn query(&self, server: usize, now: Instant) -> Query {
        let seat = Some(SeatId { server, seat: self.seat });
        Query { client: self.client, seat, span: now - self.renewed.1 }
    }

    /// Whether a vote that was asked for at this time supports a verdict.
    fn is_supported(&self, verdict: Verdict, vote: Vote, asked_at: Instant) -> bool {
        match verdict {
            Verdict::Silent => self.is_overdue && vote.silence >= with_drift(self.lease),
            // The voter itself may be unable to see the renewals.
            Verdict::Ended => {
                let after = self.renewed.0;
                let has_outlived =
                    |ago| after > Instant(0) && asked_at - after + LATE_RENEWAL < ago;
                says_ended(vote)
                    && (!vote.ended.is_some_and(has_outlived) || planted!("end-outlasts-a-renewal"))
            }
        }
    }
}

fn says_ended(vote: Vote) -> bool {
    vote.ended.is_some() && vote.silence >= with_drift(LEASE) && !planted!("end-is-ignored")
}

/// Whether most of the voters' addresses have the host of this one.
fn has_majority<'a>(address: &'a str, voters: impl Iterator<Item = &'a str>) -> bool {
    let host = |address: &'a str| address.rsplit_once(':').map(|(host, _)| host);
    voters.map(|voter| if host(voter) == host(address) { 1 } else { -1 }).sum::<i32>() > 0
}

impl Known {
    fn voters(&self) -> &BTreeSet<String> {
        let is_newer = self.decided.is_later_than(&self.published);
        &if is_newer { &self.decided } else { &self.published }.addresses
    }

    /// Whether this warden has lately heard a plea for a suspect.
    fn hears(&self, server: usize, suspect: &Suspect, now: Instant) -> bool {
        self.hearing.vote(suspect.query(server, now), now).silence < LEASE
    }
}

/// The calls of the warden's listener.
impl Verdicts {
    fn known(&self) -> MutexGuard<'_, Known> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }

    /// Hears that a client has connected.
    pub fn greet(&self, hello: Hello) {
        self.known().hearing.greet(hello);
    }

    /// Hears a plea on that connection.
    pub fn hear(&self, hello: Hello, plea: &Plea, now: Instant) {
        self.known().hearing.hear(hello, plea, now);
    }

    /// Hears that the connection is over. The client `has_ended` only if its own machine has closed that in order.
    pub fn close(&self, hello: Hello, has_ended: bool, now: Instant) {
        self.known().hearing.close(hello, has_ended, now);
    }

    /// Hears that no client could connect between these times.
    pub fn miss(&self, from: Instant, to: Instant) {
        self.known().hearing.miss(from, to);
    }

    /// Answers a poll.
    pub fn vote(&self, queries: &[Query], now: Instant) -> Votes {
        let known = self.known();
        let votes = queries.iter().map(|&query| known.hearing.vote(query, now)).collect();
        Votes { voter: known.own.1, votes }
    }

    /// The addresses of the wardens whose votes decide about a seat.
    pub fn voters(&self) -> BTreeSet<String> {
        self.known().voters().clone()
    }

    /// Hears that the wardens have begun an era with this list. The maps may lack it for long, if the log is unproven.
    pub fn note_decided(&self, list: &WardenList) {
        self.known().decided.advance(list);
    }

    /// What the detectors have found on the servers.
    pub fn sight(&self) -> Sight {
        let known = self.known();
        let count = |look| known.servers.values().filter(|it| it.look == look).count();
        let (read, servers) = (count(Some(Look::Read)), known.servers.len());
        Sight {
            wardens: known.published.clone(),
            has_looked: 2 * read > servers || servers > 0 && count(None) == 0,
            reached: read + count(Some(Look::Unusable)),
            slowest: known.servers.values().map(|it| it.round_trip).max().unwrap_or_default(),
        }
    }

    /// The seats that are not being renewed, and whose clients plead with this warden.
    pub fn pleaded_seats(&self, now: Instant) -> Vec<PleadedSeat> {
        let known = self.known();
        let suspects = known.servers.iter().flat_map(|(&server, watched)| {
            watched.suspects.values().map(move |(suspect, _)| (server, suspect))
        });
        let pleaded = suspects.filter(|&(server, suspect)| known.hears(server, suspect, now));
        Vec::from_iter(pleaded.map(|(server, &Suspect { seat, unrenewed, .. })| PleadedSeat {
            seat: SeatId { server, seat },
            unrenewed,
        }))
    }

    /// Whether most wardens have seen a client's end. They are asked for as long as the caller keeps asking.
    pub fn has_ended(&self, client: u64, now: Instant) -> bool {
        let mut known = self.known();
        let (asked_at, has_ended) = known.members.entry(client).or_default();
        *asked_at = now;
        *has_ended
    }

    /// Polls the voters for ever. This must run on the listener's thread, since it also notices that thread's pauses.
    /// `address` is the warden's own.
    pub async fn run(&self, reach: &dyn Reach, address: &str) -> Infallible {
        let (runtime, mut polls) = (reach.runtime(), FuturesUnordered::new());
        self.known().own = (address.into(), runtime.random(u64::MAX));
        let mut due = runtime.now();
        loop {
            let now = runtime.now();
            self.known().hearing.listen(now);
            // Polls overlap, so that a silent voter delays none.
            if now >= due
                && let Some(poll) = self.next_poll(now)
            {
                due = now + (POLL_PERIOD - TICK / 2);
                polls.push(self.poll(reach, address, poll, now));
            }
            // Just before a scan, a poll has the findings of the last one, and is over in time for this one.
            let wake_at = runtime.next_tick(now, TICK) + TICK * 9 / 10;
            alongside(&mut polls, runtime.sleep_until(wake_at)).await;
        }
    }

    fn next_poll(&self, now: Instant) -> Option<Poll> {
        let (mut known, mut poll) = (self.known(), Poll::default());
        known.members.retain(|_, (asked_at, _)| now < *asked_at + 2 * PATIENCE);
        for (&server, watched) in &known.servers {
            let open = watched.suspects.values().filter(|(_, verdict)| verdict.is_none());
            for (suspect, _) in open.filter(|(it, _)| !known.hears(server, it, now)) {
                poll.suspects.push((server, *suspect));
                poll.queries.push(suspect.query(server, now));
            }
        }
        for (&client, _) in known.members.iter().filter(|(_, (_, has_ended))| !has_ended) {
            poll.members.push(client);
            poll.queries.push(Query { client: Some(client), seat: None, span: 2 * LEASE });
        }
        if poll.queries.is_empty() {
            return None;
        }
        poll.voters = known.voters().clone();
        Some(poll)
    }

    async fn poll(&self, reach: &dyn Reach, own: &str, poll: Poll, asked_at: Instant) {
        let (runtime, request) = (reach.runtime(), encode(&Request::Poll(poll.queries.clone())));
        let ask = async |address: &'_ str| {
            if address == own {
                return Some(self.vote(&poll.queries, runtime.now()));
            }
            decode(&within(runtime, 3 * PATIENCE, reach.send(address, &request)).await?.ok()?)?
        };
        let asks = poll.voters.iter().map(async |address| (address, ask(address).await));
        let (mut asks, mut answers) = (FuturesUnordered::from_iter(asks), BTreeMap::new());
        while let Some((address, answer)) = asks.next().await {
            let Some(mut answer) = answer.filter(|it: &Votes| it.votes.len() == poll.queries.len())
            else {
                continue;
            };
            // The voters' silences must cover the same time, so each counts only up to the start of the poll.
            let took = if planted!("slow-poll-counts") {
                Duration::ZERO
            } else {
                runtime.now() - asked_at
            };
            let since = self.known().voting_since.get(address).copied().unwrap_or(asked_at);
            let most =
                if planted!("new-voter-votes-at-once") { Duration::MAX } else { asked_at - since };
            for vote in &mut answer.votes {
                vote.silence = vote.silence.saturating_sub(took).min(most);
            }
            answers.insert(address.as_str(), answer);
            self.count(&poll, &answers, asked_at);
        }
    }

    /// Notes the verdicts that have a majority among the answers so far.
    fn count(&self, poll: &Poll, answers: &BTreeMap<&str, Votes>, asked_at: Instant) {
        let is_agreed = |query: usize, supports: &dyn Fn(Vote) -> bool| {
            let ayes = answers.values().filter(|it| supports(it.votes[query])).map(|it| it.voter);
            let ayes = BTreeSet::from_iter(ayes).len();
            2 * ayes > poll.voters.len() || ayes > 0 && planted!("one-warden-decides")
        };
        let mut known = self.known();
        for (query, (server, asked)) in poll.suspects.iter().enumerate() {
            let is_found =
                |&it: &Verdict| is_agreed(query, &|vote| asked.is_supported(it, vote, asked_at));
            let watched = known.servers.get_mut(server);
            if let Some((suspect, verdict)) =
                watched.and_then(|it| it.suspects.get_mut(&asked.seat))
                && suspect.renewed == asked.renewed
            {
                *verdict = verdict.or([Verdict::Ended, Verdict::Silent].into_iter().find(is_found));
            }
        }
        for (query, client) in (poll.suspects.len()..).zip(&poll.members) {
            let has_ended = is_agreed(query, &says_ended);
            known.members.entry(*client).and_modify(|(_, it)| *it |= has_ended);
        }
    }

    /// Makes a server count among those that the warden tries to reach, until the result is dropped.
    pub(crate) fn watch(&self, server: usize) -> Watch<'_> {
        let watch = Watch(self, server);
        watch.change(|it| *it = Watched::default());
        watch
    }
}

/// One detector's use of the [`Verdicts`].
pub(crate) struct Watch<'a>(&'a Verdicts, usize);

impl Watch<'_> {
    /// Hears that a node has answered. Only a node can: a firewall refuses a connection just as a dead node's machine
    /// does, and a proxy accepts one just as a paused node's does.
    pub fn note_hello(&self) {
        self.change(|it| *it = Watched { answers: true, look: it.look, ..Watched::default() });
    }

    /// Hears why a session has ended, or could not begin.
    pub fn note_fault(&self, fault: &Fault) {
        let answers = !matches!(fault, Fault::Unreachable(_));
        let look = if answers || fault.is_unconfirmed() { Look::Unusable } else { Look::Silent };
        self.change(|it| *it = Watched { answers, look: Some(look), ..Watched::default() });
        self.note_late([]);
    }

    /// Hears which wardens the server's map lists.
    pub fn note_map(&self, list: &WardenList, now: Instant) {
        self.change(|it| it.look = Some(Look::Read));
        let Known { published, voting_since, .. } = &mut *self.0.known();
        if list.is_later_than(published) || planted!("old-list-decides") {
            published.clone_from(list);
            voting_since.retain(|voter, _| list.addresses.contains(voter));
            list.addresses.iter().for_each(|it| _ = voting_since.entry(it.clone()).or_insert(now));
        }
    }

    /// The map that any of the warden's detectors has last [shared](Self::share_map).
    pub fn last_map(&self) -> Arc<Map> {
        self.0.known().map.clone()
    }

    pub fn share_map(&self, map: &Arc<Map>) {
        if map.has_servers() {
            self.0.known().map = map.clone();
        }
    }

    pub fn is_pool_wide(&self) -> bool {
        self.0.known().servers.len() > WIDE_POOL && !planted!("wide-pool-is-scanned-at-every-tick")
    }

    pub(super) fn note_scan(&self, round_trip: Duration) {
        self.change(|it| it.round_trip = round_trip);
    }

    fn change(&self, change: impl FnOnce(&mut Watched)) {
        let Known { servers, answering, .. } = &mut *self.0.known();
        let watched = servers.entry(self.1).or_default();
        *answering -= usize::from(watched.answers);
        change(watched);
        *answering += usize::from(watched.answers);
    }

    /// Hears which of this server's seats are overdue, each with its client.
    pub(super) fn note_late(&self, late: impl IntoIterator<Item = (u64, u16)>) {
        self.0.known().late.set(self.1, late);
    }

    /// Those of some clients' seats whose clients have an overdue seat on any server.
    pub(super) fn with_late_clients(&self, seats: impl Iterator<Item = (u64, u16)>) -> Vec<u16> {
        let late = &self.0.known().late;
        seats.filter(|&(client, _)| late.of(client).next().is_some()).map(|it| it.1).collect()
    }

    /// Hears of a note that a client has left on this server, later than `after`.
    pub(super) fn read_note(&self, client: u64, note: SeatNote, after: Instant) {
        let Known { late, hearing, .. } = &mut *self.0.known();
        let is_meant = |it: &SeatId| {
            note.pleads_for(client, (it.server, it.seat)) || planted!("one-note-keeps-every-seat")
        };
        late.of(client).filter(is_meant).for_each(|seat| hearing.read_note(client, seat, after));
    }

    /// How long ago this warden last heard a client plead for a seat.
    pub(super) fn since_plea(
        &self,
        seat: u16,
        client: Option<u64>,
        now: Instant,
    ) -> Option<Duration> {
        let at = self.0.known().hearing.last_plea(client?, SeatId { server: self.1, seat })?;
        (!planted!("overdue-outlasts-a-plea")).then(|| now - at)
    }

    /// Whether the warden may be on the smaller side of a cut, where no client's plea could reach it. With just half of
    /// the servers it is not, if its majority needs another machine too.
    pub(super) fn may_be_cut_off(&self) -> bool {
        let known = self.0.known();
        let answering = known.answering;
        let is_alone = || has_majority(&known.own.0, known.voters().iter().map(|it| &**it));
        let is_tied = 2 * answering == known.servers.len();
        (2 * answering < known.servers.len()
            || is_tied && is_alone() && !planted!("half-passes-for-most"))
            && !planted!("cut-off-detector-counts")
    }

    /// Takes in one scan: the clients that have renewed since the scan before, with the time of that, and all suspects.
    /// Gives the seats whose leases have expired.
    pub(super) fn report(
        &self,
        renewals: impl Iterator<Item = (u64, Instant)>,
        suspects: impl Iterator<Item = Suspect>,
        now: Instant,
    ) -> BTreeMap<u16, Verdict> {
        let mut known = self.0.known();
        renewals.for_each(|(client, after)| known.hearing.see_renewal(client, after));
        let before = std::mem::take(&mut known.servers.entry(self.1).or_default().suspects);
        let suspects = BTreeMap::from_iter(suspects.map(|suspect| {
            let is_same =
                |(it, _): &&(Suspect, _)| it.word == suspect.word && it.renewed == suspect.renewed;
            let verdict = before.get(&suspect.seat).filter(is_same).and_then(|(_, it)| *it);
            (suspect.seat, (suspect, verdict.filter(|_| !known.hears(self.1, &suspect, now))))
        }));
        let expired = suspects.iter().filter_map(|(&seat, &(_, it))| Some((seat, it?))).collect();
        known.servers.entry(self.1).or_default().suspects = suspects;
        expired
    }
}

impl Drop for Watch<'_> {
    fn drop(&mut self) {
        self.change(|it| it.answers = false);
        self.note_late([]);
        self.0.known().servers.remove(&self.1);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_latest_list_votes_and_a_newcomer_counts_only_once_a_map_has_it() {
        let list = |epoch, all: &str| WardenList {
            epoch,
            ..WardenList::new(all.split(' ').map(Into::into))
        };
        let (verdicts, [one, three, moved]) =
            (Verdicts::default(), [list(0, "a"), list(1, "a b c"), list(2, "a b d")]);
        let (current, stale) = (verdicts.watch(0), verdicts.watch(1));
        current.note_map(&three, Instant(1));
        stale.note_map(&one, Instant(2));
        assert_eq!(verdicts.voters(), three.addresses);
        verdicts.note_decided(&moved);
        assert_eq!(verdicts.voters(), moved.addresses);
        let since = |voter| verdicts.known().voting_since.get(voter).copied();
        assert_eq!(since("d"), None);
        current.note_map(&moved, Instant(3));
        assert_eq!(["a", "c", "d"].map(since), [Some(Instant(1)), None, Some(Instant(3))]);
    }

    #[test]
    fn a_majority_on_one_machine_is_no_witness_for_that_machine() {
        let voters = ["[fd00::1]:1", "[fd00::1]:2", "[fd00::2]:1"];
        assert_eq!(voters.map(|own| has_majority(own, voters.into_iter())), [true, true, false]);
    }
}
