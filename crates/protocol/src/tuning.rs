//! Every number that shapes performance, with its unit and its reason.
//!
//! No promise about safety rests on these numbers. The periods that the promises rest on are in
//! [`timing`](crate::timing).

use std::time::Duration;

use crate::timing::RENEWAL;

// How many pages a client keeps.

/// The share of the pool that the whole fleet keeps in reserve while it is idle, so that a step in
/// the load finds pages at hand.
pub const IDLE_SHARE_OF_POOL: f64 = 0.0125;

/// The idle fleet's reserves as a share of the free pages, which is the tighter bound in a pool
/// that is nearly full. With a larger share, a lone idle client would empty the ring, give its
/// pages back, and start over.
pub const IDLE_SHARE_OF_FREE: f64 = 0.5;

/// The most batches that an idle client keeps for each server. Without this bound, the first
/// client of a large pool would take millions of pages when it connects.
pub const IDLE_BATCHES_MAX: usize = 8;

/// What the fleet keeps on top of that for its recent demand, at most, as a multiple of its budget.
pub const BUSY_MULTIPLE: f64 = 2.4;

/// The low watermark as a share of the high watermark. It is what workers live on while a refill
/// is under way.
pub const LOW_WATERMARK_SHARE: f64 = 1.0 / 3.0;

/// The time constant of the estimates of demand. It spans a few ticks of a busy client.
pub const RATE_MEMORY: Duration = Duration::from_millis(300);

/// A reserved page may be trimmed once it has lain unused for this long. With a shorter time, pages
/// pass from reserve to reserve at a dry ring, and reach no worker.
pub const UNUSED_AGE: Duration = Duration::from_nanos(RENEWAL.as_nanos() as u64 / 2);

/// A refill of so many batches from each server is worth its round trips in a fleet of any size.
/// Clients with smaller refills must keep to the [`VISIT_GAP`], and reuse their own returns in between.
pub const VISIT_BATCHES_MIN: usize = 2;

// Which server a client turns to.

/// A transaction costs its round trips however little it moves. So a server that gets a
/// transaction anyway is this many times as likely to be asked for the next batch.
pub const PIGGYBACK_WEIGHT: u64 = 8;

/// A reply or a refill that is this late is overdue. Its server is then suspect, and grabs with a
/// shorter deadline stop waiting for it. A busy machine's scheduler causes shorter delays.
pub const OVERDUE_AFTER: Duration = Duration::from_millis(50);

/// Tickets are drawn ahead and slots finished late only while a ring has batches for this long.
/// No head then reaches a slot whose giver is still waiting for its next tick.
pub const PIPELINE_DEPTH: Duration = RENEWAL;

/// The most tickets that a client draws ahead, each way. The ring's counters do not show the batch
/// of such a ticket, so after a burst a fleet with many tickets would take a stocked ring for dry.
pub const TICKETS_AHEAD_MAX: usize = 4;

// What a client does at a dry ring.

/// A ring is dry with fewer batches than one for each lane, and one for each so many clients.
/// Its counters include the batches that are still being given, which a large fleet has many of.
pub const CLIENTS_PER_DRY_BATCH: usize = 16;

/// The time that a ring gets between two visits that move little or nothing. The first back-off is
/// this times the number of clients, so a dry ring costs its server the same for any size of fleet.
pub const VISIT_GAP: Duration = Duration::from_micros(250);

/// The longest back-off of a fleet that is small enough to start below this.
pub const BACKOFF_MAX: Duration = Duration::from_nanos(RENEWAL.as_nanos() as u64 / 8);

/// About how many clients sweep a ring from which many are taking. More would find the same batches.
pub const SWEEPERS: usize = 32;

/// How long a client gathers pages at dry rings for a grab that they do not suffice for. That is
/// long enough for every other client to notice the shortage and to give up its reserves.
pub const GATHER_MAX: Duration = Duration::from_nanos(2 * RENEWAL.as_nanos() as u64);

// How a client draws tickets and claims slots.

/// A lane with fewer batches than this is drawn from by CAS, which cannot pass the tail.
/// A head that passes its tail leaves slots which every sweep must read.
pub const DEEP_LANE: u64 = 16;

/// The most round trips of one transaction in which new tickets may be drawn. A client that loses a
/// race for a ticket would otherwise back off, although the ring has batches.
pub const TICKET_TRIPS_MAX: usize = 6;

/// A taker that is just behind a giver tries the slot this many more times, which is as long as a
/// give takes. Otherwise takers at a nearly empty ring would pass every batch just before it
/// arrived.
pub const EXTRA_TRIES: u8 = 3;

/// A taker that was too early for its giver keeps the ticket for this long. The batches that a
/// sweep has found are remembered for as long. Others have probably taken them by then.
pub const TICKET_KEPT_FOR: Duration = Duration::from_millis(400);

// How a client sweeps.

/// A giver has this long to use its ticket before a sweep may close the slot. A near client that
/// is hungry would otherwise close every slot of a distant giver.
pub const HOLE_AGE: Duration = Duration::from_millis(250);

/// For how long a scan of all the lease words is reused, if the scan found no spare pages and no
/// counter has moved since. Each refusal at an empty pool would otherwise need its own scan.
pub const BARE_SCAN_AGE: Duration = Duration::from_millis(200);
