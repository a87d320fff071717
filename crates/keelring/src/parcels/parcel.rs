//! Reading and freeing parcels. Neither needs a membership of the parcel's group.

use std::sync::Arc;
use std::{fmt, io};

use keelring_protocol::Instant;
use keelring_protocol::cache::{Refusal, SERVERS_MAX};
use keelring_protocol::layout::Layout;
use keelring_protocol::parcels::{Manifest, Reads, Remote, Span};
use keelring_protocol::store::StoreError;
use keelring_verbs::channel::{Direction, Extent};

use super::ClientRef;
use crate::shared::Shared;
use crate::store::{Attempt, Store, classify};
use crate::transfer::{Plan, attempt};
use crate::{Client, Error, Invalid, LeaseId, ParcelRef, Result, ServerSet, StoreOptions, clock};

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
        let manifest = patiently(self.shared()?, async |at| Manifest::load(at, *reference).await)?;
        let client = ClientRef(self.shared_unchecked().clone());
        Ok(Parcel { client, manifest: Arc::new(manifest), position: 0 })
    }

    /// Opens a parcel, and fills `into` from it, starting at `offset`.
    ///
    /// # Errors
    ///
    /// The same as for [`Parcel::read_at`].
    pub fn read_parcel(&self, reference: &ParcelRef, offset: u64, into: &mut [u8]) -> Result<()> {
        check_range(reference, offset, into.len())?;
        patiently(self.shared()?, async |channels| {
            Manifest::load(channels, *reference).await?.read(channels, offset, into).await
        })
    }

    /// Frees parcels of any groups, and waits until that is committed. A parcel that is gone
    /// already counts as freed. Freeing many with one call is much faster than one by one.
    ///
    /// # Errors
    ///
    /// Some of the parcels may then be freed, or partly freed. Calling this again finishes the job,
    /// and so does the end of their group.
    ///
    /// - [`Error::Busy`]: the deadline passed, perhaps while a server was silent. If another client has died in
    ///   the middle of freeing the same parcel, this call waits for that client's lease to expire.
    /// - [`ParcelError::Corrupt`](crate::ParcelError::Corrupt): a parcel's list of pages is damaged.
    pub fn free_parcels(&self, references: &[ParcelRef]) -> Result<()> {
        patiently(self.shared()?, async |&Channels { shared, until }| {
            let references = references.to_vec();
            let freed = shared
                .calls
                .run_until(until, async move |at| at.parcels.free(&references, until).await);
            Ok(freed.map_err(StoreError::Final)??)
        })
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

    /// The servers that the parcel is on. It is gone if any of them loses its memory.
    pub fn servers(&self) -> ServerSet {
        self.manifest.servers().collect()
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
    /// - [`Error::Busy`]: [`Options::transfer_deadline`](crate::Options::transfer_deadline) has
    ///   passed. Until then the read waits for a silent server.
    pub fn read_at(&self, offset: u64, into: &mut [u8]) -> Result<()> {
        let shared = self.client.get()?;
        check_range(&self.reference(), offset, into.len())?;
        patiently(shared, async |channels| self.manifest.read(channels, offset, into).await)
    }
}

fn check_range(reference: &ParcelRef, offset: u64, len: usize) -> Result<()> {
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

/// READs that the calling thread posts and completes itself.
struct Channels<'a> {
    shared: &'a Shared,
    until: Instant,
}

/// Repeats work on stored parcels until their servers answer, or the client's deadline has passed.
fn patiently<T>(
    shared: &Shared,
    mut work: impl AsyncFnMut(&Channels<'_>) -> Attempt<T>,
) -> Result<T> {
    let mut store = Store::new(shared, StoreOptions::default(), None);
    let channels = Channels { shared, until: store.until() };
    store.persist(async |_| work(&channels).await)
}

impl Channels<'_> {
    /// The client's lease on a server, and that server's layout.
    fn server(&self, server: usize) -> Attempt<(LeaseId, Layout)> {
        let known = self.shared.cache.lease(server).zip(self.shared.io.path(server));
        let (lease, path) = known.ok_or(StoreError::Refused(Refusal::Unreachable(1 << server)))?;
        Ok((LeaseId(lease), *path.layout()))
    }
}

impl Remote for Channels<'_> {
    type Error = StoreError<Error>;

    async fn is_absent(&self, server: usize) -> Attempt<bool> {
        if self.shared.pool.load().address(server).is_some() {
            return Ok(false);
        }
        let answer = self
            .shared
            .calls
            .run_until(self.until, async move |at| at.parcels.is_absent(server).await);
        Ok(answer.map_err(StoreError::Final)??)
    }

    async fn layout(&self, server: usize) -> Attempt<Layout> {
        self.server(server).map(|(_, layout)| layout)
    }

    async fn read(&self, spans: &[Span], into: &mut [u8]) -> Attempt<()> {
        self.read_in_turn((spans, into), (&[], &mut [])).await
    }

    async fn read_in_turn(&self, first: Reads<'_>, second: Reads<'_>) -> Attempt<()> {
        let (mut plan, mut known) =
            (Plan::new(Direction::Read, self.until - clock::now()), [None; SERVERS_MAX]);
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
        plan.wait_out_silence();
        // SAFETY: the extents are separate parts of buffers that are borrowed for the call.
        unsafe { attempt(self.shared, &mut plan) }.map_err(classify)
    }
}
