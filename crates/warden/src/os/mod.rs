//! A warden on a real machine. Raft has one thread and its disk another, so neither can hold up the
//! threads that reclaim.

mod home;
mod listener;

use std::cell::{Cell, RefCell};
use std::io;
use std::path::PathBuf;
use std::rc::Rc;
use std::sync::{Arc, Weak, mpsc};
use std::thread::JoinHandle;

use keelring::Pool;
use keelring::parts::{PoolReach, outrank_workers, run_event_loop};
use keelring_protocol::council::{Leadership, Office, PATIENCE, Reach, Replicated, Report, decode};
use keelring_protocol::{Verdicts, planted};
use keelring_verbs::Pending;
use tokio::sync::oneshot;

use crate::host::{Host, host, hosted, sleep, spawn};
use crate::replica::{Replica, Setup};
pub use home::{Error, Place, is_address};
use home::{Home, is_free, note_addresses};
use listener::Listener;

const SNAPSHOT_EVERY: u64 = 5000;

struct Process<R> {
    reach: PoolReach,
    disk: mpsc::Sender<Box<dyn FnOnce() + Send>>,
    recall: R,
    has_passed_over: bool,
}

impl<R: Fn(&[u8])> Host for Process<R> {
    fn reach(&self) -> &dyn Reach {
        &self.reach
    }

    fn spawn(&self, task: Pending<'static, ()>) {
        tokio::task::spawn_local(task);
    }

    fn offload(&self, work: Box<dyn FnOnce() + Send>) {
        _ = self.disk.send(work);
    }

    fn recall(&self, state: &[u8]) {
        (self.recall)(state);
    }

    fn may_have_a_predecessor(&self) -> bool {
        self.has_passed_over
    }
}

/// A warden that takes part in the pool's decisions. Dropping this stops it.
#[derive(Debug)]
pub struct Running {
    /// The `host:port` by which the others know it.
    pub address: String,
    /// The directory of its log.
    pub dir: PathBuf,
    /// These are dropped once the warden has a log or a leader.
    passed_over: Weak<Vec<PathBuf>>,
    stop: Option<oneshot::Sender<()>>,
    threads: Vec<JoinHandle<()>>,
}

impl Running {
    /// Starts the warden, and does not wait for a leader. `pool` gives the pool with its servers as
    /// they are at the time. `open_office` is called on Raft's thread whenever this warden begins to lead.
    /// `recall` hears the state that each run finds on the disk.
    ///
    /// # Errors
    ///
    /// Fails if the directory or the address cannot be used.
    pub fn start<S: Replicated>(
        place: &Place,
        pool: impl Fn() -> Pool + Send + 'static,
        recall: impl Fn(S) + Send + 'static,
        open_office: impl Fn(Rc<dyn Leadership<S>>) -> Rc<dyn Office> + Send + 'static,
    ) -> Result<Running, Error> {
        Running::start_with(place, pool, recall, open_office, Arc::default())
    }

    /// The same, for a warden whose failure detectors use these `verdicts`.
    pub(crate) fn start_with<S: Replicated>(
        place: &Place,
        pool: impl Fn() -> Pool + Send + 'static,
        recall: impl Fn(S) + Send + 'static,
        open_office: impl Fn(Rc<dyn Leadership<S>>) -> Rc<dyn Office> + Send + 'static,
        verdicts: Arc<Verdicts>,
    ) -> Result<Running, Error> {
        let first = pool();
        let home = Home::take(&first, place)?;
        let (socket, card) = home.listen(&first, place)?;
        let ((stop, stopped), (started, start)) = (oneshot::channel(), mpsc::channel());
        let (address, dir) = (card.address.clone(), home.dir.clone());
        let other_dirs = Arc::new(home.passed_over.clone());
        let passed_over = Arc::downgrade(&other_dirs);
        let mut running =
            Running { address, dir, passed_over, stop: Some(stop), threads: Vec::new() };

        let (disk, queue) = mpsc::channel::<Box<dyn FnOnce() + Send>>();
        running.add_thread("keelring-disk", move || queue.into_iter().for_each(|work| work()))?;
        running.add_thread("keelring-raft", move || {
            let (list, noted, writer) =
                (home.server_list(&first), RefCell::new(Vec::new()), disk.clone());
            let pool = move || {
                let now = pool();
                if let Some(list) = list.clone()
                    && noted.replace(now.servers.clone()) != now.servers
                {
                    let servers = now.servers.clone();
                    _ = writer.send(Box::new(move || note_addresses(&list, &servers)));
                }
                now
            };
            let other_dirs = Rc::new(Cell::new(Some(other_dirs)));
            let unless_logged = other_dirs.clone();
            let recall = move |state: &[u8]| {
                if !planted!("warden-deserts-its-log") {
                    unless_logged.take();
                }
                decode(state).map(&recall);
            };
            let (reach, has_passed_over) = (PoolReach::new(pool), !home.passed_over.is_empty());
            let process = Rc::new(Process { reach, disk, recall, has_passed_over });
            let own = card.address.clone();
            let setup = Setup { card, medium: Box::new(home), snapshot_every: SNAPSHOT_EVERY };
            let outcome = run_event_loop(hosted(process, async {
                let replica = Replica::new(setup, open_office);
                let listener =
                    Listener::new(socket, first.keyring(), replica.clone(), verdicts.clone())?;
                drop(spawn(listener.accept()));
                drop(spawn(async move { verdicts.run(host().reach(), &own).await }));
                drop(spawn(replica.clone().take_part()));
                let watched = replica.clone();
                drop(spawn(async move {
                    while matches!(watched.report(), Report::Waits(_)) {
                        sleep(PATIENCE / 20).await;
                    }
                    other_dirs.take();
                }));
                _ = started.send(Ok(()));
                _ = stopped.await;
                replica.retire().await;
                Ok(())
            }));
            _ = started.send(outcome.map_err(io::Error::from).flatten());
        })?;
        start.recv().map_err(io::Error::other)??;
        Ok(running)
    }

    /// Whether this warden has neither a log nor a leader, and a default directory has become free that it would rather
    /// have taken. It may then be waiting for its own predecessor.
    pub fn has_missed_its_directory(&self) -> bool {
        self.passed_over.upgrade().is_some_and(|dirs| dirs.iter().any(|dir| is_free(dir)))
            && !planted!("warden-keeps-an-empty-directory")
    }

    fn add_thread(&mut self, name: &str, body: impl FnOnce() + Send + 'static) -> io::Result<()> {
        // Large futures are copied on the stack: 1.4 MiB in a release, and 3.6 MiB without optimisation.
        let builder = keelring_verbs::threads::with_stack(16 << 20).name(name.into());
        // Otherwise the threads that reclaim would outrun the leader, and take its short leases.
        let body = || {
            outrank_workers();
            body();
        };
        builder.spawn(body).map(|thread| self.threads.push(thread))
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        self.stop = None;
        self.threads.drain(..).for_each(|thread| drop(thread.join()));
    }
}
