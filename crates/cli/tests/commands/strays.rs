//! Regions that are not the pool's, and addresses that are no longer its servers'.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use keelring::admin::Observer;
use keelring::{Busy, Client, Error, Options, Pool};
use keelring_harness::Process;
use keelring_node::local::{Scratch, free_address};

use crate::fixture::{
    await_adoption, await_wait, command, eventually, fails, json, scrape, start, succeeds, tamper,
};

const FORMAT: &str = "format --pages 1024 --seats 16";
const OTHER_HISTORY: &str = "an earlier or later pool of this name";

/// Memory nodes for pools that `keelring init` makes.
struct Machines {
    scratch: Scratch,
    addresses: [String; 3],
}

impl Machines {
    fn new() -> Machines {
        let addresses = [(); 3].map(|()| free_address(None).unwrap());
        Machines { scratch: Scratch::new(256 << 20).unwrap(), addresses }
    }

    /// Writes the file of a pool of the first so many machines, with the default name.
    fn init(&self, name: &str, servers: usize) -> PathBuf {
        let file = self.scratch.path().join(name);
        succeeds(&file, &format!("init {}", self.addresses[..servers].join(" ")));
        file
    }

    fn node(&self, file: &Path, machine: usize, region: &str) -> Process {
        let (address, region) = (&self.addresses[machine], self.scratch.path().join(region));
        let line = format!("memnode --listen {address} --size 32MiB --region {}", region.display());
        start(command(file, &line)).0
    }

    /// Makes a pool of two, whose server 0 has moved from the region `old` to a new one.
    fn replace_a_region(&self) -> (PathBuf, [Process; 2]) {
        let file = self.init("pool.toml", 2);
        let (old, other) = (self.node(&file, 0, "old"), self.node(&file, 1, "other"));
        let _warden = start_warden(&file, "warden");
        succeeds(&file, FORMAT);
        drop(old);
        let new = self.node(&file, 0, "new");
        succeeds(&file, &format!("{FORMAT} --server 0"));
        (file, [new, other])
    }
}

/// Starts a warden with a directory of this name.
fn start_warden(file: &Path, name: &str) -> Process {
    start(command(file, &format!("warden --dir {}", file.with_file_name(name).display()))).0
}

/// The same, and waits until every server has its map.
fn warden(file: &Path, name: &str) -> Process {
    let warden = start_warden(file, name);
    let pool = Pool::load(file).unwrap();
    eventually(|| keelring::admin::decided_settings(&pool).ok());
    await_adoption(&pool);
    warden
}

/// Has a warden with an empty directory of this name begin a pool on blank regions.
#[track_caller]
fn begin_pool(file: &Path, name: &str) -> Process {
    let warden = start_warden(file, name);
    succeeds(file, FORMAT);
    warden
}

/// Whether a new client gets a page while the leader looks at every server several times.
fn lends(file: &Path) -> bool {
    let client = Client::connect(&Pool::load(file).unwrap(), Options::default()).unwrap();
    (0..50).any(|_| {
        std::thread::sleep(Duration::from_millis(50));
        let outcome = client.grab();
        assert!(!matches!(outcome, Err(Error::Empty)));
        outcome.is_ok()
    })
}

/// Starts a warden, and waits until its metrics call server 0 down and server 1 up.
fn warden_that_raises_the_alert(file: &Path, name: &str) -> Process {
    let line =
        format!("warden --metrics 127.0.0.1:0 --dir {}", file.with_file_name(name).display());
    let (warden, line) = start(command(file, &line));
    eventually(|| {
        let page = scrape(&line);
        let up = page.lines().filter(|line| line.starts_with("keelring_server_up{"));
        up.map(|line| line.ends_with(" 1")).eq([false, true]).then_some(())
    });
    warden
}

#[test]
fn every_view_of_the_pool_refuses_a_region_that_was_replaced() {
    let machines = Machines::new();
    let (file, [new, _other]) = machines.replace_a_region();
    drop(new);
    let _old = machines.node(&file, 0, "old");
    for line in ["status", "audit", "audit --repair", "doctor", "health --server 0"] {
        fails(&file, line, "replaced by a later format");
    }
    // `top` shows the view from which the metrics are made.
    warden_that_raises_the_alert(&file, "warden");
}

