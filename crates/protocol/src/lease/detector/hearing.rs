//! What one warden has heard from the clients, and for how long it has been able to hear.
//!
//! None of this is stored. A warden that has restarted has heard nothing and could hear nothing, so it agrees to no
//! fence for a whole lease, unless it sees a client's end meanwhile.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use crate::base::timing::{LATE_RENEWAL, TICK};
use crate::council::pleas::{Hello, Plea, Query, SeatId, Vote};
use crate::{Instant, planted};

/// A listener that has not run for this long was paused, and what it has missed may still wait in its sockets.
const PAUSE_MIN: Duration = TICK.saturating_mul(3);

/// How many such pauses are remembered. Nothing counts from before the last one that is forgotten.
const PAUSES_MAX: usize = 256;

/// For how long a client is remembered after its connection has ended.
const END_MEMORY: Duration = Duration::from_secs(600);

/// For how long a plea is remembered. That is more than the longest lease.
const PLEA_MEMORY: Duration = Duration::from_secs(25 * 3_600);

#[derive(Debug, Default)]
pub(super) struct Hearing {
    /// When the listener began, and when it last ran.
    listened: Option<(Instant, Instant)>,
    /// The times in between in which it could not hear, oldest first.
    pauses: VecDeque<(Instant, Instant)>,
    clients: BTreeMap<u64, Heard>,
    pruned_at: Instant,
}

/// What has been heard from one client.
#[derive(Debug, Default)]
struct Heard {
    /// The number of its latest connection, and when that ended.
    serial: u64,
    closed_at: Option<Instant>,
    /// Whether that was the client's own end, as far as we know.
    has_ended: bool,
    /// The last plea for each seat.
    pleas: BTreeMap<SeatId, Instant>,
}

impl Hearing {
    /// Notes that the listener is running. It must do so at every tick.
    pub fn listen(&mut self, now: Instant) {
        let (since, last) = self.listened.unwrap_or((now, now));
        self.listened = Some((since, now));
        if now - last > PAUSE_MIN && !planted!("paused-warden-counts") {
            self.miss(last, now);
        }
        if now > self.pruned_at + END_MEMORY / 10 {
            self.pruned_at = now;
            self.clients.retain(|_, heard| {
                heard.pleas.retain(|_, at| now < *at + PLEA_MEMORY);
                !heard.pleas.is_empty() || heard.closed_at.is_none_or(|at| now < at + END_MEMORY)
            });
        }
    }

    /// Notes a time in which a plea may have found no way in.
    pub fn miss(&mut self, from: Instant, to: Instant) {
        match self.pauses.back_mut() {
            Some((_, end)) if *end >= from => *end = to.max(*end),
            _ => self.pauses.push_back((from, to)),
        }
        if self.pauses.len() > PAUSES_MAX
            && let Some(((since, _), (_, end))) =
                self.listened.as_mut().zip(self.pauses.pop_front())
        {
            *since = end;
        }
    }

    pub fn greet(&mut self, hello: Hello) {
        let heard = self.clients.entry(hello.client).or_default();
        if hello.serial > heard.serial {
            (heard.serial, heard.closed_at) = (hello.serial, None);
            heard.has_ended &= planted!("end-outlasts-a-new-connection");
        }
    }

    pub fn hear(&mut self, hello: Hello, plea: &Plea, now: Instant) {
        let heard = self.clients.entry(hello.client).or_default();
        heard.pleas.extend(plea.0.iter().map(|&seat| (seat, now)));
        heard.has_ended &= planted!("end-outlasts-a-new-connection");
    }

    /// Hears of a plea that the client has left in one of its seats, later than `after`. Only that seat's renewals show
    /// whether the client has outlived an end.
    pub fn read_note(&mut self, client: u64, seat: SeatId, after: Instant) {
        let unconnected = || Heard { closed_at: Some(after), ..Heard::default() };
        let heard = self.clients.entry(client).or_insert_with(unconnected);
        heard.pleas.entry(seat).and_modify(|at| *at = after.max(*at)).or_insert(after);
    }

    /// Notes that a connection is over, and whether the client's own machine has said that the client has ended.
    pub fn close(&mut self, hello: Hello, has_ended: bool, now: Instant) {
        let is_latest = |it: &&mut Heard| it.serial == hello.serial;
        if let Some(heard) = self.clients.get_mut(&hello.client).filter(is_latest) {
            heard.closed_at = Some(now);
            heard.has_ended = has_ended || planted!("any-close-is-an-end");
        }
    }

    /// Hears that a client has renewed a lease, later than `after`.
    pub fn see_renewal(&mut self, client: u64, after: Instant) {
        if let Some(heard) = self.clients.get_mut(&client)
            && heard.closed_at.is_some_and(|at| after > at + LATE_RENEWAL)
        {
            heard.has_ended &= planted!("end-outlasts-a-renewal");
        }
    }

    pub fn last_plea(&self, client: u64, seat: SeatId) -> Option<Instant> {
        self.clients.get(&client)?.pleas.get(&seat).copied()
    }

    pub fn vote(&self, query: Query, now: Instant) -> Vote {
        let Some((since, last)) = self.listened else { return Vote::default() };
        let heard = query.client.and_then(|client| self.clients.get(&client));
        let is_meant = |seat: SeatId| {
            query.seat.is_none_or(|it| it == seat) || planted!("one-plea-keeps-every-seat")
        };
        let pleas = heard.iter().flat_map(|it| &it.pleas).filter(|(seat, _)| is_meant(**seat));
        let since = if planted!("restarted-warden-votes-at-once") { Instant(0) } else { since };
        let span_began = Instant(now.0.saturating_sub(query.span.as_nanos() as u64));
        let from = pleas.map(|(_, at)| *at).fold(since.max(span_began), Instant::max);
        // The listener may be in a pause just now.
        let to = if now - last > PAUSE_MIN { last } else { now };
        let missed = self.pauses.iter().map(|&(began, ended)| ended.min(to) - began.max(from));
        Vote {
            silence: (to - from).saturating_sub(missed.sum()),
            ended: heard.filter(|it| it.has_ended).and_then(|it| it.closed_at).map(|at| now - at),
        }
    }
}

#[cfg(test)]
mod tests;
