//! What one JVM of a Spark application does in the pool.

mod read;
mod room;
mod store;

use std::collections::{HashMap, HashSet};
use std::hash::{BuildHasher, RandomState};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::sync::{Mutex, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use keelring::{
    Client, Error, Group, Options, PAGE_SIZE, Parcel, ParcelError, ParcelRef, ParcelWriter, Pool,
    ServerStats, StoreOptions,
};
use quick_cache::{Weighter, sync::Cache};
pub use read::Range;
use room::{Refusal, Sample};

/// A writer keeps less than this in local memory, and would not ask the pool for room.
const PROBE_LEN_MIN: usize = 1 << 20;

/// One output that is too large must not keep the smaller ones out of the pool.
const PROBE_LEN_MAX: usize = 16 << 20;

/// Open parcels may take about this much memory, which is enough for 64 GiB of map output.
const OPEN_BYTES_MAX: u64 = 128 << 20;

pub struct Settings {
    pub pool_file: String,
    pub keep: Duration,
    pub read_timeout: Duration,
    pub write_timeout: Duration,
    pub copies: u8,
}

pub struct Session {
    settings: Settings,
    client: OnceLock<Client>,
    /// The last group is the current one. The others may have ended on some server, and stay joined for
    /// the sake of their parcels on the other servers.
    groups: Mutex<Vec<Group>>,
    must_join: AtomicBool,
    /// How many leases the client had lost at the last look.
    leases_lost: AtomicU64,
    /// The length of the output that met a full or slow pool, or zero once a probe has succeeded.
    refused_len: AtomicUsize,
    refusal: Mutex<Refusal>,
    sample: Mutex<Option<Sample>>,
    /// When each server was last seen to answer.
    answered_at: Mutex<HashMap<usize, Instant>>,
    /// The servers that have failed a read, for another reason than that the parcel is gone.
    failed: Mutex<HashSet<usize>>,
    open: Cache<ParcelRef, Parcel, ListOfPages>,
    /// What each running map task has sent so far.
    uploads: Mutex<HashMap<i64, ParcelWriter>>,
    /// Outputs go to the servers in turn, since a stage lasts as long as its busiest server needs.
    turn: AtomicUsize,
}

#[derive(Clone)]
struct ListOfPages;

impl Weighter<ParcelRef, Parcel> for ListOfPages {
    fn weight(&self, reference: &ParcelRef, _: &Parcel) -> u64 {
        256 + 8 * reference.len() / PAGE_SIZE as u64
    }
}

impl Session {
    pub fn new(settings: Settings) -> Session {
        Session {
            settings,
            client: OnceLock::new(),
            groups: Mutex::default(),
            must_join: AtomicBool::new(true),
            leases_lost: AtomicU64::new(0),
            refused_len: AtomicUsize::new(0),
            refusal: Mutex::default(),
            sample: Mutex::default(),
            answered_at: Mutex::default(),
            failed: Mutex::default(),
            open: Cache::with_weighter(1024, OPEN_BYTES_MAX, ListOfPages),
            uploads: Mutex::default(),
            turn: AtomicUsize::new(RandomState::new().hash_one(()) as usize),
        }
    }

    /// Connects and joins the application's group, unless that is done. One thread calls this
    /// regularly. It also looks for room in a full pool, which takes too long to do in every task.
    pub fn join(&self, group: &str, client: &str) -> Result<()> {
        let Settings { pool_file, keep, read_timeout, .. } = &self.settings;
        if self.client.get().is_none() {
            let options = Options::default().with_transfer_deadline(*read_timeout).with_job(group);
            let options = options.with_name(with_host(client));
            let _ = self.client.set(Client::connect(&Pool::load(pool_file)?, options)?);
        }
        // A process that was silent for long enough to lose its group has lost its leases too. A
        // driver stores nothing, and has no other sign of that.
        let leases_lost = self.client()?.stats().leases_lost;
        if self.leases_lost.swap(leases_lost, Relaxed) != leases_lost {
            self.must_join.store(true, Relaxed);
        }
        if self.must_join.load(Relaxed) {
            let client = self.client()?;
            let group =
                past_losses(self.settings.write_timeout, || client.join_group(group, *keep))?;
            self.groups.lock().unwrap().push(group);
            self.must_join.store(false, Relaxed);
        }
        let len = self.refused_len.load(Relaxed).min(PROBE_LEN_MAX);
        if self.is_present()
            && len > 0
            && self.writer(&self.group()?).append(&vec![0; len.max(PROBE_LEN_MIN)]).is_ok()
        {
            self.refused_len.store(0, Relaxed);
        }
        Ok(())
    }

    pub fn free(&self, parcels: &[ParcelRef]) -> Result<()> {
        let client = self.client()?;
        Ok(past_losses(self.settings.write_timeout, || client.free_parcels(parcels))?)
    }

    /// Frees the parcels of each dropped shuffle, from the tasks before the one that is given.
    pub fn sweep(&self, dropped: &HashMap<i64, i64>) -> Result<()> {
        let group = self.group()?;
        let is_dropped = |key: &[u8]| {
            let [shuffle, task] = *key.as_chunks().0 else { return false };
            let next = dropped.get(&i64::from_be_bytes(shuffle));
            next.is_some_and(|&next| i64::from_be_bytes(task) < next)
        };
        let mut parcels = self
            .noting_the_end(past_losses(self.settings.write_timeout, || group.list_surviving()))?;
        parcels.retain(|parcel| is_dropped(&parcel.key));
        self.free(&parcels.iter().map(|parcel| parcel.reference).collect::<Vec<_>>())
    }

    /// Gives all the application's pages back.
    pub fn close_group(&self) -> Result<()> {
        let groups = self.groups.lock().unwrap().clone();
        Ok(groups
            .iter()
            .map(|group| past_losses(self.settings.write_timeout, || group.close()))
            .fold(Ok(()), Result::and)?)
    }

    /// The servers that have answered so lately that no read can have waited for them in vain.
    pub fn answering(&self) -> HashSet<usize> {
        self.answered_within(self.settings.read_timeout / 2)
    }

    /// The servers that answer, as long as one that has failed a read does not.
    pub fn answering_despite_failure(&self) -> Option<HashSet<usize>> {
        let servers = self.client.get().map(|client| client.stats().servers).unwrap_or_default();
        let answering: HashSet<usize> =
            (0..servers.len()).filter(|&at| is_well(&servers[at])).collect();
        let mut failed = self.failed.lock().unwrap();
        failed.retain(|server| !answering.contains(server));
        (!failed.is_empty()).then_some(answering)
    }

    /// Whether a server has answered within the write timeout. A shorter silence is waited out.
    fn is_present(&self) -> bool {
        !self.answered_within(self.settings.write_timeout).is_empty()
    }

    /// The servers that answer now, or did at a look within this time. Each `join` looks.
    fn answered_within(&self, time: Duration) -> HashSet<usize> {
        let servers = self.client.get().map(|client| client.stats().servers).unwrap_or_default();
        let (mut answered_at, now) = (self.answered_at.lock().unwrap(), Instant::now());
        answered_at
            .extend((0..servers.len()).filter(|&at| servers[at].reachable).map(|at| (at, now)));
        answered_at.iter().filter(|(_, at)| now - **at <= time).map(|(server, _)| *server).collect()
    }

    fn client(&self) -> Result<&Client> {
        self.client.get().context("this process is not connected to the pool; its log says why")
    }

    fn group(&self) -> Result<Group> {
        self.groups.lock().unwrap().last().cloned().context("this process has joined no group yet")
    }

    /// An output can go to a file, so room is not worth a wait.
    fn writer(&self, group: &Group) -> ParcelWriter {
        let options = StoreOptions::default().with_full_wait(Duration::ZERO).with_one_server(true);
        let options = options.with_turn(self.turn.fetch_add(1, Relaxed));
        let Settings { write_timeout, copies, .. } = self.settings;
        group.writer_with(options.with_deadline(write_timeout).with_copies(copies))
    }

    fn noting_the_end<T>(&self, outcome: keelring::Result<T>) -> Result<T> {
        if let Err(Error::Parcel(ParcelError::GroupEnded { .. })) = outcome {
            self.must_join.store(true, Relaxed);
        }
        Ok(outcome?)
    }
}

/// The name, followed by the end of a client's usual name.
fn with_host(name: &str) -> String {
    let usual = Options::default().name;
    format!("{name}{}", &usual[usual.rfind('@').unwrap_or(usual.len())..])
}

/// A client has no session with a server that it does not need, and such a server counts as answering.
fn is_well(server: &ServerStats) -> bool {
    server.reachable || server.problem.is_none()
}

/// Calls again after each report of a lost lease, which is old news to a call that holds no pages.
fn past_losses<T>(
    timeout: Duration,
    call: impl FnMut() -> keelring::Result<T>,
) -> keelring::Result<T> {
    repeat_while(timeout, call, is_loss)
}

fn is_loss<T>(outcome: &keelring::Result<T>) -> bool {
    matches!(outcome, Err(Error::LeaseLost { .. }))
}

/// The time counts from the first call's end, since a pause that costs leases may outlast any timeout.
fn repeat_while<T>(timeout: Duration, mut call: impl FnMut() -> T, again: fn(&T) -> bool) -> T {
    let mut outcome = call();
    let began = Instant::now();
    while again(&outcome) && began.elapsed() < timeout {
        outcome = call();
    }
    outcome
}
