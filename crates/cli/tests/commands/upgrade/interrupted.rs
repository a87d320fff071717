//! An upgrade that is cut at each of its verbs, and at each call to the wardens. The regions lie in this process, and time passes at once.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::future::ready;
use std::process::Command;
use std::rc::Rc;
use std::time::Duration;

use keelring_conformance::run;
use keelring_control::state::{Era, State};
use keelring_protocol::admin::format::RegionSurvey;
use keelring_protocol::admin::{ChangeError, Format, Operator, Wardens, audit};
use keelring_protocol::base::timing::LEASE;
use keelring_protocol::council::{Unanswered, WardenList, decode, encode};
use keelring_protocol::layout::{Geometry, HEADER_LEN, Layout, SETTINGS_WORD};
use keelring_protocol::map::{Map, Reply, Request};
use keelring_protocol::{Event, Instant, Runtime, Server};
use keelring_upgrade::{Log, Options, Upgraded, upgrade, upgraded_geometry};
use keelring_verbs::{
    ConnectError, Fabric, InDoubt, KeepAliveToken, Op, Pending, Replies, ServerHello, Session,
    WorkList,
};

use super::old_pool::{self, regions, unpack_logs};
use super::{format_11, format_12, repairs};

/// Where the regions of format 7 have the words of their ring and table.
const SLOT_WORDS: usize = 4096 + 384 * 32;

/// Some regions, and the faults that await an upgrade of them.
#[derive(Clone, Default)]
struct World {
    /// Each region up to its first page. The layout is that after the upgrade.
    regions: RefCell<Vec<Vec<u8>>>,
    layout: Option<Layout>,
    /// The whole regions as they were, for their pages, which no verb may change.
    pages: Rc<[Vec<u8>]>,
    logs: Rc<RefCell<Vec<Log>>>,
    wardens: RefCell<State>,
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
            let at = verb.address as usize;
            if let (Op::Read { len }, true) = (verb.op, at >= region.len()) {
                replies.extend_from_slice(&world.pages[self.1][at..][..len as usize]);
                continue;
            } else if !matches!(verb.op, Op::Read { .. }) {
                world.count_a_change();
            }
            let bytes = &mut region[at..];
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
        let (region_len, place) = (self.0.pages[self.1].len() as u64, self.1 as u64);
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
            level: keelring_verbs::Level::NEWEST,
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
        Box::pin(ready(true))
    }

    /// A cut loses either an import or its reply.
    fn call<'a>(&'a self, request: &'a [u8]) -> Pending<'a, Result<Vec<u8>, Unanswered>> {
        let (mut state, era) =
            (self.wardens.borrow_mut(), Era { id: 7, number: 1, wardens: WardenList::default() });
        let reply = match decode(request).unwrap() {
            Request::Read => Some(encode(&Reply::Ok(state.map().clone()))),
            // This only checks the operator's key.
            Request::Import(piece) if piece.bytes.is_empty() => {
                Some(encode(&Ok::<_, String>(Some(0_u64))))
            }
            Request::Import(piece) => self
                .count_a_change()
                .then(|| {
                    encode(&state.import(decode(&piece.bytes).unwrap(), &era).map(|()| None::<u64>))
                })
                .filter(|_| self.count_a_change()),
            _ => None,
        };
        Box::pin(ready(reply.ok_or(Unanswered::NoWarden)))
    }
}

impl World {
    fn of(folder: &str) -> Rc<World> {
        let (pages, mut logs) = (regions(folder), Vec::new());
        let is_of_12 = pages[0][8] == 12;
        let sizes =
            Geometry { seats: 32 + u32::from(is_of_12), ..Geometry::new(4096).with_batch(64) };
        let layout = Layout::new(upgraded_geometry(sizes, is_of_12), 0);
        if folder != old_pool::FOLDER {
            let dir = tempfile::tempdir().unwrap();
            unpack_logs(folder, &dir.path().join("old"));
            let files =
                Command::new("find").arg(dir.path()).args(["-name", "*.redb"]).output().unwrap();
            let files = String::from_utf8(files.stdout).unwrap();
            logs.extend(files.lines().map(|it| Log::read(&std::fs::read(it).unwrap()).unwrap()));
        }
        let regions =
            RefCell::new(pages.iter().map(|it| it[..layout.page(0) as usize].to_vec()).collect());
        Rc::new(World {
            regions,
            layout: Some(layout),
            pages: pages.into(),
            logs: Rc::new(logs.into()),
            ..World::default()
        })
    }

