//! Which decisions a log contains.
//!
//! A decision is named by its era and its index. An *era* lasts from one cold start of the wardens to the next, and has
//! a random id. A server's *mark* is such a name, in one word. Indexes alone would not do, since wardens that have
//! forgotten some decisions give their indexes out again. `testing/models/rebuild.pml` checks this.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::rows::Row;
use keelring_protocol::planted;

/// So many low bits of a mark have the index. The others have a part of the era's id, which is never zero.
const INDEX_BITS: u32 = 36;

/// The log's latest decision.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Tip {
    pub era: u64,
    pub index: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Lineage {
    pub tip: Row<Tip>,
    /// The last index of each earlier era.
    pub earlier: Row<BTreeMap<u64, u64>>,
}

fn split(mark: u64) -> (u64, u64) {
    (mark >> INDEX_BITS, mark & ((1 << INDEX_BITS) - 1))
}

impl Lineage {
    /// The mark of the latest decision.
    pub fn mark(&self) -> u64 {
        (1 + self.tip.era % (u64::MAX >> INDEX_BITS)) << INDEX_BITS | self.tip.index
    }

    pub fn contains(&self, mark: u64) -> bool {
        let ((era, index), (own_era, own_index)) = (split(mark), split(self.mark()));
        let is_own = era == own_era || planted!("marks-are-compared-by-index");
        mark == 0 || is_own && index <= own_index || self.earlier.get(&era) >= Some(&index)
    }

    /// Counts a decision, which is the first of its era if that is new.
    pub fn decide_in(&mut self, era: u64) {
        if era != self.tip.era && self.tip.index > 0 {
            self.accept(self.mark());
        }
        *self.tip = Tip { era, index: self.tip.index + 1 };
    }

    /// Makes the log contain a mark.
    pub fn accept(&mut self, mark: u64) {
        let (era, index) = split(mark);
        let last = self.earlier.entry(era).or_default();
        *last = index.max(*last);
    }
}
