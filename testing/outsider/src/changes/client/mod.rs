//! A client process: workers that move pages and parcels by every kind of call, and record it.

pub mod stock;

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use keelring::{Options, PAGE_SIZE, ParcelRef, StoreOptions};

use crate::api::{self, Client, Group, Page, ReadRange, WriteRange};
use crate::changes::record::{Answer, Call, Event, PAGES, Time, now};

const RUNS_HELD: usize = 16;
/// The board is a file through which clients pass references. Its first places change seldom.
const PLACES: u64 = 96;
const SLOW_PLACES: u64 = 32;
const PATIENCE: Duration = Duration::from_secs(3);

pub fn name(id: u16) -> String {
    format!("{}-{id}", if id.is_multiple_of(2) { "even" } else { "odd" })
}

/// Group 0 lasts for the whole run. The others follow each other, with the shortest keep time.
pub fn join(client: &Client, group: u32) -> keelring::Result<Group> {
    client
        .join_group(&format!("job-{group}"), Duration::from_secs(if group == 0 { 900 } else { 0 }))
}

pub fn connect(pool: &Path, id: u16) -> Result<Client> {
    let options = Options::default().with_name(name(id)).with_transfer_deadline(PATIENCE);
    api::connect(pool, options).context("cannot connect")
}

/// Runs until it is killed. With `copies`, all parcels of group 0 have two.
pub fn run(pool: &Path, id: u16, copies: bool) -> Result<()> {
    let directory = pool.parent().expect("the pool file is in the run's directory");
    let client = connect(pool, id)?;
    Worker::new(&client, directory, id)?.note(Call::Connect, 0, 0);
    thread::scope(|scope| {
        for _ in 0..3 {
            let mut worker = Worker::new(&client, directory, id)?;
            scope.spawn(move || worker.work(copies));
        }
        Ok(())
    })
}

/// Bytes in which each word depends on the stamp and on its own position.
fn contents(stamp: u64, len: usize) -> Vec<u8> {
    let words = 0..len.div_ceil(8) as u64;
    let words: Vec<_> = words.map(|n| stamp ^ n.wrapping_mul(0x9e37_79b9_7f4a_7c15)).collect();
    bytemuck::cast_slice(&words)[..len].to_vec()
}

struct Run {
    object: u64,
    pages: Vec<Page>,
    servers: u16,
    stamp: u64,
}

pub struct Worker<'a> {
    client: &'a Client,
    directory: &'a Path,
    id: u16,
    events: File,
    board: File,
    runs: Vec<Run>,
    groups: [Option<(u32, Group)>; 2],
    unfreed: Vec<(u64, ParcelRef)>,
}

impl<'a> Worker<'a> {
    pub fn new(client: &'a Client, directory: &'a Path, id: u16) -> Result<Self> {
        let events = directory.join(format!("{id}.events"));
        let events = File::options().create(true).append(true).open(events)?;
        let board = File::options().read(true).write(true).open(directory.join("board"))?;
        let (runs, groups, unfreed) = Default::default();
        Ok(Worker { client, directory, id, events, board, runs, groups, unfreed })
    }

    fn work(&mut self, copies: bool) -> ! {
        loop {
            thread::sleep(Duration::from_micros(fastrand::u64(..6000)));
            self.join_groups();
            match fastrand::u8(..10) {
                0..3 => self.grab(),
                3..5 => self.visit(),
                5 => self.seal(copies),
                _ => self.use_parcel(),
            }
        }
    }

    pub fn save(&self, events: &[Event]) {
        (&self.events).write_all(bytemuck::cast_slice(events)).expect("the record is full");
    }

    pub fn note(&self, call: Call, object: u64, value: u32) {
        self.save(&[Event { value, ..self.event(call, object, now()) }]);
    }

    fn event(&self, call: Call, object: u64, asked: Time) -> Event {
        Event::new(self.id, call, object, asked)
    }

    fn join_groups(&mut self) {
        let passing = fs::metadata(self.directory.join("group")).expect("no group file").len();
        for (place, number) in [0, passing as u32].into_iter().enumerate() {
            if self.groups[place].as_ref().is_none_or(|(joined, _)| *joined != number) {
                self.groups[place] = None;
                let asked = now();
                let result = join(self.client, number);
                self.save(&[self.event(Call::Join, number.into(), asked).answered(&result)]);
                self.groups[place] = result.ok().map(|group| (number, group));
            }
        }
    }

