//! Each thread's message about its last failed call.
//!
//! The text is in a thread-local buffer. After `dlopen`, a thread's first use of that buffer calls
//! `malloc`, which can block for far longer than a grab's deadline. So the ordinary refusals of a
//! grab leave only a code, under a pthread key, and `keelring_last_error` writes their text.

use std::cell::Cell;
use std::ffi::c_char;
use std::fmt::Display;
use std::io::Write;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};

use keelring::{Busy, Error, LeaseId, Pool, ServerSet};

const MESSAGE_LEN: usize = 1024;

const DETAIL_BITS: usize = 60;
const SERVER_BITS: usize = Pool::SERVERS_MAX.ilog2() as usize;
const LISTED_MAX: usize = DETAIL_BITS / SERVER_BITS;

thread_local! {
    /// The text of the thread's last error. This variable has no destructor, so it works while the
    /// thread exits.
    static MESSAGE: Cell<[u8; MESSAGE_LEN]> = const { Cell::new([0; _]) };
}

/// The key of each thread's code. A code of zero says that the text is in `MESSAGE` already.
static KEY: AtomicU32 = AtomicU32::new(NO_KEY);
const NO_KEY: libc::pthread_key_t = !0;

/// Makes the key. If the process has no key to spare, every failure writes its text at once.
pub(crate) fn prepare() {
    let mut key = NO_KEY;
    // SAFETY: the pointer is valid, and a key is deleted only if nobody else has seen it.
    unsafe {
        if KEY.load(Relaxed) == NO_KEY
            && libc::pthread_key_create(&mut key, None) == 0
            && KEY.compare_exchange(NO_KEY, key, Release, Relaxed).is_err()
        {
            libc::pthread_key_delete(key);
        }
    }
}

/// Makes `why` this thread's message.
#[cold]
#[inline(never)]
pub(crate) fn set(why: impl Display) {
    let mut message = [0; MESSAGE_LEN];
    // This fails only if it has to cut the message short.
    _ = write!(&mut message[..MESSAGE_LEN - 1], "{why}");
    MESSAGE.set(message);
    set_code(0);
}

/// Makes an error this thread's message.
pub(crate) fn set_error(error: &Error) {
    if !encode(error).is_some_and(set_code) {
        set(format_args!("{error:#}"));
    }
}

fn set_code(code: u64) -> bool {
    let (key, code) = (KEY.load(Acquire), std::ptr::without_provenance(code as usize));
    // SAFETY: the key exists, and nobody takes its value for a pointer.
    key != NO_KEY && unsafe { libc::pthread_setspecific(key, code) } == 0
}

/// The kind of a refusal in the top four bits, and its one detail below them.
fn encode(error: &Error) -> Option<u64> {
    let (kind, detail) = match error {
        Error::Empty => (1, 0),
        Error::Busy(Busy::Contention) => (2, 0),
        Error::Busy(Busy::TooFew) => (3, 0),
        Error::Busy(Busy::Unreachable(servers)) => encode_servers(*servers)?,
        Error::LeaseLost { lease, .. } => (5, lease.to_raw().into()),
        Error::Busy(Busy::OverLimit) => (6, 0),
        Error::Evicted => (7, 0),
        _ => return None,
    };
    Some(kind << DETAIL_BITS | detail)
}

/// Any set of the first 60 servers as a bit for each, or else up to six servers as their numbers.
fn encode_servers(servers: ServerSet) -> Option<(u64, u64)> {
    if servers.iter().all(|at| at < DETAIL_BITS) {
        return Some((4, servers.iter().map(|at| 1 << at).sum()));
    }
    let numbers = servers.iter().cycle().take(LISTED_MAX);
    (servers.len() <= LISTED_MAX)
        .then(|| (8, numbers.fold(0, |list, at| list << SERVER_BITS | at as u64)))
}

fn decode(code: u64) -> Option<Error> {
    let (lease, servers) = (LeaseId::from_raw(code as u32), 0..DETAIL_BITS);
    let listed =
        (0..LISTED_MAX).map(|at| (code >> (at * SERVER_BITS)) as usize % Pool::SERVERS_MAX);
    Some(match code >> DETAIL_BITS {
        1 => Error::Empty,
        2 => Error::Busy(Busy::Contention),
        3 => Error::Busy(Busy::TooFew),
        4 => Error::Busy(Busy::Unreachable(servers.filter(|at| code >> at & 1 == 1).collect())),
        5 => Error::LeaseLost { server: lease.server(), lease },
        6 => Error::Busy(Busy::OverLimit),
        7 => Error::Evicted,
        8 => Error::Busy(Busy::Unreachable(listed.collect())),
        _ => return None,
    })
}

/// Why this thread's last failed call failed, and the remedy. It is never null, and is good until
/// the thread's next failure.
#[unsafe(no_mangle)]
pub extern "C" fn keelring_last_error() -> *const c_char {
    let key = KEY.load(Acquire);
    // SAFETY: the key exists.
    let code = (key != NO_KEY).then(|| unsafe { libc::pthread_getspecific(key) }.addr() as u64);
    if let Some(refusal) = code.and_then(decode) {
        set(refusal);
    }
    MESSAGE.with(|message| message.as_ptr().cast_const().cast())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_last_failure_gives_the_message_however_it_was_kept() {
        prepare();
        let lease = LeaseId::from_raw(u32::MAX);
        for error in [
            Error::Empty,
            Error::Closed,
            Error::Evicted,
            Error::Busy(Busy::OverLimit),
            Error::Busy(Busy::Contention),
            Error::Busy(Busy::TooFew),
            Error::Busy(Busy::Unreachable([0, 31, 59].into_iter().collect())),
            Error::Busy(Busy::Unreachable([0, 60, 1023].into_iter().collect())),
            Error::Busy(Busy::Unreachable((60..70).collect())),
            Error::LeaseLost { server: lease.server(), lease },
        ] {
            set_error(&Error::Empty);
            set_error(&error);
            // SAFETY: the message ends in a zero, and this thread makes no other call meanwhile.
            let message = unsafe { std::ffi::CStr::from_ptr(keelring_last_error()) };
            assert_eq!(message.to_str().unwrap(), error.to_string());
        }
    }
}
