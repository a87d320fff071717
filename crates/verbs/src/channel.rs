//! Channels carry the contents of pages between a caller's own memory and a memory node.
//!
//! A [`Session`](crate::Session) lives on one thread, and carries the allocator's verbs. Its
//! channels are separate connections (sockets, or queue pairs with completion queues of their own)
//! that any thread can drive without the session's thread. A channel never blocks: the caller
//! [posts](Channel::post) lists of READs or WRITEs, [polls](Channel::poll) for their completion,
//! and sleeps on the descriptor that [`Channel::arm`] names.
//!
//! # Rules
//!
//! 1. **A channel is fenced with its session.** Once the node has ended a session, it executes
//!    nothing from that session's channels. Traffic on a channel does not keep a session alive.
//!    Channels also *lapse*, and so break, when a session lives on [guesses](crate::Session::guess) alone.
//! 2. **A channel fails alone.** A channel that cannot be opened, that breaks, or that is dropped
//!    leaves its session and the other channels working.
//! 3. **Dropping a channel revokes its WRITEs.** If a channel is dropped with WRITEs outstanding,
//!    no verb that is posted afterwards, on the session or on any of its channels, runs until each
//!    of those WRITEs has run or never will.
//! 4. **Dropping a channel releases local memory.** Once `drop` has returned, neither the
//!    transport nor a device touches the memory of any posted [`Extent`].
//! 5. **The session's thread never waits for a channel.** They share no lock.
//!
//! Lists complete in the order of posting, but outstanding verbs may execute in any order,
//! unless the channel [says otherwise](Channel::is_ordered). A
//! completed WRITE is visible to every verb that is posted later, on any channel or session. A word is
//! read atomically only in a list whose extents are all single aligned words.

use std::ops::Range;
use std::os::fd::BorrowedFd;
use std::time::Duration;

/// The most extents in one list.
pub const LIST_EXTENTS_MAX: usize = 256;

/// The most bytes in one list.
pub const LIST_BYTES_MAX: usize = 1 << 20;

/// Beyond those limits, a list may end with one more extent of up to so many bytes.
pub const TRAILER_LEN_MAX: usize = 256;

/// The most lists that may be outstanding on one channel.
pub const LISTS_MAX: usize = 2;

/// The most channels that one session may have open.
pub const CHANNELS_MAX: usize = 64;

/// Opens the channels of one session, from any thread.
pub trait ChannelOpener: Send + Sync {
    /// Starts to open a channel. This does not wait for the network: lists may be posted at once,
    /// and [`Channel::poll`] finishes the handshake before it sends them.
    ///
    /// # Errors
    ///
    /// The session has ended, or this machine is short of some resource.
    fn open(&self, class: Class) -> Result<Box<dyn Channel>, ChannelError>;

    /// How many channels of this class a client should keep, unless its user says otherwise.
    fn suggested(&self, class: Class) -> usize;

    /// Whether the session has connected its channels ahead, because the node may not run later.
    /// Those are the [suggested](Self::suggested) ones, and one more of each class.
    fn is_prepared(&self) -> bool {
        false
    }
}

/// What a channel is used for. Keeping the two apart means that a small transfer never queues
/// behind a large one. A transport may size its buffers by the class, but must carry any list.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    /// Transfers of a few pages, for which latency matters.
    Small = 0,
    /// Larger transfers, for which bandwidth matters.
    Bulk = 1,
}

impl Class {
    /// Every class, in the order of their numbers.
    pub const ALL: [Class; 2] = [Class::Small, Class::Bulk];
}

/// Which way the bytes of a list move.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    /// From the node to local memory.
    Read = 0,
    /// From local memory to the node.
    Write = 1,
}

/// Consecutive bytes of a node's region, and the local memory that they are read into or written
/// from. The local memory need not be [registered](crate::memory).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Extent {
    /// A byte offset into the node's region.
    pub address: u64,
    /// The first local byte. A WRITE never stores through this pointer.
    pub local: *mut u8,
    /// How many bytes move. It is never zero.
    pub len: usize,
}

// SAFETY: an extent only names memory. Whoever posts it answers for that memory.
unsafe impl Send for Extent {}

/// One connection for READs and WRITEs. One thread at a time uses it.
pub trait Channel: Send {
    /// Queues a list, which leaves now or at the next [`poll`](Self::poll). The list is not empty,
    /// and keeps within [`LIST_EXTENTS_MAX`], [`LIST_BYTES_MAX`] and [`LISTS_MAX`].
    ///
    /// # Safety
    ///
    /// Until the list has completed or the channel has been dropped, the local memory of each
    /// extent must stay valid. Nothing else may write that memory, or read it during a READ.
    unsafe fn post(&mut self, direction: Direction, list: &[Extent]);

    /// Moves whatever can be moved without waiting.
    ///
    /// # Errors
    ///
    /// After an error the outstanding lists are in doubt, and the channel can only be dropped.
    fn poll(&mut self) -> Result<Progress, ChannelError>;

    /// Lets go of the local memory of some READs, and says whether that was possible. If so, their
    /// lists complete as usual, and the bytes are thrown away. `bytes` counts through the outstanding
    /// lists, laid end to end.
    fn release(&mut self, _bytes: Range<usize>) -> bool {
        false
    }

    /// Whether the node has acknowledged part of a request since the last call, and more is on its
    /// way. That is progress which [`poll`](Self::poll) may not see. This may cost a system call.
    fn is_delivering(&mut self) -> bool {
        false
    }

    /// Whether the handshake has ended, so that a list would leave at once.
    fn is_connected(&self) -> bool;

    /// Prepares to sleep after a poll, and says what to sleep on. `None` means that the caller
    /// must poll again instead, because something has completed meanwhile.
    fn arm(&mut self) -> Option<Readiness<'_>>;

    /// How long polling is cheaper than sleeping, counted from the last progress.
    fn spin(&self) -> Duration;

    /// Whether a list begins to execute only when the list before it has executed in full. If not,
    /// a caller that needs that order waits for the earlier list's completion.
    fn is_ordered(&self) -> bool {
        false
    }
}

/// What one poll achieved.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Progress {
    /// How many of the oldest outstanding lists have completed.
    pub completed: usize,
    /// Whether anything came from the node, which shows that the node is not silent.
    pub moved: bool,
}

/// The descriptor that wakes a sleeping caller, through `poll(2)`.
#[derive(Clone, Copy, Debug)]
pub struct Readiness<'a> {
    /// The caller wakes when this is readable.
    pub fd: BorrowedFd<'a>,
    /// Whether the caller also wakes when the descriptor is writable.
    pub or_writable: bool,
}

/// Why a channel cannot be used.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum ChannelError {
    /// The connection could not be made, or broke. A new channel may work.
    #[error("{0}")]
    Broken(String),
    /// The channel's session has ended, and has no more channels.
    #[error("the session has ended")]
    SessionEnded,
    /// This machine refused a descriptor, memory or a queue pair.
    #[error("cannot open a channel: {0}")]
    Resources(#[source] std::io::Error),
    /// The node has no memory to put behind a page that was written, and has refused the oldest
    /// outstanding list as a whole.
    #[error("the file system that holds the memory node's region is full")]
    NoSpace,
}
