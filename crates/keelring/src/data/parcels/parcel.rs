//! Reading and freeing parcels. Neither needs a membership of the parcel's group.

use std::sync::Arc;
use std::{fmt, io};

use keelring_protocol::client::parcels::Manifest;

use super::channels::{ChannelReader, patiently};
use super::{ClientRef, read_reporting_loss, reporting_loss};
use crate::calls::until_done;
use crate::os::waits;
use crate::{Client, Invalid, ParcelRef, Result, ServerSet};

/// A parcel that is open for reading. It remembers where the parcel's pages are, which saves each
/// read a round trip or more.
///
/// It holds nothing in the pool, so the parcel can be freed at any time. Reads then fail. Clones
/// are cheap, and each has its own position for [`Read`](io::Read) and [`Seek`](io::Seek).
#[derive(Clone)]
pub struct Parcel {
    client: ClientRef,
    pub(super) manifest: Arc<Manifest>,
    position: u64,
}

pub(crate) fn open_parcel(client: &Client, reference: &ParcelRef) -> Result<Parcel> {
    let shared = client.shared()?;
    let load = || patiently(shared, async |at| Manifest::load(at, *reference).await);
    Ok(Parcel::new(client, reporting_loss(shared, load)?))
}

pub(crate) fn read_parcel(
    client: &Client,
    reference: &ParcelRef,
    offset: u64,
    into: &mut [u8],
) -> Result<()> {
    check_range(reference, offset, into.len())?;
    let shared = client.shared()?;
    read_reporting_loss(shared, into, |into| {
        patiently(shared, async |channels| {
            Manifest::load(channels, *reference).await?.read(channels, offset, into).await
        })
    })
}

pub(crate) fn free_parcels(client: &Client, references: &[ParcelRef]) -> Result<()> {
    let shared = client.shared()?;
    let free = async |&ChannelReader { until, .. }: &ChannelReader<'_>| {
        let references = references.to_vec();
        let freed = shared
            .calls
            .run_until(until, async move |at| at.parcels.free(&references, until).await);
        Ok(freed??)
    };
    let go_on = |_: &_| {
        if waits::was_interrupted() {
            let references = references.to_vec();
            shared.calls.go_on(async move |at| {
                until_done(async |until| at.parcels.free(&references, until).await).await;
            });
        }
    };
    reporting_loss(shared, || patiently(shared, free).inspect_err(go_on))
}

impl Parcel {
    pub(super) fn new(client: &Client, manifest: Manifest) -> Parcel {
        let client = ClientRef(client.shared_unchecked().clone());
        Parcel { client, manifest: Arc::new(manifest), position: 0 }
    }

    /// The parcel's reference.
    pub fn reference(&self) -> ParcelRef {
        self.manifest.reference()
    }

    /// The key that the parcel was sealed with.
    pub fn key(&self) -> &[u8] {
        self.manifest.key()
    }

    /// The servers on which the parcel was last found. With one copy, it is gone if any of them loses its memory.
    pub fn servers(&self) -> ServerSet {
        self.manifest.servers()
    }

    /// The parcel's length in bytes.
    pub fn len(&self) -> u64 {
        self.reference().len()
    }

    /// Whether the parcel has no bytes.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Fills `into` with exactly the sealed bytes from `offset` on.
    ///
    /// # Errors
    ///
    /// After an error, `into` is unchanged or all zeros. It never has another holder's bytes.
    ///
    /// - [`ParcelError::Gone`](crate::ParcelError::Gone): the parcel was freed, before or during
    ///   the read, or its group has ended, or a server has been removed or formatted again.
    /// - [`ParcelError::Corrupt`](crate::ParcelError::Corrupt): a page that the range touches is damaged in every copy.
    /// - [`Invalid::OutsideParcel`]: the range runs past the parcel's end.
    /// - [`Error::Busy`](crate::Error::Busy): [`Options::transfer_deadline`](crate::Options::transfer_deadline) has
    ///   passed. Until then the read waits for a silent server.
    /// - [`Error::LeaseLost`](crate::Error::LeaseLost): no call had reported that loss yet. Call again.
    pub fn read_at(&self, offset: u64, into: &mut [u8]) -> Result<()> {
        let shared = self.client.get()?;
        check_range(&self.reference(), offset, into.len())?;
        read_reporting_loss(shared, into, |into| {
            patiently(shared, async |channels| self.manifest.read(channels, offset, into).await)
        })
    }
}

pub(super) fn check_range(reference: &ParcelRef, offset: u64, len: usize) -> Result<()> {
    match offset.checked_add(len as u64).is_some_and(|end| end <= reference.len()) {
        true => Ok(()),
        false => Err(Invalid::OutsideParcel { offset, len, parcel_len: reference.len() }.into()),
    }
}

impl io::Read for Parcel {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        let len = self.len().saturating_sub(self.position).min(into.len() as u64);
        if len > 0 {
            self.read_at(self.position, &mut into[..len as usize])?;
        }
        self.position += len;
        Ok(len as usize)
    }
}

impl io::Seek for Parcel {
    /// A position beyond the end is allowed, and reads as the end does.
    fn seek(&mut self, to: io::SeekFrom) -> io::Result<u64> {
        let position = match to {
            io::SeekFrom::Start(offset) => Some(offset),
            io::SeekFrom::Current(by) => self.position.checked_add_signed(by),
            io::SeekFrom::End(by) => self.len().checked_add_signed(by),
        };
        let why = "a seek to before the start of the parcel; give a smaller distance";
        self.position = position.ok_or_else(|| io::Error::new(io::ErrorKind::InvalidInput, why))?;
        Ok(self.position)
    }
}

impl fmt::Debug for Parcel {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        out.debug_struct("Parcel").field("reference", &self.reference()).finish_non_exhaustive()
    }
}
