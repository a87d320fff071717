//! The pool file: which servers make up a pool, and its key.

use std::io::Write;
use std::os::unix::fs::{MetadataExt, fchown};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use keelring_protocol::Fault;
use keelring_protocol::layout::NAME_LEN_MAX;
#[cfg(feature = "rdma")]
use keelring_verbs::ibverbs::RdmaFabric;
use keelring_verbs::tcp::TcpFabric;
#[cfg(not(feature = "rdma"))]
use keelring_verbs::{ConnectError, Pending, Session};
use keelring_verbs::{Fabric, Keyring, Keys};
use serde::{Deserialize, Serialize};

use crate::{Error, Invalid, Key, RdmaDevice, Result};

/// What a pool file says.
///
/// ```toml
/// name = "tidewell"
/// key = "64 hex digits"
/// transport = "tcp"    # or "rdma", with an optional [rdma] table; see `RdmaDevice`
/// servers = ["mem0:7400", "mem1:7400"]
/// ```
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Pool {
    /// Written on each server by the format, so that another pool's server is refused.
    pub name: String,
    /// Admits a client to the memory nodes.
    pub key: Key,
    /// While the key is being changed, the key that is on its way out. It admits a client too.
    pub old_key: Option<Key>,
    /// How verbs travel.
    pub transport: Transport,
    /// Each server's `host:port`. A server's place in the list is its number, which never
    /// changes. An empty string holds the place of a server that was removed.
    pub servers: Vec<String>,
    origin: Origin,
}

/// The file that a pool was read from, if any. Two pools that say the same are equal whatever this is.
#[derive(Clone, Debug, Default)]
struct Origin(Option<Arc<KeyFile>>);

#[derive(Debug)]
struct KeyFile {
    path: PathBuf,
    /// The keys when the pool was read.
    loaded: Keys,
    /// The keys when the file was last read.
    keyring: Keyring,
}

impl PartialEq for Origin {
    fn eq(&self, _: &Origin) -> bool {
        true
    }
}

impl Eq for Origin {}

/// How verbs travel.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum Transport {
    /// Emulated by the memory node, over TCP.
    Tcp,
    /// On an RDMA device.
    Rdma(RdmaDevice),
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    name: String,
    key: String,
    old_key: Option<String>,
    #[serde(default)]
    transport: Kind,
    servers: Vec<String>,
    rdma: Option<RdmaDevice>,
}

#[derive(Default, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Kind {
    #[default]
    Tcp,
    Rdma,
}

impl Pool {
    /// The most servers in a pool.
    pub const SERVERS_MAX: usize = keelring_protocol::settings::SERVERS_MAX;

    /// A pool over TCP, with a fresh key.
    pub fn new(name: &str, servers: Vec<String>) -> Pool {
        let (key, transport) = (Key::generate(), Transport::Tcp);
        Pool { name: name.into(), key, old_key: None, transport, servers, origin: Origin(None) }
    }

    /// Reads a pool file.
    ///
    /// # Errors
    ///
    /// - [`Error::Io`]: the file cannot be read.
    /// - [`Invalid::PoolFile`]: the file is not a pool file, or its pool fails
    ///   [`check`](Self::check).
    pub fn load(path: impl AsRef<Path>) -> Result<Pool> {
        let path = path.as_ref();
        let action = format!("read the pool file {} (`keelring up` writes one)", path.display());
        let text = std::fs::read_to_string(path).map_err(Error::io(action))?;
        let pool =
            Pool::parse(&text).map_err(|detail| Invalid::PoolFile { path: path.into(), detail })?;
        // The process may change its directory before it reads the file again.
        let path = std::path::absolute(path).unwrap_or_else(|_| path.into());
        let file = KeyFile { path, loaded: pool.keys(), keyring: pool.keys().into() };
        Ok(Pool { origin: Origin(Some(Arc::new(file))), ..pool })
    }

