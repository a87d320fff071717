//! A client process: workers that use the public API, and record what it answers.

use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::io::Write;
use std::mem::MaybeUninit;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::RwLock;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::Duration;

use anyhow::Result;
use bytemuck::{CheckedBitPattern, NoUninit};
use keelring::{Error, LeaseId, PAGE_SIZE};
use rustix::process::{Signal, getpid, kill_process};

use crate::api::{self, Client, Page};
use crate::record::{self, Event, Kind, MS, PROBE, SECOND, Time, now};
use crate::shape::{SERVERS, Shape};
use crate::witness::{self, Meter, Post, Usage};

const DEADLINE: Duration = Duration::from_millis(5);
const CONFIRM_DEADLINE: Duration = Duration::from_millis(200);
/// How long the census waits for a holder to hear from its servers.
const PROOF_PATIENCE: Time = 12 * SECOND;

/// What a client is to do: its byte of the file `orders`.
#[derive(Clone, Copy, Debug, PartialEq, NoUninit, CheckedBitPattern)]
#[repr(u8)]
pub enum Order {
    /// Make no calls. Only the probe grabs.
    Idle,
    /// Grab and return, holding a set share of the pool.
    Churn,
    /// Grab more than is returned, so that the pool runs dry.
    Hoard,
    /// Return a single page, and go idle.
    Trickle,
    /// Return a single page, confirmed, and die at once.
    Farewell,
    /// Prove each lease or hear of its loss, write down the ids held, and go idle.
    Count,
    /// Prove again each lease whose pages were written down.
    Prove,
}

/// A client's file of some kind: `events`, `usage`, `held`, `counted` or `proved`.
pub fn file(directory: &Path, client: u16, kind: &str) -> PathBuf {
    directory.join(format!("{client}.{kind}"))
}

struct Process<'a> {
    id: u16,
    shape: Shape,
    directory: &'a Path,
    client: Client,
    orders: File,
    events: File,
    lost: RwLock<Vec<LeaseId>>,
}

/// Runs until it is killed.
pub fn run(shape: Shape, directory: &Path, pool: &Path, id: u16) -> Result<()> {
    let process = Process {
        id,
        shape,
        directory,
        client: Client::open(pool)?,
        orders: File::open(directory.join("orders"))?,
        events: appender(&file(directory, id, "events"))?,
        lost: RwLock::default(),
    };
    let posts = &witness::posts(directory, shape.threads)?[usize::from(id) * shape.threads..];
    thread::scope(|scope| {
        for post in &posts[1..if id == PROBE { 1 } else { shape.threads }] {
            let builder = thread::Builder::new().stack_size(256 << 10);
            let work = || Worker::new(&process, post, false).work();
            if let Err(error) = builder.spawn_scoped(scope, work) {
                // The scope would wait for the other workers for ever, and keep the error to itself.
                eprintln!("client {id} cannot start a worker: {error}");
                std::process::exit(1);
            }
        }
        Worker::new(&process, &posts[0], true).work()
    })
}

fn appender(path: &Path) -> std::io::Result<File> {
    File::options().create(true).append(true).open(path)
}

struct Worker<'a> {
    process: &'a Process<'a>,
    is_first: bool,
    held: Vec<Page>,
    events: Vec<Event>,
    losses_seen: usize,
    /// The leases of the pages that it listed for the census.
    listed: HashSet<LeaseId>,
    post: &'a Post,
    meter: Meter,
}

impl<'a> Worker<'a> {
    fn new(process: &'a Process, post: &'a Post, is_first: bool) -> Self {
        let (held, events, listed) = Default::default();
        post.thread.store(rustix::thread::gettid().as_raw_nonzero().get().into(), Relaxed);
        Worker {
            process,
            is_first,
            held,
            events,
            losses_seen: 0,
            listed,
            post,
            meter: Meter::new(),
        }
    }

