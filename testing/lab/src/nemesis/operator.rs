//! An operator who changes the running pool with the real commands, and is interrupted in each.

use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use keelring_harness::Process;

use crate::Cluster;
use crate::clock::Clock;
use crate::workload::{Injection, Kind};

/// A command is first killed at a random time below this, which is about as long as it takes.
const KILL_US_MAX: u64 = 20_000;

/// For how long a command is repeated if it fails, as it may while a server is down.
const COMMAND_TIMEOUT: Duration = Duration::from_secs(60);

/// An operation that is under way, on a thread of its own.
pub(super) struct Operation(JoinHandle<Result<f64>>);

impl Operation {
    /// Begins an operation. `client` is the name of the victim, if that is a client.
    pub(super) fn start(
        injection: &Injection,
        client: &str,
        cluster: &Cluster,
        clock: Clock,
    ) -> Operation {
        let server = injection.server as usize;
        let (drain, geometry) = (format!("server drain {server}"), cluster.geometry());
        let add = format!(
            "server add {} --pages {} --batch {} --lanes {}",
            cluster.pool().servers[server],
            geometry.pages,
            geometry.batch,
            geometry.lanes
        );
        let (first, last) = match injection.kind {
            Kind::Limit => (
                vec![format!("limit 0 --client {client}")],
                vec![format!("limit --unset --client {client}")],
            ),
            Kind::Evict => (vec![format!("evict {client} --yes --no-wait")], Vec::new()),
            Kind::Drain => (vec![drain], vec![add]),
            Kind::Replace => (vec![drain, format!("server remove {server}")], vec![add]),
            Kind::NewKey => (vec!["key add".into()], vec!["key retire".into()]),
            kind => unreachable!("{kind:?} is not an operation"),
        };
        let shell = Shell { program: cluster.program().into(), pool_file: cluster.pool_file() };
        let pause = Duration::from_secs_f64(injection.for_s.unwrap_or_default());
        Operation(thread::spawn(move || {
            first.iter().try_for_each(|line| shell.kill_and_repeat(line))?;
            let in_force_by = clock.now();
            thread::sleep(pause);
            last.iter().try_for_each(|line| shell.kill_and_repeat(line)).map(|()| in_force_by)
        }))
    }

    pub(super) fn is_finished(&self) -> bool {
        self.0.is_finished()
    }

    /// Gives a time by which it was in force. Fails if a command never succeeded.
    pub(super) fn finish(self) -> Result<f64> {
        self.0.join().expect("running commands does not panic")
    }
}

struct Shell {
    program: PathBuf,
    pool_file: PathBuf,
}

impl Shell {
    fn kill_and_repeat(&self, line: &str) -> Result<()> {
        let command = || {
            let mut command = Command::new(&self.program);
            command.args(line.split(' ')).env("KEELRING_POOL", &self.pool_file);
            command.stdin(Stdio::null()).stdout(Stdio::null());
            command
        };
        let mut doomed = command();
        doomed.stderr(Stdio::null());
        let doomed = Process::spawn(doomed)?;
        thread::sleep(Duration::from_micros(fastrand::u64(..KILL_US_MAX)));
        drop(doomed);

        let started = Instant::now();
        loop {
            let output = command().output()?;
            if output.status.success() {
                return Ok(());
            }
            let said = String::from_utf8_lossy(&output.stderr);
            ensure!(started.elapsed() < COMMAND_TIMEOUT, "`keelring {line}` keeps failing: {said}");
            thread::sleep(Duration::from_millis(200));
        }
    }
}
