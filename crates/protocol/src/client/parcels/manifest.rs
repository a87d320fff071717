//! Reading a parcel, with READs alone. A reader holds nothing, so its death harms nobody.
//!
//! 1. READ the root's word and body, and then those of the parts that it links to.
//! 2. READ the pages.
//! 3. When those READs have run, READ the words of their parts and of the root again.
//!
//! A page leaves a part only after a free has changed that part's word, and the word comes back
//! only if that free was never committed. So if step 3 finds the words unchanged, step 2 read the
//! sealed bytes. Until then the bytes count for nothing.
//!
//! Each step is made for all the parcels of a call together, so their number adds no round trip.
//!
//! The root is what makes a parcel exist. Once a group has ended on the root's server, no free can
//! find the parts on other servers, and those parts may outlast a free that has succeeded.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use super::{Failure, ParcelError, ParcelRef, Source};
use crate::layout::{Layout, Link, PAGE_SIZE, Part, Slot, SlotState};
use crate::{SERVERS_MAX, ServerSet};

/// No parcel has more levels of links than this, since that many would name more pages than exist.
pub(super) const LEVELS_MAX: usize = 6;

/// Bytes of one server's region.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Span {
    /// The server.
    pub server: usize,
    /// Where they start.
    pub address: u64,
    /// How many they are.
    pub len: usize,
}

/// Spans, and a buffer whose consecutive parts they fill.
pub type Reads<'a> = (&'a [Span], &'a mut [u8]);

/// A parcel, an offset in it, and the buffer that is to be filled from there on.
pub type RangeRead<'a> = (&'a Manifest, u64, &'a mut [u8]);

/// How a call has ended for each of its parcels. The outer error is that of a failed READ.
pub type Outcomes<T, R> = Result<Vec<Result<T, Failure>>, <R as Remote>::Error>;

/// A server's answer that it lacks some parts.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Denial {
    /// The server.
    pub server: usize,
    /// The format under which the parts were read, or `None` if the server [is absent](Remote::is_absent).
    pub(super) format_id: Option<u64>,
    pub(super) sources: BTreeSet<Source>,
}

/// A way to READ from all servers.
pub trait Remote {
    /// Why a READ fails.
    type Error: From<Failure>;

    /// Hears that a server is about to be read, so that the ways to many servers can open together.
    fn prepare(&self, _server: usize) {}

    /// Whether no part is on a server, because the pool has no such server or has drained it.
    fn is_absent(&self, server: usize) -> impl Future<Output = Result<bool, Self::Error>>;

    /// Fails unless a server's node may say that parts are gone. One that has restarted must catch up
    /// first, and one that was only paused may have a successor of which it knows nothing.
    fn expect_current(&self, _denial: &Denial) -> impl Future<Output = Result<(), Self::Error>> {
        async { Ok(()) }
    }

    /// The layout that a server has now.
    fn layout(&self, server: usize) -> impl Future<Output = Result<Layout, Self::Error>>;

    /// Fills consecutive parts of `into` from the spans, in any order. It ends only when every READ
    /// has completed.
    fn read(
        &self,
        spans: &[Span],
        into: &mut [u8],
    ) -> impl Future<Output = Result<(), Self::Error>>;

    /// Makes some reads, and then one more. On each server, that one runs only after the others. A
    /// transport that keeps its READs in order can do all of this in one round trip.
    fn read_in_turn(
        &self,
        first: Vec<Reads<'_>>,
        last: Reads<'_>,
    ) -> impl Future<Output = Result<(), Self::Error>> {
        async move {
            for (spans, into) in first {
                self.read(spans, into).await?;
            }
            self.read(last.0, last.1).await
        }
    }
}

/// Which pages make up a parcel. This never changes, so one manifest serves any number of reads.
#[derive(Clone, Debug)]
pub struct Manifest {
    reference: ParcelRef,
    key: Vec<u8>,
    /// The root comes first.
    parts: Vec<Located>,
    /// For each position in the parcel, the number of a part and a page's address.
    pages: Vec<(u32, u64)>,
}

/// Where a part's word and nonce are, under the format that the part belongs to.
#[derive(Clone, Copy, Debug)]
struct Located {
    link: Link,
    format_id: u64,
    word: u64,
    body: u64,
}

