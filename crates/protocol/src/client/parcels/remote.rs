//! Reading parts at known places, through any way to the servers.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use smallvec::SmallVec;

use super::{Failure, ParcelRef};
use crate::client::transfer::Delay;
use crate::layout::{
    Forwardings, GroupId, Head, Layout, Link, Name, Part, Slot, SlotState, Spot, Stamp,
};
use crate::{SERVERS_MAX, ServerSet, planted};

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

/// How a call has ended for each of its parcels. The outer error is that of a failed READ.
pub type Outcomes<T, R> = Result<Vec<Result<T, Failure>>, <R as Remote>::Error>;

/// The forwardings by which some parts were looked up.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Premise {
    pub forwardings: Arc<Forwardings>,
    pub numbers: BTreeSet<usize>,
}

impl Premise {
    /// Fails if a part may be elsewhere according to these forwardings.
    pub fn expect_in(&self, now: &Forwardings) -> Result<(), Failure> {
        let holds = |number| {
            let is_moving = now.get(number).is_some_and(|it| it.is_moving);
            (now.get(number) == self.forwardings.get(number) || planted!("moved-part-is-gone"))
                && (!is_moving || planted!("free-passes-a-move"))
        };
        self.numbers.iter().all(holds).then_some(()).ok_or(Failure::MOVING)
    }
}

/// A server's answer that it lacks some parts.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Denial {
    /// The server.
    pub server: usize,
    /// The format under which the parts were read, or `None` if the server [is absent](Remote::is_absent).
    pub(super) format_id: Option<u64>,
    pub(super) sources: BTreeSet<Source>,
    pub(super) premise: Premise,
}

/// A way to READ from all servers.
pub trait Remote {
    /// Why a READ fails.
    type Error: From<Failure>;

    /// Hears that a server is about to be read, so that the ways to many servers can open together.
    fn prepare(&self, _server: usize) {}

    /// The forwardings of the newest map that is at hand.
    fn forwardings(&self) -> Arc<Forwardings>;

    /// How soon a server is likely to answer.
    fn delay(&self, _server: usize) -> Delay {
        Delay::Prompt(Duration::ZERO)
    }

    /// Whether no part is on a server, because the pool has no such server or has drained it.
    fn is_absent(&self, server: usize) -> impl Future<Output = Result<bool, Self::Error>>;

    /// Fails unless a server's node may say that parts are gone. One that has restarted must catch up
    /// first, and one that was only paused may have a successor of which it knows nothing. This
    /// also fails if that server's map, read now, shows that the parts may have moved.
    fn expect_current(&self, _denial: &Denial) -> impl Future<Output = Result<(), Self::Error>> {
        async { Ok(()) }
    }

    /// Whether the wardens say that a group lives.
    fn group_lives(&self, _group: GroupId) -> impl Future<Output = Result<bool, Failure>> {
        async { Ok(true) }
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
    /// transport that keeps its READs in order can do all of this in one round trip. A server that is
    /// `hurried` has nothing that another lacks, so it may count as unreachable as soon as it is late.
    fn read_in_turn(
        &self,
        first: Vec<Reads<'_>>,
        last: Reads<'_>,
        _hurried: ServerSet,
    ) -> impl Future<Output = Result<(), Self::Error>> {
        async move {
            for (spans, into) in first {
                self.read(spans, into).await?;
            }
            self.read(last.0, last.1).await
        }
    }
}

/// What shows that the node which lacks a part is not an earlier holder of its server's number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Source {
    /// The part was sealed under a format with this hash.
    Format(u16),
    /// A part on this server links to the part, and was sealed after it.
    LinkOn(u16),
    /// This client has sealed or seen the part, and so refuses every earlier format.
    Own,
}

/// One copy of a part, and where it should be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Sought {
    pub name: Name,
    pub link: Link,
    /// The length of its parcel.
    pub len: u64,
    pub source: Source,
    pub has_stamp: bool,
    /// Whether the link comes from an index.
    pub is_moved_part: bool,
}

/// All copies of one part.
pub(super) type Wanted = SmallVec<[Sought; 2]>;

impl Sought {
    /// A copy at the place where it was sealed. The `parcel` is a nonce and a length.
    pub fn new(link: Link, piece: u32, (nonce, len): (u64, u64), source: Source) -> Sought {
        let name = Name { forwarding: link.server, nonce, piece };
        Sought { name, link, len, source, has_stamp: true, is_moved_part: false }
    }

    pub fn roots(&ParcelRef { root, twin, nonce, len }: &ParcelRef) -> Wanted {
        let sought = |Spot { link, format }| Sought {
            has_stamp: twin.is_none(),
            ..Sought::new(link, Name::ROOT, (nonce, len), Source::Format(format))
        };
        [root].into_iter().chain(twin).map(sought).collect()
    }

