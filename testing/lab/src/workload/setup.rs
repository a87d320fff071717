//! The `[pool]` and `[clients]` tables.

use std::net::IpAddr;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Error, Result, ensure};
use keelring::admin::Geometry;
use keelring::{Options, Policy, Pool, RdmaDevice, Transport};
use keelring_check::terms;
use serde::{Deserialize, Serialize};

use super::within;

/// The memory servers. What is left as `None` has the value that Keelring ships with.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct PoolSpec {
    /// How many there are.
    pub servers: usize,
    /// How many racks they are declared to be in. Server `n` is in rack `n % racks`.
    pub racks: u32,
    /// One more client holds every page of the first so many servers, beside `held_share`.
    pub full_servers: usize,
    /// How many pages each has.
    pub pages_per_server: u32,
    /// The share of all pages that clients hold while the load runs.
    pub held_share: f64,
    /// Whether the ids start out shuffled, as after long use.
    pub aged: bool,
    /// Whether to start from the plain ring: one lane, and one page a slot.
    pub plain: bool,
    /// Pages a slot.
    pub batch: Option<u32>,
    /// Lanes a server.
    pub lanes: Option<u32>,
    /// Seats a server.
    pub seats: Option<u32>,
    /// For how many seconds a silent client keeps its pages.
    pub lease_s: Option<u32>,
    /// For how many seconds a dead client's seat is left unused.
    pub quarantine_s: Option<u32>,
    /// The least time for a round trip in the NIC model.
    pub latency_us: Option<u32>,
    /// The NIC model's cap on each server's atomics.
    pub atomics_per_s: Option<u64>,
    /// Whether the servers stop late writes.
    pub keep_alive: bool,
    /// Whether the servers run in real time, as NICs do. By default they do in a
    /// [`run`](crate::run()) of 1,000 clients or more.
    pub real_time: Option<bool>,
    /// How many wardens watch the pool.
    pub wardens: u32,
    /// The addresses that the servers take turns to listen on, if not loopback.
    pub hosts: Vec<IpAddr>,
    /// Real verbs on this device, instead of TCP.
    pub rdma: Option<RdmaDevice>,
    /// Whether the allocator is Redis instead of Keelring, for comparison.
    pub redis: bool,
    /// Another build's `keelring` command, which then runs and formats the servers and runs the
    /// wardens. That build's C library needs this if the wire or the format differs from ours.
    pub program: Option<PathBuf>,
}

impl Default for PoolSpec {
    fn default() -> Self {
        Self {
            servers: 4,
            racks: 0,
            full_servers: 0,
            pages_per_server: 1 << 20,
            held_share: 0.82,
            aged: true,
            plain: false,
            batch: None,
            lanes: None,
            seats: None,
            lease_s: None,
            quarantine_s: None,
            latency_us: None,
            atomics_per_s: None,
            keep_alive: true,
            real_time: None,
            wardens: 1,
            hosts: Vec::new(),
            rdma: None,
            redis: false,
            program: None,
        }
    }
}

impl PoolSpec {
    /// The pages of all servers.
    pub fn pages(&self) -> u64 {
        self.servers as u64 * u64::from(self.pages_per_server)
    }

    /// How each server is laid out.
    pub fn geometry(&self) -> Geometry {
        let base = if self.plain { Geometry::plain } else { Geometry::new };
        let shipped = base(self.pages_per_server);
        let or_s = |shipped, s: Option<u32>| s.map_or(shipped, |s| Duration::from_secs(s.into()));
        let geometry = Geometry {
            lease: or_s(shipped.lease, self.lease_s),
            quarantine: or_s(shipped.quarantine, self.quarantine_s),
            ..shipped
        };
        let geometry = self.batch.into_iter().fold(geometry, Geometry::with_batch);
        let geometry = self.lanes.into_iter().fold(geometry, Geometry::with_lanes);
        self.seats.into_iter().fold(geometry, Geometry::with_seats)
    }

