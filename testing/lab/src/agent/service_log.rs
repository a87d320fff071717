//! Gathers one process's part of a [`Service`] record.

use std::collections::BTreeMap;
use std::mem::take;

use hdrhistogram::Histogram;
use keelring_check::ClientId;

use super::histogram::{empty, histogram};
use super::notes::Notes;
use crate::record::calls::Calls;
use crate::record::service::{SLICE_S, Service, Slice, Tally, Timed};

#[derive(Default)]
pub(super) struct ServiceLog {
    /// Grabs by the measured second in which they were due.
    calls: BTreeMap<u32, Calls>,
    times: BTreeMap<Timed, Histogram<u64>>,
    slices: BTreeMap<u32, Slice>,
}

impl ServiceLog {
    /// Takes what concerns it from a thread's notes. `time` is now, if now is a measured second.
    pub(super) fn add(&mut self, notes: &mut Notes, time: Option<f64>) {
        // A grab counts even if it began after the last second, so that falling behind hides nothing.
        if let Some(second) = notes.due_second.take() {
            self.calls.entry(second).or_default().add(notes.calls);
        }
        let (times, is_hungry) = (notes.times.drain(..), take(&mut notes.is_hungry));
        let Some(time) = time else { return };
        for (kind, nanos) in times {
            self.times.entry(kind).or_insert_with(histogram).saturating_record(nanos);
        }
        let unheld = notes.seen.iter().filter(|(_, seen)| seen.is_absence());
        let free_s_max = unheld.map(|(span, _)| span.seconds() as f32).fold(0.0, f32::max);
        if is_hungry || free_s_max > 0.0 {
            let slice = self.slices.entry((time / SLICE_S) as u32).or_default();
            slice.add(Slice { is_hungry, free_s_max });
        }
    }

    pub(super) fn take(&mut self, client: ClientId) -> Service {
        let tally = |(second, calls)| Tally { client, second, calls };
        let times = self.times.iter_mut().filter(|(_, times)| !times.is_empty());
        Service {
            tallies: take(&mut self.calls).into_iter().map(tally).collect(),
            times: times.map(|(&kind, times)| (kind, empty(times))).collect(),
            slices: take(&mut self.slices),
        }
    }
}
