//! Wardens inside the test's own process.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use keelring::admin::{self, WardenReport};
use keelring::{Options, Pool, Stats};
use keelring_node::local::Scratch;
use keelring_protocol::council::WardenList;
use keelring_warden::{Place, Running};

/// The most wardens of a pool.
pub const VOTERS_MAX: usize = WardenList::LEN_MAX;

/// The [state directory](crate::Site::state_dir) of each warden that a site has listed, by its address.
static STATE_DIRS: Mutex<BTreeMap<String, PathBuf>> = Mutex::new(BTreeMap::new());

pub(crate) fn note_state_dir(pool: &Pool, dir: PathBuf) {
    STATE_DIRS
        .lock()
        .unwrap()
        .extend(pool.wardens.addresses.iter().map(|it| (it.clone(), dir.clone())));
}

fn state_dir(pool: &Pool) -> Option<PathBuf> {
    let dirs = STATE_DIRS.lock().unwrap();
    pool.wardens.addresses.iter().find_map(|it| dirs.get(it).cloned())
}

/// One of a pool's listed wardens. Dropping this stops it.
#[derive(Debug)]
pub struct Warden {
    running: Option<InstrumentedWarden>,
    place: Place,
    /// Its state directory, unless that belongs to a site.
    _own: Option<Scratch>,
}

impl Warden {
    /// Starts the first listed warden that is not running. In a site's pool it has the log that it had before, also if
    /// it was a process then. Calls wait for it to lead.
    pub fn start(pool: &Pool) -> Warden {
        state_dir(pool)
            .map_or_else(|| Warden::start_empty(pool), |dir| Warden::begin(pool, dir, None))
    }

    /// The same, with an empty directory that goes when this is dropped.
    pub fn start_empty(pool: &Pool) -> Warden {
        let own = Scratch::new(16 << 20).unwrap();
        Warden::begin(pool, own.path().into(), Some(own))
    }

    fn begin(pool: &Pool, state: PathBuf, _own: Option<Scratch>) -> Warden {
        let mut warden =
            Warden { running: None, place: Place { state: Some(state), ..Place::default() }, _own };
        warden.restart(pool);
        warden
    }

    /// Stops the warden. Its directory stays.
    pub fn stop(&mut self) {
        self.running = None;
    }

    /// Starts the warden again on its directory.
    pub fn restart(&mut self, pool: &Pool) {
        self.stop();
        let warden = InstrumentedWarden::start_in(pool, Options::default(), &self.place).unwrap();
        self.place.advertise = Some(warden.running.address.clone());
        self.running = Some(warden);
    }
}

/// A warden whose verbs a test can intercept, and whose counters it can read. Dropping this stops it.
#[derive(Debug)]
pub struct InstrumentedWarden {
    running: Running,
    reclaimer: Arc<keelring::parts::Warden>,
}

impl InstrumentedWarden {
    /// Starts the listed warden at `listen`, which keeps its log in `dir`. It does not wait for a leader.
    pub fn start(pool: &Pool, options: Options, dir: PathBuf, listen: SocketAddr) -> Result<Self> {
        Self::start_in(
            pool,
            options,
            &Place { dir: Some(dir), listen: Some(listen), ..Place::default() },
        )
    }

    /// Starts the first listed warden that is not running, under a site's [state directory](crate::Site::state_dir).
    pub fn start_listed(pool: &Pool, options: Options, state: PathBuf) -> Result<Self> {
        Self::start_in(pool, options, &Place { state: Some(state), ..Place::default() })
    }

    fn start_in(pool: &Pool, options: Options, place: &Place) -> Result<Self> {
        let reclaimer = Arc::new(keelring::parts::Warden::start(pool, options)?);
        Ok(Self { running: keelring_warden::enrol(reclaimer.clone(), place)?, reclaimer })
    }

    /// What it has done so far.
    pub fn stats(&self) -> Stats {
        self.reclaimer.stats()
    }
}

/// Whether every server has the same map, and that lists wardens.
pub(crate) fn is_published(now: &admin::Configuration) -> bool {
    !now.settings.wardens().addresses.is_empty() && now.behind.is_empty() && now.missed.is_empty()
}

/// Waits until every server has the wardens' map, and so many wardens are up.
pub fn await_wardens(pool: &Pool, count: usize) -> Result<()> {
    let began = Instant::now();
    let leads_all = |report| match report {
        Ok(WardenReport::Leads(all)) => all.iter().filter(|it| it.is_up).count() >= count,
        _ => false,
    };
    while !(admin::wardens(pool).is_ok_and(|all| all.into_iter().any(|it| leads_all(it.1)))
        && admin::configuration(pool).is_ok_and(|now| is_published(&now)))
    {
        ensure!(began.elapsed().as_secs() < 60, "{count} wardens did not come up");
        std::thread::sleep(Duration::from_millis(20));
    }
    Ok(())
}
