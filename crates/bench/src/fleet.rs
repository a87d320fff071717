//! The agents on this machine, seen from the process that starts them.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufRead, BufReader, Seek, Write};
use std::os::unix::process::ExitStatusExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use keelring_check::{Blow, ClientId, Fault, Span};
use rustix::fs::{FallocateFlags, fallocate};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde::Serialize;

use crate::agent::{Assignment, LOG_NAME, Message, Order, Role, SUBCOMMAND};
use crate::clock::Clock;
use crate::process::{Process, Scratch, check_interrupt};
use crate::table::Table;
use crate::{Mark, Record, Workload};

/// Each machine numbers its agents from a multiple of this.
pub(crate) const IDS_PER_MACHINE: ClientId = 1 << 14;

const POLL: Duration = Duration::from_millis(5);
/// How often every agent is checked for having died by itself.
const ROLL_CALL_S: f64 = 0.25;
const DISCARD_BYTES: u64 = 16 << 20;

pub(crate) struct Fleet {
    // The processes are dropped before their files.
    members: BTreeMap<ClientId, Member>,
    dying: Vec<Process>,
    /// What all agents have reported since this was last taken.
    pub(crate) record: Record,
    /// Agents that struck themselves, and have not been attended to.
    pub(crate) hits: Vec<Hit>,
    pub(crate) clock: Clock,
    program: PathBuf,
    /// The next agent's assignment, but for its role.
    next: Assignment,
    start: Option<f64>,
    crashed: Vec<ClientId>,
    roll_called: f64,
    log: BufReader<File>,
    line: Vec<u8>,
    discarded: u64,
    table: Table,
    _scratch: Scratch,
}

struct Member {
    role: Role,
    process: Process,
    /// How many times it has yet to say `Done`.
    owes: u32,
    /// Whether it has been told to exit, or has said that it will.
    is_leaving: bool,
}

pub(crate) struct Hit {
    pub(crate) client: ClientId,
    pub(crate) strike: usize,
    pub(crate) at: f64,
}

