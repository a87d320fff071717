//! An upgrade that is cut at each of its verbs. The regions lie in this process, and time passes at once.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::future::ready;
use std::rc::Rc;
use std::time::Duration;

use keelring_conformance::run;
use keelring_protocol::admin::{ChangeError, Format, Operator, Wardens, audit};
use keelring_protocol::base::timing::LEASE;
use keelring_protocol::council::Unanswered;
use keelring_protocol::layout::{Geometry, HEADER_LEN, Layout, SETTINGS_WORD, Slot, SlotState};
use keelring_protocol::{Event, Instant, Runtime, Server};
use keelring_upgrade::{Unindexed, Upgraded, upgrade};
use keelring_verbs::{
    ConnectError, Fabric, InDoubt, KeepAliveToken, Op, Pending, Replies, ServerHello, Session,
    WorkList,
};

use super::old_pool::REGIONS;

fn layout() -> Layout {
    Layout::new(Geometry::new(4096).with_seats(32).with_batch(64), 0)
}

/// Some regions, and the faults that await an upgrade of them.
#[derive(Clone, Default)]
struct World {
    regions: RefCell<Vec<Vec<u8>>>,
    /// So many more changes are made. The next is cut, and if it is a WRITE, it tears.
    changes_left: Cell<usize>,
    is_cut: Cell<bool>,
    /// The last CAS that was cut: its server, its address and its two words.
    cut_cas: Cell<Option<(usize, u64, u64, u64)>>,
    /// After so many more work lists, the run stalls until another has finished and clients have used the pool.
    lists_left: Cell<Option<usize>>,
    /// What those have left.
    used: RefCell<Vec<Vec<u8>>>,
    now: Cell<Instant>,
}

/// The way to a server, and when the last token was issued that its session has acknowledged.
struct Way(Rc<World>, usize, Cell<Instant>);

impl Fabric for Way {
    fn connect(&self) -> Pending<'_, Result<Rc<dyn Session>, ConnectError>> {
        Box::pin(ready(Ok(Rc::new(self.0.way(self.1)) as _)))
    }
}

impl Way {
    fn execute(&self, work: &WorkList) -> Option<Replies> {
        let (world, mut payload, mut replies) = (&self.0, work.payload(), Vec::new());
        match world.lists_left.take() {
            Some(0) => world.overtake(),
            left => world.lists_left.set(left.map(|left| left - 1)),
        }
        if world.now() > self.2.get() + LEASE {
            return None;
        }
        let region = &mut world.regions.borrow_mut()[self.1];
        for verb in work.verbs().iter().take_while(|_| !world.is_cut.get()) {
            let bytes = &mut region[verb.address as usize..];
            if !matches!(verb.op, Op::Read { .. }) {
                world.is_cut.set(world.changes_left.get() == 0);
                world.changes_left.update(|left| left.saturating_sub(1));
            }
            match verb.op {
                Op::Read { len } => replies.extend_from_slice(&bytes[..len as usize]),
                Op::Write { len } => {
                    let from = payload.split_off(..len as usize).unwrap();
                    let len = if world.is_cut.get() { from.len() / 16 * 8 } else { from.len() };
                    bytes[..len].copy_from_slice(&from[..len]);
                }
                Op::Cas { expect, swap } => {
                    replies.extend_from_slice(&bytes[..8]);
                    if world.is_cut.get() {
                        world.cut_cas.set(Some((self.1, verb.address, expect, swap)));
                    }
                    if bytes[..8] == expect.to_le_bytes() && !world.is_cut.get() {
                        bytes[..8].copy_from_slice(&swap.to_le_bytes());
                    }
                }
                Op::Faa { .. } => unreachable!("an FAA cannot be repeated"),
            }
        }
        (!world.is_cut.get()).then_some(Replies(replies))
    }
}

impl Session for Way {
    fn server_hello(&self) -> ServerHello {
        let (region_len, place) = (REGIONS[self.1].len() as u64, self.1 as u64);
        let (uptime, started_at) = (Duration::ZERO, Duration::ZERO);
        ServerHello {
            region_len,
            incarnation: 1,
            doubted_stop: 0,
            lifetime: Default::default(),
            place,
            uptime,
            started_at,
            keep_alive: true,
        }
    }

    fn post(&self, work: WorkList) -> Pending<'_, Result<Replies, InDoubt>> {
        Box::pin(ready(self.execute(&work).ok_or(InDoubt("it was cut".into()))))
    }

    fn token(&self) -> KeepAliveToken {
        KeepAliveToken(self.0.now().0)
    }

    fn ack(&self, token: KeepAliveToken) {
        self.2.set(Instant(token.0));
    }

    fn end(&self) {}
}

impl Runtime for World {
    fn now(&self) -> Instant {
        self.now.get()
    }

