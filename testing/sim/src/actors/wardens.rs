//! The wardens' leader, with its shipped duties and state machine. A stand-in for Raft keeps the promises
//! of [`Leadership`] and no more: a deposed leader goes on working, and requests arrive again much later.
//! The crate `keelring-warden` simulates the real Raft.

use std::cell::{Cell, Ref, RefCell};
use std::rc::Rc;
use std::time::Duration;

use keelring_control::Leader;
use keelring_control::state::{Batch, Era, State};
use keelring_protocol::admin::Surroundings;
use keelring_protocol::council::{
    Deposed, Leadership, Office, Replicated, Unanswered, WardenList, Wardens, decode,
};
use keelring_protocol::layout::CaughtUpWord;
use keelring_protocol::map::{self, Map, Request};
use keelring_protocol::{Runtime, Server};
use keelring_verbs::Pending;

use crate::base::executor::ms;
use crate::base::trace::trace;
use crate::fabric;
use crate::machines::direct::{Direct, at_once};
use crate::machines::process::{LEADER, Process};
use crate::world::World;
use crate::world::council::Sitting;
use crate::world::injection::{Injection, Kind};

/// How long a command waits for a leader.
pub(super) const PATIENCE: Duration = ms(10_000);

/// From a leader's death to the next one's first commit.
const ELECTION: Duration = ms(1_500);

/// What a cold start adds to each keep time.
const COLD_START_GRACE: Duration = ms(5_000);

/// The pool file of a client of these servers. Nobody ever brings it up to date.
pub(crate) fn pool_file(worlds: &[Rc<World>]) -> Vec<String> {
    let mut file = vec![String::new(); worlds[0].pool().len()];
    for world in worlds {
        if worlds.len() == 1 || world.orders.unlisted.get() != Some(world.index) {
            file[world.index] = address(world);
        }
    }
    file
}

pub(crate) fn address(world: &World) -> String {
    format!("server-{}:1", world.index)
}

/// A new process at which no fault is aimed, as each of these servers sees it.
pub(crate) fn new_facets(pool: &[Rc<World>]) -> Vec<Rc<Process>> {
    with_facets(pool, pool[0].new_operator())
}

fn with_facets(pool: &[Rc<World>], first: Rc<Process>) -> Vec<Rc<Process>> {
    let others = Vec::from_iter(pool[1..].iter().map(|world| world.new_facet(&first)));
    [vec![first], others].concat()
}

/// One leader's view of Raft.
struct Term {
    world: Rc<World>,
    number: u64,
    era: Era,
    state: Rc<RefCell<State>>,
}

impl Term {
    async fn reach_majority(&self) -> Result<(), Deposed> {
        self.world.sleep(self.world.flight()).await;
        self.world.council.pass_a_point().await;
        (self.world.council.term.get() == self.number).then_some(()).ok_or(Deposed)
    }
}

impl Leadership<State> for Term {
    fn history(&self) -> u64 {
        1
    }

    fn era(&self) -> u32 {
        self.era.number
    }

    fn era_id(&self) -> u64 {
        self.era.id
    }

    fn wardens(&self) -> WardenList {
        self.era.wardens.clone()
    }

    fn state(&self) -> Ref<'_, State> {
        self.state.borrow()
    }

    fn commit(&self, batch: Batch) -> Pending<'_, Result<bool, Deposed>> {
        Box::pin(async move {
            self.reach_majority().await?;
            let outcome = self.state.borrow_mut().apply(batch.clone());
            assert_eq!(self.world.council.state.borrow_mut().apply(batch), outcome);
            trace!(
                self.world,
                "wardens",
                "commit decision {}: {:?}",
                self.state().index(),
                self.state().map().revision()
            );
            self.reach_majority().await.map(|()| outcome)
        })
    }

    fn confirm(&self) -> Pending<'_, Result<(), Deposed>> {
        Box::pin(async {
            self.reach_majority().await?;
            // The majority's answers may be old by the time that the leader acts on them.
            self.world.council.pass_a_point().await;
            Ok(())
        })
    }
}

