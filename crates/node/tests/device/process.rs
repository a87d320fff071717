//! Nodes and clients in copies of this program, so that a test can stop them or reset their devices.

use std::io::{BufRead, BufReader, Read};
use std::process::{Child, Command, Stdio};

use keelring_conformance::{Fixture, KEY};
use keelring_verbs::RdmaDevice;
use keelring_verbs::ibverbs::RdmaFabric;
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
