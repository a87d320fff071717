//! Watches one server. Rates and silence are differences between its looks.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use keelring::admin::{Observer, SeatState, SeatSurvey, Survey};
use keelring::{Error, Pool};

use super::{ClientView, Lease, ServerView, Usage};
use crate::common::problem;

/// The time between two looks. A running client renews its lease several times in it.
pub(super) const PERIOD: Duration = Duration::from_millis(700);

pub(super) struct Lookout<'a> {
    pool: &'a Pool,
    server: usize,
    observer: Option<Observer>,
    last: Option<Look>,
}

struct Look {
    at: Instant,
    /// Each seat, and for how long it had been silent.
    seats: HashMap<u16, (SeatSurvey, f64)>,
}

impl<'a> Lookout<'a> {
    pub fn new(pool: &'a Pool, server: usize) -> Self {
        Lookout { pool, server, observer: None, last: None }
    }

    pub fn look_twice(&mut self) -> ServerView {
        let first = self.look();
        if first.usage.as_ref().is_none_or(|usage| usage.clients.is_empty()) {
            return first;
        }
        std::thread::sleep(PERIOD);
        self.look()
    }

    pub fn look(&mut self) -> ServerView {
        let (server, last) = (self.server, self.last.take());
        let usage = self.survey().map(|survey| self.digest(survey, last));
        ServerView {
            server,
            address: self.pool.servers[server].clone(),
            reachable: !matches!(usage, Err(Error::NoAnswer { .. })),
            problem: usage.as_ref().err().map(problem),
            usage: usage.ok(),
        }
    }

    fn survey(&mut self) -> keelring::Result<Survey> {
        let observer = self.observer.take();
        let mut observer =
            observer.map_or_else(|| Observer::connect(self.pool, self.server), Ok)?;
        observer.survey().inspect(|_| self.observer = Some(observer))
    }

    fn digest(&mut self, survey: Survey, last: Option<Look>) -> Usage {
        let mut usage = Usage {
            pages: survey.geometry.pages.into(),
            free: survey.free,
            seats: survey.geometry.seats.into(),
            seats_used: survey.seats.len() as u64,
            slots_set_aside: survey.slots_set_aside.into(),
            ledger_segments: survey.segments.into(),
            ledger_segments_used: survey.segments_used.into(),
            ..Usage::default()
        };
        let mut look = Look { at: Instant::now(), seats: HashMap::new() };
        for seat in survey.seats.into_iter().filter(|seat| seat.state != SeatState::Resting) {
            let client = self.client(&seat, last.as_ref());
            *if client.lease < Lease::Expired { &mut usage.held } else { &mut usage.set_aside } +=
                client.pages;
            usage.taken_per_s += client.taken_per_s;
            usage.given_per_s += client.given_per_s;
            look.seats.insert(seat.seat, (seat, client.silent_s));
            usage.clients.push(client);
        }
        self.last = Some(look);
        usage
    }

    fn client(&self, seat: &SeatSurvey, last: Option<&Look>) -> ClientView {
        let (mut silent_s, mut taken_per_s, mut given_per_s) = (0.0, 0.0, 0.0);
        if let Some(last) = last
            && let Some((before, silent_before_s)) = last.seats.get(&seat.seat)
            && before.name == seat.name
        {
            let elapsed_s = last.at.elapsed().as_secs_f64();
            if before == seat {
                silent_s = silent_before_s + elapsed_s;
            }
            taken_per_s = (seat.took.saturating_sub(before.took) as f64 / elapsed_s).round();
            given_per_s = (seat.gave.saturating_sub(before.gave) as f64 / elapsed_s).round();
        }
        let lease = match seat.state {
            SeatState::Live | SeatState::Resuming if silent_s > 0.0 => Lease::Silent,
            SeatState::Live => Lease::Live,
            SeatState::Resuming => Lease::Resuming,
            SeatState::Damaged => Lease::Damaged,
            _ => Lease::Expired,
        };
        let (name, pages, servers) = (seat.name.clone(), seat.held, vec![self.server]);
        ClientView { name, pages, lease, silent_s, taken_per_s, given_per_s, servers }
    }
}