/// Elects a leader, unless there is one or the wardens are down. A run that needs no warden has none.
pub(crate) fn start(world: &World) {
    let (council, pool) = (&world.council, world.pool());
    let leads = |it: &Sitting| it.term == council.term.get();
    if world.now() < council.down_until.get() || council.leaders.borrow().iter().any(leads) {
        return;
    }
    council.term.update(|term| term + 1);
    let (term, facets) = (council.term.get(), with_facets(&pool, pool[0].new_process(LEADER)));
    let (own, machines, first) = (facets.clone(), pool.clone(), pool[0].clone());
    let dial = move |server: usize, at: &str| {
        let machine = machines.iter().position(|it| address(it) == at).unwrap_or(server);
        Server { index: server as _, ..fabric::server(&machines[machine], &own[machine]) }
    };
    // The leader lives in a warden that watches.
    let others = council.clone();
    let has_ended = move |client| {
        let wardens = others.wardens.borrow();
        let own = wardens.iter().find(|it| !it.process.life.is_dead() && !it.facets.is_empty());
        own.is_some_and(|it| it.verdicts.has_ended(client, it.process.now()))
    };
    let around = Surroundings {
        file: pool_file(&pool),
        added: [].into(),
        dial: Box::new(dial),
        runtime: facets[0].clone(),
        has_ended: Box::new(has_ended),
        on_map: Box::new(|_| {}),
        warn: Box::new(move |text| trace!(first, "leader", "{text}")),
    };
    let (era, state) = (council.current_era(), Rc::new(council.state.clone()));
    let leadership = Term { world: pool[0].clone(), number: term, era, state: state.clone() };
    let leader = Rc::new(Leader::new(Rc::new(leadership), around));
    let office = Rc::downgrade(&leader);
    trace!(world, facets[0], "leads the wardens");
    facets[0].spawn(async move {
        _ = leader.run().await;
        // Its duties end with a commit that fails, but its answers may still be under way.
        std::future::pending().await
    });
    council.leaders.borrow_mut().push(Sitting { term, office, state, facets });
}

/// Starts the wardens, and waits until their leader has met every server.
pub(crate) async fn adopt(pool: &[Rc<World>]) {
    start(&pool[0]);
    pool[0].sleep(ms(1_500)).await;
}

/// The map, as the wardens have committed it.
pub(crate) fn map(world: &World) -> Map {
    world.council.state.borrow().map().clone()
}

/// The process of the latest leader, as this server sees it.
pub(crate) fn leader(world: &World) -> Rc<Process> {
    world.council.leaders.borrow().last().expect("a warden leads").facets[world.index].clone()
}

/// Any warden that believes that it leads, and its process.
pub(super) fn any_leader(world: &World) -> Option<(Rc<Leader>, Rc<Process>)> {
    let leaders = world.council.leaders.borrow();
    let sitting = leaders.get(world.rng.below(leaders.len().max(1) as u64) as usize)?;
    Some((sitting.office.upgrade()?, sitting.facets[0].clone()))
}

/// The leader loses its majority, and does not learn of that. Another is elected after `span`.
pub(crate) fn depose(world: &Rc<World>, span: Duration) {
    trace!(world, "wardens", "*** have no leader for {span:.3?}");
    world.count_fault("leader_deposed");
    world.council.term.update(|term| term + 1);
    world.council.down_until.set(world.now() + span);
    stand_still(world, span);
    let later = world.clone();
    world.spawn(async move {
        later.sleep(span).await;
        start(&later);
    });
}

/// Hears that a fault has struck a leader. The others elect another if it is dead, or sleeps for long.
pub(crate) fn struck(world: &Rc<World>, Injection { kind, span }: Injection) {
    stand_still(world, span + ELECTION);
    match kind {
        _ if world.council.is_scripted.get() => {}
        Kind::Crash => kill(world, ELECTION),
        Kind::Pause if span > ELECTION => depose(world, ELECTION),
        _ => {}
    }
}

