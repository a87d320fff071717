//! What the map tells wardens that have forgotten their groups about the servers whose memory has gone.

use serde::{Deserialize, Serialize};

/// What the removals and the formats in a map have cost the groups that live.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Toll {
    /// Any of them may have taken a group's last share. A map that shows none has this toll too.
    #[default]
    Possible,
    /// Wardens that knew every group have found each one whole.
    Nothing,
    /// This server was given up under a provisional map, when nobody could tell.
    Unknown(usize),
}
