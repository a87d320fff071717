//! The real ways to a pool's wardens.

mod probe;

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::fmt;
use std::ops::Deref;
use std::rc::Rc;
use std::time::Duration;

use keelring_protocol::Runtime;
use keelring_protocol::council::{self, Caller, Probe, Reach, Report, Unanswered, WardenList};
use keelring_verbs::rpc::Line;
use keelring_verbs::{ConnectError, Level, Pending};

use self::probe::ServerProbe;
use super::event_loop::{OsRuntime, machine, server};
use crate::{Options, Pool, Result};

/// The connections to wardens are dropped once there are more than this, since some may have left.
const LINES_MAX: usize = 64;

/// How long a call waits for an election, or for a warden that is starting.
const PATIENCE: Duration = Duration::from_secs(10);

/// Runs a task on a new event loop, on this thread, which must not be inside another.
///
/// # Errors
///
/// Fails if this machine has no file descriptor to spare.
pub fn run_event_loop<T>(task: impl Future<Output = T>) -> Result<T> {
    Ok(OsRuntime::new()?.block_on(keelring_verbs::event_loop::with_tokio(task)))
}

/// A [`Caller`] for a pool. It must be used inside one of this crate's event loops.
pub struct Wardens(Caller);

impl Wardens {
    /// Finds the wardens that `pool` lists, or that its servers' maps do.
    pub fn new(pool: &Pool) -> Wardens {
        let pool = pool.clone();
        Wardens::following(move || pool.clone())
    }

    /// `pool` gives the pool, with its servers as they are at the time.
    pub(super) fn following(pool: impl Fn() -> Pool + 'static) -> Wardens {
        Wardens(Caller::new(Rc::new(PoolReach::new(pool))))
    }
}

impl council::Wardens for Wardens {
    fn have_a_leader(&self) -> Pending<'_, bool> {
        Box::pin(async {
            self.reports().await.iter().any(|it| matches!(it.1, Ok(Report::Leads(_))))
        })
    }

    fn outdated(&self) -> Pending<'_, Vec<String>> {
        Box::pin(async {
            let levels = self.levels().await.into_iter();
            levels.filter_map(|(at, level)| (level? < Level::NEWEST).then_some(at)).collect()
        })
    }

    fn call<'a>(&'a self, request: &'a [u8]) -> Pending<'a, Result<Vec<u8>, Unanswered>> {
        Box::pin(self.0.call(request, PATIENCE))
    }

    fn call_noting<'a>(
        &'a self,
        request: &'a [u8],
        why: &'a Cell<Option<Unanswered>>,
    ) -> Pending<'a, Result<Vec<u8>, Unanswered>> {
        Box::pin(self.0.call_noting(request, PATIENCE, why))
    }
}

impl Deref for Wardens {
    type Target = Caller;

    fn deref(&self) -> &Caller {
        &self.0
    }
}

/// Reaches servers by the pool's transport, and wardens over TCP.
pub struct PoolReach {
    pool: Box<dyn Fn() -> Pool>,
    runtime: Rc<dyn Runtime>,
    listed: WardenList,
    lines: Lines,
}

/// A line to each warden that was dialled lately.
#[derive(Default)]
pub(super) struct Lines(RefCell<BTreeMap<String, Rc<Line>>>);

impl Lines {
    pub fn get(&self, address: &str, new: impl FnOnce(String) -> Line) -> Rc<Line> {
        let mut lines = self.0.borrow_mut();
        if lines.len() > LINES_MAX {
            lines.clear();
        }
        lines.entry(address.into()).or_insert_with(|| new(address.into()).into()).clone()
    }
}

impl PoolReach {
    /// `pool` gives the pool, with its servers as they are at the time.
    pub fn new(pool: impl Fn() -> Pool + 'static) -> PoolReach {
        let (listed, lines) = (pool().wardens, Lines::default());
        let runtime = machine(0, 0, Default::default());
        PoolReach { pool: Box::new(pool), runtime, listed, lines }
    }

    pub(super) fn line(&self, address: &str) -> Rc<Line> {
        self.lines.get(address, |address| Line::new(address, (self.pool)().keyring()))
    }
}

impl Reach for PoolReach {
    fn runtime(&self) -> &dyn Runtime {
        &*self.runtime
    }

    fn listed(&self) -> WardenList {
        self.listed.clone()
    }

    fn servers(&self) -> Vec<Rc<dyn Probe>> {
        let (pool, options) = ((self.pool)(), Options::default());
        let probe =
            |number| ServerProbe::new(server(&pool, number, &options, 0, Default::default()));
        pool.numbers().map(|number| Rc::new(probe(number)) as _).collect()
    }

    fn send<'a>(
        &'a self,
        address: &'a str,
        request: &'a [u8],
    ) -> Pending<'a, Result<Vec<u8>, ConnectError>> {
        Box::pin(async { self.line(address).send(request).await })
    }
}

impl fmt::Debug for Wardens {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.debug_struct("Wardens").finish_non_exhaustive()
    }
}

impl fmt::Debug for PoolReach {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.debug_struct("PoolReach").finish_non_exhaustive()
    }
}