    pub fn server(&self) -> usize {
        self.link.server.into()
    }
}

/// A part that was read.
#[derive(Clone)]
pub(super) struct FoundPart {
    pub link: Link,
    pub layout: Layout,
    /// FULL, unless somebody has begun to free the part.
    pub state: SlotState,
    /// The stamp in its slot's word.
    pub stamp: Stamp,
    pub part: Part,
    /// The address of its body, and the word there. That has the checksum and half of the nonce.
    pub body: (u64, u64),
    /// Its slot's pointer, if that is extended.
    pub pointer: Option<u64>,
}

impl FoundPart {
    /// Whether nobody has begun to free it.
    pub fn is_whole(&self) -> bool {
        self.state == SlotState::Full
            && (!self.part.is_abandoned || planted!("marked-root-is-read"))
    }

    /// Whether it is whole, or will be again if its freer's claim is withdrawn.
    pub fn may_stay(&self) -> bool {
        self.is_whole() || !self.part.is_abandoned && !planted!("claimed-part-is-gone")
    }

    /// Where the word of its share is.
    pub fn share_word(&self) -> Span {
        let address = self.layout.group_word(self.stamp.group());
        Span { server: self.link.server.into(), address, len: 8 }
    }

    /// The address and the value of its slot's word while it is whole, and of the first word of its body.
    pub fn words(&self) -> [(u64, u64); 2] {
        let word = Slot { stamp: self.stamp, ..self.link.sealed() }.word();
        [(self.layout.slot(self.link.slot), word), self.body]
    }

    /// The parts that this part links to.
    pub fn linked(&self) -> impl Iterator<Item = Wanted> {
        let Part { nonce, len, ref links, pair, .. } = self.part;
        let source = Source::LinkOn(self.link.server);
        links.chunks(1 + usize::from(pair.is_some())).enumerate().map(move |(index, copies)| {
            let piece = pair.map_or(copies[0].slot, |pair| pair.child(index));
            copies.iter().map(|&link| Sought::new(link, piece, (nonce, len), source)).collect()
        })
    }
}

/// A part is not at its place. That counts only after [`Remote::expect_current`].
#[derive(Clone, Copy, Default)]
pub(super) struct Lack {
    /// The format under which the place was read, or `None` if its server is absent.
    pub format_id: Option<u64>,
    pub is_corrupt: bool,
}

pub(super) fn prepare(remote: &impl Remote, links: impl Iterator<Item = Link>) {
    let servers = links.map(|link| usize::from(link.server)).filter(|&server| server < SERVERS_MAX);
    ServerSet::from_iter(servers).iter().for_each(|server| remote.prepare(server));
}

/// A server's layout, or `None` if the pool has no such server.
pub(super) async fn layout_of<R: Remote>(
    remote: &R,
    server: usize,
) -> Result<Option<Layout>, R::Error> {
    match server >= SERVERS_MAX || remote.is_absent(server).await? {
        true => Ok(None),
        false => remote.layout(server).await.map(Some),
    }
}

