//! A node whose process stands still while its device goes on.

use std::io::{BufRead, BufReader, Read};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use keelring_rdma::{Device, RdmaFabric};
use keelring_verbs::Queue::{Control, Data};
use keelring_verbs::conformance::{Fixture, KEY, load, run, store};
use keelring_verbs::{ConnectError, Fabric, KEEP_ALIVE};
use rustix::process::{Pid, Signal, WaitOptions, kill_process, waitpid};
use tokio::time::sleep;

use super::RdmaFixture;

/// A node in a copy of this program.
struct NodeProcess {
    child: Child,
    address: String,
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
    fn start(keep_alive: bool) -> Self {
        let mut child = Command::new(std::env::current_exe().unwrap())
            .args(["--ignored", "--nocapture", "--exact", "stopped::node"])
            .env("NODE_KEEP_ALIVE", keep_alive.to_string())
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::piped())
            .spawn()
            .unwrap();
        let said = BufReader::new(child.stderr.as_mut().unwrap()).lines().next();
        Self { address: said.unwrap().unwrap(), child }
    }

    fn fabric(&self) -> RdmaFabric {
        RdmaFabric::new(self.address.clone(), KEY, Device::default())
    }

    /// Returns once all of its threads have stopped.
    fn stop(&self) {
        let pid = Pid::from_child(&self.child);
        kill_process(pid, Signal::STOP).unwrap();
        assert!(waitpid(Some(pid), WaitOptions::UNTRACED).unwrap().unwrap().1.stopped());
    }

    fn resume(&self) {
        kill_process(Pid::from_child(&self.child), Signal::CONT).unwrap();
    }
}

impl Drop for NodeProcess {
    fn drop(&mut self) {
        self.resume();
        // Waiting closes its input, which is its sign to leave.
        self.child.wait().unwrap();
    }
}

#[test]
fn without_the_keep_alive_only_new_sessions_need_the_node() {
    let node = NodeProcess::start(false);
    run(async {
        let session = node.fabric().connect().await.unwrap();
        node.stop();
        assert!(matches!(node.fabric().connect().await, Err(ConnectError::Unreachable(_))));
        for round in 1..=10 {
            sleep(KEEP_ALIVE / 6).await;
            session.post(Data, store(0, round)).await.unwrap();
            assert_eq!(load(&*session, Control, 0).await, Ok(round));
        }
    });
}

/// The node cannot end the session of a client that froze, so no other client may get as far as
/// reclaiming that one's seat. That would be a second after the session fell due, at the earliest.
#[test]
fn with_the_keep_alive_nobody_gets_past_an_overdue_session() {
    let node = NodeProcess::start(true);
    run(async {
        let frozen = node.fabric().connect().await.unwrap();
        let due = Instant::now() + KEEP_ALIVE;
        let reclaimer = node.fabric().connect().await.unwrap();
        while Instant::now() + Duration::from_millis(300) < due {
            load(&*reclaimer, Control, 0).await.unwrap();
            sleep(Duration::from_millis(50)).await;
        }
        node.stop();
        sleep(due + Duration::from_millis(500) - Instant::now()).await;
        assert!(reclaimer.post(Control, store(0, 1)).await.is_err());

        node.resume();
        let later = node.fabric().connect().await.unwrap();
        assert!(frozen.post(Data, store(0, 2)).await.is_err());
        assert_eq!(load(&*later, Control, 0).await, Ok(0));
    });
}
