//! The `[load]` and `[data]` tables.

use std::collections::BTreeMap;

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use super::within;

/// What the threads grab and return.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Load {
    /// The pages that all clients together ask for each second.
    pub pages_per_s: f64,
    /// Whether threads never wait, so that `pages_per_s` does not apply.
    pub flat_out: bool,
    /// The pages that a thread grabs, call after call, each time that it wakes.
    pub run: u32,
    /// For each size of grab in pages, its weight among the calls.
    pub sizes: BTreeMap<String, f64>,
    /// The share of returns that come from a thread's newest pages, not from all that it holds.
    pub short_lived_share: f64,
    /// The share of runs whose returns are confirmed, not deferred.
    pub confirmed_share: f64,
    /// Clients' rates and holdings range from `1 - spread` to `1 + spread` times the mean.
    pub spread: f64,
    /// Each client's holdings swing by this share of the mean, while their sum stays level.
    pub drift: f64,
    /// How long one swing takes.
    pub drift_period_s: f64,
    /// Skew between clients and between threads.
    pub zipf: Option<Zipf>,
    /// Load that comes in bursts.
    pub bursts: Option<Bursts>,
}

/// Rates in proportion to `1 / rank ^ exponent`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Zipf {
    /// The exponent between clients.
    pub clients: f64,
    /// The exponent between a client's threads.
    pub threads: f64,
    /// How often the ranks change.
    pub shift_s: f64,
}

/// Groups of clients take turns: each starts from idle, only grabs, and then frees all at once.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Bursts {
    /// How many groups there are, evenly staggered.
    pub groups: u32,
    /// From the start of a group's burst to the start of its next.
    pub period_s: f64,
    /// How long a burst lasts.
    pub active_s: f64,
}

impl Default for Load {
    fn default() -> Self {
        let sizes = [("1", 0.97), ("8", 0.02), ("64", 0.007), ("256", 0.003)];
        Self {
            pages_per_s: 1e6,
            flat_out: false,
            run: 256,
            sizes: sizes.map(|(size, weight)| (size.into(), weight)).into(),
            short_lived_share: 0.5,
            confirmed_share: 0.0,
            spread: 0.5,
            drift: 0.1,
            drift_period_s: 30.0,
            zipf: None,
            bursts: None,
        }
    }
}

impl Load {
    /// A shuffled deck of grab sizes in the proportions of `sizes`, with at least one of each.
    pub(crate) fn deck(&self, seed: u64) -> Vec<u16> {
        let total: f64 = self.sizes.values().sum();
        let cards = |weight: f64| (weight / total * 4096.0).ceil() as usize;
        let sizes =
            self.sizes.iter().filter_map(|(size, &weight)| Some((size.parse().ok()?, weight)));
        let mut deck: Vec<u16> =
            sizes.flat_map(|(size, weight)| std::iter::repeat_n(size, cards(weight))).collect();
        fastrand::Rng::with_seed(seed).shuffle(&mut deck);
        deck
    }

    pub(super) fn validate(&self) -> Result<()> {
        within("load.pages_per_s", self.pages_per_s, 0.0, 1e10)?;
        within("load.run", self.run, 1.0, 65_536.0)?;
        ensure!(!self.sizes.is_empty(), "load.sizes is empty; try {{ 1 = 0.99, 64 = 0.01 }}");
        for (size, &weight) in &self.sizes {
            let is_size = size.parse::<u16>().is_ok_and(|size| size > 0);
            ensure!(is_size, "load.sizes has the key `{size}`; each must be from 1 to 65535 pages");
            within("a weight in load.sizes", weight, 1e-6, 1e6)?;
        }
        within("load.short_lived_share", self.short_lived_share, 0.0, 1.0)?;
        within("load.confirmed_share", self.confirmed_share, 0.0, 1.0)?;
        within("load.spread", self.spread, 0.0, 0.99)?;
        within("load.drift", self.drift, 0.0, 1.0 - self.spread)?;
        within("load.drift_period_s", self.drift_period_s, 0.1, 1e6)?;
        let is_shaped = self.zipf.is_some() || self.bursts.is_some();
        ensure!(
            !(self.flat_out && is_shaped),
            "load.flat_out has no schedule; remove load.zipf and load.bursts"
        );
        if let Some(zipf) = self.zipf {
            within("load.zipf.clients", zipf.clients, 0.0, 4.0)?;
            within("load.zipf.threads", zipf.threads, 0.0, 4.0)?;
            within("load.zipf.shift_s", zipf.shift_s, 0.01, 1e6)?;
        }
        if let Some(bursts) = self.bursts {
            within("load.bursts.groups", bursts.groups, 1.0, 8000.0)?;
            within("load.bursts.period_s", bursts.period_s, 0.02, 1e6)?;
            within("load.bursts.active_s", bursts.active_s, 0.01, bursts.period_s - 0.01)?;
        }
        Ok(())
    }
}

/// What the threads write and read.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Data {
    /// The share of page ids whose holders write a token after the grab and check it before the return.
    pub token_share: f64,
    /// The share of runs that also write whole pages and read them back.
    pub bulk_share: f64,
    /// How many pages such a run writes.
    pub bulk_pages: u32,
}

impl Default for Data {
    fn default() -> Self {
        Self { token_share: 1e-4, bulk_share: 0.0, bulk_pages: 64 }
    }
}

impl Data {
    pub(super) fn validate(&self) -> Result<()> {
        within("data.token_share", self.token_share, 0.0, 1.0)?;
        within("data.bulk_share", self.bulk_share, 0.0, 1.0)?;
        within("data.bulk_pages", self.bulk_pages, 1.0, 65_536.0)
    }
}
