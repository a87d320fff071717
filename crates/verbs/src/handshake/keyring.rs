//! A process's keys, which can be replaced while it runs.

use std::net::IpAddr;
use std::sync::{Arc, PoisonError, RwLock};

use super::{MarkSecret, digest};
use crate::{Key, Keys, random};

/// The keys of one process, which can be replaced while it runs. Clones share them.
#[derive(Clone, Debug)]
pub struct Keyring {
    id: KeyringId,
    /// Never leaves the process.
    secret: Key,
    /// The keys, and the key that their newest has replaced, even if that one is no longer among them.
    keys: Arc<RwLock<(Keys, Option<Key>)>>,
}

/// Names a [`Keyring`] to a node. Anybody can claim a name, so it only helps the node to find the
/// connections whose [marks](super::Mark) are worth checking.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct KeyringId(pub(crate) u128);

impl Keyring {
    /// The keyring's name, which is random.
    pub fn id(&self) -> KeyringId {
        self.id
    }

    /// The keys as they are now.
    pub fn keys(&self) -> Keys {
        self.keys.read().unwrap_or_else(PoisonError::into_inner).0.clone()
    }

    /// See [`Keys::wants_tls`].
    pub(crate) fn wants_tls(&self, peer: IpAddr) -> bool {
        self.keys.read().unwrap_or_else(PoisonError::into_inner).0.wants_tls(peer)
    }

    /// Whether the process has, or ever had, a key other than its newest.
    pub fn has_seen_a_change(&self) -> bool {
        self.keys_and_former().1.is_some()
    }

    pub(super) fn keys_and_former(&self) -> (Keys, Option<Key>) {
        self.keys.read().unwrap_or_else(PoisonError::into_inner).clone()
    }

    pub(super) fn mark_secret(&self, key: &Key) -> MarkSecret {
        MarkSecret(digest(&self.secret, b"secret", &key.0, &[]))
    }

    /// Makes every later handshake demand TLS, and leaves the keys alone.
    pub fn demand_tls(&self) {
        self.keys.write().unwrap_or_else(PoisonError::into_inner).0.tls = Some(true);
    }

    /// Makes every later handshake use these keys.
    pub fn replace(&self, keys: Keys) {
        let mut held = self.keys.write().unwrap_or_else(PoisonError::into_inner);
        let earlier = [keys.old.clone(), Some(held.0.newest.clone()), held.1.take()];
        let former = earlier.into_iter().flatten().find(|key| *key != keys.newest);
        *held = (keys, former);
    }
}

impl From<Keys> for Keyring {
    fn from(keys: Keys) -> Self {
        let former = keys.old.clone().filter(|old| *old != keys.newest);
        let (id, secret) = (KeyringId(u128::from_le_bytes(random())), Key::generate());
        Self { id, secret, keys: Arc::new(RwLock::new((keys, former))) }
    }
}

impl From<Key> for Keyring {
    fn from(key: Key) -> Self {
        Keys::from(key).into()
    }
}
