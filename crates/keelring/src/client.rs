//! A process's connection to a pool.

use std::fmt;
use std::mem::MaybeUninit;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Acquire;
use std::thread::JoinHandle;
use std::time::Duration;

use keelring_protocol::client::cache::{Cache, Errand, Flush, Grab, Refusal, Sink};
use keelring_protocol::{ServerSet, Unusable};
use smallvec::SmallVec;

use crate::calls::Work;
use crate::io::{CHANNELS_MAX, is_io_thread};
use crate::keeper::Keeper;
use crate::os::log_queue::relay_log;
use crate::os::platform::{Os, Reserves, block_on};
use crate::os::{clock, fork};
use crate::shared::Shared;
use crate::sinks::{SliceSink, VecSink};
use crate::{Error, Invalid, LeaseId, Options, Page, Pool, Result, Stats, runtime};

/// A connection to a pool, for all the threads of a process. Dropping it closes it.
///
/// It has one background thread, which does not survive a `fork`. In the child, every call on the
/// client or its pages fails with [`Error::Forked`], and dropping them does nothing. The child may
/// connect a client of its own.
pub struct Client {
    /// The client's number in this process.
    number: usize,
    /// The cache in `shared` and its reserves, closer at hand. The reserves last only as long as the cache.
    cache: Arc<Cache<Os>>,
    reserves: &'static Reserves,
    shared: Arc<Shared>,
    pub(crate) keeper: Arc<Keeper>,
    deadline: Duration,
    thread: Option<JoinHandle<Result<()>>>,
    /// Whether an I/O thread has handed the client to the disposer.
    is_disposed: bool,
}

impl Client {
    /// Connects to the pool in a pool file, with the default options.
    ///
    /// # Errors
    ///
    /// Fails as [`Pool::load`] and [`Client::connect`] do.
    pub fn open(pool_file: impl AsRef<Path>) -> Result<Client> {
        Client::connect(&Pool::load(pool_file)?, Options::default())
    }

    /// Connects to a pool. Servers that are down are used when they come back, and slow ones
    /// when they are ready.
    ///
    /// # Errors
    ///
    /// - [`Error::Invalid`]: the pool or the policy has a bad value, or too many clients are open.
    /// - [`Error::Unusable`]: a server belongs to another pool, or servers answer and none of them
    ///   can be used, as when they have another key.
    /// - [`Error::Io`]: this machine has no thread or file descriptor to spare.
    ///
    /// # Examples
    ///
    /// ```
    /// # let (_running, pool, pool_file) = include!(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/doc/pool.rs"));
    /// use std::time::Duration;
    ///
    /// use keelring::{Client, Options, Pool};
    ///
    /// let options = Options::default().with_name("sorter-7").with_deadline(Duration::from_millis(2));
    /// let client = Client::connect(&Pool::load(pool_file)?, options)?;
    /// client.close()?;
    /// # Ok::<(), keelring::Error>(())
    /// ```
    pub fn connect(pool: &Pool, options: Options) -> Result<Client> {
        pool.check()?;
        options.policy.check().map_err(Invalid::Policy)?;
        options.term()?;
        if options.channels.is_some_and(|count| !(1..=CHANNELS_MAX).contains(&count)) {
            return Err(Invalid::Channels { limit: CHANNELS_MAX }.into());
        }
        // The tables of all servers pass through the stack, and the caller's may be small.
        let shared = std::thread::scope(|scope| {
            let thread = keelring_verbs::threads::builder()
                .spawn_scoped(scope, || Shared::register(pool, &options));
            thread
                .map_err(Error::io("start the background thread"))?
                .join()
                .unwrap_or_else(|panic| std::panic::resume_unwind(panic))
        })?;
        let (number, cache, deadline) = (shared.number(), shared.cache.clone(), options.deadline);
        let mut client = Client {
            number,
            // SAFETY: the client keeps the cache, and lends this for no longer than it lives itself.
            reserves: unsafe { cache.platform().reserves.get().as_ref() },
            cache,
            shared: shared.clone(),
            keeper: Arc::default(),
            deadline,
            thread: None,
            is_disposed: false,
        };
        // SAFETY: dropping the client reports it closed, and only then lets go of the cache.
        unsafe { fork::opened(number, &client.cache) }?;
        let keeps_reserve = !options.policy.reserve.is_zero();
        client.thread = Some(runtime::start(shared.clone(), options)?);
        shared.await_homes(keeps_reserve);
        match shared.stopped.load(Acquire) {
            true => client.stop().and(Err(Error::Closed)),
            false => client.first_complaint(pool).map_or(Ok(client), Err),
        }
    }

