//! How a client or a warden behaves.

use std::fmt;
use std::rc::Rc;
use std::time::Duration;

use keelring_verbs::Fabric;

use keelring_protocol::HeldPage;
use keelring_protocol::council::pleas::PleaDialer;
use keelring_protocol::layout::Term;

use crate::{Invalid, LeaseId, Policy};

/// Wraps the way to each server. It is called each time that one is opened, on the thread that will use it, with
/// the server's place in the pool file. Tests use it to cut a link, or to stop between two verbs.
#[cfg(feature = "testing")]
#[doc(hidden)]
pub type Intercept =
    std::sync::Arc<dyn Fn(usize, Box<dyn Fabric>) -> Box<dyn Fabric> + Send + Sync>;

/// The same for a client's connections to the wardens. Tests use it to keep its pleas from them.
#[cfg(feature = "testing")]
#[doc(hidden)]
pub type PleaIntercept =
    std::sync::Arc<dyn Fn(Rc<dyn PleaDialer>) -> Rc<dyn PleaDialer> + Send + Sync>;

/// The type of [`Options::on_refill`].
pub(crate) type OnRefill = std::sync::Arc<dyn Fn(LeaseId, &[HeldPage]) -> Vec<u32> + Send + Sync>;

/// How a client or a warden behaves.
///
/// ```
/// let options = keelring::Options::default().with_name("sorter-7");
/// assert_eq!(options.deadline, std::time::Duration::from_millis(5));
/// ```
#[derive(Clone)]
#[non_exhaustive]
pub struct Options {
    /// What `keelring status` calls this client. By default, its program, process id and host.
    pub name: String,
    /// The job that this client works for. The clients of a small job keep their pages on the same two
    /// servers, so that few failures hit the job. By default it is `$KEELRING_JOB`. Without one, the client
    /// is a job of its own.
    ///
    /// A lost rack then hits 25% of the small jobs, and not 49% or more. There is none by default, because a
    /// guess such as the program's name would join unrelated clients. Name the job whenever it has several
    /// processes. See `journal/420-homes.md`.
    pub job: Option<String>,
    /// How long [`Client::grab`](crate::Client::grab) may take. By default, 5 ms.
    pub deadline: Duration,
    /// How long a read or a write may take, if the call has no deadline of its own. By default,
    /// 30 s. A transfer fails much sooner than that if its server is silent. It waits up to 10 s for a node
    /// that was stopped in good order.
    pub transfer_deadline: Duration,
    /// Whether reads and writes of pages wait for a silent server until their deadlines.
    ///
    /// A job then outlasts a node's crash, or a cut link. It is no gain in speed. It is off by default, because a
    /// lost rack would block every worker that touches it. Turn it on if the job could only fail without
    /// its pages. See `journal/591-a-goodbye-and-a-chosen-lease.md`.
    pub patient_transfers: bool,
    /// For how long this client may be silent, as at a breakpoint, before it loses its pages and leaves its groups.
    /// By default, and at the least, it is the pool's lease. It is rounded up to 5, 10, 15, 20, 30, 45, 60 or 90 s,
    /// or to 2, 3, 5, 10, 15, 30 or 60 minutes. If the client's machine falls silent, its pages stay out of use for as long.
    ///
    /// That is why a longer lease is not the default. Choose one for a process that may be stopped, as under a
    /// debugger. See `journal/591-a-goodbye-and-a-chosen-lease.md`.
    pub lease: Duration,
    /// How many threads may transfer to one server at once, from 1 to 24. Each needs a channel, and
    /// small and large transfers each have this many. A channel is opened only when all the others
    /// are busy. By default the transport chooses, and TCP chooses eight small and four large.
    pub channels: Option<usize>,
    /// How much to keep at hand.
    pub policy: Policy,
    #[cfg(feature = "testing")]
    intercept: Option<Intercept>,
    #[cfg(feature = "testing")]
    plea_intercept: Option<PleaIntercept>,
    /// Not for users: the C library grows its record of handles here, off the workers' path.
    ///
    /// The background thread calls it before pages enter a server's reserve. The arguments are that
    /// server's lease, and those pages. It gives a tag for each, which the fast grab passes on.
    #[doc(hidden)]
    pub on_refill: Option<OnRefill>,
}

