//! Reading and changing the settings of a running pool.

use keelring_protocol::admin::{Census, ChangeError, Format, Operator, Surroundings};

use keelring_protocol::council::Unanswered;
use keelring_protocol::layout::ClientId;
use keelring_protocol::map::{Limit, Map as Settings, machine_at};

use super::blocking::{dial, on_event_loop};
use crate::os::log_queue::relay_log;
use crate::runtime::council::Wardens;
use crate::{Busy, Error, Invalid, Pool, Result, Unusable, runtime};

/// A pool's settings, as its servers have them.
///
/// The wardens decide each change, and it has taken effect when its call returns, even if some servers
/// [`missed`](Self::missed) it. Their leader gives those servers the change when they are back.
/// Each call here may be interrupted at any point, and repeated.
#[derive(Debug)]
#[non_exhaustive]
pub struct Configuration {
    /// The pool, with the servers that were added and removed since its file was written.
    pub pool: Pool,
    /// The newest of the servers' copies.
    pub settings: Settings,
    /// Why each server that could not be asked or told could not be.
    pub missed: Vec<Error>,
    /// The servers whose own copy is out of date or corrupt.
    pub behind: Vec<usize>,
    /// Whether any server has settings. If none has, they are those of the pool file.
    pub is_founded: bool,
}

impl Configuration {
    /// The servers of a pool `file` that the pool has never had. They may be yet to be added.
    #[doc(hidden)]
    pub fn strangers(&self, file: &Pool) -> Vec<usize> {
        let is_stranger = |&server: &usize| {
            let is_unknown = |machine| {
                self.settings.is_stranger(server, file.added.contains(&server).then_some(machine))
            };
            self.pool.address(server) != file.address(server)
                && is_unknown(file.machine(server))
                && is_unknown(machine_at(&file.servers[server]))
        };
        file.numbers().filter(is_stranger).collect()
    }

    /// Whether the pool is of an earlier format, or has no server whose upgrade is finished.
    #[doc(hidden)]
    pub fn awaits_upgrade(&self) -> bool {
        use Unusable::{Upgrading, Version};
        let is_old = |it: &Error| {
            matches!(it, Error::Unusable { reason: Version(7 | 11 | 12) | Upgrading, .. })
        };
        !self.is_founded && self.missed.iter().any(is_old)
    }

