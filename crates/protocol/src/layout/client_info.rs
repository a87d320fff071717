//! What a seat's holder tells operators about itself.
//!
//! A fenced client's WRITE may land here late, so the protocol bases no decision about pages on a
//! client info.

use super::codec::put_name;
use super::{NAME_LEN_MAX, Reader};

/// Names one client process for as long as it runs. It is drawn at random.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ClientId(pub u64);

impl std::fmt::Display for ClientId {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(out, "{:016x}", self.0)
    }
}

impl serde::Serialize for ClientId {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

/// A seat's name and counters, as of the seat's last commit.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ClientInfo {
    /// The pages in the seat's ledger.
    pub held: u64,
    /// The pages that the seat's holder has taken from the ring.
    pub took: u64,
    /// The pages that the seat's holder has given to the ring.
    pub gave: u64,
    /// The name that the client chose.
    pub name: String,
    /// Tells the client from others of the same name.
    pub id: ClientId,
}

impl ClientInfo {
    /// The size of a client info.
    pub const LEN: usize = Self::COUNTERS_LEN + NAME_LEN_MAX + 8;

    /// The size of the counters, which come first. A commit rewrites only the counters.
    pub const COUNTERS_LEN: usize = 24;

    /// The counters after a commit that takes and gives so many pages.
    pub fn after(&self, took: usize, gave: usize) -> ClientInfo {
        let (took, gave) = (took as u64, gave as u64);
        let held = (self.held + took).saturating_sub(gave);
        ClientInfo { held, took: self.took + took, gave: self.gave + gave, ..Self::default() }
    }

    /// The client info's bytes.
    pub fn encode(&self) -> Vec<u8> {
        let mut out = [self.held, self.took, self.gave].map(u64::to_le_bytes).concat();
        put_name(&mut out, &self.name, NAME_LEN_MAX);
        out.extend(self.id.0.to_le_bytes());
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
            id: ClientId(reader.u64()?),
        })
    }
}
