//! A client or a warden in a process of its own, which does as a test says.

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader, Write, stdin};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::ExitStatusExt;
use std::process::{Command, Stdio};
use std::sync::{Arc, Mutex};
use std::time::Instant;

use keelring::{Client, Error, Options, Page, Pool, Warden};
use keelring_bench::{Cluster, Process};
use keelring_check::PageId;
use rustix::process::Signal;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use signal_hook::consts::{SIGKILL, SIGSTOP};

use super::{BATCH, Moment, PUPPET, altered, ids, patiently, plain, tap, write};
use crate::commands::{PATIENCE, eventually};

const POOL_FILE: &str = "KEELRING_PUPPET_POOL";

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Order {
    /// Connect as a client. This or `Watch` comes first.
    Join,
    /// Become a warden.
    Watch,
    /// Close the client.
    Leave,
    Set(Trap),
    /// Grab this many pages, and write to them.
    Grab(usize),
    /// Drop this many pages.
    Drop(usize),
    Flush,
    /// Write to all its pages again.
    Write,
    /// Read its pages, and expect what it wrote to them.
    Verify,
}

/// A signal that the puppet sends itself, the next time that it comes to a step.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Trap(Moment, String, i32);

impl Trap {
    pub fn kill(moment: Moment, step: &str) -> Order {
        Order::Set(Trap(moment, step.into(), SIGKILL))
    }

    pub fn freeze(moment: Moment, step: &str) -> Order {
        Order::Set(Trap(moment, step.into(), SIGSTOP))
    }
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub enum Refusal {
    Busy,
    LeaseLost,
    Other(String),
}

/// The pages that it holds afterwards.
pub type Answer = Result<BTreeSet<PageId>, Refusal>;

pub struct Puppet {
    pub process: Process,
    line: BufReader<UnixStream>,
}

impl Puppet {
    /// A client that holds `count` pages, and has written to them. Gives their ids too.
    pub fn holding(cluster: &Cluster, count: usize) -> (Puppet, BTreeSet<PageId>) {
        let mut puppet = Puppet::start(cluster, Order::Join);
        let held = puppet.insist(Order::Grab(count)).unwrap();
        (puppet, held)
    }

    /// The same on a server of its own, once the surplus that it took is back in the ring.
    pub fn holding_alone(cluster: &Cluster, count: usize) -> (Puppet, BTreeSet<PageId>) {
        let holding = Puppet::holding(cluster, count);
        eventually(|| {
            let audit = keelring::admin::audit(cluster.pool(), 0).unwrap();
            (audit.quiet && audit.held + audit.moving <= (count + BATCH) as u64).then_some(())
        });
        holding
    }

    pub fn start(cluster: &Cluster, role: Order) -> Puppet {
        let (ours, theirs) = UnixStream::pair().unwrap();
        ours.set_read_timeout(Some(2 * PATIENCE)).unwrap();
        let mut command = Command::new(std::env::current_exe().unwrap());
        command.args(["rig::puppet::main", "--exact", "--ignored", "--nocapture"]);
        command
            .env(POOL_FILE, cluster.pool_file())
            .stdin(OwnedFd::from(theirs))
            .stdout(Stdio::null());
        let mut puppet =
            Puppet { process: Process::spawn(command).unwrap(), line: BufReader::new(ours) };
        puppet.ask(role).unwrap();
        puppet
    }

    /// Gives an order without waiting for the answer.
    pub fn tell(&mut self, order: Order) {
        send(&mut self.line, &order);
    }

    pub fn answer(&mut self) -> Answer {
        receive(&mut self.line).expect("the puppet is gone")
    }

    pub fn ask(&mut self, order: Order) -> Answer {
        self.tell(order);
        self.answer()
    }

    /// Repeats an order for as long as the answer is Busy.
    #[track_caller]
    pub fn insist(&mut self, order: Order) -> Answer {
        eventually(|| Some(self.ask(order.clone())).filter(|answer| *answer != Err(Refusal::Busy)))
    }

