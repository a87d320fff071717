//! Everything in one run that concerns one server. The worlds of a pool of several share their
//! time, their chance and their outcome.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::{Rc, Weak};
use std::time::Duration;

use keelring_protocol::Branch;

use crate::checker::{Checker, ParcelLog, Verdict};
use crate::client::Client;
use crate::executor::{Executor, Life, Time};
use crate::fabric::Node;
use crate::failpoints::Failpoints;
use crate::operator::Orders;
use crate::process::Process;
use crate::rng::Rng;
use crate::scenario::Scenario;
use crate::trace::trace;

/// So many steps without a millisecond passing mean that something spins.
const SPIN_STEPS: u64 = 1 << 20;

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Violation {
    /// The violation's name in the promises, or `unsound`, `leaked`, `stuck`, `bad_verb` or
    /// `panic`.
    pub name: &'static str,
    /// What happened.
    pub detail: String,
    /// When, in virtual time.
    pub at: Duration,
}

impl std::fmt::Display for Violation {
    fn fmt(&self, out: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(out, "{} at {:.6} s: {}", self.name, self.at.as_secs_f64(), self.detail)
    }
}

/// How much happened.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Counts {
    /// Verbs that the server executed.
    pub verbs: u64,
    /// Bytes that those verbs touched.
    pub bytes: u64,
    /// Work lists that the server executed.
    pub round_trips: u64,
    /// Times that workers woke a background thread.
    pub wake_ups: u64,
    /// Pages that left a reserve without reaching a worker, or that were reused.
    pub trimmed: u64,
    /// Times that every page was accounted for.
    pub audits: u64,
    /// Pages that workers received.
    pub grabbed: u64,
    /// Virtual time.
    pub elapsed: Duration,
    /// Faults, by kind.
    pub faults: BTreeMap<&'static str, u64>,
    /// The steps into which a fault was aimed.
    pub steps_struck: BTreeMap<&'static str, u64>,
    /// The rare paths that were taken.
    pub branches: BTreeMap<Branch, u64>,
}

/// How a run ended.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Outcome {
    /// The first broken promise, which ended it.
    pub violation: Option<Violation>,
    /// How much happened.
    pub counts: Counts,
    /// What happened, line by line, if that was asked for.
    pub trace: Vec<String>,
}

pub(crate) struct World {
    pub scenario: Scenario,
    /// The server's place in the pool.
    pub index: usize,
    pool: RefCell<Vec<Weak<World>>>,
    pub executor: Rc<Executor>,
    /// The life of the tasks that no fault strikes: the network's, and the simulator's own.
    pub nature: Rc<Life>,
    pub rng: Rc<Rng>,
    pub node: Node,
    pub failpoints: Failpoints,
    /// Absent when a run only measures.
    pub checker: Option<RefCell<Checker>>,
    /// The clients and wardens that have not ended.
    pub processes: RefCell<Vec<Rc<Process>>>,
    pub births: Rc<Cell<u32>>,
    /// Whether workers have been told to stop, and keep what they hold.
    pub workers_stopped: Cell<bool>,
    /// What the operator has ordered for the whole pool.
    pub orders: Rc<Orders>,
    /// Since when the server lends again, if it was ever withdrawn; never, while it is.
    pub lends_since: Cell<Option<Time>>,
    /// Whether the server is out of the pool, and nobody is yet adding it.
    pub is_removed: Cell<bool>,
    /// The groups and parcels of the whole pool.
    pub parcels: Rc<RefCell<ParcelLog>>,
    pub counts: Rc<RefCell<Counts>>,
    pub trace: Option<Rc<RefCell<Vec<String>>>>,
    violation: Rc<RefCell<Option<Violation>>>,
    over: Rc<Cell<bool>>,
}

impl World {
    /// Runs `lifecycle` on a formatted server, until it ends or a promise is broken.
    pub fn run(
        scenario: Scenario,
        traced: bool,
        lifecycle: impl AsyncFnOnce(&Rc<World>) + 'static,
    ) -> Outcome {
        World::run_pool(vec![scenario], traced, async |pool| lifecycle(&pool[0]).await)
    }

    /// The same with a server for each scenario.
    pub fn run_pool(
        scenarios: Vec<Scenario>,
        traced: bool,
        lifecycle: impl AsyncFnOnce(&[Rc<World>]) + 'static,
    ) -> Outcome {
        let pool = World::create(scenarios, traced);
        let (world, stages) = (&pool[0], pool.clone());
        world.spawn(async move {
            stages.iter().for_each(crate::lifecycle::format_at_once);
            lifecycle(&stages).await;
            stages[0].over.set(true);
        });
        if let Err(panic) = catch_unwind(AssertUnwindSafe(|| world.turn())) {
            let text = panic.downcast_ref::<String>().map(String::as_str);
            let text = text.or(panic.downcast_ref::<&str>().copied());
            world.fail("panic", text.unwrap_or("no message").into());
        }

        // Tasks and processes refer to their world, so it would otherwise never be freed.
        world.executor.clear();
        for world in &pool {
            world.processes.take();
            world.failpoints.retire();
            world.checker.as_ref().map(RefCell::take);
        }
        Outcome {
            violation: world.violation.take(),
            counts: Counts { elapsed: world.now(), ..world.counts.take() },
            trace: world.trace.as_deref().map(RefCell::take).unwrap_or_default(),
        }
    }