/// Reads parts, each at one place.
pub(super) async fn read_parts<R: Remote>(
    remote: &R,
    wanted: &[Sought],
    hurried: ServerSet,
) -> Result<Vec<Result<FoundPart, Lack>>, R::Error> {
    if wanted.is_empty() {
        return Ok(Vec::new());
    }
    let (mut spans, mut plausible, mut layouts) = (Vec::new(), Vec::new(), BTreeMap::new());
    prepare(remote, wanted.iter().map(|at| at.link));
    for server in BTreeSet::from_iter(wanted.iter().map(Sought::server)) {
        layouts.insert(server, layout_of(remote, server).await?);
    }
    for (number, at) in wanted.iter().enumerate() {
        let (server, slot) = (at.server(), at.link.slot);
        if let Some(layout) = &layouts[&server]
            && layout.has_part_slot(slot)
        {
            plausible.push((number, layout));
        }
    }
    let places = plausible.iter().map(|&(number, layout)| (wanted[number].link, layout));
    let pointers = read_pointers(remote, places.clone(), hurried).await?;
    for ((Link { server, slot, .. }, layout), &pointer) in places.zip(&pointers) {
        let span = |address, len| Span { server: server.into(), address, len };
        spans.extend([span(layout.slot(slot), 8), span(layout.part_at(slot, pointer), Part::LEN)]);
    }
    // A layout may be that of a server which has been replaced. Only a READ waits for the new one.
    for (&server, layout) in &layouts {
        let is_read = spans.iter().any(|span| span.server == server);
        let probe = layout.map(|layout| Span { server, address: layout.slot(0), len: 8 });
        spans.extend(probe.filter(|_| !is_read));
    }
    let mut bytes = vec![0; spans.iter().map(|span| span.len).sum()];
    remote.read_in_turn(vec![(&spans, &mut bytes)], (&[], &mut []), hurried).await?;

    let format_of = |at: &Sought| layouts[&at.server()].as_ref().map(|it| it.format_id);
    let lack = |at, is_corrupt| Err(Lack { format_id: format_of(at), is_corrupt });
    let mut found = Vec::from_iter(wanted.iter().map(|at| lack(at, false)));
    let plausible = plausible.into_iter().zip(pointers);
    for (((number, layout), pointer), bytes) in plausible.zip(bytes.chunks(8 + Part::LEN)) {
        let [word, first] = [0, 1].map(|at| u64::from_le_bytes(bytes.as_chunks().0[at]));
        let (Slot { state, stamp }, body, at) =
            (Slot::from_word(word), &bytes[8..], &wanted[number]);
        if (Slot { state, stamp }).is_garbled() && !planted!("garbled-part-is-gone") {
            found[number] = lack(at, true);
            continue;
        }
        let link = Link { stamp: stamp.0, ..at.link };
        let may_be_it = match at.has_stamp {
            true => link == at.link,
            // Damage to either word leaves half of the nonce.
            false => {
                let differing = Head::nonce_of(body) ^ at.name.nonce;
                differing as u32 == 0 || differing >> 32 == 0
            }
        };
        // A root and its leaves can share a commit, and the root's slot may be finished first.
        let is_linked = matches!(at.source, Source::LinkOn(_)) && link == at.link;
        if is_linked
            && matches!(state, SlotState::Filling(_))
            && !planted!("unfinished-leaf-is-gone")
        {
            return Err(Failure::MOVING.into());
        }
        if !matches!(state, SlotState::Full | SlotState::Taking(_)) || !may_be_it {
            continue;
        }
        let facts = |part: &Part| {
            (part.head().name(Spot { link, format: 0 }), part.len, part.birth.is_some())
        };
        match layout.decode_part(link.slot, stamp, body) {
            Some(part) if facts(&part) == (at.name, at.len, at.is_moved_part) => {
                let (layout, body) = (*layout, (layout.part_at(link.slot, pointer), first));
                found[number] = Ok(FoundPart { link, layout, state, stamp, part, body, pointer });
            }
            Some(_) => {}
            None => found[number] = lack(at, is_damaged(remote, link, layout).await?),
        }
    }
    Ok(found)
}

/// Reads the pointers of those slots that are extended. That takes no round trip if none is.
pub(super) async fn read_pointers<'a, R: Remote>(
    remote: &R,
    places: impl Iterator<Item = (Link, &'a Layout)> + Clone,
    hurried: ServerSet,
) -> Result<Vec<Option<u64>>, R::Error> {
    let span = |(link, layout): (Link, &Layout)| {
        Some(Span { server: link.server.into(), address: layout.pointer(link.slot)?, len: 8 })
    };
    let spans = Vec::from_iter(places.clone().filter_map(span));
    let mut words = vec![[0; 8]; spans.len()];
    if !spans.is_empty() {
        remote
            .read_in_turn(vec![(&spans, words.as_flattened_mut())], (&[], &mut []), hurried)
            .await?;
    }
    let mut words = words.into_iter().map(u64::from_le_bytes);
    Ok(places.map(|place| span(place).and_then(|_| words.next())).collect())
}

/// Whether a body fails its checksum while its slot stays sealed. Call this after the slot's word
/// has been read.
///
/// The first READ of the body proves nothing, because it may have run before the READ of the word.
/// A stale reference can then meet another part that is being sealed under the same stamp.
async fn is_damaged<R: Remote>(remote: &R, link: Link, layout: &Layout) -> Result<bool, R::Error> {
    let pointer = read_pointers(remote, [(link, layout)].into_iter(), ServerSet::default()).await?;
    let body = layout.part_at(link.slot, pointer[0]);
    let span = |address, len| [Span { server: link.server.into(), address, len }];
    let (body_at, word_at) = (span(body, Part::LEN), span(layout.slot(link.slot), 8));
    let (mut body, mut word, sealed) = (vec![0; Part::LEN], [0; 8], link.sealed());
    remote
        .read_in_turn(vec![(&body_at, &mut body)], (&word_at, &mut word), ServerSet::default())
        .await?;
    Ok(Slot::from_word(u64::from_le_bytes(word)) == sealed
        && layout.decode_part(link.slot, sealed.stamp, &body).is_none())
}
