//! Histograms of times, in nanoseconds.

use hdrhistogram::Histogram;

use crate::record::distribution::Distribution;

pub(super) fn histogram() -> Histogram<u64> {
    Histogram::new_with_max(3_600_000_000_000, 1).expect("an hour is a valid bound")
}

/// Takes what a histogram has recorded, and leaves the histogram empty.
pub(super) fn empty(histogram: &mut Histogram<u64>) -> Distribution {
    let buckets = histogram
        .iter_recorded()
        .map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value()));
    let distribution = Distribution(buckets.collect());
    histogram.reset();
    distribution
}