    /// The lease in seconds. Redis hears of no process's end, so it has the shortest.
    pub(crate) fn lease(&self) -> f64 {
        if self.redis { terms::LEASE } else { self.geometry().lease.as_secs_f64() }
    }

    /// Whether clients that are connected need nothing from a server's process.
    pub(crate) fn is_cpu_free(&self) -> bool {
        self.rdma.is_some() && !self.keep_alive
    }

    /// What carries the verbs, as reports label it.
    pub(crate) fn fabric_name(&self) -> &'static str {
        match self.rdma {
            Some(_) if std::env::var_os("STAND_IN_DIRECTORY").is_some() => "a STAND-IN for a NIC",
            Some(_) => "RDMA",
            None if self.redis => "Redis",
            None => "RDMA emulated over TCP",
        }
    }

    /// On the stand-in, regions that would take over a quarter of this machine's memory are not pinned.
    pub(crate) fn transport(&self) -> Transport {
        let Some(mut device) = self.rdma.clone() else { return Transport::Tcp };
        let machine = rustix::system::sysinfo();
        let memory = machine.totalram * u64::from(machine.mem_unit);
        device.on_demand |= std::env::var_os("STAND_IN_DIRECTORY").is_some()
            && self.servers as u64 * self.geometry().region_len() > memory / 4;
        Transport::Rdma(device)
    }

    pub(super) fn validate(&self) -> Result<()> {
        within("pool.servers", self.servers as f64, 1.0, Pool::SERVERS_MAX as f64)?;
        within("pool.racks", self.racks, 0.0, self.servers as f64)?;
        within("pool.full_servers", self.full_servers as f64, 0.0, self.servers as f64 - 1.0)?;
        ensure!(
            self.racks == 0 || self.wardens > 0 && !self.redis,
            "pool.racks needs a warden of Keelring's"
        );
        within("pool.pages_per_server", self.pages_per_server, 1.0, u32::MAX.into())?;
        within("pool.held_share", self.held_share, 0.0, 1.0)?;
        within("pool.wardens", self.wardens, 0.0, keelring_harness::VOTERS_MAX as f64)?;
        for (key, value) in
            [("pool.batch", self.batch), ("pool.lanes", self.lanes), ("pool.seats", self.seats)]
        {
            within(key, value.unwrap_or(1), 1.0, 65_536.0)?;
        }
        ensure!(!(self.redis && self.rdma.is_some()), "choose pool.redis or pool.rdma, not both");
        self.rdma.iter().try_for_each(RdmaDevice::check).map_err(Error::msg)?;
        self.geometry().check().map_err(Error::msg)
    }
}

/// The client processes. What is left as `None` has the value that Keelring ships with.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Clients {
    /// How many there are.
    pub count: u32,
    /// Worker threads in each.
    pub threads: u32,
    /// What the threads call.
    pub interface: Interface,
    /// The C library, if it is not the one that Cargo built beside this program.
    pub library: Option<PathBuf>,
    /// Clients whose threads compute and never sleep.
    pub busy: Option<BusyClients>,
    /// How many jobs they belong to, in turn. By default each is a job of its own.
    pub jobs: Option<u32>,
    /// Further clients, which start and end while the load runs.
    pub brief: Option<BriefClients>,
    /// Whether to start from the plain policy, in which every grab and return goes to the ring.
    pub plain: bool,
    /// How much recent demand the reserve covers.
    pub reserve_ms: Option<f64>,
    /// How long a returned page may wait for company.
    pub linger_ms: Option<f64>,
    /// Whether a client may grab its own returned pages without sending them through the ring.
    pub reuse: Option<bool>,
    /// A grab's deadline.
    pub deadline_ms: Option<f64>,
    /// How far the workers lower their own priority.
    pub nice: u8,
    /// Whether the clients' pleas reach the wardens. If not, only renewals keep their leases.
    pub pleads: bool,
}

