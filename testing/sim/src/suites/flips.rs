//! One flipped bit: each bit of each kind of word that has a parity bit, in each of that word's states.
//!
//! The checker relies on those words, so these scenes keep their own list of who has which page. A flip may cost a
//! lease, or leave pages to a repair. But no page may reach a client while another can use it, and after the repair
//! the pool must be whole.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use keelring_protocol::base::timing::LEASE;
use keelring_protocol::layout::{
    HolderWord, Layout, LeaseWord, OwnerTag, SeatState, Slot, SlotState,
};
use keelring_protocol::{LeaseId, Policy, admin};

use super::links::require;
use super::staging::{count_seats, inject};
use crate::Outcome;
use crate::actors::client::Client;
use crate::actors::fleet;
use crate::base::executor::{ms, us};
use crate::base::scenario::Scenario;
use crate::base::trace::trace;
use crate::fabric;
use crate::run::lifecycle;
use crate::world::World;
use crate::world::failpoints::Failpoint;
use crate::world::injection::{Injection, Kind};

const PAGES: u32 = 48;
const SEATS: u32 = 4;

/// The word that is flipped. The *victim* is a client that grabs and returns until then.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Word {
    FullSlot,
    /// A slot whose batch the victim has taken.
    EmptiedSlot,
    /// One whose take a reclaimer has finished.
    ReclaimedSlot,
    /// One in which the victim has written a batch that it could not commit, since it resumed or died.
    WithdrawnSlot(Kind),
    /// The same before anybody has emptied the slot.
    WrittenGive,
    /// A take that the victim cannot commit, since no ledger space is free.
    StarvedTake,
    /// A claim of the victim's, before or after its commit.
    Claim {
        is_give: bool,
        is_committed: bool,
    },
    /// The victim's lease word. A state that is not a client's follows the victim's death.
    Lease(SeatState),
    /// The same while it is LIVE. The warden is then replaced by one that has never seen the word unflipped.
    UnseenLease,
    /// The same after a resume.
    UnseenResumedLease,
    /// The same while the victim has a take open, and perhaps no ledger yet.
    LeaseOverTake {
        is_first: bool,
    },
    FreeLease,
    Owner,
    FreeOwner,
}

/// What befalls the victim at the moment of the flip. A pause keeps its move half done.
const ANY_FATE: &[Option<Kind>] = &[None, Some(Kind::Pause), Some(Kind::Crash)];
const UNHARMED: &[Option<Kind>] = &[None];

const SLOTS: [(Word, &[Option<Kind>]); 9] = [
    (Word::FullSlot, UNHARMED),
    (Word::EmptiedSlot, UNHARMED),
    (Word::ReclaimedSlot, UNHARMED),
    (Word::WithdrawnSlot(Kind::Stall), UNHARMED),
    (Word::WithdrawnSlot(Kind::Crash), UNHARMED),
    (Word::Claim { is_give: false, is_committed: false }, ANY_FATE),
    (Word::Claim { is_give: false, is_committed: true }, ANY_FATE),
    (Word::Claim { is_give: true, is_committed: false }, ANY_FATE),
    (Word::Claim { is_give: true, is_committed: true }, ANY_FATE),
];

const LEASES: [(Word, &[Option<Kind>]); 8] = [
    (Word::Lease(SeatState::Live), ANY_FATE),
    (Word::LeaseOverTake { is_first: true }, ANY_FATE),
    (Word::LeaseOverTake { is_first: false }, ANY_FATE),
    (Word::Lease(SeatState::Resuming), ANY_FATE),
    (Word::Lease(SeatState::Fenced), UNHARMED),
    (Word::Lease(SeatState::Reclaiming), UNHARMED),
    (Word::Lease(SeatState::Quarantined), UNHARMED),
    (Word::FreeLease, UNHARMED),
];

const UNSEEN_LEASES: [(Word, &[Option<Kind>]); 1] = [(Word::UnseenLease, ANY_FATE)];

/// In each of these, only the parity tells the flipped word from one that a client has written.
const LOOKALIKES: [(Word, &[Option<Kind>]); 4] = [
    (Word::WrittenGive, UNHARMED),
    (Word::StarvedTake, UNHARMED),
    (Word::UnseenResumedLease, &[Some(Kind::Pause)]),
    (Word::StarvedTake, &[Some(Kind::Reset)]),
];

