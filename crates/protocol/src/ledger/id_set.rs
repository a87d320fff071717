//! A set of page ids that is cheap to change and is only ever read bucket by bucket.
//!
//! A seat's takes and gives of any one page alternate. So the seat holds exactly the pages that it
//! has moved an odd number of times. A move only appends the page to a list. Two entries for the same
//! page cancel each other when its bucket is next read.
//!
//! The lists are filled like the two passes of a radix sort. An id first joins the list of its
//! *group* of buckets, and goes to its own bucket when a bucket of that group is read. Appending to
//! a thousand buckets directly would miss the processor's cache for nearly every id.

/// The buckets in a group.
const GROUP_LEN: u32 = 32;

/// The ids that were toggled an odd number of times.
pub(crate) struct IdSet {
    /// An id's bucket is `id >> shift`, and its offset there fits in 16 bits.
    shift: u32,
    /// For each group, the toggled ids that have not reached their buckets.
    groups: Vec<Vec<u32>>,
    buckets: Vec<Vec<u16>>,
    /// How many offsets at the front of each bucket are known to have no pairs among them.
    settled: Vec<usize>,
    /// A bit for each id of one bucket. Every bit is zero between calls.
    scratch: Vec<u64>,
}

impl IdSet {
    /// An empty set, for ids below `pages`.
    pub fn new(pages: u32) -> IdSet {
        // There are about as many buckets as ids in each bucket. There are at most 1,024, unless
        // more are needed to keep offsets within 16 bits.
        let bits = pages.next_power_of_two().ilog2();
        let shift = bits.div_ceil(2).max(bits.saturating_sub(10)).min(16);
        let buckets = pages.div_ceil(1 << shift) as usize;
        IdSet {
            shift,
            groups: vec![Vec::new(); buckets.div_ceil(GROUP_LEN as usize)],
            buckets: vec![Vec::new(); buckets],
            settled: vec![0; buckets],
            scratch: vec![0; (1usize << shift).div_ceil(64)],
        }
    }

    pub fn buckets(&self) -> u32 {
        self.buckets.len() as u32
    }

    /// The id at an offset in a bucket, if a bucket has that offset.
    pub fn id(&self, bucket: u32, offset: u16) -> Option<u32> {
        (u32::from(offset) >> self.shift == 0).then_some(bucket << self.shift | u32::from(offset))
    }

    /// Adds those ids that are absent, and removes those that are present.
    pub fn toggle(&mut self, ids: &[u32]) {
        for &id in ids {
            self.groups[((id >> self.shift) / GROUP_LEN) as usize].push(id);
        }
    }

    /// Moves the ids of this bucket's group to their buckets.
    fn distribute_group_of(&mut self, bucket: u32) {
        let (ids, mask) = (&mut self.groups[(bucket / GROUP_LEN) as usize], (1 << self.shift) - 1);
        if ids.is_empty() {
            return;
        }
        let len = ids.len();
        for id in ids.drain(..) {
            self.buckets[(id >> self.shift) as usize].push((id & mask) as u16);
        }
        if ids.capacity() > (4 * len).max(1024) {
            ids.shrink_to(len);
        }
    }

    /// Replaces a bucket's contents.
    pub fn replace(&mut self, bucket: u32, offsets: Vec<u16>) {
        self.distribute_group_of(bucket);
        self.buckets[bucket as usize] = offsets;
        self.settled[bucket as usize] = 0;
    }

    /// The offsets of a bucket's ids, in no particular order.
    pub fn offsets(&mut self, bucket: u32) -> &[u16] {
        self.distribute_group_of(bucket);
        let (offsets, odd) = (&mut self.buckets[bucket as usize], &mut self.scratch[..]);
        let settled = &mut self.settled[bucket as usize];
        if offsets.len() == *settled {
            return offsets;
        }
        for &offset in offsets.iter() {
            odd[usize::from(offset / 64)] ^= 1 << (offset % 64);
        }
        // Of each offset that occurs an odd number of times, keep the first occurrence. A branch
        // here would be mispredicted half of the time.
        let mut kept = 0;
        for at in 0..offsets.len() {
            let offset = offsets[at];
            let word = &mut odd[usize::from(offset / 64)];
            offsets[kept] = offset;
            kept += (*word >> (offset % 64) & 1) as usize;
            *word &= !(1 << (offset % 64));
        }
        offsets.truncate(kept);
        *settled = kept;
        if offsets.capacity() > (4 * kept).min(kept + 4096) + 16 {
            offsets.shrink_to((2 * kept).min(kept + 1024));
        }
        offsets
    }

    /// Appends a bucket's ids to `out`.
    pub fn list(&mut self, bucket: u32, out: &mut Vec<u32>) {
        let base = bucket << self.shift;
        out.extend(self.offsets(bucket).iter().map(|&offset| base | u32::from(offset)));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn agrees_with_a_plain_set() {
        let mut random = fastrand::Rng::with_seed(1);
        for pages in [1, 2, 63, 1000, 1 << 20, (1 << 26) + 5] {
            let (mut set, mut model) = (IdSet::new(pages), BTreeSet::new());
            let mut universe: Vec<u32> = (0..500).map(|_| random.u32(..pages)).collect();
            universe.push(pages - 1);
            for _ in 0..20 {
                let ids: Vec<u32> = (0..300).map(|_| universe[random.usize(..501)]).collect();
                set.toggle(&ids);
                for id in ids {
                    _ = model.insert(id) || model.remove(&id);
                }
                let mut listed = Vec::new();
                (0..set.buckets()).for_each(|bucket| set.list(bucket, &mut listed));
                listed.sort_unstable();
                assert!(listed.iter().eq(&model));
            }
        }
    }
}
