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
//! The root is what makes a parcel exist. Once a group has ended on the root's server, no free can
//! find the parts on other servers, and those parts may outlast a free that has succeeded.

use std::ops::Range;

use super::{ParcelError, ParcelRef};
use crate::cache::SERVERS_MAX;
use crate::layout::{Layout, Link, PAGE_SIZE, Part, Slot, SlotState};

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

/// A way to READ from all servers.
pub trait Remote {
    /// Why a READ fails.
    type Error: From<ParcelError>;

    /// Whether the pool has no such server, so that no part is on it.
    fn is_absent(&self, server: usize) -> impl Future<Output = Result<bool, Self::Error>>;

    /// The layout that a server has now.
    fn layout(&self, server: usize) -> impl Future<Output = Result<Layout, Self::Error>>;

    /// Fills consecutive parts of `into` from the spans, in any order. It ends only when every READ
    /// has completed.
    fn read(
        &self,
        spans: &[Span],
        into: &mut [u8],
    ) -> impl Future<Output = Result<(), Self::Error>>;

    /// Makes two reads. On each server, the second runs only after the first. A transport that keeps
    /// its READs in order can do that in one round trip.
    fn read_in_turn(
        &self,
        first: Reads<'_>,
        second: Reads<'_>,
    ) -> impl Future<Output = Result<(), Self::Error>> {
        async move {
            self.read(first.0, first.1).await?;
            self.read(second.0, second.1).await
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
pub(super) struct Found {
    pub link: Link,
    pub layout: Layout,
    /// FULL, unless somebody has begun to free the part.
    pub state: SlotState,
    pub part: Part,
}

impl Found {
    /// The parts that this part links to. A part is looked for under the same kind of name as a parcel.
    pub fn linked(&self) -> impl Iterator<Item = ParcelRef> {
        let Part { nonce, len, ref links, .. } = self.part;
        links.iter().map(move |&root| ParcelRef { root, nonce, len })
    }
}

impl Manifest {
    /// Step 1.
    ///
    /// # Errors
    ///
    /// The parcel is gone or corrupt, or a READ has failed.
    pub async fn load<R: Remote>(remote: &R, reference: ParcelRef) -> Result<Manifest, R::Error> {
        let (levels, is_whole) = walk(remote, &[reference]).await?;
        let found = || levels.iter().flatten();
        if !is_whole || found().any(|at| at.state != SlotState::Full) {
            return Err(ParcelError::Gone.into());
        }
        let (mut parts, mut placed) = (Vec::new(), Vec::new());
        for (number, Found { link, layout, part, .. }) in (0..).zip(found()) {
            let (word, body) = (layout.slot(link.slot), layout.part(link.slot));
            parts.push(Located { link: *link, format_id: layout.format_id, word, body });
            placed.extend(part.placed_pages().map(|(at, page)| (at, (number, layout.page(page)))));
        }
        placed.sort_unstable_by_key(|(position, _)| *position);
        let positions = placed.iter().map(|(position, _)| u64::from(*position));
        let is_complete = positions.eq(0..reference.len.div_ceil(PAGE_SIZE as u64));
        match &levels[0][0].part.key {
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
        let (spans, touched) = self.spans(offset..offset + into.len() as u64);
        // The nonces are read too, because a manifest may be kept while a stamp comes round.
        let word = |at: &Located, address| Span { server: at.link.server.into(), address, len: 8 };
        let words =
            touched.iter().flat_map(|at| [word(at, at.word), word(at, at.body + Part::NONCE_AT)]);
        let sealed = touched.iter().flat_map(|at| [at.link.sealed().word(), self.reference.nonce]);
        let (words, mut found): (Vec<_>, _) = (words.collect(), vec![0; 16 * touched.len()]);
        let steps = async {
            check_formats(remote, &touched).await?;
            remote.read_in_turn((&spans, into), (&words, &mut found)).await?;
            if !sealed.flat_map(u64::to_le_bytes).eq(found) {
                return Err(ParcelError::Gone.into());
            }
            check_formats(remote, &touched).await
        };
        steps.await.inspect_err(|_| into.fill(0))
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

/// Fails if a server has been removed or formatted since the parts were read, so that their
/// addresses mean nothing.
async fn check_formats<R: Remote>(remote: &R, parts: &[Located]) -> Result<(), R::Error> {
    for at in parts {
        let server = at.link.server.into();
        if remote.is_absent(server).await? || remote.layout(server).await?.format_id != at.format_id
        {
            return Err(ParcelError::Gone.into());
        }
    }
    Ok(())
}

/// Reads what is left of some parcels, level by level from their roots, and says whether that is all.
async fn walk<R: Remote>(
    remote: &R,
    references: &[ParcelRef],
) -> Result<(Vec<Vec<Found>>, bool), R::Error> {
    let (mut wanted, mut levels, mut is_whole) = (references.to_vec(), Vec::new(), true);
    while let Some(first) = wanted.first() {
        if levels.len() == LEVELS_MAX {
            return Err(ParcelError::Corrupt { server: first.root.server.into() }.into());
        }
        let level = read_parts(remote, &wanted).await?;
        is_whole &= level.len() == wanted.len();
        wanted = level.iter().flat_map(Found::linked).collect();
        wanted.sort_unstable();
        wanted.dedup();
        levels.push(level);
    }
    Ok((levels, is_whole))
}

/// Reads those of the parts that exist.
pub(super) async fn read_parts<R: Remote>(
    remote: &R,
    wanted: &[ParcelRef],
) -> Result<Vec<Found>, R::Error> {
    let (mut spans, mut plausible, mut is_absent) = (Vec::new(), Vec::new(), [false; SERVERS_MAX]);
    for at in wanted.iter().filter(|at| usize::from(at.root.server) < SERVERS_MAX) {
        let (server, slot) = (usize::from(at.root.server), at.root.slot);
        if is_absent[server] || remote.is_absent(server).await? {
            is_absent[server] = true;
            continue;
        }
        let layout = remote.layout(server).await?;
        if layout.table().contains(&slot) {
            spans.push(Span { server, address: layout.slot(slot), len: 8 });
            spans.push(Span { server, address: layout.part(slot), len: Part::LEN });
            plausible.push((at, layout));
        }
    }
    let mut bytes = vec![0; plausible.len() * (8 + Part::LEN)];
    remote.read(&spans, &mut bytes).await?;

    let mut found = Vec::new();
    for ((at, layout), bytes) in plausible.into_iter().zip(bytes.chunks(8 + Part::LEN)) {
        let (word, body) = bytes.split_first_chunk().expect("each chunk starts with a word");
        let (word, link) = (Slot::from_word(u64::from_le_bytes(*word)), at.root);
        let has_part = matches!(word.state, SlotState::Full | SlotState::Taking(_));
        if !has_part || word.stamp != link.sealed().stamp {
            continue;
        }
        match layout.decode_part(link.slot, word.stamp, body) {
            Some(part) if (part.nonce, part.len) == (at.nonce, at.len) => {
                found.push(Found { link, layout, state: word.state, part });
            }
            Some(_) => {}
            None if is_damaged(remote, link, &layout).await? => {
                return Err(ParcelError::Corrupt { server: link.server.into() }.into());
            }
            None => {}
        }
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
    remote.read_in_turn((&body_at, &mut body), (&word_at, &mut word)).await?;
    Ok(u64::from_le_bytes(word) == sealed.word()
        && layout.decode_part(link.slot, sealed.stamp, &body).is_none())
}

#[cfg(test)]
mod tests {
    use std::cell::{Cell, RefCell};
    use std::collections::BTreeMap;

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
    }

    fn layout() -> Layout {
        Layout::new(Geometry::new(4096), 7)
    }

    impl Servers {
        fn seal(&self, server: u8, part: &Part) -> Link {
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

        fn load(&self, root: Link, nonce: u64) -> Result<Manifest, ParcelError> {
            Manifest::load(self, ParcelRef { root, nonce, len: LEN }).now_or_never().unwrap()
        }
    }

    impl Remote for Servers {
        type Error = ParcelError;

        async fn is_absent(&self, _: usize) -> Result<bool, ParcelError> {
            Ok(false)
        }

        async fn layout(&self, _: usize) -> Result<Layout, ParcelError> {
            Ok(layout())
        }

        async fn read(&self, spans: &[Span], mut into: &mut [u8]) -> Result<(), ParcelError> {
            for span in spans {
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
        assert_eq!(read(), Err(ParcelError::Gone));
    }

    #[test]
    fn a_stale_reference_is_gone_even_if_its_read_of_the_next_part_is_torn() {
        let servers = Servers::default();
        let root = seal_across(&servers, 2);
        servers.torn_reads.set(1);
        assert_eq!(servers.load(root, 1).err(), Some(ParcelError::Gone));
        servers.torn_reads.set(u32::MAX);
        assert_eq!(servers.load(root, 2).err(), Some(ParcelError::Corrupt { server: 0 }));
    }
}
