//! The secrets that admit a client to a pool's memory nodes.

use std::fmt;
use std::sync::{Arc, PoisonError, RwLock};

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
}

impl fmt::Debug for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Key(..)")
    }
}

/// The keys that one end accepts. A client and a node need only one key in common.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Keys {
    /// The key that is preferred.
    pub newest: Key,
    /// While the pool's key is being changed, the key that is on its way out.
    pub old: Option<Key>,
}

impl Keys {
    /// The keys, newest first.
    pub fn iter(&self) -> impl Iterator<Item = &Key> {
        std::iter::once(&self.newest).chain(&self.old)
    }
}

/// The keys of one process, which can be replaced while it runs. Clones share them.
#[derive(Clone, Debug)]
pub struct Keyring {
    id: KeyringId,
    keys: Arc<RwLock<Keys>>,
}

/// Names a [`Keyring`] to a node. When a keyring proves a newer key on any connection, the node
/// counts all of that keyring's sessions as having proved it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct KeyringId(pub(crate) u128);

impl Keyring {
    /// The keyring's name, which is random.
    pub fn id(&self) -> KeyringId {
        self.id
    }

    /// The keys as they are now.
    pub fn keys(&self) -> Keys {
        self.keys.read().unwrap_or_else(PoisonError::into_inner).clone()
    }

    /// Makes every later handshake use these keys.
    pub fn replace(&self, keys: Keys) {
        *self.keys.write().unwrap_or_else(PoisonError::into_inner) = keys;
    }
}

impl From<Keys> for Keyring {
    fn from(keys: Keys) -> Self {
        Self { id: KeyringId(u128::from_le_bytes(random())), keys: Arc::new(RwLock::new(keys)) }
    }
}

impl From<Key> for Keyring {
    fn from(key: Key) -> Self {
        Keys { newest: key, old: None }.into()
    }
}
