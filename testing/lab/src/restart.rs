//! Times how long a fleet takes to be served again after its server has restarted.
//!
//! Each client holds a page, and keeps reading that page. It is served again when a read and
//! a grab succeed. Clients share a few processes, but nothing of the library or a device.

use std::io::{BufRead, BufReader, Write, stdin};
use std::path::Path;
use std::process::{ChildStdout, Command, Stdio};
use std::sync::OnceLock;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use keelring::{Client, Page};
use keelring_harness::Process;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::Cluster;
use crate::clock::Clock;
use crate::workload::PoolSpec;

/// The hidden subcommand that runs [`run_clients`].
pub const SUBCOMMAND: &str = "restart-clients";

const CLIENTS_PER_PROCESS: usize = 16;

/// How often a client tries, which bounds the error of the times.
const TRY_PERIOD: Duration = Duration::from_millis(50);

/// For how long clients go on trying after the restart. By then an unrenewed lease has been lost.
const WATCHED_S: f64 = 6.0;

/// What to measure.
#[derive(Clone, Debug)]
pub struct Plan {
    /// The pool, which has one server.
    pub pool: PoolSpec,
    /// How many clients there are.
    pub clients: usize,
    /// How long the server stays down.
    pub outage: Duration,
}

/// What was measured.
#[derive(Clone, Debug, Serialize)]
pub struct Recovery {
    /// What carried the verbs.
    pub fabric: &'static str,
    /// From when the node listened again until half of the clients had been served, in seconds.
    pub served_s_p50: f64,
    /// The same for the last client that was served.
    pub served_s_max: f64,
    /// The clients that were not being served at the end, or whose page had changed.
    pub unserved: usize,
    /// The clients that lost their lease, and with it their page.
    pub leases_lost: usize,
}

/// What one client saw.
#[derive(Debug, Serialize, Deserialize)]
struct Outcome {
    /// When its last unbroken series of successes began.
    served_s: Option<f64>,
    has_lease: bool,
}

/// Starts a pool and a fleet, restarts the server, and measures. `program` is `keelring-lab`.
pub fn run(program: &Path, plan: &Plan) -> Result<Recovery> {
    let mut cluster = Cluster::with_wardens(program, &plan.pool, 1)?;
    let mut processes = Vec::new();
    for first in (0..plan.clients).step_by(CLIENTS_PER_PROCESS) {
        let count = CLIENTS_PER_PROCESS.min(plan.clients - first);
        let mut command = Command::new(program);
        command.arg(SUBCOMMAND).arg(cluster.pool_file()).arg(count.to_string());
        command.stdin(Stdio::piped()).stdout(Stdio::piped());
        let mut process = Process::spawn(command)?;
        let output = BufReader::new(process.child().stdout.take().expect("it is piped"));
        processes.push((process, output));
    }
    processes.iter_mut().try_for_each(|(_, output)| receive::<()>(output))?;
    cluster.kill(0);
    thread::sleep(plan.outage);
    cluster.restart(0)?;
    let restart = serde_json::to_string(&Clock::zero_in(0.0))?;
    for (process, _) in &mut processes {
        writeln!(process.child().stdin.as_mut().expect("it is piped"), "{restart}")?;
    }
    let mut outcomes = Vec::new();
    for (_, output) in &mut processes {
        outcomes.extend(receive::<Vec<Outcome>>(output)?);
    }
    let mut times: Vec<f64> = outcomes.iter().filter_map(|outcome| outcome.served_s).collect();
    times.sort_by(f64::total_cmp);
    ensure!(!times.is_empty(), "no client was served again");
    Ok(Recovery {
        fabric: plan.pool.fabric_name(),
        served_s_p50: times[times.len() / 2],
        served_s_max: times[times.len() - 1],
        unserved: outcomes.len() - times.len(),
        leases_lost: outcomes.iter().filter(|outcome| !outcome.has_lease).count(),
    })
}

fn receive<T: DeserializeOwned>(output: &mut BufReader<ChildStdout>) -> Result<T> {
    let line =
        output.lines().next().context("a process of clients ended; see its message above")?;
    Ok(serde_json::from_str(&line?)?)
}

/// The body of a process of clients. It says when they are ready, is told when the server
/// restarted, and then reports what each client saw.
pub fn run_clients(pool_file: &Path, count: usize) -> Result<()> {
    // Otherwise every client would report the outage.
    log::set_max_level(log::LevelFilter::Error);
    let restart = OnceLock::<Clock>::new();
    thread::scope(|scope| {
        let connect = |_| -> Result<_> {
            let client = Client::open(pool_file)?;
            let (mut page, content) =
                (client.grab_within(Duration::from_secs(10))?, fastrand::u64(..));
            page.write(0, &content.to_le_bytes())?;
            Ok((client, page, content))
        };
        let clients = (0..count).map(connect).collect::<Result<Vec<_>>>()?;
        let restart = &restart;
        let start = |(client, page, content)| {
            scope.spawn(move || (keep_trying(&client, &page, content, restart), page, client))
        };
        let threads: Vec<_> = clients.into_iter().map(start).collect();
        println!("null");
        // If the measurement has been abandoned, the threads must end all the same.
        let told = stdin().lines().next().and_then(|line| serde_json::from_str(&line.ok()?).ok());
        restart.get_or_init(|| told.unwrap_or(Clock::zero_in(-WATCHED_S)));
        let ended: Vec<_> =
            threads.into_iter().map(|thread| thread.join().expect("it does not panic")).collect();
        let outcomes: Vec<_> = ended.iter().map(|(outcome, ..)| outcome).collect();
        println!("{}", serde_json::to_string(&outcomes)?);
        Ok(())
    })
}

fn keep_trying(client: &Client, page: &Page, content: u64, restart: &OnceLock<Clock>) -> Outcome {
    let mut served_since = None;
    while restart.get().is_none_or(|restart| restart.now() < WATCHED_S) {
        // A success from before the restart does not count.
        if let Some(restart) = restart.get() {
            served_since.take_if(|since: &mut Clock| since.now() > restart.now());
        }
        let mut bytes = [0; 8];
        // A grab may be refused for its deadline at any time, so only the first one is awaited.
        let is_served = page.read(0, &mut bytes).is_ok()
            && bytes == content.to_le_bytes()
            && (served_since.is_some() || client.grab().is_ok());
        served_since = is_served.then(|| served_since.unwrap_or_else(|| Clock::zero_in(0.0)));
        thread::sleep(TRY_PERIOD);
    }
    let served_s =
        served_since.zip(restart.get()).map(|(since, restart)| restart.now() - since.now());
    Outcome { served_s, has_lease: page.is_held() }
}