    fn first_complaint(&self, file: &Pool) -> Option<Error> {
        if self.shared.pool.load().numbers().next().is_none() {
            let why = "every server in the pool file was removed; get a newer pool file";
            return Some(Invalid::Pool(why.into()).into());
        }
        let none_works =
            !self.cache.server_numbers().any(|at| self.cache.is_valid(at, clock::now()));
        // A refused handshake proves nothing, since a stranger may have a stopped node's port.
        // Nor does another server at an address that the pool has since replaced.
        let is_listed = |server| self.shared.pool.load().address(server) == file.address(server);
        self.shared.first_unusable(|server, why| {
            none_works || matches!(why, Unusable::Foreign { .. }) && is_listed(server)
        })
    }

    /// Grabs a page, within the deadline in the [`Options`].
    ///
    /// Once a grab has waited in vain, and for as long as that shortage lasts, a grab with a
    /// deadline of under 50 ms is refused without waiting.
    ///
    /// # Errors
    ///
    /// - [`Error::Empty`]: no server has a free page.
    /// - [`Error::Busy`]: no page arrived in time, or the servers that may have one are
    ///   unreachable.
    /// - [`Error::LeaseLost`]: a lease has been lost. One call reports that, before any further
    ///   page of that server is given out.
    /// - [`Error::Unusable`]: no server can be used.
    /// - [`Error::Forked`]: the client belongs to the parent of this process.
    ///
    /// # Examples
    ///
    /// ```
    /// # let (_running, pool, pool_file) = include!(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/doc/pool.rs"));
    /// # let options = keelring::Options::default().with_deadline(std::time::Duration::from_secs(30));
    /// # let client = keelring::Client::connect(&pool, options)?;
    /// use keelring::Error;
    ///
    /// match client.grab() {
    ///     Ok(mut page) => page.write(0, b"spilled rows")?,
    ///     Err(Error::Empty | Error::Busy(_)) => println!("keeping the rows in local memory"),
    ///     Err(other) => return Err(other),
    /// }
    /// # Ok::<(), keelring::Error>(())
    /// ```
    #[inline]
    pub fn grab(&self) -> Result<Page> {
        self.grab_within(self.deadline)
    }

    /// Grabs a page, within `deadline`.
    ///
    /// # Errors
    ///
    /// Fails as [`grab`](Self::grab) does.
    #[inline(always)]
    pub fn grab_within(&self, deadline: Duration) -> Result<Page> {
        let grabbed = self.reserves().try_grab();
        grabbed.map_or_else(|| self.grab_one_slowly(deadline), |(page, _)| Ok(Page(page)))
    }

    /// The fast path of a grab, for the C library. It stays at one address until the client is dropped.
    #[doc(hidden)]
    #[inline(always)]
    pub fn reserves(&self) -> &Reserves {
        self.reserves
    }

    #[cold]
    #[inline(never)]
    fn grab_one_slowly(&self, deadline: Duration) -> Result<Page> {
        let mut place = [MaybeUninit::uninit()];
        self.grab_into(1, deadline, &mut place)?;
        // SAFETY: the grab has filled at least one place.
        Ok(unsafe { place[0].assume_init_read() })
    }

    /// Fills the first places of `into` with at least `least` pages, or with none, and says how
    /// many it filled. It allocates nothing. The caller owns those pages, and must drop them.
    ///
    /// # Errors
    ///
    /// As for [`grab_exact`](Self::grab_exact), and [`Invalid::BufferLength`] if `into` has fewer
    /// than `least` places.
    pub fn grab_into(
        &self,
        least: usize,
        deadline: Duration,
        into: &mut [MaybeUninit<Page>],
    ) -> Result<usize> {
        if least > into.len() {
            let expected = least.saturating_mul(size_of::<Page>());
            return Err(Invalid::BufferLength { expected, actual: size_of_val(into) }.into());
        }
        self.grab_many(least, into.len(), deadline, &mut SliceSink::new(into))
    }

