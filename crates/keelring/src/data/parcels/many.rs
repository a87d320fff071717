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

pub(crate) fn open_parcels(client: &Client, references: &[ParcelRef]) -> Vec<Result<Parcel>> {
    loss_for_each(client, references.len()).unwrap_or_else(|| {
        let opened = open_all(client, references);
        loss_for_each(client, references.len()).unwrap_or(opened)
    })
}

fn open_all(client: &Client, references: &[ParcelRef]) -> Vec<Result<Parcel>> {
    let mut references: Vec<_> = references.iter().copied().map(Ok).collect();
    let manifests = for_each(client, &mut references, async |channels, references, silent| {
        let references: Vec<_> = references.into_iter().map(|at| *at).collect();
        Manifest::load_all(channels, &references, silent).await
    });
    manifests.into_iter().map(|at| at.map(|manifest| Parcel::new(client, manifest))).collect()
}

pub(crate) fn read_parcels<'a>(
    client: &Client,
    reads: impl IntoIterator<Item = ParcelRead<'a>>,
) -> Vec<Result<()>> {
    let mut reads: Vec<_> = reads.into_iter().collect();
    loss_for_each(client, reads.len()).unwrap_or_else(|| {
        let results = read_all(client, &mut reads);
        let loss = loss_for_each(client, reads.len());
        loss.inspect(|_| reads.iter_mut().for_each(|read| read.into.fill(0))).unwrap_or(results)
    })
}

/// Reports a lost lease before or after a call, as [`reporting_loss`](super::reporting_loss) does.
/// Every item gets the error, because a caller may look at the first error only.
fn loss_for_each<T>(client: &Client, items: usize) -> Option<Vec<Result<T>>> {
    let loss = report_loss(client.shared().ok().filter(|_| items > 0)?).err()?;
    Some((0..items).map(|_| Err(loss.repeat())).collect())
}

fn read_all(client: &Client, reads: &mut [ParcelRead<'_>]) -> Vec<Result<()>> {
    let closed = reads.iter().filter(|read| read.open.is_none()).map(|read| read.reference);
    let closed = Vec::from_iter(BTreeSet::from_iter(closed));
    let opened = open_all(client, &closed);
    let ranges =
        reads.iter_mut().map(|&mut ParcelRead { reference, open, offset, ref mut into }| {
            check_range(&reference, offset, into.len())?;
            let opened = || &opened[closed.partition_point(|other| *other < reference)];
            let parcel = open.map_or_else(|| opened().as_ref().map_err(|why| why.repeat()), Ok)?;
            Ok((&*parcel.manifest, offset, &mut **into))
        });
    let mut ranges: Vec<_> = ranges.collect();
    for_each(client, &mut ranges, async |channels, ranges, silent| {
        let ranges = ranges.into_iter().map(|(at, offset, into)| (*at, *offset, &mut **into));
        Manifest::read_all(channels, &mut Vec::from_iter(ranges), silent).await
    })
}

/// Repeats `work` on the items that have no result yet, until the client's deadline. The work is
/// told which servers are silent, so that it can finish the items that need none of them.
fn for_each<I, T>(
    client: &Client,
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
    let ending = client.shared().and_then(|shared| patiently(shared, round));
    let unfinished = || Err(ending.as_ref().expect_err("an item has no result").repeat());
    results.into_iter().map(|result| result.unwrap_or_else(unfinished)).collect()
}
