//! A process's connection to a pool.

use std::fmt;
use std::mem::MaybeUninit;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Acquire;
use std::thread::JoinHandle;
use std::time::Duration;

use keelring_protocol::client::cache::{Cache, Errand, Flush, Grab, Refusal, Sink};
use keelring_protocol::{ServerSet, Unusable};
use keelring_verbs::channel::Direction;
use smallvec::SmallVec;

use crate::data::parcels;
use crate::data::stream::Keeper;
use crate::data::transfer::{TransferPlan, lay_out, run, whole_pages};
use crate::io::{CHANNELS_MAX, is_io_thread};
use crate::os::clock::CycleCounter;
use crate::os::platform::{Os, block_on};
use crate::os::{clock, fork};
use crate::shared::Shared;
use crate::sinks::{SliceSink, VecSink};
use crate::{Error, Invalid, LeaseId, Options, Page, Pool, Result, Stats, runtime};
use crate::{Group, Parcel, ParcelRead, ParcelRef, ReadRange, Transfer, WriteRange};

/// A connection to a pool, for all the threads of a process. Dropping it closes it.
///
/// It has one background thread, which does not survive a `fork`. In the child, every call on the
/// client or its pages fails with [`Error::Forked`], and dropping them does nothing. The child may
/// connect a client of its own.
pub struct Client {
    /// The client's number in this process.
    number: usize,
    /// The cache in `shared` and its cycle counter, closer at hand for the fast path.
    cache: Arc<Cache<Os>>,
    cycles: CycleCounter,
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
        let shared = Shared::register(pool, &options)?;
        let (number, cache, deadline) = (shared.number(), shared.cache.clone(), options.deadline);
        let mut client = Client {
            number,
            cycles: cache.platform().cycles,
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
            false => client.first_complaint().map_or(Ok(client), Err),
        }
    }

    fn first_complaint(&self) -> Option<Error> {
        if self.shared.pool.load().numbers().next().is_none() {
            let why = "every server in the pool file was removed; get a newer pool file";
            return Some(Invalid::Pool(why.into()).into());
        }
        let none_works =
            !self.cache.server_numbers().any(|at| self.cache.is_valid(at, clock::now()));
        // A refused handshake proves nothing, since a stranger may have a stopped node's port.
        self.shared.first_unusable(|why| none_works || matches!(why, Unusable::Foreign { .. }))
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
        self.try_grab().map_or_else(|| self.grab_one_slowly(deadline), Ok)
    }

    /// The fast path of a grab, for the C library. It fails in a forked child.
    #[doc(hidden)]
    #[inline(always)]
    pub fn try_grab(&self) -> Option<Page> {
        self.cache.try_grab_with(|| self.cycles.cycles()).map(Page)
    }

    /// The addresses that the calling thread's next grab is likely to read, for the C library.
    #[doc(hidden)]
    #[inline(always)]
    pub fn likely_addresses(&self) -> [usize; 5] {
        self.cache.likely_addresses()
    }

    /// Fills all the places if that needs no search, and says whether it has.
    #[doc(hidden)]
    #[inline(always)]
    pub fn try_grab_all(&self, into: &mut [MaybeUninit<Page>]) -> bool {
        self.cache.try_grab_all(|| self.cycles.cycles(), into, |page| MaybeUninit::new(Page(page)))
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
        if into.spare_capacity_mut().get_mut(..count).is_some_and(|room| self.try_grab_all(room)) {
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
    /// That takes as long as the pages need.
    ///
    /// # Errors
    ///
    /// - [`Error::Busy`]: a server could not be reached, or took no page for 30 s. That server's
    ///   pages are taken back as after a crash.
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
        self.shared.close();
        self.thread.take().map_or(Ok(()), |thread| thread.join().unwrap_or(Err(Error::Closed)))
    }
}

/// Reading and writing pages.
impl Client {
    /// Reads whole pages into consecutive parts of `into`, from all their servers at once.
    ///
    /// # Errors
    ///
    /// The same as for [`read_ranges`](Self::read_ranges), with
    /// [`Options::transfer_deadline`](crate::Options::transfer_deadline) as the deadline. It is
    /// also [`Invalid`] if `into` is not exactly as long as the pages.
    pub fn read_pages(&self, pages: &[Page], into: &mut [u8]) -> Result<()> {
        // SAFETY: `into` is borrowed for the call.
        unsafe {
            whole_pages(self.shared()?, Direction::Read, pages, into.as_mut_ptr(), into.len())
        }
    }

