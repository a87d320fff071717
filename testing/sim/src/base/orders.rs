//! What an operator has ordered for the whole pool.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::Duration;

use keelring_protocol::layout::ClientId;

use crate::base::executor::{Time, ms};

/// How long a client that nothing troubles may take to obey a change.
pub(crate) const NOTICE: Duration = ms(1_500);

/// What the operator has ordered.
#[derive(Default)]
pub(crate) struct Orders {
    /// The limit of every client, and since when every server has had it.
    pub limit: Cell<Option<(usize, Time)>>,
    /// Each limit that was ever ordered, and since when every server has had a later one.
    pub limits_ordered: RefCell<Vec<(usize, Option<Time>)>>,
    /// Each client that is being evicted, and since when every server has had it fenced.
    pub evictions: RefCell<BTreeMap<ClientId, Option<Time>>>,
    /// Whether a format may destroy a server that is in use.
    pub is_format_forced: Cell<bool>,
    /// The server that no pool file lists, if any.
    pub unlisted: Cell<Option<usize>>,
}
