//! Where the parts of one server's number have gone.
//!
//! An index is a hash table, in buckets that one READ fetches:
//!
//! ```text
//! checksum u32, entries u32, and for each entry: nonce u64, piece u32, server u16, format u16, slot u32, stamp u32
//! ```
//!
//! The last entry with a name says where that part is. Earlier ones are its [`Strays`].

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{ByteReader, Copies, GroupId, Name, Spot, checksum};

const ENTRY_LEN: usize = 12 + Spot::LEN;
const ENTRIES_MAX: usize = (Forwarding::BUCKET_LEN - 8) / ENTRY_LEN;

/// With so many entries on average, about one bucket in a million overflows.
const ENTRIES_USUAL: usize = 48;

/// The forwardings from which parts have moved, by their servers' numbers.
pub type Forwardings = BTreeMap<usize, Forwarding>;

/// Where each part of a forwarding is that has moved.
pub type Index = BTreeMap<Name, Spot>;

/// The moved parts that others have replaced, and that may not have been freed yet.
pub type Strays = BTreeMap<Name, Vec<Spot>>;

/// What the map says of the parts that were first sealed under one server's number.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Forwarding {
    /// The parcels that have the bytes of its index. Without any, no part has moved. If the index lies in
    /// only one rack, older ones follow, the latest first. They lead to the parts in the other racks.
    pub index: Vec<IndexCopy>,
    /// How many buckets the index has. Zero says that it is lost, and knew of no part that the next copies lack.
    pub buckets: u32,
    /// Whether the wardens are changing the index. A part that is missing then proves nothing.
    pub is_moving: bool,
    /// Whether the server may still have parts that the index has elsewhere.
    pub has_strays: bool,
    /// How many copies those can have that lie under its present format.
    pub stray_kinds: BTreeSet<Copies>,
    /// The kinds of roots that were on the server when format 11 lost an index of such strays. Nothing says which of
    /// them were freed elsewhere, so they are kept, but are not read, listed or copied.
    pub doubted: BTreeSet<(GroupId, Copies)>,
}

/// A parcel with one copy on one server. It never moves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct IndexCopy {
    /// Its root.
    pub root: Spot,
    /// Its nonce.
    pub nonce: u64,
}

impl Forwarding {
    /// The bytes of a bucket.
    pub const BUCKET_LEN: usize = 2048;

    /// The copies of the present index.
    pub fn latest(&self) -> &[IndexCopy] {
        self.index.chunk_by(|one, other| one.nonce == other.nonce).next().unwrap_or_default()
    }

    /// The copies of the index that leads to every part, and then those of each older one.
    pub(crate) fn usable(&self) -> impl Iterator<Item = &[IndexCopy]> {
        self.index.chunk_by(|one, other| one.nonce == other.nonce).skip((self.buckets == 0).into())
    }

    /// What must stay in the map when the index goes.
    pub fn without_index(&self) -> Option<Forwarding> {
        (!self.doubted.is_empty())
            .then(|| Forwarding { doubted: self.doubted.clone(), ..Forwarding::default() })
    }

    #[doc(hidden)]
    pub fn has_only_doubts(&self) -> bool {
        self.index.is_empty() && !self.doubted.is_empty()
    }

    /// Which of so many buckets has a name.
    pub fn bucket_of(name: Name, buckets: u32) -> usize {
        let mixed = (name.nonce ^ u64::from(name.piece)).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        (((mixed >> 32) * u64::from(buckets)) >> 32) as usize
    }

    /// The buckets of an index, for the parcel with this nonce. Each checksum covers the nonce and the
    /// bucket's number, so a reader needs no other proof that it has read that very bucket.
    pub fn encode(index: &Index, strays: &Strays, nonce: u64) -> Vec<u8> {
        let strays = strays.iter().flat_map(|(name, all)| all.iter().map(move |it| (name, it)));
        let entries = strays.chain(index);
        let mut count = entries.clone().count().div_ceil(ENTRIES_USUAL).max(1);
        'larger: loop {
            let mut buckets = vec![vec![0; 8]; count];
            for (name, spot) in entries.clone() {
                let bucket = &mut buckets[Forwarding::bucket_of(*name, count as u32)];
                if usize::from(bucket[4]) == ENTRIES_MAX {
                    count += count.div_ceil(8);
                    continue 'larger;
                }
                bucket[4] += 1;
                bucket.extend(name.nonce.to_le_bytes().into_iter().chain(name.piece.to_le_bytes()));
                spot.encode(bucket);
            }
            for (number, bucket) in (0..).zip(&mut buckets) {
                bucket.resize(Forwarding::BUCKET_LEN, 0);
                let sum = checksum([nonce, number], &bucket[4..]);
                bucket[..4].copy_from_slice(&sum.to_le_bytes());
            }
            return buckets.concat();
        }
    }

    /// The entries in one bucket of this forwarding, or `None` if that is damaged.
    pub fn decode(
        forwarding: u16,
        nonce: u64,
        number: usize,
        bucket: &[u8],
    ) -> Option<Vec<(Name, Spot)>> {
        let mut reader = ByteReader(bucket);
        reader.u32().filter(|&sum| sum == checksum([nonce, number as u64], reader.0))?;
        let count = reader.u32()?;
        let entry = |_| {
            let name = Name { forwarding, nonce: reader.u64()?, piece: reader.u32()? };
            Some((name, Spot::decode(&mut reader)?))
        };
        (0..count).map(entry).collect()
    }

    /// Tells apart the entries of whole buckets.
    pub fn sort(entries: impl IntoIterator<Item = (Name, Spot)>) -> (Index, Strays) {
        let (mut index, mut strays) = (Index::new(), Strays::new());
        for (name, spot) in entries {
            if let Some(earlier) = index.insert(name, spot) {
                strays.entry(name).or_default().push(earlier);
            }
        }
        (index, strays)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_name_is_in_its_own_bucket_and_damage_is_noticed() {
        let name = |at: u32| Name { forwarding: 3, nonce: u64::from(at % 7) << 40, piece: at };
        let index = Index::from_iter((0..5000).map(|at| (name(at), Spot::on(9, 1).at(at))));
        let mut bytes = Forwarding::encode(&index, &Strays::new(), 8);
        let buckets = Vec::from_iter(bytes.chunks(Forwarding::BUCKET_LEN));
        assert!(bytes.len() < 64 * index.len());
        for (&name, &spot) in &index {
            let at = Forwarding::bucket_of(name, buckets.len() as u32);
            assert!(Forwarding::decode(3, 8, at, buckets[at]).unwrap().contains(&(name, spot)));
        }
        assert_eq!(Forwarding::decode(3, 9, 0, buckets[0]), None);
        bytes[100] ^= 1;
        assert_eq!(Forwarding::decode(3, 8, 0, &bytes[..Forwarding::BUCKET_LEN]), None);
    }
}
