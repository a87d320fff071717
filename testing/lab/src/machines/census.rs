//! Accounts for every page of a pool whose holders are on many machines.
//!
//! While nobody returns a page and the pool is dry, each machine sums up a hash of the pages that its
//! clients hold. The sums of all machines must be those of the whole pool.

use keelring_check::{Verdict, Violation};
use serde::{Deserialize, Serialize};

/// Stands for some pages of one server. Sums that are equal are of the same pages, but for a chance of 2^-64.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Sum {
    pages: u64,
    hash: u64,
}

impl Sum {
    pub(super) fn of(indices: impl Iterator<Item = u32>) -> Self {
        let hash = |index: u32| fastrand::Rng::with_seed(index.into()).u64(..);
        indices.map(|index| Self { pages: 1, hash: hash(index) }).fold(Self::default(), Self::plus)
    }

    fn plus(self, other: Self) -> Self {
        Self { pages: self.pages + other.pages, hash: self.hash.wrapping_add(other.hash) }
    }
}

/// Judges the sums of all machines that still had clients. Each machine has one for each server.
pub(super) fn judge(machines: &[Vec<Sum>], pages_per_server: u32, verdict: &mut Verdict) {
    let Some(first) = machines.first() else { return };
    let whole = Sum::of(0..pages_per_server);
    for server in 0..first.len() {
        let held = machines.iter().map(|sums| sums[server]).fold(Sum::default(), Sum::plus);
        // As many pages, but not the same ones: at least one is lost, and one is held twice.
        let swapped = u64::from(held.pages == whole.pages && held != whole);
        for (kind, pages) in [
            (Violation::Lost, whole.pages.saturating_sub(held.pages) + swapped),
            (Violation::DoubleHold, held.pages.saturating_sub(whole.pages) + swapped),
        ] {
            *verdict.violations.entry(kind).or_default().get_or_insert(0) += pages;
            let finding = format!("at least {pages} pages of server {server}, by the final count");
            verdict.findings.extend((pages > 0).then_some((kind, finding)));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_doubled_page_does_not_make_up_for_a_lost_one() {
        let found = |theirs: &[u32]| {
            let (mut verdict, theirs) = (Verdict::default(), Sum::of(theirs.iter().copied()));
            judge(&[vec![Sum::of([3, 0].into_iter())], vec![theirs]], 4, &mut verdict);
            [Violation::Lost, Violation::DoubleHold].map(|kind| verdict.violations[&kind].unwrap())
        };
        assert_eq!(found(&[2, 1]), [0, 0]);
        assert_eq!(found(&[2]), [1, 0]);
        assert_eq!(found(&[1, 2, 3]), [0, 1]);
        assert_eq!(found(&[0, 3]), [1, 1]);
    }
}
