//! Revokes queue pairs on threads of its own. Those that are nearly due go first, since every ping
//! would wait for them. Next are those that one client waits for, and the others go last.
//!
//! A revoked queue pair is destroyed only after a quarantine. Until then the device cannot give its
//! number to a new queue pair, which packets that are still in the network could reach.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, PoisonError};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use keelring_verbs::ibverbs::{Error, QueuePair};
use keelring_verbs::keep_alive::now;
use tokio::sync::{Notify, oneshot};

/// As many as a device's firmware works on at once.
const THREADS: usize = 4;

/// Far longer than any network holds a packet.
const QUARANTINE: Duration = Duration::from_secs(30);

/// What is left of the quarantine while a client is waiting for a queue pair.
const QUARANTINE_IN_SHORTAGE: Duration = Duration::from_secs(3);

/// Clients that reconnect in a loop must not use up the device's queue pairs.
const QUARANTINED_MAX: usize = 8192;

/// A revocation is nearly due this many nanoseconds ahead.
const NEARLY_DUE_NS: u64 = 100_000_000;

/// A time on the node's clock, and a serial number that makes it unique.
type Due = (u64, u64);

pub(super) struct Revoker {
    shared: Arc<RevokerCore>,
    threads: Vec<JoinHandle<()>>,
}

#[derive(Default)]
struct RevokerCore {
    /// No thread calls the driver while it holds this lock.
    state: Mutex<Backlog>,
    has_work: Condvar,
    has_failed: Notify,
}

#[derive(Default)]
struct Backlog {
    serial: u64,
    /// The queue pairs that no thread has taken yet, by when they must have been revoked.
    waiting: BTreeMap<Due, QueuePair>,
    /// The keys of those that a client waits for, oldest first. Some may have been taken already.
    awaited: VecDeque<Due>,
    /// The waiting ones and the ones that are being revoked, each with who waits for it.
    unrevoked: BTreeMap<Due, Option<oneshot::Sender<()>>>,
    /// Who is waiting until everything that is due by some time has been revoked.
    watchers: BTreeMap<Due, oneshot::Sender<()>>,
    quarantined: VecDeque<(Instant, QueuePair)>,
    failure: Option<Error>,
    is_in_shortage: bool,
    is_stopping: bool,
}

impl Backlog {
    fn key(&mut self, time: u64) -> Due {
        self.serial += 1;
        (time, self.serial)
    }

    fn is_clear(&self, time: u64) -> bool {
        self.unrevoked.first_key_value().is_none_or(|((due, _), _)| *due > time)
    }

    fn take_next(&mut self) -> Option<(Due, QueuePair)> {
        let ((due, _), _) = self.waiting.first_key_value()?;
        if *due > now() + NEARLY_DUE_NS {
            while let Some(key) = self.awaited.pop_front() {
                if let Some(awaited) = self.waiting.remove_entry(&key) {
                    return Some(awaited);
                }
            }
        }
        self.waiting.pop_first()
    }

    fn wake_watchers(&mut self) {
        while self.watchers.first_key_value().is_some_and(|((time, _), _)| self.is_clear(*time)) {
            _ = self.watchers.pop_first().map(|(_, watcher)| watcher.send(()));
        }
    }
}

impl Revoker {
    pub fn start() -> io::Result<Self> {
        let mut revoker = Self { shared: Arc::default(), threads: Vec::new() };
        for _ in 0..THREADS {
            let shared = revoker.shared.clone();
            let builder = thread::Builder::new().name("memnode-revoker".into());
            revoker.threads.push(builder.spawn(move || shared.work())?);
        }
        Ok(revoker)
    }

    /// Revokes a queue pair as soon as possible. The node promises nothing that rests on this
    /// revocation before the time `due`.
    pub fn revoke(&self, pair: QueuePair, due: u64) {
        self.add(pair, due, None);
    }

    /// The same for a queue pair that its client waits for. The result is ready once it is revoked.
    pub fn revoke_for_client(&self, pair: QueuePair, due: u64) -> oneshot::Receiver<()> {
        let (client, revoked) = oneshot::channel();
        self.add(pair, due, Some(client));
        revoked
    }

    fn add(&self, pair: QueuePair, due: u64, client: Option<oneshot::Sender<()>>) {
        let mut state = self.shared.lock();
        let key = state.key(due);
        state.waiting.insert(key, pair);
        state.awaited.extend(client.is_some().then_some(key));
        state.unrevoked.insert(key, client);
        self.shared.has_work.notify_one();
    }

    /// Destroys the queue pairs that have had a short quarantine.
    pub fn hurry(&self) {
        self.shared.lock().is_in_shortage = true;
        self.shared.has_work.notify_one();
    }

    /// Whether every queue pair that is due by `time` has been revoked.
    pub fn is_clear(&self, time: u64) -> bool {
        self.shared.lock().is_clear(time)
    }

    /// Waits until that is so.
    pub async fn until_clear(&self, time: u64) {
        let (watcher, cleared) = oneshot::channel();
        {
            let mut state = self.shared.lock();
            if state.is_clear(time) {
                return;
            }
            let key = state.key(time);
            state.watchers.insert(key, watcher);
        }
        cleared.await.expect("watchers last as long as the revoker");
    }

    /// Waits until the device refuses a revocation. That queue pair never counts as revoked.
    pub async fn failure(&self) -> Error {
        self.shared.has_failed.notified().await;
        self.shared.lock().failure.take().expect("a failure is stored before it is announced")
    }
}

impl Drop for Revoker {
    fn drop(&mut self) {
        self.shared.lock().is_stopping = true;
        self.shared.has_work.notify_all();
        self.threads.drain(..).for_each(|thread| _ = thread.join());
    }
}

impl RevokerCore {
    fn lock(&self) -> MutexGuard<'_, Backlog> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn work(&self) {
        loop {
            let mut state = self.lock();
            let oldest_age = state.quarantined.front().map(|(since, _)| since.elapsed());
            let is_hurried = state.is_stopping || state.quarantined.len() > QUARANTINED_MAX;
            let quarantine = if state.is_in_shortage { QUARANTINE_IN_SHORTAGE } else { QUARANTINE };
            if let Some((key, pair)) = state.take_next() {
                drop(state);
                self.revoke_now(key, pair);
            } else if oldest_age.is_some_and(|age| is_hurried || age >= quarantine) {
                let released = state.quarantined.pop_front();
                drop(state);
                drop(released);
            } else if state.is_stopping {
                return;
            } else {
                state.is_in_shortage = false;
                drop(
                    self.has_work.wait_timeout(state, QUARANTINE - oldest_age.unwrap_or_default()),
                );
            }
        }
    }

    fn revoke_now(&self, key: Due, mut pair: QueuePair) {
        let outcome = pair.revoke();
        let mut state = self.lock();
        state.quarantined.push_back((Instant::now(), pair));
        match outcome {
            Ok(()) => {
                _ = state.unrevoked.remove(&key).flatten().map(|client| client.send(()));
                state.wake_watchers();
            }
            Err(error) => {
                state.failure = Some(error);
                self.has_failed.notify_one();
            }
        }
    }
}
