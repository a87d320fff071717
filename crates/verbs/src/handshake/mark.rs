//! How a process shows that an earlier connection is its own.

use std::fmt;

use hmac::Mac;

use super::{digest, proof};
use crate::Key;

/// A client's signature on one handshake, which nobody can check until the client discloses the
/// secret that made it.
///
/// A keyring has one such secret for each key. It discloses that secret only under a newer key, and
/// the node then moves the connections that bear its marks to the newer key. Somebody who has the
/// older key and overhears every handshake can neither learn the secret nor reuse a mark, since a
/// mark covers the node's nonce.
#[derive(Clone, Copy, Debug)]
pub struct Mark {
    pub(super) handshake: [u8; 32],
    pub(super) signature: [u8; 32],
}

impl Mark {
    /// Whether this secret made the mark.
    pub fn was_made_with(&self, secret: &MarkSecret) -> bool {
        proof(&Key(secret.0), b"own", &self.handshake, &[]).verify_slice(&self.signature).is_ok()
    }
}

/// What makes a [`Mark`].
#[derive(Clone)]
pub struct MarkSecret(pub(super) [u8; 32]);

impl MarkSecret {
    pub(super) fn sign(&self, handshake: &[u8; 32]) -> [u8; 32] {
        digest(&Key(self.0), b"own", handshake, &[])
    }

    /// Seals or unseals the secret, with a pad that is used once.
    pub(super) fn xor(&self, pad: [u8; 32]) -> Self {
        Self(std::array::from_fn(|at| self.0[at] ^ pad[at]))
    }

    /// Stands in where there is nothing to disclose. It is random, so nobody has made a mark with it.
    pub(super) fn unused() -> Self {
        Self(super::random())
    }
}

impl fmt::Debug for MarkSecret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("MarkSecret(..)")
    }
}
