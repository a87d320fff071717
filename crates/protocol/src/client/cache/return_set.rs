//! Where workers leave returned pages for the background thread.
//!
//! The order of returns does not matter, so this is a set and not a queue. A worker puts a page's
//! lease and position in any vacant cell with one CAS. That much names the page, so a worker that stalls
//! hides no page.
//!
//! The worker then stores the page's index beside them, which spares the background thread a cache
//! miss. A cell is used again only when that store has landed.
//!
//! Before the background thread lets workers have a page, it provides a cell for that page's
//! return. So a return allocates nothing, touches no fresh memory, and finds room even if the
//! process returns all that it holds at once.

use std::hint::black_box;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release, SeqCst};

use crossbeam_utils::CachePadded;

use super::handle::Handle;
use super::sync::{
    AtomicU32, AtomicU64, AtomicUsize, CHUNK_LEN, CURSORS, FIRST_WORDS, OnceLock, WORD_CHUNKS,
    fence, zeroed,
};
use crate::{HeldPage, LeaseId, planted};

/// Enough levels for all the pages of the largest pool.
const LEVELS: usize = 19;
/// The chunks in the first level. Returns reach the other levels only in bursts.
const FIRST_CHUNKS: usize = FIRST_WORDS * WORD_CHUNKS;
/// The most words of the dirty maps that one drain clears, which is half a million pages. The thread that
/// drains also renews the leases, and a hundred million pages can take it seconds.
const DRAINED_WORDS_MAX: usize = 128;
/// The keys in a cache line.
const LINE_LEN: usize = 8;
/// A cell's key has the lease in its high half, and the inverted position in its low half. No page has
/// one of the two highest positions, so these are free to mean something else.
const VACANT: u64 = 0;
/// The cell's page has been drained, and its worker had not stored the index by then.
const SPENT: u64 = 1;

/// Some cells' keys, and their inverted indices or else zeros.
type Chunk = ([AtomicU64; CHUNK_LEN], [AtomicU32; CHUNK_LEN]);

/// A set of returned pages, which any thread adds to and one thread drains.
pub struct ReturnSet {
    /// The cell that the threads with one hint try next. A cursor is only advice, so threads that
    /// share a cursor need no more than plain loads and stores.
    cursors: [CachePadded<AtomicUsize>; CURSORS],
    /// The chunks that cursors have moved into since the last drain, which also names the next one.
    chunks_begun: CachePadded<AtomicUsize>,
    /// A return asks for a wake-up once `chunks_begun` has reached this.
    wake_at: AtomicUsize,
    /// The chunks that may be used.
    chunks: AtomicUsize,
    levels: [OnceLock<Level>; LEVELS],
}

/// A range of chunks. The dirty map of level `n` has `FIRST_WORDS << n` words.
struct Level {
    chunks: Box<[Chunk]>,
    /// A bit for each chunk that may have handles.
    dirty: Box<[AtomicU64]>,
}

/// What a return's caller must do next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[must_use]
pub enum Pushed {
    /// Nothing.
    Done,
    /// Wake the background thread, which has asked to hear of this return.
    Wake,
    /// Wake the background thread and try again. This happens only if pages of lost leases have
    /// taken the cells that were provided for other pages.
    Full,
}

impl Default for ReturnSet {
    fn default() -> ReturnSet {
        let set = ReturnSet {
            cursors: std::array::from_fn(|_| CachePadded::default()),
            chunks_begun: CachePadded::default(),
            wake_at: AtomicUsize::new(usize::MAX),
            chunks: AtomicUsize::new(0),
            levels: Default::default(),
        };
        set.provide(0);
        set
    }
}

impl Level {
    /// The cells of a chunk that begins are seldom in the processor's cache, and each CAS would wait
    /// for its own cache line. Plain loads wait for all of those lines together.
    fn fetch_chunk_and_put(&self, page: Handle, at: usize) -> Option<bool> {
        if at.is_multiple_of(CHUNK_LEN) {
            let (keys, indices) = self.chunks.get(at / CHUNK_LEN)?;
            keys.iter().step_by(LINE_LEN).for_each(|it| _ = black_box(it.load(Relaxed)));
            indices.iter().step_by(2 * LINE_LEN).for_each(|it| _ = black_box(it.load(Relaxed)));
        }
        self.put(page, at)
    }