/// Kills every warden, between whichever verbs. They start again after `span`.
pub(crate) fn kill(world: &Rc<World>, span: Duration) {
    world.council.leaders.take().iter().flat_map(|it| &it.facets).for_each(Process::kill);
    depose(world, span);
}

/// The same, but they then make a cold start with this state on their disks.
pub(crate) fn restart_with(world: &Rc<World>, state: State, span: Duration) {
    kill(world, span);
    world.count_fault("wardens_cold_start");
    world.council.state.replace(state);
    world.council.era.update(|era| era + 1);
    world.parcels.borrow_mut().cold_start_at = Some(world.now() + span);
    stand_still(world, span + COLD_START_GRACE);
}

/// The wardens start again at once, on empty disks.
pub(crate) fn wipe(world: &Rc<World>) {
    restart_with(world, State::default(), Duration::ZERO);
}

fn stand_still(world: &World, span: Duration) {
    let until = &mut world.parcels.borrow_mut().standstill_ends_at;
    *until = (world.now() + span).max(*until);
}

/// For so long, leaders are deposed or killed every few seconds.
pub(crate) fn harass(world: &Rc<World>, span: Duration) {
    let (world, until) = (world.clone(), world.now() + span);
    world.clone().spawn(async move {
        loop {
            world.sleep(world.rng.up_to(world.rng.pick(&[ms(500), ms(8_000)]))).await;
            let gap = world.rng.up_to(ms(1_500));
            match world.rng.below(3) {
                _ if world.now() > until => return,
                0 if world.council.leaders.borrow().len() < 3 => depose(&world, gap),
                1 => restart_with(&world, world.council.state.clone().into_inner(), gap),
                _ => kill(&world, gap),
            }
            world.sleep(gap).await;
        }
    });
}

/// Whether a server is formatted, and its node has yet to be stamped.
pub(crate) fn is_unstamped(world: &World) -> bool {
    at_once(Direct(world.env.clone()).server().open()).is_ok_and(|it| !it.has_caught_up())
}

/// Sees to restarted nodes for which no other server can vouch. A scene that has had no leader is spared one,
/// if the simulator can write the first stamp itself.
pub(crate) async fn vouch_if_nobody_can(pool: Vec<Rc<World>>) {
    let word = |it: &Rc<World>| CaughtUpWord(it.node.word(it.node.layout.caught_up()));
    let world = &pool[0];
    loop {
        world.sleep(ms(50)).await;
        if pool.iter().any(|it| word(it).is_for(it.node.incarnation.get()))
            || pool.iter().all(|it| word(it) == CaughtUpWord::NEVER)
            || pool.len() > 1 && pool.iter().any(|it| it.now() < it.node.closed_until())
        {
            continue;
        } else if world.council.term.get() > 0 {
            start(world);
        } else if let Some(node) = most_current(&pool).map(|it| &it.node) {
            let uptime = world.now().saturating_sub(node.started_at.get());
            let stamp = CaughtUpWord::new(node.incarnation.get(), uptime);
            node.set_word(node.layout.caught_up(), stamp.0);
        }
    }
}

/// A server that has its latest format and the newest map, if all can be read.
fn most_current(pool: &[Rc<World>]) -> Option<&World> {
    let read = |world: &Rc<World>| {
        let conn = at_once(Direct(world.env.clone()).server().open()).ok()?;
        Some((conn.layout.format_id, at_once(map::load(&conn)).ok()?.map))
    };
    let copies = pool.iter().map(read).collect::<Option<Vec<_>>>()?;
    let is_current = |&server: &usize| {
        let (format_id, own) = &copies[server];
        own.latest_format_id(server).is_none_or(|latest| latest == *format_id)
            && !copies.iter().any(|(_, other)| own.clone().advance(other))
    };
    (0..pool.len()).find(is_current).map(|server| &*pool[server])
}

