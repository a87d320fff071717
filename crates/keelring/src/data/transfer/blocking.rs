//! Transfers that the calling thread posts and completes itself.

use std::time::Duration;

use keelring_protocol::client::transfer::JobError;
use keelring_verbs::channel::Direction;

use super::plan::TransferPlan;
use super::range::{ReadRange, WriteRange};
use crate::os::clock;
use crate::shared::Shared;
use crate::{Client, Invalid, PAGE_SIZE, Page, Result, io};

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
    /// - [`Error::LeaseLost`](crate::Error::LeaseLost), [`Error::Closed`](crate::Error::Closed),
    ///   [`Error::Forked`](crate::Error::Forked): a page is no longer this process's.
    /// - [`Invalid`]: a range overruns its page, or a page is another client's.
    /// - [`Error::Io`](crate::Error::Io): no channel could be opened, as at the limit of open files.
    pub fn read_ranges(&self, ranges: &mut [ReadRange<'_>], deadline: Duration) -> Result<()> {
        // SAFETY: the buffers are borrowed for the call.
        unsafe { run(self.shared()?, ReadRange::plan(ranges, deadline)?) }
    }

    /// Writes any byte ranges of any pages, on all their servers at once.
    ///
    /// # Errors
    ///
    /// The same as for [`read_ranges`](Self::read_ranges), and
    /// [`Error::NoSpace`](crate::Error::NoSpace). After any error but `Invalid`, any part of the
    /// write may have happened. No part of it can land on top of a later write, or after its page
    /// has been returned.
    pub fn write_ranges(&self, ranges: &[WriteRange<'_>], deadline: Duration) -> Result<()> {
        // SAFETY: the buffers are borrowed for the call.
        unsafe { run(self.shared()?, WriteRange::plan(ranges, deadline)?) }
    }
}

impl Page {
    /// Fills `into` from the page, starting at `offset`.
    ///
    /// # Errors
    ///
    /// The same as for [`Client::read_ranges`], with
    /// [`Options::transfer_deadline`](crate::Options::transfer_deadline) as the deadline.
    pub fn read(&self, offset: usize, into: &mut [u8]) -> Result<()> {
        let shared = self.shared()?;
        let plan = ReadRange::plan(&mut [ReadRange::new(self, offset, into)], shared.io.deadline)?;
        // SAFETY: `into` is borrowed for the call.
        unsafe { run(&shared, plan) }
    }

    /// Copies `from` into the page, starting at `offset`.
    ///
    /// # Errors
    ///
    /// The same as for [`Client::write_ranges`], with
    /// [`Options::transfer_deadline`](crate::Options::transfer_deadline) as the deadline.
    ///
    /// # Examples
    ///
    /// ```
    /// # let (_running, pool, pool_file) = include!(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/doc/pool.rs"));
    /// # let options = keelring::Options::default().with_deadline(std::time::Duration::from_secs(30));
    /// # let client = keelring::Client::connect(&pool, options)?;
    /// let mut page = client.grab()?;
    /// page.write(100, b"rows")?;
    ///
    /// let mut rows = [0; 4];
    /// page.read(100, &mut rows)?;
    /// assert_eq!(&rows, b"rows");
    /// # Ok::<(), keelring::Error>(())
    /// ```
    pub fn write(&mut self, offset: usize, from: &[u8]) -> Result<()> {
        let shared = self.shared()?;
        let plan = WriteRange::plan(&[WriteRange::new(self, offset, from)], shared.io.deadline)?;
        // SAFETY: `from` is borrowed for the call.
        unsafe { run(&shared, plan) }
    }
}

/// # Safety
///
/// The `len` bytes at `first` are the caller's to transfer in that direction.
unsafe fn whole_pages(
    shared: &Shared,
    direction: Direction,
    pages: &[Page],
    first: *mut u8,
    len: usize,
) -> Result<()> {
    if len != pages.len() * PAGE_SIZE {
        return Err(Invalid::BufferLength { expected: pages.len() * PAGE_SIZE, actual: len }.into());
    }
    let mut plan = TransferPlan::new(direction, shared.io.deadline);
    for (at, page) in pages.iter().enumerate() {
        plan.add(page, 0, first.wrapping_add(at * PAGE_SIZE), PAGE_SIZE)?;
    }
    // SAFETY: the caller's promise.
    unsafe { run(shared, plan) }
}

/// Carries a transfer out. It returns only when each of its lists has completed or been revoked.
///
/// # Safety
///
/// The plan's local memory is the caller's to transfer in the plan's direction.
unsafe fn run(shared: &Shared, mut plan: TransferPlan) -> Result<()> {
    // SAFETY: the caller's promise.
    let outcome = unsafe { attempt(shared, &mut plan) };
    // A lost lease or a closed client is the better reason, if there is one.
    outcome.or_else(|(server, failure)| plan.check(shared).and(Err(io::explain(server, failure))))
}

/// Does what [`run`] does, for a caller that may try again. It leaves the notice of a lost lease.
///
/// # Safety
///
/// The same as for [`run`].
pub(crate) unsafe fn attempt(
    shared: &Shared,
    plan: &mut TransferPlan,
) -> Result<(), (usize, JobError)> {
    plan.check_quietly(shared)?;
    // SAFETY: the caller's promise.
    let outcome = unsafe { shared.io.run(plan.class(), &mut plan.jobs) };
    let took = clock::now() - plan.began;
    shared.io.counters(plan.direction).record(outcome.is_ok(), plan.len, took);
    outcome
}
