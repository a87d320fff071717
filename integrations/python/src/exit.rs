//! Lets the interpreter exit while a daemon thread is running Python code beneath a call.
//!
//! Such code may give the GIL up. Before 3.14, an exiting interpreter ends a daemon thread that wants
//! it back with `pthread_exit`, whose unwinding aborts the process in Rust's frames. So the thread
//! stops here instead, as it does where PyO3 takes the GIL, and everywhere since 3.14.

use std::ffi::c_long;

use pyo3::ffi::{Py_buffer, Py_ssize_t, PyObject};

/// `call` must use a declaration that lets the function unwind.
pub fn stop_at_unwind<T>(call: impl FnOnce() -> T) -> T {
    struct Stop;
    impl Drop for Stop {
        fn drop(&mut self) {
            loop {
                std::thread::park();
            }
        }
    }
    let stop = Stop;
    let result = call();
    std::mem::forget(stop);
    result
}

/// Defines the stand-ins to which `build.rs` has the linker send this module's calls, and so PyO3's.
macro_rules! guard {
    ($(fn $name:ident($argument:ty) -> $result:ty;)*) => {$(
        #[unsafe(export_name = concat!("__wrap_", stringify!($name)))]
        #[allow(non_snake_case)]
        // A forced unwinding would skip the destructors of a plain "C" function.
        unsafe extern "C-unwind" fn $name(argument: $argument) -> $result {
            unsafe extern "C-unwind" {
                #[link_name = concat!("__real_", stringify!($name))]
                fn real(argument: $argument) -> $result;
            }
            // SAFETY: the caller meets the real function's conditions.
            stop_at_unwind(|| unsafe { real(argument) })
        }
    )*};
}

include!("guarded.rs");