#[test]
fn a_region_that_was_replaced_is_not_stamped_while_the_other_server_is_down() {
    let machines = Machines::new();
    let (file, nodes) = machines.replace_a_region();
    let _warden = warden(&file, "warden");
    drop(nodes);
    let old = machines.node(&file, 0, "old");
    assert!(!lends(&file));
    drop(old);
    let _new = machines.node(&file, 0, "new");
    eventually(|| lends(&file).then_some(()));
}

/// Only the warden and server 1, which is paused, know of the format.
#[test]
fn nor_is_a_region_that_was_replaced_with_another_copy_of_the_pool_file() {
    let machines = Machines::new();
    let file = machines.init("pool.toml", 2);
    let (old, mut other) = (machines.node(&file, 0, "old"), machines.node(&file, 1, "other"));
    let _warden = begin_pool(&file, "warden");
    let copy = file.with_extension("copy");
    fs::copy(&file, &copy).unwrap();
    drop(old);
    let new = machines.node(&file, 0, "new");
    succeeds(&copy, &format!("{FORMAT} --server 0"));
    other.pause();
    drop(new);
    let _old = machines.node(&file, 0, "old");
    assert!(!lends(&file));
}

#[test]
fn nor_is_a_region_that_was_removed_by_force_and_whose_address_was_added_again() {
    let machines = Machines::new();
    let file = machines.init("pool.toml", 2);
    let (other, old) = (machines.node(&file, 0, "other"), machines.node(&file, 1, "old"));
    let _warden = begin_pool(&file, "warden");
    drop(old);
    let new = machines.node(&file, 1, "new");
    succeeds(&file, "server drain 1");
    succeeds(&file, "server remove 1 --force --stopped");
    succeeds(&file, &format!("server add {} --pages 1024", machines.addresses[1]));
    drop((new, other));
    let _old = machines.node(&file, 1, "old");
    assert!(!lends(&file));
}

#[test]
fn a_region_that_was_replaced_does_not_answer_for_a_removal() {
    let machines = Machines::new();
    let (file, [new, _other]) = machines.replace_a_region();
    let _warden = warden(&file, "warden");
    succeeds(&file, "server drain 1");
    let (client, job) = member_of_the_job(&file);
    eventually(|| job.put(b"", b"kept").ok().filter(|parcel| parcel.server() == 0));
    drop((job, client));
    succeeds(&file, &format!("server add {}", machines.addresses[1]));
    succeeds(&file, "server drain 0");
    drop(new);
    let _old = machines.node(&file, 0, "old");
    fails(&file, "server remove 0 --wait-s 60", "replaced by a later format");
}

#[test]
fn a_region_that_was_replaced_does_not_answer_for_a_drain() {
    let machines = Machines::new();
    let (file, [new, _other]) = machines.replace_a_region();
    let _warden = warden(&file, "warden");
    drop(new);
    let _old = machines.node(&file, 0, "old");
    let said = succeeds(&file, "server drain 0");
    assert!(said.contains("Its holders are not known"), "{said}");
}

#[test]
fn a_region_that_was_replaced_is_formatted_only_by_force() {
    let machines = Machines::new();
    let (file, [new, _other]) = machines.replace_a_region();
    let _warden = warden(&file, "warden");
    drop(new);
    let _old = machines.node(&file, 0, "old");
    fails(&file, &format!("{FORMAT} --server 0"), "replaced by a later format");
    succeeds(&file, &format!("{FORMAT} --server 0 --force"));
}

#[test]
fn force_alone_removes_a_server_only_if_its_own_node_shows_the_loss() {
    let machines = Machines::new();
    let file = machines.init("pool.toml", 2);
    let (_other, mut own) = (machines.node(&file, 0, "other"), machines.node(&file, 1, "own"));
    let _warden = begin_pool(&file, "warden");
    succeeds(&file, "server drain 1");
    own.pause();
    fails(&file, "server remove 1 --force", "add --stopped");
    drop(own);
    // A firewall can refuse connections, and a spare can get the address of a node that still runs.
    fails(&file, "server remove 1 --force", "add --stopped");
    let spare = machines.node(&file, 1, "spare");
    fails(&file, "server remove 1 --force", "add --stopped");
    drop(spare);
    let _own = machines.node(&file, 1, "own");
    tamper(&Pool::load(&file).unwrap(), 1, |work| work.write(0, &[7; 64]));
    fails(&file, "server remove 1", "add --force");
    succeeds(&file, "server remove 1 --force");
}

