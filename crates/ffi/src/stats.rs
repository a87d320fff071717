//! The C calls that give a client's statistics.

use crate::Client;
use crate::args::Versioned;
use crate::status::{Result, Status, call};

/// A client's figures since it connected. They are read one by one while work goes on.
#[repr(C)]
#[derive(Clone, Copy, Debug, Default)]
pub struct Stats {
    /// The sizeof this struct.
    pub size: usize,
    /// One more than the highest number of a server. It changes as servers are added and removed.
    pub servers: u64,
    /// Pages that workers received.
    pub grabbed: u64,
    /// Pages that workers returned, and that are in the ring.
    pub returned: u64,
    /// Pages in the reserve now.
    pub reserved: u64,
    /// Returned pages that are not in the ring yet.
    pub outbox: u64,
    /// Pages that workers have now. A return shows here within half a second.
    pub held: u64,
    /// Grabs that the reserve could not serve at once.
    pub cold_grabs: u64,
    /// Grabs refused because no page was free.
    pub refused_empty: u64,
    /// Grabs refused because pages did not arrive in time.
    pub refused_contention: u64,
    /// Grabs refused while a server was unreachable.
    pub refused_unreachable: u64,
    /// All-or-nothing grabs refused because too few pages were free.
    pub refused_too_few: u64,
    /// Leases lost, on any server.
    pub leases_lost: u64,
    /// CASes and FAAs posted.
    pub atomics: u64,
    /// Round trips for the allocator's own verbs.
    pub round_trips: u64,
    /// Always zero, since only wardens empty dead clients' seats.
    pub adoptions: u64,
    /// Always zero too.
    pub pages_reclaimed: u64,
    /// Batches and ledgers that failed their checksums. `keelring audit --repair` mends them.
    pub spoiled: u64,
    /// Reads that succeeded. One call is one read, however many pages it touches.
    pub reads: u64,
    /// The bytes that they moved.
    pub read_bytes: u64,
    /// The nanoseconds that they took in all.
    pub read_ns: u64,
    /// The nanoseconds that the slowest of them took.
    pub read_ns_max: u64,
    /// Reads that had valid arguments, and failed.
    pub reads_failed: u64,
    /// Writes that succeeded.
    pub writes: u64,
    /// The bytes that they moved.
    pub write_bytes: u64,
    /// The nanoseconds that they took in all.
    pub write_ns: u64,
    /// The nanoseconds that the slowest of them took.
    pub write_ns_max: u64,
    /// Writes that had valid arguments, and failed.
    pub writes_failed: u64,
    /// Grabs refused because the client was at its limit.
    pub refused_over_limit: u64,
    /// Pages that workers returned, and that refilled the reserve without going through the ring.
    pub reused: u64,
}

// SAFETY: it has only words.
unsafe impl Versioned for Stats {
    const SIZE_MIN: usize = 144;
}

/// How one server stands with a client.
#[repr(C)]
#[derive(Clone, Copy, Debug, Default)]
pub struct ServerStats {
    /// The sizeof this struct.
    pub size: usize,
    /// One if it has answered lately and may be used, and otherwise zero. In a pool of over four
    /// servers a client leaves most alone, and those have zero too.
    pub reachable: u64,
    /// Its pages in the reserve.
    pub reserved: u64,
    /// Its pages that workers have.
    pub held: u64,
    /// One if an operator is draining it, and otherwise zero. See keelring_next_drain().
    pub draining: u64,
}

// SAFETY: it has only words.
unsafe impl Versioned for ServerStats {
    const SIZE_MIN: usize = 32;
}

/// # Safety
///
/// As for [`Client::open`].
unsafe fn stats_of(client: *const Client) -> Result<keelring::Stats> {
    // SAFETY: the caller's promise.
    let client = unsafe { Client::open(client)? };
    if client.is_inherited() { Err(keelring::Error::Forked.into()) } else { Ok(client.stats()) }
}

/// Fills in a client's figures.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_get_stats(client: *const Client, stats: *mut Stats) -> Status {
    // SAFETY: the header's rules for pointers.
    call(|| unsafe {
        let now = stats_of(client)?;
        let figures = Stats {
            size: size_of::<Stats>(),
            servers: now.servers.len() as u64,
            grabbed: now.grabbed,
            returned: now.returned,
            reserved: now.reserved,
            outbox: now.outbox,
            held: now.held,
            cold_grabs: now.cold_grabs,
            refused_empty: now.refused_empty,
            refused_contention: now.refused_contention,
            refused_unreachable: now.refused_unreachable,
            refused_too_few: now.refused_too_few,
            leases_lost: now.leases_lost,
            atomics: now.atomics,
            round_trips: now.round_trips,
            adoptions: now.adoptions,
            pages_reclaimed: now.pages_reclaimed,
            spoiled: now.spoiled,
            reads: now.reads.completed,
            read_bytes: now.reads.bytes,
            read_ns: now.reads.total_ns,
            read_ns_max: now.reads.max_ns,
            reads_failed: now.reads.failed,
            writes: now.writes.completed,
            write_bytes: now.writes.bytes,
            write_ns: now.writes.total_ns,
            write_ns_max: now.writes.max_ns,
            writes_failed: now.writes.failed,
            refused_over_limit: now.refused_over_limit,
            reused: now.reused,
        };
        figures.store(stats, "stats")
    })
}

/// Fills in the figures for the server with this number. An unused number is never reachable.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_get_server_stats(
    client: *const Client,
    server: u32,
    stats: *mut ServerStats,
) -> Status {
    // SAFETY: the header's rules for pointers.
    call(|| unsafe {
        let servers = stats_of(client)?.servers;
        let Some(now) = servers.get(server as usize) else {
            let why =
                format!("there is no server {server}; choose a number below {}", servers.len());
            return Err(Status::KEELRING_INVALID.because(why));
        };
        let figures = ServerStats {
            size: size_of::<ServerStats>(),
            reachable: now.reachable.into(),
            reserved: now.reserved,
            held: now.held,
            draining: now.draining.into(),
        };
        figures.store(stats, "stats")
    })
}
