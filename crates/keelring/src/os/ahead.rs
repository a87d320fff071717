//! A walk over a slice whose steps each wait for a cache miss.

/// About as many misses as a core can have outstanding.
const AHEAD: usize = 32;

/// The items in order. `prefetch` has been called for each, some turns before its own.
#[inline(always)]
pub fn looking_ahead<T>(items: &[T], prefetch: impl Fn(&T)) -> impl Iterator<Item = &T> {
    let mut later = items.iter();
    later.by_ref().take(AHEAD).for_each(&prefetch);
    items.iter().inspect(move |_| later.next().into_iter().for_each(&prefetch))
}
