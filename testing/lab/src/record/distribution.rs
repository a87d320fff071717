//! A distribution of times, in a form that can be sent and added up.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

/// How many times took up to each number of nanoseconds. Buckets are at most 6% wide.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Distribution(pub BTreeMap<u64, u64>);

impl Distribution {
    pub(crate) fn add(&mut self, other: &Self) {
        for (&nanos, count) in &other.0 {
            *self.0.entry(nanos).or_default() += count;
        }
    }

    /// The microseconds within which this share of the times ended, rounded up to a bucket's edge.
    pub fn quantile_us(&self, share: f64) -> f64 {
        let rank = (self.0.values().sum::<u64>() as f64 * share).ceil() as u64;
        let mut seen = 0;
        let bucket = self.0.iter().find(|(_, count)| {
            seen += **count;
            seen >= rank
        });
        bucket.map_or(0.0, |(&nanos, _)| nanos as f64 / 1e3)
    }
}
