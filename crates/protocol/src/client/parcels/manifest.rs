//! Reading a parcel, with READs alone. A reader holds nothing, so its death harms nobody.
//!
//! 1. READ the root's word and body, and then those of the parts that it links to.
//! 2. READ the pages.
//! 3. When those READs have run, READ the words of their parts and of the root again.
//!
//! A page leaves a part only after a free has changed that part's word, and the word comes back
//! only if that free was never committed. So if step 3 finds the words unchanged, step 2 read the
//! sealed bytes. Until then the bytes count for nothing. If a word has changed, the parcel may only
//! have moved, so the read begins again at step 1. So it does if another copy's server is much quicker.
//!
//! Each step is made for all the parcels of a call together, so their number adds no round trip.
//!
//! The root is what makes a parcel exist. Once a group has ended on the root's server, no free can
//! find the parts on other servers, and those parts may outlast a free that has succeeded.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::ops::Range;
use std::sync::Arc;

use arc_swap::ArcSwap;

use super::lookup::{Finding, Goal, Lookup};
use super::remote::{FoundPart, LEVELS_MAX, Outcomes, Remote, Sought, Span, layout_of, prepare};
use super::{Failure, ParcelError, ParcelRef};
use crate::layout::{Link, PAGE_SIZE, Shelves};
use crate::{ServerSet, planted};

/// A parcel, an offset in it, and the buffer that is to be filled from there on.
pub type RangeRead<'a> = (&'a Manifest, u64, &'a mut [u8]);

/// Which pages make up a parcel. One manifest serves any number of reads, and follows the parcel's moves.
#[derive(Debug)]
pub struct Manifest {
    reference: ParcelRef,
    key: Vec<u8>,
    plan: ArcSwap<Plan>,
}

/// One copy of each part, as some map had them.
#[derive(Debug)]
struct Plan {
    shelves: Arc<Shelves>,
    /// The root comes first.
    parts: Vec<Located>,
    /// For each position in the parcel, the number of a part and a page's address.
    pages: Vec<(u32, u64)>,
}

/// A part, under the format that it belongs to.
#[derive(Clone, Copy, Debug)]
struct Located {
    link: Link,
    format_id: u64,
    shelf: u16,
    /// The server of a copy that has not been tried.
    twin: Option<u16>,
    /// The address and the value of its slot's word, and of the first word of its body. That one shows a
    /// mark, and another part whose stamp has come round.
    words: [(u64, u64); 2],
    /// The same for an annexed slot's pointer. That slot's next part leaves the old body as it is.
    pointer: Option<(u64, u64)>,
}

impl Located {
    fn words(&self) -> impl Iterator<Item = (u64, u64)> + Clone {
        self.words.into_iter().chain(self.pointer)
    }
}

impl Manifest {
    /// Step 1.
    ///
    /// # Errors
    ///
    /// The parcel is gone or corrupt, or a READ has failed.
    pub async fn load<R: Remote>(remote: &R, reference: ParcelRef) -> Result<Manifest, R::Error> {
        Ok(Manifest::load_all(remote, &[reference], ServerSet::default()).await?.remove(0)?)
    }

