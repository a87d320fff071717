//! A warden's directory and port.

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener, ToSocketAddrs, UdpSocket};
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, UNIX_EPOCH};

use keelring::Pool;
use keelring_protocol::council::roll::{ADDRESS_LEN_MAX, Card, WARDENS_MAX};
use keelring_protocol::planted;
use redb::{Database, DatabaseError};
use rustix::fs::{XattrFlags, listxattr, removexattr, setxattr};
use sha2::{Digest, Sha256};

use crate::disk::{Medium, Stamp};

/// The port of a machine's first warden. Further ones take the next.
const FIRST_PORT: u16 = 7420;

/// The ports of other wardens, which lie below those that Linux gives to outgoing connections.
const SPARE_PORTS: std::ops::Range<u16> = 10_000..20_000;

/// The file is read once, at the start of a run.
const CACHE_LEN: usize = 8 << 20;

/// For how long a warden waits for a directory, whose last warden may be stopping.
const LOCK_WAIT: Duration = Duration::from_secs(2);

/// The file's count of writes follows this in the name of an extended attribute. A restore in place would overwrite a value.
const WRITES: &str = "user.keelring.writes.";

/// Where an operator wants a warden. Whatever is left open has a default that a reboot does not change.
#[derive(Clone, Debug, Default)]
pub struct Place {
    /// The directory of its log.
    pub dir: Option<PathBuf>,
    /// Where it listens.
    pub listen: Option<SocketAddr>,
    /// The `host:port` by which others reach it.
    pub advertise: Option<String>,
}

impl Place {
    /// The address that the operator has fixed, if any.
    fn address(&self) -> Option<String> {
        let listen = self.listen.filter(|it| it.port() != 0);
        self.advertise.clone().or(listen.map(|it| it.to_string()))
    }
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
    #[error("cannot listen on {0}: {1}; choose another address with --listen")]
    Listen(SocketAddr, io::Error),
    /// No other machine's server can be looked up or routed to, so the warden cannot tell its own.
    #[error(
        "this machine has no route to any server on another; give the warden's address with --listen"
    )]
    NoRoute,
    /// The advertised address is malformed.
    #[error("--advertise {0:?} must be written as host:port, in {ADDRESS_LEN_MAX} bytes")]
    Advertise(String),
    /// The machine has no thread or file to spare.
    #[error("cannot start the warden's threads: {0}")]
    Start(#[from] io::Error),
}

/// A directory that this process has locked. Each pool has a file of its own there.
pub struct Home {
    pub dir: PathBuf,
    file: PathBuf,
    /// Which of the machine's default directories this is.
    ordinal: Option<u16>,
    /// The default directories that were tried before this one, and were in use.
    pub passed_over: Vec<PathBuf>,
    lock: File,
}

fn hash(parts: &[&[u8]]) -> u64 {
    u64::from_le_bytes(Sha256::digest(parts.join(&0)).as_chunks().0[0])
}

/// The directory that systemd has made for the service, or else the user's own.
fn state_directory() -> Option<PathBuf> {
    let given = |name| std::env::split_paths(&std::env::var_os(name)?).find(|it| it.is_absolute());
    let own =
        || given("XDG_STATE_HOME").or_else(|| Some(std::env::home_dir()?.join(".local/state")));
    given("STATE_DIRECTORY").or_else(|| Some(own()?.join("keelring")))
}

fn default_name(ordinal: u16) -> String {
    format!("warden-{ordinal}")
}

/// The file with the fixed address of a default directory's last warden.
fn address_note(dir: &Path) -> PathBuf {
    dir.with_extension("address")
}

/// Whether no warden is using this directory.
pub fn is_free(dir: &Path) -> bool {
    File::open(dir).is_ok_and(|it| it.try_lock().is_ok())
}

