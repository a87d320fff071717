//! A TCP node that can accept nobody. This test has a process to itself, since it takes all files.

use std::fs::File;
use std::time::Duration;

use keelring_conformance::{KEY, REGION_LEN, load, run};
use keelring_node::{Config, Node};
use keelring_verbs::Fabric;
use keelring_verbs::handshake::{self, Hello, Purpose, ServerName, SessionId};
use keelring_verbs::tcp::TcpFabric;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::net::TcpStream;

#[test]
fn a_node_that_is_out_of_files_tells_its_old_sessions_that_it_is_behind() {
    let directory = tempfile::tempdir_in("/dev/shm").unwrap();
    let mut config = Config::new(directory.path().join("region"), REGION_LEN, KEY);
    config.listen = ([127, 0, 0, 1], 0).into();
    config.never_restored = true;
    let node = Node::start(config).unwrap();
    run(async {
        let old = TcpFabric::new(node.address().to_string(), KEY).connect().await.unwrap();
        let becomes = async |is_behind| {
            let mut in_a_row = 0;
            for _ in 0..1_000 {
                load(&*old, 0).await.unwrap();
                in_a_row = if old.is_node_behind() == is_behind { in_a_row + 1 } else { 0 };
                if in_a_row == if is_behind { 100 } else { 1 } {
                    return true;
                }
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
            false
        };
        let limit = getrlimit(Resource::Nofile);
        setrlimit(Resource::Nofile, Rlimit { current: Some(512), ..limit }).unwrap();
        let mut hoard: Vec<_> = std::iter::from_fn(|| File::open("/dev/null").ok()).collect();
        hoard.pop();
        let mut newcomer = TcpStream::connect(node.address()).await.unwrap();
        let hello = Hello {
            purpose: Purpose::TcpControl,
            session: SessionId { fabric: 1, attempt: 1 },
            server: ServerName { number: None, machine: 0, address: node.address() },
        };
        handshake::prove(&mut newcomer, &KEY.into(), hello).await.unwrap();
        assert!(becomes(true).await);
        drop(hoard);
        assert!(becomes(false).await);
    });
}
