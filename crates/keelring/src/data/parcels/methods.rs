//! A client's methods for groups and parcels.

use std::time::Duration;

use super::group::{Group, join_group};
use super::many::{ParcelRead, open_parcels, read_parcels};
use super::parcel::{Parcel, free_parcels, open_parcel, read_parcel};
use crate::{Client, ParcelRef, Result};

/// Groups and parcels.
impl Client {
    /// Joins the group of this name, and creates it if there is none.
    ///
    /// `keep` is how long the group outlasts its last member, and is raised to 4 s. If the
    /// members choose different times, the longest counts.
    ///
    /// # Errors
    ///
    /// - [`Invalid::GroupName`](crate::Invalid::GroupName), [`Invalid::KeepTime`](crate::Invalid::KeepTime): an argument is out of range.
    /// - [`ParcelError::TooManyGroups`](crate::ParcelError::TooManyGroups): the pool has 131,072 groups.
    /// - [`Error::Busy`](crate::Error::Busy): the wardens had no majority until the deadline, or none runs.
    /// - [`Error::Evicted`](crate::Error::Evicted): an operator has evicted the client.
    /// - [`Error::LeaseLost`](crate::Error::LeaseLost): no call had reported that loss yet. Call again.
    pub fn join_group(&self, name: &str, keep: Duration) -> Result<Group> {
        join_group(self, name, keep)
    }

    /// Opens a parcel for any number of reads.
    ///
    /// # Errors
    ///
    /// The same as for [`Parcel::read_at`].
    pub fn open_parcel(&self, reference: &ParcelRef) -> Result<Parcel> {
        open_parcel(self, reference)
    }

    /// Opens a parcel, and fills `into` from it, starting at `offset`.
    ///
    /// # Errors
    ///
    /// The same as for [`Parcel::read_at`].
    pub fn read_parcel(&self, reference: &ParcelRef, offset: u64, into: &mut [u8]) -> Result<()> {
        read_parcel(self, reference, offset, into)
    }

    /// Frees parcels of any groups, and waits until that is committed. A parcel that is gone
    /// already counts as freed. Freeing many with one call is much faster than one by one.
    ///
    /// # Errors
    ///
    /// Some of the parcels may then be freed, or partly freed. Calling this again finishes the job,
    /// and so does the end of their group.
    ///
    /// - [`Error::Busy`](crate::Error::Busy): the deadline passed, perhaps while a server was silent. If another client has died in
    ///   the middle of freeing the same parcel, this call waits for that client's lease to expire.
    /// - [`ParcelError::Corrupt`](crate::ParcelError::Corrupt): a parcel's list of pages is damaged.
    /// - [`Error::LeaseLost`](crate::Error::LeaseLost): no call had reported that loss yet. Call again.
    pub fn free_parcels(&self, references: &[ParcelRef]) -> Result<()> {
        free_parcels(self, references)
    }

    /// Opens many parcels, in as many round trips as the largest of them takes alone. Each has its
    /// own result, which is what [`open_parcel`](Self::open_parcel) would give.
    #[must_use = "some parcels may not have been opened"]
    pub fn open_parcels(&self, references: &[ParcelRef]) -> Vec<Result<Parcel>> {
        open_parcels(self, references)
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
        read_parcels(self, reads)
    }
}
