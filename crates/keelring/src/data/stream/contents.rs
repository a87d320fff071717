//! The end of a stream: the bytes that are on their way to the pool, or still in local memory.

use std::collections::VecDeque;
use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use keelring_protocol::Instant;

use super::CHUNK_LEN;
use super::chunk::{Chunk, Chunks, Replicas};
use super::target::{Target, Writes, have_succeeded};
use crate::data::store::BlockingStore;
use crate::{Error, PAGE_SIZE, Result};

/// The chunks that all streams of the process are writing.
static WRITING: AtomicUsize = AtomicUsize::new(0);

/// How many chunks a stream may write behind. A few streams need many each to keep their servers busy,
/// but an engine that writes hundreds at once could not spare that memory.
fn behind_max() -> usize {
    if WRITING.load(Relaxed) < 32 { 8 } else { 2 }
}

/// A byte leaves local memory only when all its copies are stored, so no failure loses one.
pub(super) struct Contents {
    target: Arc<Target>,
    /// These three follow one another in the stream.
    stored: Arc<Chunks>,
    writing: VecDeque<Writing>,
    /// Readers are served from here, so no page is ever written twice.
    tail: Vec<u8>,
    tail_start: u64,
    /// The buffer of a write that has ended, for the next tail.
    spare: Vec<u8>,
    /// Why the stream continues on disk. Each further try of the pool might take as long as that one.
    refusal: Option<Error>,
}

/// A chunk on its way to the pool.
struct Writing {
    start: u64,
    bytes: Arc<Vec<u8>>,
    checksum: u32,
    /// The first attempt, until somebody has waited for it.
    writes: Writes,
    _counted: Counted,
}

/// Counts in [`WRITING`] for as long as it lives.
struct Counted(());

impl Counted {
    fn new() -> Counted {
        WRITING.fetch_add(1, Relaxed);
        Counted(())
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        WRITING.fetch_sub(1, Relaxed);
    }
}

impl Contents {
    pub fn new(target: Arc<Target>, stored: Arc<Chunks>) -> Contents {
        let (writing, tail, tail_start, spare, refusal) = Default::default();
        Contents { target, stored, writing, tail, tail_start, spare, refusal }
    }

    /// Appends all of the bytes, or none. `until` gives the deadline for each chunk.
    pub fn append(&mut self, bytes: &[u8], until: &mut impl FnMut() -> Instant) -> Result<()> {
        if self.tail.len() + bytes.len() > CHUNK_LEN {
            self.write_tail(until())?;
        }
        let before = self.tail.len();
        if before + bytes.len() <= CHUNK_LEN {
            return self.append_chunks(bytes, until).inspect_err(|_| self.tail.truncate(before));
        }
        // The tail has less than a page now, and a chunk begins with it.
        let (tail_start, tail) = (self.tail_start, self.tail.clone());
        self.append_chunks(bytes, until).inspect_err(|_| {
            self.cut(tail_start);
            self.tail = tail;
        })
    }

    fn append_chunks(
        &mut self,
        mut bytes: &[u8],
        until: &mut impl FnMut() -> Instant,
    ) -> Result<()> {
        while let Some(part) = bytes.split_off(..CHUNK_LEN - self.tail.len()) {
            self.tail.extend_from_slice(part);
            self.write_tail(until())?;
        }
        self.tail.extend_from_slice(bytes);
        Ok(())
    }

    /// Forgets the chunks from `offset` on, and returns their pages before this call does.
    fn cut(&mut self, offset: u64) {
        let kept = self.writing.partition_point(|writing| writing.start < offset);
        let writes = self.writing.drain(kept..).flat_map(|it| it.writes);
        writes.filter(|it| it.heed_interrupt().is_ok()).for_each(|it| drop(it.discard()));
        self.stored.truncate(offset);
        self.target.shrink_overflow();
        self.tail_start = offset;
        if offset == 0 {
            self.target.leave_home();
        }
    }

    pub fn trim(&mut self, until: Instant) -> Result<()> {
        self.write_tail(until)?;
        self.settle(0, until)?;
        self.tail.shrink_to_fit();
        self.spare = Vec::new();
        Ok(())
    }

    /// Waits until at most `in_flight` chunks are being written.
    pub fn settle(&mut self, in_flight: usize, until: Instant) -> Result<()> {
        let target = self.target.clone();
        while self.writing.len() > in_flight {
            self.settle_first(&mut target.store(until)?)?;
        }
        Ok(())
    }