/// A part that was read.
pub(super) struct FoundPart {
    pub link: Link,
    pub layout: Layout,
    /// FULL, unless somebody has begun to free the part.
    pub state: SlotState,
    pub part: Part,
}

impl FoundPart {
    /// The parts that this part links to. A part is looked for under the same kind of name as a parcel.
    pub fn linked(&self) -> impl Iterator<Item = ParcelRef> {
        let Part { nonce, len, ref links, .. } = self.part;
        let source = Source::LinkOn(self.link.server);
        links.iter().map(move |&root| ParcelRef { root, nonce, len, source })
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
        let mut trees: Vec<Result<Vec<FoundPart>, Failure>> =
            references.iter().map(|_| Ok(Vec::new())).collect();
        let mut wanted: Vec<(usize, ParcelRef)> = references.iter().copied().enumerate().collect();
        for level in 0.. {
            for (tree, at) in &wanted {
                let server = usize::from(at.root.server);
                if level == LEVELS_MAX {
                    trees[*tree] = Err(ParcelError::Corrupt { server }.into());
                } else if silent.contains(server) {
                    trees[*tree] = Err(Failure::unreachable(server));
                }
            }
            let (owners, parts): (Vec<_>, Vec<_>) =
                wanted.drain(..).filter(|(tree, _)| trees[*tree].is_ok()).unzip();
            if parts.is_empty() {
                break;
            }
            for (tree, found) in owners.into_iter().zip(read_parts(remote, &parts).await?) {
                match (&mut trees[tree], found) {
                    (Err(_), _) => {}
                    (Ok(parts), Ok(found)) if found.state == SlotState::Full => {
                        wanted.extend(found.linked().map(|part| (tree, part)));
                        parts.push(found);
                    }
                    (tree, found) => *tree = Err(found.err().unwrap_or(ParcelError::Gone).into()),
                }
            }
            wanted.sort_unstable();
            wanted.dedup();
        }
        let manifest = |(tree, at): (Result<Vec<_>, _>, _)| Manifest::from_parts(at, &tree?);
        Ok(trees.into_iter().zip(references.iter().copied()).map(manifest).collect())
    }

    /// The root comes first in `found`.
    fn from_parts(reference: ParcelRef, found: &[FoundPart]) -> Result<Manifest, Failure> {
        let (mut parts, mut placed) = (Vec::new(), Vec::new());
        for (number, FoundPart { link, layout, part, .. }) in (0..).zip(found) {
            let (word, body) = (layout.slot(link.slot), layout.part(link.slot));
            parts.push(Located { link: *link, format_id: layout.format_id, word, body });
            placed.extend(part.placed_pages().map(|(at, page)| (at, (number, layout.page(page)))));
        }
        placed.sort_unstable_by_key(|(position, _)| *position);
        let positions = placed.iter().map(|(position, _)| u64::from(*position));
        let is_complete = positions.eq(0..reference.len.div_ceil(PAGE_SIZE as u64));
        match &found[0].part.key {
            Some(key) if is_complete => {
                let pages = placed.into_iter().map(|(_, page)| page).collect();
                Ok(Manifest { reference, key: key.clone(), parts, pages })
            }
            Some(_) => Err(ParcelError::Corrupt { server: reference.root.server.into() }.into()),
            None => Err(ParcelError::Gone.into()),
        }
    }

    /// The parcel's reference.
    pub fn reference(&self) -> ParcelRef {
        self.reference
    }

    /// The key that the parcel was sealed with.
    pub fn key(&self) -> &[u8] {
        &self.key
    }

    /// The server of each of the parcel's parts.
    pub fn servers(&self) -> impl Iterator<Item = usize> {
        self.parts.iter().map(|part| part.link.server.into())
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
        let outcomes = Manifest::read_unscreened(remote, reads, silent).await;
        for (number, (_, _, into)) in reads.iter_mut().enumerate() {
            if !outcomes.as_ref().is_ok_and(|all| all[number].is_ok()) {
                into.fill(0);
            }
        }
        outcomes
    }

