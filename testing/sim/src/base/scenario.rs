//! The shape of a run: its pool, its fabric and its fleet.

use std::time::Duration;

use keelring_protocol::base::timing::LEASE;
use keelring_protocol::layout::{Geometry, Term};

use crate::base::executor::{ms, us};

#[derive(Clone, Debug)]
pub(crate) struct Scenario {
    pub seed: u64,
    pub geometry: Geometry,
    /// Whether the promises are checked. That takes time in proportion to the pool.
    pub checked: bool,

    pub keep_alive: bool,
    /// Whether tokens lag and sessions end early, as on a real device.
    pub rdma: bool,
    /// The least time that a packet takes one way, and the most that it takes on top.
    pub latency: Duration,
    pub jitter: Duration,
    /// The least time between two atomics.
    pub atomic_gap: Duration,
    /// The least time between two round trips of any clients.
    pub trip_gap: Duration,
    /// The percentage of the node's steps that reorder and tear verbs.
    pub disorder: u64,
    pub drift: bool,
    /// The percentage of processes whose timers tick together.
    pub lockstep: u64,

    pub clients: usize,
    /// How many wardens vote, watch every server and suffer faults. If there are none, one voter only listens, and no
    /// fault strikes it. Any one warden that watches can then get a verdict.
    pub voters: usize,
    /// How many wardens watch this server, and have no vote.
    pub wardens: usize,
    /// Whether a client that starts on a server which no warden watches brings one along.
    pub needs_warden: bool,
    /// Whether no client gets a connection for pleas, so that only its renewals keep its seats.
    pub drops_pleas: bool,
    /// The percentage of processes whose crash is a kill, so that their machine closes their connections.
    pub kills: u64,
    /// Workers wake at multiples of this period.
    pub wake_period: Duration,
    /// The most pages that a worker holds.
    pub held_max: usize,
    /// The percentage of transfers whose worker alone stalls just before its post. As many are
    /// delayed in the network, and as many stall just after it.
    pub worker_stalls: u64,
    /// The percentage of a grab's looks at the cache in which its worker is preempted.
    pub preemptions: u64,
    /// The percentage of errands whose worker stalls between two steps, if the fabric has work channels.
    pub errand_stalls: Option<u64>,
    /// The most channels from a client's workers to one server.
    pub channels: usize,
    /// The lease that every client chooses.
    pub term: Term,
}

impl Scenario {
    /// A tiny pool on an orderly fabric, with the shortest segments and quarantine. The `seats` are those for clients.
    pub fn calm(seed: u64, pages: u32, batch: u32, lanes: u32, seats: u32) -> Scenario {
        let (segment_len, lease, quarantine) = (256, LEASE, LEASE);
        Scenario {
            seed,
            geometry: Geometry {
                pages,
                batch,
                lanes,
                seats: seats + 1,
                segment_len,
                parcel_slots: 0,
                extensions: 0,
                frame: None,
                lease,
                quarantine,
            },
            checked: true,
            keep_alive: true,
            rdma: false,
            latency: us(20),
            jitter: us(20),
            atomic_gap: Duration::ZERO,
            trip_gap: Duration::ZERO,
            disorder: 0,
            drift: false,
            lockstep: 0,
            clients: 2,
            voters: 0,
            wardens: 0,
            needs_warden: true,
            drops_pleas: false,
            kills: 0,
            wake_period: ms(50),
            held_max: pages as usize,
            worker_stalls: 0,
            preemptions: 0,
            errand_stalls: None,
            channels: 2,
            term: Term::default(),
        }
    }

    /// The same for scripts about renewals, whose failures pleas would hide.
    pub fn unheard(seed: u64, pages: u32, batch: u32, lanes: u32, seats: u32) -> Scenario {
        Scenario { drops_pleas: true, ..Scenario::calm(seed, pages, batch, lanes, seats) }
    }

    /// How long a client's lease lasts.
    pub fn lease(&self) -> Duration {
        self.geometry.lease.max(self.term.lease())
    }

    /// Whether the node's process must be running while its sessions are served.
    pub fn has_running_node(&self) -> bool {
        self.keep_alive || !self.rdma
    }

    /// The least true time that a quarantine can take, on a fast clock.
    pub fn quarantine_min(&self) -> Duration {
        self.geometry.quarantine.mul_f64(0.99)
    }
}
