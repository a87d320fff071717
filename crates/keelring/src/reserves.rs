//! The fast path of a grab.

use std::fmt;
use std::sync::atomic::AtomicPtr;
use std::sync::atomic::Ordering::Relaxed;

use keelring_protocol::client::cache::{Cache, Handle};

use crate::os::clock::CycleCounter;
use crate::os::platform::Os;

/// The part of a client that serves a grab without a search. It serves none in a forked child.
///
/// A C program points to this itself, since a thread that has just woken would wait for each pointer on the way.
#[repr(transparent)]
pub struct Reserves(Cache<Os>);

impl fmt::Debug for Reserves {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Reserves").finish_non_exhaustive()
    }
}

impl Reserves {
    #[inline(always)]
    pub(crate) fn of(cache: &Cache<Os>) -> &Reserves {
        // SAFETY: the type is transparent.
        unsafe { &*std::ptr::from_ref(cache).cast() }
    }

    /// A place for the address of whatever owns the client.
    #[inline(always)]
    pub fn owner(&self) -> &AtomicPtr<()> {
        &self.0.owner
    }

    /// Grabs a page, and gives its name and its [tag](crate::Options::on_refill). The caller owns the page.
    #[inline(always)]
    pub fn try_grab(&self) -> Option<(Handle, u32)> {
        self.0.try_grab_with(|| self.cycles())
    }

    /// Fills all the places with what `wrap` makes of such pairs, and says whether it has. If it has not, `wrap`
    /// may still have seen pages, which are not the caller's.
    #[inline(always)]
    pub fn try_grab_all<T>(&self, into: &mut [T], wrap: impl FnMut(Handle, u32) -> T) -> bool {
        self.0.try_grab_all_tagged(|| self.cycles(), into, wrap)
    }

    #[inline(always)]
    fn cycles(&self) -> u64 {
        CycleCounter { is_trusted: self.0.is_counter_trusted.load(Relaxed) }.cycles()
    }
}
