//! One run on several machines.
//!
//! The same command is started on each machine. Each plays the whole script from the seed, on the
//! same timetable, and strikes only its own processes. The machines exchange no orders. They meet
//! before and after the script, and at the end the first machine gets every record and judges.
//! Those meetings have no authentication, so use a private network.

use std::io::{Read, Write};
use std::net::{IpAddr, TcpListener, TcpStream};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytemuck::pod_read_unaligned;

use crate::process::FIRST_WARDEN;
use crate::record::{self, Evidence, Fault, Kind, MS, NEVER, Record, SECOND, Time, now};
use crate::shape::SERVERS;

const MEETING_PORT: u16 = 7399;
const PATIENCE: Duration = Duration::from_secs(300);
const PINGS: usize = 200;

/// This machine's part in a run. The default is a machine that runs everything.
#[derive(Default)]
pub struct Share {
    machines: Vec<String>,
    me: usize,
    /// The first machine has a link to each of the others, and they have a link to the first.
    links: Vec<TcpStream>,
    /// How the clock at the end of each link stood before the run.
    clocks: Vec<Reading>,
}

/// Another machine's clock read `theirs` when ours read `ours`, give or take `error`.
#[derive(Clone, Copy)]
struct Reading {
    ours: Time,
    theirs: Time,
    error: Time,
}

/// The small parts of a record.
type Notes = (Vec<Fault>, Vec<usize>, Vec<String>, Evidence);

impl Share {
    /// Waits for all machines. Each must have been given the same `plan`.
    pub fn join(machines: Vec<String>, me: usize, plan: &str) -> Result<Share> {
        ensure!(
            machines.len() > SERVERS,
            "name {SERVERS} machines for servers, and more for clients"
        );
        ensure!(me < machines.len(), "--me counts the machines from 0");
        let mut share = Share { machines, me, ..Share::default() };
        let end = now() + PATIENCE.as_secs() as Time * SECOND;
        let listener = (me == 0).then(|| TcpListener::bind(share.listen_on(MEETING_PORT)));
        let listener = listener.transpose().context("cannot listen for the other machines")?;
        listener.iter().try_for_each(|listener| listener.set_nonblocking(true))?;
        while share.links.len() < if me == 0 { share.machines.len() - 1 } else { 1 } {
            let link = match &listener {
                Some(listener) => listener.accept().map(|(link, _)| link),
                None => TcpStream::connect((share.machines[0].as_str(), MEETING_PORT)),
            };
            let Ok(link) = link else {
                ensure!(
                    now() < end,
                    "the machines did not meet; start the command on each of them"
                );
                thread::sleep(Duration::from_millis(100));
                continue;
            };
            link.set_nodelay(true)?;
            link.set_read_timeout(Some(PATIENCE))?;
            share.links.push(link);
        }
        let greeting = |machine| format!("{machine} {:?} {plan}", share.machines).into_bytes();
        let mut greetings = share.gather(&greeting(me))?;
        for machine in 1..=greetings.len() {
            let place = greetings.iter().position(|given| *given == greeting(machine));
            let place = place.context("give each machine the same arguments, and its own --me")?;
            greetings.swap(machine - 1, place);
            share.links.swap(machine - 1, place);
        }
        share.clocks = share.read_clocks()?;
        Ok(share)
    }

    pub fn is_spread(&self) -> bool {
        !self.machines.is_empty()
    }

    pub fn is_first(&self) -> bool {
        self.me == 0
    }

    /// The first machines have a server each. The wardens are numbered and dealt in the same way.
    pub fn has_server(&self, server: usize) -> bool {
        !self.is_spread() || self.me == server
    }

    /// The others have the clients, dealt in fours, because a client's load repeats with that period.
    pub fn has_client(&self, place: usize) -> bool {
        !self.is_spread() || self.me == SERVERS + place / 4 % (self.machines.len() - SERVERS)
    }

    pub fn address(&self, server: usize) -> String {
        self.address_on(server, server)
    }

    pub fn warden_address(&self, warden: usize) -> String {
        self.address_on(warden, FIRST_WARDEN + warden)
    }

    fn address_on(&self, machine: usize, number: usize) -> String {
        match self.machines.get(machine) {
            Some(machine) => format!("{machine}:{}", node_port(number)),
            None => crate::process::address(number),
        }
    }

    /// A machine that is given by name listens on all of its addresses.
    pub fn listen_on(&self, port: u16) -> String {
        format!("{}:{port}", self.machines[self.me].parse().unwrap_or(IpAddr::from([0; 4])))
    }

    /// Gives the first machine the bytes of each of the others.
    pub fn gather(&self, bytes: &[u8]) -> Result<Vec<Vec<u8>>> {
        if self.is_first() {
            return self.links.iter().map(receive).collect();
        }
        send(&self.links[0], bytes).map(|()| vec![])
    }