    /// Why the pool refuses a server's region, although that region is sound in itself. The calls
    /// that look at one server, such as [`audit`](super::audit), cannot see that.
    pub fn refusal(&self, server: usize) -> Option<Unusable> {
        self.missed.iter().find_map(|error| match error {
            Error::Unusable { server: at, reason, .. } if *at == server => {
                matches!(reason, Unusable::Replaced | Unusable::OtherHistory)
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

/// The settings with every change that was confirmed before this call, which the servers that answer
/// may have missed. The wardens are asked.
pub fn decided_settings(pool: &Pool) -> Result<Settings> {
    let mut now = configuration(pool)?;
    let is_blind = now.missed.len() == now.pool.numbers().count();
    match now.missed.drain(..).next() {
        Some(error) if is_blind => Err(error),
        _ => run(pool, async |operator| operator.decided().await),
    }
}

/// Sets the most pages that each client which matches `pattern` may hold, or with `None`, unsets
/// that limit. A pattern is a client's name, or the start of a name followed by `*`.
///
/// # Errors
///
/// Fails with the [errors of all these calls](super#errors). A bad pattern is [`Invalid::Change`].
pub fn set_limit(pool: &Pool, pattern: &str, limit: Option<Limit>) -> Result<Configuration> {
    pool.expect_operator()?;
    operate(pool, async |operator| operator.set_limit(pattern, limit).await)
}

/// Sets the most pages that all clients which match `pattern` may have together, with the parcels of the
/// groups that they have made. `None` unsets that limit. The wardens' count of them lags by two seconds.
///
/// # Errors
///
/// Fails as [`set_limit`] does.
pub fn set_team_limit(pool: &Pool, pattern: &str, pages: Option<u64>) -> Result<Configuration> {
    pool.expect_operator()?;
    operate(pool, async |operator| operator.set_team_limit(pattern, pages).await)
}

/// Ends a client's leases on every server, for good. A [`Snapshot`](super::Snapshot) has its id.
///
/// The client may still be writing, so its pages stay where they are for 4 s. Then any warden
/// takes them back, even if the client pleads.
pub fn evict(pool: &Pool, client: ClientId) -> Result<Configuration> {
    pool.expect_operator()?;
    operate(pool, async |operator| operator.evict(client).await)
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
/// Fails as [`format()`](super::format()) does, or with [`Invalid::Change`] if the pool is full, or if the node is
/// new and half of the pool's servers cannot be used.
pub fn add_server(pool: &Pool, address: &str, format: &Format) -> Result<Configuration> {
    add_server_in_rack(pool, address, "", format)
}

/// The same as [`add_server`], and the server is in this rack before it lends. An empty name changes no rack.
///
/// # Errors
///
/// Fails as [`add_server`] does. A name of over 32 bytes is [`Invalid::Change`].
pub fn add_server_in_rack(
    pool: &Pool,
    address: &str,
    rack: &str,
    format: &Format,
) -> Result<Configuration> {
    pool.expect_operator()?;
    format.geometry.check().map_err(Invalid::Geometry)?;
    pool.with_servers(vec![address.into()]).check()?;
    operate(pool, async |operator| {
        // A format computes for seconds. On full cores, at a worker's priority, its session would lapse.
        runtime::outrank_workers();
        operator.add_in_rack(address, rack, format).await
    })
}

/// Declares the rack of a server. An empty name means none.
///
/// # Errors
///
/// Fails as [`drain_server`] does. A name of over 32 bytes is [`Invalid::Change`].
pub fn set_rack(pool: &Pool, server: usize, rack: &str) -> Result<Configuration> {
    pool.expect_operator()?;
    operate(pool, async |operator| operator.set_rack(server, rack).await)
}

/// Makes a server lend nothing more. Those who hold its pages keep them.
///
/// # Errors
///
/// Fails with the [errors of all these calls](super#errors), or with [`Invalid::Change`] if no
/// other server lends pages, or if `pool` has an earlier machine's address for this number.
pub fn drain_server(pool: &Pool, server: usize) -> Result<Configuration> {
    pool.expect_operator()?;
    operate(pool, async |operator| operator.drain(server).await)
}

/// Removes a draining server that no client uses any more.
///
/// # Errors
///
/// Fails with the [errors of all these calls](super#errors), with [`Invalid::Change`] if the server
/// is not draining or `pool` has an earlier machine's address for its number, or with
/// [`Invalid::ServerInUse`] or [`Invalid::ServerHasParcels`].
pub fn remove_server(pool: &Pool, server: usize) -> Result<Configuration> {
    take_out(pool, async |operator| operator.remove(server, false).await)
}

/// The same as [`remove_server`], except that a server whose own node shows that its memory is lost is removed too.
/// Whoever held its pages then gets [`Error::LeaseLost`].
///
/// # Errors
///
/// Fails as [`remove_server`] does, or with [`Invalid::Change`] if more than half of the other
/// servers cannot be told, or if the server's node may still be running out of reach.
pub fn remove_lost_server(pool: &Pool, server: usize) -> Result<Configuration> {
    take_out(pool, async |operator| operator.remove_lost(server).await)
}

/// The same as [`remove_lost_server`], and the caller states that the server's node is stopped. If that
/// node is only paused or cut off, clients that reach no other server go on writing there, and lose that.
///
/// # Errors
///
/// Fails as [`remove_lost_server`] does, but not because the node is silent.
pub fn remove_stopped_server(pool: &Pool, server: usize) -> Result<Configuration> {
    take_out(pool, async |operator| operator.remove(server, true).await)
}

/// Has the wardens rebuild their log from the servers, unless it is current, and removes the `lost` servers. The caller
/// states that their nodes are stopped for good. After a rebuild, every group is partly lost.
///
/// # Errors
///
/// Fails with the [errors of all these calls](super#errors), or with [`Invalid::Change`] if a rebuild is needed and
/// another server is silent, or no server has a pool.
pub fn recover(pool: &Pool, lost: &[usize]) -> Result<super::Troubles> {
    pool.expect_operator()?;
    run(pool, async |operator| operator.recover(lost).await)
}

/// What the wardens' leader needs from its process. This must be called inside an event loop.
#[doc(hidden)]
pub fn surroundings(pool: &Pool) -> Surroundings {
    let (file, added, pool) = (pool.servers.clone(), pool.added_machines(), pool.clone());
    Surroundings {
        file,
        added,
        dial: Box::new(move |server, address| match pool.address(server) == Some(address) {
            // A copy of a large pool for each of its servers would add up.
            true => dial(&pool, server),
            false => dial(&pool.with_server(server, address), server),
        }),
        runtime: runtime::machine(0, 0, Default::default()),
        on_map: Box::new(|_| {}),
        has_ended: Box::new(|_| false),
        warn: Box::new(|text| relay_log!(Warn, "{text}")),
    }
}

/// Runs a task with an operator of this pool. It must be called inside an event loop.
async fn as_operator<T>(pool: &Pool, task: impl AsyncFnOnce(&Operator) -> T) -> T {
    let Surroundings { file, added, dial, runtime, .. } = &surroundings(pool);

    let (wardens, runtime) = (&Wardens::new(pool), &**runtime);
    task(&Operator { file, added, dial, wardens, runtime }).await
}

/// Runs a task with an operator of this pool, on an event loop of its own.
#[doc(hidden)]
pub fn run<T: Send>(
    pool: &Pool,
    task: impl AsyncFnOnce(&Operator) -> Result<T, ChangeError> + Send,
) -> Result<T> {
    pool.check()?;
    let task = async |operator: &Operator| {
        let outcome = task(operator).await;
        if let Err(ChangeError::Wardens(Unanswered::Busy)) = outcome
            && let Some(wait) = operator.awaited().await
        {
            relay_log!(Warn, "the wardens wait, since {wait}");
        }
        outcome
    };
    on_event_loop(async || as_operator(pool, task).await)?.map_err(|error| explain(pool, error))
}

/// Turns an operator's failure into the error that the user sees.
pub(super) fn explain(pool: &Pool, error: ChangeError) -> Error {
    match error {
        ChangeError::Wardens(Unanswered::NoWarden) => Invalid::NoWarden.into(),
        ChangeError::Wardens(Unanswered::Busy) => Busy::Undecided.into(),
        ChangeError::Refused(why) => Invalid::Change(why).into(),
        ChangeError::InUse(clients) => Invalid::ServerInUse { clients }.into(),
        ChangeError::HasParcels(parts) => Invalid::ServerHasParcels { parts }.into(),
        ChangeError::Server { server, address, fault } => {
            pool.with_server(server, &address).explain(server, fault)
        }
    }
}

fn operate(
    pool: &Pool,
    task: impl AsyncFnOnce(&Operator) -> Result<Census, ChangeError> + Send,
) -> Result<Configuration> {
    run(pool, task).map(|now| describe(pool, now))
}

/// Runs a removal, which closes its server before the wardens commit it.
fn take_out(
    pool: &Pool,
    removal: impl AsyncFnOnce(&Operator) -> Result<Census, ChangeError> + Send,
) -> Result<Configuration> {
    pool.expect_operator()?;
    operate(pool, async move |operator| {
        operator.expect_obeyed().await?;
        removal(operator).await
    })
}

fn describe(pool: &Pool, now: Census) -> Configuration {
    let Census { map: settings, addresses, copies, is_founded, .. } = now;

    let (pool, mut missed, mut behind) = (pool.with_servers(addresses), Vec::new(), Vec::new());
    for (server, copy) in copies {
        match copy {
            Err(fault) => missed.push(pool.explain(server, fault)),
            Ok(is_current) => behind.extend((!is_current).then_some(server)),
        }
    }
    Configuration { pool, settings, missed, behind, is_founded }
}
