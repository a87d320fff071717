//! How quickly a warden reads from the servers, so that a leader with a bad link can find a better one.
//!
//! All repairs pass through the leader, and its own work must not pass for a bad link. The next leader would get
//! that work too. So a trial leaves out the waits for its own thread, and counts the bytes that were copied meanwhile.

use std::cell::Cell;
use std::pin::pin;
use std::time::Duration;

use futures_util::future::{join_all, select};
use keelring_protocol::council::{Probe, SAMPLE_LEN};
use keelring_protocol::planted;
use serde::{Deserialize, Serialize};

use crate::host::{host, now, sleep, within};

/// A trial reads each of so many servers so many times, or for so long.
const SERVERS_MAX: usize = 8;
const READS_MAX: u32 = 128;
const TRIAL: Duration = Duration::from_secs(1);

/// READs are slow if they take this long on average. One TCP timeout in forty READs is enough.
pub const SLOW: Duration = Duration::from_millis(5);

/// A link is much worse than another if it takes so many times as long.
const MUCH: u32 = 4;

/// The thread's delays are sampled this often, and a READ may meet so many of them.
const NAP: Duration = Duration::from_millis(5);
const DELAYS_PER_READ: u32 = 4;

/// The outcome of one warden's trial.
#[derive(Debug, Serialize, Deserialize)]
pub struct Pace {
    /// For each server that answered, the mean time of a READ.
    times: Vec<Option<Duration>>,
    /// The trial's share of the bytes that the warden moved meanwhile.
    share: f64,
}

impl Pace {
    /// Tries the servers from the `first` on, in a circle. `copied` counts the bytes of the warden's other work.
    pub async fn measure(first: usize, copied: impl Fn() -> u64) -> Pace {
        let (probes, copied_before) = (host().reach().servers(), copied());
        let chosen = probes.iter().cycle().skip(first % probes.len().max(1));
        let trials = chosen.take(SERVERS_MAX.min(probes.len())).map(|it| time_reads(&**it));
        let (mut overslept, mut naps, mut tallies) = (Duration::ZERO, 0, Vec::new());
        {
            let napping = async {
                loop {
                    let due = now() + NAP;
                    sleep(NAP).await;
                    (overslept, naps) = (overslept + (now() - due), naps + 1);
                }
            };
            select(pin!(napping), pin!(async { tallies = join_all(trials).await })).await;
        }
        let delay = match planted!("busy-leader-passes-for-slow") {
            true => Duration::ZERO,
            false => DELAYS_PER_READ * overslept / naps.max(1),
        };
        let reads: u32 = tallies.iter().flatten().map(|it| it.1).sum();
        let read = f64::from(reads.max(1)) * SAMPLE_LEN as f64;
        let mean = |(took, reads): (Duration, u32)| (took / reads.max(1)).saturating_sub(delay);
        Pace {
            times: tallies.into_iter().map(|tally| tally.map(mean)).collect(),
            share: read / (read + copied().saturating_sub(copied_before) as f64),
        }
    }

    pub fn is_slow(&self) -> bool {
        self.times.iter().flatten().any(|&time| time > SLOW)
    }

    /// Whether this is much quicker than the leader's for some server, and much slower for none.
    pub fn beats(&self, leader: &Pace) -> bool {
        let share = if planted!("copying-leader-passes-for-slow") { 1.0 } else { leader.share };
        let pairs = self.times.iter().zip(&leader.times);
        let mut pairs = pairs.filter_map(|(own, other)| Some((own.unwrap_or(TRIAL), (*other)?)));
        let gains =
            |(own, other): (Duration, Duration)| other > SLOW && other.mul_f64(share) > MUCH * own;
        let loses = |(own, other): (Duration, Duration)| own > SLOW && own > MUCH * other;
        pairs.clone().any(gains) && !pairs.any(loses)
    }

    pub fn total(&self) -> Duration {
        self.times.iter().flatten().sum()
    }
}

/// For how long a server was read, and how often it answered. The first READ may open a session, and is not timed.
async fn time_reads(probe: &dyn Probe) -> Option<(Duration, u32)> {
    within(TRIAL, probe.sample()).await?.ok()?;
    let (began, reads) = (now(), Cell::new(0));
    let reading = async {
        while reads.get() < READS_MAX && probe.sample().await.is_ok() {
            reads.update(|count| count + 1);
        }
    };
    within(TRIAL, reading).await;
    Some((now() - began, reads.get()))
}
