//! Runs a pool on this machine, in child processes and files that never outlive their parent.

use std::io::{BufRead, BufReader};
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus, Stdio};

use anyhow::{Context, Result, ensure};
use keelring::admin::{self, Format, Geometry};
use keelring::{Key, Pool};
use keelring_node::local::{Scratch, die_with_this_thread, free_address};

use crate::program;

/// Formatted memory nodes and a warden. Dropping this ends them and removes their regions.
pub(crate) struct LocalPool {
    pub pool: Pool,
    /// The memory nodes in the pool's order, and then the warden. `None` once one has ended.
    children: Vec<Option<Child>>,
    scratch: Scratch,
    /// The warden's log is apart from the regions if it can be, since they may fill their file system.
    log: Option<Scratch>,
}

impl LocalPool {
    /// Starts the processes, with their regions where there is room for `bytes`. The processes last
    /// no longer than the calling thread.
    pub fn start(servers: usize, geometry: Geometry, bytes: u64) -> Result<LocalPool> {
        let addresses = (0..servers).map(|_| free_address(None)).collect::<Result<_, _>>()?;
        let mut local = LocalPool {
            pool: Pool::new("local", addresses),
            children: Vec::new(),
            scratch: Scratch::new(bytes)?,
            log: Scratch::new(u64::MAX).ok(),
        };
        local.pool.name_machines();
        local.pool.operator_key = Some(Key::generate());
        local.pool.wardens = keelring_warden::local_list()?;
        local.pool.save(local.pool_file())?;
        for server in 0..servers {
            local.start_node(server, geometry.region_len())?;
        }
        let mut warden = local.command("warden")?;
        // It would advise a format of each blank server. `up` itself reports a node that ends.
        if std::env::var_os("KEELRING_LOG").is_none() {
            warden.env("KEELRING_LOG", "warn,keelring::reclaim=info,keelring::stats=error");
        }
        warden.arg("--dir").arg(local.log.as_ref().unwrap_or(&local.scratch).path().join("warden"));
        local
            .children
            .push(Some(warden.stdout(Stdio::null()).spawn().context("cannot start the warden")?));
        let format = Format { geometry, shuffle: None, force: false };
        let formats = Vec::from_iter((0..servers).map(|server| (server, format)));
        admin::format_all(&local.pool, &formats, |_, _| {})
            .and_then(|outcomes| outcomes.into_iter().collect::<Result<(), _>>())
            .context("cannot format the pool")?;
        Ok(local)
    }

    /// The file that holds a server's memory.
    pub fn region(&self, server: usize) -> PathBuf {
        self.scratch.path().join(region_name(server))
    }

    /// Whether another pool file is for this pool, though its key or its servers may have changed.
    pub fn is_described_by(&self, other: &Pool) -> bool {
        other.name == self.pool.name
            && self.pool.numbers().any(|server| other.address(server) == self.pool.address(server))
    }

    /// Gives the nodes and the warden the keys of the user's copy of the pool file.
    pub fn follow_keys(&mut self, copy: &Pool) -> Result<()> {
        if copy.keyring().keys() != self.pool.keyring().keys() && self.is_described_by(copy) {
            let Pool { key, old_key, operator_key, old_operator_key, tls, .. } = copy.clone();
            let own = &mut self.pool;
            (own.key, own.old_key, own.tls) = (key, old_key, tls);
            (own.operator_key, own.old_operator_key) = (operator_key, old_operator_key);
            self.pool.save(self.pool_file())?;
        }
        Ok(())
    }

    /// How a server's memory node ended, if it has ended since the last call.
    pub fn reap(&mut self, server: usize) -> Option<ExitStatus> {
        let status = self.children[server].as_mut()?.try_wait().ok()??;
        self.children[server] = None;
        Some(status)
    }

    fn start_node(&mut self, server: usize, size: u64) -> Result<()> {
        self.scratch.allow_region(&region_name(server))?;
        let mut command = self.command("memnode")?;
        command.arg("--region").arg(self.region(server)).stdout(Stdio::piped());
        command.args(["--server", &server.to_string(), "--listen", &self.pool.servers[server]]);
        command.args(["--size", &size.to_string()]);
        let node = command.spawn().context("cannot start a memory node")?;
        let node = self.children.push_mut(None).insert(node);
        let mut line = String::new();
        BufReader::new(node.stdout.as_mut().expect("it is piped")).read_line(&mut line)?;
        let is_up = line.starts_with("listening on");
        ensure!(is_up, "memory node {server} did not start; see its message above");
        Ok(())
    }

    fn pool_file(&self) -> PathBuf {
        self.scratch.path().join("pool.toml")
    }

    fn command(&self, name: &str) -> Result<Command> {
        let native = || std::env::current_exe().map(Command::new);
        let mut command = program::interpreted().map_or_else(native, Ok)?;
        command.arg(name).arg("--pool").arg(self.pool_file()).stdin(Stdio::null());
        die_with_this_thread(&mut command);
        Ok(command)
    }
}

fn region_name(server: usize) -> String {
    format!("server-{server}")
}

impl Drop for LocalPool {
    fn drop(&mut self) {
        // The warden goes first, or it would complain of the nodes that it misses.
        for child in self.children.iter_mut().rev().flatten() {
            _ = child.kill();
            _ = child.wait();
        }
    }
}
