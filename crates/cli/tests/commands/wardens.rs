//! Wardens that find their places in the pool file's list, and the commands that change that list.

use std::fs::Permissions;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Stdio;

use keelring::{Pool, Transport, admin};
use keelring_harness::{NEW_POD, Process, Site, free_address};
use keelring_lab::workload::PoolSpec;
use rustix::process::{Pid, Signal, kill_process};

use crate::fixture::{
    Holder, await_wait, cluster, command, eventually, fails, format, lose_logs, spec, start,
    succeeds, warden,
};

/// Waits until `doctor` says all of this about the wardens.
#[track_caller]
fn doctor_says(pool_file: &Path, findings: &[&str]) -> String {
    eventually(|| {
        let said =
            String::from_utf8(command(pool_file, "doctor").output().unwrap().stdout).unwrap();
        let said = said.split_once("the wardens").unwrap().1;
        println!("{said}");
        findings.iter().all(|finding| said.contains(finding)).then(|| said.into())
    })
}

fn addresses(pool: &Pool) -> Vec<String> {
    admin::wardens(pool).unwrap().into_iter().map(|(address, _)| address).collect()
}

fn state(pool_file: &Path) -> PathBuf {
    pool_file.with_file_name("state")
}

fn three(servers: usize) -> PoolSpec {
    PoolSpec { wardens: 3, ..spec(servers) }
}

/// A copy of the pool file that lists no warden, as those of earlier releases do.
fn without_wardens(pool_file: &Path) -> PathBuf {
    let (mut pool, copy) = (Pool::load(pool_file).unwrap(), pool_file.with_file_name("old.toml"));
    pool.wardens = Default::default();
    pool.save(&copy).unwrap();
    copy
}

const HEALTHY: &str = "3 of 3, so decisions survive 1 failure";

#[test]
fn init_lists_one_three_or_five_wardens_which_elect_a_leader_with_no_server() {
    let site = Site::new("tide", 1, &[], Transport::Tcp, 0).unwrap();
    let (file, server) = (site.dir().join("new.toml"), &site.pool.servers[0]);
    let flags = [(); 3].map(|()| format!("--warden {}", free_address(None).unwrap()));
    fails(&file, "init mem0.invalid:7400", "--warden HOST:7420");
    fails(&file, &format!("init {} {server}", flags[..2].join(" ")), "one, three or five");
    fails(&file, &format!("init {0} {0} {0} {server}", flags[0]), "twice");
    fails(&file, &format!("init --warden nowhere {server}"), "host:port");
    fails(&file, &format!("init --warden {server} {server}"), "a port of its own");
    succeeds(&file, &format!("init {} {server}", flags.join(" ")));
    let _wardens = [(); 3].map(|()| warden(&file));
    doctor_says(&file, &[HEALTHY]);

    let [one, other] = ["one", "other"].map(|name| {
        succeeds(&site.dir().join(name), &format!("init {server}"));
        Pool::load(site.dir().join(name)).unwrap().wardens.addresses
    });
    assert!(one.len() == 1 && one.is_disjoint(&other));
}

#[test]
fn wardens_share_a_machine_and_survive_a_reboot() {
    let cluster = cluster(&three(2));
    let file = cluster.pool_file();
    doctor_says(&file, &["does not answer", "none leads"]);
    let mut wardens = Vec::from([(); 3].map(|()| warden(&file)));
    doctor_says(&file, &[HEALTHY]);
    fails(&file, "warden", "keelring warden add");

    wardens.clear();
    wardens.extend([warden(&file), warden(&file)]);
    doctor_says(&file, &["it waits for the wardens at", "does not answer", "none leads"]);
    wardens.push(warden(&file));
    doctor_says(&file, &[HEALTHY]);
}

#[test]
fn one_command_lets_the_others_go_on_without_a_dead_warden() {
    let cluster = cluster(&three(3));
    let (file, address) = (cluster.pool_file(), addresses(cluster.pool()).remove(2));
    let (old, mut wardens) = (without_wardens(&file), Vec::from([(); 3].map(|()| warden(&file))));
    doctor_says(&file, &[HEALTHY]);
    let remove = format!("warden remove {address}");
    fails(&file, &remove, "still answers");
    fails(&file, &format!("warden remove {}", cluster.pool().servers[0]), "lists no warden at");
    fails(&file, "warden remove nonsense", "host:port");

    wardens.clear();
    wardens.extend([warden(&file), warden(&file)]);
    doctor_says(&file, &[&format!("it waits for the wardens at {{{address:?}}}")]);
    succeeds(&old, &remove);
    doctor_says(&file, &["voters up: 2 of 2"]);
    eventually(|| (!addresses(cluster.pool()).contains(&address)).then_some(()));
    fails(&file, &format!("warden --advertise {address}"), "this is none of them");

    succeeds(&file, &format!("warden add {address}"));
    let _returned = warden(&file);
    doctor_says(&file, &[HEALTHY]);
}

