//! Where an operator wants a warden, and why it may be unable to start there.

use std::collections::BTreeSet;
use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

/// For how long a warden waits for its port and for its directory, whose last warden may be stopping.
pub const TAKEOVER_WAIT: Duration = Duration::from_secs(2);

/// Where an operator wants a warden. Whatever is left open has a default that a reboot does not change.
#[derive(Clone, Debug, Default)]
pub struct Place {
    /// The directory of its log.
    pub dir: Option<PathBuf>,
    /// The directory under which it chooses one otherwise. The default comes from the environment.
    pub state: Option<PathBuf>,
    /// Where it listens. With port 0, that is its listed address.
    pub listen: Option<SocketAddr>,
    /// Which of the listed addresses is its own.
    pub advertise: Option<String>,
}

/// Why a warden cannot take part.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The environment names no place for a default directory.
    #[error("the warden has no directory for its log; give it one with --dir")]
    NoDirectory,
    /// The directory cannot be made or written.
    #[error("cannot use the directory {0:?}: {1}; choose another with --dir")]
    Directory(PathBuf, io::Error),
    /// A running warden has locked the directory.
    #[error("another warden is using the directory {0:?}; choose another with --dir")]
    InUse(PathBuf),
    /// The address cannot be bound.
    #[error(
        "cannot listen on {0}: {1}; if a warden runs there already, list more with `keelring warden add`"
    )]
    Listen(SocketAddr, io::Error),
    /// Neither the pool file nor any server that answers lists a warden.
    #[error(
        "the pool lists no warden; use a newer pool file, or list some with `keelring warden add HOST:PORT`"
    )]
    NoList,
    /// No listed address is this machine's, or fits the flags.
    #[error(
        "the pool's wardens are {0:?}, and this is none of them; behind NAT, say which it is with \
         --advertise, and otherwise list it with `keelring warden add` or `keelring warden move`"
    )]
    Unlisted(BTreeSet<String>),
    /// The advertised address is malformed.
    #[error("--advertise: {0}")]
    Advertise(String),
    /// The machine has no thread or file to spare.
    #[error("cannot start the warden's threads: {0}")]
    Start(#[from] io::Error),
}
