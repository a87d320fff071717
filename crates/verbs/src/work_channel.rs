//! A channel for the allocator's own verbs, on which a worker claims a batch without the session's thread.
//!
//! It is fenced with its session and fails alone, as any [channel](crate::channel) does. It carries only
//! READs and atomics, and one list at a time. Its caller polls, so a transport has such channels only if a
//! round trip takes a few microseconds and needs no system call.

use crate::Verb;
use crate::channel::ChannelError;

/// The most verbs in one list.
pub const WORK_CHANNEL_VERBS_MAX: usize = 8;

/// One such channel. One thread at a time uses it. [`post`](Self::post), [`poll`](Self::poll) and
/// [`replies`](Self::replies) allocate only for an error, and take no lock that the session's thread needs.
pub trait WorkChannel: Send {
    /// Whether the channel is connected, and no list is outstanding. Only the session's thread asks.
    ///
    /// # Errors
    ///
    /// The channel can only be dropped. An outstanding list is in doubt.
    fn is_ready(&mut self) -> Result<bool, ChannelError>;

    /// Posts a list on a channel that is ready. `false` means that none of it was posted, or that the
    /// channel has broken. The label is for traces.
    fn post(&mut self, label: &'static str, verbs: &[Verb]) -> bool;

    /// Whether the last list has completed. It never does on a channel that has broken.
    fn poll(&mut self) -> bool;

    /// What the verbs of the last list have fetched, end to end. It is empty until that list has completed.
    fn replies(&self) -> &[u8];
}
