//! Samples what could grow without bound in a long run: each process's memory, and the ledgers.
//!
//! The ledgers' size comes from the allocator's own records, so no verdict uses a sample.

use std::collections::BTreeMap;
use std::sync::mpsc::{Sender, channel};
use std::thread::JoinHandle;

use keelring::Pool;
use keelring::admin::Observer;
use serde::{Deserialize, Serialize};

use crate::agent::client_name;
use crate::local::fleet::Fleet;
use crate::process::{open_files, private_bytes};
use crate::record::distribution::Distribution;
use crate::{Cluster, Workload};

/// The state of a run's processes and servers at one moment.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Sample {
    /// The measured second at whose start the sample was due.
    pub second: u32,
    /// The 99th percentile of the grabs that were reported since the last sample.
    pub grab_us_p99: f64,
    /// Each process by its name: `bench-N` for a client or a warden, `server-N` for a memory node,
    /// and `lab` for the benchmark, whose record of the run does grow.
    pub processes: BTreeMap<String, Footprint>,
    /// What is in use on each server, or `None` if the server could not be read.
    pub servers: Vec<Option<MetadataUse>>,
}

/// What one process occupies.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Footprint {
    /// Its resident memory, apart from its code and from what it shares with others.
    pub private_bytes: u64,
    /// Its open files and sockets.
    pub files: u32,
}

/// How much of one server's metadata is in use.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct MetadataUse {
    /// The ledger segments that a seat owns.
    pub ledger_segments: u32,
    /// The seats that are not free.
    pub seats: u32,
}

/// Takes a sample every `sample_every_s`, and prints it on standard error at once.
pub(crate) struct Sampler {
    every_s: u32,
    /// When the measured seconds begin.
    start: f64,
    next_second: u32,
    /// The servers are read on a thread, because a paused server must not hold up the faults.
    unfinished: Sender<Sample>,
    reader: JoinHandle<Vec<Sample>>,
}

impl Sampler {
    /// Returns `None` if the workload asks for no samples. `pool` has the servers to read, if any.
    pub(crate) fn start(workload: &Workload, start: f64, pool: Option<Pool>) -> Option<Self> {
        let every_s = workload.sample_every_s?;
        let (unfinished, samples) = channel();
        let finish = move |sample| {
            let sample = Sample { servers: pool.iter().flat_map(metadata_use).collect(), ..sample };
            eprintln!("{}", serde_json::to_string(&sample).expect("a sample is plain data"));
            sample
        };
        let reader = std::thread::spawn(move || samples.into_iter().map(finish).collect());
        Some(Self { every_s, start, next_second: every_s, unfinished, reader })
    }

    /// Takes the next sample, if it is due.
    pub(crate) fn poll(&mut self, fleet: &mut Fleet, cluster: Option<&mut Cluster>) {
        let second = self.next_second;
        if fleet.clock.now() < self.start + f64::from(second) {
            return;
        }
        self.next_second += self.every_s;
        let mut ids = vec![("lab".to_string(), std::process::id())];
        for (client, _) in fleet.clients().collect::<Vec<_>>() {
            ids.extend(fleet.process(client).map(|it| (client_name(client), it.child().id())));
        }
        if let Some(cluster) = cluster {
            for server in 0..cluster.pool().servers.len() {
                let node = cluster.node(server);
                ids.extend(node.map(|node| (format!("server-{server}"), node.child().id())));
            }
        }
        let footprint = |id| Footprint { private_bytes: private_bytes(id), files: open_files(id) };
        let processes = ids.into_iter().map(|(name, id)| (name, footprint(id))).collect();
        let mut grabs = Distribution::default();
        fleet.record.grabs.range(second - self.every_s..).for_each(|(_, times)| grabs.add(times));
        let grab_us_p99 = grabs.quantile_us(0.99);
        let sample = Sample { second, grab_us_p99, processes, servers: Vec::new() };
        self.unfinished.send(sample).expect("the reader lasts as long as the sender");
    }

    /// All samples, in order.
    pub(crate) fn finish(self) -> Vec<Sample> {
        drop(self.unfinished);
        self.reader.join().expect("reading does not panic")
    }
}

fn metadata_use(pool: &Pool) -> Vec<Option<MetadataUse>> {
    let of_server = |server| {
        let snapshot = Observer::connect(pool, server).ok()?.snapshot().ok()?;
        let seats = snapshot.seats.len() as u32;
        Some(MetadataUse { ledger_segments: snapshot.segments_used, seats })
    };
    (0..pool.servers.len()).map(of_server).collect()
}
