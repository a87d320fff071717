//! A whole warden, which both reclaims and decides.

use std::net::Ipv4Addr;
use std::path::Path;
use std::sync::Arc;

use keelring::{Options, Pool, Warden};

use crate::office;
use crate::os::{Error, Place, Running};

/// Lets a warden that is reclaiming take part in the pool's decisions too.
///
/// # Errors
///
/// Fails as [`Running::start`] does. The warden goes on reclaiming.
pub fn enrol(reclaimer: Arc<Warden>, place: &Place) -> Result<Running, Error> {
    let informant = reclaimer.clone();
    Running::start(place, move || informant.pool(), move |term| office::open(&reclaimer, term))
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