    fn old() -> Rc<World> {
        World::of(old_pool::FOLDER)
    }

    fn of_each_format() -> [Rc<World>; 3] {
        [old_pool::FOLDER, format_11::FOLDER, format_12::FOLDER].map(World::of)
    }

    fn layout(&self) -> Layout {
        self.layout.unwrap()
    }

    /// Says whether the run goes on.
    fn count_a_change(&self) -> bool {
        self.is_cut.update(|is_cut| is_cut || self.changes_left.get() == 0);
        self.changes_left.update(|left| left.saturating_sub(1));
        !self.is_cut.get()
    }

    fn way(self: &Rc<World>, server: usize) -> Way {
        Way(self.clone(), server, self.now.clone())
    }

    /// Finishes the upgrade, and changes each word that a rebuilt ring would reset.
    fn overtake(self: &Rc<World>) {
        self.upgrade(usize::MAX).unwrap();
        for region in &mut *self.regions.borrow_mut() {
            let layout = self.layout();
            region[layout.lease_word(0) as usize..layout.slot(layout.slots()) as usize].fill(7);
        }
        self.used.replace(self.metadata());
    }

    /// All but the format word, which a late run may put under review.
    fn metadata(&self) -> Vec<Vec<u8>> {
        let rest = SETTINGS_WORD as usize..;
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
        let operator = Operator { file, added, dial, wardens: &**self, runtime: &**self };
        let outcome = run(task(&operator));
        self.is_cut.set(false);
        outcome
    }

    fn upgrade(self: &Rc<World>, changes: usize) -> Result<Upgraded, ChangeError> {
        let options =
            Options { wardens: WardenList::new(["warden:1".into()]), ..Options::default() };
        let logs = async || self.logs.borrow().clone();
        self.operate(changes, async |operator| upgrade(operator, &options, logs).await)
    }

    /// The ledgers of format 7 lie between the names of 68 groups and 240 KiB of settings.
    fn old_ledgers(&self) -> std::ops::Range<usize> {
        let layout = self.layout();
        layout.part(layout.all_slots()) as usize + 72 * 68..layout.page(0) as usize - (240 << 10)
    }

    /// The state of each slot in a region of format 7, from 0 for empty to 3 for taking.
    fn old_slots(&self, server: usize) -> Vec<u8> {
        let words =
            &self.regions.borrow()[server][SLOT_WORDS..][..8 * self.layout().all_slots() as usize];
        words.chunks(8).map(|word| word[3] >> 6).collect()
    }
}

/// Cuts one run at each change, and the next somewhere else. The third must leave what a single run does.
fn cut_everywhere(old: &World) -> Upgraded {
    let whole = Rc::new(old.clone());
    let done = whole.upgrade(usize::MAX).unwrap();
    let changes = usize::MAX - whole.changes_left.get();
    for server in 0..4 {
        let found = run(async { audit(&whole.server(server).open().await?, &mut |_, _| {}).await })
            .unwrap();
        assert!(found.is_sound() && found.free + found.sealed == 4096, "{found:?}");
    }
    for cut in 0..changes {
        let world = Rc::new(old.clone());
        assert!(world.upgrade(cut).is_err());
        for server in 0..4 {
            let format = Format { geometry: old.layout().geometry, shuffle: None, force: false };
            let node = world.server(server);
            let checking = async {
                RegionSurvey::of(&node).await?.check(&node, &format, &Map::default()).await
            };
            assert!(run(checking).is_err(), "{cut}: a format would destroy server {server}");
            match run(node.open()) {
                Ok(_) => {
                    assert!(world.regions.borrow()[server] == whole.regions.borrow()[server]);
                    assert!(world.wardens == whole.wardens, "{cut}: the wardens lack the pool");
                }
                Err(why) => assert!(why.to_string().contains("`keelring upgrade`"), "{cut}: {why}"),
            }
        }
        _ = world.upgrade(cut * 7919 % changes);
        world.upgrade(usize::MAX).unwrap_or_else(|why| panic!("after a cut at {cut}: {why:?}"));
        assert!(world.regions == whole.regions, "a cut at {cut} of {changes} has left a trace");
        assert!(world.wardens == whole.wardens, "a cut at {cut} has left a trace in the log");
    }
    println!("{changes} changes");
    done
}

