//! Putting many parcels with one call, so that the small ones share their round trips.

use futures_util::future::join_all;
use keelring_protocol::client::parcels::Failure;
use keelring_protocol::layout::Part;

use super::{Group, check_key};
use crate::data::store::{BlockingStore, explain};
use crate::os::waits::with_deadline;
use crate::{PAGE_SIZE, Page, ParcelRef, Result, StoreOptions};

/// A larger parcel goes by itself, straight from the caller's memory.
const SMALL_PAGES_MAX: usize = Part::PAGES_MAX / 4;

/// A key and the bytes.
type Put<'a> = (&'a [u8], &'a [u8]);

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
    /// The same as for [`put`](Self::put). The parcels that are known to be sealed are then freed in the background.
    pub fn put_many(
        &self,
        parcels: &[(&[u8], &[u8])],
        options: StoreOptions,
    ) -> Result<Vec<ParcelRef>> {
        parcels.iter().try_for_each(|(key, _)| check_key(key))?;
        let (mut options, mut rest, mut made) = (options, parcels, Vec::new());
        let deadline = options.deadline.take().unwrap_or(self.client().get()?.io.deadline());
        let outcome = with_deadline(deadline, || {
            while let Some(batch) = rest.split_off(..batch_len(rest)) {
                match batch {
                    [(key, bytes)] => made.push(self.put_with(key, bytes, options)?),
                    _ => self.put_batch(batch, options, &mut made)?,
                }
            }
            Ok(())
        });
        if outcome.is_err() {
            self.free_later(std::future::ready(std::mem::take(&mut made)));
        }
        outcome.map(|()| made)
    }

    /// Writes the parcels as one chunk, and starts their seals together, so that the drivers gather their commits.
    fn put_batch(
        &self,
        batch: &[Put],
        options: StoreOptions,
        made: &mut Vec<ParcelRef>,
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
            (key.to_vec(), Vec::from_iter(copies), bytes.len() as u64)
        }));
        let until = store.until();
        let sealed =
            |all: &Vec<Result<ParcelRef, Failure>>| all.iter().flatten().copied().collect();
        let outcomes = self.seal_unless_unwanted(until, sealed, async move |parcels, member| {
            let seals = drafts.into_iter().map(async |(key, copies, len)| {
                let copies = Vec::from_iter(copies.iter().map(Vec::as_slice));
                parcels.seal_copies(member, &key, (&copies, len), until).await
            });
            Ok(join_all(seals).await)
        });
        let outcomes = outcomes.map_err(|why| explain(shared, why))?;
        made.extend(outcomes.iter().flatten());
        outcomes.into_iter().try_for_each(|it| it.map(drop)).map_err(|why| explain(shared, why))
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
