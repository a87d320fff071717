//! A simulated machine: its clock, its link, and what has befallen it.

mod pleas;

use std::cell::{Cell, RefCell};
use std::fmt;
use std::ops::Range;
use std::rc::{Rc, Weak};
use std::time::Duration;

use keelring_protocol::base::timing::BROKEN_COMMITS_FREE;
use keelring_protocol::client::SMALL_POOL;
use keelring_protocol::layout::ClientId;
use keelring_protocol::{Event, Instant, Runtime};
use keelring_verbs::Pending;

use self::pleas::PleaLog;
pub(crate) use self::pleas::Voters;
use crate::base::executor::{Life, Time, extend};
use crate::base::outage::{Outage, Slowness};
use crate::base::trace::trace;
use crate::machines::environment::Environment;
use crate::machines::link::Link;
use crate::machines::network::Network;

/// The role of a process that runs an operator's command. No fault is aimed at such a process.
pub(crate) const OPERATOR: &str = "operator";

/// The role of the wardens' leader. Faults are aimed only at its work for groups.
pub(crate) const LEADER: &str = "operator in office";

/// The role of a process that listens to pleas, and may watch servers.
pub(crate) const WARDEN: &str = "warden";

/// The least time that a process takes to wake, so that a busy loop moves the clock.
const WAKE: Duration = Duration::from_nanos(100);

/// Drift is counted in parts of 2 to this power.
const DRIFT_BITS: u32 = 20;

/// The most that a clock drifts: 0.4%.
const DRIFT_MAX: i64 = 1 << 12;

#[derive(Clone, Copy)]
struct Clock {
    drift: i64,
    /// What the clock showed when the run began.
    origin: u64,
    phase: u64,
}

/// A server that processes use. It keeps a list of them, and hears what they do.
pub(crate) trait Host {
    fn env(&self) -> &Rc<Environment>;

    /// The clients and wardens that have not ended.
    fn processes(&self) -> &RefCell<Vec<Rc<Process>>>;

    /// The whole pool's voting wardens.
    fn voters(&self) -> &Voters;

    /// A process has ended or died.
    fn ended(&self, process: &Rc<Process>);

    /// The protocol's code in a process has reported an event.
    fn reported(&self, process: &Process, event: &Event);
}

/// A process, as one server sees it.
pub(crate) struct Process {
    pub env: Rc<Environment>,
    host: Rc<dyn Host>,
    /// The same process as each server sees it, this one included.
    facets: Rc<RefCell<Vec<Weak<Process>>>>,
    name: String,
    pub life: Rc<Life>,
    clock: Clock,
    pub pleas: Rc<PleaLog>,

    /// The process's sessions, oldest first.
    pub connections: RefCell<Vec<Weak<dyn Link>>>,
    pub requests_cut: Outage,
    pub replies_cut: Outage,
    /// What the process's own link adds to a round trip.
    pub slow_link: Slowness,
    /// How late its timers fire, because its machine is short of processor time.
    pub lateness: Cell<Duration>,
    /// What the process's own link carries of its sessions' requests and replies.
    pub own_link: Network,
    /// The times in which a fault of its own link kept it from renewing.
    pub cuts: RefCell<Vec<Range<Time>>>,
    pub session_ended_at: Cell<Time>,
    /// When the last fault of its link ends.
    pub link_troubled_until: Cell<Time>,
    /// Until when the process's session is stalled. A new session ends that.
    pub stalled_until: Cell<Time>,
    /// For each commit whose WRITEs may still land, the end of its quarantine.
    broken_commits: RefCell<Vec<Time>>,
    pub pauses: RefCell<Vec<Range<Time>>>,
    pub born_at: Time,
    /// When its main task for this server last began, which is when it heard of the server.
    started_at: Cell<Time>,
    /// When the process last began or advanced a reclaim.
    pub reclaimed_at: Cell<Option<Time>>,
}

