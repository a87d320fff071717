//! How long a driver waits before its next session.

use std::time::Duration;

use crate::base::timing::{RECONNECT, RECONNECT_UNUSABLE};
use crate::{Fault, Instant, Runtime, planted};

/// A pause is about this part of the time for which the server has been away.
const OUTAGE_PARTS: u32 = 8;

/// The longest pause of a client that has pages on the server, or needs some. With its jitter, that
/// leaves over half of the second in which a server must be in use again.
const URGENT_MAX: Duration = Duration::from_millis(250);

/// It is shorter by so many of the last attempt's round trips, which the way back to a seat may take.
const COMEBACK_TRIPS: u32 = 8;

/// The longest pause of any other client.
const PATIENT_MAX: Duration = Duration::from_secs(4);

/// The attempts since a server's last session.
#[derive(Default)]
pub(super) struct Redial {
    away_since: Option<Instant>,
}

impl Redial {
    /// The pause after an attempt that `began` then, and has just failed.
    pub fn pause(&mut self, began: Instant, now: Instant, is_urgent: bool) -> Duration {
        let pause = (now - *self.away_since.get_or_insert(now)) / OUTAGE_PARTS;
        match is_urgent {
            _ if planted!("redials-never-back-off") => Duration::ZERO,
            true if !planted!("holder-redials-seldom") => {
                pause.min(URGENT_MAX.saturating_sub(COMEBACK_TRIPS * (now - began)))
            }
            _ => pause.min(PATIENT_MAX),
        }
    }
}

/// Waits for about `least`, or for as long as the fault calls for. The jitter keeps a fleet from coming back as one.
pub(super) async fn pause_after(runtime: &dyn Runtime, fault: &Fault, least: Duration) {
    let base = if matches!(fault, Fault::Unusable(_)) { RECONNECT_UNUSABLE } else { RECONNECT };
    let pause = base.max(least) / 64 * (32 + runtime.random(64) as u32);
    runtime.sleep_until(runtime.now() + pause).await;
}
