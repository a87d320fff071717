//! The relays for the links that a workload slows down.
//!
//! Each relay is a process of its own. The process that runs a benchmark forks and maps memory, and
//! on full cores that can stall all of its threads for a second. A link must not stall with them.

use std::cell::RefCell;
use std::collections::HashMap;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use keelring_harness::{Process, Relay, SERVER_PRIORITY, promote};

use crate::agent::Role;
use crate::workload::{Injection, Kind};
use crate::{Cluster, Workload};

/// The subcommand of the `keelring-lab` binary that must call [`serve`].
pub const SUBCOMMAND: &str = "bench-relay";

/// One agent's link to a server, or with `None` everybody's.
type Link = (Option<Role>, u32);

/// The relays of one run. They end when this is dropped.
#[derive(Default)]
pub(crate) struct Relays {
    processes: HashMap<Link, Rc<RefCell<Process>>>,
    /// The pool files that lead through the relays: one agent's, or with `None` everybody else's.
    pub(crate) pool_files: HashMap<Option<Role>, PathBuf>,
}

impl Relays {
    /// Starts a relay for each link that the workload slows, and writes pool files for them.
    pub(crate) fn start(program: &Path, workload: &Workload, cluster: &Cluster) -> Result<Self> {
        let injections = workload.injections()?;
        let slow = injections.iter().filter(|injection| injection.kind == Kind::Slow);
        let mut links: Vec<Link> = slow.map(link).collect();
        if links.is_empty() {
            return Ok(Self::default());
        }
        // An agent's own relay leads to the server's relay, so the servers' relays come first.
        links.sort_by_key(|(role, _)| role.is_some());
        let (mut relays, mut pools) =
            (Self::default(), HashMap::from([(None, cluster.pool().clone())]));
        for (role, server) in links {
            if relays.processes.contains_key(&(role, server)) {
                continue;
            }
            let common = pools[&None].clone();
            let address = &mut pools.entry(role).or_insert(common).servers[server as usize];
            let mut command = Command::new(program);
            command.args([SUBCOMMAND, address]).stdin(Stdio::piped()).stdout(Stdio::piped());
            let mut process = Process::spawn(command)?;
            *address = process.first_line()?;
            ensure!(!address.is_empty(), "the relay for a slow link ended at once");
            relays.processes.insert((role, server), Rc::new(process.into()));
        }
        for (number, (role, pool)) in pools.into_iter().enumerate() {
            let path = cluster.dir().join(format!("relayed-{number}.toml"));
            pool.save(&path).context("cannot write a pool file for a slow link")?;
            relays.pool_files.insert(role, path);
        }
        Ok(relays)
    }

    /// Adds an injection's round trip to its link, until the result is dropped.
    pub(super) fn slow_down(&self, injection: &Injection) -> Result<Slowed> {
        let relay = self.processes.get(&link(injection));
        let relay = relay.context("only the links to a local server can be slowed")?.clone();
        let micros = (injection.round_trip_s * 1e6) as i64;
        add_delay(&relay, micros).context("the relay for a slow link has ended")?;
        Ok(Slowed { relay, micros })
    }
}

/// Makes a link quick again when it is dropped.
pub(super) struct Slowed {
    relay: Rc<RefCell<Process>>,
    micros: i64,
}

impl Drop for Slowed {
    fn drop(&mut self) {
        _ = add_delay(&self.relay, -self.micros);
    }
}

fn add_delay(relay: &RefCell<Process>, micros: i64) -> std::io::Result<()> {
    let mut relay = relay.borrow_mut();
    writeln!(relay.child().stdin.as_mut().expect("it is piped"), "{micros}")
}

/// The body of a relay's process. It prints its address, and then adds the microseconds on each
/// line of its input to its round trip.
///
/// # Errors
///
/// Fails if a line is not a number.
pub fn serve(upstream: String) -> Result<()> {
    // A network does not wait for the clients' cores.
    promote(rustix::thread::gettid(), SERVER_PRIORITY);
    let (relay, mut micros) = (Relay::start(&upstream), 0);
    println!("{}", relay.address());
    for line in std::io::stdin().lines() {
        micros += line?.parse::<i64>()?;
        relay.delay(Duration::from_micros(micros as u64));
    }
    Ok(())
}

fn link(injection: &Injection) -> Link {
    (super::role(injection), injection.server)
}