const OWNERS: [(Word, &[Option<Kind>]); 2] = [(Word::Owner, ANY_FATE), (Word::FreeOwner, UNHARMED)];

scene!("flips/slots", 0..64 * 17, |seed, traced| run(&SLOTS, seed, traced));
scene!("flips/leases", 0..64 * 16, |seed, traced| run(&LEASES, seed, traced));
scene!("flips/unseen-leases", 0..64 * 3, |seed, traced| run(&UNSEEN_LEASES, seed, traced));
scene!("flips/owners", 0..64 * 4, |seed, traced| run(&OWNERS, seed, traced));
scene!("flips/lookalikes", 0..64 * 4, |seed, traced| run(&LOOKALIKES, seed, traced));
scene!("flips/hasty-repair", 0..64, hasty_repair);

/// The clients of one run, and the pages that they have.
struct Stage {
    world: Rc<World>,
    hands: RefCell<Vec<(Rc<Client>, LeaseId, u32)>>,
}

fn run(words: &[(Word, &[Option<Kind>])], seed: u64, traced: bool) -> Outcome {
    let cases = words.iter().flat_map(|&(word, fates)| fates.iter().map(move |&it| (word, it)));
    let cases = Vec::from_iter(cases);
    let ((word, fate), bit) = (cases[seed as usize / 64 % cases.len()], seed % 64);
    let mut calm = Scenario::calm(seed, PAGES, 2, 1, SEATS);
    // Several records then lie in one segment.
    calm.geometry.segment_len = 1024;
    let scenario = Scenario { checked: false, latency: us(400), ..calm };
    World::run(scenario, traced, async move |world| {
        let stage = Rc::new(Stage { world: world.clone(), hands: RefCell::default() });
        let warden = fleet::start_warden(world);
        if word == Word::StarvedTake {
            occupy_ledger_space(world, ms(5_000));
        }
        let [victim, rival] = [(); 2].map(|()| Client::start(world, Policy::PLAIN));
        world.sleep(ms(100)).await;
        victim.process.spawn(stage.clone().churn(victim.clone()));
        let address = stage.find(word, &victim).await;
        trace!(world, "server", "*** bit {bit} of {word:?} at {address} flips, and {fate:?}");
        world.node.set_word(address, world.node.word(address) ^ 1 << bit);
        fate.inspect(|&kind| inject(world, kind, 2_000, &victim.process));
        if matches!(word, Word::UnseenLease | Word::UnseenResumedLease) {
            warden.kill();
            fleet::start_warden(world);
        }

        // The others take every seat and every page that they can get, twice.
        let joiners = [(); 2].map(|()| Client::start(world, Policy::PLAIN));
        let others = [&rival, &joiners[0], &joiners[1]];
        for span in [ms(6_000), ms(1_000)] {
            let until = world.now() + span;
            while world.now() < until {
                for client in others {
                    stage.grab(client, PAGES as usize).await;
                }
                world.sleep(ms(100)).await;
            }
            others.iter().for_each(|client| stage.give_back(client, PAGES as usize));
        }
        stage.repair().await;
    })
}

/// Gives all segments to a seat that does not exist, for so long.
fn occupy_ledger_space(world: &Rc<World>, span: Duration) {
    let set_all = |world: &World, word| {
        let layout = &world.node.layout;
        (0..layout.segments).for_each(|segment| world.node.set_word(layout.owner(segment), word));
    };
    set_all(world, OwnerTag { seat: 9_999, generation: 0 }.to_owner());
    let later = world.clone();
    world.spawn(async move {
        later.sleep(span).await;
        set_all(&later, 0);
    });
}

/// An operator repairs the server just after a flip in the lease word of its only client, which is paused.
fn hasty_repair(seed: u64, traced: bool) -> Outcome {
    let scenario = Scenario { checked: false, ..Scenario::calm(seed, PAGES, 2, 1, SEATS) };
    World::run(scenario, traced, async move |world| {
        let stage = Rc::new(Stage { world: world.clone(), hands: RefCell::default() });
        let victim = Client::start(world, Policy::PLAIN);
        victim.process.spawn(stage.clone().churn(victim.clone()));
        let address = stage.find(Word::Lease(SeatState::Live), &victim).await;
        world.node.set_word(address, world.node.word(address) ^ 1 << (seed % 64));
        inject(world, Kind::Pause, 10_000, &victim.process);
        let conn = fabric::server(world, &world.new_operator()).open().await;
        let repaired = admin::repair(&conn.expect("the server is up")).await;
        require(world, repaired.is_ok(), format!("{repaired:?}"));
        stage.take_all().await;
    })
}

