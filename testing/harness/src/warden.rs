//! Wardens inside the test's own process.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use keelring::admin::{self, WardenReport};
use keelring::{Options, Pool, Stats};
use keelring_node::local::Scratch;
use keelring_warden::{Place, Running};

/// The most wardens that vote.
pub const VOTERS_MAX: usize = 5;

/// A warden and its directory. Dropping this stops the one and removes the other.
#[derive(Debug)]
pub struct Warden {
    running: Option<Running>,
    dir: Scratch,
}

impl Warden {
    /// Starts a warden with an empty directory. Calls wait for it to lead.
    pub fn start(pool: &Pool) -> Warden {
        let mut warden = Warden { running: None, dir: Scratch::new(16 << 20).unwrap() };
        warden.restart(pool);
        warden
    }

    /// Stops the warden. Its directory stays, and the servers go on listing it.
    pub fn stop(&mut self) {
        self.running = None;
    }

    /// Starts the warden again on its directory.
    pub fn restart(&mut self, pool: &Pool) {
        self.stop();
        self.running = Some(keelring_warden::start_local(pool, self.dir.path()).unwrap());
    }
}

/// A warden whose verbs a test can intercept, and whose counters it can read. Dropping this stops it.
#[derive(Debug)]
pub struct InstrumentedWarden {
    _running: Running,
    reclaimer: Arc<keelring::parts::Warden>,
}

impl InstrumentedWarden {
    /// Starts a warden that keeps its log in `dir`. It does not wait for a leader.
    pub fn start(pool: &Pool, options: Options, dir: PathBuf, listen: SocketAddr) -> Result<Self> {
        let reclaimer = Arc::new(keelring::parts::Warden::start(pool, options)?);
        let place = Place { dir: Some(dir), listen: Some(listen), advertise: None };
        Ok(Self { _running: keelring_warden::enrol(reclaimer.clone(), &place)?, reclaimer })
    }

    /// What it has done so far.
    pub fn stats(&self) -> Stats {
        self.reclaimer.stats()
    }
}

/// Waits until every server has the wardens' map, and so many wardens are up and have their roles.
pub fn await_wardens(pool: &Pool, count: usize) -> Result<()> {
    let (voters, began) = (count.min(VOTERS_MAX).saturating_sub(1) | 1, Instant::now());
    let leads_all = |report| match report {
        Ok(WardenReport::Leads(standings)) => {
            let up = || standings.iter().filter(|it| it.is_up);
            up().count() >= count && up().filter(|it| it.votes).count() == voters
        }
        _ => false,
    };
    let is_adopted = |now: admin::Configuration| {
        !now.settings.is_fixed() && now.behind.is_empty() && now.missed.is_empty()
    };
    while !(admin::wardens(pool).is_ok_and(|all| all.into_iter().any(|it| leads_all(it.1)))
        && admin::configuration(pool).is_ok_and(is_adopted))
    {
        ensure!(began.elapsed().as_secs() < 60, "{count} wardens did not take the pool over");
        std::thread::sleep(Duration::from_millis(20));
    }
    Ok(())
}
