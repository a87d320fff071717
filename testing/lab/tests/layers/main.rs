//! Dependencies point down only, and a memory node knows nothing of the allocator.

mod folders;

use std::path::{Path, PathBuf};
use std::process::Command;

/// Each crate's directory, and the crates of ours that it may be built from.
const LAYERS: &[(&str, &[&str])] = &[
    ("verbs", &[]),
    ("node", &["verbs"]),
    ("protocol", &["verbs"]),
    ("control", &["verbs", "protocol"]),
    ("upgrade", &["verbs", "protocol", "control"]),
    ("keelring", &["verbs", "protocol"]),
    ("ffi", &["keelring"]),
    ("outsider", &["keelring"]),
    ("conformance", &["verbs"]),
    ("harness", &["verbs", "protocol", "node", "keelring", "warden"]),
    ("guide", &["keelring", "harness"]),
    ("check", &[]),
    ("executor", &["verbs"]),
    ("sim", &["verbs", "protocol", "control", "upgrade", "check", "executor"]),
    ("lab", &["verbs", "protocol", "keelring", "check", "sim", "cli", "ffi", "harness", "warden"]),
    ("warden", &["verbs", "node", "protocol", "control", "keelring"]),
    ("cli", &["node", "keelring", "upgrade", "warden"]),
];

/// The directory of each crate of the workspace.
fn crates() -> impl Iterator<Item = PathBuf> {
    let top = Path::new(env!("CARGO_MANIFEST_DIR")).join("../..");
    let entries = ["crates", "testing"].map(|group| top.join(group).read_dir().unwrap());
    let directories = entries.into_iter().flatten().map(|entry| entry.unwrap().path());
    directories.filter(|directory| directory.join("Cargo.toml").exists())
}

#[test]
fn every_crate_keeps_to_its_layer() {
    for directory in crates() {
        let manifest = std::fs::read_to_string(directory.join("Cargo.toml")).unwrap();
        let name = directory.file_name().unwrap().to_str().unwrap();
        let layer = LAYERS.iter().find(|(layer, _)| *layer == name);
        let (_, allowed) = layer.unwrap_or_else(|| panic!("give {name} a place in LAYERS"));
        let manifest: toml::Table = manifest.parse().unwrap();
        let packages = manifest["dependencies"].as_table().unwrap().keys();
        for package in packages.filter(|package| package.starts_with("keelring")) {
            let used = package.trim_start_matches("keelring-");
            assert!(allowed.contains(&used), "{name} must not depend on {package}");
        }
    }
}

/// The names of all the packages that `package` is built from when it is built alone.
fn built_from(package: &str) -> Vec<String> {
    let mut tree = Command::new(env!("CARGO"));
    tree.args(["tree", "--locked", "--edges=normal", "--prefix=none", "--package", package]);
    let output = tree.output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let lines = String::from_utf8(output.stdout).unwrap();
    lines.lines().filter_map(|line| line.split(' ').next()).map(String::from).collect()
}

#[test]
fn neither_a_client_library_nor_a_memory_node_is_built_with_the_control_plane() {
    for part in ["openraft", "redb", "keelring-control", "keelring-upgrade"] {
        let has_it = |package: &str| built_from(package).iter().any(|name| name == part);
        assert!(has_it("keelring-cli"), "the check must be able to see {part}");
        for package in ["keelring", "keelring-ffi", "keelring-node"] {
            assert!(!has_it(package), "{package} is built from {part}");
        }
    }
}

#[test]
fn the_protocol_is_built_without_tokio() {
    let has_tokio = |package| built_from(package).iter().any(|name| name == "tokio");
    assert!(has_tokio("keelring"), "the check must be able to see Tokio");
    assert!(!has_tokio("keelring-protocol"));
}

/// A program's logger may block, and the thread that renews leases runs the code of these crates.
#[test]
fn a_client_logs_only_through_its_queue() {
    let top = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../crates");
    let direct = r"\blog::(\{|\*|(log|logger|log_enabled|error|warn|info|debug|trace)\b)";
    let sources = ["verbs/src", "protocol/src", "keelring/src"];
    let found = Command::new("grep").args(["-rlE", direct]).args(sources).current_dir(top).output();
    assert_eq!(String::from_utf8_lossy(&found.unwrap().stdout), "verbs/src/log_queue.rs\n");
}
