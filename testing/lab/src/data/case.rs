//! One shape of traffic, and the threads that make it.

use std::sync::Barrier;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use keelring::{Buffer, PAGE_SIZE};

use super::{Objects, Rate, Store};

/// Each thread has this many bytes of objects, so that they do not stay in a processor's own cache.
const WORKING_SET: usize = 32 << 20;

/// The size of the objects that threads in the background move.
const BULK_LEN: usize = 256 << 10;

/// A shape of traffic.
#[derive(Clone, Copy, Debug)]
pub struct Case {
    /// What the command line and the report call it.
    pub name: &'static str,
    /// The size of an object.
    pub len: usize,
    /// How many threads are measured.
    pub threads: usize,
    /// How many objects each of them has in flight. A call is then all of those.
    pub depth: usize,
    /// How many more threads move 256 KiB at a time meanwhile, in the same direction.
    pub bulk_threads: usize,
}

const fn case(name: &'static str, len: usize, threads: usize) -> Case {
    Case { name, len, threads, depth: 1, bulk_threads: 0 }
}

/// All the cases.
pub const CASES: [Case; 7] = [
    case("4KiB-x1", 4 << 10, 1),
    case("4KiB-x16", 4 << 10, 16),
    Case { depth: 64, ..case("4KiB-x1-depth64", 4 << 10, 1) },
    case("256KiB-x1", 256 << 10, 1),
    case("256KiB-x8", 256 << 10, 8),
    case("8MiB-x8", 8 << 20, 8),
    Case { bulk_threads: 8, ..case("4KiB-x1-beside-bulk", 4 << 10, 1) },
];

/// The time of each call in one direction, and the time that all of them took.
type Timings = (Vec<Duration>, Duration);

impl Case {
    /// Writes for `span`, and then reads for as long.
    pub(super) fn run(&self, store: &dyn Store, span: Duration) -> Result<[Rate; 2]> {
        let together = &Barrier::new(self.threads + self.bulk_threads);
        let bulk = Case { len: BULK_LEN, depth: 1, ..*self };
        let timings = std::thread::scope(|scope| {
            let shapes = std::iter::repeat_n(self, self.threads)
                .chain(std::iter::repeat_n(&bulk, self.bulk_threads));
            let threads: Vec<_> = shapes
                .map(|shape| scope.spawn(move || shape.work(store, span, together)))
                .collect();
            threads
                .into_iter()
                .map(|thread| thread.join().expect("it does not panic"))
                .collect::<Result<Vec<_>>>()
        })?;
        Ok([0, 1].map(|direction| {
            let measured = timings[..self.threads].iter().map(|both| &both[direction]);
            let calls_per_s =
                measured.clone().map(|(calls, took)| calls.len() as f64 / took.as_secs_f64());
            let mut calls: Vec<_> = measured.flat_map(|(calls, _)| calls).collect();
            calls.sort_unstable();
            let us = |percent: usize| calls[calls.len() * percent / 100].as_secs_f64() * 1e6;
            let bytes_per_s = calls_per_s.sum::<f64>() * (self.len * self.depth) as f64;
            Rate { bytes_per_s, p50_us: us(50), p99_us: us(99) }
        }))
    }

    /// One thread's part. A thread that has failed still meets the others, so that none waits for ever.
    fn work(&self, store: &dyn Store, span: Duration, together: &Barrier) -> Result<[Timings; 2]> {
        let mut worker = Worker::new(self, store);
        let [writes, reads] = [true, false].map(|is_write| {
            together.wait();
            worker.as_mut().map_or(Ok(Timings::default()), |worker| worker.repeat(is_write, span))
        });
        worker?;
        Ok([writes?, reads?])
    }
}

struct Worker<'a> {
    case: &'a Case,
    objects: Box<dyn Objects + 'a>,
    /// What each object was last marked with. The first word of each of its pages holds that.
    marks: Vec<u64>,
    buffer: Buffer,
}

impl<'a> Worker<'a> {
    /// Writes every object once, so that the servers have memory for them all.
    fn new(case: &'a Case, store: &'a dyn Store) -> Result<Self> {
        let count = WORKING_SET / case.len;
        let (objects, mut buffer) =
            (store.objects(count, case.len)?, Buffer::new(case.len * case.depth)?);
        fastrand::fill(&mut buffer);
        let mut worker = Worker { case, objects, marks: vec![0; count], buffer };
        let (all, mut buffer) =
            ((0..count).collect::<Vec<_>>(), vec![0; WORKING_SET.min(64 * case.len)]);
        for objects in all.chunks(buffer.len() / case.len) {
            mark(&mut worker.marks, objects, &mut buffer, case.len);
            worker.objects.write_all(objects, &buffer)?;
        }
        Ok(worker)
    }

    fn repeat(&mut self, is_write: bool, span: Duration) -> Result<Timings> {
        let (Case { len, depth, .. }, count) = (*self.case, self.marks.len());
        let (began, mut calls, mut chosen) = (Instant::now(), Vec::new(), Vec::new());
        while calls.is_empty() || began.elapsed() < span {
            let first = fastrand::usize(..count);
            chosen.clear();
            chosen.extend((first..first + depth).map(|object| object % count));
            if is_write {
                mark(&mut self.marks, &chosen, &mut self.buffer, len);
            }
            let called = Instant::now();
            match (is_write, depth) {
                (true, 1) => self.objects.write(first, &self.buffer)?,
                (false, 1) => self.objects.read(first, &mut self.buffer)?,
                (true, _) => self.objects.write_all(&chosen, &self.buffer)?,
                (false, _) => self.objects.read_all(&chosen, &mut self.buffer)?,
            }
            calls.push(called.elapsed());
            for (&object, bytes) in chosen.iter().zip(self.buffer.chunks(len)).filter(|_| !is_write)
            {
                let mut pages = bytes.chunks(PAGE_SIZE).zip(self.marks[object]..);
                ensure!(
                    pages.all(|(page, mark)| page.starts_with(&mark.to_le_bytes())),
                    "a read gave other bytes than were written"
                );
            }
        }
        Ok((calls, began.elapsed()))
    }
}

/// Gives each of the objects new contents, in consecutive parts of `buffer`.
fn mark(marks: &mut [u64], objects: &[usize], buffer: &mut [u8], len: usize) {
    for (&object, bytes) in objects.iter().zip(buffer.chunks_mut(len)) {
        marks[object] = fastrand::u64(..u64::MAX / 2);
        for (page, mark) in bytes.chunks_mut(PAGE_SIZE).zip(marks[object]..) {
            page[..8].copy_from_slice(&mark.to_le_bytes());
        }
    }
}
