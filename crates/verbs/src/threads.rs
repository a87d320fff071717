//! The threads that the client libraries start in somebody else's process.

use std::thread::Builder;

/// As in Rust's own threads.
const STACK_LEN: usize = 2 << 20;

/// A thread with the usual stack.
pub fn builder() -> Builder {
    with_stack(STACK_LEN)
}

/// glibc takes the program's thread-local data out of each thread's stack, so this adds that.
pub fn with_stack(len: usize) -> Builder {
    #[cfg(all(feature = "tcp", not(miri)))]
    let len = len + thread_locals_len();
    Builder::new().stack_size(len)
}

/// The first count serves for good, since the data of a library that is loaded later is on the heap.
#[cfg(all(feature = "tcp", not(miri)))]
fn thread_locals_len() -> usize {
    use std::ffi::{c_int, c_void};
    use std::sync::atomic::AtomicUsize;
    use std::sync::atomic::Ordering::Relaxed;

    unsafe extern "C" fn add(object: *mut libc::dl_phdr_info, _: usize, sum: *mut c_void) -> c_int {
        // SAFETY: the loader gives an object that has so many headers, and `sum` is our own number.
        unsafe {
            let headers = (0..(*object).dlpi_phnum).map(|at| &*(*object).dlpi_phdr.add(at.into()));
            for header in headers.filter(|header| header.p_type == libc::PT_TLS) {
                *sum.cast::<usize>() += (header.p_memsz + header.p_align) as usize;
            }
        }
        0
    }

    // A `OnceLock` could stay locked in a forked child.
    static LEN: AtomicUsize = AtomicUsize::new(0);
    let mut len = LEN.load(Relaxed);
    if len == 0 {
        // SAFETY: `add` takes the pointer for what it is, and does not keep it.
        unsafe { libc::dl_iterate_phdr(Some(add), (&raw mut len).cast()) };
        LEN.store(len, Relaxed);
    }
    len
}
