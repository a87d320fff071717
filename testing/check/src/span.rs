//! Stretches of time.

use serde::{Deserialize, Serialize};

/// A stretch of time, in seconds on the history's clock.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Span {
    /// When the span begins.
    pub from: f64,
    /// When the span ends.
    pub to: f64,
}

impl Span {
    /// The time between two moments.
    pub fn new(from: f64, to: f64) -> Self {
        Self { from, to }
    }

    /// A single moment.
    pub fn at(moment: f64) -> Self {
        Self::new(moment, moment)
    }

    /// The span's length, which is negative for the intersection of spans that do not meet.
    pub fn seconds(self) -> f64 {
        self.to - self.from
    }

    /// Longer by `margin` at each end, or shorter if that is negative.
    pub fn widened(self, margin: f64) -> Self {
        Self::new(self.from - margin, self.to + margin)
    }

    /// Later by `offset`.
    pub fn shifted(self, offset: f64) -> Self {
        Self::new(self.from + offset, self.to + offset)
    }

    /// The time that is in both.
    pub fn intersection(self, other: Self) -> Self {
        Self::new(self.from.max(other.from), self.to.min(other.to))
    }

    /// Whether some moment is in both.
    pub fn overlaps(self, other: Self) -> bool {
        self.intersection(other).seconds() >= 0.0
    }

    /// Whether all of `other` is in this.
    pub fn contains(self, other: Self) -> bool {
        self.from <= other.from && other.to <= self.to
    }

    /// The spans in order, with those joined that are at most `gap` apart.
    pub fn union(spans: impl IntoIterator<Item = Self>, gap: f64) -> Vec<Self> {
        let mut spans: Vec<Self> = spans.into_iter().collect();
        spans.sort_by(|a, b| a.from.total_cmp(&b.from));
        spans.dedup_by(|next, joined| {
            let near = next.from <= joined.to + gap;
            if near {
                joined.to = joined.to.max(next.to);
            }
            near
        });
        spans
    }
}
