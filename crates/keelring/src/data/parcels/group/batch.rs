//! Putting many parcels with one call, so that the small ones share their round trips.

use futures_util::future::join_all;
use keelring_protocol::client::parcels::Failure;
use keelring_protocol::layout::Part;

use super::{Group, Late, check_key};
use crate::ParcelError::{TableFull, TooManyGroups};
use crate::data::store::{BlockingStore, explain};
use crate::os::waits::with_deadline;
use crate::{Error, PAGE_SIZE, Page, ParcelRef, Result, StoreOptions};

/// A larger parcel goes by itself, straight from the caller's memory.
const SMALL_PAGES_MAX: usize = Part::PAGES_MAX / 4;

/// A key and the bytes.
type Put<'a> = (&'a [u8], &'a [u8]);

/// Why [`Group::put_many`] failed, and which parcels it has made all the same. Those stay until somebody frees them,
/// because any member's list may have shown them. The `?` operator turns this into its [`error`](Self::error).
#[derive(Debug, thiserror::Error)]
#[error("{error} (at least {} of the parcels were made, and stay)", made.iter().flatten().count())]
#[non_exhaustive]
pub struct PutManyError {
    /// The first failure.
    pub error: Error,
    /// For each parcel that was asked for, its reference if it is known to be sealed. As after a failed
    /// [`seal`](Group::seal), others may exist after [`Error::Busy`] or [`Error::LeaseLost`].
    pub made: Vec<Option<ParcelRef>>,
}

impl From<PutManyError> for Error {
    fn from(failure: PutManyError) -> Error {
        failure.error
    }
}

impl From<PutManyError> for std::io::Error {
    fn from(failure: PutManyError) -> std::io::Error {
        failure.error.into()
    }
}

impl Group {
    /// Makes a parcel of each `(key, bytes)`, and gives the references in the same order. The deadline is for them all.
    ///
    /// ```
    /// # let (_running, _, pool_file) = include!(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/doc/pool.rs"));
    /// let client = keelring::Client::open(pool_file)?;
    /// let group = client.join_group("query-17", std::time::Duration::ZERO)?;
    /// let references = group.put_many(&[(b"0", b"few"), (b"1", b"many")], Default::default())?;
    /// assert_eq!(references[1].len(), 4);
    /// # Ok::<(), keelring::Error>(())
    /// ```
    ///
    /// # Errors
    ///
    /// The same as for [`put`](Self::put). The parcels that were made stay, and the error has their references.
    pub fn put_many(
        &self,
        parcels: &[(&[u8], &[u8])],
        options: StoreOptions,
    ) -> Result<Vec<ParcelRef>, PutManyError> {
        let mut made = Vec::with_capacity(parcels.len());
        if let Err(error) = self.put_batches(parcels, options, &mut made) {
            made.resize(parcels.len(), None);
            return Err(PutManyError { error, made });
        }
        Ok(made.into_iter().flatten().collect())
    }

    fn put_batches(
        &self,
        mut rest: &[Put],
        mut options: StoreOptions,
        made: &mut Vec<Option<ParcelRef>>,
    ) -> Result<()> {
        rest.iter().try_for_each(|(key, _)| check_key(key))?;
        let deadline = options.deadline.take().unwrap_or(self.client().get()?.io.deadline());
        with_deadline(deadline, || {
            while let Some(batch) = rest.split_off(..batch_len(rest)) {
                match batch {
                    [(key, bytes)] => made.push(Some(self.put_with(key, bytes, options)?)),
                    _ => self.put_batch(batch, options, made)?,
                }
            }
            Ok(())
        })
    }

    /// Writes the parcels as one chunk, and starts their seals together, so that the drivers gather their commits.
    fn put_batch(
        &self,
        batch: &[Put],
        options: StoreOptions,
        made: &mut Vec<Option<ParcelRef>>,
    ) -> Result<()> {
        let mut chunk = Vec::with_capacity(batch.iter().map(pages).sum::<usize>() * PAGE_SIZE);
        for (_, bytes) in batch {
            chunk.resize(chunk.len().next_multiple_of(PAGE_SIZE), 0);
            chunk.extend_from_slice(bytes);
        }
        let shared = self.client().get()?;
        let mut store = BlockingStore::new(shared, options, None);
        let written = store.write_copies(&chunk, options.copies, &Default::default(), &|_| {})?;
        let mut written = written.map(Vec::into_iter);
        let drafts = Vec::from_iter(batch.iter().map(|put @ (key, bytes)| {
            let copies = written[..options.copies.into()].iter_mut();
            let copies =
                copies.map(|copy| Vec::from_iter(copy.take(pages(put)).map(Page::into_handle)));
            (
                key.to_vec(),
                Vec::from_iter(copies),
                bytes.len() as u64,
                Vec::from_iter(Part::sums(bytes)),
            )
        }));
        let until = store.until();
        let outcomes = self.call(until, Late::Finish, async move |parcels, member| {
            let seals = drafts.into_iter().map(async |(key, copies, len, sums)| {
                let copies = Vec::from_iter(copies.iter().map(Vec::as_slice));
                parcels.seal_copies(member, &key, (&copies, len), &sums, until).await
            });
            Ok(join_all(seals).await)
        });
        let outcomes = outcomes.map_err(|why| explain(shared, why))?;
        // These have met a new rack or a move, and need other pages.
        let outcomes = Vec::from_iter(outcomes.into_iter().zip(batch).map(|it| match it {
            (
                Err(Failure::MOVING | Failure::Parcel(TableFull { .. } | TooManyGroups { .. })),
                (key, bytes),
            ) => self.put_with(key, bytes, options),
            (outcome, _) => outcome.map_err(|why| explain(shared, why)),
        }));
        made.extend(outcomes.iter().map(|it| it.as_ref().ok().copied()));
        outcomes.into_iter().try_for_each(|it| it.map(drop))
    }
}

fn pages((_, bytes): &Put) -> usize {
    bytes.len().div_ceil(PAGE_SIZE)
}

/// How many of the first parcels go together, and at least one.
fn batch_len(parcels: &[Put]) -> usize {
    let mut sum = 0;
    let fits = |count: &usize| {
        sum += count;
        (1..=SMALL_PAGES_MAX).contains(count) && sum <= Part::PAGES_MAX
    };
    parcels.iter().map(pages).take_while(fits).count().max(1)
}
