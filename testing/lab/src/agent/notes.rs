//! What one thread has seen since it last reported to the recorder.

use keelring_check::{Seen, Span};

use crate::calls::Calls;
use crate::service::Timed;

/// A thread that goes without a core for this long may have delayed pages, so that is recorded.
pub(super) const STALL_S: f64 = 0.4;

/// The calls, times and events that a thread has not yet reported.
#[derive(Default)]
pub(super) struct Notes {
    pub(super) calls: Calls,
    /// The measured second in which those calls were due, if it was one.
    pub(super) due_second: Option<u32>,
    pub(super) grab_ns: Vec<u64>,
    pub(super) times: Vec<(Timed, u64)>,
    /// Whether a scheduled grab was refused for want of pages.
    pub(super) is_hungry: bool,
    pub(super) late_s: Option<f64>,
    pub(super) held_change: i64,
    pub(super) seen: Vec<(Span, Seen)>,
    /// A time in which the thread had noted a return, and lacked a core to make it.
    pub(super) stall: Option<Span>,
}
