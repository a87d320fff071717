//! Sends the module's calls of some of Python's functions through `src/exit.rs`, which says why.

macro_rules! guard {
    ($(fn $name:ident($argument:ty) -> $result:ty;)*) => {
        const GUARDED: &[&str] = &[$(stringify!($name)),*];
    };
}

include!("src/guarded.rs");

fn main() {
    for name in GUARDED {
        println!("cargo::rustc-cdylib-link-arg=-Wl,--wrap={name}");
    }
    println!("cargo::rerun-if-changed=src/guarded.rs");
}