    fn work(mut self) -> ! {
        let Process { id, shape, .. } = *self.process;
        let weight = [0.5, 1.5, 0.8, 1.2][usize::from(id) % 4];
        let run = (shape.run as f64 * weight) as usize;
        let holding = if id == PROBE { 0 } else { (shape.holding() * weight) as usize };
        let period = if id == PROBE { 2 * MS } else { shape.period().as_nanos() as Time };
        let (mut last, mut wake) = (Order::Idle, now() + fastrand::i64(0..period));
        loop {
            thread::sleep(Duration::from_nanos((wake - now()).max(0) as u64));
            wake = wake.max(now() - period) + fastrand::i64(period / 2..period * 3 / 2);
            self.forget_lost_pages();
            let order = self.order();
            match order {
                Order::Count if order != last => self.count(),
                Order::Prove if order != last => self.prove_listed(),
                Order::Idle | Order::Trickle if id == PROBE => while self.grab(1 << 14) > 0 {},
                Order::Churn | Order::Hoard if id == PROBE => {
                    let pages = std::mem::take(&mut self.held);
                    self.release(pages, false);
                }
                Order::Churn => {
                    self.grab(if self.held.len() + run < holding { 3 * run } else { run });
                    self.give_back(self.held.len().saturating_sub(holding).min(4 * run));
                }
                Order::Hoard => {
                    self.grab(2 * run);
                    self.give_back(self.held.len().min(run / 2));
                }
                Order::Trickle | Order::Farewell if order != last && self.is_first => {
                    self.return_one(order == Order::Farewell);
                }
                _ => {}
            }
            self.save();
            last = order;
        }
    }

    fn order(&self) -> Order {
        let mut byte = [0];
        self.process.orders.read_exact_at(&mut byte, self.process.id.into()).expect("no orders");
        bytemuck::checked::cast(byte[0])
    }

    /// Grabs up to `count` pages by one of the three calls, until the first refusal.
    fn grab(&mut self, count: usize) -> usize {
        let Process { id, shape, ref client, .. } = *self.process;
        let style = if id == PROBE { 0 } else { fastrand::u8(..8) };
        // Growing and touching its own array is the worker's time, and not the grab's.
        self.held.reserve(count);
        self.held.spare_capacity_mut()[..count].fill_with(MaybeUninit::zeroed);
        let mut usage = self.meter.read();
        let (before, began) = (self.held.len(), now());
        let (mut answered, mut resumed) = (began, began);
        while let wanted @ 1.. = before + count - self.held.len() {
            let asked = answered.max(resumed);
            self.post.asked.store(asked, Relaxed);
            let answer = match style {
                0 => client.grab_up_to(wanted, DEADLINE, &mut self.held).map(drop),
                1 => client.grab_exact(wanted.min(64), DEADLINE, &mut self.held),
                _ => client.grab().map(|page| self.held.push(page)),
            };
            answered = now();
            self.post.asked.store(0, Relaxed);
            if answered - asked > 105 * MS {
                self.note_slow(asked, answered, usage, style, answer.is_ok());
                // Writing that down is no part of the next grab.
                usage = self.meter.read();
                resumed = now();
            }
            let kind = match answer {
                Ok(()) => continue,
                Err(Error::Empty) => Kind::Empty,
                Err(Error::Busy(_) | Error::Unusable { .. }) => Kind::Busy,
                Err(error) => {
                    self.note_error(&error, asked);
                    break;
                }
            };
            let value = (self.held.len() == before).into();
            let page = if style == 1 { wanted.min(64) as u32 } else { 1 };
            self.events.push(Event { value, page, ..Event::new(kind, id, asked, answered) });
            break;
        }
        let mut run = Event::new(Kind::Run, id, began, answered);
        let mut inked = vec![];
        for (place, page) in self.held.iter().enumerate().skip(before) {
            run.value += 1;
            run.servers |= 1 << page.server();
            if shape.follows(shape.id(page)) {
                self.events.push(self.about(page, Kind::Grab, began, answered));
                inked.extend((id != PROBE && shape.inks(shape.id(page))).then_some(place));
            }
        }
        self.events.extend((run.value > 0).then_some(run));
        self.save();
        for place in inked.into_iter().rev() {
            let mut page = self.held.swap_remove(place);
            // A failed write may yet land, so its page is sent on to another holder at once.
            if self.write(&mut page) {
                self.held.push(page)
            } else {
                self.release(vec![page], false)
            };
        }
        run.value as usize
    }

    /// Returns pages picked at random. Those with contents are read first, and some of them stay.
    fn give_back(&mut self, count: usize) {
        let shape = self.process.shape;
        let mut leaving = Vec::with_capacity(count);
        for _ in 0..count {
            let mut page = self.held.swap_remove(fastrand::usize(..self.held.len()));
            if shape.inks(shape.id(&page)) && self.read(&page) && fastrand::bool() {
                self.write(&mut page);
                self.held.push(page);
            } else {
                leaving.push(page);
            }
        }
        self.release(leaving, count > 0 && fastrand::usize(..4 * shape.threads) == 0);
    }