    fn grab(&mut self) {
        if self.runs.len() >= RUNS_HELD {
            let run = self.runs.swap_remove(fastrand::usize(..RUNS_HELD));
            self.read(run).into_iter().for_each(|run| self.give_back(run));
        }
        let count = if fastrand::u8(..40) == 0 { 600 } else { 100 };
        let (object, mut pages, asked) = (fastrand::u64(1..), vec![], now());
        let deadline = Duration::from_millis(60);
        let result = self.client.grab_exact(fastrand::usize(1..count), deadline, &mut pages);
        let servers = pages.iter().fold(0, |servers, page| servers | 1 << page.server());
        let grab = Event { servers, ..self.event(Call::Grab, object, asked) }.answered(&result);
        let each = pages.iter().map(|page| Event {
            call: Call::Page,
            value: page.server() as u32 * PAGES + page.index(),
            lease: page.lease().to_raw(),
            ..grab
        });
        self.save(&[grab].into_iter().chain(each).collect::<Vec<_>>());
        if result.is_ok() {
            let run = self.write(Run { object, pages, servers, stamp: 0 });
            self.runs.extend(run);
        }
    }

    fn give_back(&self, run: Run) {
        self.note(Call::Return, run.object, 0);
    }

    fn visit(&mut self) {
        if let Some(place) = fastrand::choice(0..self.runs.len()) {
            let run = self.runs.swap_remove(place);
            let run = self.read(run);
            let run = if fastrand::bool() { run.and_then(|run| self.write(run)) } else { run };
            self.runs.extend(run);
        }
    }

    /// Some writes get too little time. A failed write is overwritten, or its pages are returned.
    fn write(&self, mut run: Run) -> Option<Run> {
        loop {
            run.stamp = fastrand::u64(..);
            let bytes = contents(run.stamp, run.pages.len() * PAGE_SIZE);
            let hurried = Duration::from_micros(fastrand::u64(20..400));
            let deadline = if fastrand::u8(..16) == 0 { hurried } else { PATIENCE };
            let asked = now();
            let result = match fastrand::u8(..3) {
                0 => self.client.write_pages(&mut run.pages, &bytes),
                1 => {
                    let halves = bytes.chunks(PAGE_SIZE / 2).enumerate().rev();
                    let range = |(n, half)| {
                        WriteRange::new(&run.pages[n / 2], n % 2 * (PAGE_SIZE / 2), half)
                    };
                    self.client.write_ranges(&halves.map(range).collect::<Vec<_>>(), deadline)
                }
                _ => {
                    let all = 0..bytes.len();
                    let ended = self.client.submit_write(run.pages, [all], bytes, deadline).wait();
                    run.pages = ended.1.0;
                    ended.0
                }
            };
            let event =
                Event { servers: run.servers, ..self.event(Call::Write, run.object, asked) };
            self.save(&[event.answered(&result)]);
            if result.is_ok() {
                return Some(run);
            } else if fastrand::bool() {
                self.give_back(run);
                return None;
            }
        }
    }

    /// A run is kept through a refusal, so that its contents are checked after the fault.
    fn read(&self, mut run: Run) -> Option<Run> {
        let (mut bytes, asked) = (vec![0; run.pages.len() * PAGE_SIZE], now());
        let result = match fastrand::u8(..3) {
            0 => self.client.read_pages(&run.pages, &mut bytes),
            1 => {
                let parts = run.pages.iter().zip(bytes.chunks_mut(PAGE_SIZE));
                let ranges = parts.map(|(page, into)| ReadRange::new(page, 0, into));
                self.client.read_ranges(&mut ranges.collect::<Vec<_>>(), PATIENCE)
            }
            _ => {
                let all = 0..bytes.len();
                let ended = self.client.submit_read(run.pages, [all], bytes, PATIENCE).wait();
                (run.pages, bytes) = ended.1;
                ended.0
            }
        };
        let event = Event { servers: run.servers, ..self.event(Call::Read, run.object, asked) };
        let mut event = event.answered(&result);
        if result.is_ok() && bytes != contents(run.stamp, bytes.len()) {
            event.answer = Answer::WrongBytes;
        }
        self.save(&[event]);
        if matches!(event.answer, Answer::LeaseLost | Answer::Evicted) {
            // A careless program writes all the same.
            self.write(run).into_iter().for_each(|run| self.give_back(run));
            return None;
        }
        Some(run)
    }

