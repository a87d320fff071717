//! Which key each connected process has proved, so that a retired key's sessions can be ended.

use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::{Arc, Mutex, PoisonError, Weak};

use keelring_verbs::handshake::Proof;
use keelring_verbs::{Key, Keyring, KeyringId};

/// The key that a process has proved most recently. All of its sessions share this.
#[derive(Clone)]
pub struct Credential(Arc<ProvedKey>);

struct ProvedKey {
    key: Mutex<Key>,
    peer: IpAddr,
    /// The node's keys.
    accepted: Keyring,
}

impl ProvedKey {
    fn key(&self) -> Key {
        self.key.lock().unwrap_or_else(PoisonError::into_inner).clone()
    }
}

impl Credential {
    /// Whether the node no longer accepts the key. The process's sessions must then end.
    pub fn is_revoked(&self) -> bool {
        let proved = self.0.key();
        !self.0.accepted.keys().iter().any(|key| *key == proved)
    }
}

/// The credentials that sessions refer to.
pub(crate) struct Credentials {
    accepted: Keyring,
    by_keyring: HashMap<KeyringId, Weak<ProvedKey>>,
}

impl Credentials {
    pub(crate) fn new(accepted: Keyring) -> Self {
        Self { accepted, by_keyring: HashMap::new() }
    }

    /// Notes a proof, for the process's existing sessions too.
    pub(crate) fn record(&mut self, proof: &Proof, peer: IpAddr) -> Credential {
        if let Some(known) = self.by_keyring.get(&proof.keyring).and_then(Weak::upgrade) {
            // A slow handshake with the old key may end after a later one with the newest.
            if known.key() != self.accepted.keys().newest {
                *known.key.lock().unwrap_or_else(PoisonError::into_inner) = proof.key.clone();
            }
            return Credential(known);
        }
        if self.by_keyring.len() == self.by_keyring.capacity() {
            self.by_keyring.retain(|_, credential| credential.strong_count() > 0);
        }
        let (key, accepted) = (Mutex::new(proof.key.clone()), self.accepted.clone());
        let credential = Arc::new(ProvedKey { key, peer, accepted });
        self.by_keyring.insert(proof.keyring, Arc::downgrade(&credential));
        Credential(credential)
    }

    /// The address of each process that has not proved this key.
    pub(crate) fn lacking(&self, key: &Key) -> Vec<IpAddr> {
        let in_use = self.by_keyring.values().filter_map(Weak::upgrade);
        in_use.filter(|credential| credential.key() != *key).map(|it| it.peer).collect()
    }
}
