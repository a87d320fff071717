//! The machines, the servers and the clients of one seed, and the faults that can strike them.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::rc::Rc;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::join_all;
use keelring_executor::{Executor, Signal, ms, us};
use keelring_protocol::council::{
    self, Caller, Deposed, Leadership, NotChanged, Office, Report, Standing, WardenList, encode,
};
use keelring_verbs::Pending;
use keelring_warden::{Host, Replica, Setup, hosted};

use crate::disk::Disk;
use crate::ledger::{Clerk, Ledger, Question, Witness};
use crate::network::Process;

pub const MACHINES: usize = 7;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Party {
    Warden(usize),
    Server(usize),
    Client,
}

#[derive(Default)]
pub struct Machine {
    pub running: Option<(Rc<Process>, Rc<Replica>)>,
    disk: Disk,
    pub port: u16,
    /// Its pool file, which is replaced only when that lacks its address.
    file: WardenList,
}

/// What a run has been through.
#[derive(Debug, PartialEq)]
pub struct Tally {
    pub digest: u64,
    pub counts: BTreeMap<&'static str, usize>,
}

#[derive(Default)]
pub struct World {
    pub executor: Executor,
    pub machines: [RefCell<Machine>; MACHINES],
    /// The list in each server's map. `None` is a blank server.
    pub maps: Vec<RefCell<Option<WardenList>>>,
    /// The list in the operator's pool file.
    pub file: RefCell<WardenList>,
    /// Whether a leader answers only once most servers have its list, as the product's marks make it.
    pub needs_marks: Cell<bool>,
    /// Whether messages are lost and held up, and disks stall.
    pub is_rough: Cell<bool>,
    /// What each message takes at least.
    pub distance: Cell<Duration>,
    /// One in so many messages of this party waits for a timeout of TCP.
    pub lossy: Cell<Option<(Party, u64)>>,
    /// How long the messages of this party to the servers wait in a queue.
    pub queue: Cell<Option<(Party, Duration)>>,
    /// What a leader says that it has copied.
    pub copied: Rc<Cell<u64>>,
    pub clients_rest: Cell<bool>,
    pub witness: RefCell<Witness>,
    chance: RefCell<fastrand::Rng>,
    snapshot_every: u64,
    /// The pairs in which the first cannot send to the second.
    cuts: RefCell<BTreeSet<(Party, Party)>>,
    committed: Signal,
    /// Is raised by each message between wardens.
    carried: Signal,
    digest: RefCell<DefaultHasher>,
    counts: RefCell<BTreeMap<&'static str, usize>>,
}

impl World {
    /// Plays a scene while clients append and read. Panics if they see anything wrong.
    pub fn play(seed: u64, servers: usize, scene: impl AsyncFnOnce(Rc<World>) + 'static) -> Tally {
        let mut chance = fastrand::Rng::with_seed(seed);
        let world = Rc::new(World {
            snapshot_every: chance.choice([1, 20, 20, 5000]).unwrap(),
            maps: vec![Some(WardenList::default()).into(); servers],
            chance: chance.into(),
            ..World::default()
        });
        let (director, has_ended) =
            (Process::new(&world, Party::Client), Rc::new(Cell::new(false)));
        for appends in [true, true, false] {
            director.spawn(Box::pin(world.clone().client(appends)));
        }
        let (stage, ended) = (world.clone(), has_ended.clone());
        director.spawn(Box::pin(async move {
            scene(stage).await;
            ended.set(true);
        }));
        while !has_ended.get() && world.executor.step() {}
        world.machines.iter().for_each(|machine| drop(machine.take()));
        world.executor.clear();
        Tally { digest: world.digest.take().finish(), counts: world.counts.take() }
    }

    async fn client(self: Rc<Self>, appends: bool) {
        let caller = self.caller();
        loop {
            self.nap(400).await;
            if !self.clients_rest.get() {
                let question = self.witness.borrow_mut().question(appends);
                if self.ask(&caller, question, ms(2000)).await && appends {
                    self.count("commit");
                    self.committed.raise();
                }
            }
        }
    }

    pub fn caller(self: &Rc<Self>) -> Caller {
        Caller::new(Process::new(self, Party::Client))
    }

    /// Checks the answer, and says whether there was one.
    pub async fn ask(&self, caller: &Caller, question: Question, patience: Duration) -> bool {
        let answer = caller.call(&encode(&question), patience).await;
        answer.map(|answer| self.witness.borrow_mut().check(&question, &answer)).is_ok()
    }

    pub fn below(&self, bound: u64) -> u64 {
        self.chance.borrow_mut().u64(..bound)
    }

    pub fn pick(&self, bound: usize) -> usize {
        self.below(bound as u64) as usize
    }

    pub fn count(&self, what: &'static str) {
        *self.counts.borrow_mut().entry(what).or_default() += 1;
    }

    pub fn trace(&self, what: impl Hash) {
        (self.executor.now(), what).hash(&mut *self.digest.borrow_mut());
    }

    pub async fn sleep(&self, span: Duration) {
        self.executor.sleep_until(self.executor.now() + span).await;
    }

