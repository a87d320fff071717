//! A parcel whose bytes come bit by bit.

use std::{fmt, io};

use keelring_protocol::client::cache::Handle;
use keelring_protocol::client::parcels::Failure;
use keelring_protocol::layout::Part;
use keelring_protocol::planted;
use keelring_verbs::channel::Direction;

use super::group::{Group, check_key};
use crate::data::store::{BlockingStore, check_copies, plan};
use crate::data::transfer::run;
use crate::shared::Shared;
use crate::{
    Error, LeaseId, PAGE_SIZE, Page, ParcelError, ParcelRef, Result, ServerSet, StoreOptions,
};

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
    /// The leases whose loss an append has reported.
    reported: Vec<LeaseId>,
}

/// Parcels whose bytes come bit by bit.
impl Group {
    /// Begins a parcel whose bytes come bit by bit.
    pub fn writer(&self) -> ParcelWriter {
        self.writer_with(StoreOptions::default())
    }

    /// The same as [`writer`](Self::writer), with a choice of how to get pages.
    pub fn writer_with(&self, options: StoreOptions) -> ParcelWriter {
        let (pages, sums, buffer, reported) = Default::default();
        ParcelWriter { group: self.clone(), options, pages, sums, buffer, reported }
    }
}

impl ParcelWriter {
    /// Appends bytes. A long run of them goes to the pool straight from the caller's memory.
    ///
    /// # Errors
    ///
    /// Nothing has then been appended. The writer can still be used after all but the last of these.
    ///
    /// - An error that [`is_full`](crate::Error::is_full): the pool had no room for
    ///   [`StoreOptions::full_wait`].
    /// - [`Error::Busy`](crate::Error::Busy): no server took the bytes before the deadline. Bytes
    ///   that meet a silent server move to another.
    /// - [`Error::LeaseLost`](crate::Error::LeaseLost): this is the one call that reports that loss.
    ///   Trying again works, but earlier bytes may have been under that lease.
    /// - [`ParcelError::Gone`]: the earlier bytes must leave a server that drains, and were under a
    ///   lease whose loss an append has reported. Begin again with a new writer.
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
        let mut store = self.begin_call(shared);
        extend_or_move(
            shared,
            &mut self.pages,
            &mut store,
            &[&self.buffer, whole],
            self.options,
            &|_, _| {},
        )
        .inspect_err(|_| self.buffer.truncate(buffered))
        .map_err(|error| self.reporting_once(error))?;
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
        let (mut store, whole) = (self.begin_call(shared), self.pages[0].len());
        let mut unstored = &self.buffer[..];
        // A seal that fails has given its pages back, so their servers are checked first.
        let _put = loop {
            if self.group.shares_a_rack(&self.pages, store.until()) {
                store.recover(Failure::MOVING.into())?;
            } else {
                let put = Default::default();
                let announce = |earlier: &_, last: &[_]| self.group.announce(earlier, last, &put);
                extend_or_move(
                    shared,
                    &mut self.pages,
                    &mut store,
                    &[unstored],
                    self.options,
                    &announce,
                )?;
                let full = self.group.find_full_table(&self.pages, store.until());
                let why = full.map(|server| ParcelError::TableFull { server });
                if !why.is_some_and(|why| store.turn_from(why, self.options.copies)) {
                    break put;
                }
            }
            let [mut old, _] = std::mem::take(&mut self.pages);
            old.truncate(whole);
            if self.options.one_server {
                self.pages = place(shared, &old, &[&self.buffer], &mut store, self.options)?;
                unstored = &[];
            } else {
                self.pages = rewrite(shared, old, &mut store, self.options)?;
            }
        };
        self.sums.extend(Part::sums(&self.buffer));
        self.group.seal_until(
            key,
            &mut self.pages[..self.options.copies.into()],
            (len, Some(self.sums)),
            store.until(),
        )
    }

    /// Callers try again after the report of a lost lease. If that loss stops them again, it always will.
    fn reporting_once(&mut self, error: Error) -> Error {
        if let Error::LeaseLost { lease, .. } = error {
            if self.reported.contains(&lease) && !planted!("writer-reports-a-loss-for-ever") {
                return ParcelError::Gone.into();
            }
            self.reported.push(lease);
        }
        error
    }

    fn begin_call<'a>(&self, shared: &'a Shared) -> BlockingStore<'a> {
        BlockingStore::new(shared, self.options, self.pages[0].first().map(Page::server))
    }
}

/// Hears of the pages that a writer has, and of those that are to follow them.
type Announce<'a> = &'a dyn Fn(&[Vec<Page>; 2], &[Vec<Handle>]);

