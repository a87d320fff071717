//! A reader's one question to the wardens.

use super::{Failure, Parcels};
use crate::Instant;
use crate::layout::GroupId;

impl Parcels {
    /// Whether a group lives, as [`Remote::group_lives`](super::Remote::group_lives) asks.
    ///
    /// # Errors
    ///
    /// The wardens have not answered by then.
    pub async fn group_lives(&self, group: GroupId, until: Instant) -> Result<bool, Failure> {
        self.groups.lives(group, until).await
    }
}
