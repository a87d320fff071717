//! Keeps the name by which clients know a server in the region's label, so that it outlives the node.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use keelring_verbs::handshake::ServerName;

use super::{Region, identity};

/// The word of the label that is 1 if the next three hold a name. It is in the label's first block,
/// which has memory behind it from the start.
const HAS_NAME: usize = 32;

impl Region {
    pub(crate) fn server_name(&self) -> Option<ServerName> {
        let (has_name, words) = self.name_words();
        let bytes = words.each_ref().map(|word| word.load(SeqCst).to_ne_bytes());
        let name = ServerName::decode(*bytes.as_flattened().first_chunk()?);
        (has_name.load(SeqCst) == 1).then_some(name)
    }

    /// A crash in here leaves no name, and the next node learns it again.
    pub(crate) fn set_server_name(&self, name: ServerName) {
        let (has_name, words) = self.name_words();
        let mut bytes = [[0; 8]; 3];
        bytes.as_flattened_mut()[..ServerName::LEN].copy_from_slice(&name.encode());
        has_name.store(0, SeqCst);
        for (word, bytes) in words.iter().zip(bytes) {
            word.store(u64::from_ne_bytes(bytes), SeqCst);
        }
        has_name.store(1, SeqCst);
    }

    fn name_words(&self) -> (&AtomicU64, &[AtomicU64; 3]) {
        let words = &identity::words(&self.map)[HAS_NAME..];
        (&words[0], words[1..].first_chunk().expect("a label has thousands of words"))
    }
}
