//! Reading and changing the settings of a running pool.

use std::time::{SystemTime, UNIX_EPOCH};

use keelring_protocol::admin::{ChangeError, Format, Operator, PoolSettings};
use keelring_protocol::layout::ClientId;
use keelring_protocol::settings::{Limit, Settings};

use super::blocking::{dial, on_event_loop};
use crate::runtime;
use crate::{Error, Invalid, Pool, Result, Unusable};

/// A pool's settings, as its servers have them.
///
/// A change has taken effect when its call returns, even if some servers [`missed`](Self::missed)
/// it. A warden gives those servers the change when they are back, and so does any later change.
/// A limit, a drain or an eviction that only one of several servers has stored is in force too, but its
/// call gives [`Invalid::NotSaved`].
/// Each call here may be interrupted at any point, and repeated.
#[derive(Debug)]
#[non_exhaustive]
pub struct Configuration {
    /// The pool, with the servers that were added and removed since its file was written.
    pub pool: Pool,
    /// The merge of all servers' copies.
    pub settings: Settings,
    /// Why each server that could not be asked or told could not be.
    pub missed: Vec<Error>,
    /// The servers whose own copy is out of date or corrupt.
    pub behind: Vec<usize>,
    /// Whether any server has settings. If none has, they are those of the pool file.
    pub is_founded: bool,
    /// Whether enough servers have answered to show every confirmed limit. That takes half of them,
    /// not counting nodes that have restarted and not caught up, or else all.
    pub has_every_limit: bool,
}

impl Configuration {
    /// The servers of a pool `file` that this founding has never had. They may be yet to be added, or
    /// be healthy servers that a founding from an older file has left out.
    #[doc(hidden)]
    pub fn strangers(&self, file: &Pool) -> Vec<usize> {
        let is_stranger = |&server: &usize| {
            let is_unknown = |machine| {
                self.settings.is_stranger(server, file.added.contains(&server).then_some(machine))
            };
            self.pool.address(server) != file.address(server)
                && is_unknown(file.machine(server))
                && is_unknown(keelring_protocol::settings::machine_at(&file.servers[server]))
        };
        file.numbers().filter(is_stranger).collect()
    }

    /// Why the pool refuses a server's region, although that region is sound in itself. The calls
    /// that look at one server, such as [`audit`](super::audit), cannot see that.
    pub fn refusal(&self, server: usize) -> Option<Unusable> {
        self.missed.iter().find_map(|error| match error {
            Error::Unusable { server: at, reason, .. } if *at == server => {
                matches!(reason, Unusable::Replaced | Unusable::OtherFounding)
                    .then(|| reason.clone())
            }
            _ => None,
        })
    }
}

/// Reads the settings. A server that cannot be used is no error here.
pub fn configuration(pool: &Pool) -> Result<Configuration> {
    operate(pool, async |operator| Ok(operator.read().await))
}

/// Makes every page of a server free. Unless forced, it refuses a server that is in use or that
/// holds something else. A server that was formatted before takes a lease to format, or at least 6.4 s
/// if forced over TCP, so that its old clients have stopped. If this is interrupted, the server is refused
/// until it is repeated.
///
/// The server starts with the pool's [`Settings`]. If no server has any, as after a power cycle,
/// the pool is founded with the servers and the [limits](Pool::limits) of `pool`. All of those
/// servers must then answer, even if the format is forced.
///
/// # Errors
///
/// Fails with the [errors of all these calls](super#errors). A bad geometry is
/// [`Invalid::Geometry`], a refusal is [`Error::Unusable`], and a server that is not in the pool is
/// [`Invalid::Change`].
pub fn format(pool: &Pool, server: usize, format: &Format) -> Result<()> {
    format.geometry.check().map_err(Invalid::Geometry)?;
    run(pool, async |operator| {
        outrank_for_format();
        operator.format(server, format, &pool.limits).await.map(drop)
    })
}

/// A format computes for seconds. On full cores, at a worker's priority, its session would lapse.
fn outrank_for_format() {
    runtime::outrank_workers();
}

/// Says whether [`format()`] would refuse, and changes nothing.
///
/// # Errors
///
/// Fails as [`format()`] would.
pub fn check_format(pool: &Pool, server: usize, format: &Format) -> Result<()> {
    format.geometry.check().map_err(Invalid::Geometry)?;
    run(pool, async |operator| operator.check_format(server, format).await)
}

/// Sets the most pages that each client which matches `pattern` may hold, or with `None`, unsets
/// that limit. A pattern is a client's name, or the start of a name followed by `*`.
///
/// # Errors
///
/// Fails with the [errors of all these calls](super#errors). A bad pattern is [`Invalid::Change`].
pub fn set_limit(pool: &Pool, pattern: &str, limit: Option<Limit>) -> Result<Configuration> {
    save(pool, async |operator| operator.set_limit(pattern, limit).await)
}

/// Ends a client's leases on every server, for good. A [`Snapshot`](super::Snapshot) has its id.
///
/// The client may still be writing, so its pages stay where they are for a whole lease. Then any
/// warden or client takes them back.
pub fn evict(pool: &Pool, client: ClientId) -> Result<Configuration> {
    save(pool, async |operator| operator.evict(client).await)
}

/// Asks every client and warden to read the keys in its pool file again, and to prove the newest.
pub fn request_key_reload(pool: &Pool) -> Result<Configuration> {
    operate(pool, async |operator| operator.request_key_reload().await)
}