    /// Reads the keys again from the file that this pool was loaded from, and says whether they
    /// have changed. Every later connection through this pool or a clone of it uses them. The
    /// fields keep the keys that were loaded.
    ///
    /// A [`Client`](crate::Client) or a [`Warden`](crate::Warden) does this by itself. It has no
    /// effect on a pool that was not loaded from a file, or whose key was set by hand since.
    ///
    /// # Errors
    ///
    /// Fails as [`load`](Self::load) does, or with [`Invalid::PoolFile`] if the file now describes
    /// another pool. The keys stay as they were.
    pub fn reload_keys(&self) -> Result<bool> {
        let Some(file) = self.key_file() else { return Ok(false) };
        let now = Pool::load(&file.path)?;
        if now.name != self.name {
            let detail = format!("it now describes pool {:?}, not {:?}", now.name, self.name);
            return Err(Invalid::PoolFile { path: file.path.clone(), detail }.into());
        }
        let has_changed = file.keyring.keys() != now.keys();
        if has_changed {
            file.keyring.replace(now.keys());
        }
        Ok(has_changed)
    }

    /// The keys that connections use, which follow [`reload_keys`](Self::reload_keys).
    #[doc(hidden)]
    pub fn keyring(&self) -> Keyring {
        self.key_file().map_or_else(|| self.keys().into(), |file| file.keyring.clone())
    }

    /// Whether [`reload_keys`](Self::reload_keys) can have any effect.
    pub(crate) fn has_key_file(&self) -> bool {
        self.key_file().is_some()
    }

    fn keys(&self) -> Keys {
        Keys { newest: self.key.clone(), old: self.old_key.clone() }
    }

    fn key_file(&self) -> Option<&KeyFile> {
        self.origin.0.as_deref().filter(|file| file.loaded == self.keys())
    }

