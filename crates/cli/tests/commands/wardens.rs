//! Wardens that enrol themselves, with nothing but the pool file.

use std::fs::Permissions;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Stdio;

use keelring::{Pool, Transport, admin};
use keelring_harness::{NEW_POD, Process, Site, free_address};
use rustix::process::{Pid, Signal, kill_process};

use crate::fixture::{Holder, cluster, command, eventually, fails, spec, start, succeeds};

fn warden(pool_file: &Path) -> Process {
    start(command(pool_file, "warden")).0
}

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

#[test]
fn wardens_share_a_machine_keep_their_voters_odd_and_survive_a_reboot() {
    let cluster = cluster(&spec(2));
    let file = cluster.pool_file();
    doctor_says(&file, &["the servers list none: start `keelring warden`"]);
    let mut wardens = vec![warden(&file), warden(&file)];
    doctor_says(&file, &["leads", "stands by", "1 of 1, so decisions survive no failure"]);
    wardens.push(warden(&file));
    let healthy = "3 of 3, so decisions survive 1 failure";
    doctor_says(&file, &[healthy]);

    wardens.clear();
    wardens.extend([warden(&file), warden(&file)]);
    doctor_says(&file, &["it waits for the wardens at", "does not answer", "none leads"]);
    wardens.push(warden(&file));
    doctor_says(&file, &[healthy]);
}

#[test]
fn one_command_lets_a_standby_go_on_without_the_dead_voter() {
    let cluster = cluster(&spec(3));
    let file = cluster.pool_file();
    let voter = warden(&file);
    doctor_says(&file, &["voters up: 1 of 1"]);
    let address = addresses(cluster.pool()).remove(0);
    let _standby = warden(&file);
    doctor_says(&file, &["stands by"]);
    let remove = format!("warden remove {address}");
    fails(&file, &remove, "still answers");
    fails(&file, &format!("warden remove {}", cluster.pool().servers[0]), "list no warden at");
    fails(&file, "warden remove nonsense", "host:port");

    drop(voter);
    doctor_says(&file, &[&format!("it waits for the wardens at {{{address:?}}}")]);
    succeeds(&file, &remove);
    doctor_says(&file, &["voters up: 1 of 1"]);
    assert!(!addresses(cluster.pool()).contains(&address));

    let _returned = warden(&file);
    doctor_says(&file, &["stands by", "voters up: 1 of 1"]);
}

#[test]
fn a_lone_warden_leads_again_after_its_log_is_lost_or_damaged() {
    let cluster = cluster(&spec(1));
    let file = cluster.pool_file();
    let line = format!("warden --dir {} --listen 127.0.0.1:0", state(&file).display());
    let lead = || {
        let _warden = start(command(&file, &line));
        doctor_says(&file, &["voters up: 1 of 1"]);
    };
    lead();
    std::fs::remove_dir_all(state(&file)).unwrap();
    lead();
    let log = state(&file).read_dir().unwrap().next().unwrap().unwrap().path();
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
    let warden_line = format!("warden --dir {} --listen 127.0.0.1:0", state(&file).display());
    let mut node = start(command(&file, &node_line)).0;
    succeeds(&file, "format --seats 16");
    set_limit(&file, &warden_line, 111);
    let log = state(&file).read_dir().unwrap().next().unwrap().unwrap().path();
    let old = std::fs::read(&log).unwrap();
    set_limit(&file, &warden_line, 222);
    std::fs::write(&log, old).unwrap();

    stop_in_doubt(&mut node, &region);
    let _node = start(command(&file, &node_line));
    fails(&file, "status", "--assume-current");
    let _warden = start(command(&file, &warden_line));
    eventually(|| admin::geometry(&site.pool, 0).ok());
    doctor_says(&file, &["voters up: 1 of 1"]);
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
    succeeds(&file, "format --seats 16");
    let warden_line = format!("warden --dir {} --listen 127.0.0.1:0", state(&file).display());
    set_limit(&file, &warden_line, 111);
    let log = state(&file).read_dir().unwrap().next().unwrap().unwrap().path();
    let old = std::fs::read(&log).unwrap();
    stop_in_doubt(&mut second, &site.region(1));
    second = node(1, " --assume-current");
    set_limit(&file, &warden_line, 222);
    std::fs::write(&log, old).unwrap();

    drop(first);
    std::fs::remove_file(site.region(0)).unwrap();
    let _first = node(0, &in_a_pod);
    stop_in_doubt(&mut second, &site.region(1));
    second = node(1, "");
    let (mut warden, said) = (command(&file, &warden_line), file.with_file_name("said"));
    warden.stderr(std::fs::File::create(&said).unwrap());
    let _warden = start(warden);
    eventually(|| std::fs::read_to_string(&said).unwrap().find("[1] may have a newer map"));
    stop_in_doubt(&mut second, &site.region(1));
    let _second = node(1, " --assume-current");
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
    succeeds(&file, "format --seats 16");
    let warden_line = format!("warden --dir {} --listen 127.0.0.1:0", state(&file).display());
    let warden = start(command(&file, &warden_line));
    doctor_says(&file, &["voters up: 1 of 1"]);
    // The warden's own file keeps the gap that an earlier server of this number has left.
    let (address, own) = (&site.pool.servers[1], file.with_file_name("warden.toml"));
    std::fs::copy(&file, &own).unwrap();
    std::fs::write(&own, std::fs::read_to_string(&file).unwrap().replace(address, "")).unwrap();
    succeeds(&file, "server drain 1");
    succeeds(&file, "server remove 1");
    succeeds(&file, &format!("server add {address} --force"));

    drop((warden, second));
    let _warden = start(command(&own, &warden_line));
    doctor_says(&file, &["[1] may have a newer map", "--force --stopped"]);
    fails(&file, "limit 111", "[1] may have a newer map");
    _ = command(&file, "server drain 1").output().unwrap();
    succeeds(&file, "server remove 1 --force --stopped");
    eventually(|| admin::troubles(&site.pool).ok().filter(|it| it.wait.is_none()));
    succeeds(&file, "limit 111");
    succeeds(&file, "group accept-loss");
}

