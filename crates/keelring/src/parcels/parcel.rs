//! Reading and freeing parcels. Neither needs a membership of the parcel's group.

use std::sync::Arc;
use std::{fmt, io};

use futures_util::FutureExt;
use keelring_protocol::cache::SERVERS_MAX;
use keelring_protocol::layout::Layout;
use keelring_protocol::parcels::{Manifest, Reads, Remote, Span};
use keelring_verbs::channel::{Direction, Extent};

use super::{ClientRef, explain};
use crate::shared::Shared;
use crate::transfer::{Plan, run};
use crate::{Busy, Client, Error, Invalid, LeaseId, ParcelRef, Result, ServerSet, clock};

/// A parcel that is open for reading. It remembers where the parcel's pages are, which saves each
/// read a round trip or more.
///
/// It holds nothing in the pool, so the parcel can be freed at any time. Reads then fail. Clones
/// are cheap, and each has its own position for [`Read`](io::Read) and [`Seek`](io::Seek).
#[derive(Clone)]
pub struct Parcel {
    client: ClientRef,
    manifest: Arc<Manifest>,
    position: u64,
}

impl Client {
    /// Opens a parcel for any number of reads.
    ///
    /// # Errors
    ///
    /// The same as for [`Parcel::read_at`].
    pub fn open_parcel(&self, reference: &ParcelRef) -> Result<Parcel> {
        let manifest = at_once(Manifest::load(&Channels(self.shared()?), *reference))?;
        let client = ClientRef(self.shared_unchecked().clone());
        Ok(Parcel { client, manifest: Arc::new(manifest), position: 0 })
    }

    /// Opens a parcel, and fills `into` from it, starting at `offset`.
    ///
    /// # Errors
    ///
    /// The same as for [`Parcel::read_at`].
    pub fn read_parcel(&self, reference: &ParcelRef, offset: u64, into: &mut [u8]) -> Result<()> {
        self.open_parcel(reference)?.read_at(offset, into)
    }

    /// Frees parcels of any groups, and waits until that is committed. A parcel that is gone
    /// already counts as freed. Freeing many with one call is much faster than one by one.
    ///
    /// # Errors
    ///
    /// Some of the parcels may then be freed, or partly freed. Calling this again finishes the job,
    /// and so does the end of their group.
    ///
    /// - [`Error::Busy`]: a server is silent, or the deadline passed. If another client has died in
    ///   the middle of freeing the same parcel, this call waits for that client's lease to expire.
    /// - [`ParcelError::Corrupt`](crate::ParcelError::Corrupt): a parcel's list of pages is damaged.
    pub fn free_parcels(&self, references: &[ParcelRef]) -> Result<()> {
        let shared = self.shared()?;
        let (references, until) = (references.to_vec(), clock::now() + shared.io.deadline);
        let freed = shared.calls.run(async move |at| at.parcels.free(&references, until).await);
        freed?.map_err(|failure| explain(shared, failure))
    }
}

impl Parcel {
    /// The parcel's reference.
    pub fn reference(&self) -> ParcelRef {
        self.manifest.reference()
    }

    /// The key that the parcel was sealed with.
    pub fn key(&self) -> &[u8] {
        self.manifest.key()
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
    /// - [`Invalid::OutsideParcel`]: the range runs past the parcel's end.
    /// - The errors of [`Client::read_ranges`], with
    ///   [`Options::transfer_deadline`](crate::Options::transfer_deadline) as the deadline.
    pub fn read_at(&self, offset: u64, into: &mut [u8]) -> Result<()> {
        let shared = self.client.get()?;
        if offset.checked_add(into.len() as u64).is_none_or(|end| end > self.len()) {
            let (len, parcel_len) = (into.len(), self.len());
            return Err(Invalid::OutsideParcel { offset, len, parcel_len }.into());
        }
        at_once(self.manifest.read(&Channels(shared), offset, into))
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

/// READs that the calling thread posts and completes itself.
struct Channels<'a>(&'a Shared);

/// Runs protocol code over [`Channels`], which block instead of yielding.
fn at_once<T>(work: impl Future<Output = T>) -> T {
    work.now_or_never().expect("a blocking read never yields")
}

impl Channels<'_> {
    /// The client's lease on a server, and that server's layout.
    fn server(&self, server: usize) -> Result<(LeaseId, Layout)> {
        let known = self.0.cache.lease(server).zip(self.0.io.path(server));
        let (lease, path) = known.ok_or(Busy::Unreachable(ServerSet::only(server)))?;
        Ok((LeaseId(lease), *path.layout()))
    }
}

impl Remote for Channels<'_> {
    type Error = Error;

    async fn is_removed(&self, server: usize) -> Result<bool> {
        if self.0.pool.load().address(server).is_some() {
            return Ok(false);
        }
        let answer = self.0.calls.run(async move |at| at.parcels.is_removed(server).await);
        answer?.map_err(|failure| explain(self.0, failure))
    }

    async fn layout(&self, server: usize) -> Result<Layout> {
        self.server(server).map(|(_, layout)| layout)
    }

    async fn read(&self, spans: &[Span], into: &mut [u8]) -> Result<()> {
        self.read_in_turn((spans, into), (&[], &mut [])).await
    }

    async fn read_in_turn(&self, first: Reads<'_>, second: Reads<'_>) -> Result<()> {
        let (mut plan, mut known) =
            (Plan::new(Direction::Read, self.0.io.deadline), [None; SERVERS_MAX]);
        for (is_second, (spans, mut into)) in [(false, first), (true, second)] {
            if is_second {
                plan.fence();
            }
            for &Span { server, address, len } in spans {
                let (lease, first_page) = match known[server] {
                    Some(known) => known,
                    None => {
                        *known[server].insert(self.server(server).map(|(id, at)| (id, at.page(0)))?)
                    }
                };
                let local =
                    into.split_off_mut(..len).expect("`into` has room for the spans").as_mut_ptr();
                plan.add_extent(
                    lease,
                    Extent { address: address.wrapping_sub(first_page), local, len },
                );
            }
        }
        // SAFETY: the extents are separate parts of buffers that are borrowed for the call.
        unsafe { run(self.0, plan) }
    }
}
