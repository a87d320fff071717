//! A set of page ids that is cheap to change and is only ever read bucket by bucket.
//!
//! A seat's takes and gives of any one page alternate. So the seat holds exactly the pages that it
//! has moved an odd number of times. A move only appends the page to a list. Two entries for the same
//! page cancel each other when its bucket is next read.
//!
//! Nearly all of a set is out of the processor's cache when it is used, so it lies in a few long
//! lists, one pair for each *group* of buckets. Only the group that was read last is *open*, and has
//! a list for each bucket. Buckets are read in order, so a group is opened once in a round.

/// The buckets in a group.
const GROUP_LEN: usize = 32;

/// The ids that were toggled an odd number of times.
pub(crate) struct IdSet {
    /// An id's bucket is `id >> shift`, and its offset there fits in 16 bits.
    shift: u32,
    buckets: u32,
    groups: Vec<IdGroup>,
    /// The open group's number, and the offsets in each of its buckets.
    open: usize,
    lists: [Vec<u16>; GROUP_LEN],
    /// A bit for each id of one bucket. Every bit is zero between calls.
    scratch: Box<[u64; 1 << 10]>,
}

#[derive(Clone, Default)]
struct IdGroup {
    /// The toggled ids that have not reached their buckets.
    toggled: Vec<u32>,
    /// While the group is not open: its buckets' lists, one after another, and their lengths.
    packed: Vec<u16>,
    lens: [u32; GROUP_LEN],
    /// A bit for each bucket whose list may have an offset twice.
    unsettled: u32,
}

impl IdSet {
    /// An empty set, for ids below `pages`.
    pub fn new(pages: u32) -> IdSet {
        // There are about as many buckets as ids in each bucket. There are at most 1,024, unless
        // more are needed to keep offsets within 16 bits.
        let bits = pages.next_power_of_two().ilog2();
        let shift = bits.div_ceil(2).max(bits.saturating_sub(10)).min(16);
        let buckets = pages.div_ceil(1 << shift);
        let groups = vec![IdGroup::default(); (buckets as usize).div_ceil(GROUP_LEN)];
        let scratch = Box::new([0; _]);
        IdSet { shift, buckets, groups, open: 0, lists: Default::default(), scratch }
    }

    pub fn buckets(&self) -> u32 {
        self.buckets
    }

    /// The id at an offset in a bucket, if a bucket has that offset.
    pub fn id(&self, bucket: u32, offset: u16) -> Option<u32> {
        (u32::from(offset) >> self.shift == 0).then_some(bucket << self.shift | u32::from(offset))
    }

    /// Adds those ids that are absent, and removes those that are present.
    pub fn toggle(&mut self, ids: impl ExactSizeIterator<Item = u32>) {
        let (groups, shift) = (&mut self.groups[..], self.shift + GROUP_LEN.ilog2());
        // The processor waits for scattered stores that miss its cache one by one. A fill lets it
        // fetch the lines that each list is about to need together.
        let share = ids.len() / groups.len() * 9 / 8;
        for IdGroup { toggled, .. } in groups.iter_mut().filter(|_| share > 8) {
            toggled.resize(toggled.len() + share, 0);
            toggled.truncate(toggled.len() - share);
        }
        ids.for_each(|id| groups[(id >> shift) as usize].toggled.push(id));
    }

    /// Brings a bucket's list up to date, and says which of the open group's lists it is.
    fn open(&mut self, bucket: u32) -> usize {
        let number = bucket as usize / GROUP_LEN;
        if number != self.open {
            let IdGroup { packed, lens, .. } = &mut self.groups[self.open];
            *lens = self.lists.each_ref().map(|list| list.len() as u32);
            refit(packed, lens.iter().sum::<u32>() as usize);
            self.lists.iter().for_each(|list| packed.extend_from_slice(list));

            let IdGroup { packed, lens, .. } = &self.groups[number];
            let mut rest = &packed[..];
            for (list, &len) in self.lists.iter_mut().zip(lens) {
                refit(list, len as usize);
                list.extend_from_slice(rest.split_off(..len as usize).expect("lengths add up"));
            }
            self.open = number;
        }
        let (IdGroup { toggled, unsettled, .. }, shift) = (&mut self.groups[number], self.shift);
        if !toggled.is_empty() {
            for &id in toggled.iter() {
                self.lists[(id >> shift) as usize % GROUP_LEN].push((id & !(!0 << shift)) as u16);
            }
            *unsettled = !0;
            refit(toggled, toggled.len());
        }
        bucket as usize % GROUP_LEN
    }

    /// Replaces a bucket's contents.
    pub fn replace(&mut self, bucket: u32, offsets: &[u16]) {
        let at = self.open(bucket);
        offsets.clone_into(&mut self.lists[at]);
        self.groups[self.open].unsettled |= 1 << at;
    }

    /// The offsets of a bucket's ids, in no particular order.
    pub fn offsets(&mut self, bucket: u32) -> &[u16] {
        let at = self.open(bucket);
        let (list, unsettled) = (&mut self.lists[at], &mut self.groups[self.open].unsettled);
        if *unsettled & 1 << at != 0 {
            *unsettled ^= 1 << at;
            let kept = cancel_pairs(list, &mut self.scratch);
            list.truncate(kept);
        }
        list
    }

    /// What follows in `ids`, if they begin with all the ids of a bucket. They must be distinct
    /// members of the set.
    pub fn strip<'a>(&mut self, bucket: u32, ids: &'a [u32]) -> Option<&'a [u32]> {
        let (front, rest) = ids.split_at_checked(self.offsets(bucket).len())?;
        let differs = front.iter().fold(0, |differs, id| differs | (id >> self.shift ^ bucket));
        (differs == 0 || crate::planted!("wrong-bucket-emptied")).then_some(rest)
    }

    /// Appends a bucket's ids to `out`.
    pub fn list(&mut self, bucket: u32, out: &mut Vec<u32>) {
        let base = bucket << self.shift;
        out.extend(self.offsets(bucket).iter().map(|&offset| base | u32::from(offset)));
    }
}

/// Moves one of each offset that occurs an odd number of times to the front, and counts those.
fn cancel_pairs(offsets: &mut [u16], odd: &mut [u64; 1 << 10]) -> usize {
    for &offset in offsets.iter() {
        odd[usize::from(offset / 64)] ^= 1 << (offset % 64);
    }
    // A branch here would be mispredicted half of the time.
    let mut kept = 0;
    for at in 0..offsets.len() {
        let offset = offsets[at];
        let word = &mut odd[usize::from(offset / 64)];
        offsets[kept] = offset;
        kept += (*word >> (offset % 64) & 1) as usize;
        *word &= !(1 << (offset % 64));
    }
    kept
}

/// Empties a list that is about to get `len` entries, and frees its memory if it has far more.
fn refit<T>(list: &mut Vec<T>, len: usize) {
    list.clear();
    if list.capacity() > 4 * len + 1024 {
        list.shrink_to(len);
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
                set.toggle(ids.iter().copied());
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