    /// Fills a cell if this level has it and it is vacant, and says whether its chunk is dirty.
    /// If not, the caller must [`mark`](Self::mark) it.
    #[inline(always)]
    fn put(&self, page: Handle, at: usize) -> Option<bool> {
        let (chunk, cell) = (at / CHUNK_LEN, at % CHUNK_LEN);
        let (keys, indices) = self.chunks.get(chunk)?;
        let key = u64::from(page.lease().to_raw()) << 32 | u64::from(!page.position());
        keys[cell].compare_exchange(VACANT, key, SeqCst, Relaxed).ok()?;
        indices[cell].store(!page.index(), Relaxed);
        // Pairs with the fence in `drain`: either that drain sees the cell, or we see that it has
        // cleared the bit. A stall just here delays only our own page, whose return has not ended.
        let dirty = self.dirty.get(chunk / WORD_CHUNKS).map_or(0, |dirty| dirty.load(SeqCst));
        Some(dirty >> (chunk % WORD_CHUNKS) & 1 == 1)
    }

    /// Marks a cell's chunk as dirty.
    fn mark(&self, at: usize) {
        let chunk = at / CHUNK_LEN;
        self.dirty[chunk / WORD_CHUNKS].fetch_or(1 << (chunk % WORD_CHUNKS), SeqCst);
    }
}

impl ReturnSet {
    /// Adds a page. `thread_hint` should differ between threads that run at the same time.
    #[inline(always)]
    pub fn push(&self, page: Handle, thread_hint: usize) -> Pushed {
        let cursor = &self.cursors[thread_hint % CURSORS];
        let position = cursor.load(Relaxed);
        if !position.is_multiple_of(CHUNK_LEN)
            && let Some(level) = self.levels[0].get()
            && let Some(is_dirty) = level.put(page, position)
        {
            cursor.store(position + 1, Relaxed);
            return if is_dirty { Pushed::Done } else { self.announce(level, position, false) };
        }
        self.push_elsewhere(page.split(), cursor, position)
    }

    /// Looks for a vacant cell in the rest of the cursor's chunk, and then in further chunks.
    #[cold]
    #[inline(never)]
    fn push_elsewhere(
        &self,
        (lease, page): (LeaseId, HeldPage),
        cursor: &AtomicUsize,
        mut position: usize,
    ) -> Pushed {
        let (page, mut has_wrapped) = (Handle::new(lease, page), false);
        loop {
            if position.is_multiple_of(CHUNK_LEN) {
                if has_wrapped {
                    return Pushed::Full;
                }
                let chunks = self.chunks.load(Relaxed);
                let chunk = self.chunks_begun.fetch_add(1, Relaxed);
                (position, has_wrapped) = (chunk % chunks * CHUNK_LEN, chunk >= chunks);
            }
            let (level, chunk) = locate(position / CHUNK_LEN);
            // The position can be in a level that this thread cannot see yet. Others have room.
            let at = chunk * CHUNK_LEN + position % CHUNK_LEN;
            if let Some(level) = self.levels[level].get()
                && let Some(is_dirty) = level.fetch_chunk_and_put(page, at)
            {
                cursor.store(position + 1, Relaxed);
                return self.announce(level, at, is_dirty);
            }
            position += 1;
        }
    }

    /// Ends a push that has begun a chunk, or has found its chunk clean.
    #[cold]
    #[inline(never)]
    fn announce(&self, level: &Level, at: usize, is_dirty: bool) -> Pushed {
        if !is_dirty {
            level.mark(at);
        }
        // Pairs with the fence in `wake_after`: either we see the request, or it sees our chunk.
        let is_wanted = self.chunks_begun.load(Relaxed) >= self.wake_at.load(SeqCst)
            && self.wake_at.swap(usize::MAX, Relaxed) != usize::MAX;
        if is_wanted { Pushed::Wake } else { Pushed::Done }
    }