    fn return_one(&mut self, then_die: bool) {
        let Process { id, shape, .. } = *self.process;
        let followed = self.held.iter().position(|page| shape.follows(shape.id(page)));
        let Some(page) = followed.map(|place| self.held.swap_remove(place)) else { return };
        self.release(vec![page], then_die || id % 4 == 3);
        if let Some(&last @ Event { kind: Kind::Confirmed, .. }) = self.events.last()
            && then_die
        {
            self.events.push(Event { kind: Kind::Farewell, ..last });
            self.save();
            kill_process(getpid(), Signal::KILL).expect("a process may kill itself");
        }
    }

    fn release(&mut self, pages: Vec<Page>, confirmed: bool) {
        let Process { shape, ref client, .. } = *self.process;
        let asked = now();
        let followed = pages.iter().filter(|page| shape.follows(shape.id(page)));
        let returns: Vec<_> =
            followed.map(|page| self.about(page, Kind::Return, asked, asked)).collect();
        self.events.extend(&returns);
        for pages in pages.chunks(u16::MAX.into()) {
            let mut counts = [0; SERVERS];
            pages.iter().for_each(|page| counts[page.server() % SERVERS] += 1);
            self.events.push(Event::returns(self.process.id, asked, counts));
        }
        self.save();
        if !confirmed {
            drop(pages);
            return self.note_returns(asked);
        }
        let answer = if fastrand::bool() {
            client.return_confirmed(pages, CONFIRM_DEADLINE)
        } else {
            drop(pages);
            client.flush(CONFIRM_DEADLINE)
        };
        let answered = now();
        self.note_returns(asked);
        match answer {
            Ok(()) => self.events.extend(returns.into_iter().map(|event| Event {
                kind: Kind::Confirmed,
                answered,
                ..event
            })),
            Err(error) => self.note_error(&error, asked),
        }
    }

    fn note_returns(&mut self, asked: Time) {
        api::told_by_returns().iter().for_each(|error| self.note_error(error, asked));
    }

    fn write(&mut self, page: &mut Page) -> bool {
        let (value, asked) = (fastrand::u32(1..), now());
        let answer = page.write(0, bytemuck::cast_slice(&[value; PAGE_SIZE / 4]));
        let kind = if answer.is_ok() { Kind::Wrote } else { Kind::WriteFailed };
        self.events.push(Event { value, ..self.about(page, kind, asked, now()) });
        answer.map_err(|error| self.note_error(&error, asked)).is_ok()
    }

    fn read(&mut self, page: &Page) -> bool {
        let (mut words, asked) = ([0u32; PAGE_SIZE / 4], now());
        let answer = page.read(0, bytemuck::cast_slice_mut(&mut words));
        if answer.is_ok() {
            let value = if words.iter().all(|&word| word == words[0]) { words[0] } else { 0 };
            self.events.push(Event { value, ..self.about(page, Kind::Read, asked, now()) });
        }
        answer.map_err(|error| self.note_error(&error, asked)).is_ok()
    }

    /// Drops the pages of lost leases, after trying to write to one, as a careless program would.
    fn forget_lost_pages(&mut self) {
        let shape = self.process.shape;
        let lost = self.process.lost.read().unwrap()[self.losses_seen..].to_vec();
        self.losses_seen += lost.len();
        for lease in lost {
            let mut gone: Vec<_> = self.held.extract_if(.., |page| page.lease() == lease).collect();
            if let Some(page) = gone.iter_mut().find(|page| shape.inks(shape.id(page))) {
                self.write(page);
            }
            let asked = now();
            drop(gone);
            self.note_returns(asked);
        }
    }

    fn count(&mut self) {
        let Process { id, shape, .. } = *self.process;
        self.prove();
        self.forget_lost_pages();
        let held = std::mem::take(&mut self.held);
        self.listed = held.iter().map(Page::lease).collect();
        for page in held.iter().filter(|page| id != PROBE && shape.inks(shape.id(page))) {
            self.read(page);
        }
        self.save();
        let ids: Vec<u32> = held.iter().map(|page| shape.id(page)).collect();
        self.report("held", bytemuck::cast_slice(&ids));
        self.report("counted", &[0]);
        self.held = held;
    }