    fn sleep_until(&self, deadline: Instant) -> Pending<'_, ()> {
        Box::pin(async move { self.now.update(|now| now.max(deadline)) })
    }

    fn yield_now(&self) -> Pending<'_, ()> {
        Box::pin(ready(()))
    }

    fn random(&self, bound: u64) -> u64 {
        u64::from_le_bytes(keelring_verbs::random()) % bound
    }

    fn phase(&self) -> u64 {
        0
    }

    fn report(&self, _: Event) {}
}

impl Wardens for World {
    fn have_a_leader(&self) -> Pending<'_, bool> {
        Box::pin(ready(false))
    }

    fn call<'a>(&'a self, _: &'a [u8]) -> Pending<'a, Result<Vec<u8>, Unanswered>> {
        Box::pin(ready(Err(Unanswered::NoWarden)))
    }
}

impl World {
    /// The regions of format 7 without their pages, which no verb may touch.
    fn old() -> Rc<World> {
        let regions = REGIONS.iter().map(|it| it[..layout().page(0) as usize].to_vec());
        Rc::new(World { regions: RefCell::new(regions.collect()), ..World::default() })
    }

    fn of_format_11() -> Rc<World> {
        Rc::new(World { regions: super::format_11::REGIONS.to_vec().into(), ..World::default() })
    }

    fn way(self: &Rc<World>, server: usize) -> Way {
        Way(self.clone(), server, self.now.clone())
    }

    /// Finishes the upgrade, and changes each word that a rebuilt ring would reset.
    fn overtake(self: &Rc<World>) {
        self.upgrade(usize::MAX).unwrap();
        for region in &mut *self.regions.borrow_mut() {
            region[layout().lease_word(0) as usize..layout().slot(layout().slots()) as usize]
                .fill(7);
        }
        self.used.replace(self.metadata());
    }

    /// All but the format word, which a late run may put under review.
    fn metadata(&self) -> Vec<Vec<u8>> {
        let rest = SETTINGS_WORD as usize..layout().page(0) as usize;
        self.regions
            .borrow()
            .iter()
            .map(|it| [&it[..HEADER_LEN], &it[rest.clone()]].concat())
            .collect()
    }

    fn server(self: &Rc<World>, server: usize) -> Server {
        let fabric = Box::new(self.way(server));
        Server {
            pool: "old".into(),
            pool_id: 0,
            index: server as u32,
            fabric,
            runtime: self.clone(),
        }
    }

    /// The pool file has only the first server, so that one must lead to the others at every point.
    fn operate<T>(self: &Rc<World>, changes: usize, task: impl AsyncFnOnce(&Operator) -> T) -> T {
        self.changes_left.set(changes);
        let (file, added, dial) = (&["first:1".into()], &[].into(), &|at, _: &str| self.server(at));
        let operator = Operator { file, added, dial, wardens: &**self, runtime: &**self, clock: 0 };
        let outcome = run(task(&operator));
        self.is_cut.set(false);
        outcome
    }

    fn upgrade(self: &Rc<World>, changes: usize) -> Result<Upgraded, ChangeError> {
        self.operate(changes, async |operator| upgrade(operator, &[], Unindexed::Refuse).await)
    }

    /// Each slot's word.
    fn slots(&self, server: usize) -> Vec<Slot> {
        let words =
            &self.regions.borrow()[server][layout().slot(0) as usize..layout().owner(0) as usize];
        words.as_chunks().0.iter().map(|word| Slot::from_word(u64::from_le_bytes(*word))).collect()
    }
}

/// Cuts one run at each change, and the next somewhere else. The third must leave what a single run does.
fn cut_everywhere(old: &World, keeps_ledgers: bool) -> Upgraded {
    let whole = Rc::new(old.clone());
    let done = whole.upgrade(usize::MAX).unwrap();
    let changes = usize::MAX - whole.changes_left.get();
    for server in (0..4).filter(|_| !keeps_ledgers) {
        let found = run(async { audit(&whole.server(server).open().await?, &mut |_, _| {}).await })
            .unwrap();
        assert!(found.is_sound() && found.free + found.sealed == 4096, "{found:?}");
    }
    for cut in 0..changes {
        let world = Rc::new(old.clone());
        assert!(world.upgrade(cut).is_err());
        for server in 0..4 {
            let format = Format { geometry: layout().geometry, shuffle: None, force: false };
            let node = world.server(server);
            assert!(
                run(keelring_protocol::admin::format_alone(&node, &format)).is_err()
                    && !world.is_cut.get()
            );
            match run(node.open()) {
                Ok(_) => assert!(world.regions.borrow()[server] == whole.regions.borrow()[server]),
                Err(why) => assert!(why.to_string().contains("`keelring upgrade`"), "{cut}: {why}"),
            }
        }
        _ = world.upgrade(cut * 7919 % changes);
        world.upgrade(usize::MAX).unwrap_or_else(|why| panic!("after a cut at {cut}: {why:?}"));
        assert!(world.regions == whole.regions, "a cut at {cut} of {changes} has left a trace");
    }
    println!("{changes} changes");
    done
}