#[test]
fn one_warden_grows_to_three_and_moves_while_old_pool_files_go_on_working() {
    let cluster = cluster(&spec(3));
    let (file, first) = (cluster.pool_file(), addresses(cluster.pool()).remove(0));
    let (old, outdated) = (without_wardens(&file), file.with_file_name("outdated.toml"));
    std::fs::copy(&file, &outdated).unwrap();
    let lone = warden(&outdated);
    succeeds(&old, "limit 111");
    let [second, third, moved] = [(); 3].map(|()| free_address(None).unwrap());
    fails(&file, &format!("warden add {second}"), "one more or fewer");
    succeeds(&file, &format!("warden add {second} {third}"));
    reclaims(&Pool::load(&old).unwrap(), 0);
    let _others = [warden(&file), warden(&outdated)];
    doctor_says(&old, &[HEALTHY]);

    // The first comes back with an empty disk, and a file in which it is alone.
    drop(lone);
    let line = format!("warden --dir {}", file.with_file_name("empty").display());
    let emptied = start(command(&outdated, &line));
    succeeds(&old, "limit 222");
    eventually(|| {
        command(&old, &format!("health --warden {first}")).status().unwrap().success().then_some(())
    });

    let change = format!("warden move {first} {moved}");
    fails(&file, &change, "still answers");
    drop(emptied);
    succeeds(&file, &change);
    let _moved = warden(&file);
    doctor_says(&outdated, &[HEALTHY, &moved]);
    succeeds(&file, &change);
    assert!(succeeds(&old, "limit").contains("222"));
    reclaims(&Pool::load(&old).unwrap(), 0);
}

#[test]
fn a_lone_warden_that_moves_keeps_its_directory_and_an_earlier_releases_log_there() {
    let cluster = cluster(&spec(1));
    let (file, first) = (cluster.pool_file(), addresses(cluster.pool()).remove(0));
    let old_log = log(&file).to_str().unwrap().replace("-4.redb", ".redb");
    std::fs::write(&old_log, "an earlier release's log").unwrap();
    set_limit(&file, 111);
    fails(&file, &format!("warden remove {first}"), "keelring warden move");
    succeeds(&file, &format!("warden move {first} {}", free_address(None).unwrap()));
    let _moved = warden(&file);
    eventually(|| command(&file, "limit 222").output().unwrap().status.success().then_some(()));
    assert_eq!(directories(&file).len(), 1);
    assert_eq!(std::fs::read_to_string(old_log).unwrap(), "an earlier release's log");
}

#[test]
fn a_machines_wardens_keep_their_directories_in_whatever_order_they_start() {
    let cluster = cluster(&three(1));
    let file = cluster.pool_file();
    let directory = |address: &String| {
        let said = file.with_file_name("said");
        let mut warden = command(&file, &format!("warden --advertise {address}"));
        warden.stdout(std::fs::File::create(&said).unwrap());
        let _warden = Process::spawn(warden).unwrap();
        eventually(|| Some(std::fs::read_to_string(&said).ok()?.split_once("log in")?.1.to_owned()))
    };
    let taken =
        std::collections::BTreeSet::from_iter(addresses(cluster.pool()).iter().map(directory));
    assert_eq!((taken.len(), directories(&file).len()), (3, 3));
}

/// The default directories that the pool's wardens have made.
fn directories(pool_file: &Path) -> Vec<PathBuf> {
    let parents = state(pool_file).read_dir().unwrap().map(|it| it.unwrap().path());
    let all = parents.flat_map(|it| it.read_dir().unwrap()).map(|it| it.unwrap().path());
    all.filter(|it| it.is_dir()).collect()
}

