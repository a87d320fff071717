//! One short run, which must be clean, and in whose record every planted violation must be found.

use std::path::Path;
use std::process::Command;

#[test]
fn the_promises_hold_and_every_check_can_fail() {
    let program = Path::new(env!("CARGO_BIN_EXE_keelring-outsider"));
    // `cargo test --workspace` has built the command; a test of this package alone has not.
    if !program.with_file_name("keelring").exists() {
        let mut build = Command::new(env!("CARGO"));
        build.args(["build", "--quiet", "--package", "keelring-cli"]);
        build.args((!cfg!(debug_assertions)).then_some("--release"));
        assert!(build.status().unwrap().success());
    }

    let mut outsider = Command::new(program);
    let output = outsider.args(["small", "--acts", "brief", "--plant"]).output().unwrap();
    let [out, errors] =
        [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    assert!(output.status.success(), "{out}{errors}");
}
