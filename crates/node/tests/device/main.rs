//! Tests that need an RDMA device. `scripts/soft-roce` finds or emulates one, and runs them.
//! `scripts/test stand-in` runs them on the stand-in for a NIC.

mod cable;
mod ports;
mod process;
mod shortages;
mod stand_in;
mod stopped;

use std::net::{IpAddr, Ipv4Addr};

use std::ptr::NonNull;

use futures_util::future::join_all;
use keelring_conformance::channels::{open, transfer};
use keelring_conformance::{Fixture, KEY, REGION_LEN, connect, load, run, run_bare, work_list_of};
use keelring_node::{Config, Node};
use keelring_verbs::channel::{Class, Direction};
use keelring_verbs::handshake::{Hello, Purpose, ServerName, SessionId, introduce};
use keelring_verbs::ibverbs::RdmaFabric;
use keelring_verbs::memory::DeclaredRange;
use keelring_verbs::tcp::TcpFabric;
use keelring_verbs::{ConnectError, Fabric, Key, RdmaDevice, SILENCE_MAX};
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
        let folder = std::env::var_os("NODE_FOLDER").unwrap_or("/dev/shm".into());
        let directory = TempDir::new_in(folder).unwrap();
        let config = Config {
            listen: (ip.unwrap_or(Ipv4Addr::LOCALHOST.into()), 0).into(),
            keep_alive,
            never_restored: true,
            ..Config::new(directory.path().join("region"), REGION_LEN, KEY)
        };
        let mut fixture = Self { node: None, config, _directory: directory };
        fixture.resume();
        fixture
    }

    fn fabric(&self, key: Key) -> Box<dyn Fabric> {
        Box::new(RdmaFabric::new(self.config.listen.to_string(), key, RdmaDevice::default()))
    }

    fn stop(&mut self) {
        self.node = None;
    }

    fn resume(&mut self) {
        let ip = self.config.listen.ip();
        let device = device_with(|it| it.on_demand = std::env::var_os("NODE_ON_DEMAND").is_some());
        let node = Node::start_rdma(self.config.clone(), device, ip).unwrap();
        self.config.listen = node.address();
        self.node = Some(node);
    }
}

fn device_with(change: fn(&mut RdmaDevice)) -> RdmaDevice {
    let mut device = RdmaDevice::default();
    change(&mut device);
    device
}

mod conformance {
    keelring_conformance::conformance_tests!(super::RdmaFixture);
}

#[test]
fn only_an_orderly_stop_says_goodbye() {
    for is_orderly in [false, true] {
        let mut fixture = RdmaFixture::start(true);
        let (fabric, node) = (fixture.fabric(KEY), fixture.node.take().unwrap());
        run(async {
            let session = fabric.connect().await.unwrap();
            let stop =
                std::thread::spawn(move || if is_orderly { node.stop() } else { drop(node) });
            while load(&*session, 0).await.is_ok() {}
            assert_eq!(session.has_heard_goodbye(), is_orderly);
            stop.join().unwrap();
        });
    }
}

#[test]
fn an_unsuitable_client_is_told_the_remedy() {
    let fixture = RdmaFixture::start(true);
    let address = fixture.config.listen.to_string();
    let with = |change| Box::new(RdmaFabric::new(address.clone(), KEY, device_with(change)));
    let cases: [(Box<dyn Fabric>, _); 5] = [
        (with(|device| device.name = Some("absent".into())), "choose from"),
        (with(|device| device.port = 200), "lists its ports"),
        (with(|device| device.gid_index = Some(200)), "choose an index"),
        (with(|device| device.pkey_index = 2000), "no such pkey_index"),
        (Box::new(TcpFabric::new(address.clone(), KEY)), "another transport"),
    ];
    for (fabric, remedy) in cases {
        match run(fabric.connect()).err() {
            Some(ConnectError::Unsuitable(why)) => assert!(why.contains(remedy), "{why}"),
            other => panic!("expected {remedy:?}, got {other:?}"),
        }
    }
}

/// A stranger's relay could otherwise name a queue pair of its own.
#[test]
fn a_client_behind_a_relay_gets_no_session() {
    let node = RdmaFixture::start(true);
    let address = node.config.listen;
    let session = SessionId { fabric: 1, attempt: 1 };
    let server = ServerName { number: None, machine: 0, address };
    let outcome = run(async {
        let mut relay = tokio::net::TcpStream::connect(address).await.unwrap();
        let (keyring, hello) = (KEY.into(), Hello { purpose: Purpose::Rdma, session, server });
        tokio::time::timeout(20 * SILENCE_MAX, introduce(&mut relay, &keyring, hello))
            .await
            .unwrap()
    });
    assert!(outcome.unwrap_err().to_string().contains("without a relay"));
}

/// Registered memory is moved in place once it is pinned. Before that it goes through the bounce
/// buffer, as the bytes beside it always do.
#[test]
fn registered_and_other_memory_hold_the_same_bytes() {
    [false, true].into_iter().for_each(move_registered_and_other_memory);
}

fn move_registered_and_other_memory(keep_alive: bool) {
    const LEN: usize = 300_001;
    let fixture = RdmaFixture::start(keep_alive);
    let mut bytes = vec![0; 3 * LEN];
    // SAFETY: the registration drops before the bytes do, and after the transfers.
    let _registration =
        unsafe { DeclaredRange::new(NonNull::from(&mut bytes[..2 * LEN])) }.unwrap();
    run(async {
        let session = connect(&fixture).await;
        let mut channel = open(&*session, Class::Bulk);
        for round in 0..5 {
            bytes[..LEN].iter_mut().zip(round..).for_each(|(byte, at)| *byte = (at % 251) as u8);
            let directions = [Direction::Write, Direction::Read, Direction::Read];
            for (direction, part) in directions.into_iter().zip(bytes.chunks_mut(LEN)) {
                channel = transfer(channel, direction, 5, part).await.unwrap();
            }
            assert!(bytes.chunks(LEN).all(|part| *part == bytes[..LEN]));
            load(&*session, 0).await.unwrap();
            tokio::time::sleep(std::time::Duration::from_millis(50)).await;
        }
    });
}

#[test]
fn the_preflight_finds_a_sound_device_sound() {
    let fixture = RdmaFixture::start(true);
    let fabric = || RdmaFabric::new(fixture.config.listen.to_string(), KEY, RdmaDevice::default());
    let found = run_bare(fabric().preflight(fabric)).unwrap();
    println!("{found:?}");
    assert!(found.are_atomics_exact && found.is_revocation_enforced);
    assert_eq!(found.reordered_writes, 0);
    assert!(found.timeout.is_some_and(|timeout| timeout.as_millis() > 100));
    assert!(found.page_len >= 4096);
}

/// Each client tries until it gets in, as clients do after a node's restart.
#[test]
fn a_crowd_connects_at_once() {
    let fixture = RdmaFixture::start(false);
    run(async {
        let clients = (0..64).map(async |_| {
            let fabric = fixture.fabric(KEY);
            for _ in 0..5 {
                if let Ok(session) = fabric.connect().await {
                    session.post(work_list_of(|work| work.faa(0, 1))).await.unwrap();
                    return session;
                }
            }
            panic!("a client never got in");
        });
        let sessions = join_all(clients).await;
        assert_eq!(load(&*sessions[0], 0).await, Ok(64));
    });
}
