//! Wardens that all restart: on which directory, and with how much trust in it.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use keelring::{Client, Error, Options, ParcelError, StoreOptions, Transport, admin};
use keelring_harness::{NEW_POD, Process, Relay, Site, free_address};
use rustix::process::{Pid, Signal, kill_process};

use crate::fixture::{command, eventually, fails, start, succeeds};

const KEEP: Duration = Duration::from_secs(600);

/// A formatted pool whose nodes can reboot.
struct Machines {
    nodes: Vec<Process>,
    site: Site,
    file: PathBuf,
}

impl Machines {
    fn new(servers: usize) -> Machines {
        let site = Site::new("tide", servers, &[], Transport::Tcp, 0).unwrap();
        let mut machines = Machines { nodes: Vec::new(), file: site.pool_file(), site };
        machines.nodes = (0..servers).map(|server| machines.node(server)).collect();
        succeeds(&machines.file, "format --seats 16");
        machines
    }

    fn node(&self, server: usize) -> Process {
        let line = format!("memnode --server {server} --size 8MiB --ends-with-pod {NEW_POD}");
        let mut node = command(&self.file, &line);
        node.arg("--region").arg(self.site.region(server));
        start(node).0
    }

    fn reboot(&mut self, server: usize) {
        self.nodes[server].kill();
        fs::remove_file(self.site.region(server)).unwrap();
        self.nodes[server] = self.node(server);
    }

    fn warden(&self, dir: &str, flags: &str) -> Process {
        let line = format!("warden --dir {} {flags}", self.site.dir().join(dir).display());
        start(command(&self.file, &line)).0
    }

    fn lone_warden(&self) -> Process {
        self.warden("lone", "--listen 127.0.0.1:0")
    }

    fn log(&self) -> PathBuf {
        self.site.dir().join("lone").read_dir().unwrap().next().unwrap().unwrap().path()
    }

    #[track_caller]
    fn until(&self, line: &str) {
        eventually(|| command(&self.file, line).output().unwrap().status.success().then_some(()));
    }

    fn client(&self) -> Client {
        let options = Options::default().with_transfer_deadline(Duration::from_secs(2));
        eventually(|| Client::connect(&self.site.pool, options.clone()).ok())
    }

    fn put(&self, name: &str) {
        let client = self.client();
        let group = eventually(|| client.join_group(name, KEEP).ok());
        eventually(|| group.put(b"", b"rows").ok());
    }

    /// Whether a job that joins this group hears of a loss.
    fn is_partly_lost(&self, name: &str) -> bool {
        let client = self.client();
        eventually(|| match client.join_group(name, KEEP).and_then(|it| it.list()) {
            Ok(_) => Some(false),
            Err(Error::Parcel(ParcelError::PartlyLost { .. })) => Some(true),
            Err(_) => None,
        })
    }
}

fn terminate(process: &mut Process) {
    kill_process(Pid::from_child(process.child()), Signal::TERM).unwrap();
}

/// Puts another file with these bytes in the place of `log`.
fn replace(log: &Path, bytes: Vec<u8>) {
    fs::remove_file(log).and_then(|()| fs::write(log, bytes)).unwrap();
}

/// Makes a group after a backup of the log, cuts the power, and lets `restore` use that backup.
fn after_a_power_cut(restore: impl Fn(&Path, Vec<u8>)) -> (Process, Machines) {
    let mut machines = Machines::new(1);
    let mut warden = machines.lone_warden();
    machines.put("earlier");
    warden.pause();
    let backup = fs::read(machines.log()).unwrap();
    warden.resume();
    machines.put("job");
    drop(warden);
    machines.reboot(0);
    restore(&machines.log(), backup);
    let warden = machines.lone_warden();
    eventually(|| admin::geometry(&machines.site.pool, 0).ok());
    (warden, machines)
}

