//! Times recovery by the allocator's own records: when are a crashed client's seats empty?
//!
//! Workers see a recovered page only after its wait in the ring, which says more about the load
//! than about recovery. This figure leaves that wait out. The figure only informs, and no verdict
//! uses it.

use std::collections::HashMap;
use std::sync::mpsc::{Receiver, RecvTimeoutError, Sender, channel};
use std::thread::JoinHandle;
use std::time::Duration;

use keelring::Pool;
use keelring::admin::{Observer, SeatState, Snapshot};
use keelring_check::terms::LEASE;
use keelring_check::{ClientId, Fault, FaultKind};

use crate::agent::client_name;
use crate::clock::Clock;

/// The pause between snapshots of a server, while an expired client has a seat there.
const POLL: Duration = Duration::from_millis(50);

/// A crashed client, and when its lease expired at the latest.
type Expiry = (ClientId, f64);

/// For each crashed client, the seconds from its expiry until its seat was seen empty.
type Times = HashMap<ClientId, f64>;

/// One thread a server, which does nothing until a lease has expired.
pub(crate) struct RecoveryTimer {
    servers: Vec<(Sender<Expiry>, JoinHandle<Times>)>,
    faults_seen: usize,
}

impl RecoveryTimer {
    pub(crate) fn start(pool: &Pool, clock: Clock) -> Self {
        let start = |server| {
            let (pool, (sender, expiries)) = (pool.clone(), channel());
            (sender, std::thread::spawn(move || watch(&pool, server, clock, &expiries)))
        };
        Self { servers: (0..pool.servers.len()).map(start).collect(), faults_seen: 0 }
    }

    /// Hears of the crashes among a run's faults so far.
    pub(crate) fn follow(&mut self, faults: &[Fault]) {
        for fault in &faults[std::mem::replace(&mut self.faults_seen, faults.len())..] {
            let FaultKind::Crash(client) = fault.kind else { continue };
            for (sender, _) in &self.servers {
                let _ = sender.send((client, fault.possible.to + LEASE));
            }
        }
    }

    /// The time of each crash whose seats were seen empty on every server.
    pub(crate) fn finish(self) -> Vec<f64> {
        let (senders, threads): (Vec<_>, Vec<_>) = self.servers.into_iter().unzip();
        drop(senders);
        let times = threads.into_iter().map(|thread| thread.join().expect("it does not panic"));
        let slowest = times.reduce(|ours, theirs| {
            let slower = |(client, time): (_, f64)| Some((client, time.max(*theirs.get(&client)?)));
            ours.into_iter().filter_map(slower).collect()
        });
        slowest.unwrap_or_default().into_values().collect()
    }
}

fn watch(pool: &Pool, server: usize, clock: Clock, expiries: &Receiver<Expiry>) -> Times {
    let (mut observer, mut pending, mut times) = (None, Vec::new(), Times::new());
    loop {
        let heard = expiries.recv_timeout(POLL);
        let is_last = heard == Err(RecvTimeoutError::Disconnected);
        pending.extend(heard.into_iter().chain(expiries.try_iter()));
        if pending.iter().any(|&(_, expiry)| is_last || expiry <= clock.now()) {
            observer = observer.or_else(|| Observer::connect(pool, server).ok());
            if let Some(Ok(snapshot)) = observer.as_mut().map(Observer::snapshot) {
                let now = clock.now();
                let emptied = pending.extract_if(.., |(client, _)| !is_seated(&snapshot, *client));
                times.extend(emptied.map(|(client, expiry)| (client, (now - expiry).max(0.0))));
            }
        }
        if is_last {
            return times;
        }
    }
}

/// A seat keeps its client's name while it is reclaimed, and enters its quarantine once all its
/// pages are in the ring.
fn is_seated(snapshot: &Snapshot, client: ClientId) -> bool {
    let name = client_name(client);
    snapshot.seats.iter().any(|seat| seat.name == name && seat.state != SeatState::Quarantined)
}