    /// The numbers of the pool's servers.
    pub fn numbers(&self) -> impl Iterator<Item = usize> + '_ {
        (0..self.servers.len()).filter(|&server| self.address(server).is_some())
    }

    /// The address of the server with this number, if there is one.
    pub fn address(&self, server: usize) -> Option<&str> {
        self.servers.get(server).map(String::as_str).filter(|address| !address.is_empty())
    }

    /// The same pool with another list of servers.
    pub(crate) fn with_servers(&self, servers: Vec<String>) -> Pool {
        Pool { servers, ..self.clone() }
    }

    /// The same pool with this address under this number.
    pub(crate) fn with_server(&self, server: usize, address: &str) -> Pool {
        let mut servers = self.servers.clone();
        servers.resize(servers.len().max(server + 1), String::new());
        servers[server] = address.into();
        self.with_servers(servers)
    }

    fn parse(text: &str) -> Result<Pool, String> {
        // The parser's full report quotes the line, which may be the key.
        let file: File = toml::from_str(text).map_err(|error| {
            let before = error.span().and_then(|span| text.get(..span.start)).unwrap_or_default();
            format!("line {}: {}", before.matches('\n').count() + 1, error.message())
        })?;
        let decode = |field: &str, digits: &str| {
            let mut key = [0; 32];
            let decoded = hex::decode_to_slice(digits, &mut key).map(|()| Key::from_bytes(key));
            decoded.map_err(|_| format!("`{field}` must be 64 hex digits"))
        };
        let key = decode("key", &file.key)?;
        let old_key = file.old_key.map(|digits| decode("old_key", &digits)).transpose()?;
        let transport = match (file.transport, file.rdma) {
            (Kind::Tcp, None) => Transport::Tcp,
            (Kind::Tcp, Some(_)) => return Err("[rdma] needs `transport = \"rdma\"`".into()),
            (Kind::Rdma, device) => Transport::Rdma(device.unwrap_or_default()),
        };
        let (name, servers) = (file.name, file.servers);
        let pool = Pool { name, key, old_key, transport, servers, origin: Origin(None) };
        pool.check().map_err(|error| error.to_string())?;
        Ok(pool)
    }

    /// Writes a pool file, which appears whole or not at all. Only its owner can read a new file. A
    /// file that is replaced keeps its owner, group and mode, so that services can still read it.
    ///
    /// # Errors
    ///
    /// - [`Invalid::Pool`]: the pool fails [`check`](Self::check).
    /// - [`Error::Io`]: the file cannot be written. An older file at `path` is left as it was.
    pub fn save(&self, path: impl AsRef<Path>) -> Result<()> {
        self.check()?;
        let (transport, rdma) = match self.transport.clone() {
            Transport::Tcp => (Kind::Tcp, None),
            Transport::Rdma(device) => (Kind::Rdma, Some(device)),
        };
        let (name, key, servers) =
            (self.name.clone(), hex::encode(self.key.as_bytes()), self.servers.clone());
        let old_key = self.old_key.as_ref().map(|key| hex::encode(key.as_bytes()));
        let text = toml::to_string(&File { name, key, old_key, transport, servers, rdma })
            .expect("a pool file is plain TOML");
        let path = &path.as_ref().canonicalize().unwrap_or_else(|_| path.as_ref().into());
        let write = || -> std::io::Result<()> {
            let mut file = tempfile::NamedTempFile::new_in(path.parent().unwrap_or(path))?;
            file.write_all(text.as_bytes())?;
            if let Ok(old) = path.metadata() {
                // Only root can give a file away, but its group is what services depend on.
                fchown(file.as_file(), Some(old.uid()), None).ok();
                fchown(file.as_file(), None, Some(old.gid()))?;
                file.as_file().set_permissions(old.permissions())?;
            }
            file.as_file().sync_all()?;
            file.persist(path).map(drop).map_err(Into::into)
        };
        write().map_err(Error::io(format!("write the pool file {}", path.display())))
    }

    /// Says what is wrong with this pool, if anything is.
    ///
    /// # Errors
    ///
    /// Fails with [`Invalid::Pool`] if the name is empty, too long or not printable, or if the
    /// servers are too few, too many, repeated, or not written as `host:port`.
    pub fn check(&self) -> Result<()> {
        let has_port = |address: &str| {
            let parts = address.rsplit_once(':');
            parts.is_some_and(|(host, port)| !host.is_empty() && port.parse::<u16>().is_ok())
        };
        let mut addresses =
            self.servers.iter().enumerate().filter(|(_, address)| !address.is_empty());
        let repeated = |(at, address): &(usize, &String)| self.servers[..*at].contains(address);
        let why = if !(1..=NAME_LEN_MAX).contains(&self.name.len())
            || self.name.contains(char::is_control)
        {
            format!("`name` must be 1 to {NAME_LEN_MAX} bytes of printable text")
        } else if self.numbers().next().is_none() || self.servers.len() > Pool::SERVERS_MAX {
            format!("`servers` must list 1 to {} addresses", Pool::SERVERS_MAX)
        } else if let Some((_, address)) = addresses.clone().find(|(_, address)| !has_port(address))
        {
            format!("server {address:?} must be written as host:port")
        } else if let Some((_, address)) = addresses.find(repeated) {
            format!("server {address:?} is listed twice; list each once")
        } else if let Transport::Rdma(device) = &self.transport
            && let Err(why) = device.check()
        {
            format!("in [rdma], {why}")
        } else {
            return Ok(());
        };
        Err(Invalid::Pool(why).into())
    }

    /// The transport to one server, for tests. It must be used inside a Tokio `LocalSet`.
    #[cfg(feature = "testing")]
    #[doc(hidden)]
    pub fn fabric(&self, server: usize) -> Box<dyn Fabric> {
        self.fabric_of(server)
    }

    /// The transport to one server. It must be used inside a Tokio `LocalSet`.
    pub(crate) fn fabric_of(&self, server: usize) -> Box<dyn Fabric> {
        let (address, key) = (self.servers[server].clone(), self.keyring());
        match &self.transport {
            Transport::Tcp => Box::new(TcpFabric::new(address, key)),
            #[cfg(feature = "rdma")]
            Transport::Rdma(device) => Box::new(RdmaFabric::new(address, key, device.clone())),
            #[cfg(not(feature = "rdma"))]
            Transport::Rdma(_) => Box::new(RdmaNotBuilt),
        }
    }

    /// Turns a fault on one server into the error that the user sees.
    pub(crate) fn explain(&self, server: usize, fault: Fault) -> Error {
        let address = self.address(server).unwrap_or("removed").into();
        match fault {
            Fault::Unusable(reason) => Error::Unusable { server, address, reason },
            other => Error::NoAnswer { server, address, detail: other.to_string() },
        }
    }
}

