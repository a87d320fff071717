//! Nodes and clients in copies of this program, so that a test can stop them or reset their devices.

use std::fs::File;
use std::io::{BufRead, BufReader, Read};
use std::mem::ManuallyDrop;
use std::path::PathBuf;
use std::process::{Child, Command, Stdio};

use keelring_conformance::{Fixture, KEY};
use keelring_verbs::RdmaDevice;
use keelring_verbs::ibverbs::RdmaFabric;
use rustix::fs::{FallocateFlags, MemfdFlags, fallocate, memfd_create};
use rustix::process::{Pid, Signal, WaitOptions, kill_process, waitpid};

use super::RdmaFixture;

/// A copy of this program that runs one ignored test. The drop waits for that test to end.
pub struct Process(Child);

impl Process {
    /// Gives the process, and the first line that it prints to standard error.
    pub fn start(body: &str, environment: &[(&str, &str)]) -> (Self, String) {
        let mut child = Command::new(std::env::current_exe().unwrap())
            .args(["--ignored", "--nocapture", "--exact", body])
            .envs(environment.iter().copied())
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::piped())
            .spawn()
            .unwrap();
        let said = BufReader::new(child.stderr.as_mut().unwrap()).lines().next();
        (Self(child), said.unwrap().unwrap())
    }

    pub fn id(&self) -> u32 {
        self.0.id()
    }

    /// Returns once all of its threads have stopped.
    pub fn stop(&self) {
        let pid = Pid::from_child(&self.0);
        kill_process(pid, Signal::STOP).unwrap();
        assert!(waitpid(Some(pid), WaitOptions::UNTRACED).unwrap().unwrap().1.stopped());
    }

    pub fn resume(&self) {
        kill_process(Pid::from_child(&self.0), Signal::CONT).unwrap();
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.resume();
        // Waiting closes its input, which is a node's sign to leave.
        let status = self.0.wait().unwrap();
        assert!(status.success() || std::thread::panicking(), "a child ended with {status}");
    }
}

pub struct NodeProcess {
    pub process: Process,
    pub address: String,
}

#[test]
#[ignore = "the body of a NodeProcess"]
fn node() {
    let Ok(keep_alive) = std::env::var("NODE_KEEP_ALIVE") else { return };
    let fixture = RdmaFixture::start(keep_alive.parse().unwrap());
    eprintln!("{}", fixture.config.listen);
    std::io::stdin().read_to_end(&mut Vec::new()).unwrap();
}

/// Stands for a device that is slow to close. The lock on one of the probes lasts until it has closed, in whichever
/// order Linux releases these files.
fn slow_device(probes: [PathBuf; 2]) -> [File; 3] {
    let lock = |path| File::create(path).inspect(|file| file.lock().unwrap()).unwrap();
    let first = lock(&probes[0]);
    let memory = File::from(memfd_create("slow", MemfdFlags::CLOEXEC).unwrap());
    fallocate(&memory, FallocateFlags::empty(), 0, 128 << 20).unwrap();
    [first, memory, lock(&probes[1])]
}

#[test]
#[ignore = "the body of a node that is killed"]
fn node_between_slow_devices() {
    let Some(probes) = std::env::var_os("NODE_PROBES").map(PathBuf::from) else { return };
    let _earlier = slow_device(["0", "1"].map(|name| probes.join(name)));
    let fixture = RdmaFixture::start(true);
    let _later = slow_device(["2", "3"].map(|name| probes.join(name)));
    eprintln!("{}", fixture.config.region_path.display());
    std::io::stdin().read_to_end(&mut Vec::new()).unwrap();
}

#[test]
fn a_killed_nodes_region_stays_locked_until_its_device_has_closed() {
    let folder = tempfile::tempdir_in("/dev/shm").unwrap();
    let environment =
        ["NODE_PROBES", "NODE_FOLDER"].map(|name| (name, folder.path().to_str().unwrap()));
    let (node, region) = Process::start("process::node_between_slow_devices", &environment);
    let (mut node, region) = (ManuallyDrop::new(node), File::open(region).unwrap());
    node.0.kill().unwrap();
    region.lock().unwrap();
    let is_free = |name| File::open(folder.path().join(name)).unwrap().try_lock().is_ok();
    let are_free = ["0", "1", "2", "3"].map(is_free);
    node.0.wait().unwrap();
    assert_eq!(are_free, [true; 4]);
}

impl NodeProcess {
    pub fn start(keep_alive: bool) -> Self {
        Self::with(&[("NODE_KEEP_ALIVE", &keep_alive.to_string())])
    }

    pub fn with(environment: &[(&str, &str)]) -> Self {
        let (process, address) = Process::start("process::node", environment);
        Self { process, address }
    }

    pub fn fabric(&self) -> RdmaFabric {
        RdmaFabric::new(self.address.clone(), KEY, RdmaDevice::default())
    }
}
