//! The methods by which a program reads and writes its pages.

use std::ops::Range;
use std::time::Duration;

use keelring_verbs::channel::Direction;

use super::blocking::{run, whole_pages};
use super::{ReadRange, Transfer, TransferPlan, WriteRange, lay_out};
use crate::page::client_of;
use crate::{Client, Page, Result};

/// Reading and writing one page.
impl Page {
    /// Fills `into` from the page, starting at `offset`.
    ///
    /// # Errors
    ///
    /// The same as for [`Client::read_ranges`](crate::Client::read_ranges), with
    /// [`Options::transfer_deadline`](crate::Options::transfer_deadline) as the deadline.
    pub fn read(&self, offset: usize, into: &mut [u8]) -> Result<()> {
        let shared = client_of(self.lease())?;
        let plan =
            ReadRange::plan(&mut [ReadRange::new(self, offset, into)], shared.io.deadline())?;
        // SAFETY: `into` is borrowed for the call.
        unsafe { run(&shared, plan) }
    }

    /// Copies `from` into the page, starting at `offset`.
    ///
    /// # Errors
    ///
    /// The same as for [`Client::write_ranges`](crate::Client::write_ranges), with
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
        let shared = client_of(self.lease())?;
        let plan = WriteRange::plan(&[WriteRange::new(self, offset, from)], shared.io.deadline())?;
        // SAFETY: `from` is borrowed for the call.
        unsafe { run(&shared, plan) }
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
    /// also [`Invalid`](crate::Invalid) if `into` is not exactly as long as the pages.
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
    /// also [`Invalid`](crate::Invalid) if `from` is not exactly as long as the pages.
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
    ///   takes about 0.25 s to learn that, and later ones fail at once. They wait for a node that was stopped in good order, and with
    ///   [`patient_transfers`](crate::Options::patient_transfers) for any.
    /// - [`Error::LeaseLost`](crate::Error::LeaseLost), [`Error::Closed`](crate::Error::Closed),
    ///   [`Error::Forked`](crate::Error::Forked): a page is no longer this process's.
    /// - [`Invalid`](crate::Invalid): a range overruns its page, or a page is another client's.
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

    /// Starts to read byte ranges of `pages`, laid end to end, into consecutive parts of `into`.
    ///
    /// A range may span pages. The buffer may be longer than the ranges together. `pages` can be a
    /// `Vec<Page>`, an array, or an `Arc<[Page]>` that many transfers share.
    ///
    /// # Errors
    ///
    /// The transfer's result has the errors of [`read_ranges`](Self::read_ranges). It is also
    /// [`Invalid`](crate::Invalid) if a range is outside the pages, or the buffer is too short.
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
    /// [`Invalid`](crate::Invalid) if a range is outside the pages, or the buffer is too short.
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
