//! Plays a script on a fleet, and gathers the record.

use std::collections::HashSet;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Result, ensure};
use keelring::Error;
use rustix::process::Signal;

use crate::api::{Client, Page};
use crate::client::{self, Order};
use crate::fleet::{Fleet, Local};
use crate::process::{Process, Rank};
use crate::record::{
    self, Event, Fault, Harm, Kind, LEASE, MS, NEVER, PROBE, Record, SECOND, Span, Time, now,
};
use crate::script::{Act, Blow, Step};
use crate::shape::{SERVERS, Size};
use crate::spread::Share;
use crate::witness::{self, Meter};

const STALL_WATCHERS: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Victim {
    Client(usize),
    Warden(usize),
    Node(usize),
    Link(usize),
}

/// A blow that is still in force.
struct Wound {
    blow: Blow,
    victim: Victim,
    until: Time,
    faults: std::ops::Range<usize>,
}

struct Director<'a> {
    fleet: Fleet<'a>,
    /// How far the script has come by its timetable, if several machines must draw alike.
    timetable: Option<Time>,
    record: Record,
    wounds: Vec<Wound>,
    random: fastrand::Rng,
    interrupted: Arc<AtomicBool>,
}

pub fn play(size: Size, acts: &[Act], seed: u64, share: &Share) -> Result<Record> {
    let interrupted = Arc::new(AtomicBool::new(false));
    for signal in [signal_hook::consts::SIGINT, signal_hook::consts::SIGTERM] {
        signal_hook::flag::register(signal, interrupted.clone())?;
    }
    let stalls = watch_for_stalls();
    let run = Span { from: now(), to: NEVER };
    let record = Record::new(size.shape(), run);
    let withheld = witness::watch_cores()?;
    let (fleet, random) = (Fleet::start(size, share)?, fastrand::Rng::with_seed(seed));
    let threads = fleet.shape.threads;
    let sightings = witness::watch_grabs(witness::posts(fleet.directory(), threads)?, threads);
    let timetable = share.is_spread().then(now);
    let mut director = Director { fleet, timetable, record, wounds: vec![], random, interrupted };
    Rank::First.take();
    director.wait(8.0)?;
    let from = now();
    director.wait(2.0)?;
    director.record.calm = Span { from, to: now() };
    for act in acts {
        for (step, seconds) in act.steps(&mut director.random) {
            director.take(step)?;
            director.wait(seconds)?;
        }
    }
    director.take_census()?;
    director.record.evidence.sightings = sightings.try_iter().collect();
    director.record.evidence.withheld = withheld.try_iter().collect();
    director.finish(stalls.try_iter().collect())
}

/// Starts a client or a node without waiting for it to get a core. Each gives up the rank at once.
fn promptly<T>(start: impl FnOnce() -> T) -> T {
    Rank::FirstWithChildren.take();
    let started = start();
    Rank::First.take();
    started
}

/// Idle threads that report each time they overslept, so that a stall of the whole machine is not
/// taken for Keelring's.
fn watch_for_stalls() -> mpsc::Receiver<Span> {
    let (sender, receiver) = mpsc::channel();
    for sender in vec![sender; STALL_WATCHERS] {
        thread::spawn(move || {
            let mut last = now();
            loop {
                thread::sleep(Duration::from_millis(5));
                let from = std::mem::replace(&mut last, now());
                if last - from > 50 * MS && sender.send(Span { from, to: last }).is_err() {
                    return;
                }
            }
        });
    }
    receiver
}

