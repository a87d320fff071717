//! What one JVM of a Spark application does in the pool.

use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::sync::{Arc, Mutex, OnceLock, mpsc};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use keelring::{
    Busy, Client, Error, Group, Options, PAGE_SIZE, Parcel, ParcelError, ParcelRead, ParcelRef,
    ParcelWriter, Pool, StoreOptions,
};
use quick_cache::{Weighter, sync::Cache};

/// A large file is stored in pieces of this size, and each piece has the whole write timeout. A piece
/// is written only once it has all its pages, so a full pool refuses most outputs before any is sent.
const PIECE_LEN: usize = 64 << 20;

/// A writer keeps less than this in local memory, and would not ask the pool for room.
const PROBE_LEN_MIN: usize = 1 << 20;

/// One output that is too large must not keep the smaller ones out of the pool.
const PROBE_LEN_MAX: usize = 16 << 20;

/// How long a seal goes on, after its task has stopped waiting for it.
const SEAL_DEADLINE: Duration = Duration::from_secs(24 * 3600);

/// Open parcels may take about this much memory, which is enough for 64 GiB of map output.
const OPEN_BYTES_MAX: u64 = 128 << 20;

/// Some bytes of a parcel. A negative offset counts from the parcel's end.
pub struct Range {
    pub parcel: ParcelRef,
    pub offset: i64,
    pub len: usize,
}

/// For each server that failed a read, the place of one such range in the call, and the reason.
pub type Failures = HashMap<usize, (usize, String)>;

