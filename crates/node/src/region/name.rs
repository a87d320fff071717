//! Keeps the name by which clients know a server in the region's label, so that it outlives the node.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use keelring_verbs::handshake::ServerName;

use super::{Region, identity};

/// The word of the label that says whether the next three hold a name, and how that name came. It is
/// in the label's first block, which has memory behind it from the start.
const HAS_NAME: usize = 32;
const DIRECT: u64 = 1;
const RELAYED: u64 = 2;

/// A name that a node has from a client.
#[derive(Clone, Copy)]
pub(crate) struct Learned {
    pub(crate) name: ServerName,
    /// Whether every client that has used the name had dialled the node's own address.
    pub(crate) is_direct: bool,
}

impl Region {
    /// Whether the region's first bytes are zeros, as they are until somebody puts it to use.
    pub(crate) fn begins_with_zeros(&self) -> bool {
        let mut bytes = vec![0; self.len().min(4096) as usize];
        self.read(0, &mut bytes);
        bytes.iter().all(|&byte| byte == 0)
    }

    pub(crate) fn server_name(&self) -> Option<Learned> {
        let (has_name, words) = self.name_words();
        let bytes = words.each_ref().map(|word| word.load(SeqCst).to_ne_bytes());
        let name = ServerName::decode(*bytes.as_flattened().first_chunk()?);
        let how = has_name.load(SeqCst);
        matches!(how, DIRECT | RELAYED).then_some(Learned { name, is_direct: how == DIRECT })
    }

    /// A crash in here leaves no name, and the next node learns it again.
    pub(crate) fn set_server_name(&self, Learned { name, is_direct }: Learned) {
        let (has_name, words) = self.name_words();
        let mut bytes = [[0; 8]; 3];
        bytes.as_flattened_mut()[..ServerName::LEN].copy_from_slice(&name.encode());
        has_name.store(0, SeqCst);
        for (word, bytes) in words.iter().zip(bytes) {
            word.store(u64::from_ne_bytes(bytes), SeqCst);
        }
        has_name.store(if is_direct { DIRECT } else { RELAYED }, SeqCst);
    }

    fn name_words(&self) -> (&AtomicU64, &[AtomicU64; 3]) {
        let words = &identity::words(&self.map)[HAS_NAME..];
        (&words[0], words[1..].first_chunk().expect("a label has thousands of words"))
    }
}
