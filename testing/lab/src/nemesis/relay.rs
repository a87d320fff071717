//! TCP relays that delay bytes, for the links that a workload slows down.
//!
//! The delay is on the wire, so the transport's own timeouts and handshakes meet it too.
//!
//! Each relay is a process of its own. The process that runs a benchmark forks and maps memory, and
//! on full cores that can stall all of its threads for a second. A link must not stall with them.

use std::cell::RefCell;
use std::collections::HashMap;
use std::io::{BufRead, BufReader, Write};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::AtomicI64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::time::Instant;

use crate::agent::Role;
use crate::process::{SERVER_PRIORITY, promote};
use crate::workload::{Injection, Kind};
use crate::{Cluster, Process, Workload};

/// The subcommand of the `keelring-lab` binary that must call [`serve`].
pub const SUBCOMMAND: &str = "bench-relay";

/// The reads that may be in flight in one direction of a connection, and the size of each.
const CHUNKS_MAX: usize = 1024;
const CHUNK_LEN: usize = 16 << 10;

/// One agent's link to a server, or with `None` everybody's.
type Link = (Option<Role>, u32);

/// A link's added round trip, in microseconds.
type Delay = Arc<AtomicI64>;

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
            let output = BufReader::new(process.child().stdout.take().expect("it is piped"));
            *address =
                output.lines().next().context("the relay for a slow link ended at once")??;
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
/// Fails if it cannot listen, or if a line is not a number.
pub fn serve(upstream: String) -> Result<()> {
    // A network does not wait for the clients' cores.
    promote(rustix::thread::gettid(), SERVER_PRIORITY);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let (listener, delay) = (runtime.block_on(TcpListener::bind("127.0.0.1:0"))?, Delay::default());
    println!("{}", listener.local_addr()?);
    let accepting = accept(listener, upstream, delay.clone());
    std::thread::spawn(move || runtime.block_on(accepting));
    for line in std::io::stdin().lines() {
        delay.fetch_add(line?.parse()?, Relaxed);
    }
    Ok(())
}

fn link(injection: &Injection) -> Link {
    (super::role(injection), injection.server)
}

async fn accept(listener: TcpListener, upstream: String, delay: Delay) {
    loop {
        match listener.accept().await {
            Ok((client, _)) => drop(tokio::spawn(join(client, upstream.clone(), delay.clone()))),
            Err(_) => tokio::time::sleep(Duration::from_millis(10)).await,
        }
    }
}

async fn join(client: TcpStream, upstream: String, delay: Delay) -> std::io::Result<()> {
    let server = TcpStream::connect(upstream).await?;
    client.set_nodelay(true)?;
    server.set_nodelay(true)?;
    let ((from_client, to_client), (from_server, to_server)) =
        (client.into_split(), server.into_split());
    tokio::spawn(carry(from_server, to_client, delay.clone()));
    carry(from_client, to_server, delay).await;
    Ok(())
}

/// Carries one direction. Nothing overtakes, and the end of the stream is delayed like its bytes.
async fn carry(mut from: OwnedReadHalf, mut to: OwnedWriteHalf, delay: Delay) {
    let (sender, mut in_flight) = mpsc::channel::<(Instant, Vec<u8>)>(CHUNKS_MAX);
    tokio::spawn(async move {
        while let Some((due, bytes)) = in_flight.recv().await {
            if due > Instant::now() {
                tokio::time::sleep_until(due).await;
            }
            if to.write_all(&bytes).await.is_err() {
                return;
            }
        }
    });
    let mut buffer = vec![0; CHUNK_LEN];
    loop {
        let len = from.read(&mut buffer).await.unwrap_or(0);
        let due = Instant::now() + Duration::from_micros(delay.load(Relaxed) as u64 / 2);
        if sender.send((due, buffer[..len].to_vec())).await.is_err() || len == 0 {
            return;
        }
    }
}
