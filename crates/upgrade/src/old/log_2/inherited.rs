//! The map that `keelring upgrade` gives a pool. It tells the first wardens that the servers have groups already.

use super::view::Map;
use crate::old::log_3::servers::Revision;

/// Wardens never give this revision out, since their first adoption jumps far past it.
const INHERITED: Revision = Revision(1);

impl Map {
    /// Whether an upgrade has made this map, and no wardens have adopted it.
    pub fn is_inherited(&self) -> bool {
        self.revision == INHERITED
    }
}