#[test]
fn a_namesake_is_neither_used_nor_formatted_nor_added() {
    let machines = Machines::new();
    let (trial, file) = (machines.init("trial.toml", 1), machines.init("pool.toml", 2));
    let ids = [&trial, &file].map(|file| Pool::load(file).unwrap().id);
    assert!(ids[0] != ids[1] && !ids.contains(&0), "{ids:?}");
    let node = machines.node(&trial, 0, "trial");
    begin_pool(&trial, "trial-warden");
    drop(node);

    let (own, _other) = (machines.node(&file, 0, "own"), machines.node(&file, 1, "other"));
    let _warden = begin_pool(&file, "warden");
    drop(own);
    let stray = machines.node(&file, 0, "trial");
    for line in ["status", FORMAT] {
        fails(&file, line, "another pool of this name");
    }
    drop(stray);
    let (_own, _stray) = (machines.node(&file, 0, "own"), machines.node(&file, 2, "trial"));
    let add = format!("server add {} --pages 1024", machines.addresses[2]);
    fails(&file, &add, "To destroy what the node holds");
    succeeds(&file, "status");
}

#[test]
fn a_pool_from_a_copy_of_the_file_is_told_apart_by_its_history() {
    let machines = Machines::new();
    let file = machines.init("pool.toml", 2);
    let found = |regions: [&str; 2]| {
        let nodes = [0, 1].map(|machine| machines.node(&file, machine, regions[machine]));
        begin_pool(&file, &format!("{}-warden", regions[0]));
        nodes
    };
    drop(found(["trial-0", "trial-1"]));
    let [own, _other] = found(["own-0", "own-1"]);
    let leader = warden(&file, "own-0-warden");
    drop(own);
    let stray = machines.node(&file, 0, "trial-0");
    for line in ["status", "audit", "doctor", FORMAT] {
        fails(&file, line, OTHER_HISTORY);
    }
    drop(leader);
    let _warden = warden_that_raises_the_alert(&file, "own-0-warden");
    drop(stray);
    let (_own, _stray) = (machines.node(&file, 0, "own-0"), machines.node(&file, 2, "trial-1"));
    let add = format!("server add {} --pages 1024", machines.addresses[2]);
    fails(&file, &add, "To destroy what the node holds");
    succeeds(&file, "status");
}

#[test]
fn a_later_pool_at_other_addresses_costs_no_holder_its_page() {
    let machines = Machines::new();
    let file = machines.init("pool.toml", 1);
    let (own, _warden) = (machines.node(&file, 0, "own"), begin_pool(&file, "warden"));
    let mut pool = Pool::load(&file).unwrap();
    let client = Client::connect(&pool, Options::default()).unwrap();
    let mut page = eventually(|| client.grab().ok());
    eventually(|| page.write(0, b"kept").ok());

    let trial = file.with_file_name("trial.toml");
    pool.set_servers(vec![machines.addresses[1].clone()]);
    pool.wardens.addresses = [machines.addresses[2].clone()].into();
    pool.save(&trial).unwrap();
    drop((machines.node(&trial, 1, "trial"), begin_pool(&trial, "trial-warden")));

    drop(own);
    let stray = machines.node(&file, 0, "trial");
    let problem = || client.stats().servers[0].problem.clone();
    eventually(|| problem().filter(|it| it.contains(OTHER_HISTORY)));
    drop(stray);
    let (_own, mut bytes) = (machines.node(&file, 0, "own"), [0; 4]);
    assert_eq!(client.stats().leases_lost, 0);
    eventually(|| page.read(0, &mut bytes).ok());
    assert_eq!(&bytes, b"kept");
}

#[test]
fn a_forced_format_gives_the_wardens_a_pool_that_was_begun_on_other_paths() {
    let machines = Machines::new();
    let file = machines.init("pool.toml", 2);
    let nodes = |name| [0, 1].map(|at| machines.node(&file, at, &format!("{name}{at}")));
    let old = nodes("old");
    let mut warden = begin_pool(&file, "warden");
    succeeds(&file, "limit 7");
    warden.pause();
    drop(old);
    let new = nodes("new");
    let (mut other, other_file) = (Pool::load(&file).unwrap(), file.with_extension("other"));
    other.wardens.addresses = [free_address(None).unwrap()].into();
    other.save(&other_file).unwrap();
    begin_pool(&other_file, "other-warden");
    // After a restart, these regions look like any strays.
    drop(new);
    let _new = nodes("new");
    warden.resume();
    fails(&file, "limit 8 --client later", "keelring format --server N --force");
    succeeds(&file, &format!("{FORMAT} --force"));
    let pool = Pool::load(&file).unwrap();
    await_adoption(&pool);
    assert_eq!(keelring::admin::configuration(&pool).unwrap().settings.limit_of("any"), Some(7));
}

