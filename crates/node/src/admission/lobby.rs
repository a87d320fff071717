//! Keeps a peer without the key from displacing a client's handshake, at a node's port or a warden's.
//!
//! A client's first packet shows that it has the key, and moves its handshake to a table that such a peer
//! cannot enter. Until that packet comes, the connection waits in a table in which a flood displaces its
//! own connections first.

use std::collections::HashSet;

use super::pending::{HandshakeTable, Network};

/// At least so many of the latest first messages are recognised, if they come again.
pub(super) const NONCES_MAX: usize = 1 << 16;

/// The unfinished handshakes. Each is named by its source and by a serial number that rises with time.
#[derive(Debug)]
pub struct Lobby<T> {
    /// Those whose first message has not come, or may be a stranger's copy.
    anonymous: HandshakeTable<T>,
    /// Those whose first message is new, and was made with a key.
    tagged: HandshakeTable<T>,
    /// The nonces of the latest first messages, and of those before.
    nonces: [HashSet<u128>; 2],
    /// The sources from which somebody has proved a key.
    known: HashSet<Network>,
}

impl<T> Lobby<T> {
    /// An empty lobby, with so much room in each of its two tables.
    pub fn new(capacity: usize) -> Self {
        let [anonymous, tagged] = [capacity; 2].map(HandshakeTable::new);
        Self { anonymous, tagged, nonces: Default::default(), known: HashSet::new() }
    }

    /// Adds a new connection, and returns the one that had to give way.
    pub fn enter(&mut self, source: Network, serial: u64, entry: T) -> Option<T> {
        self.anonymous.insert(source, self.known.contains(&source), serial, entry)
    }

    /// Notes the nonce of a first message, and says whether it has come for the first time.
    pub fn is_new(&mut self, nonce: u128) -> bool {
        let [latest, before] = &mut self.nonces;
        if latest.len() >= NONCES_MAX {
            *before = std::mem::take(latest);
        }
        latest.insert(nonce) && !before.contains(&nonce)
    }

    /// Moves a handshake out of strangers' reach, and returns the one that had to give way.
    pub fn tag(&mut self, source: Network, serial: u64) -> Option<T> {
        let entry = self.anonymous.remove(source, serial)?;
        self.tagged.insert(source, self.known.contains(&source), serial, entry)
    }

    /// Notes that somebody has proved a key from there.
    pub fn trust(&mut self, source: Network) {
        self.known.insert(source);
    }

    /// Removes a handshake, if it is still there.
    pub fn leave(&mut self, source: Network, serial: u64) -> Option<T> {
        self.anonymous.remove(source, serial).or_else(|| self.tagged.remove(source, serial))
    }

    /// Removes the untagged handshake that gives way first.
    pub(super) fn evict_anonymous(&mut self) -> Option<T> {
        self.anonymous.evict()
    }
}
