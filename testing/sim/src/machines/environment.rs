//! What surrounds the processes of a run, as far as it concerns one server: time, chance, the memory
//! node and the record of the run. The servers of a pool share their time, chance and record.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use keelring_protocol::layout::CaughtUpWord;

use crate::base::executor::{Executor, Life, Time};
use crate::base::orders::Orders;
use crate::base::outcome::{Counts, Outcome, Violation};
use crate::base::rng::Rng;
use crate::base::scenario::Scenario;
use crate::base::trace::trace;
use crate::machines::network::Network;
use crate::machines::node::Node;

/// The pool's name.
pub(crate) const POOL: &str = "simulated";

/// So many steps without a millisecond passing mean that something spins.
const SPIN_STEPS: u64 = 1 << 20;

/// Wardens never rest, so a script that waits in vain would otherwise run for ever.
const RUN_MAX: Duration = Duration::from_secs(3 * 3_600);

pub(crate) struct Environment {
    pub scenario: Scenario,
    /// The server's place in the pool.
    pub index: usize,
    /// How many servers the pool has.
    pub servers: usize,
    pub pool_name: Cell<&'static str>,
    pub executor: Rc<Executor>,
    /// The life of the tasks that no fault strikes: the network's, and the simulator's own.
    pub nature: Rc<Life>,
    pub rng: Rc<Rng>,
    pub node: Node,
    pub network: Network,
    pub births: Rc<Cell<u32>>,
    /// Whether workers have been told to stop, and keep what they hold.
    pub workers_stopped: Cell<bool>,
    /// What the operator has ordered for the whole pool.
    pub orders: Rc<Orders>,
    /// Since when the server lends again, if it was ever withdrawn; never, while it is.
    pub lends_since: Cell<Option<Time>>,
    /// The incarnation of the node that has caught up, and since when that is known.
    stamped: Cell<Option<(u64, Time)>>,
    /// Whether the server is out of the pool, and nobody is yet adding it.
    pub is_removed: Cell<bool>,
    /// Whether the supervising operator's forced format is under way. The wardens may have been quicker.
    pub is_being_forced: Cell<bool>,
    pub counts: Rc<RefCell<Counts>>,
    pub trace: Option<Rc<RefCell<Vec<String>>>>,
    /// How many more steps the run may take. A script that could wait for ever lowers this.
    pub steps_left: Cell<u64>,
    /// Whether the run has ended.
    pub is_over: Rc<Cell<bool>>,
    violation: Rc<RefCell<Option<Violation>>>,
}

impl Environment {
    /// The environments of a pool that has one server for each scenario.
    pub fn of_pool(scenarios: Vec<Scenario>, traced: bool) -> Vec<Rc<Environment>> {
        let (rng, trace) = (Rc::new(Rng::new(!scenarios[0].seed)), traced.then(Rc::default));
        let (executor, orders, births, counts, violation, is_over) = Default::default();
        let servers = scenarios.len();
        let create = |(index, scenario): (usize, Scenario)| Environment {
            index,
            servers,
            pool_name: Cell::new(POOL),
            executor: Rc::clone(&executor),
            nature: Rc::default(),
            rng: rng.clone(),
            node: Node::new(scenario.geometry),
            network: Network::default(),
            births: Rc::clone(&births),
            workers_stopped: Cell::new(false),
            orders: Rc::clone(&orders),
            lends_since: Cell::new(None),
            stamped: Cell::new(None),
            is_removed: Cell::new(false),
            is_being_forced: Cell::new(false),
            counts: Rc::clone(&counts),
            trace: trace.clone(),
            steps_left: Cell::new(u64::MAX),
            is_over: Rc::clone(&is_over),
            violation: Rc::clone(&violation),
            scenario,
        };
        let pool: Vec<_> = scenarios.into_iter().enumerate().map(create).map(Rc::new).collect();
        for env in &pool {
            trace!(env, "", "{:?}", env.scenario);
        }
        pool
    }

    /// What follows a name, to say which server is meant if there are several.
    pub fn suffix(&self) -> String {
        if self.servers > 1 { format!("@{}", self.index) } else { String::new() }
    }

    /// Runs the tasks until the run is over.
    pub fn turn(&self) {
        self.turn_while(|| true);
    }

    /// Runs the tasks until the run is over, or a condition ends.
    pub fn turn_while(&self, condition: impl Fn() -> bool) {
        let goes_on = || !self.is_over.get() && condition();
        while goes_on() {
            let began = self.now();
            if !(0..SPIN_STEPS).take_while(|_| goes_on()).all(|_| self.executor.step()) {
                self.fail("stuck", "every task waits for another".into());
            } else if goes_on() && self.now() - began < Duration::from_millis(1) {
                self.fail("stuck", "a task spins".into());
            } else if goes_on() {
                self.steps_left.update(|left| left.saturating_sub(SPIN_STEPS));
                if self.steps_left.get() == 0 || self.now() > RUN_MAX {
                    self.fail("stuck", "the run does not end".into());
                }
            }
        }
    }

    pub fn now(&self) -> Time {
        self.executor.now()
    }

    /// Whether clients take a seat here only when they need one, and could always find one `since` then.
    pub fn is_open_to_all(&self, since: Time) -> bool {
        self.servers > keelring_protocol::client::SMALL_POOL
            && self.scenario.geometry.seats >= 64
            && (self.node.incarnation.get() == 1
                || self
                    .stamped
                    .get()
                    .is_some_and(|(run, at)| run == self.node.incarnation.get() && at <= since))
    }

    /// Looks whether a restarted node has caught up. Until then it gives no new seat.
    pub fn note_stamp(&self) {
        let (node, run) = (&self.node, self.node.incarnation.get());
        let stamped = self.stamped.get().filter(|it| it.0 == run).unwrap_or((run, self.now()));
        self.stamped
            .set(CaughtUpWord(node.word(node.layout.caught_up())).is_for(run).then_some(stamped));
    }

    /// Whether an operator has begun to drain the server, and it does not lend again yet.
    pub fn is_withdrawn(&self) -> bool {
        self.lends_since.get() == Some(Time::MAX)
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
        if !self.is_over.replace(true) {
            let detail = format!("{detail} {}", self.suffix()).trim_end().to_owned();
            trace!(self, "checker", "{name}: {detail}");
            self.violation.replace(Some(Violation { name, detail, at: self.now() }));
        }
    }

    pub fn count_fault(&self, kind: &'static str) {
        *self.counts.borrow_mut().faults.entry(kind).or_default() += 1;
    }

    /// Takes the record of a run that is over.
    pub fn take_outcome(&self) -> Outcome {
        Outcome {
            violation: self.violation.take(),
            counts: Counts { elapsed: self.now(), ..self.counts.take() },
            trace: self.trace.as_deref().map(RefCell::take).unwrap_or_default(),
        }
    }
}
