//! What an operator does to a pool, one server at a time, by one-sided verbs.
//!
//! These calls block, and run an event loop on the calling thread, so do not make them from
//! inside an asynchronous task.

use keelring_protocol::admin as protocol;
pub use keelring_protocol::admin::{Audit, Format, SeatSnapshot, Snapshot, Speed};
pub use keelring_protocol::layout::{Geometry, SeatState};
use keelring_protocol::{Connection, Fault, Server};
use keelring_verbs::Dialer;
pub use keelring_verbs::{NodeReport, ServerHello};

use crate::background::{self, OsRuntime};
use crate::{Error, Invalid, Options, Pool, Result};

/// How often an audit starts again because pages moved under it.
const AUDIT_ATTEMPTS: usize = 3;

/// Makes every page of a server free. Unless forced, it refuses a server that is in use or that
/// holds something else. If it is interrupted, the server is refused until it is formatted again.
pub fn format(pool: &Pool, server: usize, format: &Format) -> Result<()> {
    format.geometry.check().map_err(Invalid::Geometry)?;
    // It computes for seconds. On full cores, at a worker's priority, its session would lapse.
    let work = || {
        background::raise_priority(20);
        BlockingConnection::new(pool, server)?
            .run(async |server| protocol::format(server, format).await)
    };
    std::thread::scope(|scope| {
        let thread = std::thread::Builder::new().spawn_scoped(scope, work);
        let outcome = thread.map_err(Error::io("start a thread"))?.join();
        outcome.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    })
}

/// Says whether [`format()`] would refuse, and changes nothing.
pub fn check_format(pool: &Pool, server: usize, format: &Format) -> Result<()> {
    format.geometry.check().map_err(Invalid::Geometry)?;
    BlockingConnection::new(pool, server)?
        .run(async |server| protocol::check_format(server, format).await)
}

/// What a server's memory node says about itself. The server need not be formatted.
pub fn greet(pool: &Pool, server: usize) -> Result<ServerHello> {
    BlockingConnection::new(pool, server)?
        .run(async |server| Ok(server.fabric.connect().await?.server_hello()))
}

/// What a server's memory node says about its storage and its keys. It need not be formatted.
///
/// # Errors
///
/// Fails if the node does not answer, or has none of the pool's keys.
pub fn node_report(pool: &Pool, server: usize) -> Result<NodeReport> {
    BlockingConnection::new(pool, server)?.run(async |_| {
        Ok(Dialer::new(pool.servers[server].clone(), pool.key.clone()).report().await?)
    })
}

/// Times a server's round trips and atomics. It changes nothing, but for some tens of milliseconds
/// it competes with clients for the atomics.
pub fn measure(pool: &Pool, server: usize) -> Result<Speed> {
    BlockingConnection::new(pool, server)?
        .run(async |server| protocol::measure(&server.open().await?).await)
}

/// Accounts for every page of a server by id. See [`Audit::quiet`] and [`Audit::is_sound`].
pub fn audit(pool: &Pool, server: usize) -> Result<Audit> {
    BlockingConnection::new(pool, server)?.run(async |server| {
        let conn = server.open().await?;
        let mut audit = Audit::default();
        for _ in 0..AUDIT_ATTEMPTS {
            if !audit.quiet {
                audit = protocol::audit(&conn, &mut |_, _| {}).await?;
            }
        }
        Ok(audit)
    })
}

/// Puts the pages of corrupt batches and corrupt ledgers back in the ring, and says how many. It
/// refuses while any client has a seat.
pub fn repair(pool: &Pool, server: usize) -> Result<u64> {
    BlockingConnection::new(pool, server)?
        .run(async |server| protocol::repair(&server.open().await?).await)
}

/// Looks at a server again and again, with READs alone.
pub struct Observer {
    conn: Option<Connection>,
    blocking: BlockingConnection,
}

impl Observer {
    /// Connects to a server.
    pub fn connect(pool: &Pool, server: usize) -> Result<Observer> {
        let blocking = BlockingConnection::new(pool, server)?;
        Ok(Observer { conn: Some(blocking.run(async |server| server.open().await)?), blocking })
    }

    /// How the server stands. It connects again if it has to.
    pub fn snapshot(&mut self) -> Result<Snapshot> {
        let conn = &mut self.conn;
        self.blocking.run(async |server| {
            if let Some(conn) = conn
                && let Ok(snapshot) = protocol::snapshot(conn).await
            {
                return Ok(snapshot);
            }
            *conn = None;
            protocol::snapshot(conn.insert(server.open().await?)).await
        })
    }
}

/// An event loop for dealing with one server.
struct BlockingConnection {
    pool: Pool,
    server: Server,
    runtime: OsRuntime,
}

impl BlockingConnection {
    fn new(pool: &Pool, index: usize) -> Result<BlockingConnection> {
        pool.check()?;
        if index >= pool.servers.len() {
            return Err(Invalid::NoSuchServer { server: index, servers: pool.servers.len() }.into());
        }
        let (runtime, options) = (OsRuntime::new()?, Options::default());
        let server = async { background::server(pool, index, &options, 0, Default::default()) };
        Ok(BlockingConnection { pool: pool.clone(), server: runtime.block_on(server), runtime })
    }

    fn run<T>(&self, task: impl AsyncFnOnce(&Server) -> Result<T, Fault>) -> Result<T> {
        let outcome = self.runtime.block_on(task(&self.server));
        outcome.map_err(|fault| self.pool.explain(self.server.index as usize, fault))
    }
}