    /// Sleeps for up to so many milliseconds.
    pub async fn nap(&self, most: u64) {
        self.sleep(us(self.below(1000 * most))).await;
    }

    /// Takes a message's time, and says whether it arrives.
    pub async fn carry(&self, from: Party, to: Party) -> Option<()> {
        self.trace((from, to));
        let luck = if self.is_rough.get() { self.below(200) } else { 2 };
        let is_lost = luck == 1 || self.cuts.borrow().contains(&(from, to));
        if self
            .lossy
            .get()
            .is_some_and(|(at, odds)| [from, to].contains(&at) && self.below(odds) == 0)
        {
            self.sleep(ms(200)).await;
        }
        if let (Some((_, wait)), Party::Server(_)) =
            (self.queue.get().filter(|it| it.0 == from), to)
        {
            self.sleep(wait).await;
        }
        self.sleep(
            self.distance.get() + us(100 + self.below(if luck == 0 { 3_000_000 } else { 3000 })),
        )
        .await;
        if let (Party::Warden(_), Party::Warden(_), false) = (from, to, is_lost) {
            self.carried.raise();
        }
        (!is_lost).then_some(())
    }

    /// Waits until wardens have exchanged up to so many more messages, or for a second.
    pub async fn some_messages(&self, most: u64) {
        let (count, until) =
            (self.carried.raised() + self.below(most), self.executor.now() + ms(1000));
        while self.carried.raised() < count && self.executor.now() < until {
            self.sleep(us(300)).await;
        }
    }

    /// Waits for the very moment at which a client hears of a commit.
    pub async fn next_commit(self: &Rc<Self>) {
        let clock = Process::new(self, Party::Client);
        let heard = council::within(&*clock, ms(30_000), self.committed.wait()).await;
        assert!(heard.is_some(), "wedged: {:#?}", self.reports());
    }

    pub fn cut_one_way(&self, from: Party, to: Party) {
        self.cuts.borrow_mut().insert((from, to));
    }

    pub fn cut(
        &self,
        some: impl IntoIterator<Item = Party>,
        others: impl IntoIterator<Item = Party> + Clone,
    ) {
        for one in some {
            for other in others.clone().into_iter().filter(|other| *other != one) {
                self.cuts.borrow_mut().extend([(one, other), (other, one)]);
            }
        }
    }

    /// Cuts a warden off from the others. It still reaches the servers and the clients.
    pub fn isolate(&self, machine: usize) {
        self.cut([Party::Warden(machine)], (0..MACHINES).map(Party::Warden));
    }

    /// Puts each warden and each server on one of two sides.
    pub fn partition(&self) {
        let all = (0..MACHINES).map(Party::Warden).chain(self.servers());
        let (some, others): (Vec<_>, Vec<_>) = all.partition(|_| self.below(2) == 0);
        self.cut(some, others);
    }

    pub fn servers(&self) -> impl Iterator<Item = Party> + Clone + use<> {
        (0..self.maps.len()).map(Party::Server)
    }

    pub fn heal(&self) {
        self.cuts.take();
    }

    pub fn address(&self, machine: usize) -> String {
        format!("{machine}:{}", 1 + self.machines[machine].borrow().port)
    }

    pub fn machine_at(address: &str) -> usize {
        address[..1].parse().unwrap()
    }

    pub fn disk(&self, machine: usize) -> Disk {
        self.machines[machine].borrow().disk.clone()
    }

    /// Starts a warden, unless one runs there.
    pub fn start(self: &Rc<Self>, machine: usize) {
        if self.machines[machine].borrow().running.is_some() {
            return;
        }
        self.count("start");
        let (address, medium) = (self.address(machine), Box::new(self.disk(machine)));
        if !self.machines[machine].borrow().file.addresses.contains(&address) {
            self.machines[machine].borrow_mut().file = self.file.borrow().clone();
        }
        let (process, list) = (
            Process::new(self, Party::Warden(machine)),
            self.machines[machine].borrow().file.clone(),
        );
        (0..self.maps.len())
            .for_each(|server| process.spawn(Box::pin(process.clone().watch(server))));
        let (own, setup) =
            (process.clone(), Setup { address, list, medium, snapshot_every: self.snapshot_every });
        let replica = Replica::new(setup, move |leadership: Rc<dyn Leadership<Ledger>>| {
            let clerk = Clerk { leadership, copied: own.world.copied.clone() };
            Rc::new(Publisher { clerk, process: own.clone(), has_marks: Cell::default() })
        });
        let taking_part = hosted(process.clone(), replica.clone().take_part());
        process.spawn(Box::pin(async { match taking_part.await {} }));
        self.machines[machine].borrow_mut().running = Some((process, replica));
    }

    /// Cuts a machine's power.
    pub fn kill(&self, machine: usize) {
        let mut machine = self.machines[machine].borrow_mut();
        machine.disk = machine.disk.after_power_cut(&mut self.chance.borrow_mut());
        if let Some((process, _)) = machine.running.take() {
            self.executor.kill(&process.life);
        }
    }

