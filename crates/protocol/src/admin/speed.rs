//! Measuring a server's round trip and its rate of atomics, as this machine sees them.

use std::time::Duration;

use keelring_verbs::{WORK_LIST_VERBS_MAX, WorkList};

use crate::{Connection, Fault};

/// Each of the two measurements stops after about this long.
const BUDGET: Duration = Duration::from_millis(30);
const ROUND_TRIPS_MAX: usize = 101;

/// What [`measure`] found.
#[derive(Clone, Copy, Debug, PartialEq)]
#[non_exhaustive]
pub struct Speed {
    /// The median time of a small READ.
    pub round_trip: Duration,
    /// The best rate of CASes on one word, beside whatever the clients were doing. It includes
    /// round trips, so the server is at least this fast.
    pub atomics_per_s: f64,
}

/// Times READs, and CASes that change nothing whether they win or lose.
pub async fn measure(conn: &Connection) -> Result<Speed, Fault> {
    let mut trips = Vec::new();
    while trips.len() < ROUND_TRIPS_MAX && trips.iter().sum::<Duration>() < BUDGET {
        let posted = conn.now();
        conn.read_counters().await?;
        trips.push(conn.now() - posted);
    }
    trips.sort_unstable();

    // Work lists start small, so that a slow server is not swamped.
    let (mut count, mut spent, mut atomics_per_s) = (16, Duration::ZERO, 0.0_f64);
    while spent < BUDGET + 5 * trips[trips.len() - 1] {
        let mut work = WorkList::new();
        (0..count).for_each(|_| _ = work.cas(conn.layout.head(0), 0, 0));
        let posted = conn.now();
        conn.post(work).await?;
        let took = conn.now() - posted;
        atomics_per_s = atomics_per_s.max(count as f64 / took.as_secs_f64());
        (count, spent) = (WORK_LIST_VERBS_MAX.min(4 * count), spent + took);
    }
    Ok(Speed { round_trip: trips[trips.len() / 2], atomics_per_s })
}
