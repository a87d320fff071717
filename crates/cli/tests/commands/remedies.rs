//! A remedy that is printed for one server costs no other server anything.

use std::path::Path;
use std::time::Duration;

use keelring::Page;
use keelring_lab::workload::PoolSpec;
use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};

use crate::fixture::{Holder, PAGES, command, fails, governed, spec, succeeds, tamper};

/// The format that `line` advises for server 1.
fn advised_format(file: &Path, line: &str) -> String {
    let said = String::from_utf8(command(file, line).output().unwrap().stdout).unwrap();
    let flags = said.split('`').find_map(|it| it.strip_prefix("keelring format"));
    format!("format{} --seats 16", flags.expect(&said).replace(" N", " 1"))
}

#[test]
fn the_advised_format_spares_the_other_servers() {
    let cluster = governed(&spec(3));
    let file = cluster.pool_file();
    // These damage the header's checksum, its version, and its magic. One flipped bit would be mended.
    for at in [30, 8, 0] {
        for line in ["doctor", "status", "audit"] {
            tamper(cluster.pool(), 1, |batch| batch.write(at, &[0x99]));
            let done = succeeds(&file, &advised_format(&file, line));
            assert!(done.lines().all(|it| it.starts_with("server 1:")), "{line}: {done}");
        }
    }
}

#[test]
fn a_refused_format_of_all_servers_says_what_force_would_cost() {
    let cluster = governed(&spec(2));
    let holder = Holder::new(cluster.pool(), "holder", PAGES as usize + 1);
    fails(&cluster.pool_file(), "format --seats 16", "--force alone destroys the whole pool");
    assert!(holder.pages.iter().all(Page::is_held));
}

#[test]
fn doctor_names_a_lack_of_files_and_evict_waits_for_its_turn() {
    let mut cluster = governed(&spec(1));
    let (file, holder) = (cluster.pool_file(), Holder::new(cluster.pool(), "dead", 100));
    let node = Some(Pid::from_child(cluster.node(0).unwrap().child()));
    let none = Rlimit { current: Some(3), ..getrlimit(Resource::Nofile) };
    let limit = prlimit(node, Resource::Nofile, none).unwrap();
    fails(&file, "doctor", "out of files");
    holder.freeze();
    std::thread::scope(|scope| {
        scope.spawn(|| assert!(succeeds(&file, "evict dead --yes").contains("The pages are back")));
        std::thread::sleep(Duration::from_secs(5));
        prlimit(node, Resource::Nofile, limit).unwrap();
    });
}

#[test]
fn a_repeated_format_never_resets_the_pools_settings() {
    let mut cluster = governed(&PoolSpec { lease_s: Some(7), ..spec(2) });
    let file = cluster.pool_file();
    let settings = |cluster: &keelring_lab::Cluster| {
        let geometry = |server| keelring::admin::geometry(cluster.pool(), server).unwrap();
        [0, 1].map(geometry).map(|it| (it.lease.as_secs(), it.client_seats()))
    };
    succeeds(&file, "format --pages 1024");
    assert_eq!(settings(&cluster), [(7, 16); 2]);

    for server in 0..2 {
        cluster.kill(server);
        std::fs::remove_file(cluster.region(server)).unwrap();
        cluster.restart(server).unwrap();
    }
    // Only the wardens know the settings now.
    succeeds(&file, "format --pages 1024");
    assert_eq!(settings(&cluster), [(7, 16); 2]);
}
