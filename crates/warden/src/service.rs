//! A whole warden, which both reclaims and decides, and an operator's change of the wardens.

use std::path::Path;
use std::sync::Arc;

use keelring::parts::{PoolReach, Warden, run_event_loop};
use keelring::{Options, Pool};
use keelring_protocol::council::{self, NotChanged, WardenList};

use crate::office;
use crate::os::{Error, Place, Running};

/// Lets a warden that is watching hear the clients, and take part in the pool's decisions.
///
/// # Errors
///
/// Fails as [`Running::start`] does.
pub fn enrol(reclaimer: Arc<Warden>, place: &Place) -> Result<Running, Error> {
    Running::start(place, reclaimer.clone(), move |term| office::open(&reclaimer, term))
}

/// Starts one of the pool's listed wardens on threads of this process. See [`local_list`](crate::local_list).
///
/// # Errors
///
/// Fails if the pool is invalid, or as [`Running::start`] does.
pub fn start_local(pool: &Pool, dir: &Path) -> Result<Running, Error> {
    let reclaimer = Warden::start(pool, Options::default()).map_err(std::io::Error::from)?;
    enrol(reclaimer.into(), &Place { dir: Some(dir.into()), ..Place::default() })
}

/// Makes a [change](council::change) of the pool's wardens. This thread must not be inside an event loop.
///
/// # Errors
///
/// Fails if this machine has no file descriptor to spare.
pub fn change_list(
    pool: Pool,
    leaving: &[String],
    joining: &[String],
) -> keelring::Result<Result<WardenList, NotChanged>> {
    run_event_loop(async {
        council::change(&PoolReach::new(move || pool.clone()), leaving, joining).await
    })
}
