//! The periods on which the promises rest, and the sums that relate them.

use std::time::Duration;

use keelring_verbs::KEEP_ALIVE;

const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// How often a seat's holder renews its lease. After a commit, which also renews it, the next
/// renewal may be a third later.
pub const RENEWAL: Duration = ms(150);

/// A client hands out or touches a server's pages only this long after it *posted* its last
/// successful renewal. This is what refuses the pages of an unreachable server.
pub const VALIDITY_WINDOW: Duration = ms(500);

/// The default lease, and the shortest.
pub const LEASE: Duration = ms(4_000);

/// The time that one step of a lease word's heartbeat stands for. A client raises the heartbeat by
/// enough steps to cover the time since it posted its last CAS, so a CAS that lands late cannot
/// pass for a new one.
pub const HEARTBEAT_STEP: Duration = ms(500);

/// A reclaimer protects no workers, so its seat may be reclaimed again after this much stillness.
pub const RECLAIMER_LEASE: Duration = ms(500);

/// How often a client looks at other seats.
pub const SCAN_PERIOD: Duration = ms(300);

/// How long, by default, memory that a fenced WRITE could still hit is quarantined.
pub const QUARANTINE: Duration = ms(30_000);

/// Without the keep-alive, each commit that a broken session leaves unanswered quarantines memory.
/// A seat may have this many in one quarantine. After more, it may have to wait for the end of it.
pub const BROKEN_COMMITS_FREE: usize = 4;

/// The longest that a returned page may wait for its batch to fill: just over three ticks.
pub const LINGER_MAX: Duration = ms(460);

/// How long the finding that a server has no free page may be passed on to workers.
pub const EMPTY_AGE_MAX: Duration = ms(300);

/// For how many leases a client keeps its seat while a server answers with blank or foreign memory.
/// The node may only have been started on the wrong region. But the memory may also be gone, and
/// then its holders must not be left waiting for it. Time in which the node is down does not count.
pub const MISPLACED_LEASES: u32 = 4;

/// How long a client waits before it connects again.
pub const RECONNECT: Duration = ms(50);

/// How long so many impatient clients take to visit a server in turn, at 4,000 visits a second.
/// It is at most a renewal's period, or else a half or a quarter and so on, so it ends with a tick.
pub(crate) fn back_off_period(clients: usize) -> Duration {
    let turns = 4 * RENEWAL.as_millis() as usize / clients.max(1);
    RENEWAL / (1 << turns.clamp(1, 128).ilog2())
}

/// The pause that must cost a client nothing.
const PAUSE: Duration = ms(2_000);

// An ack trails its token by up to three renewals, or four periods, and must survive a pause on
// top.
const _: () = assert!(4 * RENEWAL.as_millis() + PAUSE.as_millis() < KEEP_ALIVE.as_millis());
// A session is dead well before its lease is, however the clocks drift.
const _: () = assert!(KEEP_ALIVE.as_millis() + VALIDITY_WINDOW.as_millis() < LEASE.as_millis());
// One late renewal does not close the validity window.
const _: () = assert!(3 * RENEWAL.as_millis() < VALIDITY_WINDOW.as_millis());
// A returned page is in the ring, and an older "empty" is forgotten, within the promised second.
const _: () = assert!(LINGER_MAX.as_millis() + EMPTY_AGE_MAX.as_millis() < 1_000);
