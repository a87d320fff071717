//! `keelring.LocalPool`

use std::ffi::CString;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use keelring::admin::{self, Format, Geometry};
use keelring::{Error, Invalid, PAGE_SIZE, Pool};
use keelring_node::{Config, Node, Room};
use pyo3::exceptions::PyRuntimeWarning;
use pyo3::prelude::*;
use pyo3::types::PyTuple;
use tempfile::TempDir;

use crate::client::Client;
use crate::convert::{path_object, report};
use crate::error::{InvalidError, Result};
use crate::handle::Handle;
use crate::signals::apart;

/// A whole pool on threads of this process, for a notebook or a test.
#[pyclass(frozen, module = "keelring")]
pub struct LocalPool {
    pool_file: PathBuf,
    /// The bytes of all its pages.
    #[pyo3(get)]
    size: u64,
    running: Arc<Handle<Running>>,
}

struct Running {
    /// Comes first, so that it stops before the servers that it watches.
    warden: Option<keelring_warden::Running>,
    /// The memory nodes in the pool's order. A stopped one is `None`.
    nodes: Vec<Option<Node>>,
    pool: Pool,
    geometry: Geometry,
    /// Where the regions are made.
    directory: PathBuf,
    /// Holds the pool file.
    folder: TempDir,
}

impl Running {
    fn start(servers: usize, geometry: Geometry, directory: PathBuf) -> Result<Running> {
        let (mut pool, mut nodes) = (Pool::new("local", Vec::new()), Vec::new());
        let folder = tempfile::Builder::new().prefix("keelring-").tempdir()?;
        for server in 0..servers {
            let node = start_node(&pool, geometry, &directory, &folder, server)?;
            pool.servers.push(node.address().to_string());
            nodes.push(Some(node));
        }
        pool.operator_key = Some(keelring::Key::generate());
        pool.wardens = keelring_warden::local_list()?;
        let warden = keelring_warden::start_local(&pool, &folder.path().join("warden"));
        let warden = Some(warden.map_err(std::io::Error::other)?);
        let format = Format { geometry, shuffle: None, force: false };
        (0..servers).try_for_each(|server| admin::format(&pool, server, &format))?;
        let running = Running { warden, nodes, pool, geometry, directory, folder };
        running.pool.save(running.pool_file())?;
        Ok(running)
    }

    fn pool_file(&self) -> PathBuf {
        self.folder.path().join("pool.toml")
    }

    fn replace(&mut self, server: usize) -> Result<()> {
        self.stop(server)?;
        let start = |at| start_node(&self.pool, self.geometry, &self.directory, &self.folder, at);
        // If no server is left, the wardens need the others to answer before they record a format.
        let is_last = self.nodes.iter().all(Option::is_none);
        let others = (0..self.nodes.len()).filter(|&other| is_last && other != server);
        let _stand_ins = others.map(start).collect::<Result<Vec<_>>>()?;
        self.nodes[server] = Some(start(server)?);
        format(&self.pool, server, self.geometry)
    }

    fn stop(&mut self, server: usize) -> Result<()> {
        let missing = Invalid::NoSuchServer { server, servers: (0..self.nodes.len()).collect() };
        *self.nodes.get_mut(server).ok_or(Error::from(missing))? = None;
        Ok(())
    }
}

/// Starts a blank memory node. Its region is unlinked as soon as the node has mapped it, so the
/// memory is released however this process ends. A server's regions all get one path, by which
/// holders know at once that a new pool has taken the place of their pages.
fn start_node(
    pool: &Pool,
    geometry: Geometry,
    directory: &Path,
    pool_folder: &TempDir,
    server: usize,
) -> Result<Node> {
    let listen = pool.address(server).and_then(|address| address.parse::<SocketAddr>().ok());
    let name = format!("{}-{server}", pool_folder.path().file_name().unwrap_or_default().display());
    let mut named = tempfile::Builder::new();
    named.prefix(&name).rand_bytes(0);
    let folder = named.tempdir_in(directory).or_else(|_| named.tempdir());
    let folder = folder.or_else(|_| tempfile::tempdir())?;
    keelring_node::mark_temporary(folder.path())?;
    let region = folder.path().join("region");
    let _memory = keelring_node::link_to_memory(&region)?;
    let config = Config::new(region, geometry.region_len(), pool.key.clone());
    // A node that learnt of a restore or a migration would end the user's process.
    Ok(Node::start(Config { listen: listen.unwrap_or(config.listen), vmclock: None, ..config })?)
}

