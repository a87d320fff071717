//! Passes what the drivers and the refiller report on to the rest of the client.

use std::cell::{Cell, RefCell};
use std::sync::Arc;
use std::sync::atomic::Ordering::Release;

use keelring_protocol::HeldPage;
use keelring_protocol::client::cache::{PageListener, Platform};
use keelring_protocol::client::transfer::DataPath;
use keelring_protocol::{Fault, Instant, ServerId, SessionListener, Unusable};

use super::thread_times::ThreadTimes;
use crate::options::OnRefill;
use crate::os::clock;
use crate::os::log_queue::relay_log;
use crate::shared::Shared;

/// Tells the hook in the [`Options`](crate::Options) which pages are about to enter a reserve.
pub(super) struct RefillHook {
    pub shared: Arc<Shared>,
    pub hook: Option<OnRefill>,
}

impl PageListener for RefillHook {
    fn tags(&self, server: ServerId, pages: &[HeldPage]) -> Vec<u32> {
        let hook = self.hook.as_ref().zip(self.shared.cache.lease(server));
        hook.map(|(hook, lease)| hook(lease, pages)).unwrap_or_default()
    }

    fn setting_aside(&self, server: ServerId, places: &[HeldPage]) {
        self.tags(server, places);
    }
}

/// Follows the sessions with one server.
pub(super) struct ServerListener {
    shared: Arc<Shared>,
    server: ServerId,
    is_seated: Cell<bool>,
    /// Whether the present session has resumed the seat.
    is_resumed: Cell<bool>,
    last_renewal: RefCell<LastRenewal>,
}

/// What has happened since the last renewal. It explains the loss of a lease.
struct LastRenewal {
    posted_at: Instant,
    /// A reading from shortly before that.
    thread_times: ThreadTimes,
    /// When and why the session ended.
    session_end: Option<(Instant, Fault)>,
    /// How many later sessions have failed, or could not be opened.
    retries: u64,
}

impl ServerListener {
    pub fn new(shared: Arc<Shared>, server: ServerId) -> ServerListener {
        let now = clock::now();
        let last_renewal = RefCell::new(LastRenewal {
            posted_at: now,
            thread_times: ThreadTimes::near(now),
            session_end: None,
            retries: 0,
        });
        let (is_seated, is_resumed) = Default::default();
        ServerListener { shared, server, is_seated, is_resumed, last_renewal }
    }

    /// Whether the client has a seat on this server.
    pub fn is_seated(&self) -> bool {
        self.is_seated.get()
    }

    /// Whether the server answers, even if its pages cannot be used yet.
    pub fn is_resumed(&self) -> bool {
        self.is_resumed.get() && !keelring_protocol::planted!("close-misses-a-comeback")
    }

    /// Lets [`Client::connect`](crate::Client::connect) go on.
    fn note_tried(&self) {
        if !self.shared.servers[self.server].is_tried.swap(true, Release) {
            self.shared.cache.platform().wake_workers();
        }
    }
}

impl SessionListener for ServerListener {
    fn opened(&self, path: Arc<DataPath>) {
        self.is_seated.set(true);
        self.shared.io.attach(self.server.get(), path);
        self.shared.servers[self.server].set_problem(self.server.get(), None);
    }

    fn resumed(&self) {
        self.is_resumed.set(true);
    }

    // A page that a caller has kept from the first lease would otherwise be taken for a new one.
    fn may_take_seat(&self) -> bool {
        !self.shared.cache.platform().registration.is_out_of_ids(self.server)
    }

    fn renewed(&self, posted_at: Instant) {
        self.shared.servers[self.server].renewed_at.store(posted_at.0, Release);
        let mut last = self.last_renewal.borrow_mut();
        (last.posted_at, last.session_end, last.retries) = (posted_at, None, 0);
        last.thread_times = ThreadTimes::near(posted_at);
        self.note_tried();
    }

    fn shut(&self, why: &Fault) {
        self.is_resumed.set(false);
        let mut last = self.last_renewal.borrow_mut();
        last.retries += u64::from(last.session_end.is_some());
        last.session_end.get_or_insert_with(|| (clock::now(), why.clone()));
        if *why == Fault::Unusable(Unusable::Draining) {
            self.is_seated.set(false);
        }
        // If the number has passed to another server, the driver for that one speaks for it.
        if *why == Fault::Unusable(Unusable::Removed)
            && self.shared.pool.load().address(self.server.get()).is_some()
        {
            return;
        }
        self.shared.servers[self.server].set_problem(self.server.get(), Some(why));
        self.note_tried();
    }

    fn left(&self) {
        self.is_seated.set(false);
        self.shared.io.detach(self.server.get());
        self.shared.servers[self.server].forget_problem();
    }

    fn lease_lost(&self) {
        let LastRenewal { posted_at, thread_times, session_end, retries } =
            &*self.last_renewal.borrow();
        let session = session_end.as_ref().map_or(String::new(), |(ended_at, why)| {
            let after = *ended_at - *posted_at;
            format!(
                " The session ended {after:.1?} after that ({why}), and {retries} more followed."
            )
        });
        relay_log!(target: "keelring::lease", Warn, "server {}: the lease is lost, and with it every page there. Its last renewal was \
                 posted {:.1?} ago.{session} {}.",
                self.server,
                clock::now() - *posted_at,
                thread_times.elapsed());
        self.is_seated.set(false);
    }
}
