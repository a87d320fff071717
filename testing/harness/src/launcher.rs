//! A pool's memory nodes on this machine.

use std::net::IpAddr;
use std::path::{Path, PathBuf};

use anyhow::Result;
use keelring::{Key, Pool, Transport};
use keelring_node::local::{PAGE_ROOM, Scratch, free_address};
use keelring_protocol::council::WardenList;

/// Where a pool's nodes and wardens listen, and where their files are.
#[derive(Debug)]
pub struct Site {
    /// The pool.
    pub pool: Pool,
    scratch: Scratch,
}

impl Site {
    /// Chooses the addresses, and writes the pool file in a new directory that has room for
    /// `bytes` and for the pages that get written.
    /// The servers take turns to listen on `hosts`, or on loopback if there are none. The pool lists one warden.
    /// The variable `KEELRING_TEST_TLS` sets its `tls`, so that any test or benchmark can run with `true` or `false`.
    pub fn new(
        name: &str,
        servers: usize,
        hosts: &[IpAddr],
        transport: Transport,
        bytes: u64,
    ) -> Result<Site> {
        let mut hosts = hosts.iter().copied().cycle();
        let addresses = (0..servers).map(|_| free_address(hosts.next()));
        let mut pool = Pool::new(name, addresses.collect::<Result<_, _>>()?);
        pool.transport = transport;
        pool.operator_key = Some(Key::generate());
        pool.tls = std::env::var("KEELRING_TEST_TLS").ok().map(|it| it.parse()).transpose()?;
        let mut site = Site { pool, scratch: Scratch::new(bytes + PAGE_ROOM)? };
        (0..servers).try_for_each(|at| site.scratch.allow_region(&format!("server-{at}")))?;
        site.with_wardens(1)
    }

    /// The same site with so many wardens listed, each at a free address.
    pub fn with_wardens(self, count: usize) -> Result<Site> {
        self.with_wardens_at((0..count).map(|_| free_address(None)).collect::<Result<_, _>>()?)
    }

    /// The same site with these wardens listed.
    pub fn with_wardens_at(mut self, addresses: Vec<String>) -> Result<Site> {
        self.pool.wardens = WardenList::new(addresses);
        self.pool.save(self.pool_file())?;
        crate::warden::note_state_dir(&self.pool, self.state_dir());
        Ok(self)
    }

    /// The directory under which the pool's wardens keep their logs. Give a process this as its `STATE_DIRECTORY`.
    pub fn state_dir(&self) -> PathBuf {
        self.dir().join("state")
    }

    /// The directory of the pool's files. It goes when this is dropped, or when we die.
    pub fn dir(&self) -> &Path {
        self.scratch.path()
    }

    /// The pool file.
    pub fn pool_file(&self) -> PathBuf {
        self.dir().join("pool.toml")
    }

    /// The file that holds a server's memory.
    pub fn region(&self, server: usize) -> PathBuf {
        self.dir().join(format!("server-{server}"))
    }
}

/// Starts one server's node, and waits until it listens. Dropping the result must end the node.
type StartNode<N> = Box<dyn Fn(&Site, usize) -> Result<N> + Send + Sync>;

/// The running nodes of a [`Site`], which this dereferences to.
pub struct Launcher<N> {
    // The nodes are dropped before their files.
    nodes: Vec<Option<N>>,
    start_node: StartNode<N>,
    site: Site,
}

impl<N> Launcher<N> {
    /// Starts every node. It formats none.
    pub fn start(
        site: Site,
        start_node: impl Fn(&Site, usize) -> Result<N> + Send + Sync + 'static,
    ) -> Result<Self> {
        let nodes = (0..site.pool.servers.len()).map(|server| start_node(&site, server).map(Some));
        Ok(Self { nodes: nodes.collect::<Result<_>>()?, start_node: Box::new(start_node), site })
    }

    /// A server's node, unless it is stopped.
    pub fn node(&mut self, server: usize) -> Option<&mut N> {
        self.nodes[server].as_mut()
    }

    /// Ends a server's node, and waits until it is gone. Its region stays.
    pub fn stop(&mut self, server: usize) {
        self.nodes[server] = None;
    }

    /// Hands a server's node over, if it is running.
    pub fn take(&mut self, server: usize) -> Option<N> {
        self.nodes[server].take()
    }

    /// Starts a server's node on its old address and region, after stopping any earlier node.
    pub fn restart(&mut self, server: usize) -> Result<&mut N> {
        self.stop(server);
        Ok(self.nodes[server].insert((self.start_node)(&self.site, server)?))
    }
}

impl<N> std::ops::Deref for Launcher<N> {
    type Target = Site;

    fn deref(&self) -> &Site {
        &self.site
    }
}

impl<N> std::fmt::Debug for Launcher<N> {
    fn fmt(&self, out: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.site.fmt(out)
    }
}