    #[inline]
    fn grab_many(
        &self,
        least: usize,
        most: usize,
        deadline: Duration,
        sink: &mut impl Sink,
    ) -> Result<usize> {
        fork::check(self.number)?;
        let errand = Errand::begin(&*self.cache, least, most, deadline);
        if let Some(count) = errand.and_then(|errand| errand.run(sink)) {
            return Ok(count);
        }
        let mut grab = Grab::new(&*self.cache, least, most, deadline);
        block_on(&self.cache.platform().workers, || grab.poll(sink))
            .map_err(|refusal| self.shared.explain(refusal))
    }

    /// Appends `count` pages to `into`, or none.
    ///
    /// # Errors
    ///
    /// Fails as [`grab`](Self::grab) does. If some pages are free, but fewer than `count`, the
    /// error is [`Busy::TooFew`](crate::Busy::TooFew). If the whole pool has fewer, the error is
    /// [`Invalid::LargerThanPool`], at once.
    ///
    /// # Examples
    ///
    /// ```
    /// # let (_running, pool, pool_file) = include!(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/doc/pool.rs"));
    /// # let options = keelring::Options::default().with_deadline(std::time::Duration::from_secs(30));
    /// # let client = keelring::Client::connect(&pool, options)?;
    /// let mut pages = Vec::new();
    /// client.grab_exact(100, std::time::Duration::from_secs(30), &mut pages)?;
    /// assert_eq!(pages.len(), 100);
    /// # Ok::<(), keelring::Error>(())
    /// ```
    pub fn grab_exact(&self, count: usize, deadline: Duration, into: &mut Vec<Page>) -> Result<()> {
        if let Some(room) = into.spare_capacity_mut().get_mut(..count)
            && self.reserves().try_grab_all(room, |page, _| MaybeUninit::new(Page(page)))
        {
            // SAFETY: the grab has filled that many places.
            unsafe { into.set_len(into.len() + count) };
            return Ok(());
        }
        self.grab_many(count, count, deadline, &mut VecSink(into)).map(drop)
    }

    /// Appends as many of `count` pages as are at hand to `into`, and says how many. It waits only
    /// if there are none.
    ///
    /// # Errors
    ///
    /// Fails as [`grab`](Self::grab) does.
    pub fn grab_up_to(
        &self,
        count: usize,
        deadline: Duration,
        into: &mut Vec<Page>,
    ) -> Result<usize> {
        self.grab_many(count.min(1), count, deadline, &mut VecSink(into))
    }

    /// Returns pages, and waits until they are in the ring, where they are safe whatever happens to
    /// this process.
    ///
    /// # Errors
    ///
    /// - [`Error::Busy`]: the deadline passed. The pages are still on their way, as if they had
    ///   been dropped.
    /// - [`Error::LeaseLost`]: the lease of some pages is lost, so those pages have already been
    ///   taken back.
    /// - [`Error::Invalid`] or [`Error::Closed`]: a page belongs to another client. That page is
    ///   dropped.
    /// - [`Error::Forked`]: the client belongs to the parent of this process.
    ///
    /// # Examples
    ///
    /// ```
    /// # let (_running, pool, pool_file) = include!(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/doc/pool.rs"));
    /// # let options = keelring::Options::default().with_deadline(std::time::Duration::from_secs(30));
    /// # let client = keelring::Client::connect(&pool, options)?;
    /// let page = client.grab()?;
    /// client.return_confirmed([page], std::time::Duration::from_secs(30))?;
    /// let stats = client.stats();
    /// assert_eq!(stats.returned + stats.reused, 1);
    /// # Ok::<(), keelring::Error>(())
    /// ```
    pub fn return_confirmed(
        &self,
        pages: impl IntoIterator<Item = Page>,
        deadline: Duration,
    ) -> Result<()> {
        fork::check(self.number)?;
        let mut stale = None;
        let drop_pages = || {
            let (mut leases, mut servers) =
                (SmallVec::<[LeaseId; 32]>::new(), ServerSet::default());
            for page in pages {
                if self.shared.holds(page.lease()) {
                    // If the lease changes meanwhile, the flush reports the older one as lost.
                    if !servers.contains(page.server()) {
                        servers |= page.lease().server_id();
                        leases.push(page.lease());
                    }
                } else {
                    stale.get_or_insert(page.lease());
                }
            }
            leases
        };
        // The pages are dropped only once the flush has stopped this client's takes.
        self.flush_leases(std::iter::once_with(drop_pages).flatten(), deadline)?;
        stale.map_or(Ok(()), |lease| self.shared.check(lease))
    }

