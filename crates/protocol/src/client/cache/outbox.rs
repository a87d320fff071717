//! One server's returned pages on their way to the ring, and the flushes that wait for them.

use std::collections::VecDeque;

use crate::{HeldPage, Instant};

/// The most runs of pages that an outbox tells apart by age.
const RUNS_MAX: usize = 4;

/// The most pages in a buffer that is handed on whole. A flood then makes only one buffer larger.
const TRADED_MAX: usize = 32 << 10;

/// A flush's number, and the count of delivered pages that finishes it.
#[derive(Clone, Copy, Debug, Default)]
struct FlushMark {
    number: u64,
    end: u64,
}

/// Only the background thread uses an outbox.
#[derive(Debug, Default)]
pub(super) struct Outbox {
    /// The pages that no transaction has collected, oldest first.
    pub pages: VecDeque<HeldPage>,
    /// Runs of those pages: the value of `collected` at which each run begins, and a time that none
    /// of its pages was returned before. The last run takes in all later pages.
    runs: VecDeque<(u64, Instant)>,
    /// The pages that were ever collected, and how many of those have reached the ring.
    collected: u64,
    delivered: u64,
    /// The oldest flush in progress, and the newest flush. Those in between finish with the newest,
    /// so an outage of any length takes no more memory.
    oldest_flush: Option<FlushMark>,
    newest_flush: FlushMark,
}

impl Outbox {
    /// The pages that are not in the ring yet.
    pub fn undelivered(&self) -> u64 {
        self.pages.len() as u64 + self.collected - self.delivered
    }

    /// Hears that the last `count` pages were returned no earlier than `since`.
    pub fn date(&mut self, count: usize, since: Instant) {
        if count == self.pages.len() {
            self.runs.clear();
        }
        if count > 0 && self.runs.len() < RUNS_MAX {
            self.runs.push_back((self.collected + (self.pages.len() - count) as u64, since));
        }
    }

    /// A time that neither the page at `index` nor a later page was returned before.
    pub fn since(&self, index: usize) -> Instant {
        let run = self.runs.iter().rfind(|(start, _)| *start <= self.collected + index as u64);
        run.map_or(Instant::default(), |(_, since)| *since)
    }

    pub fn is_flushing(&self) -> bool {
        self.oldest_flush.is_some()
    }

    /// Whether the flush with this number has not been covered yet.
    pub fn is_new_flush(&self, number: u64) -> bool {
        number > self.newest_flush.number
    }

    /// Hears that the flushes up to `number` cover the pages that the outbox has now.
    pub fn cover(&mut self, number: u64) {
        if self.is_new_flush(number) {
            let waiting =
                if crate::planted!("flush-finished-early") { 0 } else { self.pages.len() };
            self.newest_flush = FlushMark { number, end: self.collected + waiting as u64 };
            self.oldest_flush.get_or_insert(self.newest_flush);
        }
    }

    /// Has the flushes in progress cover all the pages that the outbox has now.
    pub fn extend_flushes(&mut self) {
        let end = self.collected + self.pages.len() as u64;
        self.oldest_flush.iter_mut().for_each(|oldest| oldest.end = end);
        self.newest_flush.end = end;
    }

    /// Moves up to `count` of the oldest pages to `out`.
    pub fn collect(&mut self, count: usize, out: &mut Vec<HeldPage>) {
        let count = count.min(self.pages.len());
        if count == self.pages.len() && out.is_empty() && self.pages.capacity() <= TRADED_MAX {
            // The two trade their memory, so that no cold buffer is written.
            *out = std::mem::replace(&mut self.pages, std::mem::take(out).into()).into();
        } else {
            let (front, back) = self.pages.as_slices();
            out.extend_from_slice(&front[..count.min(front.len())]);
            out.extend_from_slice(&back[..count.saturating_sub(front.len())]);
            self.pages.drain(..count);
        }
        self.collected += count as u64;
        self.drop_empty_runs();
    }

    /// Removes the `count` oldest pages, which will not be given after all. No flush waits for them here.
    pub fn withdraw(&mut self, count: usize) -> Vec<HeldPage> {
        for FlushMark { end, .. } in self.oldest_flush.iter_mut().chain([&mut self.newest_flush]) {
            *end = end.saturating_sub(count as u64).max(self.collected.min(*end));
        }
        // The later pages move up, and their runs with them.
        for (start, _) in &mut self.runs {
            *start = start.saturating_sub(count as u64).max(self.collected);
        }
        self.drop_empty_runs();
        self.pages.drain(..count).collect()
    }

    fn drop_empty_runs(&mut self) {
        while self.runs.get(1).is_some_and(|(start, _)| *start <= self.collected) {
            self.runs.pop_front();
        }
    }

    /// Hears that the collected pages are in the ring, except for the last `except`. Says how many
    /// pages that adds.
    pub fn deliver(&mut self, except: usize) -> usize {
        let delivered = self.collected.saturating_sub(except as u64).max(self.delivered);
        (delivered - std::mem::replace(&mut self.delivered, delivered)) as usize
    }

    /// Forgets the pages of a lease that is lost. That ends the flushes which waited for them.
    pub fn abandon(&mut self) {
        self.collected += self.pages.len() as u64;
        self.pages.clear();
        self.delivered = self.collected;
    }

    /// The newest flush that has finished since the last call, if one has.
    pub fn take_finished_flush(&mut self) -> Option<u64> {
        let oldest = self.oldest_flush.take_if(|oldest| oldest.end <= self.delivered)?;
        if self.newest_flush.end <= self.delivered {
            return Some(self.newest_flush.number);
        }
        self.oldest_flush = Some(self.newest_flush);
        Some(oldest.number)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn flushes_that_pile_up_finish_only_with_their_pages_and_the_oldest_is_not_held_back() {
        let mut outbox = Outbox::default();
        for number in 1..=100_000 {
            outbox.pages.push_back(HeldPage::default());
            outbox.cover(number);
        }
        assert_eq!(outbox.take_finished_flush(), None);
        outbox.collect(usize::MAX, &mut Vec::new());
        outbox.deliver(1);
        assert_eq!(outbox.take_finished_flush(), Some(1));
        assert_eq!(outbox.take_finished_flush(), None);
        outbox.deliver(0);
        assert_eq!(outbox.take_finished_flush(), Some(100_000));
        assert!(!outbox.is_flushing());
    }
}