impl Stage {
    /// Grabs up to so many pages, and says how many it got.
    async fn grab(&self, client: &Rc<Client>, count: usize) -> usize {
        let mut got = 0;
        while got < count
            && let Ok(pages) = client.grab(count - got, ms(10)).await
        {
            let mut hands = self.hands.borrow_mut();
            hands.retain(|(holder, lease, _)| self.may_use(holder, *lease));
            for page in pages {
                if let Some((holder, ..)) = hands.iter().find(|hand| hand.2 == page) {
                    let what = format!("{} got page {page} of {}", client.process, holder.process);
                    self.world.fail("double_hold", what);
                }
                hands.push((client.clone(), client.lease(), page));
                got += 1;
            }
        }
        got
    }

    /// Whether a client is alive, and has not been told that this lease is lost.
    fn may_use(&self, client: &Client, lease: LeaseId) -> bool {
        let is_recent = self.world.now() < client.renewed_at.get() + LEASE;
        !client.process.life.is_dead() && client.cache.holds(lease) && is_recent
    }

    /// Returns the client's oldest pages.
    fn give_back(&self, client: &Rc<Client>, count: usize) {
        let mut hands = self.hands.borrow_mut();
        let own = hands.extract_if(.., |hand| Rc::ptr_eq(&hand.0, client)).take(count);
        own.for_each(|(_, lease, page)| client.give_back_under(lease, &[page]));
    }

    async fn churn(self: Rc<Self>, client: Rc<Client>) {
        while self.grab(&client, 8).await == 0 {
            self.world.sleep(ms(10)).await;
        }
        for _ in 0..20 {
            self.world.sleep(ms(25)).await;
            self.grab(&client, 2).await;
            self.world.sleep(ms(25)).await;
            self.give_back(&client, 2);
        }
    }

    /// Looks at the memory between any two round trips, until something is there.
    async fn look<T>(&self, find: impl Fn() -> Option<T>) -> T {
        let until = self.world.now() + ms(20_000);
        loop {
            if let Some(found) = find() {
                return found;
            }
            require(&self.world, self.world.now() < until, "the word never came about".into());
            self.world.sleep(self.world.scenario.latency).await;
        }
    }