pub struct Settings {
    pub pool_file: String,
    pub group: String,
    pub keep: Duration,
    pub read_timeout: Duration,
    pub write_timeout: Duration,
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
    /// When each server was last seen to answer.
    answered_at: Mutex<HashMap<usize, Instant>>,
    /// The servers that have failed a read, for another reason than that the parcel is gone.
    failed: Mutex<HashSet<usize>>,
    open: Cache<ParcelRef, Parcel, ListOfPages>,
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
            answered_at: Mutex::default(),
            failed: Mutex::default(),
            open: Cache::with_weighter(1024, OPEN_BYTES_MAX, ListOfPages),
        }
    }

    /// Connects and joins the application's group, unless that is done. One thread calls this
    /// regularly. It also looks for room in a full pool, which takes too long to do in every task.
    pub fn join(&self) -> Result<()> {
        let Settings { pool_file, group, keep, read_timeout, .. } = &self.settings;
        if self.client.get().is_none() {
            let options = Options::default().with_transfer_deadline(*read_timeout);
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
            let group = past_losses(|| client.join_group(group, *keep))?;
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

    /// Seals a file, followed by its index, into a parcel on one server. The key has the shuffle
    /// and the task.
    ///
    /// A crash before the seal leaves pages that the lease brings back. A crash after it leaves a
    /// parcel that Spark never hears of, and [`sweep`](Self::sweep) finds that parcel by its key.
    pub fn put(
        self: &Arc<Self>,
        shuffle: i64,
        task: i64,
        path: &str,
        index: &[u8],
    ) -> Result<ParcelRef> {
        self.client()?;
        let group = self.group()?;
        ensure!(self.is_present(), "no server of the pool answers");
        ensure!(self.refused_len.load(Relaxed) == 0, "the pool is full, or too slow");
        // SAFETY: the file is the finished output of the calling task, and nobody changes it.
        let data = unsafe { memmap2::MmapOptions::new().populate().map(&File::open(path)?)? };
        let store = || {
            let mut writer = self.writer(&group);
            data.chunks(PIECE_LEN).chain([index]).try_for_each(|piece| writer.append(piece))?;
            self.seal(writer, [shuffle, task].map(i64::to_be_bytes).concat())
        };
        // One call is told of each lease that was lost, however long ago, and can then begin again.
        // If the parcel's server has stayed silent, one of the others gets the parcel.
        let mut outcome = past_losses(store);
        let has_other = !self.answered_within(Duration::ZERO).is_empty();
        if has_other && matches!(outcome, Err(Error::Busy(Busy::Unreachable(_) | Busy::TimedOut))) {
            outcome = past_losses(store);
        }
        if outcome.as_ref().is_err_and(|error| error.is_full() || matches!(error, Error::Busy(_))) {
            self.refused_len.store(data.len(), Relaxed);
        }
        self.noting_the_end(outcome)
    }

    /// Waits for the seal only for the write timeout, but lets the seal go on, and frees a late parcel.
    /// A seal that was cut off would leave parts which no sweep can find, until this process ends.
    fn seal(
        self: &Arc<Self>,
        mut writer: ParcelWriter,
        key: Vec<u8>,
    ) -> keelring::Result<ParcelRef> {
        // The channel has no buffer, so the outcome either reaches the task or stays with the thread.
        let ((sender, outcome), session) = (mpsc::sync_channel(0), Arc::downgrade(self));
        writer.set_deadline(SEAL_DEADLINE);
        std::thread::spawn(move || {
            if let Err(mpsc::SendError(Ok(parcel))) = sender.send(writer.seal(&key)) {
                session.upgrade().map(|session| session.free(&[parcel]));
            }
        });
        outcome.recv_timeout(self.settings.write_timeout).unwrap_or(Err(Busy::TimedOut.into()))
    }

    /// Reads the ranges into one buffer, end to end. That takes one round trip if the parcels are open.
    pub fn read(&self, ranges: &[Range]) -> Result<Vec<u8>, Failures> {
        let mut failures = Failures::new();
        let fail = |failures: &mut Failures, at: usize, why: &anyhow::Error| {
            let server = ranges[at].parcel.server();
            if !matches!(why.downcast_ref(), Some(Error::Parcel(_))) {
                self.failed.lock().unwrap().insert(server);
            }
            failures.insert(server, (at, format!("{why:#}")));
        };
        let client = match self.client() {
            Ok(client) => client,
            Err(why) => {
                (0..ranges.len()).for_each(|at| fail(&mut failures, at, &why));
                return Err(failures);
            }
        };
        let mut parcels: Vec<_> = ranges.iter().map(|range| self.open.get(&range.parcel)).collect();
        let unopened: Vec<usize> = (0..ranges.len()).filter(|&at| parcels[at].is_none()).collect();
        let references: Vec<ParcelRef> = unopened.iter().map(|&at| ranges[at].parcel).collect();
        for (at, opened) in
            unopened.into_iter().zip(each_past_losses(|| client.open_parcels(&references)))
        {
            match opened {
                Ok(parcel) => {
                    self.open.insert(ranges[at].parcel, parcels[at].insert(parcel).clone())
                }
                Err(error) => fail(&mut failures, at, &error.into()),
            }
        }

        // The read goes ahead after a failure too, so that one call finds every server that is lost.
        let mut bytes = vec![0; ranges.iter().map(|range| range.len).sum()];
        let (mut rest, mut places, mut reads) = (&mut bytes[..], Vec::new(), Vec::new());
        for (at, (range, parcel)) in ranges.iter().zip(&parcels).enumerate() {
            let into = rest.split_off_mut(..range.len).expect("there is room for every range");
            if let Some(parcel) =
                parcel.as_ref().filter(|it| !failures.contains_key(&it.reference().server()))
            {
                let base = if range.offset < 0 { parcel.len() } else { 0 };
                reads.push((parcel, base.wrapping_add_signed(range.offset), into));
                places.push(at);
            }
        }
        let outcomes = each_past_losses(|| {
            client
                .read_parcels(reads.iter_mut().map(|(it, at, into)| ParcelRead::of(it, *at, into)))
        });
        for (at, outcome) in places.into_iter().zip(outcomes) {
            if let Err(error) = outcome {
                fail(&mut failures, at, &error.into());
            }
        }
        if failures.is_empty() { Ok(bytes) } else { Err(failures) }
    }

    pub fn free(&self, parcels: &[ParcelRef]) -> Result<()> {
        let client = self.client()?;
        Ok(past_losses(|| client.free_parcels(parcels))?)
    }

    /// Frees the parcels of each dropped shuffle, from the tasks before the one that is given.
    pub fn sweep(&self, dropped: &HashMap<i64, i64>) -> Result<()> {
        let group = self.group()?;
        let is_dropped = |key: &[u8]| {
            let [shuffle, task] = *key.as_chunks().0 else { return false };
            let next = dropped.get(&i64::from_be_bytes(shuffle));
            next.is_some_and(|&next| i64::from_be_bytes(task) < next)
        };
        let mut parcels = self.noting_the_end(past_losses(|| group.list_surviving()))?;
        parcels.retain(|parcel| is_dropped(&parcel.key));
        self.free(&parcels.iter().map(|parcel| parcel.reference).collect::<Vec<_>>())
    }

    /// Gives all the application's pages back.
    pub fn close_group(&self) -> Result<()> {
        let groups = self.groups.lock().unwrap().clone();
        Ok(groups.iter().map(|group| past_losses(|| group.close())).fold(Ok(()), Result::and)?)
    }

    /// The servers that have answered so lately that no read can have waited for them in vain.
    pub fn answering(&self) -> HashSet<usize> {
        self.answered_within(self.settings.read_timeout / 2)
    }

    /// The servers that answer, as long as one that has failed a read does not.
    pub fn answering_despite_failure(&self) -> Option<HashSet<usize>> {
        let answering = self.answered_within(Duration::ZERO);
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

    /// The output is safe in its file, so room is not worth a wait.
    fn writer(&self, group: &Group) -> ParcelWriter {
        let options = StoreOptions::default().with_full_wait(Duration::ZERO).with_one_server(true);
        group.writer_with(options.with_deadline(self.settings.write_timeout))
    }

    fn noting_the_end<T>(&self, outcome: keelring::Result<T>) -> Result<T> {
        if let Err(Error::Parcel(ParcelError::GroupEnded { .. })) = outcome {
            self.must_join.store(true, Relaxed);
        }
        Ok(outcome?)
    }
}

/// Calls again after each report of a lost lease, which is old news to a call that holds no pages.
fn past_losses<T>(mut call: impl FnMut() -> keelring::Result<T>) -> keelring::Result<T> {
    loop {
        match call() {
            Err(Error::LeaseLost { .. }) => {}
            outcome => return outcome,
        }
    }
}

/// The same for a call that has a result for each of its items.
fn each_past_losses<T>(
    mut call: impl FnMut() -> Vec<keelring::Result<T>>,
) -> Vec<keelring::Result<T>> {
    loop {
        let outcomes = call();
        if !outcomes.iter().any(|outcome| matches!(outcome, Err(Error::LeaseLost { .. }))) {
            return outcomes;
        }
    }
}
