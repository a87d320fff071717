//! The secret that admits a client to a pool's memory nodes.

use std::fmt;

/// A pool's key. Whoever has it is trusted with all of the pool's memory.
#[derive(Clone, PartialEq, Eq)]
pub struct Key(pub [u8; 32]);

impl fmt::Debug for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Key(..)")
    }
}