/// Waits until the leader has stamped a restarted node.
pub(crate) async fn await_stamp(world: &World) {
    let deadline = world.now() + ms(120_000);
    while is_unstamped(world) {
        start(world);
        if world.now() > deadline {
            world.fail("stuck", "the leader does not stamp a member".into());
        }
        world.sleep(ms(10)).await;
    }
}

/// A command's way to the leader.
pub(super) struct Line(pub Rc<World>);

impl Line {
    /// Asks any warden that believes that it leads.
    async fn send(&self, request: &[u8]) -> Option<Vec<u8>> {
        let leaders =
            Vec::from_iter(self.0.council.leaders.borrow().iter().map(|it| it.office.clone()));
        let office = (!leaders.is_empty()).then(|| self.0.rng.pick(&leaders))?.upgrade()?;
        office.answer(request).await.ok()
    }
}

impl Wardens for Line {
    fn have_a_leader(&self) -> Pending<'_, bool> {
        Box::pin(async { !self.0.council.leaders.borrow().is_empty() })
    }

    fn call<'a>(&'a self, request: &'a [u8]) -> Pending<'a, Result<Vec<u8>, Unanswered>> {
        Box::pin(async move {
            let (world, deadline) = (&self.0, self.0.now() + PATIENCE);
            let mut pause = world.flight();
            while world.now() < deadline {
                start(world);
                world.sleep(pause).await;
                if let Some(answer) = self.send(request).await {
                    if world.rng.percent(20) {
                        let (line, again) = (Line(world.clone()), request.to_vec());
                        let history = map(world).history;
                        world.spawn(async move {
                            line.0.sleep(line.0.rng.up_to(ms(3_000))).await;
                            // It waits in a warden's socket, and so never reaches the wardens of a later pool.
                            if map(&line.0).history == history {
                                line.send(&again).await;
                            }
                        });
                    }
                    return Ok(answer);
                }
                pause = (2 * pause).clamp(Duration::from_micros(10), ms(100));
            }
            Err(Unanswered::NoWarden)
        })
    }
}

/// A way to the wardens on which something happens at one step. A command's first call begins with
/// step 0 and ends with step 1, its second begins with step 2, and so on.
pub(crate) struct Tapped<'a> {
    wardens: &'a dyn Wardens,
    steps_left: Cell<u32>,
    counts: fn(&[u8]) -> bool,
    event: Cell<Option<Pending<'a, ()>>>,
}

impl<'a> Tapped<'a> {
    pub fn new(wardens: &'a dyn Wardens, step: u32, event: impl Future<Output = ()> + 'a) -> Self {
        Tapped {
            wardens,
            steps_left: step.into(),
            counts: |_| true,
            event: Cell::new(Some(Box::pin(event))),
        }
    }

    /// The same, but only the calls count that ask for a commit.
    pub fn at_commit(
        wardens: &'a dyn Wardens,
        step: u32,
        event: impl Future<Output = ()> + 'a,
    ) -> Self {
        let counts = |request: &[u8]| matches!(decode(request), Some(Request::Commit(_)));
        Tapped { counts, ..Tapped::new(wardens, step, event) }
    }

    async fn step(&self) {
        if self.steps_left.replace(self.steps_left.get().wrapping_sub(1)) == 0 {
            self.event.take().expect("the count passes zero once").await;
        }
    }
}

impl Wardens for Tapped<'_> {
    fn have_a_leader(&self) -> Pending<'_, bool> {
        self.wardens.have_a_leader()
    }

    fn call<'a>(&'a self, request: &'a [u8]) -> Pending<'a, Result<Vec<u8>, Unanswered>> {
        if !(self.counts)(request) {
            return self.wardens.call(request);
        }
        Box::pin(async {
            self.step().await;
            let answer = self.wardens.call(request).await;
            self.step().await;
            answer
        })
    }
}
