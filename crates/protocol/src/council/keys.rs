//! What a warden says of its keys.

use keelring_verbs::{Key, Keys};
use serde::{Deserialize, Serialize};

/// The [fingerprints](Key::fingerprint) of a process's [`Keys`], and its rule for TLS.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyReport {
    /// Of the key that it prefers.
    pub newest: [u8; 32],
    /// Of the key that is on its way out.
    pub old: Option<[u8; 32]>,
    /// Of its newest operator's key. A warden that has none obeys everybody.
    pub operator: Option<[u8; 32]>,
    /// As in [`Keys::tls`].
    pub tls: Option<bool>,
}

impl From<Keys> for KeyReport {
    fn from(keys: Keys) -> KeyReport {
        KeyReport {
            newest: keys.newest.fingerprint(),
            old: keys.old.as_ref().map(Key::fingerprint),
            operator: keys.operator.as_ref().map(Key::fingerprint),
            tls: keys.tls,
        }
    }
}
