//! How long clients took to start and to end.

use keelring_check::{ClientId, Span};
use serde::{Deserialize, Serialize};

/// A step in a client's life.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Stage {
    Connect,
    /// Grabbing the pages that it holds when the load begins.
    Fill,
    Close,
}

/// One client's passage through one stage.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Passage {
    pub(crate) client: ClientId,
    pub(crate) is_brief: bool,
    pub(crate) stage: Stage,
    pub(crate) span: Span,
    pub(crate) has_failed: bool,
}
