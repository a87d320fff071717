//! Signs the requests on a connection that passes through a relay, a tunnel or NAT.
//!
//! A node cannot tell the operator's relay from a stranger's, which would keep the connection after
//! the handshake. But only the two ends can work out the connection's own key. So a request counts
//! only with a signature under that key, which also covers the request's place in the stream.

use hmac::{Hmac, Mac};
use sha2::Sha256;

/// One end's means to make or to check the signatures of a connection's requests, in their order.
pub struct Signer {
    keyed: Hmac<Sha256>,
    count: u64,
}

impl Signer {
    /// The length of a signature, which goes in front of its request.
    pub const LEN: usize = 16;

    pub(super) fn new(key: [u8; 32]) -> Self {
        Self { keyed: Hmac::new_from_slice(&key).expect("HMAC takes any key"), count: 0 }
    }

    /// The signature of the next request, which consists of these parts.
    pub fn sign(&mut self, parts: &[&[u8]]) -> [u8; Self::LEN] {
        *self.next(parts).finalize().into_bytes().first_chunk().expect("an HMAC is longer")
    }

    /// Whether this is the signature of the next request.
    pub fn accepts(&mut self, signature: &[u8], request: &[u8]) -> bool {
        signature.len() == Self::LEN
            && self.next(&[request]).verify_truncated_left(signature).is_ok()
    }

    fn next(&mut self, parts: &[&[u8]]) -> Hmac<Sha256> {
        self.count += 1;
        let start = self.keyed.clone().chain_update(self.count.to_le_bytes());
        parts.iter().fold(start, Mac::chain_update)
    }
}

impl std::fmt::Debug for Signer {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        out.debug_struct("Signer").field("count", &self.count).finish_non_exhaustive()
    }
}
