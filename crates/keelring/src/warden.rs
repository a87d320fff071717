//! A process that only watches, so that dead clients' pages come back even if no client is left.

use std::fmt;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::JoinHandle;

use keelring_protocol::run_warden;
use tokio::sync::oneshot;

use crate::runtime::{OsRuntime, outrank_workers, server};
use crate::stats::ServerCounters;
use crate::{Error, Options, Pool, Result, ServerStats, Stats};

/// Watches every seat of a pool and reclaims the dead ones. It holds no seat and no page, and any
/// number may run. Dropping it stops it; another failure detector finishes what it was doing.
pub struct Warden {
    pool: Pool,
    servers: Vec<(Arc<ServerCounters>, Arc<AtomicBool>)>,
    threads: Vec<(oneshot::Sender<()>, JoinHandle<()>)>,
}

impl Warden {
    /// Starts watching, on one thread for each server, since recovering a large client takes a
    /// core. Servers that cannot be used yet are tried again, and [`stats`](Self::stats) says why.
    ///
    /// # Errors
    ///
    /// - [`Error::Invalid`]: the pool fails [`Pool::check`].
    /// - [`Error::Io`]: this machine has no thread or file descriptor to spare.
    ///
    /// # Examples
    ///
    /// ```
    /// # let (_running, pool, pool_file) = include!(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/doc/pool.rs"));
    /// let warden = keelring::Warden::start(&pool, keelring::Options::default())?;
    /// println!("{} pages taken back from dead clients", warden.stats().pages_reclaimed);
    /// # Ok::<(), keelring::Error>(())
    /// ```
    pub fn start(pool: &Pool, options: Options) -> Result<Warden> {
        pool.check()?;
        let servers = pool.servers.iter().map(|_| Default::default()).collect();
        let mut warden = Warden { pool: pool.clone(), servers, threads: Vec::new() };
        for index in 0..pool.servers.len() {
            warden.watch(index, options.clone())?;
        }
        Ok(warden)
    }

    fn watch(&mut self, index: usize, options: Options) -> Result<()> {
        let (pool, (counters, reachable)) = (self.pool.clone(), self.servers[index].clone());
        let (stop, stopped) = oneshot::channel();
        let (started, start) = std::sync::mpsc::channel();
        let watch = move || {
            // A starved reclaimer renews a seat just often enough to keep it from a faster one.
            outrank_workers();
            let runtime = match OsRuntime::new() {
                Ok(runtime) => runtime,
                Err(error) => return drop(started.send(Err(error))),
            };
            _ = started.send(Ok(()));
            runtime.block_on(async {
                let server = server(&pool, index, &options, fastrand::u64(..), counters.clone());
                tokio::task::spawn_local(async move {
                    run_warden(&server, |problem| {
                        reachable.store(problem.is_none(), Relaxed);
                        counters.set_problem(index, problem);
                    })
                    .await
                });
                _ = stopped.await;
            });
        };
        let thread = std::thread::Builder::new().name("keelring".into()).spawn(watch);
        self.threads.push((stop, thread.map_err(Error::io("start a thread of the warden"))?));
        start.recv().unwrap_or(Err(Error::Closed))
    }

    /// What it has done so far.
    pub fn stats(&self) -> Stats {
        let mut stats = Stats::default();
        for ((counters, reachable), address) in self.servers.iter().zip(&self.pool.servers) {
            let (address, reachable) = (address.clone(), reachable.load(Relaxed));
            counters.add_to(&mut stats, ServerStats { address, reachable, ..Default::default() });
        }
        stats
    }
}

impl fmt::Debug for Warden {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.debug_struct("Warden").field("pool", &self.pool).finish_non_exhaustive()
    }
}

impl Drop for Warden {
    fn drop(&mut self) {
        for (stop, thread) in self.threads.drain(..) {
            drop(stop);
            _ = thread.join();
        }
    }
}
