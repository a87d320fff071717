//! The outcome of checking a history.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

/// Enough findings of one kind to start looking for the cause.
const FINDINGS_PER_KIND_MAX: usize = 5;

/// The ways to break a promise.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Violation {
    /// Two live holders had one page, or a client went on without being told of its lost lease.
    DoubleHold,
    /// A holder read something other than what it last wrote.
    Corrupt,
    /// A page was neither held nor found by the final drain.
    Lost,
    /// A crashed client's page was not back in time.
    LateReclaim,
    /// A client lost its lease for no reason that the promises allow.
    Evicted,
    /// A grab gave something that was not asked for.
    WrongPage,
    /// A running thread's grab outlasted its deadline by too much.
    Hung,
    /// Empty was said while a page had long been free.
    FalseEmpty,
    /// A returned page was not grabbable in time.
    LateReturn,
    /// A client kept asking for one page and got none, while others returned plenty.
    Starved,
    /// An unreachable server's page was handed out or used.
    Guessed,
}

impl Violation {
    /// All, in the order of the promises.
    pub const ALL: [Self; 11] = [
        Self::DoubleHold,
        Self::Corrupt,
        Self::Lost,
        Self::LateReclaim,
        Self::Evicted,
        Self::WrongPage,
        Self::Hung,
        Self::FalseEmpty,
        Self::LateReturn,
        Self::Starved,
        Self::Guessed,
    ];
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

/// What a history proves.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Verdict {
    /// How often each violation happened, or `None` if the run could not have shown it.
    pub violations: BTreeMap<Violation, Option<u64>>,
    /// The first few violations of each kind, in words.
    pub findings: Vec<(Violation, String)>,
    /// The longest time from a crashed client's lease expiring to a worker having the last of its
    /// pages. It includes their wait in the ring, so it is an upper bound.
    pub reclaim_s_max: Option<f64>,
    /// How many crashes that covers: all whose pages were seen again, but for those in
    /// [`Excused::late_reclaims`].
    pub reclaims_measured: u64,
    /// The crashes whose pages reached workers later than promised, with no witness that anybody
    /// went without. Their pages may have been waiting in the ring.
    #[serde(default)]
    pub reclaims_unproven: u64,
    /// The longest time from a page's return to its next grab, while the pool was dry.
    pub return_s_max: Option<f64>,
    /// What would have been a violation but for a fault.
    #[serde(default)]
    pub excused: Excused,
}

/// How much of a run its faults excused. A clean verdict says little if this is most of the run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Excused {
    /// Leases that were lost after a long silence or a wipe.
    pub evictions: u64,
    /// Those of them that no fault explains for certain, but only a measured stall.
    #[serde(default)]
    pub evictions_by_overload: u64,
    /// Grabs that outlasted their deadline because their process did not run.
    pub slow_grabs: u64,
    /// Grabs that outlasted their deadline because their thread was waiting for a core.
    #[serde(default)]
    pub queued_grabs: u64,
    /// Recorded absences of a page that had a witness, but only while the page had an excuse.
    pub late_pages: u64,
    /// Crashes whose pages came back late, with another fault to excuse all of the delay.
    pub late_reclaims: u64,
    /// The share of the measured time in which some page of a server had an excuse to be late,
    /// averaged over the servers.
    pub time_share: f64,
    /// The same, counting only stalls that nobody injected.
    pub stall_time_share: f64,
    /// The share of the measured time in which some page of any server had an excuse. For the rest
    /// of the time, every page was held to every deadline.
    #[serde(default)]
    pub time_share_any_server: f64,
}

impl Default for Verdict {
    fn default() -> Self {
        Self {
            violations: Violation::ALL.into_iter().map(|kind| (kind, None)).collect(),
            findings: Vec::new(),
            reclaim_s_max: None,
            reclaims_measured: 0,
            reclaims_unproven: 0,
            return_s_max: None,
            excused: Excused::default(),
        }
    }
}

impl Verdict {
    /// Whether no promise was seen to be broken.
    pub fn is_clean(&self) -> bool {
        self.violations.values().all(|count| count.unwrap_or(0) == 0)
    }

    /// Notes that this violation would have been seen.
    pub(crate) fn checked(&mut self, kind: Violation) -> &mut u64 {
        self.violations.entry(kind).or_default().get_or_insert(0)
    }

    pub(crate) fn found(&mut self, kind: Violation, count: u64, finding: fmt::Arguments<'_>) {
        *self.checked(kind) += count;
        if self.findings.iter().filter(|(other, _)| *other == kind).count() < FINDINGS_PER_KIND_MAX
        {
            self.findings.push((kind, finding.to_string()));
        }
    }
}
