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

/// A client that is cut off only *knocks* at the servers that it has no special use for. It does so as seldom as
/// promise 5 allows, and at all of them in one wake-up.
const KNOCK_PERIOD: Duration = Duration::from_millis(800);

/// A knock ends before a transport would send a second SYN. But one in so many waits for a distant server.
const KNOCK: Duration = Duration::from_millis(200);
const PATIENT_KNOCKS: u64 = 32;

/// The attempts since a server's last session.
#[derive(Default)]
pub(super) struct Redial {
    away_since: Option<Instant>,
    /// For how long the next attempt may wait for its session, if it is only a knock.
    pub patience: Option<Duration>,
}

impl Redial {
    /// When to knock next.
    pub fn knock_at(&mut self, runtime: &dyn Runtime) -> Instant {
        let is_patient = runtime.random(PATIENT_KNOCKS) == 0 && !planted!("every-knock-is-brief");
        self.patience = (!is_patient).then_some(KNOCK);
        let period = if planted!("knocks-are-too-rare") { 2 * KNOCK_PERIOD } else { KNOCK_PERIOD };
        runtime.next_tick(runtime.now(), period)
    }

    /// When to try again, after an attempt that `began` then has just failed. The jitter keeps a fleet from
    /// coming back as one.
    pub fn retry_at(
        &mut self,
        runtime: &dyn Runtime,
        (began, fault): (Instant, &Fault),
        is_urgent: bool,
    ) -> Instant {
        let now = runtime.now();
        let pause = (now - *self.away_since.get_or_insert(now)) / OUTAGE_PARTS;
        let pause = match is_urgent {
            _ if planted!("redials-never-back-off") => Duration::ZERO,
            true if !planted!("holder-redials-seldom") => {
                pause.min(URGENT_MAX.saturating_sub(COMEBACK_TRIPS * (now - began)))
            }
            _ => pause.min(PATIENT_MAX),
        };
        let least =
            if matches!(fault, Fault::Unusable(_)) { RECONNECT_UNUSABLE } else { RECONNECT };
        self.patience = None;
        now + least.max(pause) / 64 * (32 + runtime.random(64) as u32)
    }
}