    /// The length of the oldest chunk that is being written, and its first attempt.
    pub fn first_write(&self) -> Option<(usize, &Writes)> {
        self.writing.front().map(|first| (first.bytes.len(), &first.writes))
    }

    /// Waits for the oldest write, and says whether there was one. After an error this can be called again.
    pub fn settle_first(&mut self, store: &mut BlockingStore<'_>) -> Result<bool> {
        let Some(first) = self.writing.front_mut() else { return Ok(false) };
        let writes = std::mem::take(&mut first.writes);
        let outcome = match &self.refusal {
            Some(why) if !why.is_full() && !have_succeeded(&writes) => Err(why.repeat()),
            _ => self.target.finish(store, &first.bytes, (Replicas::new(), writes)),
        };
        let place = outcome.or_else(|why| {
            self.target.spill(&first.bytes, why.repeat()).inspect(|_| self.refusal = Some(why))
        })?;
        self.stored.push(Chunk::new(first.start, first.bytes.len(), first.checksum, place));
        let written = self.writing.pop_front().and_then(|it| Arc::into_inner(it.bytes));
        self.spare = written.unwrap_or_default();
        Ok(true)
    }

    /// Moves out every byte that is not known to be stored, and says how many are left.
    pub fn drain_local(&mut self, into: &mut impl Write) -> io::Result<u64> {
        self.writing.iter().try_for_each(|writing| into.write_all(&writing.bytes))?;
        into.write_all(&self.tail)?;
        self.cut(self.writing.front().map_or(self.tail_start, |writing| writing.start));
        (self.tail, self.spare) = Default::default();
        Ok(self.tail_start)
    }

    /// A copy of some bytes from `offset` on, which is empty at the end. `None` if they are stored.
    pub fn find(&self, offset: u64) -> Option<Vec<u8>> {
        let writing = self.writing.iter().map(|writing| (writing.start, &*writing.bytes));
        let mut local = writing.chain([(self.tail_start, &self.tail)]);
        let (start, bytes) = local.rfind(|&(start, _)| start <= offset)?;
        let rest = usize::try_from(offset - start).ok().and_then(|at| bytes.get(at..));
        Some(rest.unwrap_or_default().to_vec())
    }

    /// Starts to write the tail's whole pages. After an error the tail is unchanged.
    fn write_tail(&mut self, until: Instant) -> Result<()> {
        let whole = self.tail.len() - self.tail.len() % PAGE_SIZE;
        if whole == 0 {
            return Ok(());
        }
        // The bytes are still in the processor's cache now.
        let (start, checksum) = (self.tail_start, crc32fast::hash(&self.tail[..whole]));
        // The first chunk may yet move, so the chunks that must follow it wait until it is stored.
        let must_follow = self.target.options.one_server && self.target.home().is_none();
        self.settle(if must_follow { 0 } else { behind_max() - 1 }, until)?;

        let rest = self.tail.split_off(whole);
        let bytes = Arc::new(std::mem::take(&mut self.tail));
        let outcome = self.write(start, &bytes, checksum, until);
        self.tail = Arc::into_inner(bytes).unwrap_or_else(|| std::mem::take(&mut self.spare));
        if outcome.is_ok() {
            self.tail_start += whole as u64;
            self.tail.clear();
            self.tail.reserve_exact(CHUNK_LEN);
        }
        self.tail.extend(rest);
        outcome
    }

    /// After an error, nothing refers to the bytes.
    fn write(
        &mut self,
        start: u64,
        bytes: &Arc<Vec<u8>>,
        checksum: u32,
        until: Instant,
    ) -> Result<()> {
        let begin = || self.target.start(&mut self.target.store(until)?, bytes, &Replicas::new());
        match self.refusal.take().map_or_else(begin, Err) {
            Ok(writes) => {
                let (bytes, _counted) = (bytes.clone(), Counted::new());
                self.writing.push_back(Writing { start, bytes, checksum, writes, _counted });
            }
            Err(why) => {
                let place = self.target.spill(bytes, why.repeat())?;
                self.refusal = Some(why);
                self.settle(0, until)?;
                self.stored.push(Chunk::new(start, bytes.len(), checksum, place));
            }
        }
        Ok(())
    }
}
