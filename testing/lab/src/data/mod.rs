//! Measures how fast one client reads and writes bytes, through Keelring and through its peers.
//!
//! Every system keeps objects of one size in the memory of several server processes. Each thread
//! has objects of its own, and reads or writes them at random, one at a time. Every read is checked.

mod case;
mod memcached;
mod pages;
pub mod sockets;
mod table;

use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use serde::Serialize;

pub use case::{CASES, Case};
pub use table::table;

use crate::check_interrupt;
use crate::workload::PoolSpec;

/// What is measured.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "snake_case")]
pub enum System {
    /// Blocking calls on the pages of an aged pool
    Keelring,
    /// A blocking socket from each thread to each server, and a server thread for each socket
    Sockets,
    /// memcached, with a blocking socket from each thread to each server
    Memcached,
}

/// What to run.
#[derive(Clone, Debug)]
pub struct Plan {
    /// The systems, which take turns.
    pub systems: Vec<System>,
    /// The cases.
    pub cases: Vec<Case>,
    /// How often each system runs each case.
    pub rounds: usize,
    /// How long it writes, and then how long it reads.
    pub span: Duration,
    /// Keelring's servers. The other systems get as many.
    pub pool: PoolSpec,
    /// Keelring's [`channels`](keelring::Options::channels).
    pub channels: Option<usize>,
    /// Whether servers and callers have cores of their own. Otherwise a server's thread may borrow its caller's.
    pub is_apart: bool,
}

/// One system's run of one case.
#[derive(Clone, Debug, Serialize)]
pub struct Run {
    /// The system.
    pub system: System,
    /// The case's name.
    pub case: &'static str,
    /// Its writes.
    pub write: Rate,
    /// Its reads.
    pub read: Rate,
}

/// How the measured threads did in one direction.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Rate {
    /// Their bytes in a second, all together.
    pub bytes_per_s: f64,
    /// The median time of a call, in microseconds.
    pub p50_us: f64,
    /// The time that 99 calls in 100 stay within, in microseconds.
    pub p99_us: f64,
}

/// A running system.
trait Store: Sync {
    /// Makes room for `count` objects of `len` bytes, for one thread.
    fn objects(&self, count: usize, len: usize) -> Result<Box<dyn Objects + '_>>;
}

/// One thread's objects.
trait Objects {
    fn write(&mut self, object: usize, from: &[u8]) -> Result<()>;

    fn read(&mut self, object: usize, into: &mut [u8]) -> Result<()>;

    /// Writes several objects from consecutive parts of `from`, with all in flight at once.
    fn write_all(&mut self, objects: &[usize], from: &[u8]) -> Result<()>;

    /// Reads several objects into consecutive parts of `into`, with all in flight at once.
    fn read_all(&mut self, objects: &[usize], into: &mut [u8]) -> Result<()>;
}

/// Starts every system, and runs each case on each in turn. `program` is `keelring-lab`.
pub fn run(program: &Path, plan: &Plan) -> Result<Vec<Run>> {
    let start = |system: &System| -> Result<Box<dyn Store>> {
        Ok(match system {
            System::Keelring => Box::new(pages::Pages::start(program, &plan.pool, plan.channels)?),
            System::Sockets => Box::new(sockets::Sockets::start(program, plan.pool.servers)?),
            System::Memcached => Box::new(memcached::Memcached::start(plan.pool.servers)?),
        })
    };
    let [server_cores, caller_cores] = cores(plan.is_apart)?;
    sched_setaffinity(None, &server_cores)?;
    let stores = plan.systems.iter().map(start).collect::<Result<Vec<_>>>()?;
    sched_setaffinity(None, &caller_cores)?;
    let mut runs = Vec::new();
    for case in std::iter::repeat_n(&plan.cases, plan.rounds).flatten() {
        for (&system, store) in plan.systems.iter().zip(&stores) {
            check_interrupt()?;
            let [write, read] = case.run(&**store, plan.span)?;
            runs.push(Run { system, case: case.name, write, read });
        }
    }
    Ok(runs)
}

/// The cores that this thread may use: twice, or in two halves.
fn cores(is_apart: bool) -> Result<[CpuSet; 2]> {
    let all = sched_getaffinity(None)?;
    let (count, mut sets) = (all.count() as usize, [all; 2]);
    ensure!(!is_apart || count > 1, "--apart needs two cores");
    for (at, core) in (0..CpuSet::MAX_CPU).filter(|&core| is_apart && all.is_set(core)).enumerate()
    {
        sets[2 * at / count].unset(core);
    }
    Ok(sets)
}
