//! Levels let two adjacent releases run together.
//!
//! A level is one version of the wire, of the wardens' log and of what a region may hold. Each release has its own
//! level and the one before. The two ends of a connection speak the highest level that both have. What is *stored*
//! follows the pool's level instead, which only `keelring upgrade` raises.

use std::fmt;

/// One version of the wire, of the wardens' log and of what a region may hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Level(pub u8);

impl Level {
    /// The lowest level of this release. Format 13 was the first to have levels.
    pub const OLDEST: Level = Level(13);
    /// The highest level of this release.
    pub const NEWEST: Level = Level(14);

    /// Whether this release can speak, read and write this level.
    pub fn is_supported(self) -> bool {
        (Level::OLDEST..=Level::NEWEST).contains(&self)
    }

    /// The levels of this release, as a user reads them.
    pub fn supported() -> String {
        match Level::OLDEST == Level::NEWEST {
            true => format!("level {}", Level::NEWEST),
            false => format!("levels {} to {}", Level::OLDEST, Level::NEWEST),
        }
    }
}

impl fmt::Display for Level {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        self.0.fmt(formatter)
    }
}
