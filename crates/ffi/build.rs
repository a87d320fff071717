//! Names the shared library as it is installed. The number changes only if the ABI breaks.

fn main() {
    println!("cargo::rustc-cdylib-link-arg=-Wl,-soname,libkeelring.so.0");
    println!("cargo::rerun-if-changed=build.rs");
}