    /// A parcel's key is its name and its stamp, so that whoever finds it can check it.
    fn seal(&mut self, copies: bool) {
        let place = fastrand::usize(..2);
        let Some((number, group)) = self.groups[place].clone() else { return };
        let copies = if copies && number == 0 { 2 } else { 1 };
        let two = (copies == 2).then(|| StoreOptions::default().with_copies(2));
        let run = if fastrand::bool() && two.is_none() { self.runs.pop() } else { None };
        let fresh = (fastrand::u64(1..), fastrand::u64(..), 0);
        let (object, stamp, servers) =
            run.as_ref().map_or(fresh, |r| (r.object, r.stamp, r.servers));
        let key = [object.to_le_bytes(), stamp.to_le_bytes()].concat();
        let most = if fastrand::u8(..12) == 0 { 3 << 20 } else { 100_000 };
        let bytes = contents(stamp, fastrand::usize(1..most));
        self.note(Call::WillSeal, object, number);
        let asked = now();
        let result = match run {
            Some(mut run) => {
                let len = run.pages.len() * PAGE_SIZE - fastrand::usize(..PAGE_SIZE);
                group.seal(&key, &mut run.pages, len as u64)
            }
            None if fastrand::bool() => match two {
                Some(two) => group.put_with(&key, &bytes, two),
                None => group.put(&key, &bytes),
            },
            None => {
                let mut writer = two.map_or_else(|| group.writer(), |two| group.writer_with(two));
                let appended = bytes.chunks(70_001).try_for_each(|chunk| writer.append(chunk));
                appended.and_then(|()| writer.seal(&key))
            }
        };
        let event = Event { servers, value: copies, ..self.event(Call::Seal, object, asked) };
        let event = event.answered(&result);
        self.save(&[event]);
        if event.answer == Answer::GroupEnded {
            self.groups[place] = None;
        }
        let Ok(reference) = result else { return };
        let slow = fastrand::u8(..200) == 0;
        let place = fastrand::u64(if slow { 0..SLOW_PLACES } else { SLOW_PLACES..PLACES });
        // Without a lock, which a paused client would keep, a race may leave a parcel to its group.
        let displaced = self.posted(place);
        let entry = [&key[..], &reference.to_bytes(), &(object ^ stamp).to_le_bytes()].concat();
        self.board.write_all_at(&entry, place * 64).expect("the board is full");
        self.unfreed.extend(displaced.map(|(object, _, reference)| (object, reference)));
        self.unfreed = std::mem::take(&mut self.unfreed)
            .into_iter()
            .filter(|(object, reference)| !self.free(*object, reference))
            .collect();
    }

    /// An entry that is being changed reads as none, or fails the check of its key.
    fn posted(&self, place: u64) -> Option<(u64, u64, ParcelRef)> {
        let (mut entry, mut again) = ([0; 56], [0; 56]);
        self.board.read_exact_at(&mut entry, place * 64).ok()?;
        self.board.read_exact_at(&mut again, place * 64).ok()?;
        let word = |at: usize| bytemuck::pod_read_unaligned::<u64>(&entry[at..at + 8]);
        let reference = ParcelRef::from_bytes(&entry[16..48]).ok()?;
        (entry == again && word(0) ^ word(8) == word(48)).then(|| (word(0), word(8), reference))
    }

    /// Some parcels are freed while they are still posted, so that frees race reads and each other.
    fn use_parcel(&mut self) {
        let place = fastrand::u64(..PLACES);
        let Some((object, stamp, reference)) = self.posted(place) else { return };
        if place >= SLOW_PLACES && fastrand::u8(..16) == 0 && !self.free(object, &reference) {
            self.unfreed.push((object, reference));
        }
        self.read_parcel(object, stamp, &reference, fastrand::bool());
    }

    pub fn free(&self, object: u64, reference: &ParcelRef) -> bool {
        self.note(Call::WillFree, object, 0);
        let asked = now();
        let result = self.client.free_parcels(&[*reference]);
        self.save(&[self.event(Call::Free, object, asked).answered(&result)]);
        match result {
            Err(keelring::Error::LeaseLost { .. }) => self.free(object, reference),
            _ => result.is_ok(),
        }
    }

    /// Says whether it got the right bytes.
    pub fn read_parcel(&self, object: u64, stamp: u64, reference: &ParcelRef, whole: bool) -> bool {
        let len = reference.len() as usize;
        let from = if whole { 0 } else { fastrand::usize(..len) };
        let to = if whole { len } else { fastrand::usize(from + 1..=len) };
        let (mut bytes, mut asked) = (vec![0; to - from], now());
        let result = if fastrand::u8(..8) > 0 {
            self.client.read_parcel(reference, from as u64, &mut bytes)
        } else {
            self.client.open_parcel(reference).and_then(|parcel| {
                // Long enough for some parcels to be freed.
                thread::sleep(Duration::from_millis(fastrand::u64(..40)));
                asked = now();
                parcel.read_at(from as u64, &mut bytes)
            })
        };
        let event = Event { value: whole.into(), ..self.event(Call::ReadParcel, object, asked) };
        let mut event = event.answered(&result);
        let expected = if result.is_ok() { contents(stamp, len) } else { vec![0; len] };
        if bytes != expected[from..to] {
            (event.answer, event.lease) = (Answer::WrongBytes, event.answer as u32);
        }
        self.save(&[event]);
        if event.answer == Answer::LeaseLost {
            return self.read_parcel(object, stamp, reference, whole);
        }
        event.answer == Answer::Ok
    }
}
