//! Measures the processor time that the memory nodes use during the measured seconds.
//!
//! The nemesis cannot take those readings, because when the cores are full, one turn of its loop
//! may take longer than the run.

use std::sync::{Arc, Mutex, MutexGuard};
use std::thread::JoinHandle;

use keelring_check::Span;
use keelring_harness::{SERVER_PRIORITY, promote};

use crate::clock::Clock;
use crate::process::cpu_s;

/// A cluster's memory nodes, past and present.
#[derive(Clone, Debug, Default)]
pub(crate) struct ServerCpu(Arc<Mutex<Nodes>>);

#[derive(Debug, Default)]
struct Nodes {
    running: Vec<u32>,
    ended_s: f64,
}

/// When the nodes were read, and what they had used by then.
type Reading = (f64, f64);

impl ServerCpu {
    pub(crate) fn add(&self, process: u32) {
        self.lock().running.push(process);
    }

    /// Records the processor time of a process that is about to be killed.
    pub(crate) fn remove(&self, process: u32) {
        let mut nodes = self.lock();
        nodes.running.retain(|&other| other != process);
        nodes.ended_s += cpu_s(process);
    }

    /// Starts a thread that says how many cores the nodes used in `span`, if it could tell.
    pub(crate) fn measure(&self, clock: Clock, span: Span) -> JoinHandle<Option<f64>> {
        let cpu = self.clone();
        std::thread::spawn(move || {
            promote(rustix::thread::gettid(), SERVER_PRIORITY);
            let read_at = |moment| {
                clock.sleep_until(moment);
                let nodes = cpu.lock();
                let running_s: f64 = nodes.running.iter().copied().map(cpu_s).sum();
                (clock.now(), nodes.ended_s + running_s)
            };
            cores(span, read_at(span.from), read_at(span.to))
        })
    }

    fn lock(&self) -> MutexGuard<'_, Nodes> {
        self.0.lock().expect("nobody panics under this lock")
    }
}

/// Readings that came late are about some other time, and give no figure.
fn cores(span: Span, first: Reading, last: Reading) -> Option<f64> {
    let late_s = (first.0 - span.from).max(last.0 - span.to);
    (late_s < span.seconds() / 4.0).then(|| (last.1 - first.1) / (last.0 - first.0))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn late_readings_give_a_true_figure_or_none() {
        let span = Span::new(10.0, 18.0);
        assert_eq!(cores(span, (11.0, 5.0), (18.0, 19.0)), Some(2.0));
        assert_eq!(cores(span, (19.0, 21.0), (19.0, 21.0)), None);
        assert_eq!(cores(span, (10.0, 3.0), (30.0, 21.0)), None);
    }
}