#[test]
fn an_upgrade_can_be_cut_at_any_verb_and_run_again() {
    let old = World::old();
    let claims = (0..4).flat_map(|server| (0..).zip(old.slots(server)));
    let claims = claims.filter(|(_, word)| word.owner_tag().is_some());
    let kinds = BTreeSet::from_iter(
        claims.map(|(slot, word)| (slot < layout().slots(), word.is_filling())),
    );
    assert_eq!(kinds.len(), 4, "the pool was stopped in takes, gives, seals and frees");
    assert_eq!(cut_everywhere(&old, false).partly_lost, ["scarred".into()].into());
}

#[test]
fn an_upgrade_owns_up_to_damaged_ledgers_and_parts_and_frees_their_pages() {
    let (old, layout) = (World::old(), layout());
    let table = (0..).zip(old.slots(3)).skip(layout.slots() as usize);
    for (slot, _) in table.filter(|(_, word)| word.state == SlotState::Full) {
        old.regions.borrow_mut()[3][layout.part(slot) as usize] ^= 1;
    }
    old.regions.borrow_mut()[1]
        [layout.segment(0) as usize..layout.segment(layout.segments) as usize]
        .fill(7);
    let partly_lost = cut_everywhere(&old, false).partly_lost;
    assert!(
        partly_lost.contains("kept")
            && partly_lost.contains("cut")
            && !partly_lost.contains("partial")
    );
}

#[test]
fn an_upgrade_of_format_11_can_be_cut_at_any_verb_and_run_again() {
    assert_eq!(cut_everywhere(&World::of_format_11(), true).servers, [0, 1, 2, 3]);
}

#[test]
fn a_run_that_is_overtaken_at_any_point_changes_nothing_under_the_new_holders() {
    for old in [World::old(), World::of_format_11()] {
        let world = Rc::new(World::clone(&old));
        for stall in 0.. {
            world.regions.borrow_mut().clone_from(&old.regions.borrow());
            world.lists_left.set(Some(stall));
            _ = world.upgrade(usize::MAX);
            if world.lists_left.take().is_some() {
                assert!(stall > 30);
                break;
            }
            assert_eq!(
                world.upgrade(usize::MAX).unwrap(),
                Upgraded::default(),
                "after list {stall}"
            );
            assert!(world.metadata() == world.used.take(), "after list {stall}");
        }
    }
}

#[test]
fn a_late_cas_of_an_earlier_run_leaves_a_finished_upgrade_finished() {
    let mut tried = 0;
    for (cut, old) in (0..16).flat_map(|cut| [World::old, World::of_format_11].map(|it| (cut, it)))
    {
        let world = old();
        assert!(world.upgrade(cut).is_err());
        let Some((server, address, expect, swap)) = world.cut_cas.get() else { continue };
        world.upgrade(usize::MAX).unwrap();
        let mut late = WorkList::new();
        late.cas(address, expect, swap);
        world.way(server).execute(&late).unwrap();
        assert!(run(world.server(server).open()).is_ok(), "after a cut at {cut}");
        assert_eq!(world.upgrade(usize::MAX).unwrap(), Upgraded::default());
        tried += 1;
    }
    assert!(tried >= 16);
}

#[test]
fn an_upgrade_refuses_a_group_that_is_named_like_the_indexes() {
    // An entry has a CRC, four more bytes and the name, under a mask of 8 bytes. All that is linear.
    let entry = |name| format!("{:\0<8}{name:\0<64}", "").into_bytes();
    let xor = |one: &[u8], other: &[u8]| Vec::from_iter(one.iter().zip(other).map(|(a, b)| a ^ b));
    let (old, world) = (entry("kept"), World::old());
    let mut change = xor(&old, &entry("keelring:indexes"));
    let crc = crc32fast::hash(&change[4..]) ^ crc32fast::hash(&[0; 68]);
    change[..4].copy_from_slice(&crc.to_le_bytes());
    for region in &mut *world.regions.borrow_mut() {
        for at in (0..region.len() - 72).step_by(8) {
            let bytes = &mut region[at..at + 72];
            if xor(&bytes[8..16], &bytes[64..]) == old[8..16] {
                bytes.copy_from_slice(&xor(bytes, &change));
            }
        }
    }
    let before = world.regions.clone();
    let outcome = world.upgrade(usize::MAX);
    assert!(matches!(outcome, Err(ChangeError::Refused(why)) if why.contains("keelring:indexes")));
    assert!(world.regions == before);
}