    /// Makes sure that there is room for `pages`. Only the draining thread may call this.
    pub fn provide(&self, pages: usize) {
        // Each cursor may leave one chunk partly filled.
        let (have, need) = (self.chunks.load(Relaxed), pages.div_ceil(CHUNK_LEN) + CURSORS);
        for (level, chunk) in (have..need).map(locate) {
            let level = self.levels[level].get_or_init(|| Level {
                chunks: zeroed(FIRST_CHUNKS << level),
                dirty: zeroed(FIRST_WORDS << level),
            });
            // These writes change nothing, but take the page faults that a worker would get.
            let (keys, indices) = &level.chunks[chunk];
            for word in [&keys[0], &keys[CHUNK_LEN - 1], &level.dirty[chunk / WORD_CHUNKS]] {
                _ = word.compare_exchange(0, 0, Relaxed, Relaxed);
            }
            for word in [&indices[0], &indices[CHUNK_LEN - 1]] {
                _ = word.compare_exchange(0, 0, Relaxed, Relaxed);
            }
        }
        self.chunks.store(have.max(need), Relaxed);
    }

    /// Removes at least the pages whose pushes have ended, and gives each one's lease, position and
    /// index. The index may be missing if the push has not ended. Only one thread may drain.
    /// Gives `false` if it has stopped early, because the pages are so many.
    pub fn drain(&self, mut receive: impl FnMut(LeaseId, u32, Option<u32>)) -> bool {
        for (count, (dirty, chunks)) in
            self.words().filter(|(dirty, _)| dirty.load(Relaxed) != 0).enumerate()
        {
            if count == DRAINED_WORDS_MAX && !planted!("flood-is-gathered-at-once") {
                return false;
            }
            let mut bits = dirty.swap(0, Relaxed);
            fence(SeqCst);
            while bits != 0 {
                let (keys, indices) = &chunks[bits.trailing_zeros() as usize];
                for (cell, index) in keys.iter().zip(indices) {
                    // Pairs with the CAS in `put`: we see what the worker did before its return.
                    let key = cell.load(Acquire);
                    if key == VACANT {
                        continue;
                    }
                    let found = Some(!index.load(Relaxed)).filter(|&index| index != u32::MAX);
                    if found.is_some() || planted!("late-index-names-the-next-page") {
                        index.store(0, Relaxed);
                        // Pairs with the CAS in `put`, whose index then comes after that zero.
                        cell.store(VACANT, Release);
                    } else {
                        std::hint::cold_path();
                        cell.store(SPENT, Relaxed);
                    }
                    if key != SPENT {
                        receive(LeaseId::from_raw((key >> 32) as u32), !(key as u32), found);
                    }
                }
                bits &= bits - 1;
            }
        }
        // Starting again from the first chunk keeps the cells in use few, and so in the CPU's cache.
        self.chunks_begun.store(0, Relaxed);
        true
    }

    /// Asks for [`Pushed::Wake`] once about `pages` have been pushed since the last drain, or with
    /// zero, at the first push. Says whether that push may have happened already.
    pub fn wake_after(&self, pages: usize) -> bool {
        let chunks = pages.div_ceil(CHUNK_LEN);
        self.wake_at.store(chunks, Relaxed);
        fence(SeqCst);
        chunks == 0 && self.words().any(|(dirty, _)| dirty.load(Relaxed) != 0)
    }

    /// Each word of the dirty maps that is in use, with the chunks that it covers.
    fn words(&self) -> impl Iterator<Item = (&AtomicU64, &[Chunk])> {
        let levels = self.levels.iter().map_while(OnceLock::get);
        levels
            .flat_map(|level| level.dirty.iter().zip(level.chunks.chunks(WORD_CHUNKS)))
            .take(self.chunks.load(Relaxed).div_ceil(WORD_CHUNKS))
    }
}

/// A chunk's level, and its number within that level.
#[inline]
fn locate(chunk: usize) -> (usize, usize) {
    let level = (chunk / FIRST_CHUNKS + 1).ilog2() as usize;
    (level, chunk - FIRST_CHUNKS * ((1 << level) - 1))
}