/// The log of the pool's only warden.
pub fn log(pool_file: &Path) -> PathBuf {
    let mut files = directories(pool_file)[0].read_dir().unwrap().map(|it| it.unwrap().path());
    files.find(|it| it.extension().unwrap() == "redb").unwrap()
}

#[test]
fn a_lone_warden_leads_again_after_its_log_is_lost_or_damaged() {
    let cluster = cluster(&spec(1));
    let file = cluster.pool_file();
    let lead = || {
        let _warden = warden(&file);
        doctor_says(&file, &["voters up: 1 of 1", "keelring recover"]);
        succeeds(&file, "recover");
        assert!(succeeds(&file, "limit 222 --client other").contains("111"));
    };
    set_limit(&file, 111);
    lose_logs(&file);
    lead();
    let log = log(&file);
    std::fs::write(&log, [0x5a; 9000]).unwrap();
    lead();
    assert_eq!(std::fs::read(log.with_extension("damaged")).unwrap(), [0x5a; 9000]);
    // This bit makes the file pass for one of an older database.
    let mut flipped = std::fs::read(&log).unwrap();
    flipped[64] ^= 1;
    std::fs::write(&log, flipped).unwrap();
    lead();
}

#[test]
fn a_warden_on_an_old_disk_reads_the_maps_of_nodes_that_wait_for_it() {
    let site = Site::new("tide", 1, &[], Transport::Tcp, 0).unwrap();
    let (file, region) = (site.pool_file(), site.region(0));
    let node_line = format!("memnode --server 0 --size 8MiB --region {}", region.display());
    let mut node = start(command(&file, &node_line)).0;
    format(&file, "format --seats 16");
    set_limit(&file, 111);
    let log = log(&file);
    let old = std::fs::read(&log).unwrap();
    set_limit(&file, 222);
    std::fs::write(&log, old).unwrap();

    stop_in_doubt(&mut node, &region);
    let _node = start(command(&file, &node_line));
    fails(&file, "status", "--assume-current");
    let _warden = self::warden(&file);
    eventually(|| admin::geometry(&site.pool, 0).ok());
    doctor_says(&file, &["voters up: 1 of 1", "[0] know of decisions", "keelring recover"]);
    succeeds(&file, "recover");
    succeeds(&file, "server rack 0 east");
    let limits = succeeds(&file, "limit");
    assert!(limits.contains("222"), "{limits}");
}

#[test]
fn a_blank_server_lets_no_old_disk_past_a_region_that_it_cannot_confirm() {
    let site = Site::new("tide", 2, &[], Transport::Tcp, 0).unwrap();
    let file = site.pool_file();
    let node = |server, flags: &str| {
        let region = site.region(server);
        let line = format!("memnode --server {server} --size 8MiB --region {}", region.display());
        start(command(&file, &(line + flags))).0
    };
    let in_a_pod = format!(" --ends-with-pod {NEW_POD}");
    let (first, mut second) = (node(0, &in_a_pod), node(1, ""));
    format(&file, "format --seats 16");
    set_limit(&file, 111);
    let log = log(&file);
    let old = std::fs::read(&log).unwrap();
    stop_in_doubt(&mut second, &site.region(1));
    second = node(1, " --assume-current");
    set_limit(&file, 222);
    std::fs::remove_file(&log).and_then(|()| std::fs::write(&log, old)).unwrap();

    drop(first);
    std::fs::remove_file(site.region(0)).unwrap();
    let _first = node(0, &in_a_pod);
    stop_in_doubt(&mut second, &site.region(1));
    second = node(1, "");
    let (mut warden, said) = (command(&file, "warden"), file.with_file_name("said"));
    warden.stderr(std::fs::File::create(&said).unwrap());
    let _warden = start(warden);
    eventually(|| std::fs::read_to_string(&said).unwrap().find("[1] may know more"));
    fails(&file, "recover", "server 1");
    stop_in_doubt(&mut second, &site.region(1));
    let _second = node(1, " --assume-current");
    await_wait(&site.pool, "[1] know of decisions");
    succeeds(&file, "recover");
    eventually(|| admin::geometry(&site.pool, 0).ok());
    let limits = succeeds(&file, "limit");
    assert!(limits.contains("222"), "{limits}");
}

