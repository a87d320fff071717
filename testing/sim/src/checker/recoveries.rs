//! When the pages of a client that has stopped are due back.
//!
//! A fault of the server or of the watchers stops the clock of a recovery. It does not set that clock
//! back, except for a watcher that is new. The clock also stops while a watcher may be cut off with the server.

use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use keelring_protocol::admin::Holder;
use keelring_protocol::client::SMALL_POOL;
use keelring_protocol::layout::{ClientId, LeaseWord, SeatState};

use super::deadlines::{RECLAIM, RETURN};
use super::{Checker, Page, Verdict};
use crate::base::executor::{Life, Time, ms};
use crate::machines::environment::Environment;
use crate::machines::process::Process;

/// So many of a seat's reclaimers may be struck in a row within [`RECLAIM`]. Each further reclaimer
/// has to be noticed in its turn, and adds a second.
const SETBACKS_FREE: usize = 2;

/// After a fault, a watcher is given this long to connect again and to take up its work.
const SETTLING: Duration = ms(1_500);

/// In this time a watcher notices that it has lost a server, and then sees a client renew.
const SIDE_KNOWN_AFTER: Duration = ms(3_000);

/// What one patrol finds holds until the next.
const PATROL_PERIOD: Duration = ms(100);

/// A time in which half of a watcher's servers or more were out of its reach, with no new fault of those.
struct Isolation {
    span: Range<Time>,
    /// A client that has renewed since then is on the watcher's side, so its pages must not wait.
    sides_known_at: Time,
}

#[derive(Default)]
pub(super) struct Recoveries {
    seats: BTreeMap<u16, SeatHistory>,
    /// When faults struck reclaimers at work, and which.
    setbacks: Vec<(Time, ClientId)>,
    /// For each watcher, the times in which it and the server had settled.
    watched: BTreeMap<ClientId, Vec<Range<Time>>>,
    /// When each client of a large pool last had a session here, but no seat. It watches nobody then.
    seatless_at: BTreeMap<ClientId, Time>,
    isolations: BTreeMap<ClientId, Vec<Isolation>>,
    /// For each watcher, when the faults between it and the other servers were last known to end.
    faults_end_at: BTreeMap<ClientId, Vec<Time>>,
    /// When isolation last kept the watchers from ending a dead client's lease.
    pub doubted_at: Time,
}

/// What has happened to a seat since it was last free.
#[derive(Default)]
struct SeatHistory {
    /// When its client's last CAS landed.
    renewed_at: Time,
    life: Option<Rc<Life>>,
    /// Whether that client was ever far away. Only a long session counts against such a client.
    is_distant: bool,
    fenced_at: Option<Time>,
    reclaimers: Vec<ClientId>,
}

impl Recoveries {
    pub(super) fn lease_word_changed(&mut self, by: &Process, seat: u16, new: LeaseWord) {
        let history = self.seats.entry(seat).or_default();
        match new.state {
            SeatState::Fenced => {
                history.fenced_at.get_or_insert(by.env.now());
                history.reclaimers.push(by.id());
            }
            SeatState::Live | SeatState::Resuming => {
                let is_distant = !by.delay_at(Time::ZERO).is_zero();
                let (renewed_at, life) = (by.env.now(), Some(by.life.clone()));
                *history = SeatHistory { renewed_at, life, is_distant, ..SeatHistory::default() };
            }
            SeatState::Free => *history = SeatHistory::default(),
            _ => {}
        }
    }

    /// Since when a process has been able to watch.
    pub(super) fn watching_since(&self, process: &Process) -> Time {
        let seatless_at = self.seatless_at.get(&process.id()).copied();
        process.troubled_until().max(seatless_at.unwrap_or_default())
    }

    /// Notes whether a watcher may be cut off with this server, which has served it since `served_since`.
    fn note_isolation(&mut self, watcher: &Rc<Process>, served_since: Time) {
        let now = watcher.env.now();
        let others = watcher.facets().into_iter();
        let others = others.filter(|it| it.is_listed() && !Rc::ptr_eq(it, watcher));
        let ends =
            Vec::from_iter(others.map(|it| it.troubled_until().max(it.env.node.troubled_until())));
        let lost = ends.iter().filter(|&&end| now < end + RETURN).count();
        let is_isolated = 2 * lost > ends.len();
        let is_same = self.faults_end_at.insert(watcher.id(), ends.clone()) == Some(ends);
        if !is_isolated {
            return;
        }
        let isolations = self.isolations.entry(watcher.id()).or_default();
        let start = isolations.pop_if(|_| is_same).map_or(now, |last| last.span.start);
        let sides_known_at = start.max(served_since) + SIDE_KNOWN_AFTER;
        isolations.push(Isolation { span: start..now + PATROL_PERIOD, sides_known_at });
    }

    /// For how long after `from` a watcher could not tell the seat's client from one beyond a cut.
    fn time_in_doubt(&self, watcher: ClientId, seat: &SeatHistory, from: Time) -> Duration {
        let isolations = self.isolations.get(&watcher).into_iter().flatten();
        let doubts = isolations.filter(|it| seat.renewed_at < it.sides_known_at);
        let until = seat.fenced_at.unwrap_or(Time::MAX);
        doubts.map(|it| it.span.end.min(until).saturating_sub(it.span.start.max(from))).sum()
    }

