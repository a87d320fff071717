//! Checks what clients saw of one group against promise 6. It knows nothing of the protocol.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

/// Something that a client saw. Parcels go by the seed of their contents, which is also their key.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Seen {
    /// A seal has succeeded.
    Sealed {
        /// The parcel.
        seed: u64,
        /// Its reference, as text.
        reference: String,
    },
    /// A client is about to free a parcel.
    Freeing(u64),
    /// A free has succeeded, and had by this time.
    Freed(u64, f64),
    /// A read that began at this time has ended.
    Read(u64, f64, Outcome),
    /// A member was told that the group has ended.
    GroupEnded,
}

/// How a read ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// It gave the sealed bytes.
    Exact,
    /// It gave other bytes, or called the parcel damaged.
    Wrong,
    /// It was refused as gone.
    Gone,
    /// It was refused for another reason.
    Refused,
}

/// How often each part of the promise was broken.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Violations {
    /// Reads that gave other bytes, or that began after a free had succeeded and gave any.
    pub corrupt: usize,
    /// Parcels that were called gone, or were not listed, though nobody had begun to free them.
    pub parcel_gone: usize,
    /// Pages that came back to the pool too late after the group's end.
    pub late_reclaim: usize,
    /// Pages that never came back.
    pub lost: usize,
    /// Pages that came back twice.
    pub double_hold: usize,
}

/// Judges a record of a group that lived throughout, in the order in which it was written. `listed`
/// are the parcels that a list showed after every other client had stopped.
pub fn judge(record: &[Seen], listed: &BTreeSet<u64>) -> Violations {
    let (mut found, mut freeing, mut freed) =
        (Violations::default(), BTreeSet::new(), BTreeMap::new());
    for seen in record {
        match *seen {
            Seen::Sealed { .. } => {}
            Seen::Freeing(seed) => _ = freeing.insert(seed),
            Seen::Freed(seed, at) => _ = freed.entry(seed).or_insert(at),
            Seen::GroupEnded => found.parcel_gone += 1,
            Seen::Read(seed, began, outcome) => match outcome {
                Outcome::Wrong => found.corrupt += 1,
                Outcome::Exact if freed.get(&seed).is_some_and(|&at| at < began) => {
                    found.corrupt += 1
                }
                Outcome::Gone if !freeing.contains(&seed) => found.parcel_gone += 1,
                _ => {}
            },
        }
    }
    let is_missing = |seen: &&Seen| matches!(seen, Seen::Sealed { seed, .. } if !freeing.contains(seed) && !listed.contains(seed));
    found.parcel_gone += record.iter().filter(is_missing).count();
    found.corrupt += listed.iter().filter(|seed| freed.contains_key(seed)).count();
    found
}

#[cfg(test)]
mod tests {
    use super::Outcome::*;
    use super::Seen::*;
    use super::*;

    fn verdict(rest: &[Seen], listed: &[u64]) -> (usize, usize) {
        let sealed = Sealed { seed: 1, reference: String::new() };
        let found = judge(&[&[sealed], rest].concat(), &listed.iter().copied().collect());
        (found.corrupt, found.parcel_gone)
    }

    #[test]
    fn a_race_with_a_free_may_go_either_way() {
        let reads = [Read(1, 1.0, Gone), Freed(1, 2.0), Read(1, 1.9, Exact), Read(1, 3.0, Gone)];
        assert_eq!(
            verdict(&[&[Read(1, 0.0, Refused), Freeing(1)], &reads[..]].concat(), &[]),
            (0, 0)
        );
        assert_eq!([verdict(&[Freeing(1)], &[1]), verdict(&[], &[1])], [(0, 0); 2]);
    }

    #[test]
    fn each_planted_violation_is_found() {
        assert_eq!(verdict(&[Read(1, 0.0, Wrong)], &[1]), (1, 0));
        assert_eq!(verdict(&[Freeing(1), Freed(1, 2.0), Read(1, 2.1, Exact)], &[]), (1, 0));
        assert_eq!(verdict(&[Freeing(1), Freed(1, 2.0)], &[1]), (1, 0));
        assert_eq!(verdict(&[Read(1, 0.0, Gone), Freeing(1)], &[]), (0, 1));
        assert_eq!([verdict(&[], &[]), verdict(&[GroupEnded], &[1])], [(0, 1); 2]);
    }
}
