//! A parcel whose bytes come bit by bit.

use std::{fmt, io};

use keelring_protocol::client::parcels::Failure;
use keelring_protocol::layout::Part;
use keelring_verbs::channel::Direction;

use super::group::{Group, check_key};
use crate::data::store::{BlockingStore, check_copies, plan};
use crate::data::transfer::run;
use crate::shared::Shared;
use crate::{PAGE_SIZE, Page, ParcelRef, Result, StoreOptions};

/// Small appends are gathered until they fill two parts.
const BUFFER_LEN: usize = Part::PAGES_MAX * PAGE_SIZE;

/// A parcel that is being written. Its pages are this process's until it is sealed, and dropping it
/// returns them. It keeps at most 1 MiB in local memory.
///
/// ```
/// # let (_running, pool, pool_file) = include!(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/doc/pool.rs"));
/// use std::io::{Read, Write};
///
/// let client = keelring::Client::open(pool_file)?;
/// let group = client.join_group("query-17", std::time::Duration::from_secs(60))?;
/// let mut writer = group.writer();
/// writeln!(writer, "{} rows", 12)?;
/// let reference = writer.seal(b"summary")?;
///
/// let mut text = String::new();
/// client.open_parcel(&reference)?.read_to_string(&mut text)?;
/// assert_eq!(text, "12 rows\n");
/// # Ok::<(), Box<dyn std::error::Error>>(())
/// ```
pub struct ParcelWriter {
    group: Group,
    options: StoreOptions,
    /// The pages of each copy. These are full, and `buffer` has the bytes that follow them.
    pages: [Vec<Page>; 2],
    /// The checksum of each of those pages.
    sums: Vec<u32>,
    buffer: Vec<u8>,
}

/// Parcels whose bytes come bit by bit.
impl Group {
    /// Begins a parcel whose bytes come bit by bit.
    pub fn writer(&self) -> ParcelWriter {
        self.writer_with(StoreOptions::default())
    }

    /// The same as [`writer`](Self::writer), with a choice of how to get pages.
    pub fn writer_with(&self, options: StoreOptions) -> ParcelWriter {
        let (pages, sums, buffer) = Default::default();
        ParcelWriter { group: self.clone(), options, pages, sums, buffer }
    }
}

impl ParcelWriter {
    /// Appends bytes. A long run of them goes to the pool straight from the caller's memory.
    ///
    /// # Errors
    ///
    /// Nothing has then been appended, and the writer can still be used.
    ///
    /// - An error that [`is_full`](crate::Error::is_full): the pool had no room for
    ///   [`StoreOptions::full_wait`].
    /// - [`Error::Busy`](crate::Error::Busy): no server took the bytes before the deadline. Bytes
    ///   that meet a silent server move to another.
    /// - [`Error::LeaseLost`](crate::Error::LeaseLost): this is the one call that reports that loss.
    ///   Trying again works, but earlier bytes may have been under that lease.
    pub fn append(&mut self, bytes: &[u8]) -> Result<()> {
        let (shared, buffered) = (self.group.client().get()?, self.buffer.len());
        if self.is_empty() {
            self.check()?;
        }
        if buffered + bytes.len() < BUFFER_LEN {
            self.buffer.extend_from_slice(bytes);
            return Ok(());
        }
        let (first, rest) = bytes.split_at(buffered.next_multiple_of(PAGE_SIZE) - buffered);
        let (whole, last) = rest.split_at(rest.len() - rest.len() % PAGE_SIZE);
        self.buffer.extend_from_slice(first);
        let mut store =
            BlockingStore::new(shared, self.options, self.pages[0].first().map(Page::server));
        let before = self.pages[0].len();
        let stored = extend(&mut self.pages, &mut store, &self.buffer, self.options)
            .and_then(|()| extend(&mut self.pages, &mut store, whole, self.options));
        if let Err(error) = stored {
            self.buffer.truncate(buffered);
            self.pages.iter_mut().for_each(|copy| copy.truncate(before));
            return Err(error);
        }
        self.sums.extend(Part::sums(&self.buffer).chain(Part::sums(whole)));
        self.buffer.clear();
        self.buffer.extend_from_slice(last);
        Ok(())
    }

