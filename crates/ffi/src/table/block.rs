//! The unit in which the table's memory is taken and given back.

use std::io;
use std::num::NonZeroU32;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicPtr, AtomicU32};

use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap_anonymous};

use super::Entry;

/// Entries in a block. That makes 64 KiB, a whole number of pages on every machine.
pub(super) const BLOCK_LEN: usize = 4096;

pub(super) type Entries = [Entry; BLOCK_LEN];

/// Added to a block's count while a thread has it.
const TAKEN: u32 = 1 << 30;

/// Entries that only the one thread that has taken the block may fill. Any thread may vacate them.
pub(super) struct Block {
    /// Null until it is first taken. It is never unmapped, so a stale handle can always be checked.
    entries: AtomicPtr<Entries>,
    /// Entries in use. While it is taken: plus `TAKEN`, and less those that the taker has filled.
    count: AtomicU32,
    /// How often it has been taken. A taker fills each entry at most once, so this serves as their
    /// serial number, and outlasts their memory.
    visits: AtomicU32,
}

impl Block {
    pub const fn new() -> Block {
        let entries = AtomicPtr::new(std::ptr::null_mut());
        Block { entries, count: AtomicU32::new(0), visits: AtomicU32::new(0) }
    }

    #[inline]
    pub fn entries(&self) -> Option<&'static Entries> {
        // SAFETY: it is null or a mapping that stays, and any bytes are valid atomics.
        unsafe { self.entries.load(Acquire).as_ref() }
    }

    pub fn visits(&self) -> u32 {
        self.visits.load(Relaxed)
    }

    pub fn is_empty(&self) -> bool {
        self.count.load(Relaxed) == 0
    }

    /// Takes the block if nobody has it and at most `in_use` entries are.
    pub fn take(&self, in_use: usize) -> bool {
        let take = |count: u32| (count as usize <= in_use).then(|| count + TAKEN);
        self.count.fetch_update(Acquire, Relaxed, take).is_ok()
    }

    /// Readies a block that we have taken. Gives the serial number for its entries.
    pub fn visit(&self) -> io::Result<NonZeroU32> {
        if self.entries().is_none() {
            let (len, access) = (size_of::<Entries>(), ProtFlags::READ | ProtFlags::WRITE);
            // SAFETY: the kernel chooses the address, so nothing is replaced.
            let memory =
                unsafe { mmap_anonymous(std::ptr::null_mut(), len, access, MapFlags::PRIVATE) };
            self.entries.store(memory?.cast(), Release);
        }
        let serial = NonZeroU32::new(self.visits().wrapping_add(1)).unwrap_or(NonZeroU32::MIN);
        self.visits.store(serial.get(), Relaxed);
        Ok(serial)
    }

    /// Lets go of a block in which we have filled so many entries.
    pub fn leave(&self, filled: u32) {
        self.count.fetch_sub(TAKEN - filled, Release);
    }

    /// Counts an entry as vacated, and says whether that left the block empty and untaken.
    #[inline]
    pub fn count_out(&self) -> bool {
        self.count.fetch_sub(1, Release) == 1
    }

    /// Gives the memory of an empty block back to the kernel, which then shows zeros there.
    #[cold]
    pub fn discard(&self) {
        if self.take(0) {
            let memory = self.entries.load(Relaxed).cast();
            // SAFETY: the mapping is ours, and its entries are vacant before and after. It fails if
            // the program has locked its memory, and then it should stay.
            _ = unsafe { madvise(memory, size_of::<Entries>(), Advice::LinuxDontNeed) };
            self.leave(0);
        }
    }
}
