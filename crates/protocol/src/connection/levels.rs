//! What a session knows of its region's levels.

use keelring_verbs::Level;

use super::Connection;
use crate::layout::Layout;
use crate::{Unusable, planted};

impl Connection {
    /// Hears of a READ of both words. A session is extended only by such READs, so it ends soon after this fails.
    pub(super) fn see_levels(&self, words: [u64; 2]) -> Result<(), Unusable> {
        self.standing.level_words.set(words);
        match Layout::decode_level(words[0]) {
            required if required > Level::NEWEST && !planted!("old-release-ignores-the-level") => {
                Err(Unusable::Level(required.0))
            }
            _ => Ok(()),
        }
    }

    /// The highest level that may be written to this region, as last read.
    pub fn level_in_use(&self) -> Level {
        Layout::decode_level(self.standing.level_words.get()[1])
    }
}