impl Process {
    pub fn new(host: Rc<dyn Host>, role: &str) -> Rc<Process> {
        let env = host.env();
        let number = env.births.replace(env.births.get() + 1);
        let rng = &env.rng;
        let drift = if env.scenario.drift { rng.pick(&[-DRIFT_MAX, 0, DRIFT_MAX]) } else { 0 };
        if drift != 0 {
            env.count_fault("clock_drift");
        }
        // Timers that tick together make for races.
        let phase = if rng.percent(env.scenario.lockstep) { 0 } else { rng.below(1 << 40) };
        let clock = Clock {
            drift,
            origin: (1 << 40) + phase,
            phase: if phase == 0 { 0 } else { rng.below(1 << 40) },
        };
        let pleas = Rc::<PleaLog>::default();
        pleas.sends_fin.set(env.scenario.kills > 0 && rng.percent(env.scenario.kills));
        Process::create(host, format!("{role} {number}"), clock, pleas, Rc::default())
    }

    pub fn voters(&self) -> &Voters {
        self.host.voters()
    }

    /// The same process on another server. It has the same clock, and a link of its own.
    pub fn facet_on(&self, host: Rc<dyn Host>) -> Rc<Process> {
        Process::create(
            host,
            self.name.clone(),
            self.clock,
            self.pleas.clone(),
            self.facets.clone(),
        )
    }

    fn create(
        host: Rc<dyn Host>,
        name: String,
        clock: Clock,
        pleas: Rc<PleaLog>,
        facets: Rc<RefCell<Vec<Weak<Process>>>>,
    ) -> Rc<Process> {
        let env = host.env().clone();
        let process = Rc::new(Process {
            env: env.clone(),
            host,
            facets,
            name,
            life: Rc::default(),
            clock,
            pleas,
            connections: RefCell::default(),
            requests_cut: Outage::default(),
            replies_cut: Outage::default(),
            slow_link: Slowness::default(),
            lateness: Cell::default(),
            own_link: Network::default(),
            cuts: RefCell::default(),
            session_ended_at: Cell::default(),
            link_troubled_until: Cell::default(),
            stalled_until: Cell::default(),
            broken_commits: RefCell::default(),
            pauses: RefCell::default(),
            born_at: env.now(),
            started_at: Cell::new(env.now()),
            reclaimed_at: Cell::new(None),
        });
        process.facets.borrow_mut().push(Rc::downgrade(&process));
        process
    }

    /// The process as each server sees it.
    pub fn facets(&self) -> Vec<Rc<Process>> {
        self.facets.borrow().iter().filter_map(Weak::upgrade).collect()
    }

    /// The process's name on all servers.
    pub fn name(&self) -> &str {
        &self.name
    }

    /// Differs for each process of a run.
    pub fn id(&self) -> ClientId {
        let number = self.name.rsplit(' ').next().and_then(|number| number.parse().ok());
        ClientId(1 + number.unwrap_or(0))
    }

    pub fn is_operator(&self) -> bool {
        self.name.starts_with(OPERATOR)
    }

    pub fn is_leader(&self) -> bool {
        self.name.starts_with(LEADER)
    }

    pub fn is_warden(&self) -> bool {
        self.name.starts_with(WARDEN)
    }

    /// Whether an operator has begun to evict the process.
    pub fn is_evicted(&self) -> bool {
        self.env.orders.evictions.borrow().contains_key(&self.id())
    }

    /// Runs the process's main task for this server. The process ends when the last of its main
    /// tasks does.
    pub fn start(self: &Rc<Self>, main: impl Future<Output = ()> + 'static) {
        trace!(self.env, self, "starts");
        self.started_at.set(self.env.now());
        self.host.processes().borrow_mut().push(self.clone());
        let process = self.clone();
        self.spawn(async move {
            main.await;
            trace!(process.env, process, "ends");
            process.leave();
            if process.env.servers > SMALL_POOL {
                // A client that leaves its last server may be about to open another.
                process.yield_now().await;
            }
            let facets = process.facets();
            if !facets.iter().any(Process::is_listed) {
                process.pleas.sends_fin.set(true);
                process.pleas.news.raise();
                facets.iter().for_each(|facet| facet.env.executor.kill(&facet.life));
            }
        });
    }

    pub fn spawn(&self, task: impl Future<Output = ()> + 'static) {
        self.env.executor.spawn(&self.life, task);
    }

    pub fn kill(self: &Rc<Self>) {
        self.env.executor.kill(&self.life);
        self.pleas.news.raise();
        self.leave();
    }

    /// Whether the process has neither ended nor died.
    pub fn is_listed(self: &Rc<Self>) -> bool {
        self.host.processes().borrow().iter().any(|other| Rc::ptr_eq(other, self))
    }