#[test]
fn no_pool_begins_beside_a_server_that_refuses_the_key() {
    let machines = Machines::new();
    let (file, rekeyed) = (machines.init("pool.toml", 2), machines.init("rekeyed.toml", 2));
    let (first, _other) = (machines.node(&file, 0, "first"), machines.node(&file, 1, "other"));
    begin_pool(&file, "warden");
    drop(first);
    let _blank = machines.node(&rekeyed, 0, "blank");
    let _warden = start_warden(&rekeyed, "rekeyed-warden");
    for force in ["", " --force"] {
        fails(&rekeyed, &format!("{FORMAT} --server 0{force}"), "has another key");
    }
    fails(&rekeyed, "status", "its region is blank");
}

#[test]
fn a_new_pool_from_an_older_file_does_not_hide_a_server_that_was_added() {
    let machines = Machines::new();
    let file = machines.init("pool.toml", 1);
    let (first, _added) = (machines.node(&file, 0, "first"), machines.node(&file, 1, "added"));
    let lost_warden = begin_pool(&file, "lost");
    let older = file.with_extension("older");
    fs::copy(&file, &older).unwrap();
    succeeds(&file, &format!("server add {} --pages 1024", machines.addresses[1]));
    drop(first);
    let _blank = machines.node(&file, 0, "blank");
    drop(lost_warden);
    begin_pool(&older, "new");

    fails(&file, "status", OTHER_HISTORY);
    let _warden = start_warden(&file, "lost");
    await_wait(&Pool::load(&file).unwrap(), "[0] may know more");
    succeeds(&file, "recover");
    succeeds(&file, &format!("{FORMAT} --server 0 --force"));
    assert_eq!(json(&older, "status")["servers"][1]["address"], *machines.addresses[1]);
    succeeds(&older, "status");
}

/// A client that waits for a second at most, and its membership of the group `job`.
fn member_of_the_job(file: &Path) -> (Client, keelring::Group) {
    let options = Options::default().with_transfer_deadline(Duration::from_secs(1));
    let client = Client::connect(&Pool::load(file).unwrap(), options).unwrap();
    let job = eventually(|| client.join_group("job", Duration::from_secs(600)).ok());
    (client, job)
}

#[test]
fn a_new_pool_that_gives_a_healthy_servers_number_away_does_not_answer_for_that_server() {
    let machines = Machines::new();
    let (file, [_, healthy, third]) = (machines.init("pool.toml", 1), &machines.addresses);
    let [first, added, _third] = [0, 1, 2].map(|at| machines.node(&file, at, &at.to_string()));
    let lost_warden = begin_pool(&file, "lost");
    let older = file.with_extension("older");
    fs::copy(&file, &older).unwrap();
    succeeds(&file, &format!("server add {healthy} --pages 1024"));
    succeeds(&file, "server drain 0");
    let (writer, job) = member_of_the_job(&file);
    let parcel = eventually(|| job.put(b"", b"kept").ok());
    drop((job, writer, first, added));
    let _blank = machines.node(&file, 0, "blank");
    drop(lost_warden);
    let _warden = begin_pool(&older, "new");
    succeeds(&older, &format!("server add {third} --pages 1024"));

    let expect_no_answer = || {
        let (client, job) = member_of_the_job(&file);
        // By then the client uses every server that the new pool has.
        std::thread::sleep(Duration::from_secs(1));
        let read = client.read_parcel(&parcel, 0, &mut [0; 4]).map(drop);
        for outcome in [job.list().map(drop), read, job.close()] {
            assert!(matches!(outcome, Err(Error::Busy(Busy::Unreachable(_)))), "{outcome:?}");
        }
    };
    expect_no_answer();
    succeeds(&older, "server drain 1");
    succeeds(&older, "server remove 1 --wait-s 25");
    expect_no_answer();
}