    /// A lease that still stands after the drain stood throughout the census.
    fn prove_listed(&mut self) {
        self.prove();
        let lost = self.process.lost.read().unwrap();
        let gone = lost.iter().filter(|lease| self.listed.contains(lease));
        self.events.extend(gone.map(|&lease| unproven(self.process.id, lease, true)));
        drop(lost);
        self.save();
        self.report("proved", &[0]);
    }

    fn prove(&mut self) {
        for (lease, asked, error) in failed_proofs(&self.held) {
            self.note_error(&error, asked);
            if !matches!(error, Error::LeaseLost { .. }) {
                self.events.push(unproven(self.process.id, lease, false));
            }
        }
    }

    fn report(&self, kind: &str, bytes: &[u8]) {
        let path = file(self.process.directory, self.process.id, kind);
        let written = appender(&path).and_then(|mut file| file.write_all(bytes));
        written.expect("the record's file system is full");
    }

    /// `before` is from the start of the run of grabs.
    fn note_slow(&mut self, asked: Time, answered: Time, before: Usage, style: u8, is_ok: bool) {
        let after = self.meter.read();
        let overrun =
            answered - asked - DEADLINE.as_nanos() as Time - (after.queued - before.queued);
        let line = format!(
            "{asked} {} {}, ran {} ms, queued {} ms, {} sleeps, {} faults\n",
            ["up_to", "exact", "grab"][usize::from(style.min(2))],
            if is_ok { "ok" } else { "refused" },
            (after.ran - before.ran) / MS,
            (after.queued - before.queued) / MS,
            after.sleeps - before.sleeps,
            after.faults - before.faults,
        );
        self.report("usage", line.as_bytes());
        let value = (overrun.max(0) / MS) as u32;
        self.events
            .push(Event { value, ..Event::new(Kind::Slow, self.process.id, asked, answered) });
    }

    fn note_error(&mut self, error: &Error, asked: Time) {
        let event = Event::new(Kind::Surprise, self.process.id, asked, now());
        match *error {
            Error::Busy(_) | Error::Unusable { .. } => {}
            Error::LeaseLost { server, lease } => {
                let servers = 1 << server;
                self.events.push(Event {
                    kind: Kind::Told,
                    lease: lease.to_raw(),
                    servers,
                    ..event
                });
                self.save();
                let mut lost = self.process.lost.write().unwrap();
                if !lost.contains(&lease) {
                    lost.push(lease);
                }
            }
            _ => {
                eprintln!("client {}: {error}", self.process.id);
                self.events.push(event);
            }
        }
    }

    fn about(&self, page: &Page, kind: Kind, asked: Time, answered: Time) -> Event {
        Event {
            page: self.process.shape.id(page),
            lease: page.lease().to_raw(),
            servers: 1 << page.server(),
            ..Event::new(kind, self.process.id, asked, answered)
        }
    }

    fn save(&mut self) {
        record::append(&self.process.events, &mut self.events);
    }
}

/// Reads a page of each lease, and lists the reads that failed for good, with when each was asked.
///
/// Only a read that succeeds proves a lease (promise 1). `Page::is_held` does not: it passes for
/// as long as a client has not heard of its loss.
pub fn failed_proofs(pages: &[Page]) -> Vec<(LeaseId, Time, Error)> {
    let mut witnesses = HashMap::new();
    for page in pages {
        witnesses.entry(page.lease()).or_insert(page);
    }
    let end = now() + PROOF_PATIENCE;
    let failure = |(lease, page): (LeaseId, &Page)| loop {
        let asked = now();
        match page.read(0, &mut [0; 8]).err()? {
            Error::Busy(_) | Error::Unusable { .. } if asked < end => {
                thread::sleep(Duration::from_millis(50))
            }
            error => return Some((lease, asked, error)),
        }
    };
    witnesses.into_iter().filter_map(failure).collect()
}

pub fn unproven(client: u16, lease: LeaseId, is_lost: bool) -> Event {
    let event = Event::new(Kind::Unproven, client, now(), now());
    Event { value: is_lost.into(), lease: lease.to_raw(), servers: 1 << lease.server(), ..event }
}