#[test]
fn a_removal_that_cost_no_group_anything_flags_no_new_one_after_a_loss_of_the_disk() {
    let cluster = cluster(&spec(2));
    let file = cluster.pool_file();
    let warden_line = format!("warden --dir {} --listen 127.0.0.1:0", state(&file).display());
    let warden = start(command(&file, &warden_line));
    doctor_says(&file, &["voters up: 1 of 1"]);
    succeeds(&file, "server drain 1");
    succeeds(&file, "server remove 1");

    drop(warden);
    std::fs::remove_dir_all(state(&file)).unwrap();
    let _warden = start(command(&file, &warden_line));
    eventually(|| command(&file, "limit 111").output().unwrap().status.success().then_some(()));
    assert_eq!(admin::troubles(cluster.pool()).unwrap().forgotten_loss, None);
}

/// Runs a lone warden for one decision.
fn set_limit(file: &Path, warden_line: &str, pages: u32) {
    let _warden = start(command(file, warden_line));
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
    succeeds(&file, "format --seats 16");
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
    let cluster = cluster(&spec(1));
    let file = cluster.pool_file();
    let in_use = format!("warden --dir {}", state(&file).display());
    let _warden = start(command(&file, &in_use));
    fails(&file, &in_use, "another warden is using");
    fails(&file, &format!("warden --dir {}", file.display()), "cannot use the directory");
    fails(&file, &format!("warden --listen {}", cluster.pool().servers[0]), "cannot listen");
    for address in ["nowhere", ":1", "0.0.0.0:1", "a:0", "a\nb:1", &format!("{:a<300}:1", "")] {
        fails(&file, &format!("warden --advertise {address}"), "host:port");
    }
}

#[test]
fn a_warden_without_a_directory_enrols_and_reclaims_once_it_has_one() {
    let cluster = cluster(&spec(1));
    let file = cluster.pool_file();
    std::fs::write(state(&file), "in the way").unwrap();
    let mut warden = command(&file, "warden");
    warden.stderr(Stdio::null());
    let _warden = start(warden);
    // No client can plead with it yet.
    let holder = Holder::new(cluster.pool(), "stopped", 100);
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
    let line = format!("warden --dir {}", state(&file).display());
    let first = start(command(&file, &line));
    doctor_says(&file, &["voters up: 1 of 1"]);
    drop(first);
    let log = state(&file).read_dir().unwrap().next().unwrap().unwrap().path();
    std::fs::remove_file(&log).and_then(|()| std::fs::create_dir(&log)).unwrap();
    let _second = start(command(&file, &line));
    reclaims(cluster.pool(), 0);
    doctor_says(&file, &["it cannot use its log"]);
    std::fs::remove_dir(log).unwrap();
    doctor_says(&file, &["voters up: 1 of 1"]);
}

#[test]
fn a_new_warden_at_a_dead_ones_address_waits_for_the_operators_word() {
    let cluster = cluster(&spec(1));
    let (file, address) = (cluster.pool_file(), free_address(None).unwrap());
    let line = |dir| format!("warden --listen {address} --dir {}/{dir}", state(&file).display());
    let first = start(command(&file, &line("first")));
    doctor_says(&file, &["voters up: 1 of 1"]);
    drop(first);
    let _second = start(command(&file, &line("second")));
    doctor_says(&file, &["another warden at its address"]);
    succeeds(&file, &format!("warden remove {address}"));
    doctor_says(&file, &["voters up: 1 of 1"]);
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
    let mut cluster = cluster(&spec(1));
    let file = cluster.pool_file();
    let mut leader = warden(&file);
    doctor_says(&file, &["voters up: 1 of 1"]);
    let mut warden = warden(&file);
    doctor_says(&file, &["stands by"]);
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
    // Only an evicted client's pages come back without the voter.
    let pool = Pool::load(&file).unwrap();
    let holder = Holder::new(&pool, "stopped", 100);
    holder.freeze();
    succeeds(&file, "evict stopped --yes --no-wait");
    leader.pause();
    assert!(admin::audit(&pool, 1).unwrap().held >= 100, "the leader has done the work");
    warden.resume();
    await_all_free(&pool, 1);
    leader.resume();
    doctor_says(&file, &["voters up: 1 of 1"]);
}

#[test]
fn a_pool_without_an_id_keeps_its_wardens_directory_when_its_first_server_is_replaced() {
    let cluster = cluster(&spec(1));
    let file = cluster.pool_file();
    let mut pool = cluster.pool().clone();
    pool.id = 0;
    pool.save(&file).unwrap();
    let first = warden(&file);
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
    let line = "ulimit -n 200; ulimit -Sn 20; $0 format --pages 1024 --seats 16 --pool $1 && $0 audit --pool $1";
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
    let (file, address) = (cluster.pool_file(), free_address(None).unwrap());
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