#[test]
fn status_and_audit_report_a_server_that_a_new_pool_has_never_heard_of() {
    let machines = Machines::new();
    let file = machines.init("pool.toml", 1);
    let [first, _added] = [0, 1].map(|at| machines.node(&file, at, &at.to_string()));
    let lost_warden = begin_pool(&file, "lost");
    let older = file.with_extension("older");
    fs::copy(&file, &older).unwrap();
    succeeds(&file, &format!("server add {} --pages 1024", machines.addresses[1]));
    drop((first, _added));
    let _blank = machines.node(&file, 0, "blank");
    drop(lost_warden);
    begin_pool(&older, "new");
    for line in ["status", "audit"] {
        fails(&file, line, "server 1 is in the pool file, but not in the pool");
        succeeds(&older, line);
    }
}

#[test]
fn the_file_keeps_a_server_whose_number_an_earlier_machine_has_in_a_new_pool() {
    let machines = Machines::new();
    let (file, [_, earlier, healthy]) = (machines.init("pool.toml", 1), &machines.addresses);
    let [first, second, _third] = [0, 1, 2].map(|at| machines.node(&file, at, &at.to_string()));
    let lost_warden = begin_pool(&file, "lost");
    succeeds(&file, &format!("server add {earlier} --pages 1024"));
    let older = file.with_extension("older");
    fs::copy(&file, &older).unwrap();
    for line in ["drain 1", "remove 1", &format!("add {healthy} --pages 1024")] {
        succeeds(&file, &format!("server {line}"));
    }
    drop((first, second));
    let _blank = [0, 1].map(|at| machines.node(&file, at, &format!("blank{at}")));
    drop(lost_warden);
    let _warden = begin_pool(&older, "new");

    // The last command adds the earlier machine as a new one, which must not get the number either.
    for line in ["drain 1", "remove 1", &format!("add {earlier} --pages 1024")] {
        succeeds(&file, &format!("server {line}"));
        assert_eq!(Pool::load(&file).unwrap().address(1), Some(&**healthy), "{line}");
        fails(&file, "status", "server 1 is in the pool file, but not in the pool");
    }
    assert_eq!(Pool::load(&file).unwrap().address(2), Some(&**earlier));
}

#[test]
fn a_client_whose_file_has_an_added_server_lists_after_that_server_was_replaced() {
    let machines = Machines::new();
    let (file, [_, second, third]) = (machines.init("pool.toml", 1), &machines.addresses);
    let [_first, added, _third] = [0, 1, 2].map(|at| machines.node(&file, at, &at.to_string()));
    let _warden = begin_pool(&file, "warden");
    succeeds(&file, &format!("server add {second} --pages 1024"));
    let older = file.with_extension("older");
    fs::copy(&file, &older).unwrap();
    for line in ["drain 1", "remove 1", &format!("add {third} --pages 1024")] {
        succeeds(&file, &format!("server {line}"));
    }
    drop(added);
    let (_client, job) = member_of_the_job(&older);
    assert!(eventually(|| job.list().ok()).is_empty());
}

#[test]
fn ending_a_group_spares_a_namesake_in_a_region_that_the_pool_refuses() {
    let machines = Machines::new();
    let file = machines.init("pool.toml", 2);
    let connect = || Client::connect(&Pool::load(&file).unwrap(), Options::default()).unwrap();
    let nodes = |regions: [&str; 2]| [0, 1].map(|at| machines.node(&file, at, regions[at]));
    let join = |client: &Client, name| {
        eventually(|| client.join_group(name, Duration::from_secs(600)).ok())
    };
    let has_group = || {
        let snapshot = Observer::connect(&Pool::load(&file).unwrap(), 0).unwrap().snapshot();
        snapshot.unwrap().groups.iter().any(|group| group.name == "job")
    };
    let found = |regions: [&str; 2]| {
        let nodes = nodes(regions);
        let (warden, client) = (begin_pool(&file, &format!("{}-warden", regions[0])), connect());
        join(&client, "job").put(b"", &[7; 1025 * 4096]).unwrap();
        assert!(has_group());
        (warden, nodes)
    };
    drop(found(["real-0", "real-1"]));
    let (_warden, [own, _other]) = found(["trial-0", "trial-1"]);
    drop(own);
    let _stray = machines.node(&file, 0, "real-0");
    for _ in 0..2 {
        fails(&file, "group end job --yes", "error");
        assert!(has_group());
    }
}