    /// Steps 2 and 3. The buffer of a range that fails may have another holder's bytes.
    async fn read_unscreened<R: Remote>(
        remote: &R,
        reads: &mut [RangeRead<'_>],
        silent: ServerSet,
    ) -> Outcomes<(), R> {
        let (spans, touched): (Vec<_>, Vec<_>) = reads
            .iter()
            .map(|(at, start, into)| at.spans(*start..start + into.len() as u64))
            .unzip();
        let mut outcomes = vec![Ok(()); reads.len()];
        check_servers(remote, &touched, silent, &mut outcomes).await?;

        // The nonces are read too, because a manifest may be kept while a stamp comes round.
        let word = |at: &Located, address| Span { server: at.link.server.into(), address, len: 8 };
        let (mut pages, mut words) = (Vec::new(), Vec::new());
        for (number, (_, _, into)) in reads.iter_mut().enumerate() {
            if outcomes[number].is_ok() {
                pages.push((&spans[number][..], &mut **into));
                let pair = |at: &Located| [word(at, at.word), word(at, at.body + Part::NONCE_AT)];
                words.extend(touched[number].iter().flat_map(pair));
            }
        }
        let mut found = vec![0; 8 * words.len()];
        remote.read_in_turn(pages, (&words, &mut found)).await?;

        let (mut found, mut doubts) = (&found[..], Vec::new());
        let ranges = outcomes.iter_mut().zip(&touched).zip(&*reads).enumerate();
        for (number, ((outcome, touched), (manifest, ..))) in ranges {
            if outcome.is_ok() {
                let nonce = manifest.reference.nonce;
                let sealed = touched.iter().flat_map(|at| [at.link.sealed().word(), nonce]);
                let found = found.split_off(..16 * touched.len()).expect("it has all the words");
                if !sealed.flat_map(u64::to_le_bytes).eq(found.iter().copied()) {
                    *outcome = Err(ParcelError::Gone.into());
                    let is_sealed = |(at, pair): (&Located, &[u8])| {
                        pair[..8] == at.link.sealed().word().to_le_bytes()
                    };
                    let are_sealed = touched.iter().zip(found.chunks(16)).all(is_sealed);
                    doubts.extend(are_sealed.then_some((number, manifest.reference)));
                }
            }
        }
        // Another nonce under the same word is a later parcel's, or damage. Only the checksum can tell.
        let (numbers, references): (Vec<_>, Vec<_>) = doubts.into_iter().unzip();
        let loaded = Manifest::load_all(remote, &references, silent).await?;
        for (number, outcome) in numbers.into_iter().zip(loaded) {
            if let Err(damage @ Failure::Parcel(ParcelError::Corrupt { .. })) = outcome {
                outcomes[number] = Err(damage);
            }
        }
        check_servers(remote, &touched, silent, &mut outcomes).await.map(|()| outcomes)
    }

    /// Where some of the parcel's bytes are, and the parts that hold them, after the root.
    fn spans(&self, Range { mut start, end }: Range<u64>) -> (Vec<Span>, Vec<Located>) {
        assert!(end <= self.reference.len, "a read must lie inside its parcel");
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
}

/// Fails each range that needs a silent server, or one that has been removed or formatted since the
/// parts were read, so that their addresses mean nothing.
async fn check_servers<R: Remote>(
    remote: &R,
    touched: &[Vec<Located>],
    silent: ServerSet,
    outcomes: &mut [Result<(), Failure>],
) -> Result<(), R::Error> {
    let mut formats = BTreeMap::new();
    prepare(remote, touched.iter().flatten().map(|at| at.link));
    for (parts, outcome) in touched.iter().zip(outcomes).filter(|(_, outcome)| outcome.is_ok()) {
        for at in parts {
            let server = usize::from(at.link.server);
            if silent.contains(server) {
                *outcome = Err(Failure::unreachable(server));
                continue;
            } else if let Entry::Vacant(format) = formats.entry(server) {
                format.insert(layout_of(remote, server).await?.map(|it| it.format_id));
            }
            if formats.get(&server) != Some(&Some(at.format_id)) {
                *outcome = Err(ParcelError::Gone.into());
                break;
            }
        }
    }
    Ok(())
}

fn prepare(remote: &impl Remote, links: impl Iterator<Item = Link>) {
    let servers = links.map(|link| usize::from(link.server)).filter(|&server| server < SERVERS_MAX);
    ServerSet::from_iter(servers).iter().for_each(|server| remote.prepare(server));
}

/// A server's layout, or `None` if the pool has no such server.
async fn layout_of<R: Remote>(remote: &R, server: usize) -> Result<Option<Layout>, R::Error> {
    match remote.is_absent(server).await? {
        true => Ok(None),
        false => remote.layout(server).await.map(Some),
    }
}

/// Reads parts. Each is found, gone or corrupt.
pub(super) async fn read_parts<R: Remote>(
    remote: &R,
    wanted: &[ParcelRef],
) -> Result<Vec<Result<FoundPart, ParcelError>>, R::Error> {
    let (mut spans, mut plausible, mut layouts) = (Vec::new(), Vec::new(), BTreeMap::new());
    prepare(remote, wanted.iter().map(|at| at.root));
    for (number, at) in wanted.iter().enumerate() {
        let (server, slot) = (usize::from(at.root.server), at.root.slot);
        if server < SERVERS_MAX && !layouts.contains_key(&server) {
            layouts.insert(server, layout_of(remote, server).await?);
        }
        if let Some(&Some(layout)) = layouts.get(&server)
            && layout.table().contains(&slot)
        {
            spans.push(Span { server, address: layout.slot(slot), len: 8 });
            spans.push(Span { server, address: layout.part(slot), len: Part::LEN });
            plausible.push((number, layout));
        }
    }
    // A layout may be that of a server which has been replaced. Only a READ waits for the new one.
    for (&server, layout) in &layouts {
        let is_read = spans.iter().any(|span| span.server == server);
        let probe = layout.map(|layout| Span { server, address: layout.slot(0), len: 8 });
        spans.extend(probe.filter(|_| !is_read));
    }
    let mut bytes = vec![0; spans.iter().map(|span| span.len).sum()];
    remote.read(&spans, &mut bytes).await?;

    let mut found: Vec<_> = wanted.iter().map(|_| Err(ParcelError::Gone)).collect();
    for ((number, layout), bytes) in plausible.into_iter().zip(bytes.chunks(8 + Part::LEN)) {
        let (word, body) = bytes.split_first_chunk().expect("each chunk starts with a word");
        let (word, at) = (Slot::from_word(u64::from_le_bytes(*word)), wanted[number]);
        let link = at.root;
        let has_part = matches!(word.state, SlotState::Full | SlotState::Taking(_));
        if !has_part || word.stamp != link.sealed().stamp {
            continue;
        }
        match layout.decode_part(link.slot, word.stamp, body) {
            Some(part) if (part.nonce, part.len) == (at.nonce, at.len) => {
                found[number] = Ok(FoundPart { link, layout, state: word.state, part });
            }
            Some(_) => {}
            None if is_damaged(remote, link, &layout).await? => {
                found[number] = Err(ParcelError::Corrupt { server: link.server.into() });
            }
            None => {}
        }
    }
    for (&server, used) in &layouts {
        let failed = wanted.iter().zip(&found).filter(|(_, found)| found.is_err());
        let here = failed.filter(|(at, _)| usize::from(at.root.server) == server);
        let sources = BTreeSet::from_iter(here.map(|(at, _)| at.source));
        if sources.is_empty() {
            continue;
        }
        let format_id = used.map(|it| it.format_id);
        let verdict = remote.expect_current(&Denial { server, format_id, sources }).await;
        // The READs may have waited for a session with a later format, under which the parts do exist.
        if layout_of(remote, server).await?.map(|now| now.format_id) != format_id {
            return Box::pin(read_parts(remote, wanted)).await;
        }
        verdict?;
    }
    Ok(found)
}

/// Whether a body fails its checksum while its slot stays sealed. Call this after the slot's word
/// has been read.
///
/// The first READ of the body proves nothing, because it may have run before the READ of the word.
/// A stale reference can then meet another part that is being sealed under the same stamp.
async fn is_damaged<R: Remote>(remote: &R, link: Link, layout: &Layout) -> Result<bool, R::Error> {
    let span = |address, len| [Span { server: link.server.into(), address, len }];
    let (body_at, word_at) =
        (span(layout.part(link.slot), Part::LEN), span(layout.slot(link.slot), 8));
    let (mut body, mut word, sealed) = (vec![0; Part::LEN], [0; 8], link.sealed());
    remote.read_in_turn(vec![(&body_at, &mut body)], (&word_at, &mut word)).await?;
    Ok(u64::from_le_bytes(word) == sealed.word()
        && layout.decode_part(link.slot, sealed.stamp, &body).is_none())
}

#[cfg(test)]
mod tests {
    use std::cell::{Cell, RefCell};

    use futures_util::FutureExt;

    use super::*;
    use crate::layout::{Geometry, Stamp};

    const LEN: u64 = PAGE_SIZE as u64;

    /// Servers whose memory is zero, except where something was stored.
    #[derive(Default)]
    struct Servers {
        stored: RefCell<BTreeMap<(usize, u64), Vec<u8>>>,
        /// How many of the next READs of a body are torn.
        torn_reads: Cell<u32>,
        round_trips: Cell<u32>,
        /// Whether the first answer about a layout is that of an earlier format.
        is_layout_stale: Cell<bool>,
        /// The layout of a server that has been replaced, which is given until the first READ.
        replaced: Cell<Option<Layout>>,
    }

    fn layout() -> Layout {
        Layout::new(Geometry::new(4096), 7)
    }

    fn reference(root: Link, nonce: u64) -> ParcelRef {
        ParcelRef { root, nonce, len: LEN, source: Source::format(layout().format_id) }
    }

    impl Servers {
        fn seal(&self, server: u16, part: &Part) -> Link {
            let link = Link { server, slot: layout().table().start, stamp: 0 };
            let body = layout().encode_part(link.slot, Stamp(0), part);
            self.store(link, layout().part(link.slot), &body);
            self.store(link, layout().part(link.slot) + Part::NONCE_AT, &part.nonce.to_le_bytes());
            self.store(link, layout().slot(link.slot), &link.sealed().word().to_le_bytes());
            link
        }

        fn store(&self, link: Link, address: u64, bytes: &[u8]) {
            self.stored.borrow_mut().insert((link.server.into(), address), bytes.to_vec());
        }

        fn load(&self, root: Link, nonce: u64) -> Result<Manifest, Failure> {
            Manifest::load(self, reference(root, nonce)).now_or_never().unwrap()
        }
    }

    impl Remote for Servers {
        type Error = Failure;

        async fn is_absent(&self, _: usize) -> Result<bool, Failure> {
            Ok(false)
        }

        async fn layout(&self, _: usize) -> Result<Layout, Failure> {
            Ok(if self.is_layout_stale.take() {
                Layout::new(layout().geometry, 6)
            } else {
                self.replaced.get().unwrap_or(layout())
            })
        }

        async fn read_in_turn(
            &self,
            first: Vec<Reads<'_>>,
            last: Reads<'_>,
        ) -> Result<(), Failure> {
            let before = self.round_trips.get();
            for (spans, into) in first.into_iter().chain([(last.0, &mut *last.1)]) {
                self.read(spans, into).await?;
            }
            self.round_trips.set(before + 1);
            Ok(())
        }

        async fn read(&self, spans: &[Span], mut into: &mut [u8]) -> Result<(), Failure> {
            self.round_trips.update(|count| count + 1);
            for span in spans {
                self.replaced.take();
                let bytes = into.split_off_mut(..span.len).unwrap();
                if let Some(stored) = self.stored.borrow().get(&(span.server, span.address)) {
                    bytes[..stored.len()].copy_from_slice(stored);
                }
                if span.len == Part::LEN && self.torn_reads.get() > 0 {
                    self.torn_reads.update(|left| left - 1);
                    bytes[0] ^= 1;
                }
            }
            Ok(())
        }
    }

    /// A parcel of one page on server 1, whose root is on server 0. Gives the root.
    fn seal_across(servers: &Servers, nonce: u64) -> Link {
        let mut leaf = Part::new(nonce, LEN, &[]);
        leaf.push(0, 3);
        let links = [servers.seal(1, &leaf)];
        let mut root = Part::new(nonce, LEN, &links);
        root.key = Some(Vec::new());
        servers.seal(0, &root)
    }

    #[test]
    fn an_open_parcel_is_gone_with_its_root() {
        let servers = Servers::default();
        let root = seal_across(&servers, 1);
        let manifest = servers.load(root, 1).unwrap();
        let read = || manifest.read(&servers, 0, &mut [0; 8]).now_or_never().unwrap();
        assert_eq!(read(), Ok(()));
        servers.store(root, layout().slot(root.slot), &[0; 8]);
        assert_eq!(read(), Err(ParcelError::Gone.into()));
    }

    #[test]
    fn a_stale_reference_is_gone_even_if_its_read_of_the_next_part_is_torn() {
        let servers = Servers::default();
        let root = seal_across(&servers, 2);
        servers.torn_reads.set(1);
        assert_eq!(servers.load(root, 1).err(), Some(ParcelError::Gone.into()));
        servers.torn_reads.set(u32::MAX);
        assert_eq!(servers.load(root, 2).err(), Some(ParcelError::Corrupt { server: 0 }.into()));
    }

    #[test]
    fn a_part_of_a_later_format_under_the_same_stamp_is_not_corrupt() {
        let servers = Servers::default();
        let root = seal_across(&servers, 2);
        servers.is_layout_stale.set(true);
        assert_eq!(servers.load(root, 1).err(), Some(ParcelError::Gone.into()));
    }

    #[test]
    fn a_part_of_a_later_format_is_found_by_a_call_that_began_under_the_earlier_format() {
        let servers = Servers::default();
        let root = seal_across(&servers, 2);
        servers.is_layout_stale.set(true);
        assert!(servers.load(root, 2).is_ok());
    }

    #[test]
    fn a_part_is_found_in_a_slot_that_the_replaced_server_did_not_have() {
        let (servers, replaced) = (Servers::default(), Layout::new(Geometry::new(1 << 20), 6));
        let root = seal_across(&servers, 2);
        assert!(!replaced.table().contains(&root.slot));
        servers.replaced.set(Some(replaced));
        assert!(servers.load(root, 2).is_ok());
    }

    #[test]
    fn many_parcels_share_their_round_trips_and_fail_one_by_one() {
        let servers = Servers::default();
        let across = reference(seal_across(&servers, 99), 99);
        let small = (2..30).map(|server| {
            let mut part = Part::new(server.into(), LEN, &[]);
            (part.key, _) = (Some(Vec::new()), part.push(0, 5));
            let root = servers.seal(server, &part);
            servers.store(root, layout().page(5) + 9, &[server as u8; 4]);
            reference(root, server.into())
        });
        let references: Vec<_> =
            [across, ParcelRef { nonce: 1, ..across }].into_iter().chain(small).collect();
        let load = |silent| Manifest::load_all(&servers, &references, silent).now_or_never();
        let errors = load(ServerSet::only(1)).unwrap().unwrap().into_iter().filter_map(Result::err);
        assert!(errors.eq([Failure::unreachable(1), ParcelError::Gone.into()]));
        assert_eq!(servers.round_trips.take(), 1);

        let manifests = load(ServerSet::default()).unwrap().unwrap().split_off(2);
        assert_eq!(servers.round_trips.take(), 2);
        servers.store(references[4].root, layout().slot(references[4].root.slot), &[0; 8]);
        let mut buffers = [[1; 4]; 28];
        let reads = manifests.iter().flatten().zip(&mut buffers);
        let mut reads: Vec<_> = reads.map(|(at, into)| (at, 9, &mut into[..])).collect();
        let outcomes =
            Manifest::read_all(&servers, &mut reads, ServerSet::only(3)).now_or_never().unwrap();
        assert_eq!(servers.round_trips.take(), 1);
        for ((server, outcome), bytes) in (2..).zip(outcomes.unwrap()).zip(buffers) {
            let expected = match server {
                3 => (Err(Failure::unreachable(3)), [0; 4]),
                4 => (Err(ParcelError::Gone.into()), [0; 4]),
                _ => (Ok(()), [server; 4]),
            };
            assert_eq!((outcome, bytes), expected);
        }
    }
}