#[test]
fn a_job_hears_of_a_loss_that_a_restored_log_has_forgotten() {
    let (_warden, machines) = after_a_power_cut(replace);
    assert!(machines.is_partly_lost("job"));
    succeeds(&machines.file, "group accept-loss");
    assert!(!machines.is_partly_lost("later"));
}

#[test]
fn a_log_that_is_restored_in_place_is_doubted_too() {
    let keeps_attributes = std::cell::Cell::new(false);
    let (_warden, machines) = after_a_power_cut(|log, backup| {
        let flags = rustix::fs::XattrFlags::empty();
        keeps_attributes.set(rustix::fs::setxattr(log, "user.trial", b"", flags).is_ok());
        fs::write(log, backup).unwrap();
    });
    assert_eq!(machines.is_partly_lost("job"), keeps_attributes.get());
}

#[test]
fn a_plain_power_cut_flags_no_new_group() {
    let (_warden, machines) = after_a_power_cut(|_, _| {});
    assert!(machines.is_partly_lost("job") && !machines.is_partly_lost("later"));
}

#[test]
fn the_servers_clear_a_current_copy_of_the_log_for_good() {
    let mut machines = Machines::new(1);
    let warden = machines.lone_warden();
    machines.put("job");
    drop(warden);
    replace(&machines.log(), fs::read(machines.log()).unwrap());
    let warden = machines.lone_warden();
    assert!(!machines.is_partly_lost("job"));
    drop(warden);
    machines.reboot(0);
    let _warden = machines.lone_warden();
    eventually(|| admin::geometry(&machines.site.pool, 0).ok());
    assert!(!machines.is_partly_lost("later"));
}

#[test]
fn a_draining_server_helps_to_prove_the_log_current() {
    let mut machines = Machines::new(3);
    let warden = machines.lone_warden();
    machines.put("job");
    succeeds(&machines.file, "server drain 0");
    machines.nodes[1].kill();
    succeeds(&machines.file, "server rack 2 east");
    drop(warden);
    let _warden = machines.lone_warden();
    machines.put("later");
}

#[test]
fn a_server_whose_removal_was_forgotten_proves_nothing_and_the_checks_say_so() {
    let mut machines = Machines::new(3);
    let address = free_address(None).unwrap();
    let listen = format!("--listen {address}");
    let mut warden = machines.warden("lone", &listen);
    machines.put("job");
    machines.nodes[1].pause();
    succeeds(&machines.file, "server drain 0");
    machines.nodes[1].resume();
    machines.nodes[0].kill();
    machines.nodes[2].kill();
    warden.pause();
    let backup = fs::read(machines.log()).unwrap();
    warden.resume();
    machines.until("server remove 0 --force --stopped");
    drop(warden);
    machines.site.pool.save(&machines.file).unwrap();
    machines.nodes[1].kill();
    (machines.nodes[0], machines.nodes[2]) = (machines.node(0), machines.node(2));
    replace(&machines.log(), backup);
    let _warden = machines.warden("lone", &listen);
    eventually(|| admin::troubles(&machines.site.pool).ok()?.wait);
    for line in ["doctor", &format!("health --warden {address}")] {
        fails(&machines.file, line, "[1] may have a newer map");
    }
}

#[test]
fn doctor_fails_while_no_warden_leads() {
    let machines = Machines::new(1);
    let warden = machines.lone_warden();
    machines.put("job");
    drop(warden);
    fails(&machines.file, "doctor", "FAIL  none leads");
}

#[test]
fn a_lone_voter_that_is_stopped_leaves_its_standby_every_decision() {
    let machines = Machines::new(1);
    let [old, new] = [(); 2].map(|()| free_address(None).unwrap());
    let mut voter = machines.warden("old", &format!("--listen {old}"));
    machines.put("job");
    let relay = Relay::start(&new);
    let _standby =
        machines.warden("new", &format!("--listen {new} --advertise {}", relay.address()));
    machines.until(&format!("health --warden {}", relay.address()));
    let client = machines.client();
    relay.delay(Duration::from_millis(150));
    let _jobs = Vec::from_iter((0..20).map(|job| client.join_group(&job.to_string(), KEEP)));
    terminate(&mut voter);
    voter.child().wait().unwrap();
    succeeds(&machines.file, &format!("warden remove {old}"));
    assert!(!machines.is_partly_lost("job"));
}

