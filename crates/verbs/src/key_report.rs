//! What a warden says of its keys.

use serde::{Deserialize, Serialize};

#[cfg(feature = "tcp")]
use crate::{Key, Keys};

/// The fingerprints of a process's keys, and its rule for TLS.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeyReport {
    /// Of the key that it prefers.
    pub newest: [u8; 32],
    /// Of the key that is on its way out.
    pub old: Option<[u8; 32]>,
    /// Of its newest operator's key. A warden that has none obeys everybody.
    pub operator: Option<[u8; 32]>,
    /// Whether a direct connection to a memory node needs TLS. With `None` it does, except on loopback.
    pub tls: Option<bool>,
}

#[cfg(feature = "tcp")]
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
