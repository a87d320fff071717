//! How long streams and parcels keep trying when they cannot get pages at once.

use std::time::Duration;

/// A returned page can be grabbed within a second, so a pool counts as full only after this long.
pub(crate) const FULL_AFTER: Duration = Duration::from_millis(1_500);

/// How long one attempt waits for pages.
pub(crate) const GRAB_DEADLINE: Duration = Duration::from_millis(100);

/// The pause between attempts.
pub(crate) const RETRY: Duration = Duration::from_millis(10);
