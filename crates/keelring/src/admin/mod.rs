//! What an operator does to a pool, by one-sided verbs.
//!
//! These calls block the calling thread. They are safe inside an asynchronous runtime, but they
//! hold up its other tasks, so wrap them in something like Tokio's `spawn_blocking`.
//!
//! ```
//! # let (_running, pool, pool_file) = include!(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/doc/pool.rs"));
//! let audit = keelring::admin::audit(&pool, 0)?;
//! assert!(audit.is_sound());
//! println!("{} of {} pages are free", audit.free, audit.pages);
//! # Ok::<(), keelring::Error>(())
//! ```
//!
//! # Errors
//!
//! Every call here can fail in these ways:
//!
//! - [`Error::Invalid`]: the pool fails [`Pool::check`], or has no server with that number.
//! - [`Error::NoAnswer`]: the server cannot be reached, or stopped answering.
//! - [`Error::Unusable`]: the server answers, but has another key or is not formatted as needed.
//! - [`Error::Io`]: this machine has no thread or file descriptor to spare.
//!
//! A call that changes the pool waits for the wardens for 10 s. It then fails with
//! [`Invalid::NoWarden`] if none runs, or with [`Busy::Undecided`](crate::Busy::Undecided).

#![allow(clippy::missing_errors_doc, reason = "the errors of all these calls are listed above")]

pub(crate) mod blocking;
mod configuration;
mod formats;
mod levels;
pub(crate) mod warden;
mod wardens;

use keelring_protocol::admin as protocol;
pub use keelring_protocol::admin::{Audit, Format, GroupSnapshot, SeatSnapshot, Snapshot, Speed};
pub use keelring_protocol::council::WardenList;
pub use keelring_protocol::layout::{
    ClientId, Geometry, GroupId, GroupState, SeatState, ServerState,
};
pub use keelring_protocol::map::Troubles;
pub use keelring_protocol::map::groups::{GroupRecord, INDEXES};
pub use keelring_protocol::map::{Limit, Map as Settings, Revision, Team};
use keelring_verbs::Dialer;
#[cfg(feature = "rdma")]
pub use keelring_verbs::ibverbs::Preflight;
pub use keelring_verbs::{NodeReport, ServerHello};

pub use blocking::Observer;
use blocking::{check, on_server, on_session};
pub use configuration::{
    Configuration, add_server, add_server_in_rack, configuration, decided_settings, drain_server,
    evict, recover, remove_lost_server, remove_server, remove_stopped_server, request_key_reload,
    run, set_limit, set_rack, set_team_limit, surroundings,
};
pub use formats::{check_format, check_formats, format, format_all};
pub use levels::{Levels, levels, raise_level};
#[doc(hidden)]
pub use {
    keelring_protocol::admin::Recollection,
    keelring_protocol::council::pleas::{PleadedSeat, SeatId},
    keelring_protocol::council::{KeyReport, Report as WardenReport, Standing as WardenStanding},
    wardens::{objection, pleaded_seats, stale_keys, voters, warden_keys, wardens},
};

#[cfg(doc)]
use crate::Error;
#[doc(hidden)]
pub use crate::runtime::council::Wardens;
use crate::{Invalid, Pool, Result};

/// How often an audit starts again because pages moved under it.
const AUDIT_ATTEMPTS: usize = 3;

/// The geometry that a server was formatted with.
pub fn geometry(pool: &Pool, server: usize) -> Result<Geometry> {
    on_session(pool, server, async |conn| Ok(conn.layout.geometry))
}

/// The same, even if that format was interrupted.
#[doc(hidden)]
pub fn begun_geometry(pool: &Pool, server: usize) -> Result<Geometry> {
    on_server(pool, server, protocol::format::begun_geometry)
}

/// What a server's memory node says about itself. The server need not be formatted.
pub fn greet(pool: &Pool, server: usize) -> Result<ServerHello> {
    on_server(pool, server, async |server| Ok(server.fabric.connect().await?.server_hello()))
}

/// What a server's memory node says about its storage and its keys. It need not be formatted.
pub fn node_report(pool: &Pool, server: usize) -> Result<NodeReport> {
    on_server(pool, server, async |_| {
        Ok(Dialer::new(pool.servers[server].clone(), pool.keyring())
            .for_server(server)
            .on_machine(pool.machine(server))
            .report()
            .await?)
    })
}

/// Whether a server's node keeps up with its clients. Dead clients' pages wait while it does not.
/// This takes up to 5 s, and fails if a node that has only just started ends again.
pub fn is_steady(pool: &Pool, server: usize) -> Result<bool> {
    on_session(pool, server, protocol::is_steady)
}