impl Home {
    /// Locks the given directory, or else the first default one that no warden is using. One that was last used
    /// under the same given address comes first.
    pub fn take(pool: &Pool, place: &Place) -> Result<Home, Error> {
        let name = format!("{:016x}", hash(&[&pool.id.to_le_bytes(), pool.name.as_bytes()]));
        let began = Instant::now();
        let lock = |dir: &Path, ordinal| loop {
            let may_wait = began.elapsed() < LOCK_WAIT && !planted!("warden-awaits-no-directory");
            match Home::lock(dir, &name, ordinal) {
                Err(Error::InUse(_)) if may_wait => std::thread::sleep(LOCK_WAIT / 200),
                outcome => break outcome,
            }
        };
        if let Some(dir) = &place.dir {
            return lock(dir, None);
        }
        let state = state_directory().ok_or(Error::NoDirectory)?;
        // Two pools of one name, and without ids, must not meet each other's logs. They are known by their servers.
        let servers = if pool.id == 0 { pool.servers.join("\n") } else { String::new() };
        let is_ours = |parent: &PathBuf| {
            let known = fs::read_to_string(parent.join(&name)).unwrap_or_default();
            servers.lines().any(|at| !at.is_empty() && known.lines().any(|it| it == at))
        };
        let parents = state.read_dir().into_iter().flatten().flatten().map(|it| it.path());
        let parent = parents.filter(is_ours).min().unwrap_or_else(|| {
            state.join(format!("{:016x}", hash(&[name.as_bytes(), servers.as_bytes()])))
        });
        let mut ordinals = Vec::from_iter(0..WARDENS_MAX as u16);
        if let Some(given) = place.address().filter(|_| !planted!("address-finds-no-directory")) {
            let noted =
                |&it: &u16| fs::read_to_string(address_note(&parent.join(default_name(it))));
            ordinals.sort_by_cached_key(|it| !noted(it).is_ok_and(|noted| noted == given));
        }
        let mut passed_over = Vec::new();
        for ordinal in ordinals {
            match lock(&parent.join(default_name(ordinal)), Some(ordinal)) {
                Err(Error::InUse(dir)) => passed_over.push(dir),
                home => return home.map(|home| Home { passed_over, ..home }),
            }
        }
        Err(Error::InUse(parent))
    }

    /// Where the pool's servers must be [noted](note_addresses), if this directory is found by them.
    pub fn server_list(&self, pool: &Pool) -> Option<PathBuf> {
        self.ordinal.filter(|_| pool.id == 0)?;
        Some(self.dir.with_file_name(self.file.file_stem()?))
    }

    /// The counts in the file's attributes. A crash can leave two, and some file systems keep none.
    fn counts(&self) -> Vec<u64> {
        let mut names = [0; 4096];
        let len = listxattr(&self.file, &mut names[..]).unwrap_or(0);
        let names = String::from_utf8_lossy(&names[..len]);
        names.split('\0').filter_map(|name| name.strip_prefix(WRITES)?.parse().ok()).collect()
    }

    fn lock(dir: &Path, name: &str, ordinal: Option<u16>) -> Result<Home, Error> {
        let failed = |error| Error::Directory(dir.into(), error);
        DirBuilder::new().recursive(true).mode(0o700).create(dir).map_err(failed)?;
        let dir = dir.canonicalize().map_err(failed)?;
        let lock = File::open(&dir).map_err(failed)?;
        match lock.try_lock() {
            Ok(()) => {}
            Err(TryLockError::WouldBlock) => return Err(Error::InUse(dir)),
            Err(TryLockError::Error(error)) => return Err(failed(error)),
        }
        rustix::fs::access(&dir, rustix::fs::Access::WRITE_OK).map_err(|it| failed(it.into()))?;
        // A directory that was just made must survive a power cut.
        for parent in dir.ancestors().skip(1).take(3) {
            _ = File::open(parent).and_then(|parent| parent.sync_all());
        }
        Ok(Home {
            file: dir.join(format!("{name}.redb")),
            dir,
            ordinal,
            passed_over: Vec::new(),
            lock,
        })
    }