    /// Step 1 for many parcels, with one round trip for each level of links. A parcel that needs a
    /// server that is `silent` fails without a READ of that server.
    ///
    /// # Errors
    ///
    /// A READ has failed.
    pub async fn load_all<R: Remote>(
        remote: &R,
        references: &[ParcelRef],
        silent: ServerSet,
    ) -> Outcomes<Manifest, R> {
        let lookup = Lookup::new(remote, silent);
        let mut trees: Vec<Result<Vec<_>, Failure>> =
            references.iter().map(|_| Ok(Vec::new())).collect();
        let mut wanted = Vec::from_iter(references.iter().map(Sought::roots).enumerate());
        for level in 0.. {
            for (tree, at) in wanted.iter().filter(|_| level == LEVELS_MAX) {
                trees[*tree] = Err(ParcelError::Corrupt { server: at[0].server() }.into());
            }
            let (owners, parts): (Vec<_>, Vec<_>) =
                wanted.drain(..).filter(|(tree, _)| trees[*tree].is_ok()).unzip();
            if parts.is_empty() {
                break;
            }
            for (tree, finding) in owners.into_iter().zip(lookup.find(&parts, Goal::Whole).await?) {
                let found = finding.and_then(|Finding { mut found, unread, .. }| {
                    Ok((
                        found.pop().ok_or(ParcelError::Gone)?,
                        unread.last().map(|it| it.link.server),
                    ))
                });
                match (&mut trees[tree], found) {
                    (Err(_), _) => {}
                    (Ok(parts), Ok(found)) => {
                        wanted.extend(found.0.linked().map(|part| (tree, part)));
                        parts.push(found);
                    }
                    (tree, Err(why)) => *tree = Err(why),
                }
            }
            wanted.sort_unstable();
            wanted.dedup();
        }
        let manifest =
            |(tree, at): (Result<Vec<_>, _>, _)| Manifest::from_parts(at, &tree?, &lookup.shelves);
        Ok(trees.into_iter().zip(references.iter().copied()).map(manifest).collect())
    }

    /// The root comes first in `found`.
    fn from_parts(
        reference: ParcelRef,
        found: &[(FoundPart, Option<u16>)],
        shelves: &Arc<Shelves>,
    ) -> Result<Manifest, Failure> {
        let (mut parts, mut placed) = (Vec::new(), Vec::new());
        for (number, &(FoundPart { link, ref layout, ref part, body, pointer, .. }, twin)) in
            (0..).zip(found)
        {
            let shelf = part.birth.map_or(link, |birth| birth.link).server;
            let words = [(layout.slot(link.slot), link.sealed().word()), body];
            let pointer = layout
                .pointer(link.slot)
                .zip(pointer)
                .filter(|_| !crate::planted!("old-body-vouches-for-its-pages"));
            parts.push(Located { link, format_id: layout.format_id, shelf, twin, words, pointer });
            placed.extend(part.placed_pages().map(|(at, page)| (at, (number, layout.page(page)))));
        }
        placed.sort_unstable_by_key(|(position, _)| *position);
        let positions = placed.iter().map(|(position, _)| u64::from(*position));
        if !positions.eq(0..reference.len.div_ceil(PAGE_SIZE as u64)) {
            return Err(ParcelError::Corrupt { server: parts[0].link.server.into() }.into());
        }
        let pages = placed.into_iter().map(|(_, page)| page).collect();
        let plan = ArcSwap::from_pointee(Plan { shelves: shelves.clone(), parts, pages });
        Ok(Manifest { reference, key: found[0].0.part.key.clone().unwrap_or_default(), plan })
    }

    /// The parcel's reference.
    pub fn reference(&self) -> ParcelRef {
        self.reference
    }

    /// The key that the parcel was sealed with.
    pub fn key(&self) -> &[u8] {
        &self.key
    }

    /// The servers on which the parcel's parts were last found, and those of their twins.
    pub fn servers(&self) -> ServerSet {
        let plan = self.plan.load();
        let servers = plan.parts.iter().flat_map(|it| [Some(it.link.server), it.twin]);
        servers.flatten().map(usize::from).collect()
    }

    /// Steps 2 and 3: fills `into` from `offset` on.
    ///
    /// # Errors
    ///
    /// The parcel is gone, or a READ has failed. `into` is then all zeros, since the pages may have
    /// had another holder's bytes.
    ///
    /// # Panics
    ///
    /// If the range is not inside the parcel.
    pub async fn read<R: Remote>(
        &self,
        remote: &R,
        offset: u64,
        into: &mut [u8],
    ) -> Result<(), R::Error> {
        Ok(Manifest::read_all(remote, &mut [(self, offset, into)], ServerSet::default())
            .await?
            .remove(0)?)
    }