#[test]
fn wardens_that_restart_beside_a_dead_half_say_so_and_let_it_be_removed() {
    let site = Site::new("tide", 2, &[], Transport::Tcp, 0).unwrap();
    let file = site.pool_file();
    let node = |server| {
        let region = site.region(server);
        let line = format!("memnode --server {server} --size 8MiB --region {}", region.display());
        start(command(&file, &line)).0
    };
    let (_first, second) = (node(0), node(1));
    format(&file, "format --seats 16");
    let warden = self::warden(&file);
    doctor_says(&file, &["voters up: 1 of 1"]);
    // The warden's own file keeps the gap that an earlier server of this number has left.
    let (address, own) = (&site.pool.servers[1], file.with_file_name("warden.toml"));
    std::fs::copy(&file, &own).unwrap();
    std::fs::write(&own, std::fs::read_to_string(&file).unwrap().replace(address, "")).unwrap();
    succeeds(&file, "server drain 1");
    succeeds(&file, "server remove 1");
    succeeds(&file, &format!("server add {address} --force"));

    drop((warden, second));
    let _warden = self::warden(&own);
    doctor_says(&file, &["[1] may know more", "keelring recover --lost"]);
    fails(&file, "limit 111", "[1] may know more");
    fails(&file, "recover", "--lost 1");
    succeeds(&file, "recover --lost 1");
    eventually(|| admin::troubles(&site.pool).ok().filter(|it| it.wait.is_none()));
    succeeds(&file, "limit 111");
    succeeds(&file, "group accept-loss");
}

#[test]
fn a_removal_that_a_lost_disk_has_forgotten_flags_new_groups_until_the_loss_is_accepted() {
    let cluster = cluster(&spec(2));
    let file = cluster.pool_file();
    let warden = self::warden(&file);
    doctor_says(&file, &["voters up: 1 of 1"]);
    succeeds(&file, "server drain 1");
    succeeds(&file, "server remove 1");

    drop(warden);
    lose_logs(&file);
    let _warden = self::warden(&file);
    await_wait(cluster.pool(), "keelring recover");
    fails(&file, "limit 111", "keelring recover");
    succeeds(&file, "recover");
    eventually(|| command(&file, "limit 111").output().unwrap().status.success().then_some(()));
    assert_eq!(admin::troubles(cluster.pool()).unwrap().forgotten_loss, Some(1));
    succeeds(&file, "group accept-loss");
    assert_eq!(admin::troubles(cluster.pool()).unwrap().forgotten_loss, None);
}

/// Runs a lone warden for one decision.
fn set_limit(file: &Path, pages: u32) {
    let _warden = warden(file);
    doctor_says(file, &["voters up: 1 of 1"]);
    succeeds(file, &format!("limit {pages}"));
    // The leader notes a node's run as soon as it has met it.
    std::thread::sleep(std::time::Duration::from_secs(2));
}

fn stop_in_doubt(node: &mut Process, region: &Path) {
    kill_process(Pid::from_child(node.child()), Signal::TERM).unwrap();
    node.child().wait().unwrap();
    // A receipt that has been touched since the stop proves nothing.
    std::thread::sleep(std::time::Duration::from_millis(50));
    let receipt = region.with_added_extension("stop");
    std::fs::set_permissions(receipt, Permissions::from_mode(0o600)).unwrap();
}

#[test]
fn after_a_power_cut_a_warden_counts_the_servers_of_its_log_and_not_of_its_file() {
    let site = Site::new("tide", 3, &[], Transport::Tcp, 0).unwrap();
    let file = site.pool_file();
    let first_file = file.with_file_name("first.toml");
    std::fs::copy(&file, &first_file).unwrap();
    let node = |server| {
        let region = site.region(server);
        let line = format!("memnode --server {server} --size 8MiB --region {}", region.display());
        start(command(&file, &format!("{line} --ends-with-pod {NEW_POD}"))).0
    };
    let nodes = [0, 1, 2].map(node);
    format(&file, "format --seats 16");
    let leader = warden(&first_file);
    for server in [1, 2] {
        succeeds(&file, &format!("server drain {server}"));
        succeeds(&file, &format!("server remove {server} --wait-s 20"));
    }
    drop((leader, nodes));
    std::fs::remove_file(site.region(0)).unwrap();
    let _running = (node(0), warden(&first_file));
    eventually(|| admin::geometry(&site.pool, 0).ok());
}