    /// Hears that a process has ended, or has lost its lease and begins afresh.
    pub(super) fn forget_watcher(&mut self, process: &Process) {
        self.watched.remove(&process.id());
    }
}

impl Checker {
    /// Hears that a fault struck a reclaimer at work.
    pub fn reclaimer_struck(&mut self, reclaimer: &Process) -> Verdict {
        self.recoveries.setbacks.push((reclaimer.env.now(), reclaimer.id()));
        Ok(())
    }

    /// Notes for how long each watcher has been at work.
    pub(super) fn note_watchers(&mut self, env: &Environment) {
        let served_since = env.node.troubled_until().max(self.choked_at);
        for process in self.processes.borrow().iter() {
            let is_visitor = env.servers > SMALL_POOL && process.name().starts_with("client");
            if is_visitor && !self.is_unfenced(process) {
                self.recoveries.seatless_at.insert(process.id(), env.now());
            }
            let since = self.recoveries.watching_since(process).max(served_since);
            self.recoveries.note_isolation(process, since);
            let settled_at = since + SETTLING;
            if settled_at < env.now() {
                let spans = self.recoveries.watched.entry(process.id()).or_default();
                spans.pop_if(|last| last.end >= settled_at);
                spans.push(settled_at..env.now());
            }
        }
        let now = env.now();
        let is_doubted = |seat: &SeatHistory| {
            seat.fenced_at.is_none()
                && seat.life.as_ref().is_some_and(|life| life.is_dead())
                && self.counting_since(seat, now) > self.watcher_since().max(Some(now))
        };
        if self.recoveries.seats.values().any(is_doubted) {
            self.recoveries.doubted_at = now;
        }
    }

    /// Since when the holder of a page has not renewed, if it is paused or cut off now.
    pub(super) fn silent_since(&self, holder: &Rc<Process>, page: &Page) -> Option<Time> {
        let Some(Holder::Seat(seat)) = page.holder else { return None };
        let silent_until = holder.life.frozen_until.get().max(holder.requests_cut.until());
        let history = self.recoveries.seats.get(&seat).filter(|it| !it.is_distant)?;
        (holder.env.now() < silent_until).then_some(history.renewed_at.max(page.since))
    }

    /// When a page is due whose holder stopped at `stopped_at`, if anybody is there to recover it.
    pub(super) fn recovery_due(
        &self,
        env: &Environment,
        page: &Page,
        stopped_at: Time,
    ) -> Option<Time> {
        let (lease, since) = (env.scenario.lease(), self.watched_since(env)?);
        let afresh = since.max(stopped_at);
        let seat = match page.holder {
            Some(Holder::Seat(seat)) => self.recoveries.seats.get(&seat),
            _ => None,
        };
        let Some(seat) = seat else {
            let seat = SeatHistory { renewed_at: stopped_at, ..SeatHistory::default() };
            let expiry = self.counting_since(&seat, afresh)? + lease;
            return Some(expiry + RECLAIM + self.setback_time(stopped_at));
        };
        let extra = self.setback_time_of(stopped_at, |by| seat.reclaimers.contains(&by));
        // A lease that is known to have expired need not be waited for again.
        let latest = self.counting_since(seat, afresh)? + lease;
        let expiry = seat.fenced_at.map_or(latest, |at| at.clamp(afresh, latest));
        let watchers = self.recoveries.watched.iter().filter(|_| !seat.is_distant);
        let counted_out = watchers.filter_map(|(&watcher, spans)| {
            let doubt = self.recoveries.time_in_doubt(watcher, seat, stopped_at);
            end_of(spans, stopped_at, lease + RECLAIM + extra + doubt)
        });
        Some(counted_out.fold(expiry + RECLAIM + extra, Time::min))
    }

    /// `from`, put off by the time for which even the best placed watcher was in doubt.
    fn counting_since(&self, seat: &SeatHistory, from: Time) -> Option<Time> {
        let since = |watcher: &Rc<Process>| {
            let from = self.recoveries.watching_since(watcher).max(from);
            from + self.recoveries.time_in_doubt(watcher.id(), seat, from)
        };
        self.processes.borrow().iter().map(since).min()
    }

    /// How much longer than [`RECLAIM`] a recovery may take, given the reclaimers struck `since`.
    pub(super) fn setback_time(&self, since: Time) -> Duration {
        self.setback_time_of(since, |_| true)
    }

    fn setback_time_of(&self, since: Time, counts: impl Fn(ClientId) -> bool) -> Duration {
        let recent = self.recoveries.setbacks.iter().rev().take_while(|(at, _)| *at >= since);
        let setbacks = recent.filter(|(_, by)| counts(*by)).count();
        ms(1_000) * setbacks.saturating_sub(SETBACKS_FREE) as u32
    }
}

/// When the parts of `spans` after `from` had added up to `length`, if they have.
fn end_of(spans: &[Range<Time>], from: Time, mut length: Duration) -> Option<Time> {
    for span in spans.iter().filter(|span| span.end > from) {
        let start = span.start.max(from);
        match length.checked_sub(span.end - start) {
            Some(left) => length = left,
            None => return Some(start + length),
        }
    }
    None
}