impl Director<'_> {
    fn time(&self) -> Time {
        self.timetable.unwrap_or_else(now)
    }

    fn take(&mut self, step: Step) -> Result<()> {
        match step {
            Step::Tell(order) => {
                println!("{:>8} {order:?}", self.record.at(now()));
                self.fleet.order_all(order)
            }
            Step::Strike(blow, seconds) => {
                let victims = self.draw(blow);
                let mut blows = Vec::from_iter(victims.iter().map(|&victim| (blow, victim)));
                // A client that is only cut off pleads. This one loses its lease while its bytes are held back.
                let sleeper = Victim::Client(self.fleet.proxied().start);
                if matches!(blow, Blow::Cut(_))
                    && seconds * SECOND as f64 > LEASE as f64
                    && self.wounds.iter().all(|wound| wound.victim != sleeper)
                {
                    blows.push((Blow::Pause, sleeper));
                }
                let first = self.record.faults.len();
                for (blow, victim) in blows {
                    let until = self.time() + (seconds * SECOND as f64) as Time;
                    let from = self.record.faults.len();
                    self.strike(blow, victim)?;
                    let faults = from..self.record.faults.len();
                    self.wounds.push(Wound { blow, victim, until, faults });
                }
                let harms: Vec<_> = self.record.faults[first..].iter().map(|f| f.harm).collect();
                let (at, shown) = (self.record.at(now()), &harms[..harms.len().min(3)]);
                println!("{at:>8} {blow:?} x{} for {seconds} s {shown:?}", victims.len());
                Ok(())
            }
        }
    }

    /// Picks victims that are well. A client behind the proxy is never replaced during a cut.
    fn draw(&mut self, blow: Blow) -> Vec<Victim> {
        let clients = |from| (from..self.fleet.clients.len()).map(Victim::Client).collect();
        let tenth = self.fleet.shape.clients.div_ceil(10);
        let (mut victims, count): (Vec<_>, _) = match blow {
            Blow::Pause => (clients(1), tenth),
            Blow::PauseAll => (clients(1), usize::MAX),
            Blow::Kill => (clients(self.fleet.proxied().end), tenth),
            Blow::Farewell => (clients(self.fleet.proxied().end), 1),
            Blow::Cut(_) => ((0..SERVERS).map(Victim::Link).collect(), 1),
            Blow::KillWarden | Blow::PauseWarden => ((0..2).map(Victim::Warden).collect(), 1),
            _ => ((0..SERVERS).map(Victim::Node).collect(), 1),
        };
        let wounded: HashSet<_> = self.wounds.iter().map(|wound| wound.victim).collect();
        victims.retain(|victim| !wounded.contains(victim));
        if blow == Blow::Farewell {
            // A successor that started in an empty pool has no page to return.
            let clients = &self.fleet.clients;
            victims.retain(
                |&victim| matches!(victim, Victim::Client(place) if clients[place].is_founder),
            );
        }
        self.random.shuffle(&mut victims);
        victims.truncate(count);
        victims
    }

    fn strike(&mut self, blow: Blow, victim: Victim) -> Result<()> {
        self.note_death(victim);
        let began = now();
        let pauses =
            matches!(blow, Blow::Pause | Blow::PauseAll | Blow::PauseWarden | Blow::PauseNode);
        if blow != Blow::Farewell && !matches!(victim, Victim::Link(_)) {
            let Some(process) = self.process(victim) else { return Ok(()) };
            process.signal(if pauses { Signal::STOP } else { Signal::KILL })?;
        }
        let fleet = &self.fleet;
        let harms = match (victim, blow) {
            (Victim::Client(place), Blow::Farewell) => {
                return fleet.order(fleet.clients[place].id, Order::Farewell);
            }
            (Victim::Client(place), _) => {
                let client = fleet.clients[place].id;
                vec![if pauses { Harm::Paused { client } } else { Harm::Killed { client } }]
            }
            (Victim::Warden(_), _) => vec![Harm::Warden],
            (Victim::Node(server), _) => {
                let wipes = matches!(blow, Blow::WipeNode | Blow::RestoreNode);
                vec![if wipes { Harm::Wiped { server } } else { Harm::Outage { server } }]
            }
            (Victim::Link(server), _) => {
                let Blow::Cut(cut) = blow else { unreachable!("only a cut strikes a link") };
                fleet.proxies[server].set(Some(cut));
                let behind = fleet.clients[fleet.proxied()].iter().filter(|m| m.process.is_some());
                behind.map(|member| Harm::Cut { client: member.id, server }).collect()
            }
        };
        self.record.faults.extend(harms.into_iter().map(|harm| Fault::new(harm, began)));
        Ok(())
    }

    fn heal(&mut self, wound: Wound) -> Result<()> {
        if let (Victim::Node(_), false) = (wound.victim, wound.blow == Blow::PauseNode) {
            let Some(node) = self.process(wound.victim) else {
                return self.await_wardens(wound.blow);
            };
            // A killed node keeps its port until all of its threads have had a core to end on.
            node.0.wait()?;
        }
        let (fleet, lifting) = (&mut self.fleet, now());
        match (wound.victim, wound.blow) {
            (victim, Blow::Pause | Blow::PauseAll | Blow::PauseWarden | Blow::PauseNode) => {
                self.process(victim).map_or(Ok(()), |process| process.signal(Signal::CONT))?
            }
            (Victim::Client(n), blow) => {
                let process = fleet.clients[n].process.as_mut();
                if blow == Blow::Farewell && process.is_some_and(|process| !process.has_ended()) {
                    // Other machines cannot know that it lives on, and count a successor.
                    fleet.clients[n].is_founder = false;
                    fleet.clients_started += 1;
                    return Ok(());
                }
                fleet.clients[n] = promptly(|| fleet.client(n))?;
            }
            (Victim::Warden(n), _) => fleet.wardens[n] = fleet.warden(n)?,
            (Victim::Link(n), _) => fleet.proxies[n].set(None),
            (Victim::Node(n), Blow::KillNode) => {
                fleet.nodes[n] = promptly(|| fleet.node(n))?;
                self.record.restarts.push(wound.faults.start);
            }
            (Victim::Node(n), blow) => {
                let (region, copy) = (fleet.region(n), fleet.region(n).with_extension("copy"));
                if blow == Blow::RestoreNode {
                    ensure!(Command::new("cp").args([&region, &copy]).status()?.success());
                    fs::rename(copy, region)?;
                } else {
                    fs::remove_file(region)?;
                }
                fleet.nodes[n] = promptly(|| fleet.node(n))?;
                self.await_wardens(blow)?;
                self.fleet.format(n)?;
            }
        }
        for fault in &mut self.record.faults[wound.faults] {
            (fault.lifting, fault.ended) = (lifting, now());
        }
        Ok(())
    }

    /// The script stands still during a format, and a format needs the wardens. So their wounds must run out first.
    fn await_wardens(&mut self, blow: Blow) -> Result<()> {
        let formats = matches!(blow, Blow::WipeNode | Blow::RestoreNode);
        while formats && self.wounds.iter().any(|wound| matches!(wound.victim, Victim::Warden(_))) {
            self.wait(0.002)?;
        }
        Ok(())
    }

    fn wait(&mut self, seconds: f64) -> Result<()> {
        let end = self.time() + (seconds * SECOND as f64) as Time;
        while self.time() < end {
            ensure!(!self.interrupted.load(Relaxed), "interrupted");
            if let Some(place) = self.wounds.iter().position(|wound| wound.until <= self.time()) {
                let wound = self.wounds.remove(place);
                self.heal(wound)?;
                continue;
            }
            let next = end.min(self.time() + 2 * MS);
            thread::sleep(Duration::from_nanos((next - now()).max(0) as u64));
            self.timetable = self.timetable.and(Some(next));
        }
        Ok(())
    }

    /// A victim's process, if this machine has it.
    fn process(&mut self, victim: Victim) -> Option<&mut Process> {
        let process: &mut Local = match victim {
            Victim::Client(place) => &mut self.fleet.clients[place].process,
            Victim::Warden(place) => &mut self.fleet.wardens[place],
            Victim::Node(server) => &mut self.fleet.nodes[server],
            Victim::Link(_) => return None,
        };
        process.as_mut()
    }

    fn note_death(&mut self, victim: Victim) {
        if self.process(victim).is_some_and(Process::has_ended) {
            self.record.deaths.push(format!("{victim:?} ended by itself"));
        }
    }

    /// Has every client list what it holds, and drains the rest with a fresh client. Then, with
    /// nobody grabbing any more, each of them must prove the leases that it was counted under.
    fn take_census(&mut self) -> Result<()> {
        while !self.wounds.is_empty() {
            self.wait(0.1)?;
        }
        let share = self.fleet.share;
        share.meet(&[])?;
        self.timetable = None;
        self.take(Step::Tell(Order::Count))?;
        self.record.run.to = now();
        Rank::Ordinary.take();
        let mut listed = vec![];
        for place in 0..self.fleet.clients.len() {
            self.await_report(place, "counted", self.record.run.to)?;
            let held = client::file(self.fleet.directory(), self.fleet.clients[place].id, "held");
            listed.extend(fs::read(held).unwrap_or_default());
        }
        for bytes in share.gather(&listed)?.into_iter().chain([listed]) {
            self.record
                .census
                .extend(bytes.chunks_exact(4).map(bytemuck::pod_read_unaligned::<u32>));
        }
        let drained = share.is_first().then(|| self.drain()).transpose()?;
        share.meet(&[])?;
        self.take(Step::Tell(Order::Prove))?;
        let ordered = now();
        for (lease, _, error) in drained.iter().flat_map(|(_, pages)| client::failed_proofs(pages))
        {
            let is_lost = matches!(error, Error::LeaseLost { .. });
            self.record.events.push(client::unproven(self.fleet.clients_started, lease, is_lost));
        }
        std::mem::forget(drained);
        (0..self.fleet.clients.len()).try_for_each(|n| self.await_report(n, "proved", ordered))?;
        share.meet(&[]).map(drop)
    }

    fn drain(&mut self) -> Result<(Client, Vec<Page>)> {
        let shape = self.fleet.shape;
        let client = Client::open(self.fleet.directory().join("pool.toml"))?;
        self.ask_too_much(&client);
        let (mut pages, mut progress) = (vec![], now());
        loop {
            // Once the numbers add up, only a surplus is left to look for.
            let is_short = self.record.census.len() + pages.len() < shape.total() as usize;
            if client.grab_up_to(1 << 16, Duration::from_millis(20), &mut pages).is_ok() {
                progress = now();
            } else if now() - progress > if is_short { 12 * SECOND } else { 2 * SECOND } {
                break;
            } else {
                self.wait(0.002)?;
            }
        }
        println!("{:>8} drained {} pages", self.record.at(now()), pages.len());
        self.record.census.extend(pages.iter().map(|page| shape.id(page)));
        Ok((client, pages))
    }

    /// Waits until each of a client's workers has added its byte to a file.
    fn await_report(&mut self, place: usize, kind: &str, ordered: Time) -> Result<()> {
        let id = self.fleet.clients[place].id;
        let report = client::file(self.fleet.directory(), id, kind);
        let threads = if id == PROBE { 1 } else { self.fleet.shape.threads as u64 };
        while fs::metadata(&report).map_or(0, |file| file.len()) < threads
            && let Some(process) = self.process(Victim::Client(place))
            && !process.has_ended()
        {
            let doing = || witness::describe_threads(process.0.id());
            ensure!(now() < ordered + 60 * SECOND, "client {id} does not answer: {}", doing());
            self.wait(0.02)?;
        }
        Ok(())
    }

    /// A grab that gathers many pages and is then refused must keep its deadline too.
    fn ask_too_much(&mut self, client: &Client) {
        let (count, deadline) = (self.fleet.shape.total() as usize / 2, 500 * MS);
        let meter = Meter::new();
        let (queued, asked) = (meter.read().queued, now());
        let _ = client.grab_exact(count, Duration::from_nanos(deadline as u64), &mut vec![]);
        let slow = Event::new(Kind::Slow, self.fleet.clients_started, asked, now());
        let overrun = slow.answered - asked - deadline - (meter.read().queued - queued);
        if overrun > 100 * MS {
            self.record.events.push(Event { value: (overrun / MS) as u32, ..slow });
        }
    }

    fn finish(mut self, stalls: Vec<Span>) -> Result<Record> {
        (0..self.fleet.clients.len()).for_each(|place| self.note_death(Victim::Client(place)));
        (0..self.fleet.wardens.len()).for_each(|place| self.note_death(Victim::Warden(place)));
        (0..SERVERS).for_each(|server| self.note_death(Victim::Node(server)));
        let Director { mut fleet, mut record, .. } = self;
        let mut clients = fleet.clients.iter_mut().flat_map(|member| &mut member.process);
        clients.try_for_each(|process| process.signal(Signal::KILL))?;
        fleet.clients.clear();
        for id in 0..fleet.clients_started {
            let path = client::file(fleet.directory(), id, "events");
            if path.exists() {
                record::parse_events(&fs::read(path)?, &mut record.events)?;
            }
            let usage = fs::read_to_string(client::file(fleet.directory(), id, "usage"));
            for (asked, text) in usage.unwrap_or_default().lines().filter_map(|l| l.split_once(' '))
            {
                record.evidence.usage.push((id, asked.parse()?, text.into()));
            }
        }
        for (server, proxy) in fleet.proxies.iter().enumerate() {
            record.evidence.proxy_stalls.extend(
                proxy.stalls().map(|time| (server, Span { from: time.start, to: time.end })),
            );
        }
        let farewells = record.of(Kind::Farewell);
        let deaths = farewells.map(|e| Fault::new(Harm::Killed { client: e.client }, e.answered));
        record.faults.extend(deaths.collect::<Vec<_>>());
        record.stalls = record::covered(&stalls, STALL_WATCHERS as i32);
        record.delays = record::covered(&stalls, 1);
        Ok(record)
    }
}
