//! Copies the Rust examples of each document into a file that the tests include.
//!
//! Doctests would need hidden lines to start a pool, and those lines show in rendered Markdown.

use std::path::Path;
use std::{env, fs, io};

fn main() -> io::Result<()> {
    let out = env::var_os("OUT_DIR").expect("Cargo sets OUT_DIR");
    for (document, file) in [("../../README.md", "readme.rs"), ("../../docs/rust.md", "rust.rs")] {
        println!("cargo::rerun-if-changed={document}");
        let text = fs::read_to_string(document)?;
        let blocks = text.split("```rust\n").skip(1);
        let examples: String = blocks.filter_map(|block| block.split("```").next()).collect();
        fs::write(Path::new(&out).join(file), examples)?;
    }
    Ok(())
}
