//! The pool file: which servers make up a pool, and its key.

use std::io::Write;
use std::path::Path;

use keelring_protocol::Fault;
use keelring_protocol::layout::NAME_LEN_MAX;
use keelring_verbs::Fabric;
#[cfg(feature = "rdma")]
use keelring_verbs::ibverbs::RdmaFabric;
use keelring_verbs::tcp::TcpFabric;
#[cfg(not(feature = "rdma"))]
use keelring_verbs::{ConnectError, Pending, Session};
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
    /// How verbs travel.
    pub transport: Transport,
    /// Each server's `host:port`. Their order is part of the pool.
    pub servers: Vec<String>,
}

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
    pub const SERVERS_MAX: usize = 32;

    /// A pool over TCP, with a fresh key.
    pub fn new(name: &str, servers: Vec<String>) -> Pool {
        Pool { name: name.into(), key: Key::generate(), transport: Transport::Tcp, servers }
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
        Pool::parse(&text).map_err(|detail| Invalid::PoolFile { path: path.into(), detail }.into())
    }

    fn parse(text: &str) -> Result<Pool, String> {
        // The parser's full report quotes the line, which may be the key.
        let file: File = toml::from_str(text).map_err(|error| {
            let before = error.span().and_then(|span| text.get(..span.start)).unwrap_or_default();
            format!("line {}: {}", before.matches('\n').count() + 1, error.message())
        })?;
        let mut key = [0; 32];
        hex::decode_to_slice(&file.key, &mut key).map_err(|_| "`key` must be 64 hex digits")?;
        let key = Key::from_bytes(key);
        let transport = match (file.transport, file.rdma) {
            (Kind::Tcp, None) => Transport::Tcp,
            (Kind::Tcp, Some(_)) => return Err("[rdma] needs `transport = \"rdma\"`".into()),
            (Kind::Rdma, device) => Transport::Rdma(device.unwrap_or_default()),
        };
        let pool = Pool { name: file.name, key, transport, servers: file.servers };
        pool.check().map_err(|error| error.to_string())?;
        Ok(pool)
    }

    /// Writes a pool file that only its owner can read. It appears whole or not at all.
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
        let text = toml::to_string(&File { name, key, transport, servers, rdma })
            .expect("a pool file is plain TOML");
        let path = path.as_ref();
        let write = || -> std::io::Result<()> {
            let mut file = tempfile::NamedTempFile::new_in(path.parent().unwrap_or(path))?;
            file.write_all(text.as_bytes())?;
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
        let repeated = |(at, address): &(usize, &String)| self.servers[..*at].contains(address);
        let why = if !(1..=NAME_LEN_MAX).contains(&self.name.len())
            || self.name.contains(char::is_control)
        {
            format!("`name` must be 1 to {NAME_LEN_MAX} bytes of printable text")
        } else if !(1..=Pool::SERVERS_MAX).contains(&self.servers.len()) {
            format!("`servers` must list 1 to {} addresses", Pool::SERVERS_MAX)
        } else if let Some(address) = self.servers.iter().find(|address| !has_port(address)) {
            format!("server {address:?} must be written as host:port")
        } else if let Some((_, address)) = self.servers.iter().enumerate().find(repeated) {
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
        let (address, key) = (self.servers[server].clone(), self.key.clone());
        match &self.transport {
            Transport::Tcp => Box::new(TcpFabric::new(address, key)),
            #[cfg(feature = "rdma")]
            Transport::Rdma(device) => Box::new(RdmaFabric::new(address, key, device.clone())),
            #[cfg(not(feature = "rdma"))]
            Transport::Rdma(_) => Box::new(RdmaNotBuilt),
        }
    }

    /// A fault on one server, as the user is told it.
    pub(crate) fn explain(&self, server: usize, fault: Fault) -> Error {
        let address = self.servers[server].clone();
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
