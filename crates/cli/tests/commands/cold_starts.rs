//! Wardens that all restart: on which directory, and with how much trust in it.

mod recovery;

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use keelring::{Client, Error, Options, ParcelError, StoreOptions, Transport, admin};
use keelring_harness::{NEW_POD, Process, Site, free_address};

use crate::fixture::{await_wait, command, eventually, fails, format, start, succeeds, warden};

const KEEP: Duration = Duration::from_secs(600);

/// A formatted pool whose nodes can reboot.
struct Machines {
    nodes: Vec<Process>,
    site: Site,
    file: PathBuf,
    size: &'static str,
}

impl Machines {
    fn new(servers: usize) -> Machines {
        let machines = Machines::blank(servers, 1, "8MiB");
        format(&machines.file, "format --seats 16");
        machines
    }

    fn blank(servers: usize, wardens: usize, size: &'static str) -> Machines {
        let site = Site::new("tide", servers, &[], Transport::Tcp, 0).unwrap();
        let site = site.with_wardens(wardens).unwrap();
        let mut machines = Machines { nodes: Vec::new(), file: site.pool_file(), site, size };
        machines.nodes = (0..servers).map(|server| machines.node(server)).collect();
        machines
    }

    fn node(&self, server: usize) -> Process {
        let size = self.size;
        let line = format!("memnode --server {server} --size {size} --ends-with-pod {NEW_POD}");
        let mut node = command(&self.file, &line);
        node.arg("--region").arg(self.site.region(server));
        start(node).0
    }

    fn reboot(&mut self, server: usize) {
        self.nodes[server].kill();
        fs::remove_file(self.site.region(server)).unwrap();
        self.nodes[server] = self.node(server);
    }

    fn lone_warden(&self) -> Process {
        warden(&self.file)
    }

    fn log(&self) -> PathBuf {
        crate::wardens::log(&self.file)
    }

    /// Sees that the wardens decide nothing for this reason, and has them rebuild their log.
    #[track_caller]
    fn recover_from(&self, reason: &str) {
        await_wait(&self.site.pool, reason);
        fails(&self.file, "doctor", "keelring recover");
        succeeds(&self.file, "recover");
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

/// Puts another file with these bytes in the place of `log`.
fn replace(log: &Path, bytes: Vec<u8>) {
    fs::remove_file(log).and_then(|()| fs::write(log, bytes)).unwrap();
}

/// Makes a group after a backup of the log, cuts the power, and lets `restore` use that backup.
/// It says whether the warden can notice that.
fn after_a_power_cut(restore: impl Fn(&Path, Vec<u8>) -> bool) -> (Process, Machines) {
    let mut machines = Machines::new(1);
    let mut warden = machines.lone_warden();
    machines.put("earlier");
    warden.pause();
    let backup = fs::read(machines.log()).unwrap();
    warden.resume();
    machines.put("job");
    drop(warden);
    machines.reboot(0);
    let is_doubted = restore(&machines.log(), backup);
    let warden = machines.lone_warden();
    if is_doubted {
        machines.recover_from("their disks may be old");
    }
    eventually(|| admin::geometry(&machines.site.pool, 0).ok());
    (warden, machines)
}

#[test]
fn a_job_hears_of_a_loss_that_a_restored_log_has_forgotten() {
    let (_warden, machines) = after_a_power_cut(|log, backup| {
        replace(log, backup);
        true
    });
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
        keeps_attributes.get()
    });
    assert_eq!(machines.is_partly_lost("job"), keeps_attributes.get());
}

#[test]
fn a_plain_power_cut_flags_no_new_group() {
    let (_warden, machines) = after_a_power_cut(|_, _| false);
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
    let address = machines.site.pool.wardens.addresses.first().unwrap().clone();
    let mut warden = machines.lone_warden();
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
    let _warden = machines.lone_warden();
    eventually(|| admin::troubles(&machines.site.pool).ok()?.wait);
    for line in ["doctor", &format!("health --warden {address}")] {
        fails(&machines.file, line, "[1] may know more");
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
    await_wait(&machines.site.pool, "keelring recover");
    fails(&machines.file, "recover", "server 1");
    added.resume();
    machines.recover_from("keelring recover");
    let client = machines.client();
    let group = eventually(|| client.join_group("job", KEEP).ok());
    assert_eq!(admin::decided_settings(&machines.site.pool).unwrap().members().count(), 2);
    assert!(group.list().map_or(true, |parcels| parcels.len() == 1));
}

#[test]
fn a_server_that_only_the_pool_file_names_shows_that_the_log_is_old() {
    let mut machines = Machines::new(1);
    let _added = forget_an_addition(&mut machines);
    let _warden = machines.lone_warden();
    machines.recover_from("[1] know of decisions");
}

#[test]
fn a_recovery_keeps_the_servers_that_only_the_operators_file_names() {
    let mut machines = Machines::new(1);
    let (_added, _, older) = forget_an_addition(&mut machines);
    let _warden = warden(&older);
    machines.recover_from("their disks may be old");
    let settings = eventually(|| admin::decided_settings(&machines.site.pool).ok());
    assert_eq!(settings.members().count(), 2);
}

#[test]
fn adding_a_server_that_the_wardens_have_forgotten_destroys_no_parcel() {
    let mut machines = Machines::new(1);
    let (_added, address, older) = forget_an_addition(&mut machines);
    machines.file = older;
    let _warden = machines.lone_warden();
    machines.recover_from("their disks may be old");
    eventually(|| admin::geometry(&machines.site.pool, 0).ok());
    machines.until("limit 1000");
    fails(&machines.file, &format!("server add {address}"), "--force");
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
