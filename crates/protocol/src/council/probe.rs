//! A way to one server for those who only look for the wardens there, or time their link to it.

use keelring_verbs::Pending;

use super::WardenList;
use crate::Fault;

/// How many bytes [`Probe::sample`] reads.
pub const SAMPLE_LEN: usize = 8 << 10;

/// Reads one server. It connects when it is first used, and again after a fault.
pub trait Probe {
    /// The list of wardens in the server's map.
    fn wardens(&self) -> Pending<'_, Result<WardenList, Fault>>;

    /// READs [`SAMPLE_LEN`] bytes.
    fn sample(&self) -> Pending<'_, Result<(), Fault>>;
}
