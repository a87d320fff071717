//! What was seen and done during a run. Records add up: an agent sends one each second, and a
//! run's record is the sum of them all.

pub mod calls;
pub mod distribution;
pub mod lives;
pub mod service;

use std::collections::BTreeMap;

use keelring_check::{ClientId, History, Span, Traffic};
use serde::{Deserialize, Serialize};

use self::calls::Calls;
use self::distribution::Distribution;
use self::lives::Passage;
use self::service::Service;

/// Measurements, and the history that is held against the promises.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Record {
    /// What clients saw and what struck them.
    pub history: History,
    /// The faults by name, for the report.
    pub marks: Vec<Mark>,
    pub(crate) ticks: Vec<Tick>,
    /// How long each grab took, for each measured second.
    pub(crate) grabs: BTreeMap<u32, Distribution>,
    /// How long after its due time each run of grabs began.
    pub(crate) lateness: Distribution,
    pub(crate) service: Service,
    pub(crate) passages: Vec<Passage>,
    /// The clients whose records break off, although no declared fault has ended them.
    #[serde(skip)]
    pub(crate) vanished: Vec<ClientId>,
}

impl Record {
    pub(crate) fn add(&mut self, other: Self) {
        self.history.events.extend(other.history.events);
        self.history.traffic.extend(other.history.traffic);
        self.history.faults.extend(other.history.faults);
        self.history.missing = other.history.missing.or(self.history.missing);
        self.marks.extend(other.marks);
        self.ticks.extend(other.ticks);
        for (second, grabs) in &other.grabs {
            self.grabs.entry(*second).or_default().add(grabs);
        }
        self.lateness.add(&other.lateness);
        self.service.add(other.service);
        self.passages.extend(other.passages);
    }

    /// Moves it to a clock that reads `offset` more.
    pub(crate) fn shift(&mut self, offset: f64) {
        let events = self.history.events.iter_mut().map(|event| &mut event.span);
        let faults = self
            .history
            .faults
            .iter_mut()
            .flat_map(|fault| std::iter::once(&mut fault.possible).chain(&mut fault.certain));
        let traffic = self.history.traffic.iter_mut().flat_map(Traffic::spans_mut).flatten();
        for span in events
            .chain(faults)
            .chain(traffic)
            .chain(self.passages.iter_mut().map(|passage| &mut passage.span))
            .chain(self.marks.iter_mut().map(|mark| &mut mark.span))
        {
            *span = span.shifted(offset);
        }
    }
}

/// One fault, as the report shows it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Mark {
    /// Such as `client_kill` or `server_cut`.
    pub kind: String,
    /// When it was in force.
    #[serde(flatten)]
    pub span: Span,
}

/// One process's one measured second.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Tick {
    pub(crate) client: ClientId,
    pub(crate) is_warden: bool,
    pub(crate) second: u32,
    pub(crate) calls: Calls,
    pub(crate) used: Usage,
    /// Pages that its workers held at the end of the second.
    pub(crate) held: u64,
    pub(crate) reserved: u64,
    pub(crate) rss_bytes: u64,
    /// Its connections. They are counted in only some seconds, since that takes time.
    pub(crate) connections: Option<u32>,
}

/// What the library and the kernel counted.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Usage {
    pub(crate) returned: u64,
    pub(crate) reused: u64,
    pub(crate) atomics: u64,
    pub(crate) round_trips: u64,
    pub(crate) cold_grabs: u64,
    pub(crate) cpu_us: u64,
    pub(crate) background_cpu_us: u64,
}

impl Usage {
    pub(crate) fn combine(self, other: Self, op: fn(u64, u64) -> u64) -> Self {
        Self {
            reused: op(self.reused, other.reused),
            returned: op(self.returned, other.returned),
            atomics: op(self.atomics, other.atomics),
            round_trips: op(self.round_trips, other.round_trips),
            cold_grabs: op(self.cold_grabs, other.cold_grabs),
            cpu_us: op(self.cpu_us, other.cpu_us),
            background_cpu_us: op(self.background_cpu_us, other.background_cpu_us),
        }
    }
}