    /// Checks the writer's options against the pool, as the first append does. A seal that refuses them uses the writer up.
    ///
    /// # Errors
    ///
    /// [`Invalid`](crate::Invalid): the pool has no places for so many copies.
    pub fn check(&self) -> Result<()> {
        check_copies(self.group.client().get()?, self.options.copies)
    }

    /// Sets how long each later append, and the seal, may take. See [`StoreOptions::deadline`].
    pub fn set_deadline(&mut self, deadline: std::time::Duration) {
        self.options = self.options.with_deadline(deadline);
    }

    /// How many bytes have been appended.
    pub fn len(&self) -> u64 {
        self.pages[0].len() as u64 * PAGE_SIZE as u64 + self.buffer.len() as u64
    }

    /// Whether nothing has been appended.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Seals what has been appended into a parcel of the group.
    ///
    /// # Errors
    ///
    /// Fails as [`append`](Self::append) and [`Group::seal`] do.
    pub fn seal(mut self, key: &[u8]) -> Result<ParcelRef> {
        let (shared, len) = (self.group.client().get()?, self.len());
        if self.pages[0].is_empty() {
            return self.group.put_with(key, &self.buffer, self.options);
        }
        check_key(key)?;
        let mut store =
            BlockingStore::new(shared, self.options, self.pages[0].first().map(Page::server));
        while self.group.shares_a_rack(&self.pages, store.until()) {
            store.recover(Failure::MOVING.into())?;
            rewrite(shared, &mut self.pages, &mut store, self.options)?;
        }
        let put = Default::default();
        let announce = |last: &[_]| self.group.announce(&self.pages, last, &put);
        let last = store.write_copies(&self.buffer, self.options.copies, &self.pages, &announce)?;
        self.pages.iter_mut().zip(last).for_each(|(copy, last)| copy.extend(last));
        self.sums.extend(Part::sums(&self.buffer));
        self.group.seal_until(
            key,
            &mut self.pages[..self.options.copies.into()],
            (len, Some(self.sums)),
            store.until(),
        )
    }
}

/// Stores more bytes behind the pages of each copy.
fn extend(
    pages: &mut [Vec<Page>; 2],
    store: &mut BlockingStore,
    bytes: &[u8],
    options: StoreOptions,
) -> Result<()> {
    let more = store.write_copies(bytes, options.copies, pages, &|_| {})?;
    pages.iter_mut().zip(more).for_each(|(copy, more)| copy.extend(more));
    Ok(())
}

/// Moves both copies to pages that are chosen anew.
fn rewrite(
    shared: &Shared,
    pages: &mut [Vec<Page>; 2],
    store: &mut BlockingStore,
    options: StoreOptions,
) -> Result<()> {
    let [first, _] = std::mem::take(pages);
    let (mut rest, mut bytes) = (first.into_iter(), Vec::new());
    while rest.len() > 0 {
        let old = Vec::from_iter(rest.by_ref().take(Part::PAGES_MAX));
        bytes.resize(old.len() * PAGE_SIZE, 0);
        let read = plan(Direction::Read, &old, &raw mut bytes[..], store.time_left(), true)?;
        // SAFETY: nothing else uses `bytes` during the call.
        unsafe { run(shared, read) }?;
        drop(old);
        extend(pages, store, &bytes, options)?;
    }
    Ok(())
}

impl io::Write for ParcelWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.append(bytes)?;
        Ok(bytes.len())
    }

    /// Does nothing, since nobody can read the bytes before they are sealed.
    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl fmt::Debug for ParcelWriter {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.debug_struct("ParcelWriter").field("len", &self.len()).finish_non_exhaustive()
    }
}