    fn leave(self: &Rc<Self>) {
        self.host.processes().borrow_mut().retain(|other| !Rc::ptr_eq(other, self));
        self.host.ended(self);
    }

    /// The true time at which its next instruction runs. A pause can begin in the middle of a
    /// poll, and the rest of that poll then belongs to the time of the thaw.
    pub fn time(&self) -> Time {
        self.env.now().max(self.life.frozen_until.get())
    }

    /// The true time at which its clock reaches `instant`.
    pub fn time_of(&self, instant: Instant) -> Time {
        let rate = 1.0 + self.clock.drift as f64 / f64::from(1 << DRIFT_BITS);
        let nanos = instant.0.saturating_sub(self.clock.origin) as f64 / rate;
        Duration::from_nanos((nanos as u64).saturating_add(2))
    }

    /// Notes that it cannot reach the server from now until then, although others can.
    pub fn cut_off(&self, until: Time) {
        self.cuts.borrow_mut().push(self.env.now()..until);
        extend(&self.link_troubled_until, until);
    }

    /// For how long the process is paused between two times.
    pub fn paused_between(&self, from: Time, to: Time) -> Duration {
        let (mut total, mut counted_to) = (Duration::ZERO, from);
        // Pauses are in the order of their starts, and may overlap.
        for pause in self.pauses.borrow().iter() {
            total += pause.end.min(to).saturating_sub(pause.start.max(counted_to));
            counted_to = counted_to.max(pause.end);
        }
        total
    }

    /// What slowness, of its link and of the server, now adds to a round trip.
    pub fn delay(&self) -> Duration {
        self.delay_at(self.env.now())
    }

    /// The same for a packet that leaves later, as far as is known yet.
    pub fn delay_at(&self, time: Time) -> Duration {
        self.slow_link.delay_since(time) + self.env.node.slow.delay_since(time)
    }

    /// The time that one of its packets takes, one way.
    pub fn flight(&self) -> Duration {
        self.env.flight() + self.delay() / 2
    }

    /// From when the process runs, and its link works, as far as is known yet.
    pub fn troubled_until(&self) -> Time {
        self.started_at.get().max(self.fault_ends_at())
    }

    /// When the last fault of the process or its link ends.
    pub fn fault_ends_at(&self) -> Time {
        let link = self.link_troubled_until.get().max(self.stalled_until.get());
        self.life.frozen_until.get().max(link)
    }

    /// Notes that a session ended with a commit unanswered.
    pub fn commit_broke(&self) {
        let (now, mut times) = (self.time(), self.broken_commits.borrow_mut());
        // The quarantine begins only once the client has resumed.
        let began = now.max(self.troubled_until()).max(self.env.node.troubled_until());
        let quiet_at = began + self.env.scenario.geometry.quarantine.mul_f64(1.1);
        times.retain(|&quiet_at| now < quiet_at);
        times.push(quiet_at);
    }

    /// Whether more than the stated number of its commits have broken within one quarantine.
    pub fn has_broken_many_commits(&self) -> bool {
        let times = self.broken_commits.borrow();
        times.len() > BROKEN_COMMITS_FREE && times.last().is_some_and(|&at| self.env.now() < at)
    }
}

impl Runtime for Process {
    fn now(&self) -> Instant {
        let nanos = self.time().as_nanos() as i64;
        Instant(self.clock.origin + (nanos + ((nanos * self.clock.drift) >> DRIFT_BITS)) as u64)
    }

    fn sleep_until(&self, deadline: Instant) -> Pending<'_, ()> {
        let due = self.time_of(deadline).max(self.time() + WAKE);
        Box::pin(self.env.executor.sleep_until(due + self.lateness.get()))
    }

    fn yield_now(&self) -> Pending<'_, ()> {
        self.sleep_until(Instant(0))
    }

    fn random(&self, bound: u64) -> u64 {
        self.env.rng.below(bound)
    }

    fn phase(&self) -> u64 {
        self.clock.phase
    }

    fn report(&self, event: Event) {
        if matches!(event, Event::RoundTrip { .. }) {
            return;
        }
        self.host.reported(self, &event);
        if let Event::Took(branch) = event {
            *self.env.counts.borrow_mut().branches.entry(branch).or_default() += 1;
        }
        trace!(self.env, self, "{event:?}");
    }
}

impl fmt::Display for Process {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{}{}", self.name, self.env.suffix())
    }
}