#[test]
fn a_warden_refuses_a_directory_or_an_address_that_it_cannot_use() {
    let cluster = cluster(&three(1));
    let file = cluster.pool_file();
    let in_use = format!("warden --dir {}", state(&file).display());
    let _warden = start(command(&file, &in_use));
    fails(&file, &in_use, "another warden is using");
    fails(&file, &format!("warden --dir {}", file.display()), "cannot use the directory");
    let (taken, listed) = (&cluster.pool().servers[0], addresses(cluster.pool()));
    fails(&file, &format!("warden --listen {taken} --advertise {}", listed[1]), "cannot listen");
    fails(
        &file,
        &format!("warden --listen {}", free_address(None).unwrap()),
        "this is none of them",
    );
    for address in ["nowhere", ":1", "0.0.0.0:1", "a:0", "a\nb:1", &format!("{:a<300}:1", "")] {
        fails(&file, &format!("warden --advertise {address}"), "host:port");
    }
}

#[test]
fn a_warden_without_a_directory_enrols_and_reclaims_once_it_has_one() {
    let cluster = cluster(&spec(1));
    let file = cluster.pool_file();
    std::fs::remove_dir_all(state(&file)).unwrap();
    std::fs::write(state(&file), "in the way").unwrap();
    let mut warden = command(&file, "warden");
    warden.stderr(Stdio::null());
    let _warden = start(warden);
    // No client can plead with it yet.
    let holder = Holder::new(cluster.pool(), "stopped", 100);
    eventually(|| admin::audit(cluster.pool(), 0).ok().filter(|it| it.held >= 100));
    holder.freeze();
    std::thread::sleep(2 * spec(1).geometry().lease);
    assert!(admin::audit(cluster.pool(), 0).unwrap().held >= 100);
    std::fs::remove_file(state(&file)).unwrap();
    doctor_says(&file, &["voters up: 1 of 1"]);
    await_all_free(cluster.pool(), 0);
}

#[test]
fn a_warden_that_cannot_open_its_log_reclaims_and_says_so() {
    let cluster = cluster(&spec(1));
    let file = cluster.pool_file();
    let log = log(&file);
    std::fs::remove_file(&log).and_then(|()| std::fs::create_dir(&log)).unwrap();
    let _warden = warden(&file);
    reclaims(cluster.pool(), 0);
    doctor_says(&file, &["it cannot use its log"]);
    std::fs::remove_dir(log).unwrap();
    doctor_says(&file, &["voters up: 1 of 1"]);
}

#[test]
fn an_empty_warden_takes_a_dead_ones_place_with_no_command() {
    let cluster = cluster(&three(1));
    let file = cluster.pool_file();
    let mut wardens = Vec::from([(); 3].map(|()| warden(&file)));
    doctor_says(&file, &[HEALTHY]);
    wardens.remove(0);
    let _new = start(command(&file, &format!("warden --dir {}/new", state(&file).display())));
    doctor_says(&file, &[HEALTHY]);
    wardens.remove(0);
    succeeds(&file, "limit 111");
}

/// Waits until somebody has taken back the pages of a client that stops.
fn reclaims(pool: &Pool, server: usize) {
    let holder = Holder::new(pool, "stopped", 100);
    holder.freeze();
    await_all_free(pool, server);
}

fn await_all_free(pool: &Pool, server: usize) {
    eventually(|| admin::audit(pool, server).ok().filter(|audit| audit.free == audit.pages));
}

#[test]
fn a_warden_that_misses_the_replacement_of_its_last_server_follows_its_pool_file() {
    let mut cluster = cluster(&three(1));
    let file = cluster.pool_file();
    let said = std::fs::File::create(file.with_file_name("said")).unwrap();
    let [mut warden, mut second, mut third] = [(); 3].map(|()| {
        let mut warden = command(&file, "warden");
        warden.stderr(said.try_clone().unwrap());
        start(warden).0
    });
    doctor_says(&file, &[HEALTHY]);
    let spare = format!(
        "memnode --listen 127.0.0.1:0 --size 64MiB --region {}",
        cluster.region(1).display()
    );
    let (_spare, line) = start(command(&file, &spare));
    let address = line.split([' ', ',', ';']).nth(2).unwrap();
    warden.pause();
    succeeds(&file, &format!("server add {address} --pages 1024 --seats 16"));
    succeeds(&file, "server drain 0");
    succeeds(&file, "server remove 0");
    cluster.kill(0);
    // Only an evicted client's pages come back without most wardens.
    let pool = Pool::load(&file).unwrap();
    let holder = Holder::new(&pool, "stopped", 100);
    eventually(|| admin::audit(&pool, 1).ok().filter(|it| it.held >= 100));
    holder.freeze();
    succeeds(&file, "evict stopped --yes --no-wait");
    second.pause();
    third.pause();
    assert!(admin::audit(&pool, 1).unwrap().held >= 100, "the others have done the work");
    warden.resume();
    await_all_free(&pool, 1);
    second.resume();
    third.resume();
    doctor_says(&file, &[HEALTHY]);
    let said = std::fs::read_to_string(file.with_file_name("said")).unwrap();
    assert!(!said.contains("starting afresh"), "{said}");
}

