//! Notices when the whole machine stands still, as a virtual machine does when its host is busy.

use std::sync::mpsc::{RecvTimeoutError, Sender, channel};
use std::thread::JoinHandle;
use std::time::Duration;

use keelring_check::{Fault, FaultKind, Span};
use keelring_harness::{SERVER_PRIORITY, promote};

use crate::clock::Clock;

const PERIOD: Duration = Duration::from_millis(20);
/// A shorter delay may be an ordinary wait for a core.
const FREEZE_S_MIN: f64 = 0.25;

/// A thread that only sleeps. It runs ahead of the clients if it may, so busy cores do not delay it.
pub(crate) struct FreezeDetector {
    stop: Sender<()>,
    thread: JoinHandle<Vec<Fault>>,
}

impl FreezeDetector {
    pub(crate) fn start(clock: Clock) -> Self {
        let (stop, stopped) = channel();
        let thread = std::thread::spawn(move || {
            promote(rustix::thread::gettid(), SERVER_PRIORITY);
            let (mut freezes, mut last) = (Vec::new(), clock.now());
            while stopped.recv_timeout(PERIOD) == Err(RecvTimeoutError::Timeout) {
                let asleep = Span::new(last, clock.now());
                if asleep.seconds() > FREEZE_S_MIN {
                    freezes.push(Fault::suspected(FaultKind::Freeze, asleep));
                }
                last = asleep.to;
            }
            freezes
        });
        Self { stop, thread }
    }

    pub(crate) fn finish(self) -> Vec<Fault> {
        drop(self.stop);
        self.thread.join().expect("it does not panic")
    }
}
