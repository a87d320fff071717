//! The words of the scratch memory through which the keep-alive runs, without a message to the node's
//! processor. The node stores its beat in one, and each session WRITEs its acks to another.

use std::cell::RefCell;
use std::fs::File;
use std::io::{self, Write};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use keelring_verbs::KeepAliveToken;
use keelring_verbs::ibverbs::wire::{BEAT_ADDRESS, SCRATCH_COUNTER_START};
use memmap2::MmapRaw;
use rustix::fs::{MemfdFlags, memfd_create};

/// Further sessions get no word, and ping.
const ACK_WORDS: u32 = 1 << 16;

/// The acks begin on a cache line of their own.
const FIRST_ACK: u32 = BEAT_ADDRESS as u32 + 128;

/// The scratch memory is a mapping of its own, so that peers reach nothing else of this process.
pub(super) struct Board {
    pub map: MmapRaw,
    /// The addresses of the words for acks that no session has.
    vacant: RefCell<Vec<u32>>,
    _file: File,
}

impl Board {
    pub fn new() -> io::Result<Self> {
        let mut file = File::from(memfd_create("keelring-scratch", MemfdFlags::CLOEXEC)?);
        file.write_all(&SCRATCH_COUNTER_START.to_le_bytes())?;
        file.set_len((FIRST_ACK + 8 * ACK_WORDS).next_multiple_of(64 << 10).into())?;
        let vacant = RefCell::new((0..ACK_WORDS).rev().map(|word| FIRST_ACK + 8 * word).collect());
        Ok(Self { map: MmapRaw::map_raw(&file)?, vacant, _file: file })
    }

    /// Tells the clients that every queue pair which was due by `time` has been revoked.
    pub fn beat(&self, time: u64) {
        self.word(BEAT_ADDRESS as u32).store(time, SeqCst);
    }

    /// The address of a word for a new session's acks.
    pub fn lend(&self) -> Option<u32> {
        self.vacant.borrow_mut().pop().inspect(|&address| self.word(address).store(0, SeqCst))
    }

    /// The session's queue pairs must have been revoked, or its acks could extend another session.
    pub fn take_back(&self, address: u32) {
        self.vacant.borrow_mut().push(address);
    }

    pub fn ack(&self, address: u32) -> KeepAliveToken {
        KeepAliveToken(self.word(address).load(SeqCst))
    }

    fn word(&self, address: u32) -> &AtomicU64 {
        assert!(address.is_multiple_of(8) && (address as usize) < self.map.len());
        // SAFETY: the word is aligned and within the mapping, and a device writes it whole.
        unsafe { AtomicU64::from_ptr(self.map.as_mut_ptr().add(address as usize).cast()) }
    }
}
