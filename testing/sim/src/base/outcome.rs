//! How a run ended, and how much happened in it.

use std::collections::BTreeMap;
use std::time::Duration;

use keelring_protocol::Branch;

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    /// The violation's name in the promises, or `unsound`, `leaked`, `stuck`, `bad_verb` or
    /// `panic`.
    pub name: &'static str,
    /// What happened.
    pub detail: String,
    /// When, in virtual time.
    pub at: Duration,
}

impl std::fmt::Display for Violation {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(out, "{} at {:.6} s: {}", self.name, self.at.as_secs_f64(), self.detail)
    }
}

/// How much happened.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Counts {
    /// Verbs that the server executed.
    pub verbs: u64,
    /// Bytes that those verbs touched.
    pub bytes: u64,
    /// Work lists that the server executed.
    pub round_trips: u64,
    /// The same by the step that each list names first, if the run is not checked. Wardens' lists count as `warden`.
    pub round_trips_by_step: BTreeMap<&'static str, u64>,
    /// Times that workers woke a background thread.
    pub wake_ups: u64,
    /// Pages that went from an outbox to a reserve.
    pub reused: u64,
    /// Pages that left a reserve without reaching a worker.
    pub trimmed: u64,
    /// Times that every page was accounted for.
    pub audits: u64,
    /// Pages that workers received.
    pub grabbed: u64,
    /// Virtual time.
    pub elapsed: Duration,
    /// Faults, by kind.
    pub faults: BTreeMap<&'static str, u64>,
    /// The steps into which a fault was aimed.
    pub steps_struck: BTreeMap<&'static str, u64>,
    /// The rare paths that were taken.
    pub branches: BTreeMap<Branch, u64>,
}

/// How a run ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Outcome {
    /// The first broken promise, which ended it.
    pub violation: Option<Violation>,
    /// How much happened.
    pub counts: Counts,
    /// What happened, line by line, if that was asked for.
    pub trace: Vec<String>,
}
