//! The shared library works in C programs that are linked or loaded in unusual ways.

#![cfg(target_env = "gnu")]

use std::process::Command;

use keelring::admin::Geometry;
use keelring_harness::fixture::Fixture;

/// Builds `program` from `host.c` with a script, in which `$LIBRARY` is ours, and runs it on a pool.
fn build_and_run(script: &str) {
    let fixture = Fixture::new(1, Geometry::new(1024).with_seats(16));
    let folder = tempfile::tempdir().unwrap();
    fixture.pool.save(folder.path().join("pool.toml")).unwrap();
    let library = std::env::current_exe().unwrap().with_file_name("libkeelring_ffi.so");
    std::os::unix::fs::symlink(&library, folder.path().join("libkeelring.so.0")).unwrap();
    std::fs::write(folder.path().join("host.c"), include_str!("host.c")).unwrap();
    std::fs::write(folder.path().join("keelring.h"), include_str!("../include/keelring.h"))
        .unwrap();
    let status = Command::new("sh")
        .args(["-c", &format!("{script} && LD_LIBRARY_PATH=. timeout 30 ./program")])
        .env("LIBRARY", library)
        .current_dir(&folder)
        .status()
        .unwrap();
    assert!(status.success(), "{status}");
}

#[test]
fn a_program_may_have_much_thread_local_data() {
    build_and_run("cc -DTHREAD_LOCAL_LEN=3000000 host.c \"$LIBRARY\" -o program");
}

#[test]
fn a_constructor_may_connect_beneath_dlopen() {
    build_and_run(
        "cc -shared -fPIC host.c \"$LIBRARY\" -o plug-in.so && cc -DLOADER host.c -ldl -o program",
    );
}
