//! Signs the requests and replies on a connection that passes through a relay, a tunnel or NAT.
//!
//! A node cannot tell the operator's relay from a stranger's, which would keep the connection after
//! the handshake. But only the two ends can work out the connection's own key. So a request counts
//! only with a signature under that key, which also covers the request's place in the stream.
//! So does a reply.
//!
//! On every connection, the node signs the last word of the handshake under the same key.

use std::io;

use hmac::{Hmac, Mac};
use sha2::Sha256;

use crate::Level;

/// One end's means to make or to check the signatures of a connection's requests, in their order.
#[derive(Clone)]
pub struct Signer {
    keyed: Hmac<Sha256>,
    count: u64,
    level: Level,
}

impl Signer {
    /// The length of a signature, which goes in front of its request.
    pub const LEN: usize = 16;

    pub(super) fn new(key: [u8; 32], level: Level) -> Self {
        Self { keyed: Hmac::new_from_slice(&key).expect("HMAC takes any key"), count: 0, level }
    }

    /// The level that the connection speaks. Every signature vouches for it.
    pub fn level(&self) -> Level {
        self.level
    }

    /// The signer of the same connection's replies. Their numbers are apart from the requests'.
    pub fn of_replies(&self) -> Signer {
        Self { count: 1 << 63, ..self.clone() }
    }

    /// Appends the signature of the next message, which is all of `bytes` from `start` on.
    pub fn seal(&mut self, bytes: &mut Vec<u8>, start: usize) {
        bytes.extend(self.sign(&[&bytes[start..]]));
    }

    /// The next message without the signature at its end, unless that is wrong.
    pub fn unseal<'a>(&mut self, sealed: &'a [u8]) -> Option<&'a [u8]> {
        let (message, signature) = sealed.split_last_chunk::<{ Self::LEN }>()?;
        self.accepts(signature, message).then_some(message)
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

    /// The node's verdict or report, followed by its signature.
    pub fn signed_answer(&self, answer: &[u8]) -> Vec<u8> {
        [answer, &self.of_answer(answer).finalize().into_bytes()[..Self::LEN]].concat()
    }

    /// Fails unless the node has signed this verdict or report, for this connection.
    pub(super) fn check_answer(&self, answer: &[u8], signature: [u8; Self::LEN]) -> io::Result<()> {
        let forged = |_| io::Error::other("somebody without the key answers in the node's place");
        self.of_answer(answer).verify_truncated_left(&signature).map_err(forged)
    }

    /// The node's answer has the number 0, which no request has.
    fn of_answer(&self, answer: &[u8]) -> Hmac<Sha256> {
        self.keyed.clone().chain_update(0u64.to_le_bytes()).chain_update(answer)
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
