//! Tests that need an RDMA device. `scripts/soft-roce` finds or emulates one, and runs them.

mod cable;
mod stopped;

use std::net::{IpAddr, Ipv4Addr};

use futures_util::future::join_all;
use keelring_node::{Config, Node};
use keelring_rdma::{Device, RdmaFabric, start_node};
use keelring_verbs::Queue::Control;
use keelring_verbs::conformance::{Fixture, KEY, REGION_LEN, load, run, work_list_of};
use keelring_verbs::tcp::TcpFabric;
use keelring_verbs::{ConnectError, Fabric, Key};
use tempfile::TempDir;

struct RdmaFixture {
    node: Option<Node>,
    config: Config,
    _directory: TempDir,
}

impl Fixture for RdmaFixture {
    /// The node listens on `$NODE_IP`, which also chooses both ends' devices.
    fn start(keep_alive: bool) -> Self {
        let ip = std::env::var("NODE_IP").map(|ip| ip.parse::<IpAddr>().unwrap());
        let directory = TempDir::new().unwrap();
        let config = Config {
            listen: (ip.unwrap_or(Ipv4Addr::LOCALHOST.into()), 0).into(),
            keep_alive,
            ..Config::new(directory.path().join("region"), REGION_LEN, KEY)
        };
        let mut fixture = Self { node: None, config, _directory: directory };
        fixture.resume();
        fixture
    }

    fn fabric(&self, key: Key) -> Box<dyn Fabric> {
        Box::new(RdmaFabric::new(self.config.listen.to_string(), key, Device::default()))
    }

    fn stop(&mut self) {
        self.node = None;
    }

    fn resume(&mut self) {
        let ip = self.config.listen.ip();
        let node = start_node(self.config.clone(), Device::default(), ip).unwrap();
        self.config.listen = node.address();
        self.node = Some(node);
    }
}

mod conformance {
    keelring_verbs::conformance_tests!(super::RdmaFixture);
}

#[test]
fn an_unsuitable_client_is_told_the_remedy() {
    let fixture = RdmaFixture::start(true);
    let address = fixture.config.listen.to_string();
    let with = |device| Box::new(RdmaFabric::new(address.clone(), KEY, device));
    let cases: [(Box<dyn Fabric>, _); 4] = [
        (with(Device { name: Some("absent".into()), ..Device::default() }), "choose from"),
        (with(Device { port: 200, ..Device::default() }), "lists its ports"),
        (with(Device { gid_index: Some(200), ..Device::default() }), "choose an index"),
        (Box::new(TcpFabric::new(address.clone(), KEY)), "another transport"),
    ];
    for (fabric, remedy) in cases {
        match run(fabric.connect()).err() {
            Some(ConnectError::Unsuitable(why)) => assert!(why.contains(remedy), "{why}"),
            other => panic!("expected {remedy:?}, got {other:?}"),
        }
    }
}

/// Each tries until it gets in, as clients do after a node's restart.
#[test]
fn a_crowd_connects_at_once() {
    let fixture = RdmaFixture::start(false);
    run(async {
        let clients = (0..64).map(async |_| {
            let fabric = fixture.fabric(KEY);
            for _ in 0..5 {
                if let Ok(session) = fabric.connect().await {
                    session.post(Control, work_list_of(|work| work.faa(0, 1))).await.unwrap();
                    return session;
                }
            }
            panic!("a client never got in");
        });
        let sessions = join_all(clients).await;
        assert_eq!(load(&*sessions[0], Control, 0).await, Ok(64));
    });
}
