//! Whether a job has so many clients that its two servers are crowded.
//!
//! The failure detector's estimates come from a dozen seats, and would spread a small job now and then. So
//! they only say when it is worth counting.

use std::cell::Cell;
use std::convert::Infallible;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::try_join_all;

use crate::base::notify::Notify;
use crate::connection::steps;
use crate::{Connection, Fault, Instant};

/// A job's servers are crowded with this many clients beyond one and a half times those of the others.
const CROWD: f64 = 16.0;

/// An estimate of so many times that is beyond doubt.
const OBVIOUS: f64 = 3.0;

/// The least time between two counts.
const RECOUNT: Duration = Duration::from_secs(10);

/// The sessions with a job's servers, and with some others.
pub(super) type Samples = [Vec<Rc<Connection>>; 2];

#[derive(Default)]
pub(super) struct Crowd {
    pub is_found: Cell<bool>,
    counts_at: Cell<Instant>,
    wanted: Cell<Samples>,
    work: Notify,
}

impl Crowd {
    /// Judges by the estimates, or has the clients counted.
    pub fn look(&self, samples: Samples, now: Instant) {
        let estimates = |at: usize| samples[at].iter().map(|conn| conn.peers.clients.get()).sum();
        let excess = excess(&samples, [0, 1].map(estimates));
        self.is_found.update(|is| is || excess > OBVIOUS);
        if (0.75..=OBVIOUS).contains(&excess) && now >= self.counts_at.get() {
            self.counts_at.set(now + RECOUNT);
            self.wanted.set(samples);
            self.work.notify();
        }
    }

    /// Makes the counts, and notifies `done` after each.
    pub async fn run(&self, done: &Notify) -> Infallible {
        loop {
            self.work.notified().await;
            let samples = self.wanted.take();
            if let Ok(counts) = try_join_all(samples.iter().map(|sessions| count(sessions))).await {
                self.is_found.update(|is| is || excess(&samples, [counts[0], counts[1]]) > 1.0);
                done.notify();
            }
        }
    }
}

async fn count(sessions: &[Rc<Connection>]) -> Result<usize, Fault> {
    let words =
        try_join_all(sessions.iter().map(|conn| conn.read_lease_words(steps::WATCH))).await?;
    Ok(words.iter().flatten().filter(|word| word.state.is_clients()).count())
}

/// The clients of the job's servers, as a multiple of the most that would be no crowd.
fn excess(samples: &Samples, clients: [usize; 2]) -> f64 {
    let pages =
        |at: usize| samples[at].iter().map(|it| f64::from(it.layout.geometry.pages)).sum::<f64>();
    let usual = clients[1] as f64 * pages(0) / pages(1);
    clients[0] as f64 / (1.5 * usual + CROWD * samples[0].len() as f64)
}