impl Fleet {
    /// A fleet with no agents yet. `machine` is this machine's number, if there are others.
    pub(crate) fn new(
        program: &Path,
        workload: &Workload,
        pool_file: &Path,
        clock: Clock,
        machine: Option<u32>,
    ) -> Result<Self> {
        // Each agent costs us a pipe.
        let files = getrlimit(Resource::Nofile);
        let _ = setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files });
        let (scratch, table) = (Scratch::new(8 * DISCARD_BYTES)?, Table::create(&workload.pool)?);
        let log = File::options()
            .read(true)
            .append(true)
            .create(true)
            .open(scratch.path().join(LOG_NAME))?;
        let next = Assignment {
            client: machine.unwrap_or(0) * IDS_PER_MACHINE,
            role: Role::Drain,
            workload: workload.clone(),
            pool_file: pool_file.into(),
            dir: scratch.path().into(),
            table: table.path(),
            clock,
            born: 0.0,
            replaces: false,
            partial_table: machine.is_some(),
        };
        Ok(Self {
            members: BTreeMap::new(),
            dying: Vec::new(),
            record: Record::default(),
            hits: Vec::new(),
            clock,
            program: program.into(),
            next,
            start: None,
            crashed: Vec::new(),
            roll_called: clock.now(),
            log: BufReader::with_capacity(1 << 20, log),
            line: Vec::new(),
            discarded: 0,
            table,
            _scratch: scratch,
        })
    }

    /// Starts an agent. If the load has begun, it joins in.
    pub(crate) fn spawn(&mut self, role: Role) -> Result<ClientId> {
        check_interrupt()?;
        let mut command = Command::new(&self.program);
        command.arg(SUBCOMMAND).stdin(Stdio::piped()).stdout(Stdio::null());
        // Hundreds of clients that warn of faults which we caused would bury the report.
        command.env("KEELRING_LOG", std::env::var_os("KEELRING_LOG").unwrap_or("error".into()));
        let mut member =
            Member { role, process: Process::spawn(command)?, owes: 0, is_leaving: false };
        let start = self.start.filter(|_| role != Role::Drain);
        member.tell(&Assignment {
            role,
            born: self.clock.now(),
            replaces: start.is_some(),
            ..self.next.clone()
        });
        if let Some(start) = start {
            member.tell(&Order::Start(start));
        }
        let client = self.next.client;
        self.members.insert(client, member);
        self.next.client += 1;
        Ok(client)
    }

    /// Gives an order to every agent.
    pub(crate) fn tell(&mut self, order: Order) {
        if let Order::Start(start) = order {
            self.start = Some(start);
        }
        for member in self.members.values_mut() {
            member.is_leaving |= matches!(order, Order::Close);
            member.tell(&order);
        }
    }

    /// How many agents have not finished what they were told, and how many there are.
    pub(crate) fn busy(&self) -> (usize, usize) {
        (self.members.values().filter(|member| member.owes > 0).count(), self.members.len())
    }

    pub(crate) fn clients(&self) -> impl Iterator<Item = (ClientId, Role)> {
        self.members.iter().map(|(&client, member)| (client, member.role))
    }

    pub(crate) fn process(&mut self, client: ClientId) -> Option<&mut Process> {
        self.members.get_mut(&client).map(|member| &mut member.process)
    }

    /// Kills an agent, which was known to be alive at `since`, and records its crash.
    pub(crate) fn kill(&mut self, client: ClientId, since: f64, name: String) {
        let Some(mut member) = self.members.remove(&client) else { return };
        member.process.kill();
        self.dying.push(member.process);
        self.crashed.push(client);
        let span = Span::new(since, self.clock.now());
        self.record.history.faults.push(Fault::exact(Blow::Crash(client), span));
        self.record.marks.push(Mark { kind: name, span });
    }

    /// How many pages the table does not show as held by an agent that has not crashed.
    pub(crate) fn missing(&self) -> u64 {
        let census = self.table.owners().census();
        let held = census.iter().filter(|(lease, _)| !self.crashed.contains(&lease.client));
        self.next.workload.pool.pages() - held.map(|(_, pages)| pages).sum::<u64>()
    }

    /// Waits a moment, and takes in what the agents have said.
    pub(crate) fn poll(&mut self) -> Result<()> {
        std::thread::sleep(POLL);
        check_interrupt()?;
        let (last, now) = (self.roll_called, self.clock.now());
        let mut ended = Vec::new();
        if now > last + ROLL_CALL_S {
            self.roll_called = now;
            self.dying.retain_mut(|process| process.exited().is_none());
            ended.extend(
                self.members
                    .iter_mut()
                    .filter_map(|(&client, member)| Some((client, member.process.exited()?))),
            );
        }
        // An agent says why it ends before it does.
        self.read_log()?;
        for (client, status) in ended {
            let member = &self.members[&client];
            if self.hits.iter().any(|hit| hit.client == client)
                || (member.is_leaving && member.owes == 0)
            {
                continue;
            }
            // Among many machines, faults come from outside too.
            if !(self.next.partial_table && status.signal() == Some(libc::SIGKILL)) {
                bail!("client {client} ({:?}) ended by itself ({status})", member.role);
            }
            self.kill(client, last, "client_kill_inferred".into());
        }
        Ok(())
    }

    fn read_log(&mut self) -> Result<()> {
        while self.log.read_until(b'\n', &mut self.line).context("cannot read the agents' log")? > 0
        {
            if !self.line.ends_with(b"\n") {
                continue;
            }
            // What does not parse is blank, or was cut short by a SIGKILL.
            match serde_json::from_slice::<(ClientId, Message)>(&self.line) {
                Ok((client, Message::Done)) => {
                    self.members.get_mut(&client).into_iter().for_each(|member| member.owes -= 1)
                }
                Ok((_, Message::Seen(record))) => self.record.add(*record),
                Ok((client, Message::Hit { strike, at })) => {
                    self.hits.push(Hit { client, strike, at })
                }
                Ok((client, Message::Failed(reason))) => bail!("client {client} failed: {reason}"),
                Err(_) => {}
            }
            self.line.clear();
        }
        // A long run writes gigabytes, and what has been read need not stay in memory.
        let read = self.log.stream_position()? / DISCARD_BYTES * DISCARD_BYTES;
        if read > std::mem::replace(&mut self.discarded, read) {
            let _ = fallocate(
                self.log.get_ref(),
                FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE,
                0,
                read,
            );
        }
        Ok(())
    }
}

impl Drop for Fleet {
    /// Kills all before waiting for any.
    fn drop(&mut self) {
        self.members.values_mut().for_each(|member| member.process.kill());
    }
}

impl Member {
    /// If the agent has died, the next roll call says so.
    fn tell(&mut self, what: &impl Serialize) {
        let line = serde_json::to_string(what).expect("orders are plain data") + "\n";
        let _ =
            self.process.child().stdin.as_mut().expect("it is piped").write_all(line.as_bytes());
        self.owes += 1;
    }
}