/// What the workers call to grab and return pages.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Interface {
    /// The Rust library, or the Redis peer if the pool is Redis.
    #[default]
    Rust,
    /// `libkeelring.so`, through the functions of its header alone.
    C,
    /// An allocator that does nothing and has no servers. It shows what the machine itself misses.
    Nothing,
    /// The same with one shared count of the pages that are held. It refuses only what the pool lacks.
    Perfect,
}

impl Interface {
    /// Whether its pages exist, on servers.
    pub(crate) fn is_real(self) -> bool {
        matches!(self, Interface::Rust | Interface::C)
    }
}

/// The first few clients each get a few cores, which their threads keep full.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BusyClients {
    /// How many clients are busy.
    pub clients: u32,
    /// The cores that each is confined to, with its background thread.
    pub cores: u32,
}

/// Each such client connects, makes a run of grabs at once and then ten a second, and closes.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BriefClients {
    /// How many start each second.
    pub per_s: f64,
    /// For how long each grabs.
    pub life_s: f64,
}

impl Default for Clients {
    fn default() -> Self {
        Self {
            count: 8,
            threads: 4,
            interface: Interface::Rust,
            library: None,
            busy: None,
            jobs: None,
            brief: None,
            plain: false,
            reserve_ms: None,
            linger_ms: None,
            reuse: None,
            deadline_ms: None,
            nice: 0,
            pleads: true,
        }
    }
}

impl Clients {
    /// Where the C library is.
    pub(crate) fn library(&self) -> Result<PathBuf> {
        match &self.library {
            Some(library) => Ok(std::path::absolute(library)?),
            None => Ok(std::env::current_exe()?.with_file_name("libkeelring_ffi.so")),
        }
    }

    /// What each connects with.
    pub fn options(&self) -> Options {
        let or_ms =
            |default, ms: Option<f64>| ms.map_or(default, |ms| Duration::from_secs_f64(ms / 1e3));
        let shipped = Options::default();
        let base = if self.plain { Policy::PLAIN } else { shipped.policy };
        let policy = Policy::default()
            .with_reserve(or_ms(base.reserve, self.reserve_ms))
            .with_linger(or_ms(base.linger, self.linger_ms))
            .with_reuse(self.reuse.unwrap_or(base.reuse));
        let deadline = or_ms(shipped.deadline, self.deadline_ms);
        shipped.with_deadline(deadline).with_policy(policy)
    }

    pub(super) fn validate(&self) -> Result<()> {
        within("clients.count", self.count, 1.0, 16_000.0)?;
        within("clients.threads", self.threads, 1.0, 1024.0)?;
        within("clients.nice", self.nice, 0.0, 19.0)?;
        within("clients.jobs", self.jobs.unwrap_or(1), 1.0, 16_000.0)?;
        if let Some(brief) = self.brief {
            within("clients.brief.per_s", brief.per_s, 0.01, 1000.0)?;
            within("clients.brief.life_s", brief.life_s, 0.01, 60.0)?;
        }
        if let Some(busy) = self.busy {
            within("clients.busy.clients", busy.clients, 0.0, self.count.into())?;
            within("clients.busy.cores", busy.cores, 1.0, 1024.0)?;
        }
        ensure!(
            self.interface != Interface::C || self.pleads,
            "the C library always pleads; remove the key clients.pleads"
        );
        ensure!(
            self.interface != Interface::C || self.reuse.is_none(),
            "the C library has no option for clients.reuse; remove that key"
        );
        within("clients.reserve_ms", self.reserve_ms.unwrap_or(0.0), 0.0, 60e3)?;
        within("clients.linger_ms", self.linger_ms.unwrap_or(0.0), 0.0, 60e3)?;
        within("clients.deadline_ms", self.deadline_ms.unwrap_or(0.0), 0.0, 60e3)?;
        self.options().policy.check().map_err(Error::msg)
    }
}