#[test]
fn a_warden_waits_for_the_directory_of_one_that_is_stopping() {
    let machines = Machines::new(1);
    let old = machines.lone_warden();
    std::thread::spawn(move || {
        std::thread::sleep(Duration::from_millis(700));
        drop(old);
    });
    let _new = machines.lone_warden();
    machines.put("job");
}

#[test]
fn a_warden_goes_back_to_the_directory_of_one_that_was_slow_to_stop() {
    let machines = Machines::new(1);
    let warden = || start(command(&machines.file, "warden")).0;
    let mut old = warden();
    machines.put("job");
    old.pause();
    terminate(&mut old);
    let _new = warden();
    old.resume();
    assert!(!machines.is_partly_lost("job"));
}

/// Adds a server after a backup of the log and of the pool file, and puts a parcel there. The first server then
/// reboots, and the log is restored. Gives the added node, its address, and the older file.
fn forget_an_addition(machines: &mut Machines) -> (Process, String, PathBuf) {
    let mut warden = machines.lone_warden();
    machines.until("limit 1000");
    let (older, address) = (machines.file.with_extension("older"), free_address(None).unwrap());
    warden.pause();
    let backup = fs::copy(&machines.file, &older).and_then(|_| fs::read(machines.log())).unwrap();
    warden.resume();
    let mut node = command(&machines.file, &format!("memnode --listen {address} --size 8MiB"));
    node.arg("--region").arg(machines.site.region(1));
    let added = start(node).0;
    succeeds(&machines.file, &format!("server add {address}"));
    succeeds(&machines.file, "server drain 0");
    machines.put("job");
    drop(warden);
    machines.reboot(0);
    replace(&machines.log(), backup);
    (added, address, older)
}

#[test]
fn an_old_log_waits_for_the_servers_that_the_pool_file_has_gained() {
    let mut machines = Machines::new(1);
    let (mut added, ..) = forget_an_addition(&mut machines);
    added.pause();
    let _warden = machines.lone_warden();
    let wait = eventually(|| admin::troubles(&machines.site.pool).ok()).wait.unwrap();
    assert!(wait.contains("[1] may have a newer map") && wait.contains("pool file"), "{wait}");
    added.resume();
    let client = machines.client();
    let group = eventually(|| client.join_group("job", KEEP).ok());
    assert_eq!(admin::decided_settings(&machines.site.pool).unwrap().members().count(), 2);
    assert!(group.list().map_or(true, |parcels| parcels.len() == 1));
}

#[test]
fn adding_a_server_that_the_wardens_have_forgotten_destroys_no_parcel() {
    let mut machines = Machines::new(1);
    let (_added, address, older) = forget_an_addition(&mut machines);
    machines.file = older;
    let _warden = machines.lone_warden();
    machines.until("limit 1000");
    fails(&machines.file, &format!("server add {address}"), "--force");
}

#[test]
fn a_machines_second_warden_keeps_its_directory_when_the_first_has_gone() {
    let machines = Machines::new(1);
    let [old, new] = [(); 2].map(|()| free_address(None).unwrap());
    let warden = |at: &str| start(command(&machines.file, &format!("warden --listen {at}"))).0;
    let first = warden(&old);
    machines.put("job");
    let second = warden(&new);
    let is_well = format!("health --warden {new}");
    machines.until(&is_well);

    drop(first);
    succeeds(&machines.file, &format!("warden remove {old}"));
    machines.until(&is_well);

    drop(second);
    let _second = warden(&new);
    machines.until(&is_well);
    assert!(is_first_directory_free(&machines));
}

