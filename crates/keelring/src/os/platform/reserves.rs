//! The fast path of a grab, and the memory that it reads.

use std::fmt;
use std::ptr::NonNull;
use std::sync::Arc;
use std::sync::atomic::AtomicPtr;
use std::sync::atomic::Ordering::Relaxed;

use keelring_protocol::client::cache::{Cache, CacheState, Handle, ReturnSet, RingCell, Warm};

use super::Os;
use crate::os::block::Block;
use crate::os::clock::CycleCounter;

/// The part of a client that serves a grab without a search. It serves none in a forked child.
///
/// A thread that has just woken waits for each pointer that it follows, and for each page of memory. So a C program
/// points to this itself, and the reserves' rings follow it in the same huge page, if there is one.
#[repr(C, align(4096))]
pub struct Reserves {
    /// The cache that owns this.
    cache: AtomicPtr<Cache<Os>>,
    owner: AtomicPtr<()>,
    cycles: CycleCounter,
    state: CacheState,
}

/// Owns a client's [`Reserves`], and the cells after them.
#[derive(Debug)]
pub(crate) struct PlacedReserves(Block);

impl PlacedReserves {
    /// Makes a client's cache. `os` must keep what it is given.
    pub fn with_cache(
        cycles: CycleCounter,
        returns: Arc<ReturnSet>,
        os: impl FnOnce(PlacedReserves) -> Os,
    ) -> Arc<Cache<Os>> {
        let block = Block::zeroed(std::alloc::Layout::new::<Reserves>());
        let (place, cells) = (
            block.start().cast::<Reserves>(),
            (block.len() - size_of::<Reserves>()) / size_of::<RingCell>(),
        );
        // SAFETY: the block has room for all this, and zeros are cells. Only the cache keeps these references, and it
        // lends them for no longer than it lives, and so than its platform owns the block.
        let reserves = unsafe {
            let room = NonNull::slice_from_raw_parts(place.add(1).cast(), cells).as_ref();
            let (cache, owner) = Default::default();
            place.write(Reserves { cache, owner, cycles, state: CacheState::new(returns, room) });
            place.as_ref()
        };
        let cache = Arc::new(Cache::with_state(os(PlacedReserves(block)), &reserves.state));
        reserves.cache.store(Arc::as_ptr(&cache).cast_mut(), Relaxed);
        cache
    }

    /// The reserves, which last as long as the cache.
    pub fn get(&self) -> NonNull<Reserves> {
        self.0.start().cast()
    }
}

impl Drop for PlacedReserves {
    fn drop(&mut self) {
        // SAFETY: the block has had them since this was made, and their cache is being dropped.
        unsafe { self.get().drop_in_place() };
    }
}

impl fmt::Debug for Reserves {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Reserves").finish_non_exhaustive()
    }
}

impl Reserves {
    /// A place for the address of whatever owns the client.
    #[inline(always)]
    pub fn owner(&self) -> &AtomicPtr<()> {
        &self.owner
    }

    /// Grabs a page, and gives its name and its [tag](crate::Options::on_refill). The caller owns the page.
    #[inline(always)]
    pub fn try_grab(&self) -> Option<(Handle, u32)> {
        self.warm().try_grab(|| self.cycles.cycles())
    }

    /// Fills all the places with what `wrap` makes of such pairs, and says whether it has. If it has not, `wrap`
    /// may still have seen pages, which are not the caller's.
    #[inline(always)]
    pub fn try_grab_all<T>(&self, into: &mut [T], wrap: impl FnMut(Handle, u32) -> T) -> bool {
        self.warm().try_grab_all(|| self.cycles.cycles(), into, wrap)
    }

    #[inline(always)]
    fn warm(&self) -> Warm<'_, Os> {
        // SAFETY: the pointer is set before anybody has a reference to this, and that cache owns this.
        Warm::new(unsafe { &*self.cache.load(Relaxed) }, &self.state)
    }
}
