//! The fast path of a grab: one pop from one reserve, which is mostly the one that the thread used last.

use std::hint::cold_path;
use std::sync::atomic::Ordering::Relaxed;

use super::handle::Handle;
use super::hint::Hint;
use super::platform::{LINE_LEN, Platform};
use super::server_cache::ServerCache;
use super::state::{Cache, CacheState, POP_MAX};
use crate::{HeldPage, LeaseId};

/// A cache, and its state. A caller that has both at hand does not wait for the pointer from one to the other.
pub struct Warm<'a, P: ?Sized> {
    cache: &'a Cache<P>,
    state: &'a CacheState,
}

impl<'a, P: Platform + ?Sized> Warm<'a, P> {
    /// `state` must be that of `cache`.
    #[inline(always)]
    pub fn new(cache: &'a Cache<P>, state: &'a CacheState) -> Self {
        debug_assert!(std::ptr::eq(&**cache, state));
        Warm { cache, state }
    }

    /// Grabs one page, and gives it with its [tag](super::PageListener::tags). `cycles` reads the platform's counter.
    #[inline(always)]
    pub fn try_grab(&self, cycles: impl FnOnce() -> u64) -> Option<(Handle, u32)> {
        let (mut page, wrap) =
            ([Default::default()], |lease, page, tag| (Handle::new(lease, page), tag));
        self.pop(self.server(1, cycles)?, 1, &mut page, wrap, false).map(|_| page[0])
    }

    /// Fills `out` with what `wrap` makes of each page and its tag. If it says no, it has taken no page, whatever it
    /// has stored.
    #[inline(always)]
    pub fn try_grab_all<T>(
        &self,
        cycles: impl FnOnce() -> u64,
        out: &mut [T],
        mut wrap: impl FnMut(Handle, u32) -> T,
    ) -> bool {
        let (count, wrap) = (out.len(), |lease, page, tag| wrap(Handle::new(lease, page), tag));
        let Some(server) = self.server(count, cycles) else { return false };
        self.state.shortage.waiters.note_size(count);
        self.pop(server, count, out, wrap, false).is_some()
    }

    /// The thread's server, or the next that has so many pages, unless a grab must take the slow path.
    #[inline(always)]
    fn server(&self, pages: usize, cycles: impl FnOnce() -> u64) -> Option<&'a ServerCache> {
        let (state, platform) = (self.state, self.cache.platform());
        state.hint.prefetch(platform);
        let server = &state.servers[state.server_chosen_by(platform.thread_hint())];
        platform.preemption_point();
        // A thread that has just woken predicts no branch, so the path has few, and takes none.
        let news = u64::from(state.unreported.load(Relaxed)) | state.takes_from.load(Relaxed);
        if news != 0 {
            cold_path();
            return None;
        }
        let cycles = cycles();
        if server.can_serve(pages, cycles) {
            return Some(server);
        }
        Self::another_server(self.cache, state, pages, cycles)
    }

    /// Moves the thread on, in the order of a [`Grab`](super::Grab). A busy client's reserves run out in turn, several
    /// times a second, and the cold code of the slow path would take over 10 us each time.
    #[cold]
    #[inline(never)]
    fn another_server(
        cache: &'a Cache<P>,
        state: &'a CacheState,
        pages: usize,
        cycles: u64,
    ) -> Option<&'a ServerCache> {
        if state.is_evicted.load(Relaxed) && !crate::planted!("evicted-grab-moves-on") {
            return None;
        }
        let thread = cache.platform().thread_hint();
        let (first, mut found) = (state.server_chosen_by(thread), None);
        for number in state.members.ids() {
            if (found.is_none() || number > first) && state.servers[number].can_serve(pages, cycles)
            {
                found = Some(number);
                if number > first {
                    break;
                }
            }
        }
        let number = found?;
        state.choice_of(thread).store(number.get() as u16, Relaxed);
        state.hint.follow(&state.servers[number]);
        Some(&state.servers[number])
    }

    /// As [`Cache::pop`], and `wrap` also gets each page's tag.
    #[inline(always)]
    pub(super) fn pop<T>(
        &self,
        server: &ServerCache,
        least: usize,
        out: &mut [T],
        mut wrap: impl FnMut(LeaseId, HeldPage, u32) -> T,
        leaves_notices: bool,
    ) -> Option<(LeaseId, usize)> {
        let (state, platform) = (self.state, self.cache.platform());
        platform.preemption_point();
        // A long copy could lose every race against short ones.
        let mut tries = if out.len() > POP_MAX { 2 } else { usize::MAX };
        let admit = || {
            tries = tries.checked_sub(1)?;
            platform.preemption_point();
            let lease = server.lease.settled();
            let lease = lease.or_else(|| leaves_notices.then(|| server.lease.current()));
            lease.inspect(|_| platform.preemption_point())
        };
        let least = if crate::planted!("fast-grab-is-short") { 1 } else { least };
        let popped =
            server.reserve.pop_as(least, out, admit, |&lease, page, tag| wrap(lease, page, tag))?;
        // Another core wrote the cells long ago, and grabs come in runs.
        [2, 3].iter().for_each(|ahead| platform.prefetch(popped.next + ahead * LINE_LEN));
        if popped.end as usize % Hint::PAGES < popped.count {
            cold_path();
            state.hint.note_cell(popped.next);
        }
        if popped.left % POP_MAX < popped.count {
            cold_path();
            if popped.left < state.wake_below.load(Relaxed) {
                self.cache.wake_if_low();
            }
        }
        if popped.was_raced {
            self.cache.choose_another_server();
        }
        Some((popped.admitted, popped.count))
    }
}

impl<P: Platform + ?Sized> Cache<P> {
    /// Grabs one page, if the reserve of a server that answers has one. This is the fast path.
    /// If it gives `None`, the caller goes on with a [`Grab`](super::Grab).
    #[inline]
    pub fn try_grab(&self) -> Option<Handle> {
        self.warm().try_grab(|| self.platform().cycles()).map(|(page, _)| page)
    }

    /// The fast path for several pages. It fills `out` with what `wrap` makes of each page, if one such reserve
    /// has enough. If it says no, it has taken none, whatever it has stored.
    #[inline(always)]
    pub fn try_grab_all<T>(
        &self,
        cycles: impl FnOnce() -> u64,
        out: &mut [T],
        wrap: impl Fn(Handle) -> T,
    ) -> bool {
        self.warm().try_grab_all(cycles, out, |page, _| wrap(page))
    }

    #[inline(always)]
    fn warm(&self) -> Warm<'_, P> {
        Warm::new(self, self)
    }

    /// Pops pages for a worker, and gives their lease and their number. The caller has checked the
    /// server's validity window.
    #[inline(always)]
    pub(super) fn pop<T>(
        &self,
        server: &ServerCache,
        least: usize,
        out: &mut [T],
        wrap: impl Fn(LeaseId, HeldPage) -> T,
        leaves_notices: bool,
    ) -> Option<(LeaseId, usize)> {
        self.warm().pop(server, least, out, |lease, page, _| wrap(lease, page), leaves_notices)
    }
}