#[test]
fn a_waiting_warden_leaves_its_own_log_for_no_other() {
    let machines = Machines::new(1);
    let warden = || start(command(&machines.file, "warden")).0;
    let mut first = warden();
    machines.put("job");
    let second = warden();
    let follows = |it: &(_, _)| matches!(it.1, Ok(admin::WardenReport::Follows));
    eventually(|| admin::wardens(&machines.site.pool).unwrap().into_iter().find(follows).map(drop));
    first.pause();
    drop(second);
    let _second = warden();
    drop(first);
    // A warden looks for a better directory each second.
    std::thread::sleep(Duration::from_secs(3));
    assert!(is_first_directory_free(&machines));
}

#[test]
fn a_waiting_warden_restarts_for_no_directory_that_it_would_not_take() {
    let machines = Machines::new(1);
    let [old, new] = [(); 2].map(|()| free_address(None).unwrap());
    let warden = |at: &str| command(&machines.file, &format!("warden --listen {at}"));
    let first = start(warden(&old)).0;
    machines.put("job");
    let second = start(warden(&new)).0;
    machines.until(&format!("health --warden {new}"));
    drop((second, first));
    let parent = machines.site.dir().join("state").read_dir().unwrap().next().unwrap().unwrap();
    fs::remove_dir_all(parent.path().join("warden-1")).unwrap();

    let (mut line, log) = (warden(&new), machines.site.dir().join("second.log"));
    line.stdout(fs::File::create(&log).unwrap());
    let _second = keelring_harness::Process::spawn(line).unwrap();
    let starts = || fs::read_to_string(&log).unwrap().matches("watching pool").count();
    eventually(|| (starts() > 0).then_some(()));
    // A warden looks for a better directory each second.
    std::thread::sleep(Duration::from_secs(3));
    assert_eq!(starts(), 1);
}

fn is_first_directory_free(machines: &Machines) -> bool {
    let parent = machines.site.dir().join("state").read_dir().unwrap().next().unwrap().unwrap();
    fs::File::open(parent.path().join("warden-0")).unwrap().try_lock().is_ok()
}

#[test]
fn a_log_that_is_copied_right_after_a_format_is_proved_by_the_new_region_too() {
    let mut machines = Machines::new(2);
    let warden = machines.lone_warden();
    let client = machines.client();
    let group = eventually(|| client.join_group("job", KEEP).ok());
    eventually(|| group.put_with(b"", b"rows", StoreOptions::default().with_copies(2)).ok());
    // The leader formats no region on another path by itself.
    machines.nodes[1].kill();
    let mut node = command(&machines.file, "memnode --server 1 --size 8MiB");
    node.arg("--region").arg(machines.site.region(2));
    let _node = start(node).0;
    succeeds(&machines.file, "format --server 1 --seats 16 --force");
    drop(warden);
    replace(&machines.log(), fs::read(machines.log()).unwrap());
    let _warden = machines.lone_warden();
    assert!(!machines.is_partly_lost("job") && !machines.is_partly_lost("later"));
}

#[test]
fn nodes_that_have_swapped_their_addresses_count_for_no_mark() {
    let mut machines = Machines::new(3);
    let _warden = machines.lone_warden();
    machines.put("job");
    machines.nodes.drain(1..).for_each(|mut node| node.kill());
    let mut swapped = machines.site.pool.clone();
    swapped.servers.swap(1, 2);
    swapped.save(&machines.file).unwrap();
    let _nodes = [1, 2].map(|server| machines.node(server));
    // The leader dials each server about twice a second.
    std::thread::sleep(Duration::from_secs(2));
    let options = Options::default().with_transfer_deadline(Duration::from_secs(2));
    let client = eventually(|| Client::connect(&swapped, options.clone()).ok());
    assert!(client.join_group("later", KEEP).is_err());
    fails(&machines.file, "doctor", "servers [1, 2]");
}