    /// Gives every machine the first machine's bytes, once all have come this far.
    pub fn meet(&self, bytes: &[u8]) -> Result<Vec<u8>> {
        self.gather(&[])?;
        if !self.is_first() {
            return receive(&self.links[0]);
        }
        self.links.iter().try_for_each(|link| send(link, bytes)).map(|()| bytes.into())
    }

    /// Reads each other machine's clock, by the quickest of many round trips.
    fn read_clocks(&self) -> Result<Vec<Reading>> {
        if !self.is_first() {
            for _ in 0..PINGS {
                receive(&self.links[0])?;
                send(&self.links[0], &now().to_ne_bytes())?;
            }
            return Ok(vec![]);
        }
        let ping = |link| {
            let sent = now();
            send(link, &[])?;
            let theirs = pod_read_unaligned(&receive(link)?);
            let error = (now() - sent) / 2;
            Ok(Reading { ours: sent + error, theirs, error })
        };
        let best = |link| {
            let readings = (0..PINGS).map(|_| ping(link)).collect::<Result<Vec<_>>>()?;
            Ok(readings.into_iter().min_by_key(|reading| reading.error).expect("there are pings"))
        };
        self.links.iter().map(best).collect()
    }

    /// Gives the first machine the whole record, in its own clock's time.
    ///
    /// One machine's stall must not excuse another machine's clients. So a stall counts only for
    /// that machine's own slow grabs, and postpones no deadline of a page or a lease.
    pub fn merge(&self, mut record: Record) -> Result<Option<Record>> {
        if !self.is_spread() {
            return Ok(Some(record));
        }
        let mut events = std::mem::take(&mut record.events);
        for slow in events.iter_mut().filter(|event| event.kind == Kind::Slow) {
            let delayed = record.delayed(slow.asked, slow.answered) / MS;
            slow.value = slow.value.saturating_sub(delayed as u32);
        }
        (record.events, record.stalls, record.delays) = (events, vec![], vec![]);
        let clocks = self.read_clocks()?;
        if !self.is_first() {
            let notes: Notes = (record.faults, record.restarts, record.deaths, record.evidence);
            send(&self.links[0], &serde_json::to_vec(&notes)?)?;
            send(&self.links[0], bytemuck::cast_slice(&record.events))?;
            return self.meet(&[]).map(|_| None);
        }
        for (place, link) in self.links.iter().enumerate() {
            let ours = |time| translate(time, self.clocks[place], clocks[place]);
            let (faults, restarts, deaths, evidence): Notes =
                serde_json::from_slice(&receive(link)?)?;
            record.restarts.extend(restarts.iter().map(|fault| fault + record.faults.len()));
            record.faults.extend(faults.iter().map(|fault| {
                let [began, lifting, ended] = [fault.began, fault.lifting, fault.ended].map(ours);
                Fault { began, lifting, ended, ..*fault }
            }));
            record.deaths.extend(deaths);
            record.evidence.add(evidence, place + 1, ours);
            let first = record.events.len();
            record::parse_events(&receive(link)?, &mut record.events)?;
            for event in &mut record.events[first..] {
                (event.asked, event.answered) = (ours(event.asked), ours(event.answered));
            }
        }
        record.sort_faults();
        let error = self.clocks.iter().chain(&clocks).map(|reading| reading.error).max();
        let (count, error) = (self.machines.len(), error.unwrap_or(0) / 1000);
        println!("{count} machines, whose clocks were read to within {error} us");
        self.meet(&[]).map(|_| Some(record))
    }
}

pub fn node_port(server: usize) -> u16 {
    7400 + server as u16
}

/// Our time for one of theirs, if their clock ran evenly between two readings.
fn translate(time: Time, first: Reading, last: Reading) -> Time {
    if time >= NEVER {
        return time;
    }
    let scaled = i128::from(time - first.theirs) * i128::from(last.ours - first.ours);
    first.ours + (scaled / i128::from(last.theirs - first.theirs)) as Time
}

fn send(mut link: &TcpStream, bytes: &[u8]) -> Result<()> {
    let sent = link.write_all(&bytes.len().to_ne_bytes()).and_then(|()| link.write_all(bytes));
    sent.context("another machine has left the run; see its output")
}

fn receive(mut link: &TcpStream) -> Result<Vec<u8>> {
    let (mut length, lost) =
        ([0; size_of::<usize>()], "another machine has left the run; see its output");
    link.read_exact(&mut length).context(lost)?;
    let mut bytes = vec![0; usize::from_ne_bytes(length)];
    link.read_exact(&mut bytes).context(lost)?;
    Ok(bytes)
}

#[test]
fn another_clock_may_differ_in_origin_and_in_rate() {
    let [first, last] =
        [(100, 5000), (1100, 7000)].map(|(ours, theirs)| Reading { ours, theirs, error: 0 });
    assert_eq!(
        [5000, 6000, 7200, NEVER].map(|time| translate(time, first, last)),
        [100, 600, 1200, NEVER]
    );
}
