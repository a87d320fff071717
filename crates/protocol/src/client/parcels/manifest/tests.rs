//! Reads of parts that the tests lay out by themselves.

use std::cell::{Cell, RefCell};

use futures_util::FutureExt;

use super::*;
use crate::client::parcels::Reads;
use crate::layout::{
    Copies, Geometry, GroupId, Layout, OwnerTag, Part, ShareWord, Slot, SlotState, Spot, Stamp,
};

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
    ParcelRef { root: Spot::new(layout().format_id, root), twin: None, nonce, len: LEN }
}

impl Servers {
    fn seal(&self, server: u16, part: &Part) -> Link {
        let link = Link { server, slot: layout().table().start, stamp: 0 };
        let body = layout().encode_part(link.slot, Stamp::new(0), part);
        self.store(link, layout().part(link.slot), &body);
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

    fn forwardings(&self) -> Arc<Forwardings> {
        Arc::default()
    }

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
        _: ServerSet,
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
                bytes.iter_mut().zip(stored).for_each(|(byte, stored)| *byte = *stored);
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
    let mut buffers = [[1; 4]; 28];
    let reads = manifests.iter().flatten().zip(&mut buffers);
    let mut reads: Vec<_> = reads.map(|(at, into)| (at, 9, &mut into[..])).collect();
    let intact = Manifest::read_all(&servers, &mut reads, ServerSet::only(3)).now_or_never();
    assert_eq!(intact.unwrap().unwrap().iter().flatten().count(), 27);
    assert_eq!(servers.round_trips.take(), 1);

    reads.iter_mut().for_each(|read| read.2.fill(1));
    servers.store(references[4].root.link, layout().slot(references[4].root.link.slot), &[0; 8]);
    let outcomes =
        Manifest::read_all(&servers, &mut reads, ServerSet::only(3)).now_or_never().unwrap();
    // The parcel whose word has changed may only have moved, so it is opened again.
    assert_eq!(servers.round_trips.take(), 2);
    for ((server, outcome), bytes) in (2..).zip(outcomes.unwrap()).zip(buffers) {
        let expected = match server {
            3 => (Err(Failure::unreachable(3)), [0; 4]),
            4 => (Err(ParcelError::Gone.into()), [0; 4]),
            _ => (Ok(()), [server; 4]),
        };
        assert_eq!((outcome, bytes), expected);
    }
}

#[test]
fn an_open_extended_parcel_is_gone_although_its_body_stays_and_its_stamp_has_come_round() {
    let (servers, root) =
        (Servers::default(), Link { server: 0, slot: layout().all_slots(), stamp: 0 });
    let seal = |page, nonce| {
        let mut part = Part::new(nonce, LEN, &[]);
        (part.key, _) = (Some(Vec::new()), part.push(0, 3));
        servers.store(
            root,
            layout().page(page),
            &layout().encode_part(root.slot, Stamp::new(0), &part),
        );
        let pointer = Layout::pointer_to(page, nonce).to_le_bytes();
        servers.store(root, layout().pointer(root.slot).unwrap(), &pointer);
        servers.store(root, layout().slot(root.slot), &root.sealed().word().to_le_bytes());
    };
    seal(8, 1);
    let manifest = servers.load(root, 1).unwrap();
    let read = || manifest.read(&servers, 0, &mut [0; 8]).now_or_never().unwrap();
    assert_eq!(read(), Ok(()));
    seal(9, 2);
    assert_eq!(read(), Err(ParcelError::Gone.into()));
}

#[test]
fn a_leaf_whose_slot_is_finished_after_its_roots_is_waited_for() {
    let servers = Servers::default();
    let root = seal_across(&servers, 1);
    let state = SlotState::Filling(OwnerTag { seat: 1, generation: 1 });
    let (leaf, word) = (Link { server: 1, ..root }, Slot { state, stamp: Stamp::new(0) }.word());
    servers.store(leaf, layout().slot(leaf.slot), &word.to_le_bytes());
    // A missing leaf of a group that has ended would be waited for too.
    let share = ShareWord::from_word(0).opened(GroupId(1), Copies::One);
    servers.store(root, layout().group_word(0), &share.word().to_le_bytes());
    assert_eq!(servers.load(root, 1).err(), Some(Failure::MOVING));
    servers.store(leaf, layout().slot(leaf.slot), &[0; 8]);
    assert_eq!(servers.load(root, 1).err(), Some(ParcelError::Gone.into()));
}