/// Formats the memory node at `address` and adds it to the pool, under a free number. A
/// server that is in the pool already is not formatted, and lends again if it was draining. The
/// exception is an added server whose format is unfinished, since it has no page to lose.
///
/// # Errors
///
/// Fails as [`format()`] does, or with [`Invalid::Change`] if the pool is full, or if the node is
/// new and any server of the pool cannot be used. Unless forced, a drain is not called off while a
/// server cannot be used, because that server may alone know of an interrupted removal. For a
/// member, it fails with [`Invalid::NotConfirmed`] unless more than half of the servers can be used.
pub fn add_server(pool: &Pool, address: &str, format: &Format) -> Result<Configuration> {
    format.geometry.check().map_err(Invalid::Geometry)?;
    pool.with_servers(vec![address.into()]).check()?;
    let now = run(pool, async |operator| {
        outrank_for_format();
        operator.add(address, format).await
    })?;
    confirm(pool, now)
}

/// Makes a server lend nothing more. Those who hold its pages keep them.
///
/// # Errors
///
/// Fails with the [errors of all these calls](super#errors), or with [`Invalid::Change`] if no
/// other server lends pages, or if `pool` has an earlier machine's address for this number.
/// Unless more than half of the servers can be used, the drain is stored, and the call fails with
/// [`Invalid::NotSaved`] or [`Invalid::NotConfirmed`].
pub fn drain_server(pool: &Pool, server: usize) -> Result<Configuration> {
    save(pool, async |operator| operator.drain(server).await)
}

/// Removes a draining server that no client uses any more.
///
/// # Errors
///
/// Fails with the [errors of all these calls](super#errors), with [`Invalid::Change`] if the server
/// is not draining or `pool` has an earlier machine's address for its number, or with
/// [`Invalid::ServerInUse`] or [`Invalid::ServerHasParcels`].
pub fn remove_server(pool: &Pool, server: usize) -> Result<Configuration> {
    operate(pool, async |operator| operator.remove(server, false).await)
}

/// The same as [`remove_server`], except that a server which cannot be used is removed too.
/// Whoever held its pages then gets [`Error::LeaseLost`].
///
/// # Errors
///
/// Fails as [`remove_server`] does, or with [`Invalid::Change`] if another server that lends pages
/// cannot be told, or more than half of the other servers cannot.
pub fn remove_lost_server(pool: &Pool, server: usize) -> Result<Configuration> {
    operate(pool, async |operator| operator.remove(server, true).await)
}

/// Declares that a server whose node has restarted is still in the pool.
///
/// Clients normally prove that by asking the other servers, and take no new seat on the server
/// until they have. This call is for when those servers are down. If the server was in fact removed
/// with [`remove_lost_server`], or has since been formatted on another region, what clients write
/// there afterwards is lost. The commands note both in their pool file, so use the latest file.
///
/// # Errors
///
/// Fails with the [errors of all these calls](super#errors), or with [`Invalid::Change`] if the pool
/// file or a server that answers says that there is no such server, or that its region was replaced.
/// Without `force`, it fails in the same way while a server that could say so cannot be used.
pub fn confirm_server(pool: &Pool, server: usize, force: bool) -> Result<Configuration> {
    operate(pool, async |operator| operator.confirm_unless(server, &pool.replaced, force).await)
}

/// Runs a task with an operator of this pool. It must be called inside an event loop.
pub(crate) async fn as_operator<T>(pool: &Pool, task: impl AsyncFnOnce(&Operator) -> T) -> T {
    let dial = |server, address: &str| dial(&pool.with_server(server, address), server);
    let clock = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_micros();
    task(&Operator { file: &pool.servers, added: &pool.added, dial: &dial, clock: clock as u64 })
        .await
}

fn run<T: Send>(
    pool: &Pool,
    task: impl AsyncFnOnce(&Operator) -> Result<T, ChangeError> + Send,
) -> Result<T> {
    pool.check()?;
    on_event_loop(async || as_operator(pool, task).await)?.map_err(|error| match error {
        ChangeError::Refused(why) => Invalid::Change(why).into(),
        ChangeError::InUse(clients) => Invalid::ServerInUse { clients }.into(),
        ChangeError::HasParcels(parts) => Invalid::ServerHasParcels { parts }.into(),
        ChangeError::Server { server, address, fault } => {
            pool.with_server(server, &address).explain(server, fault)
        }
    })
}

/// Makes a change, and confirms it only if it outlasts the loss of any one server's memory.
fn save(
    pool: &Pool,
    task: impl AsyncFnOnce(&Operator) -> Result<PoolSettings, ChangeError> + Send,
) -> Result<Configuration> {
    let now = run(pool, task)?;
    match now.sole_keeper() {
        Some(server) => Err(Invalid::NotSaved { server }.into()),
        None => confirm(pool, now),
    }
}

fn confirm(pool: &Pool, now: PoolSettings) -> Result<Configuration> {
    if now.is_unconfirmed { Err(Invalid::NotConfirmed.into()) } else { Ok(describe(pool, now)) }
}

fn operate(
    pool: &Pool,
    task: impl AsyncFnOnce(&Operator) -> Result<PoolSettings, ChangeError> + Send,
) -> Result<Configuration> {
    run(pool, task).map(|now| describe(pool, now))
}

fn describe(pool: &Pool, now: PoolSettings) -> Configuration {
    let has_every_limit = now.has_every_limit();
    let PoolSettings { settings, addresses, copies, is_founded, .. } = now;
    let (pool, mut missed, mut behind) = (pool.with_servers(addresses), Vec::new(), Vec::new());
    for (server, copy) in copies {
        match copy {
            Err(fault) => missed.push(pool.explain(server, fault)),
            Ok(mut copy) => {
                behind
                    .extend((copy.is_corrupt || copy.settings.merge(&settings)).then_some(server));
            }
        }
    }
    Configuration { pool, settings, missed, behind, is_founded, has_every_limit }
}
