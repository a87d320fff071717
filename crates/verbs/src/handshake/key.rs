//! The secrets that admit a client to a pool's memory nodes.

use std::fmt;
use std::net::IpAddr;

use crate::random;

/// A pool's key. Whoever has it is trusted with all of the pool's memory.
#[derive(Clone, PartialEq, Eq)]
pub struct Key(pub(crate) [u8; 32]);

impl Key {
    /// A fresh key, from the operating system's random numbers.
    pub fn generate() -> Key {
        Key(random())
    }

    /// The key that has these bytes.
    pub const fn from_bytes(bytes: [u8; 32]) -> Key {
        Key(bytes)
    }

    /// The secret bytes.
    pub const fn as_bytes(&self) -> &[u8; 32] {
        &self.0
    }

    /// Tells this key from others, and gives nothing of it away.
    pub fn fingerprint(&self) -> [u8; 32] {
        super::digest(self, b"fingerprint", &[], &[])
    }
}

impl fmt::Debug for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Key(..)")
    }
}

/// The keys that one end accepts, and its rule for TLS. A client and a node need only one key in common.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Keys {
    /// The key that is preferred.
    pub newest: Key,
    /// While the pool's key is being changed, the key that is on its way out.
    pub old: Option<Key>,
    /// Whether a direct connection to a memory node needs TLS. With `None` it does, except on loopback.
    pub tls: Option<bool>,
    /// A warden that has this key lets only those change the pool who have it too.
    pub operator: Option<Key>,
    /// While the keys are being changed, the operator's key that is on its way out. A warden accepts it too.
    pub old_operator: Option<Key>,
}

impl From<Key> for Keys {
    fn from(newest: Key) -> Self {
        Keys { newest, old: None, tls: None, operator: None, old_operator: None }
    }
}

impl Keys {
    /// Whether this end refuses to talk to a `peer` in the clear. One end's wish is enough for TLS.
    pub fn wants_tls(&self, peer: IpAddr) -> bool {
        self.tls.unwrap_or(!peer.to_canonical().is_loopback())
    }

    /// The keys, newest first.
    pub fn iter(&self) -> impl Iterator<Item = &Key> {
        std::iter::once(&self.newest).chain(&self.old)
    }
}