#[test]
fn an_old_address_does_not_name_the_machine_that_has_its_number() {
    let machines = Machines::new();
    let file = machines.init("pool.toml", 2);
    let _nodes = [0, 1, 2].map(|machine| machines.node(&file, machine, &machine.to_string()));
    let _warden = begin_pool(&file, "warden");
    let older = file.with_extension("older");
    fs::copy(&file, &older).unwrap();
    let [_, gone, new] = &machines.addresses;
    for line in [format!("drain {gone}"), format!("remove {gone}")] {
        succeeds(&file, &format!("server {line}"));
    }
    succeeds(&file, &format!("server add {new} --pages 1024"));
    for action in ["drain", "remove"] {
        fails(&older, &format!("server {action} {gone}"), "the pool has no server at");
    }
    let server = &json(&file, "status")["servers"][1];
    assert!(server["address"] == **new && server["draining"] == false, "{server}");
}

#[test]
fn a_pool_file_changes_the_route_to_an_added_server() {
    let machines = Machines::new();
    let (file, [_, first, moved]) = (machines.init("pool.toml", 1), &machines.addresses);
    let (_first, added) = (machines.node(&file, 0, "first"), machines.node(&file, 1, "added"));
    let leader = begin_pool(&file, "warden");
    succeeds(&file, &format!("server add {first} --pages 1024"));
    succeeds(&file, "server drain 0");
    let (client, job) = member_of_the_job(&file);
    job.put(b"", b"kept").unwrap();
    drop((job, client, leader, added));

    fs::write(&file, fs::read_to_string(&file).unwrap().replace(first, moved)).unwrap();
    let _running = (machines.node(&file, 2, "added"), warden(&file, "warden"));
    let (_client, job) = member_of_the_job(&file);
    assert_eq!(eventually(|| job.list().ok()).len(), 1);
    succeeds(&file, "server rack 1 east");
    succeeds(&file, &format!("server add {moved}"));
    assert_eq!(Pool::load(&file).unwrap().address(1), Some(&**moved));
    succeeds(&file, "doctor");
}

#[test]
fn a_changed_route_ends_with_its_server() {
    let machines = Machines::new();
    let (file, [_, first, moved]) = (machines.init("pool.toml", 1), &machines.addresses);
    let (_first, added) = (machines.node(&file, 0, "first"), machines.node(&file, 1, "added"));
    let leader = begin_pool(&file, "warden");
    let add = format!("server add {first} --pages 1024");
    succeeds(&file, &add);
    let rerouted = file.with_file_name("rerouted.toml");
    fs::copy(&file, &rerouted).unwrap();
    fs::write(&rerouted, fs::read_to_string(&file).unwrap().replace(first, moved)).unwrap();
    succeeds(&file, "server drain 1");
    succeeds(&file, "server remove 1 --wait-s 30");
    drop(added);

    let _successor = machines.node(&file, 1, "successor");
    succeeds(&file, &add);
    succeeds(&file, "server drain 0");
    drop(leader);
    let _leader = warden(&rerouted, "warden");
    let now = keelring::admin::configuration(&Pool::load(&rerouted).unwrap()).unwrap();
    assert_eq!(now.pool.address(1), Some(&**first));
    let (_client, job) = member_of_the_job(&rerouted);
    job.put(b"", b"kept").unwrap();
    succeeds(&rerouted, &add);
    assert_eq!(Pool::load(&rerouted).unwrap(), Pool::load(&file).unwrap());
}

#[test]
fn doctor_fails_for_a_server_that_only_the_leader_cannot_reach() {
    let machines = Machines::new();
    let (file, [_, first, moved]) = (machines.init("pool.toml", 2), &machines.addresses);
    let (_steady, node) = (machines.node(&file, 0, "steady"), machines.node(&file, 1, "moving"));
    let leader = begin_pool(&file, "warden");
    drop(node);
    fs::write(&file, fs::read_to_string(&file).unwrap().replace(first, moved)).unwrap();
    let _node = machines.node(&file, 2, "moving");
    eventually(|| keelring::admin::unreached(&Pool::load(&file).unwrap()).ok()?.pop());
    fails(&file, "doctor", "the leader cannot use servers [1]");
    drop(leader);
    let _leader = warden(&file, "warden");
    eventually(|| command(&file, "doctor").output().unwrap().status.success().then_some(()));
}