    /// Brings the word about, and gives its address.
    async fn find(&self, word: Word, victim: &Client) -> u64 {
        let (world, node, layout) = (&self.world, &self.world.node, &self.world.node.layout);
        let is_its =
            |&seat: &u16| HolderWord(node.word(layout.holder(seat))).names(victim.process.id());
        let seat = self.look(|| (0..SEATS as u16).find(is_its)).await;
        let lease = |seat| LeaseWord::from_word(node.word(layout.lease_word(seat)));
        if !matches!(word, Word::LeaseOverTake { is_first: true } | Word::StarvedTake) {
            self.look(|| (lease(seat).log_tail != 0).then_some(())).await;
            world.sleep(ms(300)).await;
        }
        let slots = || (0..layout.slots()).map(|slot| layout.slot(slot));
        let slot = |address| Slot::from_word(node.word(address));
        let take = async || {
            let is_take = |&at: &u64| matches!(slot(at).state, SlotState::Taking(_));
            self.look(|| slots().all(|at| !is_take(&at)).then_some(())).await;
            self.look(|| slots().find(is_take)).await
        };
        let commit = async || {
            let before = lease(seat).log_tail;
            self.look(|| (lease(seat).log_tail != before).then_some(())).await;
        };
        let emptied =
            async |at| self.look(|| (slot(at).state == SlotState::Empty).then_some(at)).await;
        let strike = |kind| inject(world, kind, 0, &victim.process);
        let owner = |wanted: Option<u16>| {
            let mut owners = (0..layout.segments).map(|segment| layout.owner(segment));
            owners.find(|&at| OwnerTag::from_owner(node.word(at)).map(|it| it.seat) == wanted)
        };
        match word {
            Word::FullSlot => {
                self.look(|| slots().find(|&at| slot(at).state == SlotState::Full)).await
            }
            Word::EmptiedSlot => emptied(take().await).await,
            Word::ReclaimedSlot => {
                let at = take().await;
                commit().await;
                strike(Kind::Crash);
                emptied(at).await
            }
            Word::WithdrawnSlot(kind) => emptied(self.break_commit(victim, kind).await).await,
            Word::WrittenGive => self.break_commit(victim, Kind::Crash).await,
            Word::StarvedTake => {
                let at = take().await;
                // By then the victim has its pages.
                world.sleep(ms(5)).await;
                at
            }
            Word::Claim { is_give: true, is_committed } => {
                // A body is written just before its commit.
                let is_give = |&slot: &u32| self.is_give(slot, is_committed);
                layout.slot(self.look(|| (0..layout.slots()).find(is_give)).await)
            }
            Word::Claim { is_give: false, is_committed } => {
                let at = take().await;
                if is_committed {
                    commit().await;
                }
                at
            }
            Word::Lease(state) => {
                match state {
                    SeatState::Live => {}
                    SeatState::Resuming => strike(Kind::Reset),
                    _ => {
                        take().await;
                        commit().await;
                        strike(Kind::Crash);
                    }
                }
                self.look(|| (lease(seat).state == state).then(|| layout.lease_word(seat))).await
            }
            Word::UnseenLease => layout.lease_word(seat),
            Word::UnseenResumedLease => {
                strike(Kind::Reset);
                for state in [SeatState::Resuming, SeatState::Live] {
                    self.look(|| (lease(seat).state == state).then_some(())).await;
                }
                layout.lease_word(seat)
            }
            Word::LeaseOverTake { .. } => {
                take().await;
                layout.lease_word(seat)
            }
            Word::FreeLease => {
                let is_free = |&seat: &u16| lease(seat).state == SeatState::Free;
                layout.lease_word(self.look(|| (0..SEATS as u16).find(is_free)).await)
            }
            Word::Owner => {
                let newest = 64 * (lease(seat).log_tail - 1) / layout.geometry.segment_len;
                layout.owner(newest)
            }
            Word::FreeOwner => self.look(|| owner(None)).await,
        }
    }

    /// Whether a slot is FILLING, with or without its body.
    fn is_give(&self, slot: u32, is_written: bool) -> bool {
        let (node, header) = (&self.world.node, self.world.node.header().expect("it is formatted"));
        let layout = Layout::new(header.geometry, header.format_id);
        let word = Slot::from_word(node.word(layout.slot(slot)));
        let body = &node.memory.borrow()[layout.body(slot) as usize..];
        word.is_filling() && layout.decode_body(slot, word.stamp, body).is_some() == is_written
    }

    /// Strikes the victim so that only a give's WRITE succeeds, and gives the address of the slot's word.
    async fn break_commit(&self, victim: &Client, kind: Kind) -> u64 {
        let layout = &self.world.node.layout;
        let failpoint = Failpoint::at_step("give.commit", 1, Injection { kind, span: ms(5_000) });
        self.world.failpoints.spring(failpoint.only_for(&victim.process)).await;
        layout.slot(self.look(|| (0..layout.slots()).find(|&at| self.is_give(at, true))).await)
    }

    /// Ends all clients, and repairs the pool. A new client must then get every page once.
    async fn repair(&self) {
        let world = &self.world;
        world.clients().iter().for_each(|client| inject(world, Kind::Crash, 0, &client.process));
        use SeatState::{Corrupt, Free};
        let are_left =
            || count_seats(world, Free) + count_seats(world, Corrupt) == 1 + SEATS as usize;
        lifecycle::expect(world, "every seat is left", Duration::from_secs(30), are_left).await;
        let repaired = async {
            let conn = fabric::server(world, &world.new_operator()).open().await?;
            admin::repair(&conn).await?;
            admin::audit(&conn, &mut |_, _| {}).await
        };
        let audit = repaired.await;
        require(world, audit.as_ref().is_ok_and(|it| it.is_sound()), format!("{audit:?}"));
        self.take_all().await;
    }

    /// A new client must get every page.
    async fn take_all(&self) {
        let world = &self.world;
        let (client, until) = (Client::start(world, Policy::PLAIN), world.now() + ms(10_000));
        let mut got = 0;
        while got < PAGES as usize {
            require(world, world.now() < until, format!("only {got} pages are back"));
            got += self.grab(&client, PAGES as usize).await;
            world.sleep(ms(100)).await;
        }
    }
}
