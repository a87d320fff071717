//! How a client or a warden behaves.

use std::sync::Arc;
use std::time::Duration;

use keelring_verbs::Fabric;

use crate::{LeaseId, Policy};

/// Wraps the way to each server. It is called once for each, on the thread that will use it, with
/// the server's place in the pool file. Tests use it to cut a link, or to stop between two verbs.
pub type Intercept = Arc<dyn Fn(usize, Box<dyn Fabric>) -> Box<dyn Fabric> + Send + Sync>;

/// How a client or a warden behaves.
#[derive(Clone)]
pub struct Options {
    /// What `keelring status` calls this client. By default, its program, process id and host.
    pub name: String,
    /// How long [`Client::grab`](crate::Client::grab) may take. By default, 5 ms.
    pub deadline: Duration,
    /// How much to keep at hand.
    pub policy: Policy,
    /// A hook for tests.
    pub intercept: Option<Intercept>,
    /// Not for users: the C library grows its record of handles here, off the workers' path.
    ///
    /// The background thread calls it before pages enter a server's reserve, and now and then while
    /// idle. The arguments are that server's lease, and the reserve's length after the refill.
    #[doc(hidden)]
    pub on_refill: Option<fn(LeaseId, usize)>,
}

impl Default for Options {
    fn default() -> Options {
        let path = std::env::current_exe().unwrap_or_default();
        let program = path.file_name().unwrap_or_default().to_string_lossy();
        let machine = rustix::system::uname();
        let host = machine.nodename().to_string_lossy();
        Options {
            name: format!("{program}[{}]@{host}", std::process::id()),
            deadline: Duration::from_millis(5),
            policy: Policy::default(),
            intercept: None,
            on_refill: None,
        }
    }
}
