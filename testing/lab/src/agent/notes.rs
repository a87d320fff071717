//! What one thread has seen since it last reported to the recorder.

use keelring::{Busy, Error};
use keelring_check::{Seen, Span, Traffic};

use crate::record::calls::Calls;
use crate::record::service::Timed;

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
    pub(super) traffic: Traffic,
    /// A time in which the thread had noted a return, and lacked a core to make it.
    pub(super) stall: Option<Span>,
}

impl Notes {
    /// Notes the refusal of a grab that needed `least` pages.
    pub(super) fn refuse_grab(&mut self, call: Span, least: usize, error: &Error) {
        let lacks_pages =
            matches!(error, Error::Empty | Error::Busy(Busy::Contention | Busy::Unreachable(_)));
        self.traffic.refuse(call, least == 1 && lacks_pages);
    }
}
