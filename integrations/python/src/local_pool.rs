//! `keelring.LocalPool`

use std::net::SocketAddr;
use std::path::PathBuf;

use keelring::admin::{self, Format, Geometry};
use keelring::{Error, Invalid, Options, PAGE_SIZE, Pool, Warden};
use keelring_node::{Config, Node};
use pyo3::prelude::*;
use pyo3::types::{PyDict, PyTuple};
use tempfile::TempDir;

use crate::client::Client;
use crate::convert::report;
use crate::error::{InvalidError, Result};
use crate::handle::Handle;

/// A whole pool on threads of this process, for a notebook or a test.
#[pyclass(frozen, module = "keelring")]
pub struct LocalPool {
    /// The file that other processes of this machine connect with.
    #[pyo3(get)]
    pool_file: PathBuf,
    running: Handle<Running>,
}

struct Running {
    /// Comes first, so that it stops before the servers that it watches.
    _warden: Warden,
    /// The memory nodes in the pool's order. A stopped one is `None`.
    nodes: Vec<Option<Node>>,
    pool: Pool,
    geometry: Geometry,
    /// Holds the pool file.
    folder: TempDir,
}

impl Running {
    fn start(servers: usize, geometry: Geometry) -> Result<Running> {
        geometry.check().map_err(|why| Error::from(Invalid::Geometry(why)))?;
        let (mut pool, mut nodes) = (Pool::new("local", Vec::new()), Vec::new());
        for _ in 0..servers {
            let node = start_node(&pool, geometry, None)?;
            pool.servers.push(node.address().to_string());
            nodes.push(Some(node));
        }
        (0..servers).try_for_each(|server| format(&pool, server, geometry))?;
        let _warden = Warden::start(&pool, Options::default())?;
        let folder = tempfile::Builder::new().prefix("keelring-").tempdir()?;
        let running = Running { _warden, nodes, pool, geometry, folder };
        running.pool.save(running.pool_file())?;
        Ok(running)
    }

    fn pool_file(&self) -> PathBuf {
        self.folder.path().join("pool.toml")
    }

    fn stop(&mut self, server: usize) -> Result<()> {
        let missing = Invalid::NoSuchServer { server, servers: (0..self.nodes.len()).collect() };
        *self.nodes.get_mut(server).ok_or(Error::from(missing))? = None;
        Ok(())
    }
}

/// Starts a blank memory node. Its region is unlinked as soon as the node has mapped it, so the
/// memory is released however this process ends.
fn start_node(pool: &Pool, geometry: Geometry, listen: Option<SocketAddr>) -> Result<Node> {
    let folder = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir())?;
    let config = Config::new(folder.path().join("region"), geometry.region_len(), pool.key.clone());
    Ok(Node::start(Config { listen: listen.unwrap_or(config.listen), ..config })?)
}

fn format(pool: &Pool, server: usize, geometry: Geometry) -> Result<()> {
    // Other servers may be stopped, and the region is new, so nothing is lost by force.
    Ok(admin::format(pool, server, &Format { geometry, shuffle: None, force: true })?)
}

#[pymethods]
impl LocalPool {
    #[new]
    #[pyo3(signature = (size = 1073741824, *, servers = 1))]
    fn new(py: Python<'_>, size: u64, servers: usize) -> PyResult<LocalPool> {
        if !(1..=Pool::SERVERS_MAX).contains(&servers) {
            return Err(InvalidError::new_err(format!("give 1 to {} servers", Pool::SERVERS_MAX)));
        }
        let pages_each = size.div_ceil((servers * PAGE_SIZE) as u64);
        let geometry = Geometry::new(pages_each.try_into().unwrap_or(u32::MAX));
        let running = py.detach(|| Running::start(servers, geometry))?;
        Ok(LocalPool { pool_file: running.pool_file(), running: Handle::new("pool", running) })
    }

    /// Connects a client. The options are those of `Client`.
    #[pyo3(signature = (**options))]
    fn connect<'py>(
        this: &Bound<'py, Self>,
        options: Option<&Bound<'py, PyDict>>,
    ) -> PyResult<Bound<'py, Client>> {
        let (py, pool) = (this.py(), this.get());
        pool.running.call(py, |_| Ok(()))?;
        let client = py.get_type::<Client>().call((&pool.pool_file,), options)?;
        Ok(client.cast_into()?)
    }

    /// Accounts for every page of each server by its id.
    fn audit<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        let audit = |running: &Running, server| {
            let audit = admin::audit(&running.pool, server)?;
            let mut fields = serde_json::json!(audit);
            fields["sound"] = audit.is_sound().into();
            Ok(fields)
        };
        let audits: Vec<_> = self.running.call(py, |running| {
            (0..running.nodes.len()).map(|server| audit(running, server)).collect()
        })?;
        report(py, &audits)
    }

    /// Stops a server and discards its memory, as a power cut would.
    fn stop_server(&self, py: Python<'_>, server: usize) -> PyResult<()> {
        self.running.call_mut(py, |running| running.stop(server))
    }

    /// Puts an empty, formatted server in the place of one that is stopped or running.
    fn replace_server(&self, py: Python<'_>, server: usize) -> PyResult<()> {
        self.running.call_mut(py, |running| {
            running.stop(server)?;
            let address = running.pool.servers[server].parse().ok();
            running.nodes[server] = Some(start_node(&running.pool, running.geometry, address)?);
            format(&running.pool, server, running.geometry)
        })
    }

    /// Stops the pool, and discards all that it holds.
    fn close(&self, py: Python<'_>) -> PyResult<()> {
        self.running.discard(py)
    }

    fn __enter__(this: Py<Self>) -> Py<Self> {
        this
    }

    #[pyo3(signature = (*_exception))]
    fn __exit__(&self, py: Python<'_>, _exception: &Bound<'_, PyTuple>) -> PyResult<()> {
        self.close(py)
    }
}