    /// Does what [`read`](Self::read) does for many ranges at once. A range that needs a server that
    /// is `silent` fails without a READ.
    ///
    /// # Errors
    ///
    /// A READ has failed. Every buffer is then all zeros.
    ///
    /// # Panics
    ///
    /// If a range is not inside its parcel.
    pub async fn read_all<R: Remote>(
        remote: &R,
        reads: &mut [RangeRead<'_>],
        silent: ServerSet,
    ) -> Outcomes<(), R> {
        let outcomes = Manifest::read_unscreened(&Lookup::new(remote, silent), reads).await;
        for (number, (_, _, into)) in reads.iter_mut().enumerate() {
            if !outcomes.as_ref().is_ok_and(|all| all[number].is_ok()) {
                into.fill(0);
            }
        }
        outcomes
    }

    /// Steps 2 and 3. The buffer of a range that fails may have another holder's bytes.
    async fn read_unscreened<R: Remote>(
        lookup: &Lookup<'_, R>,
        reads: &mut [RangeRead<'_>],
    ) -> Outcomes<(), R> {
        let mut outcomes = vec![None; reads.len()];
        read_once(lookup, reads, &mut outcomes, true).await?;
        if outcomes.contains(&None) {
            let stale = reads.iter().zip(&outcomes).filter(|(_, outcome)| outcome.is_none());
            let mut references = Vec::from_iter(stale.map(|(read, _)| read.0.reference));
            references.sort_unstable();
            references.dedup();
            let loaded = Manifest::load_all(lookup.remote, &references, lookup.silent).await?;
            let loaded = BTreeMap::from_iter(references.into_iter().zip(loaded));
            for (read, outcome) in reads.iter().zip(&mut outcomes).filter(|(_, it)| it.is_none()) {
                match &loaded[&read.0.reference] {
                    Ok(fresh) => read.0.plan.store(fresh.plan.load_full()),
                    Err(why) => *outcome = Some(Err(*why)),
                }
            }
            read_once(lookup, reads, &mut outcomes, false).await?;
        }
        Ok(outcomes.into_iter().map(|it| it.unwrap_or(Err(Failure::MOVING))).collect())
    }
}

impl Plan {
    /// Where some of the parcel's bytes are, and the parts that hold them, after the root.
    fn spans(&self, Range { mut start, end }: Range<u64>) -> (Vec<Span>, Vec<Located>) {
        let (mut spans, mut numbers, page_size) = (Vec::new(), vec![0], PAGE_SIZE as u64);
        while start < end {
            let (number, address) = self.pages[(start / page_size) as usize];
            let server = self.parts[number as usize].link.server.into();
            let len = (end - start).min(page_size - start % page_size);
            spans.push(Span { server, address: address + start % page_size, len: len as usize });
            numbers.extend(Some(number).filter(|number| numbers.last() != Some(number)));
            start += len;
        }
        numbers.sort_unstable();
        numbers.dedup();
        (spans, numbers.into_iter().map(|number| self.parts[number as usize]).collect())
    }

    /// Whether a part may have been replaced, or has a twin that would answer much sooner.
    fn is_outdated<R: Remote>(&self, lookup: &Lookup<'_, R>, part: &Located) -> bool {
        let [then, now] = [&self.shelves, &lookup.shelves]
            .map(|shelves| shelves.get(&part.shelf.into()).map_or(&[][..], |it| &it.index));
        let [doubts_then, doubts] = [&self.shelves, &lookup.shelves].map(|shelves| {
            shelves.get(&part.shelf.into()).map(|it| &it.doubted).filter(|it| !it.is_empty())
        });
        let is_better =
            |twin: u16| lookup.delay(twin.into()).beats(lookup.delay(part.link.server.into()));
        (then, doubts_then) != (now, doubts) && !planted!("open-parcel-reads-a-stray")
            || part.twin.is_some_and(is_better) && !planted!("open-parcel-keeps-its-copy")
    }
}

/// Makes the reads that have no outcome. One whose plan is out of date gets none. If we are `choosy`, so
/// does one for which there may be a better plan.
async fn read_once<R: Remote>(
    lookup: &Lookup<'_, R>,
    reads: &mut [RangeRead<'_>],
    outcomes: &mut [Option<Result<(), Failure>>],
    choosy: bool,
) -> Result<(), R::Error> {
    let (mut spans, mut touched) = (vec![Vec::new(); reads.len()], vec![Vec::new(); reads.len()]);
    for (number, (manifest, start, into)) in reads.iter().enumerate() {
        let (plan, end) = (manifest.plan.load(), start + into.len() as u64);
        assert!(end <= manifest.reference.len, "a read must lie inside its parcel");
        if outcomes[number].is_none() {
            let (bytes, parts) = plan.spans(*start..end);
            if !choosy || !parts.iter().any(|part| plan.is_outdated(lookup, part)) {
                (spans[number], touched[number], outcomes[number]) = (bytes, parts, Some(Ok(())));
            }
        }
    }
    check_servers(lookup, &mut touched, outcomes).await?;

    let (mut hurried, mut needed, mut words) =
        (ServerSet::default(), ServerSet::default(), Vec::new());
    for part in touched.iter().flatten() {
        let (server, twin) = (usize::from(part.link.server), part.twin.map(usize::from));
        twin.filter(|_| !lookup.delay(server).is_prompt()).inspect(|&it| lookup.remote.prepare(it));
        let has_other =
            twin.is_some_and(|twin| lookup.delay(twin).may_relieve(lookup.delay(server)));
        *if has_other { &mut hurried } else { &mut needed } |= ServerSet::only(server);
        words.extend(part.words().map(|(address, _)| Span { server, address, len: 8 }));
    }
    let ranges = reads.iter_mut().zip(&spans).zip(&touched).filter(|(_, parts)| !parts.is_empty());
    let pages = Vec::from_iter(ranges.map(|((read, spans), _)| (&spans[..], &mut *read.2)));
    let mut found = vec![0; 8 * words.len()];
    if !pages.is_empty() {
        lookup.remote.read_in_turn(pages, (&words, &mut found), hurried.without(needed)).await?;
    }

    let mut found = &found[..];
    for (parts, outcome) in touched.iter_mut().zip(&mut *outcomes) {
        let sealed = parts.iter().flat_map(Located::words).map(|(_, word)| word);
        let found = found.split_off(..8 * sealed.clone().count()).expect("it has all the words");
        if !sealed.flat_map(u64::to_le_bytes).eq(found.iter().copied()) {
            (*parts, *outcome) = Default::default();
        }
    }
    check_servers(lookup, &mut touched, outcomes).await
}

/// Gives up each range that needs a silent server, or one that has been removed or formatted since the
/// parts were read, so that their addresses mean nothing.
async fn check_servers<R: Remote>(
    lookup: &Lookup<'_, R>,
    touched: &mut [Vec<Located>],
    outcomes: &mut [Option<Result<(), Failure>>],
) -> Result<(), R::Error> {
    let mut formats = BTreeMap::new();
    prepare(lookup.remote, touched.iter().flatten().map(|at| at.link));
    for (parts, outcome) in touched.iter_mut().zip(outcomes) {
        for at in &*parts {
            let server = usize::from(at.link.server);
            if lookup.silent.contains(server) {
                *outcome = Some(Err(Failure::unreachable(server)));
                continue;
            } else if let Entry::Vacant(format) = formats.entry(server) {
                format.insert(layout_of(lookup.remote, server).await?.map(|it| it.format_id));
            }
            if formats.get(&server) != Some(&Some(at.format_id)) {
                *outcome = None;
                break;
            }
        }
        if *outcome != Some(Ok(())) {
            parts.clear();
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests;
