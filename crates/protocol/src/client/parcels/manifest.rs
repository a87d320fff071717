//! Reading a parcel, with READs alone. A reader holds nothing, so its death harms nobody.
//!
//! 1. READ the root's word and body, and then those of the parts that it links to.
//! 2. READ the pages.
//! 3. When those READs have run, READ the words of their parts and of the root again.
//! 4. Check each page against the checksum in its part. A page that fails is read from the part's twin.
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

mod holes;
mod reading;

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use arc_swap::ArcSwap;

use super::lookup::{Finding, Goal, Lookup};
use super::remote::{FoundPart, LEVELS_MAX, Outcomes, Remote, Sought, Span, layout_of, prepare};
use super::{Failure, ParcelError, ParcelRef};
use crate::client::transfer::Delay;
use crate::layout::{Forwardings, Link, Name, PAGE_SIZE, Spot};
use crate::{ServerSet, planted};
use reading::{Damaged, Reading};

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
    forwardings: Arc<Forwardings>,
    /// The root comes first.
    parts: Vec<Located>,
    /// For each position in the parcel, the number of a part and a page's address.
    pages: Vec<(u32, u64)>,
    /// The checksum of each of those pages, unless the parcel is of an earlier format.
    sums: Vec<u32>,
}

/// A part, under the format that it belongs to.
#[derive(Clone, Copy, Debug)]
struct Located {
    link: Link,
    format_id: u64,
    name: Name,
    /// The server of a copy that has not been tried.
    twin: Option<u16>,
    /// The address and the value of its slot's word, and of the first word of its body. That one shows a
    /// mark, and another part whose stamp has come round.
    words: [(u64, u64); 2],
    /// The same for an extended slot's pointer. That slot's next part leaves the old body as it is.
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
        Manifest::load_sound(&Lookup::new(remote, silent), references, &[]).await
    }

    /// The same without the copies that are known to be `damaged`, for each of the first so many parcels.
    async fn load_sound<R: Remote>(
        lookup: &Lookup<'_, R>,
        references: &[ParcelRef],
        damaged: &[Damaged],
    ) -> Outcomes<Manifest, R> {
        let mut trees: Vec<Result<Vec<_>, Failure>> =
            references.iter().map(|_| Ok(Vec::new())).collect();
        let mut wanted = Vec::from_iter(references.iter().map(Sought::roots).enumerate());
        let mut with_holes = Vec::new();
        for level in 0.. {
            for (tree, at) in wanted.iter().filter(|_| level == LEVELS_MAX) {
                trees[*tree] = Err(ParcelError::Corrupt { server: at[0].server() }.into());
            }
            let (owners, mut parts): (Vec<_>, Vec<_>) =
                wanted.drain(..).filter(|(tree, _)| trees[*tree].is_ok()).unzip();
            if parts.is_empty() {
                break;
            }
            let mut lacks = vec![ParcelError::Gone; parts.len()];
            for ((&tree, copies), lack) in owners.iter().zip(&mut parts).zip(&mut lacks) {
                copies.retain(|copy| {
                    let server = damaged.get(tree).and_then(|it| it.get(&copy.name));
                    server.inspect(|&&server| *lack = ParcelError::Corrupt { server }).is_none()
                });
            }
            let findings = lookup.find(&parts, Goal::Whole).await?;
            for ((tree, finding), lack) in owners.into_iter().zip(findings).zip(lacks) {
                let found = finding.and_then(|Finding { mut found, unread, .. }| {
                    Ok((found.pop().ok_or(lack)?, unread.last().map(|it| it.link.server)))
                });
                match (&mut trees[tree], found) {
                    (Err(_), _) => {}
                    (Ok(parts), Ok(found)) => {
                        wanted.extend(found.0.linked().map(|part| (tree, part)));
                        parts.push(found);
                    }
                    (Ok(parts), Err(why)) => {
                        if why == ParcelError::Gone.into() && level > 0 {
                            with_holes.push((tree, parts.swap_remove(0).0));
                        }
                        trees[tree] = Err(why);
                    }
                }
            }
            wanted.sort_unstable();
            wanted.dedup();
        }
        if !with_holes.is_empty() && !planted!("hole-passes-for-an-end") {
            let (owners, roots): (Vec<_>, Vec<_>) = with_holes.into_iter().unzip();
            let failures = Box::pin(holes::explain(lookup.remote, &roots)).await?;
            owners.into_iter().zip(failures).for_each(|(tree, why)| trees[tree] = Err(why));
        }
        let manifest = |(tree, at): (Result<Vec<_>, _>, _)| {
            Manifest::from_parts(at, &tree?, &lookup.forwardings)
        };
        Ok(trees.into_iter().zip(references.iter().copied()).map(manifest).collect())
    }

    /// The root comes first in `found`.
    fn from_parts(
        reference: ParcelRef,
        found: &[(FoundPart, Option<u16>)],
        forwardings: &Arc<Forwardings>,
    ) -> Result<Manifest, Failure> {
        let (mut parts, mut placed) = (Vec::new(), Vec::new());
        for (number, &(ref found @ FoundPart { link, ref layout, ref part, pointer, .. }, twin)) in
            (0..).zip(found)
        {
            let (name, words) = (part.head().name(Spot { link, format: 0 }), found.words());
            let pointer = layout
                .pointer(link.slot)
                .zip(pointer)
                .filter(|_| !crate::planted!("old-body-vouches-for-its-pages"));
            parts.push(Located { link, format_id: layout.format_id, name, twin, words, pointer });
            let sums = part.sums.iter().copied().map(Some).chain(std::iter::repeat(None));
            let pages = part.placed_pages().zip(sums);
            placed.extend(pages.map(|((at, page), sum)| (at, (number, layout.page(page)), sum)));
        }
        placed.sort_unstable_by_key(|(position, ..)| *position);
        let positions = placed.iter().map(|(position, ..)| u64::from(*position));
        if !positions.eq(0..reference.len.div_ceil(PAGE_SIZE as u64)) {
            return Err(ParcelError::Corrupt { server: parts[0].link.server.into() }.into());
        }
        let sums = placed.iter().map(|(.., sum)| *sum).collect::<Option<_>>().unwrap_or_default();
        let pages = placed.into_iter().map(|(_, page, _)| page).collect();
        let plan =
            ArcSwap::from_pointee(Plan { forwardings: forwardings.clone(), parts, pages, sums });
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

    /// Steps 2 to 4: fills `into` from `offset` on.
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

    /// Steps 2 to 4. The buffer of a range that fails may have another holder's bytes.
    async fn read_unscreened<R: Remote>(
        lookup: &Lookup<'_, R>,
        reads: &mut [RangeRead<'_>],
    ) -> Outcomes<(), R> {
        let mut outcomes = vec![None; reads.len()];
        let mut readings = Vec::from_iter(reads.iter().map(Reading::new));
        read_once(lookup, (reads, &mut readings), &mut outcomes, true).await?;
        // This ends, because no copy is found damaged twice.
        let mut may_go_on = true;
        while may_go_on && outcomes.contains(&None) {
            let stale = Vec::from_iter((0..reads.len()).filter(|&at| outcomes[at].is_none()));
            let keys =
                stale.iter().map(|&at| (reads[at].0.reference, readings[at].damaged.clone()));
            let keys = Vec::from_iter(keys);
            let distinct = BTreeSet::from_iter(&keys);
            let (references, damaged): (Vec<_>, Vec<_>) = distinct.iter().copied().cloned().unzip();
            let fresh = Lookup::new(lookup.remote, lookup.silent);
            let loaded = Manifest::load_sound(&fresh, &references, &damaged).await?;
            let loaded = BTreeMap::from_iter(distinct.into_iter().zip(loaded));
            for (at, key) in stale.into_iter().zip(&keys) {
                match &loaded[key] {
                    Ok(fresh) => readings[at].plan = fresh.plan.load_full(),
                    Err(why) => outcomes[at] = Some(Err(*why)),
                }
                // A later read may need the other pages of a damaged copy.
                if outcomes[at].is_none() && readings[at].damaged.is_empty() {
                    reads[at].0.plan.store(readings[at].plan.clone());
                }
            }
            may_go_on = read_once(lookup, (reads, &mut readings), &mut outcomes, false).await?;
        }
        Ok(outcomes.into_iter().map(|it| it.unwrap_or(Err(Failure::MOVING))).collect())
    }
}

impl Plan {
    /// Whether no part of any parcel has moved since the plan was made. Otherwise a pair's twins may be elsewhere.
    fn knows_all_moves(&self, now: &Arc<Forwardings>) -> bool {
        Arc::ptr_eq(&self.forwardings, now)
            || self.forwardings == *now
            || planted!("open-pair-misses-its-twins-move")
            || planted!("open-parcel-reads-a-stray")
    }

    /// Whether a part may have been replaced, or has a twin that would answer much sooner.
    fn is_outdated<R: Remote>(&self, lookup: &Lookup<'_, R>, part: &Located) -> bool {
        let [then, now] = [&self.forwardings, &lookup.forwardings].map(|forwardings| {
            forwardings.get(&part.name.forwarding.into()).map_or(&[][..], |it| &it.index)
        });
        let [doubts_then, doubts] = [&self.forwardings, &lookup.forwardings].map(|forwardings| {
            forwardings
                .get(&part.name.forwarding.into())
                .map(|it| &it.doubted)
                .filter(|it| !it.is_empty())
        });
        let is_better =
            |twin: u16| lookup.delay(twin.into()).beats(lookup.delay(part.link.server.into()));
        (then, doubts_then) != (now, doubts) && !planted!("open-parcel-reads-a-stray")
            || part.twin.is_some_and(is_better) && !planted!("open-parcel-keeps-its-copy")
    }
}

/// Makes the reads that have no outcome. One whose plan is out of date gets none. If we are `choosy`, so
/// does one for which there may be a better plan. So does one that meets a damaged page, and this says whether any has.
async fn read_once<R: Remote>(
    lookup: &Lookup<'_, R>,
    (reads, readings): (&mut [RangeRead<'_>], &mut [Reading]),
    outcomes: &mut [Option<Result<(), Failure>>],
    choosy: bool,
) -> Result<bool, R::Error> {
    let mut touched = vec![Vec::new(); reads.len()];
    for (number, reading) in readings.iter_mut().enumerate() {
        if outcomes[number].is_none() {
            let parts = reading.locate();
            // A plan may have no twin, or its place from before a move, since one copy is enough to make a plan.
            let is_stranded = || {
                parts.iter().any(|part| lookup.delay(part.link.server.into()) == Delay::Silent)
                    && !planted!("open-pair-stays-with-a-silent-copy")
                    && !planted!("open-pair-misses-its-twins-move")
            };
            let is_current = || {
                (reads[number].0.reference.twin.is_none()
                    || reading.plan.knows_all_moves(&lookup.forwardings) && !is_stranded())
                    && !parts.iter().any(|part| reading.plan.is_outdated(lookup, part))
            };
            if !choosy || is_current() {
                (touched[number], outcomes[number]) = (parts, Some(Ok(())));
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
    let ranges = reads.iter_mut().zip(&mut *readings).zip(&touched);
    let ranges = ranges.filter(|(_, parts)| !parts.is_empty());
    let pages = Vec::from_iter(ranges.flat_map(|((read, reading), _)| reading.reads(read.2)));
    let mut found = vec![0; 8 * words.len()];
    if !words.is_empty() {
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
    check_servers(lookup, &mut touched, outcomes).await?;

    let mut has_met_damage = false;
    for number in (0..reads.len()).filter(|&number| !touched[number].is_empty()) {
        if !readings[number].check(reads[number].2) {
            (outcomes[number], has_met_damage) = (None, true);
        }
    }
    Ok(has_met_damage)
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
