//! Reading and freeing parcels.

use std::ffi::c_void;
use std::mem::MaybeUninit;

use super::{Parcel, ParcelRef};
use crate::Client;
use crate::args::{self, borrow, release};
use crate::status::{Result, Status, call};

/// Gives a parcel's length in bytes. The reference alone says that, so the parcel may be gone.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_parcel_len(reference: *const ParcelRef, len: *mut u64) -> Status {
    // SAFETY: the header's rules for pointers.
    call(|| unsafe {
        args::not_null(len, "len")?.write(borrow(reference, "reference")?.decode()?.len());
        Ok(())
    })
}

/// Gives the number of the server where a parcel's root was first put. If the parcel was stored on one
/// server, this is that server. The reference alone says that, so the parcel may have moved or be gone.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_parcel_server(
    reference: *const ParcelRef,
    server: *mut u32,
) -> Status {
    // SAFETY: the header's rules for pointers.
    call(|| unsafe {
        let reference = borrow(reference, "reference")?.decode()?;
        args::not_null(server, "server")?.write(reference.server() as u32);
        Ok(())
    })
}

/// Reads exactly `len` sealed bytes of a parcel, from `offset` on. The client need not be a member
/// of the parcel's group. After a failure the buffer is unchanged or all zeros.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_read_parcel(
    client: *const Client,
    reference: *const ParcelRef,
    offset: u64,
    into: *mut c_void,
    len: usize,
) -> Status {
    // SAFETY: the header's rules for pointers.
    call(|| unsafe {
        let (client, reference) =
            (Client::open(client)?, borrow(reference, "reference")?.decode()?);
        Ok(client.read_parcel(
            &reference,
            offset,
            args::array(into.cast(), len, "into")?.as_mut(),
        )?)
    })
}

/// Opens a parcel for many reads, which saves each of them a round trip or more.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_open_parcel(
    client: *const Client,
    reference: *const ParcelRef,
    parcel: *mut *mut Parcel,
) -> Status {
    // SAFETY: the header's rules for pointers.
    call(|| unsafe {
        let (client, parcel) = (Client::open(client)?, args::not_null(parcel, "parcel")?);
        let opened = client.open_parcel(&borrow(reference, "reference")?.decode()?)?;
        parcel.write(Box::into_raw(Box::new(Parcel(opened))));
        Ok(())
    })
}

/// The same as keelring_read_parcel(), for a parcel that is open.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_read_open_parcel(
    parcel: *const Parcel,
    offset: u64,
    into: *mut c_void,
    len: usize,
) -> Status {
    // SAFETY: the header's rules for pointers.
    call(|| unsafe {
        let into = args::array(into.cast(), len, "into")?.as_mut();
        Ok(borrow(parcel, "parcel")?.0.read_at(offset, into)?)
    })
}

/// One range of one parcel, for keelring_read_parcels().
#[repr(C)]
#[derive(Clone, Copy, Debug)]
pub struct ParcelRead {
    /// The parcel, unless `parcel` is given.
    pub reference: ParcelRef,
    /// Null, or the parcel if it is open. That saves the round trip that opens it.
    pub parcel: *const Parcel,
    /// Where the range starts in the parcel.
    pub offset: u64,
    /// The buffer. It must overlap no other read's.
    pub into: *mut c_void,
    /// The length of the range in bytes.
    pub len: usize,
}

/// Reads ranges of many parcels together: in one round trip if the parcels are open, and otherwise in
/// two, or a few for large parcels.
///
/// `statuses` gets one code for each read, so a parcel that is gone, or a server that is silent,
/// fails only its own reads. The call returns the code of the last read that failed, if any did.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_read_parcels(
    client: *const Client,
    reads: *const ParcelRead,
    count: usize,
    statuses: *mut Status,
) -> Status {
    // SAFETY: the header's rules for pointers.
    call(|| unsafe {
        let statuses = prefilled(statuses, count)?;
        let (client, reads) = (Client::open(client)?, args::array(reads, count, "reads")?);
        let decode = |read: &ParcelRead| {
            let into = args::array(read.into.cast(), read.len, "into")?.as_mut();
            Ok(match read.parcel.as_ref() {
                Some(parcel) => keelring::ParcelRead::of(&parcel.0, read.offset, into),
                None => keelring::ParcelRead::new(read.reference.decode()?, read.offset, into),
            })
        };
        let reads: Vec<_> = reads.as_ref().iter().map(decode).collect::<Result<_>>()?;
        report(client.read_parcels(reads), statuses)
    })
}

/// Opens many parcels, in as many round trips as the largest of them takes alone. `parcels` gets
/// null for each that was not opened. The codes are as for keelring_read_parcels().
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_open_parcels(
    client: *const Client,
    references: *const ParcelRef,
    count: usize,
    parcels: *mut *mut Parcel,
    statuses: *mut Status,
) -> Status {
    // SAFETY: the header's rules for pointers.
    call(|| unsafe {
        let parcels = args::array(parcels.cast::<MaybeUninit<_>>(), count, "parcels")?.as_mut();
        parcels.fill(MaybeUninit::new(std::ptr::null_mut()));
        let statuses = prefilled(statuses, count)?;
        let opened = Client::open(client)?.open_parcels(&decode_all(references, count)?);
        let keep = |(opened, place): (keelring::Result<_>, &mut MaybeUninit<_>)| {
            opened.map(|parcel| _ = place.write(Box::into_raw(Box::new(Parcel(parcel)))))
        };
        report(opened.into_iter().zip(parcels).map(keep), statuses)
    })
}

/// Marks every item as not done, in case the whole call is refused.
///
/// # Safety
///
/// `first` is null, or valid for `count` codes and for `'a`.
unsafe fn prefilled<'a>(first: *mut Status, count: usize) -> Result<&'a mut [MaybeUninit<Status>]> {
    // SAFETY: the caller's promise.
    let statuses = unsafe { args::array(first.cast(), count, "statuses")?.as_mut() };
    statuses.fill(MaybeUninit::new(Status::KEELRING_INVALID));
    Ok(statuses)
}

/// Stores each result's code, and gives the last failure, whose message is the one that stays.
fn report(
    results: impl IntoIterator<Item = keelring::Result<()>>,
    statuses: &mut [MaybeUninit<Status>],
) -> Result {
    let mut last = Ok(());
    for (result, status) in results.into_iter().zip(statuses) {
        let result: Result = result.map_err(Into::into);
        status.write(result.as_ref().map_or_else(|failure| failure.0, |()| Status::KEELRING_OK));
        last = result.and(last);
    }
    last
}

/// # Safety
///
/// `first` is null, or valid for `count` references.
unsafe fn decode_all(first: *const ParcelRef, count: usize) -> Result<Vec<keelring::ParcelRef>> {
    // SAFETY: the caller's promise.
    let references = unsafe { args::array(first, count, "references")?.as_ref() };
    references.iter().map(ParcelRef::decode).collect()
}

/// Frees `parcel`, and leaves the parcel itself in the pool.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_close_parcel(parcel: *mut Parcel) -> Status {
    // SAFETY: the header's rules for pointers.
    call(|| unsafe { release(parcel, "parcel") }.map(drop))
}

/// Frees parcels of any groups. One that is gone already counts as freed. After KEELRING_BUSY or
/// KEELRING_UNREACHABLE some may be freed, and calling this again finishes the job.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn keelring_free_parcels(
    client: *const Client,
    references: *const ParcelRef,
    count: usize,
) -> Status {
    // SAFETY: the header's rules for pointers.
    call(|| unsafe { Ok(Client::open(client)?.free_parcels(&decode_all(references, count)?)?) })
}
