//! Who holds a seat, and what that client tells operators about itself.
//!
//! A fenced client's WRITE may land on a client info late, so the protocol bases no decision on one.
//! It relies on the seat's [`HolderWord`], which only a CAS changes.

use super::codec::put_name;
use super::{ByteReader, LeaseWord, NAME_LEN_MAX, Term};

/// Names one client process for as long as it runs. It is drawn at random.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ClientId(pub u64);

impl ClientId {
    /// The id under which any warden moves parcels. Its other work and an operator's commands have the id zero.
    pub const MOVER: ClientId = ClientId(u64::from_le_bytes(*b"copier\0\0"));
}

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

/// Names the client that last joined a seat: the low 48 bits of its id, its [`Term`], and the low 12 bits of the
/// generation with which it joined. Those make the word differ for successive joins of the same client.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HolderWord(pub u64);

impl HolderWord {
    /// The word of a client that joins with this generation.
    pub fn new(id: ClientId, generation: u16) -> HolderWord {
        HolderWord(id.0 << 16 | u64::from(generation & 0xfff))
    }

    /// This word, for a client that has chosen its lease.
    pub fn with_term(self, term: Term) -> HolderWord {
        HolderWord(self.0 & !0xf000 | u64::from(term.0) << 12)
    }

    /// Whether this word names the client before the joiner that has written `lease`.
    pub fn is_inherited(self, lease: LeaseWord) -> bool {
        lease.may_be_new() && (self.0 as u16 ^ lease.generation) & 0xfff != 0
    }

    /// The lease of a seat that has this word and `lease`. A joiner that has yet to set this word has the pool's.
    pub fn term(self, lease: LeaseWord) -> Term {
        let is_inherited = (self.is_inherited(lease)
            || lease.may_be_new() && crate::planted!("term-begins-with-a-renewal"))
            && !crate::planted!("joiner-inherits-a-term");
        if is_inherited { Term::default() } else { Term((self.0 >> 12 & 0xf) as u8) }
    }

    /// As much of the client's id as the word has.
    pub fn client(self) -> u64 {
        self.0 >> 16
    }

    /// Whether a warden or a command wrote the word, and not a client.
    pub(crate) fn is_service(self) -> bool {
        self.names(ClientId::default()) || self.names(ClientId::MOVER)
    }

    /// Whether this client wrote the word.
    pub fn names(self, id: ClientId) -> bool {
        self.client() == HolderWord::new(id, 0).client()
    }
}

/// The highest level of the region's format that a seat's client understands, in bits 63..56. The other bits repeat
/// those of that client's [`HolderWord`], so the word says nothing about the seat's next client.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LevelWord(pub u64);

impl LevelWord {
    /// The highest level that this build understands.
    pub const HIGHEST: u8 = keelring_verbs::Level::NEWEST.0;

    /// The word of a joiner of this build.
    pub fn new(holder: HolderWord) -> LevelWord {
        LevelWord(u64::from(Self::HIGHEST) << 56 | holder.0 << 8 >> 8)
    }

    /// The level of the client with this holder word, unless that has yet to show it.
    pub fn level_of(self, holder: HolderWord) -> Option<u8> {
        (self.0 << 8 == holder.0 << 8).then_some((self.0 >> 56) as u8).filter(|&level| level != 0)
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
        let mut reader = ByteReader(bytes);
        Some(ClientInfo {
            held: reader.u64()?,
            took: reader.u64()?,
            gave: reader.u64()?,
            name: reader.name(NAME_LEN_MAX)?,
            id: ClientId(reader.u64()?),
        })
    }
}