    /// Listens, and gives the card of a warden that starts here with an empty directory. The same
    /// place gives the same card, so the others know a warden that has lost its disk.
    pub fn listen(&self, pool: &Pool, place: &Place) -> Result<(TcpListener, Card), Error> {
        let bind = |address| TcpListener::bind(address).map_err(|it| Error::Listen(address, it));
        let path = self.dir.as_os_str().as_bytes();
        let listener = match place.listen {
            Some(address) => bind(address)?,
            None => {
                let ip = own_ip(&pool.servers)?;
                let spares = (0..16).map(|attempt| {
                    SPARE_PORTS.start
                        + (hash(&[path, &[attempt]]) % SPARE_PORTS.len() as u64) as u16
                });
                let ports = self.ordinal.map(|it| FIRST_PORT + it).into_iter().chain(spares);
                let bound = ports.filter_map(|port| bind((ip, port).into()).ok()).next();
                bound.map_or_else(|| bind((ip, 0).into()), Ok)?
            }
        };
        let mut local = listener.local_addr()?;
        if local.ip().is_unspecified() && place.advertise.is_none() {
            local.set_ip(own_ip(&pool.servers)?);
        }
        let address = place.advertise.clone().unwrap_or_else(|| local.to_string());
        let parts = address.rsplit_once(':').filter(|_| is_address(&address));
        let (host, _) = parts.ok_or_else(|| Error::Advertise(address.clone()))?;
        let lasting = if place.listen.is_some_and(|it| it.port() == 0) { host } else { &address };
        let id = hash(&[rustix::system::uname().nodename().to_bytes(), lasting.as_bytes(), path]);
        if let (Some(_), Some(given)) = (self.ordinal, place.address()) {
            note_addresses(&address_note(&self.dir), &[given]);
        }
        Ok((listener, Card { address, id }))
    }
}

/// Replaces a list of addresses, which the machine's other wardens may be replacing too.
pub fn note_addresses(list: &Path, addresses: &[String]) {
    let draft = list.with_extension(std::process::id().to_string());
    let written =
        fs::write(&draft, addresses.join("\n")).and_then(|()| File::open(&draft)?.sync_all());
    if let Err(error) = written.and_then(|()| fs::rename(&draft, list)) {
        log::warn!("cannot write {list:?}: {error}; give this warden --dir at its next start");
    }
}

/// Whether a warden could be known by this `host:port`.
pub fn is_address(text: &str) -> bool {
    let is_plain = text.len() <= ADDRESS_LEN_MAX && text.bytes().all(|it| it.is_ascii_graphic());
    text.rsplit_once(':').is_some_and(|(host, port)| {
        is_plain
            && !["", "0.0.0.0", "[::]"].contains(&host)
            && port.parse().is_ok_and(|port: u16| port != 0)
    })
}

/// The address from which this machine reaches the servers. It is a loopback address only if all
/// of theirs are. Connecting a UDP socket sends nothing.
fn own_ip(servers: &[String]) -> Result<IpAddr, Error> {
    let source = |server: SocketAddr| {
        let socket = UdpSocket::bind(if server.is_ipv4() { "0.0.0.0:0" } else { "[::]:0" }).ok()?;
        socket.connect(server).and_then(|()| socket.local_addr()).ok().map(|local| local.ip())
    };
    let mut are_all_local = true;
    for server in servers.iter().filter(|it| !it.is_empty()) {
        let sources = server.to_socket_addrs().into_iter().flatten().filter_map(source);
        match sources.min_by_key(IpAddr::is_loopback) {
            Some(ip) if !ip.is_loopback() => return Ok(ip),
            // The network may not be up yet.
            found => are_all_local &= found.is_some(),
        }
    }
    are_all_local.then_some(Ipv4Addr::LOCALHOST.into()).ok_or(Error::NoRoute)
}

impl Medium for Home {
    fn open(&self) -> Result<Database, DatabaseError> {
        let database = Database::builder().set_cache_size(CACHE_LEN).create(&self.file)?;
        self.lock.sync_all()?;
        Ok(database)
    }

    fn set_aside(&self) -> io::Result<()> {
        fs::rename(&self.file, self.file.with_extension("damaged"))
    }

    fn stamp(&self) -> Stamp {
        // Inode numbers are reused, and on some file systems they do not outlast a mount.
        let file = self.file.metadata().map_or(0, |meta| {
            let born = meta.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
            born.map_or(meta.ino(), |born| born.as_nanos() as u64)
        });
        Stamp { file, writes: self.counts().into_iter().max().unwrap_or(0) }
    }

    fn count(&self, writes: u64) {
        let (earlier, name) = (self.counts(), |count| format!("{WRITES}{count}"));
        if setxattr(&self.file, name(writes), &[], XattrFlags::CREATE).is_ok() {
            earlier.into_iter().for_each(|count| _ = removexattr(&self.file, name(count)));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn loopback_is_chosen_only_if_every_server_is_known_to_be_there() {
        let own_ip_beside = |other: &str| own_ip(&["127.0.0.1:7400".into(), other.into()]);
        assert!(own_ip_beside("").unwrap().is_loopback());
        // This fails as a name does while the network is down, but without a lookup.
        assert!(matches!(own_ip_beside("no port"), Err(Error::NoRoute)));
    }
}
