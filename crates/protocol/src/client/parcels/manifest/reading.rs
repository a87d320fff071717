//! One range of a parcel while it is read. A checksum covers a whole page, so whole pages are read.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use super::{Located, Plan, RangeRead};
use crate::client::parcels::remote::{Reads, Span};
use crate::layout::{Name, PAGE_SIZE, Part};
use crate::planted;

const PAGE: u64 = PAGE_SIZE as u64;

/// Copies of parts in which a page has failed its checksum, and their servers.
pub(super) type Damaged = BTreeMap<Name, usize>;

pub(super) struct Reading {
    pub plan: Arc<Plan>,
    pub damaged: Damaged,
    /// The bytes that the caller wants, and the length of the parcel.
    wanted: Range<u64>,
    len: u64,
    /// The positions of the pages that go straight to the caller's buffer, and of those that go to `spare`.
    direct: Range<u64>,
    aside: Vec<u64>,
    spare: Vec<u8>,
    /// Where each of those two kinds is.
    spans: [Vec<Span>; 2],
}

impl Reading {
    pub fn new((manifest, start, into): &RangeRead<'_>) -> Reading {
        let (wanted, len) = (*start..start + into.len() as u64, manifest.reference.len);
        assert!(wanted.end <= len, "a read must lie inside its parcel");
        let first = wanted.start.div_ceil(PAGE);
        let end = if wanted.end == len { len.div_ceil(PAGE) } else { wanted.end / PAGE };
        let direct = first..end.max(first);
        let edges = [wanted.clone().next(), wanted.clone().next_back()].into_iter().flatten();
        let mut aside = Vec::from_iter(edges.map(|at| at / PAGE).filter(|at| !direct.contains(at)));
        aside.dedup();
        let (plan, (damaged, spare, spans)) = (manifest.plan.load_full(), Default::default());
        Reading { plan, damaged, wanted, len, direct, aside, spare, spans }
    }

    /// The bytes of the parcel that are read of a page.
    fn bytes(&self, position: u64) -> Range<u64> {
        let bounds = if self.plan.sums.is_empty() { self.wanted.clone() } else { 0..self.len };
        bounds.start.max(position * PAGE)..bounds.end.min((position + 1) * PAGE)
    }

    /// Where the caller's buffer has the wanted ones among some bytes of the parcel.
    fn place(&self, bytes: Range<u64>) -> Range<usize> {
        let Range { start, end } = self.wanted;
        let [from, to] = [bytes.start, bytes.end].map(|at| (at.clamp(start, end) - start) as usize);
        from..to
    }

    /// Works out where the pages are that are yet to be read. Gives the parts that hold them, after the root.
    pub fn locate(&mut self) -> Vec<Located> {
        let mut numbers = vec![0];
        let mut span = |position: u64| {
            let ((number, page), bytes) =
                (self.plan.pages[position as usize], self.bytes(position));
            numbers.extend(Some(number).filter(|number| numbers.last() != Some(number)));
            let server = self.plan.parts[number as usize].link.server.into();
            Span {
                server,
                address: page + bytes.start % PAGE,
                len: (bytes.end - bytes.start) as usize,
            }
        };
        let direct = self.direct.clone().map(&mut span).collect();
        self.spans = [direct, self.aside.iter().copied().map(span).collect()];
        numbers.sort_unstable();
        numbers.dedup();
        numbers.into_iter().map(|number| self.plan.parts[number as usize]).collect()
    }

    /// The READs of those pages.
    pub fn reads<'a>(&'a mut self, into: &'a mut [u8]) -> impl Iterator<Item = Reads<'a>> {
        let direct = &mut into[self.place(self.direct.start * PAGE..self.direct.end * PAGE)];
        self.spare.resize(self.spans[1].iter().map(|span| span.len).sum(), 0);
        let reads = [(&self.spans[0][..], direct), (&self.spans[1], &mut self.spare)];
        reads.into_iter().filter(|(spans, _)| !spans.is_empty())
    }

    /// Step 4. Says whether `into` is complete. Otherwise only the damaged pages are left to be read.
    pub fn check(&mut self, into: &mut [u8]) -> bool {
        let is_damaged = |position: u64, bytes: &[u8]| {
            self.plan.sums.get(position as usize).is_some_and(|&sum| sum != Part::sum(bytes))
                && !planted!("damaged-page-is-read")
        };
        let direct = self.direct.clone();
        let mut damaged =
            Vec::from_iter(direct.filter(|&at| is_damaged(at, &into[self.place(self.bytes(at))])));
        let mut spare = &self.spare[..];
        for (&position, span) in self.aside.iter().zip(&self.spans[1]) {
            let page = spare.split_off(..span.len).expect("it has all these pages");
            damaged.extend(is_damaged(position, page).then_some(position));
            let bytes = self.bytes(position);
            let skipped = self.wanted.start.saturating_sub(bytes.start) as usize;
            let into = &mut into[self.place(bytes)];
            into.copy_from_slice(&page[skipped..][..into.len()]);
        }
        for &position in &damaged {
            let part = &self.plan.parts[self.plan.pages[position as usize].0 as usize];
            self.damaged.insert(part.name, part.link.server.into());
        }
        (self.direct, self.aside) = (0..0, damaged);
        self.aside.is_empty()
    }
}
