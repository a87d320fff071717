//! What a seat's holder tells operators about itself.
//!
//! A fenced client's WRITE may land here late, so a client info informs and never decides.

use super::codec::put_name;
use super::{NAME_LEN_MAX, Reader};

/// A seat's name and figures, as of its last commit.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ClientInfo {
    /// Pages in its ledger.
    pub held: u64,
    /// Pages that it has taken from the ring.
    pub took: u64,
    /// Pages that it has given to the ring.
    pub gave: u64,
    /// The name that the client chose.
    pub name: String,
}

impl ClientInfo {
    /// The size of a client info.
    pub const LEN: usize = Self::COUNTERS_LEN + NAME_LEN_MAX;

    /// The size of the figures, which come first. A commit rewrites only those.
    pub const COUNTERS_LEN: usize = 24;

    /// The figures after a commit that takes and gives so many pages.
    pub fn after(&self, took: usize, gave: usize) -> ClientInfo {
        let (took, gave) = (took as u64, gave as u64);
        let held = (self.held + took).saturating_sub(gave);
        ClientInfo { held, took: self.took + took, gave: self.gave + gave, name: String::new() }
    }

    /// The client info's bytes.
    pub fn encode(&self) -> Vec<u8> {
        let mut out = [self.held, self.took, self.gave].map(u64::to_le_bytes).concat();
        put_name(&mut out, &self.name, NAME_LEN_MAX);
        out
    }

    /// Reads a client info, if there are enough bytes.
    pub fn decode(bytes: &[u8]) -> Option<ClientInfo> {
        let mut reader = Reader(bytes);
        Some(ClientInfo {
            held: reader.u64()?,
            took: reader.u64()?,
            gave: reader.u64()?,
            name: reader.name(NAME_LEN_MAX)?,
        })
    }
}