/// The way to an RDMA server in a build that has no RDMA transport. It says how to get one.
#[cfg(not(feature = "rdma"))]
struct RdmaNotBuilt;

#[cfg(not(feature = "rdma"))]
impl Fabric for RdmaNotBuilt {
    fn connect(&self) -> Pending<'_, Result<std::rc::Rc<dyn Session>, ConnectError>> {
        Box::pin(async { Err(ConnectError::Unsuitable(RdmaDevice::NOT_BUILT.into())) })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_pool_survives_its_file() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("pool.toml");
        for transport in [Transport::Tcp, Transport::Rdma(RdmaDevice::default())] {
            let pool =
                Pool { transport, ..Pool::new("tide", vec!["a:1".into(), "[::1]:2".into()]) };
            pool.save(&path).unwrap();
            assert_eq!(Pool::load(&path).unwrap(), pool);
        }
    }

    #[test]
    fn a_file_that_is_replaced_keeps_its_mode_and_its_new_keys_are_reloaded() {
        use std::os::unix::fs::PermissionsExt;
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("pool.toml");
        let mut pool = Pool::new("tide", vec![String::new(), "a:1".into()]);
        pool.save(&path).unwrap();
        std::fs::set_permissions(&path, PermissionsExt::from_mode(0o640)).unwrap();
        let running = Pool::load(&path).unwrap();
        let keyring = running.clone().keyring();

        pool.old_key = Some(std::mem::replace(&mut pool.key, Key::generate()));
        pool.save(&path).unwrap();
        assert_eq!(path.metadata().unwrap().mode() & 0o777, 0o640);
        assert!(running.reload_keys().unwrap());
        Pool::new("other", pool.servers.clone()).save(&path).unwrap();
        assert!(running.reload_keys().is_err());
        assert_eq!(keyring.keys(), pool.keys());
    }

    #[test]
    fn a_bad_file_is_explained_without_quoting_the_key() {
        let key = "ab".repeat(32);
        let rdma =
            format!("name = 'p'\nkey = '{key}'\nservers = ['a:1']\ntransport = 'rdma'\n[rdma]\n");
        for (text, hint) in [
            (format!("name = 'p'\nkey = '{key}\nservers = ['a:1']"), "line 2"),
            (format!("name = 'p'\nkey = '{key}0'\nservers = ['a:1']"), "64 hex digits"),
            (format!("name = 'p'\nkey = '{key}'\nservers = []"), "1 to 32"),
            (format!("name = 'p'\nkey = '{key}'\nservers = ['a']"), "host:port"),
            (format!("name = 'p'\nkey = '{key}'\nservers = ['a:1', 'a:1']"), "twice"),
            (format!("{rdma}mtu = 1500"), "`mtu` must be 256"),
            (format!("{rdma}timeout = 18"), "from 1 to 17"),
            (format!("{rdma}data_service_level = 16"), "from 0 to 15"),
            (format!("name = 'p'\nkey = '{key}'\nserver = ['a:1']"), "unknown field"),
        ] {
            let why = Pool::parse(&text).unwrap_err();
            assert!(why.contains(hint) && !why.contains(&key), "{why}");
        }
    }
}
