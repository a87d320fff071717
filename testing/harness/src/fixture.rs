//! A pool of memory nodes inside the test's own process.

use std::net::TcpStream;
use std::time::{Duration, Instant};

use keelring::admin::{self, Audit, Format, Geometry};
use keelring::{Client, Error, Intercept, Options, Page, Pool, Transport};
use keelring_node::{Config, Node};

use crate::{Launcher, Relay, Site, Warden, drop_pleas_while};

/// Longer than anything should take, even on a busy machine.
pub const TIMEOUT: Duration = Duration::from_secs(30);

/// The default geometry with the shortest lease, for a test in which a client is silent.
pub fn short_leased(pages: u32) -> Geometry {
    Geometry::new(pages).with_lease(Duration::from_secs(4))
}

/// A running pool.
#[derive(Debug)]
pub struct Fixture {
    /// The pool, as clients connect to it.
    pub pool: Pool,
    /// The shape of each server.
    pub geometry: Geometry,
    /// The warden that [`with_warden`](Self::with_warden) has started.
    pub warden: Option<Warden>,
    nodes: Launcher<Node>,
}

impl Fixture {
    /// A pool that is not formatted.
    pub fn blank(servers: usize, geometry: Geometry) -> Fixture {
        let bytes = geometry.metadata_len() * servers as u64;
        let site = Site::new("test", servers, &[], Transport::Tcp, bytes).unwrap();
        let nodes = Launcher::start(site, move |site, server| {
            let config =
                Config::new(site.region(server), geometry.region_len(), site.pool.key.clone());
            let listen = site.pool.servers[server].parse()?;
            let ends_with_pod = Some(crate::NEW_POD.into());
            Ok(Node::start(Config {
                threads: 1,
                listen,
                never_restored: true,
                ends_with_pod,
                ..config
            })?)
        });
        let nodes = nodes.unwrap();
        Fixture { pool: nodes.pool.clone(), geometry, warden: None, nodes }
    }

    /// A formatted pool whose warden has stopped. [`Warden::start`] starts it again.
    pub fn new(servers: usize, geometry: Geometry) -> Fixture {
        let mut fixture = Fixture::with_warden(servers, geometry);
        fixture.warden = None;
        fixture
    }

    /// A formatted pool with a warden, as formats, groups, commands and reclaims need.
    pub fn with_warden(servers: usize, geometry: Geometry) -> Fixture {
        let mut fixture = Fixture::blank(servers, geometry);
        fixture.warden = Some(Warden::start(&fixture.pool));
        (0..servers).for_each(|server| fixture.format(server, false).unwrap());
        await_adoption(&fixture.pool);
        fixture
    }

    /// The same pool with its warden running again.
    pub fn governed(mut self) -> Fixture {
        self.warden = Some(Warden::start(&self.pool));
        crate::await_wardens(&self.pool, 1).unwrap();
        self
    }

    /// The directory under which its warden keeps its log.
    pub fn state_dir(&self) -> std::path::PathBuf {
        self.nodes.state_dir()
    }

    /// The file that has a server's memory.
    pub fn region(&self, server: usize) -> std::path::PathBuf {
        self.nodes.region(server)
    }

    /// Formats a server with shuffled ids. If no warden is running, one runs just for this.
    pub fn format(&self, server: usize, force: bool) -> keelring::Result<()> {
        let is_governed =
            self.pool.wardens.addresses.iter().any(|it| TcpStream::connect(it).is_ok());
        let _warden = (!is_governed).then(|| Warden::start(&self.pool));
        admin::format(
            &self.pool,
            server,
            &Format { geometry: self.geometry, shuffle: Some(1), force },
        )
    }

    /// A client whose deadline is [`TIMEOUT`].
    pub fn client(&self) -> Client {
        Client::connect(&self.pool, Options::default().with_deadline(TIMEOUT)).unwrap()
    }

    /// A client that reaches the first server through a relay. It never pleads, so the relay decides about its lease.
    pub fn relayed_client(&self, intercept: Option<Intercept>) -> (Relay, Client) {
        let (relay, pool) = self.relayed_pool();
        let options = Options::default().with_deadline(TIMEOUT).with_intercept(intercept);
        let options = options.with_plea_intercept(Some(drop_pleas_while(|| true)));
        (relay, Client::connect(&pool, options).unwrap())
    }

    /// The pool of such a client.
    pub fn relayed_pool(&self) -> (Relay, Pool) {
        // Tests count the relay's connections, and a client dials twice if the node's answer takes
        // longer than the node has run. So young a node would lend nothing yet anyway.
        let uptime = admin::greet(&self.pool, 0).unwrap().uptime;
        std::thread::sleep(Duration::from_millis(700).saturating_sub(uptime));
        let (relay, mut pool) = (Relay::start(&self.pool.servers[0]), self.pool.clone());
        pool.servers[0] = relay.address().into();
        (relay, pool)
    }

    /// Ends a server's node. Its region stays.
    pub fn stop(&mut self, server: usize) {
        self.nodes.stop(server);
    }

    /// Has a server's node say goodbye, and end.
    pub fn stop_with_goodbye(&mut self, server: usize) {
        self.nodes.take(server).unwrap().stop();
    }

    /// Starts a server's node again.
    pub fn restart(&mut self, server: usize) {
        self.nodes.restart(server).unwrap();
    }

    /// Audits a server.
    pub fn audit(&self, server: usize) -> Audit {
        admin::audit(&self.pool, server).unwrap()
    }

    /// Panics unless every page is in the ring.
    pub fn assert_all_free(&self) {
        for audit in (0..self.pool.servers.len()).map(|server| self.audit(server)) {
            assert!(audit.quiet && audit.is_sound(), "{audit:?}");
            assert_eq!(audit.free, audit.pages);
        }
    }
}

/// Waits until every server has the wardens' map.
pub fn await_adoption(pool: &Pool) {
    eventually(|| admin::configuration(pool).ok().filter(crate::warden::is_published));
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

/// Repeats an attempt until it gives a result, and panics after [`TIMEOUT`].
#[track_caller]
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
