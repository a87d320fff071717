//! Watches one server. Rates, and a client's silence, are worked out from the differences between
//! two snapshots.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use keelring::admin::{self, Observer, SeatSnapshot, SeatState, ServerState, Snapshot};
use keelring::{Error, Pool, Transport};

use super::{ClientView, LeaseHealth, Probe, ServerView, Usage};
use crate::output::problem;

/// The time between two snapshots. A running client renews its lease within that time.
pub(super) const PERIOD: Duration = Duration::from_millis(700);

/// A whole snapshot reads a byte for every 16 pages, so a server gets one a second only up to this size.
const SURVEYED_PAGES_PER_S: f64 = 4e6;

pub(super) struct Poller<'a> {
    pool: &'a Pool,
    server: usize,
    observer: Option<Observer>,
    last: Option<Look>,
    /// When the last whole snapshot was made, and the newest snapshot.
    surveyed: Option<(Instant, Snapshot)>,
    probed: Option<(Instant, Probe)>,
    errors: u64,
}

struct Look {
    at: Instant,
    transferred: [u64; 2],
    /// Each seat, and for how long it had been silent.
    seats: HashMap<u16, (SeatSnapshot, f64)>,
}

impl<'a> Poller<'a> {
    pub fn new(pool: &'a Pool, server: usize) -> Self {
        Poller { pool, server, observer: None, last: None, surveyed: None, probed: None, errors: 0 }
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
        let usage = self.snapshot().and_then(|snapshot| {
            let node = admin::node_report(self.pool, server)?;
            let sparse_bytes = snapshot.geometry.region_len().saturating_sub(node.allocated);
            let file_system_free_bytes = node.available;
            let [read_bytes_per_s, written_bytes_per_s] = [0, 1].map(|way| {
                let last = last.as_ref().filter(|_| self.pool.transport == Transport::Tcp)?;
                let bytes = node.transferred[way].saturating_sub(last.transferred[way]);
                Some((bytes as f64 / last.at.elapsed().as_secs_f64()) as u64)
            });
            let usage = self.digest(snapshot, node.transferred, last);
            Ok(Usage {
                probe: self.probe()?,
                transferred: (self.pool.transport == Transport::Tcp).then_some(node.transferred),
                sparse_bytes,
                file_system_free_bytes,
                read_bytes_per_s,
                written_bytes_per_s,
                ..usage
            })
        });
        self.errors += u64::from(usage.is_err());
        ServerView {
            server,
            errors: self.errors,
            address: self.pool.servers[server].clone(),
            reachable: !matches!(usage, Err(Error::NoAnswer { .. })),
            problem: usage.as_ref().err().map(problem),
            usage: usage.ok(),
        }
    }

    /// Closes its files until the next look.
    pub fn hang_up(&mut self) {
        self.observer = None;
    }

    /// This follows a snapshot.
    fn probe(&mut self) -> keelring::Result<Probe> {
        let servers = self.pool.numbers().count();
        if let Some((_, probe)) = self.probed.filter(|it| it.0.elapsed() < Probe::period(servers)) {
            return Ok(probe);
        }
        let observer = self.observer.as_mut().expect("a snapshot leaves its observer");
        Ok(self.probed.insert((Instant::now(), Probe::take(observer, servers)?)).1)
    }

    fn snapshot(&mut self) -> keelring::Result<Snapshot> {
        let observer = self.observer.take();
        let mut observer =
            observer.map_or_else(|| Observer::connect(self.pool, self.server), Ok)?;
        let is_fresh = |(at, old): &(Instant, Snapshot)| {
            at.elapsed().as_secs_f64() * SURVEYED_PAGES_PER_S < old.geometry.pages.into()
        };
        let (at, snapshot) = match self.surveyed.take().filter(is_fresh) {
            Some((at, old)) => (at, observer.refresh(old)?),
            None => (Instant::now(), observer.snapshot()?),
        };
        (self.observer, self.surveyed) = (Some(observer), Some((at, snapshot.clone())));
        Ok(snapshot)
    }

    fn digest(&mut self, snapshot: Snapshot, transferred: [u64; 2], last: Option<Look>) -> Usage {
        let mut usage = Usage {
            draining: snapshot.state != ServerState::Active,
            pages: snapshot.geometry.pages.into(),
            free: snapshot.free,
            seats: snapshot.geometry.client_seats().into(),
            seats_used: snapshot.seats.len() as u64,
            slots_quarantined: snapshot.slots_quarantined.into(),
            sealed: snapshot.sealed,
            parcel_slots: snapshot.parcel_slots.into(),
            parcel_slots_used: snapshot.parcel_slots_used.into(),
            group_places: snapshot.groups_max.into(),
            group_places_used: snapshot.groups.len() as u64,
            groups: snapshot.groups,
            ledger_segments: snapshot.segments.into(),
            ledger_segments_used: snapshot.segments_used.into(),
            ..Usage::default()
        };
        let mut look = Look { at: Instant::now(), transferred, seats: HashMap::new() };
        for seat in snapshot.seats.into_iter().filter(|seat| seat.state != SeatState::Quarantined) {
            let client = self.client(&seat, last.as_ref());
            *if client.lease < LeaseHealth::Expired {
                &mut usage.held
            } else {
                &mut usage.set_aside
            } += client.pages;
            usage.taken_per_s += client.taken_per_s;
            usage.given_per_s += client.given_per_s;
            look.seats.insert(seat.seat, (seat, client.silent_s));
            usage.clients.push(client);
        }
        self.last = Some(look);
        usage
    }

    fn client(&self, seat: &SeatSnapshot, last: Option<&Look>) -> ClientView {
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
            SeatState::Live | SeatState::Resuming if silent_s > 0.0 => LeaseHealth::Silent,
            SeatState::Live => LeaseHealth::Live,
            SeatState::Resuming => LeaseHealth::Resuming,
            SeatState::Corrupt => LeaseHealth::Corrupt,
            SeatState::Evicted => LeaseHealth::Evicted,
            _ => LeaseHealth::Expired,
        };
        let (name, pages, servers) = (seat.name.clone(), seat.held, vec![self.server]);
        ClientView { name, pages, lease, silent_s, taken_per_s, given_per_s, servers }
    }
}
