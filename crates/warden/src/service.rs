//! A whole warden, which both reclaims and decides.

use std::net::Ipv4Addr;
use std::path::Path;
use std::sync::{Arc, Mutex, PoisonError};
use std::time::{Duration, Instant};

use keelring::parts::Warden;
use keelring::{Options, Pool};
use keelring_protocol::map::Map;
use keelring_protocol::planted;

use crate::office::{self, State};
use crate::os::{Error, Place, Running};

/// For so long after a start, the servers may show a later map than the one on the warden's disk.
const TRUST_DISK_AFTER: Duration = Duration::from_secs(5);

/// Lets a warden that is watching hear the clients, and take part in the pool's decisions.
///
/// # Errors
///
/// Fails as [`Running::start`] does.
pub fn enrol(reclaimer: Arc<Warden>, place: &Place) -> Result<Running, Error> {
    let (informant, began) = (reclaimer.clone(), Instant::now());
    let logged = Arc::<Mutex<Map>>::default();
    let recalled = logged.clone();
    let pool = move || {
        if began.elapsed() < TRUST_DISK_AFTER || planted!("power-cut-leaves-only-the-file") {
            return informant.pool();
        }
        informant.pool_or(&logged.lock().unwrap_or_else(PoisonError::into_inner))
    };
    let recall = move |state: State| {
        recalled.lock().unwrap_or_else(PoisonError::into_inner).clone_from(state.map());
    };
    let verdicts = reclaimer.verdicts();
    let open_office = move |term| office::open(&reclaimer, term);
    Running::start_with(place, pool, recall, open_office, verdicts)
}

/// Starts a whole warden on threads of this process, for a pool whose clients are on this machine.
///
/// # Errors
///
/// Fails if the pool is invalid, or as [`Running::start`] does.
pub fn start_local(pool: &Pool, dir: &Path) -> Result<Running, Error> {
    let reclaimer = Warden::start(pool, Options::default()).map_err(std::io::Error::from)?;
    let listen = Some((Ipv4Addr::LOCALHOST, 0).into());
    enrol(reclaimer.into(), &Place { dir: Some(dir.into()), listen, advertise: None })
}