    /// Writes consecutive parts of `from` to whole pages, on all their servers at once.
    ///
    /// # Errors
    ///
    /// The same as for [`write_ranges`](Self::write_ranges), with
    /// [`Options::transfer_deadline`](crate::Options::transfer_deadline) as the deadline. It is
    /// also [`Invalid`] if `from` is not exactly as long as the pages.
    ///
    /// # Examples
    ///
    /// ```
    /// # let (_running, pool, pool_file) = include!(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/doc/pool.rs"));
    /// # let options = keelring::Options::default().with_deadline(std::time::Duration::from_secs(30));
    /// # let client = keelring::Client::connect(&pool, options)?;
    /// let mut pages = Vec::new();
    /// client.grab_exact(8, std::time::Duration::from_secs(30), &mut pages)?;
    /// let rows = vec![7; 8 * keelring::PAGE_SIZE];
    /// client.write_pages(&mut pages, &rows)?;
    ///
    /// let mut copy = vec![0; rows.len()];
    /// client.read_pages(&pages, &mut copy)?;
    /// assert_eq!(copy, rows);
    /// # Ok::<(), keelring::Error>(())
    /// ```
    pub fn write_pages(&self, pages: &mut [Page], from: &[u8]) -> Result<()> {
        let first = from.as_ptr().cast_mut();
        // SAFETY: `from` is borrowed for the call, and a write only reads it.
        unsafe { whole_pages(self.shared()?, Direction::Write, pages, first, from.len()) }
    }

