//! Which pages of a reserve are the client's own returns.
//!
//! Promise 4 covers such a page until a worker grabs it. So the page must go to the ring if it is
//! still in the reserve when a flush begins, or when its second is nearly over.

use std::collections::VecDeque;

use crate::Instant;
use crate::base::timing::REUSE_AGE_MAX;

/// Runs of reused pages, oldest first. A position counts the pages that ever entered the reserve.
#[derive(Debug, Default)]
pub(super) struct Reused {
    /// The position at which each run ends, and when that run must have left the reserve.
    runs: VecDeque<(u64, Instant)>,
}

impl Reused {
    /// Hears of a run that ends at `end`, and of which no page was returned before `since`.
    pub fn push(&mut self, end: u64, since: Instant) {
        self.runs.push_back((end, since + REUSE_AGE_MAX));
    }

    /// Every reused page has left the reserve once so many pages have been popped from it.
    pub fn end(&self) -> u64 {
        self.runs.back().map_or(0, |&(end, _)| end)
    }

    /// How many pages must leave the front of the reserve now, and when more will have to.
    pub fn overdue(&mut self, popped: u64, now: Instant) -> (usize, Instant) {
        while self.runs.pop_front_if(|(end, _)| *end <= popped).is_some() {}
        let due = self.runs.partition_point(|&(_, at)| at <= now);
        let end = self.runs.range(..due).next_back().map_or(popped, |&(end, _)| end);
        ((end - popped) as usize, self.runs.get(due).map_or(Instant::NEVER, |&(_, at)| at))
    }
}
