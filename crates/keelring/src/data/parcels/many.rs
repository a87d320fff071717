//! Opening and reading many parcels with one call, so that they share their round trips.

mod batch;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use keelring_protocol::client::parcels::{Failure, Manifest};

use self::batch::for_each;
use super::parcel::{Parcel, check_range};
use super::report_loss;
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
    let references = references.iter().map(|&at| Ok((at.server(), at)));
    let manifests = for_each(client, references, async |channels, references, silent| {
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

/// Each attempt both opens and reads, so a parcel that cannot be opened holds up no other read.
fn read_all(client: &Client, reads: &mut [ParcelRead<'_>]) -> Vec<Result<()>> {
    let in_range = reads.iter_mut().map(|read| {
        check_range(&read.reference, read.offset, read.into.len())?;
        Ok((read.reference.server(), read))
    });
    let mut opened = BTreeMap::<ParcelRef, Result<Manifest, Failure>>::new();
    for_each(client, in_range, async |channels, reads, silent| {
        let closed = reads.iter().filter(|read| read.open.is_none()).map(|read| read.reference);
        let closed = closed.filter(|at| !matches!(opened.get(at), Some(Ok(_))));
        let closed = Vec::from_iter(BTreeSet::from_iter(closed));
        let manifests = Manifest::load_all(channels, &closed, silent).await?;
        opened.extend(closed.into_iter().zip(manifests));

        let (mut ranges, mut outcomes) = (Vec::new(), Vec::new());
        for read in reads {
            let manifest = match read.open {
                Some(parcel) => Ok(&*parcel.manifest),
                None => opened[&read.reference].as_ref().map_err(|why| *why),
            };
            outcomes.push(manifest.map(|at| ranges.push((at, read.offset, &mut *read.into))));
        }
        let ends = Manifest::read_all(channels, &mut ranges, silent).await?;
        outcomes.iter_mut().filter(|it| it.is_ok()).zip(ends).for_each(|(it, end)| *it = end);
        Ok(outcomes)
    })
}
