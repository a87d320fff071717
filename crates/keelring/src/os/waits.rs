//! Lets a thread end its own waits early, as the binding of a language must at Ctrl-C.
//!
//! An interrupted call behaves as if its deadline had passed, so it leaves nothing that a late call would not.

use std::cell::Cell;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::LocalKey;
use std::time::Duration;

use keelring_protocol::Instant;

use crate::os::clock;
use crate::{Busy, Result};

/// How often a thread is asked whether its call should end.
const PERIOD: Duration = Duration::from_millis(100);

/// The shortest and the longest sleep of [`poll`].
const PAUSE_MIN: Duration = Duration::from_micros(20);
const PAUSE_MAX: Duration = Duration::from_millis(2);

/// In a library that was loaded with `dlopen`, a thread's first use of a thread-local variable allocates.
/// A worker must not, so the variables stay untouched in a process that has never set one.
static IS_USED: AtomicBool = AtomicBool::new(false);

#[derive(Clone, Copy)]
enum Watch {
    Asking { should_end: fn() -> bool, at: Instant },
    Interrupted,
}

thread_local! {
    static WATCH: Cell<Option<Watch>> = const { Cell::new(None) };
    static UNTIL: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// Makes calls that `should_end` can interrupt. It runs on this thread, after each 100 ms of their work or waiting.
///
/// Once it has said yes, these calls wait no more. They fail as at their deadlines, mostly with
/// [`Busy::Interrupted`], and have let go of their buffers by then. A seal that has begun goes on, and
/// its parcel stays. The client's lists wait for that seal. A free, or the close of a group, goes on until it is done.
/// Connecting, closing a client, [`Client::space`](crate::Client::space),
/// [`Transfer::wait`](crate::Transfer::wait) and the calls of [`admin`](crate::admin) go on.
///
/// ```
/// # let (_running, _, pool_file) = include!(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/doc/pool.rs"));
/// use std::sync::atomic::{AtomicBool, Ordering};
///
/// static IS_CANCELLED: AtomicBool = AtomicBool::new(false);
/// let client = keelring::Client::open(pool_file)?;
/// let group = client.join_group("query-17", std::time::Duration::ZERO)?;
/// keelring::interruptible(|| IS_CANCELLED.load(Ordering::Relaxed), || group.put(b"", b"rows"))?;
/// # Ok::<(), keelring::Error>(())
/// ```
pub fn interruptible<T>(should_end: fn() -> bool, calls: impl FnOnce() -> T) -> T {
    scoped(&WATCH, Watch::Asking { should_end, at: clock::now() + PERIOD }, calls)
}

/// Makes calls that have `deadline` between them, in the place of their client's
/// [`transfer_deadline`](crate::Options::transfer_deadline) for each.
pub fn with_deadline<T>(deadline: Duration, calls: impl FnOnce() -> T) -> T {
    scoped(&UNTIL, clock::now() + deadline, calls)
}

type Variable<V> = &'static LocalKey<Cell<Option<V>>>;

fn scoped<V, T>(variable: Variable<V>, value: V, calls: impl FnOnce() -> T) -> T {
    struct Restore<V: 'static>(Variable<V>, Option<V>);
    impl<V> Drop for Restore<V> {
        fn drop(&mut self) {
            self.0.set(self.1.take());
        }
    }
    if !IS_USED.load(Relaxed) {
        IS_USED.store(true, Relaxed);
    }
    let _restore = Restore(variable, variable.replace(Some(value)));
    calls()
}

/// It is never inlined, so that no caller's fast path computes the variable's address.
#[inline(never)]
fn get<V: Copy>(variable: Variable<V>) -> Option<V> {
    IS_USED.load(Relaxed).then(|| variable.get())?
}

/// What is left of the time that [`with_deadline`] has given this thread.
pub(crate) fn time_left() -> Option<Duration> {
    get(&UNTIL).map(|until| until - clock::now())
}

/// Whether this thread's calls can be interrupted.
pub(crate) fn is_watched() -> bool {
    get(&WATCH).is_some()
}

/// Whether this thread's call must end. The user's code may run here.
pub(crate) fn is_interrupted() -> bool {
    if let Some(Watch::Asking { should_end, at }) = get(&WATCH)
        && clock::now() >= at
    {
        WATCH.set(Some(match should_end() {
            true => Watch::Interrupted,
            false => Watch::Asking { should_end, at: clock::now() + PERIOD },
        }));
    }
    was_interrupted()
}

/// Whether [`is_interrupted`] has said yes.
pub(crate) fn was_interrupted() -> bool {
    matches!(get(&WATCH), Some(Watch::Interrupted))
}

/// Shortens a sleep, so that it ends when [`is_interrupted`] is due.
pub(crate) fn slice(sleep: Duration) -> Duration {
    match get(&WATCH) {
        Some(Watch::Asking { at, .. }) => sleep.min(at - clock::now()),
        Some(Watch::Interrupted) => Duration::ZERO,
        None => sleep,
    }
}

/// Repeats an attempt until it succeeds, for a wait that has no timed form, such as that for a lock.
///
/// # Errors
///
/// The thread was [interrupted](interruptible) first.
pub fn poll<T>(mut attempt: impl FnMut() -> Option<T>) -> Result<T> {
    let mut pause = PAUSE_MIN;
    loop {
        match attempt() {
            Some(outcome) => return Ok(outcome),
            None if is_interrupted() => return Err(Busy::Interrupted.into()),
            None => std::thread::sleep(pause),
        }
        pause = PAUSE_MAX.min(2 * pause);
    }
}
