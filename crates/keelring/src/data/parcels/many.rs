//! Opening and reading many parcels with one call, so that they share their round trips.

use std::collections::BTreeSet;
use std::fmt;

use keelring_protocol::ServerSet;
use keelring_protocol::client::cache::Refusal;
use keelring_protocol::client::parcels::{Failure, Manifest};
use keelring_protocol::client::store::StoreError;

use super::channels::{ChannelReader, patiently};
use super::parcel::{Parcel, check_range};
use super::report_loss;
use crate::data::store::{Attempt, explain};
use crate::{Client, ParcelRef, Result};

/// One range of one parcel, for [`Client::read_parcels`].
pub struct ParcelRead<'a> {
    reference: ParcelRef,
    open: Option<&'a Parcel>,
    offset: u64,
    into: &'a mut [u8],
}

impl<'a> ParcelRead<'a> {
    /// A read that fills `into` from a parcel, starting at `offset`.
    pub fn new(reference: ParcelRef, offset: u64, into: &'a mut [u8]) -> Self {
        ParcelRead { reference, open: None, offset, into }
    }

    /// The same for a parcel that is open, which saves the round trip that opens it.
    pub fn of(parcel: &'a Parcel, offset: u64, into: &'a mut [u8]) -> Self {
        ParcelRead { reference: parcel.reference(), open: Some(parcel), offset, into }
    }
}

impl fmt::Debug for ParcelRead<'_> {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let range = self.offset..self.offset.saturating_add(self.into.len() as u64);
        out.debug_tuple("ParcelRead").field(&self.reference).field(&range).finish()
    }
}

impl Client {
    /// Opens many parcels, in as many round trips as the largest of them takes alone. Each has its
    /// own result, which is what [`open_parcel`](Self::open_parcel) would give.
    #[must_use = "some parcels may not have been opened"]
    pub fn open_parcels(&self, references: &[ParcelRef]) -> Vec<Result<Parcel>> {
        self.loss_for_each(references.len()).unwrap_or_else(|| {
            let opened = self.open_all(references);
            self.loss_for_each(references.len()).unwrap_or(opened)
        })
    }

    fn open_all(&self, references: &[ParcelRef]) -> Vec<Result<Parcel>> {
        let mut references: Vec<_> = references.iter().copied().map(Ok).collect();
        let manifests = self.for_each(&mut references, async |channels, references, silent| {
            let references: Vec<_> = references.into_iter().map(|at| *at).collect();
            Manifest::load_all(channels, &references, silent).await
        });
        manifests.into_iter().map(|at| at.map(|manifest| Parcel::new(self, manifest))).collect()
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
        let mut reads: Vec<_> = reads.into_iter().collect();
        self.loss_for_each(reads.len()).unwrap_or_else(|| {
            let results = self.read_all(&mut reads);
            let loss = self.loss_for_each(reads.len());
            loss.inspect(|_| reads.iter_mut().for_each(|read| read.into.fill(0))).unwrap_or(results)
        })
    }

    /// Reports a lost lease before or after a call, as [`reporting_loss`](super::reporting_loss) does.
    /// Every item gets the error, because a caller may look at the first error only.
    fn loss_for_each<T>(&self, items: usize) -> Option<Vec<Result<T>>> {
        let loss = report_loss(self.shared().ok().filter(|_| items > 0)?).err()?;
        Some((0..items).map(|_| Err(loss.repeat())).collect())
    }

    fn read_all(&self, reads: &mut [ParcelRead<'_>]) -> Vec<Result<()>> {
        let closed = reads.iter().filter(|read| read.open.is_none()).map(|read| read.reference);
        let closed = Vec::from_iter(BTreeSet::from_iter(closed));
        let opened = self.open_all(&closed);
        let ranges =
            reads.iter_mut().map(|&mut ParcelRead { reference, open, offset, ref mut into }| {
                check_range(&reference, offset, into.len())?;
                let opened = || &opened[closed.partition_point(|other| *other < reference)];
                let parcel =
                    open.map_or_else(|| opened().as_ref().map_err(|why| why.repeat()), Ok)?;
                Ok((&*parcel.manifest, offset, &mut **into))
            });
        let mut ranges: Vec<_> = ranges.collect();
        self.for_each(&mut ranges, async |channels, ranges, silent| {
            let ranges = ranges.into_iter().map(|(at, offset, into)| (*at, *offset, &mut **into));
            Manifest::read_all(channels, &mut Vec::from_iter(ranges), silent).await
        })
    }

    /// Repeats `work` on the items that have no result yet, until the client's deadline. The work is
    /// told which servers are silent, so that it can finish the items that need none of them.
    fn for_each<I, T>(
        &self,
        items: &mut [Result<I>],
        mut work: impl AsyncFnMut(
            &ChannelReader<'_>,
            Vec<&mut I>,
            ServerSet,
        ) -> Attempt<Vec<Result<T, Failure>>>,
    ) -> Vec<Result<T>> {
        let mut results: Vec<_> =
            items.iter().map(|item| item.as_ref().err().map(|why| Err(why.repeat()))).collect();
        let round = async |channels: &ChannelReader<'_>| {
            let mut silent = ServerSet::default();
            while results.iter().any(Option::is_none) {
                let left = items.iter_mut().zip(&mut results).filter(|(_, it)| it.is_none());
                let (items, results): (Vec<_>, Vec<_>) = left.unzip();
                let items = items.into_iter().flatten().collect();
                let outcomes = match work(channels, items, silent).await {
                    Err(StoreError::Refused(Refusal::Unreachable(more)))
                        if more.iter().any(|at| !silent.contains(at)) =>
                    {
                        silent |= more;
                        continue;
                    }
                    outcomes => outcomes?,
                };
                let mut needed = ServerSet::default();
                for (result, outcome) in results.into_iter().zip(outcomes) {
                    match outcome {
                        Err(Failure::Refused(Refusal::Unreachable(server))) => needed |= server,
                        _ => *result = Some(outcome.map_err(|why| explain(channels.shared, why))),
                    }
                }
                if !needed.is_empty() {
                    return Err(StoreError::Refused(Refusal::Unreachable(needed)));
                }
            }
            Ok(())
        };
        let ending = self.shared().and_then(|shared| patiently(shared, round));
        let unfinished = || Err(ending.as_ref().expect_err("an item has no result").repeat());
        results.into_iter().map(|result| result.unwrap_or_else(unfinished)).collect()
    }
}
