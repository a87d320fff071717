//! What an operator does to a pool, one server at a time, by one-sided verbs.
//!
//! These calls block, and run an event loop on the calling thread, so do not make them from
//! inside an asynchronous task.

use keelring_protocol::admin as protocol;
pub use keelring_protocol::admin::{Audit, Format, SeatSurvey, Speed, Survey};
pub use keelring_protocol::layout::{Geometry, SeatState};
use keelring_protocol::{Fault, Remote, Server};
pub use keelring_verbs::Greeting;

use crate::background::{self, Runtime};
use crate::{Error, Options, Pool, Result};

/// How often an audit starts again because pages moved under it.
const AUDIT_ATTEMPTS: usize = 3;

/// Makes every page of a server free. Unless forced, it refuses a server that is in use or that
/// holds something else. If it is interrupted, the server is refused until it is formatted again.
pub fn format(pool: &Pool, server: usize, format: &Format) -> Result<()> {
    format.geometry.check().map_err(Error::Invalid)?;
    // It computes for seconds. On full cores, at a worker's priority, its session would lapse.
    let work = || {
        background::raise_priority(20);
        Errand::new(pool, server)?.run(async |server| protocol::format(server, format).await)
    };
    std::thread::scope(|scope| {
        let thread = std::thread::Builder::new().spawn_scoped(scope, work);
        let outcome = thread.map_err(Error::io("start a thread"))?.join();
        outcome.unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    })
}

/// Says whether [`format()`] would refuse, and changes nothing.
pub fn check_format(pool: &Pool, server: usize, format: &Format) -> Result<()> {
    format.geometry.check().map_err(Error::Invalid)?;
    Errand::new(pool, server)?.run(async |server| protocol::check_format(server, format).await)
}

/// What a server's memory node says about itself. The server need not be formatted.
pub fn greet(pool: &Pool, server: usize) -> Result<Greeting> {
    Errand::new(pool, server)?.run(async |server| Ok(server.fabric.connect().await?.greeting()))
}

/// Times a server's round trips and atomics. It changes nothing, but for some tens of milliseconds
/// it competes with clients for the atomics.
pub fn measure(pool: &Pool, server: usize) -> Result<Speed> {
    Errand::new(pool, server)?.run(async |server| protocol::measure(&server.open().await?).await)
}

/// Accounts for every page of a server by id. See [`Audit::quiet`] and [`Audit::is_sound`].
pub fn audit(pool: &Pool, server: usize) -> Result<Audit> {
    Errand::new(pool, server)?.run(async |server| {
        let remote = server.open().await?;
        let mut audit = Audit::default();
        for _ in 0..AUDIT_ATTEMPTS {
            if !audit.quiet {
                audit = protocol::audit(&remote, &mut |_, _| {}).await?;
            }
        }
        Ok(audit)
    })
}

/// Puts the pages of spoiled batches and damaged ledgers back in the ring, and says how many. It
/// refuses while any client has a seat.
pub fn repair(pool: &Pool, server: usize) -> Result<u64> {
    Errand::new(pool, server)?.run(async |server| protocol::repair(&server.open().await?).await)
}

/// Looks at a server again and again, with READs alone.
pub struct Observer {
    remote: Option<Remote>,
    errand: Errand,
}

impl Observer {
    /// Connects to a server.
    pub fn connect(pool: &Pool, server: usize) -> Result<Observer> {
        let errand = Errand::new(pool, server)?;
        Ok(Observer { remote: Some(errand.run(async |server| server.open().await)?), errand })
    }

    /// How the server stands. It connects again if it has to.
    pub fn survey(&mut self) -> Result<Survey> {
        let remote = &mut self.remote;
        self.errand.run(async |server| {
            if let Some(remote) = remote
                && let Ok(survey) = protocol::survey(remote).await
            {
                return Ok(survey);
            }
            *remote = None;
            protocol::survey(remote.insert(server.open().await?)).await
        })
    }
}

/// An event loop for dealing with one server.
struct Errand {
    pool: Pool,
    server: Server,
    runtime: Runtime,
}

impl Errand {
    fn new(pool: &Pool, index: usize) -> Result<Errand> {
        pool.check()?;
        if index >= pool.servers.len() {
            let last = pool.servers.len() - 1;
            return Err(Error::Invalid(format!("there is no server {index}; choose 0 to {last}")));
        }
        let (runtime, options) = (Runtime::new()?, Options::default());
        let server = async { background::server(pool, index, &options, 0, Default::default()) };
        Ok(Errand { pool: pool.clone(), server: runtime.block_on(server), runtime })
    }

    fn run<T>(&self, errand: impl AsyncFnOnce(&Server) -> Result<T, Fault>) -> Result<T> {
        let outcome = self.runtime.block_on(errand(&self.server));
        outcome.map_err(|fault| self.pool.explain(self.server.index as usize, fault))
    }
}