    fn create(scenarios: Vec<Scenario>, traced: bool) -> Vec<Rc<World>> {
        let (rng, trace) = (Rc::new(Rng::new(!scenarios[0].seed)), traced.then(Rc::default));
        let (executor, parcels, orders, births, counts, violation, over) = Default::default();
        let create = |(index, scenario): (usize, Scenario)| World {
            index,
            pool: RefCell::default(),
            executor: Rc::clone(&executor),
            nature: Rc::default(),
            rng: rng.clone(),
            node: Node::new(scenario.geometry),
            failpoints: Failpoints::default(),
            checker: scenario.checked.then(RefCell::default),
            processes: RefCell::default(),
            births: Rc::clone(&births),
            workers_stopped: Cell::new(false),
            orders: Rc::clone(&orders),
            lends_since: Cell::new(None),
            is_removed: Cell::new(false),
            parcels: Rc::clone(&parcels),
            counts: Rc::clone(&counts),
            trace: trace.clone(),
            violation: Rc::clone(&violation),
            over: Rc::clone(&over),
            scenario,
        };
        let pool: Vec<_> = scenarios.into_iter().enumerate().map(create).map(Rc::new).collect();
        for world in &pool {
            world.pool.replace(pool.iter().map(Rc::downgrade).collect());
            trace!(world, "", "{:?}", world.scenario);
        }
        pool
    }

    /// The worlds of all the servers, in order.
    pub fn pool(&self) -> Vec<Rc<World>> {
        self.pool.borrow().iter().filter_map(Weak::upgrade).collect()
    }

    /// What follows a name, to say which server is meant if there are several.
    pub fn suffix(&self) -> String {
        if self.pool.borrow().len() > 1 { format!("@{}", self.index) } else { String::new() }
    }

    fn turn(&self) {
        while !self.over.get() {
            let began = self.now();
            if !(0..SPIN_STEPS).take_while(|_| !self.over.get()).all(|_| self.executor.step()) {
                self.fail("stuck", "every task waits for another".into());
            } else if !self.over.get() && self.now() - began < Duration::from_millis(1) {
                self.fail("stuck", "a task spins".into());
            }
        }
    }

    pub fn now(&self) -> Time {
        self.executor.now()
    }

    /// Whether an operator has begun to drain the server, and it does not lend again yet.
    pub fn is_withdrawn(&self) -> bool {
        self.lends_since.get() == Some(Time::MAX)
    }

    /// The clients that have not ended.
    pub fn clients(&self) -> Vec<Rc<Client>> {
        self.processes.borrow().iter().filter_map(|at| at.client.borrow().upgrade()).collect()
    }

    pub fn spawn(&self, task: impl Future<Output = ()> + 'static) {
        self.executor.spawn(&self.nature, task);
    }

    pub async fn sleep(&self, span: Duration) {
        self.executor.sleep_until(self.now() + span).await;
    }

    /// The time that a packet takes, one way.
    pub fn flight(&self) -> Duration {
        self.scenario.latency + self.rng.up_to(self.scenario.jitter)
    }

    /// Ends the run.
    pub fn fail(&self, name: &'static str, detail: String) {
        if !self.over.replace(true) {
            let detail = format!("{detail} {}", self.suffix()).trim_end().to_owned();
            trace!(self, "checker", "{name}: {detail}");
            self.violation.replace(Some(Violation { name, detail, at: self.now() }));
        }
    }

    /// Tells the checker something, and ends the run if it objects.
    pub fn checker(&self, hear: impl FnOnce(&mut Checker) -> Verdict) {
        let Some(checker) = self.checker.as_ref().filter(|_| !self.over.get()) else { return };
        let verdict = hear(&mut checker.borrow_mut());
        if let Err((name, detail)) = verdict {
            self.fail(name, detail);
        }
    }

    /// The same for the log of groups and parcels.
    pub fn parcel_log(&self, hear: impl FnOnce(&mut ParcelLog, &[Rc<World>]) -> Verdict) {
        let verdict = hear(&mut self.parcels.borrow_mut(), &self.pool());
        if let Err((name, detail)) = verdict {
            self.fail(name, detail);
        }
    }

    /// Asks the checker of a run that has one.
    pub fn ask<T>(&self, question: impl FnOnce(&Checker) -> T) -> T {
        question(&self.checker.as_ref().expect("the run has a checker").borrow())
    }

    pub fn count_fault(&self, kind: &'static str) {
        *self.counts.borrow_mut().faults.entry(kind).or_default() += 1;
    }
}
