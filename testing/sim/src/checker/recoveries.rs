//! When the pages of a client that has stopped are due back.
//!
//! A fault of the server or of the watching wardens stops the clock of a recovery. It does not set that clock
//! back, unless the watcher is new, or most voters have restarted or paused. Unless most voters have seen the client's
//! end, the clock also stops while a watcher may be cut off with the server.

use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use keelring_protocol::admin::Holder;
use keelring_protocol::base::timing::LEASE;
use keelring_protocol::layout::{ClientId, LeaseWord, SeatState};

use super::deadlines::{RECLAIM, RETURN};
use super::{Checker, Page, Verdict};
use crate::base::executor::{Time, ms};
use crate::machines::environment::Environment;
use crate::machines::process::Process;

/// So many of a seat's reclaimers may be struck in a row within [`RECLAIM`]. Each further reclaimer
/// has to be noticed in its turn, and adds a second.
const SETBACKS_FREE: usize = 2;

/// After a fault, a watcher is given this long to connect again and to take up its work.
const SETTLING: Duration = ms(1_500);

/// What one patrol finds holds until the next.
const PATROL_PERIOD: Duration = ms(100);

#[derive(Default)]
pub(super) struct Recoveries {
    seats: BTreeMap<u16, SeatHistory>,
    /// When faults struck reclaimers at work, and which.
    setbacks: Vec<(Time, ClientId)>,
    /// For each watcher, the times in which it and the server had settled.
    watched: BTreeMap<ClientId, Vec<Range<Time>>>,
    /// For each watcher, the times in which it reached too few servers.
    isolations: BTreeMap<ClientId, Vec<Range<Time>>>,
    /// When isolation last kept the watchers from ending a dead client's lease.
    pub doubted_at: Time,
}

/// What has happened to a seat since it was last free.
#[derive(Default)]
struct SeatHistory {
    /// When its client's last CAS landed.
    renewed_at: Time,
    client: Option<Rc<Process>>,
    fenced_at: Option<Time>,
    reclaimers: Vec<ClientId>,
}

impl SeatHistory {
    /// Since when most voters can tell that they have seen the end of its dead client.
    fn end_seen_at(&self) -> Option<Time> {
        let client = self.client.as_ref().filter(|it| it.life.is_dead())?;
        let heard = client.pleas.wardens.borrow();
        let seen_at = |voter: &Process| {
            let is_current = |_: &Time| !client.pleas.had_false_fin.get();
            let ended_at = heard.get(&voter.id())?.ended_at.filter(is_current)?;
            Some(ended_at.max(voter.connected_since()))
        };
        client.voters().most_since(seen_at)
    }
}

impl Recoveries {
    pub(super) fn lease_word_changed(&mut self, by: &Rc<Process>, seat: u16, new: LeaseWord) {
        let history = self.seats.entry(seat).or_default();
        match new.state {
            SeatState::Fenced => {
                history.fenced_at.get_or_insert(by.env.now());
                history.reclaimers.push(by.id());
            }
            SeatState::Live | SeatState::Resuming => {
                let (renewed_at, client) = (by.env.now(), Some(by.clone()));
                *history = SeatHistory { renewed_at, client, ..SeatHistory::default() };
            }
            SeatState::Free => *history = SeatHistory::default(),
            _ => {}
        }
    }

    /// Notes whether a watcher may be cut off with this server. Half of the servers suffice, unless it votes alone.
    fn note_isolation(&mut self, watcher: &Rc<Process>) {
        let (now, mut facets) = (watcher.env.now(), watcher.facets());
        facets.retain(Process::is_listed);
        let is_lost = |it: &&Rc<Process>| {
            let ends_at = it.troubled_until().max(it.env.node.troubled_until());
            !Rc::ptr_eq(it, watcher) && now < ends_at + RETURN
        };
        let is_alone = watcher.voters().majority() == 1;
        if 2 * facets.iter().filter(is_lost).count() + usize::from(is_alone) > facets.len() {
            let spans = self.isolations.entry(watcher.id()).or_default();
            let start = spans.pop_if(|last| last.end >= now).map_or(now, |last| last.start);
            spans.push(start..now + PATROL_PERIOD);
        }
    }