/// Times a server's round trips and atomics. It changes nothing, but for some tens of milliseconds
/// it competes with clients for the atomics.
pub fn measure(pool: &Pool, server: usize) -> Result<Speed> {
    on_session(pool, server, protocol::measure)
}

/// Tries out what the protocol assumes of the RDMA devices on this machine and on a server. This
/// takes about a second. The server need not be formatted, and may be in use.
///
/// # Errors
///
/// Fails with the [errors of all these calls](self#errors). A pool over TCP is [`Invalid::Pool`].
#[cfg(feature = "rdma")]
pub fn preflight(pool: &Pool, server: usize) -> Result<Preflight> {
    let crate::Transport::Rdma(device) = &pool.transport else {
        return Err(Invalid::Pool("a preflight needs `transport = \"rdma\"`".into()).into());
    };
    on_server(pool, server, async |_| {
        let fabric = || {
            let address = pool.servers[server].clone();
            keelring_verbs::ibverbs::RdmaFabric::new(address, pool.key.clone(), device.clone())
                .for_server(server)
                .on_machine(pool.machine(server))
        };
        Ok(fabric().preflight(fabric).await?)
    })
}

/// Accounts for every page of a server by id. See [`Audit::quiet`] and [`Audit::is_sound`].
pub fn audit(pool: &Pool, server: usize) -> Result<Audit> {
    on_session(pool, server, async |conn| {
        let mut audit = Audit::default();
        for _ in 0..AUDIT_ATTEMPTS {
            if !audit.quiet {
                audit = protocol::audit(conn, &mut |_, _| {}).await?;
            }
        }
        Ok(audit)
    })
}

/// The groups that live, as the wardens have them.
pub fn groups(pool: &Pool) -> Result<Vec<GroupRecord>> {
    configuration::run(pool, async |operator| operator.groups().await)
}

/// What the wardens' leader needs an operator for.
pub fn troubles(pool: &Pool) -> Result<Troubles> {
    configuration::run(pool, async |operator| operator.troubles().await)
}

/// The servers that we can use, and the wardens' leader cannot.
#[doc(hidden)]
pub fn unreached(pool: &Pool) -> Result<Vec<usize>> {
    configuration::run(pool, async |operator| operator.unreached().await)
}

/// Ends a [`Troubles::forgotten_loss`], so that later groups are whole.
pub fn accept_loss(pool: &Pool) -> Result<()> {
    pool.expect_operator()?;
    configuration::run(pool, async |operator| operator.accept_loss().await)
}

/// Ends a group on all its servers, and waits until its pages are back. A later group of the same name is
/// left alone. The group's parcels are gone, and its running members are told that it has ended.
///
/// # Errors
///
/// Fails with the [errors of all these calls](self#errors). It is harmless to repeat. If one of the group's
/// servers is silent, the group has ended all the same. The wardens' own group is refused with [`Invalid::Change`].
pub fn end_group_by_id(pool: &Pool, group: GroupId) -> Result<()> {
    pool.expect_operator()?;
    if groups(pool)?.iter().any(|it| it.id == group && it.label.name == INDEXES) {
        let why = format!(
            "{INDEXES} leads to the parcels that have moved, and ends by itself after them"
        );
        return Err(Invalid::Change(why).into());
    }
    configuration::run(pool, async |operator| operator.end_group(group).await)
}

/// The same for the group of this name. Says whether there was one. `server` is any of the pool's.
pub fn end_group(pool: &Pool, server: usize, name: &str) -> Result<bool> {
    check(pool, server)?;
    let named = Vec::from_iter(groups(pool)?.into_iter().filter(|it| it.label.name == name));
    named.iter().try_for_each(|it| end_group_by_id(pool, it.id)).map(|()| !named.is_empty())
}

/// The same for the groups that a [`Snapshot`] of this server has shown.
pub fn end_groups(pool: &Pool, server: usize, groups: &[GroupSnapshot]) -> Result<()> {
    check(pool, server)?;
    groups.iter().try_for_each(|it| end_group_by_id(pool, it.id))
}

/// Frees the slots and ledger segments that a frozen client claimed after its seat had been freed,
/// and says how many. That happens only without the keep-alive. Clients may be running. If such a
/// seat has a new client, the call takes a quarantine.
pub fn free_stray_claims(pool: &Pool, server: usize) -> Result<usize> {
    pool.expect_operator()?;
    on_session(pool, server, protocol::free_stray_claims)
}

/// Puts the pages of corrupt batches and corrupt ledgers back in the ring, and says how many. It
/// refuses while any client has a seat.
///
/// # Errors
///
/// Fails with the [errors of all these calls](self#errors). A server that is in use is
/// [`Error::Unusable`].
pub fn repair(pool: &Pool, server: usize) -> Result<u64> {
    pool.expect_operator()?;
    on_session(pool, server, protocol::repair)
}