#[test]
fn a_pool_without_an_id_keeps_its_wardens_directory_when_its_first_server_is_replaced() {
    let cluster = keelring_lab::Cluster::blank(crate::KEELRING.as_ref(), &spec(1), 1).unwrap();
    let file = cluster.pool_file();
    let mut pool = cluster.pool().clone();
    pool.id = 0;
    pool.save(&file).unwrap();
    let first = warden(&file);
    succeeds(&file, "format --seats 16");
    let region = cluster.region(1);
    let spare = format!("memnode --listen 127.0.0.1:0 --size 64MiB --region {}", region.display());
    let (_spare, line) = start(command(&file, &spare));
    let add = format!(
        "server add {} --pages 1024 --seats 16",
        line.split([' ', ',', ';']).nth(2).unwrap()
    );
    fails(&file, &format!("{add} --rack {:a<33}", ""), "a rack is up to 32 bytes");
    assert_eq!(admin::decided_settings(&pool).unwrap().members().count(), 1);
    for rack in ["east", "west"] {
        succeeds(&file, &format!("{add} --rack {rack}"));
        succeeds(&file, &add);
        assert_eq!(admin::decided_settings(&pool).unwrap().rack(1), Some(rack));
    }
    succeeds(&file, "server drain 0");
    succeeds(&file, "server remove 0");
    std::thread::sleep(std::time::Duration::from_secs(3));
    drop(first);
    let _second = warden(&file);
    doctor_says(&file, &["voters up: 1 of 1"]);
    assert_eq!(state(&file).read_dir().unwrap().count(), 1);
}

#[test]
fn a_large_pool_is_formatted_with_fewer_files_than_it_has_pairs_of_servers() {
    let mut cluster = cluster(&spec(16));
    for server in 0..16 {
        cluster.kill(server);
        std::fs::remove_file(cluster.region(server)).unwrap();
    }
    let file = cluster.pool_file();
    let node = |at| {
        format!("memnode --server {at} --size 64MiB --region {}", cluster.region(at).display())
    };
    let _nodes = Vec::from_iter((0..16).map(|at| start(command(&file, &node(at)))));
    let _warden = warden(&file);
    let line = "ulimit -n 200; ulimit -Sn 20; $0 format --pages 1024 --seats 16 --lease-s 30 --pool $1 && $0 audit --pool $1";
    let output = std::process::Command::new("sh")
        .args(["-c", line, crate::KEELRING])
        .arg(&file)
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");
}

#[test]
fn clients_displace_no_other_warden_from_one_that_has_few_files() {
    use keelring_protocol::council::{Request, encode};
    use keelring_verbs::rpc::Line;
    let cluster = cluster(&spec(1));
    let (file, address) = (cluster.pool_file(), addresses(cluster.pool()).remove(0));
    let mut warden = std::process::Command::new("sh");
    let line = "ulimit -n 80; exec $0 warden --listen $1 --pool $2 --dir $3";
    warden.args(["-c", line, crate::KEELRING, &address]).arg(&file).arg(state(&file));
    let _warden = start(warden);
    let relay = keelring_harness::Relay::start(&address);
    let line = |address: &str| Line::new(address.into(), cluster.pool().keyring());
    let talking = async {
        let (peer, clients) = (line(relay.address()), [(); 100].map(|()| line(&address)));
        let message = encode(&Request::Peer(&[]));
        peer.send(&message).await.unwrap();
        for client in &clients {
            client.send(&encode(&Request::Report)).await.unwrap();
        }
        peer.send(&message).await.unwrap();
    };
    keelring::parts::run_event_loop(talking).unwrap();
    assert_eq!(relay.connections(), 1);
}
