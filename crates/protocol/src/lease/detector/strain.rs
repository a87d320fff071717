//! A client that is short of processor time keeps its own lease, and leaves the reclaims to others.
//!
//! A reclaim takes milliseconds of work. On full cores, a fair scheduler then makes the reclaimer wait until every
//! other thread has had as much. That can outlast its short lease, so that the work begins again elsewhere, and even
//! its own lease, which makes one more seat to reclaim. See journal/351-an-overloaded-fleet-sheds-work.md.
//!
//! A late reply may only mean a slow link. It takes late timers to show *strain*.

use std::time::Duration;

use super::observation::Observation;
use crate::Instant;
use crate::layout::SeatState;

/// A timer that fires this much too late has waited for a processor.
const LATE: Duration = Duration::from_millis(30);

/// The level at which a client is strained, and the level after two late timers. One pause is no strain.
const STRAINED: u8 = 2;
const LEVEL_MAX: u8 = 5;

/// For how long expired seats are left to others. Promise 2 has room for that.
const PATIENCE: Duration = Duration::from_secs(2);

/// The same after a mass failure that many have survived, and from each reclaim that another detector finishes
/// meanwhile. Even a busy warden then comes to the seats of one window only every few seconds.
const LONG_PATIENCE: Duration = Duration::from_secs(8);

/// So many seats of one window are many.
const MANY: usize = 6;

#[derive(Default)]
pub(super) struct Strain {
    /// Rises with late timers, and falls by one with each other timer.
    level: u8,
    /// Until when the expired seats are left to others, if there are any and the client is strained.
    defers_until: Option<Instant>,
    /// The seats that the last scan found reclaimed.
    reclaimed: usize,
}

impl Strain {
    /// Hears how long it took to get a seat. If that was long, it takes two timers to rule strain out.
    pub fn joined(&mut self, took: Duration) {
        if took > 4 * LATE {
            self.level = self.level.max(STRAINED + 1);
        }
    }

    /// Hears how late a timer has fired.
    pub fn woke(&mut self, late: Duration) {
        self.level = match self.level {
            level if late <= LATE => level.saturating_sub(1),
            0 => 1,
            _ => LEVEL_MAX,
        };
    }

    /// Says how many reclaims may be under way, after a scan of `window` that found so many seats expired.
    pub fn reclaims_max(&mut self, now: Instant, window: &[Observation], expired: usize) -> usize {
        if self.level < STRAINED || expired == 0 || crate::planted!("starved-client-reclaims") {
            self.defers_until = None;
            return usize::MAX;
        }
        let reclaimed = window.iter().filter(|at| at.word.state == SeatState::Quarantined).count();
        let has_progress = reclaimed > std::mem::replace(&mut self.reclaimed, reclaimed);
        let survivors = window.iter().filter(|seen| seen.may_be_running()).count();
        let until = match self.defers_until {
            Some(until) if has_progress && now < until => now + LONG_PATIENCE,
            Some(until) => until,
            None if expired.min(survivors) >= MANY => now + LONG_PATIENCE,
            None => now + PATIENCE,
        };
        self.defers_until = Some(until);
        usize::from(now >= until && !crate::planted!("starved-client-never-reclaims"))
    }

    /// If late timers have shown strain, for how long to put the next scan off. Scans must not be more frequent
    /// than renewals then, and are of little use while we leave what they find to others.
    pub fn rest(&self, now: Instant) -> Option<Duration> {
        let deferral = self.defers_until.map_or(Duration::ZERO, |until| until - now);
        (self.level > STRAINED + 1).then_some(deferral.min(PATIENCE))
    }
}
