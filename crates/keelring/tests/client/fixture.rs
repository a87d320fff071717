//! A pool of memory nodes inside the test's own process.

use std::time::{Duration, Instant};

use keelring::admin::{self, Audit, Format, Geometry};
use keelring::{Client, Error, Options, Page, Pool};
use keelring_node::{Config, Node};

/// Longer than anything should take, even on a busy machine.
pub const TIMEOUT: Duration = Duration::from_secs(30);

pub struct Fixture {
    pub pool: Pool,
    pub geometry: Geometry,
    configs: Vec<Config>,
    nodes: Vec<Option<Node>>,
    _folder: tempfile::TempDir,
}

impl Fixture {
    pub fn blank(servers: usize, geometry: Geometry) -> Fixture {
        let folder = tempfile::tempdir().unwrap();
        let mut pool = Pool::new("test", Vec::new());
        let (mut configs, mut nodes) = (Vec::new(), Vec::new());
        for server in 0..servers {
            let path = folder.path().join(server.to_string());
            let config = Config::new(path, geometry.region_len(), pool.key.clone());
            // An address of its own, so that no other test can take its port while it is stopped.
            let host = [127, fastrand::u8(1..), fastrand::u8(..), fastrand::u8(1..255)];
            let config = Config { threads: 1, listen: (host, 0).into(), ..config };
            let node = Node::start(config.clone()).unwrap();
            pool.servers.push(node.address().to_string());
            configs.push(Config { listen: node.address(), ..config });
            nodes.push(Some(node));
        }
        Fixture { pool, geometry, configs, nodes, _folder: folder }
    }

    pub fn new(servers: usize, geometry: Geometry) -> Fixture {
        let fixture = Fixture::blank(servers, geometry);
        (0..servers).for_each(|server| fixture.format(server, false).unwrap());
        fixture
    }

    pub fn format(&self, server: usize, force: bool) -> keelring::Result<()> {
        admin::format(
            &self.pool,
            server,
            &Format { geometry: self.geometry, shuffle: Some(1), force },
        )
    }

    pub fn client(&self) -> Client {
        Client::connect(&self.pool, Options::default().with_deadline(TIMEOUT)).unwrap()
    }

    pub fn stop(&mut self, server: usize) {
        self.nodes[server] = None;
    }

    pub fn restart(&mut self, server: usize) {
        self.nodes[server] = Some(Node::start(self.configs[server].clone()).unwrap());
    }

    pub fn audit(&self, server: usize) -> Audit {
        admin::audit(&self.pool, server).unwrap()
    }

    pub fn assert_all_free(&self) {
        for audit in (0..self.pool.servers.len()).map(|server| self.audit(server)) {
            assert!(audit.quiet && audit.is_sound(), "{audit:?}");
            assert_eq!(audit.free, audit.pages);
        }
    }
}

/// Grabs until the pool is empty.
pub fn drain(client: &Client) -> Vec<Page> {
    let mut pages = Vec::new();
    eventually(|| {
        loop {
            match client.grab_up_to(10_000, TIMEOUT, &mut pages) {
                Ok(_) => {}
                Err(error) => return matches!(error, Error::Empty).then_some(()),
            }
        }
    });
    pages
}

pub fn eventually<T>(mut attempt: impl FnMut() -> Option<T>) -> T {
    let until = Instant::now() + TIMEOUT;
    loop {
        if let Some(outcome) = attempt() {
            return outcome;
        }
        assert!(Instant::now() < until, "it never happened");
        std::thread::sleep(Duration::from_millis(10));
    }
}