    /// Waits until every page that any thread dropped before this call is in the ring.
    ///
    /// # Errors
    ///
    /// - [`Error::Busy`]: the deadline passed. The pages are still on their way.
    /// - [`Error::LeaseLost`]: a lease has been lost, and no call has reported that yet.
    /// - [`Error::Forked`]: the client belongs to the parent of this process.
    pub fn flush(&self, deadline: Duration) -> Result<()> {
        fork::check(self.number)?;
        // A lease that is read here either is flushed, or has its predecessor's loss reported below.
        let leases: SmallVec<[LeaseId; 32]> =
            self.cache.server_numbers().filter_map(|server| self.cache.lease(server)).collect();
        if let Some(lease) = self.cache.report_any_loss() {
            return Err(self.shared.explain(Refusal::LeaseLost(lease)));
        }
        self.flush_leases(leases.into_iter(), deadline)
    }

    fn flush_leases(
        &self,
        leases: impl Iterator<Item = LeaseId>,
        deadline: Duration,
    ) -> Result<()> {
        let flush = Flush::new(&*self.cache, leases, clock::now() + deadline);
        block_on(&self.cache.platform().workers, || flush.poll())
            .map_err(|refusal| self.shared.explain(refusal))
    }

    /// Whether the pages of a lease belong to this client, as far as it knows.
    pub fn holds(&self, lease: LeaseId) -> bool {
        !self.is_inherited() && self.shared.holds(lease)
    }

    /// Whether this process got the client through a `fork`, so that every call on it fails.
    pub fn is_inherited(&self) -> bool {
        fork::is_inherited(self.number)
    }

    /// What this client has done so far. In a forked child, these are the figures at the fork.
    pub fn stats(&self) -> Stats {
        self.shared.stats()
    }

    /// Gives back every page, even those that are still held, and leaves the pool.
    ///
    /// That takes as long as the pages need. First it waits for the frees that were
    /// [interrupted](crate::interruptible), for up to [`Options::transfer_deadline`].
    ///
    /// # Errors
    ///
    /// - [`Error::Busy`]: a server could not be reached, or took no page for 30 s. That server's
    ///   pages are taken back as after a crash. Or an interrupted free is still unfinished.
    /// - [`Error::Forked`]: the client belongs to the parent of this process.
    pub fn close(mut self) -> Result<()> {
        self.stop()
    }

    #[inline]
    pub(crate) fn shared(&self) -> Result<&Shared> {
        fork::check(self.number).map(|()| &*self.shared)
    }

    /// For callers that can do something useful in a forked child, and check for one themselves.
    pub(crate) fn shared_unchecked(&self) -> &Arc<Shared> {
        &self.shared
    }

    fn stop(&mut self) -> Result<()> {
        fork::check(self.number)?;
        let Some(thread) = self.thread.take() else { return Ok(()) };
        let (calls, until) = (&self.shared.calls, clock::now() + self.shared.io.deadline());
        let has_freed = calls.await_leftovers(&Work::Free, until).is_ok();
        self.shared.close();
        let outcome = thread.join().unwrap_or(Err(Error::Closed));
        // The pool takes a silent server's pages back by itself, but only the caller can repeat a free.
        if has_freed { outcome } else { Err(crate::Busy::Unfreed.into()) }
    }
}

impl fmt::Debug for Client {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.debug_struct("Client")
            .field("number", &self.number)
            .field("deadline", &self.deadline)
            .finish_non_exhaustive()
    }
}

impl Drop for Client {
    fn drop(&mut self) {
        if self.is_inherited() {
            // The thread is the parent's, so it can be neither joined nor detached.
            return std::mem::forget(self.thread.take());
        }
        if is_io_thread() && !self.is_disposed {
            // A waker has dropped its task. Closing waits for writes that this thread must finish.
            let (cache, shared, thread) =
                (self.cache.clone(), self.shared.clone(), self.thread.take());
            let keeper = self.keeper.clone();
            let heir = Client { cache, shared, keeper, thread, is_disposed: true, ..*self };
            return self.shared.io.disposer.dispose(Box::new(heir));
        }
        if let Err(error) = self.stop() {
            relay_log!(Warn, "closing the client: {error:#}");
        }
        self.shared.io.close();
        fork::closed(self.number);
        self.shared.unregister();
    }
}
