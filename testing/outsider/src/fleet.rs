//! The processes of a run: memory nodes, wardens and clients.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::Duration;
use std::{env, thread};

use anyhow::{Context, Result};
use keelring::Pool;
use keelring::admin::{self, Format, Geometry};
use tempfile::TempDir;

use crate::client::Order;
use crate::process::{FIRST_WARDEN, Process};
use crate::proxy::Proxy;
use crate::record::LEASE;
use crate::shape::{SERVERS, Shape, Size};
use crate::spread::{Share, node_port};

/// Faults strike only the first two wardens, so most of them are always at work, as the promises assume.
const WARDENS: usize = 5;

pub struct Member {
    pub id: u16,
    /// Whether it has been there from the start.
    pub is_founder: bool,
    pub process: Local,
}

/// A process, unless another machine of the run has it.
pub type Local = Option<Process>;

pub struct Fleet<'a> {
    pub share: &'a Share,
    size: Size,
    pub shape: Shape,
    pub pool: Pool,
    /// The probe comes first. A client that is killed has a successor in the same place.
    pub clients: Vec<Member>,
    pub wardens: Vec<Local>,
    pub nodes: Vec<Local>,
    pub proxies: Vec<Proxy>,
    pub clients_started: u16,
    orders: File,
    directory: TempDir,
}

impl<'a> Fleet<'a> {
    pub fn start(size: Size, share: &'a Share) -> Result<Self> {
        let directory =
            tempfile::Builder::new().prefix("keelring-outsider").tempdir_in("/dev/shm")?;
        let file = directory.path().join("pool.toml");
        let mut pool = Pool::new("outsider", (0..SERVERS).map(|n| share.address(n)).collect());
        pool.wardens.addresses.extend((0..WARDENS).map(|n| share.warden_address(n)));
        pool.save(&file)?;
        fs::write(&file, share.meet(&fs::read(&file)?)?)?;
        let pool = Pool::load(&file)?;
        let proxies =
            pool.servers.iter().cloned().map(Proxy::start).collect::<Result<Vec<_>, _>>()?;
        let servers = proxies.iter().map(|proxy| proxy.address.clone()).collect();
        let mut proxied = pool.clone();
        proxied.servers = servers;
        proxied.save(directory.path().join("proxied.toml"))?;
        let mut fleet = Fleet {
            share,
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
        fleet.wardens = (0..WARDENS).map(|place| fleet.warden(place)).collect::<Result<_>>()?;
        share.meet(&[])?;
        thread::scope(|scope| {
            let fleet = &fleet;
            let formats: Vec<_> =
                (0..SERVERS).map(|n| scope.spawn(move || fleet.format(n))).collect();
            formats.into_iter().try_for_each(|format| format.join().expect("a format panicked"))
        })?;
        share.meet(&[])?;
        fleet.clients =
            (0..=fleet.shape.clients).map(|n| fleet.client(n)).collect::<Result<_>>()?;
        share.meet(&[])?;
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
        let process =
            self.share.has_client(place).then(|| Process::spawn(&mut command)).transpose()?;
        Ok(Member { id, is_founder: usize::from(id) == place, process })
    }

    pub fn warden(&self, place: usize) -> Result<Local> {
        let mut command = self.keelring("warden")?;
        command.arg("--dir").arg(self.directory().join(format!("warden{place}")));
        command.args(["--advertise", &self.share.warden_address(place)]);
        if self.share.is_spread() {
            command.args(["--listen", &self.share.listen_on(node_port(FIRST_WARDEN + place))]);
        }
        let start = || Process::spawn(command.stdout(Stdio::null()));
        self.share.has_server(place).then(start).transpose()
    }

    /// Starts a node, and waits until it listens.
    pub fn node(&self, server: usize) -> Result<Local> {
        if !self.share.has_server(server) {
            return Ok(None);
        }
        let size = Geometry::new(self.shape.pages).region_len();
        let mut command = self.keelring("memnode")?;
        command.args(["--server", &server.to_string(), "--size", &size.to_string()]);
        if self.share.is_spread() {
            command.args(["--listen", &self.share.listen_on(node_port(server))]);
        }
        Process::spawn_node(command.arg("--region").arg(self.region(server))).map(Some).inspect_err(
            |_| {
                let log = fs::read_to_string(self.directory().join("log")).unwrap_or_default();
                eprintln!(
                    "{}",
                    log.lines().rfind(|line| line.starts_with("error")).unwrap_or(&log)
                );
            },
        )
    }

    pub fn format(&self, server: usize) -> Result<()> {
        if !self.share.has_server(server) {
            return Ok(());
        }
        let lease = Duration::from_nanos(LEASE as u64);
        let geometry = Geometry::new(self.shape.pages).with_lease(lease);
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
