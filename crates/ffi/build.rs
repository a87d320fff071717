//! Names the shared library as it is installed. The number changes only if the ABI breaks.

fn main() {
    println!("cargo::rustc-cdylib-link-arg=-Wl,-soname,libkeelring.so.0");
    // The thread that tends streams ends a moment after its client, so `dlclose` must leave its code.
    println!("cargo::rustc-cdylib-link-arg=-Wl,-z,nodelete");
    // This function takes the loader's lock, so our threads could not start while a constructor
    // waits for them beneath `dlopen`. Nothing defines the wrapper, and Rust then uses a pthread key.
    println!("cargo::rustc-cdylib-link-arg=-Wl,--wrap=__cxa_thread_atexit_impl");
    println!("cargo::rerun-if-changed=build.rs");
}
