//! The processes of a run: memory nodes, wardens and clients.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::{env, thread};

use anyhow::{Context, Result};
use keelring::Pool;
use keelring::admin::{self, Format, Geometry};
use tempfile::TempDir;

use crate::client::Order;
use crate::process::{Process, address};
use crate::proxy::Proxy;
use crate::shape::{SERVERS, Shape, Size};

pub struct Member {
    pub id: u16,
    pub process: Process,
}

pub struct Fleet {
    size: Size,
    pub shape: Shape,
    pub pool: Pool,
    /// The probe comes first. A client that is killed has a successor in the same place.
    pub clients: Vec<Member>,
    pub wardens: Vec<Process>,
    pub nodes: Vec<Process>,
    pub proxies: Vec<Proxy>,
    pub clients_started: u16,
    orders: File,
    directory: TempDir,
}

impl Fleet {
    pub fn start(size: Size) -> Result<Fleet> {
        let directory =
            tempfile::Builder::new().prefix("keelring-outsider").tempdir_in("/dev/shm")?;
        let pool = Pool::new("outsider", (0..SERVERS).map(address).collect());
        let proxies =
            pool.servers.iter().cloned().map(Proxy::start).collect::<Result<Vec<_>, _>>()?;
        let servers = proxies.iter().map(|proxy| proxy.address.clone()).collect();
        let mut proxied = pool.clone();
        proxied.servers = servers;
        proxied.save(directory.path().join("proxied.toml"))?;
        pool.save(directory.path().join("pool.toml"))?;
        let mut fleet = Fleet {
            size,
            shape: size.shape(),
            pool,
            clients: vec![],
            wardens: vec![],
            nodes: vec![],
            proxies,
            clients_started: 0,
            orders: File::create(directory.path().join("orders"))?,
            directory,
        };
        fleet.order_all(Order::Churn)?;
        fleet.nodes = (0..SERVERS).map(|server| fleet.node(server)).collect::<Result<_>>()?;
        thread::scope(|scope| {
            let fleet = &fleet;
            let formats: Vec<_> =
                (0..SERVERS).map(|n| scope.spawn(move || fleet.format(n))).collect();
            formats.into_iter().try_for_each(|format| format.join().expect("a format panicked"))
        })?;
        fleet.wardens = vec![fleet.warden()?, fleet.warden()?];
        fleet.clients =
            (0..=fleet.shape.clients).map(|n| fleet.client(n)).collect::<Result<_>>()?;
        Ok(fleet)
    }

    pub fn directory(&self) -> &Path {
        self.directory.path()
    }

    pub fn region(&self, server: usize) -> PathBuf {
        self.directory().join(format!("region{server}"))
    }

    /// The places of the clients that reach the servers through the proxies.
    pub fn proxied(&self) -> std::ops::Range<usize> {
        1..1 + (self.shape.clients / 4).min(8)
    }

    pub fn order_all(&self, order: Order) -> Result<()> {
        Ok(self.orders.write_all_at(&[order as u8; 1 << 16], 0)?)
    }

    pub fn order(&self, client: u16, order: Order) -> Result<()> {
        Ok(self.orders.write_all_at(&[order as u8], client.into())?)
    }

    pub fn client(&mut self, place: usize) -> Result<Member> {
        let id = self.clients_started;
        self.clients_started += 1;
        let pool = if self.proxied().contains(&place) { "proxied.toml" } else { "pool.toml" };
        let mut command = Command::new(env::current_exe()?);
        command.arg(format!("{:?}", self.size).to_lowercase());
        command.args(["--client", &id.to_string(), "--pool"]).arg(self.directory().join(pool));
        Ok(Member { id, process: Process::spawn(&mut command)? })
    }

    pub fn warden(&self) -> Result<Process> {
        Process::spawn(self.keelring("warden")?.stdout(Stdio::null()))
    }

    /// Starts a node, and waits until it listens.
    pub fn node(&self, server: usize) -> Result<Process> {
        let size = Geometry::new(self.shape.pages).region_len();
        let mut command = self.keelring("memnode")?;
        command.args(["--server", &server.to_string(), "--size", &size.to_string()]);
        Process::spawn_node(command.arg("--region").arg(self.region(server))).inspect_err(|_| {
            eprint!("{}", fs::read_to_string(self.directory().join("log")).unwrap_or_default())
        })
    }

    pub fn format(&self, server: usize) -> Result<()> {
        let geometry = Geometry::new(self.shape.pages);
        let format = Format { geometry, shuffle: Some(fastrand::u64(..)), force: false };
        admin::format(&self.pool, server, &format).with_context(|| format!("formatting {server}"))
    }

    fn keelring(&self, subcommand: &str) -> Result<Command> {
        let log = File::options().create(true).append(true).open(self.directory().join("log"))?;
        let mut command = Command::new(env::current_exe()?.with_file_name("keelring"));
        command.args([subcommand, "--pool"]).arg(self.directory().join("pool.toml")).stderr(log);
        Ok(command)
    }
}
