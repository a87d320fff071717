//! A TCP node whose channels have all the files that they may have. This test has a process to itself,
//! since it lowers the limit on files.

use std::time::Duration;

use keelring_conformance::{KEY, REGION_LEN, run};
use keelring_node::{Config, Node};
use keelring_verbs::channel::Class;
use keelring_verbs::tcp::TcpFabric;
use keelring_verbs::{Fabric, KEEP_ALIVE};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

const FILES: u64 = 160;

#[test]
fn idle_channels_keep_no_new_one_out() {
    let directory = tempfile::tempdir_in("/dev/shm").unwrap();
    let config = Config::new(directory.path().join("region"), REGION_LEN, KEY);
    let listen = ([127, 0, 0, 1], 0).into();
    let config = Config { listen, never_restored: true, keep_alive: false, threads: 1, ..config };
    let node = Node::start(config).unwrap();
    let limit = Rlimit { current: Some(FILES), ..getrlimit(Resource::Nofile) };
    setrlimit(Resource::Nofile, limit).unwrap();
    run(async {
        let mut sessions = Vec::new();
        for _ in 0..4 {
            sessions.push(TcpFabric::new(node.address().to_string(), KEY).connect().await.unwrap());
        }
        let open = |session: usize, class| {
            let mut channel = sessions[session].channels().unwrap().open(class).unwrap();
            while !channel.is_connected() {
                channel.poll().expect("the node has refused a channel");
                std::thread::yield_now();
            }
            channel
        };
        let _idle = Vec::from_iter((0..FILES as usize / 4).map(|at| open(at % 4, Class::Small)));
        let _first_of_its_class = open(0, Class::Bulk);
        std::thread::sleep(KEEP_ALIVE + Duration::from_millis(300));
        let _one_more = open(0, Class::Small);
    });
}
