//! The process's record of the pages that C holds: 16 bytes for each, and no lock.
//!
//! A thread takes the first block that is at least half vacant, and fills it from front to back. So
//! a grab needs no atomic read-modify-write, the table stays within twice its contents while it
//! grows, and the last blocks drain and are given back when it shrinks. A thread that stalls keeps
//! one block from the others, who go on to the next.

mod block;
mod entry;

use std::cell::Cell;
use std::num::NonZeroU32;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use block::{BLOCK_LEN, Block};
pub(crate) use entry::{Entry, Refusal};

/// `tests/entry.rs` compiles `entry` against a model checker's version of this.
mod sync {
    pub use std::sync::atomic::AtomicU64;
}

/// Enough for 4 TiB of pages. Only the part in use is ever touched.
static BLOCKS: [Block; 1 << 18] = [const { Block::new() }; _];

/// No block from here on has been taken.
static EXTENT: AtomicUsize = AtomicUsize::new(0);

/// The first blocks keep their memory (4 MiB), so that ordinary bursts cost no page faults.
const BLOCKS_KEPT: usize = 64;

/// Vacancies are looked for among this many entries at a time.
const ROW_LEN: usize = u64::BITS as usize;

/// Records a page. Gives its entry's number and serial number, unless there is no memory for it.
///
/// This result comes back in registers. With an `io::Result`, a grab took a tenth longer.
#[inline(always)]
pub(crate) fn insert(page: u64) -> Option<(u32, NonZeroU32)> {
    thread_local!(static CURSOR: Cursor = const { Cursor::new() });
    CURSOR.try_with(|cursor| cursor.insert(page)).unwrap_or_else(|_| insert_at_exit(page))
}

/// A thread that is exiting no longer has a cursor.
#[cold]
fn insert_at_exit(page: u64) -> Option<(u32, NonZeroU32)> {
    Cursor::new().insert(page)
}

/// The entry with a number, if there is one.
#[inline]
pub(crate) fn entry(number: u32) -> Option<&'static Entry> {
    Some(&BLOCKS.get(number as usize / BLOCK_LEN)?.entries()?[number as usize % BLOCK_LEN])
}

/// Whether `insert` may ever have given these numbers. It serves only to choose an error code.
#[cold]
pub(crate) fn may_have_issued(number: u32, serial: u32) -> bool {
    let block = BLOCKS.get(number as usize / BLOCK_LEN);
    block.is_some_and(|block| (1..=block.visits()).contains(&serial))
}

/// Empties an entry that the caller has seized.
#[inline]
pub(crate) fn remove(number: u32) {
    entry(number).expect("it was seized").vacate();
    let block = number as usize / BLOCK_LEN;
    if BLOCKS[block].count_out() {
        tidy(block);
    }
}

/// Empties the entries of dead pages, but for any that are in use at this moment.
pub(crate) fn remove_if(is_dead: impl Fn(u64) -> bool) {
    let blocks = BLOCKS[..EXTENT.load(Relaxed)].iter().enumerate();
    for (at, block) in blocks.filter(|(_, block)| !block.is_empty()) {
        // Reading on in a block that has just been given back would map it again.
        let entries = block.entries().into_iter().flatten().take_while(|_| !block.is_empty());
        for (number, entry) in (at * BLOCK_LEN..).zip(entries) {
            let dead = entry.contents().filter(|&(_, page)| is_dead(page));
            if dead.is_some_and(|(serial, _)| entry.seize(serial).is_ok()) {
                remove(number as u32);
            }
        }
    }
}

fn tidy(block: usize) {
    if block >= BLOCKS_KEPT {
        BLOCKS[block].discard();
    }
}

/// Asks for the first row of `entries` ahead of need.
fn prefetch(_entries: &[Entry]) {
    #[cfg(target_arch = "x86_64")]
    for line in _entries.chunks(4).take(ROW_LEN / 4) {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        // SAFETY: every x86-64 has SSE.
        unsafe { _mm_prefetch(line.as_ptr().cast(), _MM_HINT_T0) };
    }
}

