//! Checks what clients saw against promises 1 to 5 of `docs/promises.md`. [`parcels`] and [`jobs`] check promise 6.
//!
//! The input is a [`History`]: the answers that clients got, and the faults that struck. Nothing
//! here knows the protocol or reads the allocator's records. A violation is counted only if the
//! history proves it, so every uncertainty, in a fault's extent or between clocks, counts in the
//! allocator's favour. A check that had no chance to fire says `None`, not zero.
//!
//! Two sources can say who held a page at what time. Clients on one machine share an [`Owners`]
//! table, which covers every page. Clients on many machines log their holds of a sample of pages.

mod calls;
mod excuses;
mod history;
mod holds;
mod ids;
pub mod jobs;
mod leases;
mod owners;
pub mod parcels;
mod silences;
mod span;
mod starvation;
mod timeliness;
mod traffic;
mod verdict;

pub use history::{Event, Fault, FaultKind, History, Lease, Seen};
pub use ids::{ClientId, PageId};
pub use owners::{Before, Holder, Owners};
pub use span::Span;
pub use traffic::Traffic;
pub use verdict::{Excused, Verdict, Violation};

/// The numbers in the promises, in seconds.
pub mod terms {
    /// The shortest lease. Under any lease, it is what a killed or evicted client has left.
    pub const LEASE: f64 = 4.0;
    /// A crashed client's pages are back this long after its lease expires.
    pub const RECLAIM: f64 = 5.0;
    /// A pause or a cut this long costs not even the shortest lease. The promise is 2 s; the rest is
    /// for delivering signals.
    pub const PAUSE: f64 = 2.25;
    /// The same for the default lease, whose promise is 20 s.
    pub const LONG_PAUSE: f64 = 20.25;
    /// A lease survives round trips of this long on its client's own link.
    pub const ROUND_TRIP: f64 = 0.5;
    /// A client whose session lasted needs up to this many round trips before it has renewed.
    pub const RENEW_ROUND_TRIPS: f64 = 4.0;
    /// A client whose session broke needs up to this many round trips before it has renewed.
    pub const RESUME_ROUND_TRIPS: f64 = 10.0;
    /// A running thread's grab ends this long after its deadline.
    pub const HANG: f64 = 0.1;
    /// A returned page is grabbable after this long.
    pub const RETURN: f64 = 1.0;
    /// A page that has been free for this long makes Empty a false answer.
    pub const IDLE: f64 = 1.0;
    /// A server's pages are refused this long into its outage, and grabbable this long after it.
    pub const OUTAGE: f64 = 1.0;
    /// A client that keeps asking for a page gets one within this long, if others return enough.
    pub const STARVATION: f64 = 5.0;
    /// Enough is this many pages for each client that asks, in the first half of that time.
    pub const RETURNS_PER_ASKER: u64 = 256;
    /// A client keeps asking if it never lets more than this pass between two grabs.
    pub const ASKING_GAP: f64 = 0.25;
    /// A caller that lets up to this pass must not be refused for all of [`STARVATION`] either.
    pub const SELDOM_GAP: f64 = 2.5;
}

/// Checks a history against every violation.
pub fn check(history: &History) -> Verdict {
    let mut verdict = Verdict::default();
    let ownership = holds::with_ownership(history);
    let leases = leases::Leases::of(history);
    leases.check(&ownership, &mut verdict);
    timeliness::check(history, &ownership, &leases, &mut verdict);
    starvation::check(history, &mut verdict);
    calls::check(history, &mut verdict);
    verdict
}