    /// Kills a warden, and gives it a disk with these bytes.
    pub fn replace_disk(&self, machine: usize, bytes: Vec<u8>) {
        self.count(if bytes.is_empty() { "empty disk" } else { "old disk" });
        self.kill(machine);
        self.disk(machine).platter().bytes = bytes;
    }

    pub fn freeze(&self, machine: usize, span: Duration) {
        if let Some((process, _)) = &self.machines[machine].borrow().running {
            process.life.frozen_until.set(self.executor.now() + span);
        }
    }

    pub fn hang_disk(&self, machine: usize, span: Duration) {
        if let Some((process, _)) = &self.machines[machine].borrow().running {
            process.disk_busy_until.set(self.executor.now() + span);
        }
    }

    /// What `keelring init` does.
    pub fn init(&self, machines: impl IntoIterator<Item = usize>) {
        self.file.replace(WardenList::new(machines.into_iter().map(|it| self.address(it))));
    }

    /// What `keelring warden add`, `move` and `remove` do.
    pub async fn change(
        self: &Rc<Self>,
        leaving: &[String],
        joining: &[String],
    ) -> Result<(), NotChanged> {
        let list = council::change(&*Process::new(self, Party::Client), leaving, joining).await?;
        self.file.borrow_mut().advance(&list);
        Ok(())
    }

    pub async fn add(self: &Rc<Self>, machines: impl IntoIterator<Item = usize>) {
        let joining = Vec::from_iter(machines.into_iter().map(|it| self.address(it)));
        self.change(&[], &joining).await.unwrap();
    }

    /// What each warden that can answer would say.
    pub fn reports(&self) -> BTreeMap<usize, Report> {
        let report = |machine: usize| {
            let (process, replica) = self.machines[machine].borrow().running.clone()?;
            let report = hosted(process.clone(), async { replica.report() });
            (process.life.frozen_until.get() <= self.executor.now())
                .then(|| (machine, report.now_or_never().unwrap()))
        };
        (0..MACHINES).filter_map(report).collect()
    }

    /// The machine that leads, and how it sees the wardens.
    pub fn leader(&self) -> Option<(usize, Vec<Standing>)> {
        self.reports().into_iter().find_map(|(machine, report)| match report {
            Report::Leads(standings) => Some((machine, standings)),
            _ => None,
        })
    }

    pub fn voters(&self) -> usize {
        self.leader().map_or(0, |(_, all)| all.len())
    }

    /// Starts these wardens, and lists them if the pool is new. Waits until they are the only ones, all of them vote, and a
    /// new client finds every commit. Gives the leader.
    pub async fn settle(self: &Rc<Self>, machines: impl IntoIterator<Item = usize>) -> usize {
        let machines = Vec::from_iter(machines);
        if self.file.borrow().addresses.is_empty() {
            self.init(machines.clone());
        }
        machines.iter().for_each(|&machine| self.start(machine));
        let addresses: BTreeSet<_> =
            machines.iter().map(|&machine| self.address(machine)).collect();
        let (until, mut calm) = (self.executor.now() + ms(30_000), 0);
        while calm < 15 {
            assert!(self.executor.now() < until, "wedged: {:#?}", self.reports());
            self.sleep(ms(100)).await;
            let all = self.leader().unwrap_or_default().1;
            let is_whole =
                all.iter().all(|it| it.is_up) && all.iter().map(|it| &it.address).eq(&addresses);
            calm = if is_whole { calm + 1 } else { 0 };
        }
        let audit = self.witness.borrow_mut().audit();
        assert!(self.ask(&self.caller(), audit, ms(5000)).await, "a new client finds no leader");
        self.clients_rest.set(false);
        self.next_commit().await;
        self.leader().unwrap().0
    }
}

/// A clerk that also gives the servers its list, and formats blank ones.
struct Publisher {
    clerk: Clerk,
    process: Rc<Process>,
    has_marks: Cell<bool>,
}

impl Office for Publisher {
    fn run(&self) -> Pending<'_, Deposed> {
        let world = &self.process.world;
        let publish = async |server| {
            let list = self.clerk.leadership.wardens();
            let verb = move |map: &mut Option<WardenList>| {
                map.get_or_insert_default().advance(&list);
                *map == Some(list)
            };
            self.process.on_server(server, verb).await.unwrap_or(false)
        };
        Box::pin(async move {
            loop {
                let taken = join_all((0..world.maps.len()).map(publish)).await;
                let are_most = 2 * taken.iter().filter(|it| **it).count() > taken.len();
                self.has_marks.update(|it| it || are_most);
                world.sleep(ms(1000)).await;
            }
        })
    }

    fn answer<'a>(&'a self, request: &'a [u8]) -> Pending<'a, Result<Vec<u8>, Deposed>> {
        match self.has_marks.get() || !self.process.world.needs_marks.get() {
            true => self.clerk.answer(request),
            false => Box::pin(async { Err(Deposed) }),
        }
    }

    fn copied(&self) -> u64 {
        self.clerk.copied()
    }
}