/// Stores more bytes behind the pages of each copy. After an error, the pages are as before.
fn extend(
    pages: &mut [Vec<Page>; 2],
    store: &mut BlockingStore,
    pieces: &[&[u8]],
    options: StoreOptions,
    announce: Announce,
) -> Result<()> {
    let before = pages[0].len();
    for bytes in pieces {
        let more = store.write_copies(bytes, options.copies, pages, &|last| announce(pages, last));
        let more = more.inspect_err(|_| pages.iter_mut().for_each(|copy| copy.truncate(before)))?;
        pages.iter_mut().zip(more).for_each(|(copy, more)| copy.extend(more));
    }
    Ok(())
}

/// The same, but all the bytes move if they must stay on one server, and that drains and so lends no more.
fn extend_or_move(
    shared: &Shared,
    pages: &mut [Vec<Page>; 2],
    store: &mut BlockingStore,
    pieces: &[&[u8]],
    options: StoreOptions,
    announce: Announce,
) -> Result<()> {
    let must_move = |pages: &[Vec<Page>; 2]| {
        options.one_server
            && pieces.iter().any(|bytes| !bytes.is_empty())
            && pages.iter().filter_map(|copy| copy.first()).any(Page::is_draining)
            && !planted!("writer-stays-on-a-draining-server")
    };
    if !must_move(pages) {
        // The first piece alone must not choose the server.
        let is_split =
            pieces.iter().all(|it| !it.is_empty()) && !planted!("first-piece-chooses-the-server");
        if options.one_server && pages[0].is_empty() && is_split {
            return place(shared, &[], pieces, store, options).map(|all| *pages = all);
        }
        match extend(pages, store, pieces, options, announce) {
            Err(error) if error.is_full() && must_move(pages) => {}
            outcome => return outcome,
        }
    }
    // The client's lenders may follow the map a moment later.
    store.recover(Failure::MOVING.into())?;
    *pages = place(shared, &pages[0], pieces, store, options)?;
    Ok(())
}

/// Writes the bytes of some full pages, and then the pieces, to one new server for each copy.
/// It grabs all the pages first, so that a server without room for them all is passed over.
fn place(
    shared: &Shared,
    old: &[Page],
    pieces: &[&[u8]],
    store: &mut BlockingStore,
    options: StoreOptions,
) -> Result<[Vec<Page>; 2]> {
    check_copies(shared, options.copies)?;
    let count = old.len() + pieces.iter().map(|it| it.len().div_ceil(PAGE_SIZE)).sum::<usize>();
    store.leave_home();
    loop {
        let (mut pages, mut others) = (<[Vec<Page>; 2]>::default(), ServerSet::default());
        for copy in &mut pages[..options.copies.into()] {
            *copy = store.grab_apart(count, others)?;
            others |= copy[0].0.server();
        }
        let (mut outcome, mut done, mut bytes) = (Ok(()), 0, Vec::new());
        let mut write = |bytes: &[u8]| {
            let count = bytes.len().div_ceil(PAGE_SIZE);
            let some = pages.iter().flat_map(|copy| copy.iter().skip(done).take(count));
            let some = Vec::from_iter(some.map(|page| page.0));
            done += count;
            store.write_to(&some, bytes)
        };
        for some in old.chunks(Part::PAGES_MAX) {
            if outcome.is_ok() {
                read(shared, some, &mut bytes, store)?;
                outcome = write(&bytes);
            }
        }
        let mut pieces = pieces.iter().copied().filter(|it| !it.is_empty());
        let Err(error) = outcome.and_then(|()| pieces.try_for_each(write)) else {
            return Ok(pages);
        };
        drop(pages);
        store.recover(error)?;
    }
}

/// Writes each copy of some full pages to pages that are chosen anew. It drops the `old` ones as it goes.
fn rewrite(
    shared: &Shared,
    old: Vec<Page>,
    store: &mut BlockingStore,
    options: StoreOptions,
) -> Result<[Vec<Page>; 2]> {
    let (mut old, mut pages, mut bytes) = (old.into_iter(), Default::default(), Vec::new());
    while old.len() > 0 {
        read(shared, &Vec::from_iter(old.by_ref().take(Part::PAGES_MAX)), &mut bytes, store)?;
        extend(&mut pages, store, &[&bytes], options, &|_, _| {})?;
    }
    Ok(pages)
}

/// Replaces `bytes` with those of some full pages.
fn read(shared: &Shared, pages: &[Page], bytes: &mut Vec<u8>, store: &BlockingStore) -> Result<()> {
    bytes.resize(pages.len() * PAGE_SIZE, 0);
    let read = plan(Direction::Read, pages, &raw mut bytes[..], store.time_left(), true)?;
    // SAFETY: nothing else uses `bytes` during the call.
    unsafe { run(shared, read) }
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