    /// Reads any byte ranges of any pages, from all their servers at once.
    ///
    /// ```
    /// # let (_running, pool, pool_file) = include!(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/doc/pool.rs"));
    /// # let options = keelring::Options::default().with_deadline(std::time::Duration::from_secs(30));
    /// # let client = keelring::Client::connect(&pool, options)?;
    /// use std::time::Duration;
    /// use keelring::{ReadRange, WriteRange};
    ///
    /// let (keys, values) = (client.grab()?, client.grab()?);
    /// let deadline = Duration::from_secs(10);
    /// let row = [WriteRange::new(&keys, 16, b"key"), WriteRange::new(&values, 512, b"value")];
    /// client.write_ranges(&row, deadline)?;
    ///
    /// let (mut key, mut value) = ([0; 3], [0; 5]);
    /// let mut row = [ReadRange::new(&keys, 16, &mut key), ReadRange::new(&values, 512, &mut value)];
    /// client.read_ranges(&mut row, deadline)?;
    /// assert_eq!((&key, &value), (b"key", b"value"));
    /// # Ok::<(), keelring::Error>(())
    /// ```
    ///
    /// # Errors
    ///
    /// After any error but `Invalid`, the buffers may hold anything.
    ///
    /// - [`Busy::TimedOut`](crate::Busy::TimedOut): the deadline passed. Under overload, a transfer
    ///   that has waited for over half of its time may fail up to 0.3 s and a round trip sooner.
    /// - [`Busy::Unreachable`](crate::Busy::Unreachable): a server is silent. The first transfer
    ///   takes about 0.25 s to learn that, and later ones fail at once.
    /// - [`Error::LeaseLost`], [`Error::Closed`],
    ///   [`Error::Forked`]: a page is no longer this process's.
    /// - [`Invalid`]: a range overruns its page, or a page is another client's.
    /// - [`Error::Io`]: no channel could be opened, as at the limit of open files.
    pub fn read_ranges(&self, ranges: &mut [ReadRange<'_>], deadline: Duration) -> Result<()> {
        // SAFETY: the buffers are borrowed for the call.
        unsafe { run(self.shared()?, ReadRange::plan(ranges, deadline)?) }
    }

    /// Writes any byte ranges of any pages, on all their servers at once.
    ///
    /// # Errors
    ///
    /// The same as for [`read_ranges`](Self::read_ranges), and
    /// [`Error::NoSpace`]. After any error but `Invalid`, any part of the
    /// write may have happened. No part of it can land on top of a later write, or after its page
    /// has been returned.
    pub fn write_ranges(&self, ranges: &[WriteRange<'_>], deadline: Duration) -> Result<()> {
        // SAFETY: the buffers are borrowed for the call.
        unsafe { run(self.shared()?, WriteRange::plan(ranges, deadline)?) }
    }

    /// Starts to read byte ranges of `pages`, laid end to end, into consecutive parts of `into`.
    ///
    /// A range may span pages. The buffer may be longer than the ranges together. `pages` can be a
    /// `Vec<Page>`, an array, or an `Arc<[Page]>` that many transfers share.
    ///
    /// # Errors
    ///
    /// The transfer's result has the errors of [`read_ranges`](Self::read_ranges). It is also
    /// [`Invalid`] if a range is outside the pages, or the buffer is too short.
    pub fn submit_read<P, B>(
        &self,
        pages: P,
        ranges: impl IntoIterator<Item = Range<usize>>,
        into: B,
        deadline: Duration,
    ) -> Transfer<(P, B)>
    where
        P: AsRef<[Page]> + Send + 'static,
        B: AsMut<[u8]> + Send + 'static,
    {
        let plan = |(pages, into): &mut (P, B)| {
            let plan = TransferPlan::new(Direction::Read, deadline);
            lay_out(plan, pages.as_ref(), ranges, std::ptr::from_mut(into.as_mut()))
        };
        // SAFETY: the plan's memory is borrowed from what the transfer owns.
        unsafe { Transfer::start(self, (pages, into), plan) }
    }

    /// Starts to write consecutive parts of `from` to byte ranges of `pages`, laid end to end.
    ///
    /// Transfers that are in flight together are not ordered. The arguments are otherwise as for
    /// [`submit_read`](Self::submit_read).
    ///
    /// # Errors
    ///
    /// The transfer's result has the errors of [`write_ranges`](Self::write_ranges). It is also
    /// [`Invalid`] if a range is outside the pages, or the buffer is too short.
    pub fn submit_write<P, B>(
        &self,
        pages: P,
        ranges: impl IntoIterator<Item = Range<usize>>,
        from: B,
        deadline: Duration,
    ) -> Transfer<(P, B)>
    where
        P: AsRef<[Page]> + Send + 'static,
        B: AsRef<[u8]> + Send + 'static,
    {
        let plan = |(pages, from): &mut (P, B)| {
            let plan = TransferPlan::new(Direction::Write, deadline);
            lay_out(plan, pages.as_ref(), ranges, std::ptr::from_ref(from.as_ref()).cast_mut())
        };
        // SAFETY: the plan's memory is borrowed from what the transfer owns, and is only read.
        unsafe { Transfer::start(self, (pages, from), plan) }
    }

    /// Starts [`read_ranges`](Self::read_ranges) on memory whose lifetime Rust cannot check, as a
    /// binding to another language must. The transfer owns `owned` until it has ended.
    ///
    /// # Safety
    ///
    /// Until the transfer has ended, the buffers must stay valid and be left alone, and the pages
    /// must not be returned. That also holds if the [`Transfer`] is dropped.
    pub unsafe fn submit_read_ranges<T: Send + 'static>(
        &self,
        ranges: &mut [ReadRange<'_>],
        owned: T,
        deadline: Duration,
    ) -> Transfer<T> {
        // SAFETY: the caller's promise.
        unsafe { Transfer::start(self, owned, |_| ReadRange::plan(ranges, deadline)) }
    }

    /// Starts [`write_ranges`](Self::write_ranges) on memory whose lifetime Rust cannot check.
    ///
    /// # Safety
    ///
    /// As for [`submit_read_ranges`](Self::submit_read_ranges), but the buffers may be read.
    pub unsafe fn submit_write_ranges<T: Send + 'static>(
        &self,
        ranges: &[WriteRange<'_>],
        owned: T,
        deadline: Duration,
    ) -> Transfer<T> {
        // SAFETY: the caller's promise.
        unsafe { Transfer::start(self, owned, |_| WriteRange::plan(ranges, deadline)) }
    }
}

/// Groups and parcels.
impl Client {
    /// Joins the group of this name, and creates it if there is none.
    ///
    /// `keep` is how long the group outlasts its last member, and is raised to one lease. If the
    /// members choose different times, the longest counts.
    ///
    /// # Errors
    ///
    /// - [`Invalid::GroupName`], [`Invalid::KeepTime`]: an argument is out of range.
    /// - [`ParcelError::TooManyGroups`](crate::ParcelError::TooManyGroups): the pool has 131,072 groups.
    /// - [`Error::Busy`]: the wardens had no majority until the deadline, or none runs.
    /// - [`Error::Evicted`]: an operator has evicted the client.
    /// - [`Error::LeaseLost`]: no call had reported that loss yet. Call again.
    pub fn join_group(&self, name: &str, keep: Duration) -> Result<Group> {
        parcels::join_group(self, name, keep)
    }

    /// Opens a parcel for any number of reads.
    ///
    /// # Errors
    ///
    /// The same as for [`Parcel::read_at`].
    pub fn open_parcel(&self, reference: &ParcelRef) -> Result<Parcel> {
        parcels::open_parcel(self, reference)
    }

    /// Opens a parcel, and fills `into` from it, starting at `offset`.
    ///
    /// # Errors
    ///
    /// The same as for [`Parcel::read_at`].
    pub fn read_parcel(&self, reference: &ParcelRef, offset: u64, into: &mut [u8]) -> Result<()> {
        parcels::read_parcel(self, reference, offset, into)
    }

    /// Frees parcels of any groups, and waits until that is committed. A parcel that is gone
    /// already counts as freed. Freeing many with one call is much faster than one by one.
    ///
    /// # Errors
    ///
    /// Some of the parcels may then be freed, or partly freed. Calling this again finishes the job,
    /// and so does the end of their group.
    ///
    /// - [`Error::Busy`]: the deadline passed, perhaps while a server was silent. If another client has died in
    ///   the middle of freeing the same parcel, this call waits for that client's lease to expire.
    /// - [`ParcelError::Corrupt`](crate::ParcelError::Corrupt): a parcel's list of pages is damaged.
    /// - [`Error::LeaseLost`]: no call had reported that loss yet. Call again.
    pub fn free_parcels(&self, references: &[ParcelRef]) -> Result<()> {
        parcels::free_parcels(self, references)
    }

    /// Opens many parcels, in as many round trips as the largest of them takes alone. Each has its
    /// own result, which is what [`open_parcel`](Self::open_parcel) would give.
    #[must_use = "some parcels may not have been opened"]
    pub fn open_parcels(&self, references: &[ParcelRef]) -> Vec<Result<Parcel>> {
        parcels::open_parcels(self, references)
    }

    /// Reads ranges of many parcels together. That takes one round trip, after those of
    /// [`open_parcels`](Self::open_parcels) for the parcels that are not open.
    ///
    /// Each read has its own result, which is what [`Parcel::read_at`] would give. So a parcel that
    /// is gone, or a server that is silent, fails only its own reads. The opening and the reading
    /// each wait for a silent server for up to the client's deadline. If the call reports a lost
    /// lease, every read has that error.
    ///
    /// # Examples
    ///
    /// ```
    /// # let (_running, pool, pool_file) = include!(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/doc/pool.rs"));
    /// use keelring::{Client, ParcelRead};
    ///
    /// let client = Client::open(&pool_file)?;
    /// let group = client.join_group("shuffle", std::time::Duration::ZERO)?;
    /// let outputs = [group.put(b"map 0", b"aabb")?, group.put(b"map 1", b"ccdd")?];
    ///
    /// let mut blocks = [[0; 2]; 2];
    /// let reads = outputs.iter().zip(&mut blocks).map(|(at, into)| ParcelRead::new(*at, 2, into));
    /// client.read_parcels(reads).into_iter().collect::<Result<(), _>>()?;
    /// assert_eq!(blocks, [*b"bb", *b"dd"]);
    /// # Ok::<(), keelring::Error>(())
    /// ```
    #[must_use = "some reads may have failed"]
    pub fn read_parcels<'a>(
        &self,
        reads: impl IntoIterator<Item = ParcelRead<'a>>,
    ) -> Vec<Result<()>> {
        parcels::read_parcels(self, reads)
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
            keelring_verbs::shield_log(|| log::warn!("closing the client: {error:#}"));
        }
        self.shared.io.close();
        fork::closed(self.number);
        self.shared.unregister();
    }
}
