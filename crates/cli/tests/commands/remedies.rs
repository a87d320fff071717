//! A remedy that is printed for one server costs no other server anything.

use std::path::Path;

use keelring::Page;

use crate::fixture::{Holder, PAGES, cluster, command, fails, spec, succeeds, tamper};

/// The format that `line` advises for server 1.
fn advised_format(file: &Path, line: &str) -> String {
    let said = String::from_utf8(command(file, line).output().unwrap().stdout).unwrap();
    let flags = said.split('`').find_map(|it| it.strip_prefix("keelring format"));
    format!("format{} --seats 16", flags.expect(&said).replace(" N", " 1"))
}

#[test]
fn the_advised_format_spares_the_other_servers() {
    let cluster = cluster(&spec(3));
    let file = cluster.pool_file();
    // These damage the header's checksum, its version, and its magic.
    for at in [30, 8, 0] {
        for line in ["doctor", "status", "audit"] {
            tamper(cluster.pool(), 1, |batch| batch.write(at, &[99]));
            let done = succeeds(&file, &advised_format(&file, line));
            assert!(done.lines().all(|it| it.starts_with("server 1:")), "{line}: {done}");
        }
    }
}

#[test]
fn a_refused_format_of_all_servers_says_what_force_would_cost() {
    let cluster = cluster(&spec(2));
    let holder = Holder::new(cluster.pool(), "holder", PAGES as usize + 1);
    fails(&cluster.pool_file(), "format --seats 16", "--force alone destroys the whole pool");
    assert!(holder.pages.iter().all(Page::is_held));
}