/// Where one thread is filling in entries.
struct Cursor {
    /// The row that it is in, and the number of that row's first entry. Empty if it has no block.
    row: Cell<&'static [Entry]>,
    first: Cell<usize>,
    /// A bit for each entry of the row that is still to be filled.
    vacant: Cell<u64>,
    serial: Cell<NonZeroU32>,
    /// The vacancies that it has found in this block.
    found: Cell<u32>,
}

impl Cursor {
    const fn new() -> Cursor {
        Cursor {
            row: Cell::new(&[]),
            first: Cell::new(0),
            vacant: Cell::new(0),
            serial: Cell::new(NonZeroU32::MIN),
            found: Cell::new(0),
        }
    }

    #[inline(always)]
    fn insert(&self, page: u64) -> Option<(u32, NonZeroU32)> {
        while self.vacant.get() == 0 {
            self.next_row()?;
        }
        let vacant = self.vacant.get();
        self.vacant.set(vacant & (vacant - 1));
        let at = vacant.trailing_zeros() as usize;
        self.row.get()[at].fill(self.serial.get().get(), page);
        Some(((self.first.get() + at) as u32, self.serial.get()))
    }

    #[cold]
    fn next_row(&self) -> Option<()> {
        let mut first = self.first.get() + ROW_LEN;
        if self.row.get().is_empty() || first.is_multiple_of(BLOCK_LEN) {
            first = self.next_block()? * BLOCK_LEN;
        }
        let entries = BLOCKS[first / BLOCK_LEN].entries().expect("we have visited it");
        let row = &entries[first % BLOCK_LEN..][..ROW_LEN];
        let vacant = row.iter().rfold(0, |bits, entry| bits << 1 | u64::from(entry.is_vacant()));
        prefetch(entries.get(first % BLOCK_LEN + ROW_LEN..).unwrap_or_default());
        self.row.set(row);
        self.first.set(first);
        self.vacant.set(vacant);
        self.found.update(|found| found + vacant.count_ones());
        Some(())
    }

    fn next_block(&self) -> Option<usize> {
        self.leave_block();
        let at = BLOCKS.iter().position(|block| block.take(BLOCK_LEN / 2))?;
        EXTENT.fetch_max(at + 1, Relaxed);
        let serial = BLOCKS[at].visit().inspect_err(|_| BLOCKS[at].leave(0)).ok()?;
        self.serial.set(serial);
        Some(at)
    }

    fn leave_block(&self) {
        if !self.row.take().is_empty() {
            let block = self.first.get() / BLOCK_LEN;
            BLOCKS[block].leave(self.found.take() - self.vacant.take().count_ones());
            tidy(block);
        }
    }
}

impl Drop for Cursor {
    fn drop(&mut self) {
        self.leave_block();
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use super::*;

    /// Blocks that have memory, by the kernel's page map.
    fn resident_blocks() -> usize {
        let map = std::fs::File::open("/proc/self/pagemap").unwrap();
        let is_resident = |entries: &&block::Entries| {
            let (page, mut word) = (entries.as_ptr().addr() / rustix::param::page_size(), [0; 8]);
            map.read_exact_at(&mut word, 8 * page as u64).unwrap();
            u64::from_ne_bytes(word) >> 63 == 1
        };
        BLOCKS.iter().filter_map(Block::entries).filter(is_resident).count()
    }

    #[test]
    fn threads_never_share_an_entry_and_memory_is_given_back() {
        const EACH: u64 = 250_000;
        let churn = |thread: u64| {
            let mut held = Vec::new();
            for _ in 0..4 {
                for (number, serial, page) in std::mem::take(&mut held) {
                    assert_eq!(entry(number).unwrap().contents(), Some((serial, page)));
                    entry(number).unwrap().seize(serial).unwrap();
                    remove(number);
                }
                for page in thread * EACH..(thread + 1) * EACH {
                    let (number, serial) = insert(page).unwrap();
                    held.push((number, serial.get(), page));
                }
            }
        };
        let threads = [0, 1, 2, 3].map(|thread| std::thread::spawn(move || churn(thread)));
        threads.into_iter().for_each(|thread| thread.join().unwrap());
        assert!(resident_blocks() >= 4 * EACH as usize / BLOCK_LEN);

        remove_if(|_| true);
        assert_eq!(resident_blocks(), BLOCKS_KEPT);
    }
}
