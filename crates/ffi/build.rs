//! Names the shared library as it is installed. The number changes only if the ABI breaks.

fn main() {
    println!("cargo::rustc-cdylib-link-arg=-Wl,-soname,libkeelring.so.0");
    // The thread that tends streams ends a moment after its client, so `dlclose` must leave its code.
    println!("cargo::rustc-cdylib-link-arg=-Wl,-z,nodelete");
    println!("cargo::rerun-if-changed=build.rs");
}