impl Options {
    /// Sets the [`name`](Self::name).
    #[must_use]
    pub fn with_name(self, name: impl Into<String>) -> Options {
        Options { name: name.into(), ..self }
    }

    /// Sets the [`job`](Self::job).
    #[must_use]
    pub fn with_job(self, job: impl Into<String>) -> Options {
        Options { job: Some(job.into()), ..self }
    }

    /// Sets the [`deadline`](Self::deadline).
    #[must_use]
    pub fn with_deadline(self, deadline: Duration) -> Options {
        Options { deadline, ..self }
    }

    /// Sets the [`transfer_deadline`](Self::transfer_deadline).
    #[must_use]
    pub fn with_transfer_deadline(self, transfer_deadline: Duration) -> Options {
        Options { transfer_deadline, ..self }
    }

    /// Sets [`patient_transfers`](Self::patient_transfers).
    #[must_use]
    pub fn with_patient_transfers(self, patient_transfers: bool) -> Options {
        Options { patient_transfers, ..self }
    }

    /// Sets the [`lease`](Self::lease).
    #[must_use]
    pub fn with_lease(self, lease: Duration) -> Options {
        Options { lease, ..self }
    }

    /// The lease, as the servers store it.
    pub(crate) fn term(&self) -> Result<Term, Invalid> {
        Term::at_least(self.lease).ok_or(Invalid::Lease { limit: Term::MAX.lease() })
    }

    /// Sets the number of [`channels`](Self::channels).
    #[must_use]
    pub fn with_channels(self, channels: usize) -> Options {
        Options { channels: Some(channels), ..self }
    }

    /// Sets the [`policy`](Self::policy).
    #[must_use]
    pub fn with_policy(self, policy: Policy) -> Options {
        Options { policy, ..self }
    }

    /// Sets or removes the hook for tests.
    #[cfg(feature = "testing")]
    #[doc(hidden)]
    #[must_use]
    pub fn with_intercept(self, intercept: Option<Intercept>) -> Options {
        Options { intercept, ..self }
    }

    /// Sets the hook for tests that sits in front of the connections to the wardens.
    #[cfg(feature = "testing")]
    #[doc(hidden)]
    #[must_use]
    pub fn with_plea_intercept(self, plea_intercept: Option<PleaIntercept>) -> Options {
        Options { plea_intercept, ..self }
    }

    /// Puts that hook there, if there is one.
    pub(crate) fn wrap_pleas(&self, dialer: Rc<dyn PleaDialer>) -> Rc<dyn PleaDialer> {
        #[cfg(feature = "testing")]
        if let Some(intercept) = &self.plea_intercept {
            return intercept(dialer);
        }
        dialer
    }

    /// Puts the hook for tests, if there is one, in front of a server's transport.
    pub(crate) fn wrap(&self, _server: usize, fabric: Box<dyn Fabric>) -> Box<dyn Fabric> {
        #[cfg(feature = "testing")]
        if let Some(intercept) = &self.intercept {
            return intercept(_server, fabric);
        }
        fabric
    }
}

impl fmt::Debug for Options {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.debug_struct("Options")
            .field("name", &self.name)
            .field("job", &self.job)
            .field("deadline", &self.deadline)
            .field("transfer_deadline", &self.transfer_deadline)
            .field("patient_transfers", &self.patient_transfers)
            .field("lease", &self.lease)
            .field("channels", &self.channels)
            .field("policy", &self.policy)
            .finish_non_exhaustive()
    }
}

impl Default for Options {
    fn default() -> Options {
        let path = std::env::current_exe().unwrap_or_default();
        let program = path.file_name().unwrap_or_default().to_string_lossy();
        let machine = rustix::system::uname();
        let host = machine.nodename().to_string_lossy();
        Options {
            name: format!("{program}[{}]@{host}", std::process::id()),
            job: std::env::var("KEELRING_JOB").ok().filter(|job| !job.is_empty()),
            deadline: Duration::from_millis(5),
            transfer_deadline: Duration::from_secs(30),
            patient_transfers: false,
            lease: Duration::ZERO,
            channels: None,
            policy: Policy::default(),
            #[cfg(feature = "testing")]
            intercept: None,
            #[cfg(feature = "testing")]
            plea_intercept: None,
            on_refill: None,
        }
    }
}