#[test]
fn an_upgrade_can_be_cut_at_any_verb_and_run_again() {
    let old = World::old();
    let claims =
        (0..4).flat_map(|server| (0..).zip(old.old_slots(server))).filter(|it| it.1 % 2 == 1);
    let kinds =
        BTreeSet::from_iter(claims.map(|(slot, state)| (slot < old.layout().slots(), state)));
    assert_eq!(kinds.len(), 4, "the pool was stopped in takes, gives, seals and frees");
    assert_eq!(cut_everywhere(&old).partly_lost, ["scarred".into()].into());
}

#[test]
fn an_upgrade_owns_up_to_damaged_ledgers_and_parts_and_frees_their_pages() {
    let old = World::old();
    let layout = old.layout();
    let table = (0..).zip(old.old_slots(3)).skip(layout.slots() as usize);
    for (slot, _) in table.filter(|&(_, state)| state == 2) {
        old.regions.borrow_mut()[3][layout.part(slot) as usize] ^= 1;
    }
    let ledgers = old.old_ledgers();
    old.regions.borrow_mut()[1][ledgers].fill(7);
    let partly_lost = cut_everywhere(&old).partly_lost;
    assert!(
        partly_lost.contains("kept")
            && partly_lost.contains("cut")
            && !partly_lost.contains("partial")
    );
}

#[test]
fn a_plan_may_overwrite_every_ledger() {
    let old = World::old();
    let ledgers = old.old_ledgers();
    let has_all_plans = |world: &Rc<World>| {
        let (now, before) = (world.regions.borrow(), old.regions.borrow());
        now.iter()
            .zip(&*before)
            .all(|(now, before)| now[ledgers.clone()] != before[ledgers.clone()])
    };
    let cut = |changes| Some(Rc::new(World::clone(&old))).filter(|it| it.upgrade(changes).is_err());
    let world = (0..).map_while(cut).find(has_all_plans).unwrap();
    world.regions.borrow_mut().iter_mut().for_each(|it| it[ledgers.clone()].fill(7));
    assert_eq!(world.upgrade(usize::MAX).unwrap().partly_lost, ["scarred".into()].into());
}

#[test]
fn an_upgrade_of_format_11_can_be_cut_at_any_verb_and_run_again() {
    for folder in [format_11::FOLDER, repairs::MISSED] {
        let done = cut_everywhere(&World::of(folder));
        assert!(done.servers == [0, 1, 2, 3] && done.partly_lost.is_empty(), "{done:?}");
    }
}

#[test]
fn an_upgrade_of_format_12_can_be_cut_at_any_verb_and_run_again() {
    for folder in [format_12::FOLDER, format_12::EXTENDED] {
        let done = cut_everywhere(&World::of(folder));
        assert!(done.servers == [0, 1, 2, 3] && done.partly_lost.is_empty(), "{done:?}");
    }
}

#[test]
fn until_a_server_is_published_the_regions_alone_can_give_wiped_wardens_the_pool() {
    let old = World::of(format_12::FOLDER);
    let whole = Rc::new(World::clone(&old));
    whole.upgrade(usize::MAX).unwrap();
    // Each server is published by three CASes.
    let (changes, world) = (usize::MAX - whole.changes_left.get(), old);
    assert!(
        world.upgrade(changes - 4 * 3).is_err() && world.wardens.take() == *whole.wardens.borrow()
    );
    world.logs.take();
    world.upgrade(usize::MAX).unwrap();
    assert!(world.regions == whole.regions && world.wardens == whole.wardens);
}

#[test]
fn a_run_that_is_overtaken_at_any_point_changes_nothing_under_the_new_holders() {
    for old in World::of_each_format() {
        let world = Rc::new(World::clone(&old));
        for stall in 0.. {
            world.regions.borrow_mut().clone_from(&old.regions.borrow());
            world.wardens.take();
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
    for (old, cut) in
        World::of_each_format().iter().flat_map(|it| (0..16).map(move |cut| (it, cut)))
    {
        let world = Rc::new(World::clone(old));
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
    assert!(tried >= 24);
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
