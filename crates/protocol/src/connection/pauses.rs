//! Tells this process's own pauses from a slow link.

use std::pin::pin;

use futures_util::future::{Either, select};

use super::Connection;
use crate::base::timing::{RENEWAL_GAP_MIN, TICK};
use crate::planted;

impl Connection {
    /// Runs `work`, and says whether this process was paused meanwhile. That shows as a timer which is late.
    pub(crate) async fn notice_pauses<T>(&self, work: impl Future<Output = T>) -> (T, bool) {
        let (mut work, mut has_paused) = (pin!(work), false);
        loop {
            let due_at = self.now() + TICK;
            let first = select(&mut work, self.runtime.sleep_until(due_at)).await;
            has_paused |= self.now() > due_at + RENEWAL_GAP_MIN
                && !planted!("short-pauses-pass-for-distance");
            if let Either::Left((outcome, _)) = first {
                return (outcome, has_paused);
            }
        }
    }
}