fn format(pool: &Pool, server: usize, geometry: Geometry) -> Result<()> {
    // Other servers may be stopped, and the region is new, so nothing is lost by force.
    Ok(admin::format(pool, server, &Format { geometry, shuffle: None, force: true })?)
}

#[pymethods]
impl LocalPool {
    /// The file that other processes of this machine connect with.
    #[getter]
    fn pool_file<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        path_object(py, &self.pool_file)
    }

    #[new]
    #[pyo3(signature = (size = None, *, servers = 1))]
    fn new(py: Python<'_>, size: Option<u64>, servers: usize) -> PyResult<LocalPool> {
        if !(1..=Pool::SERVERS_MAX).contains(&servers) {
            return Err(InvalidError::new_err(format!("give 1 to {} servers", Pool::SERVERS_MAX)));
        }
        let (count, room) = (servers as u64, Room::find());
        let pages_each = size.unwrap_or(1 << 30).div_ceil(count * PAGE_SIZE as u64);
        let pages_each = pages_each.try_into().unwrap_or(u32::MAX);
        let geometry = match size {
            Some(_) => Geometry::new(pages_each),
            None => Geometry::at_most(pages_each, room.share() / count),
        };
        if size.is_none() && geometry.pages == 0 {
            let why = format!("{} has no room for a pool; set TMPDIR", room.directory.display());
            return Err(InvalidError::new_err(why));
        }
        geometry.check().map_err(InvalidError::new_err)?;
        if let Some(warning) = room.warning(count * geometry.region_len()) {
            PyErr::warn(py, &py.get_type::<PyRuntimeWarning>(), &CString::new(warning)?, 1)?;
        }
        // The allocator's records take their memory at once, and most of that is for the seats.
        let is_cramped = count * geometry.metadata_len() > room.share();
        let geometry =
            if is_cramped { geometry.with_seats(geometry.seats.min(64)) } else { geometry };
        let size = count * u64::from(geometry.pages) * PAGE_SIZE as u64;
        let running = apart(py, move || Running::start(servers, geometry, room.directory))?;
        Ok(LocalPool {
            pool_file: running.pool_file(),
            size,
            running: Arc::new(Handle::new("pool", running)),
        })
    }

    /// Connects a client, which keeps the pool running unless the pool is closed.
    #[pyo3(signature = (*, name = None, timeout = 30.0, lease = 0.0, patient_transfers = false))]
    fn connect(
        &self,
        py: Python<'_>,
        name: Option<String>,
        timeout: f64,
        lease: f64,
        patient_transfers: bool,
    ) -> PyResult<Client> {
        self.running.call(py, |_| Ok(()))?;
        let waits = (timeout, lease, patient_transfers);
        Client::connect(py, self.pool_file.clone(), name, waits, Some(self.running.clone()))
    }

    /// Accounts for every page of each server by its id.
    fn audit<'py>(&self, py: Python<'py>) -> PyResult<Bound<'py, PyAny>> {
        let audit = |running: &Running, server| {
            let audit = admin::audit(&running.pool, server)?;
            let mut fields = serde_json::json!(audit);
            fields["sound"] = audit.is_sound().into();
            Ok(fields)
        };
        let audits: Vec<_> = self.running.call_apart(py, move |running| {
            (0..running.nodes.len()).map(|server| audit(running, server)).collect()
        })?;
        report(py, &audits)
    }

    /// Stops a server and discards its memory, as a power cut would.
    fn stop_server(&self, py: Python<'_>, server: usize) -> PyResult<()> {
        self.running.call_apart(py, move |running| running.stop(server))
    }

    /// Stops the pool's warden for good. Joins, lists and closes of groups then give `BusyError`.
    fn stop_warden(&self, py: Python<'_>) -> PyResult<()> {
        self.running.call_apart(py, move |running| {
            running.warden = None;
            Ok(())
        })
    }

    /// Puts an empty, formatted server in the place of one that is stopped or running.
    fn replace_server(&self, py: Python<'_>, server: usize) -> PyResult<()> {
        self.running.call_apart(py, move |running| running.replace(server))
    }

    /// Stops the pool, and discards all that it holds.
    fn close(&self, py: Python<'_>) -> PyResult<()> {
        self.running.close(py, |_running| Ok(()))
    }

    fn __enter__(this: Py<Self>) -> Py<Self> {
        this
    }

    #[pyo3(signature = (*_exception))]
    fn __exit__(&self, py: Python<'_>, _exception: &Bound<'_, PyTuple>) -> PyResult<()> {
        self.close(py)
    }
}