    /// Waits until a SIGKILL has ended it, and says when that was noticed.
    pub fn await_death(&mut self) -> Instant {
        while receive::<Answer>(&mut self.line).is_some() {}
        let noticed = Instant::now();
        let status = eventually(|| self.process.exited());
        assert_eq!(status.signal(), Some(Signal::KILL.as_raw()));
        noticed
    }

    /// Waits until a SIGSTOP has frozen it, and gives a time at which it was not frozen yet.
    pub fn await_freeze(&mut self) -> Instant {
        let (stat, mut running) =
            (format!("/proc/{}/stat", self.process.child().id()), Instant::now());
        eventually(|| {
            let now = Instant::now();
            let is_frozen = std::fs::read_to_string(&stat).unwrap().contains(") T ");
            is_frozen.then_some(running).or_else(|| {
                running = now;
                None
            })
        })
    }
}

#[test]
#[ignore = "not a test, but the program of the processes that the tests start"]
fn main() {
    let Some(pool_file) = std::env::var_os(POOL_FILE) else { return };
    let mut line = BufReader::new(UnixStream::from(stdin().as_fd().try_clone_to_owned().unwrap()));
    let trap = Arc::new(Mutex::new(None));
    let (pool, set) = (Pool::load(pool_file).unwrap(), trap.clone());
    let intercept = tap(move |moment, steps| {
        let is_here = |Trap(at, step, _): &mut Trap| *at == moment && steps.contains(&&**step);
        let sprung = set.lock().unwrap().take_if(is_here);
        if let Some(Trap(.., signal)) = sprung {
            // A signal to this very thread takes effect before the call returns.
            signal_hook::low_level::raise(signal).unwrap();
        }
    });
    let options = Options { intercept, ..plain() };
    let (mut client, mut _warden, mut pages) = (None, None, Vec::new());
    while let Some(order) = receive(&mut line) {
        let outcome = match order {
            Order::Join => Client::connect(&pool, options.clone()).map(|new| client = Some(new)),
            Order::Watch => Warden::start(&pool, options.clone()).map(|new| _warden = Some(new)),
            Order::Leave => client.take().map_or(Ok(()), Client::close),
            Order::Set(new) => {
                *trap.lock().unwrap() = Some(new);
                Ok(())
            }
            order => obey(client.as_ref().expect("it must join first"), &mut pages, order),
        };
        let answer: Answer = outcome.map(|()| ids(&pages)).map_err(|error| match error {
            Error::Busy(_) => Refusal::Busy,
            Error::LeaseLost { .. } => Refusal::LeaseLost,
            other => Refusal::Other(other.to_string()),
        });
        send(&mut line, &answer);
        if answer == Err(Refusal::LeaseLost) {
            pages.retain(Page::is_held);
        }
    }
}

fn obey(client: &Client, pages: &mut Vec<Page>, order: Order) -> keelring::Result<()> {
    match order {
        Order::Grab(count) => {
            let mut new = Vec::new();
            client.grab_exact(count, PATIENCE, &mut new)?;
            patiently(|| write(client, &mut new, PUPPET))?;
            pages.append(&mut new);
            // It may have taken too much. Let it give that back before anything else happens.
            eventually(|| (client.stats().reserved <= BATCH as u64).then_some(()));
        }
        Order::Drop(count) => pages.truncate(pages.len() - count),
        Order::Flush => client.flush(PATIENCE)?,
        Order::Write => write(client, pages, PUPPET)?,
        Order::Verify => assert_eq!(altered(client, pages, PUPPET)?, 0, "pages are corrupt"),
        Order::Join | Order::Watch | Order::Leave | Order::Set(_) => unreachable!(),
    }
    Ok(())
}

fn send(line: &mut BufReader<UnixStream>, message: &impl Serialize) {
    let text = serde_json::to_string(message).unwrap() + "\n";
    line.get_mut().write_all(text.as_bytes()).unwrap();
}

fn receive<T: DeserializeOwned>(line: &mut BufReader<UnixStream>) -> Option<T> {
    serde_json::from_str(&line.lines().next()?.ok()?).ok()
}
