//! The steps whose READs do not have a seat's [`Priority`].

use keelring_verbs::{Priority, Step};

pub(crate) const PROBE: Step = Step("probe", Priority::Immediate);
pub(crate) const ADOPT_READ: Step = Step("adopt.read", Priority::Recovery);
pub(crate) const CLEAN: Step = Step("clean", Priority::Recovery);
pub(crate) const WATCH: Step = Step("watch", Priority::Scan);
pub const PRESENCE: Step = Step("presence", Priority::Scan);
pub const GROUP_READ: Step = Step("group.read", Priority::Upkeep);
pub const ORPHANS: Step = Step("orphans", Priority::Search);
pub const PARCEL_READ: Step = Step("parcel.read", Priority::Call);