    /// For how long after `from` a watcher could not tell the seat's client from one beyond a cut.
    fn time_in_doubt(&self, watcher: ClientId, seat: &SeatHistory, from: Time) -> Duration {
        let doubts = self.isolations.get(&watcher).into_iter().flatten();
        let until = seat.fenced_at.unwrap_or(Time::MAX);
        doubts.map(|it| it.end.min(until).saturating_sub(it.start.max(from))).sum()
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
        for process in self.processes.borrow().iter().filter(|it| it.is_warden()) {
            let since = process.troubled_until().max(served_since);
            self.recoveries.note_isolation(process);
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
                && seat.client.as_ref().is_some_and(|it| it.life.is_dead())
                && self.counting_since(seat, now)
                    > self.watchers().map(|it| it.troubled_until()).min().max(Some(now))
        };
        if self.recoveries.seats.values().any(is_doubted) {
            self.recoveries.doubted_at = now;
        }
    }

    /// The wardens that watch this server.
    pub(super) fn watchers(&self) -> impl Iterator<Item = Rc<Process>> {
        self.processes.borrow().clone().into_iter().filter(|it| it.is_warden())
    }

    /// Since when the holder of a page has neither renewed nor been heard, if it can do neither now.
    pub(super) fn silent_since(&self, holder: &Rc<Process>, page: &Page) -> Option<Time> {
        let Some(Holder::Seat(seat)) = page.holder else { return None };
        let (now, history) = (holder.env.now(), self.recoveries.seats.get(&seat)?);
        let is_cut_off = now < holder.requests_cut.until() && now < holder.mute_until();
        (is_cut_off || now < holder.life.frozen_until.get())
            .then(|| history.renewed_at.max(page.since).max(holder.pleas.pleaded_at()))
    }

    /// When a page is due whose holder stopped at `stopped_at`, if anybody is there to recover it.
    pub(super) fn recovery_due(
        &self,
        env: &Environment,
        page: &Page,
        stopped_at: Time,
    ) -> Option<Time> {
        let served_since = env.node.troubled_until().max(self.choked_at).max(stopped_at);
        let afresh = self.watchers().map(|it| it.troubled_until()).min()?.max(served_since);
        let watcher = self.watchers().next()?;
        let (lease, unknown) = (env.scenario.lease(), SeatHistory::default());
        let known = match page.holder {
            Some(Holder::Seat(seat)) => self.recoveries.seats.get(&seat),
            _ => None,
        };
        let is_reclaimer = |by| known.is_none_or(|seat| seat.reclaimers.contains(&by));
        let slack = RECLAIM + self.setback_time_of(stopped_at, is_reclaimer);
        let seat = known.unwrap_or(&unknown);
        // A lease that is known to have expired need not be waited for again, and needs no poll.
        let fenced = seat.fenced_at.map(|at| at.max(afresh) + slack);
        let Some(asked_since) = watcher.voters().most_since(|it| Some(it.connected_since())) else {
            return fenced;
        };
        let listened_since =
            |it: &Process| (it.connected_since() <= asked_since).then(|| it.awake_since());
        let from = watcher.voters().most_since(listened_since)?.max(stopped_at);
        let silent = self.counting_since(seat, afresh.max(from))? + lease;
        let ended = seat.end_seen_at().map(|at| at.max(afresh.max(from) + LEASE));
        let counted_out = self.recoveries.watched.iter().filter_map(|(&watcher, spans)| {
            let doubt = self.recoveries.time_in_doubt(watcher, seat, from);
            end_of(spans, from, lease + slack + doubt).filter(|_| known.is_some())
        });
        let polled = counted_out.chain(ended.map(|at| at + slack)).fold(silent + slack, Time::min);
        Some(polled.max(asked_since + slack).min(fenced.unwrap_or(Time::MAX)))
    }

    /// `from`, put off by the time for which even the best placed watcher was in doubt.
    fn counting_since(&self, seat: &SeatHistory, from: Time) -> Option<Time> {
        let since = |watcher: Rc<Process>| {
            let from = watcher.troubled_until().max(from);
            from + self.recoveries.time_in_doubt(watcher.id(), seat, from)
        };
        self.watchers().map(since).min()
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
